//! One stopped node's folder, and the steps that migrate it.
//!
//! The stamp comes last, and each step before it can be repeated, so a kill loses nothing.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use quillpath_core::ledger::Ledger;
use quillpath_core::stamp::{ClusterId, DiskRole, Stamp};
use quillpath_node::ledger::owners_file;
use quillpath_node::link::Keys;
use quillpath_node::mint::mint;
use quillpath_node::state::StateFile;
use quillpath_store::disk;
use serde_json::json;

use crate::files::{
    self, BEFORE_MIGRATION, FIRST_PLACE, FOUNDERS, Format, KEPT_LEDGER, LEDGER, ROSTERS,
    SECOND_LEDGER,
};
use crate::ledger::{Mark, Saved, disk_first_opened_at};
use crate::{Advice, database};

/// A running router of 0.2.0 or c50942ea saves its ledger again within a second.
const REPAIR_TIME: Duration = Duration::from_secs(2);

pub struct Folder {
    path: PathBuf,
    lock: Lock,
}

enum Lock {
    Router(#[expect(dead_code, reason = "it is held")] File),
    Store(Arc<disk::Folder>),
}

/// What all the folders of one cluster are migrated with.
pub struct Terms<'a> {
    pub cluster: ClusterId,
    /// That of the secret in force.
    pub mark: Mark,
    pub keys: &'a Keys,
    /// Whether routers are known to have stopped. Most held no lock on their folders.
    pub is_stopped: bool,
}

impl Folder {
    pub fn lock(path: &Path, role: DiskRole) -> Result<Self> {
        let shown = path.display();
        let lock = match role {
            DiskRole::Store => {
                disk::ensure_not_anothers(path)?;
                Lock::Store(disk::Folder::claim(path)?.into())
            }
            DiskRole::Router => {
                let handle = File::open(path).with_context(|| format!("cannot open {shown}"))?;
                match handle.try_lock() {
                    Err(TryLockError::WouldBlock) => return Err(in_use(path)),
                    locked => locked.with_context(|| format!("cannot lock {shown}"))?,
                }
                Lock::Router(handle)
            }
        };
        Ok(Self { path: path.into(), lock })
    }

    fn role(&self) -> DiskRole {
        match self.lock {
            Lock::Router(_) => DiskRole::Router,
            Lock::Store(_) => DiskRole::Store,
        }
    }

    pub fn migrate(&self, terms: &Terms, advice: &mut Advice) -> Result<()> {
        let path = &self.path;
        if self.role() == DiskRole::Store {
            // A router gives it a sound one before it is sent any work.
            for name in [LEDGER, KEPT_LEDGER, SECOND_LEDGER] {
                StateFile::new(path, name).set_aside_if_damaged()?;
            }
        }
        let todays = files::todays_ledger(path)?;
        if let Some(found) =
            todays.as_ref().and_then(|it| it.cluster).filter(|it| *it != terms.cluster)
        {
            bail!("its ledger belongs to the cluster {found}, and not to {}", terms.cluster);
        }
        let old = if todays.is_none() { self.read_ledgers()? } else { Vec::new() };

        self.bar_earlier_programs().context("cannot close it to earlier releases")?;
        if !old.is_empty() {
            self.keep_old_records(&old)?;
            if self.role() == DiskRole::Router && !terms.is_stopped {
                self.ensure_router_has_stopped()?;
            }
            self.replace_ledger(old, terms, advice)?;
        }
        if let Lock::Store(folder) = &self.lock {
            database::convert_in(folder)?;
        }
        // A backup lacks that file, so a restored folder does not confirm for its original.
        let disk = StateFile::new(path, FIRST_PLACE).peek::<String>();
        let disk = disk.map_or_else(mint, |it| disk_first_opened_at(&it));
        StateFile::new(path, Stamp::FILE).save(&Stamp::new(terms.cluster, disk, self.role()))
    }

