//! What two nodes say before any message moves.
//!
//! 1. Each sends the magic, the wire version, and a frame with its [`Greeting`].
//! 2. TLS begins, if both use it.
//! 3. The dialler sends its proof. The listener sends its own only if that one is right, so a
//!    stranger who connects gets nothing to guess the secret against.
//! 4. Each refuses the other if that is of another cluster, unless the dialler meant another cell.
//!
//! A proof is an HMAC of the prover's side, both greetings and a value that TLS derives from the
//! session's keys. It is worthless in the other direction and on any other connection.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::hmac;
use quillpath_core::stamp::ClusterId;
use quillpath_core::wire::{Feature, Greeting, Release, Revision, VERSION, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_rustls::TlsStream;
use tokio_util::either::Either;

use super::keys::Keys;
use super::tls::Tls;
use super::{LinkArgs, Rivals, Urgency};
use crate::release;
use crate::renewal::Renewed;

/// The magic and the version stay at the front of the greeting in every release.
const MAGIC: &[u8; 9] = b"quillpath";
/// A greeting may grow to this. It is read before anything is proved.
const MAX_GREETING_BYTES: u32 = 1024;
const PROOF_BYTES: usize = 32;
/// A full queue of the kernel's passes at this pace before a node in it gives up.
const GREETING_TIME: Duration = Duration::from_millis(80);
pub const WRONG_SECRET: &str = "it does not hold the same --cluster-secret-file as this node";

pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

pub enum Side {
    Dialler {
        urgency: Urgency,
        is_abroad: bool,
        /// A node without a cluster joins that of the first router which it reaches.
        is_to_router: bool,
    },
    Listener {
        /// It serves the link if the dialler says that it is patient.
        patient: Handle,
        /// Whether other connections have to wait for this one's place.
        is_full: watch::Receiver<bool>,
    },
}

impl Side {
    /// Resolves when a connection that has not greeted must make way. A node greets at once.
    async fn is_crowded_out(&self) {
        let Self::Listener { is_full, .. } = self else { return std::future::pending().await };
        crowded_out(GREETING_TIME, is_full.clone()).await
    }
}

/// Resolves once a connection has had its `time`, and others wait for its place.
pub async fn crowded_out(time: Duration, mut is_full: watch::Receiver<bool>) {
    tokio::time::sleep(time).await;
    _ = is_full.wait_for(|&is_full| is_full).await;
}

/// A connection on which both ends have proved the secret.
pub struct Proved {
    pub stream: Stream,
    pub urgency: Urgency,
    /// The runtime that is told when the socket is ready.
    pub runtime: Handle,
    pub peer: Peer,
}

/// What a handshake has shown of the other end.
#[derive(Clone, Copy, Debug)]
pub struct Peer {
    /// It has proved only a store's secret.
    pub is_store: bool,
    /// Its cluster, if that is another cell's.
    pub foreign: Option<ClusterId>,
    pub release: Release,
    pub revision: Revision,
    /// It sees another address in place of this end's own.
    pub is_proxied: bool,
}

pub struct Credentials {
    pub keys: Keys,
    has_secret: bool,
    pub cluster: OnceLock<ClusterId>,
    pub tls: Option<Renewed<Tls>>,
    pub rivals: Rivals,
}

impl Credentials {
    pub fn load(args: &LinkArgs) -> Result<Self> {
        let path = args.cluster_secret_file.as_deref();
        let cluster = args.cluster_id.map(OnceLock::from).unwrap_or_default();
        let (keys, tls) = (Keys::read(path)?, Tls::load(args)?);
        Ok(Self { keys, has_secret: path.is_some(), cluster, tls, rivals: Rivals::default() })
    }

    pub fn has_secret(&self) -> bool {
        self.has_secret
    }

    pub async fn shake_hands(&self, mut tcp: TcpStream, side: Side) -> Result<Proved> {
        let (dialling, urgency, is_abroad, is_to_router) = match side {
            Side::Dialler { urgency, is_abroad, is_to_router } => {
                (true, urgency, is_abroad, is_to_router)
            }
            Side::Listener { .. } => (false, Urgency::Prompt, false, false),
        };
        let greeting = self.greeting(urgency, is_abroad, tcp.peer_addr()?)?;
        let mut ours = [&MAGIC[..], &VERSION.to_le_bytes()].concat();
        frame::encode(&greeting, &mut ours)?;
        tcp.write_all(&ours).await?;
        let (theirs, heard) = tokio::select! {
            biased;
            heard = read_greeting(&mut tcp) => heard?,
            () = side.is_crowded_out() => Err(io::Error::from(io::ErrorKind::TimedOut))?,
        };
        let Greeting { release, knows: revision, is_store, urgency: asked, .. } = heard;
        ensure!(greeting.suits(&heard), too_far_apart(release));
        ensure!(
            heard.uses_tls == greeting.uses_tls,
            "only one of the two nodes has --cluster-tls-cert"
        );
        // A NAT changes a dialler's host and, as a rule, keeps its port. A proxy takes another port.
        let own = tcp.local_addr()?;
        let is_proxied = heard.sees.is_some_and(|seen| {
            seen.port() != own.port() || !dialling && seen.ip() != own.ip().to_canonical()
        });
        let (mut runtime, urgency) = (Handle::current(), if dialling { urgency } else { asked });
        let other = match (side, asked) {
            (Side::Listener { patient, .. }, Urgency::Patient | Urgency::Trunk) => Some(patient),
            (Side::Listener { .. }, Urgency::Prompt) => crate::cores::next(),
            _ => None,
        };
        if let Some(other) = other {
            runtime = other;
            let _inside = runtime.enter();
            tcp = TcpStream::from_std(tcp.into_std()?)?;
        }
        let (mut stream, session) = match &self.tls {
            Some(tls) => tls.get().begin(tcp, dialling).await?,
            None => (Either::Left(tcp), [0; 32]),
        };
        let key = self.keys.shared(is_store);
        let our_claim = [&[dialling.into()], &ours[..], &theirs, &session].concat();
        let their_claim = [&[(!dialling).into()], &theirs[..], &ours, &session].concat();
        let prove = || hmac::sign(&key, &our_claim).as_ref().to_vec();

        if dialling {
            send(&mut stream, &prove()).await?;
        }
        let mut their_proof = [0; PROOF_BYTES];
        stream.read_exact(&mut their_proof).await?;
        let proved = hmac::verify(&key, &their_claim, &their_proof).is_ok();
        if !dialling {
            // Zeros in place of a proof let the dialler name the cause.
            send(&mut stream, &if proved { prove() } else { vec![0; PROOF_BYTES] }).await?;
        }
        ensure!(proved, WRONG_SECRET);
        if let Some(theirs) = heard.cluster.filter(|_| is_to_router && !is_store) {
            self.cluster.get_or_init(|| theirs);
        }
        // A prompt link may be a command's, or be meant for another cell.
        let is_joining = matches!(asked, Urgency::Patient | Urgency::Trunk);
        if let Some(theirs) = heard.cluster.filter(|_| !dialling && !heard.is_abroad)
            && self.cluster.get().is_none_or(|ours| is_joining && *ours != theirs)
        {
            self.rivals.note_cluster(theirs);
        }
        let both = heard.cluster.zip(self.cluster.get()).filter(|(theirs, ours)| theirs != *ours);
        if let Some((theirs, ours)) = both.filter(|_| !is_abroad && !heard.is_abroad) {
            bail!("it belongs to the cluster {theirs}, and this node to the cluster {ours}");
        }
        let foreign = both.map(|it| it.0);
        Ok(Proved {
            stream,
            urgency,
            runtime,
            peer: Peer { is_store, foreign, release, revision, is_proxied },
        })
    }

    fn greeting(
        &self,
        urgency: Urgency,
        is_abroad: bool,
        other_end: SocketAddr,
    ) -> Result<Greeting> {
        let mut challenge = [0; _];
        // The library's own generator takes 50 ms to seed, in every process of a fleet that starts.
        getrandom::fill(&mut challenge).ok().context("the system gave no random bytes")?;
        Ok(Greeting {
            release: release::current(),
            knows: Revision::of(Feature::NEWEST),
            requires: Revision::of(Feature::REQUIRED),
            uses_tls: self.tls.is_some(),
            is_store: self.keys.are_a_stores(),
            cluster: self.cluster.get().copied(),
            is_abroad,
            urgency,
            challenge,
            sees: Some(other_end),
        })
    }
}

/// Also returns the bytes, since a proof covers fields that this release does not know.
async fn read_greeting(tcp: &mut TcpStream) -> Result<(Vec<u8>, Greeting)> {
    let mut magic = [0; MAGIC.len()];
    tcp.read_exact(&mut magic).await?;
    ensure!(&magic == MAGIC, "it is not a Quillpath node's --listen port");
    let version = tcp.read_u32_le().await?;
    let age = if version < VERSION { "earlier" } else { "later" };
    ensure!(
        version == VERSION,
        too_far_apart(format_args!("{age} than this one (wire version {version})"))
    );
    let length = tcp.read_u32_le().await?;
    ensure!(length <= MAX_GREETING_BYTES, "its greeting is too long");
    let mut body = vec![0; length as usize];
    tcp.read_exact(&mut body).await?;
    let greeting = frame::decode_body(&body).context("its greeting cannot be read")?;
    Ok(([&magic[..], &version.to_le_bytes(), &length.to_le_bytes(), &body].concat(), greeting))
}

fn too_far_apart(theirs: impl Display) -> String {
    format!(
        "its release is {theirs}, which cannot work with this node's, {}: \
         stop the earlier nodes, run `quillpath migrate` on their folders and start them with the \
         later program; see docs/upgrading.md",
        release::current()
    )
}

async fn send(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}
