//! Which tenant a bearer key belongs to, and what happens when one is removed.

pub mod file;
pub mod migration;
mod reading;
mod rounds;
#[cfg(test)]
mod tests;

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use quillpath_core::Tenant;
use quillpath_core::ledger::{KeyId, Keys, Ledger, Roster, Seat};
use quillpath_core::quota::Limits;
use quillpath_routing::admission::Share;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

pub(crate) use self::file::MAX_WAITS;
use self::file::{Listing, hash};
use self::reading::Freshness;
pub use self::rounds::Rounds;
use quillpath_node::ledger::{SharedLedger, unix_time};

/// Without a file, a tenant is named after so much of its key's hash, or has this name if it has none.
const NAME_BYTES: usize = 8;
const KEYLESS: &str = Tenant::OPEN;

#[derive(Default)]
pub struct Tenants {
    file: Option<(PathBuf, Arc<RwLock<Listing>>)>,
    /// What the file held at the start, until following it begins.
    first_contents: Mutex<Vec<u8>>,
    freshness: Freshness,
    ledger: SharedLedger,
    roster: Mutex<Roster>,
    /// Where the roster is kept.
    folder: Option<PathBuf>,
    roster_changed: Notify,
    /// The names whose keys have lately changed, each with the round that it waits for.
    edited: Mutex<HashMap<Arc<str>, u64>>,
    pub rounds: Arc<Rounds>,
    next_watch: AtomicU64,
    watches: Arc<Watches>,
}

type Watches = Mutex<HashMap<u64, (Tenant, CancellationToken)>>;

/// One request's token, which is cancelled if its tenant is removed or purged.
pub struct Watch {
    token: CancellationToken,
    id: u64,
    watches: Arc<Watches>,
}

impl Deref for Watch {
    type Target = CancellationToken;

    fn deref(&self) -> &CancellationToken {
        &self.token
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.watches.lock().remove(&self.id);
    }
}

impl Tenants {
    /// Without a file, every key is its own tenant.
    pub fn open(path: Option<&Path>) -> Result<Self> {
        let mut tenants = Self::default();
        if let Some(path) = path {
            let contents = std::fs::read(path).map_err(|error| error.to_string());
            let listing = file::parse(path, contents.clone())?;
            ensure!(
                !listing.tenants.is_empty(),
                "cannot use the tenants file {}: no tenants; add [tenants.NAME] and \
                 keys = [\"KEY\"] below it",
                path.display()
            );
            tenants.file = Some((path.to_owned(), Arc::new(RwLock::new(listing))));
            tenants.first_contents = contents.unwrap_or_default().into();
        }
        tenants.recall(None)?;
        Ok(tenants)
    }

    /// Makes changes of keys known to the cluster, those made while this router was down among them.
    /// Other routers know this one by its `address`.
    pub fn in_cluster(
        mut self,
        ledger: SharedLedger,
        data: Option<&Path>,
        address: &str,
    ) -> Result<Self> {
        ledger.change(|ledger| ledger.found(fastrand::u64(..)));
        (self.ledger, self.folder) = (ledger, data.map(Path::to_owned));
        self.recall(Some(Seat::at(address)))?;
        Ok(self)
    }

    /// The router is stopping, so others need not wait for its word before they erase a cache.
    pub fn leave(&self) {
        let mut roster = self.roster.lock();
        self.revise(|ledger| roster.move_to(None, ledger));
    }

    /// Calls `then` with the name and the keys of the entry that has `key`, while that is in force.
    fn with_entry<T>(&self, key: Option<&[u8]>, then: impl Fn(Arc<str>, &Keys) -> T) -> Option<T> {
        let name = match (&self.file, key.map(hash)) {
            (Some((_, listing)), hash) => {
                let listing = listing.read();
                let (name, settings) = listing.entry(&hash?)?;
                return Some(then(name.clone(), &settings.keys));
            }
            (None, Some(hash)) => hex::encode(&hash[..NAME_BYTES]).into(),
            (None, None) => KEYLESS.into(),
        };
        Some(then(name, &Keys::new()))
    }

