//! Telling a burst, which is worth waiting out, from an overload, which is not.

use std::collections::VecDeque;
use std::time::Duration;

use quillpath_core::{DEADLINE, Time, knob};

/// The promises allow no shedding before an overload has lasted this long.
const LASTING: Duration = Duration::from_secs(2);
/// It is over once nothing has had to be shed for this long.
const CALM: Duration = Duration::from_secs(6);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

/// A line is overloaded once a request has waited in it for two seconds, and in each of them more
/// work has joined it than left.
#[derive(Default)]
pub(super) struct Overload {
    /// The work that was waiting at some moments of the last seconds.
    samples: VecDeque<(Time, f32)>,
    /// When the overload last showed itself.
    seen: Option<Time>,
}

impl Overload {
    /// Notes the line's longest wait so far, and all the work in it.
    pub fn observe(&mut self, now: Time, longest: Duration, work: f32, per_s: f32) {
        while self.samples.pop_front_if(|it| now - it.0 > LASTING + LASTING / 2).is_some() {}
        if self.samples.back().is_none_or(|it| now - it.0 >= SAMPLE_INTERVAL) {
            self.samples.push_back((now, work));
        }
        let [first, middle] = [LASTING, LASTING / 2]
            .map(|ago| self.samples.iter().rfind(|it| now - it.0 >= ago).map_or(work, |it| it.1));
        let has_grown = first < middle && middle < work && work > knob!("ENTRY", 1.0) * per_s;
        if longest.as_secs_f32() >= knob!("OLDEST", 2.0) && has_grown
            || longest >= DEADLINE - LASTING / 4
        {
            self.confirm(now);
        }
    }

    pub fn confirm(&mut self, now: Time) {
        self.seen = Some(now);
    }

    /// For how long it has not shown itself, unless there is none.
    pub fn lull(&self, now: Time) -> Option<Duration> {
        self.seen.map(|seen| now - seen).filter(|&lull| lull < CALM.mul_f32(knob!("CALM", 1.0)))
    }
}
