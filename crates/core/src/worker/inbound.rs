//! The inbound link: which job or relay has it, and the replies that bring it work.

use super::feed::PIECE_BLOCKS;
use super::fetch::{Arrival, Fetch, Haste, Source};
use super::job::PrefillJob;
use super::kernel::Verified;
use super::relay::Passing;
use super::staging::Piece;
use super::{Kernel, Worker};
use crate::scheduler::Work;
use crate::wire::{FetchId, FromPeer, FromStore, Member};
use crate::{BLOCK_TOKENS, Time};

/// The link serves the shortest copy first. One that can still be in time counts as no longer than
/// this, a relay as just that long, and one that is late anyway as that much longer than it is.
const IN_TIME_S: f32 = 0.5;
const RELAY_S: f32 = 0.55;
const LATE_S: f32 = 0.6;
/// Relays wait for a copy that is shorter than this, and are declined for a longer one.
const BRIEF_S: f32 = 0.04;

/// What the inbound link is carrying.
pub enum Transfer {
    /// For the job with this serial number.
    Own(u64, Piece),
    Relayed(Passing),
}

#[derive(Clone, Copy)]
enum Next {
    Job(usize),
    Relay(FetchId),
}

impl<K: Kernel> Worker<K> {
    pub fn handle_peer_reply(&mut self, now: Time, reply: FromPeer) {
        for fetch in self.jobs.iter_mut().filter_map(|job| job.fetch.as_mut()) {
            match (fetch, &reply) {
                (Fetch::Peer(fetch), FromPeer::Records { id, records, age }) if fetch.id == *id => {
                    fetch.sent(now, records.clone(), *age, &mut self.delays);
                }
                (Fetch::Peer(fetch), &FromPeer::End(id)) if fetch.id == id => fetch.ended(),
                (Fetch::Store(fetch), &FromPeer::End(id)) => fetch.relay_ended(id),
                (Fetch::Store(fetch), FromPeer::Relayed { id, chunk, records }) => {
                    fetch.sent(now, (*id, Source::Peer), *chunk, records, &mut self.delays);
                }
                _ => {}
            }
        }
    }

    /// The connection to a peer failed, so there is no point in waiting for it.
    pub fn peer_lost(&mut self, peer: &Member) {
        for fetch in self.jobs.iter_mut().filter_map(|job| job.fetch.as_mut()) {
            match fetch {
                Fetch::Peer(fetch) if fetch.peer == *peer => fetch.ended(),
                Fetch::Peer(_) => {}
                Fetch::Store(fetch) => fetch.peer_lost(peer),
            }
        }
    }

    pub fn handle_store_reply(&mut self, now: Time, reply: FromStore) {
        let (id, chunk, records) = match reply {
            FromStore::Records { id, chunk, records } => (id, chunk, records),
            FromStore::Held { id, blocks } => return self.spill.held(id, &blocks),
        };
        self.outbound.relays.store_sent(id, chunk, &records);
        for job in &mut self.jobs {
            if let Some(Fetch::Store(fetch)) = &mut job.fetch {
                fetch.sent(now, (id, Source::Store), chunk, &records, &mut self.delays);
            }
        }
    }

    /// Gives the link to the next job or relay. Returns whether any needs it.
    pub(super) fn begin_copy(&mut self, now: Time) -> bool {
        let Some(next) = self.next_for_link(now) else { return false };
        let relays = &mut self.outbound.relays;
        match next {
            Next::Job(index) => {
                if self.jobs[index].link_work(now, &self.paces).seconds > BRIEF_S {
                    relays.decline_all_but(None, &mut self.out);
                }
                self.begin_own_copy(now, index);
            }
            Next::Relay(id) => {
                relays.decline_all_but(Some(id), &mut self.out);
                let chunk = relays.take(id, self.kernel.record_bytes()).expect("it is ready");
                let tokens = chunk.blocks * BLOCK_TOKENS;
                self.out.counts.blocks_relayed += chunk.blocks as u64;
                self.inbound.begin(now, tokens, self.paces.store, Transfer::Relayed(chunk));
            }
        }
        true
    }

    pub(super) fn pressing_s(&self, now: Time) -> f32 {
        let jobs = self.jobs.iter().filter(|job| job.haste != Haste::Late);
        let own = jobs.map(|job| job.link_work(now, &self.paces).seconds.min(IN_TIME_S));
        own.sum::<f32>() + if self.outbound.relays.is_pressing() { IN_TIME_S / 2.0 } else { 0.0 }
    }

    fn next_for_link(&self, now: Time) -> Option<Next> {
        let own = |(index, job): (usize, &PrefillJob)| {
            let work = job.link_work(now, &self.paces);
            let seconds = match job.haste {
                Haste::Late => work.seconds + LATE_S,
                _ => work.seconds.min(IN_TIME_S),
            };
            (Next::Job(index), Work { seconds, ..work })
        };
        let jobs = self.jobs.iter().enumerate().filter(|(_, job)| job.next_arrival().is_some());
        let relays =
            |is_late| self.outbound.relays.ready().filter(move |it| it.terms.is_late == is_late);
        let in_time = relays(false).map(|relay| {
            let work =
                Work::new(relay.terms.tenant, relay.terms.share, RELAY_S, self.paces.compute);
            (Next::Relay(relay.read_id), work)
        });
        let idle = || relays(true).next().map(|relay| Next::Relay(relay.read_id));
        self.inbound_queue.next(now, jobs.map(own).chain(in_time)).or_else(idle)
    }

    fn begin_own_copy(&mut self, now: Time, index: usize) {
        let job = &mut self.jobs[index];
        let Arrival { start, records, source } = job.next_arrival().expect("it needs the link");
        let count = (records.len() / self.kernel.record_bytes()).min(PIECE_BLOCKS);
        let held = || self.cache.before(&job.pin).next().and_then(|run| run.keys.last().copied());
        let parent = if start == job.position() { held() } else { job.key_at(start - 1) };
        let keys = &job.keys_from(start)[..count];
        let blocks =
            Verified::check(&self.kernel, start, parent.unwrap_or(job.root), keys, &records);
        if let Some(fetch) = job.fetch.as_mut().filter(|_| blocks.range().len() < count) {
            fetch.reject(start, &mut self.out);
            job.store_is_damaged |= source == Source::Store;
            self.out.counts.checks_failed += 1;
        }
        let transfer =
            Transfer::Own(job.serial, Piece { blocks, source: Some(source), is_new: false });
        self.inbound.begin(now, count * BLOCK_TOKENS, source.pace(&self.paces), transfer);
    }
}