    /// Returns at once, unless the keys of this key's tenant have just changed. This router may have
    /// skipped an edit that another saw, and the workers' word of that may be on its way.
    pub async fn informed(&self, key: Option<&[u8]>) {
        if !self.rounds.are_over()
            && let Some(Some(round)) =
                self.with_entry(key, |name, _| self.edited.lock().get(&name).copied())
        {
            // Boxed, so that other requests carry no room for it.
            Box::pin(self.rounds.until_over(round)).await;
        }
    }

    /// The tenant of a request that bears `key`, or `None` if it may not be served. Wait until the
    /// file is [`fresh`](Self::fresh) first.
    pub fn identify(&self, key: Option<&[u8]>) -> Option<Tenant> {
        self.with_entry(key, |name, keys| self.ledger.get().tenant(name, keys))
    }

    /// The same, for a request that may add to a cache.
    pub fn enrol(&self, key: Option<&[u8]>) -> Option<Tenant> {
        self.with_entry(key, |name, keys| {
            let mut ledger = self.ledger.get();
            if !ledger.is_enrolled(&name, keys) {
                // It may have heard of the name's holder since it last reviewed its file.
                let (mut roster, now) = (self.roster.lock(), unix_time());
                let mut has_moved = false;
                // In one change, so that no router hears of the holder without its past.
                self.ledger.change(|ledger| {
                    has_moved = roster.follow(&name, ledger, now);
                    ledger.enrol(&name, keys, now);
                    has_moved |= roster.follow(&name, ledger, now);
                });
                if has_moved {
                    self.roster_changed.notify_one();
                }
                ledger = self.ledger.get();
            }
            ledger.tenant(name, keys)
        })
    }

    /// The other caches that `key` reaches beside that of `tenant`. There are hardly ever any.
    pub fn rivals(&self, key: Option<&[u8]>, tenant: &Tenant) -> Vec<Tenant> {
        // The key may have moved to another name since it was looked up.
        let rivals = |name: Arc<str>, keys: &Keys| {
            (*name == *tenant.as_str()).then(|| self.ledger.get().rivals(tenant, keys))
        };
        let may_have_any = self.ledger.get().has_rivals();
        may_have_any.then(|| self.with_entry(key, rivals)?).flatten().unwrap_or_default()
    }

    /// Whether a request that was given `tenant` would now be kept from that cache. One whose key has
    /// left the file since may finish.
    pub fn has_lost(&self, key: Option<&[u8]>, tenant: &Tenant) -> bool {
        let has_lost = |name, keys: &Keys| {
            let ledger = self.ledger.get();
            let now = ledger.tenant(name, keys);
            now != *tenant
                && (ledger.is_retired(tenant)
                    || !keys.is_empty() && !ledger.is_one_holder(tenant, &now))
        };
        self.with_entry(key, has_lost).unwrap_or(false)
    }

    /// The tenant that has `name` now.
    fn named(&self, name: &str) -> Tenant {
        let ledger = self.ledger.get();
        let Some((_, listing)) = &self.file else {
            return ledger.tenant(name.into(), &Keys::new());
        };
        match listing.read().tenants.get(name).filter(|settings| !settings.keys.is_empty()) {
            Some(settings) => ledger.tenant(name.into(), &settings.keys),
            None => ledger.tenants(name).swap_remove(0),
        }
    }

    fn is_name(&self, text: &str) -> bool {
        match &self.file {
            Some(_) => self.admits(text),
            None => text == KEYLESS || hex::decode(text).is_ok_and(|it| it.len() == NAME_BYTES),
        }
    }

