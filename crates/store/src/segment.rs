//! One piece of the log on disk: a file of records and a file of heads, both only appended to.
//!
//! Heads lie apart from records, so that a restart reads only the heads. Every run's records and
//! every entry among the heads end with a checksum, so damage costs only what it touches. A run
//! whose owner is known has a [`Tag`] before its records.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, IoSliceMut, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use quillpath_catalog::{Extract, Head, Origin, Place, RunId};
use quillpath_core::Owner;
use quillpath_core::wire::{Label, ShortKey};
use rustix::fs::{Advice, fadvise};
use rustix::io::{ReadWriteFlags, preadv2};
use serde::{Deserialize, Serialize};

use super::folder::Folder;
use super::shard::Gone;
use super::tag::{Survey, TAG_BYTES, Tag};

const CHECKSUM_BYTES: usize = 4;
/// More than the longest entry. It bounds the search for the next entry after damage.
const MAX_ENTRY_BYTES: usize = 400;
/// The first part of a head has no key in it yet.
const KEYLESS_BYTES: usize = 16;

/// So many zeros in a row are no part of an entry. A copy that is made in pieces leaves them.
const HOLE: [u8; 16] = [0; _];

/// Places in the pairs that describe a segment's two files.
const RECORDS: usize = 0;
const HEADS: usize = 1;

/// On disk, an entry is its length in two bytes, itself and its head's file in postcard, and a checksum.
#[derive(Serialize, Deserialize)]
enum Entry {
    /// A run's records begin at this offset. A later head for the same offset replaces it.
    Stored(u32, Head),
    /// The run at this offset is no longer held. Losing this only brings the run back.
    Freed(u32),
    /// So many bytes of records were erased with their heads, so no head is missing for them. They
    /// may have been copied back since.
    Erased(u64),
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
#[derive(Default)]
struct Heads {
    bytes: Vec<u8>,
    freed: HashSet<u32>,
    /// The heads that replace earlier ones, by their offsets.
    replacing: HashMap<u32, Head>,
    /// Where the records of the last whole run end.
    end: u64,
    /// The bytes of records that whole runs take, with their tags.
    named: u64,
    /// It accounts for all of the records, names none that are missing, and ends with an entry.
    is_whole: bool,
    /// Nothing more will come: it is whole but for what is corrupt, or what a scrub has given up.
    is_final: bool,
    /// An entry is all there, and fails its checksum. No copy that is under way looks like that.
    is_corrupt: bool,
    /// The owners of the heads whose records lie beyond the end of their file.
    lack_records: HashSet<Option<Owner>>,
    /// Something other than zeros lies between two entries.
    is_damaged: bool,
    /// Something other than zeros follows the last entry.
    is_cut: bool,
}

impl Heads {
    fn parse(bytes: Vec<u8>, records_bytes: u64) -> Self {
        let mut heads = Self { bytes, ..Self::default() };
        let (mut erased, mut parsed) = (None, 0);
        // Since the last run, and the bytes of records that such damage accounts for.
        let (mut has_damage, mut has_hole, mut lost) = (false, false, 0);
        for (entry, at) in Entry::all(&heads.bytes) {
            let between = &heads.bytes[parsed..at.start];
            has_damage |= between.iter().any(|&byte| byte != 0);
            has_hole |= between.windows(HOLE.len()).any(|it| it == HOLE);
            heads.is_damaged |= has_damage;
            parsed = at.end;
            match entry {
                Entry::Stored(at, head) if u64::from(at) < heads.end => {
                    heads.replacing.insert(at, head);
                }
                Entry::Stored(at, head) if extent(at, &head).end <= records_bytes => {
                    let run = with_tag(heads.end, extent(at, &head));
                    if has_damage && !has_hole {
                        heads.is_corrupt = true;
                        lost += run.start - heads.end;
                    }
                    (has_damage, has_hole) = (false, false);
                    heads.end = run.end;
                    heads.named += run.end - run.start;
                }
                Entry::Stored(_, head) => _ = heads.lack_records.insert(head.label.owner),
                Entry::Freed(offset) => _ = heads.freed.insert(offset),
                Entry::Erased(bytes) => erased = Some(bytes),
            }
        }
        heads.is_cut = heads.bytes[parsed..].iter().any(|&byte| byte != 0);
        let fits =
            |lost| !heads.is_cut && heads.named + erased.unwrap_or(0) + lost == records_bytes;
        let has_records = heads.lack_records.is_empty();
        heads.is_whole = fits(0) && has_records;
        heads.is_final = (fits(0) || fits(lost)) && (has_records || erased.is_some());
        heads
    }

