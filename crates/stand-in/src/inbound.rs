//! The inbound link: which job or relay has it, and the replies that bring it work.

use super::feed::PIECE_BLOCKS;
use super::fetch::{Arrival, Fetch, Source};
use super::job::PrefillJob;
use super::kernel::Verified;
use super::outbox::Output;
use super::relay::{Asker, Passing};
use super::restore::{Haste, MARGIN_S};
use super::staging::Piece;
use super::{Kernel, Worker};
use quillpath_core::scheduler::Work;
use quillpath_core::wire::{FromPeer, FromStore, HomedRead, Member, Paces, RelayTerms};
use quillpath_core::{BLOCK_TOKENS, Time};

/// What the inbound link is carrying.
pub enum Transfer {
    /// For the job with this serial number.
    Own(u64, Piece),
    Relayed(Passing),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Next {
    Job(usize),
    /// The fetch that is being relayed.
    Relay,
    /// One that asks to be.
    Newcomer,
}

impl<K: Kernel> Worker<K> {
    pub fn handle_peer_reply(&mut self, now: Time, reply: FromPeer) {
        for fetch in self.jobs.iter_mut().filter_map(|job| job.fetch.as_mut()) {
            match (fetch, &reply) {
                (Fetch::Peer(fetch), FromPeer::Records { id, records, age }) if fetch.id == *id => {
                    fetch.sent(now, records.clone(), *age, &mut self.delays);
                }
                (Fetch::Peer(fetch), &FromPeer::Computing { id, from }) if fetch.id == id => {
                    fetch.computing_from = from as usize;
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

    /// The connection to a store failed, or routers list it no more.
    pub fn store_lost(&mut self, store: &Member) {
        for job in &mut self.jobs {
            if let Some(Fetch::Store(fetch)) = &mut job.fetch {
                fetch.store_lost(store, &mut self.out);
            }
        }
    }

    pub fn handle_store_reply(&mut self, now: Time, reply: FromStore) {
        let (id, chunk, records) = match reply {
            FromStore::Records { id, chunk, records } => (id, chunk, records),
            FromStore::Held { id, blocks } => return self.spill.held(id, &blocks),
        };
        self.outbound.relay.store_sent(id, chunk, &records);
        for job in &mut self.jobs {
            if let Some(Fetch::Store(fetch)) = &mut job.fetch {
                fetch.sent(now, (id, Source::Store), chunk, &records, &mut self.delays);
                if !records.is_empty() {
                    fetch.copy_found(id, chunk, &mut self.out);
                }
            }
        }
    }

    /// Relays for a peer only if that would have the link now. Declining later wastes a read.
    pub(super) fn handle_relay_request(
        &mut self,
        now: Time,
        (asker @ (caller, id), terms): (Asker, RelayTerms),
        reads: Vec<HomedRead>,
    ) {
        let rival = self.outbound.relay.current(now).filter(|&(other, _)| other != asker);
        let relays = rival.map(|(_, terms)| (Next::Relay, terms)).into_iter();
        let next = self.next_for_link(now, relays.chain([(Next::Newcomer, terms)]));
        let (relay, placement) = (&mut self.outbound.relay, &self.placement);
        let is_taken = next == Some(Next::Newcomer)
            && !placement.is_empty()
            && relay.read(now, (asker, terms), reads, placement, &mut self.out);
        if !is_taken {
            relay.close(caller, Some(id));
            self.out.send(Output::FromPeer(caller, FromPeer::End(id)));
        }
    }

    /// Gives the link to the next job or to the relay. Returns whether any needs it.
    pub(super) fn begin_copy(&mut self, now: Time) -> bool {
        let relay = self.outbound.relay.ready().map(|terms| (Next::Relay, terms));
        let Some(next) = self.next_for_link(now, relay.into_iter()) else { return false };
        if let Next::Job(index) = next {
            if relay.is_some() {
                self.outbound.relay.decline(&mut self.out);
            }
            self.begin_own_copy(now, index);
        } else if let Some(chunk) = self.outbound.relay.take(self.kernel.record_bytes()) {
            let tokens = chunk.blocks * BLOCK_TOKENS;
            self.out.counts.blocks_relayed += chunk.blocks as u64;
            self.inbound.begin(now, tokens, self.paces.store, Transfer::Relayed(chunk));
        }
        true
    }

    /// The link serves the shortest copy first. One that can still be in time counts as no longer
    /// than the target, a relay as just that long, and one that is late anyway as longer.
    fn next_for_link(
        &self,
        now: Time,
        mut relays: impl Iterator<Item = (Next, RelayTerms)> + Clone,
    ) -> Option<Next> {
        let own = |(index, job): (usize, &PrefillJob)| {
            let work = job.link_work(now, &self.paces);
            let seconds = match job.haste {
                Haste::Late => work.seconds.max(Paces::TARGET_S) + MARGIN_S,
                _ => work.seconds.min(Paces::TARGET_S),
            };
            (Next::Job(index), Work { seconds, ..work })
        };
        let jobs = self.jobs.iter().enumerate().filter(|(_, job)| job.next_arrival().is_some());
        let in_time = relays.clone().filter(|(_, terms)| !terms.is_late).map(|(next, terms)| {
            (next, Work::new(terms.tenant, terms.standing, Paces::TARGET_S, self.paces.compute))
        });
        let idle = || relays.next().map(|(next, _)| next);
        quillpath_core::scheduler::next(jobs.map(own).chain(in_time)).or_else(idle)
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
