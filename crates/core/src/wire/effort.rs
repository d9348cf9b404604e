//! What a worker has lately spent its time on, whatever became of the requests.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;

const WINDOW_S: usize = 10;
const PERCENT_BITS: u32 = 7;

/// Three shares of the last ten seconds, in percent. They take one byte each, and none for zeros
/// at the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effort(u32);

impl Effort {
    pub fn new(compute: f32, links: f32, slowed: f32) -> Self {
        let percents = [slowed, links, compute].map(|it| (100.0 * it.min(1.0)).round() as u32);
        Self(percents.into_iter().fold(0, |all, percent| all << PERCENT_BITS | percent))
    }

    fn part(self, place: u32) -> f32 {
        ((self.0 >> (place * PERCENT_BITS)) % (1 << PERCENT_BITS)) as f32 / 100.0
    }

    /// The time in which it computed prompts.
    pub fn compute(self) -> f32 {
        self.part(0)
    }

    /// The time in which the busier of its two links carried blocks.
    pub fn links(self) -> f32 {
        self.part(1)
    }

    /// The time that its answers lost, against the pace of one that has the worker to itself.
    pub fn slowed(self) -> f32 {
        self.part(2)
    }
}

/// The time that something has taken in each of the last few seconds.
#[derive(Clone, Copy, Default)]
pub struct Timesheet {
    /// The second that the first is of.
    second: u64,
    taken: [f32; WINDOW_S + 1],
}

impl Timesheet {
    /// Returns how much of the present second has passed.
    fn turn_to(&mut self, now: Time) -> f32 {
        let now = now - Time::ZERO;
        let passed = now.as_secs().saturating_sub(self.second).min(self.taken.len() as u64);
        self.taken.rotate_right(passed as usize);
        self.taken[..passed as usize].fill(0.0);
        self.second = self.second.max(now.as_secs());
        now.subsec_nanos() as f32 / 1e9
    }

    pub fn add(&mut self, now: Time, taken: Duration) {
        self.turn_to(now);
        self.taken[0] += taken.as_secs_f32();
    }

    /// Of the last ten seconds.
    pub fn share(mut self, now: Time) -> f32 {
        let passed = self.turn_to(now);
        self.taken[WINDOW_S] *= 1.0 - passed;
        self.taken.iter().sum::<f32>() / WINDOW_S as f32
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::codec;

    #[test]
    fn shares_survive_packing_and_an_idle_worker_sends_one_byte() {
        let effort = Effort::new(1.7, 0.25, 0.604);
        assert_eq!([effort.compute(), effort.links(), effort.slowed()], [1.0, 0.25, 0.6]);
        for (effort, length) in [(effort, 3), (Effort::new(1.0, 0.0, 0.0), 1)] {
            let mut bytes = Vec::new();
            codec::append(&effort, &mut bytes).unwrap();
            assert_eq!(bytes.len(), length);
        }
    }

    #[test]
    fn a_timesheet_covers_the_last_ten_seconds() {
        let (ms, mut sheet) = (Duration::from_millis, Timesheet::default());
        (0..255).for_each(|tenth| sheet.add(Time::ZERO + ms(100 * tenth), ms(40)));
        for (at, share) in [(25_500, 0.4), (30_500, 0.2), (36_000, 0.0), (9_000_000, 0.0)] {
            assert!((sheet.share(Time::ZERO + ms(at)) - share).abs() < 0.001, "{at}");
        }
    }
}
