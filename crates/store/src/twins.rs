//! Keeps the records of workers with different block secrets apart.
//!
//! A worker takes records under another secret for damaged, and writes its own over them. A store
//! cannot tell a wrong secret from one that was changed on purpose, so it keeps both. A write that
//! brings the same blocks with other digests goes to the chunk's *twin*: an ordinary chunk on the same
//! store, whose first key and last hash are mixed with the writer's secret's id. From then on, workers
//! with that secret use the twin. Routers know only the original, so that is kept up too.

use std::sync::Arc;

use quillpath_catalog::{Admit, Catalog, Extract};
use quillpath_core::DIGEST_BYTES;
use quillpath_core::ShortHash;
use quillpath_core::wire::{
    ChunkName, ChunkOffer, ChunkRead, ChunkWrite, FetchId, FromStore, Label, SecretId, ShortKey,
};

use super::reader::Reply;
use super::shard::Shard;

/// What one secret's twins are mixed with.
#[derive(Clone, Copy)]
pub(super) struct Twins(u64);

impl Twins {
    /// This is part of the format on disk.
    pub fn of(SecretId(id): SecretId) -> Self {
        Self((u64::from(id) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    fn keys(self, keys: &[ShortKey]) -> Vec<ShortKey> {
        let mut keys = keys.to_vec();
        if let Some(ShortKey(first)) = keys.first_mut() {
            *first = (u64::from_le_bytes(*first) ^ self.0).to_le_bytes();
        }
        keys
    }

    fn last(self, last: ShortHash) -> ShortHash {
        ShortHash(last.0 ^ self.0)
    }

    /// Turns each name to its twin's, where there is one.
    fn redirect<'a>(self, shard: &Shard, names: impl Iterator<Item = (&'a mut ChunkName, Label)>) {
        let catalog = &mut shard.state.lock().catalog;
        for (name, label) in names {
            let twin = match name {
                ChunkName::Last(last) => ChunkName::Last(self.last(*last)),
                ChunkName::Keys(keys) => ChunkName::Keys(self.keys(keys)),
            };
            if !catalog.locate(&twin).is_empty() {
                catalog.offer_in_use(&[ChunkOffer { name: std::mem::replace(name, twin), label }]);
            }
        }
    }

    pub fn redirect_reads(self, shard: &Shard, reads: &mut [ChunkRead]) {
        let label = Label { owner: None, reused: true };
        self.redirect(shard, reads.iter_mut().rev().map(|it| (&mut it.name, label)));
    }

    pub fn redirect_offers(self, shard: &Shard, offers: &mut [ChunkOffer]) {
        self.redirect(shard, offers.iter_mut().rev().map(|it| (&mut it.name, it.label)));
    }

    /// Takes a worker's write. One that meets held blocks may have to wait for the disk.
    pub fn write(self, shard: &Arc<Shard>, id: FetchId, write: ChunkWrite, reply: &Reply) {
        let state = shard.state.lock();
        let has_twin = state.catalog.count(&self.keys(&write.keys)) > 0;
        let held = state.catalog.locate(&ChunkName::Keys(write.keys.clone()));
        drop(state);
        let met = held.iter().map(|it| it.blocks.len()).sum::<usize>();
        let met = met.saturating_sub(write.skip.into());
        let fits = |run: &Extract| run.record_bytes * write.blocks() == write.records.len();
        if has_twin {
            return self.write_twin(shard, id, write, reply);
        } else if met == 0 || write.records.is_empty() || !held.iter().all(fits) {
            return shard.write_for_worker(id, write, reply);
        }
        let read =
            ChunkRead { chunk: 0, name: ChunkName::Keys(write.keys.clone()), skip: write.skip };
        let (this, reply, size) = (shard.clone(), reply.clone(), held[0].record_bytes);
        shard.inspect(&read, move |old| {
            if old.len() < met * size {
                // What is damaged has been given up by now, and what is only slow stays.
                extend(&this, &write, Catalog::write);
            } else if has_other_digests(&old, &write.records, size) {
                self.write_twin(&this, id, write.clone(), &reply);
            } else {
                this.write_for_worker(id, write.clone(), &reply);
            }
        });
    }

    fn write_twin(self, shard: &Shard, id: FetchId, write: ChunkWrite, reply: &Reply) {
        extend(shard, &write, Catalog::write);
        let twin =
            ChunkWrite { keys: self.keys(&write.keys), last: self.last(write.last), ..write };
        shard.write_for_worker(id, twin, reply);
    }
}

impl Shard {
    pub(super) fn write_for_worker(&self, id: FetchId, write: ChunkWrite, reply: &Reply) {
        if let Some(held) = self.write(write, Catalog::write) {
            reply(FromStore::Held { id, blocks: vec![held] });
        }
    }
}

/// Writes only the blocks that are not held.
pub(super) fn extend(shard: &Shard, write: &ChunkWrite, admit: Admit) {
    let held = shard.state.lock().catalog.count(&write.keys);
    if let Some(met) = held.checked_sub(write.skip.into()).filter(|&met| met < write.blocks()) {
        let records = write.records.slice(met * (write.records.len() / write.blocks())..);
        shard.write(ChunkWrite { skip: held as u8, records, ..write.clone() }, admit);
    }
}

/// Whether some block is the same in both, and its digest is not. Damage to a digest alone looks
/// like that too, and a twin heals it as well.
fn has_other_digests(old: &[u8], new: &[u8], record_bytes: usize) -> bool {
    let block = ..record_bytes.saturating_sub(DIGEST_BYTES);
    let mut pairs = old.chunks_exact(record_bytes).zip(new.chunks_exact(record_bytes));
    pairs.any(|(old, new)| old != new && old[block] == new[block])
}
