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
use foldhash::{HashMap, HashSet};
use quillpath_core::Owner;
use quillpath_core::store::{Extract, Head, Place, RunId};
use rustix::fs::{Advice, fadvise};
use rustix::io::{ReadWriteFlags, preadv2};
use serde::{Deserialize, Serialize};

use super::folder::Folder;

const CHECKSUM_BYTES: usize = 4;
/// More than the longest entry. It bounds the search for the next entry after damage.
const MAX_ENTRY_BYTES: usize = 400;

/// On disk, an entry is its length in two bytes, itself and its head's file in postcard, and a checksum.
#[derive(Serialize, Deserialize)]
enum Entry {
    /// A run's records begin at this offset. A later head for the same offset replaces it.
    Stored(u32, Head),
    /// The run at this offset is no longer held. Losing this only brings the run back.
    Freed(u32),
}

impl Entry {
    fn encode(&self, bytes: &mut Vec<u8>) {
        let mut buffer = [0; MAX_ENTRY_BYTES];
        let body = match self {
            Self::Stored(_, Head { file: Some(file), .. }) => {
                postcard::to_slice(&(self, file), &mut buffer)
            }
            _ => postcard::to_slice(self, &mut buffer),
        };
        let body = body.expect("a head has at most 64 blocks");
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
        let (mut entry, file) = postcard::take_from_bytes(body).ok()?;
        if let (Self::Stored(_, head), [_, ..]) = (&mut entry, file) {
            head.file = Some(postcard::from_bytes(file).ok()?);
        }
        Some((entry, size_of::<u16>() + length + CHECKSUM_BYTES))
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

/// A file of heads. Its runs are decoded as they are wanted, which spares a restart their memory.
struct Heads {
    bytes: Vec<u8>,
    freed: HashSet<u32>,
    /// The heads that replace earlier ones, by their offsets.
    replacing: HashMap<u32, Head>,
    /// Where the records of the last whole run end.
    end: u64,
}

impl Heads {
    fn read(path: &PathBuf, records_bytes: u64) -> io::Result<Self> {
        let (bytes, (freed, replacing)) = (fs::read(path)?, Default::default());
        let mut heads = Self { bytes, freed, replacing, end: 0 };
        for (entry, _) in Entry::all(&heads.bytes) {
            match entry {
                Entry::Stored(at, head) if u64::from(at) < heads.end => {
                    heads.replacing.insert(at, head);
                }
                Entry::Stored(at, head) if extent(at, &head).end <= records_bytes => {
                    heads.end = extent(at, &head).end;
                }
                Entry::Stored(..) => {}
                Entry::Freed(offset) => _ = heads.freed.insert(offset),
            }
        }
        Ok(heads)
    }

    /// Each run's offset and latest head, in order, whether it is held or not.
    fn runs(&self) -> impl Iterator<Item = (u32, Head)> + '_ {
        let mut next = 0;
        Entry::all(&self.bytes).filter_map(move |(entry, _)| {
            let Entry::Stored(offset, head) = entry else { return None };
            let Range { start, end } = extent(offset, &head);
            (start >= next && end <= self.end).then(|| {
                next = end;
                (offset, self.replacing.get(&offset).cloned().unwrap_or(head))
            })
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
    /// All of a run's records, or `None` if they are cut short or damaged.
    pub fn read(&self, run: &Extract) -> io::Result<Option<Bytes>> {
        let Some(place) = run.place else { return Ok(None) };
        let mut sealed = vec![0; run.run_bytes + CHECKSUM_BYTES];
        match self.0.read_exact_at(&mut sealed, place.offset.into()) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            outcome => outcome.map(|()| unseal(run.run.id, sealed)),
        }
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
    /// Entries that give runs an owner, and are not yet on disk.
    labels: Vec<u8>,
}

impl Segment {
    /// Opens or creates a segment, and gives `found` the runs that it holds.
    pub fn open(
        folder: &Folder,
        number: u32,
        mut found: impl FnMut(Head, Place),
    ) -> io::Result<Self> {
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
            labels: Vec::new(),
        };
        let heads = Heads::read(&segment.paths[1], segment.records_bytes)?;
        // A power cut can leave records with no head, and a purge could not tell whose they are.
        if heads.end < segment.records_bytes {
            segment.records.0.set_len(heads.end)?;
            segment.records_bytes = heads.end;
        }
        for (offset, head) in heads.runs() {
            segment.owners.insert(head.label.owner);
            if !heads.freed.contains(&offset) {
                found(head, segment.place(offset));
            }
        }
        Ok(segment)
    }

    fn place(&self, offset: u32) -> Place {
        Place { segment: self.number, offset }
    }

    pub fn bytes(&self) -> u64 {
        self.records_bytes + self.heads_bytes
    }

    /// The runs that were written here, held or not.
    pub fn runs(&self) -> io::Result<Vec<(Head, Place)>> {
        let heads = Heads::read(&self.paths[1], self.records_bytes)?;
        Ok(heads.runs().map(|(offset, head)| (head, self.place(offset))).collect())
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
        let written = self.records.0.write_all_at(&sealed, self.records_bytes);
        // A purge could not tell whose the records of a failed write are.
        (written.and_then(|()| self.append_entries(&entries)))
            .inspect_err(|_| _ = self.records.0.set_len(self.records_bytes))?;
        self.records_bytes += sealed.len() as u64;
        Ok(places)
    }

    fn append_entries(&mut self, entries: &[u8]) -> io::Result<()> {
        if !entries.is_empty() {
            let (heads, end) = (self.heads()?, self.heads_bytes);
            heads.write_all_at(entries, end).inspect_err(|_| _ = heads.set_len(end))?;
            self.heads_bytes += entries.len() as u64;
        }
        Ok(())
    }

    /// Opened for each use, which halves a large store's open files.
    fn heads(&self) -> io::Result<File> {
        File::options().write(true).open(&self.paths[1])
    }

    pub fn free(&mut self, offset: u32) {
        self.freed.push(offset);
    }

    /// Replaces a run's head with one that names its owner.
    pub fn label(&mut self, offset: u32, head: Head) {
        self.owners.insert(head.label.owner);
        Entry::Stored(offset, head).encode(&mut self.labels);
    }

    fn write_labels(&mut self) -> io::Result<()> {
        let labels = std::mem::take(&mut self.labels);
        self.append_entries(&labels).inspect_err(|_| self.labels = labels)
    }

    /// Notes on disk which runs have a new owner, and which are no longer held. What the disk
    /// refuses waits for the next call.
    pub fn write_notes(&mut self) {
        let mut entries = Vec::new();
        self.freed.iter().for_each(|&offset| Entry::Freed(offset).encode(&mut entries));
        if self.write_labels().and_then(|()| self.append_entries(&entries)).is_ok() {
            self.freed = Vec::new();
        }
    }

    pub fn sync(&self) -> io::Result<()> {
        self.records.0.sync_data()?;
        unless_deleted(self.heads().and_then(|heads| heads.sync_data()))
    }

    /// Overwrites with zeros all but the runs of the owners that stay.
    pub fn scrub(&mut self, is_gone: impl Fn(Option<Owner>) -> bool) -> io::Result<()> {
        self.write_labels()?;
        let heads = Heads::read(&self.paths[1], self.records_bytes)?;
        let kept: Vec<_> = heads.runs().filter(|(_, head)| !is_gone(head.label.owner)).collect();
        let is_kept = |(entry, _): &(Entry, _)| match entry {
            Entry::Stored(offset, _) => kept.binary_search_by_key(offset, |it| it.0).is_ok(),
            Entry::Freed(_) => true,
        };
        let entries = Entry::all(&heads.bytes).filter(is_kept);
        let entries = entries.map(|(_, at)| at.start as u64..at.end as u64);
        let records = kept.iter().map(|(offset, head)| extent(*offset, head));
        // Heads go last. After a crash they show that the work must be done again.
        zero_all_but(&self.records.0, self.records_bytes, records)?;
        zero_all_but(&self.heads()?, self.heads_bytes, entries)?;
        self.owners.retain(|&owner| !is_gone(owner));
        Ok(())
    }

    pub fn delete(&self) -> io::Result<()> {
        self.paths.iter().try_for_each(|path| unless_deleted(fs::remove_file(path)))
    }
}

/// A file that somebody has deleted needs no more care, and must not hold up the others for good.
pub fn unless_deleted(outcome: io::Result<()>) -> io::Result<()> {
    outcome
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn open(path: &PathBuf) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

/// Where a run's records and their checksum lie.
fn extent(offset: u32, head: &Head) -> Range<u64> {
    offset.into()..u64::from(offset) + (head.size().bytes() + CHECKSUM_BYTES) as u64
}

/// `kept` must be in order.
pub fn zero_all_but(
    file: &File,
    length: u64,
    kept: impl Iterator<Item = Range<u64>>,
) -> io::Result<()> {
    static ZEROS: [u8; 1 << 16] = [0; _];
    let mut from = 0;
    for range in kept.chain(std::iter::once(length..length)) {
        let to = range.start.min(length);
        for at in (from..to).step_by(ZEROS.len()) {
            file.write_all_at(&ZEROS[..ZEROS.len().min((to - at) as usize)], at)?;
        }
        from = from.max(range.end);
    }
    file.sync_data()
}
