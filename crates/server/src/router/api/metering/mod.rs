//! Accounts for each request's work, in its tenant's limits, the metrics and the log.

pub mod limits;
pub mod log;
pub mod observer;
pub mod tally;