    /// Whether it would be final but for single flipped bits. That tells corruption from a copy that
    /// is under way also at the end of the file, and beside the zeros that a scrub has left.
    fn is_final_but_for_flips(&self, records_bytes: u64) -> bool {
        let mut mended = self.bytes.clone();
        let entries = Entry::all(&self.bytes).map(|(_, at)| at.start as u64..at.end as u64);
        let between = gaps(mended.len() as u64, entries);
        between.into_iter().all(|gap| mend(&mut mended[gap.start as usize..gap.end as usize]))
            && Self::parse(mended, records_bytes).is_final
    }

    /// What is neither an entry nor zeros, and is long enough to hold a block's key. `headless` are
    /// the runs that have no entry, by their offsets, in records that are known up to `known_to`.
    fn fragments(&self, headless: &BTreeMap<u32, Option<Owner>>, known_to: u64) -> Vec<Fragment> {
        let entries = Entry::all(&self.bytes).map(|(entry, at)| match entry {
            Entry::Stored(offset, _) => (at, Some(offset)),
            _ => (at, None),
        });
        let length = self.bytes.len();
        let (mut fragments, mut waiting, mut parsed, mut after) = (Vec::new(), Vec::new(), 0, 0);
        for (at, offset) in entries.chain([(length..length, Some(u32::MAX))]) {
            let between = &self.bytes[parsed..at.start];
            if let Some(first) = between.iter().position(|&byte| byte != 0) {
                let last = between.iter().rposition(|&byte| byte != 0).unwrap_or(first);
                // The length of an entry of 256 bytes begins with a zero.
                let is_256 = between[first.saturating_sub(1)..].starts_with(&[0, 1, 0]);
                waiting.push(parsed + first - usize::from(is_256)..parsed + last + 1);
            }
            parsed = at.end;
            let Some(next) = offset.filter(|&it| it >= after) else { continue };
            for at in waiting.drain(..).filter(|it| it.len() > KEYLESS_BYTES) {
                // Heads are in the order of their runs.
                let around: Vec<_> = headless.range(after..next).map(|it| *it.1).collect();
                let (start, are_all_known) = (&self.bytes[at.clone()], u64::from(next) <= known_to);
                let by_offset = || headless.get(&offset_in(start)?).copied();
                let own = (at.len() <= MAX_ENTRY_BYTES && !are_all_known)
                    .then(|| by_offset().or_else(|| owner_in(start)));
                let is_certain = are_all_known || matches!(own, Some(Some(_)));
                let owners = own.flatten().map_or(around, |it| vec![it]);
                let at = at.start as u64..at.end as u64;
                fragments.push(Fragment { at, owners, is_certain });
            }
            after = next;
        }
        fragments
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

/// What is left of one or more heads.
struct Fragment {
    at: Range<u64>,
    /// Whose they may be. There are none if nothing says, or their records have been erased.
    owners: Vec<Option<Owner>>,
    /// It can be nobody else's.
    is_certain: bool,
}

/// The offset in the first part of a run's entry.
fn offset_in(fragment: &[u8]) -> Option<u32> {
    let (_, kind, offset): ([u8; 2], u8, u32) = postcard::from_bytes(fragment).ok()?;
    (kind == 0).then_some(offset)
}

/// The same for its owner, if it reaches so far.
fn owner_in(fragment: &[u8]) -> Option<Option<Owner>> {
    type Start = ([u8; 2], u8, u32, RunId, Origin, ShortKey, [u8; 8], Label);
    let (_, kind, .., label): Start = postcard::from_bytes(fragment).ok()?;
    (kind == 0).then_some(label.owner)
}

/// Flips the bit that makes an entry of what lies amid the zeros of `gap`. Returns whether that
/// leaves no damage. The zeros at either end stay, since a copy may not have reached them yet.
fn mend(gap: &mut [u8]) -> bool {
    let Some(first) = gap.iter().position(|&byte| byte != 0) else { return true };
    let end = gap.iter().rposition(|&byte| byte != 0).unwrap_or(first) + 1;
    end - first <= size_of::<u16>() + MAX_ENTRY_BYTES + CHECKSUM_BYTES
        && (first * 8..end * 8).any(|bit| {
            gap[bit / 8] ^= 1 << (bit % 8);
            // An entry's length may begin with a zero.
            let is_entry = (first.saturating_sub(1)..=first)
                .any(|at| Entry::decode(&gap[at..]).is_some_and(|(_, length)| at + length >= end));
            gap[bit / 8] ^= u8::from(!is_entry) << (bit % 8);
            is_entry
        })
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
    /// A scrub has seen strays, and left them because the rest of the files may be on its way.
    pub has_spared: bool,
    /// A scrub has failed, so zeros that are read may not be on the disk.
    is_half_scrubbed: bool,
    /// The two files do not fit each other, as after a power cut or in the middle of a restore.
    pub is_torn: bool,
    pub is_damaged: bool,
    pub is_corrupt: bool,
    /// The lengths of the records and the heads at the last sync.
    pub synced: [u64; 2],
    /// The offsets of runs whose end is not yet on disk.
    freed: Vec<u32>,
    /// Entries that give runs an owner, and are not yet on disk.
    labels: Vec<u8>,
    /// When each file was last changed, as far as this store knows.
    modified: [Option<SystemTime>; 2],
    /// Somebody else has written to the files, and the records have not been checked since.
    pub is_changed: bool,
    /// The same since the opening, so the heads may be older than what the store knows.
    is_touched: bool,
    /// The same for the heads alone.
    has_other_heads: bool,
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
            has_spared: false,
            is_half_scrubbed: false,
            is_torn: false,
            is_damaged: false,
            is_corrupt: false,
            synced: [0; 2],
            freed: Vec::new(),
            labels: Vec::new(),
            modified: [None; 2],
            is_changed: false,
            is_touched: false,
            has_other_heads: false,
        }
    }

