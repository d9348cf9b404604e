//! Whether an engine is serving, and whether its events can be up to date.

use std::time::Duration;

use crate::Queue;
use quillpath_core::PROOF_LIFE;
use quillpath_core::Time;

/// An engine whose scheduler has not run for this long is sent a request that makes it.
const IDLE: Duration = Duration::from_secs(1);
/// So each step begins at most so long after the last.
const STIRRED: Duration = Duration::from_millis(1500);
/// A scheduler that is silent for this long has stalled, unless its work explains that.
const STALLED: Duration = Duration::from_secs(3);
/// After so long its bridge takes no more requests, even if no other engine would.
const DOWN: Duration = Duration::from_secs(30);
/// After so long it is taken to have hung, and loses its answers. A step that compiles a kernel
/// takes 15 s on a CPU.
pub const LONGEST_STALL: Duration = Duration::from_secs(90);
/// The same for one that may be decoding, with no way to show it and no seat for a probe.
pub const LONGEST_UNSEEN: Duration = Duration::from_secs(300);
/// An engine that may idle is left alone for so much longer, and only has to step for its requests.
const UNSTIRRED_GRACE: Duration = Duration::from_secs(2);
/// One that has answered nothing for so long is no longer expected to wake.
const LONGEST_FREEZE: Duration = Duration::from_secs(9);
/// A longer gap between two ticks is a pause of the bridge itself.
const PAUSE: Duration = Duration::from_secs(1);
/// After one, the engine has so long to be heard. A router's patience may last only 1.5 s more.
const AWAITED: Duration = Duration::from_secs(1);
/// What the bridge reads so soon after one may have lain in a socket throughout.
const UNREAD: Duration = Duration::from_millis(500);
/// An engine that has been killed may go on accepting connections for so long.
const DYING: Duration = Duration::from_secs(1);

/// An engine's signs of life.
///
/// Its HTTP server and its replay socket both answer while its scheduler is idle, paused or hung.
/// But only the scheduler publishes, after a *step*, so a reset of the cache stays unpublished until
/// the next one. Any token, new batch of events or change in the engine's counters shows a step.
///
/// Any lack of steps ends credit, and one that its work does not explain steers requests away. Only a
/// lack of answers, or [`LONGEST_STALL`], fails any.
#[derive(Default)]
pub struct Pulse {
    /// Without requests to an idle engine, a lack of steps says nothing.
    is_stirred: bool,
    answered: Option<Time>,
    stepped: Time,
    published: Time,
    /// Its last step before the latest replay was asked for, and before the latest that was whole.
    asked_after: Time,
    replayed_after: Time,
    /// Its last health check failed outright, as when it is dead or shutting down.
    declines: bool,
    /// When its latest run of failed requests began.
    failed: Option<Time>,
    /// It has come back from a silence, and it was in one when that was last asked.
    was_away: bool,
    was_silent: bool,
    may_decode_unseen: bool,
    /// When its last step showed, and how long the next may take.
    step_seen: Time,
    longest_step: Duration,
    /// When the bridge last ran, and last woke from a pause of its own.
    ticked: Time,
    woke: Time,
}

impl Pulse {
    pub fn new(now: Time, is_stirred: bool) -> Self {
        Self { is_stirred, stepped: now, ticked: now, ..Self::default() }
    }

    /// Call it several times a second, and before judging the engine.
    pub fn tick(&mut self, now: Time, has_requests: bool) {
        if now - std::mem::replace(&mut self.ticked, now) > PAUSE {
            self.woke = now;
        }
        if !self.is_stirred && !has_requests && self.stalled_for(now).is_none() {
            (self.stepped, self.step_seen, self.longest_step) = (now, now, Duration::ZERO);
        }
    }

    /// Takes what the engine has been given, by which its silence is judged.
    pub fn expect(&mut self, now: Time, queue: &Queue) {
        self.may_decode_unseen = queue.may_decode_unseen();
        // No cancel ends a step, and whatever is sent once it has begun has no part in it.
        if now - self.step_seen <= STIRRED {
            self.longest_step = self.longest_step.max(queue.longest_step()).min(DOWN);
        }
    }

    pub(super) fn longest_step(&self) -> Duration {
        self.longest_step
    }

    pub fn checked(&mut self, asked: Time, now: Time, is_healthy: bool) {
        if is_healthy && self.has_paused_since(asked, now) {
            return;
        }
        // Time in which it was known to be down is not time in which its scheduler hung.
        if is_healthy && (self.declines || self.answered.is_none()) {
            self.stepped = now;
        }
        if is_healthy {
            self.heard(asked, now);
            self.answered = Some(now);
        }
        self.declines = !is_healthy;
    }

    /// A busy engine may be slow over its health check, so any other response stands in for that.
    pub fn responded(&mut self, asked: Time, now: Time) {
        if !self.declines {
            self.heard(asked, now);
        }
    }

    fn has_paused_since(&self, then: Time, now: Time) -> bool {
        then < self.woke || now - self.ticked > PAUSE
    }

