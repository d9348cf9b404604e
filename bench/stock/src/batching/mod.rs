//! An engine with continuous batching and limited KV memory, behind vLLM's interface. Its answers
//! are the stand-in model's, and its steps take the time that a GPU's would.

mod connector;
mod pool;
mod scheduler;

use std::fmt::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::routing::{get, post};
use bytes::Bytes;
use http_body_util::Full;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use parking_lot::Mutex;
use quillpath_core::model::{ModelSpec, OutputToken};
use quillpath_node::admin::Failure;
use quillpath_node::args::ModelArgs;
use serde_json::Value;
use tokio::sync::mpsc;

use self::scheduler::{GAPS_S, Limits, Output, Request, Scheduler, Step};
use crate::events::Publisher;
use crate::openai::{self, Backend, Sockets, Tokens};
use crate::salting::Salting;

/// A thread that wakes late may catch up by this much, so that a busy host does not slow the model.
const CATCH_UP: Duration = Duration::from_millis(20);
/// How often an engine with nothing to compute looks for blocks that have come, as vLLM does.
const POLL: Duration = Duration::from_millis(1);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    sockets: Sockets,

    #[command(flatten)]
    salting: Salting,

    #[command(flatten)]
    limits: Limits,

    #[command(flatten)]
    model: ModelArgs,

    #[command(flatten)]
    connector: connector::Args,

    /// The /test/speed of the bridge that moves this engine's blocks, which follows its own
    #[arg(long, value_name = "URL")]
    bridge_speed: Option<hyper::Uri>,
}

struct Engine {
    model: ModelSpec,
    limits: Limits,
    salting: Salting,
    scheduler: Mutex<Scheduler>,
    arrivals: std::sync::mpsc::Sender<Request>,
    speed: Mutex<f64>,
    has_nixl: bool,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (arrivals, arrived) = std::sync::mpsc::channel();
    let (connector, transfer) = args.connector.open(&args.model.spec(), args.limits.blocks)?;
    let engine = Arc::new(Engine {
        model: args.model.spec(),
        limits: args.limits.clone(),
        salting: args.salting,
        scheduler: Scheduler::new(args.model.spec(), args.limits, connector).into(),
        arrivals,
        speed: 1.0.into(),
        has_nixl: args.connector.nixl,
    });
    let (stepper, publisher) = (engine.clone(), args.sockets.publisher()?);
    std::thread::spawn(move || stepper.take_steps(&arrived, &publisher));
    let set_speed = async move |State(engine): State<Arc<Engine>>, body: Bytes| {
        let speed = openai::number(&body, "speed")?;
        *engine.speed.lock() = speed;
        transfer.inspect(|it| it.set_speed(speed as f32));
        if let Some(url) = args.bridge_speed {
            forward(url, body).await.map_err(Failure::bad_request)?;
        }
        Ok::<_, Failure>(())
    };
    let routes = axum::Router::new()
        .route("/metrics", get(async |State(engine): State<Arc<Engine>>| engine.metrics()))
        .route("/test/speed", post(set_speed))
        .with_state(engine.clone());
    crate::serve(args.sockets.http, routes.merge(openai::routes(engine, &args.model)?)).await
}

async fn forward(url: hyper::Uri, body: Bytes) -> anyhow::Result<()> {
    let client = Client::builder(TokioExecutor::new()).build_http();
    let status = client.request(hyper::Request::post(url).body(Full::new(body))?).await?.status();
    anyhow::ensure!(status.is_success(), "the bridge answered {status}");
    Ok(())
}

