//! From a request's body, in any format, to what a backend is asked.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quillpath_core::catalog::Catalog;
use quillpath_core::model::ModelSpec;
use quillpath_core::names::{Needs, Served};
use quillpath_core::task::Task;
use quillpath_core::{MAX_PROMPT_TOKENS, Namespace, PROMISED_WAIT};
use quillpath_prompt::{Body, Day, Dialect, Pending, Prompt, rendering_bytes};
use quillpath_routing::admission::{Ask, Share};
use tokio::time::Instant;

use super::admission::account::Reservation;
use super::admission::intake::{Received, Upload};
use super::admission::offload::{FLOOD_INTAKE, Patience, WorkLine};
use super::answer::resume::day_of;
use super::error::ApiError;
use super::format::{Envelope, Shape};
use super::head::RequestHead;
use super::metering::limits;
use super::naming::{check_cell, check_task, check_tenant, conversation, needs, opening};
use super::service::Service;
use super::wording::{self, Misfits, Wordings};
use super::{Backend, RefusalKind, Visit};
use quillpath_node::clock;
use quillpath_tenants::Grant;

/// A body this short costs no more to parse than it did to read.
const TINY_BYTES: usize = 2048;
/// A body this long makes a request cost twice what the shortest does.
const DOUBLING_BYTES: f32 = 100e3;
/// A body that takes longer than this to come needs another turn.
const ENTRY_TURN: Duration = Duration::from_millis(1);

/// How long a request waits for a router that is starting. Its client may know of another.
const READY_WAIT: Duration = Duration::from_secs(3);

/// What is kept of a request's body, besides its prompt.
pub struct Asked {
    pub grant: Arc<Grant>,
    pub model: Arc<ModelSpec>,
    pub namespace: Namespace,
    pub needs: Needs,
    pub served: Arc<Served>,
    /// A hash of what its conversation's requests have in common, if it is for an engine.
    conversation: Option<u64>,
    pub images: u32,
    /// The body, if it has images and is Codex's, which cannot take back any that are refused.
    pub mendable: Option<Bytes>,
    pub max_tokens: Option<u32>,
    pub stop: Vec<String>,
    pub is_streamed: bool,
    pub echoes_prompt: bool,
    /// Its prompt is counted in another vocabulary than its engine's.
    pub is_guessed: bool,
    /// `n` for each prompt of a batch.
    pub answers: u32,
    pub session: Option<String>,
    pub user: Option<String>,
    pub envelope: Envelope,
    /// Empty unless an engine needs it.
    pub wordings: Wordings,
    misfits: Misfits,
}

impl Asked {
    pub fn held_bytes(&self) -> usize {
        let stop_bytes: usize = self.stop.iter().map(String::len).sum();
        // A stream writes the echo twice at its start.
        3 * self.envelope.echo.len()
            + stop_bytes
            + self.wordings.held_bytes()
            + self.mendable.as_ref().map_or(0, Bytes::len)
    }
}

impl<B: Backend> Service<B> {
    /// Refuses a request that its head is enough to refuse, or else waits for its turn to be read.
    pub async fn enter(
        &self,
        head: &RequestHead,
        room: &Reservation,
        patience: Patience,
    ) -> Result<(), ApiError> {
        let grant = head.grant()?;
        for (scope, account, limits) in grant.accounts().filter(|_| !head.was_admitted()) {
            if let Some(verdict) = self.api.quotas.refuses_all(&account, limits).await {
                limits::standing(&[limits::Judged { scope, limits, verdict }], head.dialect)?;
            }
        }
        self.api.metering.ensure_room()?;
        room.account.turns.enter(patience).await
    }

    pub fn patience(&self, head: &RequestHead, body_bytes: usize) -> Result<Patience, ApiError> {
        let extra = self.api.max_wait(head.grant()?).saturating_sub(PROMISED_WAIT);
        let Share { weight, priority } = head.grant()?.share;
        let (cost, is_turn) =
            (1.0 + body_bytes as f32 / DOUBLING_BYTES, head.last_event_id.is_some());
        let ask = Ask { weight, priority, cost, is_turn, ..Ask::default() };
        Ok(Patience { since: Instant::now(), extra, ask })
    }

