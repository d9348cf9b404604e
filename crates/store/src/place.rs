//! Where a store's folder is, so that routers can tell one that was wiped from one that is away.
//!
//! Two folders have the same *place* only if the first was deleted. A renamed folder leaves the same
//! gap as a deleted one, so a store keeps a hard link to a file of its folder outside it. That
//! *witness* is its file's last name only once the folder has gone.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use quillpath_core::wire::FolderPlaces;
use quillpath_node::default_folder::{digest, state_home};
use quillpath_node::state::{StateFile, create_folder};

use super::segment::unless_deleted;

const FIRST_PLACE: &str = "folder.json";
const LAST_PATH: &str = "path.json";
const MOUNTS: &str = "/proc/self/mountinfo";

pub fn places_of(folder: &Path) -> Result<FolderPlaces> {
    let record = StateFile::new(folder, FIRST_PLACE);
    record.set_aside_if_damaged()?;
    let path = fs::canonicalize(folder)?;
    part_from_original(&path)?;
    let now = place_of(&path)?;
    let first = record.load::<Option<String>>()?.unwrap_or_else(|| {
        let first = match note_of_move(&now).and_then(|it| it.stamp()) {
            Some(_) => format!("{now}+{:x}", fastrand::u32(..)),
            None => now.clone(),
        };
        // A full disk must not keep the store from serving, and the next start tries again.
        _ = record.save(&first);
        first
    });
    if let Some(note) = note_of_move(&first).filter(|it| first != now && it.stamp().is_none()) {
        _ = note.save(&first);
    }
    Ok(FolderPlaces { first: first.into(), now: now.into() })
}

/// A copy needs a name of its own if its original is still where that was last opened, or was renamed
/// away from there.
fn part_from_original(folder: &Path) -> io::Result<()> {
    let record = StateFile::new(folder, LAST_PATH);
    let last = record.peek::<PathBuf>();
    if last.as_deref() == Some(folder) {
        return Ok(());
    }
    let name = |it: &Path| StateFile::new(it, FIRST_PLACE).peek::<String>();
    let has_original = |last: PathBuf| {
        name(&last).is_some_and(|it| Some(it) == name(folder)) && inode(&last) != inode(folder)
            || witnesses(&last, folder).iter().any(Witness::has_seen_the_original)
    };
    if last.is_some_and(has_original) {
        unless_deleted(fs::remove_file(folder.join(FIRST_PLACE)))?;
    }
    // As for its name, the next start tries again if the disk is full.
    _ = record.save(&folder);
    Ok(())
}

fn inode(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|it| (it.dev(), it.ino()))
}

/// Says that a folder elsewhere is known by this place. No witness sees a move to another disk.
fn note_of_move(first: &str) -> Option<StateFile> {
    let name = format!("moved-{}.json", digest(first.as_bytes()));
    Some(StateFile::new(&stores_home()?, &name))
}

fn stores_home() -> Option<PathBuf> {
    Some(state_home()?.join("stores"))
}

/// Its path, file system and volume, and a number if another folder may have been moved from there.
fn place_of(folder: &Path) -> Result<String> {
    let disk = rustix::fs::statvfs(folder)?.f_fsid;
    let path = folder.display().to_string();
    let mounts = fs::read(MOUNTS).with_context(|| format!("cannot read {MOUNTS}"))?;
    let mounts = String::from_utf8_lossy(&mounts);
    let (volume, is_mount_point) = volume_at(&path, &mounts);
    // A mount point cannot be renamed, and no link leads out of one.
    Ok(match if is_mount_point { 0 } else { number_of(folder)? } {
        0 => format!("{path}@{disk:x}{volume}"),
        number => format!("{path}@{disk:x}{volume}+{number:x}"),
    })
}

/// The part of a file system that is mounted at or above `path`, which is empty if it is all of it,
/// and whether it is mounted just there.
fn volume_at<'a>(path: &str, mounts: &'a str) -> (&'a str, bool) {
    let escape = |text: String, it: char| text.replace(it, &format!("\\{:03o}", u32::from(it)));
    let path = PathBuf::from("\\ \t\n".chars().fold(path.to_owned(), escape));
    let mounts = mounts.lines().filter_map(|it| it.split(' ').nth(3).zip(it.split(' ').nth(4)));
    let nearest = mounts.filter(|it| path.starts_with(it.1)).max_by_key(|it| it.1.len());
    nearest.map_or(("", false), |(root, at)| (root.trim_end_matches('/'), path == Path::new(at)))
}

