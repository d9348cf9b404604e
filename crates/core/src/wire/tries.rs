//! A request that moves can hit what was computed for its own earlier tries. That is no saving.

use serde::{Deserialize, Serialize};

use super::TokenSources;

/// A stand-in reports what it has computed for a job each time that grows by so much.
pub const UNREPORTED_TOKENS: u32 = 1024;

/// What was done for a request before its present try, in tokens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierTries {
    pub computed: u32,
    /// What was known to be cached anywhere before the first of them.
    pub cached: u32,
}

/// A `part` of a prompt in which a router has `guessed` so many tokens, and its engine `counted`.
pub fn in_proportion(part: u32, guessed: u32, counted: u32) -> u32 {
    let tokens = u64::from(part) * u64::from(counted) / u64::from(guessed.max(1));
    tokens.try_into().unwrap_or(u32::MAX)
}

impl EarlierTries {
    /// The same in an engine's own tokens.
    pub fn rescaled(self, guessed: u32, counted: u32) -> Self {
        let [computed, cached] =
            [self.computed, self.cached].map(|it| in_proportion(it, guessed, counted));
        Self { computed, cached }
    }

    /// So many of a prompt's `hits` are not its own work.
    pub fn saving(self, hits: u32) -> u32 {
        hits.saturating_sub(self.computed).max(hits.min(self.cached))
    }

    /// Counts its own work as computed. That is most likely to have come from a peer.
    pub fn recount(self, mut sources: TokenSources) -> TokenSources {
        let mut own = sources.cached() - self.saving(sources.cached());
        sources.computed += own;
        for source in [&mut sources.peer, &mut sources.store, &mut sources.fast] {
            let part = own.min(*source);
            (*source, own) = (*source - part, own - part);
        }
        sources
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_hits_that_earlier_tries_can_explain_are_taken_back() {
        let saving = |computed, cached, hits| EarlierTries { computed, cached }.saving(hits);
        assert_eq!([saving(0, 0, 992), saving(1000, 0, 992), saving(300, 0, 992)], [992, 0, 692]);
        assert_eq!([saving(500, 500, 500), saving(500, 500, 992)], [500, 500]);
        let sources = TokenSources { fast: 100, peer: 800, store: 50, computed: 50 };
        let recounted = EarlierTries { computed: 820, cached: 100 }.recount(sources);
        assert_eq!(recounted, TokenSources { fast: 100, peer: 0, store: 30, computed: 870 });
    }
}
