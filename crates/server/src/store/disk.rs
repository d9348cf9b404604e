//! Runs on disk: two SQLite tables, both keyed by run id.
//!
//! Heads lie apart from records, so that a restart reads only the heads. SQLite has no checksums,
//! so every value ends with one.

use std::fs;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use quillpath_core::store::{Head, RunId};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, OptionalExtension, Result};

use super::folder::Folder;
use super::pending::{Batch, Change};

/// How many reads may wait for the disk side by side.
pub const READERS: usize = 8;

/// A run of full-profile records fits about one page. 4 KiB pages cost 60% more CPU.
const PAGE_BYTES: u64 = 16 << 10;

pub struct Disk {
    writer: Mutex<Connection>,
    readers: Vec<Mutex<Connection>>,
    log: PathBuf,
    log_bytes: u64,
}

impl Disk {
    /// Opens or creates the database. Its write-ahead log is emptied at about `log_bytes`.
    pub fn open(folder: &Folder, log_bytes: u64) -> Result<Self> {
        let path = folder.database();
        let writer = connect(&path, 16 << 10)?;
        // With a log, `normal` loses the last commits in a power cut but never the database.
        writer.execute_batch(&format!(
            "PRAGMA page_size = {PAGE_BYTES};
             PRAGMA journal_mode = wal;
             PRAGMA synchronous = normal;
             PRAGMA wal_autocheckpoint = {};
             CREATE TABLE IF NOT EXISTS heads (id INTEGER PRIMARY KEY, value BLOB);
             CREATE TABLE IF NOT EXISTS records (id INTEGER PRIMARY KEY, value BLOB);",
            log_bytes / PAGE_BYTES
        ))?;
        let readers = (0..READERS).map(|_| connect(&path, 1 << 10).map(Mutex::new));
        let readers = readers.collect::<Result<_>>()?;
        Ok(Self { writer: Mutex::new(writer), readers, log: folder.log(), log_bytes })
    }

    /// Visits every run in the order of ids. A damaged head is `None`.
    pub fn scan(&self, mut visit: impl FnMut(RunId, Option<Head>)) -> Result<()> {
        let writer = self.writer.lock();
        let mut statement = writer.prepare("SELECT id, value FROM heads ORDER BY id")?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            let id = RunId(row.get::<_, i64>(0)? as u64);
            visit(id, unseal(id, row.get_ref(1)?).and_then(Head::decode));
        }
        Ok(())
    }

    /// A run's records, if they are there and whole. `reader` is below [`READERS`].
    pub fn records(&self, reader: usize, id: RunId) -> Result<Option<Vec<u8>>> {
        records(&self.readers[reader].lock(), id)
    }

    /// Commits a batch. Returns the changes that could not be made because their run is damaged.
    pub fn commit<'a>(&self, batch: &'a Batch) -> Result<Vec<&'a Change>> {
        let mut writer = self.writer.lock();
        let transaction = writer.transaction()?;
        let mut failed = Vec::new();
        for sql in ["DELETE FROM heads WHERE id = ?", "DELETE FROM records WHERE id = ?"] {
            let mut delete = transaction.prepare_cached(sql)?;
            for id in &batch.removed {
                delete.execute([id.0 as i64])?;
            }
        }
        {
            let mut put_head = transaction.prepare_cached("REPLACE INTO heads VALUES (?, ?)")?;
            let mut put = transaction.prepare_cached("REPLACE INTO records VALUES (?, ?)")?;
            for change in &batch.changes {
                let id = change.run.id;
                if let Some(head) = &change.head {
                    put_head.execute((id.0 as i64, seal(id, head)))?;
                    put.execute((id.0 as i64, seal(id, &change.records)))?;
                    continue;
                }
                match records(&transaction, id)? {
                    // Two workers that computed the same blocks both write them.
                    Some(held) if held.get(change.bytes()) == Some(&change.records) => {}
                    Some(mut held) if held.len() >= change.bytes().end => {
                        held[change.bytes()].copy_from_slice(&change.records);
                        put.execute((id.0 as i64, seal(id, &held)))?;
                    }
                    _ => failed.push(change),
                }
            }
        }
        transaction.commit()?;
        // Reads that keep overlapping would stop the log from ever starting over.
        if fs::metadata(&self.log).is_ok_and(|log| log.len() > 2 * self.log_bytes) {
            writer.execute_batch("PRAGMA wal_checkpoint(truncate)")?;
        }
        Ok(failed)
    }

    /// The bytes of the pages that hold something. SQLite fills the others before the file grows.
    pub fn used_bytes(&self) -> Result<u64> {
        let writer = self.writer.lock();
        let pages = |sql| writer.prepare_cached(sql)?.query_row([], |row| row.get::<_, u32>(0));
        let used = pages("PRAGMA page_count")?.saturating_sub(pages("PRAGMA freelist_count")?);
        Ok(u64::from(used) * PAGE_BYTES)
    }

    /// Makes the database fail as on a full disk once it would grow.
    #[cfg(test)]
    pub fn forbid_growth(&self) {
        self.writer.lock().execute_batch("PRAGMA max_page_count = 1").unwrap();
    }
}

fn connect(path: &Path, cache_kib: u32) -> Result<Connection> {
    let connection = Connection::open(path)?;
    connection.execute_batch(&format!(
        "PRAGMA cache_size = -{cache_kib}; PRAGMA cell_size_check = on; PRAGMA secure_delete = off;"
    ))?;
    Ok(connection)
}

fn records(connection: &Connection, id: RunId) -> Result<Option<Vec<u8>>> {
    let mut select = connection.prepare_cached("SELECT value FROM records WHERE id = ?")?;
    let found =
        select.query_row([id.0 as i64], |row| Ok(unseal(id, row.get_ref(0)?).map(Vec::from)));
    Ok(found.optional()?.flatten())
}

/// Covers the id too, so that a value under another run's id counts as damaged.
fn checksum(id: RunId, value: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&id.0.to_le_bytes());
    hasher.update(value);
    hasher.finalize().to_le_bytes()
}

fn seal(id: RunId, value: &[u8]) -> Vec<u8> {
    [value, &checksum(id, value)].concat()
}

fn unseal(id: RunId, sealed: ValueRef<'_>) -> Option<&[u8]> {
    let (value, sum) = sealed.as_blob().ok()?.split_last_chunk()?;
    (checksum(id, value) == *sum).then_some(value)
}
