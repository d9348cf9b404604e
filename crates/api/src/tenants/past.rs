//! What the tenants file has held since the router started.
//!
//! A command's copy of the file cannot tell which keys an entry had before an edit by hand, or has
//! where the file lags. So each router adds what it knows to a removal.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use quillpath_core::ledger::Ledger;
use quillpath_core::{KeyHash, TenantId, TenantTag};

use super::Tenants;
use super::file::Listing;

#[derive(Default)]
pub(super) struct Past {
    /// Those that have left an entry.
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
}

fn ids_only_in<'a>(
    one: &'a Listing,
    other: &Listing,
) -> impl Iterator<Item = (&'a Arc<str>, TenantId)> {
    let ids = one.tenants.iter().map(|(name, it)| (name, it.id));
    ids.filter(|&(name, id)| other.tenants.get(name).is_none_or(|it| it.id != id))
}

impl Tenants {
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
