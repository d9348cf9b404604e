//! Passing on a stream as the whole response that its client has asked for.

use anyhow::ensure;
use hyper::Response;
use quillpath_caller::{Event, Events, Reply};
use quillpath_core::offer::EngineKind;
use quillpath_core::wire::Update;
use quillpath_node::clock::now;
use tokio::time::timeout;

use super::body::{Outgoing, named_error, streamed_error};
use super::ending::{Aborted, Choices, says_nothing};
use super::fold::{Fold, Unfit};
use super::replies::JSON;
use super::{Forecast, RelayJob};
use crate::engine::{MAX_REPLY_BYTES, TooLong};
use crate::timing::TICK;

impl RelayJob {
    /// Gives each event's data to `take`, until the stream ends or that returns false. Returns the
    /// job's last update if the engine has failed. Until the end, another can still be asked.
    pub(super) async fn gather(
        &self,
        events: &mut Events,
        forecast: Forecast,
        choices: &mut Choices,
        mut take: impl FnMut(&[u8]) -> bool,
    ) -> anyhow::Result<Option<Update>> {
        // Servers of other kinds may send the role before the request has a seat.
        let is_hasty = self.facts().listing.kind == EngineKind::Other;
        let mut has_begun = false;
        loop {
            let data = match events.next().await? {
                Event::KeepAlive(_) => continue,
                Event::Data(data) if streamed_error(&data).is_none() => data,
                Event::Data(data) | Event::Error(data) => {
                    let (status, error) = named_error(data);
                    return Ok(Some(self.judge_error(status, JSON.into(), error)));
                }
            };
            match choices.read(&data) {
                Err(Aborted::OnPurpose) => return Ok(Some(self.aborted())),
                read => read?,
            }
            if data == "[DONE]" {
                return Ok(None);
            }
            if !(has_begun || is_hasty && says_nothing(&data)) {
                has_begun = true;
                self.note_first_event(now(), forecast);
                // Time of its own tells its router that it has begun.
                let own = self.own_time();
                self.router.send(self.id, Update::Progress(own.max(quillpath_engine::BEGUN)));
            }
            if has_begun {
                self.heard(now(), 1, None);
            }
            if !take(&data) {
                return Ok(None);
            }
        }
    }

    /// Returns the job's last update, or none if the engine must be asked for its own whole response.
    pub(super) async fn relay_folded(
        &self,
        response: Response<Reply>,
        forecast: Forecast,
        request: &Outgoing,
    ) -> anyhow::Result<Option<Update>> {
        let (mut events, mut choices) =
            (Events::new(response), Choices::expecting(request.answers));
        let (mut fold, mut added) = (Fold::default(), Ok(()));
        let take = |data: &[u8]| {
            added = fold.add(data);
            added.is_ok() && fold.bytes() <= 2 * MAX_REPLY_BYTES
        };
        if let Some(last) = self.gather(&mut events, forecast, &mut choices, take).await? {
            return Ok(Some(last));
        } else if fold.bytes() > 2 * MAX_REPLY_BYTES {
            return Ok(Some(self.reject(400, &TooLong.to_string())));
        } else if added.is_ok() {
            _ = timeout(TICK, events.finish()).await;
        }
        let has_all = choices.have_finished().then_some(()).ok_or(Unfit::Unknown);
        match added.and(has_all).and_then(|()| fold.finish()) {
            Ok(body) => {
                self.pass_whole(JSON.into(), body, forecast, request, false).await.map(Some)
            }
            Err(unfit) => {
                tracing::debug!(?unfit, "a stream makes no whole response");
                if unfit == Unfit::NoUsage {
                    self.engine.stop_folding();
                }
                // SGLang's prefiller hands its blocks over only once.
                let is_sglang = self.facts().listing.kind.is_sglang();
                ensure!(!(is_sglang && forecast.is_prefilled), "the stream makes no response");
                Ok(None)
            }
        }
    }
}
