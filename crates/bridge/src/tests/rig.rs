//! A scripted engine on real sockets, a bridge, and a router's directory.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use clap::Parser;
use parking_lot::Mutex;
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{JobId, Load, Member, Order, Rank, Relay, Terms, Update};
use quillpath_core::{BLOCK_TOKENS, BlockKey, Namespace};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use zeromq::{PubSocket, RouterSocket, Socket, SocketRecv, SocketSend, ZmqMessage};

use crate::{Args, engine, serve};
use quillpath_directory::{Directory, DirectoryArgs, Watcher, WorkerLink};
use quillpath_node::clock::now;
use quillpath_node::link::{LinkArgs, Network};

/// The time in which credit must follow the engine.
const PROMISE: Duration = Duration::from_secs(5);
const UNBACKED: &str = "vllm:external_prefix_cache_queries_total 0.0\n";
/// Stands for the end of a response whose bytes have been taken.
pub const ENDED: Update = Update::RelayEnd(Bytes::new());

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + PROMISE;
    while !holds().await {
        assert!(Instant::now() < deadline, "not within five seconds: {what}");
        sleep(Duration::from_millis(5)).await;
    }
}

/// One life of the engine's two ZeroMQ sockets.
pub struct Stream {
    publisher: PubSocket,
    replayer: JoinHandle<()>,
    /// Every batch so far. Those that have left the replay buffer are `None`.
    pub log: Arc<Mutex<Vec<Option<Bytes>>>>,
    pub endpoints: [String; 2],
}

impl Stream {
    pub async fn bind(endpoints: [String; 2]) -> Self {
        let (mut publisher, mut router) = (PubSocket::new(), RouterSocket::new());
        publisher.bind(&endpoints[0]).await.unwrap();
        router.bind(&endpoints[1]).await.unwrap();
        let log = Arc::<Mutex<Vec<Option<Bytes>>>>::default();
        let batches = log.clone();
        let replayer = tokio::spawn(async move {
            loop {
                let Ok(request) = router.recv().await else { continue };
                let request = request.into_vec();
                let from = u64::from_be_bytes(request[2][..].try_into().unwrap());
                let held = (0..).zip(batches.lock().clone()).skip(from as usize);
                let held = held.filter_map(|(sequence, payload)| Some((sequence, payload?)));
                for (sequence, payload) in held.chain([(u64::MAX, Bytes::new())]) {
                    let mut reply = message(sequence, payload);
                    reply.push_front(Bytes::new());
                    reply.push_front(request[0].clone());
                    let _ = router.send(reply).await;
                }
            }
        });
        Self { publisher, replayer, log, endpoints }
    }

    pub async fn publish(&mut self, payload: Bytes) {
        let sequence = self.log.lock().len() as u64;
        self.publish_unheard(payload.clone());
        self.publisher.send(message(sequence, payload)).await.unwrap();
    }

    pub fn publish_unheard(&self, payload: Bytes) {
        self.log.lock().push(Some(payload));
    }

    pub async fn kill(&mut self) {
        self.replayer.abort();
        self.publisher = PubSocket::new();
    }

    pub async fn restart(&mut self) {
        self.kill().await;
        // The sockets remove their files as they close.
        let paths = self.endpoints.clone().map(|endpoint| endpoint.replace("ipc://", ""));
        let are_gone = async || paths.iter().all(|path| !std::path::Path::new(path).exists());
        eventually("the sockets close", are_gone).await;
        *self = Self::bind(self.endpoints.clone()).await;
    }
}

fn message(sequence: u64, payload: Bytes) -> ZmqMessage {
    let sequence = Bytes::copy_from_slice(&sequence.to_be_bytes());
    vec![Bytes::from_static(b"kv"), sequence, payload].try_into().unwrap()
}

/// A batch of one event, with a timestamp of its own.
pub fn batch(event: Value) -> Bytes {
    fn pack(value: &Value) -> rmpv::Value {
        match value {
            Value::Number(number) => number.as_u64().unwrap().into(),
            Value::String(text) => text.as_str().into(),
            Value::Array(items) => items.iter().map(pack).collect(),
            Value::Object(fields) => {
                rmpv::Value::Map(fields.iter().map(|(k, v)| (k.as_str().into(), pack(v))).collect())
            }
            Value::Null | Value::Bool(_) => rmpv::Value::Nil,
        }
    }
    let mut payload = Vec::new();
    rmpv::encode::write_value(&mut payload, &pack(&json!([now().as_nanos(), [event]]))).unwrap();
    payload.into()
}

/// Stores a chain of one block, whose tokens all equal its hash.
pub fn stored(hash: u32, salt: Option<&str>) -> Bytes {
    batch(json!({
        "type": "BlockStored", "block_hashes": [hash], "token_ids": vec![hash; 16],
        "block_size": 16, "extra_keys": [salt.map(|salt| [salt])],
    }))
}

#[derive(Default)]
struct Seen {
    worker: Option<(Slot, WorkerLink)>,
    model: Option<ModelSpec>,
    load: Option<Load>,
}

