//! Which tenant a bearer key belongs to, and what happens when one is removed.

mod file;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use quillpath_core::Tenant;
use quillpath_core::admission::Share;
use quillpath_core::ledger::{Keys, Ledger, Movement, READING_INTERVAL, Roster};
use quillpath_core::quota::Limits;
use tokio::sync::Notify;
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_util::sync::CancellationToken;
use tracing::{error, info};

use self::file::{DEFAULT_MAX_WAIT, Listing, hash};
use crate::ledger::{SharedLedger, unix_time};
use crate::state::StateFile;

const ROSTER_FILE: &str = "tenants.json";
/// Without a file, a tenant is named after so much of its key's hash, or has this name if it has none.
const NAME_BYTES: usize = 8;
const KEYLESS: &str = "default";
/// How long a purge waits for a disk that hangs.
const PURGE_READING: Duration = Duration::from_secs(1);

pub struct Tenants {
    file: Option<(PathBuf, RwLock<Listing>)>,
    /// Held from a reading of the file to its review, so that reviews come in order.
    reading: tokio::sync::Mutex<()>,
    router: String,
    ledger: SharedLedger,
    roster: Mutex<Roster>,
    roster_file: Option<StateFile>,
    roster_changed: Notify,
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

async fn read(path: &Path) -> Result<Vec<u8>, String> {
    tokio::fs::read(path).await.map_err(|error| error.to_string())
}

impl Tenants {
    /// Without a file, every key is its own tenant.
    pub fn open(path: Option<&Path>) -> Result<Self> {
        let read = |path: &Path| {
            let listing = file::parse(path, std::fs::read(path).map_err(|e| e.to_string()))?;
            anyhow::Ok((path.to_owned(), RwLock::new(listing)))
        };
        let (reading, router, ledger, roster, roster_changed, next_watch, watches) =
            Default::default();
        let tenants = Self {
            file: path.map(read).transpose()?,
            reading,
            router,
            ledger,
            roster,
            roster_file: None,
            roster_changed,
            next_watch,
            watches,
        };
        tenants.file.iter().for_each(|(_, listing)| tenants.review(&listing.read()));
        Ok(tenants)
    }

    /// Makes removals known to the cluster, those made while this router was down among them.
    pub fn in_cluster(
        mut self,
        router: &str,
        ledger: SharedLedger,
        data: Option<&Path>,
    ) -> Result<Self> {
        (self.router, self.ledger) = (router.to_owned(), ledger);
        self.roster_file = data.map(|folder| StateFile::new(folder, ROSTER_FILE));
        if let Some((_, listing)) = &self.file {
            let saved = self.roster_file.as_ref().map(StateFile::load).transpose()?;
            *self.roster.get_mut() = saved.unwrap_or_default();
            self.review(&listing.read());
        }
        Ok(self)
    }

    /// The tenant of a request that bears `key`, or `None` if it may not be served.
    pub fn identify(&self, key: Option<&[u8]>) -> Option<Tenant> {
        let name = match (&self.file, key.map(hash)) {
            (Some((_, listing)), hash) => {
                let listing = listing.read();
                let name = listing.keys.get(&hash?)?;
                return Some(self.ledger.get().tenant(name.clone(), &listing.tenants[name].keys));
            }
            (None, Some(hash)) => hex::encode(&hash[..NAME_BYTES]).into(),
            (None, None) => KEYLESS.into(),
        };
        Some(self.ledger.get().tenant(name, &Keys::new()))
    }

    /// The tenant that has `name` now.
    pub fn named(&self, name: &str) -> Tenant {
        let listing = self.file.as_ref().map(|(_, listing)| listing.read());
        let settings = listing.as_ref().and_then(|listing| listing.tenants.get(name));
        self.ledger
            .get()
            .tenant(name.into(), settings.map_or(&Keys::new(), |settings| &settings.keys))
    }

