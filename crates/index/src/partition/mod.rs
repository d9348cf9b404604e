//! Dividing the index of a large fleet between its routers.
//!
//! Prompts share blocks only if their first keys are equal, and a key covers its tenant. So first
//! keys hash to [partitions](Partition), and a router follows the workers' events for only some of
//! those. For any other prompt it asks a router that does. A router that has just started, or has
//! fallen behind, asks in the same way.

mod openings;
mod ownership;

#[cfg(test)]
mod tests;

pub use quillpath_core::wire::{Partition, Partitions};

pub use openings::Openings;
pub use ownership::{Coverage, Ownership};
