//! A whole cluster in one thread, on a virtual clock.
//!
//! The workers, stores' catalogs, streams, index, scoring and failover are the product's own state
//! machines. What is imitated is the network, the disk and the cost of hashing: messages take a
//! fixed time, and the model is replaced by one that takes its paces but no CPU.

mod agenda;
mod cluster;
mod flights;
mod holders;
mod model;
mod view;

pub use cluster::{Cluster, Setup};
