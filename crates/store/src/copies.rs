//! Keeping each chunk on several stores.
//!
//! Whatever a worker writes or uses here is offered to the chunk's other keepers. The offer counts
//! as a use there, and what they lack follows it. So one exchange makes the first copy, keeps it as
//! fresh as the original, and brings it back if it is lost.
//!
//! A *repair* offers everything else. Those blocks may be older than any that the other store has,
//! so they take only its free room, and are evicted there by the time of their last use here.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use prometheus_client::metrics::gauge::Gauge;
use quillpath_catalog::{Arrival, Listed, RunRef};
use quillpath_core::wire::{ChunkName, ChunkOffer, Member};
use quillpath_node::args::store_size;
use tokio::task::yield_now;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::budget::Budget;
use super::handover::{SETTLE, list};
use super::parcel::{Parcel, send};
use super::peers::{NoOffer, Peers};
use super::shard::Shard;

/// Writes and uses gather for this long, so that a chunk that many requests share is offered once.
const GATHER: Duration = Duration::from_millis(100);
/// A use that has not been passed on by now is too old to evict for, and is left to a repair.
const FRESH_FOR: Duration = Duration::from_secs(10);
/// Repairs that nothing has called for find what a store has dropped or lost in silence.
const REPAIR_EVERY: Duration = Duration::from_secs(600);
/// Repairs take no more than one part in so many of the time, until the list of stores changes.
const REST: u32 = 10;
/// Bounds the memory that a slow store costs this one.
const MAX_WAITING_RUNS: usize = 1 << 18;
/// These bound the time for which an offer holds the other store's lock, and its writes the link.
const RUNS_PER_OFFER: usize = 512;
const BYTES_PER_STEP: usize = 1 << 20;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Copies {
    /// How many stores keep each block, on different machines where there are enough. With 2, a
    /// lost store costs no hits on blocks that have been copied, but the same disks hold half as many
    // One is the default because of that. Choose 2 if the stores are few or have room to spare.
    // See journal/copies.md.
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=8))]
    pub store_copies: u8,

    /// The most bytes of copies that each store sends in a second
    #[arg(long, value_name = "SIZE", default_value = "500MB", value_parser = store_size)]
    pub copy_bytes_per_s: u64,
}

impl Copies {
    pub(super) fn of(store_copies: u8) -> Self {
        Self { store_copies, copy_bytes_per_s: u64::MAX }
    }

    pub(super) fn count(self) -> usize {
        self.store_copies.into()
    }
}

/// Counts runs in a gauge until they are done or given up.
struct Uncopied<'a>(&'a Gauge, usize);

impl<'a> Uncopied<'a> {
    fn new(gauge: &'a Gauge, runs: usize) -> Self {
        gauge.inc_by(runs as i64);
        Self(gauge, runs)
    }

    fn done(&mut self, runs: usize) {
        self.0.dec_by(runs as i64);
        self.1 -= runs;
    }
}

impl Drop for Uncopied<'_> {
    fn drop(&mut self) {
        self.done(self.1);
    }
}

pub struct Copier<'a> {
    shard: &'a Arc<Shard>,
    peers: &'a Peers,
    budget: Budget,
}

impl<'a> Copier<'a> {
    pub fn new(shard: &'a Arc<Shard>, peers: &'a Peers) -> Self {
        Self { shard, peers, budget: Budget::new(shard.settings.copies.copy_bytes_per_s) }
    }

    /// It never ends.
    pub async fn run(self) {
        tokio::join!(self.pass_on_uses(), self.keep_repairing());
    }

    fn has_copies(&self) -> bool {
        self.shard.settings.copies.count() > 1
    }

