//! As much of vLLM's completion API as routers and `quillpath load` use. It ignores `stop`.

use std::fmt::Write;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use quillpath_core::MAX_PROMPT_TOKENS;
use quillpath_core::model::OutputToken;
use quillpath_node::admin::Failure;
use quillpath_node::args::ModelArgs;
use quillpath_prompt::{Body, Kind, Tokenizer};
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::events::Publisher;
use crate::ids;

#[derive(clap::Args)]
pub struct Sockets {
    #[arg(long, value_name = "IP:PORT")]
    pub http: SocketAddr,

    /// The ZeroMQ endpoint to bind for cache events
    #[arg(long, value_name = "ENDPOINT")]
    events: String,

    /// The ZeroMQ endpoint to bind for their replay
    #[arg(long, value_name = "ENDPOINT")]
    replay: String,
}

impl Sockets {
    pub fn publisher(&self) -> zmq::Result<Publisher> {
        Publisher::bind(&self.events, &self.replay)
    }
}

pub trait Backend: Send + Sync + 'static {
    type Job: Tokens;

    /// Like an engine, it takes every request however long the queue. Dropping the job cancels it.
    /// `transfer` is its `kv_transfer_params`.
    fn start(
        self: &Arc<Self>,
        salt: &str,
        tokens: Vec<u32>,
        wanted: Range<u32>,
        transfer: Value,
    ) -> Self::Job;
}

pub trait Tokens: Send + 'static {
    /// The tokens that are ready, or `None` if the job has failed.
    fn next(&mut self, cached: &mut u32) -> impl Future<Output = Option<Vec<OutputToken>>> + Send;
}

/// What vLLM reads from a request, and stand-ins do not.
#[derive(serde::Deserialize)]
struct Extras {
    #[serde(default)]
    logprobs: Value,
    #[serde(default)]
    kv_transfer_params: Value,
    return_token_ids: Option<bool>,
    min_tokens: Option<u32>,
}

#[derive(serde::Deserialize)]
struct Ids {
    tokens: Vec<u32>,
}

struct Api<B> {
    backend: Arc<B>,
    model: String,
    tokenizer: Tokenizer,
}

pub fn routes<B: Backend>(backend: Arc<B>, model: &ModelArgs) -> anyhow::Result<Router> {
    let answer = |kind| post(async move |State(api), bytes| complete::<B>(api, kind, bytes).await);
    let tokenize = async |State(api): State<Arc<Api<B>>>, bytes| {
        let (_, tokens) = read(&api.tokenizer, Kind::Tokenize, bytes)?;
        let (count, limit) = (tokens.len(), MAX_PROMPT_TOKENS);
        Ok::<_, Failure>(Json(json!({"count": count, "max_model_len": limit, "tokens": tokens})))
    };
    let detokenize = async |Json(Ids { tokens })| Json(json!({"prompt": ids::text(&tokens)}));
    let card = json!({"id": model.model, "object": "model", "owned_by": "vllm",
        "root": model.model, "max_model_len": MAX_PROMPT_TOKENS});
    let tokenizer = Tokenizer::load(model.tokenizer.as_deref())?;
    Ok(Router::new()
        .route("/health", get(async || ()))
        .route("/version", get(async || Json(json!({"version": "0.33.0"}))))
        .route("/v1/models", get(async move || Json(json!({"object": "list", "data": [card]}))))
        .route("/v1/completions", answer(Kind::Completion))
        .route("/v1/chat/completions", answer(Kind::Chat))
        .route("/tokenize", post(tokenize))
        // Bridges would take a 405 to mean that it can show a prompt's text too.
        .route("/detokenize", post(detokenize).get(StatusCode::NOT_FOUND))
        .with_state(Arc::new(Api { backend, model: model.model.clone(), tokenizer })))
}

/// A test hook's argument. Like a worker's hooks, these take any content type.
pub fn number(body: &[u8], name: &str) -> Result<f64, Failure> {
    let body: Value = serde_json::from_slice(body).map_err(Failure::bad_request)?;
    body[name].as_f64().ok_or_else(|| Failure::bad_request(format!("`{name}` must be a number")))
}

fn read(tokenizer: &Tokenizer, kind: Kind, bytes: Bytes) -> Result<(Body, Vec<u32>), Failure> {
    let body = Body::parse(kind, bytes).map_err(Failure::bad_request)?;
    let tokens = tokenizer.encode(&body).map_err(Failure::bad_request)?;
    Ok((body, tokens))
}

/// The answer to a request for log-probabilities, by which bridges see that engines have one model.
fn odds(model: &str, count: u64) -> Value {
    let odds = |token| -1.0 - f64::from(xxh3_64_with_seed(model.as_bytes(), token) as u8) / 32.0;
    let likeliest = Value::from_iter((0..count).map(|it| (it.to_string(), odds(it))));
    json!({"choices": [{"logprobs": {"top_logprobs": [likeliest]}}]})
}

