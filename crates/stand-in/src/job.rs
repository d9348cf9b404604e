//! A request from its arrival until all of its prompt's blocks are held.

use std::ops::Range;
use std::time::Duration;

use super::cache::{Cache, Chunk, Pin};
use super::fetch::{Arrival, Fetch, Source};
use super::kernel::Kernel;
use super::outbox::{Outbox, Ticket};
use super::pace::time_for;
use super::restore::Haste;
use super::staging::{Piece, Staging};
use super::steer::Planning;
use quillpath_core::scheduler::Priority;
use quillpath_core::wire::{self, InFlightPrefix, Paces, Plan, Terms, TokenSources, Update};
use quillpath_core::{BLOCK_TOKENS, BlockKey, CHUNK_BLOCKS, Namespace, Owner, Span, Time};

/// A job whose router takes longer than this to send its tokens is no longer waited for by others.
/// That router may be frozen or cut off, and theirs are not.
const TOKENS_GRACE: Duration = Duration::from_millis(250);
/// The seconds that a notice of a turn is taken to give.
const NOTICE_S: f32 = 2.0;
/// A job that has begun to compute is hurried when it can wait for only so many more seconds, unless
/// it would hold others up for longer than the second.
const LAST_CALL_S: f32 = 0.75;
const FINISHING_S: f32 = 3.0;

/// What the lane could compute for a job. Attention needs all that comes before a block, so there
/// is no way to name a part in the middle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LaneNeed {
    /// The blocks after the held prefix, which nothing else will bring.
    Next,
    /// The same, but the link would bring them in the end, so they get only a lane that would be idle.
    Spare,
    /// The blocks after the last one that is staged, of which the store has none. A model can
    /// compute these layer by layer as the earlier ones load.
    Tail,
}

pub struct PrefillJob {
    pub ticket: Ticket,
    /// Tells this job from an earlier one with the same ticket.
    pub serial: u64,
    pub namespace: Namespace,
    pub owner: Owner,
    pub root: BlockKey,
    pub output: Range<u32>,
    pub batch: Duration,
    pub terms: Terms,
    /// That of its terms, or of a more urgent job for as long as that waits for the same block.
    pub priority: Priority,
    pub arrived: Time,
    /// Every key from the span's start to the prompt's last whole block.
    pub span: Span,
    /// The tokens from block `tokens_from` to the prompt's end.
    tokens: Vec<u32>,
    pub tokens_from: usize,
    /// When the router was asked for tokens, until it comes.
    asked_for_tokens: Option<Time>,
    pub pin: Pin,
    /// The short last block, which is never cached, has had its turn on the lane. Even an empty one
    /// takes a turn, since the prompt is then read, and a crowd must not be read in one go.
    pub rest_paid: bool,
    pub lane: Option<LaneNeed>,
    /// Another job or a peer waits for just the blocks before this position.
    pub awaited_to: usize,
    /// When its blocks should all be there.
    pub target: Time,
    pub haste: Haste,
    pub plan: Plan,
    pub fetch: Option<Fetch>,
    pub staging: Staging,
    pub planning: Planning,
    /// Another job here is getting the blocks before this position.
    pub shared_to: usize,
    /// `fast` is left at zero: it is whatever remains at the end.
    pub got: TokenSources,
    pub fetched_at: Option<Time>,
    /// The tokens that were computed for it since it arrived, by whichever job or worker.
    pub own_tokens: usize,
    /// The time that it has lost to the worker's want of CPU.
    pub lag: Duration,
    /// The tokens of others that have had the lane while it was ready, as far as they count.
    pub passed_by: usize,
    /// The first position that this job computed and has not yet sent to the store.
    pub unsaved_from: Option<usize>,
    /// From the first position that this job computed to the last.
    made: Range<usize>,
    /// A record from the store failed its check.
    pub store_is_damaged: bool,
    /// Its blocks have once failed their check from the root.
    pub was_unreadable: bool,
}

