//! The answers that a router may have open while its workers are short of CPU.
//!
//! Workers that share processors all fall behind together, and each may have only one answer. So no
//! one of them can tell how many would fit. They report the time that their answers lose, and every
//! router keeps its own within a limit that follows those reports, as TCP's window follows losses.

use quillpath_core::Time;
use quillpath_core::scheduler::{Meter, Occupancy, RESERVE, Standing};

use super::tuning::{
    FEWEST_SEATS, LATE_SLIP, MOST_EXCUSED_SLIP, SEAT_CUTS, SEAT_GROWTH, SEAT_ROUND, VAIN_CUTS,
};

#[derive(Default)]
pub(super) struct Seats {
    /// The requests that have been sent to a worker, and have not ended.
    pub taken: usize,
    limit: Option<f32>,
    /// The last round's end, and what workers reported then.
    last: (Time, f32),
    /// The rounds in a row that were on time, or else those that were late with the limit kept.
    calm_rounds: u32,
    late_rounds: u32,
    /// The slip that fewer answers did not cure. Something else has the hosts' CPU.
    excused: f32,
}

impl Seats {
    pub fn has_one_for(&self, standing: &Standing) -> bool {
        let seats = Occupancy::new(self.taken, self.limit.map_or(0, |it| it.ceil() as usize));
        seats.has_room(standing.priority, standing.keeps_seats(), 1)
    }

    /// Notes the [slip](quillpath_core::wire::Shortage::crowded) of the median busy worker.
    pub fn observe(&mut self, now: Time, reported: f32) {
        let (then, before) = self.last;
        if now - then < SEAT_ROUND {
            return;
        }
        self.last = (now, reported);
        // Reports remember older rounds, for which the limit has been cut already.
        let slip = Meter::share_since(now - then, before, reported);
        self.excused -= (self.excused - reported).max(0.0) / 4.0;
        let taken = self.taken as f32;
        if knob!("QP_SEATLOG").is_some() { use std::io::Write; writeln!(std::fs::OpenOptions::new().append(true).create(true).open(format!("/tmp/grant/seats{}.log", std::process::id())).unwrap(), "{reported:.2} {slip:.2} {taken} {:.0} {:.2}", self.limit.unwrap_or(0.0), self.excused).unwrap(); }
        if slip <= LATE_SLIP + 2.0 * self.excused {
            (self.calm_rounds, self.late_rounds) = (self.calm_rounds + 1, 0);
            let growth = 1.0 + SEAT_GROWTH * self.calm_rounds as f32;
            // A cut was needless if they are on time before it has taken effect.
            let carried = |limit| {
                if taken > limit + 1.0 { taken * (1.0 + 1.0 / (RESERVE - 1) as f32) } else { limit }
            };
            let grown = self.limit.map(|it| carried(it) * growth);
            self.limit = grown.filter(|&it| it < 2.0 * taken.max(FEWEST_SEATS));
        } else if self.limit.is_none_or(|it| taken <= it + 1.0) {
            (self.calm_rounds, self.late_rounds) = (0, self.late_rounds + 1);
            if self.late_rounds > VAIN_CUTS && self.excused < slip.min(MOST_EXCUSED_SLIP) {
                (self.excused, self.limit, self.late_rounds) =
                    (slip.min(MOST_EXCUSED_SLIP), None, 0);
            } else if self.limit.is_some() || self.late_rounds > 1 {
                // One late round may be a pause of the hosts.
                let cut = slip.clamp(SEAT_CUTS.start, SEAT_CUTS.end);
                self.limit = Some((taken * (1.0 - cut)).max(FEWEST_SEATS));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Answers of ten seconds come at `rate`, for two minutes. The hosts can decode `capacity` at once,
    /// and lose `stolen` of their time whatever they do. Returns the answers that began in each second
    /// of the last minute, and the mean slip then.
    fn run(rate: f32, capacity: f32, stolen: f32) -> (f32, f32) {
        let (mut seats, mut meter, mut rng) =
            (Seats::default(), Meter::default(), fastrand::Rng::with_seed(1));
        let (mut answers, mut begun, mut lost) = (Vec::<f32>::new(), 0.0, 0.0);
        for step in 0..12_000 {
            let now = Time::ZERO + Duration::from_millis(10 * step);
            let slip = (1.0 - capacity / answers.len().max(1) as f32).max(stolen);
            meter.add(now, 0.01 * slip);
            answers.iter_mut().for_each(|left| *left -= 0.01 * (1.0 - slip));
            answers.retain(|&left| left > 0.0);
            seats.taken = answers.len();
            seats.observe(now, meter.share(now));
            let begins = rng.f32() < 0.01 * rate && seats.has_one_for(&Standing::default());
            answers.extend(begins.then(|| 20.0 * rng.f32()));
            if step >= 6000 {
                (begun, lost) = (begun + f32::from(begins) / 60.0, lost + slip / 6000.0);
            }
        }
        (begun, lost)
    }

    #[test]
    fn answers_keep_their_pace_and_the_hosts_stay_busy_at_any_excess() {
        for rate in [24.0, 30.0, 60.0] {
            let (begun, slip) = run(rate, 200.0, 0.0);
            assert!(begun > 18.0 && slip < LATE_SLIP, "at {rate}: {begun} began, and lost {slip}");
        }
    }

    #[test]
    fn a_slip_that_answers_do_not_cause_keeps_none_out() {
        for stolen in [0.1, 0.2, 0.4] {
            let (begun, _) = run(20.0, 10_000.0, stolen);
            assert!(begun > 19.0, "{begun} began at {stolen}");
        }
    }
}
