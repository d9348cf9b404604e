//! The endpoints that only engines understand: embeddings, reranking, `/detokenize` and `/infill`.
//!
//! A router reads little more of them than the model. They have no tokens here, so a body's bytes
//! stand in for its prompt until the engine gives its count.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::Response;
use hyper::header::{HeaderName, HeaderValue};
use quillpath_core::Namespace;
use quillpath_core::names::Served;
use quillpath_core::task::Task;
use quillpath_core::wire::{MAX_ORDER_WEIGHT, Relay};
use quillpath_node::http::Connection;
use quillpath_prompt::{MAX_NAME_BYTES, Prompt, mended, repeated_bytes};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::admission::intake::{Received, Upload};
use super::admission::offload::WorkLine;
use super::answer::relay;
use super::body::Reply;
use super::error::ApiError;
use super::generate::source_headers;
use super::head::RequestHead;
use super::metering::tally::Tally;
use super::naming::{NOT_JOINED, check_cell, check_task, check_tenant, needs, session_by};
use super::service::Service;
use super::{Backend, Request, Unread, Visit, Wordings};
use quillpath_tenants::Grant;

/// A body this short is read where it arrived.
const LIGHT_BYTES: usize = 16 << 10;
/// The memory that is set aside for a stream of `/infill`. It takes more if it must.
const STREAM_BYTES: usize = 64 << 10;
/// A ranking's repeats of its query are estimated at no more than this, which bounds their memory.
const MOST_REPEATED_BYTES: usize = 4 << 20;
/// How often a waiting request looks whether its model's engines have all turned out to lack it.
const CATALOG_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Deserialize)]
struct Fields<'a> {
    model: Option<String>,
    cache_salt: Option<String>,
    stream: Option<bool>,
    #[serde(borrow)]
    user: Option<&'a RawValue>,
    #[serde(borrow)]
    query: Option<&'a RawValue>,
    #[serde(borrow)]
    documents: Option<&'a RawValue>,
    /// The rest are llama.cpp's. A negative limit is none.
    n_predict: Option<i64>,
    max_tokens: Option<i64>,
    n_cmpl: Option<u32>,
    n: Option<u32>,
    #[serde(borrow)]
    input_extra: Option<&'a RawValue>,
    #[serde(borrow)]
    input_prefix: Option<&'a RawValue>,
}

struct Read {
    body: Bytes,
    served: Arc<Served>,
    namespace: Namespace,
    prompt: Prompt,
    is_streamed: bool,
    most_output: u32,
    user: Option<String>,
    answers: u32,
    session: u64,
}

impl<B: Backend> Service<B> {
    pub async fn task(
        &self,
        task: Task,
        head: &RequestHead,
        body: &mut Upload,
        connection: &Arc<Connection>,
    ) -> Response<Reply> {
        let mut tally = Tally::open(self, task.path(), "", head);
        let mut headers = Vec::new();
        let begun = self.begin_task(task, head, body, connection, (&mut tally, &mut headers)).await;
        let mut response = match begun {
            Ok(answer) => {
                headers.extend(source_headers(&answer));
                relay::respond(answer, tally, None).await
            }
            Err(error) => return tally.refuse(error).await,
        };
        response.headers_mut().extend(headers);
        response
    }

