//! Telling a burst, which is worth waiting out, from an overload, which is not.

use std::collections::VecDeque;
use std::time::Duration;

use super::Line;
use quillpath_core::scheduler::Meter;
use quillpath_core::{DEADLINE, Time};

/// The promises allow no shedding before an overload has lasted this long.
const LASTING: Duration = Duration::from_secs(2);
/// A line keeps so many seconds of work while it sheds as much as it serves, or more.
const LEAST_KEPT_S: f32 = 0.25;
/// It keeps more as it sheds less, or chance would keep an overload going. At this, it is over.
const MOST_KEPT_S: f32 = 1.5;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// In a shorter lull, a backlog would reach the workers, where the line cannot order it.
const FULL_FOR: Duration = Duration::from_secs(8);
/// A fleet is catching up while all that waits is under this part of its recent peak.
const NEAR_PEAK: f32 = 0.95;
/// A wait this long is no burst's, unless it is getting shorter.
const STANDING: Duration = Duration::from_secs(5);

/// The work that has left a line, and waits further on.
#[derive(Clone, Copy, Default)]
pub struct Beyond {
    pub work: f32,
    /// The median worker's part of it.
    pub seconds: f32,
}

/// A line is overloaded once it has grown for two seconds, holds over a second of work, and has kept a
/// request waiting for that long. So is one whose waits stay long. But work must be arriving as fast as
/// it is done: a line also grows while another router's burst drains from the workers.
#[derive(Default)]
pub(super) struct Overload {
    /// The work in line at some moments of the last seconds, and the work beyond it.
    samples: VecDeque<(Time, f32, f32)>,
    /// The work that was shed, in the seconds that serving it would have taken.
    shed: Meter,
    full_until: Time,
}

impl Overload {
    /// Notes the line's longest wait so far, the work in it, and the work that begins in a second.
    pub fn observe(&mut self, now: Time, longest: Duration, work: f32, per_s: f32, beyond: Beyond) {
        while self.samples.pop_front_if(|it| now - it.0 > 3 * LASTING).is_some() {}
        let last = (now, work, beyond.work);
        if self.samples.back().is_none_or(|it| now - it.0 >= SAMPLE_INTERVAL) {
            self.samples.push_back(last);
        }
        let [first, middle] = [LASTING, LASTING / 2]
            .map(|ago| self.samples.iter().rfind(|it| now - it.0 >= ago).filter(|it| it.1 > 0.0));
        let peak = self.samples.iter().map(|it| it.1 + it.2).fold(0.0, f32::max);
        let is_lasting = first.zip(middle).is_some_and(|(first, middle)| {
            let has_grown = first.1 < middle.1 && middle.1 < work;
            let stands = longest.as_secs_f32() + beyond.seconds >= STANDING.as_secs_f32();
            (has_grown || stands) && work > per_s && work + beyond.work >= NEAR_PEAK * peak
        });
        if longest >= LASTING / 2 && is_lasting || longest >= DEADLINE - LASTING / 4 {
            self.shed.raise_to(now, 0.5);
        }
        let long = if self.is_full(now) { Line::PATIENCE } else { LASTING / 2 };
        if longest >= long || self.kept_s(now).is_some() {
            self.full_until = now + FULL_FOR;
        }
    }

    /// Whether requests have lately had to wait. That begins before an overload, and outlasts its lulls.
    pub fn is_full(&self, now: Time) -> bool {
        now < self.full_until
    }

    pub fn forget_growth(&mut self) {
        self.samples.clear();
    }

    /// Room that was to spare counts below zero.
    pub fn note_shed(&mut self, now: Time, seconds: f32) {
        let mut shed = std::mem::take(&mut self.shed);
        shed.add(now, seconds);
        self.shed.raise_to(now, shed.share(now).min(1.0));
    }

    /// The seconds of work that the line keeps, if it is overloaded.
    pub fn kept_s(&self, now: Time) -> Option<f32> {
        Some(LEAST_KEPT_S / self.shed.share(now)).filter(|&it| it < MOST_KEPT_S)
    }
}
