//! Passing on a stream as the whole response that its client has asked for.

use anyhow::Context;
use hyper::Response;
use quillpath_caller::{Event, Events, Reply};
use quillpath_core::wire::Update;
use quillpath_node::clock::now;

use super::stream::named_error;
use super::{Forecast, JSON};
use crate::assembly::Assembly;
use crate::body::streamed_error;
use crate::engine::{MAX_REPLY_BYTES, TooLong};
use crate::job::RelayJob;

impl RelayJob {
    /// Returns the job's last update, or none if the engine must be asked for its own whole response.
    pub(crate) async fn relay_assembled(
        &self,
        response: Response<Reply>,
        forecast: Forecast,
        mut assembly: Assembly,
    ) -> anyhow::Result<Option<Update>> {
        let (mut events, mut count, mut has_begun) = (Events::new(response), 0_usize, false);
        loop {
            let data = match events.next().await? {
                Event::KeepAlive(_) => continue,
                Event::Data(data) if data == "[DONE]" => break,
                Event::Data(data) if streamed_error(&data).is_none() => data,
                Event::Data(data) | Event::Error(data) => {
                    let (status, error) = named_error(data);
                    return Ok(Some(self.judge_error(status, JSON.into(), error)));
                }
            };
            let is_plain = assembly.add(&data);
            count += 1;
            // Some servers send the role before the request has a seat.
            if count > 1 || assembly.text_bytes() > 0 || !is_plain {
                self.note_token(!std::mem::replace(&mut has_begun, true));
            }
            if !is_plain {
                self.bridge.state.lock().blanks.get_mut(&*self.relay.path).map(Option::take);
                return Ok(None);
            } else if assembly.text_bytes() > MAX_REPLY_BYTES {
                return Ok(Some(self.reject(400, &TooLong.to_string())));
            }
        }
        _ = tokio::time::timeout(crate::health::TICK, events.finish()).await;
        let body = assembly.finish().context("the stream ended before its answer")?;
        if body.len() > MAX_REPLY_BYTES {
            return Ok(Some(self.reject(400, &TooLong.to_string())));
        }
        self.pass_whole(JSON.into(), body, forecast, None, false).await.map(Some)
    }

    fn note_token(&self, is_first: bool) {
        if is_first {
            self.bridge.change(|state| state.queue.began(now(), self.ticket));
            // Time of its own tells its router that it has begun.
            let own = self.bridge.state.lock().queue.own_time(now(), self.ticket);
            self.router.send(self.id, Update::Progress(own.max(quillpath_engine::BEGUN)));
        }
        let mut state = self.bridge.state.lock();
        state.pulse.stepped(now());
        state.queue.heard(now(), self.ticket, 1);
    }
}
