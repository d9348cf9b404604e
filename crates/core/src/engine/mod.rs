//! What a bridge knows of a real engine: its cache, its queue, its speed and whether it is alive.

mod alarm;
mod catalog;
mod isolation;
mod mirror;
mod offer;
mod pulse;
mod queue;
#[cfg(test)]
mod tests;

pub use self::alarm::{Agreement, Alarm, Cause, Counts};
pub use self::catalog::Catalog;
pub use self::isolation::{Barred, Isolation, SaltCheck};
pub use self::mirror::{BadBatch, Batch, Evidence, Mirror, PROOF_LIFE, Stamp, Verdict, trial_salt};
pub use self::offer::{EngineKind, Manner, Offer};
pub use self::pulse::Pulse;
pub use self::queue::{Advice, Entry, Gauges, Queue, Seating, Ticket, Turn, WHOLE_PATIENCE};
