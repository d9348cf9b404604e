//! Going on with a stream that another engine began. [`quillpath_splice`] decides how.

use std::ops::ControlFlow::{Break, Continue};

use anyhow::{Result, ensure};
use bytes::Bytes;
use quillpath_caller::Events;
use quillpath_core::offer::EngineKind;
use quillpath_core::wire::Update;
use quillpath_splice::{Bond, Planner, Request, Splice, Tracing, Trail};

use super::body::Outgoing;
use super::caller::{Caller, Trial};
use super::outbox::Outbox;
use super::replies::refer;
use super::stream::Stream;
use super::{Forecast, RelayJob};
use crate::work::work_on;

impl RelayJob {
    /// Engines that differ in this share no stream, whatever a probe says.
    fn version_or_path(&self) -> String {
        let facts = self.facts();
        facts.declared.version.as_ref().unwrap_or(&facts.listing.weights).clone()
    }

    pub(super) fn new_trail(&self, tracing: Tracing) -> Trail {
        Trail::new(
            tracing,
            &self.version_or_path(),
            self.weights.get().cloned().unwrap_or_default(),
        )
    }

    /// Finds out ahead of any move what that will need to know.
    pub(super) fn learn_sampling(&self) {
        if !self.engine.knows_sampling() && self.facts().listing.kind == EngineKind::Vllm {
            let (engine, model) = (self.engine.clone(), self.name_at_engine());
            let window = self.facts().listing.window;
            tokio::spawn(async move { engine.sampling(&model, window).await });
        }
    }

    /// Returns the job's last update, which it has not sent.
    pub(super) async fn relay_moved(
        &self,
        headers: &[(String, String)],
        body: Bytes,
        mut forecast: Forecast,
        mut outgoing: Outgoing,
    ) -> Result<Update> {
        let (kind, metrics) = (self.facts().listing.kind, &self.metrics);
        let give_up = |reason| {
            metrics.uncontinued.inc();
            tracing::info!("cannot go on with another engine's stream: {reason}");
            Ok(refer(502, reason))
        };
        let caller = Caller { job: self, kind, headers };
        let mut trail = match outgoing.tracing.map(|it| Trail::read(&self.relay.trail, it)) {
            Some(Ok(trail)) if !trail.has_begun() => {
                return match self.play_role(headers, body, &mut forecast).await? {
                    Continue(body) => {
                        self.relay_stream(caller.send(body).await?, forecast, outgoing).await
                    }
                    Break(last) => Ok(last),
                };
            }
            Some(Ok(trail)) if trail.is_of(&self.version_or_path()) => trail,
            Some(Ok(_)) => return give_up("it has other weights, or lacks --weights-version"),
            _ => return give_up("this release cannot read its trail"),
        };
        let mut request = work_on(body.clone(), move |it| Request::read(kind, &it)).await??;
        let has_same_weights = trail.pass_to(&self.weights.get().cloned().unwrap_or_default());
        // Any others must write all of the answer again by themselves, so that it is wholly theirs.
        let bond = if has_same_weights { trail.bond() } else { Bond::Unforced };
        let prompt = caller.prepare(&mut request, body, &trail, bond).await?;
        let mut planner = Planner::new(trail, request, prompt, caller);
        let mut outbox = Outbox::new(self, "text/event-stream".into(), forecast);
        while let Some((plan, body)) = planner.next().await {
            let body = match self.play_role(headers, body, &mut forecast).await? {
                Continue(body) => body,
                Break(last) => return Ok(last),
            };
            let (response, is_forced) = (caller.send(body).await?, plan.is_forced());
            let (status, mut events) = (response.status(), Events::new(response));
            let trial = match status.is_success() {
                true => {
                    caller
                        .try_plan(Splice::new(&mut planner, plan), &mut events, &mut outbox)
                        .await?
                }
                false => Trial::Error(status.as_u16()),
            };
            match trial {
                Trial::Proved(joint, first) => {
                    let (trail, seam) = *joint;
                    metrics.continued.inc();
                    outgoing.calls.iter_mut().for_each(|it| it.tokens = trail.tokens().to_vec());
                    outbox.trail = Some(trail);
                    let seam = Some((seam, planner).into());
                    let stream = Stream::new(self, forecast, outgoing, outbox, seam);
                    return stream.relay(first, events).await;
                }
                Trial::OtherPrompt => planner.start_over(),
                Trial::Error(408 | 429 | 503) => return Ok(self.hand_back()),
                Trial::Error(status) => {
                    ensure!(status < 500 || is_forced, "the engine answered {status}")
                }
                Trial::Wrong => {}
            }
        }
        give_up(match has_same_weights {
            true => "the engine did not repeat what the client has",
            false => {
                "the engine did not repeat what the client has, and its bridge has no \
                 --weights-version, or a probe shows that its weights differ"
            }
        })
    }
}
