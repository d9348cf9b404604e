//! Copies of each conversation's blocks, in the cell that would take it over.
//!
//! Only a router knows which conversation a block serves. So after each turn it names the prompt's
//! chunks to its stores, with the store that each belongs on in that cell. They send what that one
//! lacks, and the rest counts there as used.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use quillpath_core::placement::Placement;
use quillpath_core::wire::{FromRouter, HomeKey};
use quillpath_core::{BlockKey, CHUNK_BLOCKS, ShortHash};
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::Cells;
use crate::policy::map::Map;

/// Chunks gather for this long, and then wait as long again, for their worker to save them.
const GATHER: Duration = Duration::from_millis(500);
/// For each cell. A conversation that is left out is copied after its next turn.
const MAX_GATHERED: usize = 1 << 18;
const CHUNKS_PER_STEP: usize = 4_096;

/// The short hashes of a chunk's first and last keys.
type Ends = (ShortHash, ShortHash);

/// By the cell that is to have them.
pub(crate) type Gathered = HashMap<Arc<str>, HashSet<Ends>>;

/// One prompt's chunks, and where they are to go.
pub struct Copying {
    cells: Vec<Arc<str>>,
    chunks: Vec<Ends>,
}

/// Where a conversation goes if the cell that is `serving` it is lost, or its home, which alone
/// remembers that it has spilled, or their whole region.
pub(crate) fn heirs(map: &Map, serving: &Arc<str>, key: HomeKey, model: &str) -> Vec<Arc<str>> {
    let without = |lost| map.home(key, Some(model), std::slice::from_ref(lost));
    let lost = std::iter::once(serving).chain(map.home(key, Some(model), &[]));
    let heirs = lost.filter_map(without).chain(map.heir(key, Some(model), |it| !map.is_near(it)));
    let mut heirs = Vec::from_iter(heirs.filter(|it| *it != serving).cloned());
    heirs.sort_unstable();
    heirs.dedup();
    heirs
}

impl Cells {
    /// `None` unless copies are wanted.
    pub fn copying(&self, key: HomeKey, model: &str, prompt: &[BlockKey]) -> Option<Copying> {
        self.to_copy.as_ref()?;
        let cells = heirs(&self.view.read().map, &self.me.cell, key, model);
        let ends = |keys: &[BlockKey]| (keys[0].short_hash(), keys[keys.len() - 1].short_hash());
        Some(Copying { cells, chunks: prompt.chunks(CHUNK_BLOCKS).map(ends).collect() })
    }

    /// Call it once the prompt has been computed.
    pub fn copy(&self, Copying { cells, chunks }: Copying) {
        let Some(to_copy) = &self.to_copy else { return };
        for cell in cells {
            let mut to_copy = to_copy.lock();
            let gathered = to_copy.entry(cell).or_default();
            let room = MAX_GATHERED.saturating_sub(gathered.len());
            gathered.extend(chunks.iter().take(room));
        }
    }

    pub(crate) async fn keep_copying(self: Arc<Self>) {
        let (Some(to_copy), mut waiting) = (&self.to_copy, Gathered::default()) else { return };
        loop {
            sleep(GATHER).await;
            let due = std::mem::replace(&mut waiting, std::mem::take(&mut to_copy.lock()));
            for (cell, chunks) in due {
                for chunks in Vec::from_iter(chunks).chunks(CHUNKS_PER_STEP) {
                    self.order_copies(&cell, chunks);
                    yield_now().await;
                }
            }
        }
    }

    fn order_copies(&self, cell: &Arc<str>, chunks: &[Ends]) {
        let view = self.view.read();
        let Some(site) = view.map.sites.iter().find(|it| it.name() == cell) else { return };
        let theirs = Placement::new(site.profile.stores.clone());
        drop(view);
        for (from, chunks) in Placement::new(self.directory.stores()).group(chunks, |it| it.0) {
            for (to, chunks) in theirs.group(chunks, |it| it.0) {
                let chunks = chunks.iter().map(|it| it.1).collect();
                self.directory.tell_store(&from, &FromRouter::Copy { to, chunks });
            }
        }
    }
}
