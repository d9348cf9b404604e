//! Passing runs to the store that they belong on, after one has joined and before this one leaves.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use quillpath_core::store::{Listed, Placement, RunId, RunRef};
use quillpath_core::wire::{ChunkName, ChunkOffer, ChunkWrite, Member};
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{sleep, timeout};

use super::peers::Peers;
use super::reader::Piece;
use super::shard::Shard;

/// The list of stores must stand for this long before runs move. By then every worker has it too.
const SETTLE: Duration = Duration::from_secs(3);
/// Runs that could not be moved are tried again after this long.
const RETRY: Duration = Duration::from_secs(30);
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
    let (mut stores, mut wait) = (peers.stores.clone(), SETTLE);
    loop {
        if let Ok(changed) = timeout(wait, stores.changed()).await {
            if changed.is_err() {
                return std::future::pending().await;
            }
            wait = SETTLE;
            continue;
        }
        wait = tokio::select! {
            _ = stores.changed() => SETTLE,
            is_done = move_strays(shard, peers) => if is_done { Duration::MAX } else { RETRY },
        };
    }
}

/// Returns whether every store took its runs.
async fn move_strays(shard: &Arc<Shard>, peers: &Peers) -> bool {
    let this = Member { name: peers.name.clone(), address: "".into() };
    let placement = Placement::new([peers.others(), vec![this.clone()]].concat());
    let mut strays = list(shard, |run| placement.home(run.chunk) != Some(&this)).await;
    if strays.is_empty() {
        return true;
    }
    // Oldest first, so that they keep their order on the other store.
    strays.sort_unstable_by_key(|listed| listed.run.id);
    let (moved, refused) = send(shard, peers, &placement, &strays).await;
    sleep(OVERLAP).await;
    // Children go first. A run whose child has not moved stays with it.
    for runs in moved.rchunks(RUNS_PER_STEP) {
        shard.update(|state| runs.iter().rev().for_each(|&run| state.catalog.discard_leaf(run)));
        yield_now().await;
    }
    tracing::info!(runs = moved.len(), "moved runs to the stores that they belong on");
    refused.is_empty()
}

/// Copies everything to the stores that stay, the most used first, for `limit` at most. This store
/// keeps its own copy, because it may only be restarting. `withdraw` takes it off the routers' lists.
pub async fn leave(shard: &Arc<Shard>, peers: &Peers, limit: Duration, withdraw: impl FnOnce()) {
    let (mut stores, mut from) = (peers.others(), RunId(0));
    // The second round takes what was written during the first.
    let rounds = async {
        for _ in 0..2 {
            copy_all(shard, peers, &mut stores, &mut from).await;
        }
    };
    if timeout(limit, rounds).await.is_err() {
        tracing::warn!("--handover-s ran out, so the least used blocks were not copied");
    }
    if !stores.is_empty() && shard.metrics.blocks.get() > 0 {
        withdraw();
        sleep(LINGER).await;
        _ = timeout(LINGER, copy_all(shard, peers, &mut stores, &mut from)).await;
    }
}

/// Copies the runs with ids from `from` on, and moves that past them if all arrived.
async fn copy_all(shard: &Arc<Shard>, peers: &Peers, stores: &mut Vec<Member>, from: &mut RunId) {
    while !stores.is_empty() {
        let next = shard.state.lock().catalog.next_id();
        let mut runs = list(shard, |listed| listed.run.id >= *from).await;
        runs.sort_unstable_by_key(|listed| Reverse(listed.worth));
        let (copied, refused) = send(shard, peers, &Placement::new(stores.clone()), &runs).await;
        if copied.len() == runs.len() {
            *from = next;
        }
        if refused.is_empty() {
            return;
        }
        // A store that is leaving too has no share, so its runs belong on the others.
        stores.retain(|store| !refused.contains(store));
    }
}

