//! An engine's latency and rate, as its latest turns show them.
//!
//! A batching engine takes two or three steps over even the smallest request. Counting that as
//! slow computing would have the bridge send ever less, so each turn teaches only one of the two:
//! whichever accounts for most of its time.

use std::collections::VecDeque;
use std::time::Duration;

use super::job::{CHUNK_TOKENS, QueuedJob};
use quillpath_core::Time;
use quillpath_core::scheduler::SHORT_TOKENS;

/// Tokens a second, until the first measurement.
const GUESSED_RATE: f32 = 10_000.0;
/// With fewer tokens than this, a turn's time is mostly latency.
pub const FEWEST_TOKENS: u32 = 256;
/// Engines compute a longer prompt in several steps.
const STEP_TOKENS: u32 = 8192;
const SAMPLES: usize = 15;
/// A new sample displaces all that are older than this.
const MEMORY: Duration = Duration::from_secs(30);
/// No sample weighs more than one that took this many seconds, so a single pause moves nothing.
const HEAVIEST_S: f32 = 0.1;
const LATENCY_RISE_S: f32 = 0.2;
/// Any longer wait was a stall.
const LONGEST_LATENCY: Duration = Duration::from_secs(2);

/// A weighted median of recent samples. It follows a change within a few of them, while a mean
/// would go on inviting work that the engine can no longer do.
#[derive(Clone, Default)]
pub struct Median {
    /// When, the value and the weight.
    samples: VecDeque<(Time, f32, f32)>,
    value: Option<f32>,
}

impl Median {
    pub fn add(&mut self, now: Time, value: f32, weight: f32) {
        self.samples.truncate(SAMPLES - 1);
        self.samples.retain(|sample| now - sample.0 < MEMORY);
        self.samples.push_front((now, value, weight));
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_by(|a, b| a.1.total_cmp(&b.1));
        let mut half = sorted.iter().map(|sample| sample.2).sum::<f32>() / 2.0;
        let is_middle = |sample: &&(Time, f32, f32)| {
            half -= sample.2;
            half < 0.0
        };
        self.value = sorted.iter().find(is_middle).map(|sample| sample.1);
    }

    pub fn add_rate(&mut self, now: Time, tokens: u32, seconds: f32) {
        let seconds = seconds.max(1e-4);
        self.add(now, tokens.max(1) as f32 / seconds, seconds.min(HEAVIEST_S));
    }

    pub fn get(&self) -> Option<f32> {
        self.value
    }
}

#[derive(Default)]
pub struct Speed {
    rate: Median,
    latency: Median,
    /// The least time that a tiny prompt has taken. Unlike the latency, it owes nothing to the rate.
    pub quickest: Option<Duration>,
    /// The engine's tokens for each that routers count, who may only be guessing.
    pub scale: Median,
    fall: Option<Fall>,
    /// The seconds that a token took in each adapter's last two prompts. One may have had to load it.
    adapters: foldhash::HashMap<u64, [f32; 2]>,
}

/// An abrupt fall of the rate, which a pause may have caused. The next turn confirms or undoes it.
struct Fall {
    before: Median,
    /// The turn that showed it has ended.
    is_sampled: bool,
}

impl Speed {
    /// Uncached tokens a second. Here, tokens are as routers count them.
    pub fn rate(&self) -> f32 {
        self.rate.get().unwrap_or(GUESSED_RATE) / self.scale()
    }

    pub fn scale(&self) -> f32 {
        self.scale.get().unwrap_or(1.0)
    }

    /// The seconds to a first token when there is nothing to compute.
    pub fn latency(&self) -> f32 {
        self.latency.get().unwrap_or(0.0)
    }

    pub fn seconds(&self, tokens: u32) -> f32 {
        tokens as f32 / self.rate()
    }

