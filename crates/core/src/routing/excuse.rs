//! How much of a request's wait for its first token is set aside as its own compute.

use std::time::Duration;

use super::Candidate;
use crate::wire::Paces;

/// A prompt of up to so many tokens gets none set aside, at the stand-in's usual pace...
const SMALL_PROMPT: f32 = 45_000.0;
/// ...or on an engine that needs no longer than this for it.
const SLOW_ENGINE_S: f32 = 6.0;

/// For an engine that lacks `uncached` tokens, and computes so many a second.
pub fn on_engine(uncached: u32, pace: f32) -> Duration {
    let seconds = uncached as f32 / pace.max(1.0);
    let is_excused = uncached as f32 > SMALL_PROMPT || seconds > SLOW_ENGINE_S;
    Duration::from_secs_f32(if is_excused { seconds } else { 0.0 })
}

/// For the `chosen` one of the `candidates`, which has these `paces`.
pub(super) fn on_worker(
    prompt_tokens: usize,
    chosen: &Candidate,
    paces: &Paces,
    candidates: &[Candidate],
) -> Duration {
    // Only engines have no store. One can be measured far too low for a while, but seldom all.
    if paces.store == 0.0 {
        let others = candidates.iter().map(|it| it.tokens.computed as f32 / it.compute);
        return on_engine(chosen.tokens.computed, others.fold(paces.compute, f32::max));
    }
    // `compute` falls when CPU is short, which is no excuse, so the links tell the speed.
    let speed = (paces.store / Paces::stand_in(1.0).store).min(1.0);
    let is_excused = prompt_tokens as f32 > SMALL_PROMPT * speed;
    let seconds = prompt_tokens as f32 / paces.compute.max(1.0);
    Duration::from_secs_f32(if is_excused { seconds } else { 0.0 })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::index::Slot;
    use crate::wire::{Load, TokenSources};

    /// The seconds set aside on the first of some engines, each with a pace and uncached tokens.
    fn excused(engines: &[(f32, u32)]) -> u64 {
        let paces = |compute| Paces { compute, peer: 0.0, store: 0.0 };
        let weigh = |&(pace, computed)| {
            let load = Load { paces: paces(pace), ..Load::default() };
            Candidate::new(
                Slot(0),
                0,
                TokenSources { computed, ..Default::default() },
                &load,
                false,
            )
        };
        let candidates: Vec<_> = engines.iter().map(weigh).collect();
        on_worker(100_000, &candidates[0], &paces(engines[0].0), &candidates).as_secs()
    }

    #[test]
    fn an_engine_is_excused_for_what_it_lacks_at_the_quickest_pace() {
        assert_eq!(excused(&[(1_000.0, 8_000), (1_000.0, 8_000)]), 8);
        assert_eq!(excused(&[(1_000.0, 8_000), (10_000.0, 8_000)]), 0);
        assert_eq!(excused(&[(3_000.0, 1_000)]), 0);
        assert_eq!(excused(&[(20_000.0, 100_000), (20_000.0, 0)]), 5);
    }
}
