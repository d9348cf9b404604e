//! Answers whose tokens leave at a pace.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use super::cache::{Cache, Pin};
use super::outbox::{Outbox, Ticket};
use super::pace::time_for;
use quillpath_core::Time;
use quillpath_core::model::{OutputToken, Seed};
use quillpath_core::scheduler::Efficiency;
use quillpath_core::wire::{PROGRESS_INTERVAL, Shortage, Update};

/// Tokens leave on ticks of this length, never early, so that many answers share one write.
const TICK: Duration = Duration::from_millis(5);
/// Batches leave at multiples of this on the machine's clock, so its workers share timers' interrupts
/// and a router reads many links at each wake-up.
const GRID: Duration = Duration::from_millis(10);
/// A job that has lost this much time to its worker's want of CPU may do better elsewhere.
pub const LAGGING_AFTER: Duration = Duration::from_secs(1);
/// A decoder that is behind its pace goes on measuring it when its last answer ends, by timers of
/// this length or up to twice that. It would otherwise look sound within seconds, and only late
/// answers could show that it is not.
const WATCH: Duration = Duration::from_millis(125);
/// A timer's delay is weighed against this, as if it were that of a token.
const WATCHED_GAP: Duration = Duration::from_millis(10);

/// Without a pace, answers take turns of so many tokens, about 0.1 ms of CPU, between the worker's
/// other duties. The longest answers would otherwise hold every tenant up for 10 ms each.
const UNPACED_TURN: usize = 1024;

pub struct Answer {
    pub seed: Seed,
    pub unsent: Range<u32>,
    pub pin: Pin,
    pub timing: Timing,
    pub takes_turns: bool,
}

/// When one answer's tokens leave.
pub struct Timing {
    began: Time,
    /// When the next token is made.
    next_at: Time,
    gap: Duration,
    batch: Duration,
    /// How long the next token waits for its batch.
    held: Duration,
    /// How far decoding has fallen behind its pace, unreported.
    slip: Duration,
}

impl Timing {
    pub fn new(now: Time, tokens_per_s: Option<f32>, batch: Duration) -> Self {
        let gap = tokens_per_s.map_or(Duration::ZERO, |pace| time_for(1, pace));
        let (held, slip) = Default::default();
        Self { began: now, next_at: now, gap, batch: batch.min(PROGRESS_INTERVAL), held, slip }
    }

    pub fn gap(&self) -> Duration {
        self.gap
    }

    /// How many of `unsent` tokens are due.
    pub fn take_due(&mut self, now: Time, unsent: usize) -> usize {
        if self.gap.is_zero() {
            return unsent.min(UNPACED_TURN);
        }
        // A worker that was held up does not make up for it with a burst.
        let late = now - 2 * TICK - self.held - self.next_at;
        self.next_at += late;
        self.slip += late;
        let mut due = 0;
        while self.next_at <= now && due < unsent {
            due += 1;
            self.next_at += self.gap;
        }
        due
    }

    /// When to send next. Batches leave at multiples of their length after `epoch`, so that one
    /// worker's answers share a write.
    pub fn next_tick(&mut self, now: Time, unsent: u32, epoch: Time) -> Time {
        if self.gap.is_zero() {
            // Behind the others, even if the clock has not moved.
            return now + Duration::from_nanos(1);
        }
        let mut due = self.next_at;
        if self.gap < self.batch {
            due = round_up(due, self.batch, epoch).min(due + self.gap * (unsent - 1));
        }
        self.held = due - self.next_at;
        round_up(due.min(now + PROGRESS_INTERVAL), TICK, epoch)
    }
}

fn round_up(time: Time, step: Duration, epoch: Time) -> Time {
    epoch + Duration::from_nanos_u128((time - epoch).as_nanos().next_multiple_of(step.as_nanos()))
}

impl Answer {
    fn next_tick(&mut self, now: Time, epoch: &mut Option<Time>) -> Time {
        let on_grid = || Time::from_nanos(now.as_nanos() - now.as_nanos() % GRID.as_nanos() as u64);
        self.timing.next_tick(now, self.unsent.len() as u32, *epoch.get_or_insert_with(on_grid))
    }

    pub fn take_due(&mut self, now: Time) -> Vec<OutputToken> {
        let due = self.timing.take_due(now, self.unsent.len());
        self.unsent.by_ref().take(due).map(|index| self.seed.token(index)).collect()
    }
}

#[derive(Default)]
pub struct Decoder {
    /// Each with the tick at which it is next looked at.
    answers: BTreeMap<Ticket, (Time, Answer)>,
    ticks: BTreeSet<(Time, Ticket)>,
    /// When it was first used. Workers that share a clock would otherwise all send at once.
    epoch: Option<Time>,
    polled: Time,
    /// When the timer of a slow decoder with no answer was set, and when it is due.
    watch: Option<(Time, Time)>,
    pub efficiency: Efficiency,
}

impl Decoder {
    pub fn len(&self) -> usize {
        self.answers.len()
    }

