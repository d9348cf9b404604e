//! Sends each worker's reads and writes to the records of its own block secret.
//!
//! A store cannot tell a wrong secret from one that was changed on purpose, so it keeps both, and the
//! catalog says under which name. It does not know the secret of what 0.3.0 took. A worker takes such
//! records for damaged if they are another secret's, and writes its own. So a write that brings the
//! same blocks with other digests goes to the [`Twin`] too.

use std::sync::Arc;

use quillpath_catalog::{Admit, Catalog, Extract, Purpose, Twin};
use quillpath_core::DIGEST_BYTES;
use quillpath_core::wire::{
    ChunkName, ChunkOffer, ChunkRead, ChunkWrite, FetchId, FromStore, Keying, Label, SecretId,
};

use super::reader::Reply;
use super::shard::Shard;

impl Shard {
    /// Like [`Shard::read`]. The chunks that it returns have their plain names.
    pub(super) fn read_under(
        &self,
        secret: Option<SecretId>,
        id: FetchId,
        mut reads: Vec<ChunkRead>,
        reply: &Reply,
    ) -> Vec<ChunkRead> {
        let Some(secret) = secret else { return self.read(id, reads, reply) };
        let (mut state, mut plain_names) = (self.state.lock(), Vec::new());
        for read in reads.iter_mut().rev() {
            let plain = ChunkOffer::new(read.name.clone(), Label { owner: None, reused: true });
            if let Some(twin) = state.catalog.twin_for_worker(&plain, secret, Purpose::Read) {
                read.name = twin;
                plain_names.push((read.chunk, plain.name));
            }
        }
        drop(state);
        let mut elsewhere = self.read(id, reads, reply);
        for read in &mut elsewhere {
            if let Some((_, plain)) = plain_names.iter().find(|it| it.0 == read.chunk) {
                read.name = plain.clone();
            }
        }
        elsewhere
    }

    pub(super) fn rename_for_worker(&self, secret: SecretId, offers: &mut [ChunkOffer]) {
        let catalog = &mut self.state.lock().catalog;
        for offer in offers.iter_mut().rev() {
            if let Some(twin) = catalog.twin_for_worker(offer, secret, Purpose::Save) {
                offer.name = twin;
            }
        }
    }

    /// Gives another store's chunks the names that they have here.
    pub(super) fn renamed(&self, mut offers: Vec<ChunkOffer>) -> Vec<ChunkOffer> {
        let catalog = &self.state.lock().catalog;
        offers.iter_mut().for_each(|it| catalog.rename_offer(it));
        offers
    }

    pub(super) fn renamed_write(&self, write: ChunkWrite) -> ChunkWrite {
        self.state.lock().catalog.rename_write(write)
    }

    /// Takes a worker's write. One that meets held blocks may have to wait for the disk.
    pub(super) fn write_under(
        self: &Arc<Self>,
        secret: SecretId,
        id: FetchId,
        write: ChunkWrite,
        reply: &Reply,
    ) {
        let write = ChunkWrite { keying: Some(Keying { secret, is_twin: false }), ..write };
        let plain = ChunkOffer::new(ChunkName::Keys(write.keys.clone()), write.label);
        let mut state = self.state.lock();
        let is_twins = state.catalog.twin_for_worker(&plain, secret, Purpose::Save).is_some();
        let held = state.catalog.locate(&plain.name);
        drop(state);
        let met = held.iter().map(|it| it.blocks.len()).sum::<usize>();
        let met = met.saturating_sub(write.skip.into());
        let fits = |run: &Extract| run.record_bytes * write.blocks() == write.records.len();
        if is_twins {
            return self.write_for_worker(id, Twin(secret).write(write), reply);
        } else if met == 0 || write.records.is_empty() || !held.iter().all(fits) {
            return self.write_for_worker(id, write, reply);
        }
        let read = ChunkRead { chunk: 0, name: plain.name, skip: write.skip };
        let (this, reply, size) = (self.clone(), reply.clone(), held[0].record_bytes);
        self.inspect(&read, move |old| {
            if old.len() < met * size {
                // What is damaged has been given up by now, and what is only slow stays.
                extend(&this, &write, Catalog::write);
            } else if has_other_digests(&old, &write.records, size) {
                this.write_for_worker(id, Twin(secret).write(write.clone()), &reply);
            } else {
                this.write_for_worker(id, write.clone(), &reply);
            }
        });
    }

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
