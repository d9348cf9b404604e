//! The paces that stand for a worker's hardware.

use std::time::Duration;

use quillpath_core::Time;
use quillpath_core::wire::Timesheet;

/// The most that idle time earns. It lets a late timer catch up without losing throughput.
const CREDIT: Duration = Duration::from_millis(10);

/// The compute lane or a link: it does one piece of work at a time, and holds each result back
/// until its time is paid.
pub struct Paced<T> {
    free_at: Time,
    work: Option<T>,
    pub busy: Timesheet,
}

impl<T> Default for Paced<T> {
    fn default() -> Self {
        Self { free_at: Time::ZERO, work: None, busy: Timesheet::default() }
    }
}

impl<T> Paced<T> {
    pub fn is_free(&self) -> bool {
        self.work.is_none()
    }

    /// Begins `work`, and returns how much time has passed unused since the work before it.
    pub fn begin(&mut self, now: Time, tokens: usize, tokens_per_s: f32, work: T) -> Duration {
        debug_assert!(self.is_free());
        let start = self.free_at.max(now - CREDIT);
        let unused = start - self.free_at;
        self.free_at = start + time_for(tokens, tokens_per_s);
        self.busy.add(now, self.free_at - start);
        self.work = Some(work);
        unused
    }

    /// The work in progress, once its time is paid.
    pub fn finish(&mut self, now: Time) -> Option<T> {
        self.work.take_if(|_| self.free_at <= now)
    }

    /// The time that is lost if work which has ended is only taken now.
    pub fn overdue(&self, now: Time) -> Duration {
        now - CREDIT - self.free_at
    }

    /// When the work in progress ends.
    pub fn due(&self) -> Option<Time> {
        self.work.as_ref().map(|_| self.free_at)
    }
}

pub fn time_for(tokens: usize, tokens_per_s: f32) -> Duration {
    Duration::from_nanos((tokens as f64 * 1e9 / f64::from(tokens_per_s)).ceil() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    #[test]
    fn a_long_rest_earns_ten_milliseconds() {
        let mut lane = Paced::default();
        lane.begin(ms(5000), 1500, 15_000.0, ());
        assert_eq!(lane.finish(ms(5089)), None);
        assert_eq!(lane.finish(ms(5090)), Some(()));
    }

    #[test]
    fn a_late_timer_loses_no_throughput() {
        let mut lane = Paced::default();
        lane.begin(ms(1000), 1500, 15_000.0, ());
        lane.finish(ms(1097));
        assert_eq!(lane.begin(ms(1097), 1500, 15_000.0, ()), Duration::ZERO);
        assert_eq!(lane.due(), Some(ms(1190)));
    }
}
