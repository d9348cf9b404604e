//! Quillpath's nodes on real sockets. The decisions are made in `quillpath-core`.

pub mod admin;
pub mod args;
pub mod bridge;
pub mod clock;
pub mod host;
mod http;
pub mod ledger;
pub mod link;
pub mod router;
mod runners;
mod secret;
mod share;
pub mod shutdown;
pub mod state;
pub mod store;
pub mod tenants;
pub mod transfer;
pub mod uplink;
pub mod worker;
