//! A client that is cheap enough to fill a large router from the same machine.

use std::collections::VecDeque;
use std::io::{ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::{Buf, Bytes};
use parking_lot::{Mutex, MutexGuard};
use rustix::event::epoll::EventFlags;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::chats::{self, Chats};
use crate::http1::Http1;
use crate::http2::Http2;
use crate::polling::Poller;
use crate::stream::{Seen, Stream};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    port: u16,
    #[command(flatten)]
    chats: chats::Args,
    /// Chats begun a second
    #[arg(long)]
    rate: f64,
    /// Begin none while so many have no answer yet, which finds what the router can take
    #[arg(long)]
    most_waiting: Option<usize>,
    /// Use HTTP/2, with up to so many streams on a connection
    #[arg(long)]
    http2: Option<usize>,
    /// Spread the chats over at least so many connections that have room, as a balancer would
    #[arg(long, default_value_t = 1)]
    spread: usize,
    /// Use TLS, and trust this certificate
    #[arg(long)]
    certificate: Option<PathBuf>,
    /// Check only how many tokens an answer has
    #[arg(long)]
    count_only: bool,
    #[arg(long, default_value_t = 1)]
    threads: usize,
}

pub type Outbox = VecDeque<Bytes>;

pub trait Protocol {
    fn begin(&mut self, stream: Stream, body: Vec<Bytes>, out: &mut Outbox);

    /// Returns how much of `input` it has dealt with.
    fn take(&mut self, input: &[u8], now: Instant, tally: &mut Tally, out: &mut Outbox) -> usize;

    /// Ends the streams that are open.
    fn close(&mut self, tally: &mut Tally);
}

/// One thread's.
#[derive(Default)]
pub struct Tally {
    pub seen: Seen,
    waiting: usize,
    just_ended: usize,
}

impl Tally {
    pub fn accept(&mut self, stream: &mut Stream) {
        stream.is_accepted = true;
        self.waiting -= 1;
    }

    pub fn end(&mut self, stream: Stream) {
        self.waiting -= usize::from(!stream.is_accepted);
        self.just_ended += 1;
        stream.end(&mut self.seen);
    }
}

trait Socket: Read + Write {}
impl<T: Read + Write> Socket for T {}

struct Connection {
    socket: Box<dyn Socket>,
    is_plain: bool,
    protocol: Box<dyn Protocol>,
    input: Vec<u8>,
    out: Outbox,
}

impl Connection {
    fn flush(&mut self) {
        while !self.out.is_empty() {
            let slices = Vec::from_iter(self.out.iter().take(64).map(|it| IoSlice::new(it)));
            let Ok(mut written) = self.socket.write_vectored(&slices) else { return };
            while let Some(piece) = self.out.pop_front_if(|it| it.len() <= written) {
                written -= piece.len();
            }
            self.out.front_mut().into_iter().for_each(|it| it.advance(written));
        }
        _ = self.socket.flush();
    }

    /// Says whether it is still open.
    fn read(&mut self, buffer: &mut [u8], tally: &mut Tally) -> bool {
        loop {
            let read = match self.socket.read(buffer) {
                Ok(0) => return false,
                Ok(read) => read,
                Err(error) => return error.kind() == ErrorKind::WouldBlock,
            };
            self.input.extend_from_slice(&buffer[..read]);
            let taken = self.protocol.take(&self.input, Instant::now(), tally, &mut self.out);
            self.input.drain(..taken);
            // A refusal may have the connection's end right behind it.
            if self.is_plain && read < buffer.len() && tally.just_ended == 0 {
                return true;
            }
        }
    }
}

struct Client<'a> {
    args: &'a Args,
    chats: Chats<'a>,
    tls: Option<Arc<ClientConfig>>,
}

impl Client<'_> {
    fn connect(&self, poller: &Poller, key: usize) -> Result<Connection> {
        let tcp = TcpStream::connect(("127.0.0.1", self.args.port))?;
        tcp.set_nodelay(true)?;
        tcp.set_nonblocking(true)?;
        poller.watch(&tcp, key, EventFlags::IN | EventFlags::OUT | EventFlags::ET)?;
        let socket: Box<dyn Socket> = match self.tls.clone() {
            Some(tls) => Box::new(StreamOwned::new(
                ClientConnection::new(tls, "localhost".try_into()?)?,
                tcp,
            )),
            None => Box::new(tcp),
        };
        let mut out = Outbox::new();
        let protocol: Box<dyn Protocol> = match self.args.http2 {
            Some(_) => Box::new(Http2::new(&mut out)),
            None => Box::new(Http1::default()),
        };
        Ok(Connection { socket, is_plain: self.tls.is_none(), protocol, input: Vec::new(), out })
    }

    fn drive(&self, tally: &Mutex<Tally>) -> Result<()> {
        let Args { rate, most_waiting, http2, threads, spread, .. } = *self.args;
        let (mut poller, mut buffer) = (Poller::new()?, vec![0; 1 << 18]);
        // Each free place for a stream names its connection.
        let (mut connections, mut free) = (Vec::<Option<Connection>>::new(), VecDeque::new());
        let mut due = Instant::now();
        loop {
            let (ready, mut tally) = (poller.ready()?, tally.lock());
            for key in ready {
                let Some(connection) = &mut connections[key] else { continue };
                if connection.read(&mut buffer, &mut tally) {
                    connection.flush();
                } else {
                    connection.protocol.close(&mut tally);
                    connections[key] = None;
                }
                free.extend(std::iter::repeat_n(key, std::mem::take(&mut tally.just_ended)));
            }
            let now = Instant::now();
            while due <= now {
                if most_waiting.is_none_or(|most| tally.waiting < most.div_ceil(threads)) {
                    while free.len() <= (spread.div_ceil(threads) - 1) * http2.unwrap_or(1) {
                        free.extend(std::iter::repeat_n(connections.len(), http2.unwrap_or(1)));
                        connections.push(None);
                    }
                    let place = if spread > 1 { fastrand::usize(..free.len()) } else { 0 };
                    let key = free.swap_remove_front(place).expect("one has been added");
                    let it = match &mut connections[key] {
                        Some(open) => open,
                        closed => closed.insert(self.connect(&poller, key)?),
                    };
                    let stream = Stream::new(due, &self.args.chats, !self.args.count_only);
                    it.protocol.begin(stream, self.chats.next(), &mut it.out);
                    it.flush();
                    tally.waiting += 1;
                }
                due +=
                    Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() * threads as f64 / rate);
            }
            MutexGuard::unlock_fair(tally);
        }
    }
}

pub fn run(args: Args) -> Result<()> {
    let tls = args.certificate.as_ref().map(|file| {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(file)?)?;
        let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
        let config = config.with_safe_default_protocol_versions()?.with_root_certificates(roots);
        let mut config = config.with_no_client_auth();
        config.alpn_protocols.extend(args.http2.map(|_| b"h2".to_vec()));
        anyhow::Ok(Arc::new(config))
    });
    let client = Client { args: &args, chats: Chats::new(&args.chats)?, tls: tls.transpose()? };
    let tallies = Vec::from_iter((0..args.threads).map(|_| Mutex::<Tally>::default()));
    std::thread::scope(|scope| {
        for tally in &tallies {
            scope.spawn(|| client.drive(tally).expect("the router takes connections"));
        }
        for _ in std::io::stdin().lines() {
            let seen = tallies.iter().map(|it| std::mem::take(&mut it.lock().seen));
            println!("{}", seen.fold(Seen::default(), Seen::add).report());
        }
        std::process::exit(0)
    })
}
