//! A hybrid model's windows and recurrent states.
//!
//! Its blocks of full attention are a chain like any other. A hit also needs the last few pages of
//! each other group, and an engine keeps those only where a prompt ended. A store takes a block only
//! after the earlier ones of its chunk, so each of these pages is stored as a chunk of its own.

use std::ops::Range;
use std::time::Instant;

use quillpath_core::BLOCK_TOKENS;
use quillpath_core::chain::Chain;

use crate::transfer::Transfer;

/// The ends that are asked about at first. The last is usually there, and each miss doubles this.
const FIRST_SEARCH: usize = 8;

/// One of the groups beside that of full attention.
pub struct Side {
    pub group: usize,
    pub chain: Chain,
    reach: usize,
}

impl Side {
    /// The pages that a hit of `end` blocks needs.
    pub fn before(&self, end: usize) -> Range<usize> {
        end.saturating_sub(self.reach)..end
    }
}

pub fn sides(chain: &Chain, reaches: &[usize]) -> Vec<Side> {
    let side = |(group, &reach)| {
        // No vocabulary has these tokens. Stored pages are named by them.
        let mark = [u32::MAX - group as u32; BLOCK_TOKENS];
        let keys = chain.keys.iter().flat_map(|key| key.chain(&mark)).collect();
        Side {
            group,
            reach,
            chain: Chain { layout: chain.layout.in_whole_chunks(), keys, ..*chain },
        }
    };
    (1..).zip(reaches).map(side).collect()
}

/// The last of `ends` for which the stores hold every side's pages.
pub fn last_end(
    transfer: &Transfer,
    sides: &[Side],
    mut ends: Range<usize>,
    deadline: Instant,
) -> Option<usize> {
    let mut width = FIRST_SEARCH;
    while !ends.is_empty() {
        let (lowest, highest) = (ends.end.saturating_sub(width).max(ends.start), ends.end - 1);
        let mut possible = Vec::from_iter(lowest..=highest);
        for side in sides {
            let Some((&lowest, &highest)) = possible.first().zip(possible.last()) else { break };
            let from = side.before(lowest).start;
            let is_held = transfer.whole_chunks(&side.chain, from..highest, deadline);
            possible
                .retain(|&end| side.before(end).all(|at| is_held.get(at - from) == Some(&true)));
        }
        if let Some(&end) = possible.last() {
            return Some(end);
        }
        (ends.end, width) = (lowest, 2 * width);
    }
    None
}
