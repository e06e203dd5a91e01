//! Tests of the `coravel` executable, driven through its command line.

mod deployment;
mod dev_cluster;
mod files;
mod guards;
mod join;
mod outdated_records;
mod scenarios;
mod support;
