//! The intervals that several of a bridge's tasks keep.

use std::sync::LazyLock;
use std::time::Duration;

use quillpath_core::Time;

/// The time between two health checks, and between two readings of the gauges.
pub const INTERVAL: Duration = Duration::from_millis(400);
/// The time between two exchanges among a group's bridges.
pub const ROUND: Duration = Duration::from_millis(250);
/// How often credit and the engine's pulse are looked at.
pub const TICK: Duration = Duration::from_millis(100);
/// How long a health check may take before another is sent.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A request of the bridge's own may have to wait for a seat. One that is withdrawn could never get to the front.
pub const SEAT_TIMEOUT: Duration = Duration::from_secs(60);

/// Work that is done at such moments shares its wake-up and its link's write. Each process has
/// moments of its own, so that a router does not get all of a host's batches at once.
pub fn next_multiple(now: Time, step: Duration) -> Time {
    static PHASE: LazyLock<u64> = LazyLock::new(|| fastrand::u64(..1_000_000));
    let (now, step) = ((now - Time::ZERO).as_micros() as u64, step.as_micros().max(1) as u64);
    Time::ZERO + Duration::from_micros((now + *PHASE + 1).next_multiple_of(step) - *PHASE)
}
