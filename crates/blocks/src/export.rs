//! Saving and lending an engine's blocks. Both block, up to a deadline.

use std::io;
use std::ops::Range;
use std::sync::Weak;
use std::time::{Duration, Instant};

use quillpath_core::chain::Chain;

use super::plugin::Plugin;
use super::protocol::EngineHash;
use super::staging::Slot;
use super::transfer::{Ask, Loan};
use super::{LOOKUP_TIME, Mover, hybrid};

/// The saves that wait for each saver. More are dropped.
pub const WAITING_SAVES: usize = 64;
/// For each batch of a save. An export waits for the engine's step, which may be a long prefill.
const SAVE_TIME: Duration = Duration::from_secs(10);
/// The plug-in keeps its engine stepping for at least this long after it has asked for a save.
const HOLD: Duration = Duration::from_secs(1);
/// A load's copies may wait behind a save's, so those come in batches.
const BATCH_BYTES: usize = 256 << 20;
const LEND_TIME: Duration = Duration::from_secs(2);

/// The blocks of one of the engine's requests.
pub struct Save {
    pub plugin: Weak<Plugin>,
    pub request: String,
    pub chain: Chain,
    /// Routers know a chunk by its own tokens. If the keys also cover later ones, this is the chain
    /// with routers' key at the end of each chunk.
    pub credited: Option<Chain>,
    pub hashes: Vec<EngineHash>,
    /// Where hits may end, in rising order.
    pub ends: Vec<usize>,
}

pub fn start_saver(mover: Weak<Mover>, saves: flume::Receiver<Save>) -> io::Result<()> {
    std::thread::Builder::new().spawn(move || {
        for save in saves {
            let Some(mover) = mover.upgrade() else { return };
            if let Some(plugin) = save.plugin.upgrade() {
                let is_unfinished = !mover.save(&plugin, &save) && mover.has_stores();
                mover.metrics.unsaved.inc_by(is_unfinished.into());
                // The engine has kept them in use until now.
                plugin.remember(&save.chain, &save.hashes);
                plugin.saved(save.request);
            }
            mover.metrics.open_saves.dec();
        }
    })?;
    Ok(())
}

impl Mover {
    /// Gives the stores the blocks that they lack, for as long as the engine still has them. Returns
    /// whether they have all.
    fn save(&self, plugin: &Plugin, Save { chain, credited, hashes, ends, .. }: &Save) -> bool {
        // A request keeps neither its past windows nor its past states in use, so those go first.
        let sides = hybrid::sides(chain, &plugin.hello.reaches);
        let has_sides = |&end: &usize| {
            sides.iter().all(|it| self.write(plugin, (&it.chain, it.group), hashes, it.before(end)))
        };
        let last = ends.iter().copied().filter(has_sides).max();
        let Some(end) = last else { return false };
        let is_whole = self.write(plugin, (chain, 0), hashes, 0..end);
        credited.iter().for_each(|it| self.mark(it, end));
        is_whole
    }

    /// Ends each whole chunk with a record of one byte, which earns it credit and is never read.
    fn mark(&self, chain: &Chain, end: usize) {
        let (blocks, deadline) = (0..chain.layout.chunk_start(end), Instant::now() + SAVE_TIME);
        let are_marked =
            self.transfer.whole_chunks(chain, blocks.clone(), Instant::now() + LOOKUP_TIME);
        let unmarked = chain.chunks(blocks).zip(are_marked).filter(|it| !it.1);
        _ = unmarked
            .map(|it| it.0.end - 1)
            .all(|at| self.transfer.write(chain, at, &[&[0]], deadline) > 0);
    }

    fn write(
        &self,
        plugin: &Plugin,
        (chain, group): (&Chain, usize),
        hashes: &[EngineHash],
        Range { start: mut from, end }: Range<usize>,
    ) -> bool {
        let chain = &Chain { keys: chain.keys[..end].to_vec(), ..*chain };
        while from < end && self.has_stores() {
            from += self.transfer.kept(chain, from, Instant::now() + LOOKUP_TIME);
            // A store that freezes keeps a batch's slots for long, so some are left for loads.
            let batch = (plugin.staging.slots - plugin.staging.in_use()) / 3;
            let batch = batch.min(BATCH_BYTES / chain.layout.block_bytes()).max(1);
            let (now, hashes) = (Instant::now(), &hashes[from..end.min(from + batch)]);
            let slots = plugin.export((hashes, group), now + HOLD, now + SAVE_TIME);
            let blocks: Vec<_> = slots.iter().map(Slot::bytes).collect();
            let saved = self.transfer.write(chain, from, &blocks, Instant::now() + SAVE_TIME);
            self.metrics.saved.inc_by(saved as u64);
            from += saved;
            if saved < hashes.len() {
                break;
            }
        }
        from == end
    }

    pub(super) fn lend(&self, ask: &Ask) -> Option<Vec<Slot>> {
        let (plugin, now) = (self.plugin()?, Instant::now());
        // A key covers its owner, and blocks are found only under the layout that they have.
        let hashes = plugin.hashes_of(ask.layout, ask.keys);
        let slots = plugin.export((&hashes, 0), now, now + LEND_TIME);
        self.metrics.lent.inc_by(slots.len() as u64);
        Some(slots)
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
