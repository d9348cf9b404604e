//! One job's reads from the store, made directly or through relays.
//!
//! Chunks are asked for in order, a window at a time, and may arrive in any order. Two kinds of
//! block go ahead of the rest, so that the lane can work while the link does: those just before the
//! prompt's new tail, and the last block of each chunk that the lane may compute again.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::{Arrival, Delays, Haste, Source, Sources, keys_from};
use crate::wire::{ChunkRead, FetchId, HomedRead, Member, RelayTerms, ToPeer};
use crate::worker::outbox::{Outbox, Output};
use crate::worker::pace::time_for;
use crate::{BLOCK_TOKENS, CHUNK_BLOCKS, Span, Time};

/// The store's head start in a race against recomputing is a quarter of the recompute, within
/// these bounds. On a sound network, a silent store costs no more than that.
const HEAD_START: [Duration; 2] = [Duration::from_millis(25), Duration::from_millis(400)];
/// Direct reads run so many seconds of the link ahead of it. A job that has relays keeps less,
/// since what it has asked for directly can no longer be hastened.
const WINDOW_S: f32 = 0.2;
const WINDOW_WITH_RELAYS_S: f32 = 0.06;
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
}

impl Chunk {
    /// The blocks that have arrived and that the job lacks.
    fn waiting(&self) -> u64 {
        if let State::Arrived { blocks, .. } = self.state { self.lacking & blocks } else { 0 }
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
    end: usize,
    chunks: Vec<Chunk>,
    /// A router credits the store with the blocks before this position.
    stored_to: usize,
    /// The position after the last block that the store is known to hold.
    reach: usize,
    head_start: Duration,
    /// The lane has had to compute a block that the store was asked for, and nothing has come since.
    is_silent: bool,
    heard: Time,
    /// Those that have not failed or declined. Only the first few are used.
    relays: Vec<Relay>,
    /// Names the reads of single blocks for the lane to go on from. Those before the chunks from
    /// `anchored_from` on have been asked for.
    anchor_id: FetchId,
    anchored_from: usize,
    anchors: Vec<(usize, Bytes)>,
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
        (stored_to, relays): (usize, Vec<Member>),
        sources: &Sources<'_>,
        out: &mut Outbox,
    ) -> Self {
        let base = wanted.start / CHUNK_BLOCKS * CHUNK_BLOCKS;
        let chunk = |start| Chunk {
            lacking: bits(start, &wanted),
            skip: 0,
            state: if sources.placement.is_empty() { State::Spent } else { State::Unasked },
            is_direct: start + CHUNK_BLOCKS > stored_to,
        };
        let recompute = time_for(wanted.len() * BLOCK_TOKENS, sources.paces.compute);
        Self {
            id: out.fetch_id(),
            base,
            end: wanted.end,
            chunks: (base..wanted.end).step_by(CHUNK_BLOCKS).map(chunk).collect(),
            stored_to: stored_to.min(wanted.end),
            head_start: (recompute / 4).clamp(HEAD_START[0], HEAD_START[1]),
            reach: stored_to.clamp(wanted.start, wanted.end),
            is_silent: false,
            heard: now,
            relays: relays.into_iter().map(|peer| Relay { id: out.fetch_id(), peer }).collect(),
            anchor_id: out.fetch_id(),
            anchored_from: stored_to.min(wanted.end) / CHUNK_BLOCKS + 1,
            anchors: Vec::new(),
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
        let expected = |(index, chunk): (usize, &Chunk)| match chunk.state {
            State::Unasked | State::Asked { .. } if !self.is_silent => {
                chunk.lacking & bits(self.start_of(index), &(0..self.stored_to))
            }
            _ => chunk.waiting(),
        };
        self.chunks.iter().enumerate().map(|it| expected(it).count_ones() as usize).sum()
    }

    pub fn stored_to(&self) -> usize {
        self.stored_to
    }

    pub fn reach(&self) -> usize {
        self.reach
    }

    pub fn has_relays(&self) -> bool {
        !self.relays.is_empty()
    }

    /// Asks for the block before each chunk from position `from` on, which the lane may compute.
    pub fn ask_anchors(
        &mut self,
        span: &Span,
        from: usize,
        sources: &Sources<'_>,
        out: &mut Outbox,
    ) {
        // The link will be through the first few chunks before the lane has computed one.
        let first = from.div_ceil(CHUNK_BLOCKS).max(self.base / CHUNK_BLOCKS + 4);
        if first < self.anchored_from {
            let chunks = first - 1..std::mem::replace(&mut self.anchored_from, first) - 1;
            let reads = chunks.map(|chunk| self.read(span, chunk, CHUNK_BLOCKS - 1));
            out.read(sources.placement, self.anchor_id, reads);
        }
    }

    /// Sends the reads that are due, and returns when to call again.
    pub fn ask(
        &mut self,
        now: Time,
        span: &Span,
        (haste, terms): (Haste, RelayTerms),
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
        let is_relaying = matches!(haste, Haste::Relays | Haste::Late) && self.has_relays();
        let seconds = if self.has_relays() { WINDOW_WITH_RELAYS_S } else { WINDOW_S };
        let seconds = seconds + sources.delays.store.get(now).as_secs_f32().min(WINDOW_S);
        let chunks = (seconds * sources.paces.store) as usize / BLOCK_TOKENS / CHUNK_BLOCKS;
        // While relays supply the link, direct reads only fill their gaps.
        self.ask_directly(now, span, if is_relaying { 2 } else { chunks.max(4) }, sources, out);
        if is_relaying {
            (0..self.relays.len().min(RELAYS))
                .for_each(|it| self.ask_relay(now, span, it, terms, out));
        }
        self.oldest_relayed().map(|(at, _)| at + patience)
    }

    fn ask_directly(
        &mut self,
        now: Time,
        span: &Span,
        window: usize,
        sources: &Sources<'_>,
        out: &mut Outbox,
    ) {
        // Reads go in batches, since each costs a message to its store.
        let room =
            Some(window.saturating_sub(self.open_reads(None))).filter(|&it| 2 * it >= window);
        let first = self.chunks.iter().position(|chunk| chunk.lacking != 0);
        let pressing = [first, self.index_of(self.stored_to)];
        let (mut room, mut reads) = (room.unwrap_or(0), Vec::new());
        for index in 0..self.chunks.len() {
            if self.is_unasked(index) && (room > 0 || pressing.contains(&Some(index))) {
                room = room.saturating_sub(1);
                reads.push(self.begin_read(now, span, index, None));
            }
        }
        out.read(sources.placement, self.id, reads);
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
        let room = RELAY_WINDOW.saturating_sub(self.open_reads(Some(id)));
        for index in 0..self.chunks.len() {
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

    /// The chunks that were asked of one relay, or directly, and have not passed the link.
    fn open_reads(&self, of: Option<FetchId>) -> usize {
        let is_open = |chunk: &&Chunk| match chunk.state {
            State::Asked { relay, .. } => relay == of && chunk.lacking != 0,
            State::Arrived { relay, .. } => relay == of && chunk.waiting() != 0,
            State::Unasked | State::Spent => false,
        };
        self.chunks.iter().filter(is_open).count()
    }

    fn begin_read(
        &mut self,
        at: Time,
        span: &Span,
        index: usize,
        relay: Option<FetchId>,
    ) -> HomedRead {
        let chunk = &mut self.chunks[index];
        let skip = chunk.lacking.trailing_zeros() as usize;
        (chunk.skip, chunk.state) = (skip, State::Asked { at, relay });
        self.read(span, self.base / CHUNK_BLOCKS + index, skip)
    }

    fn read(&self, span: &Span, chunk: usize, skip: usize) -> HomedRead {
        let keys = keys_from(span, chunk);
        let keys = &keys[..keys.len().min(CHUNK_BLOCKS)];
        let is_credited = (chunk + 1) * CHUNK_BLOCKS <= self.stored_to;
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
        let last = start + CHUNK_BLOCKS - 1;
        if id == self.anchor_id && !is_relayed {
            let is_new = chunk.lacking >> 63 == 1 && self.anchors.iter().all(|it| it.0 != last);
            self.anchors
                .extend((is_new && blocks > 0).then(|| (last, records.slice(..self.record_bytes))));
            return;
        }
        let State::Asked { at, relay } = chunk.state else { return };
        if (relay.unwrap_or(self.id), relay.is_some()) != (id, is_relayed) {
            return;
        }
        (self.heard, self.is_silent) = (now, false);
        if blocks > 0 {
            self.reach = self.reach.max((start + chunk.skip + blocks).min(last + 1));
        }
        let is_whole = chunk.skip + blocks >= CHUNK_BLOCKS;
        let blocks = bits(0, &(chunk.skip..chunk.skip + blocks));
        chunk.state = State::Arrived { records: records.clone(), blocks, relay };
        match relay {
            Some(_) if !is_whole => (chunk.state, chunk.is_direct) = (State::Unasked, true),
            Some(_) => {}
            None => {
                delays.store.sample(now, now - at);
                if is_whole && start <= self.stored_to {
                    self.stored_to = (last + 1).clamp(self.stored_to, self.end);
                }
            }
        }
    }

    /// Until when the block at `position` is worth waiting for, if it is still to come. A job that
    /// would have to ask for its tokens first waits for as long as anything arrives.
    pub fn awaited_until(
        &mut self,
        now: Time,
        position: usize,
        has_tokens: bool,
        delays: &Delays,
    ) -> Option<Time> {
        let State::Asked { at, relay } = self.chunks[self.index_of(position)?].state else {
            return None;
        };
        let since = if has_tokens && relay.is_none() { at } else { self.heard.max(at) };
        let least = if relay.is_some() { HEAD_START[1] } else { self.head_start };
        let until = since + delays.store.patience(since, least);
        if until <= now {
            // One head start is all that a fetch gets, or a silent store would cost one a window.
            (self.head_start, self.is_silent) = (HEAD_START[0], true);
        }
        Some(until)
    }

    /// How many blocks from `position` on the lane may compute before it meets some that have arrived.
    pub fn unfetched_from(&self, position: usize) -> usize {
        let Some(index) = self.index_of(position) else { return usize::MAX };
        let chunk = &self.chunks[index];
        let taken = (chunk.waiting() | !chunk.lacking) >> (position % CHUNK_BLOCKS);
        if taken == 0 { usize::MAX } else { taken.trailing_zeros() as usize }
    }

    /// How many blocks from `position` on the job lacks, arrived or not, as far as the chunk's end.
    pub fn lacking_from(&self, position: usize) -> usize {
        let lacking = self.index_of(position).map_or(0, |index| self.chunks[index].lacking);
        (lacking >> (position % CHUNK_BLOCKS)).trailing_ones() as usize
    }

    /// Whether the store is known or expected to lack the block at `position`.
    pub fn lacks(&self, position: usize) -> bool {
        let Some(index) = self.index_of(position) else { return false };
        match self.chunks[index].state {
            State::Arrived { .. } | State::Spent => self.unfetched_from(position) > 0,
            State::Unasked | State::Asked { .. } => self.start_of(index) > self.stored_to,
        }
    }

    pub fn next_arrival(&self) -> Option<Arrival> {
        if let Some((start, records)) = self.anchors.iter().max_by_key(|(start, _)| start) {
            return Some(Arrival {
                start: *start,
                records: records.clone(),
                source: Source::Store,
            });
        }
        let order = |&(index, chunk): &(usize, &Chunk)| {
            let is_relayed = matches!(chunk.state, State::Arrived { relay: Some(_), .. });
            let is_tail = self.start_of(index) == self.stored_to && index >= 4;
            (!is_tail, !is_relayed)
        };
        let arrived = self.chunks.iter().enumerate().filter(|(_, chunk)| chunk.waiting() != 0);
        let (index, chunk) = arrived.min_by_key(order)?;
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
        self.anchors.retain(|(position, _)| !blocks.contains(position));
        for (start, chunk) in (self.base..blocks.end).step_by(CHUNK_BLOCKS).zip(&mut self.chunks) {
            chunk.lacking &= !bits(start, &blocks);
        }
    }

    /// A relay is not trusted for the rest, while a store's other chunks may lie on sound disks.
    pub fn reject(&mut self, at: usize, out: &mut Outbox) {
        if self.anchors.extract_if(.., |(position, _)| *position == at).count() > 0 {
            return;
        }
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
