//! Telling a burst, which is worth waiting out, from an overload, which is not.

use std::collections::VecDeque;
use std::time::Duration;

use quillpath_core::scheduler::Meter;
use quillpath_core::{DEADLINE, Time, knob};

/// The promises allow no shedding before an overload has lasted this long.
const LASTING: Duration = Duration::from_secs(2);
/// The seconds of work that a line keeps while it sheds as much as it serves, or more. It keeps more in
/// proportion as it sheds less, or chance would keep an overload going. At the second it is over.
const KEPT_S: [f32; 2] = [0.25, 4.0];
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

/// A line is overloaded once a request has waited in it for two seconds, and in each of them more
/// work has joined it than left.
#[derive(Default)]
pub(super) struct Overload {
    /// The work that was waiting at some moments of the last seconds.
    samples: VecDeque<(Time, f32)>,
    /// The work that was shed, in the seconds that serving it would have taken.
    shed: Meter,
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
self.shed.raise_to(now, knob!("SEED", 0.5));
        }
    }

    pub fn note_shed(&mut self, now: Time, seconds: f32) {
        let mut shed = self.shed;
        shed.add(now, seconds);
        self.shed.raise_to(now, shed.share(now).min(knob!("CAP", 1.0)));
    }

    /// The seconds of work that the line keeps, if it is overloaded.
    pub fn kept_s(&self, now: Time) -> Option<f32> {
        Some(knob!("KEPT0", 0.25) / self.shed.share(now)).filter(|&it| it < knob!("END", KEPT_S[1]))
    }
}
