//! The endpoints that reach a worker: an answer in any format, or notice that one will be asked for.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{OptionFuture, try_join};
use hyper::header::{HeaderName, HeaderValue};
use hyper::{Response, StatusCode};
use quillpath_core::Time;
use quillpath_core::model::OutputToken;
use quillpath_core::quota::Limits;
use quillpath_core::scheduler::Priority;
use quillpath_core::wire::{
    MAX_ORDER_WEIGHT, PROGRESS_INTERVAL, Relay, TokenSources, Update, in_proportion,
};
use quillpath_prompt::{Prompt, rendering_bytes, without_refused_images};
use serde_json::json;

use super::admission::account::Account;
use super::admission::intake::{Received, Upload};
use super::admission::offload::{Patience, WorkLine};
use super::answer::flow::Flow;
use super::answer::output::Output;
use super::answer::refusals::engine_error;
use super::answer::relay;
use super::answer::resume::Digest;
use super::answer::stand_in::{EarlierText, StandIn};
use super::answer::translate::{Asking, Translated};
use super::answer::writer::Writer;
use super::body::{self, Reply};
use super::endpoint::PREFETCH;
use super::error::{ApiError, BAD_IMAGE};
use super::format::{Shape, Sink, Usage};
use super::head::{RequestHead, VERSION, header_value};
use super::metering::batches::DoubtfulBatch;
use super::metering::limits;
use super::metering::streamed::StreamedText;
use super::metering::tally::Tally;
use super::naming::{NOT_JOINED, check_tenant};
use super::prepare::Asked;
use super::service::Service;
use super::{Answer, Backend, Outcome, Request, Unread};
use quillpath_core::stop::TOKEN_BYTES;
use quillpath_directory::quota::DECISION_TIME;
use quillpath_node::http::Connection;
use quillpath_tenants::Grant;

const DEFAULT_MAX_TOKENS: u32 = 16;
/// What an engine's answer is expected to have at most, if the request sets no limit.
const LONG_ANSWER_TOKENS: u32 = 8192;
/// A stand-in's job whose client lets this many updates go unread is cancelled, and begun again if
/// the client reads on. An engine's stream sets as much memory aside, and takes more if it must.
pub const UNREAD_UPDATES: usize = 4096;
/// An engine's events are longer than a stand-in's updates, and even a short answer has some.
const FEW_EVENTS_BYTES: usize = 16 << 10;
const WORKER: HeaderName = HeaderName::from_static("x-quillpath-worker");
const TOKENS: HeaderName = HeaderName::from_static("x-quillpath-tokens");

/// A request that has been read and tokenised.
struct Admitted {
    shape: Shape,
    asked: Asked,
    prompt: Arc<Prompt>,
    arrived: Time,
    in_socket: Option<Duration>,
    account: Arc<Account>,
}

/// How the pieces of an answer become a response.
enum Plan {
    /// `replay` is there if the text that the client already has is needed again.
    StandIn {
        output: Box<Output>,
        sink: Sink,
        replay: Option<Box<Output>>,
    },
    Translate,
    Relay,
}

impl<B: Backend> Service<B> {
    pub async fn generate(
        &self,
        shape: Shape,
        head: &RequestHead,
        body: &mut Upload,
        connection: &Arc<Connection>,
    ) -> Response<Reply> {
        // A body that has been mended has nothing more to mend.
        loop {
            let response = self.answer(shape, head, body, connection).await;
            if body.replacement.is_none() {
                return response;
            }
        }
    }

