//! A node's copy of the cluster's [`Ledger`], and the file in which routers and stores keep it.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use futures_util::TryFutureExt;
use parking_lot::Mutex;
use quillpath_core::ledger::{ClusterId, Ledger, Retired, Saved};
use quillpath_core::model::ModelSpec;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::link::Network;
use crate::state::{Stamp, StateFile, on_own_thread};

const FILE: &str = "ledger.json";
/// Routers of releases 4998ff3 and 9bb35fe kept their tenants' keys here. It is now an empty folder,
/// at which they refuse to start: they would give each name's first cache to whoever has the name.
pub const OLD_ROSTER_FILE: &str = "tenants.json";
/// Work that was under way when its tenant was retired may add to a cache afterwards. By this time
/// its router has cancelled it, or has lost its link.
const STRAGGLERS: Duration = Duration::from_secs(12);
/// A router is out of touch this long after it last said otherwise, as after a pause.
const TOUCH: Duration = Duration::from_millis(500);
/// A file is written whole, so the next write waits for some times as long as each tenant takes.
const REST_PER_TENANT: Duration = Duration::from_micros(20);
const LONGEST_REST: Duration = Duration::from_secs(1);
const SAVE_RETRY: Duration = Duration::from_secs(1);
const FILE_CHECK: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct SharedLedger {
    current: watch::Sender<Arc<Ledger>>,
    /// What the file holds, if there is one.
    saved: Arc<OnceLock<watch::Receiver<Arc<Ledger>>>>,
    started: Instant,
    is_store: Arc<AtomicBool>,
    /// When this router last had every node that answers, and at least one.
    in_touch_at: Arc<Mutex<Option<Instant>>>,
}

impl Default for SharedLedger {
    fn default() -> Self {
        let (current, saved, is_store, in_touch_at) = Default::default();
        Self { current, saved, started: Instant::now(), is_store, in_touch_at }
    }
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
                ledger.learn(&news, self.weight());
            });
        }
    }

    /// The nodes have told this router of every other that they reach. Call several times a second.
    pub fn note_in_touch(&self) {
        *self.in_touch_at.lock() = Some(Instant::now());
    }

    pub fn is_in_touch(&self) -> bool {
        self.in_touch_at.lock().is_some_and(|at| at.elapsed() < TOUCH)
    }

    /// How much this node's word counts between rival caches. A store serves no requests, so it
    /// cannot tell which are in use.
    fn weight(&self) -> u64 {
        match self.is_store.load(Ordering::Relaxed) {
            true => 0,
            false => 1 + self.started.elapsed().as_millis() as u64,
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

    /// As [`keep_tenants_in`](Self::keep_tenants_in), for a node that keeps blocks there too.
    pub fn keep_in_store(&self, folder: &Path) -> Result<()> {
        self.keep_tenants_in(folder)?;
        self.is_store.store(true, Ordering::Relaxed);
        self.change(Ledger::note_store);
        Ok(())
    }

    fn keep(&self, folder: &Path, believed: fn(Ledger) -> Ledger) -> Result<()> {
        let file = StateFile::new(folder, FILE);
        // First, so that a file which is replaced meanwhile is read again, and no other is.
        let stamp = file.stamp();
        let mut found: Saved = file.load()?;
        // Their `up` replaces the ledger before its router refuses the folder.
        if is_upgraded(folder) {
            found.drop_heritage();
        }
        let found = believed(found.in_cluster(self.get().cluster));
        self.merge(&found);
        let (saved, watcher) = watch::channel(Arc::new(found));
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
                let tenants = ledger.tenant_count();
                saved.send_replace(ledger);
                rest_after_saving(tenants).await;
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

pub async fn rest_after_saving(tenants: usize) {
    sleep(LONGEST_REST.min(REST_PER_TENANT * tenants as u32)).await;
}

pub fn is_upgraded(folder: &Path) -> bool {
    folder.join(OLD_ROSTER_FILE).is_dir()
}

/// Notes that a store's folder has blocks of a release that kept no ledger. Call before they are
/// converted, since nothing shows it afterwards.
pub fn note_heritage_in(folder: &Path) -> Result<()> {
    match folder.join(FILE).try_exists()? {
        true => Ok(()),
        false => StateFile::new(folder, FILE).save(&serde_json::json!({"tenants": {}})),
    }
}

/// A ledger as it is sent: in at least one part, with this node's time.
pub fn in_parts(mut ledger: Ledger) -> impl DoubleEndedIterator<Item = Box<Ledger>> {
    ledger.note_sending(unix_time());
    ledger.into_parts().into_iter().map(Box::new)
}

pub fn unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