    /// Gives `found` the runs that a segment holds. It changes no file: what is missing may come back.
    pub fn open(
        folder: &Folder,
        number: u32,
        mut found: impl FnMut(Head, Place),
    ) -> io::Result<Self> {
        let paths = folder.segment_files(number);
        let mut segment = Self::new(number, open(&paths[0])?, paths);
        segment.look_for_change();
        segment.records_bytes = segment.records.0.metadata()?.len();
        let heads = match segment.read_heads() {
            // A crash came between the making of the two files.
            Err(error) if error.kind() == ErrorKind::NotFound && segment.records_bytes == 0 => {
                Heads::default()
            }
            heads => heads?,
        };
        segment.heads_bytes = heads.bytes.len() as u64;
        segment.has_strays = heads.named != segment.records_bytes || heads.is_cut;
        // Without records, heads that are empty or begin with a purge's zeros would seem whole.
        segment.is_torn = !heads.is_whole || segment.records_bytes == 0;
        segment.owners.clone_from(&heads.lack_records);
        (segment.is_damaged, segment.is_corrupt) = (heads.is_damaged, heads.is_corrupt);
        for (offset, head) in heads.runs() {
            segment.owners.insert(head.label.owner);
            if !heads.freed.contains(&offset) {
                found(head, segment.place(offset));
            }
        }
        if segment.is_torn {
            segment.note_tags_beside(&heads);
        }
        Ok(segment)
    }

    /// Learns the owners of the records that have no head. If that fails, they count as strays.
    pub fn note_tags(&mut self) {
        _ = self.read_heads().map(|heads| self.note_tags_beside(&heads));
    }

    fn note_tags_beside(&mut self, heads: &Heads) {
        let Ok(length) = self.records.0.metadata().map(|it| it.len()) else { return };
        let unnamed = gaps(length, with_tags(heads.runs().map(|(at, head)| extent(at, &head))));
        let survey = Survey::of(&self.records.0, length, &unnamed).unwrap_or_default();
        self.owners.extend(survey.tagged.iter().map(|it| Some(it.1)));
    }

    /// Erases the records from `offset` on, if a kill came between them and their heads.
    pub fn undo_append(folder: &Folder, number: u32, offset: u32) -> io::Result<()> {
        let ([records, heads], offset) = (folder.segment_files(number), u64::from(offset));
        let records = open(&records)?;
        let length = records.metadata()?.len();
        if length > offset && Heads::parse(fs::read(heads)?, offset).is_whole {
            zero_all_but(&records, length, std::iter::once(0..offset))?;
            records.set_len(offset)?;
        }
        Ok(())
    }