    async fn answer(
        &self,
        shape: Shape,
        head: &RequestHead,
        body: &mut Upload,
        connection: &Arc<Connection>,
    ) -> Response<Reply> {
        let mut tally = Tally::open(self, shape.path(), "", head);
        let mut standing = Vec::new();
        let begun = async {
            let mut admitted = self.admit(shape, head, body, connection, &mut tally).await?;
            let mut plan = admitted.plan(head).await?;
            tally.hold_more(admitted.answer_bytes())?;
            tally.most_output = admitted.most_engine_tokens();
            let (wanted, output_tokens) = match &plan {
                Plan::StandIn { output, replay, .. } => {
                    let left_out = if replay.is_some() { 0 } else { output.resumed_at() };
                    (output.wanted(), admitted.max_tokens() - left_out)
                }
                _ => (0..admitted.max_tokens(), admitted.likely_engine_tokens()),
            };
            let mut request = self.request(&mut admitted, head, wanted);
            // Nothing but its last token matters to such an answer, and that never waits.
            if matches!(&plan, Plan::StandIn { output, .. } if !request.is_streamed && !output.has_stops())
            {
                request.batch = PROGRESS_INTERVAL;
            }
            self.check_countable(&admitted.asked, &mut tally)?;
            let grant = &admitted.asked.grant;
            standing =
                self.ask_limits(&mut request, grant, output_tokens, head, &mut tally).await?;
            if request.meter.is_some() && request.model.is_engine() {
                self.prepare_counts(&mut request, &admitted.asked, &mut tally);
            }
            let earlier = self.replay(&mut plan, &request, &admitted.account);
            let started = try_join(self.start(request, output_tokens, &mut tally), earlier).await;
            let ((answer, usage), earlier) =
                started.map_err(|error| self.bar_since(&admitted.asked, head).unwrap_or(error))?;
            let told = head.visit.as_ref().and_then(|it| it.cached_tokens);
            let usage = Usage { cached_tokens: told.unwrap_or(usage.cached_tokens), ..usage };
            Ok((admitted.asked, plan, answer, usage, earlier))
        }
        .await;
        let (
            Asked { envelope, is_streamed, max_tokens, stop, images, mendable, .. },
            plan,
            mut answer,
            usage,
            earlier,
        ) = match begun {
            Ok(begun) => begun,
            Err(error) => return tally.refuse(error).await,
        };
        let headers = source_headers(&answer);
        let writer = |sink| match is_streamed {
            true => Writer::stream(shape.format(envelope), sink, usage),
            false => Writer::whole(shape.format(envelope)),
        };
        let outlet = head.outlet.clone();
        let mut response = match plan {
            Plan::Relay => relay::respond(answer, tally, outlet).await,
            Plan::StandIn { output, sink, .. } => {
                let source = StandIn::new(*output, earlier, usage, writer(sink));
                Flow::new(source, tally, outlet).respond(answer, is_streamed).await
            }
            Plan::Translate => match engine_failure(&mut answer, images > 0, &mut tally).await {
                Ok(()) => {
                    let asking = Asking { max_tokens, stop };
                    let source = Translated::new(&answer, usage, asking, writer(Sink::default()));
                    Flow::new(source, tally, outlet).respond(answer, is_streamed).await
                }
                Err(error) => {
                    if let Some(sent) = mendable.filter(|_| error.cause() == BAD_IMAGE) {
                        match Box::pin(mend(sent, &mut tally)).await {
                            Ok(mended) => body.replacement = mended,
                            Err(busy) => return tally.refuse(busy).await,
                        }
                    }
                    tally.refuse(error).await
                }
            },
        };
        response.headers_mut().extend(headers.chain(standing));
        response
    }

