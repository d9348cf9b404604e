//! Averages over the last few seconds.

use std::time::Duration;

use super::{Priority, Work};
use crate::Time;

/// Long enough to span many short jobs, and short enough to follow a change in routing.
const MEMORY_S: f32 = 2.0;
/// Pauses with less than this between them are remembered together.
const CLOSE: Duration = Duration::from_secs(2);

/// The share of the time in which a worker is taken to have kept its pace, on top of what it measures.
const PRIOR: f32 = 0.025;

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

    pub fn raise_to(&mut self, now: Time, share: f32) {
        *self = Self { at: now, share: self.share(now).max(share) };
    }

    /// Counts a short job or a turn as it arrives, so that the share falls as soon as a burst ends.
    pub fn add_short(&mut self, now: Time, work: &Work) {
        let goes_first =
            (!work.is_long || work.standing.is_turn) && work.standing.priority != Priority::Batch;
        self.add(now, if goes_first { work.seconds } else { 0.0 });
    }

    /// The share in only the `time` between two readings.
    pub fn share_since(time: Duration, before: f32, after: f32) -> f32 {
        let kept = (-time.as_secs_f32() / MEMORY_S).exp();
        ((after - kept * before) / (1.0 - kept)).max(0.0)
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
    /// The share of the time that it ran between its last two, and until when that may go on.
    stutter: (f32, Time),
    spaced: SpacedPauses,
}

/// Pauses that are too far apart for a [`Meter`], which forgets each before the next.
#[derive(Clone, Copy, Default)]
struct SpacedPauses {
    /// When the last one ended.
    last: Option<Time>,
    /// The share of the time since the one before that it took, and until when that is believed.
    lost: f32,
    until: Time,
}

impl SpacedPauses {
    const SHORTEST: Duration = Duration::from_millis(250);

    fn lost(&self, now: Time) -> f32 {
        if now < self.until { self.lost } else { 0.0 }
    }

    fn add(&mut self, now: Time, pause: Duration) {
        let Some(last) = self.last.replace(now) else { return };
        let (ran, pause) = (now - pause - last, pause.min(CLOSE));
        if ran >= CLOSE {
            (self.lost, self.until) =
                (pause.div_duration_f32(ran + pause), now + 2 * (ran + pause));
        }
    }
}

impl Efficiency {
    /// `lost` is time in which there was work, but no CPU for it.
    pub fn add(&mut self, now: Time, worked: Duration, lost: Duration) {
        self.worked.add(now, worked.as_secs_f32());
        // One long pause says little about the pace after it, and must not leave an idle worker
        // looking too slow to take anything. One that soon follows another does.
        const PAUSE: Duration = Duration::from_secs(1);
        let before = (lost >= PAUSE).then(|| self.paused.replace(now)).flatten();
        let ran = before.map(|it| now - lost - it).filter(|&it| it < CLOSE);
        let counts = lost < PAUSE || ran.is_some();
        // The lane and the link may both tell of one pause.
        if let Some(ran) = ran.filter(|it| !it.is_zero()) {
            self.stutter = (ran.div_duration_f32(ran + lost), now + 2 * ran);
        }
        self.lost.add(now, if counts { lost.min(PAUSE).as_secs_f32() } else { 0.0 });
        if lost >= SpacedPauses::SHORTEST {
            self.spaced.add(now, lost);
        }
    }

    /// It drifts back to 1 while the worker idles, so that one which was once slow is tried again.
    pub fn share(&self, now: Time) -> f32 {
        let worked = self.worked.share(now) + PRIOR;
        (worked / (worked + self.lost.share(now))).min(1.0 - self.spaced.lost(now))
    }

    /// The part of all time that it has lately lost. One hiccup in a short job hardly moves it.
    pub fn slip(&self, now: Time) -> f32 {
        self.lost.share(now).max(self.spaced.lost(now)).min(1.0)
    }

    /// What a job that is under way must reckon with. New work gets the benefit of the doubt.
    pub fn feared_share(&self, now: Time) -> f32 {
        let (share, until) = self.stutter;
        let worked = self.worked.share(now) + PRIOR / 10.0;
        let measured = worked / (worked + self.lost.share(now));
        self.share(now).min(measured).min(if now < until { share } else { 1.0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spaced_pauses_cost_their_share_of_the_time_until_they_stop() {
        let ms = Duration::from_millis;
        for (pause, run) in [(ms(1600), ms(2400)), (ms(1200), ms(10_800)), (ms(900), ms(8100))] {
            let (mut efficiency, mut now, mut shares) = (Efficiency::default(), Time::ZERO, vec![]);
            for lost in [pause, pause, ms(0), ms(0)] {
                now += pause;
                efficiency.add(now, ms(0), lost);
                for _ in 0..100 {
                    now += run / 100;
                    efficiency.add(now, run / 100, ms(0));
                }
                shares.push(efficiency.share(now));
            }
            let expected = [1.0, run.div_duration_f32(run + pause), 1.0];
            for (share, expected) in [shares[0], shares[1], shares[3]].into_iter().zip(expected) {
                assert!((share - expected).abs() < 0.02, "{pause:?} {shares:?}");
            }
        }
    }
}
