//! Shares a router's connections, memory and CPU between tenants.

pub mod account;
pub mod intake;
pub mod offload;
pub mod refusal;