async fn list(shard: &Shard, is_wanted: impl Fn(&Listed) -> bool) -> Vec<Listed> {
    let (mut all, slots) = (Vec::new(), shard.state.lock().catalog.slots());
    for first in (0..slots).step_by(SLOTS_PER_STEP as usize) {
        let some: Vec<_> = shard.state.lock().catalog.list(first..first + SLOTS_PER_STEP).collect();
        all.extend(some.into_iter().filter(&is_wanted));
        yield_now().await;
    }
    all
}

/// `runs` must have parents before their children. Returns those that no longer need this store,
/// with that order kept, and the stores that would not take theirs.
async fn send(
    shard: &Arc<Shard>,
    peers: &Peers,
    placement: &Placement,
    runs: &[Listed],
) -> (Vec<RunRef>, Vec<Member>) {
    let groups = placement.group(runs, |listed| listed.chunk).into_iter();
    let sends = groups.map(async |(store, runs)| {
        let (mut runs, mut passed) = (runs.iter().map(|listed| listed.run), Vec::new());
        while runs.len() > 0 {
            match send_step(shard, peers, &store, &mut runs).await {
                Some(some) => passed.extend(some),
                None => return (passed, Some(store)),
            }
        }
        (passed, None)
    });
    let (passed, refused): (Vec<_>, Vec<_>) = join_all(sends).await.into_iter().unzip();
    (passed.concat(), refused.into_iter().flatten().collect())
}

async fn send_step(
    shard: &Arc<Shard>,
    peers: &Peers,
    store: &Member,
    runs: &mut impl Iterator<Item = RunRef>,
) -> Option<Vec<RunRef>> {
    let (mut batch, mut passed, mut bytes) = (Vec::new(), Vec::new(), 0);
    for run in runs.take(RUNS_PER_STEP) {
        let state = shard.state.lock();
        let Some((write, whole)) = state.catalog.write_of(run).zip(state.catalog.whole(run)) else {
            passed.push(run);
            continue;
        };
        bytes += whole.run_bytes;
        batch.push((write, Piece::new(&state, whole)));
        if bytes >= BYTES_PER_STEP {
            break;
        }
    }
    let offer = |(write, _): &(ChunkWrite, Piece)| ChunkOffer {
        name: ChunkName::Keys(write.keys.clone()),
        label: write.label,
    };
    let offers: Vec<_> = batch.iter().map(offer).collect();
    let ends: Vec<_> = batch.iter().map(|(it, piece)| (piece.extract.run, it.keys.len())).collect();
    let mut held = peers.offer(store, &offers).await?;
    let (reader, wanted) = (shard.clone(), batch.into_iter().zip(held.clone()).collect());
    let writes = spawn_blocking(move || fill(&reader, wanted)).await.ok()?;
    if !writes.is_empty() {
        for write in writes {
            shard.metrics.handed_over_blocks.inc_by(write.blocks() as u64);
            peers.write(store, write);
        }
        held = peers.offer(store, &offers).await?;
    }
    let arrived = ends.into_iter().zip(held).filter(|&((_, end), held)| usize::from(held) >= end);
    passed.extend(arrived.map(|((run, _), _)| run));
    Some(passed)
}

/// Gives each write the records that the other store lacks, and leaves out those that need none.
fn fill(shard: &Shard, mut wanted: Vec<((ChunkWrite, Piece), u8)>) -> Vec<ChunkWrite> {
    wanted.retain(|((write, _), held)| usize::from(*held) < write.keys.len());
    wanted.iter().for_each(|((_, piece), _)| piece.prefetch());
    let fill = |((write, mut piece), held): ((ChunkWrite, Piece), u8)| {
        piece.extract.blocks.start = held.saturating_sub(write.skip).into();
        let records = shard.read_or_lose(&piece)?;
        Some(ChunkWrite { skip: write.skip.max(held), records, ..write })
    };
    wanted.into_iter().filter_map(fill).collect()
}
