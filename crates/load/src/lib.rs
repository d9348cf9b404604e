//! An open-loop client that checks every answer.

pub mod measure;
mod request;
pub mod workload;

pub use request::{Fleet, Request, Segment, mix};
