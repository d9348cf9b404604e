//! Passing runs to the store that they belong on.
//!
//! A copy evicts nothing where it arrives. The original is deleted only when each of its keepers has
//! confirmed that it has the run on its disk.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::{StreamExt, stream};
use quillpath_catalog::{Arrival, Catalog, Listed, RunRef};
use quillpath_core::wire::{ChunkName, ChunkOffer, ChunkWrite, Member};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, sleep_until};

use super::parcel::{Parcel, send};
use super::peers::{NoOffer, Peers};
use super::shard::Shard;

/// The list of stores must stand for this long before runs move. By then every worker has it too.
pub const SETTLE: Duration = Duration::from_secs(3);
/// Runs that could not be moved are tried again after this long.
const RETRY: Duration = Duration::from_secs(30);
/// A store that has not returned after this long counts as removed.
const ABSENCE: Duration = Duration::from_secs(600);
/// A run stays for this long after it was passed on, for reads that are looking for it here.
const OVERLAP: Duration = Duration::from_secs(1);
/// Bounds the time for which a step holds the lock, and the bytes on a link.
pub const RUNS_PER_STEP: usize = 512;
const BYTES_PER_STEP: usize = 4 << 20;
const SLOTS_PER_STEP: u32 = 16_384;
/// Each holds a step's bytes, and there is one for each set of keepers.
const MOVES_AT_ONCE: usize = 64;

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
    let placement = peers.placement();
    let keepers = |run: &Listed| placement.keepers(run.chunk, shard.settings.copies.count());
    let strays = list(shard, |run| keepers(run).iter().all(|it| it.name != peers.name)).await;
    let mut by_keepers: HashMap<_, Vec<_>> = HashMap::default();
    strays.iter().for_each(|run| by_keepers.entry(keepers(run)).or_default().push(run));
    let moves = by_keepers.into_iter().map(async |(stores, runs)| {
        for store in &stores {
            copy(shard, peers, store, &runs, |_| ()).await.ok()?;
        }
        sleep(OVERLAP).await;
        // The least used go first, which keeps their order there and puts children before parents.
        for runs in runs.rchunks(RUNS_PER_STEP) {
            give_up(shard, peers, &stores, runs).await?;
        }
        tracing::info!(
            runs = runs.len(),
            "moved runs to {}, as far as it has room",
            stores[0].name
        );
        Some(())
    });
    let moves = stream::iter(Vec::from_iter(moves)).buffer_unordered(MOVES_AT_ONCE);
    moves.collect::<Vec<_>>().await.iter().all(Option::is_some)
}

/// Deletes the runs that all of `stores` keep. A run whose child stays here stays with it.
async fn give_up(shard: &Shard, peers: &Peers, stores: &[&Member], runs: &[&Listed]) -> Option<()> {
    let kept = kept_by(shard, peers, stores, runs, true).await.ok()?;
    shard.update(|state| kept.into_iter().rev().for_each(|run| state.catalog.discard_leaf(run)));
    Some(())
}

/// The runs that all of `stores` now have on disk. `for_good`, they are their own, within their sizes.
pub async fn kept_by(
    shard: &Shard,
    peers: &Peers,
    stores: &[&Member],
    runs: &[&Listed],
    for_good: bool,
) -> Result<Vec<RunRef>, NoOffer> {
    let named = |it: &&Listed| Some((it.run, shard.state.lock().catalog.write_of(it.run)?));
    let writes: Vec<_> = runs.iter().filter_map(named).collect();
    let offers: Vec<_> = writes.iter().map(|(_, write)| offer(write)).collect();
    let mut is_kept = vec![true; writes.len()];
    for store in stores.iter().rev() {
        let counts = peers.keep(store, &offers, for_good).await?;
        for ((is_kept, (_, write)), held) in is_kept.iter_mut().zip(&writes).zip(counts) {
            *is_kept &= usize::from(held) >= write.keys.len();
        }
    }
    Ok(writes.iter().zip(is_kept).filter(|it| it.1).map(|((run, _), _)| *run).collect())
}

/// The most recently used come first, and so parents before their children.
pub async fn list(shard: &Shard, is_wanted: impl Fn(&Listed) -> bool) -> Vec<Listed> {
    let (mut all, slots) = (Vec::new(), shard.state.lock().catalog.slots());
    for first in (0..slots).step_by(SLOTS_PER_STEP as usize) {
        let some: Vec<_> = shard.state.lock().catalog.list(first..first + SLOTS_PER_STEP).collect();
        all.extend(some.into_iter().filter(&is_wanted));
        yield_now().await;
    }
    all.sort_unstable_by_key(|listed| (Reverse(listed.last_use), listed.run));
    all
}

fn offer(write: &ChunkWrite) -> ChunkOffer {
    ChunkOffer {
        name: ChunkName::Keys(write.keys.clone()),
        label: write.label,
        keying: write.keying,
    }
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
        let offers: Vec<_> = batch.iter().map(|it| offer(&it.write)).collect();
        let ends: Vec<_> = batch.iter().map(|it| (it.run, it.write.keys.len())).collect();
        let before = peers.offer(store, &offers).await?;
        let parcels = batch.into_iter().zip(&before).map(|(it, &held)| Parcel { held, ..it });
        let lacking = parcels.filter(Parcel::is_lacking).collect();
        let (sent, outcome) = send(shard, peers, store, lacking, Arrival::Provisional).await;
        shard.metrics.handed_over_blocks.inc_by(sent as u64);
        // A store that has no room for a file closes the link at once.
        if outcome == Err(NoOffer::Silent) {
            return Err(NoOffer::Silent);
        }
        let has_sent = sent > 0 || outcome.is_err();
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

fn batch(shard: &Shard, runs: &mut impl Iterator<Item = RunRef>) -> Vec<Parcel> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    for parcel in runs.take(RUNS_PER_STEP).filter_map(|run| Parcel::of(&shard.state.lock(), run, 0))
    {
        bytes += parcel.bytes;
        batch.push(parcel);
        if bytes >= BYTES_PER_STEP {
            break;
        }
    }
    batch
}