    /// Takes a sign of life that was given after `then`, unless it may be from before a pause.
    fn heard(&mut self, then: Time, now: Time) {
        if !self.has_paused_since(then, now)
            && let Some(answered) = &mut self.answered
        {
            self.was_away |= now - std::mem::replace(answered, now) >= PROOF_LIFE;
        }
    }

    /// True once for each silence, even for one that has ended since this was last asked. Another
    /// process may have its address by then.
    pub fn has_fallen_silent(&mut self, now: Time) -> bool {
        let is_silent = self.answered.is_some() && !self.is_answering(now);
        let has_been = std::mem::take(&mut self.was_away) || is_silent;
        !std::mem::replace(&mut self.was_silent, is_silent) && has_been
    }

    pub fn stepped(&mut self, now: Time) {
        self.stepped_since(now, now);
    }

    /// Notes a step that is known only to have come after `then`.
    pub fn stepped_since(&mut self, then: Time, now: Time) {
        self.heard(then.min(now - UNREAD), now);
        if then > self.stepped {
            (self.stepped, self.step_seen, self.longest_step) = (then, now, Duration::ZERO);
        }
    }

    /// The same for a step that has published events.
    pub fn published(&mut self, then: Time, now: Time) {
        self.stepped_since(then, now);
        self.published = now;
    }

    pub(super) fn stepped_at(&self) -> Time {
        self.stepped
    }

    /// When the bridge last woke from a pause of its own.
    pub fn woke_at(&self) -> Time {
        self.woke
    }

    pub(super) fn published_at(&self) -> Time {
        self.published
    }

    /// For how long before `then` it had owed a step.
    fn silence(&self, then: Time) -> Duration {
        self.overdue(self.stepped, then)
    }

    fn overdue(&self, step: Time, then: Time) -> Duration {
        let grace = if self.is_stirred { Duration::ZERO } else { UNSTIRRED_GRACE };
        (then - step).saturating_sub(grace)
    }

    /// Whether its last step was so long before `then` that it had already stopped.
    pub fn had_hung_by(&self, then: Time) -> bool {
        self.silence(then) > STIRRED
    }

    /// Notes that a request has failed. Returns whether an earlier one had just failed when it
    /// `came`, so that both may be due to one death.
    pub fn fails_again(&mut self, now: Time, came: Time) -> bool {
        let first = self.failed.filter(|&first| now - first < DYING);
        self.failed = first.or(Some(now));
        first.is_some_and(|first| first <= came)
    }

    pub fn is_idle(&self, now: Time) -> bool {
        self.silence(now) > IDLE
    }

    /// It cannot be idle any sooner.
    pub fn idle_in(&self, now: Time) -> Duration {
        IDLE.saturating_sub(self.silence(now))
    }

    /// For how long its scheduler has been silent while the bridge was awake, if that is a stall.
    pub fn stalled_for(&self, now: Time) -> Option<Duration> {
        Some(self.waking_silence(now)).filter(|&time| time > self.healthy_silence())
    }

    fn waking_silence(&self, now: Time) -> Duration {
        self.silence(now).min(now - self.woke)
    }

    fn healthy_silence(&self) -> Duration {
        STALLED.max(IDLE + self.longest_step)
    }

    /// Whether its scheduler has been silent for longer than decoding or its prompts explain.
    pub fn has_missed_steps(&self, now: Time) -> bool {
        now - self.stepped.max(self.woke) > PROOF_LIFE.max(self.longest_step)
    }

    /// Whether it answers at all, as a dead or frozen engine does not.
    pub fn is_answering(&self, now: Time) -> bool {
        self.answered.is_some_and(|answered| now - answered < PROOF_LIFE)
    }

    /// Whether it has lately fallen silent, with no sign that it is dead.
    pub fn is_frozen(&self, now: Time) -> bool {
        let is_recent = |answered: Time| now - answered.max(self.woke) < LONGEST_FREEZE;
        !self.declines && !self.is_answering(now) && self.answered.is_some_and(is_recent)
    }

    /// By when it must answer, if it may seem silent only because the bridge has just woken.
    pub fn awaited_until(&self, now: Time) -> Option<Time> {
        Some(self.woke + AWAITED).filter(|&until| now < until && !self.is_answering(now))
    }

    /// Whether it has not answered for so long, or has hung.
    pub fn is_lost(&self, now: Time, patience: Duration) -> bool {
        let unanswered = now - self.answered.unwrap_or_default().max(self.woke);
        unanswered >= patience.max(PROOF_LIFE) || self.has_stalled_past(now, LONGEST_STALL)
    }

    fn has_stalled_past(&self, now: Time, limit: Duration) -> bool {
        self.stalled_for(now) > Some(if self.may_decode_unseen { LONGEST_UNSEEN } else { limit })
    }

    pub fn declines(&self) -> bool {
        self.declines
    }

    pub fn takes_requests(&self, now: Time) -> bool {
        !self.declines && !self.has_stalled_past(now, DOWN)
    }

    /// Whether the engine has published all but its last [`PROOF_LIFE`] of changes.
    pub fn has_published(&self, now: Time) -> bool {
        self.silence(now) < PROOF_LIFE
    }

    pub fn begin_replay(&mut self) {
        self.asked_after = self.stepped;
    }