    /// Has a worker bring a prompt into fast memory.
    pub async fn prefetch(
        &self,
        shape: Shape,
        head: &RequestHead,
        body: &mut Upload,
        connection: &Arc<Connection>,
    ) -> Response<Reply> {
        let mut tally = Tally::open(self, shape.path(), PREFETCH, head);
        let (is_guessed, grant, mut request) =
            match self.admit(shape, head, body, connection, &mut tally).await {
                Ok(mut admitted) => {
                    let grant = admitted.asked.grant.clone();
                    (admitted.asked.is_guessed, grant, self.request(&mut admitted, head, 0..0))
                }
                Err(error) => return tally.refuse(error).await,
            };
        if let Err(error) = self.ask_limits(&mut request, &grant, 0, head, &mut tally).await {
            return tally.refuse(error).await;
        }
        let guessed = request.prompt.token_count() as u32;
        let prompt_tokens = match is_guessed {
            true => tally.prompt.guess.insert(self.guess(&request).into()).settle().await,
            false => Some(guessed),
        };
        let counts = |cached: u32| {
            let cached = in_proportion(cached, guessed, prompt_tokens.unwrap_or(0));
            body::json(json!({"prompt_tokens": prompt_tokens, "cached_tokens": cached}).to_string())
        };
        if request.model.is_engine() {
            // Without a plug-in, an engine has no slower tier that a bridge could fetch from.
            if !self.backend.catalog(&request.model).is_some_and(|it| it.moves_blocks) {
                tally.record(Outcome::Answered).await;
                return counts(0);
            }
            // The head of the engine's response is all that is wanted.
            request.is_streamed = true;
        }
        match self.start(request, 0, &mut tally).await {
            Ok((answer, _)) if let Some((status @ 400.., _)) = answer.relay_head() => {
                let status = StatusCode::from_u16(status).unwrap_or(StatusCode::BAD_GATEWAY);
                tally.refuse(engine_error(status, b"the engine refused this prompt", false)).await
            }
            Ok((answer, usage)) => {
                tally.record(Outcome::Answered).await;
                let mut response = counts(usage.cached_tokens);
                response.headers_mut().extend(source_headers(&answer));
                response
            }
            Err(error) => tally.refuse(error).await,
        }
    }

    /// Reads a request's body, and says whose it is, after whether that can be relied on.
    pub async fn take_body(
        &self,
        head: &RequestHead,
        body: &mut Upload,
        connection: &Arc<Connection>,
        tally: &mut Tally,
    ) -> Result<(bool, Arc<Grant>, Received), ApiError> {
        let room = tally.room.insert(self.api.accounts.reserve(head.tenant()?, connection)?);
        let received = self.receive(head, body, room).await?;
        // Until a worker has joined, this router may not have heard of the tenant's purges.
        let has_workers = self.backend.names().are_keyed;
        // Again, since the key may have been revoked, or the tenant purged, while the body came.
        let grant = head.grant_now(&self.api.tenants).await?;
        tally.watch = Some(head.watch(&self.api.tenants, &grant.tenant));
        Ok((has_workers, grant, received))
    }

    async fn admit(
        &self,
        shape: Shape,
        head: &RequestHead,
        body: &mut Upload,
        connection: &Arc<Connection>,
        tally: &mut Tally,
    ) -> Result<Admitted, ApiError> {
        let (has_workers, grant, received) = self.take_body(head, body, connection, tally).await?;
        let (arrived, room) =
            (received.arrived, tally.room.as_mut().expect("the body has its room"));
        let (mut asked, prompt) = self.prepare(shape, head, grant, received, room).await?;
        if !has_workers {
            return Err(ApiError::unavailable(NOT_JOINED));
        }
        let weight = Relay::weight(asked.wordings.longest_bytes(), prompt.keys().len());
        if weight > MAX_ORDER_WEIGHT {
            return Err(ApiError::too_large(format!(
                "written out for the engine, the request comes to {weight} bytes, which is over the \
                 limit of {} MiB",
                MAX_ORDER_WEIGHT >> 20
            )));
        }
        let account = room.account.clone();
        tally.note_user(asked.user.take());
        tally.prepared(arrived, &asked.served, asked.session.take());
        let in_socket = connection.take_unread();
        Ok(Admitted { shape, asked, prompt: prompt.into(), arrived, in_socket, account })
    }

