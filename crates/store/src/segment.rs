//! One piece of the log on disk: a file of records and a file of heads, both only appended to.
//!
//! Heads lie apart from records, so that a restart reads only the heads. Every run's records and
//! every entry among the heads end with a checksum, so damage costs only what it touches. A run
//! whose owner is known has a [`Tag`] before its records.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, IoSliceMut, Read};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use foldhash::HashSet;
use quillpath_catalog::{Extract, Head, Place, RunId};
use quillpath_core::Owner;
use quillpath_core::wire::Keying;
use rustix::fs::{Advice, fadvise};
use rustix::io::{ReadWriteFlags, preadv2};

use super::folder::Folder;
use super::heads::{CHECKSUM_BYTES, Entry, Heads, extent, with_tags};
use super::shard::Gone;
use super::tag::{Survey, Tag};

/// Places in the pairs that describe a segment's two files.
const RECORDS: usize = 0;
const HEADS: usize = 1;
/// Records go to the kernel so many bytes at a time, while they are still in the processor's cache.
const WRITE_BYTES: usize = 128 << 10;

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
        run.place.map_or(Ok(None), |place| self.read_at(run.run.id, place, run.run_bytes))
    }

    pub fn read_at(&self, id: RunId, place: Place, bytes: usize) -> io::Result<Option<Bytes>> {
        let mut sealed = vec![0; bytes + CHECKSUM_BYTES];
        match self.0.read_exact_at(&mut sealed, place.offset.into()) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
            outcome => outcome.map(|()| unseal(id, sealed)),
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
    owners: HashSet<Option<Owner>>,
    /// There may be *strays*: bytes that neither a head nor a tag names, and so may be any tenant's.
    has_strays: bool,
    /// A scrub has failed, so zeros that are read may not be on the disk.
    is_half_scrubbed: bool,
    /// The two files do not fit each other, as after a crash.
    pub is_torn: bool,
    pub is_damaged: bool,
    /// The lengths of the records and the heads at the last sync.
    pub synced: [u64; 2],
    /// The offsets of runs whose end is not yet on disk.
    freed: Vec<u32>,
    /// Entries that give runs an owner, and are not yet on disk.
    labels: Vec<u8>,
    /// That of the last run that was appended.
    keying: Option<Keying>,
    /// When each file was last changed, as far as this store knows.
    modified: [Option<SystemTime>; 2],
    /// Another program has written to the files, so nothing that is known of them is sure.
    is_touched: bool,
}

impl Segment {
    /// Makes both files, or neither.
    pub fn create(folder: &Folder, number: u32) -> io::Result<Self> {
        let paths = folder.segment_files(number);
        let create = |path| options().create_new(true).open(path);
        let records = create(&paths[0])?;
        create(&paths[1]).inspect_err(|_| _ = fs::remove_file(&paths[0]))?;
        Ok(Self::new(number, records, paths))
    }

    fn new(number: u32, records: File, paths: [PathBuf; 2]) -> Self {
        // A run's neighbours are other requests' blocks, so reading ahead would waste the disk.
        _ = fadvise(&records, 0, None, Advice::Random);
        Self {
            number,
            records: Records(Arc::new(records)),
            records_bytes: 0,
            paths,
            heads_bytes: 0,
            owners: HashSet::default(),
            has_strays: false,
            is_half_scrubbed: false,
            is_torn: false,
            is_damaged: false,
            synced: [0; 2],
            freed: Vec::new(),
            labels: Vec::new(),
            keying: None,
            modified: [None; 2],
            is_touched: false,
        }
    }

    /// Gives `found` the runs that a segment holds. It changes no file.
    pub fn open(
        folder: &Folder,
        number: u32,
        mut found: impl FnMut(Head, Place),
    ) -> io::Result<Self> {
        let paths = folder.segment_files(number);
        let mut segment = Self::new(number, open(&paths[0])?, paths);
        segment.is_touched();
        segment.records_bytes = segment.records.0.metadata()?.len();
        let heads = match segment.read_heads() {
            // A crash came between the making of the two files.
            Err(error) if error.kind() == ErrorKind::NotFound && segment.records_bytes == 0 => {
                Heads::default()
            }
            heads => heads?,
        };
        segment.heads_bytes = heads.bytes.len() as u64;
        segment.has_strays =
            heads.named != segment.records_bytes || heads.is_cut || heads.is_damaged;
        // Without records, heads that are empty or begin with a purge's zeros would seem whole.
        segment.is_torn = !heads.is_whole || segment.records_bytes == 0;
        segment.owners.clone_from(&heads.lack_records);
        segment.is_damaged = heads.is_damaged;
        for (offset, head) in heads.runs() {
            segment.owners.insert(head.label.owner);
            if !heads.freed.contains(&offset) {
                found(head, segment.place(offset));
            }
        }
        Ok(segment)
    }

