//! One job's reads from the store, made directly or through relays.
//!
//! Chunks are asked for a window at a time, and may arrive in any order. Those that a router
//! credits are read from the far end backwards, so that the lane can work towards them from the
//! held prefix. The store may have later ones too, which are read forwards and go first. A hole
//! can be computed only from all that comes before it, so a context with holes is read forwards.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::silence::{Doubts, LATE};
use super::{Arrival, Delays, SILENCE, Source, Sources, keys_from};
use crate::outbox::{Outbox, Output};
use crate::pace::time_for;
use quillpath_core::placement::Placement;
use quillpath_core::wire::{ChunkRead, FetchId, HomedRead, Member, Plan, RelayTerms, ToPeer};
use quillpath_core::{BLOCK_TOKENS, CHUNK_BLOCKS, Span, Time};

/// The store's head start in a race against recomputing is a quarter of the recompute, but at least
/// this and at most [`SILENCE`]. On a sound network, a silent store costs no more than that.
const LEAST_HEAD_START: Duration = Duration::from_millis(25);
/// Direct reads run so many seconds of the link ahead of it.
const WINDOW_S: f32 = 0.2;
/// Two relays fill a link. A third covers their pauses.
const RELAYS: usize = 3;
/// The chunks that one relay works on: one being read, one on each of its links.
const RELAY_WINDOW: usize = 3;
/// A relay that takes this much longer than its window should is given up.
const RELAY_SILENCE: Duration = Duration::from_millis(80);

enum State {
    Unasked,
    Asked {
        at: Time,
        relay: Option<FetchId>,
    },
    /// The records of the chunk's blocks from `skip` on.
    Arrived {
        records: Bytes,
        blocks: u64,
        relay: Option<FetchId>,
    },
    /// The store has no more to give.
    Spent,
}

struct Chunk {
    /// A bit for each block that the job lacks.
    lacking: u64,
    /// The leading blocks that the last request left out.
    skip: usize,
    state: State,
    /// A relay did not deliver it, so it is read directly.
    is_direct: bool,
    /// A router credits some store with it.
    is_credited: bool,
}

impl Chunk {
    /// The blocks that have arrived and that the job lacks.
    fn waiting(&self) -> u64 {
        if let State::Arrived { blocks, .. } = self.state { self.lacking & blocks } else { 0 }
    }

    fn relay(&self) -> Option<FetchId> {
        match self.state {
            State::Asked { relay, .. } | State::Arrived { relay, .. } => relay,
            State::Unasked | State::Spent => None,
        }
    }

    /// The blocks that the job lacks and that the store may yet give.
    fn coming(&self) -> u64 {
        match self.state {
            State::Unasked | State::Asked { .. } => self.lacking,
            State::Arrived { .. } | State::Spent => self.waiting(),
        }
    }
}

struct Relay {
    id: FetchId,
    peer: Member,
}

pub struct StoreFetch {
    id: FetchId,
    /// The position of `chunks[0]`'s first block.
    base: usize,
    chunks: Vec<Chunk>,
    /// A router credits the store with so many of them, but for holes.
    credited: usize,
    /// Even those are read forwards, since something waits for the first of them.
    is_in_order: bool,
    /// The position after the last block that the store is known to hold.
    reach: usize,
    head_start: Duration,
    /// A read is overdue.
    is_silent: bool,
    heard: Time,
    /// Those that have not failed or declined. Only the first few are used.
    relays: Vec<Relay>,
    /// The stores that went while it was reading. Routers may still list them.
    lost: Vec<Member>,
    doubts: Doubts,
    /// The reads that were sent up to this time have been answered or found late.
    checked_to: Time,
    record_bytes: usize,
}

/// A bit for each position of `range` that lies in the chunk which begins at `start`.
fn bits(start: usize, range: &Range<usize>) -> u64 {
    let below =
        |position: usize| !u64::MAX.unbounded_shl(position.saturating_sub(start).min(64) as u32);
    below(range.end) & !below(range.start)
}

