//! The flags of `quillpath bridge`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use quillpath_core::TenantId;
use quillpath_engine::Owner;
use quillpath_node::args::{HolderArgs, node_name};

use crate::engine;
use crate::pods::PodArgs;
use crate::sources::{Source, Target};

/// Stands for each engine's host in an endpoint.
const HOST: &str = "{host}";

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The engine's OpenAI server, such as http://127.0.0.1:8000
    #[arg(long, value_name = "URL", required_unless_present_any = ["engines", "engine_selector"])]
    pub engine: Option<Target>,

    /// Several engines, separated by commas. dns+http://NAME:PORT stands for one at each address of
    /// that name. Each is a worker named NAME-HOST-PORT, and the other flags apply to all
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["engine", "engine_socket"])]
    pub engines: Vec<Source>,

    #[command(flatten)]
    pub pods: PodArgs,

    /// The part that vLLM plays in split requests. In --engines, prefill+URL and decode+URL say the
    /// same of one entry. SGLang tells its own
    #[arg(long, value_name = "prefill|decode")]
    pub engine_role: Option<quillpath_core::offer::EngineRole>,

    /// Divide the engines with the other bridges of this group, and take over a lost one's. Give
    /// them all the same flags, apart from --name
    #[arg(long, value_name = "NAME", value_parser = node_name)]
    #[arg(conflicts_with_all = ["engine", "engine_socket", "bind_events"])]
    pub group: Option<String>,

    /// Where the engine publishes its cache events, such as tcp://127.0.0.1:5557. Leave it out for
    /// an engine that has none. For several, give tcp://{host}:5557, or one for each of --engines
    #[arg(long, value_name = "ENDPOINT", value_parser = endpoint, requires = "engine_replay")]
    pub engine_events: Option<String>,

    /// Listen at --engine-events, for an engine that connects to it. vLLM does unless its endpoint
    /// has a wildcard. The address must be on loopback
    #[arg(long, requires = "engine_events")]
    pub bind_events: bool,

    /// The engine's replay endpoint, such as tcp://127.0.0.1:5657
    #[arg(long, value_name = "ENDPOINT", value_parser = endpoint, requires = "engine_events")]
    pub engine_replay: Option<String>,

    /// The hosts of data-parallel ranks that publish their events elsewhere, such as 8=gpu-b: each
    /// holds from that rank on
    #[arg(long, value_name = "RANK=HOST", value_delimiter = ',', value_parser = rank_host)]
    #[arg(requires_all = ["engine", "engine_events"], conflicts_with = "bind_events")]
    pub rank_hosts: Vec<(u16, String)>,

    /// Listen here for the engine's Quillpath plug-in, and move its blocks to and from the store
    /// and other engines
    #[arg(long, value_name = "PATH", requires = "block_secret_file")]
    pub engine_socket: Option<PathBuf>,

    /// File with the lasting secret that seals blocks. All bridges share it; stores never get it
    #[arg(long, value_name = "FILE")]
    pub block_secret_file: Option<PathBuf>,

    /// File with the engine's API key, if it has one. It is read again when an engine refuses the key
    #[arg(long, value_name = "FILE")]
    pub engine_key_file: Option<PathBuf>,

    /// The model to offer [default: the first that the engine lists]
    #[arg(long)]
    pub model: Option<String>,

    /// The revision of the engine's weights, such as its commit on Hugging Face. Only engines of one
    /// version finish or split each other's answers, and different versions share no cache
    #[arg(long, value_name = "NAME")]
    pub weights_version: Option<String>,

    /// The share of the model's sessions that engines of this version take together
    #[arg(long, value_name = "0-100", requires = "weights_version")]
    #[arg(value_parser = clap::value_parser!(u8).range(..=100))]
    pub session_percent: Option<u8>,

    /// The most answers that the engine is given at once [default: as many as vLLM, SGLang or
    /// llama.cpp decodes together]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub engine_seats: Option<u32>,

    /// The only tenant of each engine that cannot keep tenants apart, such as llama.cpp. Without
    /// one, nobody may hit such an engine's cache. It must hold nobody else's prompts
    #[arg(long, value_name = "TENANT", group = "owner")]
    pub engine_owner: Option<String>,

    /// The same, and serve only this tenant even where engines keep tenants apart
    #[arg(long, value_name = "NAME", group = "owner")]
    pub tenant: Option<String>,

    /// That tenant's id, as `quillpath tenant list` prints it. An engine that cannot keep tenants
    /// apart needs it, if the routers have a tenants file
    #[arg(long, value_name = "ID", requires = "owner")]
    pub tenant_id: Option<String>,

    /// Vouch that any cache behind the engine, such as LMCache, honours cache_salt. Without this,
    /// tenants share only an engine that shows that it has none
    #[arg(long)]
    pub trust_engine_cache: bool,

    /// Vouch that vLLM runs on a GPU or the like. On a CPU it applies an adapter to the base model's
    /// requests too, so without this its adapters are offered only if it shows its device
    #[arg(long)]
    pub trust_engine_adapters: bool,

    /// Vouch that the engine's chat template prints system messages, tools, calls and results. This
    /// is needed only for an engine that renders no chats, if routers have no --tokenizer
    #[arg(long)]
    pub trust_template: bool,

    /// Where the engine leaves its model's reasoning: apart from the text (parsed), in it between
    /// both tags (tagged), or in it with only the closing tag (opened) [default: ask the engine, and
    /// otherwise tagged]
    #[arg(long, value_name = "parsed|tagged|opened", value_parser = engine::declared_reasoning)]
    pub engine_reasoning: Option<quillpath_core::offer::Reasoning>,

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
    let parses = |it: &str| it.replace(HOST, "host").parse::<zeromq::Endpoint>().is_ok();
    let is_sound = parses(text) || text.split(',').all(parses);
    is_sound.then(|| text.to_owned()).ok_or("expected tcp://HOST:PORT or ipc://PATH")
}

