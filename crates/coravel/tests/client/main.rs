//! Tests of the SDK against clusters of real processes.

mod integrity;
mod reads;
mod support;
mod writes;