    fn request(&self, admitted: &mut Admitted, head: &RequestHead, output: Range<u32>) -> Request {
        let reserved = admitted.unread_bytes();
        let Admitted { shape, asked, prompt, arrived, in_socket, account } = admitted;
        let mut share = asked.grant.share;
        if head.is_accepted() {
            share.priority = Priority::Accepted;
        }
        Request {
            model: asked.model.clone(),
            namespace: asked.namespace.clone(),
            pass: head.pass(&self.api.tenants),
            share,
            max_wait: self.api.max_wait(&asked.grant),
            needs: std::mem::take(&mut asked.needs),
            prompt: prompt.clone(),
            output,
            max_tokens: asked.max_tokens,
            is_streamed: asked.is_streamed,
            batch: self.api.token_batch,
            is_resumed: head.last_event_id.is_some(),
            arrived: *arrived,
            in_socket: *in_socket,
            path: shape.at_engine().path(),
            headers: if asked.model.is_engine() { head.engine_headers() } else { Vec::new() },
            wordings: std::mem::take(&mut asked.wordings),
            unread: Unread { share: account.memory.clone(), reserved },
            meter: None,
            wants_counts: false,
            is_guessed: asked.is_guessed,
        }
    }

    /// Arranges that a request is charged in its model's tokens, even if its engine's usage never comes.
    fn prepare_counts(&self, request: &mut Request, asked: &Asked, tally: &mut Tally) {
        tally.prompt.guess = asked.is_guessed.then(|| self.guess(request).into());
        let encoder = self.encoder(&request.model);
        let tokenizer = encoder.tokenizer();
        request.wants_counts = !tokenizer.is_models_own();
        tally.streamed = (!request.wants_counts)
            .then(|| StreamedText::new(tokenizer.clone(), asked.echoes_prompt).into());
    }

    fn check_countable(&self, asked: &Asked, tally: &mut Tally) -> Result<(), ApiError> {
        if asked.answers > 1
            && tally.meter(asked.grant.has_limits()).is_some()
            && let Some(catalog) = self.backend.catalog(&asked.model)
        {
            tally.batch = DoubtfulBatch::at(catalog.worst_counter, asked.max_tokens)?;
        }
        Ok(())
    }

    /// Charges the request's estimates to its tenant, and gives the headers that say what is left.
    pub async fn ask_limits(
        &self,
        request: &mut Request,
        grant: &Grant,
        output_tokens: u32,
        head: &RequestHead,
        tally: &mut Tally,
    ) -> Result<Vec<(HeaderName, HeaderValue)>, ApiError> {
        request.meter = tally.meter(grant.has_limits());
        if let Some(trace) = request.trace().filter(|_| request.model.is_engine()).cloned() {
            trace.pass_on(&mut request.headers);
        }
        if !grant.has_limits() {
            return Ok(Vec::new());
        }
        let Request { model, namespace, prompt, arrived, .. } = &*request;
        let uncached = self.backend.uncached_tokens(model, namespace, prompt, *arrived).await;
        let estimate = [1, uncached, output_tokens].map(i64::from);
        self.charge(grant, estimate, head, tally).await
    }

    /// Charges so many requests, computed tokens and output tokens, unless they pass a limit.
    pub async fn charge(
        &self,
        grant: &Grant,
        estimate: [i64; 3],
        head: &RequestHead,
        tally: &mut Tally,
    ) -> Result<Vec<(HeaderName, HeaderValue)>, ApiError> {
        let unknown = || ApiError::unavailable("this router has stood still, and is catching up");
        let (mut judged, began) = (Vec::new(), tokio::time::Instant::now());
        for (scope, account, limits) in grant.accounts() {
            let (enforced, estimate) = match head.was_admitted() {
                true => (Limits::default(), [0, estimate[1], estimate[2]]),
                false => (limits, estimate),
            };
            let asking = async {
                match self.api.cells.get() {
                    Some(cells) => Box::pin(cells.ask(&account, enforced, estimate)).await,
                    None => self.api.quotas.ask(&account, enforced, estimate).await,
                }
            };
            // The first question keeps to that time by itself.
            let time = if judged.is_empty() { 2 * DECISION_TIME } else { DECISION_TIME };
            let decision = tokio::time::timeout_at(began + time, asking).await.ok().flatten();
            let Some((verdict, permit)) = decision else {
                tally.withdraw();
                return Err(unknown());
            };
            let verdict = verdict.restated(enforced, limits);
            judged.push(limits::Judged { scope, limits, verdict });
            let Some(permit) = permit else {
                tally.withdraw();
                break;
            };
            tally.permits.push(permit);
        }
        let is_admitted = !tally.permits.is_empty();
        if let Some(visit) = &head.visit {
            visit.note(|it| it.spent.is_admitted = is_admitted);
            visit.reach.tie(&tally.permits);
        }
        limits::standing(&judged, head.dialect)
    }

