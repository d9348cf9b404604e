//! Finding out what real engines can do, from outside, so that any router may stand before them.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use quillpath_core::wire::TokenSources;
use quillpath_core::{BLOCK_TOKENS, Tenant};
use serde::{Deserialize, Serialize};

use crate::args::Args;
use crate::client::Accounts;
use crate::report::FastTiers;
use crate::sender::Sender;
use crate::target::Target;
use crate::{AdminClient, Fleet, Request, Segment};

/// A workload's usual cold prompt, beside its longest one.
const COLD_TOKENS: [u32; 2] = [24_000, 44_000];
const TIMINGS: usize = 5;
/// So many prompts are repeated to see what part of all is still held.
const SAMPLE: usize = 24;
/// The time that a router is given to hear of a prompt's blocks.
const SETTLE: Duration = Duration::from_millis(300);
/// Until the speed is known, requests are waited for as if it were this.
pub const LEAST_SPEED: f64 = 0.002;

/// How traffic is cut down to fit the engines' window.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fit {
    /// The part of each segment that is sent.
    pub prompt_scale: f64,
    pub longest_answer: u32,
}

impl Fit {
    pub fn new(window: Option<u32>, longest_prompt: u32) -> Self {
        let window = window.unwrap_or(u32::MAX);
        // A sixteenth is left for a template, and for rounding.
        let room = f64::from(window) * 13.0 / 16.0;
        Self {
            prompt_scale: (room / f64::from(longest_prompt)).min(1.0),
            longest_answer: window / 8,
        }
    }

    fn tokens(self, tokens: u32) -> u32 {
        ((f64::from(tokens) * self.prompt_scale) as u32).max(1)
    }

    pub fn apply(self, request: &mut Request) {
        request.segments.iter_mut().for_each(|it| it.tokens = self.tokens(it.tokens));
        request.output_tokens = request.output_tokens.min(self.longest_answer);
    }

    /// The fleet that whole prompts would fill as far as the cut ones fill this.
    pub fn enlarge(self, fleet: Fleet) -> Fleet {
        let blocks_per_worker = (f64::from(fleet.blocks_per_worker) / self.prompt_scale) as u32;
        Fleet { blocks_per_worker, speed: fleet.speed / self.prompt_scale, ..fleet }
    }
}

fn tenant() -> Tenant {
    Tenant::new("tenant-0")
}

/// Takes the model's name and window from the router's list, unless flags give them.
pub async fn read_model(
    target: &mut Target,
    args: &Args,
    accounts: &Accounts,
) -> anyhow::Result<()> {
    let named = args.target.model.as_deref();
    let client = AdminClient::with(accounts.of(&tenant()).authorization);
    let list = match client.get(&target.urls[0], "/v1/models").await {
        Err(_) if named.is_some() => return Ok(()),
        list => list.context("cannot list the router's models; --model does without that")?,
    };
    let list: serde_json::Value = serde_json::from_slice(&list).unwrap_or_default();
    let mut models = list["data"].as_array().into_iter().flatten();
    let model = models.find(|it| named.is_none_or(|name| it["id"] == name));
    let name = named.or_else(|| model?["id"].as_str());
    target.model.name = name.context("the router lists no model; name one with --model")?.into();
    let listed = model.and_then(|it| it["max_model_len"].as_u64().or(it["meta"]["n_ctx"].as_u64()));
    target.window = target.window.or(listed.and_then(|it| it.try_into().ok()));
    Ok(())
}

/// Sends cold prompts of one length.
struct Gauge<'a, 'b> {
    sender: &'a mut Sender<'b>,
    tokens: u32,
    /// The time that one takes on an idle fleet.
    cold: Duration,
    /// In the order in which they were last sent.
    sent: Vec<Request>,
}