    /// Each store has one exchange at a time, so one that is slow holds up no other.
    async fn pass_on_uses(&self) {
        let mut waiting: HashMap<Member, HashSet<RunRef>> = HashMap::default();
        let (mut busy, mut exchanges) = (HashSet::default(), FuturesUnordered::new());
        let mut orders = self.shard.copy_orders.1.lock().await;
        let mut gathered = interval(GATHER);
        gathered.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let more = tokio::select! {
                _ = gathered.tick(), if self.has_copies() => {
                    let used = self.shard.state.lock().catalog.take_used();
                    self.by_keeper(&self.latest_first(HashSet::from_iter(used))).await
                }
                Some(order) = orders.recv() => HashMap::from_iter([order]),
                Some(store) = exchanges.next() => {
                    busy.remove(&store);
                    HashMap::default()
                }
            };
            for (store, runs) in more {
                match waiting.entry(store).or_default() {
                    waiting if waiting.len() < MAX_WAITING_RUNS => waiting.extend(runs),
                    _ => self.peers.in_doubt.notify_one(),
                }
            }
            let due = waiting.extract_if(|store, _| busy.insert(store.clone()));
            exchanges.extend(due.map(|(store, runs)| self.pass_on(store, runs)));
        }
    }

    async fn pass_on(&self, store: Member, runs: HashSet<RunRef>) -> Member {
        let runs = Vec::from_iter(self.latest_first(runs).iter().map(|it| it.run));
        let mut left = Uncopied::new(&self.shard.metrics.uncopied_runs, runs.len());
        let exchanges = async {
            // The earliest go first, which keeps their order there.
            for runs in runs.rchunks(RUNS_PER_OFFER) {
                self.exchange(&store, runs, Arrival::UsedCopy).await?;
                left.done(runs.len());
            }
            Ok::<_, NoOffer>(())
        };
        if timeout(FRESH_FOR, exchanges).await != Ok(Ok(())) {
            self.peers.in_doubt.notify_one();
        }
        store
    }

    async fn keep_repairing(&self) {
        let mut stores = self.peers.stores.clone();
        while self.has_copies() {
            let repair = async {
                sleep(SETTLE).await;
                let began = Instant::now();
                let runs = self.by_keeper(&list(self.shard, |_| true).await).await;
                let rest = began.elapsed() * REST;
                join_all(runs.into_iter().map(|(store, runs)| self.repair(store, runs))).await;
                sleep(rest).await;
                _ = timeout(REPAIR_EVERY, self.peers.in_doubt.notified()).await;
            };
            tokio::select! {
                Ok(()) = stores.changed() => {}
                () = repair => {}
            }
        }
    }

    /// The most recently used go first, until the other store is full.
    async fn repair(&self, store: Member, runs: Vec<RunRef>) {
        let mut left = Uncopied::new(&self.shard.metrics.uncopied_runs, runs.len());
        for runs in runs.chunks(RUNS_PER_OFFER) {
            match self.exchange(&store, runs, Arrival::IdleCopy).await {
                Ok(()) => left.done(runs.len()),
                Err(NoOffer::Refused) => return,
                Err(_) => return self.peers.in_doubt.notify_one(),
            }
        }
    }

    fn latest_first(&self, runs: HashSet<RunRef>) -> Vec<Listed> {
        let describe = |run| self.shard.state.lock().catalog.describe(run);
        let mut runs: Vec<_> = runs.into_iter().filter_map(describe).collect();
        runs.sort_unstable_by_key(|it| Reverse(it.last_use));
        runs
    }

    async fn by_keeper(&self, runs: &[Listed]) -> HashMap<Member, Vec<RunRef>> {
        let (placement, copies) = (self.peers.placement(), self.shard.settings.copies.count());
        let mut groups: HashMap<&Member, Vec<_>> = HashMap::default();
        for runs in runs.chunks(RUNS_PER_OFFER) {
            for listed in runs {
                for store in placement.keepers(listed.chunk, copies) {
                    groups.entry(store).or_default().push(listed.run);
                }
            }
            yield_now().await;
        }
        let others = groups.into_iter().filter(|(store, _)| store.name != self.peers.name);
        others.map(|(store, runs)| (store.clone(), runs)).collect()
    }

    /// Offers runs, and sends what `store` lacks of them and their ancestors. It counts as refused
    /// if idle copies find no room.
    async fn exchange(
        &self,
        store: &Member,
        runs: &[RunRef],
        arrival: Arrival,
    ) -> Result<(), NoOffer> {
        // Most are there, which a chunk's hash can show. Only its keys find a part of it.
        let unfound = self.offer(store, runs, arrival, false).await?;
        let unfound = Vec::from_iter(unfound.into_iter().map(|(run, _)| run));
        let mut lacking = self.offer(store, &unfound, arrival, true).await?;
        if arrival.may_evict() {
            // Each counts as a use there, so the earliest go first.
            lacking.sort_unstable();
        }
        let mut parcels = self.parcels(lacking).into_iter().peekable();
        while parcels.peek().is_some() {
            let (mut step, mut bytes) = (Vec::new(), 0);
            while let Some(parcel) = parcels.next_if(|_| bytes < BYTES_PER_STEP) {
                bytes += parcel.bytes;
                step.push(parcel);
            }
            self.budget.spend(bytes).await;
            self.shard.metrics.copied_bytes.inc_by(bytes as u64);
            let sent = Vec::from_iter(step.iter().map(|it| it.run));
            let (_, outcome) = send(self.shard, self.peers, store, step, arrival).await;
            if !arrival.may_evict()
                && self.offer(store, &sent, arrival, false).await?.len() == sent.len()
            {
                return Err(NoOffer::Refused);
            }
            outcome?;
        }
        Ok(())
    }

    /// The runs that `store` lacks, each with its count of their chunk's leading blocks.
    async fn offer(
        &self,
        store: &Member,
        runs: &[RunRef],
        arrival: Arrival,
        by_keys: bool,
    ) -> Result<Vec<(RunRef, u8)>, NoOffer> {
        let (runs, offers): (Vec<_>, Vec<_>) =
            runs.iter().filter_map(|&run| Some((run, self.offer_of(run, by_keys)?))).unzip();
        if runs.is_empty() {
            return Ok(Vec::new());
        }
        let counts = self.peers.offer_copies(store, &offers, arrival.may_evict()).await?;
        let lacks = |offer: &ChunkOffer, held: u8| match &offer.name {
            ChunkName::Keys(keys) => usize::from(held) < keys.len(),
            ChunkName::Last(_) => held == 0,
        };
        let answers = runs.into_iter().zip(counts).zip(offers);
        Ok(answers.filter(|((_, held), offer)| lacks(offer, *held)).map(|it| it.0).collect())
    }

    /// With the ancestors that are lacking too, parents first. Otherwise they keep their order.
    fn parcels(&self, lacking: Vec<(RunRef, u8)>) -> Vec<Parcel> {
        let mut parcels = BTreeMap::new();
        for (rank, (run, held)) in lacking.into_iter().enumerate() {
            let state = self.shard.state.lock();
            let lineage = std::iter::once(run).chain(state.catalog.ancestors(run).map(|it| it.run));
            for parcel in lineage.filter_map(|run| Parcel::of(&state, run, held)) {
                let has_parent_there = parcel.write.skip <= held;
                parcels.entry(parcel.run).or_insert((rank, parcel));
                if has_parent_there {
                    break;
                }
            }
        }
        let mut parcels = Vec::from_iter(parcels.into_values());
        parcels.sort_by_key(|it| it.0);
        parcels.into_iter().map(|it| it.1).collect()
    }

    /// Blocks that name no tenant stay here, since they may be one's that was purged.
    fn offer_of(&self, run: RunRef, by_keys: bool) -> Option<ChunkOffer> {
        let state = self.shard.state.lock();
        let offer = state.catalog.offer_of(run, by_keys)?;
        (offer.label.owner.is_some() && !state.gone.covers(offer.label.owner)).then_some(offer)
    }
}
