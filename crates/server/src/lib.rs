//! Quillpath's nodes on real sockets. The decisions are made in `quillpath-core`.

pub mod admin;
pub mod args;
pub mod clock;
pub mod link;
pub mod router;
pub mod shutdown;
