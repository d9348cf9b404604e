//! What two nodes say before any message moves.
//!
//! 1. Each sends a greeting: its wire version, whether it uses TLS, whether it has only a
//!    [store's secret](super::keys), the link's urgency and a fresh challenge.
//! 2. TLS begins, if both use it.
//! 3. The dialler sends its proof. The listener sends its own only if that one is right, so a
//!    stranger who connects gets nothing to guess the secret against.
//!
//! A proof is the prover's wall clock, and an HMAC of that, its side, both greetings and a value that
//! TLS derives from the session's keys. It is worthless in the other direction and on any other
//! connection.

use std::io;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::{hmac, rand};
use quillpath_core::wire::VERSION;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_rustls::TlsStream;
use tokio_util::either::Either;

use super::keys::Keys;
use super::tls::Tls;
use super::{LinkArgs, Urgency};
use crate::ledger::unix_time;

/// The magic and the version stay at the front of the greeting in every release.
const MAGIC: &[u8; 9] = b"quillpath";
const CHALLENGE_BYTES: usize = 32;
const PROOF_BYTES: usize = 8 + 32;
/// The bits of a greeting's first flags.
const USES_TLS: u8 = 1;
const IS_STORE: u8 = 2;
/// A full queue of the kernel's passes at this pace before a node in it gives up.
const GREETING_TIME: Duration = Duration::from_millis(80);
const WRONG_SECRET: &str = "it does not hold the same --cluster-secret-file as this node";

pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

pub enum Side {
    Dialler(Urgency),
    Listener {
        /// It serves the link if the dialler says that it is patient.
        patient: Handle,
        /// Whether other connections have to wait for this one's place.
        is_full: watch::Receiver<bool>,
    },
}

impl Side {
    /// Resolves when a connection that has not greeted must make way. A node greets at once.
    async fn is_crowded_out(&mut self) {
        let Self::Listener { is_full, .. } = self else { return std::future::pending().await };
        tokio::time::sleep(GREETING_TIME).await;
        _ = is_full.wait_for(|&is_full| is_full).await;
    }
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
    /// The least by which its wall clock was ahead of ours, or behind if this is negative.
    pub ahead_ms: i64,
}

pub struct Credentials {
    pub keys: Keys,
    has_secret: bool,
    tls: Option<Tls>,
}

impl Credentials {
    pub fn load(args: &LinkArgs) -> Result<Self> {
        let path = args.cluster_secret_file.as_deref();
        Ok(Self { keys: Keys::read(path)?, has_secret: path.is_some(), tls: Tls::load(args)? })
    }

    pub fn has_secret(&self) -> bool {
        self.has_secret
    }

    pub async fn shake_hands(&self, mut tcp: TcpStream, mut side: Side) -> Result<Proved> {
        let (dialling, urgency) = match side {
            Side::Dialler(urgency) => (true, urgency),
            Side::Listener { .. } => (false, Urgency::Prompt),
        };
        let (ours, began) = (self.greeting(urgency)?, unix_ms());
        tcp.write_all(&ours).await?;
        let (theirs, asked, is_store) = tokio::select! {
            biased;
            greeting = self.read_greeting(&mut tcp) => greeting?,
            () = side.is_crowded_out() => Err(io::Error::from(io::ErrorKind::TimedOut))?,
        };
        let (mut runtime, urgency) = (Handle::current(), if dialling { urgency } else { asked });
        if let (Side::Listener { patient, .. }, Urgency::Patient) = (side, asked) {
            runtime = patient;
            let _inside = runtime.enter();
            tcp = TcpStream::from_std(tcp.into_std()?)?;
        }
        let (mut stream, session) = match &self.tls {
            Some(tls) => tls.begin(tcp, dialling).await?,
            None => (Either::Left(tcp), [0; 32]),
        };
        let key = self.keys.shared(is_store);
        let our_claim = [&[dialling.into()], &ours[..], &theirs, &session].concat();
        let their_claim = [&[(!dialling).into()], &theirs[..], &ours, &session].concat();
        let prove = || {
            let clock = unix_ms().to_le_bytes();
            [&clock, hmac::sign(&key, &[&our_claim[..], &clock].concat()).as_ref()].concat()
        };

        if dialling {
            send(&mut stream, &prove()).await?;
        }
        let mut their_proof = [0; PROOF_BYTES];
        stream.read_exact(&mut their_proof).await?;
        let (clock, tag) = their_proof.split_first_chunk().expect("a proof begins with a clock");
        let proved = hmac::verify(&key, &[&their_claim[..], clock].concat(), tag).is_ok();
        // It read its clock between our greeting and now.
        let clock = i64::from_le_bytes(*clock);
        let ahead_ms = clock.saturating_sub(clock.max(began).min(unix_ms()));
        if !dialling {
            // Zeros in place of a proof let the dialler name the cause.
            send(&mut stream, &if proved { prove() } else { vec![0; PROOF_BYTES] }).await?;
        }
        ensure!(proved, WRONG_SECRET);
        Ok(Proved { stream, urgency, runtime, peer: Peer { is_store, ahead_ms } })
    }

    fn greeting(&self, urgency: Urgency) -> Result<Vec<u8>> {
        let mut challenge = [0; CHALLENGE_BYTES];
        rand::fill(&mut challenge).ok().context("the system gave no random bytes")?;
        let [uses_tls, is_store] = [self.tls.is_some(), self.keys.are_a_stores()].map(u8::from);
        let flags = [(uses_tls * USES_TLS) | (is_store * IS_STORE), urgency as u8];
        Ok([&MAGIC[..], &VERSION.to_le_bytes(), &flags, &challenge].concat())
    }

    async fn read_greeting(&self, tcp: &mut TcpStream) -> Result<(Vec<u8>, Urgency, bool)> {
        let mut magic = [0; MAGIC.len()];
        tcp.read_exact(&mut magic).await?;
        ensure!(&magic == MAGIC, "it is not a Quillpath node's --listen port");
        let version = tcp.read_u32_le().await?;
        ensure!(version == VERSION, "it speaks wire version {version}, and this node {VERSION}");
        let mut rest = [0; 2 + CHALLENGE_BYTES];
        tcp.read_exact(&mut rest).await?;
        ensure!(
            (rest[0] & USES_TLS != 0) == self.tls.is_some(),
            "only one of the two nodes has --cluster-tls-cert"
        );
        let urgency = match rest[1] {
            0 => Urgency::Prompt,
            1 => Urgency::Patient,
            _ => Urgency::Bulk,
        };
        Ok(([&magic[..], &version.to_le_bytes(), &rest].concat(), urgency, rest[0] & IS_STORE != 0))
    }
}

fn unix_ms() -> i64 {
    unix_time().as_millis() as i64
}

async fn send(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}
