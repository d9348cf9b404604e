//! When an overload begins, and when it ends.
//!
//! Work is measured in seconds of the whole fleet. An overload begins once demand has run so far
//! ahead of the fleet that queues cannot absorb it, and a real queue bears that out. It ends as soon
//! as demand looks more like an ordinary load than like the overload, and then nothing of it is
//! remembered: an average would go on refusing long after a burst.

use std::time::Duration;

use crate::Time;
use crate::wire::Load;

/// The lead over the fleet, in seconds, at which demand is an overload.
const MOST_DEBT_S: f32 = 3.0;
/// Demand that exceeds the fleet by less than this part always counts towards an overload's end.
const SLIGHT_EXCESS: f32 = 0.15;
/// An overload ends once demand has fallen short of what would sustain it by so many seconds.
const RELIEF_S: f32 = 1.5;
/// Demand that comes in few large jobs must fall short by more, so that chance ends an overload
/// with odds of about e to the minus this...
const CONFIDENCE: f32 = 8.0;
/// ...unless that would make it outlast its cause by more than this.
const MOST_DOUBT_S: f32 = 8.0;
/// A job that had to wait long, or was refused, bears an overload out for this long.
const PRESSURE: Duration = Duration::from_secs(5);

/// The workers that take requests, added up.
#[derive(Clone, Copy, Default)]
pub struct Fleet {
    /// Tokens a second.
    pub pace: f32,
    /// The same, with each worker divided equally among its routers.
    equal_part: f32,
    /// The tokens a second that it has lately taken, from all routers.
    taken: f32,
}

impl Fleet {
    pub fn add(&mut self, load: &Load) {
        self.pace += load.paces.compute;
        self.equal_part += load.paces.compute / f32::from(load.routers.max(1));
        self.taken += load.paces.compute * load.taken_share;
    }
}

/// One overload so far: how long it has lasted, and what was asked meanwhile.
#[derive(Default)]
struct Spell {
    seconds: f32,
    asked: f32,
    /// The sum of the squares of the jobs' sizes, which is the variance of `asked`.
    variance: f32,
    relief: f32,
}

impl Spell {
    /// Page's cumulative sum test, for a fall from the overload's mean demand to the fleet's pace.
    fn is_over_after(&mut self, elapsed_s: f32, asked: f32) -> bool {
        (self.seconds, self.asked) = (self.seconds + elapsed_s, self.asked + asked);
        let halfway = ((self.asked / self.seconds - 1.0) / 2.0).max(SLIGHT_EXCESS);
        self.relief = (self.relief + (1.0 + halfway) * elapsed_s - asked).max(0.0);
        let chance = CONFIDENCE * self.variance / self.seconds / (2.0 * halfway);
        self.relief >= RELIEF_S + chance.min(MOST_DOUBT_S * halfway)
    }
}

/// One router's view of whether the fleet is overloaded.
#[derive(Default)]
pub struct Overload {
    /// Since the last tick.
    asked: f32,
    /// A second, averaged as workers average what they take.
    placed: f32,
    part: f32,
    debt: f32,
    pressed_until: Time,
    spell: Option<Spell>,
}

impl Overload {
    pub fn is_on(&self) -> bool {
        self.spell.is_some()
    }

    /// The part of the fleet that is this router's to give out.
    pub fn part(&self) -> f32 {
        self.part
    }

    pub fn ask(&mut self, work: f32, is_placed: bool) {
        self.asked += work;
        if let Some(spell) = &mut self.spell {
            spell.variance += (work / self.part).powi(2);
        }
        self.placed += if is_placed { work / Load::MEMORY_S } else { 0.0 };
    }

    /// Notes that a job was refused, or must wait long.
    pub fn press(&mut self, now: Time) {
        self.pressed_until = now + PRESSURE;
    }

    pub fn tick(&mut self, now: Time, elapsed_s: f32, fleet: Fleet) {
        // A router that gets more than an equal part of the traffic, because another has failed
        // or the balancer is lopsided, must not take that for an overload.
        let used = self.placed * fleet.pace / fleet.taken.max(1.0);
        self.part = (fleet.equal_part / fleet.pace).max(used).min(1.0);
        self.placed *= (-elapsed_s / Load::MEMORY_S).exp();
        let asked = std::mem::take(&mut self.asked) / self.part;
        let is_pressed = now < self.pressed_until;
        if let Some(spell) = &mut self.spell {
            if spell.is_over_after(elapsed_s, asked) || !is_pressed {
                self.spell = None;
            }
        } else {
            self.debt = (self.debt + asked - elapsed_s).clamp(0.0, MOST_DEBT_S);
            if self.debt == MOST_DEBT_S && is_pressed {
                (self.spell, self.debt) = (Some(Spell::default()), 0.0);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One of two routers, whose queues are always long.
    #[derive(Default)]
    struct Router {
        overload: Overload,
        now: Time,
    }

    impl Router {
        /// Returns for how many of the seconds it saw an overload. Demands are in parts of the fleet.
        fn run(&mut self, seconds: u32, own: f32, other: f32) -> f32 {
            let mut overloaded = 0.0;
            for _ in 0..seconds * 10 {
                self.now += Duration::from_millis(100);
                let placed = if self.overload.is_on() { own.min(0.5) } else { own };
                for _ in 0..10 {
                    self.overload.ask(placed / 100.0, true);
                    self.overload.ask((own - placed) / 100.0, false);
                }
                self.overload.press(self.now);
                let fleet =
                    Fleet { pace: 100.0, equal_part: 50.0, taken: 100.0 * (placed + other) };
                self.overload.tick(self.now, 0.1, fleet);
                overloaded += if self.overload.is_on() { 0.1 } else { 0.0 };
            }
            overloaded
        }
    }

    #[test]
    fn a_burst_that_queues_can_absorb_is_no_overload() {
        let mut router = Router::default();
        assert_eq!(router.run(30, 0.45, 0.45) + router.run(5, 0.75, 0.75), 0.0);
    }

    #[test]
    fn a_router_that_inherits_all_traffic_sees_no_overload() {
        let mut router = Router::default();
        assert_eq!(router.run(30, 0.45, 0.45) + router.run(60, 0.9, 0.0), 0.0);
    }

    #[test]
    fn a_flood_is_noticed_within_a_second_and_forgotten_within_two() {
        let mut router = Router::default();
        router.run(30, 0.45, 0.45);
        assert!(router.run(12, 2.5, 2.5) > 11.0);
        assert!(router.run(2, 0.5, 0.5) < 2.0);
        assert_eq!(router.run(4, 0.7, 0.7) + router.run(30, 0.5, 0.5), 0.0);
    }
}
