//! What a job would meet on one worker. Routers choose by it, and the worker has the last word.

use super::backlog::Outlook;
use super::{Standing, Work};
use crate::wire::{Load, TokenSources};
use crate::{BLOCK_TOKENS, TenantTag};

/// A job, and where one worker would get its prompt.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub tenant: TenantTag,
    pub standing: Standing,
    pub tokens: TokenSources,
}

impl Demand {
    /// The blocks that it would add to the worker's memory.
    pub fn blocks(&self) -> u64 {
        u64::from(self.tokens.peer + self.tokens.store + self.tokens.computed) / BLOCK_TOKENS as u64
    }
}

/// Times are in seconds.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    pub copy: Work,
    pub compute: Work,
    pub link: Outlook,
    pub lane: Outlook,
    /// The worker's fixed time to a first token.
    pub latency: f32,
    pub seat_wait: f32,
    /// There is memory, a seat and a place in the queue for it.
    pub has_room: bool,
}

impl Estimate {
    /// The time that the job would spend in the worker's queues. The wait for a seat is a guess,
    /// so it steers a quiet tenant's job and does not hold it back.
    pub fn wait(&self) -> f32 {
        let seat_wait = if self.compute.standing.keeps_seats() { self.seat_wait } else { 0.0 };
        self.latency + seat_wait + self.link.wait + self.lane.wait
    }

    /// The time in which it would be served, which its tenant is charged for.
    pub fn service(&self) -> f32 {
        self.copy.seconds + self.compute.seconds
    }

    pub fn first_token(&self) -> f32 {
        self.wait() + self.service()
    }

    /// Whether a worker takes the job. It is the same rule for a router that predicts it.
    pub fn is_within(&self, max_wait_s: f32) -> bool {
        self.has_room && self.wait() <= max_wait_s
    }
}

impl Load {
    /// Only the worker knows which of the blocks that it holds are pinned. This assumes that all are.
    pub fn estimate(&self, demand: &Demand) -> Estimate {
        self.estimate_pinning(demand, 0)
    }

    /// For a job that would be the first to pin so many of the blocks that the worker holds.
    pub fn estimate_pinning(&self, demand: &Demand, held: u64) -> Estimate {
        let Demand { tenant, standing, tokens } = *demand;
        let work = |seconds| Work::new(tenant, standing, seconds, self.paces.compute);
        let copy = work(self.paces.copy_s(tokens.peer as usize, tokens.store as usize));
        let compute = work(tokens.computed as f32 / self.paces.compute);
        let link =
            if copy.seconds > 0.0 { self.inbound.outlook(&copy) } else { Outlook::default() };
        let lane = self.compute.outlook(&compute);
        let Standing { priority, is_heavy, .. } = standing;
        let keeps_seats = standing.keeps_seats();
        let has_room = self.has_memory(demand, held)
            && self.queue.has_room(priority, is_heavy, 1)
            && self.seats.has_room(priority, keeps_seats, 1);
        let (latency, seat_wait) = (self.latency, self.seat_wait[usize::from(keeps_seats)]);
        Estimate { copy, compute, link, lane, latency, seat_wait, has_room }
    }

    /// Whether there is memory for a job that also pins so many of the blocks that are held.
    pub fn has_memory(&self, demand: &Demand, held: u64) -> bool {
        let Standing { priority, is_heavy, .. } = demand.standing;
        self.memory.has_memory(priority, is_heavy, demand.blocks() + held)
    }

    /// Counts a job that the worker has not reported yet.
    pub fn add(&mut self, demand: &Demand) {
        let Estimate { copy, compute, .. } = self.estimate(demand);
        self.inbound.add(&copy);
        self.compute.add(&compute);
        self.memory.used = self.memory.used.saturating_add(demand.blocks());
        self.memory.largest = self.memory.largest.max(demand.blocks());
        self.seats.used = self.seats.used.saturating_add(1);
        self.queue.used = self.queue.used.saturating_add(1);
    }
}
