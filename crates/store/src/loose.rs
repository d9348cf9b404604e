//! The list of engines' files that the store itself has left without a head: those on their way in,
//! and those on their way out.
//!
//! After a kill, it tells them from files that were copied in ahead of their heads. It is not synced.
//! A file that it misses is only kept for longer.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use super::folder::Folder;
use super::segment::options;
use super::shard::State;

/// Bounds the time for which listing holds the lock.
const MAX_LISTED: usize = 16_384;
/// More files than are begun between two writings of the list, and far fewer than an opening skips.
const MAX_UNLISTED: u64 = 1 << 20;
/// A list whose file was changed further than this from its writing has been copied over that file.
pub const MAX_WRITING: Duration = Duration::from_secs(1);

#[derive(Default, PartialEq)]
pub struct Loose {
    /// In order.
    listed: Vec<u64>,
    /// The numbers that the next files get.
    coming: Range<u64>,
}

impl Loose {
    /// `next` must have been read before `state` was locked, or under that lock.
    pub fn of(state: &State, next: u64) -> Self {
        let unwritten = state.pending.runs().filter_map(|run| state.catalog.whole(run)?.file);
        let idle = state.arriving.iter().chain(&state.pending.unused).map(|it| it.file);
        let mut listed: Vec<_> =
            unwritten.chain(idle).take(MAX_LISTED).map(|file| file.number).collect();
        listed.sort_unstable();
        Self { listed, coming: next..next.saturating_add(MAX_UNLISTED) }
    }

    pub fn has(&self, number: u64) -> bool {
        self.coming.contains(&number) || self.listed.binary_search(&number).is_ok()
    }

    /// Reads the list and deletes it. One that is missing, damaged or a copy names nothing.
    pub fn take(folder: &Folder) -> Self {
        let read = |mut file: File| {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes).ok()?;
            let (sum, body) = bytes.split_first_chunk()?;
            let ((listed, coming, written), rest) = postcard::take_from_bytes(body).ok()?;
            let is_sound = checksum(&file, &body[..body.len() - rest.len()]).ok()? == *sum;
            // Unlike the time of modification, no copy can keep this one.
            let metadata = file.metadata().ok()?;
            let changed = Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
            let is_own = changed.abs_diff(written) <= MAX_WRITING;
            (is_sound && is_own).then_some(Self { listed, coming })
        };
        let loose = File::open(folder.loose_files()).ok().and_then(read);
        _ = fs::remove_file(folder.loose_files());
        loose.unwrap_or_default()
    }

    /// It writes in place, which a full disk allows. A list that cannot be renewed is deleted, since
    /// its files will get heads.
    pub fn write(&self, folder: &Folder) -> io::Result<()> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let body =
            postcard::to_stdvec(&(&self.listed, &self.coming, now)).expect("these are numbers");
        let file = options().create(true).truncate(false).open(folder.loose_files());
        file.and_then(|mut file| file.write_all(&[&checksum(&file, &body)?[..], &body].concat()))
            .inspect_err(|_| _ = fs::remove_file(folder.loose_files()))
    }
}

/// Covers the file's identity too. The list in a backup names files that got their heads afterwards.
fn checksum(file: &File, body: &[u8]) -> io::Result<[u8; 4]> {
    let metadata = file.metadata()?;
    let born = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&metadata.ino().to_le_bytes());
    hasher.update(&born.unwrap_or_default().as_nanos().to_le_bytes());
    hasher.update(body);
    Ok(hasher.finalize().to_le_bytes())
}
