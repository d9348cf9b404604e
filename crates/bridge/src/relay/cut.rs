//! Ending llama.cpp's stream at a stop string that it was not told of.
//!
//! If the client does not stream, the events reach the router together. Until then another engine
//! can be asked, as for any unstreamed answer.

use std::time::Duration;

use bytes::Bytes;
use hyper::{Method, Response};
use quillpath_caller::{Events, Reply, data_event};
use quillpath_core::wire::Update;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::ending::{Choices, says_nothing};
use super::replies::content_type;
use super::{Counted, Forecast, RelayJob};
use crate::engine::{MAX_REPLY_BYTES, TooLong, Usage};
use quillpath_core::stop::StopScanner;

/// The engine notices a closed connection at its next token or so. Other clients of its own can
/// make that look longer.
const SLOT_PATIENCE: Duration = Duration::from_millis(500);

/// Reads a chunk's text as the router will, and says whether it completes a stop string.
pub fn meets_stop(scanner: &mut StopScanner, chunk: &Value) -> bool {
    let delta = &chunk["choices"][0]["delta"];
    let has_calls = delta["tool_calls"].as_array().is_some_and(|it| !it.is_empty());
    scanner.push_text(delta["content"].as_str().unwrap_or_default(), has_calls);
    scanner.stopped_by().is_some()
}

/// A stream's events, with each run of them that only adds to one string made into one event. A token's
/// event is dozens of times as long as the token.
#[derive(Default)]
struct Gathered {
    bytes: Vec<u8>,
    /// The choice of the last events without that string, the string's place, and the string.
    run: Option<(Value, &'static str, String)>,
}

impl Gathered {
    fn add_choices(&mut self, mut choices: Value) {
        const PLACES: [&str; 3] = [
            "/0/delta/content",
            "/0/delta/reasoning_content",
            "/0/delta/tool_calls/0/function/arguments",
        ];
        let piece = PLACES.into_iter().find_map(|place| match choices.pointer_mut(place)? {
            Value::String(text) if !text.is_empty() => Some((place, std::mem::take(text))),
            _ => None,
        });
        let Some((place, text)) = piece else {
            return self.add(json!({"choices": choices}).to_string().as_bytes());
        };
        // A name that comes again may begin another call.
        let is_plain = says_nothing(json!({"choices": choices}).to_string().as_bytes());
        match &mut self.run {
            Some((last, at, run)) if is_plain && *at == place && *last == choices => *run += &text,
            _ => {
                self.end_run();
                self.run = Some((choices, place, text));
            }
        }
    }

    fn add(&mut self, data: &[u8]) {
        self.end_run();
        self.bytes.extend_from_slice(&data_event(data));
    }

    fn end_run(&mut self) {
        if let Some((mut choices, place, text)) = self.run.take() {
            choices.pointer_mut(place).into_iter().for_each(|it| *it = text.as_str().into());
            self.add(json!({"choices": choices}).to_string().as_bytes());
        }
    }

    fn len(&self) -> usize {
        self.bytes.len() + self.run.as_ref().map_or(0, |(.., text)| text.len())
    }
}

impl RelayJob {
    /// Closes the stream, and waits for its slot to be free. A session's next turn would otherwise
    /// be given another slot, and miss.
    pub(super) async fn hang_up(&self, events: Events) {
        drop(events);
        let wait = async {
            while let Ok(page) = self.engine.ask(Method::GET, "/slots", Bytes::new()).await {
                let slots: Vec<Value> = serde_json::from_slice(&page).unwrap_or_default();
                let busy = slots.iter().filter(|it| it["is_processing"] == true).count();
                if busy < self.jobs_in_engine() {
                    break;
                }
                sleep(Duration::from_millis(10)).await;
            }
        };
        _ = timeout(SLOT_PATIENCE, wait).await;
    }

    /// Returns the job's last update, which it has not sent.
    pub(super) async fn relay_gathered(
        &self,
        response: Response<Reply>,
        forecast: Forecast,
    ) -> anyhow::Result<Update> {
        let (content_type, mut events) = (content_type(&response), Events::new(response));
        let mut scanner = StopScanner::new(self.relay.cut_at.clone());
        let (mut body, mut usage) = (Gathered::default(), None);
        let take = |data: &[u8]| {
            // The router refuses what is no chunk.
            let Ok(mut chunk) = serde_json::from_slice::<Value>(data) else {
                body.add(data);
                return false;
            };
            let is_cut = meets_stop(&mut scanner, &chunk);
            let counts = Usage::find(data);
            // The rest of a chunk is many times as long, and only the last one's counts are needed.
            match (&counts, is_cut) {
                (None, false) => {
                    body.add_choices(chunk.get_mut("choices").map(Value::take).unwrap_or_default())
                }
                (Some(counts), _) => body.add(&self.corrector(forecast)(counts)),
                (None, true) => body.add(data),
            }
            usage = counts.as_ref().map(Counted::of).or(usage.take());
            !is_cut && body.len() <= MAX_REPLY_BYTES
        };
        if let Some(last) =
            self.gather(&mut events, forecast, &mut Choices::default(), take).await?
        {
            return Ok(last);
        }
        body.end_run();
        if body.len() > MAX_REPLY_BYTES {
            return Ok(self.reject(400, &TooLong.to_string()));
        }
        if scanner.stopped_by().is_some() {
            self.hang_up(events).await;
        }
        Ok(self.end_whole(content_type, body.bytes.into(), usage, forecast).await)
    }
}