    pub fn has(&self, ticket: Ticket) -> bool {
        self.answers.contains_key(&ticket)
    }

    /// The blocks of each prompt whose answer takes no turns.
    pub fn staying(&self) -> impl Iterator<Item = usize> + Clone {
        self.answers.values().filter(|(_, it)| !it.takes_turns).map(|(_, it)| it.pin.position())
    }

    /// Of the answers that take turns, the one that has run here for longest.
    pub fn eldest(&self) -> Option<Ticket> {
        let answers = self.answers.iter().filter(|(_, (_, it))| it.takes_turns);
        answers.min_by_key(|(_, (_, it))| it.timing.began).map(|(&ticket, _)| ticket)
    }

    /// Keeps `answer` and its pin until its last token is sent.
    pub fn carry_on(&mut self, now: Time, ticket: Ticket, mut answer: Answer, cache: &mut Cache) {
        if answer.unsent.is_empty() {
            return cache.release(answer.pin);
        }
        let tick = answer.next_tick(now, &mut self.epoch);
        self.answers.insert(ticket, (tick, answer));
        self.ticks.insert((tick, ticket));
    }

    pub fn poll(&mut self, now: Time, cache: &mut Cache, out: &mut Outbox) -> Option<Time> {
        let elapsed = now - std::mem::replace(&mut self.polled, now);
        let is_paced = |ticket| !self.answers[ticket].1.timing.gap.is_zero();
        if let Some(&(tick, _)) = self.ticks.first().filter(|(_, ticket)| is_paced(ticket)) {
            let lost = (now - 2 * TICK - tick).min(elapsed);
            self.efficiency.add(now, (elapsed - lost).min(PROGRESS_INTERVAL), lost);
        }
        while let Some(&(_, ticket)) = self.ticks.first().filter(|&&(tick, _)| tick <= now) {
            self.ticks.pop_first();
            let (tick, answer) = self.answers.get_mut(&ticket).expect("a tick has its answer");
            let tokens = answer.take_due(now);
            let progress = Update::Progress(Duration::ZERO);
            out.update(ticket, if tokens.is_empty() { progress } else { Update::Tokens(tokens) });
            if answer.timing.slip >= LAGGING_AFTER && !answer.unsent.is_empty() {
                answer.timing.slip = Duration::ZERO;
                let decoding = answer.timing.gap * answer.unsent.len() as u32;
                let left = decoding.mul_f32(1.0 / self.efficiency.feared_share(now) - 1.0);
                out.update(ticket, Update::Lagging(left));
            }
            let was_turn = answer.timing.gap.is_zero();
            if answer.unsent.is_empty() {
                self.cancel(ticket..=ticket, cache);
            } else {
                *tick = answer.next_tick(now, &mut self.epoch);
                self.ticks.insert((*tick, ticket));
            }
            if was_turn {
                break;
            }
        }
        if self.ticks.is_empty() {
            return self.keep_watch(now);
        }
        self.watch = None;
        self.ticks.first().map(|&(tick, _)| tick)
    }

    fn keep_watch(&mut self, now: Time) -> Option<Time> {
        if let Some((set, due)) = self.watch.take_if(|&mut (_, due)| due <= now) {
            let (late, time) = (now - 2 * TICK - due, due - set);
            let lost = time.mul_f32(late.div_duration_f32(late + WATCHED_GAP));
            self.efficiency.add(now, time - lost, lost.max(late));
        }
        if self.watch.is_none() && self.efficiency.slip(now) > Shortage::SLIGHT {
            // A fixed period could keep step with the host's own.
            let lot = now.as_nanos().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56;
            self.watch = Some((now, now + WATCH + WATCH * lot as u32 / 256));
        }
        self.watch.map(|(_, due)| due)
    }

    /// When the first batch from that time on would leave, if the answers last.
    pub fn next_batch(&self, from: Time) -> Option<Time> {
        let (_, Answer { timing, .. }) = self.answers.values().next()?;
        let epoch = self.epoch.filter(|_| !timing.gap.is_zero() && timing.gap < timing.batch)?;
        Some(round_up(round_up(from, timing.batch, epoch), TICK, epoch))
    }

    pub fn cancel(&mut self, tickets: RangeInclusive<Ticket>, cache: &mut Cache) {
        for (ticket, (tick, answer)) in self.answers.extract_if(tickets, |_, _| true) {
            self.ticks.remove(&(tick, ticket));
            cache.release(answer.pin);
        }
    }

    /// The blocks of each answer's prompt, and for how much longer it is to be decoded.
    pub fn pinned_for(&self) -> impl Iterator<Item = (usize, Duration)> {
        self.answers.values().map(|(_, Answer { pin, timing, unsent, .. })| {
            (pin.position(), timing.gap.saturating_mul(unsent.len() as u32))
        })
    }

