//! Replaces a tenants file whole, one command at a time.
//!
//! A hard link, or a mount of the file alone, stays with the old inode. So while the new copy stands
//! in for it, that inode is rewritten, and then it is put back.

use std::ffi::OsString;
use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quillpath_api::tenants::file::{self, Listing, Settings};
use quillpath_core::KeyHash;
use rustix::fs::{XattrFlags, fgetxattr, fremovexattr, fsetxattr};

/// Where Linux keeps a file's access list, and the most that it holds.
const ACCESS_LIST: &str = "system.posix_acl_access";
const ACCESS_LIST_BYTES: usize = 1 << 16;

/// A valid tenants file that no other command edits until this is dropped.
pub struct LockedFile {
    /// Past any symbolic links, so that they stay.
    path: PathBuf,
    file: File,
    pub text: String,
    pub listing: Listing,
}

/// The file's next contents, on disk beside it. Dropping this deletes them.
pub struct Draft {
    // Dropped first, so that it is gone before the next command has the lock.
    path: tempfile::TempPath,
    /// Locked, so that no command begins while it stands in.
    file: File,
    text: String,
    old: LockedFile,
}

impl LockedFile {
    pub fn open_or_create(path: &Path) -> Result<Self> {
        if !path.exists() {
            let created = OpenOptions::new().append(true).create(true).mode(0o600).open(path);
            created.with_context(|| format!("cannot create {}", path.display()))?;
        }
        Self::open(path)
    }

    pub fn open(path: &Path) -> Result<Self> {
        let (real, file, bytes) = lock(path)
            .with_context(|| format!("cannot use the tenants file {}", path.display()))?;
        let listing = file::parse(path, Ok(bytes.clone()))?;
        Ok(Self { path: real, file, text: String::from_utf8(bytes)?, listing })
    }

    pub fn tenant(&self, name: &str) -> Result<&Settings> {
        let owner = self.listing.keys.get(&file::hash(name.as_bytes()));
        self.listing.tenants.get(name).with_context(|| match owner {
            Some(owner) => format!("that is a key, and not a name; its tenant is {owner:?}"),
            None => format!("{} has no tenant {name:?}", self.path.display()),
        })
    }

    pub fn keys_of(&self, name: &str) -> Vec<KeyHash> {
        self.listing.keys.iter().filter(|it| **it.1 == *name).map(|it| *it.0).collect()
    }

    pub fn draft(mut self, text: String) -> Result<Draft> {
        self.listing = Listing::default();
        self.ensure_one_history()?;
        let path = tempfile::TempPath::try_from_path(self.beside("draft"))?;
        let file = write_like(&self.file, &path, &text)
            .with_context(|| format!("cannot write a new copy of {}", self.path.display()))?;
        file::parse(&self.path, Ok(text.clone().into()))
            .context("the edit would spoil the file")?;
        Ok(Draft { path, file, text, old: self })
    }

    /// A command that is killed can leave the file apart from its links. What has been done through
    /// one of those since, such as revoking a key, must not be overwritten.
    fn ensure_one_history(&self) -> Result<()> {
        let (original, own_time) = (self.beside("original"), self.file.metadata()?.modified()?);
        let is_edited = is_like(&original, &self.file)
            && fs::metadata(&original)?.modified()? > own_time
            && !fs::read(&original)?.starts_with(self.text.as_bytes());
        let (shown, original) = (self.path.display(), original.display());
        ensure!(
            !is_edited,
            "a command was killed, and a hard link of {shown} has been edited since. Copy those \
             changes from {original} into {shown}, and run this again"
        );
        Ok(())
    }

    fn beside(&self, ending: &str) -> PathBuf {
        let mut name = OsString::from(".");
        name.extend([self.path.file_name().unwrap_or_default(), ".".as_ref(), ending.as_ref()]);
        self.path.with_file_name(name)
    }
}

