//! Answers whose tokens leave at a pace.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use super::cache::{Cache, Pin};
use super::outbox::{Outbox, Ticket};
use super::pace::time_for;
use crate::Time;
use crate::model::{OutputToken, Seed};
use crate::wire::{PROGRESS_INTERVAL, Update};

/// Tokens leave on ticks of this length, never early, so that many answers share one write.
const TICK: Duration = Duration::from_millis(5);

pub struct Answer {
    pub seed: Seed,
    pub unsent: Range<u32>,
    pub pin: Pin,
    pub next_at: Time,
}

impl Answer {
    /// The tokens that are due. Without a pace, that is all of them.
    pub fn take_due(&mut self, now: Time, tokens_per_s: Option<f32>) -> Vec<OutputToken> {
        let gap = tokens_per_s.map_or(Duration::ZERO, |pace| time_for(1, pace));
        // A worker that was held up does not make up for it with a burst.
        self.next_at = self.next_at.max(now - 2 * TICK);
        let mut tokens = Vec::new();
        while self.next_at <= now
            && let Some(index) = self.unsent.next()
        {
            tokens.push(self.seed.token(index));
            self.next_at += gap;
        }
        tokens
    }
}

#[derive(Default)]
pub struct Decoder {
    /// Each with the tick at which it is next looked at.
    answers: BTreeMap<Ticket, (Time, Answer)>,
    ticks: BTreeSet<(Time, Ticket)>,
}

impl Decoder {
    pub fn len(&self) -> usize {
        self.answers.len()
    }

    pub fn has(&self, ticket: Ticket) -> bool {
        self.answers.contains_key(&ticket)
    }

    /// Keeps `answer` and its pin until its last token is sent.
    pub fn carry_on(&mut self, now: Time, ticket: Ticket, answer: Answer, cache: &mut Cache) {
        if answer.unsent.is_empty() {
            return cache.release(answer.pin);
        }
        let due = answer.next_at.min(now + PROGRESS_INTERVAL).as_nanos();
        let tick = Time::from_nanos(due.next_multiple_of(TICK.as_nanos() as u64));
        self.answers.insert(ticket, (tick, answer));
        self.ticks.insert((tick, ticket));
    }

    pub fn poll(
        &mut self,
        now: Time,
        tokens_per_s: Option<f32>,
        cache: &mut Cache,
        out: &mut Outbox,
    ) -> Option<Time> {
        while let Some(&(_, ticket)) = self.ticks.first().filter(|&&(tick, _)| tick <= now) {
            self.ticks.pop_first();
            let (_, mut answer) = self.answers.remove(&ticket).expect("a tick has its answer");
            let tokens = answer.take_due(now, tokens_per_s);
            let update = if tokens.is_empty() { Update::Progress } else { Update::Tokens(tokens) };
            out.update(ticket, update);
            self.carry_on(now, ticket, answer, cache);
        }
        self.ticks.first().map(|&(tick, _)| tick)
    }

    pub fn cancel(&mut self, tickets: RangeInclusive<Ticket>, cache: &mut Cache) {
        for (ticket, (tick, answer)) in self.answers.extract_if(tickets, |_, _| true) {
            self.ticks.remove(&(tick, ticket));
            cache.release(answer.pin);
        }
    }

    pub fn pins(&mut self) -> impl Iterator<Item = &mut Pin> {
        self.answers.values_mut().map(|(_, answer)| &mut answer.pin)
    }
}