    pub fn pins(&mut self) -> impl Iterator<Item = &mut Pin> {
        self.answers.values_mut().map(|(_, answer)| &mut answer.pin)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Caller;
    use quillpath_core::wire::{JobId, Paces};

    proptest! {
        #[test]
        fn a_token_is_never_early_and_waits_at_most_for_its_batch(
            start_us in 1_000_000..2_000_000_u64,
            pace in 1.0..2000_f32,
            batch_ms in prop_oneof![Just(0), 1..1000_u64],
            count in 1..300_usize,
        ) {
            let (start, batch) = (Time::from_nanos(start_us * 1000), Duration::from_millis(batch_ms));
            let (timing, mut now, mut times) = (Timing::new(start, Some(pace), batch), start, vec![]);
            let (seed, pin) = (Seed([0; 32]), Pin::before(0));
            let mut answer = Answer { takes_turns: true, seed, unsent: 0..count as u32, pin, timing };
            loop {
                times.resize(times.len() + answer.take_due(now).len(), now);
                if times.len() == count {
                    break;
                }
                now = answer.next_tick(now, &mut Some(Time::ZERO));
            }
            for (index, &sent) in times.iter().enumerate() {
                let made = start + time_for(1, pace) * index as u32;
                let allowed = if index == 0 || index == count - 1 { TICK } else { batch + TICK };
                prop_assert!(made <= sent && sent - made <= allowed, "token {index}");
            }
        }
    }

    /// The host runs for 20 ms in every 100 until the twentieth second, and the answer ends in the third.
    #[test]
    fn an_idle_decoder_stays_slow_for_as_long_as_its_host_does_and_then_rests() {
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let (mut decoder, mut out) = (Decoder::default(), Outbox::default());
        let mut cache = Cache::new(1, 80, &Paces::stand_in(1.0));
        let timing = Timing::new(at(0), Some(50.0), Duration::ZERO);
        let (seed, pin) = (Seed([0; 32]), Pin::before(0));
        let answer = Answer { takes_turns: true, seed, unsent: 0..60, pin, timing };
        decoder.carry_on(at(0), (Caller(0), JobId(0)), answer, &mut cache);
        let mut due = Some(at(0));
        for ms in (0..30_000).filter(|ms| ms % 100 < 20 || *ms >= 20_000) {
            if due.is_some_and(|it| it <= at(ms)) {
                due = decoder.poll(at(ms), &mut cache, &mut out);
            }
            let slip = decoder.efficiency.slip(at(ms));
            assert!(slip > 0.15 || !(1000..20_000).contains(&ms), "{slip} at {ms} ms");
        }
        assert_eq!((decoder.len(), due), (0, None));
    }

    #[test]
    fn unpaced_answers_take_turns() {
        let (mut decoder, mut out) = (Decoder::default(), Outbox::default());
        let mut cache = Cache::new(1, 80, &Paces::stand_in(1.0));
        for (id, tokens) in [(0, 131_072), (1, 2_000)] {
            let timing = Timing::new(Time::ZERO, None, Duration::ZERO);
            let (seed, pin) = (Seed([0; 32]), Pin::before(0));
            let answer = Answer { takes_turns: true, seed, unsent: 0..tokens, pin, timing };
            decoder.carry_on(Time::ZERO, (Caller(0), JobId(id)), answer, &mut cache);
        }
        for micros in 1..=4 {
            decoder.poll(Time::from_nanos(micros * 1000), &mut cache, &mut out);
        }
        assert_eq!((out.messages.len(), decoder.len()), (4, 1));
    }

    #[test]
    fn among_any_number_of_answers_batches_leave_on_the_grid_and_last_tokens_at_once() {
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let mut cache = Cache::new(1, 80, &Paces::stand_in(1.0));
        for (tokens, due) in [(1, at(1025)), (100, at(1090))] {
            let mut decoder = Decoder::default();
            for id in 0..20 {
                let timing = Timing::new(at(1023), Some(50.0), Duration::from_millis(90));
                let (seed, pin) = (Seed([0; 32]), Pin::before(0));
                let answer = Answer { takes_turns: true, seed, unsent: 0..tokens, pin, timing };
                decoder.carry_on(at(1003), (Caller(0), JobId(id)), answer, &mut cache);
            }
            assert_eq!(Vec::from_iter(decoder.ticks.iter().map(|it| it.0)), [due; 20]);
        }
    }

    #[test]
    fn a_batch_has_the_tokens_of_its_time_even_after_a_stall() {
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let mut timing = Timing::new(at(1000), Some(100.0), Duration::from_millis(50));
        assert_eq!(timing.take_due(at(1000), 99), 1);
        assert_eq!(timing.next_tick(at(1000), 98, at(0)), at(1050));
        assert_eq!(timing.take_due(at(1051), 98), 5);
        assert_eq!(timing.slip, Duration::ZERO);
        assert_eq!(timing.next_tick(at(1051), 93, at(0)), at(1100));
        assert!(timing.take_due(at(3000), 93) <= 6);
        assert!(timing.slip > LAGGING_AFTER);
    }
}
