//! Privacy (P3) on captured traffic, and the refusals that it rests on (I2, I5 to I8).

mod capture;
mod coalitions;
mod equations;
mod fixture;
mod identities;
mod lying_helpers;
mod masks;
mod plans;
mod relay;
