//! The fast memory that paced answers pin, if all of it were one cache.

use std::cmp::Reverse;

use foldhash::HashMap;

use super::ledger::edge_names;
use crate::Request;

/// So many of an edge's first tokens are pinned until this second.
#[derive(Clone, Copy)]
struct Pin {
    tokens: u32,
    until: f64,
}

/// Follows one step, which starts from idle.
pub struct Pins {
    tokens_per_s: f64,
    /// For each edge of the tree of prompts, longest first.
    edges: HashMap<u64, Vec<Pin>>,
    swept_at: f64,
}

impl Pins {
    pub fn new(tokens_per_s: f64) -> Self {
        Self { tokens_per_s, edges: HashMap::default(), swept_at: 0.0 }
    }

    /// The tokens times seconds for which `request` pins what no earlier one does. Call it in
    /// order of time.
    pub fn enter(&mut self, request: &Request) -> u32 {
        let now = request.at.as_secs_f64();
        if now > self.swept_at + 10.0 {
            self.edges.retain(|_, pins| pins.iter().any(|pin| pin.until > now));
            self.swept_at = now;
        }
        let until = now + f64::from(request.output_tokens.saturating_sub(1)) / self.tokens_per_s;
        let mut added = 0.0;
        for (name, segment) in edge_names(request).into_iter().zip(&request.segments) {
            let (pins, tokens) = (self.edges.entry(name).or_default(), segment.tokens);
            let before = token_seconds(pins, now);
            pins.retain(|pin| pin.until > if pin.tokens > tokens { now } else { until });
            pins.push(Pin { tokens, until });
            pins.sort_unstable_by_key(|pin| Reverse(pin.tokens));
            added += token_seconds(pins, now) - before;
        }
        added.round() as u32
    }
}

fn token_seconds(longest_first: &[Pin], mut from: f64) -> f64 {
    let each = longest_first.iter().map(|pin| {
        let seconds = (pin.until - from).max(0.0);
        from += seconds;
        seconds * f64::from(pin.tokens)
    });
    each.sum()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use quillpath_core::Tenant;

    use super::*;
    use crate::Segment;

    #[test]
    fn what_running_answers_share_counts_once() {
        let mut pins = Pins::new(50.0);
        let mut four_seconds = |at, tenant, tokens| {
            let (at, tenant) = (Duration::from_secs(at), Tenant::new(tenant));
            let segments = vec![Segment { id: 1, tokens }];
            pins.enter(&Request { at, tenant, segments, output_tokens: 201, zone: None })
        };
        assert_eq!(four_seconds(0, "a", 100), 400);
        assert_eq!(four_seconds(1, "a", 150), 3 * 50 + 150);
        assert_eq!(four_seconds(1, "a", 10), 0);
        assert_eq!(four_seconds(1, "b", 10), 40);
        assert_eq!(four_seconds(20, "a", 100), 400);
    }
}
