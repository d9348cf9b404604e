//! The outbound link: relayed chunks and peers' fetches first, since requests wait for them, and
//! then spills.

use super::cache::Cache;
use super::feed::Feed;
use super::job::PrefillJob;
use super::outbox::{Caller, Outbox, Output};
use super::pace::Paced;
use super::relay::{Passing, Relay};
use super::spill::Spill;
use quillpath_core::wire::{FetchId, FromPeer, Paces};
use quillpath_core::{BLOCK_TOKENS, Time};

/// With more seconds of copying than this ahead of it, a peer is better off at the store.
const MAX_BACKLOG_S: f32 = 1.0;
const MAX_FEEDS: usize = 256;

#[derive(Default)]
pub struct Outbound {
    pub link: Paced<Output>,
    pub feeds: Vec<Feed>,
    pub relay: Relay,
}

impl Outbound {
    fn backlog_s(&self, paces: &Paces) -> f32 {
        (self.feeds.iter().map(Feed::ready_blocks).sum::<usize>() * BLOCK_TOKENS) as f32
            / paces.peer
    }

    /// The seconds that the feeds will take at most, counting blocks that are yet to be computed.
    pub fn promised_s(&self, paces: &Paces) -> f32 {
        paces.copy_s(self.feeds.iter().map(Feed::unsent_blocks).sum::<usize>() * BLOCK_TOKENS, 0)
    }

    pub fn is_idle(&self) -> bool {
        self.link.is_free() && self.feeds.is_empty()
    }

    pub fn open(&mut self, feed: Feed, paces: &Paces, out: &mut Outbox) {
        if self.feeds.len() < MAX_FEEDS && self.backlog_s(paces) <= MAX_BACKLOG_S {
            self.feeds.push(feed);
        } else {
            out.send(Output::FromPeer(feed.caller, FromPeer::End(feed.id)));
        }
    }

    pub fn allow(&mut self, caller: Caller, id: FetchId, to: u32) {
        let feeds = self.feeds.iter_mut().filter(|feed| (feed.caller, feed.id) == (caller, id));
        feeds.for_each(|feed| feed.allow(to));
    }

    /// Ends one of a caller's fetches, or all of them.
    pub fn close(&mut self, caller: Caller, id: Option<FetchId>, cache: &mut Cache) {
        self.relay.close(caller, id);
        let is_meant = |feed: &mut Feed| feed.caller == caller && id.is_none_or(|id| feed.id == id);
        for feed in self.feeds.extract_if(.., is_meant) {
            cache.release(feed.pin);
        }
    }

    /// Sends what the link's time allows, and returns when to call again.
    pub fn poll(
        &mut self,
        now: Time,
        (cache, spill): (&mut Cache, &mut Spill),
        jobs: &[PrefillJob],
        paces: &Paces,
        out: &mut Outbox,
    ) -> Option<Time> {
        self.feeds.iter_mut().for_each(|feed| feed.advance(cache));
        loop {
            out.messages.extend(self.link.finish(now));
            if !self.link.is_free() {
                break;
            }
            // Only with the link free, so that a fetch's end follows its last records.
            self.end_exhausted(now, cache, jobs, out);
            let ready = self.feeds.iter_mut().filter(|feed| feed.can_send());
            if let Some(Passing { message, blocks }) = self.relay.passing.pop_front() {
                self.link.begin(now, blocks * BLOCK_TOKENS, paces.peer, message);
            } else if let Some(feed) = ready.min_by_key(|feed| feed.ready_blocks()) {
                let (piece, blocks) = feed.take_piece(now, cache);
                let piece = Output::FromPeer(feed.caller, piece);
                self.link.begin(now, blocks * BLOCK_TOKENS, paces.peer, piece);
            } else if let Some((message, blocks)) = spill.next_write(now, out) {
                self.link.begin(now, blocks * BLOCK_TOKENS, paces.store, message);
            } else {
                break;
            }
        }
        self.feeds.iter_mut().for_each(|feed| feed.keep_alive(now, out));
        self.feeds.iter().map(|feed| feed.keepalive_at).chain(self.link.due()).min()
    }

    fn end_exhausted(
        &mut self,
        now: Time,
        cache: &mut Cache,
        jobs: &[PrefillJob],
        out: &mut Outbox,
    ) {
        let is_exhausted = |feed: &mut Feed| {
            let is_coming = |(position, key)| {
                let mut earlier = jobs.iter().take_while(|job| job.terms.rank < feed.rank);
                earlier.any(|job| job.key_at(position) == Some(key) && !job.is_stuck(now))
            };
            feed.is_stalled(now)
                || (feed.ready_blocks() == 0 && !feed.wanted().is_some_and(is_coming))
        };
        for feed in self.feeds.extract_if(.., is_exhausted) {
            out.send(Output::FromPeer(feed.caller, FromPeer::End(feed.id)));
            feed.finish(cache);
        }
    }
}
