//! Copying a store's blocks to the others before it stops.
//!
//! Each run goes to its new home, or else to any store that has room. This store keeps its own copy,
//! because it may only be restarting. One that *retires* counts only what the others keep as their own.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use foldhash::HashSet;
use futures_util::future::join_all;
use parking_lot::Mutex;
use quillpath_catalog::{Listed, RunId, RunRef};
use quillpath_core::placement::Placement;
use quillpath_core::wire::Member;
use quillpath_node::uplink::Uplink;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::handover::{RUNS_PER_STEP, copy, kept_by, list};
use super::peers::{NoOffer, Peers};
use super::shard::Shard;

/// A store that has left the routers' lists serves for this long, until every worker has heard.
const LINGER: Duration = Duration::from_secs(1);
/// Longer than a link that has failed takes to be dialled again.
const PAUSE: Duration = Duration::from_millis(200);
/// Without a limit, copying ends once no run has arrived for this long.
const PATIENCE: Duration = Duration::from_secs(20);

/// Copies what the stores that stay have room for. It fails unless they then have every block on
/// disk, or the cluster has no other store.
pub async fn leave(
    shard: &Arc<Shard>,
    peers: &Peers,
    limit: Option<Duration>,
    routers: Option<&Uplink>,
) -> Result<()> {
    let progress = &Notify::new();
    let mut leaving = Leaving::new(shard, peers, routers, progress);
    let (began, was_alone) = (Instant::now(), leaving.is_alone());
    // The second round takes what was written during the first.
    let rounds = async {
        leaving.round().await;
        leaving.round().await;
    };
    let mut is_late = !ends_in_time(rounds, limit, progress).await;
    let has_heirs = peers.others().iter().any(|store| !leaving.closed.contains(store));
    if has_heirs && shard.metrics.blocks.get() > 0 {
        leaving.withdraw().await;
        let rest = limit.map(|limit| limit.saturating_sub(began.elapsed()).max(LINGER));
        let rest = rest.or(is_late.then_some(LINGER));
        is_late = !ends_in_time(leaving.round(), rest, progress).await;
        let limit = limit.unwrap_or(began.elapsed() + PATIENCE);
        // Routers do not wait for a store that has gone, and this one may never return.
        while shard.state.lock().is_purging && began.elapsed() < limit {
            sleep(PAUSE).await;
        }
    }
    let (read_all, left) = (ensure_all_is_read(shard), leaving.blocks_left(|_| true).await);
    let why =
        if is_late && limit.is_some() { "--handover-s ran out" } else { leaving.why(is_late) };
    if left > 0 && was_alone {
        tracing::info!("{left} blocks were not copied: no other store");
    } else if left > 0 {
        tracing::warn!("{left} blocks were not copied: {why}");
        bail!("{left} blocks are only in this store's folder. Start it again, or keep its disk");
    }
    if was_alone { Ok(()) } else { read_all }
}

/// Ask this before counting what is left, since a repair adds blocks to the catalog.
fn ensure_all_is_read(shard: &Shard) -> Result<()> {
    let Some(path) = shard.state.lock().unread.clone() else { return Ok(()) };
    bail!(
        "this store cannot open {}, so it has not handed those blocks over. Keep its disk, and \
         repair what its log names",
        path.display()
    )
}

/// Succeeds only once other stores keep every block. The store stays on the routers' lists unless they
/// keep all that it had at first.
pub async fn retire(
    shard: &Arc<Shard>,
    peers: &Peers,
    routers: Option<&Uplink>,
    has_withdrawn: &mut bool,
) -> Result<()> {
    let progress = &Notify::new();
    let mut leaving =
        Leaving { is_for_good: true, ..Leaving::new(shard, peers, routers, progress) };
    for is_last in [false, true] {
        if is_last && !std::mem::replace(has_withdrawn, true) {
            leaving.withdraw().await;
        }
        let is_late = !ends_in_time(leaving.round(), None, progress).await;
        ensure_all_is_read(shard)?;
        let left = leaving.blocks_left(|run| is_last || run < leaving.first_new).await;
        ensure!(left == 0, "{left} blocks are only in this store: {}", leaving.why(is_late));
    }
    tracing::info!("this store has retired, and other stores have all of its blocks");
    Ok(())
}

/// Whether `work` ends within `limit`, or without one, before its `progress` does.
async fn ends_in_time(work: impl Future, limit: Option<Duration>, progress: &Notify) -> bool {
    let time = async {
        match limit {
            Some(limit) => sleep(limit).await,
            None => while timeout(PATIENCE, progress.notified()).await.is_ok() {},
        }
    };
    tokio::select! {
        biased;
        _ = work => true,
        () = time => false,
    }
}

struct Leaving<'a> {
    shard: &'a Arc<Shard>,
    peers: &'a Peers,
    routers: Option<&'a Uplink>,
    is_for_good: bool,
    /// The runs that another store has taken, whether or not it keeps them.
    sent: Mutex<HashSet<RunId>>,
    /// The runs that some other store has on disk.
    arrived: Mutex<HashSet<RunId>>,
    /// Hears of each arrival of a run that is older than the round. New ones may never stop coming.
    progress: &'a Notify,
    first_new: RunId,
    /// The stores that are leaving too, or have gone.
    closed: Vec<Member>,
    /// The stores that have been silent. They are asked until they answer.
    stalled: Vec<Member>,
    /// The last try ran out of stores, and one of those stays but is full.
    lacks_room: bool,
}

