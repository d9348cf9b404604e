//! One request's way through the queue to the engine.

use std::future::poll_fn;
use std::mem::take;
use std::ops::ControlFlow::{self, Break, Continue};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use hyper::{Response, StatusCode};
use memchr::memmem;
use quillpath_caller::{InUse, Reply};
use quillpath_core::catalog::Barred;
use quillpath_core::offer::EngineKind;
use quillpath_core::task::Task;
use quillpath_core::wire::{PROGRESS_INTERVAL, Relay, Update};
use quillpath_engine::Turn;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use quillpath_blocks::Permit;

use super::body::{Changes, Outgoing, as_stream, with_effort_for_switches};
use super::bulk::Bulk;
use super::fold::is_chat_that_differs;
use super::replies::{JSON, decline, is_event_stream, refer};
use super::{CountTurns, RelayJob};
use crate::engine::read_whole;
use crate::facts::EngineFacts;
use crate::handle::{Forecast, Handle};
use crate::work::work_on;

/// How long a router may take to send a prompt's tokens before the prompt goes whole.
const TOKENS_WAIT: Duration = Duration::from_millis(500);
/// The one limit on work that shows nothing until it ends. An engine that hangs loses it far sooner.
const WHOLE_TIMEOUT: Duration = Duration::from_secs(3600);
/// How vLLM refuses a template's variables if it uses Mistral's own tokeniser.
const NO_VARIABLES: &[u8] = b"chat_template is not supported for Mistral";
/// An earlier vLLM can leave a finished request's budget to the one that takes its row in the batch.
const SAFE_BUDGETS_SINCE: [u32; 2] = [0, 34];
const UNSAFE_BUDGET: &str = "`thinking.budget_tokens` and `thinking_token_budget` need an engine \
    whose /version is vLLM 0.34 or later, since an earlier one applies them to other requests too; \
    ask for `adaptive` thinking, which only `max_tokens` limits";

/// vLLM may know a request by this header alone, and any client can choose any value.
fn with_own_id((name, mut value): (String, String)) -> (String, String) {
    if name == "x-request-id" {
        value += &format!("-{:016x}", fastrand::u64(..));
    }
    (name, value)
}

/// What a job is sent while it waits.
pub struct Inbox {
    pub turns: mpsc::Receiver<Turn>,
    pub tokens: oneshot::Receiver<Vec<u32>>,
}

impl RelayJob {
    pub fn new(handle: Handle, counts: Arc<CountTurns>) -> Self {
        Self { handle, counts }
    }

    /// The router keeps the deadline, and cancels the job when that passes.
    pub async fn run(self, inbox: Inbox) {
        let connections = InUse::default();
        let outcome = tokio::select! {
            biased;
            outcome = connections.follow(self.serve(inbox)) => outcome,
            lost = self.show_progress(&connections) => lost,
        };
        let last = outcome.unwrap_or_else(|error| {
            tracing::debug!("a request failed: {error:#}");
            self.fail(&error)
        });
        if !matches!(last, Update::RelayEnd(_)) {
            // An engine that fails with a prompt, or turns it down, earns nothing for it.
            self.note_computed(0);
        }
        self.metrics.ended(&last);
        // The wait for the link is no silence.
        let own = self.own_time();
        let mut sending = pin!(self.router.send_in_turn(self.id, last));
        while timeout(PROGRESS_INTERVAL, &mut sending).await.is_err() {
            self.router.send(self.id, Update::Progress(own));
        }
    }

