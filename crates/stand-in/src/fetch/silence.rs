//! Turning to another store's copies when a store falls silent.
//!
//! A machine that loses its power closes no link, and routers list its store for seconds more. So
//! when a read is late, the store that would have the copy is asked for one block of it. If that
//! comes first, the job reads on without the silent store. With no copies, nothing comes.

use std::time::Duration;

use quillpath_core::placement::Placement;
use quillpath_core::wire::{ChunkRead, FetchId, Member, ToStore};
use quillpath_core::{BlockKey, CHUNK_BLOCKS};

use crate::outbox::{Outbox, Output};

/// On a sound network, a read is late after this long.
pub const LATE: Duration = Duration::from_millis(20);

/// The questions of one job, with the stores that they put in doubt.
#[derive(Default)]
pub struct Doubts(Vec<(FetchId, Member)>);

impl Doubts {
    /// The read of the whole chunk with these `keys` is late.
    pub fn raise(
        &mut self,
        chunk: usize,
        keys: &[BlockKey],
        placement: &Placement,
        out: &mut Outbox,
    ) {
        if let [home, next] = placement.keepers(keys[0].short_hash(), 2)[..]
            && self.0.iter().all(|(_, doubted)| doubted != home)
        {
            let (id, read) = (out.fetch_id(), ChunkRead::new(chunk, keys, CHUNK_BLOCKS - 1, true));
            out.send(Output::ToStore(
                next.clone(),
                ToStore::Find { id, chunks: vec![read], secret: None },
            ));
            self.0.push((id, home.clone()));
        }
    }

    pub fn about(&self, id: FetchId) -> Option<&Member> {
        self.0.iter().find(|it| it.0 == id).map(|it| &it.1)
    }
}
