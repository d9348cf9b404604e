//! The one measure of a router's shortage of CPU: how long a task that is ready waits for its turn.

use std::time::Duration;

/// A thread that is later than this writes to each stream half as often.
pub const BUSY: Duration = Duration::from_millis(5);
/// That has not been enough.
pub const SHORT_OF_CPU: Duration = Duration::from_millis(20);

/// The mean of all [threads](crate::cores), over their last few dozen rounds.
pub fn current() -> Duration {
    crate::cores::mean_lateness()
}