struct Spy(Mutex<Seen>, mpsc::UnboundedSender<Update>);

impl Watcher for Spy {
    fn joined(
        &self,
        slot: Slot,
        _: Member,
        model: ModelSpec,
        link: WorkerLink,
    ) -> Result<(), String> {
        link.resume(Vec::new());
        let seen = &mut *self.0.lock();
        (seen.worker, seen.model) = (Some((slot, link)), Some(model));
        Ok(())
    }

    fn load(&self, _: Slot, load: Load) {
        self.0.lock().load = Some(load);
    }

    fn update(&self, _: Slot, _: JobId, update: Update) {
        if !matches!(update, Update::Progress(_) | Update::RelayUsage(_) | Update::Computed(_)) {
            let _ = self.1.send(update);
        }
    }

    fn left(&self, _: Slot) {}
}

pub type Call = (Value, oneshot::Sender<Response>);

pub struct Rig {
    pub stream: Stream,
    pub is_healthy: Arc<Mutex<bool>>,
    pub ignores_salts: Arc<Mutex<bool>>,
    pub metrics_page: Arc<Mutex<String>>,
    /// The one model that the engine lists.
    pub card: Arc<Mutex<Value>>,
    calls: mpsc::UnboundedReceiver<Call>,
    updates: mpsc::UnboundedReceiver<Update>,
    directory: Arc<Directory>,
    spy: Arc<Spy>,
    admin: engine::Engine,
    ids: AtomicU64,
    _folder: tempfile::TempDir,
}