    /// Returns the job's last update.
    async fn serve(&self, inbox: Inbox) -> anyhow::Result<Update> {
        let Relay { path, headers, body, adapter, alias, is_notice, .. } = &*self.relay;
        let only_counts = [Relay::TOKENS_PATH, Relay::COUNT_PATH].contains(&&**path);
        if let Err(barred) = self.admit().await {
            return Ok(match barred {
                // Its router could not know these, and may have another engine.
                _ if self.has_awaited_trial() => self.hand_back(),
                Barred::Salt | Barred::Version => self.reject(403, &barred.to_string()),
                Barred::Unrecorded(_) => refer(503, &barred.to_string()),
                _ => refer(403, &barred.to_string()),
            });
        }
        let salt = Some(self.salt());
        let (model, cuts_prompts_at, kind) = {
            let EngineFacts { declared, listing, .. } = &*self.facts();
            let model = alias.as_ref().unwrap_or(&declared.model);
            (listing.name_for(model, adapter.as_deref()), listing.cuts_prompts_at, listing.kind)
        };
        let (is_vllm, is_sglang) = (kind == EngineKind::Vllm, kind.is_sglang());
        let (is_notice, needs_counts) = (*is_notice || only_counts, self.relay.wants_counts);
        let (own_salt, transfer_params, is_converted) =
            (salt.clone(), self.transfer_params(), self.relay.is_converted);
        let (task, is_cold) = (Task::at(path), self.is_cold);
        let traced_on = Some(kind).filter(|_| self.relay.client_streams && task.is_none());
        let reasoning = self.facts().listing.reasoning;
        let differs = move |body: Bytes| is_chat_that_differs(kind, reasoning, &body);
        let may_fold = task.is_none() && self.engine.may_fold() && !self.relay.client_streams;
        let folded_on = (may_fold && !work_on(body.clone(), differs).await?).then_some(kind);
        let (bulk, rest) = Bulk::take(body);
        let rewriting = work_on(rest, move |body| {
            let (salt, model) = (own_salt.as_deref(), Some(&*model));
            Outgoing::new(
                &body,
                Changes {
                    salt,
                    model,
                    transfer_params,
                    is_notice,
                    cuts_prompts_at,
                    is_vllm,
                    is_sglang,
                    is_converted,
                    task: task.unwrap_or_default(),
                    is_cold,
                    needs_counts,
                    traced_on,
                    folded_on,
                },
            )
        });
        let mut request = match rewriting.await? {
            Ok(request) => request,
            Err(error) => return Ok(self.reject(400, &format!("the body is not valid: {error:#}"))),
        };
        request.body = bulk.put_back(request.body);
        if request.has_budget && is_vllm && !only_counts {
            match Box::pin(self.engine.is_at_least(SAFE_BUDGETS_SINCE)).await {
                Ok(true) => {}
                Ok(false) => return Ok(decline(400, UNSAFE_BUDGET)),
                Err(_) => return Ok(self.hand_back()),
            }
        }
        if let Some(refusal) = self.check_template(&mut request.body).await? {
            return Ok(refusal);
        } else if only_counts {
            return self.relay_tokens(request.body).await;
        } else if let Some(last) = Box::pin(self.fit_to_window(&mut request.body)).await? {
            return Ok(last);
        } else if let Some(last) = self.object_to_split(&request.body).await? {
            return Ok(last);
        }
        self.set_seats(request.answers);
        if task == Some(Task::Rerank)
            && is_sglang
            && self.facts().reranks_unsalted(self.engine.task)
        {
            let message = "SGLang ranks without a salt; reserve this engine with --tenant";
            return Ok(self.reject(403, message));
        }
        let batch = match is_vllm && task.is_none() && request.is_whole_batch {
            true => Box::pin(self.batch_blocks(request.body.clone())).await?,
            false => Vec::new(),
        };
        let mut forecast = match task {
            Some(Task::Detokenize) => Forecast::default(),
            _ => self.take_turns(inbox, salt.as_deref(), &request).await?,
        };
        forecast.batch = self.batch_hits(&batch);
        let headers = Vec::from_iter(headers.iter().cloned().map(with_own_id));
        let body = take(&mut request.body);
        // A stream with no ids can only be written again whole, which any weights may do.
        if request.tracing.is_some_and(|it| it.hiding.is_some() || it.shows_tokens) {
            self.weigh().await;
        }
        if !self.relay.trail.is_empty() {
            return Box::pin(self.relay_moved(&headers, body, forecast, request)).await;
        }
        let body = match self.play_role(&headers, body, &mut forecast).await? {
            Continue(body) => body,
            Break(last) => return Ok(last),
        };
        if request.folds {
            let stream = work_on(body.clone(), as_stream).await??;
            match self.ask(&headers, stream).await? {
                Continue(response)
                    if response.status().is_success() && is_event_stream(&response) =>
                {
                    match Box::pin(self.relay_folded(response, forecast, &request)).await? {
                        Some(last) => return Ok(last),
                        None => forecast.at_first_try.get_or_insert(forecast.cached),
                    };
                }
                Continue(response) => {
                    return Box::pin(self.relay(response, forecast, request)).await;
                }
                Break(last) => return Ok(last),
            }
        }
        let is_whole = !request.stream;
        let answering = async {
            match self.ask(&headers, body).await? {
                Continue(response) => self.relay(response, forecast, request).await,
                Break(last) => Ok(last),
            }
        };
        tokio::select! {
            biased;
            last = answering => last,
            () = async { Box::pin(sleep(WHOLE_TIMEOUT)).await }, if is_whole => {
                Ok(self.reject(504, "the engine has not answered in an hour; ask for less, or for a stream"))
            }
        }
    }

    /// Gives the engine's response, or the job's last update.
    async fn ask(
        &self,
        headers: &[(String, String)],
        body: Bytes,
    ) -> anyhow::Result<ControlFlow<Update, Response<Reply>>> {
        let send = |body| self.send_request(headers, body);
        let is_vllm = self.facts().listing.kind == EngineKind::Vllm;
        let converted = (is_vllm && self.relay.is_converted).then(|| body.clone());
        let response = send(body).await?;
        let Some(body) = converted.filter(|_| response.status() == StatusCode::BAD_REQUEST) else {
            return Ok(Continue(response));
        };
        let error = read_whole(response.into_body()).await?;
        let other = match memmem::find(&error, NO_VARIABLES) {
            Some(_) => work_on(body, with_effort_for_switches).await?,
            None => None,
        };
        Ok(match other {
            Some(other) => Continue(send(other).await?),
            None => Break(self.judge_error(400, JSON.into(), error)),
        })
    }

