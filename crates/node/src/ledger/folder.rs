//! The files in which a node keeps its ledger and its blocks' owners.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use quillpath_core::Owner;
use quillpath_core::ledger::{Disk, Here, Ledger};
use quillpath_core::stamp::{ClusterId, DiskRole};

use super::unix_time;
use crate::stamp;
use crate::state::StateFile;

pub(super) const FILE: &str = "ledger.json";
const OWNERS_FILE: &str = "owners.json";

/// It is empty if `folder` has none. One that was copied in from another cluster is refused.
pub(super) fn read(folder: &Path, cluster: Option<ClusterId>) -> Result<Ledger> {
    let mut found: Ledger = StateFile::new(folder, FILE).load()?;
    if let Some((theirs, ours)) = found.cluster.zip(cluster).filter(|it| it.0 != it.1) {
        let shown = folder.join(FILE);
        bail!("{} is of the cluster {theirs}, and not of {ours}. Move it away", shown.display());
    }
    found.cluster = found.cluster.or(cluster);
    Ok(found)
}

pub fn has_ledger(folder: &Path) -> Result<bool> {
    let path = folder.join(FILE);
    path.try_exists().with_context(|| format!("cannot read {}", path.display()))
}

/// Writes a cluster's first ledger in a router's folder that has none.
pub fn found_in(folder: &Path, cluster: ClusterId) -> Result<()> {
    if let Some(stamp) = stamp::read(folder)? {
        let shown = folder.display();
        ensure!(!has_ledger(folder)?, "{shown} has the ledger of {} already", stamp.cluster);
    }
    stamp::open(folder, cluster, DiskRole::Router)?;
    let mut first = read(folder, Some(cluster))?;
    first.found(crate::mint::number(), unix_time());
    StateFile::new(folder, FILE).save(&first)
}

/// Gives the ledger of a router that will not run to the stopped `heir`, and strikes the first off
/// there. The folder is named after its router.
pub fn retire_router(folder: &Path, heir: &Path, here: &Here) -> Result<()> {
    let cluster = here.cluster;
    let Some(stamp) = stamp::read(folder)? else { return Ok(()) };
    stamp::ensure_fits(folder, stamp, cluster, DiskRole::Router)?;
    stamp::open(heir, cluster, DiskRole::Router)?;
    let mut both = read(heir, Some(cluster))?;
    let before = both.clone();
    both.merge(&read(folder, Some(cluster))?);
    let node = folder.file_name().unwrap_or_default().to_string_lossy().into();
    let disk = Disk { node, id: stamp.disk };
    both.members.disks.claim(here, &disk);
    both.members.disks.strike_disk(&disk);
    if both == before { Ok(()) } else { StateFile::new(heir, FILE).save(&both) }
}

/// For a store, which is sent no work until a router has given it a sound ledger. Only `/explain`
/// needs its list of owners.
pub fn set_damaged_ledgers_aside(folder: &Path) -> Result<()> {
    [FILE, OWNERS_FILE].iter().try_for_each(|it| StateFile::new(folder, it).set_aside_if_damaged())
}

/// A store's list of its blocks' owners, each with its seed.
pub fn owners_file(folder: &Path) -> StateFile {
    StateFile::new(folder, OWNERS_FILE)
}

pub fn read_owners(folder: &Path) -> Result<Vec<(Owner, u64)>> {
    owners_file(folder).load()
}

/// Adds what a backup of a store knows to a stopped store's `folder`, which keeps its own purges.
pub fn merge_folders(backup: &Path, folder: &Path) -> Result<()> {
    let owners = BTreeMap::from_iter(read_owners(backup)?.into_iter().chain(read_owners(folder)?));
    let theirs = read(backup, None)?;
    let mut both = read(folder, theirs.cluster)?;
    both.merge(&theirs);
    if !both.is_empty() {
        StateFile::new(folder, FILE).save(&both)?;
    }
    owners_file(folder).save(&Vec::from_iter(owners)).context("cannot keep the blocks' owners")
}

#[cfg(test)]
mod tests {
    use quillpath_core::Tenant;
    use tempfile::tempdir;

    use super::*;
    use crate::mint::mint;

    #[test]
    fn a_ledger_that_was_copied_in_from_another_cluster_is_refused() {
        let (folder, [ours, theirs]) = (tempdir().unwrap(), [mint(), mint()]);
        found_in(folder.path(), theirs).unwrap();
        assert!(read(folder.path(), Some(theirs)).unwrap().nonce().is_some());
        let refusal = read(folder.path(), Some(ours)).unwrap_err().to_string();
        assert!([ours, theirs].iter().all(|it| refusal.contains(&it.to_string())));
    }

    #[test]
    fn a_restore_does_not_take_a_ledger_that_it_cannot_read_for_none() {
        for unreadable in 0..2 {
            let folders = [(); 2].map(|()| tempdir().unwrap());
            std::os::unix::fs::symlink(FILE, folders[unreadable].path().join(FILE)).unwrap();
            assert!(merge_folders(folders[0].path(), folders[1].path()).is_err());
        }
    }

    #[test]
    fn a_restore_keeps_the_purges_and_owners_of_both_folders() {
        let [backup, folder] = [(); 2].map(|()| tempdir().unwrap());
        let owners = ["backup's", "folder's"].map(Tenant::new);
        for (tenant, place) in owners.iter().zip([backup.path(), folder.path()]) {
            let mut ledger = Ledger::default();
            ledger.purge(tenant.as_str());
            StateFile::new(place, FILE).save(&ledger).unwrap();
            owners_file(place).save(&[(tenant.owner(), 7)]).unwrap();
        }
        merge_folders(backup.path(), folder.path()).unwrap();
        assert!(owners.iter().all(|it| read(folder.path(), None).unwrap().is_retired(it)));
        assert_eq!(read_owners(folder.path()).unwrap().len(), 2);
    }
}
