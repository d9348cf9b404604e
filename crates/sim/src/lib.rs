//! A whole cluster on a virtual clock.
//!
//! The workers, stores' catalogs, streams, index, scoring, admission and failover are the product's
//! own state machines. What is imitated is the code that joins them to sockets, the network, the
//! disk and the CPU: messages take a fixed time, and the model keeps its paces but hashes nothing.
//!
//! [`Cluster`] plays workloads at any size. [`faults`] runs small clusters through seeded faults,
//! [`pressure`] through overloads, and [`congestion`] through shortages of links and processors.

mod agenda;
mod cluster;
pub mod congestion;
pub mod faults;
mod hosts;
#[cfg(test)]
mod lapses;
mod message;
mod model;
mod network;
mod nodes;
#[cfg(test)]
mod overload;
pub mod pressure;
#[cfg(test)]
mod waking;
mod world;
pub mod scratch;

pub use cluster::{Cluster, Setup};
