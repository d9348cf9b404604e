//! Whether an engine is serving, and whether its events can be up to date.

use std::time::Duration;

use super::PROOF_LIFE;
use crate::Time;

/// An engine whose scheduler has not run for this long is sent a request that makes it.
const IDLE: Duration = Duration::from_secs(1);
/// A scheduler has hung if it is silent for this long, beyond twice the work that it was given.
const HUNG: Duration = Duration::from_secs(3);

/// An engine's signs of life.
///
/// Its HTTP server and its replay socket both answer while its scheduler is idle, paused or hung.
/// But only the scheduler publishes, after a *step*, so a reset of the cache stays unpublished until
/// the next one. Any token or new batch of events shows a step.
pub struct Pulse {
    /// Without requests to an idle engine, a lack of steps says nothing.
    is_stirred: bool,
    answered: Option<Time>,
    stepped: Time,
    /// Its last health check failed outright, as when it is dead or shutting down.
    declines: bool,
}

impl Pulse {
    pub fn new(now: Time, is_stirred: bool) -> Self {
        Self { is_stirred, answered: None, stepped: now, declines: false }
    }

    pub fn checked(&mut self, now: Time, is_healthy: bool) {
        self.answered = is_healthy.then_some(now).or(self.answered);
        self.declines = !is_healthy;
    }

    /// A busy engine may be slow to answer its health check, so a step stands in for that.
    pub fn stepped(&mut self, now: Time) {
        (self.answered, self.stepped) = (self.answered.and(Some(now)), now);
    }

    pub fn is_idle(&self, now: Time) -> bool {
        now - self.stepped > IDLE
    }

    /// Whether requests are worth waiting for. `given` is the time that they should take.
    pub fn is_alive(&self, now: Time, given: Duration) -> bool {
        let has_hung = self.is_stirred && now - self.stepped > HUNG + 2 * given;
        self.answered.is_some_and(|sign| now - sign < PROOF_LIFE) && !has_hung
    }

    pub fn declines(&self) -> bool {
        self.declines
    }

    /// Whether the engine has published all but its last [`PROOF_LIFE`] of changes.
    pub fn has_published(&self, now: Time) -> bool {
        !self.is_stirred || now - self.stepped < PROOF_LIFE
    }
}
