//! What a job would meet on one worker. Routers choose by it, and the worker has the last word.

use super::backlog::Outlook;
use super::{Share, Work};
use crate::wire::{Load, TokenSources};
use crate::{BLOCK_TOKENS, TenantTag};

/// A job, and where one worker would get its prompt.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub tenant: TenantTag,
    pub share: Share,
    pub tokens: TokenSources,
}

impl Demand {
    /// The blocks that it would add to the worker's memory.
    fn blocks(&self) -> u32 {
        (self.tokens.peer + self.tokens.store + self.tokens.computed) / BLOCK_TOKENS as u32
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
    /// There is memory, a seat and a place in the queue for it.
    pub has_room: bool,
    /// Its tenant is using more than its share of something here.
    pub is_over_share: bool,
}

impl Estimate {
    /// The time to the first token, less the job's own compute.
    pub fn wait(&self) -> f32 {
        self.latency + self.link.wait + self.copy.seconds + self.lane.wait
    }

    pub fn first_token(&self) -> f32 {
        self.wait() + self.compute.seconds
    }
}

impl Load {
    pub fn estimate(&self, demand: &Demand) -> Estimate {
        let Demand { tenant, share, tokens } = *demand;
        let work = |seconds| Work::new(tenant, share, seconds, self.paces.compute);
        let copy = work(self.paces.copy_s(tokens.peer as usize, tokens.store as usize));
        let compute = work(tokens.computed as f32 / self.paces.compute);
        let link =
            if copy.seconds > 0.0 { self.inbound.outlook(&copy) } else { Outlook::default() };
        let lane = self.compute.outlook(&compute);
        let held = [(&self.memory, demand.blocks()), (&self.seats, 1), (&self.queue, 1)];
        Estimate {
            copy,
            compute,
            link,
            lane,
            latency: self.latency,
            has_room: !lane.is_full
                && held.iter().all(|(it, amount)| it.has_room(tenant, share.priority, *amount)),
            is_over_share: link.is_heavy
                || lane.is_heavy
                || held.iter().any(|it| it.0.bars(tenant)),
        }
    }

    /// Counts a job that the worker has not reported yet.
    pub fn add(&mut self, demand: &Demand) {
        let Estimate { copy, compute, .. } = self.estimate(demand);
        self.inbound.add(&copy);
        self.compute.add(&compute);
        self.memory.used = self.memory.used.saturating_add(demand.blocks());
        self.seats.used = self.seats.used.saturating_add(1);
        self.queue.used = self.queue.used.saturating_add(1);
    }
}
