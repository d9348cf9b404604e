//! Keeps a node's folder up to date with its ledger, whatever happens to the file meanwhile.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use quillpath_core::ledger::Ledger;
use quillpath_core::stamp::{DiskRole, Stamp as DiskStamp};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::folder::FILE;
use crate::state::{Stamp, StateFile, on_own_thread};

/// A file is written whole, so the next write waits for some times as long as each name takes.
const REST_PER_NAME: Duration = Duration::from_micros(20);
const LONGEST_REST: Duration = Duration::from_secs(1);
const SAVE_RETRY: Duration = Duration::from_secs(1);
const FILE_CHECK: Duration = Duration::from_secs(1);

type Watched = watch::Receiver<Arc<Ledger>>;

pub(super) async fn keep_saved(
    (mut current, mut ahead): (Watched, Watched),
    folder: Arc<Path>,
    (mut stamp, disk): (Option<Stamp>, Option<DiskStamp>),
    saved: watch::Sender<Arc<Ledger>>,
) {
    let mut is_failing = false;
    loop {
        let last = saved.borrow().clone();
        let unsaved = match timeout(FILE_CHECK, beyond(&last, &mut current, &mut ahead)).await {
            Ok(Some(ledger)) => Some(ledger),
            Ok(None) => return,
            Err(_) => None,
        };
        let (folder, new, old) = (folder.clone(), unsaved.clone(), saved.borrow().clone());
        let writing = on_own_thread(move || {
            match new {
                Some(ledger) => save(&folder, &ledger),
                None => repair(&folder, stamp, &old),
            }
            .and_then(|it| restamp(&folder, disk).map(|()| it))
        });
        match writing.await.unwrap_or_else(|error| Err(error.into())) {
            Ok(new) => (is_failing, stamp) = (false, new),
            Err(error) => {
                if !std::mem::replace(&mut is_failing, true) {
                    tracing::error!("{error:#}; trying again every second");
                }
                sleep(SAVE_RETRY).await;
                continue;
            }
        }
        if let Some(ledger) = unsaved {
            let rest = LONGEST_REST.min(REST_PER_NAME * ledger.name_count() as u32);
            saved.send_replace(ledger);
            sleep(rest).await;
        }
    }
}

/// Waits until the file should hold more than it has `saved`, and gives all that it should.
async fn beyond(saved: &Ledger, current: &mut Watched, ahead: &mut Watched) -> Option<Arc<Ledger>> {
    loop {
        let mut wanted = current.borrow_and_update().clone();
        let early = ahead.borrow_and_update().news_for(&wanted);
        if !early.is_empty() {
            Arc::make_mut(&mut wanted).merge(&early);
        }
        if !wanted.news_for(saved).is_empty() {
            return Some(wanted);
        }
        tokio::select! {
            changed = current.changed() => changed.ok()?,
            changed = ahead.changed() => changed.ok()?,
        }
    }
}

/// A router's folder that is emptied while it runs is still its own. A store's may have had blocks.
fn restamp(folder: &Path, disk: Option<DiskStamp>) -> Result<()> {
    let file = StateFile::new(folder, DiskStamp::FILE);
    let disk = disk.filter(|it| it.role == DiskRole::Router && file.stamp().is_none());
    disk.filter(|_| folder.is_dir()).map_or(Ok(()), |it| file.save(&it))
}

fn save(folder: &Path, ledger: &Ledger) -> Result<Option<Stamp>> {
    let file = StateFile::new(folder, FILE);
    file.save(ledger).map(|()| file.stamp())
}

/// Puts `ours` back if the file has been deleted, damaged or replaced by one that lacks some of it.
/// What else that one knows is left for the node's next start. A folder that is away may come back,
/// so none is made in its place.
fn repair(folder: &Path, last: Option<Stamp>, ours: &Ledger) -> Result<Option<Stamp>> {
    let file = StateFile::new(folder, FILE);
    let stamp = file.stamp();
    if stamp == last || !folder.is_dir() {
        return Ok(last);
    }
    let mut found =
        file.peek::<Ledger>().filter(|it| it.cluster == ours.cluster).unwrap_or_default();
    found.cluster = ours.cluster;
    if ours.news_for(&found).is_empty() {
        return Ok(stamp);
    }
    tracing::warn!("{} was lost or replaced, and is written again", folder.join(FILE).display());
    found.merge(ours);
    save(folder, &found)
}
