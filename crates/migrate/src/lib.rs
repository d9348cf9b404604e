//! Brings the folders of earlier releases to today's formats.
//!
//! Every reader of an older format is here, and no node depends on this crate. Migrating a folder
//! stamps it as a cluster's own, so it takes an operator's word.

pub mod caches;
mod database;
mod files;
mod folder;
mod ledger;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quillpath_core::ledger::SecretMark;
use quillpath_core::model::ModelSpec;
use quillpath_core::stamp::{ClusterId, DiskRole};
use quillpath_node::link::Keys;
use quillpath_node::stamp::{self, Folder as Found};

use self::folder::{Folder, Terms};
use self::ledger::{BridgeClaims, Mark, Saved};

/// What the operator may have to do next, each thing once.
pub type Advice = BTreeSet<String>;

/// Migrates folders, and gathers what there is to say about them.
pub struct Migration {
    keys: Keys,
    /// That of the secret in force.
    mark: Mark,
    has_secret: bool,
    /// The folders join a cluster that runs, which has accepted the secret and has its purges.
    pub joins: bool,
    /// The operator says that the secret is right, and that a store which had another was down.
    pub missed_change: bool,
    pub migrated: Vec<PathBuf>,
    pub advice: Advice,
}

impl Migration {
    /// Stores' ledgers are sealed with the secret, unless it is only a store's part.
    pub fn new(cluster_secret: Option<&Path>) -> Result<Self> {
        let keys = Keys::read(cluster_secret)?;
        let keyed = ModelSpec { key_seed: keys.seed, ..ModelSpec::engine("") };
        let (mark, has_secret) = (SecretMark::of(&keyed).0, cluster_secret.is_some());
        Ok(Self {
            keys,
            mark,
            has_secret,
            joins: false,
            missed_change: false,
            migrated: Vec::new(),
            advice: Advice::new(),
        })
    }

    /// The folder of a node that was started by hand.
    pub fn node(&mut self, path: &Path, cluster: ClusterId) -> Result<()> {
        let role = match stamp::look(path)? {
            Found::Empty => return Ok(()),
            Found::Stamped(stamp) => stamp.role,
            Found::Unmigrated if has_blocks(path)? => DiskRole::Store,
            Found::Unmigrated => DiskRole::Router,
        };
        self.all(&[(path.into(), role)], cluster, false)
    }

    /// The folders that an `up` which has stopped keeps for one cluster, its first router's first.
    pub fn cluster(&mut self, folders: &[(PathBuf, DiskRole)], cluster: ClusterId) -> Result<()> {
        self.all(folders, cluster, true)
    }

    /// Bridges keep no folder now, so this only reads. Returns whether it is a bridge's.
    pub fn bridge(&mut self, path: &Path) -> Result<bool> {
        let claims = files::read::<BridgeClaims>(path, "claims.json")?;
        Ok(claims.inspect(|it| it.advise(&mut self.advice)).is_some())
    }

    /// Only the purges of the secret in force are kept, so under a wrong one the names that have been
    /// purged would lose their caches. A store, or a router that `up` left out, may have missed a
    /// change, but that looks just like a wrong secret unless something else shows that it `is_right`.
    fn check_secret(&self, path: &Path, is_main_router: bool, is_right: bool) -> Result<()> {
        let last = last_mark(path);
        let is_converted = files::todays_ledger(path).is_ok_and(|it| it.is_some());
        if is_converted || last.is_none_or(|it| it == self.mark) {
            return Ok(());
        }
        let shown = path.display();
        ensure!(
            self.has_secret,
            "{shown} was used with a cluster secret. Give the routers' as --cluster-secret-file"
        );
        ensure!(
            !is_main_router,
            "{shown} was last used with another cluster secret. Give that as --cluster-secret-file, \
             and change the secret after the migration. If this router was down while the secret \
             changed, give it an empty folder instead"
        );
        ensure!(
            is_right,
            "{shown} was last used with another cluster secret. Give the routers' as \
             --cluster-secret-file. If that is what you gave, and this node was down while it \
             changed, run `quillpath migrate` with --missed-secret-change"
        );
        Ok(())
    }

    /// It changes no folder unless all are free and fit the secret.
    fn all(
        &mut self,
        folders: &[(PathBuf, DiskRole)],
        cluster: ClusterId,
        is_stopped: bool,
    ) -> Result<()> {
        let main_router = folders.first().filter(|it| it.1 == DiskRole::Router && !self.joins);
        let is_right = self.joins
            || self.missed_change
            || main_router.is_some_and(|it| last_mark(&it.0) == Some(self.mark));
        let mut due = Vec::new();
        for (place, (path, role)) in folders.iter().enumerate() {
            match stamp::look(path)? {
                Found::Empty => {}
                Found::Stamped(stamp) => stamp::ensure_fits(path, stamp, cluster, *role)?,
                Found::Unmigrated => {
                    due.push((path, Folder::lock(path, *role)?));
                    self.check_secret(path, place == 0 && main_router.is_some(), is_right)?;
                }
            }
        }
        let terms = Terms { cluster, mark: self.mark, keys: &self.keys, is_stopped };
        for (path, folder) in due {
            let outcome = folder.migrate(&terms, &mut self.advice);
            outcome.with_context(|| format!("cannot migrate {}", path.display()))?;
            self.migrated.push(path.clone());
        }
        Ok(())
    }
}

/// That of the secret which an earlier release last had. A damaged ledger is dealt with later.
fn last_mark(folder: &Path) -> Option<Mark> {
    files::old_ledger::<Saved>(folder).unwrap_or_default().and_then(|it| it.mark)
}

pub fn needs_migration(folders: &[(PathBuf, DiskRole)]) -> Result<bool> {
    let found = folders.iter().map(|it| stamp::look(&it.0)).collect::<Result<Vec<_>>>()?;
    Ok(found.contains(&Found::Unmigrated))
}

/// The cluster that a folder was given by a migration, even by one that was killed.
pub fn cluster_of(folder: &Path) -> Result<Option<ClusterId>> {
    Ok(match stamp::read(folder)? {
        Some(stamp) => Some(stamp.cluster),
        None => files::todays_ledger(folder).unwrap_or_default().and_then(|it| it.cluster),
    })
}

/// Whether it has a file that only stores have written.
fn has_blocks(folder: &Path) -> Result<bool> {
    let is_a_stores = |name: &str| name.starts_with("blocks-v") || name == "owners.json";
    let entries = fs::read_dir(folder)?.collect::<Result<Vec<_>, _>>()?;
    Ok(entries.iter().any(|it| is_a_stores(&it.file_name().to_string_lossy())))
}
