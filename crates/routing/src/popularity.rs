//! Which prefixes are worth a second holder among engines.
//!
//! Engines cannot copy blocks, so a second holder costs a whole recompute. No single request gains
//! enough to pay for that until the first holder's queue is seconds long, and by then its other
//! sessions are fleeing too. So a popular chunk's price is shared among the requests to come. It
//! falls with the square of their rate, since each both shares the cost and adds to the queue.

use std::time::Duration;

use foldhash::HashMap;

use super::score::COMPUTE_WEIGHT;
use super::survey::Survey;
use super::{Candidate, Query};
use quillpath_core::{BLOCK_TOKENS, BlockKey, CHUNK_BLOCKS, ShortHash, Time};

const CHUNK_TOKENS: u32 = (CHUNK_BLOCKS * BLOCK_TOKENS) as u32;
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Popularity {
    /// For each chunk's hash, the requests of about the last second.
    rates: HashMap<ShortHash, (Time, f32)>,
    swept: Time,
}

fn decayed(now: Time, (then, rate): (Time, f32)) -> f32 {
    rate * (-(now - then).as_secs_f32()).exp()
}

impl Popularity {
    /// Corrects the scores of a request for engines, and counts it if it `is_new`. `by_sessions` gives
    /// the tokens that later sessions would pay for, however slowly they come.
    pub fn reprice(
        &mut self,
        query: &Query<'_>,
        survey: &Survey,
        candidates: &mut [Candidate],
        is_new: bool,
        by_sessions: impl Fn(&Candidate) -> f32,
    ) {
        let mut sources: Vec<_> = survey.sources().collect();
        sources.sort_unstable_by_key(|&(slot, to)| (slot, u32::MAX - to));
        sources.dedup_by_key(|&mut (slot, _)| slot);
        let depths: Vec<_> = sources.into_iter().map(|(_, to)| to).collect();
        let discounts =
            self.count(query.now, &query.keys[..survey.peer_to as usize], &depths, is_new);
        for it in candidates.iter_mut().filter(|it| it.tokens.peer == 0) {
            let lacking = discounts.iter().skip(it.tokens.fast.div_ceil(CHUNK_TOKENS) as usize);
            let by_crowd = lacking.sum::<f32>() * CHUNK_TOKENS as f32;
            it.score -= COMPUTE_WEIGHT * by_crowd.max(by_sessions(it)) / it.priced_pace;
            // An engine answers only once it has all of the prefix that it is computing.
            it.score += (it.tokens.fast - it.held * BLOCK_TOKENS as u32) as f32 / it.priced_pace;
        }
    }

    /// Returns the share of each chunk's price that later requests would bear. `depths` are those
    /// of the prefix's holders and producers.
    fn count(&mut self, now: Time, prefix: &[BlockKey], depths: &[u32], is_new: bool) -> Vec<f32> {
        if now - self.swept > SWEEP_INTERVAL {
            self.rates.retain(|_, &mut rate| decayed(now, rate) > 0.5);
            self.swept = now;
        }
        let discount = |(chunk, chunk_hash): (usize, ShortHash)| {
            let entry = self.rates.entry(chunk_hash).or_default();
            let rate = decayed(now, *entry);
            *entry = (now, rate + f32::from(u8::from(is_new)));
            let holders = depths.iter().filter(|&&to| to as usize > chunk * CHUNK_BLOCKS).count();
            // One session alone may send a request a second, and gains nothing from a copy.
            let each = (rate - 1.0).max(0.0) / (holders + 1) as f32;
            1.0 - 1.0 / (1.0 + each * each)
        };
        BlockKey::chunk_hashes(prefix).enumerate().map(discount).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillpath_core::Namespace;
    use quillpath_core::model::ModelSpec;

    #[test]
    fn only_the_shared_part_of_a_crowds_prompts_is_cheap_and_less_so_with_more_holders() {
        let root = Namespace::new("acme", "").root(&ModelSpec::engine("m"));
        let keys = |own| Vec::from_iter(root.chain(&[vec![0; 2048], vec![own; 1024]].concat()));
        let (mut popularity, mut now) = (Popularity::default(), Time::ZERO);
        for request in 1..100 {
            now += Duration::from_millis(100);
            popularity.count(now, &keys(request), &[], true);
        }
        let mut discounts =
            |now, holders| popularity.count(now, &keys(200), &vec![192; holders], true);
        assert!(matches!(discounts(now, 1)[..], [0.9..1.0, 0.9..1.0, 0.0]));
        assert!(matches!(discounts(now, 8)[..], [0.3..0.6, 0.3..0.6, 0.0]));
        assert_eq!(discounts(now + Duration::from_secs(3), 1), [0.0; 3]);
    }
}
