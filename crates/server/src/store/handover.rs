//! Passing runs to the store that they belong on, after one has joined and before this one leaves.
//!
//! A copy evicts nothing where it arrives. The original is deleted only when the other store has
//! confirmed that it has the run on its disk.

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use quillpath_core::store::{Catalog, Listed, Placement, RunId, RunRef};
use quillpath_core::wire::{ChunkName, ChunkOffer, ChunkWrite, Member, ToBulk};
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::peers::Peers;
use super::reader::Piece;
use super::shard::Shard;
use crate::link::{BulkPool, STALL_LIMIT};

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
/// A store that has left the routers' lists serves for this long, until every worker has heard.
const LINGER: Duration = Duration::from_secs(1);

/// After each change to the list of stores, moves away what belongs elsewhere. It never ends.
pub async fn rebalance(shard: &Arc<Shard>, peers: &Peers) {
    let mut stores = peers.stores.clone();
    loop {
        let settle = async {
            settle(shard, peers).await;
            std::future::pending().await
        };
        tokio::select! {
            Ok(()) = stores.changed() => {}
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
        copy(shard, peers, &store, &runs).await?;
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

/// Copies what the stores that stay have room for, for `limit` at most. This store keeps its own
/// copy, because it may only be restarting. `withdraw` takes it off the routers' lists.
pub async fn leave(shard: &Arc<Shard>, peers: &Peers, limit: Duration, withdraw: impl FnOnce()) {
    let (mut stores, mut from) = (peers.others(), RunId(0));
    // The second round takes what was written during the first.
    let rounds = async {
        for _ in 0..2 {
            copy_all(shard, peers, &mut stores, &mut from).await;
        }
    };
    if timeout(limit, rounds).await.is_err() {
        tracing::warn!("--handover-s ran out, so the least recently used blocks were not copied");
    }
    if !stores.is_empty() && shard.metrics.blocks.get() > 0 {
        withdraw();
        sleep(LINGER).await;
        _ = timeout(LINGER, copy_all(shard, peers, &mut stores, &mut from)).await;
    }
}

/// Copies the runs with ids from `from` on, and moves that past them.
async fn copy_all(shard: &Arc<Shard>, peers: &Peers, stores: &mut Vec<Member>, from: &mut RunId) {
    while !stores.is_empty() {
        let next = shard.state.lock().catalog.next_id();
        let runs = list(shard, |listed| listed.run.id >= *from).await;
        let groups = Placement::new(stores.clone()).group(&runs, |listed| listed.chunk);
        let copies = groups.into_iter().map(async |(store, runs)| {
            copy(shard, peers, &store, &runs).await.is_none().then_some(store)
        });
        let refused: Vec<_> = join_all(copies).await.into_iter().flatten().collect();
        if refused.is_empty() {
            *from = next;
            return;
        }
        // A store that is leaving too has no share, so its runs belong on the others.
        stores.retain(|store| !refused.contains(store));
    }
}

/// The most recently used come first, and so parents before their children.
async fn list(shard: &Shard, is_wanted: impl Fn(&Listed) -> bool) -> Vec<Listed> {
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

/// Copies runs until `store` is full. Returns `None` if it refuses or does not answer.
async fn copy(shard: &Arc<Shard>, peers: &Peers, store: &Member, runs: &[&Listed]) -> Option<()> {
    let mut runs = runs.iter().map(|listed| listed.run);
    while runs.len() > 0 {
        let batch = batch(shard, &mut runs);
        let offers: Vec<_> = batch.iter().map(|(write, _)| offer(write)).collect();
        let held = peers.offer(store, &offers).await?;
        let (filed, logged): (Vec<_>, _) = (batch.into_iter().zip(held.clone()))
            .filter(|((write, _), held)| usize::from(*held) < write.keys.len())
            .partition(|((_, piece), _)| piece.extract.file.is_some());
        let (reader, links, to) = (shard.clone(), peers.bulk.clone(), store.address.clone());
        let work = move || (send_files(&reader, &links, &to, filed), fill(&reader, logged));
        let (sent, writes) = spawn_blocking(work).await.ok()?;
        if sent.ok()? + writes.len() == 0 {
            continue;
        }
        for write in writes {
            shard.metrics.handed_over_blocks.inc_by(write.blocks() as u64);
            peers.write(store, write);
        }
        if peers.offer(store, &offers).await? == held {
            tracing::warn!(
                "{} is full, so the least recently used blocks were not copied",
                store.name
            );
            break;
        }
    }
    Some(())
}

fn batch(shard: &Shard, runs: &mut impl Iterator<Item = RunRef>) -> Vec<(ChunkWrite, Piece)> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    for run in runs.take(RUNS_PER_STEP) {
        let state = shard.state.lock();
        if let Some((write, whole)) = state.catalog.write_of(run).zip(state.catalog.whole(run)) {
            bytes += whole.file.map_or(whole.run_bytes, |file| file.bytes as usize);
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
