//! Sends requests over kept-alive connections, and reads the router's CPU time around them.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::stream;
use http_body_util::combinators::BoxBody;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde_json::json;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::answers::{Exchange, Sample};
use crate::prompts::{self, Form, Prompts, STREAM_TOKENS};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    port: u16,
    /// Use TLS, and trust this certificate for localhost
    #[arg(long)]
    certificate: Option<PathBuf>,
    /// The tenant's key
    #[arg(long)]
    key: Option<String>,
    /// The router's processes
    #[arg(long, value_delimiter = ',')]
    pids: Vec<u32>,
    #[arg(long, default_value_t = 16)]
    connections: usize,
    /// Untimed requests. The first are for each repository in turn, if that many can be sent
    #[arg(long, default_value_t = 0)]
    warm_up: usize,
    #[arg(long)]
    seconds: f64,
    /// Poisson arrivals a second [default: each connection sends as soon as it can]
    #[arg(long)]
    rate: Option<f64>,
    /// Spread the connections' first requests over this many seconds
    #[arg(long, default_value_t = 0.0)]
    ramp: f64,
    /// Count 429s, which otherwise end the run. Arrivals are then good only to a millisecond
    #[arg(long)]
    count_refusals: bool,
    /// Check a sample of the timed answers, which must come from this program's `workers`
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    prompts: prompts::Args,
}

struct Run {
    args: Args,
    prompts: Prompts,
    sample: Sample,
    body_bytes: AtomicUsize,
    refusals: AtomicUsize,
    open: AtomicUsize,
    most_open: AtomicUsize,
}

type Connection = SendRequest<BoxBody<Bytes, std::convert::Infallible>>;

pub async fn run(args: Args) -> anyhow::Result<()> {
    let prompts = Prompts::new(&args.prompts)?;
    let [body_bytes, refusals, open, most_open] = Default::default();
    let sample = Sample::default();
    let run: &'static Run =
        Box::leak(Box::new(Run { args, prompts, sample, body_bytes, refusals, open, most_open }));
    run.warm_up().await?;
    run.body_bytes.store(0, Relaxed);
    run.refusals.store(0, Relaxed);
    run.sample.take();
    let (start, cpu_before) = (Instant::now(), run.router_cpu_ms()?);
    let end = start + Duration::from_secs_f64(run.args.seconds);
    let next_arrival = Arc::new(Mutex::new(start + Duration::from_millis(100)));
    let tasks = (0..run.args.connections).map(|number| match run.args.rate {
        None => tokio::spawn(run.closed_loop(number, end)),
        Some(rate) if run.args.count_refusals => {
            tokio::spawn(run.wide_open_loop(rate, next_arrival.clone(), end))
        }
        Some(rate) => {
            let next_arrival = next_arrival.clone();
            tokio::task::spawn_blocking(move || run.open_loop(rate, &next_arrival, end))
        }
    });
    let mut latencies = Vec::new();
    for outcome in try_join_all(tasks).await? {
        latencies.extend(outcome?);
    }
    latencies.sort_unstable();
    let requests = latencies.len();
    ensure!(requests > 0, "no request was sent");
    let quantile_ms = |q: f64| latencies[(requests as f64 * q) as usize].as_secs_f64() * 1e3;
    let mut report = json!({
        "requests": requests,
        "rate": requests as f64 / start.elapsed().as_secs_f64(),
        "cpu_ms": (run.router_cpu_ms()? - cpu_before) / requests as f64,
        "p50_ms": quantile_ms(0.5),
        "p99_ms": quantile_ms(0.99),
        "p999_ms": quantile_ms(0.999),
        "body_bytes": run.body_bytes.load(Relaxed) / requests,
        "refusals": run.refusals.load(Relaxed),
        "most_open": run.most_open.load(Relaxed),
    });
    if run.args.check {
        report["checked"] =
            run.sample.check(&run.args.prompts.tokenizer, run.prompts.kind())?.into();
    }
    println!("{report}");
    Ok(())
}

impl Run {
    /// User and system time, which `/proc` gives in hundredths of a second.
    fn router_cpu_ms(&self) -> anyhow::Result<f64> {
        let mut ticks = 0.0;
        for pid in &self.args.pids {
            let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
            let (_, fields) = stat.rsplit_once(") ").context("an odd /proc/PID/stat")?;
            for field in fields.split(' ').skip(11).take(2) {
                ticks += field.parse::<f64>()?;
            }
        }
        Ok(ticks * 10.0)
    }

    async fn warm_up(&'static self) -> anyhow::Result<()> {
        let Args { warm_up, prompts: prompts::Args { repositories, .. }, .. } = self.args;
        // Drawing alone leaves a large population as it would be after that much real traffic.
        let in_turn = if repositories <= 1000 { repositories } else { 0 };
        let next = Arc::new(AtomicUsize::new(0));
        let tasks = (0..16.min(warm_up)).map(|_| {
            let next = next.clone();
            tokio::spawn(async move {
                let mut connection = self.connect().await?;
                while let Some(number) = Some(next.fetch_add(1, Relaxed)).filter(|&n| n < warm_up) {
                    let body = match number < in_turn {
                        true => self.prompts.primer(number as u64),
                        false => self.prompts.body(self.prompts.draw_repository()),
                    };
                    self.exchange(&mut connection, body).await?;
                }
                anyhow::Ok(())
            })
        });
        try_join_all(tasks).await?.into_iter().collect()
    }

