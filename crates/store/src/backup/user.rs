//! Whom restored files belong to, so that the store can open what root has made for it.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown};
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, RenameFlags, renameat_with};

const GROUP_WRITES: u32 = 0o020;
/// As on `/tmp`, whose users do not share their files.
const STICKY: u32 = 0o1000;

#[derive(Clone, Copy)]
pub enum User {
    /// Whoever runs the command.
    Caller,
    Owner {
        uid: u32,
        gid: u32,
    },
    /// Some member of this group, as on a new volume with Kubernetes' `fsGroup`.
    Member {
        gid: u32,
    },
}

impl User {
    /// The user of a store that has `written` these files in `folder`, which need not exist yet.
    pub fn of(folder: &Path, written: &[PathBuf]) -> io::Result<Self> {
        if !rustix::process::geteuid().is_root() {
            return Ok(Self::Caller);
        }
        let home = nearest(&std::path::absolute(folder)?)?;
        let files = written.iter().map(|name| folder.join(name).metadata());
        for found in files.chain([Ok(home.clone())]) {
            let found = found?;
            if found.uid() != 0 {
                return Ok(Self::Owner { uid: found.uid(), gid: found.gid() });
            }
        }
        let is_shared = home.mode() & (GROUP_WRITES | STICKY) == GROUP_WRITES;
        Ok(if is_shared { Self::Member { gid: home.gid() } } else { Self::Caller })
    }

    pub fn give(self, path: &Path) -> io::Result<()> {
        match self {
            Self::Caller => Ok(()),
            Self::Owner { uid, gid } => lchown(path, Some(uid), Some(gid)),
            Self::Member { gid } => {
                let found = path.symlink_metadata()?;
                if !found.is_symlink() {
                    lchown(path, None, Some(gid))?;
                    let mode = found.mode() | (found.mode() & 0o700) >> 3;
                    fs::set_permissions(path, Permissions::from_mode(mode))?;
                }
                Ok(())
            }
        }
    }

    /// Makes a folder and the missing ones above it. Each is the user's before anything is in it, so
    /// the user can erase all that a kill leaves.
    pub fn make_folder(self, path: &Path) -> io::Result<()> {
        if !path.is_dir() {
            path.parent().map_or(Ok(()), |parent| self.make_folder(parent))?;
            fs::create_dir(path)?;
            self.give(path)?;
        }
        Ok(())
    }

    /// Makes an absolute `path` and the missing folders above it, so that they outlast a power cut.
    /// Each is the user's before it has its name, since another restore would take a folder of
    /// root's to mean that the store is root's.
    pub fn publish_folder(self, path: &Path) -> io::Result<()> {
        let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
        self.publish_folder(parent)?;
        let draft = parent.join(format!(".quillpath-{:016x}", fastrand::u64(..)));
        fs::create_dir(&draft)?;
        self.give(&draft).inspect_err(|_| _ = fs::remove_dir(&draft))?;
        // A plain rename would replace an empty folder that another process has made and locked.
        if renameat_with(CWD, &draft, CWD, path, RenameFlags::NOREPLACE).is_err() {
            fs::remove_dir(&draft)?;
            // Another was first, or the file system refuses the flag.
            match fs::create_dir(path) {
                Err(_) if path.is_dir() => {}
                made => made.and_then(|()| self.give(path))?,
            }
        }
        File::open(parent)?.sync_all()
    }
}

fn nearest(path: &Path) -> io::Result<Metadata> {
    match (path.metadata(), path.parent()) {
        (Err(error), Some(parent)) if error.kind() == ErrorKind::NotFound => nearest(parent),
        (found, _) => found,
    }
}
