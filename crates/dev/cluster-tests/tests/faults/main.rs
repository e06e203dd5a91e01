//! The promises and the recovery procedures, on clusters of real processes.

mod catalog;
mod catalog_corruption;
mod catalog_disks;
mod causes;
mod damage;
mod garbage;
mod histories;
mod lease;
mod membership;
mod reads;
mod resources;
mod status;
mod support;
mod upgrades;
mod writes;
