//! The store's behaviour on real file systems.

mod batches;
mod data_directory;
mod fixture;
mod projections;
