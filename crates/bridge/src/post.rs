//! One engine's time with a bridge: waiting for it, joining its ranks to the cluster, and draining.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures_util::future::{join_all, select_all};

use parking_lot::Mutex;
use quillpath_core::model::ModelSpec;
use quillpath_core::offer::EngineKind;
use quillpath_core::task::Task;
use quillpath_core::wire::{Member, Past, Role};
use quillpath_engine::{SaltCheck, Sharing};
use quillpath_node::link::Network;
use quillpath_node::uplink::Uplink;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::Args;
use super::engine::{Engine, NoEngine};
use super::jobs::Jobs;
use super::metrics::Metrics;
use super::sources::Duty;
use super::state::Bridge;
use super::watch::Watch;
use crate::timing::{CALL_TIMEOUT, SEAT_TIMEOUT};
use quillpath_blocks::{Mover, Socket};

const ASK_INTERVAL: Duration = Duration::from_millis(250);
const REJOIN_PAUSE: Duration = Duration::from_secs(1);

/// What its group knows of each engine, by the digest of its target.
pub type Pasts = Arc<Mutex<foldhash::HashMap<u64, Past>>>;

/// An entry of the admin API's `/engines`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub url: String,
    pub name: String,
    pub state: Stage,
    /// The model that it has joined with.
    pub model: Option<String>,
    /// Why it has not joined, or why its cache or its adapters go unused.
    pub problem: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It has yet to answer as an engine, as while it loads.
    Awaited,
    /// What answers at its address cannot be served. The bridge goes on asking.
    Unfit,
    /// It has joined, but is being tried, is down, is not Ready or drains.
    Joined,
    /// It runs, but serves nobody, since it cannot keep tenants apart.
    Barred,
    /// It would serve, but for `quillpath drain`.
    Drained,
    Serving,
}

/// What an engine is, once it has loaded.
struct Found {
    name: String,
    kind: EngineKind,
    task: Task,
    /// Its data-parallel ranks.
    numbers: Vec<u16>,
}

pub struct Post {
    pub args: Args,
    pub metrics: Arc<Metrics>,
    pub engine: Engine,
    pub digest: u64,
    /// Taken when it first joins, since only another process joins again.
    pasts: Mutex<Option<Pasts>>,
    /// Empty until it has joined.
    ranks: Mutex<Vec<Arc<Bridge>>>,
    problem: Mutex<Option<(Stage, String)>>,
    is_resting: AtomicBool,
    dismissed: CancellationToken,
    evicted: CancellationToken,
}

impl Post {
    pub fn new(args: Args, engine: Engine, pasts: Pasts) -> Self {
        let (digest, pasts) = (engine.target.digest(), Mutex::new(Some(pasts)));
        let (metrics, ranks, problem, is_resting, dismissed, evicted) = Default::default();
        Self {
            args,
            metrics,
            engine,
            digest,
            pasts,
            ranks,
            problem,
            is_resting,
            dismissed,
            evicted,
        }
    }

    pub fn ranks(&self) -> Vec<Arc<Bridge>> {
        self.ranks.lock().clone()
    }

    pub fn dismiss(&self) {
        self.dismissed.cancel();
    }

    /// Another pod has its address, and must get nothing that was meant for this one.
    pub fn evict(&self) {
        self.dismiss();
        self.evicted.cancel();
    }

    pub fn assign(&self, duty: Duty) {
        let is_resting = duty != Duty::Serve;
        if self.is_resting.swap(is_resting, Relaxed) != is_resting {
            self.ranks().iter().for_each(|rank| rank.rest(is_resting));
        } else if duty == Duty::Yield
            && self.ranks().iter().all(|it| it.state.lock().jobs.is_empty())
        {
            // Until now it could have been given the engine back.
            self.dismiss();
        }
    }

    /// Also during a repeated trial, for which requests wait.
    pub fn is_ready(&self) -> bool {
        let ranks = self.ranks();
        !ranks.is_empty() && ranks.iter().all(|rank| rank.is_ready())
    }

    pub fn is_serving(&self) -> bool {
        let is_on_trial = |rank: &Bridge| rank.facts().isolation.check() == SaltCheck::Pending;
        !self.ranks().iter().any(|rank| is_on_trial(rank)) && self.is_ready()
    }

    pub fn standing(&self) -> Standing {
        let model = self.ranks().first().map(|rank| rank.model.name.clone());
        let (stage, problem) = self.problem.lock().clone().unzip();
        let (ranks, is_serving) = (self.ranks(), self.is_serving());
        let tried = || ranks.iter().filter(|_| is_serving).map(|rank| rank.state.lock());
        let is_barred =
            tried().any(|it| matches!(it.facts.isolation.sharing(), Sharing::Refused(_)));
        let is_drained = is_serving && tried().all(|it| it.is_drained);
        let problem = problem.or_else(|| tried().find_map(|it| it.facts.trouble()));
        let state = match model {
            Some(_) if is_barred => Stage::Barred,
            Some(_) if is_drained => Stage::Drained,
            Some(_) if is_serving => Stage::Serving,
            Some(_) => Stage::Joined,
            None => stage.unwrap_or(Stage::Awaited),
        };
        let (url, name) = (self.engine.target.to_string(), self.args.holder.node.name.clone());
        Standing { url, name, state, model, problem }
    }

    /// Returns once it has been dismissed and has drained. It fails only if the engine is its
    /// bridge's only one, since a supervisor then shows the error.
    pub async fn serve(&self, network: Network, mut socket: Option<Socket>) -> anyhow::Result<()> {
        while let Some(found) = self.dismissed.run_until_cancelled(self.await_engine()).await {
            let outcome = self.join(found, &network, socket.take()).await;
            std::mem::take(&mut *self.ranks.lock()).iter().for_each(|rank| rank.uplink.close());
            match outcome {
                Err(error) if self.args.is_listed() => self.note_problem(Stage::Unfit, &error),
                outcome => outcome?,
            }
            self.dismissed.run_until_cancelled(sleep(REJOIN_PAUSE)).await;
        }
        Ok(())
    }