    /// The same for a prompt with this adapter, which may be far slower than the model.
    pub fn seconds_with(&self, adapter: Option<u64>, tokens: u32) -> f32 {
        let token_s =
            adapter.and_then(|it| self.adapters.get(&it)).map_or(0.0, |it| it[0].min(it[1]));
        self.seconds(tokens).max(tokens as f32 * token_s)
    }

    pub fn learn_adapter(&mut self, adapter: Option<u64>, tokens: u32, took: Duration) {
        if let Some(adapter) = adapter.filter(|_| tokens >= FEWEST_TOKENS) {
            let token_s = (took.as_secs_f32() - self.latency()) / tokens as f32;
            let last = self.adapters.entry(adapter).or_default();
            *last = [last[1], token_s];
        }
    }

    pub fn is_measured(&self) -> bool {
        self.rate.get().is_some()
    }

    pub fn is_in_doubt(&self) -> bool {
        self.fall.is_some()
    }

    /// The silence that so many tokens explain. A fall that is in doubt does not count, since a hang
    /// would then explain itself.
    pub fn sure_seconds(&self, tokens: u32) -> f32 {
        let rate = self.fall.as_ref().map_or(&self.rate, |it| &it.before).get();
        tokens as f32 * self.scale() / rate.unwrap_or(GUESSED_RATE)
    }

    /// The same for the longest of their steps.
    pub fn step_seconds(&self, tokens: u32) -> f32 {
        self.sure_seconds(tokens.min((STEP_TOKENS as f32 / self.scale()) as u32))
    }

    pub fn undo_fall(&mut self) {
        self.fall.take().into_iter().for_each(|fall| self.rate = fall.before);
    }

    pub fn shows_rate(&self, tokens: u32, took: Duration) -> bool {
        tokens >= SHORT_TOKENS
            || tokens >= FEWEST_TOKENS && 2.0 * self.seconds(tokens) > took.as_secs_f32()
    }

    /// Learns from a turn during which the engine computed so many tokens.
    pub fn learn(&mut self, now: Time, tokens: u32, took: Duration) {
        if self.shows_rate(tokens, took) {
            self.learn_rate(now, tokens, took);
        } else {
            self.learn_latency(now, tokens, took);
        }
    }

    pub fn learn_latency(&mut self, now: Time, tokens: u32, took: Duration) {
        self.note_quickest(tokens, took);
        let latency = took.as_secs_f32() - self.seconds(tokens);
        self.latency.add(now, latency.clamp(0.0, self.credible_latency()), 1.0);
    }

    fn note_quickest(&mut self, tokens: u32, took: Duration) {
        if tokens < FEWEST_TOKENS {
            self.quickest = Some(self.quickest.map_or(took, |it| it.min(took)));
        }
    }

    /// One request may have met a grammar or a pause, so a rise is believed only by degrees.
    fn credible_latency(&self) -> f32 {
        (2.0 * self.latency() + LATENCY_RISE_S).min(LONGEST_LATENCY.as_secs_f32())
    }

    pub fn learn_rate(&mut self, now: Time, tokens: u32, took: Duration) {
        let (tokens, took) = ((tokens as f32 * self.scale()) as u32, took.as_secs_f32());
        let seconds = (took - self.latency()).max(took / 2.0);
        let rate_of = |median: &Median| median.get().unwrap_or(0.0);
        let midway = |fall: &Fall| (rate_of(&fall.before) * rate_of(&self.rate)).sqrt();
        if self.fall.as_ref().is_some_and(|fall| tokens as f32 / seconds > midway(fall)) {
            self.undo_fall();
        }
        let before = self.rate.clone();
        self.rate.add_rate(now, tokens, seconds);
        self.fall = match self.fall.take() {
            Some(fall) => (!fall.is_sampled).then_some(fall.before),
            None => (2.0 * rate_of(&self.rate) < rate_of(&before)).then_some(before),
        }
        .map(|before| Fall { before, is_sampled: true });
    }