    async fn begin_task(
        &self,
        task: Task,
        head: &RequestHead,
        body: &mut Upload,
        connection: &Arc<Connection>,
        (tally, headers): (&mut Tally, &mut Vec<(HeaderName, HeaderValue)>),
    ) -> Result<B::Answer, ApiError> {
        let (has_workers, grant, Received { bytes, arrived, patience }) =
            self.take_body(head, body, connection, tally).await?;
        if !has_workers {
            return Err(ApiError::unavailable(NOT_JOINED));
        }
        let room = tally.room.as_mut().expect("the body has its room");
        // The body, the words that are made of it, and their keys.
        room.hold(3 * bytes.len() + STREAM_BYTES)?;
        let is_light = bytes.len() <= LIGHT_BYTES && task != Task::Rerank;
        let (service, account) = (self.clone(), room.account.clone());
        let (granted, visit) = (grant.clone(), head.visit.clone());
        let read = move || service.read_task(task, &granted, visit.as_deref(), mended(bytes));
        let Read {
            body,
            served,
            namespace,
            prompt,
            is_streamed,
            most_output,
            user,
            answers,
            session,
        } = match is_light {
            true => read()?,
            false => account.turns.on_thread(WorkLine::Parse, patience, read).await?,
        };
        room.hold(2 * body.len() + prompt.held_bytes() + STREAM_BYTES)?;
        if Relay::weight(body.len(), prompt.keys().len()) > MAX_ORDER_WEIGHT {
            let limit = MAX_ORDER_WEIGHT >> 20;
            return Err(ApiError::too_large(format!(
                "the request is over the limit of {limit} MiB"
            )));
        }
        let model = served.model.clone();
        tally.note_user(user);
        tally.prepared(arrived, &served, None);
        tally.most_output = most_output;
        let mut needs = needs(&served, head, session, &namespace)?;
        needs.task = task;
        check_cell(&served, head, &needs, &namespace.tenant)?;
        let likely_tokens = account.usual_answer_tokens().saturating_mul(answers).min(most_output);
        let reserved = if is_streamed { STREAM_BYTES } else { 0 };
        let mut request = Request {
            model: model.clone(),
            pass: head.pass(&self.api.tenants),
            share: grant.share,
            max_wait: self.api.max_wait(&grant),
            namespace,
            needs,
            prompt: prompt.into(),
            output: 0..likely_tokens.max(1),
            max_tokens: Some(most_output.max(1)).filter(|&it| it < u32::MAX),
            is_streamed,
            batch: Duration::ZERO,
            arrived,
            is_resumed: false,
            in_socket: connection.take_unread(),
            path: task.path(),
            headers: head.engine_headers(),
            wordings: Wordings::verbatim(body),
            unread: Unread { share: account.memory.clone(), reserved },
            meter: None,
            wants_counts: false,
            is_guessed: true,
        };
        *headers = self.ask_limits(&mut request, &grant, likely_tokens, head, tally).await?;
        // Engines show that they lack a task only when they are first asked for it.
        let check = || check_task(self.backend.catalog(&model).as_deref(), task, &model);
        let lacking = async {
            loop {
                tokio::time::sleep(CATALOG_INTERVAL).await;
                check()?;
            }
        };
        tokio::select! {
            started = self.start(request, likely_tokens, tally) => {
                started.map(|(answer, _)| answer).map_err(|error| check().err().unwrap_or(error))
            }
            error = lacking => error,
        }
    }

    fn read_task(
        &self,
        task: Task,
        grant: &Grant,
        visit: Option<&Visit>,
        body: Bytes,
    ) -> Result<Read, ApiError> {
        if !body.trim_ascii_start().starts_with(b"{") {
            return Err(ApiError::bad_request("the body must be a JSON object"));
        }
        let fields: Fields = serde_json::from_slice(&body)
            .map_err(|error| ApiError::bad_request(format!("the body is not valid: {error}")))?;
        if fields.cache_salt.as_ref().is_some_and(|it| it.len() > MAX_NAME_BYTES) {
            let message = format!("`cache_salt` must be at most {MAX_NAME_BYTES} bytes");
            return Err(ApiError::bad_request(message));
        }
        let served = self.resolve_keyed(grant, visit, fields.model.as_deref())?;
        check_tenant(&served, &grant.tenant)?;
        check_task(self.backend.catalog(&served.model).as_deref(), task, &served.model)?;
        let mut namespace =
            Namespace { tenant: grant.tenant.clone(), salt: fields.cache_salt.unwrap_or_default() };
        served.divide(&mut namespace);
        let root = namespace.root(&served.model);
        let is_infill = task == Task::Infill;
        let ranked = fields.documents.zip(fields.query).filter(|_| task == Task::Rerank);
        let repeated = ranked.map_or(0, |(documents, query)| repeated_bytes(documents, query));
        let prompt = match task {
            Task::Detokenize => Prompt::from_text(root, b" ", false),
            // llama.cpp puts these first, and an editor repeats them from one request to the next.
            Task::Infill => {
                let opening = [fields.input_extra, fields.input_prefix].into_iter().flatten();
                let mut text = Vec::from_iter(opening.flat_map(|it| it.get().bytes()));
                text.resize(body.len(), 0);
                Prompt::from_text(root, &text, true)
            }
            _ => {
                let mut text = body.to_vec();
                text.resize(body.len() + repeated.min(MOST_REPEATED_BYTES), 0);
                Prompt::from_text(root, &text, false)
            }
        };
        // An editor's requests share the cache of their other files.
        let files = fields.input_extra.filter(|it| is_infill && it.get().contains('{'));
        let session = session_by(&grant.tenant, files.map_or(&body, |it| it.get().as_bytes()));
        let limit = fields.n_predict.or(fields.max_tokens).and_then(|it| u32::try_from(it).ok());
        let answer_tokens = if is_infill { limit } else { Some(0) };
        let answers = fields.n_cmpl.or(fields.n).unwrap_or(1).max(1);
        let most_output = answer_tokens.unwrap_or(u32::MAX).saturating_mul(answers);
        let is_streamed = is_infill && fields.stream == Some(true);
        let user = fields.user.filter(|it| it.get().len() <= MAX_NAME_BYTES);
        let user = user.and_then(|it| serde_json::from_str(it.get()).ok());
        Ok(Read {
            body,
            user,
            served,
            namespace,
            prompt,
            is_streamed,
            most_output,
            answers,
            session,
        })
    }
}