    async fn closed_loop(&self, number: usize, end: Instant) -> anyhow::Result<Vec<Duration>> {
        let delay = self.args.ramp * number as f64 / self.args.connections as f64;
        tokio::time::sleep(Duration::from_secs_f64(delay)).await;
        let (mut connection, mut latencies) = (self.connect().await?, Vec::new());
        while latencies.is_empty() || Instant::now() < end {
            let body = self.prompts.body(self.prompts.draw_repository());
            let sent = Instant::now();
            self.exchange(&mut connection, body).await?;
            latencies.push(sent.elapsed());
        }
        Ok(latencies)
    }

    /// Times from each request's scheduled send. It has a thread to itself, because an async sleep
    /// is only good to a millisecond.
    fn open_loop(
        &self,
        rate: f64,
        next_arrival: &Mutex<Instant>,
        end: Instant,
    ) -> anyhow::Result<Vec<Duration>> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (mut connection, mut latencies) = (runtime.block_on(self.connect())?, Vec::new());
        loop {
            let body = self.prompts.body(self.prompts.draw_repository());
            let due = claim_arrival(next_arrival, rate);
            if due > end {
                return Ok(latencies);
            }
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            runtime.block_on(self.exchange(&mut connection, body))?;
            latencies.push(due.elapsed());
        }
    }

    /// The same for thousands of connections, which a router needs to have a backlog to refuse.
    async fn wide_open_loop(
        &self,
        rate: f64,
        next_arrival: Arc<Mutex<Instant>>,
        end: Instant,
    ) -> anyhow::Result<Vec<Duration>> {
        let (mut connection, mut latencies) = (self.connect().await?, Vec::new());
        while let Some(due) =
            Some(claim_arrival(&next_arrival, rate)).filter(|&due| due.max(Instant::now()) <= end)
        {
            tokio::time::sleep_until(due.into()).await;
            let body = self.prompts.body(self.prompts.draw_repository());
            self.exchange(&mut connection, body).await?;
            latencies.push(due.elapsed());
        }
        Ok(latencies)
    }

    async fn connect(&self) -> anyhow::Result<Connection> {
        let socket = TcpStream::connect(("127.0.0.1", self.args.port)).await?;
        socket.set_nodelay(true)?;
        let Some(certificate) = &self.args.certificate else { return speak_http(socket).await };
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(certificate)?)?;
        let config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let connector = TlsConnector::from(Arc::new(config));
        speak_http(connector.connect("localhost".try_into()?, socket).await?).await
    }

    /// Any response but a whole answer ends the run, so that no router gains by refusing.
    async fn exchange(
        &self,
        connection: &mut Connection,
        mut body: Vec<Bytes>,
    ) -> anyhow::Result<()> {
        // hyper writes at most 16 pieces at a time.
        if body.len() > 16 {
            body = vec![body.concat().into()];
        }
        let length: usize = body.iter().map(Bytes::len).sum();
        self.body_bytes.fetch_add(length, Relaxed);
        let frames = stream::iter(body.clone().into_iter().map(|piece| Ok(Frame::data(piece))));
        let mut request = Request::post(self.prompts.path());
        if let Some(key) = &self.args.key {
            request = request.header("authorization", format!("Bearer {key}"));
        }
        let request = request
            .header("host", "localhost")
            .header("content-type", "application/json")
            .header("content-length", length)
            .body(StreamBody::new(frames).boxed())?;
        connection.ready().await?;
        let response = connection.send_request(request).await?;
        let (status, closes) = (response.status(), response.headers().contains_key("connection"));
        self.most_open.fetch_max(self.open.fetch_add(1, Relaxed) + 1, Relaxed);
        let (mut frames, mut answer) = (response.into_body(), Vec::new());
        while let Some(frame) = frames.frame().await {
            answer.extend_from_slice(frame?.data_ref().map_or(&[], |data| data));
        }
        self.open.fetch_sub(1, Relaxed);
        if self.args.count_refusals && status == StatusCode::TOO_MANY_REQUESTS {
            self.refusals.fetch_add(1, Relaxed);
            if closes {
                *connection = self.connect().await?;
            }
            return Ok(());
        }
        let is_whole = self.args.prompts.form != Form::Stream
            || (answer.trim_ascii_end().ends_with(b"[DONE]")
                && memchr::memmem::find_iter(&answer, br#""content":"#).count()
                    >= STREAM_TOKENS as usize);
        let ending = String::from_utf8_lossy(&answer[answer.len().saturating_sub(300)..]);
        ensure!(status.is_success() && is_whole, "{status}: {ending}");
        self.prompts.sessions.iter().for_each(|it| it.answered(&body[0]));
        self.sample.offer(Exchange { body, response: answer });
        Ok(())
    }
}

fn claim_arrival(next: &Mutex<Instant>, rate: f64) -> Instant {
    let mut next = next.lock();
    *next += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / rate);
    *next
}

async fn speak_http(
    socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> anyhow::Result<Connection> {
    let (connection, driver) = handshake(TokioIo::new(socket)).await?;
    tokio::spawn(driver);
    Ok(connection)
}