    /// Takes a sample that is sure not to make the engine seem slower than it is. Until an abrupt
    /// fall is believed, the engine is given ever more work that it cannot do.
    pub fn bound_rate(&mut self, now: Time, at_most: u32, took: Duration) {
        if took.as_secs_f32() > 2.0 * (self.latency() + self.seconds(at_most)) + HEAVIEST_S {
            let last = std::mem::take(&mut self.rate);
            let before = self.fall.take().map_or(last, |fall| fall.before);
            self.learn_rate(now, at_most, took);
            self.fall = Some(Fall { before, is_sampled: false });
        }
    }

    /// Takes a sample from an engine that had nothing else to do, and so can overrule older ones.
    /// These `tokens` are the engine's own.
    pub fn timed(&mut self, now: Time, tokens: u32, took: Duration) {
        self.note_quickest(tokens, took);
        let (is_tiny, tokens) = (tokens < FEWEST_TOKENS, (tokens as f32 / self.scale()) as u32);
        if is_tiny && took > LONGEST_LATENCY {
            return;
        } else if is_tiny {
            let latency = took.as_secs_f32() - self.seconds(tokens);
            let latency = latency.clamp(0.0, self.credible_latency());
            self.latency = Median::default();
            return self.latency.add(now, latency, 1.0);
        }
        // Whatever else runs on its host can only make it seem slower.
        if self.fall.take().is_some() || self.seconds(tokens) > 1.25 * took.as_secs_f32() {
            self.rate = Median::default();
        }
        self.learn_rate(now, tokens, took);
    }
}

/// What most of the last three observations said.
#[derive(Default)]
pub struct Votes(VecDeque<bool>);

impl Votes {
    pub fn settled(verdict: bool) -> Self {
        Self([verdict; 2].into())
    }

    pub fn add(&mut self, vote: bool) {
        self.0.truncate(2);
        self.0.push_front(vote);
    }

    /// `None` until two agree.
    pub fn verdict(&self) -> Option<bool> {
        [true, false].into_iter().find(|it| self.0.iter().filter(|vote| *vote == it).count() >= 2)
    }
}

/// What is known of a cache that engines share behind their own, such as LMCache's. Events do not
/// show it, but a prefix that only another engine has computed then turns out to be a hit.
#[derive(Default)]
pub struct SharedTier {
    pub rate: Median,
    /// For what another engine still holds, and for what is evicted. Some tiers take only that.
    pub hits: [Votes; 2],
    /// The same two as speeds, if the bridge moves the blocks itself. Nothing is guessed then.
    pub measured: Option<[f32; 2]>,
}

impl SharedTier {
    /// The speed at which the engine reads from it, while it can be relied on.
    pub fn tokens_per_s(&self, is_evicted: bool) -> Option<f32> {
        self.rate_of(is_evicted).filter(|_| self.is_hitting(is_evicted) == Some(true))
    }

    pub fn is_hitting(&self, is_evicted: bool) -> Option<bool> {
        let measured = self.measured.map(|_| self.rate_of(is_evicted).is_some());
        measured.or(self.hits[usize::from(is_evicted)].verdict())
    }

    fn rate_of(&self, is_evicted: bool) -> Option<f32> {
        let measured = self.measured.map(|speeds| speeds[usize::from(is_evicted)]);
        measured.or(self.rate.get()).filter(|&rate| rate > 0.0)
    }

    /// The time that a job's read takes.
    pub fn seconds(&self, job: &QueuedJob) -> f32 {
        self.rate_of(job.entry.is_evicted).map_or(0.0, |rate| job.to_read() as f32 / rate)
    }

    /// Whether a prompt of which an engine holds `cached` tokens may gain from it. Blocks that come
    /// while a job waits are counted in whole chunks, so a small gap means nothing.
    pub fn may_add(cached: u32, cached_anywhere: u32) -> bool {
        cached_anywhere > cached + 2 * CHUNK_TOKENS
    }
}
