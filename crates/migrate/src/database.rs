//! Turns the SQLite database of release 0.1.0 into segments.
//!
//! The database is deleted only once every segment is durable. While it exists, each attempt adds
//! the runs that the segments still lack, and none deletes any.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use foldhash::HashSet;
use quillpath_catalog::{Head, Origin, RunId};
use quillpath_core::wire::{Label, ShortKey};
use quillpath_core::{BlockKey, CHUNK_BLOCKS, ShortHash};
use quillpath_store::disk::{Folder, Log, Room, UNREADABLE_FOR, checksum};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ErrorCode, OptionalExtension};

const FILE: &str = "blocks-v1.sqlite";
/// The database, and then the files that SQLite keeps beside it.
const SUFFIXES: [&str; 4] = ["", "-wal", "-shm", "-journal"];

/// How a head begins in the database. Four bytes of each block's key follow.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct OldHead {
    first: BlockKey,
    parent_first: BlockKey,
    parent: u64,
    last: ShortHash,
    record_bytes: u32,
    start: u32,
}

pub fn path_in(folder: &Path) -> PathBuf {
    folder.join(FILE)
}

/// After an error the database is as it was.
pub fn convert_in(folder: &Arc<Folder>) -> Result<()> {
    let path = path_in(folder.path());
    if path.try_exists()? {
        // Segments get the size that they have in a store as large as the database.
        let room = Room { log: path.metadata()?.len(), per_block: 1 };
        let (mut found, mut is_in_use) = (Vec::new(), false);
        let log = Log::open(folder.clone(), room.segment(), |head, place| {
            is_in_use |= head.label.owner.is_some();
            if !is_in_use {
                found.push((head.id, place, head.size().bytes()));
            }
        })?;
        if is_in_use || !log.is_whole() {
            tracing::warn!("{} is ignored, as there are newer blocks beside it", path.display());
            return Ok(());
        }
        let needed = path.metadata()?.len().saturating_sub(log.live_bytes());
        ensure!(
            folder.free()?.bytes >= needed,
            "converting {} needs {} MB of free disk. It is a cache, so you may delete it instead",
            path.display(),
            needed.div_ceil(1_000_000),
        );
        tracing::info!("converting {} to the current format", path.display());
        found.retain(|&(id, place, bytes)| log.is_intact(id, place, bytes));
        let done = found.into_iter().map(|(id, ..)| id).collect();
        let mut conversion = Conversion { log, done, batch: Vec::new(), room };
        conversion.copy_all(|it| it.copy(folder), || read_through(&File::open(&path)?))?;
        conversion.log.sync_runs()?;
    }
    Ok(delete_in(folder)?)
}

/// The database itself goes first, so a crash cannot leave it without its log.
fn delete_in(folder: &Folder) -> io::Result<()> {
    for path in SUFFIXES.map(|suffix| folder.path().join(format!("{FILE}{suffix}"))) {
        if path.try_exists()? {
            fs::remove_file(path)?;
        }
    }
    folder.sync()
}

fn read_through(file: &File) -> io::Result<()> {
    let mut buffer = vec![0; 1 << 20];
    let mut offsets = (0..file.metadata()?.len()).step_by(buffer.len());
    offsets.try_for_each(|at| file.read_at(&mut buffer, at).map(drop))
}

/// Whether the file's contents are at fault. `Unknown` is SQLite's error for a missing table.
fn is_damage(error: &anyhow::Error) -> bool {
    use ErrorCode::{DatabaseCorrupt, NotADatabase, Unknown};
    error.downcast_ref::<rusqlite::Error>().is_some_and(|error| {
        matches!(error.sqlite_error_code(), None | Some(DatabaseCorrupt | NotADatabase | Unknown))
    })
}

struct Conversion {
    log: Log,
    /// The runs that are in the log or in `batch`.
    done: HashSet<RunId>,
    batch: Vec<(Head, Bytes)>,
    room: Room,
}

