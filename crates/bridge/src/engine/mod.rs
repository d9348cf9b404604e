//! An engine's HTTP API.

mod counters;
mod device;
mod endings;
mod key;
mod learnt;
mod lengths;
mod listing;
mod printing;
mod reading;
mod reasoning;
mod rendering;
mod replies;
mod sample;
mod sampling;
mod tasks;
mod tokenising;
mod usage;
mod wholes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::ensure;
use bytes::Bytes;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request, Response, StatusCode};
use memchr::memmem;
use parking_lot::Mutex;
pub use quillpath_caller::MAX_REPLY_BYTES;
use quillpath_caller::{Client, Reply, Unanswered};
use quillpath_core::offer::{EngineKind, EngineRole};
use quillpath_core::task::Task;
use quillpath_engine::Gauges;
use serde_json::{Value, json};
use tokio::sync::OnceCell;

pub use self::counters::Counters;
pub use self::device::MIXES_ADAPTERS;
pub use self::key::Key;
use self::learnt::{EndToken, Habits, Sampling};
pub use self::listing::Listing;
pub use self::printing::{Odds, Subject, TEXTS, VARIANTS};
pub use self::reading::Reading;
pub use self::reasoning::declared_reasoning;
pub use self::replies::{NoEngine, TooLong, Unsuccessful, read_up_to, read_whole};
pub use self::tasks::lacks_endpoint;
pub use self::tokenising::Tokenised;
pub use self::usage::Usage;
use super::gauges;
use super::sources::Target;

/// How SGLang refuses an adapter if it takes none.
const NO_LORA: &[u8] = b"LoRA is not enabled";

#[derive(Clone)]
pub struct Engine {
    pub target: Target,
    /// The last that it has taken.
    key: Arc<Mutex<Option<Key>>>,
    /// What the bridge's own requests ask of it.
    pub task: Task,
    /// Which of its data-parallel ranks requests go to, counting from 0, if it has several.
    pub rank: Option<u16>,
    /// It last reported several ranks, though it may have had only one when the bridge started.
    has_ranks: Arc<AtomicBool>,
    /// It has said in a refusal that it takes no adapters, and has not been away since.
    has_no_lora: Arc<AtomicBool>,
    /// It has shown that it renders chats without answering them.
    renders: Arc<AtomicBool>,
    /// It is one side of a split SGLang, and answers only a request that names the other.
    needs_room: Arc<AtomicBool>,
    end_token: Arc<Mutex<EndToken>>,
    habits: Arc<Mutex<Habits>>,
    sampling: Arc<Mutex<Arc<OnceCell<Sampling>>>>,
    client: Client,
    /// Its pages and its probes have connections of their own, so that a bridge which is short of open
    /// files still sees it live.
    reader: Client,
    prober: Client,
}

impl Engine {
    pub fn new(target: Target, key: Option<Key>) -> Self {
        Self {
            client: Client::new(target.address()),
            reader: Client::patient(target.address()),
            prober: Client::patient(target.address()),
            target,
            key: Arc::new(key.into()),
            task: Task::Generate,
            rank: None,
            has_ranks: Arc::default(),
            has_no_lora: Arc::default(),
            renders: Arc::default(),
            needs_room: Arc::default(),
            end_token: Arc::default(),
            habits: Arc::default(),
            sampling: Arc::default(),
        }
    }

    /// The same server, with nothing known of its model.
    pub fn afresh(&self) -> Self {
        Self::new(self.target.clone(), self.key.lock().clone())
    }

    /// Dropping the future or the response closes the connection, which stops the engine's work.
    pub async fn send(
        &self,
        method: Method,
        path: &str,
        headers: &[(String, String)],
        body: Bytes,
    ) -> anyhow::Result<Response<Reply>> {
        let client = if method == Method::GET { &self.reader } else { &self.client };
        self.send_by((client, &|| true), method, path, headers, body).await
    }

    /// The same, unless the request `is_wanted` no longer when there is a connection for it.
    pub async fn post_if(
        &self,
        is_wanted: &(dyn Fn() -> bool + Sync),
        path: &str,
        headers: &[(String, String)],
        body: Bytes,
    ) -> anyhow::Result<Response<Reply>> {
        self.send_by((&self.client, is_wanted), Method::POST, path, headers, body).await
    }

