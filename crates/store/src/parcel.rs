//! Sending runs to another store.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use quillpath_catalog::{Arrival, RunRef};
use quillpath_core::wire::{ChunkWrite, Member, ToBulk};
use quillpath_node::link::{Bulk, STALL_LIMIT};
use tokio::task::spawn_blocking;

use super::peers::{NoOffer, Peers};
use super::reader::Piece;
use super::shard::{Shard, State};

/// A run for another store. Its records are read only when it is sent.
pub struct Parcel {
    pub run: RunRef,
    pub write: ChunkWrite,
    pub bytes: usize,
    /// The leading blocks of its chunk that the other store has.
    pub held: u8,
}

impl Parcel {
    pub fn of(state: &State, run: RunRef, held: u8) -> Option<Self> {
        let (write, whole) = (state.catalog.write_of(run)?, state.catalog.whole(run)?);
        let bytes = whole.file.map_or(whole.run_bytes, |file| file.bytes as usize);
        let (seed, used_at) =
            (state.seeds.get(write.label.owner), state.catalog.describe(run)?.last_use);
        let write = ChunkWrite { seed, used_at, ..write };
        Some(Self { run, write, bytes, held })
    }

    pub fn is_lacking(&self) -> bool {
        usize::from(self.held) < self.write.keys.len()
    }
}

/// Sends those of the runs that are still held. Returns how many blocks that was, and whether the
/// other store has dealt with the engines' files among them.
pub async fn send(
    shard: &Arc<Shard>,
    peers: &Peers,
    store: &Member,
    parcels: Vec<Parcel>,
    arrival: Arrival,
) -> (usize, Result<(), NoOffer>) {
    let with_piece = |parcel: Parcel| {
        let state = shard.state.lock();
        Some((Piece::new(&state, state.catalog.whole(parcel.run)?), parcel))
    };
    let (filed, logged): (Vec<_>, Vec<_>) =
        parcels.into_iter().filter_map(with_piece).partition(|it| it.0.extract.file.is_some());
    let (shard, links, to) = (shard.clone(), peers.bulk.clone(), store.address.clone());
    let began = Instant::now();
    let work = move || {
        let (mut sent, mut outcome) = (0, Ok(()));
        if !filed.is_empty() {
            outcome = links.with_link(&to, began + STALL_LIMIT, |link| {
                send_files(&shard, link, filed, arrival, &mut sent)
            });
        }
        (sent, outcome.map_err(|_| NoOffer::after(began.elapsed())), fill(&shard, logged))
    };
    let Ok((mut sent, outcome, writes)) = spawn_blocking(work).await else {
        return (0, Err(NoOffer::Refused));
    };
    for write in writes {
        sent += write.blocks();
        peers.write(store, write, arrival);
    }
    (sent, outcome)
}

fn send_files(
    shard: &Shard,
    link: &mut Bulk,
    parcels: Vec<(Piece, Parcel)>,
    arrival: Arrival,
    sent: &mut usize,
) -> io::Result<()> {
    for (piece, Parcel { write: block, .. }) in parcels {
        let Some((file, record_bytes)) = shard.open_file(&piece.extract) else { continue };
        *sent += block.blocks();
        link.send(&match arrival {
            Arrival::Provisional => ToBulk::Write { block, record_bytes, is_provisional: true },
            _ => ToBulk::WriteCopy { block, record_bytes, in_use: arrival.may_evict() },
        })?;
        link.send_file(&file, record_bytes as usize)?;
    }
    link.flush()
}

/// Gives each write the records that the other store lacks.
fn fill(shard: &Shard, parcels: Vec<(Piece, Parcel)>) -> Vec<ChunkWrite> {
    parcels.iter().for_each(|(piece, _)| piece.prefetch());
    let fill = |(mut piece, Parcel { write, held, .. }): (Piece, Parcel)| {
        piece.extract.blocks.start = held.saturating_sub(write.skip).into();
        let records = shard.read_or_lose(&piece).ok()??;
        Some(ChunkWrite { skip: write.skip.max(held), records, ..write })
    };
    parcels.into_iter().filter_map(fill).collect()
}
