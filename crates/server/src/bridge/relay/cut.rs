//! An unstreamed answer that its engine streams only so that it can be ended at a stop string.
//!
//! Its events reach the router together, so until then another engine can be asked, as for any
//! unstreamed answer.

use hyper::Response;
use hyper::body::Incoming;
use quillpath_core::wire::Update;
use serde_json::{Value, json};

use super::sse::{Event, Events, data_event};
use super::stream::named_error;
use super::{Counted, Forecast, JSON, content_type};
use crate::bridge::body::{Usage, streamed_error};
use crate::bridge::ending::{Aborted, Choices};
use crate::bridge::engine::{MAX_REPLY_BYTES, TooLong};
use crate::bridge::job::RelayJob;
use crate::clock::now;
use crate::router::api::StopScanner;

impl RelayJob {
    /// Returns the job's last update, which it has not sent.
    pub(in crate::bridge) async fn relay_to_stop(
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
            let delta = &chunk["choices"][0]["delta"];
            let has_calls = delta["tool_calls"].as_array().is_some_and(|it| !it.is_empty());
            scanner.push_text(delta["content"].as_str().unwrap_or_default(), has_calls);
            let counts = Usage::find(&data);
            // The rest of a chunk is many times as long, and only the last one's counts are needed.
            let kept = match (&counts, scanner.stopped_by()) {
                (None, None) => json!({"choices": chunk["choices"]}).to_string().into(),
                (Some(counts), _) => counts.without_slices(forecast.sliced).into(),
                (None, Some(_)) => data,
            };
            usage = counts.as_ref().map(Counted::of).or(usage);
            body.extend_from_slice(&data_event(&kept));
            if body.len() > MAX_REPLY_BYTES {
                return Ok(self.reject(400, &TooLong.to_string()));
            }
        }
        drop(events);
        Ok(self.end_whole(content_type, body.into(), usage, forecast).await)
    }
}