/// Those of the place `at`, which a folder has now or has had.
fn witnesses<'a>(at: &Path, folder: &'a Path) -> Vec<Witness<'a>> {
    let path = digest(at.as_os_str().as_encoded_bytes());
    // The first goes along if the folder's parent is renamed. The second may be on another disk.
    let homes = [("parent", at.parent().map(Path::to_owned)), ("home", stores_home())];
    Vec::from_iter(homes.into_iter().filter_map(|(kind, home)| {
        let (home, name) =
            (home.filter(|it| !it.starts_with(at))?, format!(".quillpath-{path}.json"));
        // A folder that has moved stays linked to the witnesses of its earlier paths.
        Some(Witness { home, name, folder, inner_name: format!("{kind}-link-{path}.json") })
    }))
}

fn number_of(folder: &Path) -> io::Result<u64> {
    stores_home().iter().for_each(|it| sweep(it));
    let witnesses = witnesses(folder, folder);
    if witnesses.iter().any(Witness::has_seen_the_original) {
        // Both exist, so the copy needs a name of its own.
        unless_deleted(fs::remove_file(folder.join(FIRST_PLACE)))?;
    }
    let number = match witnesses.iter().any(Witness::has_seen_another) {
        true => fastrand::u32(1..).into(),
        false => witnesses.iter().find_map(Witness::number).unwrap_or(0),
    };
    let outcomes = Vec::from_iter(witnesses.iter().map(|it| it.attach(number)));
    let may_pass = |error: &anyhow::Error| {
        let kind = error.root_cause().downcast_ref().map(io::Error::kind);
        matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
            || kind == Some(ErrorKind::FileTooLarge)
    };
    if outcomes.iter().any(|it| it.as_ref().err().is_none_or(may_pass)) {
        return Ok(number);
    }
    // With no witness, only the very same folder is known not to have been renamed.
    let found = folder.metadata()?;
    let born = found.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(found.ino() ^ born.unwrap_or_default().as_nanos() as u64)
}

/// Deletes the witnesses that say no more than their absence would.
fn sweep(home: &Path) {
    for entry in fs::read_dir(home).into_iter().flatten().flatten() {
        let file = StateFile::new(home, &entry.file_name().to_string_lossy());
        if entry.metadata().is_ok_and(|it| it.nlink() == 1) && file.peek() == Some(0u64) {
            _ = fs::remove_file(entry.path());
        }
    }
}

/// A file with a name in `home` and one in `folder`. It holds the number of the folder's place.
struct Witness<'a> {
    home: PathBuf,
    name: String,
    folder: &'a Path,
    inner_name: String,
}

impl Witness<'_> {
    fn number(&self) -> Option<u64> {
        StateFile::new(&self.home, &self.name).peek()
    }

    fn is_attached(&self) -> bool {
        let outer = inode(&self.home.join(&self.name));
        outer.is_some() && outer == inode(&self.folder.join(&self.inner_name))
    }

    fn has_seen_another(&self) -> bool {
        !self.is_attached() && self.home.join(&self.name).metadata().is_ok_and(|it| it.nlink() > 1)
    }

    /// Whether the folder is a copy of one that was renamed away from here.
    fn has_seen_the_original(&self) -> bool {
        self.has_seen_another() && self.number().is_some_and(|it| self.inner().peek() == Some(it))
    }

    fn inner(&self) -> StateFile {
        StateFile::new(self.folder, &self.inner_name)
    }

    fn attach(&self, number: u64) -> Result<()> {
        if !self.is_attached() || self.number() != Some(number) {
            let link = self.home.join(&self.name);
            let draft = link.with_extension("draft");
            create_folder(&self.home)?;
            unless_deleted(fs::remove_file(&draft))?;
            self.inner().save(&number)?;
            fs::hard_link(self.folder.join(&self.inner_name), &draft)?;
            fs::rename(draft, link)?;
            fs::File::open(&self.home)?.sync_all()?;
        }
        Ok(())
    }
}
