//! The store's behaviour on real file systems.

mod data_directory;
mod fixture;
mod projections;
