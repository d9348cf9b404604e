//! Small JSON files that a node replaces whole, and reads again after a restart.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use sha2::{Digest, Sha256};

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

/// The folders of nodes without `--data`.
pub struct DefaultFolders(PathBuf);

impl DefaultFolders {
    /// None if the user has no home.
    pub fn of_user() -> Option<Self> {
        let state = (std::env::var_os("XDG_STATE_HOME").map(PathBuf::from))
            .filter(|folder| folder.is_absolute())
            .or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
        Some(Self(state.join("quillpath")))
    }

    /// A node's folder, which depends on its role and name alone, unless its place has one already.
    ///
    /// Earlier releases named it after one of the node's `places` too. Such a folder with the
    /// node's `record` in it is linked to, and so stays where they would look. Release 0.2.0
    /// goes by the first place, and finds a link there if the node is rolled back.
    pub fn of(&self, role: &str, name: &str, record: &str, places: &[&[u8]]) -> Result<PathBuf> {
        let folder = self.find(role, name, record, places)?;
        if let Some(place) = places.first() {
            self.link(&self.0.join(earlier_name(name, place)), &folder);
        }
        Ok(folder)
    }

    /// The same for a node that may run beside namesakes of other clusters, with a lock to hold.
    ///
    /// It gets a folder of its own only if a namesake is running, and both its place and its secret
    /// are new. From then on, either of the two leads to the folder that it has had.
    pub fn beside_namesakes(
        &self,
        role: &str,
        name: &str,
        record: &str,
        (place, secret): (&[u8], &[u8]),
    ) -> Result<(PathBuf, Option<File>)> {
        let usual = self.find(role, name, record, &[place])?;
        let by_place = self.0.join(earlier_name(name, place));
        let by_secret = self.0.join(earlier_name(&format!("{name}.{role}"), secret));
        let lock = |folder: &Path| -> io::Result<File> {
            let file = create_folder(folder).and_then(|()| File::open(folder))?;
            file.try_lock()?;
            Ok(file)
        };
        let known = [&by_secret, &by_place].into_iter().find(|it| it.exists());
        let folder = known.filter(|_| usual != by_place).unwrap_or(&usual);
        let (folder, held) = match lock(folder) {
            Err(it) if it.kind() == ErrorKind::WouldBlock && known.is_none() => {
                (&by_secret, lock(&by_secret))
            }
            held => (folder, held),
        };
        // A link to a link would make a chain that grows with each change.
        let target = fs::read_link(folder).map_or(folder.clone(), |it| self.0.join(it));
        self.link(&by_secret, &target);
        self.link(&by_place, &target);
        Ok((target, held.ok()))
    }

    /// The name may be taken already, and a node may have nowhere to write.
    fn link(&self, name: &Path, folder: &Path) {
        _ = create_folder(folder)
            .and_then(|()| symlink(folder.strip_prefix(&self.0).unwrap_or(folder), name))
            .and_then(|()| File::open(&self.0)?.sync_all());
    }

    fn find(&self, role: &str, name: &str, record: &str, places: &[&[u8]]) -> Result<PathBuf> {
        let folder = self.0.join(format!("{name}.{role}"));
        if folder.is_symlink() || folder.exists() {
            // That may be a namesake's in another cluster.
            let own = places.first().map(|it| self.0.join(earlier_name(name, it)));
            let has_record = |it: &PathBuf| it.join(record).try_exists().unwrap_or(true);
            return Ok(own.filter(|it| !it.is_symlink() && has_record(it)).unwrap_or(folder));
        }
        let names = match fs::read_dir(&self.0) {
            Err(_) if !self.0.is_dir() => return Ok(folder),
            entries => entries.and_then(|all| all.map(|it| Ok(it?.file_name())).collect()),
        };
        let mut names: Vec<_> =
            names.with_context(|| format!("cannot read {}", self.0.display()))?;
        names.retain(|it| {
            let digest = it.to_str().and_then(|it| it.strip_prefix(name)?.strip_prefix('-'));
            digest.is_some_and(|it| it.len() == 16 && hex::decode(it).is_ok())
                && self.0.join(it).join(record).try_exists().unwrap_or(true)
        });
        let at = |place: &&[u8]| earlier_name(name, place);
        let own = places.iter().map(at).find_map(|own| names.iter().find(|it| **it == *own));
        match (own, &names[..]) {
            (None, []) => {}
            (Some(earlier), _) | (None, [earlier]) => symlink(earlier, &folder)
                .and_then(|()| File::open(&self.0)?.sync_all())
                .with_context(|| format!("cannot make {}", folder.display()))?,
            (None, _) => bail!(
                "any of {names:?} in {} may have this {role}'s records. Give it the right one as \
                 --data",
                self.0.display()
            ),
        }
        Ok(folder)
    }
}

fn earlier_name(name: &str, place: &[u8]) -> String {
    format!("{name}-{}", hex::encode(&Sha256::digest(place)[..8]))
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

    #[test]
    fn an_earlier_releases_folder_is_found_from_any_address_unless_there_are_several() {
        let home = tempfile::tempdir().unwrap();
        let folders = DefaultFolders(home.path().into());
        let found = |name, place: &str| {
            let folder = folders.of("router", name, "record", &[place.as_bytes()]).ok()?;
            Some(fs::read_to_string(folder.join("record")).unwrap_or_default())
        };
        for (name, place) in [("one", "a"), ("two", "a"), ("two", "b"), ("one-more", "b")] {
            let digest = hex::encode(&Sha256::digest(place)[..8]);
            let folder = home.path().join(format!("{name}-{digest}"));
            fs::create_dir(&folder).and_then(|()| fs::write(folder.join("record"), place)).unwrap();
        }
        assert_eq!(found("one", "moved").unwrap(), "a");
        assert_eq!(found("new", "a").unwrap(), "");
        assert_eq!(found("two", "moved"), None);
        assert_eq!(["b", "moved", "a"].map(|it| found("two", it).unwrap()), ["b", "b", "a"]);
    }

    #[test]
    fn namesakes_keep_their_own_folders_through_changes_of_place_and_secret() {
        let home = tempfile::tempdir().unwrap();
        let folders = DefaultFolders(home.path().into());
        let open = |place: u8, secret: u8| {
            folders.beside_namesakes("bridge", "gpu", "record", (&[place], &[secret])).unwrap()
        };
        let ((first, running), (second, _)) = (open(1, 1), open(2, 2));
        assert!(first != second && open(3, 1).0 == first && open(1, 3).0 == first);
        drop(running);
        assert!(open(4, 2).0 == second && open(4, 4).0 == second);
        assert!(open(2, 1).0 == first && open(5, 5).0 == first);
    }
}
