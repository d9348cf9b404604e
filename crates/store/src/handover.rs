//! Passing runs to the store that they belong on.
//!
//! A copy evicts nothing where it arrives. The original is deleted only when the other store has
//! confirmed that it has the run on its disk.

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use quillpath_catalog::{Catalog, Listed, RunRef};
use quillpath_core::placement::Placement;
use quillpath_core::wire::{ChunkName, ChunkOffer, ChunkWrite, Member, ToBulk};
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{Instant, sleep, sleep_until};

use super::peers::{NoOffer, Peers};
use super::reader::Piece;
use super::shard::Shard;
use quillpath_node::link::{BulkPool, STALL_LIMIT};

/// The list of stores must stand for this long before runs move. By then every worker has it too.
const SETTLE: Duration = Duration::from_secs(3);
/// Runs that could not be moved are tried again after this long.
const RETRY: Duration = Duration::from_secs(30);
/// A store that has not returned after this long counts as removed.
const ABSENCE: Duration = Duration::from_secs(600);
/// A run stays for this long after it was passed on, for reads that are looking for it here.
const OVERLAP: Duration = Duration::from_secs(1);
/// Bounds the time for which a step holds the lock, and the bytes on a link.
const RUNS_PER_STEP: usize = 512;
const BYTES_PER_STEP: usize = 4 << 20;
const SLOTS_PER_STEP: u32 = 16_384;

/// After each change to the list of stores, moves away what belongs elsewhere. It never ends.
pub async fn rebalance(shard: &Arc<Shard>, peers: &Peers) {
    let mut stores = peers.stores.clone();
    loop {
        let before = peers.others();
        let settle = async {
            settle(shard, peers).await;
            std::future::pending().await
        };
        tokio::select! {
            Ok(()) = stores.changed() => peers.note_change(before),
            () = shard.reopened.notified() => {}
            () = settle => {}
        }
    }
}

/// What is due while the list of stores stays as it is.
async fn settle(shard: &Arc<Shard>, peers: &Peers) {
    let deadline = Instant::now() + ABSENCE;
    sleep(SETTLE).await;
    while !(peers.is_listed() && move_strays(shard, peers).await) && Instant::now() < deadline {
        sleep(RETRY).await;
    }
    // Only now, because what a restart found beyond the size may have been other stores' blocks.
    if !shard.settings.is_exact {
        shard.update(|state| state.catalog.keep_excess());
    }
    if shard.update(|state| state.catalog.release_excess()) {
        in_steps(shard, Catalog::shrink).await;
    }
    // Stores that were full may have made room by their own moves.
    sleep_until(deadline - ABSENCE / 2).await;
    if peers.is_listed() {
        move_strays(shard, peers).await;
    }
    sleep_until(deadline).await;
    in_steps(shard, Catalog::adopt).await;
}

async fn in_steps(shard: &Shard, step: fn(&mut Catalog) -> bool) {
    while shard.update(|state| step(&mut state.catalog)) {
        yield_now().await;
    }
}

/// Returns whether every store answered. What a store has no room for stays here.
async fn move_strays(shard: &Arc<Shard>, peers: &Peers) -> bool {
    let this = Member { name: peers.name.clone(), address: "".into() };
    let placement = Placement::new([peers.others(), vec![this.clone()]].concat());
    let strays = list(shard, |run| placement.home(run.chunk) != Some(&this)).await;
    let moves = placement.group(&strays, |it| it.chunk).into_iter().map(async |(store, runs)| {
        copy(shard, peers, &store, &runs, |_| ()).await.ok()?;
        sleep(OVERLAP).await;
        // The least used go first, which keeps their order there and puts children before parents.
        for runs in runs.rchunks(RUNS_PER_STEP) {
            give_up(shard, peers, &store, runs).await?;
        }
        tracing::info!(runs = runs.len(), "moved runs to {}, as far as it has room", store.name);
        Some(())
    });
    join_all(moves).await.iter().all(Option::is_some)
}

/// Deletes the runs that `store` keeps. A run whose child stays here stays with it.
async fn give_up(shard: &Shard, peers: &Peers, store: &Member, runs: &[&Listed]) -> Option<()> {
    let named = |it: &&Listed| Some((it.run, shard.state.lock().catalog.write_of(it.run)?));
    let writes: Vec<_> = runs.iter().filter_map(named).collect();
    let offers: Vec<_> = writes.iter().map(|(_, write)| offer(write)).collect();
    let kept = writes.iter().zip(peers.keep(store, &offers).await?).rev();
    let kept = kept.filter(|((_, write), held)| usize::from(*held) >= write.keys.len());
    shard.update(|state| kept.for_each(|((run, _), _)| state.catalog.discard_leaf(*run)));
    Some(())
}

