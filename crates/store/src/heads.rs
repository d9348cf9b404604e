//! A segment's file of heads: a row of entries, each with a checksum of its own.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use quillpath_catalog::Head;
use quillpath_core::Owner;
use quillpath_core::wire::Keying;
use serde::{Deserialize, Serialize};

use super::tag::TAG_BYTES;

pub const CHECKSUM_BYTES: usize = 4;
/// More than the longest entry. It bounds the search for the next entry after damage.
const MAX_ENTRY_BYTES: usize = 400;
/// No run lies at this offset.
const NO_RUN: u32 = u32::MAX;

/// On disk, an entry is its length in two bytes, itself and its head's file in postcard, and a checksum.
#[derive(Serialize, Deserialize)]
pub enum Entry {
    /// A run's records begin at this offset. A later head for the same offset replaces it.
    Stored(u32, Head),
    /// The run at this offset is no longer held. Losing this only brings the run back.
    Freed(u32),
    /// So many bytes of records were erased with their heads, so no head is missing for them.
    Erased(u64),
    /// The runs from this offset on have this keying, up to the next such entry. On disk it follows a
    /// `Freed` of [`NO_RUN`], so 0.3.0 passes over it.
    #[serde(skip)]
    Keyed(u32, Option<Keying>),
}

impl Entry {
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        let mut buffer = [0; MAX_ENTRY_BYTES];
        let body = match self {
            Self::Stored(_, Head { file: Some(file), .. }) => {
                postcard::to_slice(&(self, file), &mut buffer)
            }
            Self::Keyed(from, keying) => {
                postcard::to_slice(&(Self::Freed(NO_RUN), from, keying), &mut buffer)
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
        let (mut entry, more) = postcard::take_from_bytes(body).ok()?;
        match (&mut entry, more) {
            (Self::Stored(_, head), [_, ..]) => head.file = Some(postcard::from_bytes(more).ok()?),
            (Self::Freed(NO_RUN), [_, ..]) => {
                let (from, keying) = postcard::from_bytes(more).ok()?;
                entry = Self::Keyed(from, keying);
            }
            _ => {}
        }
        Some((entry, size_of::<u16>() + length + CHECKSUM_BYTES))
    }

    /// Every whole entry, and where it lies.
    pub fn all(bytes: &[u8]) -> impl Iterator<Item = (Self, Range<usize>)> + '_ {
        let mut at = 0;
        std::iter::from_fn(move || {
            let (start, (entry, length)) =
                (at..bytes.len()).find_map(|at| Some((at, Self::decode(&bytes[at..])?)))?;
            at = start + length;
            Some((entry, start..at))
        })
    }
}

/// Its runs are decoded as they are wanted, which spares a restart their memory.
#[derive(Default)]
pub struct Heads {
    pub bytes: Vec<u8>,
    pub freed: HashSet<u32>,
    /// The heads that replace earlier ones, by their offsets.
    replacing: HashMap<u32, Head>,
    /// By the offsets at which they begin.
    keyings: BTreeMap<u32, Option<Keying>>,
    /// Where the records of the last whole run end.
    end: u64,
    /// The bytes of records that whole runs take, with their tags.
    pub named: u64,
    /// It accounts for all of the records, names none that are missing, and ends with an entry.
    pub is_whole: bool,
    /// The owners of the heads whose records lie beyond the end of their file.
    pub lack_records: HashSet<Option<Owner>>,
    /// Something other than zeros lies between two entries.
    pub is_damaged: bool,
    /// Something other than zeros follows the last entry.
    pub is_cut: bool,
}

impl Heads {
    pub fn parse(bytes: Vec<u8>, records_bytes: u64) -> Self {
        let mut heads = Self { bytes, ..Self::default() };
        let (mut erased, mut parsed) = (0, 0);
        for (entry, at) in Entry::all(&heads.bytes) {
            heads.is_damaged |= heads.bytes[parsed..at.start].iter().any(|&byte| byte != 0);
            parsed = at.end;
            match entry {
                Entry::Stored(at, head) if u64::from(at) < heads.end => {
                    heads.replacing.insert(at, head);
                }
                Entry::Stored(at, head) if extent(at, &head).end <= records_bytes => {
                    let run = with_tag(heads.end, extent(at, &head));
                    heads.end = run.end;
                    heads.named += run.end - run.start;
                }
                Entry::Stored(_, head) => _ = heads.lack_records.insert(head.label.owner),
                Entry::Freed(offset) => _ = heads.freed.insert(offset),
                Entry::Erased(bytes) => erased = bytes,
                Entry::Keyed(from, keying) => _ = heads.keyings.insert(from, keying),
            }
        }
        if heads.is_damaged {
            // The entry that ends one of them may be lost.
            heads.keyings.clear();
        }
        heads.is_cut = heads.bytes[parsed..].iter().any(|&byte| byte != 0);
        heads.is_whole =
            !heads.is_cut && heads.named + erased == records_bytes && heads.lack_records.is_empty();
        heads
    }

    /// Each run's offset and latest head, in order, whether it is held or not.
    pub fn runs(&self) -> impl Iterator<Item = (u32, Head)> + '_ {
        let mut next = 0;
        Entry::all(&self.bytes).filter_map(move |(entry, _)| {
            let Entry::Stored(offset, head) = entry else { return None };
            let Range { start, end } = extent(offset, &head);
            (start >= next && end <= self.end).then(|| {
                next = end;
                let keying = self.keyings.range(..=offset).next_back().and_then(|it| *it.1);
                (offset, Head { keying, ..self.replacing.get(&offset).cloned().unwrap_or(head) })
            })
        })
    }
}

/// Where a run's records and their checksum lie.
pub fn extent(offset: u32, head: &Head) -> Range<u64> {
    offset.into()..u64::from(offset) + (head.size().bytes() + CHECKSUM_BYTES) as u64
}

/// Adds its tag to a run that follows the byte `after`, if nothing else lies between.
fn with_tag(after: u64, run: Range<u64>) -> Range<u64> {
    if run.start == after + TAG_BYTES { after..run.end } else { run }
}

/// The same for runs that are in order.
pub fn with_tags(runs: impl Iterator<Item = Range<u64>>) -> impl Iterator<Item = Range<u64>> {
    runs.scan(0, |after, run| Some(with_tag(std::mem::replace(after, run.end), run)))
}

#[cfg(test)]
mod tests {
    use quillpath_core::wire::SecretId;

    use super::*;

    #[test]
    fn a_note_of_a_secret_is_one_of_no_run_to_an_earlier_release() {
        let (keying, mut bytes) = (Some(Keying { secret: SecretId(7), is_twin: true }), Vec::new());
        Entry::Keyed(25, keying).encode(&mut bytes);
        assert!(matches!(Entry::decode(&bytes), Some((Entry::Keyed(25, it), _)) if it == keying));
        // Release 0.3.0 reads only this much of an entry that is no head.
        let (earlier, _) = postcard::take_from_bytes(&bytes[size_of::<u16>()..]).unwrap();
        assert!(matches!(earlier, Entry::Freed(NO_RUN)));
    }
}
