//! Migrates the folders that an `up` of an earlier release has left.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use quillpath_core::stamp::{ClusterId, DiskRole};
use quillpath_migrate::{Migration, cluster_of, needs_migration};
use quillpath_node::mint::mint;

use super::folder::Folder;
use super::{Args, Role, identity};

pub fn has_nodes(dir: &Path) -> bool {
    ["routers", "stores"].iter().any(|it| dir.join(it).is_dir())
}

/// Those of the nodes whose names have this prefix, the first router's first.
fn folders_of(folder: &Folder, prefix: &str) -> Vec<(PathBuf, DiskRole)> {
    let of = |role, disk| folder.of_nodes(role, prefix).into_iter().map(move |it| (it, disk));
    let all = of(Role::Router, DiskRole::Router).chain(of(Role::Store, DiskRole::Store));
    let mut all = Vec::from_iter(all);
    all.sort();
    all
}

pub(super) fn is_due(args: &Args, folder: &Folder) -> Result<bool> {
    needs_migration(&folders_of(folder, &args.prefix()))
}

pub(super) fn before_start(args: &Args, folder: &Folder, cluster: ClusterId) -> Result<()> {
    if !is_due(args, folder)? {
        return Ok(());
    }
    let secret = args.hosts.cluster_secret_file.clone();
    let secret = secret.map_or_else(|| folder.secret("cluster.secret"), Ok)?;
    let mut migration = Migration::new(Some(&secret))?;
    // Without --cluster-id, the id came from a router that accepted the secret.
    migration.joins = !args.hosts.join.is_empty() && args.hosts.cluster_id.is_none();
    let outcome = migration.cluster(&folders_of(folder, &args.prefix()), cluster);
    crate::migrate::report(&migration);
    outcome
}

/// `quillpath migrate --dir`, which has only the nodes' names to tell its cells apart by.
pub fn migrate(dir: &Path, given: Option<ClusterId>, migration: &mut Migration) -> Result<()> {
    let shown = dir.display();
    ensure!(has_nodes(dir), "{shown} has no routers or stores. Give one node's folder as --data");
    let folder = Folder::open(dir)?;
    let prefixes = BTreeSet::from_iter(folder.in_use().into_iter().map(|it| it.0));
    ensure!(
        given.is_none() || prefixes.len() <= 1,
        "{shown} has several cells, and each gets an id of its own: leave out --cluster-id"
    );
    for prefix in &prefixes {
        let folders = folders_of(&folder, prefix);
        // One cell of --cells looks like a --cell with a --name-prefix, so that gets both files.
        let is_cell =
            !prefix.is_empty() && folders.iter().any(|it| it.0.join("cells.json").exists());
        let files = [
            (prefixes.len() == 1).then(|| folder.id_file(None)),
            (prefixes.len() > 1 || is_cell).then(|| folder.id_file(Some(prefix))),
        ];
        let files = Vec::from_iter(files.into_iter().flatten());
        let saved = files.iter().map(|it| identity::read(it));
        let stamped = folders.iter().map(|it| cluster_of(&it.0));
        let mut known = saved.chain(stamped).collect::<Result<Vec<_>>>()?.into_iter().flatten();
        let cluster = given.or_else(|| known.next()).unwrap_or_else(mint);
        if let Some(other) = known.find(|it| *it != cluster) {
            bail!("{shown} has records of the cluster {other}, and not only of {cluster}");
        }
        files.iter().try_for_each(|it| folder.write(it, format!("{cluster}\n").as_bytes()))?;
        migration.cluster(&folders, cluster)?;
    }
    Ok(())
}
