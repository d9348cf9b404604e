//! The clock that the servers feed to the state machines.

use std::time::Duration;

use quillpath_core::Time;
use rustix::time::{ClockId, clock_gettime};

/// Reads a monotonic clock that keeps running through a suspend, so that a lease taken before one
/// has expired after it.
pub fn now() -> Time {
    let reading = clock_gettime(ClockId::Boottime);
    Time::ZERO + Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32)
}
