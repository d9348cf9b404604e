//! Sends many requests, open-loop or closed-loop, and keeps their answers for the check.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::TokenSources;
use tokio::runtime::Handle;

use crate::Request;
use crate::check::{AnswerClaim, Checker};
use crate::client::{Client, Ending, Exchange, Pool};
use crate::crew::Crew;
use crate::measure::{Outcome, Record};
use crate::report::Step;
use crate::traffic::Turn;

/// How often a waiting thread looks whether it was interrupted.
const TICK: Duration = Duration::from_millis(100);
/// How long a closed-loop request may go on being refused.
const LONGEST_REFUSAL: Duration = Duration::from_secs(120);
const CLOSED_LOOP_FAILURES: usize = 3;
/// What takes about a third of a thread: in a second of a step, either of the first two.
const REQUESTS_A_THREAD: f64 = 1_500.0;
const TOKENS_A_THREAD: f64 = 70_000.0;
const CLOSED_LOOPS_A_THREAD: usize = 256;
const MOST_CAUSES: usize = 20;
/// How long a step's last answers are waited for without a word.
const SILENCE: Duration = Duration::from_secs(10);
/// Counted among the failures' causes, though the report shows it apart.
pub const ABANDONED: &str = "load was interrupted before the answer ended";

#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
pub struct Interrupted;

/// Its methods block. The calling thread keeps the schedule, because the runtime's timers are
/// only good to a millisecond.
pub struct Sender<'a> {
    pub runtime: Handle,
    pub crew: Crew,
    pub client: Arc<Client>,
    pub interrupted: &'a AtomicBool,
    pub claims: Vec<AnswerClaim>,
    /// Why requests failed, timed or not, and how often.
    pub failures: BTreeMap<String, u64>,
}