impl StoreFetch {
    pub fn new(
        now: Time,
        wanted: Range<usize>,
        plan: &mut Plan,
        sources: &Sources<'_>,
        out: &mut Outbox,
    ) -> Self {
        let relays = std::mem::take(&mut plan.relays);
        let stored_to = plan.past_holes.last().map_or(plan.store_to, |it| it.end) as usize;
        let is_credited = |start: usize| {
            start + CHUNK_BLOCKS <= plan.store_to as usize
                || plan.past_holes.iter().any(|it| it.contains(&(start as u32)))
        };
        let base = wanted.start / CHUNK_BLOCKS * CHUNK_BLOCKS;
        let recompute = |blocks: usize| time_for(blocks * BLOCK_TOKENS, sources.paces.compute);
        let head_start = (recompute(wanted.len()) / 4).clamp(LEAST_HEAD_START, SILENCE);
        let credited = stored_to.min(wanted.end).saturating_sub(base) / CHUNK_BLOCKS;
        // Most prompts end in a few new blocks, and asking for those would add to a slow store's queue.
        let is_slow =
            sources.delays.store.get(now) > (4 * head_start).max(sources.delays.store.floor);
        let is_hopeless = sources.placement.is_empty() || credited == 0 && is_slow;
        let chunk = |start| Chunk {
            lacking: bits(start, &wanted),
            skip: 0,
            state: if is_hopeless { State::Spent } else { State::Unasked },
            is_direct: !is_credited(start),
            is_credited: is_credited(start) && start + CHUNK_BLOCKS <= wanted.end,
        };
        let chunks: Vec<_> = (base..wanted.end).step_by(CHUNK_BLOCKS).map(chunk).collect();
        Self {
            id: out.fetch_id(),
            base,
            is_in_order: chunks.iter().take(credited).any(|it| !it.is_credited),
            chunks,
            credited,
            head_start,
            reach: stored_to.clamp(wanted.start, wanted.end),
            is_silent: false,
            heard: now,
            relays: relays.into_iter().map(|peer| Relay { id: out.fetch_id(), peer }).collect(),
            lost: Vec::new(),
            doubts: Doubts::default(),
            checked_to: Time::ZERO,
            record_bytes: sources.record_bytes,
        }
    }

    fn start_of(&self, index: usize) -> usize {
        self.base + index * CHUNK_BLOCKS
    }

    fn index_of(&self, position: usize) -> Option<usize> {
        Some(position.checked_sub(self.base)? / CHUNK_BLOCKS).filter(|&at| at < self.chunks.len())
    }

    /// The blocks that the link is expected to bring.
    pub fn expected_blocks(&self) -> usize {
        let expected = |chunk: &Chunk| {
            if chunk.is_credited && !self.is_silent { chunk.coming() } else { chunk.waiting() }
        };
        self.chunks.iter().map(|it| expected(it).count_ones() as usize).sum()
    }

    pub fn is_credited(&self, position: usize) -> bool {
        position < self.start_of(self.credited)
    }

    pub fn reach(&self) -> usize {
        self.reach
    }

    pub fn has_relays(&self) -> bool {
        !self.relays.is_empty()
    }

    /// From now on, the blocks that follow the held prefix are read first.
    pub fn read_in_order(&mut self) {
        self.is_in_order = true;
    }

    /// The chunks before this one are read backwards.
    fn turn(&self) -> usize {
        if self.is_in_order { 0 } else { self.credited }
    }

    /// The chunks in the order in which they are wanted.
    fn order(&self) -> impl Iterator<Item = usize> + use<> {
        (self.turn()..self.chunks.len()).chain((0..self.turn()).rev())
    }

