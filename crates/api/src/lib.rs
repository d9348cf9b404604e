//! The API that a router serves to clients.
//!
//! [`admission`] shares the router's memory and CPU between tenants, [`prepare`] turns a body of any
//! format into one request, and a [`Backend`] gets its answer from a worker. [`answer`] reads that
//! answer's events, a [`format`] spells them, and [`metering`] accounts for the work.
//! Nothing is kept between requests, so any router can resume any stream.

mod admission;
mod alias;
mod answer;
mod backend;
mod body;
mod browsers;
mod cells;
mod counting;
mod error;
mod format;
mod generate;
mod head;
mod metering;
mod naming;
mod prepare;
mod service;
mod tasks;
#[cfg(test)]
mod tests;
mod tokenizers;
mod wording;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::{FutureExt, join};
use parking_lot::Mutex;
use quillpath_cells::Cells;
use quillpath_core::ledger::Retired;
use quillpath_node::renewal::Renewed;
use quillpath_prompt::Histories;
use tokio::net::TcpListener;
use tokio::time::Instant;
use tokio_rustls::TlsAcceptor;

pub use admission::refusal::{Refusal, RefusalKind};
pub use alias::Alias;
pub use answer::stop::StopScanner;
pub use backend::{Answer, Backend, Credit, Exchange, Piece, Relayed, Request, Tap};
pub use browsers::Origin;
pub use cells::Visit;
pub use format::Finish;
pub use generate::UNREAD_UPDATES;
pub use metering::entry::CellTry;
pub use metering::meter::{JobMeter, Meter};
pub use metering::observer::{Dispatched, NodeTag, Observer, Outcome, Served, Start, Summary};
pub use prepare::suit_engines;
pub use quillpath_node::share::{Backlog, Unread};
pub use wording::{Shelved, Wording, Wordings};

use self::admission::account::Accounts;
use self::body::Reply;
use self::metering::Metering;
use self::service::Service;
pub use self::tokenizers::Tokenizers;
use quillpath_directory::quota::Quotas;
use quillpath_node::host::{self, OpenFiles};
use quillpath_node::http::{self, Limits};
use quillpath_tenants::{Grant, Tenants};

/// Longer than the 60 s for which load balancers usually keep an idle connection, so that they
/// close it first and never send on one that the router is closing.
const HEAD_TIME: Duration = Duration::from_secs(75);
const BODY_TIME: Duration = Duration::from_secs(60);
const WRITE_TIME: Duration = Duration::from_secs(30);
/// Long enough to catch up with 2,400 workers. One node that never does must not stop service.
const WARM_UP_TIME: Duration = Duration::from_secs(10);
const SHARING_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, clap::Args)]
pub struct ApiArgs {
    /// Where to serve clients. Beyond loopback this needs --tenants
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8000")]
    pub http: SocketAddr,

    /// TOML file of tenants and their keys, reloaded when it changes [default: every key is a tenant]
    #[arg(long, value_name = "FILE")]
    pub tenants: Option<PathBuf>,

    /// Folder with Hugging Face's tokenizer.json and chat template. It serves stand-ins, a
    /// cluster's only model of engines, and any whose engines tokenise as it does [default: the folder
    /// that an engine names, if it is on this host, or else an embedded vocabulary]
    #[arg(long, value_name = "DIR")]
    pub tokenizer: Option<PathBuf>,

    /// One model's tokenizer folder, in place of --tokenizer. May be repeated
    #[arg(long, value_name = "MODEL=DIR", value_parser = model_tokenizer)]
    pub model_tokenizer: Vec<(String, PathBuf)>,

    /// Another name for a model, in which * stands for any text, as in 'claude-*=coder'. May be
    /// repeated or separated by commas, and the first that matches counts
    #[arg(long, value_name = "NAME=MODEL", value_delimiter = ',')]
    pub model_alias: Vec<Alias>,

    #[command(flatten)]
    pub clients: ClientArgs,

    /// PEM certificate chain, to serve clients over HTTPS
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,

    /// PEM private key of --tls-cert
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,

    /// File to which a line of JSON is added for each request, with its tenant, tokens and waits
    #[arg(long, value_name = "FILE")]
    pub request_log: Option<PathBuf>,

    /// Memory for remembering what prompts' openings tokenised to [default: an eighth of the
    /// host's or cgroup's memory up to 1600. Past 32 GB it is a twentieth, up to 4096]
    #[arg(long, value_name = "MIB")]
    pub memo_mib: Option<u32>,

