//! The product's own worker, with its paces and checks, behind vLLM's interface.

use std::collections::HashMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::routing::{get, post};
use bytes::Bytes;
use parking_lot::Mutex;
use quillpath_core::model::{ModelSpec, OutputToken};
use quillpath_core::wire::{self, JobId, Member, Order, Outline, Rank, Terms, Update};
use quillpath_core::{BLOCK_TOKENS, BlockKey, Span};
use quillpath_node::admin::{self, Failure, Holding};
use quillpath_node::args::{ModelArgs, positive};
use quillpath_node::link::{LinkArgs, Network};
use quillpath_stand_in::{Caller, Config, News, StandIn, Tactics, Worker};
use quillpath_worker::{Host, Reply};
use serde_json::Value;
use tokio::sync::{Notify, mpsc};

use crate::events::{Prompt, Publisher, Translator};
use crate::openai::{self, Backend, Sockets, Tokens, number};
use crate::salting::Salting;

/// Events gather for this long, about one step of an engine's scheduler.
const STEP: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    sockets: Sockets,

    #[command(flatten)]
    salting: Salting,

    /// The --listen addresses of Quillpath stores
    #[arg(long, value_delimiter = ',')]
    stores: Vec<String>,

    /// Work in Quillpath's order and write to the store early, rather than first come first served
    /// and on eviction
    #[arg(long)]
    improved: bool,

    #[arg(long, default_value_t = 200_000)]
    blocks_per_worker: usize,

    #[arg(long, value_parser = positive)]
    decode_tokens_per_s: Option<f32>,

    /// File with the secret that seals blocks
    #[arg(long, value_name = "FILE")]
    block_secret_file: PathBuf,

    #[command(flatten)]
    model: ModelArgs,

    #[command(flatten)]
    link: LinkArgs,
}

pub struct Engine {
    model: ModelSpec,
    salting: Salting,
    capacity: usize,
    host: Arc<Host>,
    publisher: Publisher,
    news: Arc<Notify>,
    /// Like vLLM, an idle engine tells of a reset only with its next request.
    withholds: AtomicBool,
    ids: AtomicU64,
    /// The jobs that have had their first token.
    decoding: AtomicU64,
    listeners: Arc<Mutex<HashMap<JobId, mpsc::UnboundedSender<Update>>>>,
    /// The prompts whose blocks may be among the events not yet published.
    prompts: Mutex<HashMap<JobId, Prompt>>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let tactics = if args.improved { Tactics::QUILLPATH } else { Tactics::STOCK };
    let config = Config {
        blocks: args.blocks_per_worker,
        speed: 1.0,
        decode_tokens_per_s: args.decode_tokens_per_s,
        tactics,
    };
    let secret = std::fs::read(&args.block_secret_file)?;
    let mut worker = Worker::new(StandIn::new(args.model.spec(), &secret), config);
    let member = |at: &String| Member { name: at.as_str().into(), address: at.as_str().into() };
    worker.set_stores(args.stores.iter().map(member).collect());
    let news = Arc::new(Notify::new());
    let tell = news.clone();
    let host = Host::start(worker, &Network::new(&args.link)?, move |news| {
        if news != News::None {
            tell.notify_one();
        }
    })?;
    let held = host.clone();
    let engine = Arc::new(Engine {
        model: args.model.spec(),
        salting: args.salting,
        capacity: args.blocks_per_worker,
        host,
        publisher: args.sockets.publisher()?,
        news,
        withholds: AtomicBool::new(false),
        ids: AtomicU64::new(0),
        decoding: AtomicU64::new(0),
        listeners: Arc::default(),
        prompts: Mutex::default(),
    });
    tokio::spawn(engine.clone().publish());

    let explain = admin::explain_route(
        args.model.spec(),
        Default::default(),
        args.model.tokenizer.clone(),
        |_| Vec::new(),
        move |keys| Holding::fast(&"engine".into(), held.inspect(|worker, _| worker.held(keys))),
    );
    let routes = Router::new()
        .route("/metrics", get(metrics))
        .route("/reset_prefix_cache", post(reset))
        .route("/test/speed", post(set_speed))
        .route("/test/drop-events", post(drop_events))
        .with_state(engine.clone());
    let routes = routes.merge(explain).merge(openai::routes(engine, &args.model)?);
    crate::serve(args.sockets.http, routes).await
}

/// A request in the worker. Dropping it cancels the request.
pub struct Job {
    engine: Arc<Engine>,
    id: JobId,
    is_decoding: bool,
    updates: mpsc::UnboundedReceiver<Update>,
}

impl Drop for Job {
    fn drop(&mut self) {
        self.engine.order(self.id, Order::Cancel);
        self.engine.decoding.fetch_sub(self.is_decoding.into(), Relaxed);
        self.engine.listeners.lock().remove(&self.id);
    }
}

impl Backend for Engine {
    type Job = Job;

