//! A job's part in a request that is split between a prefiller and a decoder.

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Once;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use quillpath_core::Time;
use quillpath_core::task::Task;
use quillpath_core::wire::{KvTicket, Leg, PromptHashes, Update};
use quillpath_engine::trial_salt;
use quillpath_node::clock::now;
use quillpath_splice::{Prompt, has_media, prompt_ids};
use quillpath_split::{sglang, vllm, with_ticket, without_ticket};
use tokio::time::{sleep, timeout};

use super::ending::Choices;
use super::replies::{JSON, refer};
use super::tokens::given_tokens;
use super::{Counted, Forecast, RelayJob};
use crate::engine::{Tokenised, Usage, read_whole};
use crate::work::work_on;

/// How long a router may take to send a ticket, while its job keeps a seat.
const TICKET_WAIT: Duration = Duration::from_secs(2);
/// A prefiller's job outlasts its ticket by so much, so that its router hears of a failure during
/// the copy.
const COPY_TIME: Duration = Duration::from_secs(3);
const UNCOUNTED: &str = "a split SGLang answers a chat only if its /tokenize shows that both sides \
    make the same tokens of it";

/// A hash of the prompt's tokens that a reply names.
fn computed_prompt(reply: &[u8]) -> Option<u64> {
    prompt_ids(reply).map(|it| Prompt::of_json(&reply[it]).hash)
}

/// Engines with equal weights may still have other templates, or one that prints the time.
fn is_same_prompt(own: Option<u64>, prefillers: Option<u64>) -> bool {
    static WARNED: Once = Once::new();
    if own != prefillers {
        WARNED.call_once(|| {
            tracing::warn!("a prefiller made other tokens of a prompt; compare chat templates");
        });
    }
    own == prefillers
}

impl RelayJob {
    /// A prefiller does any other task itself.
    pub(super) fn is_prefill(&self) -> bool {
        self.relay.leg == Leg::Prefill && Task::at(&self.relay.path).is_none()
    }

    /// Whether another engine had computed its prompt before it came.
    pub(super) fn follows_prefill(&self) -> bool {
        self.relay.leg == Leg::Decode && !self.is_on_sglang()
    }

    fn is_on_sglang(&self) -> bool {
        self.facts().listing.kind.is_sglang()
    }

    pub(super) fn hide_ticket(&self, json: Bytes) -> Bytes {
        if self.facts().declared.role.is_some() { vllm::hide_ticket(json) } else { json }
    }

    pub(super) fn without_ticket(&self, error: Bytes) -> Bytes {
        if self.relay.leg == Leg::Whole { error } else { without_ticket(error) }
    }

    /// The last update of a prefiller's job, if its request cannot be split.
    pub(super) async fn object_to_split(&self, body: &Bytes) -> Result<Option<Update>> {
        Ok(if !self.is_prefill() {
            None
        } else if self.is_on_sglang() {
            work_on(body.clone(), |it| sglang::objection(&it)).await?.map(|it| self.reject(400, it))
        } else {
            // Each engine would fetch the media itself, and might not get the same.
            let can_split = work_on(body.clone(), |it| !has_media(&it) && vllm::can_split(&it));
            (!can_split.await?).then_some(Update::Unsplit)
        })
    }

    /// Called when the request is due at the engine. Gives the body to send, or else the job's last
    /// update.
    pub(super) async fn play_role(
        &self,
        headers: &[(String, String)],
        body: Bytes,
        forecast: &mut Forecast,
    ) -> Result<ControlFlow<Update, Bytes>> {
        // Boxed, so that no other job carries room for them.
        Ok(match self.relay.leg {
            Leg::Decode => Box::pin(self.add_ticket(headers, body, forecast)).await?,
            _ if !self.is_prefill() => Continue(body),
            _ if self.is_on_sglang() => {
                Break(Box::pin(self.prefill_beside(headers, body, *forecast)).await?)
            }
            _ => Break(Box::pin(self.prefill_ahead(headers, body, *forecast)).await?),
        })
    }