    /// Whether all that is there is what a crash in [`delete`](Self::delete) leaves.
    pub fn is_remnant(folder: &Folder, number: u32) -> bool {
        let [records, heads] = folder.segment_files(number);
        records.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
            && fs::metadata(heads).is_ok_and(|it| it.is_file() && it.len() == 0)
    }

    fn time_of_change(&self, file: usize) -> Option<SystemTime> {
        let metadata =
            if file == RECORDS { self.records.0.metadata() } else { self.paths[file].metadata() };
        metadata.ok().filter(fs::Metadata::is_file)?.modified().ok()
    }

    /// Whether another program has written to the files since they were opened.
    pub fn is_touched(&mut self) -> bool {
        [RECORDS, HEADS].into_iter().for_each(|file| self.look_at(file));
        self.is_touched
    }

    fn look_at(&mut self, file: usize) {
        let Some(now) = self.time_of_change(file) else { return };
        self.is_touched |= self.modified[file].replace(now).is_some_and(|before| before != now);
    }

    /// Writes to one of the files, without hiding that somebody else has.
    fn change<T>(&mut self, file: usize, write: impl FnOnce(&Self) -> T) -> T {
        self.look_at(file);
        let outcome = write(self);
        self.modified[file] = self.time_of_change(file).or(self.modified[file]);
        outcome
    }

    /// Whether another program has deleted or replaced its files, so that a restart would lose its runs.
    pub fn is_unlinked(&self) -> bool {
        self.is_replaced()
            || self.paths.iter().any(|it| it.try_exists().is_ok_and(|exists| !exists))
    }

    /// Whether somebody has put other records in the place of those that are open.
    fn is_replaced(&self) -> bool {
        let identity = |file: io::Result<fs::Metadata>| file.ok().map(|it| (it.dev(), it.ino()));
        let named = identity(fs::metadata(&self.paths[0]));
        named.zip(identity(self.records.0.metadata())).is_some_and(|(named, open)| named != open)
    }

    fn read_heads(&self) -> io::Result<Heads> {
        let mut bytes = Vec::new();
        self.heads()?.read_to_end(&mut bytes)?;
        Ok(Heads::parse(bytes, self.records_bytes))
    }

    fn place(&self, offset: u32) -> Place {
        Place { segment: self.number, offset }
    }

    pub fn bytes(&self) -> u64 {
        self.records_bytes + self.heads_bytes
    }

    /// The runs that were written here, held or not.
    pub fn runs(&self) -> io::Result<Vec<(Head, Place)>> {
        Ok(self.read_heads()?.runs().map(|(offset, head)| (head, self.place(offset))).collect())
    }

    pub fn append(&mut self, runs: Vec<(Head, Bytes)>) -> io::Result<Vec<Place>> {
        let (end, mut entries, mut keying) = (self.records_bytes, Vec::new(), self.keying);
        let (mut places, mut at) = (Vec::with_capacity(runs.len()), end);
        self.owners.extend(runs.iter().map(|(head, _)| head.label.owner));
        let written = self.change(RECORDS, |it| {
            let (mut sealed, count) = (Vec::with_capacity(2 * WRITE_BYTES), runs.len());
            for (head, records) in runs {
                if let Some(owner) = head.label.owner {
                    let tag = Tag { owner, bytes: (records.len() + CHECKSUM_BYTES) as u32 };
                    sealed.extend(tag.encode(at + sealed.len() as u64));
                }
                let offset = (at + sealed.len() as u64) as u32;
                sealed.extend_from_slice(&records);
                sealed.extend(checksum(head.id, &records));
                if std::mem::replace(&mut keying, head.keying) != keying {
                    Entry::Keyed(offset, keying).encode(&mut entries);
                }
                Entry::Stored(offset, head).encode(&mut entries);
                places.push(it.place(offset));
                if sealed.len() >= WRITE_BYTES || places.len() == count {
                    let from = at;
                    at += sealed.len() as u64;
                    it.records.0.write_all_at(&sealed, from)?;
                    sealed.clear();
                }
            }
            if at - end >= WRITE_BYTES as u64 {
                begin_sync(&it.records.0, end..at);
            }
            Ok(())
        });
        let written = written.and_then(|()| self.append_entries(&entries));
        // The records of a failed write are cut off, or else left for a purge to find.
        if written.is_ok() || self.change(RECORDS, |it| it.records.0.set_len(end)).is_err() {
            self.records_bytes = at;
            self.has_strays |= written.is_err();
        }
        written.inspect(|()| self.keying = keying).map(|()| places)
    }

