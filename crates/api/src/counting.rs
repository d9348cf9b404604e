//! The endpoints that count a prompt. They give the model's own tokens, so an engine is asked for
//! those if it can tell.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use hyper::Response;
use quillpath_core::Namespace;
use quillpath_core::catalog::Catalog;
use quillpath_core::model::ModelSpec;
use quillpath_core::names::Served;
use quillpath_core::offer::Sample;
use quillpath_core::task::Task;
use quillpath_core::wire::Relay;
use quillpath_node::clock;
use quillpath_node::http::{Connection, MAX_BODY_BYTES};
use quillpath_prompt::{Body, Counting, Kind, Prompt, rendering_bytes, write_ids};
use serde_json::json;

use super::admission::intake::{Received, Upload};
use super::admission::offload::WorkLine;
use super::answer::flow::broken_off;
use super::answer::refusals::engine_error;
use super::answer::relay;
use super::body::Reply;
use super::endpoint::path_to_count;
use super::error::ApiError;
use super::head::RequestHead;
use super::metering::guess::Guess;
use super::metering::tally::Tally;
use super::naming::{check_tenant, conversation, needs, session_by};
use super::prepare::{suit_engines, window};
use super::service::Service;
use super::wording::{Misfits, Wordings};
use super::{Answer, Backend, Outcome, Piece, Relayed, Request, Unread, Visit};
use quillpath_tenants::Grant;

/// Who makes a body's tokens.
enum Counter {
    Router(Counting),
    Engine(Namespace, Arc<Prompt>, Wordings, Misfits),
}

impl<B: Backend> Service<B> {
    pub async fn count(
        &self,
        kind: Kind,
        head: &RequestHead,
        body: &mut Upload,
        connection: &Arc<Connection>,
    ) -> Response<Reply> {
        // The metrics are of answers.
        let unobserved = Service { observer: Arc::new(()), ..self.clone() };
        let mut tally = Tally::open(&unobserved, path_to_count(kind), "", head);
        let counted = async {
            let (_, grant, received) = self.take_body(head, body, connection, &mut tally).await?;
            let standing = match grant.has_limits() {
                true => {
                    tally.meter(true);
                    self.charge(&grant, [1, 0, 0], head, &mut tally).await?
                }
                false => Vec::new(),
            };
            Ok((self.counted(kind, head, grant, received, &mut tally).await?, standing))
        };
        match counted.await {
            Ok((json, standing)) => {
                let mut response = tally.answer(Outcome::Answered, json).await;
                response.headers_mut().extend(standing);
                response
            }
            Err(error) => tally.refuse(error).await,
        }
    }

