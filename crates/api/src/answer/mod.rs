//! Turns what a worker sends into what its client gets.

mod blocks;
pub mod output;
pub mod refusals;
pub mod relay;
pub mod reply;
pub mod resume;
pub mod stand_in;
pub use quillpath_core::stop;
pub mod translate;
mod written;
