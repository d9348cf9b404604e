//! A request from its arrival until all of its prompt's blocks are held.

use std::ops::Range;
use std::time::Duration;

use super::cache::{Cache, Chunk, Pin};
use super::fetch::{Fetch, Source, Wanted};
use super::kernel::Kernel;
use super::outbox::{Outbox, Ticket};
use super::pace::time_for;
use super::placement::Placement;
use crate::scheduler::{Admitted, SHORT_TOKENS};
use crate::wire::{self, InFlightPrefix, Member, Plan, Terms, TokenSources, Update};
use crate::{BLOCK_TOKENS, BlockKey, CHUNK_BLOCKS, Namespace, Owner, Span, Time};

/// The first pause between requests for a new plan. It doubles, since the danger is a twin that
/// arrived elsewhere at the same moment.
const FIRST_REPLAN: Duration = Duration::from_millis(10);

/// A job whose router takes longer than this to send its tokens is no longer waited for by others.
/// That router may be frozen or cut off, and theirs are not.
const TOKENS_GRACE: Duration = Duration::from_millis(250);

/// What a job needs next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Nothing that this worker can give: it waits for tokens, a source or another job.
    Others,
    /// The inbound link, for records that have arrived.
    Link,
    Lane,
}

pub struct Job {
    pub ticket: Ticket,
    /// Tells this job from an earlier one with the same ticket.
    pub serial: u64,
    pub namespace: Namespace,
    pub owner: Owner,
    pub root: BlockKey,
    pub output: Range<u32>,
    pub batch: Duration,
    pub terms: Terms,
    arrived: Time,
    /// Every key from the span's start to the prompt's last whole block.
    span: Span,
    /// The tokens from block `tokens_from` to the prompt's end.
    tokens: Vec<u32>,
    tokens_from: usize,
    /// When the router was asked for the whole prompt, until it comes.
    asked_for_tokens: Option<Time>,
    pub pin: Pin,
    /// The short last block, which is never cached, has had its time on the lane.
    pub rest_paid: bool,
    pub need: Need,
    pub plan: Plan,
    pub fetch: Option<Fetch>,
    tried_peers: Vec<Member>,
    /// Another job here is getting the blocks before this position.
    pub shared_to: usize,
    replan_at: Time,
    replan_pause: Duration,
    /// `fast` is left at zero: it is whatever remains at the end.
    pub got: TokenSources,
    /// The tokens that were computed for it since it arrived, by whichever job or worker.
    pub own_tokens: usize,
    /// The time that it has lost to the worker's want of CPU.
    pub lag: Duration,
    /// Its places in the queues of the lane and of the inbound link.
    pub admitted: Option<[Admitted; 2]>,
    /// The first position that this job computed and has not yet sent to the store.
    pub unsaved_from: Option<usize>,
    /// From the first position that this job computed to the last.
    made: Range<usize>,
    /// A record from the store failed its check.
    pub store_is_damaged: bool,
}

/// What a job consults to choose a source.
pub struct Sources<'a> {
    pub placement: &'a Placement,
    pub record_bytes: usize,
    pub compute_pace: f32,
}

impl Job {
    pub fn new(
        now: Time,
        ticket: Ticket,
        serial: u64,
        job: wire::Job,
        kernel: &impl Kernel,
    ) -> Self {
        let root = kernel.root(&job.namespace);
        let (mut span, tokens) = (job.prompt.span, job.prompt.tokens);
        let tokens_from = span.end();
        // With no key to go on from, the chain starts at the root, which only chunk 0 follows.
        // Any other chunk then matches nothing, and the job asks for the whole prompt.
        let last = span.keys.last().copied().unwrap_or(root);
        span.keys.extend(kernel.chain(last, &tokens));
        Self {
            ticket,
            serial,
            owner: job.namespace.tenant.owner(),
            namespace: job.namespace,
            root,
            output: job.output,
            batch: job.batch,
            terms: job.terms,
            arrived: now,
            pin: Pin::before(span.start()),
            span,
            rest_paid: tokens.len().is_multiple_of(BLOCK_TOKENS),
            tokens,
            tokens_from,
            asked_for_tokens: None,
            need: Need::Others,
            plan: job.plan,
            fetch: None,
            tried_peers: Vec::new(),
            shared_to: 0,
            replan_at: now + FIRST_REPLAN,
            replan_pause: FIRST_REPLAN,
            got: TokenSources::default(),
            own_tokens: 0,
            lag: Duration::ZERO,
            admitted: None,
            unsaved_from: None,
            made: 0..0,
            store_is_damaged: false,
        }
    }

