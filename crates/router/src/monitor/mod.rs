//! The whole cluster as an operator sees it: every router's traffic, every node, and a verdict.
//!
//! Nothing here is used to route, and none of it runs on a request's path.

mod advice;
mod bygones;
mod cache_loss;
mod health;
mod models;
mod peers;
#[cfg(test)]
mod pins;
mod roster;
#[cfg(test)]
mod tests;
mod versions;

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use foldhash::HashMap;
use parking_lot::Mutex;
use quillpath_cells::{CellStatus, Cells};
use quillpath_core::names::Standing;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{CellLoad, Load, Role};
use quillpath_core::{TenantTag, Time};
use serde::{Deserialize, Serialize};
use tokio::time::{MissedTickBehavior, interval};

pub use self::cache_loss::CacheLoss;
pub use self::health::{DEGRADED_SHARE, Health, Level};
use self::models::CLEARING_S;
pub use self::models::{Break, ModelStatus};
pub use self::peers::RouterStatus;
use self::peers::{Peers, Summary};
use self::roster::Roster;
pub use self::roster::{NodeStatus, State, WorkerLoad};
pub use self::versions::VersionStatus;
use super::admin::Inspect;
use super::metrics::{
    Capacity, HISTORY_SAMPLES, Interval, Metrics, SAMPLE_INTERVAL, TenantTraffic, Versions, notable,
};
use quillpath_api::Api;
use quillpath_directory::Directory;
use quillpath_node::admin::Scrape;
use quillpath_node::clock;
use quillpath_node::ledger::unix_time;
use quillpath_node::link::Network;

/// The tenants that are shown, and those that each router tells the others of.
pub const LISTED_TENANTS: usize = 12;
const SHARED_TENANTS: usize = 48;

/// A time on both clocks: the one that measures, and the one that people read.
#[derive(Clone, Copy)]
struct Moment {
    time: Time,
    unix: u64,
}

impl Moment {
    fn now() -> Self {
        Self { time: clock::now(), unix: unix_time().as_secs() }
    }
}

/// The requests of all the routers that answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cluster {
    pub in_flight: u64,
    /// Those of them that wait at routers' doors.
    #[serde(default)]
    pub held: usize,
    /// The last ten seconds.
    pub recent: Interval,
    /// Each second of the last two minutes, oldest first.
    pub history: VecDeque<Interval>,
    pub cache_loss: Option<CacheLoss>,
    pub routers: Vec<RouterStatus>,
    pub models: Vec<ModelStatus>,
    /// Heaviest first.
    pub tenants: Vec<TenantTraffic>,
    /// Another cell takes the requests that this one cannot.
    #[serde(skip)]
    pub can_forward: bool,
    /// The models for which it can do so.
    #[serde(skip)]
    pub models_abroad: Vec<Arc<str>>,
}

pub struct View {
    /// In Unix seconds.
    pub time: u64,
    pub health: Health,
    pub cluster: Cluster,
    /// Those that are gone too.
    pub nodes: Vec<NodeStatus>,
    pub misconfigured: BTreeMap<Arc<str>, String>,
}

pub struct Monitor {
    run: u32,
    name: String,
    network: Network,
    directory: Arc<Directory>,
    metrics: Arc<Metrics>,
    dispatcher: Arc<dyn Inspect>,
    api: Arc<Api>,
    cells: Option<Arc<Cells>>,
    is_leaving: AtomicBool,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    roster: Roster,
    peers: Peers,
    history: VecDeque<Interval>,
}

impl Monitor {
    pub fn new(
        name: &str,
        network: Network,
        directory: Arc<Directory>,
        metrics: Arc<Metrics>,
        dispatcher: Arc<dyn Inspect>,
        api: Arc<Api>,
        cells: Option<Arc<Cells>>,
    ) -> Arc<Self> {
        let (name, (is_leaving, known)) = (name.to_owned(), Default::default());
        let run = fastrand::u32(..);
        Arc::new(Self {
            run,
            name,
            network,
            directory,
            metrics,
            dispatcher,
            api,
            cells,
            is_leaving,
            known,
        })
    }

    /// The address at which other nodes reach this router.
    pub fn address(&self) -> Arc<str> {
        self.network.advertised()
    }

    /// From now on the router takes no new connections.
    pub fn note_leaving(&self) {
        self.is_leaving.store(true, Ordering::Relaxed);
    }

