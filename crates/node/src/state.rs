//! Small JSON files that a node replaces whole, and reads again after a restart.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

pub type Stamp = (u64, i64, i64);

#[derive(Clone)]
pub struct StateFile {
    folder: PathBuf,
    path: PathBuf,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "{} is damaged, or has been edited. Put a sound copy in its place. If another running node \
     knows what it held, you may move it away instead",
    .0.display()
)]
pub struct Damaged(PathBuf);

/// Nodes pass on what they load, so damage that still parses must not go unnoticed.
#[derive(Serialize, Deserialize)]
struct Checked {
    crc32: u32,
    contents: Box<RawValue>,
}

impl Checked {
    fn whole(bytes: &[u8]) -> Option<Self> {
        let is_whole = |it: &Self| crc32fast::hash(it.contents.get().as_bytes()) == it.crc32;
        serde_json::from_slice(bytes).ok().filter(is_whole)
    }
}

impl StateFile {
    pub fn new(folder: &Path, name: &str) -> Self {
        Self { folder: folder.to_owned(), path: folder.join(name) }
    }

    /// A file that is missing gives the default. One that is [`Damaged`] is an error.
    pub fn load<T: DeserializeOwned + Default>(&self) -> Result<T> {
        let shown = self.path.display();
        let bytes = match create_folder(&self.folder).and_then(|()| fs::read(&self.path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(T::default()),
            read => read.with_context(|| format!("cannot read {shown}"))?,
        };
        let value =
            Checked::whole(&bytes).and_then(|it| serde_json::from_str(it.contents.get()).ok());
        Ok(value.ok_or_else(|| Damaged(self.path.clone()))?)
    }

    /// Keeps a damaged file under another name. Only for one without which the node can do no harm.
    pub fn set_aside_if_damaged(&self) -> Result<()> {
        if self.load::<IgnoredAny>().is_err_and(|error| error.is::<Damaged>()) {
            let (shown, kept) = (self.path.display(), self.path.with_extension("damaged"));
            fs::rename(&self.path, &kept).with_context(|| format!("cannot move {shown}"))?;
            tracing::error!("{shown} is damaged, and is kept as {}", kept.display());
        }
        Ok(())
    }

    /// What the file holds, if it is there and whole.
    pub fn peek<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_str(Checked::whole(&fs::read(&self.path).ok()?)?.contents.get()).ok()
    }

    /// Changes whenever the file is written or replaced.
    pub fn stamp(&self) -> Option<Stamp> {
        fs::metadata(&self.path).ok().map(|it| (it.len(), it.ctime(), it.ctime_nsec()))
    }

    /// Whether the file was made after it was last written, as a copy that keeps times is. A plain
    /// copy and a snapshot of a disk show nothing, and nor does a file system with no times of birth.
    pub fn is_copy(&self) -> bool {
        let times = fs::metadata(&self.path).and_then(|it| Ok((it.created()?, it.modified()?)));
        times.is_ok_and(|(born, written)| born > written)
    }

    pub fn save(&self, value: &impl Serialize) -> Result<()> {
        self.write(|| {
            let contents = serde_json::value::to_raw_value(value)?;
            let checked = Checked { crc32: crc32fast::hash(contents.get().as_bytes()), contents };
            Ok(serde_json::to_vec(&checked)?)
        })
    }

    pub fn copy_from(&self, other: &Path) -> Result<()> {
        self.write(|| fs::read(other))
    }

    fn write(&self, bytes: impl FnOnce() -> io::Result<Vec<u8>>) -> Result<()> {
        let write = || -> io::Result<()> {
            let (bytes, draft) = (bytes()?, self.path.with_extension("draft"));
            create_folder(&self.folder)?;
            // A ledger has the nonce of the salts.
            let mut file =
                File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
            file.write_all(&bytes)?;
            file.sync_all()?;
            fs::rename(draft, &self.path)?;
            File::open(&self.folder)?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub async fn save_in_background(&self, value: impl Serialize + Send + 'static) -> Result<()> {
        let file = self.clone();
        on_own_thread(move || file.save(&value)).await?
    }
}

/// Makes a folder and the missing ones above it, so that their names outlast a power cut.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(&path)?;
    path.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Not `spawn_blocking`: a node that stops would wait for that on a disk that hangs.
pub async fn on_own_thread<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let (done, outcome) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().spawn(move || done.send(work()))?;
    outcome.await.map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_that_still_parses_is_not_believed() {
        let folder = tempfile::tempdir().unwrap();
        let file = StateFile::new(&folder.path().join("new"), "state.json");
        assert_eq!(file.load::<Vec<String>>().unwrap(), [""; 0]);
        file.save(&["acme"]).unwrap();
        assert_eq!(file.load::<Vec<String>>().unwrap(), ["acme"]);
        let damaged = fs::read_to_string(&file.path).unwrap().replace("acme", "acne");
        fs::write(&file.path, &damaged).unwrap();
        assert!(file.load::<Vec<String>>().unwrap_err().is::<Damaged>());
        file.set_aside_if_damaged().unwrap();
        assert_eq!(fs::read_to_string(file.path.with_extension("damaged")).unwrap(), damaged);
    }
}
