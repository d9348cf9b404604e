//! Sets a cell's [`Course`]. A conversation that changes its home arrives cold, so every change is
//! gradual, unless the fleet has no conversations yet.

use std::time::Duration;

use quillpath_core::Time;
use quillpath_core::wire::{Course, Ramp};

/// A cell that was out for longer than this has lost its conversations to the others.
const LONG_ABSENCE: Duration = Duration::from_secs(10);
/// A new cell's workers join within this time of its first.
const GATHERING: Duration = Duration::from_secs(5);
/// Workers that are gone for less than this are probably restarting.
const SHRINKING: Duration = Duration::from_secs(30);
/// A smaller change of size moves no conversation.
const TOLERANCE: f32 = 0.1;

/// What a router sees of its cell and the fleet.
#[derive(Clone, Copy)]
pub struct Sight {
    pub size: f32,
    /// It has workers, is not cut off, and has heard what the other routers know.
    pub is_in: bool,
    /// Clients have lately used a router of any cell, and one of another cell.
    pub is_fleet_in_use: bool,
    pub are_others_in_use: bool,
    /// Its workers hold blocks.
    pub is_warm: bool,
}

pub struct Helm {
    ramp: Duration,
    course: Option<(Time, Course)>,
    /// The highest that it has known, even before a restart.
    pub edition: u64,
    last_in: Option<Time>,
    gathers_until: Time,
    last_whole: Time,
}

fn steady(value: f32) -> Ramp {
    Ramp { value, target: value, left: Duration::ZERO }
}

/// A course as it is so much later.
pub fn after(course: Course, time: Duration) -> Course {
    let advance = |Ramp { value, target, left }| match time < left {
        true => {
            let value = value + (target - value) * time.div_duration_f32(left);
            Ramp { value, target, left: left - time }
        }
        false => steady(target),
    };
    Course { weight: advance(course.weight), fill: advance(course.fill), ..course }
}

/// The one that all routers follow, of those that a cell's routers have.
pub fn latest(courses: impl Iterator<Item = Course>) -> Option<Course> {
    courses.max_by_key(|it| (it.edition, it.weight.target.to_bits(), it.fill.value.to_bits()))
}

/// Whether another router's course can be reckoned with. A ramp's rounding may pass its ends.
pub fn is_plausible(&Course { edition, weight, fill }: &Course) -> bool {
    let is_within =
        |it: Ramp, most| [it.value, it.target].iter().all(|it| (-0.01..=most).contains(it));
    edition < u64::MAX / 2 && is_within(weight, 1e30) && is_within(fill, 1.01)
}

pub fn is_draining(course: &Course) -> bool {
    course.fill.target == 0.0
}

impl Helm {
    pub fn new(ramp: Duration) -> Self {
        let (course, last_in, gathers_until, last_whole) = Default::default();
        Self { ramp, edition: 0, course, last_in, gathers_until, last_whole }
    }

    pub fn course(&self, now: Time) -> Option<Course> {
        self.course.map(|(since, course)| after(course, now - since))
    }

    /// Takes in the course of another router of the cell.
    pub fn hear(&mut self, now: Time, theirs: Course) {
        self.course = latest(self.course(now).into_iter().chain([theirs])).map(|it| (now, it));
    }

    /// `others` is the latest course of the cell's other routers.
    pub fn review(&mut self, now: Time, sight: Sight, others: Option<Course>) {
        let known = self.edition;
        // If only this router was out, the others still have the course.
        if self.last_in.is_some_and(|at| now - at > LONG_ABSENCE) {
            self.course.take_if(|(_, it)| !is_draining(it));
        }
        others
            .into_iter()
            .filter(|it| if is_draining(it) { it.edition >= known } else { sight.is_in })
            .for_each(|it| self.hear(now, it));
        if !sight.is_in {
            return;
        }
        let is_start = self.last_in.replace(now).is_none();
        let mut course = self.course(now).unwrap_or_else(|| {
            self.gathers_until = now + GATHERING;
            let is_full = !sight.are_others_in_use || is_start && sight.is_warm;
            let rising = Ramp { value: 0.0, target: 1.0, left: self.ramp };
            let fill = if is_full { steady(1.0) } else { rising };
            // It yields to a course that others still follow, but not to a drain that was undone.
            let edition = self.edition.saturating_sub(1) + u64::from(is_full);
            Course { edition, weight: steady(sight.size), fill }
        });
        let (size, planned) = (sight.size, course.weight.target);
        if size >= planned * (1.0 - TOLERANCE) {
            self.last_whole = now;
        }
        let is_free = !sight.is_fleet_in_use || now < self.gathers_until && size > planned;
        let is_due = size > planned * (1.0 + TOLERANCE) || now - self.last_whole > SHRINKING;
        if size != planned && (is_free || is_due) {
            let left = if is_free { Duration::ZERO } else { self.ramp };
            course.weight = Ramp { target: size, left, ..course.weight };
            course.edition += 1;
        }
        (self.course, self.edition) = (Some((now, course)), self.edition.max(course.edition));
    }

    /// The edition that it follows, and whether that drains the cell.
    pub fn heading(&self, now: Time) -> (u64, bool) {
        self.course(now).map_or((self.edition, false), |it| (it.edition, is_draining(&it)))
    }

    /// Carries out an order of this `date`, unless the course agrees with it. The router that took
    /// the order knows its pace, so that one's course is the later.
    pub fn catch_up(&mut self, now: Time, date: u64, is_drain: bool) {
        let (edition, drains) = self.heading(now);
        if drains != is_drain && edition < date {
            let earlier = Duration::from_millis(date.saturating_sub(1));
            self.steer(now, earlier, (!is_drain).into(), None);
        }
    }

    /// An operator's order to fill to `target`. The date makes it overrule courses not yet heard of.
    pub fn steer(&mut self, now: Time, unix_time: Duration, target: f32, time: Option<Duration>) {
        let unset = Course { edition: 0, weight: steady(1.0), fill: steady(0.0) };
        let old = self.course(now).unwrap_or(unset);
        let left = time.unwrap_or(self.ramp.mul_f32((target - old.fill.value).abs()));
        let edition = (old.edition.max(self.edition) + 2).max(unix_time.as_millis() as u64);
        self.edition = edition;
        let fill = Ramp { target, left, ..old.fill };
        self.course = Some((now, Course { edition, fill, ..old }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_course_that_can_be_steered_from_is_plausible() {
        let sound = Course { edition: 1, weight: steady(2400.0), fill: steady(1.0) };
        assert!(is_plausible(&sound) && !is_plausible(&Course { edition: u64::MAX, ..sound }));
        for odd in [f32::NAN, f32::INFINITY, -1.0].map(|target| Ramp { target, ..steady(1.0) }) {
            assert!(!is_plausible(&Course { fill: odd, ..sound }));
            assert!(!is_plausible(&Course { weight: odd, ..sound }));
        }
    }
}
