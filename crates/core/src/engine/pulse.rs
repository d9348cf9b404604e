//! Whether an engine is serving, and whether its events can be up to date.

use std::time::Duration;

use super::PROOF_LIFE;
use crate::Time;

/// An engine whose scheduler has not run for this long is sent a request that makes it.
const IDLE: Duration = Duration::from_secs(1);
/// A scheduler has hung if it is silent for this long, beyond the work that it was given.
const HUNG: Duration = Duration::from_secs(3);
/// The same for one that may be decoding unseen.
const HUNG_UNSEEN: Duration = Duration::from_secs(300);
/// The work may take so many times as long as predicted, since a long context slows it.
const SLACK: u32 = 4;
/// An engine that has been killed may go on accepting connections for so long.
const DYING: Duration = Duration::from_secs(1);

/// An engine's signs of life.
///
/// Its HTTP server and its replay socket both answer while its scheduler is idle, paused or hung.
/// But only the scheduler publishes, after a *step*, so a reset of the cache stays unpublished until
/// the next one. Any token, new batch of events or rise in the engine's counters shows a step.
pub struct Pulse {
    /// Without requests to an idle engine, a lack of steps says nothing.
    is_stirred: bool,
    answered: Option<Time>,
    stepped: Time,
    /// Its last health check failed outright, as when it is dead or shutting down.
    declines: bool,
    /// How long the next step may take.
    allowance: Duration,
    /// It has answers in hand, and no counters that would show their steps.
    may_decode_unseen: bool,
    /// When its latest run of failed requests began.
    failed: Option<Time>,
    was_away: bool,
}

impl Pulse {
    pub fn new(now: Time, is_stirred: bool) -> Self {
        let (answered, declines, allowance, may_decode_unseen, failed) = Default::default();
        let (stepped, was_away) = (now, false);
        Self {
            is_stirred,
            answered,
            stepped,
            declines,
            allowance,
            may_decode_unseen,
            failed,
            was_away,
        }
    }

    pub fn checked(&mut self, now: Time, is_healthy: bool) {
        // Time in which it was known to be down is not time in which its scheduler hung.
        if is_healthy && (self.declines || self.answered.is_none()) {
            self.stepped = now;
        }
        if is_healthy {
            self.heard(now);
            self.answered = Some(now);
        }
        self.declines = !is_healthy;
    }

    /// A busy engine may be slow over its health check, so any other response stands in for that.
    pub fn responded(&mut self, now: Time) {
        if !self.declines {
            self.heard(now);
        }
    }

    fn heard(&mut self, now: Time) {
        if let Some(answered) = &mut self.answered {
            self.was_away |= now - std::mem::replace(answered, now) >= PROOF_LIFE;
        }
    }

    /// Whether it has come back from a silence since this was last asked. Whatever held its port
    /// meanwhile may have started another process.
    pub fn has_returned(&mut self) -> bool {
        std::mem::take(&mut self.was_away)
    }

    pub fn stepped(&mut self, now: Time) {
        self.heard(now);
        (self.stepped, self.allowance) = (now, Duration::ZERO);
    }

    /// Notes the time that the engine should need for the prompts that it was `given`. A prompt
    /// that is withdrawn still takes its step.
    pub fn expect(&mut self, given: Duration, may_decode_unseen: bool) {
        self.allowance = self.allowance.max(SLACK * given);
        self.may_decode_unseen = may_decode_unseen;
    }

    /// Whether its last step was so long before `then` that it had already stopped. An idle engine
    /// is made to take one about every second.
    pub fn had_hung_by(&self, then: Time) -> bool {
        self.is_stirred && then - self.stepped > IDLE + IDLE / 2
    }

    /// Notes that a request has failed. Returns whether an earlier one had just failed when it
    /// `came`, so that both may be due to one death.
    pub fn fails_again(&mut self, now: Time, came: Time) -> bool {
        let first = self.failed.filter(|&first| now - first < DYING);
        self.failed = first.or(Some(now));
        first.is_some_and(|first| first <= came)
    }

    pub fn is_idle(&self, now: Time) -> bool {
        now - self.stepped > IDLE
    }

    /// When a dead, frozen or hung engine last showed life.
    pub fn silent_since(&self, now: Time) -> Option<Time> {
        let limit = if self.may_decode_unseen { HUNG_UNSEEN } else { HUNG };
        match self.answered {
            None => Some(Time::ZERO),
            Some(_) if self.is_stirred && now - self.stepped > limit + self.allowance => {
                Some(self.stepped)
            }
            Some(answered) => (now - answered >= PROOF_LIFE).then_some(answered),
        }
    }

    pub fn declines(&self) -> bool {
        self.declines
    }

    /// Whether the engine has published all but its last [`PROOF_LIFE`] of changes, or is in the
    /// step that it will publish next.
    pub fn has_published(&self, now: Time) -> bool {
        !self.is_stirred || now - self.stepped < PROOF_LIFE.max(self.allowance)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_is_sent_again_to_a_dying_engine_is_not_its_cause() {
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let mut pulse = Pulse::new(at(0), true);
        assert!(!pulse.fails_again(at(500), at(10)));
        assert!(!pulse.fails_again(at(502), at(20)), "it was there at the death");
        assert!(pulse.fails_again(at(503), at(501)));
        assert!(!pulse.fails_again(at(9000), at(8000)), "this is another death");
    }
}
