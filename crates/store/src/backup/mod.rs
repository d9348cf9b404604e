//! `quillpath store backup` and `quillpath store restore`. Both hold the store's lock, so a running
//! store never meets a file that is half copied.
//!
//! A backup is a store's files under `contents`, and a manifest of their sizes and checksums, which is
//! written last. A plain copy of a store's folder has no manifest, and is [inspected](inspect) instead.
//!
//! A backup's stamp only says which cluster it is from. The folder that takes it stays the disk that
//! it was, or is a new one, so it never confirms a purge for the folder that was backed up.

pub(super) mod commit;
mod inspect;
pub(super) mod manifest;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use quillpath_catalog::Filed;
use quillpath_core::stamp::{ClusterId, DiskRole, Stamp};
use quillpath_node::ledger::{merge_folders, set_damaged_ledgers_aside};
use quillpath_node::stamp;
use quillpath_node::state::create_folder;

use self::commit::{Draft, erase, is_there};
use self::manifest::Manifest;
use super::folder::{FILES, Folder};
use super::heads::Heads;
use super::mark::{NEW_DISK, ensure_not_anothers};
use super::segment::unless_deleted;

const CONTENTS: &str = "contents";
/// What a store knows of tenants and purges.
const LEDGERS: [&str; 5] =
    ["ledger.json", "ledger.kept.json", "ledger.old.json", "ledger.later.json", "owners.json"];

#[derive(Clone, Debug, clap::Subcommand)]
pub enum Command {
    /// Copy a stopped store's folder, with checksums that `restore` verifies
    Backup {
        /// The store's folder, or a snapshot of it
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
        /// A new or empty folder for the backup
        #[arg(long, value_name = "DIR")]
        to: PathBuf,
    },
    /// Verify a backup, and put all of it or none into a stopped store's folder
    Restore {
        /// The store's folder
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
        /// What `backup` wrote, or a plain copy of a stopped store's folder
        #[arg(long, value_name = "DIR")]
        from: PathBuf,
        /// Erase the blocks that the store's folder holds now. Its purges stay
        #[arg(long)]
        replace: bool,
    },
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let _too_large = super::survive_size_limit()?;
        let (verb, copied, to) = match self {
            Self::Backup { data, to } => ("Backed up", back_up(&data, &to)?, to),
            Self::Restore { data, from, replace } => {
                ("Restored", restore(&from, &data, replace)?, data)
            }
        };
        let megabytes = copied.bytes().div_ceil(1_000_000);
        let is_stamped = copied.names().contains(&Stamp::FILE.into());
        let advice = if is_stamped { "" } else { " It needs `quillpath migrate --data` now." };
        let (files, to) = (copied.names().len(), to.display());
        writeln!(io::stdout(), "{verb} {files} files ({megabytes} MB) to {to}.{advice}")
            .context("it is done, but cannot write to standard output")
    }
}

/// The names of all that a backup of `folder` has.
fn files_of(folder: &Folder) -> Result<Vec<PathBuf>> {
    let is_used = cluster_of(folder.path())?.is_some() && folder.has_blocks()?;
    ensure!(is_used, "{} holds no store's blocks", folder.path().display());
    folder.expect_files(&named_files(folder)?)?;
    let has_files = folder.files.mark.is_expected() || is_there(folder.files.root())?;
    let numbers = if has_files { folder.files.list()? } else { Vec::new() };
    Ok([folder.block_files(numbers)?, ledgers_in(folder.path())?, vec![Stamp::FILE.into()]]
        .concat())
}

/// The engines' files that have heads. It writes nothing, since the folder may be a snapshot.
fn named_files(folder: &Folder) -> Result<Vec<Filed>> {
    let mut files = Vec::new();
    for [_, path] in folder.segments()?.into_iter().map(|it| folder.segment_files(it)) {
        if is_there(&path)? {
            // Opening a pipe would wait for ever.
            ensure!(path.is_file(), "cannot read {} as a file", path.display());
            let bytes =
                fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            let heads = Heads::parse(bytes, u64::MAX);
            let held = heads.runs().filter(|(offset, _)| !heads.freed.contains(offset));
            files.extend(held.filter_map(|(_, head)| head.file));
        }
    }
    Ok(files)
}