/// Sets the speed and the memory that flags do not give, and leaves the engines' caches full.
pub fn measure(target: &mut Target, args: &Args, sender: &mut Sender) -> anyhow::Result<FastTiers> {
    let (speed, blocks) = (args.target.speed, args.target.blocks_per_worker);
    if args.shard.is_some() || args.only_step.is_some() || args.start_times.is_some() {
        let are_given = speed.is_some() && blocks.is_some();
        ensure!(
            are_given,
            "a run in parts cannot measure engines; give --speed and --blocks-per-worker"
        );
        return Ok(FastTiers::Unverified);
    }
    let tokens = Fit::new(target.window, COLD_TOKENS[1]).tokens(COLD_TOKENS[0]);
    let mut gauge = Gauge { sender, tokens, cold: Duration::ZERO, sent: Vec::new() };
    let (fleet, finds_prompts) = (&mut target.fleet, gauge.time()?);
    let pace = f64::from(tokens) / gauge.cold.as_secs_f64();
    eprintln!("an engine computes {pace:.0} tokens a second, on a cold prompt of {tokens}");
    fleet.speed = speed.unwrap_or(fleet.speed * pace / fleet.compute_pace());
    if args.no_fill {
        return Ok(FastTiers::NotFull);
    } else if !finds_prompts {
        ensure!(
            blocks.is_some(),
            "a prompt that was sent twice was computed twice, so the engines' memory cannot be \
             measured; give --blocks-per-worker, in blocks of 16 tokens"
        );
        return Ok(FastTiers::Unverified);
    }
    let Some(held) = gauge.fill(fleet)? else { return Ok(FastTiers::Unverified) };
    let each = held * tokens as usize / fleet.workers as usize;
    eprintln!("an engine holds about {each} tokens");
    fleet.blocks_per_worker = blocks.unwrap_or(each.div_ceil(BLOCK_TOKENS) as u32);
    Ok(FastTiers::Full)
}

impl Gauge<'_, '_> {
    fn fresh(&mut self) -> Request {
        let segments = vec![Segment { id: fastrand::u64(..), tokens: self.tokens }];
        let mut request = Request {
            at: Duration::ZERO,
            tenant: tenant(),
            segments,
            output_tokens: 1,
            zone: None,
        };
        self.sender.client.spelling.frame(&mut request);
        self.sent.push(request.clone());
        request
    }

    /// It goes by the engine's count if there is one, and otherwise by the time.
    fn is_hit(&self, (took, sources): (Duration, Option<TokenSources>)) -> bool {
        sources.map_or(2 * took < self.cold, |it| 2 * (it.fast + it.peer) > self.tokens)
    }

    /// Times a cold prompt. Says whether the router sends a repeated one to its blocks.
    fn time(&mut self) -> anyhow::Result<bool> {
        let (mut times, mut repeats) = (Vec::new(), Vec::new());
        for _ in 0..TIMINGS {
            let request = self.fresh();
            times.push(self.sender.one(request.clone())?.0);
            self.sender.sleep_until(Instant::now() + SETTLE)?;
            repeats.push(self.sender.one(request)?);
        }
        self.cold = *times.select_nth_unstable(TIMINGS / 2).1;
        Ok(repeats.into_iter().all(|it| self.is_hit(it)))
    }

    /// Sends ever more prompts until a quarter are gone. Returns about how many the fleet holds,
    /// unless that is far more than was thought.
    fn fill(&mut self, fleet: &Fleet) -> anyhow::Result<Option<usize>> {
        let workers = fleet.workers as usize;
        while self.sent.len() as u64 * u64::from(self.tokens) < 3 * fleet.fast_tokens() {
            let more = workers.max(self.sent.len() / 5);
            let fillers = Vec::from_iter((0..more).map(|_| self.fresh()));
            self.sender.closed_loop("filling", fillers, 2 * workers)?;
            let held = self.count_held()?;
            if 4 * held <= 3 * self.sent.len() {
                return Ok(Some(held.max(1)));
            }
        }
        Ok(None)
    }

    /// Repeats prompts of all ages, since not every cache evicts its oldest. The newest go first,
    /// because a miss evicts another.
    fn count_held(&mut self) -> anyhow::Result<usize> {
        let (all, mut hits) = (self.sent.len(), 0);
        let tries = all.min(SAMPLE);
        for part in (0..tries).rev() {
            let request = self.sent.remove((2 * part + 1) * all / (2 * tries));
            self.sent.push(request.clone());
            let outcome = self.sender.one(request)?;
            hits += usize::from(self.is_hit(outcome));
        }
        Ok(all * hits / tries)
    }
}
