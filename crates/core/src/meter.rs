//! What a worker's compute lane, or a bridge's engine, has lately been doing.

use std::time::Duration;

use crate::Time;
use crate::wire::Load;

/// Decaying sums of the lane's seconds.
#[derive(Clone, Copy, Default)]
pub struct Meter {
    at: Time,
    taken: f32,
    short: f32,
    paid: f32,
    /// Time that the lane had work but no CPU.
    lost: f32,
}

impl Meter {
    fn decayed(mut self, now: Time) -> Self {
        let keep = (-(now - self.at).as_secs_f32() / Load::MEMORY_S).exp();
        (self.at, self.taken, self.short) = (now, self.taken * keep, self.short * keep);
        (self.paid, self.lost) = (self.paid * keep, self.lost * keep);
        self
    }

    pub fn slice(&mut self, now: Time, paid: Duration, lost: Duration) {
        *self = self.decayed(now);
        self.paid += paid.as_secs_f32();
        self.lost += lost.as_secs_f32();
    }

    /// Jobs count as they arrive, so the shares fall as soon as a burst ends.
    pub fn job(&mut self, now: Time, seconds: f32, is_short: bool) {
        *self = self.decayed(now);
        self.taken += seconds;
        self.short += if is_short { seconds } else { 0.0 };
    }

    pub fn taken_share(&self, now: Time) -> f32 {
        self.decayed(now).taken / Load::MEMORY_S
    }

    pub fn short_share(&self, now: Time) -> f32 {
        (self.decayed(now).short / Load::MEMORY_S).min(1.0)
    }

    /// The share of its pace that the lane achieves on this machine. It drifts back to 1 while
    /// idle, so that a worker that was once slow is tried again.
    pub fn efficiency(&self, now: Time) -> f32 {
        const BENEFIT_OF_DOUBT_S: f32 = 0.05;
        let Self { paid, lost, .. } = self.decayed(now);
        (paid + BENEFIT_OF_DOUBT_S) / (paid + BENEFIT_OF_DOUBT_S + lost)
    }
}
