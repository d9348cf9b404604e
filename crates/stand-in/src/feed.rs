//! Serving one peer's fetch.

use std::time::Duration;

use bytes::Bytes;

use super::cache::{Cache, Pin};
use super::fetch::KEEPALIVE;
use super::job::PrefillJob;
use super::outbox::{Caller, Outbox, Output};
use quillpath_core::wire::{FetchId, FromPeer, Rank};
use quillpath_core::{BlockKey, Span, Time};

/// The most blocks in one message. It holds a link for 7 ms, so nothing waits long behind it.
pub const PIECE_BLOCKS: usize = 64;
/// A peer that asks for no more for this long is given up.
const PEER_STALL: Duration = Duration::from_secs(4);

pub struct Feed {
    pub caller: Caller,
    pub id: FetchId,
    pub rank: Rank,
    pub pin: Pin,
    span: Span,
    from: usize,
    /// The position of the first block that has not been given to the link.
    sent_to: usize,
    /// The peer takes the blocks before this position, and is given up if it has not asked for more
    /// some time after it has them.
    allowed_to: usize,
    stalled_at: Time,
    opened: Time,
    pub keepalive_at: Time,
    /// The peer has been told that it waits for compute.
    is_computing: bool,
}

impl Feed {
    pub fn new(
        now: Time,
        caller: Caller,
        id: FetchId,
        span: Span,
        blocks: std::ops::Range<u32>,
        rank: Rank,
    ) -> Self {
        let (pin, sent_to) = (Pin::before(span.start()), span.start().max(blocks.start as usize));
        let (allowed_to, stalled_at, keepalive_at) =
            (blocks.end as usize, now + PEER_STALL, now + KEEPALIVE);
        Self {
            caller,
            id,
            rank,
            pin,
            span,
            from: sent_to,
            sent_to,
            allowed_to,
            stalled_at,
            opened: now,
            keepalive_at,
            is_computing: false,
        }
    }

    pub fn allow(&mut self, to: u32) {
        self.allowed_to = to as usize;
    }

    pub fn can_send(&self) -> bool {
        self.ready_blocks() > 0 && self.sent_to < self.allowed_to
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        self.allowed_to <= self.sent_to && self.stalled_at <= now
    }

    pub fn advance(&mut self, cache: &mut Cache) {
        if let Some(offset) = self.pin.position().checked_sub(self.span.start()) {
            cache.advance(&mut self.pin, &self.span.keys[offset..]);
        }
    }

    /// The first block that the peer wants and this worker lacks.
    pub fn wanted(&self) -> Option<(usize, BlockKey)> {
        let position = self.pin.position().max(self.sent_to);
        Some((position, *self.span.keys.get(position - self.span.start())?))
    }

    /// The blocks from position `from` to the pin of `job` were computed just now.
    pub fn note_computed(&mut self, job: &PrefillJob, from: usize, out: &mut Outbox) {
        let from = from.max(self.sent_to);
        let key = self.span.keys.get(from - self.span.start());
        let is_wanted =
            from < job.position() && key.is_some_and(|&it| job.key_at(from) == Some(it));
        if is_wanted && !std::mem::replace(&mut self.is_computing, true) {
            let computing = FromPeer::Computing { id: self.id, from: from as u32 };
            out.send(Output::FromPeer(self.caller, computing));
        }
    }

    pub fn unsent_blocks(&self) -> usize {
        self.span.end().saturating_sub(self.sent_to)
    }

    pub fn ready_blocks(&self) -> usize {
        self.pin.position().saturating_sub(self.sent_to)
    }

    /// The next records and their number. The peer checks them, so they go as they are.
    pub fn take_piece(&mut self, now: Time, cache: &Cache) -> (FromPeer, usize) {
        self.stalled_at = now + PEER_STALL;
        let blocks = self.ready_blocks().min(PIECE_BLOCKS);
        let records = cache.copy(&self.pin, self.sent_to..self.sent_to + blocks);
        self.sent_to += blocks;
        (FromPeer::Records { id: self.id, records, age: now - self.opened }, blocks)
    }

    /// Ends a feed that has sent all that it can. Its blocks now have another home.
    pub fn finish(self, cache: &mut Cache) {
        cache.note_copy(&self.pin, self.from);
        cache.release(self.pin);
    }

    pub fn keep_alive(&mut self, now: Time, out: &mut Outbox) {
        if self.keepalive_at <= now {
            self.keepalive_at = now + KEEPALIVE;
            let nothing =
                FromPeer::Records { id: self.id, records: Bytes::new(), age: now - self.opened };
            out.send(Output::FromPeer(self.caller, nothing));
        }
    }
}
