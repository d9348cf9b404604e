//! A stand-in's jobs in the scheduler's terms.

use super::job::PrefillJob;
use super::{Kernel, Worker};
use quillpath_core::scheduler::{Backlog, Claim, Demand, Occupancy, SHORT_TOKENS, Standing, Work};
use quillpath_core::wire::{Effort, Load, Paces, Shortage, TokenSources};
use quillpath_core::{BLOCK_TOKENS, ShortHash, Time};

/// The most jobs that may wait for their first token, and the most answers in progress.
const MAX_JOBS: usize = 1024;
const MAX_ANSWERS: usize = 65_536;
/// Reading prompts at so many times the pace of computing takes about a sixth of a core.
const MODEST_READING: f32 = 400.0;
/// Any machine loses a little of its pace.
const SHORT_OF_CPU: f32 = 0.99;

impl PrefillJob {
    /// What it still needs, by the source that is expected to give it.
    pub(super) fn demand(&self) -> Demand {
        let (peer, store) = self.blocks_to_copy();
        let [peer, store] = [peer, store].map(|blocks| (blocks * BLOCK_TOKENS) as u32);
        let tokens =
            TokenSources { fast: 0, peer, store, computed: self.tokens_to_compute() as u32 };
        Demand { tenant: self.owner.tag, standing: self.terms.standing, tokens }
    }

    /// The first block that it has to compute, unless that is announced as work in flight.
    fn next_computed(&self) -> Option<ShortHash> {
        let (peer, store) = self.blocks_to_copy();
        let is_short = (1..SHORT_TOKENS as usize).contains(&self.tokens_to_compute());
        Some(self.key_at(self.position() + peer + store).filter(|_| is_short)?.short_hash())
    }

    fn work(&self, now: Time, seconds: f32, paces: &Paces) -> Work {
        let standing = Standing { priority: self.priority, ..self.terms.standing };
        let work = Work::new(self.owner.tag, standing, seconds, paces.compute);
        Work { waited: self.waited(now, paces), ..work }
    }

    pub(super) fn lane_work(&self, now: Time, paces: &Paces) -> Work {
        self.work(now, self.tokens_to_compute() as f32 / paces.compute, paces)
    }

    pub(super) fn link_work(&self, now: Time, paces: &Paces) -> Work {
        let (peer, store) = self.blocks_to_copy();
        self.work(now, paces.copy_s(peer * BLOCK_TOKENS, store * BLOCK_TOKENS), paces)
    }
}

impl<K: Kernel> Worker<K> {
    /// What the worker achieves on this machine.
    pub(super) fn measured_paces(&self, now: Time) -> Paces {
        let efficiency = self.efficiency.share(now).min(self.decoder.efficiency.share(now));
        self.delays.slow(now, Paces { compute: self.paces.compute * efficiency, ..self.paces })
    }

    /// Work takes longer than its pace says if the worker is short of CPU.
    fn effort(&self, now: Time) -> Effort {
        Effort::new(
            self.lane.busy.share(now) / self.efficiency.share(now),
            self.inbound.busy.share(now).max(self.outbound.link.busy.share(now)),
            1.0 - self.decoder.efficiency.share(now),
        )
    }

    pub(super) fn memory(&self) -> Occupancy {
        let jobs = || self.jobs.iter();
        let coming = jobs().map(|job| job.end().saturating_sub(job.position().max(job.shared_to)));
        let (pinned, limit) = (self.cache.pinned() + coming.sum::<usize>(), self.cache.capacity());
        let prompts =
            jobs().map(PrefillJob::end).chain(self.decoder.pinned_for().map(|(blocks, _)| blocks));
        let largest = if pinned >= limit { prompts.max().unwrap_or(0) } else { 0 };
        Occupancy { largest: largest as u64, ..Occupancy::new(pinned, limit) }
    }

    /// Whether a claim might fit beside the answers that would outlast a drain. Prompts may share
    /// blocks, so this counts the least that those answers can have pinned.
    fn may_drain_for(&self, claim: &Claim) -> bool {
        let (mut longest, mut freed) = (0, self.jobs.iter().map(PrefillJob::end).sum::<usize>());
        for (blocks, left) in self.decoder.pinned_for() {
            match left > Claim::DRAIN {
                true => longest = longest.max(blocks),
                false => freed += blocks,
            }
        }
        let lasting = self.cache.pinned().saturating_sub(freed).max(longest);
        Occupancy::new(lasting, self.cache.capacity()).has_room(claim.priority, false, claim.blocks)
    }

    pub fn load(&self, now: Time) -> Load {
        let paces = self.measured_paces(now);
        let jobs = || self.jobs.iter();
        // A frozen router's jobs would keep other routers' away for as long as it sleeps.
        let ready = || jobs().filter(|job| !job.is_stuck(now));
        let share = paces.compute / self.paces.compute;
        let token_s = self.decode_pace.map_or(0.0, f32::recip);
        let slip = self.decoder.efficiency.slip(now);
        Load {
            engine: None,
            paces,
            shortage: (share < SHORT_OF_CPU).then_some(Shortage {
                share,
                token_s,
                slip,
                crowded: 0.0,
            }),
            compute: Backlog::new(
                ready().map(|job| job.lane_work(now, &paces)),
                self.short_work.share(now),
            ),
            inbound: Backlog::new(ready().map(|job| job.link_work(now, &paces)), 0.0),
            outbound: self.outbound.promised_s(&self.paces),
            memory: self.memory(),
            claim: self
                .claim
                .get(now)
                .map(|it| Claim { is_firm: it.is_firm && self.may_drain_for(&it), ..it }),
            seats: Occupancy::new(self.jobs(), MAX_ANSWERS),
            queue: Occupancy::new(self.jobs.len(), MAX_JOBS),
            latency: 0.0,
            seat_wait: [0.0; 2],
            crowding: 0.0,
            reading: (self.reading.share(now) / MODEST_READING - 1.0).max(0.0),
            fetch_delay: self.delays.peer.get(now).as_secs_f32(),
            in_flight: jobs().filter_map(PrefillJob::in_flight).collect(),
            next_blocks: jobs().filter_map(PrefillJob::next_computed).collect(),
            draining: self.is_draining,
            down: false,
            stalled: false,
            offer: None,
            engine_use: None,
            effort: self.effort(now),
        }
    }
}