    pub async fn receive(
        &self,
        head: &RequestHead,
        body: &mut Upload,
        room: &mut Reservation,
    ) -> Result<Received, ApiError> {
        if let Some(received) = body.received.take() {
            return Ok(*received);
        }
        let (mut patience, waited) =
            (self.patience(head, body.declared_bytes())?, room.claim.waited());
        patience.since -= waited;
        let unread =
            room.claim.unread().unwrap_or(FLOOD_INTAKE).min(PROMISED_WAIT).saturating_sub(waited);
        let entry = body.meanwhile(&room.account.memory, self.enter(head, room, patience)).await;
        if let Err(refusal) = entry.flatten() {
            body.discard(room, patience, self.api.body_time).await;
            return Err(refusal);
        }
        let (entered, in_line) = (Instant::now(), patience.since.elapsed());
        let (bytes, held_back) = body.read_in_time(room, patience, self.api.body_time).await?;
        let unseen = match room.account.turns.is_in_flood(patience) {
            true => unread + entered.elapsed().min(FLOOD_INTAKE).max(held_back),
            false => held_back,
        };
        // The client may have sent its last byte before the wait in line.
        let (arrived, since) = (clock::now() - in_line, Instant::now() - in_line);
        if bytes.len() > TINY_BYTES && entered.elapsed() > ENTRY_TURN {
            room.account.turns.reading.give_way().await;
        }
        // With part of the workers, it would misjudge names and versions. With part of the
        // index, it would have workers compute again what others hold.
        hold(since, || self.backend.is_ready() || Instant::now() >= self.api.warm_by).await?;
        let (arrived, since) = (arrived - unseen, since - unseen);
        Ok(Received { bytes, arrived, patience: Patience { since, ..patience } })
    }

    pub async fn prepare(
        &self,
        shape: Shape,
        head: &RequestHead,
        grant: Arc<Grant>,
        Received { bytes, patience, .. }: Received,
        room: &mut Reservation,
    ) -> Result<(Asked, Prompt), ApiError> {
        if patience.may_be_shed() && self.backend.turns_away(&grant.tenant) {
            return Err(RefusalKind::Congestion.into());
        }
        let (account, id, is_codex) = (room.account.clone(), head.answer_id, head.is_codex);
        let day = head.last_event_id.as_deref().and_then(day_of);
        let (kind, histories) = (shape.kind(), &self.api.histories);
        let recalled = histories.recall(kind, &grant.tenant, &bytes);
        let begun = recalled.and_then(|it| {
            self.begin(grant.clone(), head.visit.as_deref(), id, day, is_codex, it).ok()
        });
        let (mut asked, mut pending) = match begun {
            Some(begun) => begun,
            None if let Some(body) = Body::parse_if_light(kind, &bytes)? => {
                let body = histories.watch(kind, &grant.tenant, body);
                self.begin(grant, head.visit.as_deref(), id, day, is_codex, body)?
            }
            None => {
                room.hold(bytes.len() + rendering_bytes(&bytes))?;
                let (service, bytes, visit) = (self.clone(), bytes.clone(), head.visit.clone());
                // What is parsed is dropped on the same thread, where freeing it is cheapest.
                let work = move || {
                    let body =
                        service.api.histories.watch(kind, &grant.tenant, Body::parse(kind, bytes)?);
                    service.begin(grant, visit.as_deref(), id, day, is_codex, body)
                };
                account.turns.on_thread(WorkLine::Parse, patience, work).await?
            }
        };
        let held = bytes.len() + asked.held_bytes();
        if pending.is_heavy() {
            room.hold(held + pending.held_bytes())?;
            account.turns.in_steps(patience, || pending.step()).await?;
        }
        let prompt = match pending.is_heavy() {
            true => {
                room.hold(held + rendering_bytes(&bytes))?;
                let body = bytes.clone();
                let measure = move || Ok(pending.measure(&body)?);
                let (pending, peak) =
                    account.turns.on_thread(WorkLine::Parse, patience, measure).await?;
                room.hold(held + peak)?;
                account
                    .turns
                    .on_thread(WorkLine::Tokenise, patience, || Ok(pending.finish()?))
                    .await?
            }
            false => pending.finish()?,
        };
        drop(bytes);
        if prompt.opens_no_thought() {
            asked.wordings.drop_opening_tags();
        }
        if asked.model.is_engine() || head.version.is_some() {
            let session =
                asked.conversation.unwrap_or_else(|| opening(&asked.namespace.tenant, &prompt));
            asked.needs = needs(&asked.served, head, session, &asked.namespace)?;
            let (misfits, tenant) = (std::mem::take(&mut asked.misfits), &asked.namespace.tenant);
            asked.wordings.narrow(misfits, &asked.served, tenant, &mut asked.needs)?;
            check_cell(&asked.served, head, &asked.needs, tenant)?;
        }
        room.keep(kept_bytes(&asked, &prompt))?;
        Ok((asked, prompt))
    }

