//! A store's catalog without its disk, and the ways in which a store can misbehave.

use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use quillpath_core::store::Catalog;
use quillpath_core::wire::{ChunkPart, FromStore, ToStore};
use quillpath_core::{CHUNK_BLOCKS, Hint};

use crate::model::{RECORD_BYTES, records};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Mood {
    #[default]
    Honest,
    /// It answers routers' probes, but no worker.
    Silent,
    Slow(Duration),
    /// Takes no writes.
    Full,
    /// Damages one record of each chunk, and cuts the last one short.
    Garbling,
    /// Answers a read with the sound records of the one before, often another tenant's.
    Swapping,
    /// Claims to hold whatever it is offered, and makes up whatever it is asked for.
    Boasting,
}

pub struct Store {
    pub catalog: Catalog,
    pub mood: Mood,
    /// Enough to make the records again without keeping them: only a chunk's first record depends
    /// on a key that a read does not name.
    first_records: HashMap<Hint, [u8; RECORD_BYTES]>,
    last_read: Bytes,
}

impl Store {
    pub fn new(blocks: u64) -> Self {
        let (mood, first_records, last_read) = Default::default();
        Self { catalog: Catalog::new(blocks), mood, first_records, last_read }
    }

    pub fn serve(&mut self, request: ToStore) -> Vec<FromStore> {
        match (request, self.mood) {
            (_, Mood::Silent) | (ToStore::Write(_), Mood::Full) => Vec::new(),
            (ToStore::Read { id, parts }, _) => (parts.iter().rev())
                .map(|it| FromStore::Records { id, chunk: it.span.chunk, records: self.read(it) })
                .collect(),
            (ToStore::Offer { id, chunks }, mood) => {
                let held = chunks.iter().map(|chunk| self.catalog.offer(chunk));
                let blocks = held.map(|held| if mood == Mood::Boasting { u8::MAX } else { held });
                vec![FromStore::Held { id, blocks: blocks.collect() }]
            }
            (ToStore::Write(writes), _) => {
                for (part, records) in writes {
                    if part.skip == 0 {
                        let first = [records[0], records[1]];
                        self.first_records.insert(part.span.keys[0].hint(), first);
                    }
                    _ = self.catalog.write(&part, 0);
                }
                self.catalog.take_removed();
                Vec::new()
            }
        }
    }

    fn read(&mut self, part: &ChunkPart) -> Bytes {
        let (keys, skip) = (&part.span.keys, usize::from(part.skip));
        let held = self.catalog.read(part).iter().map(|extract| extract.blocks.len()).sum();
        let mut bytes = Vec::new();
        if held > 0 {
            let first = self.first_records.get(&keys[0].hint()).copied().unwrap_or_default();
            let all = [first].into_iter().chain(records(keys[0], &keys[1..]));
            bytes.extend(all.skip(skip).take(held).flatten());
        }
        match self.mood {
            Mood::Garbling if held > 0 => {
                bytes[keys[0].hint().0 as usize % held * RECORD_BYTES] ^= 1;
                bytes.pop();
            }
            Mood::Swapping if held > 0 => {
                return std::mem::replace(&mut self.last_read, bytes.into());
            }
            Mood::Boasting => bytes.resize(2 * CHUNK_BLOCKS * RECORD_BYTES, 0),
            _ => {}
        }
        bytes.into()
    }
}
