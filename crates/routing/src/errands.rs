//! What a router sends to workers for the requests that it holds, which have no job to speak through.

use std::sync::Arc;

use super::Pool;
use crate::admission::{Beyond, median};
use quillpath_core::Time;
use quillpath_core::scheduler::Claim;
use quillpath_core::wire::Slot;
use quillpath_index::stream::Leases;

/// So many workers are pinged at once, since some may have frozen.
const PINGS: usize = 4;
/// The backlog and the pace of so many workers stand for those of all.
const WATCHED: usize = 96;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Errand {
    /// Ping the worker with the present time, and tell [`Pool::pong`] of the answer.
    Ping,
    Claim(Claim),
}

impl Pool {
    /// Call every [`Stalls::TICK`](super::Stalls::TICK).
    pub fn errands(&self, now: Time, leases: &Leases) -> Vec<(Slot, Errand)> {
        leases.sight(now);
        let claim = self.common.lock().claim.get(now);
        let mut errands = Vec::from_iter(claim.map(|(slot, claim)| (slot, Errand::Claim(claim))));
        let slots = Arc::clone(&self.common.lock().slots);
        self.door.observe_backlog(self.backlog(&slots));
        self.observe_pace(now, leases, &slots[..slots.len().min(WATCHED)], slots.len());
        if self.door.wants_news(now) {
            let fresh = slots.iter().filter(|&&slot| leases.is_fresh(slot, now));
            errands.extend(fresh.take(PINGS).map(|&slot| (slot, Errand::Ping)));
        }
        errands
    }

    fn backlog(&self, slots: &[Slot]) -> Beyond {
        let queued = |&slot| {
            self.endpoints
                .read(slot, |it| Some((it.load.compute.seconds(), it.load.compute.has_belated())))
        };
        let (each, belated): (Vec<_>, Vec<_>) =
            slots.iter().take(WATCHED).filter_map(queued).unzip();
        let work = each.iter().sum::<f32>() * slots.len().max(WATCHED) as f32 / WATCHED as f32;
        let has_belated = belated.contains(&true);
        Beyond { work, seconds: median(each), has_belated, workers: slots.len() }
    }
}