    /// That replay has made the mirror current.
    pub fn replayed(&mut self) {
        self.replayed_after = self.asked_after;
    }

    /// Whether the mirror has all but those changes too. A replay shows only what the steps before
    /// it have published, so a recent step and a recent replay would not do: their ages add up.
    pub fn is_mirrored(&self, now: Time) -> bool {
        self.overdue(self.replayed_after, now) < PROOF_LIFE
    }

    /// Whether a step has ended a silence, so that credit may lapse before the next replay is due.
    pub fn wants_replay(&self, now: Time) -> bool {
        self.stepped > self.asked_after && self.overdue(self.asked_after, now) > PROOF_LIFE / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn second(second: u64) -> Time {
        Time::ZERO + Duration::from_secs(second)
    }

    #[test]
    fn a_stall_ends_credit_at_once_and_answers_only_at_its_bound() {
        for (is_stirred, grace) in [(true, 0), (false, 2)] {
            let mut pulse = Pulse::new(second(0), is_stirred);
            pulse.checked(second(0), second(0), true);
            for at in 1..100 {
                let now = second(at);
                pulse.tick(now, true);
                pulse.responded(now, now);
                assert_eq!(pulse.has_published(now), at < 2 + grace);
                assert_eq!(pulse.stalled_for(now).is_some(), at > 3 + grace);
                assert_eq!(pulse.is_lost(now, Duration::ZERO), at > 90 + grace);
            }
        }
    }

    #[test]
    fn after_a_pause_of_its_bridge_an_engine_is_awaited_for_a_second_at_most() {
        let mut pulse = Pulse::new(second(10), true);
        pulse.checked(second(10), second(10), true);
        for at in 14..18 {
            pulse.tick(second(at), true);
            assert_eq!(pulse.awaited_until(second(at)), (at == 14).then_some(second(15)));
        }
        pulse.tick(second(20), true);
        assert_eq!(pulse.awaited_until(second(20)), Some(second(21)));
        pulse.responded(second(20), second(20));
        assert_eq!(pulse.awaited_until(second(20)), None);
    }

    #[test]
    fn what_waited_through_a_pause_of_the_bridge_is_no_sign_of_life() {
        let signs: [fn(&mut Pulse, Time, Time); 4] = [
            |pulse, asked, now| pulse.checked(asked, now, true),
            Pulse::responded,
            Pulse::published,
            |pulse, _, now| pulse.stepped(now),
        ];
        for (sign, has_ticked) in signs.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let mut pulse = Pulse::new(second(10), true);
            pulse.checked(second(10), second(10), true);
            has_ticked.then(|| pulse.tick(second(13), true));
            sign(&mut pulse, second(10), second(13));
            assert!(!pulse.is_answering(second(13)));
            pulse.tick(second(13), true);
            sign(&mut pulse, second(13), second(14));
            assert!(pulse.is_answering(second(14)));
        }
    }

    #[test]
    fn each_silence_is_told_once_whether_or_not_it_has_ended() {
        let mut pulse = Pulse::new(second(0), true);
        pulse.checked(second(0), second(0), true);
        let told = (1..13).filter(|&at| {
            pulse.tick(second(at), false);
            [1, 6, 7, 9, 10, 11].contains(&at).then(|| pulse.responded(second(at), second(at)));
            pulse.has_fallen_silent(second(at))
        });
        assert_eq!(Vec::from_iter(told), [3, 9]);
    }

    #[test]
    fn a_replay_vouches_from_the_step_before_it() {
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let mut pulse = Pulse::new(at(0), true);
        pulse.stepped(at(1000));
        pulse.begin_replay();
        assert!(!pulse.wants_replay(at(2800)));
        pulse.stepped(at(2900));
        pulse.replayed();
        assert!(pulse.wants_replay(at(2900)) && pulse.is_mirrored(at(2999)));
        pulse.begin_replay();
        assert!(!pulse.wants_replay(at(3000)) && !pulse.is_mirrored(at(3000)));
        pulse.replayed();
        assert!(pulse.is_mirrored(at(4899)) && !pulse.is_mirrored(at(4900)));
    }

    #[test]
    fn an_engine_that_may_be_decoding_unseen_has_five_minutes() {
        let mut pulse = Pulse::new(second(0), true);
        pulse.checked(second(0), second(0), true);
        pulse.may_decode_unseen = true;
        for at in 1..310 {
            pulse.tick(second(at), true);
            pulse.responded(second(at), second(at));
            assert_eq!(pulse.is_lost(second(at), Duration::ZERO), at > 300);
            assert_eq!(pulse.takes_requests(second(at)), at <= 300);
        }
    }

    #[test]
    fn a_pause_of_the_bridge_ends_credit_and_is_not_held_against_the_engine() {
        let mut pulse = Pulse::new(second(0), true);
        pulse.checked(second(0), second(0), true);
        pulse.tick(second(8), true);
        assert!(!pulse.has_published(second(8)) && pulse.stalled_for(second(8)).is_none());
        assert!(
            !pulse.is_lost(second(9), Duration::ZERO) && pulse.is_lost(second(10), Duration::ZERO)
        );
    }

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
