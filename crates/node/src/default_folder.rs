//! The folders of nodes without `--data`.
//!
//! Names are unique only within a cluster, and addresses change. So each folder notes how its node
//! was last started, and a node takes that of the namesake which it most resembles.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::state::{Stamp, StateFile, create_folder};

const TRAITS: &str = "node.json";
const MOST_EARLIER_FILES: usize = 256;
/// For a turn, which takes milliseconds. A node heeds no signal meanwhile.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// Where nodes keep what has no folder of its own. None if the user has no home.
pub fn state_home() -> Option<PathBuf> {
    let state = (std::env::var_os("XDG_STATE_HOME").map(PathBuf::from))
        .filter(|folder| folder.is_absolute())
        .or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
    Some(state.join("quillpath"))
}

/// What tells a node from its namesakes when its place changes.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Traits {
    cell: Option<String>,
    /// Two paths each of its cluster's secret and tenants file, whose contents may change.
    files: Vec<String>,
    /// Those of the nodes that had its folder before, the latest first.
    earlier_files: Vec<String>,
    /// Where a router's clients find it, or where a bridge finds its engines.
    door: Option<String>,
    /// Its host and network namespace. In another, the same address may be another door.
    network: Option<String>,
    place: String,
}

impl Traits {
    pub fn new(cell: Option<String>, files: &[&Option<PathBuf>], door: Option<String>) -> Self {
        // A link may be given another target, and a file may be reached by another link.
        let spellings = |path: &PathBuf| {
            [std::path::absolute(path), fs::canonicalize(path)]
                .map(|it| it.as_ref().unwrap_or(path).display().to_string())
        };
        let files = files.iter().copied().flatten().flat_map(spellings).collect();
        Self { cell, files, door, network: own_network(), ..Self::default() }
    }

    /// How many of its files a folder's last node had, and how many only earlier ones had.
    fn files_shared_with(&self, last: &Self) -> (usize, usize) {
        if self.cell.as_ref().zip(last.cell.as_ref()).is_some_and(|(one, other)| one != other) {
            return (0, 0);
        }
        let is_in = |file: &[String], all: &[String]| file.iter().any(|it| all.contains(it));
        let (shared, rest): (Vec<_>, Vec<_>) =
            self.files.chunks(2).partition(|it| is_in(it, &last.files));
        (shared.len(), rest.iter().filter(|it| is_in(it, &last.earlier_files)).count())
    }

    fn has_the_door_of(&self, last: &Self) -> bool {
        let may_be_its_cluster = last.files.is_empty() || self.files_shared_with(last).0 > 0;
        self.door.is_some() && self.door == last.door && may_be_its_cluster
    }
}

/// A node in search of its folder.
pub struct Seeker<'a> {
    pub role: &'a str,
    pub name: &'a str,
    /// The file that it must not lose.
    pub record: &'a str,
    /// What earlier releases named its folder after, beginning with release 0.2.0.
    pub places: &'a [&'a [u8]],
    pub traits: Traits,
    /// Whether a folder's record shows that it was written under another cluster secret.
    pub is_foreign: &'a dyn Fn(&Path) -> bool,
}

struct Namesake {
    folder: PathBuf,
    /// None if only an earlier release has used it.
    traits: Option<Traits>,
    was_here: bool,
}

/// Tells namesakes that a folder's node runs.
pub struct Hold {
    /// None if the node has nowhere to write.
    _lock: Option<File>,
    draft: Option<Draft>,
}

/// A folder that was made for a node which has yet to start.
struct Draft {
    folder: PathBuf,
    link: PathBuf,
    earlier_target: Option<PathBuf>,
    /// Of the traits that it has noted there. A twin that shares the folder notes its own.
    stamp: Option<Stamp>,
}

