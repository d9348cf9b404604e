//! `quillpath bridge`: joins an unmodified engine, such as vLLM or SGLang, to the cluster as a worker.

mod blocks;
mod body;
mod ending;
mod engine;
mod events;
mod gauges;
mod health;
mod job;
mod metrics;
mod relay;
mod salt_check;
mod scrub;
mod state;
mod template;
#[cfg(test)]
mod tests;
mod tries;

pub mod transfer;

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use futures_util::future::{join_all, try_join_all};
use quillpath_core::BlockKey;
use quillpath_core::address::check_port;
use quillpath_core::model::ModelSpec;
use quillpath_core::offer::EngineKind;
use quillpath_core::wire::Role;
use tokio::time::{sleep, timeout};
use tower_service::Service;

use self::blocks::{Mover, Socket};
use self::engine::Engine;
use self::metrics::Metrics;
use self::state::Bridge;
use quillpath_node::admin::{self, Failure, Holding};
use quillpath_node::args::HolderArgs;
use quillpath_node::link::Network;
use quillpath_node::shutdown;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The engine's OpenAI server, such as http://127.0.0.1:8000
    #[arg(long, value_name = "URL", value_parser = engine_url)]
    pub engine: hyper::Uri,

    /// Where the engine publishes its cache events, such as tcp://127.0.0.1:5557. Leave it out for
    /// an engine that has none
    #[arg(long, value_name = "ENDPOINT", value_parser = endpoint, requires = "engine_replay")]
    pub engine_events: Option<String>,

    /// Listen at --engine-events, for an engine that connects to it. vLLM does unless its endpoint
    /// has a wildcard. The address must be on loopback
    #[arg(long, requires = "engine_events")]
    pub bind_events: bool,

    /// The engine's replay endpoint, such as tcp://127.0.0.1:5657
    #[arg(long, value_name = "ENDPOINT", value_parser = endpoint, requires = "engine_events")]
    pub engine_replay: Option<String>,

    /// Listen here for the engine's Quillpath plug-in, and move its blocks to and from the store
    /// and other engines
    #[arg(long, value_name = "PATH", requires = "block_secret_file")]
    pub engine_socket: Option<PathBuf>,

    /// File with the lasting secret that seals blocks. All bridges share it; stores never get it
    #[arg(long, value_name = "FILE")]
    pub block_secret_file: Option<PathBuf>,

    /// File with the engine's API key, if it has one
    #[arg(long, value_name = "FILE")]
    pub engine_key_file: Option<PathBuf>,

    /// The model to offer [default: the first that the engine lists]
    #[arg(long)]
    pub model: Option<String>,

    /// A name for the engine's weights. Engines of different versions share no cache
    #[arg(long, value_name = "NAME")]
    pub weights_version: Option<String>,

    /// The share of the model's sessions that engines of this version take together
    #[arg(long, value_name = "0-100", requires = "weights_version")]
    #[arg(value_parser = clap::value_parser!(u8).range(..=100))]
    pub session_percent: Option<u8>,

    /// How many answers the engine decodes at once: vLLM's --max-num-seqs. The bridge otherwise
    /// learns it when the seats first fill, and keeps none free for quiet tenants until then
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub engine_seats: Option<u32>,

    /// Serve only this tenant. An engine that ignores cache_salt otherwise serves only requests
    /// without a key
    #[arg(long, value_name = "NAME")]
    pub tenant: Option<String>,

    /// Let tenants share an engine that has a cache behind it, such as LMCache, if it passes the
    /// trial of salts. Give this only if that cache is known to honour cache_salt
    #[arg(long)]
    pub trust_engine_cache: bool,

    /// Folder with the model's tokenizer.json, used only by /explain
    #[arg(long, value_name = "DIR")]
    pub tokenizer: Option<PathBuf>,

    /// Send an idle engine no requests. A reset of its cache, or a hung scheduler, then goes unseen
    /// until the next one
    #[arg(long)]
    pub let_engine_idle: bool,

    /// How long open answers may take to finish once the bridge is asked to stop
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    pub drain_s: u32,

    /// Serve /test/speed, which holds the moving of blocks to a stand-in's paces
    #[arg(long)]
    pub test_hooks: bool,

    #[command(flatten)]
    pub holder: HolderArgs,
}

