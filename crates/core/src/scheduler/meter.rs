//! Averages over the last few seconds.

use std::time::Duration;

use super::{Priority, Work};
use crate::Time;

/// Long enough to span many short jobs, and short enough to follow a change in routing.
const MEMORY_S: f32 = 2.0;

/// Seconds of something for each second that passes, with older ones forgotten exponentially.
#[derive(Clone, Copy, Default)]
pub struct Meter {
    at: Time,
    share: f32,
}

impl Meter {
    pub fn add(&mut self, now: Time, seconds: f32) {
        *self = Self { at: now, share: self.share(now) + seconds / MEMORY_S };
    }

    /// Counts a job as it arrives, so that the share falls as soon as a burst ends.
    pub fn add_short(&mut self, now: Time, work: &Work) {
        let goes_first = !work.is_long && work.standing.priority != Priority::Batch;
        self.add(now, if goes_first { work.seconds } else { 0.0 });
    }

    pub fn share(&self, now: Time) -> f32 {
        self.share * (-(now - self.at).as_secs_f32() / MEMORY_S).exp()
    }
}

/// How much of its pace a worker achieves on its machine.
#[derive(Clone, Copy, Default)]
pub struct Efficiency {
    worked: Meter,
    lost: Meter,
    /// When the last long pause ended.
    paused: Option<Time>,
}

impl Efficiency {
    /// `lost` is time in which there was work, but no CPU for it.
    pub fn add(&mut self, now: Time, worked: Duration, lost: Duration) {
        self.worked.add(now, worked.as_secs_f32());
        // One long pause says little about the pace after it, and must not leave an idle worker
        // looking too slow to take anything. One that soon follows another does.
        const PAUSE: Duration = Duration::from_secs(1);
        let counts =
            lost < PAUSE || self.paused.replace(now).is_some_and(|it| now - lost - it < 2 * PAUSE);
        self.lost.add(now, if counts { lost.min(PAUSE).as_secs_f32() } else { 0.0 });
    }

    /// It drifts back to 1 while the worker idles, so that one which was once slow is tried again.
    pub fn share(&self, now: Time) -> f32 {
        const PRIOR: f32 = 0.025;
        let worked = self.worked.share(now) + PRIOR;
        worked / (worked + self.lost.share(now))
    }
}
