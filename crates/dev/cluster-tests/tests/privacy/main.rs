//! Privacy (P3) on captured traffic, and the refusals that it depends on (I2, I5 to I8).

mod batches;
mod byzantine_helpers;
mod capture;
mod coalitions;
mod equations;
mod fixture;
mod identities;
mod masks;
mod plans;
mod relay;
mod releases;
mod replies;
