//! The port for clients, and all that its requests share.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use quillpath_cells::Cells;
use quillpath_core::ledger::Retired;
use quillpath_directory::quota::Quotas;
use quillpath_node::host::{self, OpenFiles};
use quillpath_node::http::{self, Limits};
use quillpath_node::renewal::Renewed;
use quillpath_prompt::Histories;
use quillpath_tenants::{Grant, Tenants};
use tokio::net::TcpListener;
use tokio::time::Instant;
use tokio_rustls::TlsAcceptor;

use crate::admission::account::Accounts;
use crate::args::Sizes;
use crate::metering::Metering;
use crate::{Alias, ApiArgs, Origin, Tokenizers, head, metering};

/// Longer than the 60 s for which load balancers usually keep an idle connection, so that they
/// close it first and never send on one that the router is closing.
const HEAD_TIME: Duration = Duration::from_secs(75);
const BODY_TIME: Duration = Duration::from_secs(60);
const WRITE_TIME: Duration = Duration::from_secs(30);
/// Long enough to catch up with 2,400 workers. One node that never does must not stop service.
pub(crate) const WARM_UP_TIME: Duration = Duration::from_secs(10);
const SHARING_INTERVAL: Duration = Duration::from_millis(500);

pub struct Api {
    pub(crate) address: SocketAddr,
    /// Until `serve` takes it.
    pub(crate) listener: Mutex<Option<TcpListener>>,
    pub(crate) tls: Option<Renewed<TlsAcceptor>>,
    pub(crate) limits: Limits,
    pub(crate) tenants: Arc<Tenants>,
    pub(crate) quotas: Arc<Quotas>,
    pub(crate) cells: OnceLock<Arc<Cells>>,
    /// From then on the router answers even if it is not ready.
    pub(crate) warm_by: Instant,
    pub(crate) body_time: Duration,
    pub(crate) accounts: Accounts,
    pub(crate) metering: Arc<Metering>,
    /// Without a tenants file any key is served, so only its address protects the port.
    pub(crate) takes_any_key: bool,
    pub(crate) origins: Vec<Origin>,
    pub(crate) max_wait: Duration,
    /// How long a worker may hold a token back, to send it with others.
    pub(crate) token_batch: Duration,
    /// For the histories and the tokenisers' memo together.
    pub(crate) memo_bytes: usize,
    pub(crate) histories: Arc<Histories>,
    pub tokenizers: Tokenizers,
    pub(crate) aliases: Vec<Alias>,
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
            tenants: Arc::new(tenants),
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
    pub(crate) fn max_wait(&self, grant: &Grant) -> Duration {
        grant.max_wait.unwrap_or(self.max_wait)
    }

    pub fn memo_bytes(&self) -> usize {
        self.tokenizers.memo_bytes() + self.histories.bytes()
    }

    /// Leaves to the tokenisers' memo whatever the histories do not use.
    pub(crate) async fn share_memo(&self) -> ! {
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
}
