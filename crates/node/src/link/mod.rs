//! Links between nodes: typed messages over TCP, once both ends have proved the cluster secret.

mod backoff;
mod bulk;
mod channel;
mod dialler;
mod direct;
mod handshake;
mod keys;
mod line;
mod parting;
mod pulse;
mod rivals;
mod tls;

#[cfg(test)]
mod tests;

use std::marker::PhantomData;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use quillpath_core::ledger::{Ledger, Seal};
use quillpath_core::model::ModelSpec;
use quillpath_core::stamp::ClusterId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

pub use self::direct::at_once;
pub use quillpath_core::wire::Urgency;

pub use self::backoff::{resending_time, unanswered_for};
pub use self::bulk::{Bulk, BulkHandler, BulkPool};
pub use self::channel::{
    Closed, Frame, InLine, MAX_BACKLOG_BYTES, Receiver, STALL_LIMIT, Sender, is_hang_up,
};
pub use self::dialler::Dialler;
use self::handshake::{Credentials, Proved, Side, crowded_out};
pub use self::handshake::{Peer, WRONG_SECRET};
pub use self::keys::{Keys, store_secret};
pub use self::rivals::Rivals;

/// The time allowed for connecting, and then for proving the secret, where someone waits for it.
pub const HANDSHAKE_LIMIT: Duration = Duration::from_secs(3);
/// The time allowed to a peer that may only be slow, where giving up would gain nothing. Another
/// try would cost it the same work again, just when it is short of time.
pub const PATIENCE: Duration = Duration::from_secs(60);
/// Connections that may be proving the secret at once. Others wait in the kernel's queue, where
/// they take none of the files that clients need.
const MAX_HANDSHAKES: usize = 256;
/// A whole fleet dials a restarted router at the same moment.
const ACCEPT_QUEUE: u32 = 8192;

#[derive(Clone, Debug, clap::Args)]
pub struct LinkArgs {
    /// Address on which to listen for other nodes
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:0")]
    pub listen: SocketAddr,
    /// Host, or host:port, at which other nodes reach this one [default: the --listen address]
    #[arg(long, value_name = "HOST[:PORT]")]
    pub advertise: Option<String>,
    /// The id that `quillpath init` printed. Routers and stores need it [default: that of the first
    /// router which this node reaches]
    #[arg(long, value_name = "ID")]
    pub cluster_id: Option<ClusterId>,
    /// File with the secret that nodes prove to each other. Needed beyond loopback. Give stores what
    /// `quillpath store-secret` prints instead
    #[arg(long, value_name = "FILE")]
    pub cluster_secret_file: Option<PathBuf>,
    /// Encrypt links between nodes with this PEM certificate, valid for the DNS name "quillpath"
    #[arg(long, value_name = "FILE", requires_all = ["cluster_tls_key", "cluster_tls_ca"])]
    pub cluster_tls_cert: Option<PathBuf>,
    /// PEM private key of --cluster-tls-cert
    #[arg(long, value_name = "FILE", requires = "cluster_tls_cert")]
    pub cluster_tls_key: Option<PathBuf>,
    /// PEM certificate of the authority that signed the nodes' certificates
    #[arg(long, value_name = "FILE", requires = "cluster_tls_cert")]
    pub cluster_tls_ca: Option<PathBuf>,
}

impl Default for LinkArgs {
    /// A free loopback port, with no secret.
    fn default() -> Self {
        Self {
            listen: ([127, 0, 0, 1], 0).into(),
            advertise: None,
            cluster_id: None,
            cluster_secret_file: None,
            cluster_tls_cert: None,
            cluster_tls_key: None,
            cluster_tls_ca: None,
        }
    }
}

/// One node's way of reaching the others, and of being reached.
#[derive(Clone)]
pub struct Network {
    credentials: Arc<Credentials>,
    advertised: Arc<str>,
    /// Bound early, so that the port is known before anyone listens on it.
    socket: Arc<Mutex<Option<TcpSocket>>>,
    dials_stores: bool,
    /// The addresses at which nodes of other cells are expected.
    abroad: Arc<Mutex<foldhash::HashSet<Arc<str>>>>,
    /// Whether the last dial succeeded, for the addresses that are watched.
    reached: Arc<Mutex<foldhash::HashMap<Arc<str>, bool>>>,
}

impl Network {
    pub fn new(args: &LinkArgs) -> Result<Self> {
        let listen = args.listen;
        ensure!(
            listen.ip().is_loopback() || args.cluster_secret_file.is_some(),
            "--listen {listen} reaches beyond loopback, so it needs --cluster-secret-file"
        );
        ensure!(
            !listen.ip().is_unspecified() || args.advertise.is_some(),
            "--listen {listen} needs --advertise, the host at which other nodes reach this one"
        );
        let credentials = Arc::new(Credentials::load(args)?);
        let socket = if listen.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(listen).with_context(|| format!("cannot bind --listen {listen}"))?;
        let advertised = advertised(args.advertise.as_deref(), socket.local_addr()?).into();
        Ok(Self {
            credentials,
            advertised,
            socket: Arc::new(Mutex::new(Some(socket))),
            dials_stores: true,
            abroad: Arc::default(),
            reached: Arc::default(),
        })
    }

