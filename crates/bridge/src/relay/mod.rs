//! Passing an engine's response on to the router, and learning from it.

mod batch;
mod body;
mod bulk;
mod caller;
mod calls;
mod cut;
mod ending;
mod fold;
mod folded;
mod job;
mod moved;
mod outbox;
mod parts;
mod replies;
mod running;
mod scrub;
mod split;
mod stops;
mod stream;
mod tasks;
mod template;
mod tokens;
mod truncation;
mod window;

use bytes::Bytes;
use hyper::Response;
use quillpath_caller::Reply;
use quillpath_core::wire::{EngineResponse, EngineUsage, Relay, TokenSources, Update};
use serde::de::IgnoredAny;

use self::body::Outgoing;
use self::calls::{CallWatch, Evidence, UnknownEnding};
use self::ending::{Aborted, Choices};
pub use self::job::Inbox;
pub use self::parts::{CountTurns, RelayJob};
use self::replies::{JSON, content_type, error_body, refer};
use self::running::RunningCounts;
use self::stops::Stops;
use self::truncation::Truncation;
use crate::engine::{MAX_REPLY_BYTES, TooLong, Usage, read_up_to, read_whole};
use crate::handle::{Counted, Forecast};
use crate::work::work_on;

/// Each `relay_` method returns the job's last update, which it has not sent.
impl RelayJob {
    pub(super) async fn relay_whole(
        &self,
        response: Response<Reply>,
        forecast: Forecast,
        request: &Outgoing,
    ) -> anyhow::Result<Update> {
        let content_type = content_type(&response);
        let may_be_cut = response.body().hides_cuts() && content_type.starts_with(JSON);
        // The ids that only the bridge has asked for do not count.
        let most = MAX_REPLY_BYTES * (1 + usize::from(request.calls.is_some()));
        match read_up_to(response.into_body(), most).await {
            // Every other engine would spend as long on it, to the same end.
            Err(error) if error.is::<TooLong>() => Ok(self.reject(400, &error.to_string())),
            body => self.pass_whole(content_type, body?, forecast, request, may_be_cut).await,
        }
    }

    async fn pass_whole(
        &self,
        content_type: String,
        mut body: Bytes,
        forecast: Forecast,
        Outgoing { truncation, calls, .. }: &Outgoing,
        may_be_cut: bool,
    ) -> anyhow::Result<Update> {
        if let Some(mut watch) = calls.clone() {
            body = match self.settle_calls(body, &mut watch).await {
                Err(error) if error.is::<UnknownEnding>() => {
                    return Ok(self.reject(400, &error.to_string()));
                }
                body => body?,
            };
        }
        if body.len() > MAX_REPLY_BYTES {
            return Ok(self.reject(400, &TooLong.to_string()));
        }
        let body = self.hide_ticket(body);
        let correct = self.may_hit_own_work(forecast).then(|| self.corrector(forecast));
        let reading = work_on(body, move |body| {
            if may_be_cut {
                serde_json::from_slice::<IgnoredAny>(&body)?;
            }
            Choices::default().read(&body)?;
            let Some(usage) = Usage::find(&body) else { return Ok((None, body)) };
            let corrected = correct.map(|correct| correct(&usage));
            anyhow::Ok((Some(Counted::of(&usage)), corrected.map_or(body, Bytes::from)))
        });
        let (usage, body) = match reading.await? {
            Err(error) if error.downcast_ref() == Some(&Aborted::OnPurpose) => {
                return Ok(self.aborted());
            }
            read => read?,
        };
        if let Some((truncation, usage)) = truncation.zip(usage.as_ref())
            && let Err(error) = truncation.check_total(usage.counts.prompt)
        {
            return Ok(self.judge_error(400, JSON.into(), error));
        }
        Ok(self.end_whole(content_type, body, usage, forecast).await)
    }

    async fn end_whole(
        &self,
        content_type: String,
        body: Bytes,
        usage: Option<Counted>,
        forecast: Forecast,
    ) -> Update {
        let cached = self.review(usage.as_ref(), forecast).unwrap_or(self.cached(forecast));
        self.release_slot().await;
        self.begin_answer(content_type, cached, forecast);
        usage.inspect(|usage| self.send_usage(usage, forecast));
        Update::RelayEnd(body)
    }

    pub(super) async fn relay_error(&self, response: Response<Reply>) -> anyhow::Result<Update> {
        let (status, content_type) = (response.status().as_u16(), content_type(&response));
        Ok(self.judge_error(status, content_type, read_whole(response.into_body()).await?))
    }

