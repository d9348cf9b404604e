//! A stream of records from one peer's fast memory.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::{Arrival, Delays, SILENCE, Source, Sources, keys_from};
use crate::outbox::{Outbox, Output};
use crate::pace::time_for;
use quillpath_core::wire::{FetchId, Member, Paces, Rank, ToPeer};
use quillpath_core::{BLOCK_TOKENS, CHUNK_BLOCKS, Span, Time};

/// A peer that works on a fetch says so at least this often.
pub const KEEPALIVE: Duration = Duration::from_millis(100);
/// A job does without peers once they have fallen this far behind their pace, all told. That leaves
/// one which has moved for a worker's silence the time to read the longest prompt from the store.
pub const MOST_LAG: Duration = Duration::from_secs(3);
/// A peer may send so many seconds of the link ahead of what the link has taken. It bounds what
/// an abandoned fetch leaves in the network.
const WINDOW_S: f32 = 0.1;

pub struct PeerFetch {
    pub id: FetchId,
    pub peer: Member,
    asked: Time,
    /// The first position that the job lacks, and the records from there on.
    position: usize,
    arrived: VecDeque<Bytes>,
    /// The position of the records to come, until the peer ends or is given up.
    next: Option<usize>,
    /// The peer may send the blocks before this position, and the prompt ends at the other.
    allowed_to: usize,
    end: usize,
    heard: Time,
    /// The peer sends the blocks from this position on as they are computed.
    pub computing_from: usize,
    /// The time that the job has waited for records, less that which they should have taken, and
    /// when its present wait began.
    lag: Duration,
    awaited_since: Option<Time>,
    paces: Paces,
    record_bytes: usize,
}

fn window(sources: &Sources<'_>) -> usize {
    ((WINDOW_S * sources.paces.peer) as usize / BLOCK_TOKENS).max(4 * CHUNK_BLOCKS)
}

impl PeerFetch {
    pub fn new(
        now: Time,
        (peer, rank): (Member, Rank),
        (span, from): (&Span, usize),
        sources: &Sources<'_>,
        out: &mut Outbox,
    ) -> Self {
        let (id, chunk, allowed_to) = (out.fetch_id(), from / CHUNK_BLOCKS, from + window(sources));
        let asked = Span { chunk: chunk as u32, keys: keys_from(span, chunk).to_vec() };
        let blocks = from as u32..allowed_to as u32;
        out.send(Output::ToPeer(peer.clone(), ToPeer::Fetch { id, span: asked, blocks, rank }));
        Self {
            id,
            peer,
            asked: now,
            position: from,
            arrived: VecDeque::new(),
            next: Some(from),
            allowed_to,
            end: span.end(),
            heard: now,
            computing_from: usize::MAX,
            lag: Duration::ZERO,
            awaited_since: None,
            paces: sources.paces,
            record_bytes: sources.record_bytes,
        }
    }

    pub fn sent(&mut self, now: Time, records: Bytes, age: Duration, delays: &mut Delays) {
        let Some(next) = &mut self.next else { return };
        delays.peer.sample(now, (now - self.asked).saturating_sub(age));
        self.heard = now;
        let blocks = (records.len() / self.record_bytes).min(self.end - *next);
        let passed = self.position.saturating_sub(*next).min(blocks);
        *next += blocks;
        let computed = next.saturating_sub(self.computing_from).min(blocks);
        let due = time_for(computed * BLOCK_TOKENS, self.paces.compute)
            + time_for((blocks - computed) * BLOCK_TOKENS, self.paces.peer);
        let waited = self.awaited_since.take().map_or(Duration::ZERO, |since| now - since);
        self.lag = (self.lag + waited).saturating_sub(due);
        if passed < blocks {
            self.arrived
                .push_back(records.slice(passed * self.record_bytes..blocks * self.record_bytes));
        }
    }

    pub fn ended(&mut self) {
        self.next = None;
    }

    /// Lets the peer send more, once half of the window is free.
    pub fn ask(&mut self, sources: &Sources<'_>, out: &mut Outbox) {
        let window = window(sources);
        if self.next.is_some() && self.allowed_to < self.end.min(self.position + window / 2) {
            self.allowed_to = self.position + window;
            let more = ToPeer::More { id: self.id, to: self.allowed_to as u32 };
            out.send(Output::ToPeer(self.peer.clone(), more));
        }
    }

    /// Until when more records are worth waiting for, if the peer has not ended.
    pub fn awaited_until(&mut self, now: Time, delays: &Delays) -> Option<Time> {
        let silent_at = self.heard + delays.peer.patience(self.heard, SILENCE);
        let late_at = *self.awaited_since.get_or_insert(now) + MOST_LAG.saturating_sub(self.lag);
        self.next.map(|_| silent_at.min(late_at))
    }

    pub fn lag(&self, now: Time) -> Duration {
        self.lag + self.awaited_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn set_lag(&mut self, lag: Duration) {
        (self.lag, self.awaited_since) = (lag, None);
    }

    /// The position after the last record, once the peer has ended.
    pub fn last(&self) -> Option<usize> {
        let blocks = self.arrived.iter().map(Bytes::len).sum::<usize>() / self.record_bytes;
        self.next.is_none().then_some(self.position + blocks)
    }

    pub fn next_arrival(&self) -> Option<Arrival> {
        let records = self.arrived.front()?.clone();
        Some(Arrival { start: self.position, records, source: Source::Peer })
    }

    pub fn got(&mut self, blocks: Range<usize>) {
        if !blocks.contains(&self.position) {
            return;
        }
        let mut passed = (blocks.end - self.position) * self.record_bytes;
        self.position = blocks.end;
        while let Some(first) = self.arrived.pop_front_if(|first| first.len() <= passed) {
            passed -= first.len();
        }
        if let Some(first) = self.arrived.front_mut() {
            *first = first.slice(passed..);
        }
    }

    /// A peer that has sent one bad record is not trusted for the rest.
    pub fn reject(&mut self, out: &mut Outbox) {
        self.arrived.clear();
        self.cancel(out);
    }

    pub fn cancel(&mut self, out: &mut Outbox) {
        if self.next.take().is_some() {
            out.send(Output::ToPeer(self.peer.clone(), ToPeer::Cancel(self.id)));
        }
    }
}