impl Rig {
    pub async fn start(flags: &[&str]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let endpoint = |name| format!("ipc://{}", folder.path().join(name).display());
        let stream = Stream::bind([endpoint("events"), endpoint("replay")]).await;

        let (call, calls) = mpsc::unbounded_channel();
        let is_healthy = Arc::new(Mutex::new(true));
        let health = is_healthy.clone();
        let health = async move || if *health.lock() { StatusCode::OK } else { StatusCode::GONE };
        let card = Arc::new(Mutex::new(json!({"id": "m", "max_model_len": 400_000})));
        let listed = card.clone();
        let ignores_salts = Arc::new(Mutex::new(false));
        let (leaks, tried) = (ignores_salts.clone(), Arc::new(Mutex::new(HashSet::new())));
        let complete = post(async move |Json(body): Json<Value>| {
            if let Some(salt) = body["cache_salt"].as_str().filter(|it| it.contains(":trial:")) {
                let key = format!("{}{}", body["prompt"], if *leaks.lock() { "" } else { salt });
                let tokens = body["prompt"].as_array().unwrap().len();
                // Two answers at once would leave it to chance whether hits seem to pass cold prompts.
                if tokens == 1 {
                    tokio::time::sleep(Duration::from_millis(250)).await;
                }
                return super::answer(
                    tokens,
                    if tried.lock().insert(key) { 0 } else { tokens - 1 },
                );
            }
            let (respond, response) = oneshot::channel();
            call.send((body, respond)).unwrap();
            response.await.unwrap_or_default()
        });
        let metrics_page = Arc::new(Mutex::new("\nvllm:prompt_tokens_total 0".to_owned()));
        let page = metrics_page.clone();
        let app = Router::new()
            .route("/health", get(health))
            .route("/metrics", get(async move || format!("{UNBACKED}{}", page.lock())))
            .route("/v1/models", get(async move || Json(json!({"data": [*listed.lock()]}))))
            .route("/v1/completions", complete);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, app).into_future());

        let (update, updates) = mpsc::unbounded_channel();
        let spy = Arc::new(Spy(Mutex::default(), update));
        let network = Network::new(&LinkArgs::default()).unwrap();
        let directory = Directory::new(&DirectoryArgs::default());
        directory.ledger().read_from(folder.path()).unwrap();
        directory.start(network.clone(), spy.clone()).await.unwrap();

        #[derive(Parser)]
        struct Command {
            #[command(flatten)]
            args: Args,
        }
        let admin = TcpListener::bind("127.0.0.1:0").await.unwrap().local_addr().unwrap();
        let [events, replay] = &stream.endpoints;
        let line = format!(
            "bridge --name b --admin {admin} --routers {} --engine {url} \
             --engine-events {events} --engine-replay {replay}",
            network.advertised(),
        );
        let Command { args } = Command::parse_from(line.split(' ').chain(flags.iter().copied()));
        tokio::spawn(async {
            serve(tokio::sync::watch::channel(args).1, std::future::pending()).await.unwrap()
        });
        let admin = engine::Engine::new(format!("http://{admin}").parse().unwrap(), None);
        let ids = AtomicU64::new(0);
        let rig = Self {
            stream,
            is_healthy,
            ignores_salts,
            metrics_page,
            card,
            calls,
            updates,
            directory,
            spy,
            admin,
            ids,
            _folder: folder,
        };
        eventually("the bridge joins", async || rig.takes_jobs()).await;
        rig.metrics_page.lock().clear();
        rig
    }

    pub fn takes_jobs(&self) -> bool {
        self.spy.0.lock().load.as_ref().is_some_and(|load| !load.down)
    }

    pub fn is_stalled(&self) -> bool {
        self.spy.0.lock().load.as_ref().is_some_and(|load| load.stalled)
    }

    /// What the engine is sent. This rig's ledger has no nonce.
    pub fn salt(&self, namespace: &Namespace) -> String {
        let model = self.spy.0.lock().model.clone().unwrap();
        quillpath_engine::Mirror::new(model, None, quillpath_engine::Evidence::Events, 0)
            .salt(namespace)
    }

    /// The tokens of a prompt that the router credits.
    pub fn credit(&self, namespace: &Namespace, tokens: &[u32]) -> usize {
        let slot = self.spy.0.lock().worker.as_ref().unwrap().0;
        let root = namespace.root(self.spy.0.lock().model.as_ref().unwrap());
        let keys: Vec<BlockKey> = root.chain(tokens).collect();
        let blocks = self.directory.index().lookup(&keys).overlap(slot) as usize;
        if self.directory.leases().is_credited(slot, now()) { blocks * BLOCK_TOKENS } else { 0 }
    }

    /// The prompt has so many `tokens`, of which the router keys the first `cached`, all zeros.
    pub fn relay(
        &self,
        namespace: &Namespace,
        body: &Value,
        tokens: usize,
        cached: usize,
    ) -> JobId {
        self.relay_bytes(namespace, body.to_string().into(), tokens, cached)
    }

    pub fn relay_bytes(
        &self,
        namespace: &Namespace,
        body: Bytes,
        tokens: usize,
        cached: usize,
    ) -> JobId {
        let patience = Duration::from_secs(9);
        let root = namespace.root(self.spy.0.lock().model.as_ref().unwrap());
        let asks_for_stream = memchr::memmem::find(&body, br#""stream":true"#).is_some();
        let id = JobId(self.ids.fetch_add(1, Ordering::Relaxed));
        let relay = Relay {
            leg: Default::default(),
            namespace: namespace.clone(),
            path: "/v1/completions".into(),
            headers: Vec::new(),
            body,
            prompt_tokens: tokens as u32,
            is_rendered: true,
            can_hit: true,
            is_unchecked: false,
            is_converted: false,
            cut_at: Vec::new(),
            client_streams: asks_for_stream,
            adapter: None,
            alias: None,
            cached_anywhere: cached as u32,
            is_evicted: false,
            plan: <_>::default(),
            is_notice: false,
            wants_counts: false,
            window: None,
            is_guessed: false,
            batch: Default::default(),
            trail: Default::default(),
            earlier: <_>::default(),
            short_hashes: root.chain(&vec![0; cached]).map(BlockKey::short_hash).collect(),
            terms: Terms { rank: Rank(id.0), max_wait: patience, ..Terms::default() },
            time_left: patience,
        };
        self.order(id, Order::Relay(Box::new(relay)));
        id
    }

    pub fn order(&self, id: JobId, order: Order) {
        self.spy.0.lock().worker.as_ref().unwrap().1.send(id, order).unwrap();
    }

    /// The next request that reaches the engine.
    pub async fn call(&mut self) -> Call {
        timeout(PROMISE, self.calls.recv()).await.expect("the engine gets a request").unwrap()
    }

    pub async fn update(&mut self) -> Update {
        timeout(PROMISE, self.updates.recv()).await.expect("the router gets an update").unwrap()
    }

    pub fn has_update(&self) -> bool {
        !self.updates.is_empty()
    }

    /// The status and body of the next response, and the update that ended it.
    pub async fn response(&mut self) -> (Option<u16>, String, Update) {
        let (mut head, mut body) = (None, String::new());
        loop {
            match self.update().await {
                Update::RelayHead { status, .. } => head = Some(status),
                Update::RelayBody(bytes) | Update::RelayTraced { events: bytes, .. } => {
                    body += str::from_utf8(&bytes).unwrap();
                }
                // The stream goes on unless its router moves it.
                Update::Stalled { .. } if head.is_some() => {}
                Update::RelayEnd(bytes) => {
                    assert!(!bytes.is_empty() && !body.contains("[DONE]"));
                    return (head, body + str::from_utf8(&bytes).unwrap(), ENDED);
                }
                Update::EngineError(mut response) => {
                    (response.content_type, response.body) = Default::default();
                    return (head, body, Update::EngineError(response));
                }
                Update::Declined(mut response) => {
                    (response.content_type, response.body) = Default::default();
                    return (head, body, Update::Declined(response));
                }
                last => return (head, body, last),
            }
        }
    }

    pub async fn metrics(&self) -> String {
        let response = self.admin.send(hyper::Method::GET, "/metrics", &[], Bytes::new()).await;
        let body = engine::read_whole(response.unwrap().into_body()).await.unwrap();
        String::from_utf8(body.into()).unwrap()
    }
}