    fn append_entries(&mut self, entries: &[u8]) -> io::Result<()> {
        if !entries.is_empty() {
            let heads = self.heads()?;
            // The file is longer than was read if an operator has put a whole one back.
            let end = heads.metadata()?.len().max(self.heads_bytes);
            self.change(HEADS, |_| {
                heads.write_all_at(entries, end).inspect_err(|_| _ = heads.set_len(end))
            })?;
            self.heads_bytes += entries.len() as u64;
        }
        Ok(())
    }

    /// Opened for each use, which halves a large store's open files.
    fn heads(&self) -> io::Result<File> {
        if self.is_replaced() {
            return Err(io::Error::new(ErrorKind::NotFound, "the segment has been replaced"));
        }
        open(&self.paths[1])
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

    pub fn is_synced(&self) -> bool {
        self.synced == [self.records_bytes, self.heads_bytes]
    }

    pub fn sync(&mut self) -> io::Result<()> {
        let heads = match self.heads() {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            heads => Some(heads?),
        };
        let lengths = [self.records_bytes, self.heads_bytes];
        for (at, file) in [Some(&*self.records.0), heads.as_ref()].into_iter().enumerate() {
            let Some(file) = file.filter(|_| self.synced[at] != lengths[at]) else { continue };
            sync_part(file, self.synced[at]..lengths[at])?;
        }
        self.synced = lengths;
        Ok(())
    }

    /// Whether the files may have records of an owner that is gone.
    pub fn is_tainted(&self, gone: &Gone) -> bool {
        self.has_strays || self.owners.iter().any(|&owner| gone.covers(owner))
    }

    /// Overwrites with zeros the runs of the owners that are gone, and the strays. A run is known by
    /// its head in the file, by being `held`, or by its tag.
    pub fn scrub(
        &mut self,
        is_gone: impl Fn(Option<Owner>) -> bool,
        held: impl FnOnce() -> Vec<(Head, Place)>,
    ) -> io::Result<()> {
        self.write_labels()?;
        // A failure that concerns the newest runs is reported to whichever sync comes first.
        self.sync()?;
        let heads = self.read_heads()?;
        let described = |offset, head: Head| (offset, (extent(offset, &head), head.label.owner));
        let stored = Entry::all(&heads.bytes).filter_map(|(entry, _)| match entry {
            Entry::Stored(offset, head) => Some(described(offset, head)),
            _ => None,
        });
        let mut runs = BTreeMap::new();
        runs.extend(stored);
        let in_file = runs.len();
        // Listing them holds up the whole store.
        if !heads.is_whole || heads.is_damaged {
            runs.extend(held().into_iter().map(|(head, at)| described(at.offset, head)));
        }
        let end = self.records.0.metadata()?.len().min(self.records_bytes);
        let named: Vec<_> = with_tags(runs.values().map(|it| it.0.clone())).collect();
        let survey = Survey::of(&self.records.0, &gaps(end, named.iter().cloned()))
            .unwrap_or_else(|_| Survey { has_untagged: true, ..Survey::default() });
        let is_all_named =
            runs.len() == in_file && survey.headless().all(|owner| is_gone(Some(owner)));
        let tagged = survey.tagged.into_iter().map(|(run, owner)| (run, Some(owner)));
        let known = named.into_iter().zip(runs.values().map(|it| it.1)).chain(tagged);
        let (gone, mut kept): (Vec<_>, Vec<_>) = known.partition(|it| is_gone(it.1));
        kept.sort_unstable_by_key(|it| it.0.start);
        self.owners.extend(kept.iter().map(|it| it.1));

        let has_strays = survey.has_untagged || heads.is_cut || heads.is_damaged;
        if !gone.is_empty() || has_strays || self.is_half_scrubbed {
            self.is_half_scrubbed = true;
            let kept = kept.into_iter().map(|it| it.0);
            self.change(RECORDS, |it| zero_all_but(&it.records.0, end, kept))?;
            // Heads go last. After a crash they show that the work must be done again.
            self.scrub_heads(&heads, |offset| is_gone(runs[&offset].1))?;
            if is_all_named {
                let within = |it: &&(Range<u64>, _)| !is_gone(it.1) && it.0.end <= end;
                let named = with_tags(runs.values().filter(within).map(|it| it.0.clone()));
                let (named, mut note) = (named.map(|it| it.end - it.start).sum(), Vec::new());
                Entry::Erased(self.records_bytes.saturating_sub(named)).encode(&mut note);
                _ = self.append_entries(&note);
            }
        }
        self.owners.retain(|&owner| !is_gone(owner));
        (self.has_strays, self.is_half_scrubbed) = (false, false);
        Ok(())
    }

    /// Overwrites the heads at the offsets that are `theirs`, and all that is no entry.
    fn scrub_heads(&mut self, heads: &Heads, is_theirs: impl Fn(u32) -> bool) -> io::Result<()> {
        let kept = Entry::all(&heads.bytes).filter(|(entry, _)| match entry {
            Entry::Stored(offset, _) => !is_theirs(*offset),
            Entry::Freed(_) | Entry::Keyed(..) => true,
            Entry::Erased(_) => false,
        });
        let (file, kept) = (self.heads()?, kept.map(|(_, at)| at.start as u64..at.end as u64));
        self.change(HEADS, |_| zero_all_but(&file, heads.bytes.len() as u64, kept))
    }

    /// Whether the two files fit each other exactly, but for what purges have erased.
    pub fn is_sound(&self) -> io::Result<bool> {
        let heads = self.read_heads()?;
        let named = with_tags(heads.runs().map(|(offset, head)| extent(offset, &head)));
        let unnamed = Survey::of(&self.records.0, &gaps(self.records_bytes, named))?;
        let has_rest = unnamed.has_untagged || unnamed.headless().next().is_some();
        let lacks_records = !heads.lack_records.is_empty() || self.records_bytes == 0;
        Ok(!(heads.is_damaged || heads.is_cut || has_rest || lacks_records))
    }

    /// Overwrites both files with zeros.
    pub fn wipe(&self) -> io::Result<()> {
        let wipe = |file: &File, length| zero_all_but(file, length, std::iter::empty());
        wipe(&self.records.0, self.records_bytes)?;
        unless_deleted(self.heads().and_then(|heads| wipe(&heads, self.heads_bytes)))
    }

    /// The heads are emptied first, so that a crash never leaves what looks like half a segment.
    pub fn delete(&self) -> io::Result<()> {
        if self.is_replaced() {
            return Ok(());
        }
        unless_deleted(self.heads().and_then(|heads| heads.set_len(0)))?;
        self.paths.iter().try_for_each(|path| unless_deleted(fs::remove_file(path)))
    }
}

/// Starts the disk on the whole pages of `bytes`, so that it works while the next batch is prepared.
/// The next sync reports any failure.
#[expect(unsafe_code, reason = "sync_file_range has no safe interface")]
fn begin_sync(file: &File, bytes: Range<u64>) {
    let [from, to] = [bytes.start, bytes.end].map(|at| (at - at % 4096) as i64);
    // SAFETY: the call takes only integers, and the file is open.
    unsafe {
        libc::sync_file_range(file.as_raw_fd(), from, to - from, libc::SYNC_FILE_RANGE_WRITE)
    };
}

/// Makes a file durable, of which only `bytes` may not be yet.
///
/// A sync that fails leaves its pages marked as written, so the next would succeed in vain. They are
/// written again, which makes it a real attempt.
pub fn sync_part(file: &File, bytes: Range<u64>) -> io::Result<()> {
    file.sync_data().inspect_err(|_| write_again(file, bytes))
}

fn write_again(file: &File, bytes: Range<u64>) {
    let mut buffer = vec![0; 1 << 16];
    for at in bytes.clone().step_by(buffer.len()) {
        let part = &mut buffer[..(bytes.end - at).min(1 << 16) as usize];
        _ = file.read_exact_at(part, at).and_then(|()| file.write_all_at(part, at));
    }
}

/// A file that somebody has deleted needs no more care, and must not hold up the others for good.
pub fn unless_deleted(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Blocks can give prompts away, so new files are for the store's user alone.
pub fn options() -> OpenOptions {
    let mut options = File::options();
    options.read(true).write(true).mode(0o600);
    options
}

fn open(path: &Path) -> io::Result<File> {
    options().open(path)
}

/// The parts of `0..length` that lie outside `ranges`, which must be in order.
fn gaps(length: u64, ranges: impl Iterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let mut from = 0;
    let gap_before = |range: Range<u64>| {
        let gap = from..range.start.min(length);
        from = from.max(range.end);
        (!gap.is_empty()).then_some(gap)
    };
    ranges.chain(std::iter::once(length..length)).filter_map(gap_before).collect()
}

/// `kept` must be in order.
pub fn zero_all_but(
    file: &File,
    length: u64,
    kept: impl Iterator<Item = Range<u64>>,
) -> io::Result<()> {
    static ZEROS: [u8; 1 << 16] = [0; _];
    for gap in gaps(length, kept) {
        for at in gap.clone().step_by(ZEROS.len()) {
            file.write_all_at(&ZEROS[..ZEROS.len().min((gap.end - at) as usize)], at)?;
        }
    }
    file.sync_data()
}
