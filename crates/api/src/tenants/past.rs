//! What the tenants file has held.
//!
//! A command's copy of the file cannot tell which keys an entry had before an edit by hand, or has
//! where the file lags. So each router adds what it knows to a removal.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::RwLock;
use quillpath_core::ledger::Ledger;
use quillpath_core::{KeyHash, TenantId, TenantTag};
use quillpath_node::state::{StateFile, on_own_thread};
use tokio::sync::Notify;
use tokio::time::sleep;
use tracing::error;

use super::Tenants;
use super::file::Listing;

const RECORD: &str = "tenants-past.json";
/// The record has every listed name, and at most so many that have left the file.
const MOST_FORMER_NAMES: usize = 1_000;
const SAVE_RETRY: Duration = Duration::from_secs(5);

type Ids = Vec<(Arc<str>, TenantId)>;

/// Carries the names' ids through a restart, during which the tenants file may be edited.
pub(super) struct PastFile {
    file: StateFile,
    pub edited: Notify,
}

impl PastFile {
    pub fn new(folder: &Path) -> Self {
        Self { file: StateFile::new(folder, RECORD), edited: Notify::new() }
    }

    pub fn load(&self) -> Past {
        let saved = self.file.set_aside_if_damaged().and_then(|()| self.file.load::<Ids>());
        let mut past = Past::default();
        for (name, id) in saved.inspect_err(|error| error!("{error:#}")).unwrap_or_default() {
            past.ids.entry(name).or_default().insert(id);
        }
        past
    }
}

#[derive(Default)]
pub(super) struct Past {
    /// Those that have left an entry since the router started.
    pub keys: HashSet<KeyHash>,
    /// The ids that each name has had, and those that [stand for](TenantId::of_key) its former keys.
    pub ids: HashMap<Arc<str>, HashSet<TenantId>>,
    /// How many of a name's ids were closed when its entry came, if any were.
    closed: HashMap<Arc<str>, usize>,
}

impl Past {
    pub fn note(&mut self, old: &Listing, new: &Listing, ledger: &Ledger) {
        for (&key, name) in old.keys.iter().filter(|it| new.keys.get(it.0) != Some(it.1)) {
            self.keys.insert(key);
            self.ids.entry(name.clone()).or_default().insert(TenantId::of_key(name, key));
        }
        for (name, id) in ids_only_in(old, new) {
            self.ids.entry(name.clone()).or_default().insert(id);
        }
        let closed = |(name, _): (&Arc<str>, _)| (name.clone(), ledger.closed_count(name));
        self.closed.extend(ids_only_in(new, old).map(closed).filter(|it| it.1 > 0));
    }

    fn worth_saving(&self, listing: &Listing) -> Ids {
        let (listed, former): (Vec<_>, Vec<_>) =
            self.ids.iter().partition(|it| listing.tenants.contains_key(it.0));
        let names = listed.into_iter().chain(former.into_iter().take(MOST_FORMER_NAMES));
        names.flat_map(|(name, ids)| ids.iter().map(|&id| (name.clone(), id))).collect()
    }
}

fn ids_only_in<'a>(
    one: &'a Listing,
    other: &Listing,
) -> impl Iterator<Item = (&'a Arc<str>, TenantId)> {
    let ids = one.tenants.iter().map(|(name, it)| (name, it.id));
    ids.filter(|&(name, id)| other.tenants.get(name).is_none_or(|it| it.id != id))
}

impl Tenants {
    /// Saves the ids, with those of the present entries, at the start and after each edit.
    pub(super) async fn keep_past_saved(&self, listing: &Arc<RwLock<Listing>>) -> ! {
        let Some(PastFile { file, edited }) = &self.past_file else { std::future::pending().await };
        let mut is_failing = false;
        loop {
            let (file, listing, past) = (file.clone(), listing.clone(), self.past.clone());
            let saving = on_own_thread(move || {
                let listing = listing.read();
                let (mut ids, keys) = (past.lock().worth_saving(&listing), listing.keys.clone());
                ids.extend(listing.tenants.iter().map(|(name, it)| (name.clone(), it.id)));
                drop(listing);
                let of_keys = keys.iter().map(|(&key, it)| (it.clone(), TenantId::of_key(it, key)));
                file.save(&HashSet::from_iter(ids.into_iter().chain(of_keys)))
            });
            match saving.await.unwrap_or_else(|error| Err(error.into())) {
                Ok(()) => {
                    is_failing = false;
                    edited.notified().await;
                }
                Err(error) => {
                    if !std::mem::replace(&mut is_failing, true) {
                        error!("{error:#}; trying again every {SAVE_RETRY:?}");
                    }
                    sleep(SAVE_RETRY).await;
                }
            }
        }
    }

    /// Closes the keys and ids that this router's file has given a name that is being removed. An
    /// entry is its successor's if it has an `id` of its own, or came after the removal.
    pub fn close_own_ids(&self, name: &str) {
        let Some((_, listing)) = &self.file else { return };
        let (listing, past) = (listing.read(), self.past.lock());
        let mut ids = past.ids.get(name).cloned().unwrap_or_default();
        if let Some(entry) = listing.tenants.get(name) {
            let keys = listing.keys.iter().filter(|it| **it.1 == *name);
            let own = keys.map(|it| TenantId::of_key(name, *it.0)).chain([entry.id]);
            let came_after = past.closed.get(name) == Some(&self.ledger.get().closed_count(name));
            match came_after || !entry.basis.is_from_keys() {
                true => own.for_each(|id| _ = ids.remove(&id)),
                false => ids.extend(own),
            }
        }
        drop((listing, past));
        self.ledger.change(|ledger| ledger.close(TenantTag::of(name), &Vec::from_iter(ids)));
    }
}