    pub fn is_ready(&self) -> bool {
        self.dispatcher.is_ready()
            && !self.is_leaving.load(Ordering::Relaxed)
            && self.api.obstacle().is_none()
    }

    /// Samples and shares until `serving` ends, and then tells the other routers that it was meant to.
    pub async fn run_while(self: Arc<Self>, admin: SocketAddr, serving: impl Future<Output = ()>) {
        let page = Arc::<str>::from(match self.address().rsplit_once(':') {
            Some((host, _)) if admin.ip().is_unspecified() => {
                format!("http://{host}:{}/", admin.port())
            }
            _ => format!("http://{admin}/"),
        });
        let mut ticks = interval(SAMPLE_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let share = async |has_left| {
            let (monitor, page) = (self.clone(), page.clone());
            let sample = move || {
                let summary = monitor.sample();
                if let Some(cells) = &monitor.cells {
                    cells.note_load(monitor.view().load(summary.workers > 0, page));
                }
                summary
            };
            if let Ok(summary) = tokio::task::spawn_blocking(sample).await {
                let json = serde_json::to_vec(&Summary { has_left, ..summary });
                self.directory.share_summary(json.expect("a summary has only plain data").into());
            }
        };
        let sharing = async {
            loop {
                ticks.tick().await;
                share(false).await;
            }
        };
        tokio::select! {
            () = serving => {}
            () = sharing => {}
        }
        self.note_leaving();
        share(true).await;
        self.directory.say_farewell().await;
    }

    /// Brings the roster up to date, and gives the capacity of each model.
    fn survey(
        &self,
        roster: &mut Roster,
        now: Moment,
        loads: &HashMap<Slot, Load>,
    ) -> HashMap<String, Capacity> {
        // In this order, a node that leaves between the two is not listed as linked afterwards.
        let (departures, linked) = (self.directory.take_departures(), self.directory.nodes());
        let (mut fleets, ledger) =
            (HashMap::<_, Capacity>::default(), self.directory.ledger().get());
        let names = self.dispatcher.names();
        fleets.extend(
            names.models(Standing::Away).map(|it| (it.name.to_string(), Capacity::default())),
        );
        for node in linked.iter().filter(|node| node.responsive) {
            if let (Role::Worker(model), Some(load)) = (&node.role, loads.get(&node.slot))
                && let Some(fleet) = fleets.get_mut(&model.name)
                && !(load.draining || load.down)
                && ledger.serves(model)
            {
                fleet.add(load);
            }
        }
        roster.update(now, departures, linked, loads);
        fleets
    }

    fn sample(&self) -> Summary {
        let (Known { roster, peers, history }, now) = (&mut *self.known.lock(), Moment::now());
        for json in self.directory.take_summaries() {
            match serde_json::from_slice::<Summary>(&json) {
                // A router may be listed under a second address.
                Ok(summary) if summary.address == self.network.advertised() => {}
                Ok(mut summary) => {
                    roster.hear(now, std::mem::take(&mut summary.lost_nodes));
                    self.metrics.hear(now.time, &summary.sample.sightings);
                    peers.hear(now, summary);
                }
                Err(error) => tracing::debug!("another router's summary is malformed: {error}"),
            }
        }
        let fleets = self.survey(roster, now, &self.dispatcher.loads().into_iter().collect());
        let serving = peers.answering(now.time).filter(|it| it.is_ready && it.run != self.run);
        let lateness = quillpath_node::weight::compare(serving.map(|it| it.lateness).collect());
        let summary = Summary {
            name: self.name.clone(),
            address: self.network.advertised(),
            version: quillpath_node::release::current().to_string(),
            is_ready: self.is_ready(),
            is_leaving: self.is_leaving.load(Ordering::Relaxed),
            has_left: false,
            workers: fleets.values().map(|fleet| fleet.workers).sum(),
            sample: self.metrics.sample(now.time, &fleets, &roster.losses()),
            tenants: notable(self.metrics.tenants(), SHARED_TENANTS),
            held: self.dispatcher.held(),
            lateness,
            has_odd_tokenizer: (fleets.iter())
                .any(|(model, it)| it.workers > 0 && self.directory.has_odd_tokenizer(model)),
            has_expired_certificate: self.network.has_expired_certificate()
                || self.api.has_expired_certificate(),
            tenants_file: self.api.tenants().trouble(),
            lost_nodes: roster.tell(),
            lost_routers: peers.tell(now),
            run: self.run,
            bygones: peers.bygones(now.time, self.run),
        };
        peers.hear(now, summary.clone());

        // Until then it has not heard the others, and would show the cluster as idle.
        if summary.is_ready || !history.is_empty() {
            history.push_back(peers.last_second().interval());
        }
        if history.len() > HISTORY_SAMPLES {
            history.pop_front();
        }
        summary
    }

    /// Nodes are as they are now, and traffic as of the last samples. It may take milliseconds.
    pub fn view(&self) -> View {
        let (Known { roster, peers, history }, now) = (&mut *self.known.lock(), Moment::now());
        let loads = self.dispatcher.loads().into_iter().collect();
        let fleets: BTreeMap<_, _> = self.survey(roster, now, &loads).into_iter().collect();
        let (recent, mut tenants) = (peers.recent(), HashMap::<_, TenantTraffic>::default());
        let mut versions = Versions::default();
        for Summary { sample, tenants: theirs, .. } in peers.answering(now.time) {
            versions.add(&sample.versions);
            for tenant in theirs {
                let sum = tenants.entry(&tenant.name).and_modify(|sum| sum.join(tenant));
                sum.or_insert_with(|| tenant.clone());
            }
        }
        let mut tenants: Vec<_> = tenants.into_values().collect();
        add_queued_work(&mut tenants, loads.values());
        let (mut nodes, mut misconfigured) = (roster.nodes(), self.directory.problems());
        nodes.retain(|node| !(node.state.is_gone() && misconfigured.contains_key(&node.name)));
        let served = self.dispatcher.names();
        misconfigured.extend(served.turned_away.clone());
        let model = |(name, capacity): (String, Capacity)| {
            let counts = recent.models.get(&name).cloned().unwrap_or_default();
            let is_lost = served.get(&name).is_some_and(|it| it.standing == Standing::Lost);
            let versions = served.get(&name).map(|it| VersionStatus::all_of(it, &versions, &nodes));
            ModelStatus {
                is_lost,
                versions: versions.unwrap_or_default(),
                ..ModelStatus::new(&name, (&counts, recent.seconds), capacity, &nodes)
            }
        };
        let interval = recent.interval();
        let mut routers = peers.statuses(now);
        // Its own summary may be a second old, or as old as a pause was long.
        for own in routers.iter_mut().filter(|it| it.address == self.address()) {
            own.state = match self.is_leaving.load(Ordering::Relaxed) {
                true => State::Draining,
                false if self.is_ready() => State::Live,
                false => State::Resyncing,
            };
            own.workers = fleets.values().map(|fleet| fleet.workers).sum();
            own.tenants_file = self.api.tenants().trouble();
        }
        let cells = self.cells.as_ref().map(|it| it.status()).unwrap_or_default();
        let cluster = Cluster {
            can_forward: cells.iter().any(CellStatus::serves_others),
            models_abroad: self.cells.as_ref().map(|it| it.open_models()).unwrap_or_default(),
            in_flight: peers.answering(now.time).map(|router| router.sample.in_flight).sum(),
            held: peers.answering(now.time).map(|router| router.held).sum(),
            cache_loss: CacheLoss::of(&interval.computed_tokens)
                .filter(|loss| !loss.is_due_to_one_of(&tenants)),
            recent: interval,
            history: history.clone(),
            routers,
            models: fleets.into_iter().map(model).collect(),
            tenants: notable(tenants, LISTED_TENANTS),
        };
        let names: Vec<_> = misconfigured.keys().map(|name| &**name).collect();
        let mut health = Health::judge(now.unix, &cluster, &nodes, &names);
        health.note_stores(
            &nodes,
            &self.directory.unreached_stores(),
            "out of some workers' reach",
        );
        health.note_stores(&nodes, &self.directory.stores_holding_up_purges(), "holding up purges");
        health.note_stores(&nodes, &self.directory.stores_lacking_disks(), "without blocks-v3");
        let is_barred = loads.values().any(|it| it.offer.as_ref().is_some_and(|it| it.is_barred()));
        let barred = is_barred
            .then(|| "An engine serves nobody, since it cannot keep tenants apart.".into());
        let unused = (served.models(Standing::Present)).filter_map(|it| {
            self.api.tokenizers.objection(
                &it.model,
                self.dispatcher.catalog(&it.model).as_deref(),
                &served,
            )
        });
        let abroad = cells.iter().filter_map(CellStatus::trouble).chain(self.directory.rivalries());
        for trouble in abroad.chain(barred).chain(unused) {
            health.level = health.level.max(Level::Degraded);
            health.problems.push(trouble);
        }
        if let Some(reason) = self.directory.why_behind() {
            health.level = Level::Outage;
            health.problems.insert(0, format!("{reason}."));
        }
        View { time: now.unix, health, cluster, nodes, misconfigured }
    }
}

/// Workers serve a flood last, so it may get little done while it fills every queue.
fn add_queued_work<'a>(
    tenants: &mut [TenantTraffic],
    loads: impl ExactSizeIterator<Item = &'a Load>,
) {
    let (fleet_seconds, mut queued) = (loads.len().max(1) as f32 * CLEARING_S, HashMap::default());
    for (tenant, seconds) in loads.flat_map(|load| load.compute.by_tenant()) {
        *queued.entry(tenant).or_insert(0.0) += seconds;
    }
    for tenant in tenants {
        tenant.queued_seconds = queued.get(&TenantTag::of(&tenant.name)).copied().unwrap_or(0.0);
        tenant.share.compute += tenant.queued_seconds / fleet_seconds;
    }
}

