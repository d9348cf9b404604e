//! Which prefixes draw more work than their holders can do.
//!
//! Engines cannot copy blocks, so a second holder costs a whole recompute. No single request gains
//! enough to pay for that until the first holder's queue is seconds long, and by then its other
//! sessions are fleeing too. A prefix that is *hot* is therefore replicated early, at a token price.

use std::time::Duration;

use foldhash::HashMap;

use super::survey::Survey;
use super::{Candidate, Query};
use crate::engine::{COMPUTE_WEIGHT, price_s};
use crate::{BLOCK_TOKENS, BlockKey, CHUNK_BLOCKS, Hint, Time};

/// Work is forgotten with this time constant.
const MEMORY_S: f32 = 1.0;
/// A prefix is hot if it asks for more than this share of each holder's compute.
const HOT_SHARE: f32 = 0.35;
/// One request adds at most so many seconds, so that a few long ones do not look like a crowd.
const MOST_S: f32 = 0.05;
/// The weight of computing a hot prefix again.
const HOT_PRICE: f32 = 0.05;
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Popularity {
    /// For each chunk's mark, the share of one engine that the requests through it have asked for.
    shares: HashMap<Hint, (Time, f32)>,
    swept: Time,
}

fn decayed(now: Time, (then, share): (Time, f32)) -> f32 {
    share * (-(now - then).as_secs_f32() / MEMORY_S).exp()
}

impl Popularity {
    /// Counts a request for engines, and corrects its candidates' scores.
    pub fn reprice(&mut self, query: &Query<'_>, survey: &Survey, candidates: &mut [Candidate]) {
        let Some(pace) = candidates.iter().map(|it| it.pace).reduce(f32::min) else { return };
        let known = &query.keys[..survey.peer_to as usize];
        let new = query.tokens - known.len() * BLOCK_TOKENS;
        self.count(query.now, known, price_s(new as u32, pace));
        let mut sources: Vec<_> = survey.sources().collect();
        sources.sort_unstable_by_key(|&(slot, to)| (slot, u32::MAX - to));
        sources.dedup_by_key(|&mut (slot, _)| slot);
        let depths: Vec<_> = sources.into_iter().map(|(_, to)| to).collect();
        let hot = self.hot_to(query.now, known, &depths) * BLOCK_TOKENS as u32;
        for it in candidates {
            let discounted = hot.saturating_sub(it.tokens.fast).min(it.tokens.computed);
            it.score -= (COMPUTE_WEIGHT - HOT_PRICE) * price_s(discounted, it.pace);
            // An engine answers only once it has all of the prefix that it is computing.
            it.score += price_s(it.tokens.fast - it.held * BLOCK_TOKENS as u32, it.pace);
        }
    }

    /// Counts a request that needs so many `seconds` beyond its known `prefix`.
    fn count(&mut self, now: Time, prefix: &[BlockKey], seconds: f32) {
        if now - self.swept > SWEEP_INTERVAL {
            self.shares.retain(|_, &mut share| decayed(now, share) > MOST_S);
            self.swept = now;
        }
        for mark in BlockKey::marks(prefix) {
            let share = self.shares.entry(mark).or_default();
            *share = (now, decayed(now, *share) + seconds.min(MOST_S) / MEMORY_S);
        }
    }

    /// The blocks of a prompt that are hot. `depths` are those of its holders and producers.
    fn hot_to(&self, now: Time, prefix: &[BlockKey], depths: &[u32]) -> u32 {
        let is_hot = |&(chunk, mark): &(usize, Hint)| {
            let holders = depths.iter().filter(|&&to| to as usize > chunk * CHUNK_BLOCKS).count();
            let share = self.shares.get(&mark).map_or(0.0, |&share| decayed(now, share));
            share > HOT_SHARE * holders.max(1) as f32
        };
        let deepest = BlockKey::marks(prefix).enumerate().rfind(is_hot);
        deepest.map_or(0, |(chunk, _)| ((chunk + 1) * CHUNK_BLOCKS) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Namespace;
    use crate::model::ModelSpec;

    #[test]
    fn only_the_shared_part_of_a_crowds_prompts_is_hot_and_only_until_it_has_enough_holders() {
        let root = Namespace::new("acme", "").root(&ModelSpec::engine("m"));
        let keys =
            |own: u32| Vec::from_iter(root.chain(&[vec![0; 3072], vec![own; 2048]].concat()));
        let (mut popularity, mut now) = (Popularity::default(), Time::ZERO);
        for request in 1..200 {
            now += Duration::from_millis(30);
            popularity.count(now, &keys(request), 0.03);
        }
        let hot_to = |now, holders| popularity.hot_to(now, &keys(199), &vec![192; holders]);
        assert_eq!([1, 2, 3].map(|holders| hot_to(now, holders)), [192, 192, 0]);
        assert_eq!(hot_to(now + Duration::from_secs(2), 1), 0);
    }
}
