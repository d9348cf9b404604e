//! Which tenant a bearer key belongs to, and what happens when one is removed.

mod file;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use quillpath_core::Tenant;
use quillpath_core::ledger::KeyId;
use quillpath_core::quota::Limits;
use quillpath_core::scheduler::Share;
use tokio::sync::Notify;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use self::file::{DEFAULT_MAX_WAIT, Listing, hash};
use crate::ledger::{SharedLedger, unix_time};
use crate::state::StateFile;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// A file that is being rewritten may parse and yet lack tenants, and removing one cannot be undone.
/// So new contents count only once they have stood this long.
const SETTLING: Duration = Duration::from_millis(200);
const LISTED_FILE: &str = "tenants.json";

/// Each tenant's keys, as much of them as the ledger needs.
type Listed = BTreeMap<Arc<str>, Vec<KeyId>>;

pub struct Tenants {
    file: Option<(PathBuf, RwLock<Listing>)>,
    ledger: SharedLedger,
    /// Who was listed when the router last ran, so that it notices removals while it was down.
    last_listed: Option<StateFile>,
    reloaded: Notify,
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
        let read = |path: &Path| {
            let listing = file::parse(path, std::fs::read(path).map_err(|e| e.to_string()))?;
            anyhow::Ok((path.to_owned(), RwLock::new(listing)))
        };
        let (ledger, reloaded, next_watch, watches) = Default::default();
        Ok(Self {
            file: path.map(read).transpose()?,
            ledger,
            last_listed: None,
            reloaded,
            next_watch,
            watches,
        })
    }

    /// Makes removals known to the cluster, those made while this router was down among them.
    pub fn in_cluster(mut self, ledger: SharedLedger, data: Option<&Path>) -> Result<Self> {
        self.ledger = ledger;
        self.last_listed = data.map(|folder| StateFile::new(folder, LISTED_FILE));
        if let (Some(last), Some((_, listing))) = (&self.last_listed, &self.file) {
            self.remove_missing(&last.load()?, &listing.read());
        }
        Ok(self)
    }

    /// The tenant of a request that bears `key`, or `None` if it may not be served.
    pub fn identify(&self, key: Option<&[u8]>) -> Option<Tenant> {
        let name = match (&self.file, key.map(hash)) {
            (Some((_, listing)), hash) => {
                // Under one lock, so that a removed key never meets its name's next generation.
                let listing = listing.read();
                let name = listing.keys.get(&hash?)?;
                return Some(self.ledger.get().tenant(name.clone(), &listing.tenants[name].keys));
            }
            (None, Some(hash)) => hex::encode(&hash[..8]).into(),
            (None, None) => "default".into(),
        };
        Some(self.ledger.get().tenant(name, &[]))
    }

    /// The tenant that has `name` now.
    pub fn named(&self, name: &str) -> Tenant {
        let listing = self.file.as_ref().map(|(_, listing)| listing.read());
        let settings = listing.as_ref().and_then(|listing| listing.tenants.get(name));
        self.ledger.get().tenant(name.into(), settings.map_or(&[], |settings| &settings.keys))
    }

    /// A tenant's weight and priority, as the file has them now.
    pub fn share(&self, tenant: &Tenant) -> Share {
        let Some((_, listing)) = &self.file else { return Share::default() };
        listing.read().tenants.get(tenant.as_str()).map(|it| it.share).unwrap_or_default()
    }

    /// How long the tenant's requests may wait for a first token.
    pub fn max_wait(&self, tenant: &Tenant) -> Duration {
        let listed = || self.file.as_ref()?.1.read().tenants.get(tenant.as_str())?.max_wait;
        listed().unwrap_or(DEFAULT_MAX_WAIT)
    }

    /// `None` if the tenant has no limit at all.
    pub fn limits(&self, tenant: &Tenant) -> Option<Limits> {
        let limits = self.file.as_ref()?.1.read().tenants.get(tenant.as_str())?.limits;
        (limits != Limits::default()).then_some(limits)
    }

    pub fn has_limits(&self) -> bool {
        let Some((_, listing)) = &self.file else { return false };
        listing.read().tenants.values().any(|tenant| tenant.limits != Limits::default())
    }

    /// False only if there is a file, and `name` is not in it.
    pub fn admits(&self, name: &str) -> bool {
        self.file.as_ref().is_none_or(|(_, listing)| listing.read().tenants.contains_key(name))
    }

    pub fn watch(&self, tenant: &Tenant) -> Watch {
        let (token, id) =
            (CancellationToken::new(), self.next_watch.fetch_add(1, Ordering::Relaxed));
        self.watches.lock().insert(id, (tenant.clone(), token.clone()));
        // After inserting, so that a removal is seen either here or by `end_requests`.
        if self.ledger.get().is_retired(tenant) {
            token.cancel();
        }
        Watch { token, id, watches: self.watches.clone() }
    }

    /// Follows changes to the file and the ledger for as long as it is polled.
    pub async fn follow(&self) -> ! {
        tokio::select! {
            never = self.reload() => never,
            never = self.end_requests() => never,
        }
    }

    async fn end_requests(&self) -> ! {
        let mut changes = self.ledger.subscribe();
        loop {
            let ledger = changes.borrow_and_update().clone();
            let ended: Vec<_> = (self.watches.lock().values())
                .filter(|(tenant, _)| ledger.is_retired(tenant))
                .map(|(_, token)| token.clone())
                .collect();
            ended.iter().for_each(CancellationToken::cancel);
            changes.changed().await.expect("this holds the ledger");
        }
    }

    /// It compares contents, because neither timestamps nor file notifications survive every way
    /// of replacing a file, such as a Kubernetes secret's swap of links.
    async fn reload(&self) -> ! {
        let Some((path, listing)) = &self.file else { std::future::pending().await };
        let read = async || tokio::fs::read(path).await.map_err(|e| e.to_string());
        let follow_file = async || -> ! {
            let mut last_read = None;
            loop {
                sleep(RELOAD_INTERVAL).await;
                let bytes = read().await;
                if last_read.as_ref() == Some(&bytes) {
                    continue;
                }
                sleep(SETTLING).await;
                if read().await == bytes {
                    last_read = Some(bytes.clone());
                    match file::parse(path, bytes) {
                        Ok(new) => self.replace(listing, new),
                        Err(error) => {
                            tracing::error!("the earlier tenants stay in force: {error:#}")
                        }
                    }
                }
            }
        };
        tokio::select! {
            never = follow_file() => never,
            never = self.remember(listing) => never,
        }
    }

    fn replace(&self, listing: &RwLock<Listing>, new: Listing) {
        let mut listing = listing.write();
        if new != *listing {
            tracing::info!(keys = new.keys.len(), "reloaded the tenants file");
            self.remove_missing(&listing.listed(), &new);
            *listing = new;
            self.reloaded.notify_one();
        }
    }

    fn remove_missing(&self, before: &Listed, now: &Listing) {
        for (name, keys) in before.iter().filter(|(name, _)| !now.tenants.contains_key(*name)) {
            tracing::info!(tenant = ?name, "a tenant was removed, which ends its requests and its cache");
            self.ledger.change(|ledger| ledger.remove(name, keys, unix_time()));
        }
    }

    /// Apart from reloading, so that a disk that hangs cannot keep a key from being revoked.
    async fn remember(&self, listing: &RwLock<Listing>) -> ! {
        let Some(file) = &self.last_listed else { std::future::pending().await };
        loop {
            let listed = listing.read().listed();
            // First, or a crash between the two would forget a removal.
            self.ledger.saved().await;
            if let Err(error) = file.save_in_background(listed).await {
                tracing::error!("{error:#}");
            }
            self.reloaded.notified().await;
        }
    }
}