    /// Sends the reads that are due, through relays if it has `terms` for them. Returns when to
    /// call again.
    pub fn ask(
        &mut self,
        now: Time,
        span: &Span,
        terms: Option<RelayTerms>,
        sources: &Sources<'_>,
        out: &mut Outbox,
    ) -> Option<Time> {
        let tokens = RELAY_WINDOW * CHUNK_BLOCKS * BLOCK_TOKENS;
        let patience = time_for(tokens, sources.paces.store) + RELAY_SILENCE;
        while let Some((_, id)) = self.oldest_relayed().filter(|&(at, _)| at + patience <= now) {
            self.drop_relay(id, out);
        }
        if sources.delays.is_congested(now) {
            self.relays.truncate(0);
        }
        if !self.lost.is_empty() {
            self.keep_from_relays(span, sources.placement);
        }
        let terms = terms.filter(|_| self.has_relays());
        let seconds = WINDOW_S + sources.delays.store.get(now).as_secs_f32().min(WINDOW_S);
        let window =
            ((seconds * sources.paces.store) as usize / BLOCK_TOKENS / CHUNK_BLOCKS).max(4);
        let mut due = self.due(self.credited..self.chunks.len(), window);
        // While relays supply the link, direct reads only fill their gaps.
        due.extend(self.due(0..self.credited, if terms.is_some() { 1 } else { window }));
        let reads = due.into_iter().map(|index| self.begin_read(now, span, index, None));
        let reads: Vec<_> = reads.collect();
        let staying = (!self.lost.is_empty()).then(|| sources.placement.without(&self.lost));
        let staying = staying.filter(|it| !it.is_empty());
        let placement = staying.as_ref().unwrap_or(sources.placement);
        out.read(placement, self.id, reads);
        let late = sources.delays.store.patience(now, LATE);
        let next_check = self.doubt_late_stores(now, late, span, placement, out);
        if let Some(terms) = terms {
            (0..self.relays.len().min(RELAYS))
                .for_each(|it| self.ask_relay(now, span, it, terms, out));
        }
        self.oldest_relayed().map(|(at, _)| at + patience).into_iter().chain(next_check).min()
    }

    /// A relay would ask the lost stores for their chunks.
    fn keep_from_relays(&mut self, span: &Span, placement: &Placement) {
        for (number, chunk) in (self.base / CHUNK_BLOCKS..).zip(&mut self.chunks) {
            let home = || placement.home(keys_from(span, number)[0].short_hash());
            chunk.is_direct = chunk.is_direct || home().is_some_and(|it| self.lost.contains(it));
        }
    }

    /// Returns when the next read will be `late`.
    fn doubt_late_stores(
        &mut self,
        now: Time,
        late: Duration,
        span: &Span,
        placement: &Placement,
        out: &mut Outbox,
    ) -> Option<Time> {
        placement.stores().get(1)?;
        let (checked_to, mut next) = (self.checked_to, None::<Time>);
        for (number, chunk) in (self.base / CHUNK_BLOCKS..).zip(&self.chunks) {
            match chunk.state {
                State::Asked { at, .. } if !chunk.is_credited || at <= checked_to => {}
                State::Asked { at, relay: None } if at + late <= now => {
                    self.checked_to = self.checked_to.max(at);
                    self.doubts.raise(
                        number,
                        &keys_from(span, number)[..CHUNK_BLOCKS],
                        placement,
                        out,
                    );
                }
                State::Asked { at, relay: None } => {
                    next = next.into_iter().chain([at + late]).min()
                }
                _ => {}
            }
        }
        next
    }

    /// Takes a store's word that it has a copy of a chunk. It ignores any other reply.
    pub fn copy_found(&mut self, id: FetchId, chunk: u32, out: &mut Outbox) {
        if let Some(store) = self.doubts.about(id).cloned()
            && let Some(index) = self.index_of(chunk as usize * CHUNK_BLOCKS)
            && matches!(self.chunks[index].state, State::Asked { .. })
        {
            self.store_lost(&store, out);
        }
    }

    /// Of the next `window` of some chunks to be read directly, those to ask for now.
    fn due(&self, chunks: Range<usize>, window: usize) -> Vec<usize> {
        let is_next = |index: &usize| {
            let chunk = &self.chunks[*index];
            chunks.contains(index) && chunk.coming() != 0 && chunk.relay().is_none()
        };
        let next = self.order().filter(is_next).take(window);
        let (unasked, open): (Vec<_>, Vec<_>) = next.partition(|&index| self.is_unasked(index));
        // Reads go in batches, since each costs a message to its store.
        if 2 * open.len() <= window { unasked } else { Vec::new() }
    }

