//! `quillpath bridge`: joins an unmodified vLLM or SGLang engine to the cluster as a worker.

mod body;
mod engine;
mod metrics;
mod relay;
#[cfg(test)]
mod tests;
mod watch;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quillpath_core::mirror::{Alarm, Entry, Mirror, PROOF_LIFE, Pulse, Queue, Ticket, Turn};
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::{Event, JobId, Load, Member, Order, Relay, Role, Update};
use quillpath_core::{BlockKey, Time};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use self::engine::Engine;
use self::metrics::Metrics;
use self::relay::Job;
use crate::admin::{self, Holding, Tier};
use crate::args::NodeArgs;
use crate::clock::now;
use crate::link::Network;
use crate::shutdown;
use crate::uplink::{Holder, RouterId, RouterLink, Uplink};

/// How long open requests may take to finish once the bridge is asked to stop.
const DRAIN: Duration = Duration::from_secs(25);
/// A router shares the engine for this long after its last request.
const ROUTER_MEMORY: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The engine's OpenAI server, such as http://127.0.0.1:8000
    #[arg(long, value_name = "URL")]
    pub engine: hyper::Uri,

    /// Where the engine publishes its cache events, such as tcp://127.0.0.1:5557
    #[arg(long, value_name = "ENDPOINT", value_parser = endpoint)]
    pub engine_events: String,

    /// Listen at --engine-events, for an engine that connects to it. vLLM does unless its endpoint
    /// has a wildcard
    #[arg(long)]
    pub bind_events: bool,

    /// The engine's replay endpoint, such as tcp://127.0.0.1:5558
    #[arg(long, value_name = "ENDPOINT", value_parser = endpoint)]
    pub engine_replay: String,

    /// File with the engine's API key, if it has one
    #[arg(long, value_name = "FILE")]
    pub engine_key_file: Option<PathBuf>,

    /// The routers' --listen addresses
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    #[arg(value_parser = crate::args::host_and_port)]
    pub routers: Vec<String>,

    /// The model to offer [default: the first that the engine lists]
    #[arg(long)]
    pub model: Option<String>,

    /// Folder with the model's tokenizer.json, used only by /explain
    #[arg(long, value_name = "DIR")]
    pub tokenizer: Option<PathBuf>,

    /// Send an idle engine no requests. A reset of its cache then goes unseen until the next one,
    /// and a hung scheduler costs each request its ten seconds
    #[arg(long)]
    pub let_engine_idle: bool,

    #[command(flatten)]
    pub node: NodeArgs,
}

fn endpoint(text: &str) -> Result<String, &'static str> {
    let parsed = text.parse::<zeromq::Endpoint>();
    parsed.map(|_| text.to_owned()).or(Err("expected tcp://HOST:PORT or ipc://PATH"))
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    serve(args, shutdown::requested()).await
}

async fn serve(args: Args, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
    tokio::pin!(stop);
    let engine = Engine::new(&args.engine, args.engine_key_file.as_deref())?;
    let network = Network::new(&args.node.link)?;
    let events = watch::subscribe(&args.engine_events, args.bind_events).await?;
    let model = tokio::select! {
        model = find_model(&engine, args.model.clone()) => network.keyed(ModelSpec::engine(&model)),
        () = &mut stop => return Ok(()),
    };
    let member = Member { name: args.node.name.as_str().into(), address: network.advertised() };
    let uplink = Uplink::new(network, args.routers.clone(), member, Role::Worker(model.clone()));
    let bridge = Arc::new_cyclic(|this| Bridge {
        this: this.clone(),
        state: Mutex::new(State::new(&model, !args.let_engine_idle)),
        is_up: tokio::sync::watch::Sender::new(false),
        signals: watch::Signals::default(),
        metrics: Metrics::default(),
        model,
        engine,
        uplink,
    });
    bridge.serve_admin(&args).await?;
    bridge.uplink.start(bridge.clone());

    let connect_to = (!args.bind_events).then_some(&*args.engine_events);
    tokio::select! {
        () = bridge.listen(events, connect_to) => {}
        () = bridge.probe(&args.engine_replay) => {}
        () = bridge.check_health() => {}
        () = bridge.keep_time() => {}
        () = bridge.stir(), if !args.let_engine_idle => {}
        () = bridge.drain_after(stop) => {}
    }
    Ok(())
}

