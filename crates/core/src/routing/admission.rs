//! How long a request may expect to wait and still be taken.

use std::time::Duration;

use super::shares::Standing;
use super::{Candidate, Journey};
use crate::Time;
use crate::wire::{Load, Terms};

/// The longest predicted wait for the lane at which a job is taken.
const LONG_WAIT_S: f32 = 6.0;
/// The same for the short jobs of those who cause an overload, so that queues are short when it
/// ends. At other times a queue is draining, and refusing would not spare anyone much.
const SHORT_WAIT_S: f32 = 2.5;
/// The same above a tenant's share. Such jobs are overtaken, so they really wait longer.
const OVER_SHARE_WAIT_S: f32 = 1.0;
/// The part of a request's remaining patience that a prediction may use up. The rest is for error.
const AFFORDABLE: f32 = 0.75;
/// A request that must expect this part of its longest wait shows that queues are real.
const PRESSURE: f32 = 0.3;
/// A worker hands a job back if it would wait this much longer than the router predicted.
const SURPRISE_S: f32 = 0.4;

pub struct Admission<'a> {
    journey: &'a Journey,
    patience: Duration,
    standing: Standing,
}

impl<'a> Admission<'a> {
    pub fn new(now: Time, journey: &'a Journey, standing: Standing) -> Self {
        Self { journey, patience: journey.patience(now), standing }
    }

    fn affordable_s(&self) -> f32 {
        AFFORDABLE * self.patience.as_secs_f32()
    }

    fn max_wait_s(&self, candidate: &Candidate) -> f32 {
        let limit = if self.journey.over_share {
            // The longer a job is, the nearer to idle a lane must be, so misses are shed first.
            OVER_SHARE_WAIT_S / (1.0 + candidate.compute)
        } else if self.standing.is_heavy
            && candidate.tokens.computed < Load::SHORT_TOKENS
            && !self.journey.is_failing_over()
        {
            SHORT_WAIT_S
        } else {
            LONG_WAIT_S
        };
        limit.min(self.affordable_s())
    }

    pub fn allows(&self, candidate: &Candidate) -> bool {
        !self.journey.was_refused_by(candidate.slot)
            && candidate.lane_wait <= self.max_wait_s(candidate)
            && candidate.time - candidate.compute <= self.affordable_s().max(1.0)
    }

    pub fn is_strained(&self, candidate: &Candidate) -> bool {
        candidate.lane_wait > PRESSURE * self.max_wait_s(candidate)
    }

    /// When the first of `candidates` should have room, or `None` if there are none.
    pub fn retry_after(&self, candidates: &[Candidate]) -> Option<Duration> {
        let excess = candidates.iter().map(|it| it.lane_wait - self.max_wait_s(it));
        excess.reduce(f32::min).map(|seconds| Duration::from_secs_f32(seconds.clamp(0.5, 5.0)))
    }

    pub fn terms(&self, chosen: &Candidate) -> Terms {
        let expected = chosen.lane_wait + SURPRISE_S;
        let limit = self.max_wait_s(chosen);
        Terms {
            rank: self.journey.rank,
            max_wait: Duration::from_secs_f32(if self.journey.is_choosy() {
                expected.min(limit)
            } else {
                limit
            }),
            deadline: self.patience,
            over_share: self.journey.over_share,
            overload: self.standing.culprit,
            is_failing_over: self.journey.is_failing_over(),
        }
    }
}
