//! What the stores of a cell, or of all cells, hold for names that are no tenant's any more.

use std::sync::Arc;

use foldhash::HashSet;
use futures_util::future::{BoxFuture, join_all, join3};
use quillpath_core::TenantTag;
use quillpath_core::wire::{FromRouter, Leftovers, Stock, ToRouter};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Directory;
use super::names::CONFIRMATION_TIME;
use super::purging::REPLY_TIME;
use super::stock::summed;
use quillpath_node::link::Sender;

const PART_NAMES: usize = 8192;

/// Gives the names in the router's tenants file. Without a file, every name is in use.
pub type Listed = Box<dyn Fn() -> BoxFuture<'static, Option<HashSet<TenantTag>>> + Send + Sync>;

/// Gives the names that have left that file, and may still have blocks on workers. It blocks.
pub type Departed = Arc<dyn Fn() -> Vec<TenantTag> + Send + Sync>;

impl Directory {
    /// Call it before [`start`](Self::start).
    pub fn set_departed(&self, departed: Departed) {
        self.departed.get_or_init(|| departed);
    }

    /// Call it before [`start`](Self::start).
    pub fn set_listed(&self, listed: Listed) {
        self.listed.get_or_init(|| listed);
    }

    pub async fn listed_tags(&self) -> Option<HashSet<TenantTag>> {
        self.listed.get()?().await
    }

    /// Those of this cell.
    pub async fn leftovers(&self) -> Leftovers {
        self.known_leftovers().await.unwrap_or_default()
    }

    /// For a prune, to which not knowing must not look like having none. It adds the names that only
    /// workers may hold, with no blocks counted.
    async fn leftovers_or_pending(&self) -> Leftovers {
        let pending = vec!["any router with a whole tenants file".into()];
        let Some(mut all) = self.known_leftovers().await else {
            return Leftovers { names: Vec::new(), pending };
        };
        if let Some(departed) = self.departed.get().cloned() {
            let tags = spawn_blocking(move || departed()).await.expect("it does not panic");
            all.names.extend(tags.into_iter().map(|tag| Stock { tag, blocks: 0, bytes: 0 }));
        }
        Leftovers { names: summed(all.names), ..all }
    }

    async fn known_leftovers(&self) -> Option<Leftovers> {
        let listed = self.listed_tags().await?;
        let (mut names, pending) = self.stock().await;
        names.retain(|it| !listed.contains(&it.tag));
        Some(Leftovers { names, pending })
    }

    /// Each cell goes by its own tenants file, which may have names that this one lacks.
    pub async fn leftovers_of_all_cells(&self) -> Leftovers {
        self.informed().await;
        let cells = self.cells.get().map(|it| it.routers()).unwrap_or_default();
        let asking = cells.into_iter().map(|(cell, routers)| self.leftovers_of(cell, routers));
        // Only a router that has been asked takes the purge that follows for the end of a name.
        let peers = self.purging.get().map(|it| self.other_routers(&it.network));
        let telling = self.leftovers_of(self.cell(), peers.unwrap_or_default());
        let (mut all, others, _) =
            join3(self.leftovers_or_pending(), join_all(asking), telling).await;
        let reports = others.iter().chain([&all]);
        let unlisted: Vec<HashSet<_>> =
            reports.map(|cell| cell.names.iter().map(|it| it.tag).collect()).collect();
        for Leftovers { names, pending } in others {
            all.names.extend(names);
            all.pending.extend(pending);
        }
        // A purge reaches every cell, and a name that has left one cell's file may be in another's.
        let has_left_all = |tag| unlisted.iter().all(|cell| cell.contains(&tag));
        all.names.retain(|it| it.blocks > 0 || it.bytes > 0 || has_left_all(it.tag));
        Leftovers { names: summed(all.names), ..all }
    }

    async fn leftovers_of(&self, cell: Arc<str>, routers: Vec<Arc<str>>) -> Leftovers {
        let patience = CONFIRMATION_TIME + REPLY_TIME;
        let asking = routers.into_iter().map(|it| timeout(patience, self.ask_leftovers(&cell, it)));
        let answers = join_all(asking).await.into_iter().flatten().flatten();
        let unreached = || Leftovers { names: Vec::new(), pending: vec!["any router".into()] };
        let best = answers.min_by_key(|it| it.pending.len()).unwrap_or_else(unreached);
        let pending = best.pending.iter().map(|it| format!("{it} of cell {cell}").into());
        Leftovers { pending: pending.collect(), ..best }
    }

    async fn ask_leftovers(&self, asked: &str, router: Arc<str>) -> Option<Leftovers> {
        let (sender, mut receiver) = self.purging.get()?.network.dial(&router).await.ok()?;
        sender.send(&ToRouter::Leftovers).ok()?;
        let mut names = Vec::new();
        while let FromRouter::Leftovers { cell, part } = receiver.recv().await?
            && *cell == *asked
        {
            if part.names.is_empty() {
                return Some(Leftovers { names, ..part });
            }
            names.extend(part.names);
        }
        None
    }

    pub(super) async fn answer_leftovers(&self, asker: Sender<FromRouter>) {
        self.informed().await;
        let Leftovers { names, pending } = self.leftovers_or_pending().await;
        let part = |names: &[Stock]| Leftovers { names: names.to_vec(), pending: Vec::new() };
        let last = Leftovers { names: Vec::new(), pending };
        let parts = names.chunks(PART_NAMES).map(part).chain([last]);
        asker.send_parts(parts.map(|part| FromRouter::Leftovers { cell: self.cell(), part }));
    }
}