    /// The same for dialling routers, which nobody may pose as with a store's secret.
    pub fn for_routers(self) -> Self {
        Self { dials_stores: false, ..self }
    }

    /// The same for dialling stores again.
    pub fn for_stores(self) -> Self {
        Self { dials_stores: true, ..self }
    }

    /// `None` until a node without `--cluster-id` has reached a router.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.credentials.cluster.get().copied()
    }

    /// The id with which a router or a store stamps its folder.
    pub fn declared_cluster(&self) -> Result<ClusterId> {
        self.cluster().context(
            "give --cluster-id, which `quillpath init` prints for a new cluster and `quillpath \
             migrate` for one of an earlier release. `quillpath up` keeps it in cluster.id",
        )
    }

    pub fn rivals(&self) -> &Rivals {
        &self.credentials.rivals
    }

    /// Lets links to this address lead to another cluster, since it is said to be another cell's.
    pub fn expect_abroad(&self, address: &Arc<str>) {
        self.abroad.lock().insert(address.clone());
    }

    /// Watches these addresses and no others. Returns those whose last dial since then has failed, or
    /// that have had none.
    pub fn unreached_among(&self, addresses: impl Iterator<Item = Arc<str>>) -> Vec<Arc<str>> {
        let reached = &mut *self.reached.lock();
        *reached = addresses.map(|it| (it.clone(), reached.get(&it) == Some(&true))).collect();
        reached.iter().filter(|(_, was)| !**was).map(|(address, _)| address.clone()).collect()
    }

    /// Whether this node has a secret that would admit a worker.
    pub fn has_whole_secret(&self) -> bool {
        self.credentials.has_secret() && !self.credentials.keys.are_a_stores()
    }

    /// `None` if this node has only a store's secret.
    pub fn seal(&self, ledger: &Ledger) -> Option<Seal> {
        self.credentials.keys.seal(ledger.digest())
    }

    /// Whether a node with the whole secret made it.
    pub fn has_signed(&self, seal: &Seal) -> bool {
        self.credentials.keys.has_signed(seal)
    }

    /// `model` with the block keys of this cluster, which follow from its secret.
    pub fn keyed(&self, model: ModelSpec) -> ModelSpec {
        ModelSpec { key_seed: self.credentials.keys.seed, ..model }
    }

    pub fn has_expired_certificate(&self) -> bool {
        self.credentials.tls.as_ref().is_some_and(|it| it.has_expired())
    }

    /// The `host:port` at which other nodes reach this one.
    pub fn advertised(&self) -> Arc<str> {
        self.advertised.clone()
    }

    pub async fn dial<Out: Serialize, In: DeserializeOwned>(
        &self,
        address: &str,
    ) -> Result<(Sender<Out>, Receiver<In>)> {
        self.dial_with(address, Urgency::Prompt).await
    }

    pub async fn dial_with<Out: Serialize, In: DeserializeOwned>(
        &self,
        address: &str,
        urgency: Urgency,
    ) -> Result<(Sender<Out>, Receiver<In>)> {
        Ok(channel::open(self.connect(address, urgency).await?))
    }

    /// Once the other host has taken the connection, this waits for its turn there.
    pub async fn dial_patiently<Out: Serialize, In: DeserializeOwned>(
        &self,
        address: &str,
        urgency: Urgency,
    ) -> Result<(Sender<Out>, Receiver<In>)> {
        Ok(channel::open(self.connect_within(PATIENCE, address, urgency).await?))
    }

    async fn connect(&self, address: &str, urgency: Urgency) -> Result<Proved> {
        self.connect_within(HANDSHAKE_LIMIT, address, urgency).await
    }

    async fn connect_within(
        &self,
        limit: Duration,
        address: &str,
        urgency: Urgency,
    ) -> Result<Proved> {
        let dialling = async {
            let connecting = async {
                Ok(match urgency {
                    Urgency::Bulk => bulk::connect_unpaced(address).await?,
                    _ => TcpStream::connect(address).await?,
                })
            };
            let tcp = within(HANDSHAKE_LIMIT, connecting).await?;
            ensure!(
                tcp.peer_addr()?.ip().is_loopback() || self.credentials.has_secret(),
                "it lies beyond loopback, so this node needs --cluster-secret-file"
            );
            let is_abroad = self.abroad.lock().contains(address);
            let side = Side::Dialler { urgency, is_abroad, is_to_router: !self.dials_stores };
            let proved = within(limit, secure(tcp, &self.credentials, side)).await?;
            ensure!(self.dials_stores || !proved.peer.is_store, "it has only a store's secret");
            Ok(proved)
        };
        let outcome = dialling.await;
        if let Some(was_reached) = self.reached.lock().get_mut(address) {
            *was_reached = outcome.is_ok();
        }
        outcome.with_context(|| format!("cannot link to {address}"))
    }

    /// Starts listening. A node does so once.
    pub async fn listen<Out, In>(&self) -> Result<Listener<Out, In>> {
        let socket = self.socket.lock().take().context("this node already listens")?;
        let address = socket.local_addr()?;
        let tcp =
            socket.listen(ACCEPT_QUEUE).with_context(|| format!("cannot listen on {address}"))?;
        // A dialler that is slow to greet then takes no place among the handshakes.
        backoff::defer_accepting(&tcp, HANDSHAKE_LIMIT);
        info!(%address, advertised = %self.advertised, "listening for other nodes");
        Ok(Listener {
            tcp,
            credentials: self.credentials.clone(),
            patient: Handle::current(),
            handshakes: JoinSet::new(),
            is_full: watch::Sender::default(),
            bulk: None,
            messages: PhantomData,
        })
    }
}

