//! One piece of the log on disk: a file of records and a file of heads, both only appended to.
//!
//! Heads lie apart from records, so that a restart reads only the heads. Every run's records and
//! every entry among the heads end with a checksum, so damage costs only what it touches.

use std::fs::{self, File};
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use quillpath_core::Owner;
use quillpath_core::store::{Extract, Head, Place, RunId};
use rustix::fs::{Advice, fadvise};
use rustix::io::{ReadWriteFlags, preadv2};
use serde::{Deserialize, Serialize};

use super::folder::Folder;

const CHECKSUM_BYTES: usize = 4;
/// More than the longest entry. It bounds the search for the next entry after damage.
const MAX_ENTRY_BYTES: usize = 400;

/// On disk, an entry is its length in two bytes, itself in postcard, and a checksum.
#[derive(Serialize, Deserialize)]
enum Entry {
    /// A run's records begin at this offset.
    Stored(u32, Head),
    /// The run at this offset is no longer held. Losing this only brings the run back.
    Freed(u32),
}

impl Entry {
    fn encode(&self, bytes: &mut Vec<u8>) {
        let mut buffer = [0; MAX_ENTRY_BYTES];
        let body = postcard::to_slice(self, &mut buffer).expect("a head has at most 64 blocks");
        bytes.extend((body.len() as u16).to_le_bytes());
        bytes.extend_from_slice(body);
        bytes.extend(crc32fast::hash(body).to_le_bytes());
    }

    /// The entry that `bytes` begin with, and its length.
    fn decode(bytes: &[u8]) -> Option<(Self, usize)> {
        let (length, rest) = bytes.split_first_chunk()?;
        let length = usize::from(u16::from_le_bytes(*length));
        let (body, rest) = rest.split_at_checked(length)?;
        if length > MAX_ENTRY_BYTES || *rest.first_chunk()? != crc32fast::hash(body).to_le_bytes() {
            return None;
        }
        Some((postcard::from_bytes(body).ok()?, size_of::<u16>() + length + CHECKSUM_BYTES))
    }

    /// Every whole entry, and where it lies.
    fn all(bytes: &[u8]) -> impl Iterator<Item = (Self, Range<usize>)> + '_ {
        let mut at = 0;
        std::iter::from_fn(move || {
            let (start, (entry, length)) =
                (at..bytes.len()).find_map(|at| Some((at, Self::decode(&bytes[at..])?)))?;
            at = start + length;
            Some((entry, start..at))
        })
    }
}

/// Covers the id too, so that another run's records count as damaged.
pub fn checksum(id: RunId, records: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&id.0.to_le_bytes());
    hasher.update(records);
    hasher.finalize().to_le_bytes()
}

/// A segment's records, for any thread to read. They stay readable after the segment is deleted.
#[derive(Clone)]
pub struct Records(Arc<File>);

impl Records {
    /// All of a run's records, if they are there and whole.
    pub fn read(&self, run: &Extract) -> Option<Bytes> {
        let mut sealed = vec![0; run.run_bytes + CHECKSUM_BYTES];
        self.0.read_exact_at(&mut sealed, run.place?.offset.into()).ok()?;
        unseal(run.run.id, sealed)
    }

    /// Like [`read`](Self::read), but gives up rather than wait for the disk.
    pub fn read_cached(&self, run: &Extract) -> Option<Bytes> {
        let mut sealed = vec![0; run.run_bytes + CHECKSUM_BYTES];
        let (buffers, offset) = (&mut [IoSliceMut::new(&mut sealed)], run.place?.offset.into());
        let read = preadv2(&self.0, buffers, offset, ReadWriteFlags::NOWAIT).ok()?;
        (read == sealed.len()).then(|| unseal(run.run.id, sealed))?
    }

    /// Starts the disk on a run, so that it can work on many at once.
    pub fn prefetch(&self, run: &Extract) {
        if let Some(place) = run.place {
            let length = ((run.run_bytes + CHECKSUM_BYTES) as u64).try_into().ok();
            _ = fadvise(&self.0, place.offset.into(), length, Advice::WillNeed);
        }
    }
}

fn unseal(id: RunId, mut sealed: Vec<u8>) -> Option<Bytes> {
    let (records, sum) = sealed.split_last_chunk()?;
    (checksum(id, records) == *sum).then_some(())?;
    sealed.truncate(sealed.len() - CHECKSUM_BYTES);
    Some(sealed.into())
}

pub struct Segment {
    number: u32,
    pub records: Records,
    records_bytes: u64,
    paths: [PathBuf; 2],
    heads_bytes: u64,
    /// Whose runs are in the files, held or not.
    pub owners: HashSet<Option<Owner>>,
    /// The offsets of runs whose end is not yet on disk.
    freed: Vec<u32>,
}