    /// The tenant that an operator means by `text`, which is taken for a key only if it is no name.
    pub fn by_name_or_key(&self, text: &str) -> Tenant {
        let is_name = match &self.file {
            Some(_) => self.admits(text),
            None => text == KEYLESS || hex::decode(text).is_ok_and(|it| it.len() == NAME_BYTES),
        };
        let by_key = (!is_name).then(|| self.identify(Some(text.as_bytes()))).flatten();
        by_key.unwrap_or_else(|| self.named(text))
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

    /// Call before a purge of `name`. If the file has no keys for it now, its holder is removed,
    /// so that a router whose file lags cannot fill the cache of whoever is given the name next.
    pub async fn prepare_purge(&self, name: &str) {
        let Some((path, _)) = &self.file else { return };
        let review = async {
            let _reading = self.reading.lock().await;
            if let Ok(mut listing) = file::parse(path, read(path).await) {
                listing.tenants.retain(|it, settings| **it != *name || !settings.keys.is_empty());
                self.review(&listing);
            }
        };
        _ = timeout(PURGE_READING, review).await;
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
            self.cancel_watches(|tenant| ledger.is_retired(tenant));
            changes.changed().await.expect("this holds the ledger");
        }
    }

    fn cancel_watches(&self, is_ended: impl Fn(&Tenant) -> bool) {
        let ended: Vec<_> = (self.watches.lock().values())
            .filter(|(tenant, _)| is_ended(tenant))
            .map(|(_, token)| token.clone())
            .collect();
        ended.iter().for_each(CancellationToken::cancel);
    }

    /// It compares contents, because neither timestamps nor file notifications survive every way
    /// of replacing a file, such as a Kubernetes secret's swap of links.
    async fn reload(&self) -> ! {
        let Some((path, listing)) = &self.file else { std::future::pending().await };
        let follow_file = async || -> ! {
            let mut ticks = interval(READING_INTERVAL);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            // Whether the contents are good, once they have been parsed.
            let (mut last_read, mut is_good) = (None, None);
            loop {
                ticks.tick().await;
                let _reading = self.reading.lock().await;
                let bytes = read(path).await;
                match is_good {
                    // They must be read twice, so that a quick rewrite refuses nobody's key.
                    // One reading is enough to show that a name was vacant.
                    _ if last_read.as_ref() != Some(&bytes) => {
                        file::parse(path, bytes.clone()).iter().for_each(|it| self.review(it));
                        (last_read, is_good) = (Some(bytes), None);
                    }
                    None => {
                        let replaced = file::parse(path, bytes).map(|it| self.replace(listing, it));
                        if let Err(error) = &replaced {
                            error!("the earlier tenants stay in force: {error:#}");
                        }
                        is_good = Some(replaced.is_ok());
                    }
                    Some(true) if self.roster.lock().has_missing() => self.review(&listing.read()),
                    Some(_) => {}
                }
            }
        };
        tokio::select! {
            never = follow_file() => never,
            never = self.remember() => never,
        }
    }

    fn replace(&self, listing: &RwLock<Listing>, new: Listing) {
        // First, so that a new key never meets the generation of its name's last holder.
        self.review(&new);
        if new != *listing.read() {
            info!(keys = new.keys.len(), "reloaded the tenants file");
            *listing.write() = new;
        }
    }

    /// Draws the conclusions from one good reading of the file.
    fn review(&self, listing: &Listing) {
        let file = listing.tenants.iter().map(|(name, settings)| (name, &settings.keys)).collect();
        let mut ledger = Ledger::clone(&self.ledger.get());
        let mut roster = self.roster.lock();
        let movements = roster.read(&self.router, &file, &mut ledger, unix_time());
        self.ledger.merge(&ledger);
        let mut overdue = BTreeSet::new();
        for (tenant, movement) in movements {
            self.roster_changed.notify_one();
            match movement {
                Movement::Vanished => info!(?tenant, "a tenant is missing, and will be removed"),
                Movement::Overdue => _ = overdue.insert(tenant),
                Movement::Returned => info!(?tenant, "a missing tenant is back, with its cache"),
                Movement::Removed => info!(?tenant, "a tenant was removed, with its cache"),
                Movement::Added | Movement::Rotated => {}
            }
        }
        if !overdue.is_empty() {
            self.cancel_watches(|tenant| overdue.contains(tenant.as_str()));
        }
    }

    /// Apart from reloading, so that a disk that hangs cannot keep a key from being revoked.
    async fn remember(&self) -> ! {
        let Some(file) = &self.roster_file else { std::future::pending().await };
        loop {
            self.roster_changed.notified().await;
            let roster = self.roster.lock().clone();
            // First, or a crash between the two would forget a removal.
            self.ledger.saved().await;
            if let Err(error) = file.save_in_background(roster).await {
                error!("{error:#}");
            }
        }
    }
}