    /// Waits while the engine loads.
    async fn await_engine(&self) -> Found {
        let (engine, given) = (&self.engine, self.args.model.as_deref());
        loop {
            let ask = async {
                let listing = engine.listing(given).await?;
                anyhow::Ok((engine.ranks(listing.kind).await?, listing))
            };
            let ask = async {
                let (ranks, listing) = timeout(CALL_TIMEOUT, ask).await.context("no answer")??;
                let task = engine.main_task(listing.kind, &listing.name).await?;
                let name = given.map_or(listing.name, str::to_owned);
                anyhow::Ok(Found { name, kind: listing.kind, task, numbers: ranks })
            };
            match timeout(SEAT_TIMEOUT, ask).await.context("no answer").flatten() {
                Ok(found) => return found,
                Err(error) if error.is::<NoEngine>() => self.note_problem(Stage::Unfit, &error),
                Err(error) => self.note_problem(Stage::Awaited, &anyhow!("{}", error.root_cause())),
            }
            sleep(ASK_INTERVAL).await;
        }
    }

    fn note_problem(&self, stage: Stage, error: &anyhow::Error) {
        let (url, reason) = (&self.engine.target, format!("{error:#}"));
        let problem = (stage, reason.clone());
        if self.problem.lock().replace(problem.clone()) != Some(problem) {
            match stage {
                Stage::Unfit => tracing::error!("cannot serve {url}: {reason}"),
                _ => tracing::warn!("waiting for {url}: {reason}"),
            }
        }
    }

    /// Serves the engine until it has drained, or must join anew.
    async fn join(
        &self,
        Found { name, kind, task, numbers }: Found,
        network: &Network,
        socket: Option<Socket>,
    ) -> anyhow::Result<()> {
        let model = network.keyed(ModelSpec::engine(&name));
        // Routers take workers with one address for the ranks of one engine.
        let address: Arc<str> = match self.args.is_listed() {
            true => format!("{} for {}", network.advertised(), self.engine.target).into(),
            false => network.advertised(),
        };
        let mut engine = self.engine.afresh();
        engine.task = task;
        let start_rank = |(index, &rank)| {
            let (mut args, mut engine) = (self.args.of_rank(rank)?, engine.clone());
            if numbers.len() > 1 {
                args.holder.node.name += &format!(".{rank}");
                engine.rank = Some(index);
            }
            let member = Member { name: args.holder.name(), address: address.clone() };
            let (routers, role) = (args.holder.routers.clone(), Role::Worker(model.clone()));
            let uplink = Uplink::new(network.clone(), routers, member, role);
            let moves = self.metrics.moves.clone();
            let mover = socket.as_ref().map(|it| {
                let (name, patience) = (args.holder.name(), args.holder.patience());
                Mover::start(it, (rank, &name), network, uplink.stores(), patience, moves)
            });
            let mover = mover.transpose()?;
            if let Some(mover) = &mover {
                uplink.declare_block_secret(mover.transfer.secret_id());
                tokio::spawn(uplink.clone().report_unreached_stores());
            }
            let links = (uplink, network.clone().for_routers());
            Ok(Bridge::new(args, model.clone(), kind, engine, links, mover, self.metrics.clone()))
        };
        let ranks = (0..).zip(&numbers).map(start_rank).collect::<anyhow::Result<Vec<_>>>()?;
        if let Some(past) =
            self.pasts.lock().take().and_then(|it| it.lock().get(&self.digest).copied())
        {
            ranks.iter().for_each(|rank| rank.succeed(past));
        }
        self.ranks.lock().clone_from(&ranks);
        ranks.iter().for_each(|rank| rank.rest(self.is_resting.load(Relaxed)));
        self.problem.lock().take();
        let drain = async {
            self.dismissed.cancelled().await;
            let finished = join_all(ranks.iter().map(|rank| rank.drain()));
            tokio::select! {
                // Routers are told that it leaves, even if it is evicted.
                biased;
                _ = timeout(Duration::from_secs(self.args.drain_s.into()), finished) => {}
                () = self.evicted.cancelled() => {}
            }
        };
        let watch = async |rank: &Arc<Bridge>| {
            rank.uplink.start(Jobs::new(rank.clone()));
            Watch(rank.clone()).run().await
        };
        let outcome = tokio::select! {
            (outcome, ..) = select_all(ranks.iter().map(|rank| Box::pin(watch(rank)))) => outcome,
            () = drain => Ok(()),
        };
        // Jobs have tasks of their own.
        ranks.iter().for_each(|rank| rank.state.lock().jobs.clear());
        outcome
    }
}

impl Bridge {
    fn rest(&self, is_resting: bool) {
        self.state.lock().is_resting = is_resting;
        self.uplink.changed_urgently();
    }

    async fn drain(&self) {
        self.uplink.leave_at(async { self.state.lock().is_stopping = true }).await;
        self.uplink.changed_urgently();
        while !self.state.lock().jobs.is_empty() {
            sleep(Duration::from_millis(20)).await;
        }
        self.uplink.flush().await;
    }

    /// An operator's drain does not count, or it would hold up a rollout and a group's handover.
    fn is_ready(&self) -> bool {
        let state = self.state.lock();
        self.is_serving(&state)
            && !state.is_stopping
            && !state.is_resting
            && !state.queue.is_stalled()
            && self.uplink.is_ready()
    }
}