    /// The tenant that an operator means by `text`, which is taken for a key only if it is no name.
    pub fn by_name_or_key(&self, text: &str) -> Tenant {
        let by_key = (!self.is_name(text)).then(|| self.identify(Some(text.as_bytes()))).flatten();
        by_key.unwrap_or_else(|| self.named(text))
    }

    /// The names that a purge of `text` is meant for. Without a file, a key may look like a name,
    /// and then both are purged.
    pub fn to_purge(&self, text: &str) -> Result<Vec<Arc<str>>> {
        let bare = text.trim_start_matches('\u{feff}').trim();
        ensure!(
            !bare.is_empty() && bare == text
                || self.is_name(text)
                || self.ledger.get().tenants(text).len() > 1,
            "no tenant has that name or key: it is empty, or has white space or a byte order mark \
             at an end"
        );
        let by_key = self.with_entry(Some(text.as_bytes()), |name, _| name);
        let key = KeyId::from_hash(&hash(text.as_bytes()));
        Ok(match (self.is_name(text), by_key) {
            (true, Some(name)) if self.file.is_none() && text != KEYLESS => vec![text.into(), name],
            (true, _) => vec![text.into()],
            (false, Some(name)) => vec![name],
            (false, None) => {
                let is_key = self.ledger.get().knows_key(key);
                ensure!(
                    !is_key,
                    "that key is no longer in the tenants file; give its tenant's name"
                );
                vec![text.into()]
            }
        })
    }

    /// A tenant's weight and priority, as the file has them now.
    pub fn share(&self, tenant: &Tenant) -> Share {
        let Some((_, listing)) = &self.file else { return Share::default() };
        listing.read().tenants.get(tenant.as_str()).map(|it| it.share).unwrap_or_default()
    }

    /// The tenant's own `max_wait_s`.
    pub fn max_wait(&self, tenant: &Tenant) -> Option<Duration> {
        self.file.as_ref()?.1.read().tenants.get(tenant.as_str())?.max_wait
    }

    /// `None` if the tenant has no limit at all.
    pub fn limits(&self, tenant: &Tenant) -> Option<Limits> {
        let limits = self.file.as_ref()?.1.read().tenants.get(tenant.as_str())?.limits;
        (limits != Limits::default()).then_some(limits)
    }

    /// False only if there is a file, and `name` is not in it.
    pub fn admits(&self, name: &str) -> bool {
        self.file.as_ref().is_none_or(|(_, listing)| listing.read().tenants.contains_key(name))
    }

    pub fn watch(&self, tenant: &Tenant) -> Watch {
        let (token, id) =
            (CancellationToken::new(), self.next_watch.fetch_add(1, Ordering::Relaxed));
        self.watches.lock().insert(id, (tenant.clone(), token.clone()));
        // After inserting, so that a purge is seen either here or by `end_purged`.
        if self.ledger.get().is_retired(tenant) {
            token.cancel();
        }
        Watch { token, id, watches: self.watches.clone() }
    }

    /// Ends the requests that began before a purge of `name`. A purge that is only heard of through
    /// the ledger ends none, since it may be older than they are.
    pub fn end_purged(&self, name: &str) {
        let ledger = self.ledger.get();
        self.cancel_watches(|tenant| tenant.as_str() == name && ledger.is_retired(tenant));
    }

    /// Applies `change` to a copy, so that requests need not wait for the ledger meanwhile.
    fn revise<T>(&self, change: impl FnOnce(&mut Ledger) -> T) -> T {
        let mut ledger = Ledger::clone(&self.ledger.get());
        let outcome = change(&mut ledger);
        self.ledger.merge(&ledger);
        outcome
    }

    fn cancel_watches(&self, is_ended: impl Fn(&Tenant) -> bool) {
        let ended: Vec<_> = (self.watches.lock().values())
            .filter(|(tenant, _)| is_ended(tenant))
            .map(|(_, token)| token.clone())
            .collect();
        ended.iter().for_each(CancellationToken::cancel);
    }
}