    fn start(self: &Arc<Self>, salt: &str, tokens: Vec<u32>, output: Range<u32>, _: Value) -> Job {
        let id = JobId(self.ids.fetch_add(1, Relaxed));
        if self.withholds.swap(false, Relaxed) {
            self.news.notify_one();
        }
        let namespace = self.salting.namespace(salt);
        let keys: Vec<BlockKey> = namespace.root(&self.model).chain(&tokens).collect();
        let (listener, updates) = mpsc::unbounded_channel();
        self.listeners.lock().insert(id, listener);
        let forever = Duration::from_secs(3600);
        let terms = Terms { rank: Rank(id.0), max_wait: forever, ..Terms::default() };
        // Naming the held blocks by key saves the worker from hashing them a second time.
        let held = self.host.inspect(|worker, _| worker.held(&keys));
        let span = Span { chunk: 0, keys: keys[..held].to_vec() };
        let prompt = Outline { span, tokens: tokens[held * BLOCK_TOKENS..].to_vec() };
        self.prompts.lock().insert(id, Prompt { keys, tokens, salt: salt.to_owned() });
        let job = wire::Job {
            namespace,
            prompt,
            output,
            batch: Duration::ZERO,
            plan: Default::default(),
            terms,
        };
        self.order(id, Order::Run(Box::new(job)));
        Job { engine: self.clone(), id, is_decoding: false, updates }
    }
}

impl Engine {
    fn order(&self, id: JobId, order: Order) {
        let listeners = self.listeners.clone();
        let reply = move || -> Reply {
            Box::new(move |id, update| _ = listeners.lock().get(&id).map(|to| to.send(update)))
        };
        self.host.order(Caller(0), reply, id, order);
    }

    async fn publish(self: Arc<Self>) {
        let mut translator = Translator::default();
        loop {
            self.news.notified().await;
            if self.withholds.load(Relaxed) {
                continue;
            }
            let batch = {
                let events = self.host.inspect(|worker, _| worker.take_events());
                let (mut prompts, listeners) = (self.prompts.lock(), self.listeners.lock());
                let batch = translator.translate(events, &prompts);
                prompts.retain(|id, _| listeners.contains_key(id));
                batch
            };
            if let Some(batch) = batch {
                self.publisher.publish(batch);
            }
            tokio::time::sleep(STEP).await;
        }
    }
}

impl Tokens for Job {
    async fn next(&mut self, cached: &mut u32) -> Option<Vec<OutputToken>> {
        loop {
            match self.updates.recv().await? {
                Update::Began { sources, tokens, .. } => {
                    (*cached, self.is_decoding) = (sources.cached(), true);
                    self.engine.decoding.fetch_add(1, Relaxed);
                    return Some(tokens);
                }
                Update::Tokens(tokens) => return Some(tokens),
                // The worker asks if a block that it held at the start has gone.
                Update::NeedTokens | Update::NeedTokensFrom(_) => {
                    let tokens = self.engine.prompts.lock()[&self.id].tokens.clone();
                    self.engine.order(self.id, Order::Tokens(tokens));
                }
                Update::Refused(_) | Update::Failed => return None,
                _ => {}
            }
        }
    }
}

async fn reset(State(engine): State<Arc<Engine>>) {
    engine.withholds.store(engine.listeners.lock().is_empty(), Relaxed);
    engine.host.change(|worker, _| worker.reset());
}

async fn set_speed(State(engine): State<Arc<Engine>>, body: Bytes) -> Result<(), Failure> {
    let speed = number(&body, "speed")? as f32;
    engine.host.change(|worker, _| worker.set_speed(speed));
    Ok(())
}

async fn drop_events(State(engine): State<Arc<Engine>>, body: Bytes) -> Result<(), Failure> {
    engine.publisher.to_drop.store(number(&body, "batches")? as u64, Relaxed);
    Ok(())
}

/// The gauges that other routers read from vLLM, and the worker's own counts.
async fn metrics(State(engine): State<Arc<Engine>>) -> String {
    let (blocks, jobs, counts) = engine.host.inspect(|w, _| (w.blocks(), w.jobs(), w.counts()));
    let running = jobs.min(1 + engine.decoding.load(Relaxed) as usize);
    let labels = format!("{{engine=\"0\",model_name=\"{}\"}}", engine.model.name);
    // vLLM counts only the blocks of running requests as used.
    let longest = engine.prompts.lock().values().map(|prompt| prompt.keys.len()).max();
    let usage = (running.min(1) * longest.unwrap_or(0)) as f64 / engine.capacity as f64;
    let gauge = |name, value| format!("# TYPE vllm:{name} gauge\nvllm:{name}{labels} {value}\n");
    let tokens = |source, n| format!("quillpath_worker_tokens_total{{source=\"{source}\"}} {n}\n");
    [
        gauge("num_requests_running", running as f64),
        gauge("num_requests_waiting", (jobs - running) as f64),
        gauge("kv_cache_usage_perc", usage),
        // Its store's blocks are named by their salt, so bridges need not know of them.
        format!("vllm:external_prefix_cache_queries_total{labels} 0\n"),
        format!("quillpath_worker_blocks {blocks}\n"),
        tokens("fast", counts.tokens_fast),
        tokens("store", counts.tokens_store),
        tokens("computed", counts.tokens_computed),
    ]
    .concat()
}