    /// Whether all that is there is what a crash in [`delete`](Self::delete) leaves.
    pub fn is_remnant(folder: &Folder, number: u32) -> bool {
        let [records, heads] = folder.segment_files(number);
        records.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
            && length_of(&heads) == Some(0)
    }

    /// Whether somebody else has made either file longer, or may have filled a hole in the heads.
    pub fn has_grown(&self) -> bool {
        self.is_torn && self.has_other_heads
            || length_of(&self.paths[0]) > Some(self.records_bytes)
            || length_of(&self.paths[1]) > Some(self.heads_bytes)
    }

    fn time_of_change(&self, file: usize) -> Option<SystemTime> {
        let metadata =
            if file == RECORDS { self.records.0.metadata() } else { self.paths[file].metadata() };
        metadata.ok().filter(fs::Metadata::is_file)?.modified().ok()
    }

    /// Notes whether somebody else has written to the files. That may have been any tenant's.
    pub fn look_for_change(&mut self) {
        [RECORDS, HEADS].into_iter().for_each(|file| self.look_at(file));
    }

    fn look_at(&mut self, file: usize) {
        let Some(now) = self.time_of_change(file) else { return };
        if self.modified[file].replace(now).is_some_and(|before| before != now) {
            (self.is_changed, self.is_touched) = (true, true);
            (self.has_strays, self.has_spared) = (true, false);
            self.has_other_heads |= file == HEADS;
        }
    }

    /// Writes to one of the files, without hiding that somebody else has.
    fn change<T>(&mut self, file: usize, write: impl FnOnce(&Self) -> T) -> T {
        self.look_at(file);
        let outcome = write(self);
        self.modified[file] = self.time_of_change(file).or(self.modified[file]);
        outcome
    }

    pub fn lacks_heads(&self) -> bool {
        self.paths[1].try_exists().is_ok_and(|exists| !exists)
    }