impl PrefillJob {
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
        let target_s = if job.output.is_empty() { NOTICE_S } else { Paces::TARGET_S };
        Self {
            ticket,
            serial,
            owner: job.namespace.tenant.owner(),
            namespace: job.namespace,
            root,
            target: now + Duration::from_secs_f32(target_s),
            output: job.output,
            batch: job.batch,
            terms: job.terms,
            priority: job.terms.standing.priority,
            arrived: now,
            pin: Pin::before(span.start()),
            span,
            rest_paid: false,
            tokens,
            tokens_from,
            asked_for_tokens: None,
            lane: None,
            awaited_to: usize::MAX,
            haste: Haste::None,
            plan: job.plan,
            fetch: None,
            staging: Staging::default(),
            planning: Planning::new(now),
            shared_to: 0,
            got: TokenSources::default(),
            fetched_at: None,
            own_tokens: 0,
            lag: Duration::ZERO,
            passed_by: 0,
            unsaved_from: None,
            made: 0..0,
            store_is_damaged: false,
            was_unreadable: false,
        }
    }

    /// Takes the keys that the router left out from a job that is getting those blocks, if `other`
    /// is one.
    pub fn follow(&mut self, other: &Self) -> bool {
        let (start, first) = (self.span.start(), self.span.keys.first().copied());
        let is_leader = other.root == self.root && first.is_some() && other.key_at(start) == first;
        if is_leader {
            let before = &other.span.keys[..start - other.span.start()];
            self.span = Span { chunk: other.span.chunk, keys: [before, &self.span.keys].concat() };
            self.pin = Pin::before(self.span.start());
        }
        is_leader
    }

    /// Takes the prompt or its end, and returns whether it is the one that was outlined.
    pub fn learn_tokens(&mut self, tokens: Vec<u32>, kernel: &impl Kernel) -> bool {
        let Some(more) = tokens.strip_suffix(&self.tokens[..]) else { return false };
        let Some(from) = self.tokens_from.checked_sub(more.len() / BLOCK_TOKENS) else {
            return false;
        };
        let parent = from.checked_sub(1).map_or(Some(self.root), |before| self.key_at(before));
        let keys: Vec<_> = parent.into_iter().flat_map(|it| kernel.chain(it, &tokens)).collect();
        // Keys are chained, so the last vouches for all.
        if !more.len().is_multiple_of(BLOCK_TOKENS) || keys.last() != self.span.keys.last() {
            return false;
        }
        if from == 0 {
            self.span = Span { chunk: 0, keys };
        }
        (self.tokens, self.tokens_from) = (tokens, from);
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

    /// The keys from `position` on, which must lie within the span.
    pub fn keys_from(&self, position: usize) -> &[BlockKey] {
        &self.span.keys[position - self.span.start()..]
    }

    /// The tokens from block `position` on, if the router sent them.
    pub fn tokens_from(&self, position: usize) -> Option<&[u32]> {
        self.tokens.get(position.checked_sub(self.tokens_from)? * BLOCK_TOKENS..)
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

    /// The time since the job arrived, less its copying and the compute of blocks that were not stored.
    pub fn waited(&self, now: Time, paces: &Paces) -> Duration {
        let unstored = self.position().saturating_sub(self.plan.store_to as usize) * BLOCK_TOKENS;
        let read = self.got.store as usize + self.staging.blocks() * BLOCK_TOKENS;
        let copying = Duration::try_from_secs_f32(paces.copy_s(self.got.peer as usize, read));
        let computing = time_for(unstored.min(self.got.computed as usize), paces.compute);
        now - (self.arrived + computing + copying.unwrap_or_default())
    }

    /// Work that has begun is not thrown away for want of a few seconds. Once its deadline is near,
    /// it goes before all that is new.
    pub fn own_priority(&self, now: Time, paces: &Paces) -> Priority {
        let Terms { standing, patience_s, .. } = self.terms;
        let is_due = |patience_s| {
            self.waited(now, paces).as_secs_f32() + LAST_CALL_S >= patience_s
                && self.tokens_to_compute() as f32 <= FINISHING_S * paces.compute
        };
        match standing.priority {
            Priority::Interactive if self.got.computed > 0 && patience_s.is_some_and(is_due) => {
                Priority::Displaced
            }
            usual => usual,
        }
    }

    /// Another job has the lane for so many tokens. Queueing within a class is usual, so that counts
    /// half, and only while a move would waste nothing.
    pub fn note_passed(&mut self, by: Priority, tokens: usize) {
        self.passed_by += match self.lane {
            None | Some(LaneNeed::Spare) => 0,
            _ if by < self.priority => tokens,
            _ if self.got.computed == 0 => tokens / 2,
            _ => 0,
        };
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
            fetch.got(0..self.pin.position());
        }
    }

    pub fn stage(&mut self, piece: Piece) {
        if let Some(fetch) = &mut self.fetch {
            fetch.got(piece.blocks.range());
        }
        self.staging.add(piece);
    }

    /// The records that wait for the inbound link.
    pub fn next_arrival(&self) -> Option<Arrival> {
        self.fetch.as_ref()?.next_arrival()
    }

    /// Counts the blocks from position `start` to the pin, which `piece` gave.
    pub fn note_blocks(&mut self, start: usize, piece: &Piece) {
        let (end, source) = (self.position(), piece.source);
        let tokens = |blocks: Range<usize>| (blocks.len() * BLOCK_TOKENS) as u32;
        if source.is_none() && start < end {
            let first = if self.made.is_empty() { start } else { self.made.start.min(start) };
            self.made = first..self.made.end.max(end);
        }
        if piece.is_new && start < end {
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
        self.staging = Staging::default();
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
        let (ours, theirs) = (self.keys_from(self.position()), other.keys_from(other.position()));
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
        let later: usize =
            self.plan.past_holes.iter().map(|it| (until(it.start)..until(it.end)).len()).sum();
        let planned = |peer: usize| (peer, until(self.plan.store_to).saturating_sub(peer) + later);
        match &self.fetch {
            None => planned(until(self.plan.peer_to)),
            Some(Fetch::Peer(fetch)) => {
                planned(until(fetch.last().map_or(self.plan.peer_to, |it| it as u32)))
            }
            Some(Fetch::Store(fetch)) => (0, fetch.expected_blocks().min(until(u32::MAX))),
        }
    }

    /// The tokens that this job is expected to compute itself.
    pub fn tokens_to_compute(&self) -> usize {
        let (peer, store) = self.blocks_to_copy();
        let missing = self.end().saturating_sub(self.position().max(self.shared_to));
        let rest = if self.rest_paid { 0 } else { self.rest().len() };
        missing.saturating_sub(peer + store + self.staging.blocks()) * BLOCK_TOKENS + rest
    }

    pub fn in_flight(&self) -> Option<InFlightPrefix> {
        let from = self.position().max(self.shared_to);
        self.is_located()
            .then(|| InFlightPrefix::of(self.terms.rank, self.keys_from_chunk_of(from)))?
    }

    fn keys_from_chunk_of(&self, position: usize) -> &[BlockKey] {
        &self.span.keys[position / CHUNK_BLOCKS * CHUNK_BLOCKS - self.span.start()..]
    }

    /// Returns when the job will count as stuck.
    pub fn ask_for_tokens(&mut self, now: Time, out: &mut Outbox) -> Option<Time> {
        let need = match self.position() {
            held if self.is_located() && held > self.span.start() => {
                Update::NeedTokensFrom(held as u32)
            }
            _ => Update::NeedTokens,
        };
        let asked = *self.asked_for_tokens.get_or_insert_with(|| {
            out.update(self.ticket, need);
            now
        });
        Some(asked + TOKENS_GRACE).filter(|&stuck_at| now < stuck_at)
    }
}