/// The most recently used come first, and so parents before their children.
pub async fn list(shard: &Shard, is_wanted: impl Fn(&Listed) -> bool) -> Vec<Listed> {
    let (mut all, slots) = (Vec::new(), shard.state.lock().catalog.slots());
    for first in (0..slots).step_by(SLOTS_PER_STEP as usize) {
        let some: Vec<_> = shard.state.lock().catalog.list(first..first + SLOTS_PER_STEP).collect();
        all.extend(some.into_iter().filter(&is_wanted));
        yield_now().await;
    }
    all.sort_unstable_by_key(|listed| Reverse(listed.last_use));
    all
}

fn offer(write: &ChunkWrite) -> ChunkOffer {
    ChunkOffer { name: ChunkName::Keys(write.keys.clone()), label: write.label }
}

/// Copies runs until `store` is full, and tells `arrived` of each that it has. Returns whether it
/// took all that it was sent.
pub async fn copy(
    shard: &Arc<Shard>,
    peers: &Peers,
    store: &Member,
    runs: &[&Listed],
    arrived: impl Fn(RunRef),
) -> Result<bool, NoOffer> {
    let (mut runs, mut took_all) = (runs.iter().map(|listed| listed.run), true);
    while runs.len() > 0 {
        let batch = batch(shard, &mut runs);
        let offers: Vec<_> = batch.iter().map(|(write, _)| offer(write)).collect();
        let ends: Vec<_> =
            batch.iter().map(|(it, piece)| (piece.extract.run, it.keys.len())).collect();
        let before = peers.offer(store, &offers).await?;
        let (filed, logged): (Vec<_>, _) = (batch.into_iter().zip(before.clone()))
            .filter(|((write, _), held)| usize::from(*held) < write.keys.len())
            .partition(|((_, piece), _)| piece.extract.file.is_some());
        let (reader, links, to) = (shard.clone(), peers.bulk.clone(), store.address.clone());
        let began = Instant::now();
        let work = move || (send_files(&reader, &links, &to, filed), fill(&reader, logged));
        let (files, writes) = spawn_blocking(work).await.or(Err(NoOffer::Refused))?;
        // A store that has no room for a file closes the link at once.
        if files.is_err() && NoOffer::after(began.elapsed()) == NoOffer::Silent {
            return Err(NoOffer::Silent);
        }
        let has_sent = !matches!(files, Ok(0)) || !writes.is_empty();
        for write in writes {
            shard.metrics.handed_over_blocks.inc_by(write.blocks() as u64);
            peers.write(store, write);
        }
        let after = if has_sent { peers.offer(store, &offers).await? } else { before.clone() };
        for (&(run, end), &held) in ends.iter().zip(&after) {
            if usize::from(held) >= end {
                arrived(run);
            } else {
                took_all &= !has_sent;
            }
        }
        if has_sent && after == before {
            break;
        }
    }
    Ok(took_all)
}

fn batch(shard: &Shard, runs: &mut impl Iterator<Item = RunRef>) -> Vec<(ChunkWrite, Piece)> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    for run in runs.take(RUNS_PER_STEP) {
        let state = shard.state.lock();
        if let Some((write, whole)) = state.catalog.write_of(run).zip(state.catalog.whole(run)) {
            bytes += whole.file.map_or(whole.run_bytes, |file| file.bytes as usize);
            let write = ChunkWrite { seed: state.seeds.get(write.label.owner), ..write };
            batch.push((write, Piece::new(&state, whole)));
        }
        if bytes >= BYTES_PER_STEP {
            break;
        }
    }
    batch
}

/// Runs that the other store lacks, each with the count of its chunk's blocks that it has.
type Wanted = Vec<((ChunkWrite, Piece), u8)>;

/// Returns how many it sent, once the other store has dealt with them.
fn send_files(shard: &Shard, links: &BulkPool, to: &Arc<str>, runs: Wanted) -> io::Result<usize> {
    if runs.is_empty() {
        return Ok(0);
    }
    links.with_link(to, std::time::Instant::now() + STALL_LIMIT, |link| {
        let mut sent = 0;
        for ((block, Piece { extract, .. }), _) in runs {
            let Some((file, record_bytes)) = shard.open_file(&extract) else {
                continue;
            };
            shard.metrics.handed_over_blocks.inc_by(block.blocks() as u64);
            link.send(&ToBulk::Write { block, record_bytes, is_provisional: true })?;
            link.send_file(&file, record_bytes as usize)?;
            sent += 1;
        }
        link.flush().map(|()| sent)
    })
}

/// Gives each write the records that the other store lacks.
fn fill(shard: &Shard, wanted: Wanted) -> Vec<ChunkWrite> {
    wanted.iter().for_each(|((_, piece), _)| piece.prefetch());
    let fill = |((write, mut piece), held): ((ChunkWrite, Piece), u8)| {
        piece.extract.blocks.start = held.saturating_sub(write.skip).into();
        let records = shard.read_or_lose(&piece).ok()??;
        Some(ChunkWrite { skip: write.skip.max(held), records, ..write })
    };
    wanted.into_iter().filter_map(fill).collect()
}