    /// Whether somebody has put other records in the place of those that are open.
    pub fn is_replaced(&self) -> bool {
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

    /// Where the next run will lie.
    pub fn records_end(&self) -> u64 {
        self.records_bytes
    }

    /// The runs that were written here, held or not.
    pub fn runs(&self) -> io::Result<Vec<(Head, Place)>> {
        Ok(self.read_heads()?.runs().map(|(offset, head)| (head, self.place(offset))).collect())
    }

    pub fn append(&mut self, runs: Vec<(Head, Bytes)>) -> io::Result<Vec<Place>> {
        let size = runs.iter().map(|it| TAG_BYTES as usize + it.1.len() + CHECKSUM_BYTES).sum();
        let (mut sealed, mut entries) = (Vec::with_capacity(size), Vec::new());
        let mut places = Vec::with_capacity(runs.len());
        for (head, records) in runs {
            if let Some(owner) = head.label.owner {
                let tag = Tag { owner, bytes: (records.len() + CHECKSUM_BYTES) as u32 };
                sealed.extend(tag.encode(self.records_bytes + sealed.len() as u64));
            }
            let offset = (self.records_bytes + sealed.len() as u64) as u32;
            sealed.extend_from_slice(&records);
            sealed.extend(checksum(head.id, &records));
            self.owners.insert(head.label.owner);
            Entry::Stored(offset, head).encode(&mut entries);
            places.push(self.place(offset));
        }
        let end = self.records_bytes;
        let written = self.change(RECORDS, |it| it.records.0.write_all_at(&sealed, end));
        let written = written.and_then(|()| self.append_entries(&entries));
        // The records of a failed write are cut off, or else left for a purge to find.
        if written.is_ok() || self.change(RECORDS, |it| it.records.0.set_len(end)).is_err() {
            self.records_bytes += sealed.len() as u64;
            self.has_strays |= written.is_err();
        }
        written.map(|()| places)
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
    pub fn is_tainted(&self, gone: &Gone, spares_strays: bool) -> bool {
        self.has_strays && !spares_strays || self.owners.iter().any(|&owner| gone.covers(owner))
    }

    /// Overwrites with zeros the runs of the owners that are gone, and the strays. A run is known by
    /// its head in the file, by being `held`, or by its tag. While the store `awaits_heads`, strays are
    /// spared unless the file of heads is final.
    pub fn scrub(
        &mut self,
        is_gone: impl Fn(Option<Owner>) -> bool,
        held: impl FnOnce() -> Vec<(Head, Place)>,
        awaits_heads: bool,
    ) -> io::Result<()> {
        self.write_labels()?;
        // A failure that concerns the newest runs is reported to whichever sync comes first.
        self.sync()?;
        self.look_for_change();
        let heads = self.read_heads()?;
        let mut runs = BTreeMap::new();
        for (entry, _) in Entry::all(&heads.bytes) {
            if let Entry::Stored(offset, head) = entry {
                runs.insert(offset, (extent(offset, &head), head.label.owner));
            }
        }
        let in_file: HashSet<_> = runs.keys().copied().collect();
        // Listing them holds up the whole store.
        if self.is_touched || !heads.is_whole {
            let run = |(head, at): (Head, Place)| {
                (at.offset, (extent(at.offset, &head), head.label.owner))
            };
            runs.extend(held().into_iter().map(run));
        }
        self.owners.extend(runs.values().map(|it| it.1));
        let end = self.records.0.metadata()?.len().min(self.records_bytes);
        let named: Vec<_> = with_tags(runs.values().map(|it| it.0.clone())).collect();
        let unnamed = gaps(end, named.iter().cloned());
        let survey = Survey::of(&self.records.0, end, &unnamed)
            .unwrap_or_else(|_| Survey { has_untagged: true, ..Survey::default() });
        self.owners.extend(survey.tagged.iter().map(|it| Some(it.1)));
        let may_get_heads =
            awaits_heads && !heads.is_final && !heads.is_final_but_for_flips(self.records_bytes);
        // Without tags such a run's head stays, to say whose its records are when they come.
        let has_tags = named.iter().zip(runs.values()).any(|(named, run)| *named != run.0)
            || !survey.tagged.is_empty()
            || offset_in(&heads.bytes) == Some(TAG_BYTES as u32);
        let is_awaited = |run: &Range<u64>| may_get_heads && !has_tags && run.end > end;
        let tagged = survey.tagged.iter().map(|it| ((it.0.start + TAG_BYTES) as u32, Some(it.1)));
        let all = runs.iter().map(|(&offset, it)| (offset, it.1)).chain(tagged);
        let headless: BTreeMap<_, _> = all.filter(|it| !in_file.contains(&it.0)).collect();
        let mut fragments = heads.fragments(&headless, if survey.has_untagged { 0 } else { end });
        fragments.retain(|it| it.owners.is_empty() || it.owners.iter().any(|&it| is_gone(it)));
        let is_doubtful =
            |it: &Fragment| !(has_tags && it.is_certain && it.owners.iter().all(|&it| is_gone(it)));
        let has_strays = survey.has_untagged || fragments.iter().any(is_doubtful);
        fragments.retain(|it| !(may_get_heads && is_doubtful(it)));
        let spares = has_strays && may_get_heads
            || runs.values().any(|it| is_gone(it.1) && is_awaited(&it.0));

        let known = named.into_iter().zip(runs.values().map(|it| it.1));
        let tagged = survey.tagged.iter().map(|(run, owner)| (run.clone(), Some(*owner)));
        let (gone, kept): (Vec<_>, Vec<_>) = known.chain(tagged).partition(|it| is_gone(it.1));
        let mut left: Vec<_> = kept.into_iter().map(|it| it.0).collect();
        if spares {
            let erased = in_order(gone.iter().map(|it| it.0.clone()).collect());
            left = gaps(end, erased.into_iter());
        }
        if may_get_heads || end < self.records_bytes {
            // The tag of the run at which the file is cut says whose the rest is when it comes.
            let cut = gone.iter().map(|it| &it.0).filter(|it| it.start < end && it.end > end);
            // Behind a gap, a run's range begins after its tag.
            let starts = cut.flat_map(|it| [it.start.saturating_sub(TAG_BYTES), it.start]);
            let is_tag = |&at: &u64| match at + TAG_BYTES > end {
                true => runs.contains_key(&((at + TAG_BYTES) as u32)),
                false => Tag::at(&self.records.0, at, at).is_some(),
            };
            let tags = starts.filter(is_tag).chain(survey.cut_tag);
            left.extend(tags.map(|at| at..at + TAG_BYTES));
        }
        let (left, mut has_missed) = (in_order(left), false);
        let has_gone = !gone.is_empty() || !fragments.is_empty();
        if has_gone || has_strays && !spares || self.is_half_scrubbed {
            self.is_half_scrubbed = true;
            self.change(RECORDS, |it| zero_all_but(&it.records.0, end, left.iter().cloned()))?;
            // The file's time does not show what somebody else has written meanwhile.
            let end = self.records.0.metadata()?.len().min(self.records_bytes);
            has_missed = self.has_data(&gaps(end, left.into_iter())).unwrap_or(false);
        }
        // Heads go last. After a crash they show that the work must be done again.
        let is_being_copied = may_get_heads
            || runs.len() > in_file.len()
            || headless.values().any(|&it| !is_gone(it));
        if self.is_half_scrubbed || !heads.is_whole && !is_being_copied {
            let is_theirs = |offset| is_gone(runs[&offset].1) && !is_awaited(&runs[&offset].0);
            let kept = runs.values().filter(|it| !is_gone(it.1)).map(|it| it.0.clone());
            let within = with_tags(kept.filter(|it| it.end <= self.records_bytes));
            let erased =
                self.records_bytes.saturating_sub(within.map(|it| it.end - it.start).sum());
            self.scrub_heads(&heads, is_theirs, &fragments, (!is_being_copied).then_some(erased))?;
        }
        self.owners.retain(|&owner| !is_gone(owner));
        (self.has_strays, self.has_spared) = (spares || has_missed, spares && !has_missed);
        self.is_half_scrubbed = false;
        Ok(())
    }

    /// Overwrites the heads at the offsets that are `theirs`, and these `fragments`. Given how many
    /// bytes of records are `erased`, it notes that, and clears all that is no entry. In a file that is
    /// being copied, that may be the first part of one.
    fn scrub_heads(
        &mut self,
        heads: &Heads,
        is_theirs: impl Fn(u32) -> bool,
        fragments: &[Fragment],
        erased: Option<u64>,
    ) -> io::Result<()> {
        let must_go = |entry: &Entry| match entry {
            Entry::Stored(offset, _) => is_theirs(*offset),
            Entry::Freed(_) => false,
            Entry::Erased(_) => erased.is_some(),
        };
        let entries = |going| {
            let chosen = Entry::all(&heads.bytes).filter(move |it| must_go(&it.0) == going);
            chosen.map(|(_, at)| at.start as u64..at.end as u64)
        };
        let (file, end) = (self.heads()?, heads.bytes.len() as u64);
        let going =
            in_order(entries(true).chain(fragments.iter().map(|it| it.at.clone())).collect());
        let left =
            if erased.is_some() { entries(false).collect() } else { gaps(end, going.into_iter()) };
        self.change(HEADS, |_| zero_all_but(&file, end, left.into_iter()))?;
        let mut note = Vec::new();
        erased.inspect(|&bytes| Entry::Erased(bytes).encode(&mut note));
        _ = self.append_entries(&note);
        Ok(())
    }

    /// Whether these parts of the records have anything but zeros.
    fn has_data(&self, parts: &[Range<u64>]) -> io::Result<bool> {
        let mut buffer = vec![0; 1 << 20];
        for part in parts {
            for at in part.clone().step_by(buffer.len()) {
                let bytes = &mut buffer[..(part.end - at).min(1 << 20) as usize];
                self.records.0.read_exact_at(bytes, at)?;
                if bytes.iter().fold(0, |any, byte| any | byte) != 0 {
                    return Ok(true);
                }
            }
        }
        Ok(false)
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

fn length_of(path: &Path) -> Option<u64> {
    fs::metadata(path).ok().filter(fs::Metadata::is_file).map(|file| file.len())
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

/// Where a run's records and their checksum lie.
fn extent(offset: u32, head: &Head) -> Range<u64> {
    offset.into()..u64::from(offset) + (head.size().bytes() + CHECKSUM_BYTES) as u64
}

/// Adds its tag to a run that follows the byte `after`, if nothing else lies between.
fn with_tag(after: u64, run: Range<u64>) -> Range<u64> {
    if run.start == after + TAG_BYTES { after..run.end } else { run }
}

/// The same for runs that are in order.
fn with_tags(runs: impl Iterator<Item = Range<u64>>) -> impl Iterator<Item = Range<u64>> {
    runs.scan(0, |after, run| Some(with_tag(std::mem::replace(after, run.end), run)))
}

fn in_order(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.sort_unstable_by_key(|it| it.start);
    ranges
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
