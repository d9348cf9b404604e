//! Ending llama.cpp's stream at a stop string that it was not told of.
//!
//! If the client does not stream, the events reach the router together. Until then another engine
//! can be asked, as for any unstreamed answer.

use std::time::Duration;

use bytes::Bytes;
use hyper::body::Incoming;
use hyper::{Method, Response};
use quillpath_core::wire::Update;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::sse::{Event, Events, data_event};
use super::stream::named_error;
use super::{Counted, Forecast, JSON, content_type};
use crate::bridge::body::{Usage, streamed_error};
use crate::bridge::ending::{Aborted, Choices};
use crate::bridge::engine::{MAX_REPLY_BYTES, TooLong};
use crate::bridge::job::RelayJob;
use crate::clock::now;
use crate::router::api::StopScanner;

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

impl RelayJob {
    /// Closes the stream, and waits for its slot to be free. A session's next turn would otherwise
    /// be given another slot, and miss.
    pub(super) async fn hang_up(&self, events: Events) {
        drop(events);
        let wait = async {
            while let Ok(page) = self.bridge.engine.ask(Method::GET, "/slots", Bytes::new()).await {
                let slots: Vec<Value> = serde_json::from_slice(&page).unwrap_or_default();
                let busy = slots.iter().filter(|it| it["is_processing"] == true).count();
                if busy < self.bridge.state.lock().jobs_in_engine() {
                    break;
                }
                sleep(Duration::from_millis(10)).await;
            }
        };
        _ = timeout(SLOT_PATIENCE, wait).await;
    }

    /// Returns the job's last update, which it has not sent.
    pub(in crate::bridge) async fn relay_gathered(
        &self,
        response: Response<Incoming>,
        forecast: Forecast,
    ) -> anyhow::Result<Update> {
        let (content_type, mut events) =
            (content_type(&response), Events::new(response.into_body()));
        let mut scanner = StopScanner::new(self.relay.cut_at.clone());
        let (mut body, mut choices, mut usage) = (Vec::new(), Choices::default(), None);
        while scanner.stopped_by().is_none() {
            let data = match events.next().await? {
                Event::KeepAlive(_) => continue,
                Event::Data(data) if streamed_error(&data).is_none() => data,
                Event::Data(data) | Event::Error(data) => {
                    let (status, error) = named_error(data);
                    return Ok(self.judge_error(status, JSON.into(), error));
                }
            };
            match choices.read(&data) {
                Err(Aborted::OnPurpose) => return Ok(self.aborted()),
                read => read?,
            }
            if data == "[DONE]" {
                break;
            }
            self.bridge.state.lock().pulse.stepped(now());
            let chunk: Value = serde_json::from_slice(&data)?;
            let is_cut = meets_stop(&mut scanner, &chunk);
            let counts = Usage::find(&data);
            // The rest of a chunk is many times as long, and only the last one's counts are needed.
            let kept = match (&counts, is_cut) {
                (None, false) => json!({"choices": chunk["choices"]}).to_string().into(),
                (Some(counts), _) => counts.without_slices(forecast.sliced).into(),
                (None, true) => data,
            };
            usage = counts.as_ref().map(Counted::of).or(usage);
            body.extend_from_slice(&data_event(&kept));
            if body.len() > MAX_REPLY_BYTES {
                return Ok(self.reject(400, &TooLong.to_string()));
            }
        }
        if scanner.stopped_by().is_some() {
            self.hang_up(events).await;
        }
        Ok(self.end_whole(content_type, body.into(), usage, forecast).await)
    }
}