    fn ask_relay(
        &mut self,
        now: Time,
        span: &Span,
        relay: usize,
        terms: RelayTerms,
        out: &mut Outbox,
    ) {
        let (id, mut reads) = (self.relays[relay].id, Vec::new());
        let open = self.chunks.iter().filter(|it| it.relay() == Some(id) && it.coming() != 0);
        let room = RELAY_WINDOW.saturating_sub(open.count());
        for index in self.order() {
            if reads.len() < room && self.is_unasked(index) && !self.chunks[index].is_direct {
                reads.push(self.begin_read(now, span, index, Some(id)));
            }
        }
        if !reads.is_empty() {
            out.send(Output::ToPeer(
                self.relays[relay].peer.clone(),
                ToPeer::Relay { id, reads, terms },
            ));
        }
    }

    fn is_unasked(&self, index: usize) -> bool {
        matches!(self.chunks[index], Chunk { state: State::Unasked, lacking: 1.., .. })
    }

    fn begin_read(
        &mut self,
        at: Time,
        span: &Span,
        index: usize,
        relay: Option<FetchId>,
    ) -> HomedRead {
        let chunk = &mut self.chunks[index];
        let (skip, is_credited) = (chunk.lacking.trailing_zeros() as usize, chunk.is_credited);
        (chunk.skip, chunk.state) = (skip, State::Asked { at, relay });
        let chunk = self.base / CHUNK_BLOCKS + index;
        let keys = keys_from(span, chunk);
        let keys = &keys[..keys.len().min(CHUNK_BLOCKS)];
        HomedRead(keys[0].short_hash(), ChunkRead::new(chunk, keys, skip, is_credited))
    }

    fn oldest_relayed(&self) -> Option<(Time, FetchId)> {
        let asked = |chunk: &Chunk| match chunk.state {
            State::Asked { at, relay } => Some((at, relay?)),
            _ => None,
        };
        self.chunks.iter().filter_map(asked).min()
    }

    /// Its chunks go to the next relay, or are read directly.
    fn drop_relay(&mut self, id: FetchId, out: &mut Outbox) {
        for Relay { peer, .. } in self.relays.extract_if(.., |relay| relay.id == id) {
            out.send(Output::ToPeer(peer, ToPeer::Cancel(id)));
        }
        self.relay_ended(id);
    }

    pub fn relay_ended(&mut self, id: FetchId) {
        self.relays.retain(|relay| relay.id != id);
        for chunk in &mut self.chunks {
            if matches!(chunk.state, State::Asked { relay, .. } if relay == Some(id)) {
                chunk.state = State::Unasked;
            }
        }
    }

    pub fn peer_lost(&mut self, peer: &Member) {
        if let Some(relay) = self.relays.iter().find(|relay| relay.peer == *peer) {
            self.relay_ended(relay.id);
        }
    }

    /// A store that leaves has copied its chunks to where they belong without it, so the reads that
    /// are unanswered go there.
    pub fn store_lost(&mut self, store: &Member, out: &mut Outbox) {
        if self.lost.contains(store) {
            return;
        }
        self.lost.push(store.clone());
        // A late answer to the first asking may begin at another block.
        self.id = out.fetch_id();
        for chunk in &mut self.chunks {
            if matches!(chunk.state, State::Asked { relay: None, .. }) {
                chunk.state = State::Unasked;
            }
        }
    }

    /// Takes a reply from a store, or from a relay. It ignores another fetch's.
    pub fn sent(
        &mut self,
        now: Time,
        (id, source): (FetchId, Source),
        chunk: u32,
        records: &Bytes,
        delays: &mut Delays,
    ) {
        let (start, is_relayed) = (chunk as usize * CHUNK_BLOCKS, source == Source::Peer);
        let Some(index) = self.index_of(start) else { return };
        let (blocks, chunk) = (records.len() / self.record_bytes, &mut self.chunks[index]);
        let State::Asked { at, relay } = chunk.state else { return };
        if (relay.unwrap_or(self.id), relay.is_some()) != (id, is_relayed) {
            return;
        }
        (self.heard, self.is_silent) = (now, false);
        if blocks > 0 {
            self.reach = self.reach.max((start + chunk.skip + blocks).min(start + CHUNK_BLOCKS));
        }
        let is_whole = chunk.skip + blocks >= CHUNK_BLOCKS;
        let blocks = bits(0, &(chunk.skip..chunk.skip + blocks));
        chunk.state = State::Arrived { records: records.clone(), blocks, relay };
        match relay {
            Some(_) if !is_whole => (chunk.state, chunk.is_direct) = (State::Unasked, true),
            Some(_) => {}
            None => delays.store.sample(now, now - at),
        }
    }