fn ledgers_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut names = Vec::new();
    for (name, path) in LEDGERS.map(|name| (name, folder.join(name))) {
        if is_there(&path).with_context(|| format!("cannot read {}", path.display()))? {
            names.push(name.into());
        }
    }
    Ok(names)
}

/// Only its maker can read a store's file, so root's would be of no use to another user's store.
fn ensure_own(data: &Path) -> Result<()> {
    const GROUP_WRITES: u32 = 0o020;
    let stamp = std::path::absolute(data)?.join(Stamp::FILE);
    let nearest = stamp.ancestors().find_map(|path| Some((path, path.metadata().ok()?)));
    if let Some((path, found)) = nearest.filter(|_| rustix::process::geteuid().is_root()) {
        ensure!(
            found.uid() == 0 && (found.gid() == 0 || found.mode() & GROUP_WRITES == 0),
            "{} is another user's or group's. Run this as the store's user, with `sudo -u`",
            path.display()
        );
    }
    Ok(())
}

/// The cluster whose store a folder is, or `None` if it is empty.
fn cluster_of(folder: &Path) -> Result<Option<ClusterId>> {
    match stamp::look(folder)? {
        stamp::Folder::Empty => Ok(None),
        stamp::Folder::Stamped(it) => {
            stamp::ensure_fits(folder, it, it.cluster, DiskRole::Store).map(|()| Some(it.cluster))
        }
        stamp::Folder::Unmigrated => Err(stamp::unmigrated(folder, "ID")),
    }
}

pub(super) fn back_up(data: &Path, to: &Path) -> Result<Manifest> {
    let folder = Folder::claim(data)?;
    let (names, contents) = (files_of(&folder)?, to.join(CONTENTS));
    let mut entries = create_folder(to)
        .and_then(|()| fs::read_dir(to))
        .with_context(|| format!("cannot open {}", to.display()))?;
    // A disk of its own has this folder.
    let is_empty = entries.all(|it| it.is_ok_and(|it| it.file_name() == "lost+found"));
    ensure!(is_empty, "{} is not empty. Give each backup a new folder", to.display());
    fs::create_dir(&contents).with_context(|| format!("cannot make {}", contents.display()))?;
    let copy = || {
        let copied = Manifest::of_copy(data, &names, &contents)?;
        copied.save(to).map(|()| copied)
    };
    copy().inspect_err(|_| _ = erase(&contents)).context("no backup was made")
}

pub(super) fn restore(from: &Path, data: &Path, may_replace: bool) -> Result<Manifest> {
    let (folder, draft, copied) =
        prepare(from, data, may_replace).context("nothing was restored")?;
    draft.commit().context("nothing was restored")?;
    commit::recover(&folder).context(
        "the restore is committed, and the store will put its files in place when it next starts",
    )?;
    Ok(copied)
}

