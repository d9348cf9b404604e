//! One request's attempts: when to try again, where not to, and when to give up.

use std::ops::Range;
use std::time::Duration;

use crate::Time;
use crate::index::Slot;
use crate::wire::{PROGRESS_INTERVAL, Rank};

/// The longest wait for a token, its own compute aside. The promise is ten seconds, and the rest is
/// slack for a busy router and the way back to the client.
pub const PATIENCE: Duration = Duration::from_millis(9_300);
/// A job that shows no sign of life for this long is taken elsewhere.
const SILENCE: Duration = PROGRESS_INTERVAL.saturating_mul(4);
/// The most workers that may fail between one token and the next. Only silence and broken links
/// count, and never slowness, so a slow fleet does not multiply its own work.
const MAX_FAILURES: usize = 6;
/// The refusals after which a request stops holding out for the wait that it was led to expect.
const CHOOSY_REFUSALS: u32 = 2;
const MAX_REFUSALS: u32 = 5;
/// How long a new request waits for a worker to appear. It covers a router that wakes from a
/// pause to find every lease expired.
const WORKER_GRACE: Duration = Duration::from_secs(1);
/// The pause before looking for a worker again. It doubles while workers hand the job back.
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_millis(800);

/// Why a request is not placed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    Busy { retry_after: Duration },
    NoWorker,
}

impl Shortage {
    pub(super) const BUSY: Self = Self::Busy { retry_after: Duration::from_secs(1) };
}

/// How an attempt ended early.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setback {
    Refused,
    Failed,
    Silent,
    /// The deadline came first.
    Late,
    LinkLost,
}

impl Setback {
    pub const ALL: [Self; 5] =
        [Self::Refused, Self::Failed, Self::Silent, Self::Late, Self::LinkLost];

    pub fn name(self) -> &'static str {
        match self {
            Self::Refused => "refused",
            Self::Failed => "failed",
            Self::Silent => "silent",
            Self::Late => "late",
            Self::LinkLost => "link_lost",
        }
    }
}

pub struct Journey {
    pub rank: Rank,
    /// The request's arrival, or the client's latest token, moved on by the request's own work.
    waiting_since: Time,
    /// When the router last woke from a stall.
    woke: Time,
    own_compute: Duration,
    /// When the attempt that is under way began.
    placed_at: Option<Time>,
    /// The time that it spent on workers which then failed.
    lost_attempts: Duration,
    pause: Duration,
    /// Tokens have reached the client, so a refusal would now break its answer.
    has_begun: bool,
    refusals: u32,
    failed: Vec<Slot>,
    /// The workers that refused, with the latest last.
    refused: Vec<Slot>,
    pub(super) was_placed: bool,
    /// As of the latest placement.
    pub over_share: bool,
}

impl Journey {
    pub fn new(arrived: Time, rank: Rank) -> Self {
        Self {
            rank,
            waiting_since: arrived,
            woke: Time::ZERO,
            own_compute: Duration::ZERO,
            placed_at: None,
            lost_attempts: Duration::ZERO,
            pause: RETRY_PAUSE,
            has_begun: false,
            refusals: 0,
            failed: Vec::new(),
            refused: Vec::new(),
            was_placed: false,
            over_share: false,
        }
    }

    /// Allows for the compute of a large prompt. A worker holds the job to the time that it
    /// really spends computing, which the router cannot see.
    pub(super) fn placed(&mut self, now: Time, own_compute: Duration) {
        (self.own_compute, self.placed_at, self.was_placed) = (own_compute, Some(now), true);
    }

    pub fn deadline(&self) -> Time {
        // With no worker, it cannot be computing now.
        let most = if self.placed_at.is_some() { Duration::MAX } else { self.lost_attempts };
        self.waiting_since + PATIENCE + self.own_compute.min(most)
    }

    /// How much longer the request may wait, its own compute aside.
    pub(super) fn patience(&self, now: Time) -> Duration {
        (self.deadline() - now).min(PATIENCE)
    }

    /// When an attempt whose last sign of life was at `heard` has fallen silent.
    pub fn silent_at(&self, heard: Time) -> Time {
        heard + SILENCE
    }

    /// A worker sent tokens that take `decoding` to make. The client may not see them yet, if the
    /// answer is unstreamed or they may begin a stop string, so until it does all waits share one
    /// patience.
    pub fn got_tokens(&mut self, now: Time, decoding: Duration) {
        let own = std::mem::take(&mut self.own_compute).saturating_add(decoding);
        self.waiting_since += own.min(now - self.waiting_since);
        (self.placed_at, self.lost_attempts) = (Some(now), Duration::ZERO);
        (self.has_begun, self.refusals, self.pause) = (true, 0, RETRY_PAUSE);
        self.failed.clear();
        self.refused.clear();
    }

    /// The client has taken tokens, and wants more.
    pub fn delivered(&mut self, now: Time) {
        self.got_tokens(now, Duration::ZERO);
        self.waiting_since = now;
    }

    /// The router stood still. An answer that has begun is not broken for that time.
    pub fn router_woke(&mut self, stall: &Range<Time>) {
        if stall.end > std::mem::replace(&mut self.woke, stall.end) && self.has_begun {
            self.waiting_since += stall.end - stall.start.max(self.waiting_since);
        }
    }

