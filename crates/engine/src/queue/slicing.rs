//! Whether to have a cold prompt computed in slices, and how long they are.
//!
//! Most engines finish a prompt that they have begun before they look at the next, so a hit waits
//! for all of it. The bridge can ask for ever longer prefixes instead, which the engine's cache
//! keeps, and let hits pass in between. Each slice costs the `w` requests that wait for the prompt
//! the engine's latency `L`, and costs each hit half a slice. With `n` hits a second, the sum is
//! least at slices of `sqrt(2 w L / n)` seconds.
//!
//! An engine that lets hits pass does so by giving one prompt only a part of each step, and two long
//! prompts may take all of it. So there only a prompt that runs beside a longer one is sliced, and
//! hits get in between its slices.

use std::collections::VecDeque;

use super::job::QueuedJob;
use super::speed::{Speed, Votes};
use quillpath_core::Time;

/// The arrivals from which the rate of hits is judged.
const ARRIVALS: usize = 32;
/// A request gains from passing a prompt that is so many times longer.
const MUCH_LONGER: u32 = 4;
/// The longest slice, in seconds. A hit behind it must still meet its deadline.
const LONGEST_S: f32 = 2.0;
/// A split request waits behind three: at its prefiller, for its copy and for its answer.
const LONGEST_WITH_ROLE_S: f32 = 0.5;
/// Every slice resends the prefix, so tiny ones would cost more than they save.
const FEWEST_TOKENS: u32 = 1024;
/// These limit the harm of a rate that is no longer true. The second holds while hits are frequent.
const MOST_TOKENS: u32 = 32_768;
const BUSY_SLICE_TOKENS: u32 = 4096;
/// The least rate of hits that slices are cut for, where some are expected.
const EXPECTED_HITS_PER_S: f32 = 8.0;
/// Where hits pass, a second long turn has no more tokens than this, and a slice two thirds of them.
pub const BRIEF_TOKENS: u32 = 6144;
/// Engines' usual block sizes divide this.
pub const ALIGNMENT: u32 = 256;

#[derive(Default)]
pub struct Slicing {
    /// When the latest requests came, newest first, and the tokens that each had to compute.
    arrivals: VecDeque<(Time, u32)>,
    /// Whether a hit got past a long prompt within the engine, as vLLM's
    /// `--long-prefill-token-threshold` lets it.
    pub passes: Votes,
}

impl Slicing {
    pub fn lets_hits_pass(&self) -> bool {
        self.passes.verdict() == Some(true)
    }

    pub fn arrived(&mut self, now: Time, tokens: u32) {
        self.arrivals.truncate(ARRIVALS - 1);
        self.arrivals.push_front((now, tokens));
    }

    /// The tokens of the next slice, unless the rest of the job should go whole.
    pub fn slice(
        &self,
        now: Time,
        job: &QueuedJob,
        waiters: usize,
        expects_hits: bool,
        speed: &Speed,
    ) -> Option<u32> {
        let remaining = job.remaining();
        let longest_s = if job.entry.has_role { LONGEST_WITH_ROLE_S } else { LONGEST_S };
        let hits_per_s = self.hits_per_s(now, remaining).max(if expects_hits {
            EXPECTED_HITS_PER_S
        } else {
            0.0
        });
        let seconds =
            (2.0 * speed.latency().max(1e-3) * waiters as f32 / hits_per_s).sqrt().min(longest_s);
        let most = if hits_per_s > 1.0 { BUSY_SLICE_TOKENS } else { u32::MAX };
        let tokens = ((seconds * speed.rate()) as u32).clamp(FEWEST_TOKENS, most.min(MOST_TOKENS));
        (remaining > tokens + tokens / 2).then_some(tokens.next_multiple_of(ALIGNMENT))
    }

    /// The same for a prompt that is to run beside another, in an engine that lets hits pass.
    pub fn second_slice(remaining: u32) -> Option<u32> {
        (remaining > BRIEF_TOKENS).then_some(BRIEF_TOKENS / 3 * 2)
    }

    /// Where a slice of about so many tokens from `start` ends. An engine keeps only whole blocks,
    /// and would compute the rest again.
    pub fn end(start: u32, tokens: u32, block_tokens: Option<u32>) -> u32 {
        let unit = ALIGNMENT.next_multiple_of(block_tokens.unwrap_or(1).max(1));
        ((start + tokens) / unit).max(start / unit + 1).saturating_mul(unit)
    }

    fn hits_per_s(&self, now: Time, remaining: u32) -> f32 {
        // Near its end a prompt is still passed by the hits that passed it before.
        let longest = (remaining / MUCH_LONGER).max(FEWEST_TOKENS);
        let hits = self.arrivals.iter().filter(|(_, tokens)| *tokens < longest).count();
        let span = self.arrivals.back().map_or(0.0, |(oldest, _)| (now - *oldest).as_secs_f32());
        // One alone shows no rate.
        (hits.saturating_sub(1) as f32 / span.max(1.0)).max(f32::MIN_POSITIVE)
    }
}
