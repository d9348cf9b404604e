//! The API on real sockets, in front of a backend that recomputes every answer.

mod answers;
mod bounds;
mod errors;
mod formats;
mod relay;
mod transport;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use http_body_util::{BodyExt, Full};
use hyper::{HeaderMap, StatusCode};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use quillpath_core::model::{ModelSpec, Seed};
use quillpath_core::names::Names;
use quillpath_core::wire::TokenSources;
use quillpath_core::{Namespace, Tenant};
use quillpath_directory::quota::Quotas;
use quillpath_tenants::Tenants;
use serde_json::{Value, json};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

pub(super) use self::transport::compressed;
use super::*;

const COMPLETIONS: &str = "/v1/completions";
const CHAT: &str = "/v1/chat/completions";
const STRANGER: &[(&str, &str)] = &[("authorization", "Bearer stranger")];
const NO_WORKER: Refusal = Refusal { kind: RefusalKind::NoWorker, retry_after: Duration::ZERO };

/// How the backend's answers go.
#[derive(Clone, Default)]
enum Script {
    #[default]
    Whole,
    Refuse(Refusal),
    NeverBegin,
    FailAt(u32),
    EndAt(u32),
    /// Until the fleet's gate opens.
    PauseAt(u32),
    /// An engine's status, content type and pieces.
    Relay(u16, &'static str, Vec<Result<&'static str, Refusal>>),
}

#[derive(Default)]
struct Fleet {
    script: Mutex<Script>,
    is_empty: Mutex<bool>,
    is_catching_up: Mutex<bool>,
    is_congested: Mutex<bool>,
    gate: CancellationToken,
    /// Cloned by each request in flight.
    in_flight: Arc<()>,
    last_relayed: Mutex<Option<Request>>,
    received: AtomicUsize,
    ended: Mutex<Vec<(Outcome, u32)>>,
}

struct Scripted {
    script: Script,
    seed: Seed,
    wanted: Range<u32>,
    relayed: VecDeque<Result<&'static str, Refusal>>,
    gate: CancellationToken,
    _held: Arc<()>,
}

impl Backend for Fleet {
    type Answer = Scripted;

    fn names(&self) -> Arc<Names> {
        let models = [ModelSpec::light("stand-in"), ModelSpec::engine("engine")];
        let linked = match (*self.is_empty.lock(), *self.is_catching_up.lock()) {
            (true, _) => 0,
            (_, true) => 1,
            _ => models.len(),
        };
        Names::of(models.into_iter().take(linked)).into()
    }

    fn is_ready(&self) -> bool {
        !*self.is_empty.lock() && !*self.is_catching_up.lock()
    }

    fn turns_away(&self, _: &Tenant) -> bool {
        *self.is_congested.lock()
    }

    async fn start(&self, request: Request) -> Result<Scripted, Refusal> {
        let _held = self.in_flight.clone();
        let (script, wanted) = (self.script.lock().clone(), request.output.clone());
        let seed = seed(&request.namespace, &request.prompt.all_tokens());
        let relayed = match &script {
            Script::Refuse(refusal) => return Err(*refusal),
            Script::NeverBegin => std::future::pending().await,
            Script::Relay(_, _, pieces) => {
                *self.last_relayed.lock() = Some(request);
                pieces.clone().into()
            }
            _ => VecDeque::new(),
        };
        Ok(Scripted { script, seed, wanted, relayed, gate: self.gate.clone(), _held })
    }
}

impl Answer for Scripted {
    fn worker(&self) -> &str {
        "worker-7"
    }

    fn sources(&self) -> TokenSources {
        TokenSources { fast: 1, peer: 2, store: 3, computed: 4 }
    }

    fn relay_head(&self) -> Option<(u16, &str)> {
        match self.script {
            Script::Relay(status, content_type, _) => Some((status, content_type)),
            _ => None,
        }
    }

    async fn next(&mut self) -> Result<Option<Piece>, Refusal> {
        let batch = match self.script {
            Script::Relay(..) => {
                let piece = self.relayed.pop_front().transpose()?;
                return Ok(piece
                    .map(|it| Piece::Relayed(Relayed { bytes: it.into(), ..Relayed::default() })));
            }
            Script::FailAt(at) if at == self.wanted.start => return Err(NO_WORKER),
            Script::EndAt(at) if at == self.wanted.start => return Ok(None),
            Script::PauseAt(at) if at == self.wanted.start => {
                self.gate.cancelled().await;
                1
            }
            Script::Whole => 1 + 3 * self.wanted.start as usize,
            _ => 1,
        };
        let tokens: Vec<_> = self.wanted.by_ref().take(batch).map(|i| self.seed.token(i)).collect();
        Ok((!tokens.is_empty()).then_some(Piece::Tokens(tokens)))
    }
}

impl Observer for Fleet {
    fn received(&self) {
        self.received.fetch_add(1, SeqCst);
    }

    fn ended(
        &self,
        _: Option<&Tenant>,
        _: Option<&super::Dispatched>,
        outcome: Outcome,
        output_tokens: u32,
    ) {
        self.ended.lock().push((outcome, output_tokens));
    }
}

fn seed(namespace: &Namespace, prompt: &[u32]) -> Seed {
    ModelSpec::light("stand-in").recompute(namespace, prompt)
}

