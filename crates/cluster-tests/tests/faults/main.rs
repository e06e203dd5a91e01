//! The promises and the recovery procedures, on clusters of real processes.

mod histories;
