//! Telling a burst, which is worth waiting out, from an overload, which is not.

use std::collections::VecDeque;
use std::time::Duration;

use quillpath_core::scheduler::Meter;
use quillpath_core::{DEADLINE, Time};

/// The promises allow no shedding before an overload has lasted this long.
const LASTING: Duration = Duration::from_secs(2);
/// A line keeps so many seconds of work while it sheds as much as it serves, or more.
const LEAST_KEPT_S: f32 = 0.25;
/// It keeps more as it sheds less, or chance would keep an overload going. At this, it is over.
const MOST_KEPT_S: f32 = 1.5;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

/// A line is overloaded once it has grown for two seconds, holds over a second of work, and has kept a
/// request waiting for that long. One that has grown as far as deadlines allow is overloaded too.
#[derive(Default)]
pub(super) struct Overload {
    /// The work that was waiting at some moments of the last seconds.
    samples: VecDeque<(Time, f32)>,
    /// The work that was shed, in the seconds that serving it would have taken.
    shed: Meter,
}

impl Overload {
    /// Notes the line's longest wait so far, the work in it, and the work that begins in a second.
    pub fn observe(&mut self, now: Time, longest: Duration, work: f32, per_s: f32) {
        while self.samples.pop_front_if(|it| now - it.0 > LASTING + LASTING / 2).is_some() {}
        if self.samples.back().is_none_or(|it| now - it.0 >= SAMPLE_INTERVAL) {
            self.samples.push_back((now, work));
        }
        let [first, middle] = [LASTING, LASTING / 2]
            .map(|ago| self.samples.iter().rfind(|it| now - it.0 >= ago).map_or(work, |it| it.1));
        let has_grown = 0.0 < first && first < middle && middle < work && work > per_s;
        if longest >= LASTING / 2 && has_grown || longest >= DEADLINE - LASTING / 4 {
            self.shed.raise_to(now, 0.5);
        }
    }

    pub fn forget_growth(&mut self) {
        self.samples.clear();
    }

    pub fn note_shed(&mut self, now: Time, seconds: f32) {
        let mut shed = self.shed;
        shed.add(now, seconds);
        self.shed.raise_to(now, shed.share(now).min(1.0));
    }

    /// The seconds of work that the line keeps, if it is overloaded.
    pub fn kept_s(&self, now: Time) -> Option<f32> {
        Some(LEAST_KEPT_S / self.shed.share(now)).filter(|&it| it < MOST_KEPT_S)
    }
}
