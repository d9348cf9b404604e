//! What each request asks of any fleet, given all the requests before it.

use std::collections::VecDeque;

use foldhash::HashMap;
use quillpath_core::BLOCK_TOKENS;
use serde::{Deserialize, Serialize};

use crate::request::tenant_number;
use crate::{Fleet, Request, Segment, mix};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    pub prompt_tokens: u32,
    /// Tokens past the longest whole-block prefix shared with an earlier request of the tenant.
    pub never_seen: u32,
    /// Tokens seen before, but gone from one pooled LRU cache as large as all fast memory.
    pub store_reads: u32,
    /// Tokens times seconds, from [`Pins`](super::Pins). Zero where decoding is free.
    pub pinned: u32,
}

/// The tree of all prompts so far. An edge is a segment after a given prefix, named by a hash.
#[derive(Clone)]
pub struct Ledger {
    edges: HashMap<u64, Edge>,
    pool: Pool,
}

#[derive(Clone, Copy, Default)]
struct Edge {
    /// The most tokens of this segment that any request had here.
    seen: u32,
    last_use: UseId,
}

impl Ledger {
    pub fn new(fleet: &Fleet) -> Self {
        let pool = Pool { capacity: fleet.fast_tokens(), held: 0, first: 1, uses: VecDeque::new() };
        Self { edges: HashMap::default(), pool }
    }

    /// The part of a request's prompt that earlier requests have had.
    pub fn seen(&self, request: &Request) -> Vec<Segment> {
        let seen = |(name, segment): (u64, &Segment)| {
            let tokens = self.edges.get(&name)?.seen.min(segment.tokens);
            Some(Segment { tokens, ..*segment })
        };
        edge_names(request).into_iter().zip(&request.segments).map_while(seen).collect()
    }

    /// Call this for every request in the order of sending, the warm-up's too. Fillers share
    /// nothing and are older than all else, so they may be left out.
    pub fn enter(&mut self, request: &Request) -> Demand {
        let names = edge_names(request);
        // An edge exists only under a prefix that was seen whole, so plain sums are prefixes.
        let (mut shared, mut pooled) = (0, 0);
        // Backwards, so that the pool evicts a prompt's end before its start.
        for (name, segment) in names.into_iter().zip(&request.segments).rev() {
            let edge = self.edges.entry(name).or_default();
            shared += edge.seen.min(segment.tokens);
            edge.seen = edge.seen.max(segment.tokens);
            pooled += self.pool.touch(&mut edge.last_use, segment.tokens);
        }
        self.pool.evict();
        let whole_blocks = |tokens: u32| tokens - tokens % BLOCK_TOKENS as u32;
        let prompt_tokens = request.prompt_tokens();
        Demand {
            prompt_tokens,
            never_seen: prompt_tokens - whole_blocks(shared),
            store_reads: whole_blocks(shared) - whole_blocks(pooled),
            pinned: 0,
        }
    }
}

pub fn edge_names(request: &Request) -> Vec<u64> {
    let mut prefix = tenant_number(&request.tenant);
    let name = |segment: &Segment| {
        let name = mix(prefix, segment.id);
        prefix = mix(name, segment.tokens.into());
        name
    };
    request.segments.iter().map(name).collect()
}

/// A position in the log of uses. Zero is none.
type UseId = u32;

/// An LRU cache of tokens, kept as a log of uses, so that its cost is per segment, not per block.
#[derive(Clone)]
struct Pool {
    capacity: u64,
    held: u64,
    /// The id of the oldest use that is still held.
    first: UseId,
    uses: VecDeque<Use>,
}

/// The tokens of an edge that no later request has used. Those past `end` belong to `older`.
#[derive(Clone, Copy)]
struct Use {
    start: u32,
    end: u32,
    older: UseId,
}

impl Pool {
    /// Uses an edge's first `tokens` tokens, and returns how many of them were held.
    fn touch(&mut self, last_use: &mut UseId, tokens: u32) -> u32 {
        let mut held = 0;
        let mut older = *last_use;
        while let Some(position) = older.checked_sub(self.first) {
            let earlier = &mut self.uses[position as usize];
            held = earlier.end.min(tokens);
            earlier.start = held;
            if held < earlier.end {
                break;
            }
            older = earlier.older;
        }
        *last_use = self.first + self.uses.len() as UseId;
        self.uses.push_back(Use { start: 0, end: tokens, older });
        self.held += u64::from(tokens - held);
        held
    }

    fn evict(&mut self) {
        while let Some(oldest) = self.uses.front_mut() {
            let excess = self.held.saturating_sub(self.capacity);
            let dropped = excess.min((oldest.end - oldest.start).into());
            self.held -= dropped;
            oldest.end -= dropped as u32;
            if oldest.start < oldest.end {
                break;
            }
            self.uses.pop_front();
            self.first += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use quillpath_core::Tenant;

    use super::*;

    /// Keeps every prefix of every prompt, token by token.
    #[derive(Default)]
    struct Naive {
        seen: std::collections::HashSet<u64>,
        most_recent_first: Vec<u64>,
    }

    impl Naive {
        fn enter(&mut self, request: &Request, capacity: usize) -> Demand {
            let tokens = request.segments.iter().flat_map(|s| (0..s.tokens).map(|i| (s.id, i)));
            let mut prefix = tenant_number(&request.tenant);
            let prefixes: Vec<u64> = tokens
                .map(|(id, i)| {
                    prefix = mix(prefix, mix(id, i.into()));
                    prefix
                })
                .collect();
            let shared = prefixes.iter().take_while(|p| self.seen.contains(p)).count() / 16 * 16;
            let pooled = prefixes.iter().take_while(|p| self.most_recent_first.contains(p)).count();
            self.seen.extend(&prefixes);
            self.most_recent_first.retain(|p| !prefixes.contains(p));
            self.most_recent_first.splice(..0, prefixes.iter().copied());
            self.most_recent_first.truncate(capacity);
            Demand {
                prompt_tokens: prefixes.len() as u32,
                never_seen: (prefixes.len() - shared) as u32,
                store_reads: (shared - pooled / 16 * 16) as u32,
                pinned: 0,
            }
        }
    }

    #[test]
    fn demands_equal_those_of_a_token_by_token_cache() {
        let fleet = Fleet { workers: 2, blocks_per_worker: 12, speed: 1.0 };
        for seed in 0..20 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut ledger, mut naive) = (Ledger::new(&fleet), Naive::default());
            for _ in 0..300 {
                let request = Request {
                    at: Duration::ZERO,
                    tenant: Tenant::new(["a", "b"][rng.usize(..2)]),
                    segments: (0..rng.u32(1..4))
                        .map(|_| Segment { id: rng.u64(..2), tokens: 23 * rng.u32(1..4) })
                        .collect(),
                    output_tokens: 1,
                    zone: None,
                };
                let expected = naive.enter(&request, fleet.fast_tokens() as usize);
                assert_eq!(ledger.enter(&request), expected, "seed {seed}");
            }
        }
    }
}