impl View {
    /// What other cells are told. They see for themselves whether it `has_workers`.
    fn load(&self, has_workers: bool, page: Arc<str>) -> CellLoad {
        let Cluster { recent, models, .. } = &self.cluster;
        let requests =
            recent.requests.answered + recent.requests.failed + recent.requests.refused();
        CellLoad {
            has_outage: has_workers && self.health.level == Level::Outage,
            requests_per_s: requests as f32 / recent.seconds.max(1.0),
            refused_share: recent.refused_within_limits() as f32 / requests.max(1) as f32,
            saturation: models.iter().map(|it| it.saturation).fold(0.0, f32::max),
            forwarded_per_s: 0.0,
            page,
        }
    }

    /// A series for each worker from each router would number tens of thousands, so there are none.
    pub fn export(&self, scrape: &mut Scrape) -> fmt::Result {
        let help =
            "0 if the cluster is healthy, 1 if degraded and 2 in an outage; /status says why";
        scrape.gauge("health", help, f64::from(self.health.level as u8))?;
        let models = || self.cluster.models.iter().map(|model| (model.name.as_str(), model));
        scrape.gauges(
            "saturation",
            "The whole cluster's demand over capacity, for the resource that is fullest",
            models().map(|(name, model)| ([("model", name)], f64::from(model.saturation))),
        )?;
        scrape.gauges(
            "resource_saturation",
            "The whole cluster's demand over capacity",
            models().flat_map(|(name, model)| {
                let series = model.demand.labelled().into_iter();
                series.map(move |(of, n)| ([("model", name), ("resource", of)], f64::from(n)))
            }),
        )?;
        scrape.gauges(
            "workers",
            "Workers that take requests",
            models().map(|(name, model)| ([("model", name)], model.workers as f64)),
        )?;
        let mut counts = BTreeMap::new();
        let routers = self.cluster.routers.iter().map(|router| ("router", router.state));
        for key in routers.chain(self.nodes.iter().map(|node| (&*node.role, node.state))) {
            *counts.entry(key).or_insert(0.0) += 1.0;
        }
        scrape.gauges(
            "nodes",
            "Nodes in each state. Those that are lost or have left count for a day",
            counts
                .into_iter()
                .map(|((role, state), n)| ([("role", role), ("state", state.name())], n)),
        )?;
        scrape.gauge(
            "misconfigured_workers",
            "Workers whose model or block secret is not the cluster's; /status names them",
            self.misconfigured.len() as f64,
        )?;
        let queues =
            || self.nodes.iter().filter_map(|it| it.load).map(|it| f64::from(it.queued_seconds));
        scrape.gauge(
            "fleet_queued_seconds",
            "Compute time that waits at all workers together",
            queues().fold(0.0, |sum, seconds| sum + seconds),
        )?;
        scrape.gauge(
            "fleet_longest_queue_seconds",
            "Compute time that waits at the busiest worker",
            queues().fold(0.0, f64::max),
        )
    }
}