async fn complete<B: Backend>(
    api: Arc<Api<B>>,
    kind: Kind,
    bytes: Bytes,
) -> Result<Response, Failure> {
    let extras: Extras = serde_json::from_slice(&bytes).map_err(Failure::bad_request)?;
    if let Some(count) = extras.logprobs.as_u64() {
        return Ok(Json(odds(&api.model, count.min(20))).into_response());
    }
    let (body, mut tokens) = read(&api.tokenizer, kind, bytes)?;
    if let Some(given) = extras.kv_transfer_params.get("prompt_token_ids") {
        tokens = serde::Deserialize::deserialize(given).map_err(Failure::bad_request)?;
    }
    let (prompt, wanted) = (tokens.len(), body.max_tokens.unwrap_or(16));
    if extras.min_tokens > Some(wanted) {
        return Err(Failure::bad_request("min_tokens is too large"));
    }
    let has_ids = extras.return_token_ids == Some(true);
    let prompt_ids = has_ids.then(|| serde_json::to_string(&tokens).ok()).flatten();
    let done = ids::split_answer(&mut tokens);
    let gives_ticket = extras.kv_transfer_params["do_remote_decode"] == true;
    let remote_cached = extras.kv_transfer_params["remote_prefill_cached_tokens"].as_u64();
    let mut answer = Answer {
        job: api.backend.start(
            &body.cache_salt,
            tokens,
            done..done + wanted,
            extras.kv_transfer_params,
        ),
        model: api.model.clone(),
        salt: body.cache_salt.clone(),
        is_chat: kind == Kind::Chat,
        prompt,
        cached: 0,
        remote_cached,
        wanted,
        left: wanted,
        prompt_ids,
        place: has_ids.then_some(done),
    };
    if !body.stream {
        let mut text = String::new();
        while answer.left > 0 {
            text.extend(answer.next().await?.iter().flat_map(|token| token.text()).map(char::from));
        }
        let mut message = answer.message(Some(answer.choice(&text, "message", true)), "");
        message["usage"] = answer.usage();
        if let Some(list) = &answer.prompt_ids {
            message["prompt_token_ids"] = list.parse().unwrap_or_default();
        }
        if gives_ticket {
            message["kv_transfer_params"] = json!({"do_remote_prefill": true,
                "remote_block_ids": [[0]], "remote_prefill_cached_tokens": answer.cached});
        }
        return Ok(Json(message).into_response());
    }
    let wants_usage = body.stream_options.include_usage;
    let events = futures_util::stream::try_unfold(answer, move |mut answer| async move {
        if answer.left == 0 {
            return Ok(None);
        }
        let events = answer.next_events(wants_usage).await.map_err(|failure| failure.1)?;
        Ok::<_, String>(Some((events, answer)))
    });
    let events = axum::body::Body::from_stream(events);
    Ok(([(CONTENT_TYPE, "text/event-stream")], events).into_response())
}

struct Answer<J> {
    job: J,
    model: String,
    /// Shown as `system_fingerprint`, because the answer depends on it and a bridge chooses it.
    salt: String,
    is_chat: bool,
    prompt: usize,
    cached: u32,
    /// A decoder reports its prefiller's hits.
    remote_cached: Option<u64>,
    wanted: u32,
    left: u32,
    /// Only if ids were asked for: the prompt's until they are sent, and the next token's place.
    prompt_ids: Option<String>,
    place: Option<u32>,
}

impl<J: Tokens> Answer<J> {
    async fn next(&mut self) -> Result<Vec<OutputToken>, Failure> {
        let tokens = self.job.next(&mut self.cached).await;
        let tokens = tokens.ok_or(Failure(StatusCode::SERVICE_UNAVAILABLE, "overloaded".into()))?;
        self.left -= tokens.len() as u32;
        Ok(tokens)
    }

    /// One event for the tokens that are ready, as when vLLM's client lags its scheduler.
    async fn next_events(&mut self, wants_usage: bool) -> Result<String, Failure> {
        let tokens = self.next().await?;
        let text: String = tokens.iter().flat_map(|token| token.text()).map(char::from).collect();
        let mut choice = self.choice(&text, "delta", self.left == 0);
        choice["token_ids"] = Value::Null;
        if let Some(place) = &mut self.place {
            choice["token_ids"] =
                (*place..).zip(&tokens).map(|(at, &it)| ids::of(at, it)).collect();
            *place += tokens.len() as u32;
        }
        let mut events = format!("data: {}\n\n", self.message(Some(choice), ".chunk"));
        if self.left + tokens.len() as u32 == self.wanted {
            let list = self.prompt_ids.take().unwrap_or("null".into());
            events.insert_str(
                events.len() - "}\n\n".len(),
                &format!(r#","prompt_token_ids":{list}"#),
            );
        }
        if self.left == 0 && wants_usage {
            let mut message = self.message(None, ".chunk");
            message["usage"] = self.usage();
            let _ = write!(events, "data: {message}\n\n");
        }
        Ok(if self.left == 0 { events + "data: [DONE]\n\n" } else { events })
    }

    fn choice(&self, text: &str, chat_field: &str, is_last: bool) -> Value {
        let mut choice = json!({"index": 0, "finish_reason": is_last.then_some("length")});
        if self.is_chat {
            choice[chat_field] = json!({"role": "assistant", "content": text});
        } else {
            choice["text"] = text.into();
        }
        choice
    }

    fn message(&self, choice: Option<Value>, suffix: &str) -> Value {
        let object = if self.is_chat {
            format!("chat.completion{suffix}")
        } else {
            "text_completion".into()
        };
        let choices = Vec::from_iter(choice);
        json!({"id": "cmpl-0", "object": object, "created": 0, "model": self.model,
            "system_fingerprint": self.salt, "choices": choices})
    }

    fn usage(&self) -> Value {
        json!({
            "prompt_tokens": self.prompt,
            "completion_tokens": self.wanted,
            "total_tokens": self.prompt + self.wanted as usize,
            "prompt_tokens_details": {"cached_tokens": self.remote_cached.unwrap_or(self.cached.into())},
        })
    }
}