impl Sender<'_> {
    /// Sends each request at its time after `start`, whatever became of the earlier ones. Also
    /// returns those that got no answer. An interruption cuts the step short.
    pub fn open_loop(
        &mut self,
        number: u32,
        turns: Vec<Turn>,
        start: Instant,
        duration: Duration,
    ) -> anyhow::Result<(Step, Vec<Request>)> {
        let count = turns.iter().filter(|turn| !turn.request.is_notice()).count();
        let tokens: f64 = turns.iter().map(|turn| f64::from(turn.request.output_tokens)).sum();
        let work = turns.len() as f64 / REQUESTS_A_THREAD + tokens / TOKENS_A_THREAD;
        self.crew.employ((work / duration.as_secs_f64()).ceil() as usize)?;
        self.client.take_ages();
        self.client.routers.passed_on.store(0, Relaxed);
        let (noticed, notices) = mpsc::channel();
        let progress = progress_bar(format!("step {}", number + 1), count);
        let (finished, results) = mpsc::channel();
        let (mut sent, mut duration) = (0, duration);
        self.sleep_until(start)?;
        for Turn { request, demand, conversation } in turns {
            let due = start + request.at;
            if self.sleep_until(due).is_err() {
                duration = duration.min(start.elapsed());
                break;
            }
            if request.is_notice() {
                let (client, noticed) = (self.client.clone(), noticed.clone());
                self.crew.spawn(async move |pool| {
                    noticed.send(client.give_notice(&pool, &request).await).ok();
                });
                continue;
            }
            let (client, finished) = (self.client.clone(), finished.clone());
            self.crew.spawn(async move |pool| {
                let lateness = due.elapsed();
                let exchange = match conversation {
                    Some(it) => Box::pin(it.take_turn(&client, &pool, &request)).await,
                    None => Some((client.exchange(&pool, &request, || ()).await, Duration::ZERO)),
                };
                finished.send((request, demand, lateness, exchange)).ok();
            });
            sent += 1;
            progress.inc(1);
        }
        if sent == 0 {
            self.carry_on()?;
        }
        let mut step = Step { duration, ..Step::default() };
        let (mut unanswered, mut quiet_until) = (Vec::new(), Instant::now() + SILENCE);
        drop(finished);
        while sent > 0 {
            if self.carry_on().is_err() {
                self.crew.dismiss();
            } else if Instant::now() > quiet_until {
                quiet_until += 3 * SILENCE;
                progress.suspend(|| eprintln!("answers to come: {sent}; Ctrl-C reports now"));
            }
            let (request, demand, lateness, exchange) = match results.recv_timeout(TICK) {
                Ok(result) => result,
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => {
                    *self.failures.entry(ABANDONED.into()).or_default() += sent;
                    break;
                }
            };
            sent -= 1;
            let Some((Exchange { ending, resends, refusals }, held)) = exchange else {
                step.not_sent += 1;
                unanswered.push(request);
                continue;
            };
            step.refusals.extend(refusals.iter().map(Duration::as_secs_f32));
            let (at, tenant) = (request.at + held, request.tenant.clone());
            let outcome = match ending {
                Ending::Answered { tenant, answer, first_token, sources } => {
                    let record = Some((number, step.records.len() as u32));
                    self.claims.push(AnswerClaim {
                        tenant,
                        request,
                        answer,
                        record,
                        confirmed: false,
                    });
                    Outcome::Answered { first_token: first_token - (start + at), sources }
                }
                Ending::Refused { .. } => {
                    unanswered.push(request);
                    Outcome::Refused
                }
                Ending::Failed(cause) => {
                    self.note_failure(cause);
                    unanswered.push(request);
                    Outcome::Failed
                }
            };
            step.records.push(Record { at, tenant, demand, outcome });
            step.lateness.push(lateness.as_secs_f32());
            step.resends += u64::from(resends);
        }
        (step.ages, step.origins) = self.client.take_ages();
        step.passed_on = self.client.routers.passed_on.load(Relaxed);
        notices.try_iter().filter_map(Result::err).for_each(|cause| self.note_failure(cause));
        Ok((step, unanswered))
    }

    /// Sends requests in order, `at_once` at a time, each until it is answered.
    pub fn closed_loop(
        &mut self,
        label: &str,
        requests: Vec<Request>,
        at_once: usize,
    ) -> anyhow::Result<()> {
        let count = requests.len();
        let progress = progress_bar(label.to_owned(), count);
        let (finished, results) = mpsc::channel();
        self.crew.employ(at_once.div_ceil(CLOSED_LOOPS_A_THREAD))?;
        let mut waiting = requests.into_iter();
        for done in 0..count {
            for request in waiting.by_ref().take(if done == 0 { at_once } else { 1 }) {
                let (client, finished) = (self.client.clone(), finished.clone());
                self.crew.spawn(async move |pool| {
                    let outcome = insist(&client, &pool, &request).await;
                    finished.send((request, outcome)).ok();
                });
            }
            let (request, (ending, failures)) = self.next(&results)?;
            failures.into_iter().for_each(|cause| self.note_failure(cause));
            match ending {
                Ending::Answered { tenant, answer, .. } => self.claims.push(AnswerClaim {
                    tenant,
                    request,
                    answer,
                    record: None,
                    confirmed: false,
                }),
                Ending::Refused { .. } => bail!("{label}: refused for {LONGEST_REFUSAL:?} on end"),
                Ending::Failed(cause) => bail!("{label}: {cause}"),
            }
            progress.inc(1);
        }
        Ok(())
    }

    /// Sends one request until it is answered. Returns its time to a first token, and its sources.
    pub fn one(&mut self, request: Request) -> anyhow::Result<(Duration, Option<TokenSources>)> {
        let ((finished, result), client) = (mpsc::channel(), self.client.clone());
        self.crew.employ(1)?;
        let began = Instant::now();
        self.crew
            .spawn(async move |pool| _ = finished.send(insist(&client, &pool, &request).await));
        match self.next(&result)?.0 {
            Ending::Answered { first_token, sources, .. } => Ok((first_token - began, sources)),
            Ending::Refused { .. } => bail!("a lone request was refused for {LONGEST_REFUSAL:?}"),
            Ending::Failed(cause) => bail!("a lone request failed: {cause}"),
        }
    }

    /// Checks the answers so far, and returns how many there were and the wrong ones.
    pub fn check(&mut self, model: &ModelSpec) -> anyhow::Result<(usize, Vec<AnswerClaim>)> {
        let mut claims = std::mem::take(&mut self.claims);
        let count = claims.len();
        let progress = &progress_bar("checking".into(), count);
        let (spelling, interrupted) = (&self.client.spelling, self.interrupted);
        Checker { model, spelling, progress, interrupted }.check(&mut claims);
        self.carry_on()?;
        claims.retain(|claim| !claim.confirmed);
        Ok((count, claims))
    }

    pub fn sleep_until(&self, due: Instant) -> anyhow::Result<()> {
        while let Some(left) = due.checked_duration_since(Instant::now()) {
            self.carry_on()?;
            std::thread::sleep(left.min(TICK));
        }
        self.carry_on()
    }

    pub fn next<T>(&self, results: &mpsc::Receiver<T>) -> anyhow::Result<T> {
        loop {
            self.carry_on()?;
            if let Ok(result) = results.recv_timeout(TICK) {
                return Ok(result);
            }
        }
    }

    pub fn carry_on(&self) -> anyhow::Result<()> {
        ensure!(!self.interrupted.load(Relaxed), Interrupted);
        Ok(())
    }

    fn note_failure(&mut self, cause: String) {
        let has_room = self.failures.len() < MOST_CAUSES || self.failures.contains_key(&cause);
        *self.failures.entry(if has_room { cause } else { "other causes".into() }).or_default() +=
            1;
    }
}

/// The last ending, and the failures before it.
async fn insist(client: &Client, pool: &Pool, request: &Request) -> (Ending, Vec<String>) {
    let began = Instant::now();
    let mut failures = Vec::new();
    loop {
        let pause = match client.exchange(pool, request, || ()).await.ending {
            Ending::Refused { retry_after } if began.elapsed() < LONGEST_REFUSAL => retry_after,
            Ending::Failed(cause) if failures.len() + 1 < CLOSED_LOOP_FAILURES => {
                failures.push(cause);
                TICK
            }
            ending => return (ending, failures),
        };
        tokio::time::sleep(pause.min(Duration::from_secs(2))).await;
    }
}

/// Shown only at a terminal.
fn progress_bar(label: String, count: usize) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{msg:<10} {wide_bar} {human_pos}/{human_len} {eta:>4}");
    ProgressBar::new(count as u64)
        .with_style(style.expect("the template is valid"))
        .with_message(label)
        .with_finish(ProgressFinish::AndClear)
}
