//! What a store knows of its blocks' owners: how much each has, and their seeds for `/explain`.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use quillpath_core::TenantTag;
use quillpath_core::wire::{ChunkWrite, Stock};
use quillpath_node::ledger::{owners_file, read_owners};
use quillpath_node::state::StateFile;
use tokio::time::{Instant, sleep};

use super::shard::{Shard, State};

/// With very many tenants, saving takes no more than one part in so many of the time.
const REST: u32 = 20;
const RETRY: Duration = Duration::from_secs(1);

impl Shard {
    pub(super) fn note_seed(&self, State { seeds, catalog, .. }: &mut State, write: &ChunkWrite) {
        if let Some(owner) = write.label.owner.filter(|_| write.seed != 0)
            && seeds.note(owner, write.seed, |it| catalog.holds(it))
        {
            self.seeds_changed.notify_one();
        }
    }

    /// Blocks that name no owner have the seed zero.
    pub(super) fn seeds_of(&self, tag: TenantTag) -> Vec<u64> {
        let State { seeds, catalog, .. } = &*self.state.lock();
        let owners = catalog.holdings().map(|it| it.0);
        let counted = owners.filter(|it| it.tag == tag && it.generation.is_counted());
        seeds.of(tag).chain(counted.map(|it| it.generation.0)).chain([0]).collect()
    }

    pub(super) fn stock(&self) -> Vec<Stock> {
        let stock = |(owner, blocks): (quillpath_core::Owner, u64)| Stock {
            tag: owner.tag,
            blocks,
            bytes: blocks * self.room.per_block,
        };
        self.state.lock().catalog.holdings().map(stock).collect()
    }

    /// Reads the seeds that were saved in `folder`, and saves new ones from now on.
    pub(super) fn keep_seeds_in(self: &Arc<Self>, folder: &Path) -> Result<()> {
        let found = read_owners(folder)?;
        let State { seeds, catalog, .. } = &mut *self.state.lock();
        for (owner, seed) in found {
            seeds.note(owner, seed, |it| catalog.holds(it));
        }
        tokio::spawn(self.clone().save_seeds(owners_file(folder)));
        Ok(())
    }

    /// Only `/explain` needs them, and the writer reports a disk that fails.
    async fn save_seeds(self: Arc<Self>, file: StateFile) {
        loop {
            self.seeds_changed.notified().await;
            let (began, seeds) = (Instant::now(), Vec::from_iter(self.state.lock().seeds.iter()));
            if file.save_in_background(seeds).await.is_err() {
                self.seeds_changed.notify_one();
                sleep(RETRY).await;
            }
            sleep(REST * began.elapsed().min(RETRY)).await;
        }
    }
}
