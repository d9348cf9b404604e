//! Loading, saving and lending an engine's blocks. All of these block, up to a deadline.

use std::ops::Range;
use std::time::{Duration, Instant};

use quillpath_core::BLOCK_TOKENS;
use quillpath_core::chain::Chain;
use quillpath_core::wire::Plan;

use super::Mover;
use super::plugin::Plugin;
use super::protocol::EngineHash;
use super::staging::Slot;
use crate::transfer::{Ask, Holder, Loan, Source, halfway_to};

/// A store says what it holds from memory, so one that takes longer than this is frozen.
const LOOKUP_TIME: Duration = Duration::from_millis(500);
/// For each batch of a save. An export waits for the engine's step, which may be a long prefill.
const SAVE_TIME: Duration = Duration::from_secs(10);
/// The plug-in keeps its engine stepping for this long after it has asked for a save.
const HOLD: Duration = Duration::from_secs(1);
/// The engine computes nothing while it copies, so a save takes no more than this from one step.
const BATCH_BYTES: usize = 256 << 20;
const LEND_TIME: Duration = Duration::from_secs(2);

impl Mover {
    /// As many leading blocks of `wanted` as arrive and pass their check in time, and how many of
    /// those came from a peer.
    pub(super) fn load(
        &self,
        plugin: &Plugin,
        (chain, wanted): (&Chain, Range<usize>),
        plan: &Plan,
        deadline: Instant,
    ) -> (Vec<Slot>, usize) {
        let wanted = wanted.start..wanted.end.min(wanted.start + plugin.staging.longest_load());
        let read = |holder, from, count, deadline| {
            let mut slots = plugin.staging.take_for_load(count, halfway_to(deadline));
            let mut into: Vec<_> = slots.iter_mut().map(Slot::bytes_mut).collect();
            let verified = self.transfer.read(holder, chain, from, &mut into, deadline);
            self.metrics.damaged.inc_by(verified.met_damage().into());
            slots.truncate(verified.blocks());
            slots
        };
        let mut slots = plan.peer.as_ref().map_or_else(Vec::new, |peer| {
            read(Holder::Peer(peer), wanted.start, wanted.len(), halfway_to(deadline))
        });
        let (copied, from) = (slots.len(), wanted.start + slots.len());
        if from < wanted.end {
            let credited = plan.store_to as usize * BLOCK_TOKENS / chain.layout.block_tokens();
            let soon = halfway_to(deadline).min(Instant::now() + LOOKUP_TIME);
            let held = self.transfer.held(chain, from, credited, soon).min(wanted.end - from);
            if held > 0 {
                slots.extend(read(Holder::Stores, from, held, deadline));
            }
        }
        (slots, copied)
    }

    /// Gives the stores the blocks that they lack, for as long as the engine still has them.
    pub(super) fn save(&self, plugin: &Plugin, chain: &Chain, hashes: &[EngineHash]) {
        let mut from = 0;
        while from < chain.keys.len() && self.has_stores() {
            from += self.transfer.kept(chain, from, Instant::now() + LOOKUP_TIME);
            // A store that freezes keeps a batch's slots for long, so some are left for loads.
            let batch = (plugin.staging.slots - plugin.staging.in_use()) / 3;
            let batch = batch.min(BATCH_BYTES / chain.layout.block_bytes()).max(1);
            let (now, hashes) = (Instant::now(), &hashes[from..hashes.len().min(from + batch)]);
            let slots = plugin.export(hashes, now + HOLD, now + SAVE_TIME);
            let blocks: Vec<_> = slots.iter().map(Slot::bytes).collect();
            let saved = self.transfer.write(chain, from, &blocks, Instant::now() + SAVE_TIME);
            self.metrics.saved.inc_by(saved as u64);
            from += saved;
            if saved < hashes.len() {
                break;
            }
        }
        self.metrics.unsaved.inc_by(u64::from(from < chain.keys.len() && self.has_stores()));
    }
}

impl Source for Mover {
    fn lend(&self, ask: &Ask) -> Option<Box<dyn Loan + '_>> {
        let (plugin, now) = (self.plugin()?, Instant::now());
        // A key covers its owner, and blocks are found only under the layout that they have.
        let slots = plugin.export(&plugin.hashes_of(ask.layout, ask.keys), now, now + LEND_TIME);
        self.metrics.lent.inc_by(slots.len() as u64);
        Some(Box::new(slots))
    }
}

impl Loan for Vec<Slot> {
    fn block(&self, index: usize) -> Option<&[u8]> {
        self.get(index).map(Slot::bytes)
    }

    fn is_intact(&self, _: usize) -> bool {
        true
    }
}
