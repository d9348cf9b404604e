//! Turns what a worker sends into what its client gets.

mod blocks;
mod chunks;
pub mod flow;
pub mod output;
pub mod refusals;
pub mod relay;
pub mod resume;
pub mod stand_in;
pub mod writer;
pub use quillpath_core::stop;
pub mod translate;
mod written;