impl Hold {
    /// Says that the node has started. A start that fails leaves no new folder, since the next would
    /// take that for its own.
    pub fn keep(&mut self) {
        self.draft = None;
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let Some(Draft { folder, link, earlier_target, stamp }) = self.draft.take() else { return };
        // Until it has a stamp, the node's first turn has not ended.
        let _turn = stamp.and(folder.parent()).map(|it| take_turn(it, LONGEST_WAIT));
        if StateFile::new(&folder, TRAITS).stamp() != stamp {
            return;
        }
        let is_linked = link.read_link().is_ok_and(|it| folder.ends_with(it));
        if is_linked && fs::remove_file(&link).is_ok() {
            _ = earlier_target.map(|it| symlink(it, link));
        }
        // A write that is under way may keep the folder or make it again, but not this file.
        _ = fs::remove_file(folder.join(TRAITS));
        _ = fs::remove_dir_all(folder);
    }
}

impl Seeker<'_> {
    /// Its folder, unless it has no home.
    pub fn find(&self) -> Result<Option<(PathBuf, Hold)>> {
        let find = |home: PathBuf| {
            self.find_in(&home).with_context(|| {
                format!("cannot use {}. Give this {} a --data folder", home.display(), self.role)
            })
        };
        state_home().map(find).transpose()
    }

    fn find_in(&self, home: &Path) -> Result<(PathBuf, Hold)> {
        let _turn = match create_folder(home).and_then(|()| take_turn(home, LONGEST_WAIT)) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                bail!("a node that is starting there is paused or hung; or end that and try again")
            }
            // A node may have nowhere to write, and then has nothing to find again.
            turn => turn,
        };
        let (folder, mut hold) = self.choose(home)?;
        _ = self.note_traits(&folder);
        hold.draft.iter_mut().for_each(|it| it.stamp = StateFile::new(&folder, TRAITS).stamp());
        _ = self.link_place(home, &folder);
        Ok((folder, hold))
    }

    fn note_traits(&self, folder: &Path) -> Result<()> {
        let note = StateFile::new(folder, TRAITS);
        let last: Traits = note.peek().unwrap_or_default();
        let earlier_files = (last.files.into_iter().chain(last.earlier_files))
            .filter(|it| !self.traits.files.contains(it))
            .take(MOST_EARLIER_FILES)
            .collect();
        note.save(&Traits { earlier_files, place: digest(self.places[0]), ..self.traits.clone() })
    }

    fn replaces(&self, running: &Traits) -> bool {
        let is_beside = running.network.is_some() && running.network == self.traits.network;
        self.traits.has_the_door_of(running)
            && (is_beside || running.place == digest(self.places[0]))
    }

    /// Whether a namesake that it does not replace was taken for this node while it was stopped.
    fn was_displaced_by(&self, running: &Traits, was_here: bool) -> bool {
        let is_elsewhere = running.door != self.traits.door || self.traits.has_the_door_of(running);
        (was_here && is_elsewhere) || self.traits.files_shared_with(running).1 > 0
    }

    fn choose(&self, home: &Path) -> Result<(PathBuf, Hold)> {
        let namesakes = self.namesakes(home)?;
        let rank = |it: &Namesake| {
            let likeness = self.likeness(it, namesakes.len() == 1);
            let started = StateFile::new(&it.folder, TRAITS).stamp().map(|it| (it.1, it.2));
            likeness.iter().any(|&it| it > 0).then_some((likeness, started))
        };
        let mut ranked = Vec::from_iter(namesakes.iter().filter_map(|it| Some((rank(it)?, it))));
        ranked.sort_by_key(|it| it.0);
        for (_, Namesake { folder, traits, was_here }) in ranked.into_iter().rev() {
            let lock = match lock(folder) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => None,
                lock => Some(lock?),
            };
            match traits.as_ref().filter(|it| lock.is_none() && !self.replaces(it)) {
                // Nobody has it, or this node is replacing the one that does.
                None => {
                    let lock = lock.map_or_else(|| lock_once_free(folder), Ok)?;
                    return Ok((folder.clone(), Hold { _lock: Some(lock), draft: None }));
                }
                Some(running) if self.was_displaced_by(running, *was_here) => {
                    let (own, record) = (self.new_folder(home), folder.join(self.record));
                    if record.try_exists()? {
                        StateFile::new(&own.0, self.record).copy_from(&record)?;
                    }
                    return Ok(own);
                }
                Some(_) => {}
            }
        }
        if namesakes.iter().any(|it| it.traits.is_none()) {
            tracing::warn!(
                "an earlier release has left folders named {}-* in {}, for other addresses. If one \
                 is this {}'s, give it as --data",
                self.name,
                home.display(),
                self.role
            );
        }
        Ok(self.new_folder(home))
    }

    /// The signs that a folder is this node's, the surest first.
    fn likeness(&self, namesake: &Namesake, is_the_only_one: bool) -> [usize; 6] {
        let last = namesake.traits.as_ref();
        let (files, earlier_files) = last.map_or((0, 0), |it| self.traits.files_shared_with(it));
        let is_sole_heir = last.is_none() && is_the_only_one && !self.traits.files.is_empty();
        [
            (last.is_none() && namesake.was_here).into(),
            files,
            namesake.was_here.into(),
            earlier_files,
            last.is_some_and(|it| self.traits.has_the_door_of(it)).into(),
            (is_sole_heir && !(self.is_foreign)(&namesake.folder)).into(),
        ]
    }

    fn namesakes(&self, home: &Path) -> io::Result<Vec<Namesake>> {
        if !home.is_dir() {
            return Ok(Vec::new());
        }
        let entries = fs::read_dir(home)?.collect::<io::Result<Vec<_>>>()?;
        let led_to = |place| fs::canonicalize(home.join(self.name_at(place))).ok();
        let here = Vec::from_iter(self.places.iter().copied().filter_map(led_to));
        let namesake = |entry: fs::DirEntry| {
            let (folder, name) = (entry.path(), entry.file_name());
            let rest = name.to_str()?.strip_prefix(self.name)?;
            let was_here = fs::canonicalize(&folder).is_ok_and(|it| here.contains(&it));
            let has = |file| folder.join(file).try_exists().unwrap_or(true);
            let is_listed = match rest.strip_prefix('-') {
                Some(digest) => {
                    hex::decode(digest).is_ok_and(|it| it.len() == 8) && has(self.record)
                }
                None => {
                    let unnumbered = rest.trim_end_matches(|it: char| it.is_ascii_digit());
                    unnumbered.strip_prefix('.') == Some(self.role) && (was_here || has(TRAITS))
                }
            };
            (is_listed && !folder.read_link().is_ok_and(|it| it.iter().count() == 1)).then(|| {
                Namesake { traits: StateFile::new(&folder, TRAITS).peek(), folder, was_here }
            })
        };
        Ok(entries.into_iter().filter_map(namesake).collect())
    }

    fn new_folder(&self, home: &Path) -> (PathBuf, Hold) {
        let first = format!("{}.{}", self.name, self.role);
        let (mut folder, mut number) = (home.join(&first), 1);
        let is_made = loop {
            match fs::create_dir(&folder) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => number += 1,
                outcome => break outcome.is_ok(),
            }
            folder = home.join(format!("{first}{number}"));
        };
        let link = home.join(self.name_at(self.places[0]));
        let earlier_target = link.read_link().ok();
        let draft = Draft { folder: folder.clone(), link, earlier_target, stamp: None };
        let hold = Hold { _lock: lock(&folder).ok(), draft: is_made.then_some(draft) };
        (folder, hold)
    }

    /// The link also leads release 0.2.0 to the folder, if the node is rolled back.
    fn link_place(&self, home: &Path, folder: &Path) -> io::Result<()> {
        let link = home.join(self.name_at(self.places[0]));
        if link != folder && link.is_symlink() {
            fs::remove_file(&link)?;
        }
        _ = symlink(folder.strip_prefix(home).unwrap_or(folder), link);
        File::open(home)?.sync_all()
    }

    fn name_at(&self, place: &[u8]) -> String {
        format!("{}-{}", self.name, digest(place))
    }
}

