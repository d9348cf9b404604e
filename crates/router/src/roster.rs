//! The names that the tenants file has had, until their caches are erased.
//!
//! Workers and engines cannot say whose blocks they hold, so a prune learns of those names here.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use quillpath_api::Api;
use quillpath_core::{Generation, TenantId, TenantTag, Term};
use quillpath_node::ledger::SharedLedger;
use quillpath_node::state::StateFile;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;

type Names = BTreeMap<Arc<str>, Entry>;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Entry {
    term: Term,
    /// Its generation when a prune first found it gone from the file. Any later purge changes that.
    left_in: Option<Generation>,
}

pub struct Roster {
    api: Arc<Api>,
    ledger: SharedLedger,
    names: Mutex<Names>,
    reviewed: Notify,
}

impl Roster {
    /// Follows the tenants file in the background, and keeps its names in `folder`.
    pub fn start(api: Arc<Api>, ledger: SharedLedger, folder: &Path) -> Result<Arc<Self>> {
        let file = StateFile::new(folder, "listed-names.json");
        file.set_aside_if_damaged()?;
        let saved: Names = file.load()?;
        let names = Mutex::new(saved.clone());
        let roster = Arc::new(Self { api, ledger, names, reviewed: Notify::new() });
        tokio::spawn(roster.clone().follow(file, saved));
        Ok(roster)
    }

    async fn follow(self: Arc<Self>, file: StateFile, mut saved: Names) {
        loop {
            let roster = self.clone();
            let noting = spawn_blocking(move || {
                roster.note_listed();
                let names = roster.names.lock();
                ((*names != saved).then(|| (names.clone(), names.clone())), saved)
            });
            let Ok((news, old)) = noting.await else { return };
            saved = old;
            if let Some((names, copy)) = news {
                match file.save_in_background(copy).await {
                    Ok(()) => saved = names,
                    Err(error) => {
                        tracing::warn!("after a restart, a prune may miss some names: {error:#}");
                    }
                }
            }
            tokio::select! {
                () = self.api.tenants().edited() => {}
                () = self.reviewed.notified() => {}
            }
        }
    }

    fn note_listed(&self) {
        let (mut names, ledger) = (self.names.lock(), self.ledger.get());
        let listed = self.api.tenants().terms().into_iter();
        names.extend(listed.map(|(name, term)| (name, Entry { term, left_in: None })));
        // A removal has erased the cache, and nothing adds to it.
        names.retain(|name, entry| entry.term >= ledger.open_term(TenantTag::of(name)));
    }

    /// The names that have left the file, and have not been purged since. It blocks, and needs a
    /// ledger that has caught up.
    pub fn departed(&self) -> Vec<TenantTag> {
        self.note_listed();
        let (mut names, ledger, mut tags) = (self.names.lock(), self.ledger.get(), Vec::new());
        names.retain(|name, entry| {
            if self.api.tenants().admits(name) {
                return true;
            }
            let now = ledger.tenant(name.clone(), TenantId::default()).generation();
            let is_left_over = *entry.left_in.get_or_insert(now) == now;
            tags.extend(is_left_over.then(|| TenantTag::of(name)));
            is_left_over
        });
        self.reviewed.notify_one();
        tags
    }
}
