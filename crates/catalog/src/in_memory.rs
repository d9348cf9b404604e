//! A store that keeps its records in memory, for simulations and tests.

use bytes::Bytes;

use super::{Admit, Catalog, Rejected};
use quillpath_core::wire::{ChunkRead, ChunkWrite, FromStore, ToStore};

pub struct InMemory {
    pub catalog: Catalog,
    /// The records of the run in each of the catalog's slots.
    pub records: Vec<Box<[u8]>>,
}

impl InMemory {
    pub fn new(capacity: u64) -> Self {
        Self { catalog: Catalog::new(capacity), records: Vec::new() }
    }

    pub fn serve(&mut self, request: ToStore) -> Vec<FromStore> {
        match request {
            ToStore::Read { id, chunks } | ToStore::Find { id, chunks, .. } => {
                (chunks.iter().rev())
                    .map(|it| FromStore::Records { id, chunk: it.chunk, records: self.read(it) })
                    .collect()
            }
            ToStore::Offer { id, chunks } | ToStore::HandOver { id, chunks } => {
                vec![FromStore::Held { id, blocks: self.catalog.offer(&chunks) }]
            }
            ToStore::Keep { id, chunks, for_good, .. } => {
                vec![FromStore::Held { id, blocks: self.catalog.confirm(&chunks, for_good) }]
            }
            ToStore::Secret(_) => Vec::new(),
            ToStore::Greet { id, .. } => vec![FromStore::Held { id, blocks: Vec::new() }],
            ToStore::Provisional(chunk) => {
                _ = self.write(&chunk, Catalog::write_provisional);
                Vec::new()
            }
            ToStore::OfferCopies { id, chunks, in_use } => {
                vec![FromStore::Held { id, blocks: self.catalog.offer_copies(&chunks, in_use) }]
            }
            ToStore::Copy { chunk, in_use } => {
                _ = self.write(&chunk, Catalog::write_copy(in_use));
                Vec::new()
            }
            ToStore::Write { id, chunk } => match self.write(&chunk, Catalog::write) {
                Err(Rejected::Detached { held }) => {
                    vec![FromStore::Held { id, blocks: vec![held] }]
                }
                Ok(()) | Err(Rejected::Malformed | Rejected::Full) => Vec::new(),
            },
        }
    }

    fn read(&mut self, read: &ChunkRead) -> Bytes {
        let mut records = Vec::new();
        for extract in self.catalog.read(read) {
            records.extend_from_slice(&self.records[extract.run.slot as usize][extract.bytes()]);
        }
        records.into()
    }

    fn write(&mut self, write: &ChunkWrite, admit: Admit) -> Result<(), Rejected> {
        let written = admit(&mut self.catalog, write)?;
        self.catalog.take_removed();
        let mut records = write.records.clone();
        for old in written.replaced {
            let new = records.split_to(old.bytes().len());
            self.records[old.run.slot as usize][old.bytes()].copy_from_slice(&new);
        }
        if let Some(run) = written.added {
            let slot = run.slot as usize;
            self.records.resize(self.records.len().max(slot + 1), Box::default());
            self.records[slot] = records[..].into();
        }
        Ok(())
    }
}