fn endpoint(text: &str) -> Result<String, &'static str> {
    let parsed = text.parse::<zeromq::Endpoint>();
    parsed.map(|_| text.to_owned()).or(Err("expected tcp://HOST:PORT or ipc://PATH"))
}

impl Args {
    /// Each data-parallel rank has a cache of its own, and adds its number to the event ports.
    fn of_rank(&self, rank: u16) -> anyhow::Result<Self> {
        let mut args = self.clone();
        let endpoints = args.engine_events.iter_mut().chain(&mut args.engine_replay);
        for endpoint in endpoints.filter(|_| rank > 0) {
            let shifted = endpoint.rsplit_once(':').and_then(|(host, port)| {
                Some(format!("{host}:{}", port.parse::<u16>().ok()?.checked_add(rank)?))
            });
            *endpoint = shifted.context("data-parallel ranks need tcp:// endpoints")?;
        }
        Ok(args)
    }
}

fn engine_url(text: &str) -> anyhow::Result<hyper::Uri> {
    let url: hyper::Uri = text.parse()?;
    check_port(url.authority().map_or("", |it| it.as_str())).map_err(anyhow::Error::msg)?;
    Ok(url)
}

/// What the admin API shows once the engine has loaded.
struct Joined {
    ranks: Vec<Arc<Bridge>>,
    explain: axum::Router,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    serve(args, shutdown::requested()).await
}

async fn serve(args: Args, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
    tokio::pin!(stop);
    let engine = Engine::new(&args.engine, args.engine_key_file.as_deref())?;
    let network = Network::new(&args.holder.node.link)?;
    let mut socket = match args.engine_socket.as_ref().zip(args.block_secret_file.as_ref()) {
        Some((path, secret_file)) => Some(Socket::bind(path, secret_file).await?),
        None => None,
    };
    let (metrics, joined) = (Arc::new(Metrics::default()), Arc::new(OnceLock::new()));
    serve_admin(&args, &metrics, &joined).await?;
    let (name, kind, numbers) = tokio::select! {
        found = await_engine(&engine, args.model.as_deref()) => found,
        () = &mut stop => return Ok(()),
    };
    let model = network.keyed(ModelSpec::engine(&name));
    let join = |(index, &rank)| {
        let (mut args, mut engine) = (args.of_rank(rank)?, engine.clone());
        if numbers.len() > 1 {
            args.holder.node.name += &format!(".{rank}");
            engine.rank = Some(index);
        }
        let uplink = args.holder.uplink(&network, Role::Worker(model.clone()));
        // The plug-in declines an engine of several ranks, and the first one's bridge hears that.
        let start = |socket| Mover::start(socket, &network, uplink.stores(), metrics.moves.clone());
        let mover = socket.take().map(start);
        if let Some(mover) = &mover {
            uplink.declare_block_secret(mover.transfer.secret_id());
            tokio::spawn(uplink.clone().report_unreached_stores());
        }
        Ok(Bridge::new(args, model.clone(), kind, engine, uplink, mover, metrics.clone()))
    };
    let ranks = (0..).zip(&numbers).map(join).collect::<anyhow::Result<Vec<_>>>()?;
    let explain = explain_route(&args, model, ranks.clone());
    let Joined { ranks, .. } = joined.get_or_init(|| Joined { ranks, explain });
    let sample = async {
        loop {
            metrics.sample(ranks);
            sleep(health::TICK).await;
        }
    };
    let drain = async {
        stop.await;
        let finished = join_all(ranks.iter().map(|rank| rank.drain()));
        let _ = timeout(Duration::from_secs(args.drain_s.into()), finished).await;
    };
    tokio::select! {
        result = try_join_all(ranks.iter().map(Bridge::watch)) => result.map(drop),
        () = sample => Ok(()),
        () = drain => Ok(()),
    }
}

