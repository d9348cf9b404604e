//! `quillpath migrate`: brings stopped nodes' folders to today's formats.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use quillpath_core::stamp::ClusterId;
use quillpath_migrate::{Migration, cluster_of};
use quillpath_node::mint::mint;
use quillpath_node::stamp;

use crate::output::{remark, say};
use crate::up;

pub const EXAMPLES: &str = "\
Examples:
  quillpath migrate --dir cluster
  id=$(quillpath migrate --data router-0 --cluster-secret-file cluster.secret)
  quillpath migrate --data store-0 --cluster-secret-file cluster.secret --cluster-id $id

Stop the nodes first. It is safe to kill and to repeat. `quillpath up` does this by itself.
It stamps each folder as that cluster's, so give it no folder of another cluster or cell.";

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("place").required(true))]
pub struct Args {
    /// The folder of a stopped `quillpath up`
    #[arg(long, value_name = "DIR", group = "place")]
    dir: Option<PathBuf>,

    /// The folder of one stopped router or store. It prints the cluster's id
    #[arg(long, value_name = "FOLDER", group = "place")]
    data: Option<PathBuf>,

    /// The id that the cluster's first folder got [default: a new one]
    #[arg(long, value_name = "ID")]
    cluster_id: Option<ClusterId>,

    /// The secret that the routers last had, if any [default: that in --dir]
    #[arg(long, value_name = "FILE")]
    cluster_secret_file: Option<PathBuf>,

    /// Accept a store's folder that was last used with an earlier secret. If the secret that you
    /// give is the wrong one, this erases the caches of tenants that were ever purged
    #[arg(long)]
    missed_secret_change: bool,

    /// Succeed if --data is missing or empty, for a script that runs before every start
    #[arg(long, requires = "data")]
    if_present: bool,
}

pub fn run(args: Args) -> Result<()> {
    let Args { dir, data, cluster_id, cluster_secret_file, missed_secret_change, if_present } =
        args;
    let own_secret = dir.as_ref().map(|it| it.join("cluster.secret")).filter(|it| it.exists());
    let mut migration = Migration::new(cluster_secret_file.or(own_secret).as_deref())?;
    migration.missed_change = missed_secret_change;
    let outcome = match (&dir, &data) {
        (Some(dir), _) => up::migrate(dir, cluster_id, &mut migration),
        (_, data) => {
            data.iter().try_for_each(|it| node(it, cluster_id, if_present, &mut migration))
        }
    };
    if outcome.is_ok() && migration.migrated.is_empty() {
        remark!("No folder needed migrating.");
    }
    report(&migration);
    outcome
}

fn node(
    folder: &Path,
    given: Option<ClusterId>,
    may_be_empty: bool,
    migration: &mut Migration,
) -> Result<()> {
    ensure!(
        !up::has_nodes(folder),
        "{} is the folder of an `up`: give it as --dir",
        folder.display()
    );
    let is_a_bridges = migration.bridge(folder)?;
    if stamp::look(folder)? == stamp::Folder::Empty {
        ensure!(
            is_a_bridges || may_be_empty,
            "{} is missing or has no node's records, so nothing was migrated. Check the path, and \
             that its disk is mounted. A new folder needs no migration",
            folder.display()
        );
        return Ok(());
    }
    let known = given.or(cluster_of(folder)?);
    let cluster = known.unwrap_or_else(mint);
    migration.node(folder, cluster)?;
    if known.is_none() {
        migration.advice.insert(format!(
            "The cluster's id is now {cluster}. Give it as --cluster-id when you migrate the other \
             folders, and when you start routers and stores."
        ));
    }
    say!("{cluster}");
    Ok(())
}

pub fn report(migration: &Migration) {
    migration.migrated.iter().for_each(|it| remark!("Migrated {}.", it.display()));
    migration.advice.iter().for_each(|it| remark!("{it}"));
}
