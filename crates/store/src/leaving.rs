//! Copying a store's blocks to the others before it stops.
//!
//! Each run goes to its new home, or else to any store that has room. This store keeps its own copy,
//! because it may only be restarting.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures_util::future::join_all;
use parking_lot::Mutex;
use quillpath_catalog::{Listed, RunId};
use quillpath_core::placement::Placement;
use quillpath_core::wire::Member;
use tokio::time::{Instant, sleep, timeout};

use super::handover::{copy, list};
use super::peers::{NoOffer, Peers};
use super::shard::Shard;

/// A store that has left the routers' lists serves for this long, until every worker has heard.
const LINGER: Duration = Duration::from_secs(1);
/// Longer than a link that has failed takes to be dialled again.
const PAUSE: Duration = Duration::from_millis(200);

/// Copies what the stores that stay have room for, for `limit` at most, and logs what is left.
/// `withdraw` takes this store off the routers' lists.
pub async fn leave(shard: &Arc<Shard>, peers: &Peers, limit: Duration, withdraw: impl FnOnce()) {
    let (arrived, closed, stalled) = Default::default();
    let mut leaving = Leaving { shard, peers, arrived, closed, stalled };
    let (began, was_alone) = (Instant::now(), leaving.known().is_empty());
    // The second round takes what was written during the first.
    let rounds = async {
        leaving.round().await;
        leaving.round().await;
    };
    let mut is_late = timeout(limit, rounds).await.is_err();
    let has_heirs = peers.others().iter().any(|store| !leaving.closed.contains(store));
    if has_heirs && shard.metrics.blocks.get() > 0 {
        withdraw();
        tracing::info!("serving for a moment more, until workers have stopped asking");
        sleep(LINGER).await;
        let rest = limit.saturating_sub(began.elapsed());
        is_late = timeout(rest.max(LINGER), leaving.round()).await.is_err();
        // Routers do not wait for a store that has gone, and this one may never return.
        while shard.state.lock().is_purging && began.elapsed() < limit {
            sleep(PAUSE).await;
        }
    }
    let left: u64 = leaving.left().await.iter().map(|run| u64::from(run.blocks)).sum();
    let why = match is_late {
        _ if left == 0 => return,
        _ if was_alone => return tracing::info!("{left} blocks were not copied: no other store"),
        true => "--handover-s ran out",
        false => "the other stores are full, stopping or out of reach",
    };
    tracing::warn!("{left} blocks were not copied, and are only in this store's folder: {why}");
}

struct Leaving<'a> {
    shard: &'a Arc<Shard>,
    peers: &'a Peers,
    /// The runs that some other store has.
    arrived: Mutex<HashSet<RunId>>,
    /// The stores that are leaving too, or have gone.
    closed: Vec<Member>,
    /// The stores that have been silent. They are asked until they answer.
    stalled: Vec<Member>,
}

impl Leaving<'_> {
    /// Copies the runs that there are now, and waits for stalled stores if no other has room.
    async fn round(&mut self) {
        while self.try_each_store().await {
            sleep(PAUSE).await;
        }
    }

    /// Returns whether runs are left that a stalled store may yet take.
    async fn try_each_store(&mut self) -> bool {
        let (mut tried, mut may_pass) = (self.closed.clone(), false);
        loop {
            let mut stores = self.peers.others();
            if stores.iter().all(|store| tried.contains(store)) {
                stores = self.known();
            }
            stores.retain(|store| !tried.contains(store));
            if stores.is_empty() {
                return may_pass;
            }
            let runs = self.with_ancestors(self.left().await);
            let groups = Placement::new(stores).group(&runs, |listed| listed.chunk);
            let this = &*self;
            let copies = groups.into_iter().map(async |(store, runs)| {
                let outcome = this.copy_to(&store, &runs).await;
                (store, outcome)
            });
            let mut outcomes = join_all(copies).await;
            outcomes.retain(|(_, outcome)| *outcome != Ok(true));
            if outcomes.is_empty() {
                return false;
            }
            for (store, outcome) in outcomes {
                let has_stalled = self.stalled.contains(&store);
                match outcome {
                    Ok(_) => {}
                    Err(NoOffer::Silent | NoOffer::Unreachable) if has_stalled => may_pass = true,
                    Err(NoOffer::Silent) => {
                        tracing::info!("{} has stalled, and is asked again", store.name);
                        may_pass = true;
                        self.stalled.push(store.clone());
                    }
                    Err(NoOffer::Refused | NoOffer::Unreachable) => self.closed.push(store.clone()),
                }
                tried.push(store);
            }
        }
    }

    /// A store that has stalled soon drops off the routers' lists.
    fn known(&self) -> Vec<Member> {
        let all = [self.peers.others(), self.peers.departed(), self.stalled.clone()].concat();
        all.into_iter().collect::<HashSet<_>>().into_iter().collect()
    }

    async fn copy_to(&self, store: &Member, runs: &[&Listed]) -> Result<bool, NoOffer> {
        let attempt = || {
            copy(self.shard, self.peers, store, runs, |run| _ = self.arrived.lock().insert(run.id))
        };
        match attempt().await {
            // The link may have been about to fail for an earlier stall.
            Err(NoOffer::Unreachable) => sleep(PAUSE).await,
            outcome => return outcome,
        }
        attempt().await
    }

    async fn left(&self) -> Vec<Listed> {
        list(self.shard, |listed| !self.arrived.lock().contains(&listed.run.id)).await
    }

    /// A run's ancestors may have gone to another store than it will.
    fn with_ancestors(&self, mut runs: Vec<Listed>) -> Vec<Listed> {
        let (arrived, mut seen) = (self.arrived.lock(), HashSet::default());
        for at in 0..runs.len() {
            let state = self.shard.state.lock();
            let ancestors = state.catalog.ancestors(runs[at].run);
            runs.extend(
                ancestors.filter(|it| arrived.contains(&it.run.id) && seen.insert(it.run.id)),
            );
        }
        runs.sort_by_key(|listed| (Reverse(listed.last_use), listed.run));
        runs
    }
}