    /// Returns the job's last update.
    async fn relay(
        &self,
        response: Response<Reply>,
        forecast: Forecast,
        request: Outgoing,
    ) -> anyhow::Result<Update> {
        if let Some(task) = Task::at(&self.relay.path) {
            self.relay_task(task, response, forecast, request).await
        } else if !response.status().is_success() {
            self.relay_error(response).await
        } else if request.stream && !self.relay.client_streams && is_event_stream(&response) {
            self.relay_gathered(response, forecast).await
        } else if request.stream && self.relay.client_streams {
            self.relay_stream(response, forecast, request).await
        } else {
            self.relay_whole(response, forecast, &request).await
        }
    }

    /// Shows the client of a moved stream that it goes on.
    pub(super) async fn keep_alive(&self) {
        self.router.send_in_turn(self.id, Update::RelayBody(Bytes::from_static(b":\n\n"))).await;
    }

    fn transfer_params(&self) -> Option<serde_json::Value> {
        self.permit.as_deref().map(Permit::params)
    }

    /// Waits until the request itself may be sent, computing slices of its prompt on the way.
    async fn take_turns(
        &self,
        mut inbox: Inbox,
        salt: Option<&str>,
        request: &Outgoing,
    ) -> anyhow::Result<Forecast> {
        let window = self.facts().listing.window;
        // A prefiller's reply shows its first token, as a stream would.
        let is_streamed = request.stream || request.folds || self.is_prefill();
        let is_truncated = request.truncates(self.relay.prompt_tokens, window);
        let tokens = if is_truncated {
            None
        } else {
            self.tokens_to_slice(inbox.tokens, &request.body).await
        };
        let (mut sliced, mut earlier) = (0, None);
        self.await_turns(tokens.is_some(), is_streamed);
        loop {
            let turn = inbox.turns.recv().await.context("the queue dropped a job")?;
            // If this fails, the router finds another engine.
            self.readmit().await?;
            let (Turn::Slice { cached, .. } | Turn::Whole { cached }) = turn;
            let at_first_try = *earlier.get_or_insert_with(|| self.begin_try(cached));
            let Turn::Slice { to, .. } = turn else {
                self.end_turns();
                if !is_streamed {
                    // Its answer has begun, however near its deadline is.
                    let own = self.own_time();
                    self.router.send(self.id, Update::Progress(own));
                }
                self.announce(sliced + self.relay.prompt_tokens.saturating_sub(cached)).await;
                return Ok(Forecast {
                    cached,
                    sliced,
                    at_first_try,
                    is_truncated,
                    ..Forecast::default()
                });
            };
            self.begin_slice();
            let prefix = &tokens.as_deref().unwrap_or_default()[..to as usize];
            self.announce(sliced + to.saturating_sub(cached)).await;
            let (model, params) =
                (self.name_at_engine(), self.permit.as_deref().map(Permit::slice_params));
            let reply = self.engine.prefill(&model, salt, prefix, params).await;
            self.metrics.slices.inc();
            match reply {
                Ok(hit) => sliced += to.saturating_sub(self.end_slice(hit).unwrap_or(cached)),
                // The request itself will get the error that it deserves.
                Err(_) => self.stop_slicing(is_streamed),
            }
        }
    }

    /// The router must hear that the engine gets the request before it does, since that may kill
    /// their host. So this goes behind the link's writer. `yield_now` would reorder jobs.
    async fn announce(&self, computed: u32) {
        self.note_computed(computed);
        let mut is_first = true;
        let behind = poll_fn(|task| match take(&mut is_first) {
            true => {
                task.waker().wake_by_ref();
                Poll::Pending
            }
            false => Poll::Ready(()),
        });
        behind.await
    }

    async fn tokens_to_slice(
        &self,
        tokens: oneshot::Receiver<Vec<u32>>,
        body: &Bytes,
    ) -> Option<Vec<u32>> {
        let is_untried = !self.would_slice()?;
        self.router.send(self.id, Update::NeedTokens);
        let tokens = timeout(TOKENS_WAIT, tokens).await.ok()?.ok()?;
        // No answer has shown yet whether the two agree, and a flood's first would take too long.
        if is_untried
            && timeout(TOKENS_WAIT, Box::pin(self.engines_tokens(body))).await.ok()?? != tokens
        {
            return None;
        }
        (tokens.len() == self.relay.prompt_tokens as usize).then_some(tokens)
    }
}