impl Segment {
    /// Opens or creates a segment. Returns the runs that it holds too.
    pub fn open(folder: &Folder, number: u32) -> io::Result<(Self, Vec<(Head, Place)>)> {
        let paths = folder.segment_files(number);
        let (records, heads) = (open(&paths[0])?, open(&paths[1])?);
        // A run's neighbours are other requests' blocks, so reading ahead would waste the disk.
        _ = fadvise(&records, 0, None, Advice::Random);
        let mut segment = Self {
            number,
            records_bytes: records.metadata()?.len(),
            records: Records(Arc::new(records)),
            paths,
            heads_bytes: heads.metadata()?.len(),
            owners: HashSet::default(),
            freed: Vec::new(),
        };
        let (mut runs, mut freed) = (Vec::new(), HashSet::default());
        for (entry, _) in Entry::all(&fs::read(&segment.paths[1])?) {
            match entry {
                Entry::Stored(offset, head) => runs.push((head, segment.place(offset))),
                Entry::Freed(offset) => _ = freed.insert(offset),
            }
        }
        segment.owners.extend(runs.iter().map(|(head, _)| head.label.owner));
        let extents = runs.iter().map(|(head, place)| extent(place.offset, head).end);
        let end = extents.filter(|&end| end <= segment.records_bytes).max().unwrap_or(0);
        // A power cut can leave records with no head, and a purge could not tell whose they are.
        if end < segment.records_bytes {
            segment.records.0.set_len(end)?;
            segment.records_bytes = end;
        }
        runs.retain(|(head, at)| extent(at.offset, head).end <= end && !freed.contains(&at.offset));
        Ok((segment, runs))
    }

    fn place(&self, offset: u32) -> Place {
        Place { segment: self.number, offset }
    }

    pub fn bytes(&self) -> u64 {
        self.records_bytes + self.heads_bytes
    }

    /// The runs that were written here, held or not.
    pub fn runs(&self) -> io::Result<Vec<(Head, Place)>> {
        let run = |(entry, _)| match entry {
            Entry::Stored(offset, head) => Some((head, self.place(offset))),
            Entry::Freed(_) => None,
        };
        Ok(Entry::all(&fs::read(&self.paths[1])?).filter_map(run).collect())
    }

    pub fn append(&mut self, runs: Vec<(Head, Bytes)>) -> io::Result<Vec<Place>> {
        let size = runs.iter().map(|(_, records)| records.len() + CHECKSUM_BYTES).sum();
        let (mut sealed, mut entries) = (Vec::with_capacity(size), Vec::new());
        let mut places = Vec::with_capacity(runs.len());
        for (head, records) in runs {
            let offset = (self.records_bytes + sealed.len() as u64) as u32;
            sealed.extend_from_slice(&records);
            sealed.extend(checksum(head.id, &records));
            self.owners.insert(head.label.owner);
            Entry::Stored(offset, head).encode(&mut entries);
            places.push(self.place(offset));
        }
        self.records.0.write_all_at(&sealed, self.records_bytes)?;
        self.records_bytes += sealed.len() as u64;
        self.append_entries(&entries)?;
        Ok(places)
    }

    fn append_entries(&mut self, entries: &[u8]) -> io::Result<()> {
        self.heads()?.write_all_at(entries, self.heads_bytes)?;
        self.heads_bytes += entries.len() as u64;
        Ok(())
    }

    /// Opened for each use, which halves a large store's open files.
    fn heads(&self) -> io::Result<File> {
        File::options().write(true).open(&self.paths[1])
    }

    pub fn free(&mut self, offset: u32) {
        self.freed.push(offset);
    }

    /// Notes on disk which runs are no longer held. A full disk may refuse that, harmlessly.
    pub fn write_freed(&mut self) {
        let mut entries = Vec::new();
        self.freed.drain(..).for_each(|offset| Entry::Freed(offset).encode(&mut entries));
        if !entries.is_empty() {
            _ = self.append_entries(&entries);
        }
    }

    pub fn sync(&self) -> io::Result<()> {
        self.records.0.sync_data()?;
        self.heads()?.sync_data()
    }

    /// Overwrites with zeros all but the runs of the owners that stay.
    pub fn scrub(&mut self, is_gone: impl Fn(Option<Owner>) -> bool) -> io::Result<()> {
        let (mut records, mut entries) = (Vec::new(), Vec::new());
        for (entry, at) in Entry::all(&fs::read(&self.paths[1])?) {
            match entry {
                Entry::Stored(_, head) if is_gone(head.label.owner) => continue,
                Entry::Stored(offset, head) => records.push(extent(offset, &head)),
                Entry::Freed(_) => {}
            }
            entries.push(at.start as u64..at.end as u64);
        }
        // Heads go last. After a crash they show that the work must be done again.
        zero_all_but(&self.records.0, self.records_bytes, records)?;
        zero_all_but(&self.heads()?, self.heads_bytes, entries)?;
        self.owners.retain(|&owner| !is_gone(owner));
        Ok(())
    }

    pub fn delete(self) -> io::Result<()> {
        self.paths.iter().try_for_each(fs::remove_file)
    }
}

fn open(path: &PathBuf) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

/// Where a run's records and their checksum lie.
fn extent(offset: u32, head: &Head) -> Range<u64> {
    offset.into()..u64::from(offset) + (head.size().bytes() + CHECKSUM_BYTES) as u64
}

/// `kept` must be in order.
fn zero_all_but(file: &File, length: u64, kept: Vec<Range<u64>>) -> io::Result<()> {
    static ZEROS: [u8; 1 << 16] = [0; _];
    let mut from = 0;
    for range in kept.into_iter().chain(std::iter::once(length..length)) {
        let to = range.start.min(length);
        for at in (from..to).step_by(ZEROS.len()) {
            file.write_all_at(&ZEROS[..ZEROS.len().min((to - at) as usize)], at)?;
        }
        from = from.max(range.end);
    }
    file.sync_data()
}
