//! Turns the SQLite database of release 0.1.0 into segments.
//!
//! The database is deleted only once every segment is durable. While it exists, segments that name
//! no tenant are from an attempt that did not finish, and the work begins again.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use quillpath_core::store::{Head, Origin, RunId};
use quillpath_core::wire::{Label, ShortKey};
use quillpath_core::{BlockKey, CHUNK_BLOCKS, ShortHash};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ErrorCode, OptionalExtension};

use super::folder::Folder;
use super::log::Log;
use super::room::Room;
use super::segment::checksum;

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

/// After an error the database is as it was.
pub fn run(folder: &Arc<Folder>, room: Room) -> Result<()> {
    if folder.database().try_exists()? {
        let (database, mut is_in_use) = (folder.database().metadata()?, false);
        let log = Log::open(folder.clone(), room.segment(), |head, _| {
            is_in_use |= head.label.owner.is_some()
        })?;
        if is_in_use || !log.is_whole() {
            tracing::warn!(
                "{} is ignored, as there are newer blocks beside it",
                folder.database().display()
            );
            return Ok(());
        }
        drop(log);
        folder.delete_segments()?;
        ensure!(
            folder.free()?.bytes >= database.len(),
            "converting {} needs {} MB of free disk. It is a cache, so you may delete it instead",
            folder.database().display(),
            database.len().div_ceil(1_000_000),
        );
        tracing::info!("converting {} to the current format", folder.database().display());
        let mut log = Log::open(folder.clone(), room.segment(), |_, _| ())?;
        let mut batch = Vec::new();
        match copy(folder, &mut log, &mut batch, room) {
            Err(error) if is_damage(&error) => {
                tracing::error!("the rest of the old database is damaged, and is lost: {error:#}");
            }
            outcome => outcome?,
        }
        log.append(batch)?;
        log.sync()?;
    }
    Ok(folder.delete_database()?)
}

/// Whether the file's contents are at fault. `Unknown` is SQLite's error for a missing table.
fn is_damage(error: &anyhow::Error) -> bool {
    use ErrorCode::{DatabaseCorrupt, NotADatabase, Unknown};
    error.downcast_ref::<rusqlite::Error>().is_some_and(|error| {
        matches!(error.sqlite_error_code(), None | Some(DatabaseCorrupt | NotADatabase | Unknown))
    })
}

/// Leaves the last runs in `batch`, even after an error.
fn copy(folder: &Folder, log: &mut Log, batch: &mut Vec<(Head, Bytes)>, room: Room) -> Result<()> {
    let database = Connection::open(folder.database())?;
    database.execute_batch("PRAGMA cell_size_check = on")?;
    let mut heads = database.prepare("SELECT id, value FROM heads ORDER BY id")?;
    let mut records = database.prepare("SELECT value FROM records WHERE id = ?")?;
    let (mut rows, mut bytes) = (heads.query([])?, 0);
    while let Some(row) = rows.next()? {
        let id = RunId(row.get::<_, i64>(0)? as u64);
        let Some(head) = unseal(id, row.get_ref(1)?).and_then(|it| convert(id, it)) else {
            continue;
        };
        let copy =
            |row: &rusqlite::Row| Ok(unseal(id, row.get_ref(0)?).map(Bytes::copy_from_slice));
        let found = match records.query_row([id.0 as i64], copy).optional().map_err(Into::into) {
            Err(error) if is_damage(&error) => None,
            found => found?.flatten(),
        };
        if let Some(records) = found.filter(|records| records.len() == head.size().bytes()) {
            bytes += records.len();
            batch.push((head, records));
        }
        if bytes >= room.batch() {
            log.append(std::mem::take(batch))?;
            bytes = 0;
        }
    }
    Ok(())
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
    use std::fs;

    use quillpath_core::model::ModelSpec;

    use super::*;

    const RUNS: u64 = 200;

    /// Whole chunks, each of whose bytes is the run's id.
    fn old_database(folder: &Folder) -> Vec<u8> {
        let database = Connection::open(folder.database()).unwrap();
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
        fs::read(folder.database()).unwrap()
    }

    #[test]
    fn a_crash_at_any_stage_loses_nothing_and_damage_only_what_it_touches() {
        let (dir, room) = (tempfile::tempdir().unwrap(), Room::new(1, &ModelSpec::light("m")));
        let folder = Arc::new(Folder::open(dir.path(), room).unwrap());
        let converted = || {
            run(&folder, room).unwrap();
            assert!(!folder.database().exists());
            let mut runs = 0;
            Log::open(folder.clone(), room.segment(), |_, _| runs += 1).unwrap();
            runs
        };
        let mut database = old_database(&folder);
        assert_eq!(converted(), RUNS);

        // After the database was deleted, and before its log was.
        let wal = folder.database().with_extension("sqlite-wal");
        fs::write(&wal, "stale").unwrap();
        assert!(converted() == RUNS && !wal.exists());
        // After the last segment was written.
        fs::write(folder.database(), &database).unwrap();
        assert_eq!(converted(), RUNS);
        // In the middle of a segment.
        fs::write(folder.database(), &database).unwrap();
        fs::write(&folder.segment_files(1)[0], "torn").unwrap();
        assert_eq!(converted(), RUNS);

        let record = memchr::memmem::find(&database, &[77; 1_000]).unwrap();
        database[record + 500] ^= 1;
        fs::write(folder.database(), &database).unwrap();
        assert_eq!(converted(), RUNS - 1);
        fs::write(folder.database(), [7; 4_096]).unwrap();
        assert_eq!(converted(), 0);
    }
}
