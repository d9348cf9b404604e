//! Checks answers against the model's definition, with no cache of blocks.
//!
//! Sorted by their segments, prompts form a tree. Walking it computes each shared prefix once and
//! keeps only the running state of the branches in hand.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use indicatif::ProgressBar;
use quillpath_core::model::{Link, ModelSpec, Reader, Seed};
use quillpath_core::{BLOCK_TOKENS, Namespace, Tenant};
use rayon::Scope;
use rayon::slice::ParallelSliceMut;
use sha2::{Digest, Sha256};

use crate::Request;
use crate::spelling::Spelling;

/// All that is promised of an answer, in little memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    text: [u8; 16],
    ended_at_length: bool,
    /// Prompt and completion tokens. Only other routers may leave them out.
    usage: Option<(u32, u32)>,
}

impl Answer {
    pub fn new(text: &str, ended_at_length: bool, usage: Option<(u32, u32)>) -> Self {
        let text = *Sha256::digest(text).first_chunk().expect("a digest has 32 bytes");
        Self { text, ended_at_length, usage }
    }

    fn is_right(&self, request: &Request, seed: Seed) -> bool {
        let usage = self.usage.and(Some((request.prompt_tokens(), request.output_tokens)));
        *self == Self::new(&seed.text(request.output_tokens), true, usage)
    }
}

/// An answer to check.
pub struct AnswerClaim {
    /// The tenant as the server knows it.
    pub tenant: Tenant,
    pub request: Request,
    pub answer: Answer,
    /// Its step and its place among that step's records. Absent if it was not timed.
    pub record: Option<(u32, u32)>,
    pub confirmed: bool,
}

pub struct Checker<'a> {
    pub model: &'a ModelSpec,
    pub spelling: &'a Spelling,
    pub progress: &'a ProgressBar,
    pub interrupted: &'a AtomicBool,
}

/// The model, part of the way through a prompt.
#[derive(Clone)]
struct State {
    link: Link,
    reader: Reader,
    /// Tokens of a block that is not yet whole.
    pending: Vec<u32>,
}

impl Checker<'_> {
    /// Sets `confirmed` on the claims that are right, and reorders them all.
    pub fn check(&self, claims: &mut [AnswerClaim]) {
        claims.par_sort_unstable_by(|a, b| {
            (&a.tenant, &a.request.segments).cmp(&(&b.tenant, &b.request.segments))
        });
        rayon::scope(|scope| {
            for claims in claims.chunk_by_mut(|a, b| a.tenant == b.tenant) {
                let link = self.model.first_link(&Namespace::new(claims[0].tenant.as_str(), ""));
                let state = State { link, reader: Reader::default(), pending: Vec::new() };
                scope.spawn(move |scope| self.walk(scope, state, claims, 0));
            }
        });
    }

    /// `claims` share their first `depth` segments, which `state` has read.
    fn walk<'s>(
        &'s self,
        scope: &Scope<'s>,
        state: State,
        claims: &'s mut [AnswerClaim],
        depth: usize,
    ) {
        let ended = claims.partition_point(|claim| claim.request.segments.len() == depth);
        let (ended, longer) = claims.split_at_mut(ended);
        if !ended.is_empty() {
            let seed = self.finish(state.clone());
            for claim in &mut *ended {
                claim.confirmed = claim.answer.is_right(&claim.request, seed);
            }
            self.progress.inc(ended.len() as u64);
        }
        let next = move |claim: &AnswerClaim| claim.request.segments[depth];
        for claims in longer.chunk_by_mut(move |a, b| next(a).id == next(b).id) {
            let mut state = state.clone();
            scope.spawn(move |scope| {
                let mut tokens = self.spelling.tokens(next(&claims[0]).id);
                let mut read = 0;
                for claims in claims.chunk_by_mut(move |a, b| next(a) == next(b)) {
                    if self.interrupted.load(Relaxed) {
                        return;
                    }
                    let count = next(&claims[0]).tokens as usize;
                    self.read(&mut state, tokens.by_ref().take(count - read));
                    read = count;
                    let state = state.clone();
                    scope.spawn(move |scope| self.walk(scope, state, claims, depth + 1));
                }
            });
        }
    }

    fn read(&self, state: &mut State, tokens: impl Iterator<Item = u32>) {
        let mut block = Vec::new();
        for token in tokens {
            state.pending.push(token);
            if state.pending.len() == BLOCK_TOKENS {
                self.compute_pending(state, &mut block);
            }
        }
    }

    fn finish(&self, mut state: State) -> Seed {
        if !state.pending.is_empty() {
            self.compute_pending(&mut state, &mut Vec::new());
        }
        state.reader.seed()
    }

    fn compute_pending(&self, state: &mut State, block: &mut Vec<u8>) {
        block.clear();
        state.link = self.model.block(state.link, &state.pending, block);
        state.reader.read(block);
        state.pending.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Segment;

    #[test]
    fn exactly_the_answers_of_a_full_recompute_are_confirmed() {
        let (model, spelling) = (ModelSpec::light("m"), Spelling::token_ids());
        let mut rng = fastrand::Rng::with_seed(1);
        let claim = |index: u32| {
            let tenant = ["a", "b"][rng.usize(..2)];
            let segments: Vec<_> = (0..rng.u32(1..5))
                .map(|_| Segment { id: rng.u64(..2), tokens: [5, 16, 43][rng.usize(..3)] })
                .collect();
            let prompt: Vec<_> =
                segments.iter().flat_map(|s| spelling.tokens(s.id).take(s.tokens as _)).collect();
            let text = |tenant, n| model.recompute(&Namespace::new(tenant, ""), &prompt).text(n);
            let usage = Some((prompt.len() as u32, 3));
            let answer = match index % 6 {
                0 => Answer::new(&text(tenant, 3), true, usage),
                1 => Answer::new(&text(tenant, 3), true, None),
                2 => Answer::new(&text("stranger", 3), true, usage),
                3 => Answer::new(&text(tenant, 2), true, usage),
                4 => Answer::new(&text(tenant, 3), false, usage),
                _ => Answer::new(&text(tenant, 3), true, Some((0, 3))),
            };
            let tenant = Tenant::new(tenant);
            let at = Default::default();
            let request =
                Request { at, tenant: tenant.clone(), segments, output_tokens: 3, zone: None };
            AnswerClaim { tenant, request, answer, record: Some((0, index)), confirmed: false }
        };
        let mut claims: Vec<_> = (0..1_200).map(claim).collect();
        let (progress, interrupted) = (&ProgressBar::hidden(), &AtomicBool::new(false));
        Checker { model: &model, spelling: &spelling, progress, interrupted }.check(&mut claims);
        for claim in claims {
            assert_eq!(claim.confirmed, claim.record.unwrap().1 % 6 < 2);
        }
    }
}