    fn begin(
        &self,
        grant: Arc<Grant>,
        visit: Option<&Visit>,
        id: u64,
        day: Option<Day>,
        is_codex: bool,
        mut body: Body,
    ) -> Result<(Asked, Pending), ApiError> {
        body.is_codex |= is_codex;
        let served = self.resolve_for(&grant, visit, &body)?;
        check_tenant(&served, &grant.tenant)?;
        let model = served.model.clone();
        let name =
            body.model.replace(served.name.to_string()).unwrap_or_else(|| model.name.clone());
        let mut namespace =
            Namespace { tenant: grant.tenant.clone(), salt: body.cache_salt.clone() };
        let catalog = self.backend.catalog(&model);
        check_task(catalog.as_deref(), Task::Generate, &model)?;
        suit_engines(&served, catalog, &mut body, &mut namespace);
        let conversation = model.is_engine().then(|| conversation(&grant.tenant, &body)).flatten();
        let images = if model.is_engine() { body.opaque_parts() as u32 } else { 0 };
        let encoder = self.encoder(&model).on(day);
        let (wordings, misfits) = match model.is_engine() {
            true => Wordings::of(&mut body, &served, &namespace.tenant, &encoder),
            false => Default::default(),
        };
        let pending = encoder.begin(&body, &model, &namespace)?;
        let is_guessed =
            model.is_engine() && body.needs_tokenizer() && !encoder.tokenizer().is_models_own();
        let Body { answers, max_tokens, stop, session, stream_options, aliases, echo, .. } = body;
        let id = format!("{id:016x}");
        let envelope = Envelope { id, model: name, stream_options, aliases, echo };
        let (is_streamed, echoes_prompt) = (body.stream, body.echoes_prompt);
        let asked = Asked {
            grant,
            answers,
            model,
            namespace,
            needs: Needs::default(),
            served,
            conversation,
            images,
            mendable: (images > 0 && body.is_codex).then_some(body.bytes),
            max_tokens,
            stop,
            is_streamed,
            echoes_prompt,
            is_guessed,
            session,
            user: body.user,
            envelope,
            wordings,
            misfits,
        };
        Ok((asked, pending))
    }
}

/// Buffers that grew while the prompt was tokenised leave holes that nothing else fits.
fn kept_bytes(asked: &Asked, prompt: &Prompt) -> usize {
    asked.held_bytes() + prompt.held_bytes() * 3 / 2
}

/// It is unknown for engines that do not say.
pub fn window(served: &Served) -> Option<u32> {
    if served.model.is_engine() { served.window() } else { Some(MAX_PROMPT_TOKENS as u32) }
}

/// Has a request rendered and keyed as its model's engines would, if it has any.
pub fn suit_engines(
    served: &Served,
    catalog: Option<Arc<Catalog>>,
    body: &mut Body,
    namespace: &mut Namespace,
) {
    body.dialect = dialect(catalog);
    served.divide(namespace);
}

fn dialect(catalog: Option<Arc<Catalog>>) -> Dialect {
    wording::dialect(catalog.map(|it| it.kind).unwrap_or_default())
}

/// Holds a request at a router that has just started, until `is_over`.
pub async fn hold(since: Instant, is_over: impl Fn() -> bool) -> Result<(), ApiError> {
    hold_until(since + READY_WAIT, is_over).await
}

pub async fn hold_until(limit: Instant, is_over: impl Fn() -> bool) -> Result<(), ApiError> {
    while !is_over() {
        if Instant::now() >= limit {
            return Err(RefusalKind::NotReady.into());
        }
        // At random, so that the requests do not all go on at once.
        tokio::time::sleep(Duration::from_millis(fastrand::u64(20..100))).await;
    }
    Ok(())
}