    /// Learns from a prefiller's reply, and returns the tokens that hit.
    fn review_prefill(&self, reply: &[u8], forecast: Forecast) -> u32 {
        self.end_prefill();
        self.router.send(self.id, Update::Progress(self.own_time()));
        // A moved stream's prompt is longer than the router's.
        let usage = Usage::find(reply).filter(|_| self.relay.trail.is_empty());
        let usage = usage.as_ref().map(Counted::of);
        self.review(usage.as_ref(), forecast).unwrap_or(self.cached(forecast))
    }

    /// A hash of the tokens that the engine would answer a request from, or why it shows none.
    async fn counted_prompt(&self, body: &Bytes) -> Result<Result<u64, Tokenised>> {
        let model = self.name_at_engine();
        let kind = self.facts().listing.kind;
        let tokens = match work_on(body.clone(), given_tokens).await? {
            Some(tokens) => Tokenised::Tokens(tokens),
            None => self.engine.tokenise(kind, &model, body.clone(), true).await?,
        };
        let Tokenised::Tokens(tokens) = tokens else { return Ok(Err(tokens)) };
        work_on(body.clone(), move |_| Ok(Prompt::of(&tokens).hash)).await
    }

    fn send_ticket(&self, ticket: KvTicket) {
        self.metrics.tickets_given.inc();
        self.router.send(self.id, Update::Prefilled(ticket.into()));
    }

    async fn prefill_ahead(
        &self,
        headers: &[(String, String)],
        body: Bytes,
        forecast: Forecast,
    ) -> Result<Update> {
        let weights = self.weigh().await.clone();
        if weights.label.is_none() {
            // No decoder would take its ticket.
            return Ok(Update::Unsplit);
        }
        let counted = self.counted_prompt(&body).await?.ok();
        let mut prefill = work_on(body, |it| vllm::Prefill::new(&it)).await??;
        let (sent, body) = (now(), std::mem::take(&mut prefill.body));
        let response = self.send_request(headers, body).await?;
        match response.status().as_u16() {
            200 => {}
            // The client is owed the verdict on its own request, not on this one.
            400 | 422 => return Ok(Update::Unsplit),
            _ => return self.relay_error(response).await,
        }
        let reply = read_whole(response.into_body()).await?;
        // The reply may have lain unread for as long as the bridge stood still.
        let issued = if self.has_bridge_paused_since(sent) { sent } else { now() };
        if Choices::default().read(&reply).is_err() {
            return Ok(self.aborted());
        }
        let cached = self.saving(forecast)(self.review_prefill(&reply, forecast));
        let Some((fields, life)) = prefill.ticket(&reply, issued - sent) else {
            if (self.metrics.tickets_missing.inc() + 1).is_power_of_two() {
                tracing::warn!("the prefiller gave no ticket; it needs vLLM's NixlConnector");
            }
            return Ok(Update::Unsplit);
        };
        let life = (issued - self.came) + life;
        let prompt = PromptHashes { counted, computed: computed_prompt(&reply) };
        self.send_ticket(KvTicket { fields, life, is_ready: true, cached, weights, prompt });
        self.leave_queue();
        sleep(self.came + life + COPY_TIME - now()).await;
        Ok(Update::RelayEnd(Bytes::new()))
    }

    async fn prefill_beside(
        &self,
        headers: &[(String, String)],
        body: Bytes,
        forecast: Forecast,
    ) -> Result<Update> {
        let engine = &self.engine;
        let port = self.facts().listing.bootstrap_port;
        let (host, port) = (engine.target.host.clone(), port.context("it has no bootstrap port")?);
        let weights = self.weigh().await.clone();
        let counted = match self.counted_prompt(&body).await? {
            Ok(hash) => Some(hash),
            // Only a chat passes through a template, and SGLang counts no batch as one prompt.
            Err(_) if !self.relay.path.ends_with("/chat/completions") => None,
            Err(Tokenised::Refused(status, error)) => {
                return Ok(self.judge_error(status, JSON.into(), error));
            }
            Err(_) => return Ok(refer(502, UNCOUNTED)),
        };
        let prompt = PromptHashes { counted, computed: None };
        let room = sglang::Room { host, port, rank: engine.rank, lot: fastrand::u64(..) };
        let (body, fields) = work_on(body, move |it| room.open(&it)).await??;
        let life = (now() - self.came) + sglang::TICKET_LIFE;
        let cached = self.saving(forecast)(forecast.cached);
        self.send_ticket(KvTicket { fields, life, is_ready: false, cached, weights, prompt });
        let response = self.send_request(headers, body).await?;
        if !response.status().is_success() {
            return self.relay_error(response).await;
        }
        let reply = read_whole(response.into_body()).await?;
        if Choices::default().read(&reply).is_err() {
            return Ok(self.aborted());
        }
        self.review_prefill(&reply, forecast);
        Ok(Update::RelayEnd(Bytes::new()))
    }

