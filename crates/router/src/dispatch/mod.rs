//! Gets each request's answer from the fleet.

mod alarm;
mod driver;
mod inbox;
mod models;
mod naming;
mod newcomers;
mod reasons;
mod relinking;
mod survey;
mod workers;

use std::sync::Arc;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use quillpath_core::DEADLINE;
use quillpath_core::catalog::Catalog;
use quillpath_core::model::ModelSpec;
use quillpath_core::names::Names;
use quillpath_core::wire::Load;
use quillpath_core::wire::Slot;
use quillpath_core::{BlockKey, Namespace, Tenant, Time};
use quillpath_prompt::Prompt;
use quillpath_routing::admission::{Door, Line};
use quillpath_routing::{AttemptError, Query, Stalls};
use tokio::runtime::Handle;

use self::driver::Driver;
use self::models::Model;
pub use self::naming::DeclaredWindow;
use self::workers::Workers;
use super::admin::{Candidate, Inspect, Reasons};
use super::metrics::Metrics;
use quillpath_api::{Backend, Refusal, RefusalKind, Request};
use quillpath_cells::Cells;
use quillpath_directory::{Directory, Watcher};
use quillpath_node::{clock, cores};

/// How long a request waits for its model's first worker. Those of a new definition were being
/// turned away, and redial twice a second. A distant one needs longer to link to a new router.
const FIRST_WORKER_WAITS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(3)];

pub struct Dispatcher(Arc<Shared>);

struct Shared {
    directory: Arc<Directory>,
    cells: Option<Arc<Cells>>,
    workers: Arc<Workers>,
    stalls: Stalls,
    attempt_errors: Family<[(&'static str, &'static str); 1], Counter>,
    prompts_resent: Counter,
    direct_writes: Counter,
}

impl Shared {
    fn query<T>(
        &self,
        namespace: &Namespace,
        keys: &[BlockKey],
        tokens: usize,
        ask: impl FnOnce(&Query<'_>) -> T,
    ) -> T {
        let (lookup, leases) = (&self.directory.lookup(keys), self.directory.leases());
        ask(&Query { now: clock::now(), tenant: &namespace.tenant, keys, tokens, lookup, leases })
    }

    /// The model of a request that came before any of its workers, once one takes requests.
    async fn await_model(&self, request: &Request) -> Option<Arc<Model>> {
        while self.directory.ledger().get().serves(&request.model) {
            let names = self.workers.naming.names();
            let served = names.get(&request.model.name)?;
            let patience = FIRST_WORKER_WAITS[usize::from(served.awaits_workers())];
            if served.has_workers() || clock::now() >= request.arrived + patience {
                break;
            }
            tokio::time::sleep(Duration::from_millis(fastrand::u64(20..100))).await;
        }
        self.workers.models.served(&request.model)
    }

    fn held(&self) -> usize {
        self.workers.models.all().iter().map(|it| it.pool.door.held()).sum()
    }

    fn count(&self, error: AttemptError) {
        self.attempt_errors.get_or_create(&[("cause", error.name())]).inc();
    }
}

impl Dispatcher {
    pub fn new(
        directory: Arc<Directory>,
        cells: Option<Arc<Cells>>,
        windows: Vec<DeclaredWindow>,
        metrics: Arc<Metrics>,
        registry: &mut Registry,
    ) -> Self {
        let (attempt_errors, prompts_resent, direct_writes) = Default::default();
        let workers = Arc::new(Workers::new(directory.ledger(), windows, metrics));
        let shared = Shared {
            directory,
            cells,
            workers,
            stalls: Stalls::new(clock::now()),
            attempt_errors,
            prompts_resent,
            direct_writes,
        };
        // A series that first appears at 1 shows no increase.
        AttemptError::ALL
            .iter()
            .for_each(|it| _ = shared.attempt_errors.get_or_create(&[("cause", it.name())]));
        let help = "Attempts on a worker that ended without finishing the answer";
        registry.register("setbacks", help, shared.attempt_errors.clone());
        let help = "Whole prompts sent to workers that lacked a part that was left out";
        registry.register("prompts_resent", help, shared.prompts_resent.clone());
        let help = "Batches of tokens that went from a worker's link straight to a client";
        registry.register("direct_writes", help, shared.direct_writes.clone());
        let shared = Arc::new(shared);
        let held = Gauge::default();
        registry.register("requests_held", "Requests that are waiting at the door", held.clone());
        // In a queue with requests, so that it is late when they are.
        cores::next().unwrap_or_else(Handle::current).spawn(keep_watch(shared.clone(), held));
        tokio::spawn(exchange_traffic(shared.clone()));
        let watched = shared.clone();
        tokio::spawn(
            async move { watched.workers.naming.keep_watch(watched.directory.leases()).await },
        );
        Self(shared)
    }

