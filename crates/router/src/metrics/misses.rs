//! Finds out why tokens were computed, by remembering a sample of the chunks that were served.
//!
//! Chunks are sampled by their chunk hashes, so all routers follow the same ones and tell each other of
//! them. The sample gives the proportions, and the exact count of computed tokens gives the total.

pub use quillpath_api::NodeTag;
use std::sync::Arc;

use foldhash::HashMap;
use quillpath_core::model::ModelSpec;
use quillpath_core::{BLOCK_TOKENS, CHUNK_BLOCKS, Tenant, Time};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Misses;
use quillpath_api::Served;

const CHUNK_TOKENS: u32 = (CHUNK_BLOCKS * BLOCK_TOKENS) as u32;
/// Chunks in each of the two generations that are remembered. Both together take 36 MB at most.
const GENERATION: usize = 900_000;
/// One chunk in as many is followed as the fleet has such groups of workers. A generation is then
/// at least four times the fleet's fast memory.
const WORKERS_A_SAMPLE: usize = 32;
/// The most chunks that a router tells others of at once.
const MAX_NEWS: usize = 4096;

/// Of a chunk hash's bits, those that must be zero for its chunk to be followed.
pub(super) fn sampling_mask(workers: usize) -> u32 {
    (workers / WORKERS_A_SAMPLE).next_power_of_two() as u32 - 1
}

/// A chunk's fingerprint, the worker that has just served it, and whether that computed it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sighting(u32, NodeTag, bool);

/// When nodes last lost what they held.
#[derive(Default)]
pub struct Losses {
    pub workers: HashMap<NodeTag, Time>,
    /// Chunks that were served until then may have gone with a store, or have found none.
    pub store: Option<Time>,
}

/// What is needed of one served prompt. Making it is all the work on the request's own thread.
pub(super) struct Trace {
    pub model: Arc<ModelSpec>,
    pub tenant: Tenant,
    worker: NodeTag,
    times: [Time; 2],
    /// Positions in the router's tokens: computing began, credit ended, and the prompt ended.
    cached: u32,
    credited: u32,
    end: u32,
    /// As the worker counts them.
    pub computed: u32,
    pub break_at: u32,
    /// The engine missed what it was thought to hold, up to here.
    misjudged: u32,
    /// The router took its tokens for the engine's, which counted others.
    is_misrendered: bool,
    /// The number and fingerprint of each chunk that is followed.
    chunks: SmallVec<[(u32, u32); 4]>,
}

impl Trace {
    pub fn new(served: &Served<'_>, mask: u32) -> Self {
        let (sources, end) = (served.sources, served.job.prompt.tokens as u32);
        let tokens = sources.cached() + sources.computed;
        let chunk_hashes = served.job.prompt.chunk_hashes.iter().zip(0..);
        let followed = chunk_hashes.filter(|(chunk_hash, _)| chunk_hash.0 as u32 & mask == 0);
        let (expected, hit) = (served.start.credit.at_worker, sources.cached());
        // An engine's own eviction may also take a little by surprise.
        let missed = served.job.model.is_engine() && hit < expected.saturating_sub(CHUNK_TOKENS);
        Self {
            model: served.job.model.clone(),
            tenant: served.job.tenant.clone(),
            worker: served.start.worker,
            times: [served.job.arrived, served.start.at],
            cached: (u64::from(sources.cached()) * u64::from(end) / u64::from(tokens.max(1)))
                as u32,
            credited: served.start.credit.anywhere,
            end,
            computed: sources.computed,
            break_at: sources.cached(),
            misjudged: if missed { expected } else { 0 },
            is_misrendered: tokens != end && served.job.prompt.is_rendered,
            chunks: followed
                .map(|(chunk_hash, chunk)| (chunk, (chunk_hash.0 >> 32) as u32))
                .collect(),
        }
    }
}

#[derive(Clone, Copy)]
struct Seen {
    worker: NodeTag,
    /// When it was last served, in tenths of a second.
    at: u32,
    was_computed: bool,
}

fn tenths(time: Time) -> u32 {
    (time.as_nanos() / 100_000_000) as u32
}

/// One model's computed tokens that have yet to be reported.
#[derive(Default)]
struct Pending {
    exact: Misses,
    /// Tokens in whole chunks, and what the sample says of those.
    unexplained: u64,
    sampled: Misses,
}

#[derive(Default)]
pub(super) struct Explainer {
    newer: HashMap<u32, Seen>,
    older: HashMap<u32, Seen>,
    pending: HashMap<String, Pending>,
    news: HashMap<u32, Sighting>,
}