fn advertised(given: Option<&str>, bound: SocketAddr) -> String {
    let Some(given) = given else { return bound.to_string() };
    if let Ok(ip) = given.parse() {
        SocketAddr::new(ip, bound.port()).to_string()
    } else if given.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok()) {
        given.to_owned()
    } else {
        format!("{given}:{}", bound.port())
    }
}

async fn within<T>(limit: Duration, handshake: impl Future<Output = Result<T>>) -> Result<T> {
    let outcome = timeout(limit, handshake).await.ok();
    outcome.with_context(|| format!("no answer within {limit:?}"))?
}

async fn secure(tcp: TcpStream, credentials: &Credentials, side: Side) -> Result<Proved> {
    tune(&tcp)?;
    credentials.shake_hands(tcp, side).await
}

fn tune(tcp: &TcpStream) -> Result<()> {
    tcp.set_nodelay(true)?;
    Ok(backoff::set_timers(&SockRef::from(tcp))?)
}

pub struct Listener<Out, In> {
    tcp: TcpListener,
    credentials: Arc<Credentials>,
    patient: Handle,
    handshakes: JoinSet<Option<Proved>>,
    /// No more handshakes can begin.
    is_full: watch::Sender<bool>,
    bulk: Option<bulk::Server>,
    messages: PhantomData<fn(Out) -> In>,
}

impl<Out: Serialize, In: DeserializeOwned> Listener<Out, In> {
    /// Has `runtime` watch and write the sockets of patient links. Read them there too.
    pub fn serve_patient_links_on(&mut self, runtime: Handle) {
        self.patient = runtime;
    }

    /// Has `handler` serve the bulk links that [`accept`](Self::accept) meets, for as long as this
    /// listener lasts. Without one, they are closed.
    pub fn serve_bulk_links_with(&mut self, handler: BulkHandler) {
        self.bulk = Some(bulk::Server::new(&self.tcp, handler));
    }

    /// The next link whose other end has proved the secret. Cancel-safe.
    pub async fn accept(&mut self) -> (Sender<Out>, Receiver<In>) {
        loop {
            let is_full = self.handshakes.len() >= MAX_HANDSHAKES;
            self.is_full.send_if_modified(|was| std::mem::replace(was, is_full) != is_full);
            tokio::select! {
                Some(finished) = self.handshakes.join_next() => {
                    match (finished, &mut self.bulk) {
                        (Ok(Some(it)), bulk) if it.urgency != Urgency::Bulk => {
                            bulk.iter().for_each(|bulk| bulk.pass_on(&it.stream));
                            return channel::open(it);
                        }
                        (Ok(Some(it)), Some(bulk)) => bulk.serve(it),
                        _ => {}
                    }
                }
                accepted = self.tcp.accept(), if !is_full => {
                    match accepted {
                        Ok((tcp, from)) => self.begin_handshake(tcp, from),
                        Err(error) => {
                            warn!("cannot accept a link (is `ulimit -n` too low?): {error}");
                            sleep(Duration::from_millis(250)).await;
                        }
                    }
                }
            }
        }
    }

    fn begin_handshake(&mut self, tcp: TcpStream, from: SocketAddr) {
        let credentials = self.credentials.clone();
        let is_full = self.is_full.subscribe();
        let side = Side::Listener { patient: self.patient.clone(), is_full: is_full.clone() };
        self.handshakes.spawn(async move {
            let stream = tokio::select! {
                biased;
                stream = within(PATIENCE, secure(tcp, &credentials, side)) => stream,
                () = crowded_out(HANDSHAKE_LIMIT, is_full) => {
                    Err(anyhow!("no answer within {HANDSHAKE_LIMIT:?}, while others wait"))
                }
            };
            // A port probe or an abandoned dial ends in a bare I/O error, and is not worth a line.
            if let Err(error) = &stream
                && !error.is::<std::io::Error>()
            {
                warn!("refused a link from {from}: {error:#}");
            }
            stream.ok()
        });
    }
}
