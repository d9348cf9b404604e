//! Passing on embeddings, rankings, `/detokenize` and `/infill`, whose responses have no choices.

use hyper::Response;
use quillpath_caller::{Event, Events, Reply};
use quillpath_core::task::Task;
use quillpath_core::wire::Update;
use quillpath_engine::Counts;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::body::{Outgoing, named_error, streamed_error};
use super::outbox::Outbox;
use super::replies::{content_type, is_event_stream};
use super::{Counted, Forecast, RelayJob};
use crate::engine::{MAX_REPLY_BYTES, TooLong, lacks_endpoint, read_whole};
use crate::work::work_on;
use quillpath_node::clock::now;

/// What a response says of its work, in OpenAI's way, SGLang's or llama.cpp's.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Work {
    #[serde(alias = "meta_info")]
    usage: Option<Usage>,
    tokens_evaluated: Option<u32>,
    tokens_predicted: u32,
    timings: Option<Timings>,
    stop: bool,
}

#[derive(Deserialize)]
struct Usage {
    prompt_tokens: Option<u32>,
    total_tokens: Option<u32>,
}

#[derive(Deserialize)]
struct Timings {
    cache_n: Option<u32>,
}

impl Work {
    fn of(json: &[u8]) -> Self {
        serde_json::from_slice(json).unwrap_or_default()
    }

    fn counted(&self) -> Option<Counted> {
        let told = self.usage.as_ref().and_then(|it| it.prompt_tokens.or(it.total_tokens));
        let cached = self.timings.as_ref().and_then(|it| it.cache_n);
        let counts = Counts { prompt: told.or(self.tokens_evaluated)?, cached };
        Some(Counted { counts, completion_tokens: self.tokens_predicted })
    }
}

/// The work for all of a request's answers. Those of an infill share one prompt.
fn total(task: Task, answers: &[Work]) -> Option<Counted> {
    let mut total = answers.first()?.counted()?;
    for other in &answers[1..] {
        let Counted { counts, completion_tokens } = other.counted()?;
        total.completion_tokens = total.completion_tokens.saturating_add(completion_tokens);
        if task != Task::Infill {
            total.counts.prompt = total.counts.prompt.saturating_add(counts.prompt);
        }
    }
    Some(total)
}

impl RelayJob {
    /// Returns the job's last update, which it has not sent.
    pub(super) async fn relay_task(
        &self,
        task: Task,
        response: Response<Reply>,
        forecast: Forecast,
        Outgoing { answers, best, .. }: Outgoing,
    ) -> anyhow::Result<Update> {
        // A client's own fields can cause such a status too, so the bridge asks for itself.
        let (engine, status) = (&self.engine, response.status());
        if lacks_endpoint(status)
            && lacks_endpoint(engine.try_task(task, &self.name_at_engine()).await?.0)
        {
            self.note_unserved(task);
            return Ok(self.hand_back());
        } else if !status.is_success() {
            return self.relay_error(response).await;
        }
        // No later request can hit by the keys of any other.
        let forecast = Forecast { is_truncated: task != Task::Infill, ..forecast };
        if self.relay.client_streams && is_event_stream(&response) {
            return self.relay_infill(response, forecast, answers).await;
        }
        let content_type = content_type(&response);
        let body = match read_whole(response.into_body()).await {
            Err(error) if error.is::<TooLong>() => {
                let limit = MAX_REPLY_BYTES >> 20;
                let message =
                    format!("the engine's response is over {limit} MiB; send smaller batches");
                return Ok(self.reject(400, &message));
            }
            body => body?,
        };
        if task == Task::Detokenize {
            // The engine's server answers this itself, so it shows nothing of the scheduler.
            self.send_head(200, content_type, 0);
            self.send_usage(
                &Counted { counts: Counts { prompt: 0, cached: None }, completion_tokens: 0 },
                forecast,
            );
            return Ok(Update::RelayEnd(body));
        }
        let reading = work_on(body, move |body| {
            let Ok(mut list) = serde_json::from_slice::<Vec<&RawValue>>(&body) else {
                return Ok((Work::of(&body).counted(), body));
            };
            let work = Vec::from_iter(list.iter().map(|it| Work::of(it.get().as_bytes())));
            list.truncate(best.map_or(usize::MAX, Into::into));
            anyhow::Ok((total(task, &work), serde_json::to_vec(&list)?.into()))
        });
        let (usage, body) = reading.await??;
        Ok(self.end_whole(content_type, body, usage, forecast).await)
    }

    /// llama.cpp's own streams end each answer with an event that says `stop`.
    async fn relay_infill(
        &self,
        response: Response<Reply>,
        forecast: Forecast,
        answers: u32,
    ) -> anyhow::Result<Update> {
        let mut outbox = Outbox::new(self, content_type(&response), forecast);
        let (mut events, mut ended) = (Events::new(response), Vec::new());
        loop {
            let data = match events.next().await? {
                Event::Data(data) if streamed_error(&data).is_none() => data,
                Event::Data(data) | Event::Error(data) => {
                    let (status, error) = named_error(data);
                    return Ok(outbox.fail(status, error).await);
                }
                Event::KeepAlive(_) => continue,
            };
            outbox.step(now());
            ended.extend(Some(Work::of(&data)).filter(|it| it.stop));
            if ended.len() >= answers.max(1) as usize {
                let end = outbox.end(&data);
                let usage = total(Task::Infill, &ended);
                self.review(usage.as_ref(), forecast);
                self.release_slot().await;
                usage.inspect(|usage| self.send_usage(usage, forecast));
                return Ok(end);
            }
            outbox.append(&data);
            outbox.flush().await;
        }
    }
}
