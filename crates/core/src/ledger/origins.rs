//! Which caches stay in use when ledgers meet that were begun without knowing of each other.
//!
//! Each may have a cache for the same keys. All are that tenant's own, and stay within its reach, so
//! the choice decides only where new prompts go. Age cannot make it, because of other clusters'
//! disks and slow clocks. Only caches that have been used compete, and each tenant's apart. Among
//! those, the node that has been running longest keeps what it had.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::TenantTag;

/// Without a tenants file any key is a tenant, so those are recorded only by lot, a bit each.
type Lots = [u64; 16];

fn lot_of(tag: TenantTag) -> (usize, u64) {
    ((tag.0 / 64) as usize % Lots::default().len(), 1 << (tag.0 % 64))
}

/// Goes into the id of every new holder, and is lost with the last copy of the ledger. So a cache
/// whose purge or removal has been forgotten is out of reach too, even in an engine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Origin {
    /// An earlier release, which had no such number.
    #[default]
    Heritage,
    Drawn(u64),
}

/// The greatest wins, so one that knows of more origins replaces those before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Ranking {
    known: usize,
    weight: u64,
    order: Vec<Origin>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Origins {
    /// Each router draws one. Until one is used, those that have met agree on the greatest.
    drawn: Option<u64>,
    /// With the Unix time of its first use, which orders those that no node has ranked.
    used: BTreeSet<(u64, Origin)>,
    /// The tenants without keys that have been served under each drawn origin.
    #[serde(default)]
    keyless: BTreeMap<u64, Lots>,
    ranking: Ranking,
    /// Whether a store has had this ledger, and so may have kept blocks under its origins.
    pub has_store: bool,
}

impl Origins {
    pub fn merge(&mut self, other: &Self) {
        self.drawn = self.drawn.max(other.drawn);
        self.used.extend(&other.used);
        for (&nonce, theirs) in &other.keyless {
            let ours = self.keyless.entry(nonce).or_default();
            ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| *ours |= theirs);
        }
        self.ranking = Ranking::clone((&self.ranking).max(&other.ranking));
        self.has_store |= other.has_store;
    }

    pub fn adds_to(&self, known: &Self) -> bool {
        let mut merged = known.clone();
        merged.merge(self);
        merged != *known
    }

    /// Keeps the origins known here ahead of those that `news` brings, unless a node with more
    /// `weight` says otherwise. Call before merging it.
    ///
    /// A cluster's first store is the exception. It is late after a restart, and has far more than
    /// the workers have cached meanwhile.
    pub fn stand_against(&mut self, news: &Self, weight: u64) {
        let order: Vec<_> = self.order().collect();
        let rivals: Vec<_> = news.order().filter(|origin| !order.contains(origin)).collect();
        if !order.is_empty() && !rivals.is_empty() && (self.has_store || !news.has_store) {
            let mut seen = BTreeSet::new();
            let order: Vec<_> =
                order.into_iter().chain(rivals).filter(|&it| seen.insert(it)).collect();
            self.ranking = Ranking { known: order.len(), weight, order };
        }
    }

    /// The preferred first. One may come again later.
    fn order(&self) -> impl Iterator<Item = Origin> {
        self.ranking.order.iter().copied().chain(self.used.iter().map(|it| it.1))
    }

    pub fn drawn_and_used(&self) -> impl Iterator<Item = Origin> {
        self.order().filter(|&origin| origin != Origin::Heritage)
    }

    /// The lower is preferred.
    pub fn rank(&self, origin: Origin) -> usize {
        self.order().position(|it| it == origin).unwrap_or(usize::MAX)
    }

    /// An earlier release did not say whom it had served.
    pub fn has_served(&self, origin: Origin, tag: TenantTag) -> bool {
        let (Origin::Drawn(nonce), (word, bit)) = (origin, lot_of(tag)) else { return true };
        self.keyless.get(&nonce).is_some_and(|lots| lots[word] & bit != 0)
    }

    pub fn note_served(&mut self, origin: Origin, tag: TenantTag) {
        if let (Origin::Drawn(nonce), (word, bit)) = (origin, lot_of(tag)) {
            self.keyless.entry(nonce).or_default()[word] |= bit;
        }
    }

    /// Those that have a cache for this tenant without keys, in [`order`](Self::order).
    pub fn serving(&self, tag: TenantTag) -> impl Iterator<Item = Origin> {
        self.order().filter(move |&origin| self.has_served(origin, tag))
    }

    /// The preferred one of those, or else the current one.
    pub fn of_keyless(&self, tag: TenantTag, may_inherit: bool) -> Origin {
        let is_allowed = |&origin: &Origin| may_inherit || origin != Origin::Heritage;
        self.serving(tag).find(is_allowed).or(self.current()).unwrap_or_default()
    }

    pub fn draw(&mut self, nonce: u64) {
        self.drawn.get_or_insert(nonce);
    }

    pub fn is_any_used(&self) -> bool {
        !self.used.is_empty()
    }

    pub fn are_several(&self) -> bool {
        self.used.first().is_some_and(|first| self.used.iter().any(|it| it.1 != first.1))
    }

    fn in_use(&self) -> Option<Origin> {
        self.drawn_and_used().next()
    }

    /// That of new holders. `None` until the node has heard from a router.
    pub fn current(&self) -> Option<Origin> {
        self.in_use().or(self.drawn.map(Origin::Drawn))
    }

    pub fn is_settled(&self) -> bool {
        self.in_use() == self.current()
    }

    /// Call before anything is cached under the [`current`](Self::current) origin.
    pub fn settle(&mut self, now: u64) {
        if !self.is_settled() {
            self.used.extend(self.current().map(|origin| (now, origin)));
        }
    }

    pub fn note_heritage(&mut self) {
        self.used.insert((0, Origin::Heritage));
    }
}