    async fn send_by(
        &self,
        (client, is_wanted): (&Client, &(dyn Fn() -> bool + Sync)),
        method: Method,
        path: &str,
        headers: &[(String, String)],
        body: Bytes,
    ) -> anyhow::Result<Response<Reply>> {
        let mut request =
            Request::builder().method(method).uri(format!("{}{path}", self.target.place().2));
        for (name, value) in headers {
            request = request.header(name, value);
        }
        let mut request = request.body(body)?;
        request.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if let Some(rank) = self.rank.or(self.has_ranks.load(Relaxed).then_some(0)) {
            request.headers_mut().insert("x-data-parallel-rank", rank.into());
        }
        let Some(key) = self.key.lock().clone() else {
            return Ok(client.send_if(is_wanted, request).await?);
        };
        let send_with = |key: &Key| {
            let mut request = request.clone();
            request.headers_mut().insert(AUTHORIZATION, key.header.clone());
            client.send_if(is_wanted, request)
        };
        let is_barred = |it: &Response<Reply>| matches!(it.status().as_u16(), 401 | 403);
        let mut response = send_with(&key).await?;
        if is_barred(&response)
            && let Some(key) = key.successor().await
        {
            response = send_with(&key).await?;
            if !is_barred(&response) {
                *self.key.lock() = Some(key);
            }
        }
        Ok(response)
    }

    /// Makes a request of the bridge's own, which must succeed.
    async fn call(&self, method: Method, path: &'static str, body: Bytes) -> anyhow::Result<Bytes> {
        self.successful(path, self.send(method, path, &[], body).await?).await
    }

    async fn successful(
        &self,
        path: &'static str,
        response: Response<Reply>,
    ) -> anyhow::Result<Bytes> {
        let status = response.status();
        let body = read_whole(response.into_body()).await?;
        if status == StatusCode::BAD_REQUEST && memmem::find(&body, NO_LORA).is_some() {
            self.has_no_lora.store(true, Relaxed);
        }
        ensure!(status.is_success(), Unsuccessful { path, status });
        Ok(body)
    }

    /// Asks what not every engine knows. A refusal is an empty answer, and any other error is none.
    pub async fn ask(
        &self,
        method: Method,
        path: &'static str,
        body: Bytes,
    ) -> anyhow::Result<Bytes> {
        match self.call(method, path, body).await {
            Err(error) if Unsuccessful::refusal(&error).is_some() => Ok(Bytes::new()),
            reply => reply,
        }
    }

    /// Whether it caches none of the bridge's own prompts, however long they are.
    pub fn forgets_trials(&self) -> bool {
        self.needs_room.load(Relaxed)
    }

    pub async fn check_health(&self) -> anyhow::Result<()> {
        self.show_life("/health").await.map(drop)
    }

    /// Reads a page of the health checks. After a failure the next process may have other flags.
    async fn show_life(&self, path: &'static str) -> anyhow::Result<Bytes> {
        let page = self.call(Method::GET, path, Bytes::new()).await;
        page.inspect_err(|_| {
            self.has_no_lora.store(false, Relaxed);
            *self.habits.lock() = Default::default();
            *self.sampling.lock() = Arc::default();
        })
    }

    /// The model of that name if the engine lists it, or else its first, and their other names.
    pub async fn listing(&self, name: Option<&str>) -> anyhow::Result<Listing> {
        let page = self.show_life("/v1/models").await.map_err(|error| {
            let advice = match Unsuccessful::refusal(&error) {
                Some(401 | 403) => "it needs the right --engine-key-file",
                Some(_) => "it is no engine's OpenAI server",
                None if is_garbled(&error) => "it does not speak plain HTTP",
                None => return error,
            };
            error.context(NoEngine(advice.into()))
        })?;
        let mut listing = Listing::parse(&page, name)?;
        listing.has_no_lora = self.has_no_lora.load(Relaxed);
        Ok(listing)
    }

    /// How the engine was started, or null if it does not say. SGLang asks its scheduler for this,
    /// so it is read once for each run of the engine.
    pub async fn settings(&self, kind: EngineKind) -> anyhow::Result<Value> {
        let path = match kind {
            EngineKind::Sglang | EngineKind::OldSglang => "/server_info",
            EngineKind::LlamaCpp => "/props",
            EngineKind::Vllm | EngineKind::Other => return Ok(Value::Null),
        };
        let reply = self.ask(Method::GET, path, Bytes::new()).await?;
        let settings: Value = serde_json::from_slice(&reply).unwrap_or_default();
        // From 1.0 a prefiller gives one token by itself, and caches that prompt.
        let is_old = settings["version"].as_str().is_some_and(|it| it.starts_with("0."));
        let needs_room =
            listing::role_in(&settings).is_some_and(|it| is_old || it == EngineRole::Decode);
        self.needs_room.store(needs_room, Relaxed);
        Ok(settings)
    }

    /// Whether vLLM says that it is of this release or a later one.
    pub async fn is_at_least(&self, release: [u32; 2]) -> anyhow::Result<bool> {
        let page = self.ask(Method::GET, "/version", Bytes::new()).await?;
        let page: Value = serde_json::from_slice(&page).unwrap_or_default();
        let numbers = page["version"].as_str().unwrap_or_default().split('.');
        Ok(numbers.map_while(|it| it.parse::<u32>().ok()).ge(release))
    }