fn rank_host(text: &str) -> Result<(u16, String), &'static str> {
    let pair =
        text.split_once('=').filter(|(_, host)| endpoint(&format!("tcp://{host}:1")).is_ok());
    pair.and_then(|(rank, host)| Some((rank.parse().ok()?, host.into())))
        .ok_or("expected RANK=HOST")
}

impl Args {
    /// Whether engines come from `--engines` or `--engine-selector`.
    pub(crate) fn is_listed(&self) -> bool {
        self.engine.is_none()
    }

    pub(crate) fn owner(&self) -> Option<Owner> {
        let name = self.tenant.as_deref().or(self.engine_owner.as_deref())?.into();
        let id = self.tenant_id.as_deref().map(TenantId::parse);
        Some(Owner { name, id, is_alone: self.tenant.is_some() })
    }

    /// Finds the mistakes that would otherwise show only once some engine joins.
    pub fn check(&self) -> anyhow::Result<()> {
        let has_dns = self.engines.iter().any(|it| matches!(it, Source::Dns(_)));
        let mut seen = std::collections::HashSet::new();
        for source in &self.engines {
            let (Source::One(target) | Source::Dns(target)) = source;
            let name = node_name(&target.name(&self.holder.node.name));
            let name =
                name.ok().with_context(|| format!("--name and {source} are too long together"))?;
            ensure!(seen.insert(name), "--engines names {source} twice");
            let own = self.of_engine(target);
            for endpoint in own.engine_events.into_iter().chain(own.engine_replay) {
                ensure!(seen.insert(endpoint.clone()), "{source} would share {endpoint}");
            }
        }
        for given in self.engine_events.iter().chain(&self.engine_replay) {
            let is_each = !has_dns && given.split(',').count() == self.engines.len();
            ensure!(
                !self.is_listed() || is_each || given.contains(HOST) && !given.contains(','),
                "{given} must be one endpoint with {HOST}, or one for each URL of --engines"
            );
        }
        Ok(())
    }

    /// These flags with the engines of `edited`, if a running bridge can take those.
    pub fn with_engines_of(&self, edited: Self) -> anyhow::Result<Self> {
        let Self { engines, engine_events, engine_replay, .. } = edited;
        ensure!(
            engines.is_empty() == self.engines.is_empty(),
            "to begin or end the use of --engines needs a restart"
        );
        let next = Self { engines, engine_events, engine_replay, ..self.clone() };
        next.check()?;
        for source in next.engines.iter().filter(|it| self.engines.contains(it)) {
            let (Source::One(target) | Source::Dns(target)) = source;
            let endpoints = |it: Self| (it.engine_events, it.engine_replay);
            ensure!(
                endpoints(self.of_engine(target)) == endpoints(next.of_engine(target)),
                "{source} would get other endpoints for its events. Take it out first"
            );
        }
        Ok(next)
    }

    pub(crate) fn of_engine(&self, target: &Target) -> Self {
        let mut args = self.clone();
        let place =
            self.engines.iter().position(|it| matches!(it, Source::One(it) if it == target));
        for endpoint in args.engine_events.iter_mut().chain(&mut args.engine_replay) {
            let own = place.and_then(|at| endpoint.split(',').nth(at)).unwrap_or(endpoint);
            *endpoint = own.replace(HOST, &target.host);
        }
        if self.is_listed() {
            args.holder.node.name = target.name(&self.holder.node.name);
            // A thousand engines must not each keep the whole list.
            args.engines = vec![Source::One(target.clone())];
        }
        args
    }

    /// Each data-parallel rank has a cache of its own, and adds its number to the event ports.
    pub(crate) fn of_rank(&self, rank: u16) -> anyhow::Result<Self> {
        let mut args = self.clone();
        let endpoints = args.engine_events.iter_mut().chain(&mut args.engine_replay);
        let far = self.rank_hosts.iter().filter(|(first, _)| *first <= rank).max();
        let far = far.map(|(_, host)| format!("tcp://{host}"));
        for endpoint in endpoints.filter(|_| rank > 0 || far.is_some()) {
            let shifted = endpoint.rsplit_once(':').and_then(|(host, port)| {
                let host = far.as_deref().unwrap_or(host);
                Some(format!("{host}:{}", port.parse::<u16>().ok()?.checked_add(rank)?))
            });
            *endpoint = shifted.context("data-parallel ranks need tcp:// endpoints")?;
        }
        Ok(args)
    }
}
