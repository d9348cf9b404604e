//! The time that a worker waits for a processor which other threads have.
//!
//! Fewer answers would shorten that. They would not shorten a pause, or time that a hypervisor withholds.

use std::time::Duration;

use quillpath_core::Time;
use quillpath_core::scheduler::Meter;

/// The kernel's count is read no more often than this, and one that is ten times as old says nothing of now.
const READING: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct RunQueue {
    /// When the count was last read, and what it was.
    last: Option<(Time, Duration)>,
    waited: Meter,
}

impl RunQueue {
    /// The part of the time that it has lately waited. `None` if the kernel does not say.
    pub fn share(&mut self, now: Time) -> Option<f32> {
        if self.last.is_none_or(|(at, _)| now - at >= READING) {
            let count = waited_in_all()?;
            let last = self.last.replace((now, count)).filter(|it| now - it.0 < 10 * READING);
            let more = last.map_or(Duration::ZERO, |it| count.saturating_sub(it.1));
            self.waited.add(now, more.as_secs_f32());
        }
        Some(self.waited.share(now))
    }
}

/// A worker does all of its work on its main thread.
fn waited_in_all() -> Option<Duration> {
    let counts = std::fs::read_to_string("/proc/self/schedstat").ok()?;
    Some(Duration::from_nanos(counts.split(' ').nth(1)?.parse().ok()?))
}