    /// Takes the whole prompt, and returns whether it is the one that was outlined.
    pub fn learn_tokens(&mut self, tokens: Vec<u32>, kernel: &impl Kernel) -> bool {
        if tokens.len() != self.tokens_from * BLOCK_TOKENS + self.tokens.len() {
            return false;
        }
        let keys: Vec<_> = kernel.chain(self.root, &tokens).collect();
        if keys.get(self.span.start()..) != Some(&self.span.keys) || !tokens.ends_with(&self.tokens)
        {
            return false;
        }
        (self.span, self.tokens, self.tokens_from) = (Span { chunk: 0, keys }, tokens, 0);
        self.asked_for_tokens = None;
        if !self.pin.is_rooted() {
            self.pin = Pin::before(0);
        }
        true
    }

    pub fn position(&self) -> usize {
        self.pin.position()
    }

    /// The prompt's whole blocks.
    pub fn end(&self) -> usize {
        self.span.end()
    }

    /// The tokens after the last whole block.
    pub fn rest(&self) -> &[u32] {
        self.tokens.as_chunks::<BLOCK_TOKENS>().1
    }

    pub fn key_at(&self, position: usize) -> Option<BlockKey> {
        self.span.keys.get(position.checked_sub(self.span.start())?).copied()
    }

    /// The keys from the pin on, which must lie within the span.
    pub fn keys_ahead(&self) -> &[BlockKey] {
        &self.span.keys[self.position() - self.span.start()..]
    }

    /// The tokens from the pin on, if the router sent them.
    pub fn tokens_ahead(&self) -> Option<&[u32]> {
        self.tokens.get(self.position().checked_sub(self.tokens_from)? * BLOCK_TOKENS..)
    }

    /// Whether the job knows its way on from the blocks that are held.
    pub fn is_located(&self) -> bool {
        self.pin.is_rooted() && self.position() >= self.span.start()
    }

    /// The key of the block that the job lacks first.
    pub fn next_key(&self) -> Option<BlockKey> {
        self.key_at(self.position()).filter(|_| self.pin.is_rooted())
    }

    /// Whether other jobs and peers should get this job's blocks without it.
    pub fn is_stuck(&self, now: Time) -> bool {
        self.asked_for_tokens.is_some_and(|asked| asked + TOKENS_GRACE <= now)
    }

    /// The time since the job arrived, less its own compute at `pace`.
    pub fn waited(&self, now: Time, pace: f32) -> Duration {
        now - (self.arrived + time_for(self.got.computed as usize, pace))
    }

    pub fn is_complete(&self) -> bool {
        self.pin.is_rooted() && self.position() == self.end() && self.rest_paid
    }

    /// Moves over whatever the cache holds by now.
    pub fn advance(&mut self, cache: &mut Cache) {
        if let Some(offset) = self.position().checked_sub(self.span.start()) {
            cache.advance(&mut self.pin, &self.span.keys[offset..]);
        }
        if let Some(fetch) = &mut self.fetch {
            fetch.skip_to(self.pin.position());
        }
    }

    /// Counts the blocks from position `start` to the pin, which came from `source` or the lane.
    pub fn note_blocks(&mut self, start: usize, source: Option<Source>) {
        let end = self.position();
        let tokens = |blocks: Range<usize>| (blocks.len() * BLOCK_TOKENS) as u32;
        if source.is_none() && start < end {
            let first = if self.made.is_empty() { start } else { self.made.start.min(start) };
            self.made = first..self.made.end.max(end);
            self.unsaved_from = Some(self.unsaved_from.map_or(start, |from| from.min(start)));
        }
        // Its own blocks, lost here and read back, are no hit.
        let own = tokens(start.max(self.made.start)..end.min(self.made.end));
        self.got.computed += own;
        match source {
            Some(Source::Peer) => self.got.peer += tokens(start..end) - own,
            Some(Source::Store) => self.got.store += tokens(start..end) - own,
            None => {}
        }
    }

    pub fn take_unsaved(&mut self, cache: &Cache) -> Vec<Chunk> {
        self.unsaved_from.take().map_or_else(Vec::new, |from| cache.chunks(&self.pin, from))
    }

    /// Starts afresh from the pin, which was moved back over blocks that were dropped.
    pub fn fall_back(&mut self, out: &mut Outbox) {
        self.drop_fetch(out);
        let mut held = (self.position() * BLOCK_TOKENS) as u32;
        for count in [&mut self.got.computed, &mut self.got.store, &mut self.got.peer] {
            *count = held.min(*count);
            held -= *count;
        }
    }

    /// The position at which this prompt and `other` part.
    pub fn common_blocks(&self, other: &Self) -> usize {
        if self.next_key().is_none_or(|key| other.next_key() != Some(key)) {
            return self.position();
        }
        // Prompts that agree on a key agree on all before it, so whole chunks can be passed over.
        let (ours, theirs) = (self.keys_ahead(), other.keys_ahead());
        let agree = |step: usize, from: usize| {
            let pairs = ours[from..].iter().step_by(step).zip(theirs[from..].iter().step_by(step));
            from + step * (pairs.take_while(|(ours, theirs)| ours == theirs).count() - 1)
        };
        self.position() + agree(1, agree(CHUNK_BLOCKS, 0)) + 1
    }

