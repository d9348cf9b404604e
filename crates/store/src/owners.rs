//! What a store knows of its blocks' owners: how much each has, and their seeds for `/explain`.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use quillpath_core::wire::{ChunkWrite, Stock};
use quillpath_core::{Owner, TenantTag};
use quillpath_node::ledger::{owners_file, read_owners};
use quillpath_node::state::{StateFile, on_own_thread};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::shard::{Shard, State};

/// With very many tenants, saving takes no more than one part in so many of the time.
const REST: u32 = 20;
const LONGEST_SAVE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct SeedFile {
    /// Locked while it is written.
    file: Mutex<Option<StateFile>>,
    is_behind: AtomicBool,
    changed: Notify,
}

impl Shard {
    pub(super) fn note_seed(&self, State { seeds, catalog, .. }: &mut State, write: &ChunkWrite) {
        if let Some(owner) = write.label.owner.filter(|_| write.seed != 0)
            && seeds.note(owner, write.seed, |it| catalog.holds(it))
        {
            self.seed_file.is_behind.store(true, Relaxed);
            self.seed_file.changed.notify_one();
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
        let stock = |(owner, blocks): (Owner, u64)| Stock {
            tag: owner.tag,
            blocks,
            bytes: blocks * self.room.per_block,
        };
        self.state.lock().catalog.holdings().map(stock).collect()
    }

    /// Reads the seeds that were saved in `folder`, and saves new ones from now on.
    pub(super) fn keep_seeds_in(self: &Arc<Self>, folder: &Path) -> Result<()> {
        let found = read_owners(folder)?;
        *self.seed_file.file.lock() = Some(owners_file(folder));
        let State { seeds, catalog, .. } = &mut *self.state.lock();
        for (owner, seed) in found {
            seeds.note(owner, seed, |it| catalog.holds(it));
        }
        tokio::spawn(self.clone().keep_saving_seeds());
        Ok(())
    }

    async fn keep_saving_seeds(self: Arc<Self>) {
        loop {
            self.seed_file.changed.notified().await;
            let (began, this) = (Instant::now(), self.clone());
            _ = on_own_thread(move || this.save_seeds()).await;
            sleep(REST * began.elapsed().min(LONGEST_SAVE)).await;
        }
    }

    /// Only `/explain` needs them, and the writer reports a disk that fails. The next save or the
    /// stop tries again.
    pub(super) fn save_seeds(&self) {
        let SeedFile { file, is_behind, .. } = &self.seed_file;
        if let Some(file) = &*file.lock()
            && is_behind.swap(false, Relaxed)
        {
            let seeds = Vec::from_iter(self.state.lock().seeds.iter());
            is_behind.fetch_or(file.save(&seeds).is_err(), Relaxed);
        }
    }
}