impl Explainer {
    /// Returns what was known of the chunk before.
    fn remember(
        &mut self,
        Sighting(chunk, worker, is_computed): Sighting,
        at: u32,
    ) -> Option<Seen> {
        if self.newer.len() >= GENERATION {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        let before = self.newer.get(&chunk).or_else(|| self.older.get(&chunk)).copied();
        let was_computed = is_computed || before.is_some_and(|seen| seen.was_computed);
        self.newer.insert(chunk, Seen { worker, at, was_computed });
        before
    }

    pub fn hear(&mut self, now: Time, sightings: &[Sighting]) {
        for &sighting in sightings {
            self.remember(sighting, tenths(now));
        }
    }

    /// Returns the tokens, in chunks that are followed, that were computed again after an eviction.
    pub fn explain(&mut self, trace: &Trace, losses: &Losses) -> u64 {
        let [arrived, began] = trace.times.map(tenths);
        let whole = trace.end / CHUNK_TOKENS * CHUNK_TOKENS;
        let misjudged = trace.misjudged.clamp(trace.cached, trace.end);
        let mut sampled = Misses::default();
        for &(number, chunk) in &trace.chunks {
            let end = (number + 1) * CHUNK_TOKENS;
            let sighting = Sighting(chunk, trace.worker, end > trace.cached);
            let before = self.remember(sighting, began);
            let is_news = sighting.2 || before.is_none_or(|it| it.worker != trace.worker);
            if is_news && self.news.len() < MAX_NEWS {
                let news = self.news.entry(chunk).or_insert(sighting);
                *news = Sighting(chunk, trace.worker, news.2 || sighting.2);
            }
            let was_lost = |seen: Seen| {
                let times = [losses.workers.get(&seen.worker).copied(), losses.store];
                times.into_iter().flatten().any(|lost| tenths(lost) >= seen.at)
            };
            *match before {
                None => &mut sampled.never_seen,
                // A request that waited for this one's blocks may be counted first.
                Some(seen) if seen.at >= arrived && !seen.was_computed => &mut sampled.never_seen,
                Some(_) if end <= trace.credited => &mut sampled.held_elsewhere,
                Some(seen) if was_lost(seen) => &mut sampled.lost_with_node,
                Some(seen) if seen.at > arrived => &mut sampled.held_elsewhere,
                // A bridge stops expecting hits once they have failed to come.
                Some(_) if trace.is_misrendered => &mut sampled.rendered_differently,
                Some(_) => &mut sampled.evicted,
            } += u64::from(end.saturating_sub(misjudged).min(CHUNK_TOKENS));
        }

        // An engine may count other tokens than the router does.
        let scaled = |tokens: u32| {
            u64::from(tokens) * u64::from(trace.computed)
                / u64::from(trace.end - trace.cached).max(1)
        };
        let [rendered_differently, unexplained] =
            [misjudged - trace.cached, whole.saturating_sub(misjudged)].map(scaled);
        // A prompt's last, partial chunk is not followed.
        let never_seen = u64::from(trace.computed) - rendered_differently - unexplained;
        let pending = self.pending.entry(trace.model.name.clone()).or_default();
        pending.exact += Misses { never_seen, rendered_differently, ..Misses::default() };
        pending.unexplained += unexplained;
        pending.sampled += sampled;
        sampled.evicted
    }

    /// The causes of the tokens since the last call, by model. Tokens for which there is no sample
    /// yet are kept for the next.
    pub fn report(&mut self) -> impl Iterator<Item = (&str, Misses)> {
        self.pending.iter_mut().map(|(model, pending)| {
            let (mut misses, sampled) = (std::mem::take(&mut pending.exact), pending.sampled);
            if sampled.total() > 0 {
                let all = std::mem::take(pending).unexplained;
                let part =
                    |tokens: u64| (all as f64 * tokens as f64 / sampled.total() as f64) as u64;
                let mut parts = Misses {
                    evicted: part(sampled.evicted),
                    lost_with_node: part(sampled.lost_with_node),
                    rendered_differently: part(sampled.rendered_differently),
                    held_elsewhere: part(sampled.held_elsewhere),
                    never_seen: 0,
                };
                parts.never_seen = all.saturating_sub(parts.total());
                misses += parts;
            }
            (model.as_str(), misses)
        })
    }

    pub fn take_news(&mut self) -> Vec<Sighting> {
        self.news.drain().map(|(_, sighting)| sighting).collect()
    }
}