async fn find_model(engine: &Engine, given: Option<String>) -> String {
    if let Some(name) = given {
        return name;
    }
    let mut has_warned = false;
    loop {
        let reply = timeout(PROOF_LIFE, engine.card(None)).await;
        match reply.unwrap_or_else(|late| Err(late.into())) {
            Ok(card) => return card.id,
            Err(error) if !has_warned => tracing::warn!("waiting for --engine: {error:#}"),
            Err(_) => {}
        }
        has_warned = true;
        sleep(Duration::from_millis(250)).await;
    }
}

struct Bridge {
    this: std::sync::Weak<Self>,
    model: ModelSpec,
    engine: Engine,
    uplink: Uplink,
    state: Mutex<State>,
    is_up: tokio::sync::watch::Sender<bool>,
    signals: watch::Signals,
    metrics: Metrics,
}

struct State {
    mirror: Mirror,
    queue: Queue,
    alarm: Alarm,
    turns: HashMap<Ticket, mpsc::Sender<Turn>>,
    jobs: HashMap<(RouterId, JobId), Handle>,
    /// When each router last sent a request.
    routers: HashMap<RouterId, Time>,
    pulse: Pulse,
    max_model_len: Option<u32>,
    /// Whether the engine has ever counted a request's hits. If so, no count means none.
    counts_hits: bool,
    /// Until the first probe, the salts that requests should carry are not known.
    has_probed: bool,
    is_stopping: bool,
}

/// Dropping it cancels the job.
struct Handle {
    _wanted: oneshot::Sender<()>,
    tokens: Option<oneshot::Sender<Vec<u32>>>,
}

impl State {
    fn new(model: &ModelSpec, is_stirred: bool) -> Self {
        Self {
            mirror: Mirror::new(model.clone(), fastrand::u64(..)),
            queue: Queue::default(),
            alarm: Alarm::default(),
            turns: HashMap::new(),
            jobs: HashMap::new(),
            routers: HashMap::new(),
            pulse: Pulse::new(now(), is_stirred),
            max_model_len: None,
            counts_hits: false,
            has_probed: false,
            is_stopping: false,
        }
    }

    /// The hits of a request by the engine's account. Older engines leave out a count of zero.
    fn hits(&mut self, reported: Option<u32>) -> Option<u32> {
        self.counts_hits |= reported.is_some();
        reported.or(self.counts_hits.then_some(0))
    }
}