    /// The ticket is fetched only now, so that it cannot grow stale in this bridge's queue.
    async fn add_ticket(
        &self,
        headers: &[(String, String)],
        body: Bytes,
        forecast: &mut Forecast,
    ) -> Result<ControlFlow<Update, Bytes>> {
        let own = self.weigh().await;
        let has_own_weights = |ticket: &KvTicket| own.are_same_as(&ticket.weights);
        // vLLM dies of a copy that has too few blocks, so this cannot wait for the copy's reply.
        let counted = self.counted_prompt(&body).await?.ok();
        let (asked, given) = (now(), self.await_ticket());
        self.router.send(self.id, Update::NeedTicket);
        if let Ok(Ok(mut unused)) = timeout(TICKET_WAIT, given).await
            && unused.ticket.as_deref().is_some_and(has_own_weights)
            && unused.ticket.as_deref().is_some_and(|it| is_same_prompt(counted, it.prompt.counted))
            && let Some(fields) = unused.ticket.as_ref().map(|it| it.fields.clone())
            && let Ok(body) = work_on(body.clone(), move |it| with_ticket(&it, &fields)).await?
            && let Some(ticket) = unused.ticket.take_if(|it| now() - asked < it.life)
        {
            self.metrics.tickets_used.inc();
            // The engine reports the prefiller's hits, which include any slices of this prompt.
            let (cached, at_first_try) = (ticket.cached, ticket.is_ready.then_some(ticket.cached));
            *forecast = Forecast { cached, at_first_try, is_prefilled: true, ..*forecast };
            let computed = ticket.prompt.computed;
            return match ticket.is_ready {
                true => self.copy(headers, body, computed, asked + ticket.life).await,
                false => Ok(Continue(body)),
            };
        }
        self.metrics.tickets_missing.inc();
        if self.is_on_sglang() {
            return Ok(Break(match self.relay.trail.is_empty() {
                true => self.hand_back(),
                false => refer(502, "the engine did not repeat what the client has"),
            }));
        }
        *forecast = Forecast { cached: self.held, at_first_try: None, ..*forecast };
        self.do_without_ticket();
        Ok(Continue(body))
    }

    /// Has vLLM copy the ticket's blocks. Gives the request that uses them only if they have come
    /// `by` a time at which they were still this prompt's, and were `computed` from the same tokens.
    async fn copy(
        &self,
        headers: &[(String, String)],
        body: Bytes,
        computed: Option<u64>,
        by: Time,
    ) -> Result<ControlFlow<Update, Bytes>> {
        let salt = trial_salt(fastrand::u64(..));
        let requests = work_on(body, move |it| vllm::Decoding::new(&it, &salt)).await??;
        self.begin_copy();
        let sending = self.send_request(headers, requests.copy);
        let has_come = match timeout(by - now(), sending).await.ok().transpose()? {
            Some(response) if !response.status().is_success() => {
                return Ok(Break(self.relay_error(response).await?));
            }
            Some(response) => {
                let reply = read_whole(response.into_body()).await?;
                Choices::default().read(&reply).is_ok()
                    && computed.is_some()
                    && is_same_prompt(computed_prompt(&reply), computed)
            }
            None => false,
        };
        if !has_come || now() >= by {
            self.metrics.tickets_missing.inc();
            return Ok(Break(Update::Unsplit));
        }
        self.end_copy();
        Ok(Continue(requests.answer))
    }
}