    pub(super) fn judge_error(&self, status: u16, content_type: String, body: Bytes) -> Update {
        let body = self.without_ticket(body);
        match status {
            // It is full or shutting down, which says nothing of the request.
            408 | 429 => self.hand_back(),
            503 if self.engine_declines() => self.hand_back(),
            // SGLang says the same of a request that it will never serve.
            503 => Update::Declined(EngineResponse { status, content_type, body }),
            // The key, the path and the model are not the client's to get wrong here.
            401 | 403 | 404 => {
                self.note_engine_error(status);
                refer(502, &format!("the engine answered its bridge with status {status}"))
            }
            400 if let Some(refusal) = self.refusal_of_full_window(&body) => refusal,
            400..500 => {
                self.metrics.client_errors.inc();
                self.send_head(status, content_type, 0);
                Update::RelayEnd(body)
            }
            _ => {
                self.note_engine_error(status);
                let status = if (500..600).contains(&status) { status } else { 502 };
                Update::EngineError(EngineResponse { status, content_type, body })
            }
        }
    }

    fn aborted(&self) -> Update {
        let body = error_body(&Aborted::OnPurpose.to_string(), "server_error");
        self.judge_error(503, JSON.into(), body)
    }

    /// The error itself may quote the prompt.
    fn note_engine_error(&self, status: u16) {
        let count = self.metrics.engine_errors.inc() + 1;
        if count.is_power_of_two() {
            let advice = if matches!(status, 401 | 403) { "; check --engine-key-file" } else { "" };
            tracing::warn!(count, "the engine answered {status}{advice}");
        }
    }

    /// Answers for the engine, which is not asked.
    pub(super) fn reject(&self, status: u16, message: &str) -> Update {
        self.metrics.client_errors.inc();
        self.send_head(status, JSON.into(), 0);
        Update::RelayEnd(error_body(message, "invalid_request_error"))
    }

    /// The tokens that hit, before the engine has counted them. Its plug-in knows.
    fn cached(&self, forecast: Forecast) -> u32 {
        self.found().cached.unwrap_or(forecast.cached)
    }

    /// Takes from a count of hits those that were computed for the request itself.
    fn saving(&self, forecast: Forecast) -> impl FnOnce(u32) -> u32 + use<> {
        let loaded = self.found().loaded.cached();
        let most = forecast.at_first_try.map_or(u32::MAX, |cached| cached.saturating_add(loaded));
        move |hits| hits.saturating_sub(forecast.sliced).min(most)
    }

    fn may_hit_own_work(&self, forecast: Forecast) -> bool {
        forecast.sliced > 0 || forecast.at_first_try.is_some() || self.relay.earlier.computed > 0
    }

    /// Rewrites a message's hits for the client, without those of its tries at other engines either.
    /// Routers take those out of their own figures, since they have charged for them.
    fn corrector(&self, forecast: Forecast) -> impl FnOnce(&Usage) -> Vec<u8> + use<> {
        let (saving, Relay { earlier, prompt_tokens, .. }) = (self.saving(forecast), &*self.relay);
        let (earlier, guessed) = (*earlier, *prompt_tokens);
        move |usage| {
            let earlier = earlier.rescaled(guessed, usage.counts.prompt);
            usage.with_saving(|hits| earlier.saving(saving(hits)))
        }
    }

    fn begin_answer(&self, content_type: String, hits: u32, forecast: Forecast) {
        // The head covers all its tries in this engine, and routers have counted the earlier ones.
        if forecast.at_first_try.is_some() {
            self.note_computed(0);
        }
        self.send_head(200, content_type, self.saving(forecast)(hits));
    }

    fn send_head(&self, status: u16, content_type: String, cached: u32) {
        let found = self.found();
        let sources = match status {
            // Routers drop the charge for an error's tokens, and the prefiller's must stand.
            400.. if self.follows_prefill() => TokenSources::default(),
            _ => found.loaded.with_counts(self.relay.prompt_tokens, cached),
        };
        if let Some(at) = found.loaded_at {
            self.router.send(self.id, Update::Fetched(quillpath_node::clock::now() - at));
        }
        self.router.send(self.id, Update::RelayHead { status, content_type, sources });
    }

    fn send_usage(&self, usage: &Counted, forecast: Forecast) {
        self.router.send(self.id, Update::RelayUsage(self.billed(usage, forecast)));
    }

    fn billed(&self, usage: &Counted, forecast: Forecast) -> EngineUsage {
        let (prompt, completion) = (usage.counts.prompt, usage.completion_tokens);
        let cached =
            usage.counts.cached.map(|it| forecast.batch.with(it)).map(self.saving(forecast));
        EngineUsage { prompt, cached, completion, after_events: None }
    }
}