impl Draft {
    pub fn commit(self) -> Result<()> {
        let (path, shown) = (&self.old.path, self.old.path.display());
        ensure!(
            fs::read(path).is_ok_and(|now| now == self.old.text.as_bytes()),
            "another program changed {shown} meanwhile, so it is left as it is; run this again"
        );
        // A command that was killed may have left the inode there, and this one then finishes its work.
        let original = self.old.beside("original");
        let is_kept = fs::hard_link(path, &original).is_ok() || is_like(&original, &self.file);
        let old = self.old.file.metadata()?;
        ensure!(
            old.nlink() == 1 || fs::metadata(&original).is_ok_and(|it| it.ino() == old.ino()),
            "{shown} has hard links that cannot be updated; give routers its folder, and delete them"
        );
        let sync_folder = || File::open(path.parent().unwrap_or(path))?.sync_all();
        let renamed = self.path.persist(path).map_err(|failure| failure.error);
        renamed.and_then(|()| sync_folder()).with_context(|| format!("cannot replace {shown}"))?;
        let put_back = || {
            rewrite(&original, &self.file, &self.text)?;
            fs::rename(&original, path)?;
            anyhow::Ok(sync_folder()?)
        };
        is_kept.then(put_back).transpose().map(drop).with_context(|| {
            format!("{shown} is changed, but its hard links and mounts are not until the next edit")
        })
    }
}

fn is_like(path: &Path, model: &File) -> bool {
    let both = fs::symlink_metadata(path).ok().zip(model.metadata().ok());
    both.is_some_and(|(found, model)| found.is_file() && found.uid() == model.uid())
}

/// It is never empty meanwhile, since routers may be reading it.
fn rewrite(path: &Path, model: &File, text: &str) -> Result<()> {
    // It may be read-only.
    fs::set_permissions(path, Permissions::from_mode(fs::metadata(path)?.mode() | 0o200))?;
    let file = OpenOptions::new().write(true).open(path)?;
    copy_access(model, &file)?;
    file.write_all_at(text.as_bytes(), 0)?;
    file.set_len(text.len() as u64)?;
    Ok(file.sync_all()?)
}

/// The command before this one replaces the file that it had locked, so the lock is tried again.
fn lock(path: &Path) -> io::Result<(PathBuf, File, Vec<u8>)> {
    loop {
        if !fs::metadata(path)?.is_file() {
            return Err(io::Error::other("it is not a plain file"));
        }
        let real = fs::canonicalize(path)?;
        // NFS locks only files that are open for writing. A read-only file can still be replaced.
        let writable = OpenOptions::new().read(true).write(true).open(&real);
        let mut file = writable.or_else(|_| File::open(&real))?;
        file.lock()?;
        let (locked, now) = (file.metadata()?, fs::metadata(path)?);
        if (locked.dev(), locked.ino()) == (now.dev(), now.ino()) {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            return Ok((real, file, bytes));
        }
    }
}

fn write_like(model: &File, path: &Path, text: &str) -> Result<File> {
    // A command that was killed may have left one.
    match fs::remove_file(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
        _ => {}
    }
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    file.lock()?;
    copy_access(model, &file)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    Ok(file)
}

/// Lets just those read `file` who can read `model`.
fn copy_access(model: &File, file: &File) -> Result<()> {
    let old = model.metadata()?;
    fchown(file, Some(old.uid()), Some(old.gid()))
        .context("it would lose its owner or group; run this as its owner, or as root")?;
    let mut list = vec![0; ACCESS_LIST_BYTES];
    match fgetxattr(model, ACCESS_LIST, &mut list[..]) {
        Ok(length) => fsetxattr(file, ACCESS_LIST, &list[..length], XattrFlags::empty())?,
        // The folder may have given it one.
        Err(_) => _ = fremovexattr(file, ACCESS_LIST),
    }
    Ok(file.set_permissions(old.permissions())?)
}
