//! Serving one peer's fetch.

use bytes::Bytes;

use super::cache::{Cache, Pin};
use super::fetch::KEEPALIVE;
use super::outbox::{Caller, Outbox, Output};
use crate::wire::{FetchId, FromPeer, Rank};
use crate::{BlockKey, Span, Time};

/// The most blocks in one message. It holds a link for 7 ms, so nothing waits long behind it.
pub const PIECE_BLOCKS: usize = 64;

pub struct Feed {
    pub caller: Caller,
    pub id: FetchId,
    pub rank: Rank,
    pub pin: Pin,
    span: Span,
    from: usize,
    /// The position of the first block that has not been given to the link.
    sent_to: usize,
    pub keepalive_at: Time,
}

impl Feed {
    pub fn new(now: Time, caller: Caller, id: FetchId, span: Span, from: u32, rank: Rank) -> Self {
        let (pin, sent_to) = (Pin::before(span.start()), span.start().max(from as usize));
        Self { caller, id, rank, pin, span, from: sent_to, sent_to, keepalive_at: now + KEEPALIVE }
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

    pub fn unsent_blocks(&self) -> usize {
        self.span.end().saturating_sub(self.sent_to)
    }

    pub fn ready_blocks(&self) -> usize {
        self.pin.position().saturating_sub(self.sent_to)
    }

    /// The next records and their number. The peer checks them, so they go as they are.
    pub fn take_piece(&mut self, cache: &Cache) -> (FromPeer, usize) {
        let blocks = self.ready_blocks().min(PIECE_BLOCKS);
        let records = cache.copy(&self.pin, self.sent_to..self.sent_to + blocks);
        self.sent_to += blocks;
        (FromPeer::Records { id: self.id, records }, blocks)
    }

    /// Ends a feed that has sent all that it can. Its blocks now have another home.
    pub fn finish(self, cache: &mut Cache) {
        cache.note_copy(&self.pin, self.from);
        cache.release(self.pin);
    }

    pub fn keep_alive(&mut self, now: Time, out: &mut Outbox) {
        if self.keepalive_at <= now {
            self.keepalive_at = now + KEEPALIVE;
            let nothing = FromPeer::Records { id: self.id, records: Bytes::new() };
            out.send(Output::FromPeer(self.caller, nothing));
        }
    }
}