impl Engine {
    /// As in vLLM, each step is planned while the one before it runs.
    fn take_steps(&self, arrived: &std::sync::mpsc::Receiver<Request>, publisher: &Publisher) {
        let (mut running, mut ends) = (None::<Step>, Instant::now());
        loop {
            let mut scheduler = self.scheduler.lock();
            scheduler.waiting.extend(arrived.try_iter());
            let next = scheduler.step();
            let polls = scheduler.is_restless || !scheduler.waiting.is_empty();
            drop(scheduler);
            if let Some(step) = running.take() {
                std::thread::sleep(ends.saturating_duration_since(Instant::now()));
                step.events.into_iter().for_each(|events| publisher.publish(events));
                step.outputs.into_iter().for_each(|(to, output)| _ = to.send(output));
            } else if next.is_none() {
                let request = arrived.recv_timeout(if polls { POLL } else { Duration::MAX });
                self.scheduler.lock().waiting.extend(request);
                ends = Instant::now();
            }
            if let Some(step) = &next {
                ends = ends.max(Instant::now() - CATCH_UP) + step.takes.div_f64(*self.speed.lock());
            }
            running = next;
        }
    }

    /// The series that routers read from vLLM, and those that `quillpath load` reads from workers.
    fn metrics(&self) -> String {
        let Scheduler { pool, waiting, running, counts, .. } = &*self.scheduler.lock();
        let labels = format!("engine=\"0\",model_name=\"{}\"", self.model.name);
        let mut text = String::new();
        for (name, kind, value) in [
            ("num_requests_running", "gauge", running.len() as f64),
            ("num_requests_waiting", "gauge", waiting.len() as f64),
            (
                "kv_cache_usage_perc",
                "gauge",
                1.0 - pool.available() as f64 / self.limits.blocks as f64,
            ),
            ("generation_tokens_total", "counter", counts.generated as f64),
            // Other connectors' blocks are named by their salt, so bridges need not know of them.
            ("external_prefix_cache_queries_total", "counter", self.has_nixl.into()),
            ("num_preemptions_total", "counter", counts.preemptions as f64),
        ] {
            _ = writeln!(text, "# TYPE vllm:{name} {kind}\nvllm:{name}{{{labels}}} {value}");
        }
        let Limits { blocks, portable_hashes, .. } = self.limits;
        let algorithm = if portable_hashes { "sha256_cbor" } else { "sha256" };
        let memory = format!(
            "block_size=\"16\",num_gpu_blocks=\"{blocks}\",prefix_caching_hash_algo=\"{algorithm}\""
        );
        _ = writeln!(text, "vllm:cache_config_info{{{labels},{memory}}} 1");
        for (bound, count) in GAPS_S.iter().zip(counts.gaps) {
            let labels = format!("{labels},le=\"{bound}\"").replace("\"inf\"", "\"+Inf\"");
            _ = writeln!(text, "vllm:inter_token_latency_seconds_bucket{{{labels}}} {count}");
        }
        for (source, tokens) in
            [("fast", counts.hit), ("store", counts.loaded), ("computed", counts.computed)]
        {
            _ = writeln!(text, "quillpath_worker_tokens_total{{source=\"{source}\"}} {tokens}");
        }
        text + &format!("quillpath_worker_blocks {}\n", pool.occupied())
    }
}

impl Backend for Engine {
    type Job = mpsc::UnboundedReceiver<Output>;

    fn start(
        self: &Arc<Self>,
        salt: &str,
        tokens: Vec<u32>,
        wanted: std::ops::Range<u32>,
        transfer: Value,
    ) -> Self::Job {
        let (outputs, job) = mpsc::unbounded_channel();
        let namespace = self.salting.namespace(salt);
        let mut request = Request::new(&self.model, salt, namespace, tokens, wanted.end, outputs);
        (request.answered, request.transfer) = (wanted.start, transfer);
        _ = self.arrivals.send(request);
        job
    }
}

impl Tokens for mpsc::UnboundedReceiver<Output> {
    async fn next(&mut self, cached: &mut u32) -> Option<Vec<OutputToken>> {
        let mut outputs = Vec::new();
        self.recv_many(&mut outputs, usize::MAX).await;
        *cached = outputs.first()?.1;
        Some(outputs.into_iter().map(|(token, _)| token).collect())
    }
}
