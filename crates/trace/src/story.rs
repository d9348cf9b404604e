//! Where a request's time went, and why it was sent where it was. The request log has this.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A line has only the first so many of a request's workers and setbacks.
const MOST_LISTED: usize = 8;

#[derive(Clone, Copy)]
pub(crate) enum Stage {
    Prepare,
    Wait,
    Choose,
    FirstToken,
    Fetch,
    Answer,
}

impl Stage {
    pub fn name(self) -> &'static str {
        ["prepare", "wait", "choose", "first_token", "fetch", "answer"][self as usize]
    }
}

/// All its times in each stage together. `fetch` is a part of `first_token`.
#[derive(Default, Serialize, Deserialize)]
pub struct Stages {
    pub prepare: f64,
    pub wait: f64,
    pub choose: f64,
    pub first_token: f64,
    pub fetch: f64,
    pub answer: f64,
}

/// What set the chosen worker apart, as far as the router knew.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// No worker held more of the prompt.
    HoldsMost,
    /// It was getting more of the prompt for another request.
    InFlight,
    /// Another held more, but scored worse or could not be used.
    HolderPassedOver,
    /// No worker held any of it.
    NoHolder,
    Prefill,
    Decode,
}

/// A worker that the request is sent to.
#[derive(Serialize, Deserialize)]
pub struct Choice {
    pub worker: Arc<str>,
    pub reason: Reason,
    /// The prompt's tokens that were thought to be cached.
    pub tokens_at_worker: u32,
    pub tokens_anywhere: u32,
    /// The copying and computing that it was expected to need, without any queue.
    pub work_ms: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Story {
    pub stages_ms: Stages,
    pub choices: Vec<Choice>,
    /// Why it looked beyond a worker, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub setbacks: Vec<Cow<'static, str>>,
}

impl Story {
    pub(crate) fn spent(&mut self, stage: Stage, time: Duration) {
        let Stages { prepare, wait, choose, first_token, fetch, answer } = &mut self.stages_ms;
        let sum = &mut *[prepare, wait, choose, first_token, fetch, answer][stage as usize];
        // Whole microseconds print briefly.
        *sum = (*sum * 1000.0 + time.as_micros() as f64).round() / 1000.0;
    }

    pub(crate) fn chose(&mut self, choice: Choice) {
        self.choices.extend((self.choices.len() < MOST_LISTED).then_some(choice));
    }

    pub(crate) fn set_back(&mut self, cause: &'static str) {
        self.setbacks.extend((self.setbacks.len() < MOST_LISTED).then_some(cause.into()));
    }
}
