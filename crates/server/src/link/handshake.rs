//! What two nodes say before any message moves.
//!
//! 1. Each sends a greeting: its wire version, whether it uses TLS, the link's urgency and a fresh
//!    challenge.
//! 2. TLS begins, if both use it.
//! 3. The dialler sends its proof. The listener sends its own only if that one is right, so a
//!    stranger who connects gets nothing to guess the secret against.
//!
//! A proof is an HMAC of the prover's side, both greetings and a value that TLS derives from the
//! session's keys. It is worthless in the other direction and on any other connection.

use std::io;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::{hmac, rand};
use quillpath_core::model::KeySeed;
use quillpath_core::wire::VERSION;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_rustls::TlsStream;
use tokio_util::either::Either;

use super::tls::Tls;
use super::{LinkArgs, Urgency};
use crate::secret::Secret;

/// The magic and the version stay at the front of the greeting in every release.
const MAGIC: &[u8; 9] = b"quillpath";
const CHALLENGE_BYTES: usize = 32;
const PROOF_BYTES: usize = 32;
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
}

pub struct Credentials {
    key: hmac::Key,
    has_secret: bool,
    tls: Option<Tls>,
}

impl Credentials {
    /// No handshake signs this text, so none reveals the seed.
    pub fn key_seed(&self) -> KeySeed {
        let tag = hmac::sign(&self.key, b"quillpath-key-seed-1");
        KeySeed(tag.as_ref().try_into().expect("HMAC-SHA-256 gives 32 bytes"))
    }

    pub fn load(args: &LinkArgs) -> Result<Self> {
        let path = args.cluster_secret_file.as_deref();
        let secret = path.map(|path| Secret::read("--cluster-secret-file", path)).transpose()?;
        // Block keys follow from it, so leaving the mark out would empty the stores of a cluster
        // whose copies all have one.
        if secret.as_ref().and_then(Secret::unmarked).is_some() {
            tracing::warn!(
                "--cluster-secret-file begins with a byte-order mark, which counts as part of the \
                 secret: this node links only to those whose copy has one too"
            );
        }
        let key = hmac::Key::new(hmac::HMAC_SHA256, secret.as_ref().map_or(&[], Secret::as_saved));
        Ok(Self { key, has_secret: secret.is_some(), tls: Tls::load(args)? })
    }

    pub fn has_secret(&self) -> bool {
        self.has_secret
    }

    pub async fn shake_hands(&self, mut tcp: TcpStream, mut side: Side) -> Result<Proved> {
        let (dialling, urgency) = match side {
            Side::Dialler(urgency) => (true, urgency),
            Side::Listener { .. } => (false, Urgency::Prompt),
        };
        let ours = self.greeting(urgency)?;
        tcp.write_all(&ours).await?;
        let (theirs, asked) = tokio::select! {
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
        let our_claim = [&[dialling.into()], &ours[..], &theirs, &session].concat();
        let their_claim = [&[(!dialling).into()], &theirs[..], &ours, &session].concat();
        let our_proof = hmac::sign(&self.key, &our_claim);

        if dialling {
            send(&mut stream, our_proof.as_ref()).await?;
        }
        let mut their_proof = [0; PROOF_BYTES];
        stream.read_exact(&mut their_proof).await?;
        let proved = hmac::verify(&self.key, &their_claim, &their_proof).is_ok();
        if !dialling {
            // Zeros in place of a proof let the dialler name the cause.
            send(&mut stream, if proved { our_proof.as_ref() } else { &[0; PROOF_BYTES] }).await?;
        }
        ensure!(proved, WRONG_SECRET);
        Ok(Proved { stream, urgency, runtime })
    }

    fn greeting(&self, urgency: Urgency) -> Result<Vec<u8>> {
        let mut challenge = [0; CHALLENGE_BYTES];
        rand::fill(&mut challenge).ok().context("the system gave no random bytes")?;
        let flags = [self.tls.is_some().into(), urgency as u8];
        Ok([&MAGIC[..], &VERSION.to_le_bytes(), &flags, &challenge].concat())
    }

    async fn read_greeting(&self, tcp: &mut TcpStream) -> Result<(Vec<u8>, Urgency)> {
        let mut magic = [0; MAGIC.len()];
        tcp.read_exact(&mut magic).await?;
        ensure!(&magic == MAGIC, "it is not a Quillpath node's --listen port");
        let version = tcp.read_u32_le().await?;
        ensure!(version == VERSION, "it speaks wire version {version}, and this node {VERSION}");
        let mut rest = [0; 2 + CHALLENGE_BYTES];
        tcp.read_exact(&mut rest).await?;
        ensure!(
            rest[0] == u8::from(self.tls.is_some()),
            "only one of the two nodes has --cluster-tls-cert"
        );
        let urgency = match rest[1] {
            0 => Urgency::Prompt,
            1 => Urgency::Patient,
            _ => Urgency::Bulk,
        };
        Ok(([&magic[..], &version.to_le_bytes(), &rest].concat(), urgency))
    }
}

async fn send(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}
