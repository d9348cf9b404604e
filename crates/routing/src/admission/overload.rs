//! Telling a burst, which is worth waiting out, from an overload, which is not.

use std::collections::VecDeque;
use std::time::Duration;

use super::Line;
use super::tuning::{
    CATCHING_UP, DEEP_S, FULL_FOR, GROWTH_INTERVAL, LASTING, LEAST_KEPT_S, MOST_KEPT_S, NEAR_PEAK,
    STANDING,
};
use quillpath_core::scheduler::Meter;
use quillpath_core::{DEADLINE, Time};

/// The work that has left a line, and waits further on.
#[derive(Clone, Copy, Default)]
pub struct Beyond {
    pub work: f32,
    /// The median worker's part of it.
    pub seconds: f32,
    /// Some of it gathered during a router's pause or start. More waits unseen in that router's line.
    pub has_belated: bool,
    /// Zero if it is not workers that the line waits for.
    pub workers: usize,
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
    /// When the fleet last began to catch up with a router's pause.
    woken: Option<Time>,
    /// When the line was last held up on purpose.
    pub stopped: Option<Time>,
    pub is_shed_elsewhere: bool,
}

impl Overload {
    /// Notes the line's longest wait so far, the work in it, and the work that begins in a second.
    pub fn observe(&mut self, now: Time, longest: Duration, work: f32, per_s: f32, beyond: Beyond) {
        while self.samples.pop_front_if(|it| now - it.0 > 3 * LASTING).is_some() {}
        let last = (now, work, beyond.work);
        if self.samples.back().is_none_or(|it| now - it.0 >= GROWTH_INTERVAL) {
            self.samples.push_back(last);
        }
        let [first, middle] = [LASTING, LASTING / 2]
            .map(|ago| self.samples.iter().rfind(|it| now - it.0 >= ago).filter(|it| it.1 > 0.0));
        let peak = self.samples.iter().map(|it| it.1 + it.2).fold(0.0, f32::max);
        let is_deep = beyond.workers == 0 || work / per_s.min(beyond.workers as f32) + beyond.work / beyond.workers as f32 >= crate::knob!("DEEP", 2.5)
            || longest >= STANDING
            || self.kept_s(now).is_some();
        let was_stopped = self.stopped.is_some_and(|it| now - it < LASTING);
        let least = per_s * if was_stopped { crate::knob!("STOP", 2.0) } else { crate::knob!("LEAST", 1.0) };
        let is_lasting = first.zip(middle).is_some_and(|(first, middle)| {
            let has_grown = first.1 < middle.1 && middle.1 < work;
            let stands = longest.as_secs_f32() + beyond.seconds >= STANDING.as_secs_f32();
            (has_grown || stands)
                && is_deep
                && work > least
                && work + beyond.work >= NEAR_PEAK * peak
        });
        self.woken.take_if(|it| now - *it >= CATCHING_UP + CATCHING_UP / 2);
        if beyond.has_belated && self.kept_s(now).is_none() {
            self.woken.get_or_insert(now);
        }
        let is_excused = self.woken.is_some_and(|it| now - it < CATCHING_UP)
            && work < STANDING.as_secs_f32() * beyond.workers as f32;
        if longest >= LASTING / 2 && is_lasting && !is_excused || longest >= DEADLINE - LASTING / 4
        {
            self.shed.raise_to(now, 0.5);
        }
        if self.is_shed_elsewhere && longest >= LASTING / 2 && work > crate::knob!("JOIN", 0.5) * per_s {
            self.shed.raise_to(now, 0.5);
        }
        let long = if self.is_full(now) { Line::PATIENCE } else { LASTING / 2 };
        if longest >= long || self.kept_s(now).is_some() {
            self.full_until = now + Duration::from_secs_f32(crate::knob!("FULLFOR", 8.0));
        }
    }

    /// Whether requests have lately had to wait. That begins before an overload, and outlasts its lulls.
    pub fn is_full(&self, now: Time) -> bool {
        now < self.full_until
    }

    pub fn end(&mut self) {
        self.shed = Meter::default();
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
        Some(LEAST_KEPT_S / self.shed.share(now)).filter(|&it| it < MOST_KEPT_S).map(|it| it * crate::knob!("KEPT", 1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds until a line before eight workers is overloaded, if it grows by so much in each.
    fn found_after(growth: f32, has_belated: bool) -> u64 {
        let (mut overload, beyond) =
            (Overload::default(), Beyond { has_belated, workers: 8, ..Beyond::default() });
        let is_found = |&passed: &Duration| {
            let (now, work) = (Time::ZERO + passed, growth * passed.as_secs_f32());
            overload.observe(now, passed.min(LASTING), work, 1.0, beyond);
            overload.kept_s(now).is_some()
        };
        (0..100).map(|step| step * GROWTH_INTERVAL).find(is_found).unwrap().as_secs()
    }

    #[test]
    fn routers_that_keep_waking_excuse_a_growing_line_for_ten_seconds_and_a_flood_not_at_all() {
        assert_eq!([found_after(1.0, false), found_after(1.0, true)], [4, 10]);
        assert_eq!(found_after(16.0, true), 2);
    }
}