pub(super) fn prepare(
    from: &Path,
    data: &Path,
    may_replace: bool,
) -> Result<(Folder, Draft, Manifest)> {
    let backup = from.canonicalize().with_context(|| format!("cannot open {}", from.display()))?;
    ensure!(data.canonicalize().ok() != Some(backup), "--from and --data are the same folder");
    let is_backup = Manifest::load(data).is_ok_and(|it| it.is_some());
    ensure!(
        !is_backup,
        "{} is a backup. Give it as --from, and the store's folder as --data",
        data.display()
    );
    let manifest = Manifest::load(from)?;
    let source = Folder::lock(&manifest.as_ref().map_or(from.into(), |_| from.join(CONTENTS)))?;
    source.ensure_known_format()?;
    let names = manifest.as_ref().map_or_else(|| files_of(&source), |it| Ok(it.names()))?;

    ensure_own(data)?;
    create_folder(data).with_context(|| format!("cannot make {}", data.display()))?;
    ensure_not_anothers(data)?;
    let folder = Folder::claim(data)?;
    let ours = cluster_of(data)?;
    if folder.has_blocks()? && !may_replace {
        bail!("{} holds blocks. Add --replace to erase them for the backup's", data.display());
    }
    let old = folder.block_files(folder.files.list_unproven()?)?;
    for path in old.iter().map(|name| data.join(name)) {
        // What cannot be read may be worth a repair, so only its owner deletes it.
        let is_file = File::open(&path).and_then(|it| it.metadata()).is_ok_and(|it| it.is_file());
        ensure!(is_file, "cannot read {}. Repair it or delete it", path.display());
    }

    let draft = Draft::begin(&folder)?;
    ensure_room(source.path(), &names, &draft)?;
    let copied = Manifest::of_copy(source.path(), &names, &draft.files())?;
    let shown = from.display();
    match manifest {
        Some(manifest) => {
            manifest.verify(&copied).with_context(|| format!("{shown} is damaged"))?
        }
        None => inspect::plain_copy(&draft.files()).with_context(|| {
            format!(
                "{shown} is damaged or incomplete, or its store had not stopped cleanly. To take \
                 it as it is, make a backup of it with `quillpath store backup`, and restore that. \
                 The first fault"
            )
        })?,
    }
    // Heads may outlive their files. With no file to prove it, the store would wait for its disk.
    if !names.iter().any(|it| it.starts_with(FILES)) && !named_files(&source)?.is_empty() {
        let sign = draft.files().join(FILES).join(NEW_DISK);
        fs::create_dir_all(&sign).with_context(|| format!("cannot make {}", sign.display()))?;
    }
    let theirs = stamp::read(&draft.files())?.and(Some(source.path()));
    let theirs = theirs.map(cluster_of).transpose()?.flatten();
    unless_deleted(fs::remove_file(draft.files().join(Stamp::FILE)))?;
    match (ours, theirs) {
        (None, None) => {}
        (None, Some(cluster)) => _ = stamp::write(data, cluster, DiskRole::Store)?,
        (Some(_), None) => bail!(
            "an earlier release wrote {shown}. Restore it into an empty folder, and run `quillpath \
             migrate --data` on that"
        ),
        (Some(ours), Some(theirs)) => {
            ensure!(
                ours == theirs,
                "{shown} is from the cluster {theirs}, and {} belongs to {ours}",
                data.display()
            );
            keep_purges(&folder, &draft)
                .context("cannot merge the backup's ledger with the folder's")?;
        }
    }
    Ok((folder, draft, copied))
}

fn ensure_room(source: &Path, names: &[PathBuf], draft: &Draft) -> Result<()> {
    let mut needs = BTreeMap::<_, u64>::new();
    for name in names {
        let bytes = source.join(name).metadata().map_or(0, |it| it.len());
        *needs.entry(draft.disk_for(name)).or_default() += bytes;
    }
    for (path, needed) in needs {
        let disk = rustix::fs::statvfs(&path)?;
        let free = disk.f_bavail * disk.f_frsize;
        ensure!(
            needed <= free,
            "the backup needs {} MB of free disk, and {} has {} MB",
            needed.div_ceil(1_000_000),
            path.display(),
            free / 1_000_000
        );
    }
    Ok(())
}

/// Gives the draft the folder's own ledger, and adds what only the backup's knows.
fn keep_purges(folder: &Folder, draft: &Draft) -> Result<()> {
    let own = ledgers_in(folder.path())?;
    if own.is_empty() {
        return Ok(());
    }
    let (files, theirs) = (draft.files(), draft.scratch());
    for name in ledgers_in(&files)? {
        fs::rename(files.join(&name), theirs.join(name))?;
    }
    Manifest::of_copy(folder.path(), &own, &files)?;
    [&theirs, &files].into_iter().try_for_each(|it| set_damaged_ledgers_aside(it))?;
    merge_folders(&theirs, &files)
}