    /// The blocks that are expected from a peer and from the store, and are not yet held.
    pub fn blocks_to_copy(&self) -> (usize, usize) {
        let from = self.position().max(self.shared_to);
        let until = |to: u32| (to as usize).min(self.end()).saturating_sub(from);
        let planned = |peer: usize| (peer, until(self.plan.store_to).saturating_sub(peer));
        match &self.fetch {
            None => planned(until(self.plan.peer_to)),
            Some(fetch) => match (fetch.source(), fetch.awaited_until(self.position())) {
                (Source::Peer, Some(_)) => planned(until(self.plan.peer_to)),
                (Source::Peer, None) => planned(fetch.arrived_blocks()),
                (Source::Store, Some(_)) if self.need != Need::Lane => planned(0),
                (Source::Store, _) => (0, fetch.arrived_blocks()),
            },
        }
    }

    /// The tokens that this job is expected to compute itself.
    pub fn tokens_to_compute(&self) -> usize {
        let (peer, store) = self.blocks_to_copy();
        let missing = self.end().saturating_sub(self.position().max(self.shared_to));
        let rest = if self.rest_paid { 0 } else { self.rest().len() };
        missing.saturating_sub(peer + store) * BLOCK_TOKENS + rest
    }

    pub fn in_flight(&self) -> Option<InFlightPrefix> {
        let from = self.position().max(self.shared_to);
        self.is_located()
            .then(|| InFlightPrefix::of(self.terms.rank, self.keys_from_chunk_of(from)))?
    }

    fn keys_from_chunk_of(&self, position: usize) -> &[BlockKey] {
        &self.span.keys[position / CHUNK_BLOCKS * CHUNK_BLOCKS - self.span.start()..]
    }

    /// Turns to the plan's peer, if it is new and has more than this job is about to get anyway.
    pub fn replan(&mut self, plan: Plan, out: &mut Outbox) {
        let is_new = plan.peer.as_ref().is_some_and(|peer| !self.tried_peers.contains(peer));
        if is_new && self.need == Need::Lane && plan.peer_to as usize > self.position() {
            self.plan = plan;
            self.drop_fetch(out);
        }
    }

    pub fn drop_fetch(&mut self, out: &mut Outbox) {
        if let Some(mut fetch) = self.fetch.take() {
            fetch.cancel(out);
        }
    }

    pub fn has_records_at_pin(&self) -> bool {
        let first = self.fetch.as_ref().and_then(Fetch::first_arrived);
        first.is_some_and(|(start, _)| start == self.position())
    }

    /// Decides what the job needs next when no other job here gets its next block, asking the
    /// plan's peer first and then the store. Returns when to decide again.
    pub fn steer(&mut self, now: Time, sources: &Sources<'_>, out: &mut Outbox) -> Option<Time> {
        self.need = Need::Others;
        self.shared_to = 0;
        if !self.is_located() {
            return self.ask_for_tokens(now, out);
        }
        while self.position() < self.end() {
            if self.has_records_at_pin() {
                self.need = Need::Link;
                return None;
            }
            let awaited = self.fetch.as_ref().and_then(|f| f.awaited_until(self.position()));
            if awaited.is_some_and(|until| now < until) {
                return awaited;
            }
            if self.fetch.as_ref().is_some_and(|fetch| fetch.source() == Source::Store) {
                break;
            }
            self.drop_fetch(out);
            self.fetch = Some(self.ask_next_source(now, sources, out));
        }
        if self.tokens_ahead().is_none() {
            return self.ask_for_tokens(now, out);
        }
        self.need = Need::Lane;
        if self.tokens_to_compute() < SHORT_TOKENS as usize {
            return None;
        }
        if self.replan_at <= now {
            out.update(self.ticket, Update::NeedPlan { held: self.position() as u32 });
            self.replan_pause *= 2;
            self.replan_at = now + self.replan_pause;
        }
        Some(self.replan_at)
    }

    fn ask_next_source(&mut self, now: Time, sources: &Sources<'_>, out: &mut Outbox) -> Fetch {
        let from = self.position();
        let peer = self.plan.peer.take().filter(|_| self.plan.peer_to as usize > from);
        self.tried_peers.extend(peer.clone());
        let keys = self.keys_from_chunk_of(from);
        let wanted = Wanted { keys, from, record_bytes: sources.record_bytes };
        match peer {
            Some(peer) => Fetch::from_peer(now, peer, wanted, self.terms.rank, out),
            None => Fetch::from_store(now, sources.placement, wanted, sources.compute_pace, out),
        }
    }

    /// Returns when the job will count as stuck.
    fn ask_for_tokens(&mut self, now: Time, out: &mut Outbox) -> Option<Time> {
        let asked = *self.asked_for_tokens.get_or_insert_with(|| {
            out.update(self.ticket, Update::NeedTokens);
            now
        });
        Some(asked + TOKENS_GRACE).filter(|&stuck_at| now < stuck_at)
    }
}