    /// When the oldest direct read is overdue, and the lane should race the store. A job that
    /// would have to ask for its tokens first waits for as long as anything arrives.
    pub fn awaited_until(&mut self, now: Time, has_tokens: bool, delays: &Delays) -> Option<Time> {
        let asked = |chunk: &Chunk| match chunk.state {
            State::Asked { at, relay: None } => Some(at),
            _ => None,
        };
        let oldest = self.chunks.iter().filter_map(asked).min()?;
        let since = if has_tokens { oldest } else { self.heard.max(oldest) };
        // A store that is known to be slow is worth more patience only for blocks that it is known to have.
        let until = match self.credited {
            0 => since + self.head_start.max(delays.store.floor),
            _ => since + delays.store.patience(since, self.head_start),
        };
        if until <= now {
            // The lane then fills only the gaps that a silent store leaves between the others' chunks.
            (self.is_silent, self.is_in_order) = (true, true);
        }
        Some(until)
    }

    /// Whether the block at `position` is worth waiting for.
    pub fn awaits(&self, position: usize) -> bool {
        let blocks = if self.is_silent { Chunk::waiting } else { Chunk::coming };
        let blocks = self.index_of(position).map_or(0, |index| blocks(&self.chunks[index]));
        blocks >> (position % CHUNK_BLOCKS) & 1 == 1
    }

    /// Whether the store has said that it has nothing from `position` to the prompt's end.
    pub fn lacks_all_from(&self, position: usize) -> bool {
        let first = self.index_of(position);
        first.is_some_and(|first| self.chunks[first..].iter().all(|chunk| chunk.coming() == 0))
    }

    pub fn next_arrival(&self) -> Option<Arrival> {
        // The last stored block lets the lane begin on the tail. Otherwise relays are faster.
        let can_wait = |&(index, chunk): &(usize, &Chunk)| {
            (index + 1 < self.credited || self.is_in_order, chunk.relay().is_none())
        };
        let chunks = self.order().map(|index| (index, &self.chunks[index]));
        let (index, chunk) = chunks.filter(|(_, it)| it.waiting() != 0).min_by_key(can_wait)?;
        let State::Arrived { records, relay, .. } = &chunk.state else { return None };
        let first = chunk.waiting().trailing_zeros() as usize;
        let end = first + (chunk.waiting() >> first).trailing_ones() as usize;
        let bytes = |block: usize| (block - chunk.skip) * self.record_bytes;
        Some(Arrival {
            start: self.start_of(index) + first,
            records: records.slice(bytes(first)..bytes(end)),
            source: if relay.is_some() { Source::Peer } else { Source::Store },
        })
    }

    pub fn got(&mut self, blocks: Range<usize>) {
        for (start, chunk) in (self.base..blocks.end).step_by(CHUNK_BLOCKS).zip(&mut self.chunks) {
            chunk.lacking &= !bits(start, &blocks);
        }
    }

    /// A relay is not trusted for the rest, while a store's other chunks may lie on sound disks.
    pub fn reject(&mut self, at: usize, out: &mut Outbox) {
        let Some(chunk) = self.index_of(at).map(|index| &mut self.chunks[index]) else { return };
        if let State::Arrived { relay: Some(id), .. } =
            std::mem::replace(&mut chunk.state, State::Spent)
        {
            (chunk.state, chunk.is_direct) = (State::Unasked, true);
            self.drop_relay(id, out);
        }
    }

    pub fn cancel(&mut self, out: &mut Outbox) {
        while let Some((_, id)) = self.oldest_relayed() {
            self.drop_relay(id, out);
        }
    }
}