    /// The last engine that was open to a tenant may have gone to another while its request waited.
    fn bar_since(&self, asked: &Asked, head: &RequestHead) -> Option<ApiError> {
        let names = self.backend.names();
        let served = names.get(&asked.served.name)?;
        let in_fleet = head.visit.as_ref().map(|it| it.widen(&names, served));
        check_tenant(in_fleet.as_ref().unwrap_or(served), &asked.namespace.tenant).err()
    }

    /// Starts the plan's second job, if it has one. Both are accepted before the response begins.
    fn replay(
        &self,
        plan: &mut Plan,
        request: &Request,
        account: &Arc<Account>,
    ) -> impl Future<Output = Result<Option<EarlierText>, ApiError>> + use<'_, B> {
        let job = match plan {
            Plan::StandIn { output, replay, .. } => replay.take().map(|whole| {
                let request = Request { output: whole.wanted(), ..request.clone() };
                let (tokens, account) = (output.resumed_at(), account.clone());
                // Boxed, so that other requests carry no room for it.
                Box::pin(async move {
                    let answer = self.backend.start(request).await?;
                    Ok(EarlierText::collect(answer, *whole, tokens, account))
                })
            }),
            Plan::Translate | Plan::Relay => None,
        };
        OptionFuture::from(job).map(Option::transpose)
    }

    pub async fn start(
        &self,
        request: Request,
        likely_tokens: u32,
        tally: &mut Tally,
    ) -> Result<(B::Answer, Usage), ApiError> {
        let prompt_tokens = request.prompt.token_count() as u32;
        tally.sent(&request, likely_tokens);
        let answer = tally.unless_removed(self.backend.start(request)).await??;
        tally.began(&answer);
        let cached_tokens = answer.earlier_tries().saving(answer.sources().cached());
        Ok((answer, Usage { prompt_tokens, cached_tokens, ..Usage::default() }))
    }
}

impl Admitted {
    fn max_tokens(&self) -> u32 {
        self.asked.max_tokens.unwrap_or(DEFAULT_MAX_TOKENS)
    }

    fn most_engine_tokens(&self) -> u32 {
        self.asked.max_tokens.unwrap_or(u32::MAX).saturating_mul(self.asked.answers)
    }

    fn likely_engine_tokens(&self) -> u32 {
        self.account.usual_answer_tokens().min(self.most_engine_tokens())
    }

    async fn plan(&mut self, head: &RequestHead) -> Result<Plan, ApiError> {
        let max_tokens = self.max_tokens();
        let Self { shape, asked, prompt, account, .. } = self;
        if head.last_event_id.is_some() && (asked.model.is_engine() || !asked.is_streamed) {
            return Err(ApiError::bad_request(match asked.is_streamed {
                true => "Last-Event-ID cannot resume a real engine's answer, which does not repeat",
                false => "Last-Event-ID resumes a stream, so it needs `stream` to be true",
            }));
        }
        if asked.model.is_engine() {
            let is_converted = asked.wordings.iter().any(|it| it.is_converted);
            let is_relayed = shape.at_engine() == *shape && !is_converted;
            return Ok(if is_relayed { Plan::Relay } else { Plan::Translate });
        }
        let (mut sink, mut resumed_at, stop) =
            (Sink::default(), 0, std::mem::take(&mut asked.stop));
        if asked.is_streamed {
            let resumed = head.last_event_id.as_deref();
            let digest = Digest::new(
                *shape,
                (&asked.namespace, &asked.model),
                prompt,
                max_tokens,
                &stop,
                resumed,
                &account.turns,
            )
            .await?;
            sink = Sink::resumable(digest.as_str());
            if let Some(id) = &head.last_event_id {
                resumed_at = digest.position(id, max_tokens)?;
            }
            if shape.repeats_text() {
                // Its later events name the response that its first ones opened.
                asked.envelope.id = digest.as_str().to_owned();
            }
        }
        let replay = (shape.repeats_text() && resumed_at > 0)
            .then(|| Output::new(max_tokens, stop.clone(), 0).into());
        Ok(Plan::StandIn { output: Output::new(max_tokens, stop, resumed_at).into(), sink, replay })
    }

