//! Replaces a tenants file whole, one command at a time.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quillpath_core::{KeyHash, Term};
use quillpath_tenants::ensure_one_name;
use quillpath_tenants::file::{self, Listing, Settings};
use rustix::fs::{XattrFlags, fgetxattr, fremovexattr, fsetxattr};

use super::text;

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
    /// A token goes by the first of these that it fits, so no edit may change their order.
    rules: Vec<KeyHash>,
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
        let rules = listing.rules_in_order();
        Ok(Self { path: real, file, text: String::from_utf8(bytes)?, listing, rules })
    }

    pub fn tenant(&self, name: &str) -> Result<&Settings> {
        let owner = self.listing.keys.get(&file::hash(name.as_bytes()));
        self.listing.tenants.get(name).with_context(|| match owner {
            Some(owner) => format!("that is a key, and not a name; its tenant is {owner:?}"),
            None => format!("{} has no tenant {name:?}", self.path.display()),
        })
    }

    /// The lowest of a name's terms that no removal is known to have closed.
    pub fn next_term(&self, name: &str) -> Result<Term> {
        let noted = file::parse(&self.notes_path(), Ok(self.notes()?.into()))?;
        Ok(noted.next_term(name).max(self.listing.next_term(name)))
    }

    /// The next terms are also kept beside the file, where no rollback of it takes them away.
    pub fn notes_path(&self) -> PathBuf {
        self.beside("terms")
    }

    pub fn notes(&self) -> Result<String> {
        let path = self.notes_path();
        match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(String::new()),
            outcome => outcome.with_context(|| format!("cannot read {}", path.display())),
        }
    }

    pub fn note(&self, name: &str, next: Term) -> Result<()> {
        let next = next.max(self.next_term(name)?);
        self.set_notes(&text::note_term(&self.notes()?, name, next)?)
    }

    pub fn set_notes(&self, text: &str) -> Result<()> {
        match text {
            "" => Ok(fs::remove_file(self.notes_path())?),
            _ => self.write(self.notes_path(), text)?.commit(),
        }
    }

    /// Fails unless the file could be replaced by `text`.
    pub fn draft(&self, text: &str) -> Result<Draft> {
        ensure_one_name(&self.path)?;
        let new = file::parse(&self.path, Ok(text.into()));
        let rules = new.context("the edit would spoil the file")?.rules_in_order();
        let kept = HashSet::<_>::from_iter(&rules);
        ensure!(
            self.rules.iter().filter(|it| kept.contains(it)).eq(&rules),
            "the edit would change the order of providers, and so whose a token is. First put each \
             tenant's tables together, below its [tenants.NAME]"
        );
        self.write(self.path.clone(), text)
    }

    pub fn replace(mut self, text: &str) -> Result<()> {
        self.listing = Listing::default();
        let draft = self.draft(text)?;
        ensure!(
            fs::read(&self.path).is_ok_and(|now| now == self.text.as_bytes()),
            "another program changed {} meanwhile, so it is left as it is; run this again",
            self.path.display()
        );
        draft.commit()
    }

    fn write(&self, target: PathBuf, text: &str) -> Result<Draft> {
        let path = tempfile::TempPath::try_from_path(self.beside("draft"))?;
        write_like(&self.file, &path, text)
            .with_context(|| format!("cannot write a new copy of {}", target.display()))?;
        Ok(Draft { path, target })
    }

    fn beside(&self, ending: &str) -> PathBuf {
        let mut name = OsString::from(".");
        name.extend([self.path.file_name().unwrap_or_default(), ".".as_ref(), ending.as_ref()]);
        self.path.with_file_name(name)
    }
}

/// A file's next contents, on disk beside it. Dropping this deletes them.
pub struct Draft {
    path: tempfile::TempPath,
    target: PathBuf,
}

impl Draft {
    fn commit(self) -> Result<()> {
        let Self { path, target } = self;
        (path.persist(&target).map_err(|failure| failure.error))
            .and_then(|()| File::open(target.parent().unwrap_or(&target))?.sync_all())
            .with_context(|| format!("cannot replace {}", target.display()))
    }
}

fn is_same(path: &Path, file: &File) -> bool {
    let both = fs::metadata(path).ok().zip(file.metadata().ok());
    both.is_some_and(|(one, other)| (one.dev(), one.ino()) == (other.dev(), other.ino()))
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
        if is_same(path, &file) {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            return Ok((real, file, bytes));
        }
    }
}

fn write_like(model: &File, path: &Path, text: &str) -> Result<()> {
    // A command that was killed may have left one.
    match fs::remove_file(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
        _ => {}
    }
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    copy_access(model, &file)?;
    file.write_all(text.as_bytes())?;
    Ok(file.sync_all()?)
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