impl Bridge {
    /// Changes the state, then gives the engine whatever it has room for and tells the routers.
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut guard = self.state.lock();
        let result = change(&mut guard);
        let State { queue, mirror, turns, .. } = &mut *guard;
        while let Some((ticket, turn)) = queue.next_turn(now(), |mark| mirror.holds(mark)) {
            // A job has one turn at a time, and leaves the queue before it drops its receiver.
            turns.get(&ticket).and_then(|job| job.try_send(turn).ok());
        }
        drop(guard);
        self.uplink.changed();
        result
    }

    /// Brings whatever depends on the time up to date.
    fn refresh(&self) {
        let mut state = self.state.lock();
        let now = now();
        let is_up = state.has_probed && state.pulse.is_alive(now, state.queue.given());
        let is_vouched = is_up && !state.pulse.declines() && state.pulse.has_published(now);
        let credit_changed = state.mirror.expire(now, is_vouched);
        state.routers.retain(|_, &mut heard| now - heard < ROUTER_MEMORY);
        self.metrics.sample(&state, is_up);
        drop(state);
        let up_changed = self.is_up.send_if_modified(|up| std::mem::replace(up, is_up) != is_up);
        match (up_changed, is_up) {
            (true, true) => tracing::info!(model = self.model.name, "the engine is serving"),
            (true, false) => tracing::warn!("the engine has stopped answering"),
            (false, _) => {}
        }
        if credit_changed || up_changed {
            self.uplink.changed_urgently();
        }
    }

    async fn engine_lost(&self) {
        let _ = self.is_up.subscribe().wait_for(|is_up| !is_up).await;
    }

    fn takes_jobs(&self, state: &State) -> bool {
        *self.is_up.borrow() && !state.pulse.declines() && !state.is_stopping
    }

    fn current_load(&self) -> Load {
        let state = self.state.lock();
        let (draining, routers) = (!self.takes_jobs(&state), state.routers.len() as u16);
        Load { draining, routers, ..state.queue.load(now()) }
    }

    fn start(&self, router: &RouterLink, id: JobId, mut relay: Box<Relay>) {
        let mut entry = Entry {
            tenant: relay.namespace.tenant.tag(),
            prompt_tokens: relay.prompt_tokens,
            cached: relay.expected_cached,
            cached_anywhere: relay.cached_anywhere,
            marks: std::mem::take(&mut relay.marks),
            body_bytes: relay.body.len(),
            terms: relay.terms,
        };
        let bridge = self.this.upgrade().expect("the bridge is in use");
        let mut state = self.state.lock();
        state.routers.insert(router.id(), now());
        entry.correct(|mark| state.mirror.holds(mark));
        let uncached = entry.remaining();
        let admitted = self.takes_jobs(&state).then(|| state.queue.admit(now(), entry));
        let Some(ticket) = admitted.flatten() else {
            drop(state);
            let refusal = Update::Refused(Box::new(self.current_load()));
            self.metrics.ended(&refusal);
            return router.send(id, refusal);
        };
        let ((give_turn, turns), (give_tokens, tokens)) = (mpsc::channel(1), oneshot::channel());
        state.turns.insert(ticket, give_turn);
        let (wanted, cancelled) = oneshot::channel();
        state.jobs.insert((router.id(), id), Handle { _wanted: wanted, tokens: Some(give_tokens) });
        drop(state);
        let arrived = Instant::now();
        let job =
            Job { bridge, router: router.clone(), id, ticket, relay, uncached, arrived, turns };
        tokio::spawn(async move {
            tokio::select! {
                () = job.run(tokens) => {}
                _ = cancelled => {}
            }
        });
    }

    async fn drain_after(&self, stop: impl Future<Output = ()>) {
        stop.await;
        self.state.lock().is_stopping = true;
        self.uplink.changed_urgently();
        let finished = async {
            while !self.state.lock().jobs.is_empty() {
                sleep(Duration::from_millis(20)).await;
            }
            self.uplink.flush().await;
        };
        let _ = timeout(DRAIN, finished).await;
    }

    async fn serve_admin(self: &Arc<Self>, args: &Args) -> anyhow::Result<()> {
        let mut registry = admin::registry();
        self.metrics.register(&mut registry);
        let (bridge, node) = (self.clone(), Arc::<str>::from(args.node.name.as_str()));
        let holds = move |keys: &[BlockKey]| {
            let state = bridge.state.lock();
            let to_block = keys.partition_point(|key| state.mirror.credits(key.hint()));
            let holding = Holding { node: node.clone(), tier: Tier::Fast, from_block: 0, to_block };
            Vec::from_iter((to_block > 0).then_some(holding))
        };
        let routes = admin::explain_route(self.model.clone(), args.tokenizer.clone(), holds);
        let bridge = self.clone();
        let is_ready = move || bridge.takes_jobs(&bridge.state.lock()) && bridge.uplink.is_ready();
        admin::serve(&args.node, registry, is_ready, routes).await
    }
}

impl Holder for Bridge {
    fn take_events(&self) -> Vec<Event> {
        // A report renews routers' leases, and after a pause it may run before any timer.
        self.refresh();
        self.state.lock().mirror.take_events()
    }

    fn snapshot(&self) -> (Vec<Event>, Vec<Event>) {
        let mut state = self.state.lock();
        (state.mirror.take_events(), state.mirror.contents())
    }

    fn load(&self) -> Option<Load> {
        Some(self.current_load())
    }

    fn order(&self, router: &RouterLink, id: JobId, order: Order) {
        match order {
            Order::Relay(relay) => self.start(router, id, relay),
            Order::Tokens(tokens) => {
                let mut state = self.state.lock();
                let job = state.jobs.get_mut(&(router.id(), id)).and_then(|job| job.tokens.take());
                job.and_then(|job| job.send(tokens).ok());
            }
            Order::Cancel => drop(self.state.lock().jobs.remove(&(router.id(), id))),
            Order::Run(_) => router.send(id, Update::Failed),
            Order::Plan(_) => {}
        }
    }

    fn router_lost(&self, router: RouterId) {
        let mut state = self.state.lock();
        state.jobs.retain(|&(sender, _), _| sender != router);
        state.routers.remove(&router);
    }
}