impl<'a> Leaving<'a> {
    fn new(
        shard: &'a Arc<Shard>,
        peers: &'a Peers,
        routers: Option<&'a Uplink>,
        progress: &'a Notify,
    ) -> Self {
        let (is_for_good, sent, arrived, closed, stalled, lacks_room) = Default::default();
        let first_new = RunId(0);
        Self {
            shard,
            peers,
            routers,
            is_for_good,
            sent,
            arrived,
            progress,
            first_new,
            closed,
            stalled,
            lacks_room,
        }
    }

    async fn withdraw(&self) {
        self.routers.inspect(|it| it.withdraw());
        tracing::info!("serving for a moment more, until workers have stopped asking");
        sleep(LINGER).await;
        self.shard.state.lock().is_withdrawn = true;
    }

    fn lacks_disk(&self) -> bool {
        self.shard.folder.files.is_away() && self.shard.metrics.engine_blocks.get() > 0
    }

    fn why(&self, is_late: bool) -> &'static str {
        match is_late {
            true => "the other stores have stalled or are out of reach",
            _ if self.lacks_disk() => "its blocks-v3 is away",
            _ if self.lacks_room => "the other stores are full",
            _ => "no other store is staying",
        }
    }

    /// A store that is down counts until it is forgotten, since an operator may think that it runs.
    fn is_alone(&self) -> bool {
        let lists_another = |routers: &Uplink| {
            let ledger = routers.ledger().get();
            ledger.members.disks.stores_of(ledger.cluster).any(|it| *it != self.peers.name)
        };
        self.known().is_empty() && !self.routers.is_some_and(lists_another)
    }

    /// With no router, the list is old, and the whole cluster may be stopping.
    fn is_known_to_run(&self, store: &Member) -> bool {
        self.routers.is_some_and(Uplink::is_ready) && self.peers.others().contains(store)
    }

    /// Copies the runs that there are now, and waits for stalled stores if no other has room.
    async fn round(&mut self) {
        self.first_new = self.shard.state.lock().catalog.next_id();
        while self.try_each_store().await {
            sleep(PAUSE).await;
        }
    }

    /// Returns whether runs are left that a stalled store may yet take.
    async fn try_each_store(&mut self) -> bool {
        let (mut tried, mut may_pass, mut is_any_full) = (self.closed.clone(), false, false);
        loop {
            let mut stores = self.peers.others();
            if stores.iter().all(|store| tried.contains(store)) {
                stores = self.known();
            }
            stores.retain(|store| !tried.contains(store));
            self.lacks_room = is_any_full && stores.is_empty();
            if stores.is_empty() {
                return may_pass;
            }
            let runs = self.with_ancestors(self.left().await);
            let groups = Placement::new(stores).group(&runs, |listed| listed.chunk);
            let this = &*self;
            let copies = groups.into_iter().map(async |(store, runs)| {
                let outcome = this.hand_to(&store, &runs).await;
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
                    Ok(_) => is_any_full = true,
                    Err(NoOffer::Silent | NoOffer::Unreachable) if has_stalled => may_pass = true,
                    Err(NoOffer::Silent) => {
                        tracing::info!("{} has stalled, and is asked again", store.name);
                        may_pass = true;
                        self.stalled.push(store.clone());
                    }
                    Err(NoOffer::Unreachable) if self.is_known_to_run(&store) => {
                        tracing::info!("{} is out of reach, and is asked again", store.name);
                        may_pass = true;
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

    fn note(&self, runs: &Mutex<HashSet<RunId>>, run: RunRef) {
        if runs.lock().insert(run.id) && run.id < self.first_new {
            self.progress.notify_one();
        }
    }

    /// Returns whether `store` had room for all of them.
    async fn hand_to(&self, store: &Member, runs: &[&Listed]) -> Result<bool, NoOffer> {
        let mut keeps_all = self.copy_to(store, runs).await?;
        for runs in runs.rchunks(RUNS_PER_STEP) {
            let kept = kept_by(self.shard, self.peers, &[store], runs, self.is_for_good).await?;
            keeps_all &= kept.len() == runs.len();
            kept.into_iter().for_each(|run| self.note(&self.arrived, run));
        }
        Ok(keeps_all)
    }

    async fn copy_to(&self, store: &Member, runs: &[&Listed]) -> Result<bool, NoOffer> {
        let attempt =
            || copy(self.shard, self.peers, store, runs, |run| self.note(&self.sent, run));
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

    async fn blocks_left(&self, counts: impl Fn(RunId) -> bool) -> u64 {
        let runs = self.left().await.into_iter().filter(|it| counts(it.run.id));
        runs.map(|it| u64::from(it.blocks)).sum()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn copying_lasts_while_blocks_arrive_and_ends_when_none_do() {
        let progress = Notify::new();
        let copying = async |step| {
            for _ in 0..100 {
                sleep(step).await;
                progress.notify_one();
            }
        };
        assert!(!ends_in_time(copying(2 * PATIENCE), None, &progress).await);
        assert!(ends_in_time(copying(PATIENCE / 2), None, &progress).await);
        assert!(!ends_in_time(copying(PATIENCE / 2), Some(3 * PATIENCE), &progress).await);
    }
}
