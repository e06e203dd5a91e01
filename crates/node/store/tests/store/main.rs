mod batches;
mod crashes;
mod data_directory;
mod faults;
mod fixture;
mod migration;
mod model;
mod projections;
