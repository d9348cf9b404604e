//! Finding out how many answers a vLLM decodes at once. SGLang and llama.cpp say so in their gauges.
//!
//! vLLM names `--max-num-seqs` only in a refusal at an endpoint that is off by default. Otherwise it
//! is asked, while idle, for more answers than it can run, and its gauges show how many it does.

use std::time::Duration;

use anyhow::{Context, ensure};
use hyper::Method;
use quillpath_core::offer::EngineKind;
use quillpath_core::task::Task;
use quillpath_engine::Gauges;
use quillpath_node::clock::now;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::Bridge;
use super::engine::read_whole;
use super::health::CALL_TIMEOUT;
use super::state::State;

/// The answers that are asked for in turn: one more than each of vLLM's defaults.
const CROWDS: [u32; 3] = [129, 257, 1025];
/// The most that vLLM takes in one request, unless it is set up otherwise.
const LARGEST_N: u32 = 16_384;
/// No vocabulary has it, so a vLLM that takes so many answers still computes none.
const NO_TOKEN: u32 = 2_000_000_000;
/// The counted answers must last until they are counted, and are cancelled then.
const ANSWER_TOKENS: u32 = 500;
const READING_INTERVAL: Duration = Duration::from_millis(50);
/// An engine may take new requests only every few steps, so a queue must last for this long.
const SETTLING: Duration = Duration::from_millis(300);
/// Steps that were planned before the answers came do not count them, so this many may lack them.
const EARLIER_STEPS: u32 = 3;
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Debug, thiserror::Error)]
#[error("the engine has other work")]
struct Busy;

impl State {
    /// Has the seats counted again. The last count stands meanwhile if the engine `may_be_the_same`.
    pub fn doubt_seats(&mut self, may_be_the_same: bool) {
        self.has_counted_seats = false;
        if !may_be_the_same {
            self.queue.declare_seats(None);
            self.queue.doubt_seats();
        }
    }
}

impl Bridge {
    pub(super) async fn find_seats(&self) {
        if self.args.engine_seats.is_some() {
            return self.change(|state| state.queue.declare_seats(self.args.engine_seats));
        }
        let is_wanted =
            |state: &mut State| state.listing.kind == EngineKind::Vllm && !state.has_counted_seats;
        if self.engine.task != Task::Generate || !self.change(is_wanted) {
            return;
        }
        let seats = match timeout(CALL_TIMEOUT, self.ask_for_seats()).await {
            Ok(Ok(seats)) => Some(seats),
            _ => match self.count_while_idle().await {
                Err(error) if error.is::<Busy>() => return,
                counted => counted.ok(),
            },
        };
        tracing::debug!(seats, "the engine's seats were counted");
        self.change(|state| {
            state.has_counted_seats = true;
            state.queue.declare_seats(seats);
        });
    }

    async fn ask_for_seats(&self) -> anyhow::Result<u32> {
        let question = json!({"model": self.name_at_engine(), "token_ids": [NO_TOKEN],
            "sampling_params": {"n": LARGEST_N, "max_tokens": 1}});
        let body = question.to_string().into();
        let response = self.engine.send(Method::POST, "/inference/v1/generate", &[], body).await?;
        named_seats(&read_whole(response.into_body()).await?).context("it names no seats")
    }

    async fn own_gauges(&self) -> anyhow::Result<Gauges> {
        let ranks = timeout(CALL_TIMEOUT, self.engine.gauges(EngineKind::Vllm)).await??;
        ranks.into_values().nth(self.engine.rank.unwrap_or(0).into()).context("it has no gauges")
    }

    /// A count takes every seat, so it gives way to any request. The next trial then tries again.
    async fn count_while_idle(&self) -> anyhow::Result<u32> {
        let request_comes = async {
            while self.state.lock().jobs.is_empty() {
                sleep(READING_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = request_comes => Err(Busy.into()),
            seats = timeout(PATIENCE, self.count_seats()) => seats?,
        }
    }

    async fn count_seats(&self) -> anyhow::Result<u32> {
        ensure!(self.own_gauges().await.is_ok_and(|it| it.running + it.waiting <= 1), Busy);
        for crowd in CROWDS {
            let Gauges { running, waiting, deferred, .. } = self.fill(crowd).await?;
            // Another client's prompt may have kept some of them waiting for memory.
            ensure!(running + waiting <= crowd + 1, Busy);
            ensure!(running > 0 && running + waiting >= crowd, "its counts lack the answers");
            if waiting > deferred {
                return Ok(running);
            }
        }
        anyhow::bail!("it seats every crowd")
    }

    /// The gauges with so many answers in the engine, once steps leave its counts as they are.
    async fn fill(&self, answers: u32) -> anyhow::Result<Gauges> {
        let window = self.state.lock().listing.window.unwrap_or(u32::MAX);
        let request = json!({"model": self.name_at_engine(), "prompt": [1], "n": answers,
            "max_tokens": ANSWER_TOKENS.min(window / 2), "ignore_eos": true, "temperature": 1,
            "stream": true});
        let (body, _counted) = (request.to_string().into(), self.count_own(answers));
        let response = self.engine.send(Method::POST, "/v1/completions", &[], body).await?;
        let mut stream = response.into_body();
        let settled = async {
            let (mut since, mut steps, mut last) = (now(), 0, self.own_gauges().await?);
            loop {
                sleep(READING_INTERVAL).await;
                let before = std::mem::replace(&mut last, self.own_gauges().await?);
                steps += u32::from(last.progress > before.progress);
                let doubted = if last.running + last.waiting < answers { EARLIER_STEPS } else { 0 };
                if (last.running, last.waiting) != (before.running, before.waiting) {
                    (since, steps) = (now(), 0);
                } else if steps > doubted && (last.waiting == 0 || now() - since > SETTLING) {
                    return Ok(last);
                }
            }
        };
        tokio::select! {
            gauges = settled => gauges,
            () = stream.discard() => {
                anyhow::bail!("the answers ended before they were counted")
            }
        }
    }
}

fn named_seats(refusal: &[u8]) -> Option<u32> {
    let (_, rest) = str::from_utf8(refusal).ok()?.split_once("server's max_num_seqs (")?;
    rest.split_once(')')?.0.parse().ok()
}