impl Conversion {
    /// SQLite reports a read that failed as damage. So damage is believed only once another `pass`
    /// has found nothing more, although the file can be read or has been unreadable for too long.
    fn copy_all(
        &mut self,
        mut pass: impl FnMut(&mut Self) -> Result<()>,
        read: impl Fn() -> io::Result<()>,
    ) -> Result<()> {
        let (began, mut is_last) = (Instant::now(), false);
        loop {
            let (before, outcome) = (self.done.len(), pass(self));
            self.flush()?;
            match outcome {
                Err(error) if is_damage(&error) && is_last && self.done.len() == before => {
                    tracing::error!(
                        "a part of the old database is damaged, and is lost: {error:#}"
                    );
                    return Ok(());
                }
                Err(error) if is_damage(&error) => {
                    std::thread::sleep(Duration::from_millis(100));
                    is_last = read().is_ok() || began.elapsed() >= UNREADABLE_FOR;
                }
                outcome => return outcome,
            }
        }
    }

    /// One pass over the database. It goes on past damaged records, and then reports them.
    fn copy(&mut self, folder: &Folder) -> Result<()> {
        let database = Connection::open(path_in(folder.path()))?;
        database.execute_batch("PRAGMA cell_size_check = on")?;
        let mut heads = database.prepare("SELECT id, value FROM heads ORDER BY id")?;
        let mut records = database.prepare("SELECT value FROM records WHERE id = ?")?;
        let (mut rows, mut bytes, mut outcome) = (heads.query([])?, 0, Ok(()));
        while let Some(row) = rows.next()? {
            let id = RunId(row.get::<_, i64>(0)? as u64);
            let head = unseal(id, row.get_ref(1)?).and_then(|it| convert(id, it));
            let Some(head) = head.filter(|_| !self.done.contains(&id)) else { continue };
            let copy =
                |row: &rusqlite::Row| Ok(unseal(id, row.get_ref(0)?).map(Bytes::copy_from_slice));
            let found = match records.query_row([id.0 as i64], copy).optional().map_err(Into::into)
            {
                Err(error) if is_damage(&error) => {
                    outcome = Err(error);
                    continue;
                }
                found => found?.flatten(),
            };
            if let Some(records) = found.filter(|records| records.len() == head.size().bytes()) {
                bytes += records.len();
                self.done.insert(id);
                self.batch.push((head, records));
            }
            if bytes >= self.room.batch() {
                self.flush()?;
                bytes = 0;
            }
        }
        outcome
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.batch.is_empty() {
            self.log.append(std::mem::take(&mut self.batch))?;
        }
        Ok(())
    }
}

fn unseal(id: RunId, sealed: ValueRef<'_>) -> Option<&[u8]> {
    let (value, sum) = sealed.as_blob().ok()?.split_last_chunk()?;
    (checksum(id, value) == *sum).then_some(value)
}

fn convert(id: RunId, bytes: &[u8]) -> Option<Head> {
    let (old, prints) = bytes.split_at_checked(size_of::<OldHead>())?;
    let old: OldHead = bytemuck::pod_read_unaligned(old);
    let prints = bytemuck::try_cast_slice(prints).ok().filter(|it| it.len() <= CHUNK_BLOCKS)?;
    let origin = match u8::try_from(old.start).ok()? {
        0 => Origin::Chunk(old.first.short_hash()),
        start => Origin::Branch { parent: RunId(old.parent), start },
    };
    Some(Head {
        file: None,
        keying: None,
        id,
        origin,
        first: ShortKey::of(&[old.first])[0],
        last: old.last,
        label: Label::default(),
        record_bytes: old.record_bytes,
        fingerprints: prints.to_vec(),
    })
}

#[cfg(test)]
mod tests {
    use quillpath_core::model::ModelSpec;

    use super::*;

    const RUNS: u64 = 200;

    /// Whole chunks, each of whose bytes is the run's id.
    fn old_database(folder: &Folder) -> Vec<u8> {
        let database = Connection::open(path_in(folder.path())).unwrap();
        database.execute_batch("BEGIN").unwrap();
        for table in ["heads", "records"] {
            let create = format!("CREATE TABLE {table} (id INTEGER PRIMARY KEY, value BLOB)");
            database.execute_batch(&create).unwrap();
            for id in 0..RUNS {
                let head = OldHead { record_bytes: 80, ..OldHead::zeroed() };
                let head = [bytemuck::bytes_of(&head), &[0; 256]].concat();
                let mut value = if table == "heads" { head } else { vec![id as u8; 64 * 80] };
                value.extend(checksum(RunId(id), &value));
                let insert = format!("INSERT INTO {table} VALUES (?, ?)");
                database.execute(&insert, (id as i64, value)).unwrap();
            }
        }
        database.execute_batch("COMMIT").unwrap();
        fs::read(path_in(folder.path())).unwrap()
    }