    async fn counted(
        &self,
        kind: Kind,
        head: &RequestHead,
        grant: Arc<Grant>,
        Received { bytes, arrived, patience }: Received,
        tally: &mut Tally,
    ) -> Result<Vec<u8>, ApiError> {
        let room = tally.room.as_mut().expect("the body has its room");
        let (held, account) = (bytes.len(), room.account.clone());
        room.hold(held + rendering_bytes(&bytes))?;
        let (service, granted, visit) = (self.clone(), grant.clone(), head.visit.clone());
        // A template may take long over the shortest body.
        let choose = move || service.choose_counter(kind, &granted, visit.as_deref(), bytes);
        let (served, session, counter, peak) =
            account.turns.on_thread(WorkLine::Parse, patience, choose).await?;
        room.hold(held + peak)?;
        let (count, list) = match counter {
            Counter::Router(counting) => {
                if head.version.is_some() {
                    let namespace = Namespace { tenant: grant.tenant.clone(), salt: String::new() };
                    needs(&served, head, session, &namespace)?;
                }
                let finish = move || Ok(counting.finish()?.ids);
                let ids = account.turns.on_thread(WorkLine::Tokenise, patience, finish).await?;
                let mut list = Vec::new();
                (kind == Kind::Tokenize).then(|| write_ids(&ids, &mut list));
                (ids.len(), Bytes::from(list))
            }
            Counter::Engine(namespace, prompt, wordings, misfits) => {
                let mut needs = needs(&served, head, session, &namespace)?;
                needs.task = Task::Tokenize;
                wordings.narrow(misfits, &served, &namespace.tenant, &mut needs)?;
                let request = Request {
                    model: served.model.clone(),
                    pass: head.pass(&self.api.tenants),
                    share: grant.share,
                    max_wait: self.api.max_wait(&grant),
                    prompt,
                    namespace,
                    needs,
                    output: 0..1,
                    max_tokens: Some(1),
                    is_streamed: false,
                    batch: Duration::ZERO,
                    arrived,
                    is_resumed: false,
                    in_socket: None,
                    path: if kind == Kind::Tokenize {
                        Relay::TOKENS_PATH
                    } else {
                        Relay::COUNT_PATH
                    },
                    headers: Vec::new(),
                    wordings,
                    unread: Unread { share: account.memory.clone(), reserved: 0 },
                    meter: None,
                    wants_counts: false,
                    is_guessed: true,
                };
                let reply = self.ask_engine(request).await?;
                let listed =
                    || memchr::memchr_iter(b',', &reply).count() + usize::from(reply != "[]");
                (serde_json::from_slice(&reply).unwrap_or_else(|_| listed()), reply)
            }
        };
        room.hold(2 * list.len())?;
        tally.prepared(arrived, &served, None);
        if kind == Kind::Responses {
            let counted = json!({"object": "response.input_tokens", "input_tokens": count});
            return Ok(counted.to_string().into());
        } else if kind != Kind::Tokenize {
            return Ok(json!({"input_tokens": count}).to_string().into());
        }
        let window = json!(window(&served));
        let opening = format!(r#"{{"count":{count},"max_model_len":{window},"tokens":"#);
        Ok([opening.as_bytes(), &list, b"}"].concat())
    }

    /// Also gives its session, and the memory that counting takes.
    fn choose_counter(
        &self,
        kind: Kind,
        grant: &Grant,
        visit: Option<&Visit>,
        bytes: Bytes,
    ) -> Result<(Arc<Served>, u64, Counter, usize), ApiError> {
        let mut body = Body::parse(kind, bytes.clone())?;
        let served = self.resolve_for(grant, visit, &body)?;
        let session =
            conversation(&grant.tenant, &body).unwrap_or_else(|| session_by(&grant.tenant, &bytes));
        let (model, encoder) = (&served.model, &self.encoder(&served.model));
        let catalog = self.backend.catalog(model);
        let mut namespace = Namespace { tenant: grant.tenant.clone(), salt: String::new() };
        suit_engines(&served, catalog.clone(), &mut body, &mut namespace);
        body.model = Some(served.name.to_string());
        // This also fits the body to the engine that would answer it.
        let (wordings, misfits) = match model.is_engine() {
            true => Wordings::of(&mut body, &served, &namespace.tenant, encoder),
            false => Default::default(),
        };
        let counting = Counting::new(encoder.tokenizer(), &body, model)?;
        let most_bytes = most_counted_bytes(&served);
        let is_too_long = bytes.len() > most_bytes;
        if counting.has_media() {
            return Err(ApiError::bad_request("an image's tokens are counted only in an answer"));
        } else if !model.is_engine()
            || counting.is_exact() && (is_too_long || !is_for_engine(&body, catalog.as_deref()))
        {
            let peak = counting.peak_bytes(&bytes);
            return Ok((served, session, Counter::Router(counting), peak));
        }
        check_tenant(&served, &namespace.tenant)?;
        if is_too_long {
            return Err(ApiError::too_large(format!(
                "an engine counts a body of at most {most_bytes} bytes, which is more than the \
                 model's window holds"
            )));
        }
        let held = wordings.held_bytes();
        let prompt = no_prompt(&namespace, model, counting.is_unchecked());
        Ok((served, session, Counter::Engine(namespace, prompt, wordings, misfits), held))
    }

    /// The router's count of a request's prompt, with the means to ask an engine for the true one.
    pub fn guess(&self, request: &Request) -> Guess {
        let (service, mut question) = (self.clone(), request.clone());
        let is_unchecked = question.prompt.is_unchecked();
        question.prompt = no_prompt(&question.namespace, &question.model, is_unchecked);
        let ask = move || {
            (question.path, question.output, question.is_streamed) =
                (Relay::COUNT_PATH, 0..1, false);
            (question.arrived, question.in_socket, question.meter) = (clock::now(), None, None);
            async move { serde_json::from_slice(&service.ask_engine(question).await.ok()?).ok() }
                .boxed()
        };
        Guess::new(request.prompt.token_count() as u32, Box::new(ask))
    }

    async fn ask_engine(&self, request: Request) -> Result<Bytes, ApiError> {
        let mut answer = self.backend.start(request).await?;
        let Some(Piece::Relayed(Relayed { bytes: reply, .. })) = answer.next().await? else {
            return Err(broken_off());
        };
        match relay::head(&answer)?.0 {
            status if status.is_success() => Ok(reply),
            status => Err(engine_error(status, &reply, false)),
        }
    }
}

/// Even a model's own files may split some texts otherwise than its engine does. So the engines count
/// whatever needs a tokeniser, unless they have shown that they cannot.
fn is_for_engine(body: &Body, catalog: Option<&Catalog>) -> bool {
    let samples = catalog.map_or(&[][..], |it| &it.samples);
    let counts = |it: &Arc<Sample>| if body.is_chat() { it.chat } else { it.text }.is_some();
    body.needs_tokenizer() && (samples.is_empty() || samples.iter().any(counts))
}

/// An engine tokenises one text at a time, so a huge count would hold up every tenant's requests.
fn most_counted_bytes(served: &Served) -> usize {
    const BYTES_A_TOKEN: usize = 16;
    let fitting = window(served).map_or(MAX_BODY_BYTES, |it| BYTES_A_TOKEN * it as usize);
    fitting.clamp(1 << 20, MAX_BODY_BYTES)
}

/// A count gives the engine's model no work. Its bridge still fits the chat as for an answer.
fn no_prompt(namespace: &Namespace, model: &ModelSpec, is_unchecked: bool) -> Arc<Prompt> {
    Prompt::from_tokens(namespace.root(model), vec![0]).unchecked(is_unchecked).into()
}
