//! The router's admin API.

mod status;

pub use status::{NodeStatus, Status};
