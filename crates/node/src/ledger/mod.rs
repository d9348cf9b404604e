//! A node's copy of the cluster's [`Ledger`], and the file in which routers and stores keep it.

mod folder;

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use futures_util::TryFutureExt;
use quillpath_core::ledger::{Claims, ClusterId, Ledger, Retired, Saved};
use quillpath_core::model::ModelSpec;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::folder::FILE;
pub use self::folder::{
    bar_earlier_routers, is_current, merge_folders, note_heritage_in, owners_file, read_owners,
    set_damaged_ledgers_aside,
};
use crate::link::Network;
use crate::state::{Stamp, StateFile, on_own_thread};

/// Work that was under way when its tenant was retired may add to a cache afterwards. By this time
/// its router has cancelled it, or has lost its link.
const STRAGGLERS: Duration = Duration::from_secs(12);
/// A file is written whole, so the next write waits for some times as long as each name takes.
const REST_PER_NAME: Duration = Duration::from_micros(20);
const LONGEST_REST: Duration = Duration::from_secs(1);
const SAVE_RETRY: Duration = Duration::from_secs(1);
const FILE_CHECK: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct SharedLedger {
    current: watch::Sender<Arc<Ledger>>,
    /// What the file holds, if there is one.
    saved: Arc<OnceLock<watch::Receiver<Arc<Ledger>>>>,
}

impl SharedLedger {
    /// Call before anything is loaded or heard.
    pub fn belong_to(&self, network: &Network) {
        self.change(|ledger| ledger.cluster = ClusterId::of(&network.keyed(ModelSpec::engine(""))));
    }

    pub fn get(&self) -> Arc<Ledger> {
        self.current.borrow().clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<Ledger>> {
        self.current.subscribe()
    }

    pub fn change(&self, change: impl FnOnce(&mut Ledger)) {
        self.current.send_modify(|ledger| change(Arc::make_mut(ledger)));
    }

    /// Takes in what another node knows. Subscribers wake only if some of it is new.
    pub fn merge(&self, heard: &Ledger) {
        let mut news = heard.news_for(&self.get());
        if !news.is_empty() {
            self.change(|ledger| {
                news.correct_dates(ledger, unix_time());
                ledger.merge(&news);
            });
        }
    }

    pub fn add_claims(&self, heard: &Claims) {
        if !self.get().has_claims(heard) {
            self.change(|ledger| ledger.add_claims(heard));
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

    /// Reads the copy in `folder`, and writes every change to it from now on. Call once.
    pub fn keep_in(&self, folder: &Path) -> Result<()> {
        self.keep(folder, std::convert::identity)
    }

    /// The same for a folder that an earlier release may have used in another cluster. Its
    /// definitions count only until the cluster has been heard.
    pub fn keep_doubtfully_in(&self, folder: &Path) -> Result<()> {
        self.keep(folder, |found| found.with_old_models_proposed(unix_time()))
    }

    /// The same for a node that believes its folder only about tenants. The disk may have come
    /// from another cluster, whose definitions would turn every worker away.
    pub fn keep_tenants_in(&self, folder: &Path) -> Result<()> {
        self.keep(folder, Ledger::without_models)
    }

    fn keep(&self, folder: &Path, believed: fn(Ledger) -> Ledger) -> Result<()> {
        let file = StateFile::new(folder, FILE);
        // First, so that a file which is replaced meanwhile is read again, and no other is.
        let stamp = file.stamp();
        let (found, is_current) = folder::read(folder, self.get().cluster)?;
        let found = believed(found);
        self.merge(&found);
        let (saved, watcher) =
            watch::channel(if is_current { found.into() } else { Arc::default() });
        self.saved.set(watcher).expect("a ledger has one file");
        tokio::spawn(keep_saved(self.subscribe(), file, stamp, saved));
        Ok(())
    }

    /// Waits until all that is known now would outlast a restart. False if the node has no file.
    pub async fn saved(&self) -> bool {
        let Some(mut saved) = self.saved.get().cloned() else { return false };
        let wanted = self.get();
        saved.wait_for(|saved| wanted.news_for(saved).is_empty()).await.is_ok()
    }
}

async fn keep_saved(
    mut current: watch::Receiver<Arc<Ledger>>,
    file: StateFile,
    mut stamp: Option<Stamp>,
    saved: watch::Sender<Arc<Ledger>>,
) {
    let mut is_failing = false;
    loop {
        let unsaved = current.wait_for(|ledger| !ledger.news_for(&saved.borrow()).is_empty());
        let ledger = match timeout(FILE_CHECK, unsaved.map_ok(|ledger| ledger.clone())).await {
            Ok(Ok(ledger)) => ledger,
            Ok(Err(_)) => return,
            Err(_) => {
                let (file, ours) = (file.clone(), saved.borrow().clone());
                let Ok(found) = on_own_thread(move || look_at(&file, stamp, &ours)).await else {
                    continue;
                };
                stamp = found.0;
                found.1.into_iter().for_each(|older| _ = saved.send_replace(older.into()));
                continue;
            }
        };
        let (copy, written) = (file.clone(), ledger.clone());
        let saving = on_own_thread(move || copy.save(&written).map(|()| copy.stamp())).await;
        match saving.unwrap_or_else(|error| Err(error.into())) {
            Ok(new) => {
                (is_failing, stamp) = (false, new);
                let names = ledger.name_count();
                saved.send_replace(ledger);
                sleep(LONGEST_REST.min(REST_PER_NAME * names as u32)).await;
            }
            Err(error) => {
                if !std::mem::replace(&mut is_failing, true) {
                    tracing::error!("{error:#}; trying again every second");
                }
                sleep(SAVE_RETRY).await;
            }
        }
    }
}

/// The file's stamp, and its ledger if a restore has put an older one there. One that knows more than
/// this node does is left for its next start.
fn look_at(
    file: &StateFile,
    last: Option<Stamp>,
    ours: &Ledger,
) -> (Option<Stamp>, Option<Ledger>) {
    let stamp = file.stamp();
    let found = (stamp != last).then(|| file.peek::<Saved>()).flatten();
    let found = found.map(|it| it.in_cluster(ours.cluster));
    (stamp, found.filter(|it| it.news_for(ours).is_empty()))
}

/// A ledger as it is sent: in at least one part, with this node's time.
pub fn in_parts(mut ledger: Ledger) -> impl DoubleEndedIterator<Item = Box<Ledger>> {
    ledger.note_sending(unix_time());
    ledger.into_parts().into_iter().map(Box::new)
}

pub fn unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
