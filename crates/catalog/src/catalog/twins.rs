//! Which block secret each run's records were made under, and the names that keep secrets apart.
//!
//! The first secret to write a chunk has its plain name. Each other one has a *twin*: an ordinary
//! chunk, whose first key and last hash are mixed with that secret's id. Routers hear of both under
//! the plain name. Nothing says whose the runs are that 0.3.0 or an earlier release took.

use super::{Catalog, Path, blocks_in};
use crate::pages::Pages;
use quillpath_core::ShortHash;
use quillpath_core::wire::{ChunkName, ChunkOffer, ChunkWrite, Keying, SecretId, ShortKey};

/// The names of one secret's twins. They are part of the format on disk.
#[derive(Clone, Copy)]
pub struct Twin(pub SecretId);

impl Twin {
    fn mix(self) -> u64 {
        (u64::from(self.0.0) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    fn keying(self) -> Keying {
        Keying { secret: self.0, is_twin: true }
    }

    fn keys(self, keys: &[ShortKey]) -> Vec<ShortKey> {
        let mut keys = keys.to_vec();
        if let Some(ShortKey(first)) = keys.first_mut() {
            *first = (u64::from_le_bytes(*first) ^ self.mix()).to_le_bytes();
        }
        keys
    }

    /// It also turns a twin's hash back.
    fn last(self, last: ShortHash) -> ShortHash {
        ShortHash(last.0 ^ self.mix())
    }

    fn name(self, plain: &ChunkName) -> ChunkName {
        match plain {
            ChunkName::Last(last) => ChunkName::Last(self.last(*last)),
            ChunkName::Keys(keys) => ChunkName::Keys(self.keys(keys)),
        }
    }

    pub fn write(self, plain: ChunkWrite) -> ChunkWrite {
        let (keys, last) = (self.keys(&plain.keys), self.last(plain.last));
        ChunkWrite { keys, last, keying: Some(self.keying()), ..plain }
    }
}

/// What a chunk's name is wanted for. That matters only if its plain blocks' secret is unknown.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// A worker checks what it reads, so the longer of the two is worth its try.
    Read,
    /// A worker's offer or write. A twin is surely under its secret.
    Save,
    /// Another store's offer or write. That one may delete its own copy, so it must be sure.
    Move,
}

/// A store meets few secrets, so this takes a byte for each run.
#[derive(Default)]
pub(super) struct Keyings {
    met: Vec<Keying>,
    /// Places in `met`. [`UNKNOWN`] is past its end.
    by_slot: Pages<u8>,
}

const UNKNOWN: u8 = u8::MAX;

impl Keyings {
    fn place_of(&mut self, keying: Keying) -> u8 {
        let place = self.met.iter().position(|it| *it == keying).unwrap_or(self.met.len()) as u8;
        if usize::from(place) == self.met.len() && place != UNKNOWN {
            self.met.push(keying);
        }
        place
    }

    pub fn of(&self, slot: u32) -> Option<Keying> {
        self.met.get(usize::from(self.by_slot[slot])).copied()
    }

    pub fn set(&mut self, slot: u32, keying: Option<Keying>) {
        if slot == self.by_slot.len() {
            self.by_slot.push(UNKNOWN);
        }
        self.by_slot[slot] = keying.map_or(UNKNOWN, |it| self.place_of(it));
    }

    /// All of a plain chunk's runs count as its root's, so another store files them under one name.
    pub fn inherit(&mut self, slot: u32, parent: u32) {
        if !self.of(slot).is_some_and(|it| it.is_twin) {
            self.by_slot[slot] = self.by_slot[parent];
        }
    }

    pub fn twins(&self) -> impl Iterator<Item = Twin> + '_ {
        self.met.iter().filter(|it| it.is_twin).map(|it| Twin(it.secret))
    }

    pub fn plain_last(&self, slot: u32, last: ShortHash) -> ShortHash {
        self.of(slot).filter(|it| it.is_twin).map_or(last, |it| Twin(it.secret).last(last))
    }
}

impl Catalog {
    /// The twin's name, if that is where a worker with this `secret` finds and puts a chunk's blocks.
    pub fn twin_for_worker(
        &mut self,
        plain: &ChunkOffer,
        secret: SecretId,
        purpose: Purpose,
    ) -> Option<ChunkName> {
        let twin = self.twin_for(&plain.name, secret, purpose)?;
        if self.ends_unkeyed(&self.path(&twin)) {
            // Routers know of a twin that 0.3.0 took only while the plain chunk stays.
            self.offer_in_use(std::slice::from_ref(plain));
            self.keyings.place_of(Twin(secret).keying());
        }
        Some(twin)
    }

    /// Gives a chunk that another store offers the name that it has here.
    pub fn rename_offer(&self, chunk: &mut ChunkOffer) {
        if let Some(Keying { secret, is_twin: false }) = chunk.keying
            && let Some(twin) = self.twin_for(&chunk.name, secret, Purpose::Move)
        {
            (chunk.name, chunk.keying) = (twin, Some(Twin(secret).keying()));
        }
    }

    /// The same for the write that follows.
    pub fn rename_write(&self, write: ChunkWrite) -> ChunkWrite {
        let Some(Keying { secret, is_twin: false }) = write.keying else { return write };
        match self.twin_for(&ChunkName::Keys(write.keys.clone()), secret, Purpose::Move) {
            Some(_) => Twin(secret).write(write),
            None => write,
        }
    }

    fn ends_unkeyed(&self, path: &Path) -> bool {
        path.last().is_some_and(|&(slot, _)| self.keyings.of(slot).is_none())
    }

    fn twin_for(&self, name: &ChunkName, secret: SecretId, purpose: Purpose) -> Option<ChunkName> {
        let (plain, twin) = (self.path(name), Twin(secret).name(name));
        let twins_path = self.path(&twin);
        let in_twin = blocks_in(&twins_path);
        let is_due = match plain.first().map(|&(root, _)| self.keyings.of(root)) {
            Some(Some(it)) if it.secret == secret => in_twin >= blocks_in(&plain),
            Some(Some(_)) => true,
            Some(None) => match purpose {
                // Release 0.3.0 made a twin only once the plain blocks had proved another secret's.
                Purpose::Read => in_twin >= blocks_in(&plain) || self.ends_unkeyed(&twins_path),
                Purpose::Save => in_twin > 0,
                Purpose::Move => true,
            },
            None => in_twin > 0,
        };
        is_due.then_some(twin)
    }

    pub(super) fn ending_under_any_secret(&self, last: ShortHash) -> impl Iterator<Item = u32> {
        let twins = self.keyings.twins().map(move |it| it.last(last));
        twins.chain([last]).flat_map(|last| self.runs.all_ending_with(last))
    }

    pub(super) fn count_under_any_secret(&self, keys: &[ShortKey]) -> usize {
        self.keyings.twins().map(|it| self.count(&it.keys(keys))).fold(self.count(keys), usize::max)
    }
}
