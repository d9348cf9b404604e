//! The tag that lies beside a block's bytes, and says whose they are.
//!
//! Heads lie in another file, which a crash or damage may have parted from the bytes. With tags a
//! purge still erases its own tenant's bytes, and leaves the others'. Earlier releases wrote none.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use quillpath_core::{Generation, Owner, TenantTag};

/// No run is as short, so a gap of just this size before a run is its tag.
pub const TAG_BYTES: u64 = 25;
/// It makes the search for a tag quick.
const START: [u8; 2] = [0xb7, 0x51];
const WINDOW_BYTES: u64 = 1 << 16;

/// On disk: [`START`], the owner, three bytes of length, and a checksum.
#[derive(Clone, Copy)]
pub struct Tag {
    pub owner: Owner,
    /// The bytes that follow it and are the owner's. None for an engine's file, which it ends.
    pub bytes: u32,
}

impl Tag {
    /// `place` is its offset in a segment, or its file's number. It is valid nowhere else.
    pub fn encode(self, place: u64) -> Vec<u8> {
        #[cfg(test)]
        if Untagged::is_on() {
            return Vec::new();
        }
        self.bytes_at(place)
    }

    fn bytes_at(self, place: u64) -> Vec<u8> {
        let Owner { tag, generation } = self.owner;
        let (tag, generation) = (tag.0.to_le_bytes(), generation.0.to_le_bytes());
        let body = [&START[..], &tag, &generation, &self.bytes.to_le_bytes()[..3]].concat();
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&place.to_le_bytes());
        hasher.update(&body);
        [&body[..], &hasher.finalize().to_le_bytes()].concat()
    }

    fn decode(bytes: &[u8], place: u64) -> Option<Self> {
        let (tag, rest) = bytes.strip_prefix(&START)?.split_first_chunk()?;
        let (generation, rest) = rest.split_first_chunk()?;
        let &[low, middle, high] = rest.first_chunk()?;
        let owner = Owner {
            tag: TenantTag(u64::from_le_bytes(*tag)),
            generation: Generation(u64::from_le_bytes(*generation)),
        };
        let found = Self { owner, bytes: u32::from_le_bytes([low, middle, high, 0]) };
        bytes.starts_with(&found.bytes_at(place)).then_some(found)
    }

    /// The tag that lies at `offset`, if one does.
    pub fn at(file: &File, offset: u64, place: u64) -> io::Result<Option<Self>> {
        let mut bytes = [0; TAG_BYTES as usize];
        file.read_exact_at(&mut bytes, offset)?;
        Ok(Self::decode(&bytes, place))
    }
}

/// While one lives, its thread writes as earlier releases did.
#[cfg(test)]
pub struct Untagged(());

#[cfg(test)]
impl Untagged {
    thread_local!(static IS_ON: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });

    pub fn begin() -> Self {
        Self::IS_ON.set(true);
        Self(())
    }

    fn is_on() -> bool {
        Self::IS_ON.get()
    }
}

#[cfg(test)]
impl Drop for Untagged {
    fn drop(&mut self) {
        Self::IS_ON.set(false);
    }
}

/// What the parts of a file of records hold that no head names.
#[derive(Default)]
pub struct Survey {
    /// Each tag with what it covers, in order.
    pub tagged: Vec<(Range<u64>, Owner)>,
    /// There is something besides those and zeros.
    pub has_untagged: bool,
}

impl Survey {
    /// `parts` are in order, and within the file.
    pub fn of(file: &File, parts: &[Range<u64>]) -> io::Result<Self> {
        let mut survey = Self::default();
        parts.iter().try_for_each(|part| survey.read(file, part.clone()))?;
        Ok(survey)
    }

    /// The owners of the runs that have a tag and no head. A bare tag is that of the run behind it.
    pub fn headless(&self) -> impl Iterator<Item = Owner> + '_ {
        self.tagged.iter().filter(|(run, _)| run.end - run.start > TAG_BYTES).map(|it| it.1)
    }

    fn read(&mut self, file: &File, part: Range<u64>) -> io::Result<()> {
        let (mut at, mut window) = (part.start, Vec::new());
        while at < part.end {
            let (from, to) = (at, part.end.min(at + WINDOW_BYTES));
            // A tag that begins in this window is whole in it, unless the part ends first.
            window.resize((part.end.min(to + TAG_BYTES) - from) as usize, 0);
            file.read_exact_at(&mut window, from)?;
            if window.iter().fold(0, |any, byte| any | byte) == 0 {
                at = to;
            }
            while at < to {
                let rest = &window[(at - from) as usize..];
                if let Some(Tag { owner, bytes }) = Tag::decode(rest, at) {
                    let end = at + TAG_BYTES + u64::from(bytes);
                    self.tagged.push((at..end.min(part.end), owner));
                    at = end;
                } else {
                    self.has_untagged |= rest[0] != 0;
                    at += 1;
                }
            }
        }
        Ok(())
    }
}