    pub fn workers(&self) -> Arc<dyn Watcher> {
        self.0.workers.clone()
    }
}

async fn keep_watch(shared: Arc<Shared>, held: Gauge) {
    loop {
        tokio::time::sleep(Stalls::TICK).await;
        shared.stalls.tick(clock::now());
        shared.workers.give_up_absent(clock::now());
        shared.workers.run_errands(shared.directory.leases());
        for model in shared.workers.models.all() {
            model.newcomers.review(clock::now(), &model.pool);
            if !model.spec.is_engine() {
                model.pool.prefer(shared.directory.own_workers());
            }
        }
        held.set(shared.held() as i64);
    }
}

async fn exchange_traffic(shared: Arc<Shared>) {
    loop {
        tokio::time::sleep(Door::TELLING).await;
        let models = shared.workers.models.all();
        let served = models.iter().filter(|it| shared.directory.ledger().get().serves(&it.spec));
        let own = served.map(|it| (it.spec.name.clone(), it.pool.door.traffic(clock::now())));
        let heard = shared.directory.exchange_traffic(own.collect());
        for model in &models {
            let reports = heard.iter().flat_map(|it| it.iter().find(|it| it.0 == model.spec.name));
            model.pool.door.hear(reports.map(|(_, traffic)| traffic));
        }
    }
}

impl Backend for Dispatcher {
    type Answer = Driver;

    fn names(&self) -> Arc<Names> {
        self.0.workers.naming.names()
    }

    fn is_ready(&self) -> bool {
        self.0.directory.is_ready()
    }

    fn catalog(&self, model: &ModelSpec) -> Option<Arc<Catalog>> {
        model.is_engine().then(|| self.0.workers.models.served(model)?.pool.catalog())?
    }

    fn is_behind(&self) -> bool {
        self.0.directory.is_behind()
    }

    fn has_odd_tokenizer(&self, model: &ModelSpec) -> bool {
        self.0.directory.has_odd_tokenizer(&model.name)
    }

    fn turns_away(&self, tenant: &Tenant) -> bool {
        let (models, now) = (self.0.workers.models.all(), clock::now());
        let mut pools = models.iter().map(|it| &it.pool).filter(|it| !it.is_empty()).peekable();
        pools.peek().is_some()
            && pools.all(|pool| pool.turns_away(now, tenant.tag(), self.0.directory.leases()))
    }

    async fn uncached_tokens(
        &self,
        model: &ModelSpec,
        namespace: &Namespace,
        prompt: &Prompt,
        arrived: Time,
    ) -> u32 {
        let Some(model) = self.0.workers.models.served(model) else { return 0 };
        let kinds = || model.pool.namers(&namespace.tenant);
        self.0.directory.locate(prompt.keys(), kinds, arrived).await;
        let ask = |query: &Query<'_>| model.pool.uncached_tokens(query);
        self.0.query(namespace, prompt.reusable_keys(), prompt.token_count(), ask)
    }

    async fn start(&self, request: Request) -> Result<Driver, Refusal> {
        let model = match self.0.workers.models.served(&request.model) {
            Some(model) => model,
            None => self.0.await_model(&request).await.ok_or(RefusalKind::NoWorker)?,
        };
        let copying = self.0.cells.as_ref().and_then(|cells| {
            let (key, prompt) = (request.pass.visit.as_ref()?.home_key, request.prompt.keys());
            Some((cells, cells.copying(key, &request.model.name, prompt)?))
        });
        let driver = Driver::start(self.0.clone(), model, request).await?;
        if let Some((cells, copying)) = copying {
            cells.copy(copying);
        }
        Ok(driver)
    }
}

impl Inspect for Dispatcher {
    fn is_ready(&self) -> bool {
        Backend::is_ready(self)
    }

    fn names(&self) -> Arc<Names> {
        Backend::names(self)
    }

    fn catalog(&self, model: &ModelSpec) -> Option<Arc<Catalog>> {
        Backend::catalog(self, model)
    }

    fn held(&self) -> usize {
        self.0.held()
    }

    fn loads(&self) -> Vec<(Slot, Load)> {
        let mut loads = Vec::new();
        for model in self.0.workers.models.all() {
            loads.extend(model.pool.loads());
        }
        loads
    }

    fn explain(
        &self,
        model: &ModelSpec,
        namespace: &Namespace,
        keys: &[BlockKey],
        tokens: usize,
    ) -> Reasons {
        let Some(model) = self.0.workers.models.served(model) else { return Reasons::default() };
        let (in_flight, candidates) =
            self.0.query(namespace, keys, tokens, |query| model.pool.explain(query));
        // An overload sheds what has to wait.
        let is_shed = model.pool.is_shedding(clock::now(), namespace.tenant.tag());
        let patience = if is_shed { Line::PATIENCE } else { DEADLINE };
        let candidates = candidates.into_iter().map(|candidate| Candidate {
            slot: candidate.slot,
            tokens: candidate.tokens,
            wait: Duration::try_from_secs_f32(candidate.estimate.first_token()).unwrap_or_default(),
            score: candidate.score,
            admits: candidate.estimate.is_within(patience.as_secs_f32()),
        });
        Reasons { in_flight, candidates: candidates.collect() }
    }
}
