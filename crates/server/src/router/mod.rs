//! The router: any number run side by side, each with the whole index.

pub mod admin;
pub mod api;
pub mod directory;
pub mod metrics;
mod page;