fn prompt() -> Vec<u32> {
    (0..40).collect()
}

/// The answer to [`completion`] from a client with no key.
fn expected(tokens: u32) -> String {
    seed(&Namespace::new("default", ""), &prompt()).text(tokens)
}

/// A completion request with some fields added or replaced.
fn completion(fields: Value) -> Value {
    let mut body = json!({"model": "stand-in", "prompt": prompt()});
    body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    body
}

fn api(flags: &[&str]) -> anyhow::Result<Arc<Api>> {
    let args = args(flags);
    Api::new(&args, Tenants::open(args.tenants.as_deref())?, Quotas::new(), None)
}

fn args(flags: &[&str]) -> ApiArgs {
    #[derive(Parser)]
    #[command(args_override_self = true)]
    struct Line {
        #[command(flatten)]
        api: ApiArgs,
    }
    Line::parse_from(["router", "--http=127.0.0.1:0"].iter().chain(flags)).api
}

struct Router {
    address: SocketAddr,
    fleet: Arc<Fleet>,
    stop: CancellationToken,
    serving: JoinHandle<()>,
}

impl Router {
    fn start(script: Script) -> Self {
        Self::configured(script, &[], |_| {})
    }

    fn configured(script: Script, flags: &[&str], adjust: impl FnOnce(&mut Api)) -> Self {
        let mut api = api(flags).unwrap();
        adjust(Arc::get_mut(&mut api).unwrap());
        let fleet = Arc::new(Fleet { script: script.into(), ..Fleet::default() });
        let (address, stop) = (api.address(), CancellationToken::new());
        let (backend, stopped) = (fleet.clone(), stop.clone().cancelled_owned());
        let serving =
            tokio::spawn(async move { api.serve(backend.clone(), backend, stopped).await });
        Self { address, fleet, stop, serving }
    }

    fn in_flight(&self) -> usize {
        Arc::strong_count(&self.fleet.in_flight) - 1
    }

    async fn connect(&self) -> TcpStream {
        TcpStream::connect(self.address).await.unwrap()
    }

    async fn get(&self, path: &str) -> Got {
        exchange(self.connect().await, "GET", path, &[], String::new()).await
    }

    async fn post(&self, path: &str, headers: &[(&str, &str)], body: impl ToString) -> Got {
        exchange(self.connect().await, "POST", path, headers, body.to_string()).await
    }

    async fn complete(&self, fields: Value) -> Got {
        self.post(COMPLETIONS, &[], completion(fields)).await
    }

    /// Sends a completion request, and leaves the response to the caller.
    async fn begin(&self, fields: Value) -> TcpStream {
        let body = completion(fields).to_string();
        self.send(&format!(
            "POST {COMPLETIONS} HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        ))
        .await
    }

    /// Writes everything before reading anything, as simple clients do.
    async fn send(&self, raw: &str) -> TcpStream {
        let mut socket = self.connect().await;
        socket.write_all(raw.as_bytes()).await.unwrap();
        socket
    }
}

async fn exchange(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    method: &str,
    path: &str,
    headers: &[(&str, &str)],
    body: impl Into<Bytes>,
) -> Got {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(socket)).await.unwrap();
    tokio::spawn(connection);
    let request = hyper::Request::builder().method(method).uri(path);
    let request =
        headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
    let request = request.body(Full::new(body.into())).unwrap();
    let (head, body) = sender.send_request(request).await.unwrap().into_parts();
    let body = String::from_utf8(body.collect().await.unwrap().to_bytes().into()).unwrap();
    Got { status: head.status, headers: head.headers, body }
}

async fn read_to_close(mut socket: TcpStream) -> String {
    let mut text = String::new();
    let read = tokio::time::timeout(Duration::from_secs(30), socket.read_to_string(&mut text));
    read.await.expect("the router closes the connection").unwrap();
    text
}

async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    for _ in 0..3000 {
        if holds().await {
            return;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    panic!("it never happened that {what}");
}

#[derive(Debug)]
struct Got {
    status: StatusCode,
    headers: HeaderMap,
    body: String,
}

impl Got {
    fn json(&self) -> Value {
        serde_json::from_str(&self.body).expect(&self.body)
    }

    fn header(&self, name: &str) -> &str {
        self.headers[name].to_str().unwrap()
    }

    /// The id and data of each event that has an id. What differs between responses is left out.
    fn events(&self) -> Vec<(String, Value)> {
        let event = |text: &str| {
            let (id, data) = text.strip_prefix("id: ")?.split_once("\ndata: ").unwrap();
            let mut data: Value = serde_json::from_str(data).expect(data);
            data.as_object_mut().unwrap().retain(|field, _| field != "id" && field != "created");
            Some((id.to_owned(), data))
        };
        self.body.split("\n\n").filter_map(event).collect()
    }

    fn streamed_text(&self) -> String {
        let text = |(_, data): (_, Value)| {
            let choice = &data["choices"][0];
            choice["text"].as_str().or(choice["delta"]["content"].as_str()).map(str::to_owned)
        };
        self.events().into_iter().filter_map(text).collect()
    }

    #[track_caller]
    fn assert_error(&self, status: u16, cause: &str) {
        assert_eq!(self.status, status, "{self:?}");
        assert!(self.json()["error"]["message"].as_str().unwrap().contains(cause), "{self:?}");
    }
}
