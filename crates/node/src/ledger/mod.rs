//! A node's copy of the cluster's [`Ledger`], and the file in which routers and stores keep it.

mod folder;
mod saving;

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use parking_lot::Mutex;
use quillpath_core::ledger::{Fingerprint, Ledger, Retired, SecretMark};
use quillpath_core::model::ModelSpec;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use self::folder::FILE;
pub use self::folder::{
    found_in, has_ledger, merge_folders, owners_file, read_owners, retire_router,
    set_damaged_ledgers_aside,
};
use crate::link::Network;
use crate::state::{Stamp, StateFile};

/// Work that was under way when its tenant was retired may add to a cache afterwards. By this time
/// its router has cancelled it, or has lost its link.
const STRAGGLERS: Duration = Duration::from_secs(12);

#[derive(Clone, Default)]
pub struct SharedLedger {
    current: watch::Sender<Arc<Ledger>>,
    /// What goes into the file before it is current.
    ahead: watch::Sender<Arc<Ledger>>,
    /// What the file holds, if it is being kept up to date.
    saved: Arc<OnceLock<watch::Receiver<Arc<Ledger>>>>,
    /// What does that, until it is started.
    saving: Arc<Mutex<Option<Saving>>>,
    fingerprinted: Arc<Mutex<(Arc<Ledger>, Fingerprint)>>,
}

struct Saving {
    folder: Arc<Path>,
    stamp: Option<Stamp>,
    disk: Option<quillpath_core::stamp::Stamp>,
    found: Ledger,
    is_copy: bool,
}

impl SharedLedger {
    /// Call before anything is loaded or heard.
    pub fn belong_to(&self, network: &Network) {
        let secret = SecretMark::of(&network.keyed(ModelSpec::engine("")));
        self.change(|ledger| (ledger.cluster, ledger.secret) = (network.cluster(), secret));
    }

    pub fn get(&self) -> Arc<Ledger> {
        self.current.borrow().clone()
    }

    /// The same with its fingerprint, which is worked out once.
    pub fn fingerprinted(&self) -> (Arc<Ledger>, Fingerprint) {
        let (mut last, current) = (self.fingerprinted.lock(), self.get());
        if !Arc::ptr_eq(&last.0, &current) {
            *last = (current.clone(), current.fingerprint());
        }
        last.clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<Ledger>> {
        self.current.subscribe()
    }

    pub fn change(&self, change: impl FnOnce(&mut Ledger)) {
        self.current.send_modify(|ledger| change(Arc::make_mut(ledger)));
    }

    /// Takes in what another node knows. Subscribers wake only if some of it is new.
    pub fn merge(&self, heard: &Ledger) {
        let news = heard.news_for(&self.get());
        if !news.is_empty() {
            self.change(|ledger| ledger.merge(&news));
        }
    }

    /// Calls `sweep` whenever tenants are removed or purged, and once more a little later.
    pub async fn follow_retirements(self, sweep: impl Fn(Retired)) {
        let (mut changes, mut swept, mut again) = (self.subscribe(), Retired::default(), None);
        loop {
            let retired = changes.borrow_and_update().retired();
            if retired.renew(&mut swept) {
                again = Some(Instant::now() + STRAGGLERS);
                sweep(swept.clone());
            }
            match again {
                Some(due) if timeout_at(due, changes.changed()).await.is_err() => {
                    again = None;
                    sweep(swept.clone());
                }
                Some(_) => {}
                None => _ = changes.changed().await,
            }
        }
    }

    /// Reads the copy in `folder`. Call once.
    pub fn read_from(&self, folder: &Path) -> Result<()> {
        // First, so that a file which is replaced meanwhile is read again, and no other is.
        let file = StateFile::new(folder, FILE);
        let (stamp, is_copy) = (file.stamp(), file.is_copy());
        let found = folder::read(folder, self.get().cluster)?;
        let disk = crate::stamp::read(folder)?;
        self.merge(&found);
        *self.saving.lock() = Some(Saving { folder: folder.into(), stamp, disk, found, is_copy });
        Ok(())
    }

    /// Whether the file that was read is known to be a copy. Ask before it is kept saved.
    pub fn was_copied(&self) -> bool {
        self.saving.lock().as_ref().is_some_and(|it| it.is_copy)
    }

    /// Writes every change from now on to the folder that has been read, if one has.
    pub fn keep_saved(&self) {
        let Some(Saving { folder, stamp, disk, found, .. }) = self.saving.lock().take() else {
            return;
        };
        let (saved, watcher) = watch::channel(found.into());
        self.saved.set(watcher).expect("a ledger has one file");
        let wanted = (self.subscribe(), self.ahead.subscribe());
        tokio::spawn(saving::keep_saved(wanted, folder, (stamp, disk), saved));
    }

    /// Waits until all that is known now would outlast a restart. False if it saves no file.
    pub async fn saved(&self) -> bool {
        self.holds(&self.get()).await
    }

    /// Merges `news` only once it would outlast a restart, since linked nodes hear of each change.
    pub async fn merge_once_saved(&self, news: &Ledger) {
        self.ahead.send_modify(|ahead| Arc::make_mut(ahead).merge(news));
        if self.holds(news).await {
            self.merge(news);
        }
    }

    async fn holds(&self, wanted: &Ledger) -> bool {
        let Some(mut saved) = self.saved.get().cloned() else { return false };
        saved.wait_for(|saved| wanted.news_for(saved).is_empty()).await.is_ok()
    }
}

/// A ledger as it is sent: in at least one part.
pub fn in_parts(ledger: Ledger) -> impl DoubleEndedIterator<Item = Box<Ledger>> {
    ledger.into_parts().into_iter().map(Box::new)
}

pub fn unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