    /// Stores exit at a format of blocks that they do not know. Most routers would write over a ledger
    /// that they cannot read, but all exit at a folder in the place of one of their records.
    fn bar_earlier_programs(&self) -> io::Result<()> {
        if self.role() == DiskRole::Store {
            fs::write(self.path.join(disk::MIGRATED), "")?;
        } else {
            for [record, kept] in [ROSTERS, FOUNDERS].map(|it| it.map(|it| self.path.join(it))) {
                if record.is_file() {
                    fs::rename(&record, kept)?;
                }
                fs::create_dir_all(record)?;
            }
        }
        File::open(&self.path)?.sync_all()
    }

    /// Shows a router that may be running a ledger that lacks all that it knows, which makes it save
    /// its own. Call it once the old ledger has been kept.
    fn ensure_router_has_stopped(&self) -> Result<()> {
        let ledger = StateFile::new(&self.path, LEDGER);
        ledger.save(&json!({"facts": {}, "is_bait": true}))?;
        std::thread::sleep(REPAIR_TIME);
        if ledger.peek::<Format>().is_some_and(|it| it.is_bait) {
            return Ok(());
        }
        // That router may have to restart before it is upgraded.
        let [record, kept] = FOUNDERS.map(|it| self.path.join(it));
        fs::remove_dir(&record)?;
        if kept.is_file() {
            fs::rename(kept, record)?;
        }
        Err(in_use(&self.path))
    }

    /// Those that the last release would have believed, with its own first.
    fn read_ledgers(&self) -> Result<Vec<Saved>> {
        let read = |name| files::read::<Saved>(&self.path, name);
        let mut all = Vec::from_iter(files::old_ledger(&self.path)?);
        if all.iter().all(Saved::lacks_ids) {
            all.extend(read(KEPT_LEDGER)?);
            all.extend(read(SECOND_LEDGER)?);
        } else {
            // It adds only what 0.2.0 has dropped from the first, if that ran again.
            all.extend(read(SECOND_LEDGER).unwrap_or_default());
        }
        if all.is_empty() && database::path_in(&self.path).try_exists()? {
            // Its release kept no ledger, and nothing shows that once the blocks are converted.
            StateFile::new(&self.path, KEPT_LEDGER).save(&json!({"tenants": {}}))?;
            all.extend(read(KEPT_LEDGER)?);
        }
        Ok(all)
    }

    fn keep_old_records(&self, old: &[Saved]) -> Result<()> {
        let (ledger, owners) = (self.path.join(LEDGER), owners_file(&self.path));
        if files::has_old_ledger(&self.path)? {
            StateFile::new(&self.path, BEFORE_MIGRATION).copy_from(&ledger)?;
        }
        let seeds = Vec::from_iter(old.iter().flat_map(Saved::seeds));
        if self.role() == DiskRole::Store && owners.stamp().is_none() && !seeds.is_empty() {
            owners.save(&seeds)?;
        }
        Ok(())
    }

    fn replace_ledger(&self, old: Vec<Saved>, terms: &Terms, advice: &mut Advice) -> Result<()> {
        let lacks_ids = old.iter().all(Saved::lacks_ids);
        let last = old.iter().find_map(|it| it.mark);
        let mark = terms.mark;
        if last.is_some_and(|it| it != mark) {
            advice.insert(format!(
                "{} was last used under another cluster secret, so only its removals count.",
                self.path.display()
            ));
        }
        let all = old.into_iter().map(|it| it.today(terms.cluster, mark, advice));
        let mut all = all.collect::<Result<Vec<Ledger>>>()?;
        let mut ledger = all.swap_remove(0);
        all.iter().for_each(|it| ledger.merge(it));
        if ledger.has_earlier_caches() && lacks_ids {
            advice.insert(
                "These caches are from before tenants had ids. If the routers have a tenants file, \
                 run `quillpath tenant migrate --tenants FILE --from DIR` once."
                    .into(),
            );
        }
        if self.role() == DiskRole::Store {
            // It is the operator's word that routers wrote this.
            ledger.seal = terms.keys.seal(ledger.digest());
        }
        StateFile::new(&self.path, LEDGER).save(&ledger)
    }
}

fn in_use(folder: &Path) -> anyhow::Error {
    anyhow::anyhow!("a router is using {}. Stop it first", folder.display())
}