    /// Memory for the requests in flight and their answers. More get a 429 [default: a third of
    /// the host's or cgroup's memory, up to 24576]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(32..))]
    pub request_mib: Option<u32>,

    /// Write to each stream at most this often, which saves CPU. A first token is never delayed.
    /// 0 writes every token at once
    #[arg(long, value_name = "MS", default_value_t = 100, value_parser = clap::value_parser!(u32).range(..=1000))]
    pub token_batch_ms: u32,

    /// Client connections open at once. Idle ones are closed to make room, and requests past it
    /// get a 429 [default: 100000, or what memory allows; never over 3/4 of `ulimit -n`]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub max_connections: Option<u32>,

    /// How long open answers may take to finish once the router is asked to stop
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    pub drain_s: u32,
}

/// The flags for clients that `up` has too.
#[derive(Clone, Debug, clap::Args)]
pub struct ClientArgs {
    /// How long a request may wait for a token, unless its tenant has a max_wait_s
    #[arg(long, value_name = "S", default_value_t = 10.0, value_parser = wait_seconds)]
    pub max_wait_s: f32,

    /// A web page that may call the API, such as https://chat.example, or * for any. May be repeated
    #[arg(long, value_name = "ORIGIN", value_delimiter = ',')]
    pub allow_origin: Vec<Origin>,
}

fn wait_seconds(text: &str) -> Result<f32, &'static str> {
    let wait = text.parse().ok().and_then(|it| Duration::try_from_secs_f32(it).ok());
    let wait = wait.filter(|it| quillpath_tenants::MAX_WAITS.contains(it));
    wait.map(|it| it.as_secs_f32()).ok_or("expected a number from 10 to 600")
}

pub fn model_tokenizer(text: &str) -> Result<(String, PathBuf), &'static str> {
    let (model, folder) = text.split_once('=').ok_or("expected MODEL=DIR")?;
    Ok((model.to_owned(), folder.into()))
}

/// What the flags come to on one machine. The defaults leave two fifths of its memory to the index
/// and the allocator.
#[derive(Debug, PartialEq, Eq)]
struct Sizes {
    memo_bytes: usize,
    request_bytes: usize,
    connections: usize,
}

impl Sizes {
    fn new(args: &ApiArgs, memory: usize, open_files: usize) -> Self {
        let bytes = |mib: Option<u32>, default| mib.map_or(default, |mib| (mib as usize) << 20);
        let affordable = (memory / 8 / http::BUFFER_BYTES).min(100_000);
        let connections = args.max_connections.map_or(affordable, |count| count as usize);
        Self {
            memo_bytes: bytes(
                args.memo_mib,
                (memory / 8).min((memory / 20).clamp(1600 << 20, 4 << 30)),
            ),
            // The most holds 50,000 streams with prompts of 140 KB.
            request_bytes: bytes(args.request_mib, (memory / 3).min(24 << 30)),
            // Fewer could not be divided between tenants.
            connections: connections.min(open_files).max(16),
        }
    }
}

pub struct Api {
    address: SocketAddr,
    /// Until `serve` takes it.
    listener: Mutex<Option<TcpListener>>,
    tls: Option<Renewed<TlsAcceptor>>,
    limits: Limits,
    tenants: Tenants,
    quotas: Arc<Quotas>,
    cells: OnceLock<Arc<Cells>>,
    /// From then on the router answers even if it is not ready.
    warm_by: Instant,
    body_time: Duration,
    accounts: Accounts,
    metering: Arc<Metering>,
    /// Without a tenants file any key is served, so only its address protects the port.
    takes_any_key: bool,
    origins: Vec<Origin>,
    max_wait: Duration,
    /// How long a worker may hold a token back, to send it with others.
    token_batch: Duration,
    /// For the histories and the tokenisers' memo together.
    memo_bytes: usize,
    histories: Arc<Histories>,
    pub tokenizers: Tokenizers,
    aliases: Vec<Alias>,
}