/// Stands for a place in a file's name.
pub fn digest(place: &[u8]) -> String {
    hex::encode(&Sha256::digest(place)[..8])
}

fn own_network() -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{} {}", boot.trim(), fs::read_link("/proc/self/ns/net").ok()?.display()))
}

fn lock(folder: &Path) -> io::Result<File> {
    let file = File::open(folder)?;
    file.try_lock()?;
    Ok(file)
}

/// The lock passes to the returned file as soon as the node that has it ends.
fn lock_once_free(folder: &Path) -> io::Result<File> {
    let file = File::open(folder)?;
    let same_file = file.try_clone()?;
    thread::Builder::new().spawn(move || same_file.lock())?;
    Ok(file)
}

/// Nodes choose and delete folders one at a time, so that a locked folder's traits are its node's.
fn take_turn(home: &Path, patience: Duration) -> io::Result<File> {
    let began = Instant::now();
    loop {
        match lock(home) {
            Err(error) if error.kind() == ErrorKind::WouldBlock && began.elapsed() < patience => {
                thread::sleep(Duration::from_millis(2));
            }
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use tempfile::{TempDir, tempdir};

    use super::*;

    /// Starts a node whose file, place and door are those three letters. A hyphen is no file.
    /// Any further letters name its network.
    fn start(home: &TempDir, cell: Option<&str>, how: &str) -> (PathBuf, Hold) {
        let mut found = try_to_start(home, cell, how);
        found.1.keep();
        found
    }

    fn seeker<'a>(cell: Option<&str>, places: &'a [&'a [u8]], how: &str) -> Seeker<'a> {
        let file = Some(PathBuf::from(&how[..1])).filter(|it| it != "-");
        let mut traits = Traits::new(cell.map(Into::into), &[&file], Some(how[2..3].into()));
        traits.network.as_mut().unwrap().push_str(&how[3..]);
        let is_foreign = &|_: &Path| false;
        Seeker { role: "router", name: "one", record: "record", places, traits, is_foreign }
    }

    fn try_to_start(home: &TempDir, cell: Option<&str>, how: &str) -> (PathBuf, Hold) {
        let found = seeker(cell, &[&how.as_bytes()[1..2]], how).find_in(home.path()).unwrap();
        if !found.0.join("record").exists() {
            fs::write(found.0.join("record"), how).unwrap();
        }
        found
    }

    /// How the node was started that wrote the record which this one finds.
    fn found(home: &TempDir, how: &str) -> String {
        fs::read_to_string(start(home, None, how).0.join("record")).unwrap()
    }

    #[test]
    fn a_node_keeps_its_folder_through_each_change_and_a_new_cluster_gets_its_own() {
        let home = tempdir().unwrap();
        let clusters = ["a11", "b22", "-33", "-44"];
        assert_eq!(clusters.map(|it| found(&home, it)), clusters);
        // The first two swap their addresses.
        assert_eq!(["a22", "b11", "-53", "-46"].map(|it| found(&home, it)), clusters);
        assert_eq!(["c27", "b88", "d93", "-46"].map(|it| found(&home, it)), clusters);
    }

    #[test]
    fn only_a_replacement_shares_the_folder_of_a_running_namesake() {
        let home = tempdir().unwrap();
        let _running = start(&home, None, "a11");
        assert_eq!(["a21", "a33", "b11"].map(|it| found(&home, it)), ["a11", "a33", "b11"]);
    }

    #[test]
    fn a_node_whose_folder_a_namesake_has_taken_keeps_its_record() {
        let home = tempdir().unwrap();
        found(&home, "a11");
        let (taken, _running) = start(&home, None, "a22");
        assert!(found(&home, "a11") == "a11" && start(&home, None, "a11").0 != taken);
    }

    #[test]
    fn a_namesake_in_another_network_replaces_only_the_node_whose_place_it_has() {
        let home = tempdir().unwrap();
        found(&home, "a11");
        let (taken, _running) = start(&home, None, "a21 second");
        let shares = |how| start(&home, None, how).0 == taken;
        assert_eq!(["a21 new", "a11", "a31 third"].map(shares), [true, false, false]);
    }

    #[test]
    fn a_start_that_fails_takes_no_folder_or_place_from_its_namesakes() {
        let home = tempdir().unwrap();
        let running = start(&home, None, "-11");
        try_to_start(&home, None, "-12");
        drop(running);
        try_to_start(&home, None, "-11");
        assert_eq!(found(&home, "-13"), "-11");
    }

    #[test]
    fn a_start_that_fails_leaves_the_folder_that_its_twin_has_come_to_share() {
        let home = tempdir().unwrap();
        let loser = try_to_start(&home, None, "a11");
        let (shared, _running) = start(&home, None, "a11");
        assert_eq!(loser.0, shared);
        drop(loser);
        assert!(shared.join(TRAITS).exists() && shared.join("record").exists());
    }

    #[test]
    fn a_node_starts_while_another_makes_the_folder_for_all_nodes() {
        let parent = tempdir().unwrap();
        for number in 0..500 {
            let home = parent.path().join(number.to_string());
            let seeker = seeker(None, &[], "a11");
            thread::scope(|scope| {
                let maker = scope.spawn(|| fs::create_dir(&home).unwrap());
                while !maker.is_finished() {
                    assert!(seeker.namesakes(&home).unwrap().is_empty());
                }
            });
        }
    }

    #[test]
    fn a_node_that_returns_as_a_namesake_takes_its_folder_does_not_share_it() {
        for _ in 0..20 {
            let (home, together) = (tempdir().unwrap(), Barrier::new(2));
            found(&home, "a11");
            let [one, other] = thread::scope(|scope| {
                let start = |how| (together.wait(), start(&home, None, how)).1;
                ["a11", "a22"].map(|it| scope.spawn(move || start(it))).map(|it| it.join().unwrap())
            });
            assert_ne!(one.0, other.0);
        }
    }

    #[test]
    fn a_replacement_holds_its_folder_once_the_node_before_it_has_ended() {
        let home = tempdir().unwrap();
        let replaced = start(&home, None, "a11");
        let (folder, _running) = start(&home, None, "a21");
        drop(replaced);
        let deadline = Instant::now() + Duration::from_secs(30);
        while lock(&folder).is_ok() {
            assert!(Instant::now() < deadline, "the folder is free");
            thread::sleep(Duration::from_millis(10));
        }
        assert_eq!(found(&home, "a33"), "a33");
    }

    #[test]
    fn the_wait_for_a_paused_nodes_turn_ends() {
        let home = tempdir().unwrap();
        let _paused = take_turn(home.path(), LONGEST_WAIT).unwrap();
        let error = take_turn(home.path(), Duration::from_millis(20)).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::WouldBlock);
    }

    #[test]
    fn cells_share_files_but_no_folder() {
        let home = tempdir().unwrap();
        let [before, east, west] = [(None, "a11"), (Some("east"), "a22"), (Some("west"), "a33")]
            .map(|(cell, how)| start(&home, cell, how).0);
        assert!(before == east && east != west);
    }

    #[test]
    fn an_earlier_releases_folder_is_found_from_any_address_unless_there_are_several() {
        let with_folders = |places: &[&str]| {
            let home = tempdir().unwrap();
            for place in places {
                let digest = hex::encode(&Sha256::digest(place)[..8]);
                let folder = home.path().join(format!("one-{digest}"));
                fs::create_dir(&folder).unwrap();
                fs::write(folder.join("record"), place).unwrap();
            }
            home
        };
        assert_eq!(found(&with_folders(&["1"]), "a33"), "1");
        let beside_a_failed_start = with_folders(&["1"]);
        fs::create_dir(beside_a_failed_start.path().join("one.router")).unwrap();
        assert_eq!(found(&beside_a_failed_start, "a33"), "1");
        let home = with_folders(&["1", "2"]);
        let starts = ["b33", "a11", "a22", "a42", "a11"];
        assert_eq!(starts.map(|it| found(&home, it)), ["b33", "1", "2", "2", "1"]);
    }
}