    /// The most that the answer takes while its client does not read it. An engine's whole response
    /// is counted when it comes.
    fn answer_bytes(&self) -> usize {
        let Asked { model, max_tokens, is_streamed, .. } = &self.asked;
        let (tokens, token_bytes) = match model.is_engine() {
            true => (max_tokens.unwrap_or(LONG_ANSWER_TOKENS) as usize, 0),
            false => (self.max_tokens() as usize, size_of::<OutputToken>()),
        };
        let texts = match is_streamed {
            // The text, and the four last events that repeat it.
            true if self.shape.repeats_text() => 5,
            true => 0,
            // The text, and the response that it is copied into.
            false => 2,
        };
        self.unread_bytes() + tokens * (token_bytes + texts * TOKEN_BYTES)
    }

    /// The part of that which is for a stream's unread updates.
    fn unread_bytes(&self) -> usize {
        let Asked { model, max_tokens, is_streamed, answers, .. } = &self.asked;
        let updates = match model.is_engine() {
            _ if !is_streamed => 0,
            true => max_tokens.unwrap_or(LONG_ANSWER_TOKENS).saturating_mul(*answers),
            false => self.max_tokens(),
        };
        let events = if *is_streamed && model.is_engine() { FEW_EVENTS_BYTES } else { 0 };
        UNREAD_UPDATES.min(updates as usize) * size_of::<Update>() + events
    }
}

/// The body without the images of its failed turns, if it has any.
async fn mend(body: Bytes, tally: &mut Tally) -> Result<Option<Bytes>, ApiError> {
    let room = tally.room.as_mut().expect("the body has its room");
    room.hold_more(rendering_bytes(&body))?;
    let work = move || Ok(without_refused_images(&body));
    room.account.turns.on_thread(WorkLine::Parse, Patience::usual(), work).await
}

async fn engine_failure(
    answer: &mut impl Answer,
    has_images: bool,
    tally: &mut Tally,
) -> Result<(), ApiError> {
    match relay::head(answer)?.0 {
        status if status.is_success() => Ok(()),
        status => Err(engine_error(status, &relay::collect(answer, tally).await?, has_images)),
    }
}

pub fn source_headers<A: Answer>(
    answer: &A,
) -> impl Iterator<Item = (HeaderName, HeaderValue)> + use<A> {
    let TokenSources { fast, peer, store, computed } =
        answer.earlier_tries().recount(answer.sources());
    let sources = format!("fast={fast},peer={peer},store={store},computed={computed}");
    [(WORKER, header_value(answer.worker().to_owned())), (TOKENS, header_value(sources))]
        .into_iter()
        .chain(answer.version().map(|name| (VERSION, header_value(name.to_owned()))))
}

/// The cached tokens that [`source_headers`] gave.
pub fn cached_in(headers: &[(String, bytes::Bytes)]) -> Option<u32> {
    let (_, sources) = headers.iter().find(|(name, _)| TOKENS == **name)?;
    let (cached, _) = str::from_utf8(sources).ok()?.rsplit_once(',')?;
    cached.split(',').map(|it| it.split_once('=')?.1.parse::<u32>().ok()).sum()
}