    /// Notes an attempt's end, and returns whether to make another.
    pub fn set_back(&mut self, now: Time, slot: Slot, setback: Setback) -> bool {
        let lasted = self.placed_at.take().map_or(Duration::ZERO, |at| now - at);
        if setback == Setback::Refused {
            if !self.is_choosy() {
                self.refused.push(slot);
            }
            self.refusals += 1;
        } else {
            self.failed.push(slot);
            let silence = if setback == Setback::Silent { SILENCE } else { Duration::ZERO };
            self.lost_attempts += lasted.saturating_sub(silence);
        }
        now < self.deadline()
            && self.failed.len() < MAX_FAILURES
            && (self.is_failing_over() || self.refusals < MAX_REFUSALS)
    }

    /// When to look for a worker again, or `None` to refuse.
    pub fn retry_at(&mut self, now: Time, shortage: Shortage) -> Option<Time> {
        let until = match shortage {
            _ if self.has_begun => self.deadline(),
            // The lost worker's other requests are being placed too, so a busy moment says little.
            Shortage::Busy { .. } if self.is_failing_over() => self.deadline(),
            // This router may be cut off, and the client is better off at another.
            Shortage::NoWorker => {
                self.deadline().min(self.waiting_since.max(self.woke) + WORKER_GRACE)
            }
            Shortage::Busy { .. } => now,
        };
        if !self.refused.is_empty() {
            self.pause = LONGEST_PAUSE.min(2 * self.pause);
        }
        self.refused.clear();
        Some(now + self.pause).filter(|&at| at < until)
    }

    /// Whether so many workers have just handed the job back that it should pause.
    pub(super) fn is_tired(&self) -> bool {
        self.refused.len() >= MAX_REFUSALS as usize
    }

    /// Whether a worker should hand the job back if it is much busier than the router thinks.
    pub(super) fn is_choosy(&self) -> bool {
        self.refusals < CHOOSY_REFUSALS
    }

    /// Whether the request has lost a worker, and so has a claim to any wait that it can afford.
    pub(super) fn is_failing_over(&self) -> bool {
        self.has_begun || !self.failed.is_empty()
    }

    pub(super) fn was_failed_by(&self, slot: Slot) -> bool {
        self.failed.contains(&slot)
    }

    pub(super) fn was_refused_by(&self, slot: Slot) -> bool {
        self.refused.contains(&slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn s(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn the_waits_of_an_unstreamed_answer_add_up_but_its_decoding_does_not() {
        for (is_streamed, waited) in [(true, 0), (false, 3 + 2)] {
            let mut journey = Journey::new(s(0), Rank(0));
            let token = |journey: &mut Journey, second| {
                journey.got_tokens(s(second), Duration::from_secs(1));
                is_streamed.then(|| journey.delivered(s(second)));
            };
            (4..=20).for_each(|second| token(&mut journey, second));
            assert!(journey.set_back(s(22), Slot(0), Setback::Silent));
            token(&mut journey, 23);
            assert_eq!(journey.deadline(), s(23 - waited) + PATIENCE);
        }
    }

    #[test]
    fn tokens_that_trickle_in_slower_than_they_are_made_use_up_the_patience() {
        let mut journey = Journey::new(s(0), Rank(0));
        (1..=9).for_each(|second| journey.got_tokens(s(second), Duration::from_millis(50)));
        assert!(journey.deadline() < s(10));
    }

    #[test]
    fn only_a_request_that_has_lost_its_worker_waits_for_room() {
        let mut journey = Journey::new(s(0), Rank(0));
        let busy = Shortage::BUSY;
        assert_eq!(journey.retry_at(s(0), busy), None);
        assert!(journey.set_back(s(2), Slot(0), Setback::LinkLost));
        assert!(journey.retry_at(s(2), busy).is_some());
        assert_eq!(journey.retry_at(s(2), Shortage::NoWorker), None);
        assert_eq!(journey.retry_at(s(10), busy), None);
    }

    #[test]
    fn a_large_prompt_with_no_worker_is_excused_only_the_time_that_it_had_one() {
        let (mut journey, compute) = (Journey::new(s(0), Rank(0)), Duration::from_secs(17));
        journey.placed(s(0), compute);
        assert!(journey.set_back(s(1), Slot(0), Setback::LinkLost));
        assert_eq!(journey.deadline(), s(1) + PATIENCE);
        journey.placed(s(2), compute);
        assert_eq!(journey.deadline(), s(17) + PATIENCE);
    }

    #[test]
    fn a_failover_that_every_worker_hands_back_sends_few_orders() {
        let (mut journey, mut now, mut orders) = (Journey::new(s(0), Rank(0)), s(0), 0);
        journey.set_back(now, Slot(0), Setback::LinkLost);
        loop {
            while !journey.is_tired() {
                orders += 1;
                assert!(journey.set_back(now, Slot(orders), Setback::Refused));
            }
            let Some(at) = journey.retry_at(now, Shortage::BUSY) else { break };
            now = at;
        }
        assert!(now > s(8) && orders < 80, "{orders}");
    }
}