    /// Each rank's load. There is none if the engine does not report it.
    pub async fn gauges(&self, kind: EngineKind) -> anyhow::Result<BTreeMap<u16, Gauges>> {
        let (path, parse): (_, fn(&[u8], bool) -> _) = match kind.is_sglang() {
            true => ("/v1/loads", gauges::from_loads),
            false => ("/metrics", gauges::from_metrics),
        };
        let response = self.send(Method::GET, path, &[], Bytes::new()).await?;
        let page = read_whole(response.into_body()).await?;
        let ranks: BTreeMap<_, _> = parse(&page, self.task != Task::Generate);
        self.has_ranks.store(ranks.len() > 1, Relaxed);
        Ok(ranks)
    }

    /// Its data-parallel ranks. SGLang leaves those that have yet to report out of its loads.
    pub async fn ranks(&self, kind: EngineKind) -> anyhow::Result<Vec<u16>> {
        let reporting = Vec::from_iter(self.gauges(kind).await?.into_keys());
        let settings = if kind.is_sglang() { self.settings(kind).await.ok() } else { None };
        // Each replica has a scheduler for each of its groups of attention.
        let schedulers = |it: Value| {
            it["dp_size"].as_u64()?.checked_mul(it["attn_dp_size"].as_u64().unwrap_or(1))
        };
        Ok(match settings.and_then(|it| u16::try_from(schedulers(it)?).ok()) {
            Some(count) if usize::from(count) > reporting.len() => Vec::from_iter(0..count),
            _ if reporting.is_empty() => vec![0],
            _ => reporting,
        })
    }

    /// Has the engine compute and cache a prompt. Returns the tokens that hit, if it says.
    pub async fn prefill(
        &self,
        model: &str,
        salt: Option<&str>,
        prompt: &[u32],
        kv_transfer_params: Option<Value>,
    ) -> anyhow::Result<Option<u32>> {
        let body = Prefill { kv_transfer_params, ..Prefill::new(model, salt, prompt) };
        self.complete(&self.client, body).await
    }

    /// The same for a prompt of the bridge's own, whose hit SGLang tells whatever its flags.
    pub async fn probe(
        &self,
        kind: EngineKind,
        model: &str,
        salt: Option<&str>,
        prompt: &[u32],
    ) -> anyhow::Result<Option<u32>> {
        let return_cached_tokens_details = kind.is_sglang().then_some(true);
        self.complete(
            &self.prober,
            Prefill { return_cached_tokens_details, ..Prefill::new(model, salt, prompt) },
        )
        .await
    }

    /// A request of the bridge's own, as an engine takes it that would otherwise need a partner.
    fn unsplit(&self, body: Vec<u8>) -> anyhow::Result<Bytes> {
        match self.needs_room.load(Relaxed) {
            true => quillpath_split::sglang::alone(&body),
            false => Ok(body.into()),
        }
    }

    async fn complete(&self, client: &Client, body: Prefill<'_>) -> anyhow::Result<Option<u32>> {
        let body = match self.task {
            Task::Generate => self.unsplit(serde_json::to_vec(&body)?)?,
            task => least_request(task, body.model, body.cache_salt, body.prompt),
        };
        let path = self.task.path();
        let response = self.send_by((client, &|| true), Method::POST, path, &[], body).await?;
        let reply = self.successful(path, response).await?;
        if self.task == Task::Generate {
            self.note_whole(&reply);
        }
        Ok(Usage::find(&reply).and_then(|usage| usage.counts.cached.or(usage.detailed_hit())))
    }
}

#[derive(Default, serde::Serialize)]
struct Prefill<'a> {
    model: &'a str,
    prompt: &'a [u32],
    max_tokens: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    cache_salt: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    kv_transfer_params: Option<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    return_cached_tokens_details: Option<bool>,
}

impl<'a> Prefill<'a> {
    fn new(model: &'a str, cache_salt: Option<&'a str>, prompt: &'a [u32]) -> Self {
        Self { model, prompt, max_tokens: 1, cache_salt, ..Self::default() }
    }
}

fn is_garbled(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Unanswered::Garbled))
}

/// The least request of a task that has the engine read so long a prompt.
fn least_request(task: Task, model: &str, salt: Option<&str>, prompt: &[u32]) -> Bytes {
    let mut body = match task {
        Task::Generate | Task::Tokenize => json!({"prompt": prompt, "max_tokens": 1}),
        Task::Embed => json!({"input": prompt}),
        Task::Rerank => {
            let words = prompt.iter().flat_map(|it| [char::from(b'a' + (it % 26) as u8), ' ']);
            json!({"query": "a", "documents": [String::from_iter(words)]})
        }
        Task::Detokenize => json!({"tokens": prompt}),
        Task::Infill => json!({"input_prefix": "a", "input_suffix": "a", "n_predict": 1}),
    };
    body["model"] = model.into();
    salt.into_iter().for_each(|salt| body["cache_salt"] = salt.into());
    body.to_string().into()
}
