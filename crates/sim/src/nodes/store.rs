//! A store without its disk, and the ways in which a store can misbehave.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use bytes::Bytes;
use quillpath_catalog::InMemory;
use quillpath_core::CHUNK_BLOCKS;
use quillpath_core::wire::{FromStore, ToStore};

use crate::model::RECORD_BYTES;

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
    contents: InMemory,
    pub mood: Mood,
    last_read: Bytes,
}

impl Deref for Store {
    type Target = InMemory;

    fn deref(&self) -> &InMemory {
        &self.contents
    }
}

impl DerefMut for Store {
    fn deref_mut(&mut self) -> &mut InMemory {
        &mut self.contents
    }
}

impl Store {
    pub fn new(blocks: u64) -> Self {
        Self { contents: InMemory::new(blocks), mood: Mood::Honest, last_read: Bytes::new() }
    }

    pub fn serve(&mut self, request: ToStore) -> Vec<FromStore> {
        if matches!((&request, self.mood), (_, Mood::Silent) | (ToStore::Write { .. }, Mood::Full))
        {
            return Vec::new();
        }
        let mut replies = self.contents.serve(request);
        replies.iter_mut().for_each(|reply| self.distort(reply));
        replies
    }

    fn distort(&mut self, reply: &mut FromStore) {
        match (reply, self.mood) {
            (FromStore::Held { blocks, .. }, Mood::Boasting) => blocks.fill(u8::MAX),
            (FromStore::Records { records, .. }, Mood::Boasting) => {
                let mut bytes = records.to_vec();
                bytes.resize(2 * CHUNK_BLOCKS * RECORD_BYTES, 0);
                *records = bytes.into();
            }
            (FromStore::Records { records, .. }, Mood::Garbling) if !records.is_empty() => {
                let mut bytes = records.to_vec();
                bytes[usize::from(records[0]) % (records.len() / RECORD_BYTES) * RECORD_BYTES] ^= 1;
                bytes.pop();
                *records = bytes.into();
            }
            (FromStore::Records { records, .. }, Mood::Swapping) if !records.is_empty() => {
                std::mem::swap(records, &mut self.last_read);
            }
            _ => {}
        }
    }
}