/// Waits while the engine loads. Returns its model's name, its kind and its data-parallel ranks.
async fn await_engine(engine: &Engine, given: Option<&str>) -> (String, EngineKind, Vec<u16>) {
    let mut last_reason = String::new();
    loop {
        let ask = async {
            let listing = engine.listing(given).await?;
            engine.check_completions(&listing.name).await?;
            let ranks = engine.ranks(listing.kind).await?;
            anyhow::Ok((given.map_or(listing.name, str::to_owned), listing.kind, ranks))
        };
        match timeout(health::CALL_TIMEOUT, ask).await.context("no answer").flatten() {
            Ok(found) => return found,
            Err(error) => {
                let reason = format!("{error:#}");
                if std::mem::replace(&mut last_reason, reason.clone()) != reason {
                    tracing::warn!("waiting for --engine: {reason}");
                }
            }
        }
        sleep(Duration::from_millis(250)).await;
    }
}

impl Bridge {
    async fn watch(self: &Arc<Self>) -> anyhow::Result<()> {
        self.uplink.start(self.clone());
        tokio::select! {
            result = self.follow_events() => return result,
            result = self.move_blocks() => return result,
            () = self.check_health() => {}
            () = self.read_gauges() => {}
            () = self.check_salts() => {}
            () = self.keep_time() => {}
            () = self.stir() => {}
            () = self.sound() => {}
        }
        Ok(())
    }

    async fn drain(&self) {
        self.uplink.leave_at(async { self.state.lock().is_stopping = true }).await;
        self.uplink.changed_urgently();
        while !self.state.lock().jobs.is_empty() {
            sleep(Duration::from_millis(20)).await;
        }
        self.uplink.flush().await;
    }
}

fn explain_route(args: &Args, model: ModelSpec, ranks: Vec<Arc<Bridge>>) -> axum::Router {
    let ledger = ranks[0].uplink.ledger().clone();
    let holds = move |keys: &[BlockKey]| {
        let holding = |rank: &Arc<Bridge>| {
            let mirror = &rank.state.lock().mirror;
            let held = keys.partition_point(|key| mirror.credits(key.short_hash()));
            Holding::fast(&rank.args.holder.name(), held)
        };
        ranks.iter().flat_map(holding).collect()
    };
    admin::explain_route(model, ledger, args.tokenizer.clone(), holds)
}

fn test_hooks(joined: Arc<OnceLock<Joined>>) -> axum::Router {
    let speed = async move |body: bytes::Bytes| {
        let speed = admin::speed(&body)?;
        let mover = joined.get().and_then(|joined| joined.ranks[0].mover.as_ref());
        let mover = mover.ok_or_else(|| Failure::bad_request("this bridge moves no blocks"))?;
        mover.transfer.set_speed(speed);
        Ok::<_, Failure>(())
    };
    axum::Router::new().route("/test/speed", axum::routing::post(speed))
}

/// The bridge is live from the start, so that a supervisor lets it wait for its engine.
async fn serve_admin(
    args: &Args,
    metrics: &Metrics,
    joined: &Arc<OnceLock<Joined>>,
) -> anyhow::Result<()> {
    let mut registry = admin::registry();
    metrics.register(&mut registry);
    let (asked, watched) = (joined.clone(), joined.clone());
    let explain = async move |request: Request| match asked.get() {
        Some(joined) => joined.explain.clone().call(request).await.into_response(),
        None => {
            Failure(StatusCode::SERVICE_UNAVAILABLE, "the engine is loading".into()).into_response()
        }
    };
    let is_ready = move || {
        let serves = |it: &Arc<Bridge>| {
            let state = it.state.lock();
            it.takes_jobs(&state) && !state.queue.is_stalled() && it.uplink.is_ready()
        };
        watched.get().is_some_and(|joined| joined.ranks.iter().all(serves))
    };
    let routes = axum::Router::new().route("/explain", axum::routing::any(explain));
    let routes = if args.test_hooks { routes.merge(test_hooks(joined.clone())) } else { routes };
    admin::serve(&args.holder.node, registry, is_ready, routes).await
}