    #[test]
    fn a_crash_at_any_stage_loses_nothing_and_damage_only_what_it_touches() {
        let (dir, room) = (tempfile::tempdir().unwrap(), Room::new(1, &ModelSpec::light("m")));
        let folder = Arc::new(Folder::open(dir.path(), room).unwrap());
        let converted = || {
            convert_in(&folder).unwrap();
            assert!(!path_in(folder.path()).exists());
            let mut runs = 0;
            Log::open(folder.clone(), room.segment(), |_, _| runs += 1).unwrap();
            runs
        };
        let mut database = old_database(&folder);
        assert_eq!(converted(), RUNS);

        // After the database was deleted, and before its log was.
        let wal = path_in(folder.path()).with_extension("sqlite-wal");
        fs::write(&wal, "stale").unwrap();
        assert!(converted() == RUNS && !wal.exists());
        // After the last segment was written.
        fs::write(path_in(folder.path()), &database).unwrap();
        assert_eq!(converted(), RUNS);
        // In the middle of a segment.
        fs::write(path_in(folder.path()), &database).unwrap();
        fs::write(&folder.segment_files(1)[0], "torn").unwrap();
        assert_eq!(converted(), RUNS);

        // A program that opens the database by its name makes an empty one.
        fs::write(path_in(folder.path()), "").unwrap();
        assert_eq!(converted(), RUNS);

        let record = memchr::memmem::find(&database, &[77; 1_000]).unwrap();
        database[record + 500] ^= 1;
        for (database, runs) in [(database, RUNS - 1), (vec![7; 4_096], 0)] {
            let segments = folder.segments().unwrap().into_iter();
            segments.flat_map(|it| folder.segment_files(it)).try_for_each(fs::remove_file).unwrap();
            fs::write(path_in(folder.path()), database).unwrap();
            assert_eq!(converted(), runs);
        }
    }

    #[test]
    fn a_database_beside_blocks_that_have_owners_is_left_alone() {
        let (dir, room) = (tempfile::tempdir().unwrap(), Room::new(1, &ModelSpec::light("m")));
        let folder = Arc::new(Folder::open(dir.path(), room).unwrap());
        let mut head = convert(RunId(RUNS), bytemuck::bytes_of(&OldHead::zeroed())).unwrap();
        (head.record_bytes, head.fingerprints) = (80, vec![Zeroable::zeroed()]);
        head.label.owner = Some(quillpath_core::Tenant::new("acme").owner());
        let mut log = Log::open(folder.clone(), room.segment(), |_, _| ()).unwrap();
        log.append(vec![(head, vec![1; 80].into())]).unwrap();
        log.sync_runs().unwrap();
        let database = old_database(&folder);
        convert_in(&folder).unwrap();
        let mut runs = 0;
        Log::open(folder.clone(), room.segment(), |_, _| runs += 1).unwrap();
        assert!(runs == 1 && fs::read(path_in(folder.path())).unwrap() == database);
    }

    #[test]
    fn reads_that_fail_for_a_while_are_not_damage() {
        let (dir, room) = (tempfile::tempdir().unwrap(), Room::new(1, &ModelSpec::light("m")));
        let folder = Arc::new(Folder::open(dir.path(), room).unwrap());
        old_database(&folder);
        for failing in [1, 3] {
            let log = Log::open(folder.clone(), room.segment(), |_, _| ()).unwrap();
            let mut conversion = Conversion { log, done: <_>::default(), batch: Vec::new(), room };
            let failures = std::cell::Cell::new(failing);
            let corrupt = rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_CORRUPT);
            let pass = |it: &mut Conversion| match failures.replace(failures.get() - 1) {
                0 => it.copy(&folder),
                _ => Err(rusqlite::Error::SqliteFailure(corrupt, None).into()),
            };
            let read = || if failures.get() > 0 { Err(io::Error::other("EIO")) } else { Ok(()) };
            conversion.copy_all(pass, read).unwrap();
            assert_eq!(conversion.done.len() as u64, RUNS);
        }
    }
}
