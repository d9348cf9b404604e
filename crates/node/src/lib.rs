//! Quillpath's nodes on real sockets. The decisions are made in `quillpath-core`.

pub mod admin;
pub mod args;
pub mod clock;
pub mod cores;
pub mod host;
pub mod http;
pub mod lateness;
pub mod ledger;
pub mod link;
pub mod mint;
pub mod pem;
pub mod release;
pub mod renewal;
pub mod secret;
pub mod share;
pub mod shutdown;
pub mod stamp;
pub mod state;
pub mod trial;
pub mod uplink;
pub mod weight;
