//! `quillpath bridge`: joins an unmodified vLLM or SGLang engine to the cluster as a worker.

mod body;
mod engine;
mod job;
mod metrics;
mod relay;
mod salt_check;
mod state;
#[cfg(test)]
mod tests;
mod watch;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use quillpath_core::BlockKey;
use quillpath_core::mirror::PROOF_LIFE;
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::Role;
use tokio::time::{sleep, timeout};

use self::engine::Engine;
use self::state::Bridge;
use crate::admin::{self, Holding};
use crate::args::HolderArgs;
use crate::link::Network;
use crate::shutdown;

/// How long open requests may take to finish once the bridge is asked to stop.
const DRAIN: Duration = Duration::from_secs(25);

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

    /// Serve only this tenant. An engine that ignores cache_salt otherwise serves only requests
    /// without a key
    #[arg(long, value_name = "NAME")]
    pub tenant: Option<String>,

    #[command(flatten)]
    pub holder: HolderArgs,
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
    let network = Network::new(&args.holder.node.link)?;
    let events = watch::subscribe(&args.engine_events, args.bind_events).await?;
    let model = tokio::select! {
        model = find_model(&engine, args.model.clone()) => network.keyed(ModelSpec::engine(&model)),
        () = &mut stop => return Ok(()),
    };
    let uplink = args.holder.uplink(&network, Role::Worker(model.clone()));
    let bridge = Bridge::new(model, engine, uplink, &args);
    bridge.serve_admin(&args).await?;
    bridge.uplink.start(bridge.clone());

    let connect_to = (!args.bind_events).then_some(&*args.engine_events);
    tokio::select! {
        () = bridge.listen(events, connect_to) => {}
        () = bridge.probe(&args.engine_replay) => {}
        () = bridge.check_health() => {}
        () = bridge.check_salts(!args.let_engine_idle) => {}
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

impl Bridge {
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
        let (bridge, node) = (self.clone(), args.holder.name());
        let holds = move |keys: &[BlockKey]| {
            let state = bridge.state.lock();
            Holding::fast(&node, keys.partition_point(|key| state.mirror.credits(key.hint())))
        };
        let routes = admin::explain_route(
            self.model.clone(),
            self.uplink.ledger().clone(),
            args.tokenizer.clone(),
            holds,
        );
        let bridge = self.clone();
        let is_ready = move || bridge.takes_jobs(&bridge.state.lock()) && bridge.uplink.is_ready();
        admin::serve(&args.holder.node, registry, is_ready, routes).await
    }
}
