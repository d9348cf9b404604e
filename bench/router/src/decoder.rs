//! Sends an answer's later tokens at the times that a real worker would.

use std::sync::OnceLock;

use quillpath_core::Time;
use quillpath_core::model::OutputToken;
use quillpath_core::wire::{Job, JobId, Update};
use quillpath_node::clock;
use quillpath_node::uplink::RouterLink;
use quillpath_stand_in::Timing;

use crate::Fleet;

pub struct Decoder {
    fleet: Fleet,
    epoch: OnceLock<Time>,
}

impl Decoder {
    pub fn new(fleet: Fleet) -> Self {
        Self { fleet, epoch: OnceLock::new() }
    }

    pub fn carry_on(&self, router: &RouterLink, id: JobId, job: &Job, token: OutputToken) {
        let mut now = clock::now();
        let mut timing = Timing::new(now, Some(self.fleet.tokens_per_s as f32), job.batch);
        let mut unsent = job.output.len() - timing.take_due(now, 1);
        if unsent == 0 {
            return;
        }
        let (router, epoch) = (router.clone(), *self.epoch.get_or_init(|| now));
        tokio::spawn(async move {
            while unsent > 0 {
                tokio::time::sleep(timing.next_tick(now, unsent as u32, epoch) - now).await;
                now = clock::now();
                let tokens = vec![token; timing.take_due(now, unsent)];
                unsent -= tokens.len();
                router.send(id, Update::Tokens(tokens));
            }
        });
    }
}
