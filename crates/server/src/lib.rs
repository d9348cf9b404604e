//! Quillpath's nodes on real sockets. The decisions are made in `quillpath-core`.

pub mod clock;
pub mod router;