impl Api {
    /// Reads the files that `args` name and binds the port, so that mistakes show at once.
    pub fn new(
        args: &ApiArgs,
        tenants: Tenants,
        quotas: Arc<Quotas>,
        data: Option<&Path>,
    ) -> anyhow::Result<Arc<Self>> {
        ensure!(
            args.tenants.is_some() || args.http.ip().is_loopback(),
            "--http {} is beyond loopback, so it needs --tenants: without that file any key is served",
            args.http
        );
        let tls = args.tls_cert.as_deref().zip(args.tls_key.as_deref());
        let tls = tls.map(|(certificate, key)| http::tls_acceptor(certificate, key)).transpose()?;
        let sizes = Sizes::new(args, host::memory_bytes(), OpenFiles::of_process().clients);
        tracing::info!(?sizes, "sized the client port");
        let memo_bytes = sizes.memo_bytes;
        let tokenizers =
            Tokenizers::load(args.tokenizer.as_deref(), &args.model_tokenizer, memo_bytes)?;
        let listener = http::bind(args.http)
            .with_context(|| format!("cannot listen for clients on {}", args.http))?;
        let cores = tokio::runtime::Handle::current().metrics().num_workers();
        Ok(Arc::new(Self {
            address: listener.local_addr()?,
            listener: Mutex::new(Some(listener)),
            tls,
            limits: Limits {
                connections: sizes.connections,
                head_time: HEAD_TIME,
                write_time: WRITE_TIME,
                drain_time: Duration::from_secs(args.drain_s.into()),
            },
            tenants,
            quotas,
            cells: OnceLock::new(),
            warm_by: Instant::now() + WARM_UP_TIME,
            body_time: BODY_TIME,
            accounts: Accounts::new(sizes.request_bytes, sizes.connections, cores),
            metering: Metering::new(args.request_log.as_deref(), data)?,
            takes_any_key: args.tenants.is_none(),
            origins: args.clients.allow_origin.clone(),
            max_wait: Duration::from_secs_f32(args.clients.max_wait_s),
            token_batch: Duration::from_millis(args.token_batch_ms.into()),
            memo_bytes,
            histories: Histories::new(memo_bytes / 5),
            tokenizers,
            aliases: args.model_alias.clone(),
        }))
    }

    /// Has requests go to their homes. Call it before [`serve`](Self::serve).
    pub fn belong_to(&self, cells: &Arc<Cells>) {
        self.cells.get_or_init(|| cells.clone());
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn has_expired_certificate(&self) -> bool {
        self.tls.as_ref().is_some_and(Renewed::has_expired)
    }

    /// Why it refuses every request, whatever its workers do.
    pub fn obstacle(&self) -> Option<&'static str> {
        let lacks_log = (!self.metering.has_room()).then_some(metering::NO_LOG);
        self.tenants.lacks_file().then_some(head::NO_TENANTS).or(lacks_log)
    }

    pub fn tenants(&self) -> &Tenants {
        &self.tenants
    }

    /// How long the tenant's requests may wait for a first token.
    fn max_wait(&self, grant: &Grant) -> Duration {
        grant.max_wait.unwrap_or(self.max_wait)
    }

    pub fn memo_bytes(&self) -> usize {
        self.tokenizers.memo_bytes() + self.histories.bytes()
    }

    /// Leaves to the tokenisers' memo whatever the histories do not use.
    async fn share_memo(&self) -> ! {
        loop {
            self.tokenizers.resize_memo(self.memo_bytes.saturating_sub(self.histories.bytes()));
            tokio::time::sleep(SHARING_INTERVAL).await;
        }
    }

    /// Drops these tenants from the memos. It may take a while.
    pub fn retire(&self, retired: &Retired) {
        self.histories.retire(retired);
        self.tokenizers.retire(retired);
    }

    /// Serves until `stop`, and returns once the requests in flight have ended. Call it once.
    pub async fn serve(
        self: &Arc<Self>,
        backend: Arc<impl Backend>,
        observer: Arc<dyn Observer>,
        stop: impl Future,
    ) {
        let listener = self.listener.lock().take().expect("an API is served once");
        let service = Service { api: self.clone(), backend: backend.clone(), observer };
        self.cells.get().inspect(|cells| service.take_visits(cells));
        let stop = stop.map(drop).shared();
        let clients = http::serve(listener, self.tls.clone(), self.limits, service, stop.clone());
        let visits = async {
            stop.await;
            tokio::time::timeout(self.limits.drain_time, self.cells.get()?.stop()).await.ok()
        };
        let connections = tokio::select! {
            (left, _) = join(clients, visits) => left,
            never = self.tenants.follow() => never,
            never = self.tokenizers.search(&*backend) => never,
            never = self.share_memo() => never,
            never = self.metering.watch_log() => never,
        };
        self.metering.close(|| drop(connections)).await;
    }
}

/// The variant that `TRIAL` names.
fn is_trial(name: &str) -> bool {
    static NAMED: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("TRIAL").unwrap_or_default());
    *NAMED == name
}
