//! Keeping a router's index in step with what each node holds, and knowing when it is not.
//!
//! A node's [`Publisher`] numbers its batches of events. A router's [`Intake`] applies them in
//! order, and asks for a replay or a snapshot when one is missing.
//!
//! Credit is a lease. Every [`PROBE_INTERVAL`] the router sends a reading of its own clock. The
//! node publishes its pending events, then echoes the reading with its sequence number. Once that
//! number is applied, the index shows the node as it was no earlier than the reading, and may be
//! trusted until [`LEASE`] after it. No message's delay and no other clock enters that argument.

mod cadence;
mod intake;
mod labels;
mod leases;
mod prober;
mod publisher;
mod reporter;
mod roster;
mod scopes;
mod sight;
mod subscriber;

#[cfg(test)]
mod simulation;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use cadence::{Cadence, FleetSize};
pub use intake::Intake;
pub use leases::{Leases, MAX_SLOTS};
pub use prober::{Prober, Turn};
pub use publisher::Publisher;
pub use reporter::{Link, Reporter, SNAPSHOT_WINDOW_BYTES};
pub use roster::Roster;
pub use scopes::Scopes;
pub use sight::Sight;
pub use subscriber::Progress;

/// How long credit lasts from the clock reading that a node has echoed.
pub const LEASE: Duration = Duration::from_millis(2500);
/// Three probes fit in a lease, so one late echo costs no credit.
pub const PROBE_INTERVAL: Duration = Duration::from_millis(750);
