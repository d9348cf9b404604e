//! What routers have read of a holder's keys, and so which keys reach its cache.
//!
//! A name changes hands when a list of keys is followed by one that shares none. Nobody knows which
//! of two routers' files is the newer, so a trail does not order their lists:
//!
//! - Each list that some router still stands by is a *claim*, and keys must overlap every claim. The
//!   last list of a holder therefore bars the next holder until a router withdraws it.
//! - A router that finds keys which overlap nothing notes a *break*. It bars them until another
//!   router turns out to have come to the same list step by step.
//!
//! Copies merge in any order. A trail that outgrows its bound is closed, as one with a certain break is.

mod list;
mod maxima;
mod place;

use serde::{Deserialize, Serialize};

use self::list::ListId;
pub(super) use self::list::{LONGEST_LIST, List};
use self::maxima::Maxima;
pub(super) use self::place::{Place, Reader};
use super::holder::KeyId;
use super::seats::Seat;
use super::tenure::hash;

/// Of keys, stamps and breaks together. None takes over 40 bytes, and a key takes 11.
pub(super) const MOST_ENTRIES: usize = 8 * LONGEST_LIST;
/// A router that comes back finds its break explained if it is no more lists behind than this.
const KEPT_LISTS: usize = 64;
/// A closed trail keeps so many keys, to tell an operator who gives one in place of a name.
const KEPT_KEYS: usize = 256;

/// One router's word for a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Stamp {
    /// The router's process.
    pub writer: u64,
    /// Above all that its writer knew of.
    pub height: u64,
    pub seat: Option<Seat>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Claim {
    pub list: List,
    /// In order, and never empty.
    pub stamps: Vec<Stamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Break {
    /// A router's file went from the holder's keys to others. It bars all keys.
    Seen { from: ListId, to: ListId },
    /// A router that never had the holder's keys has these. Its file may be an old one, so it bars only them.
    Found(List),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Trail {
    first: ListId,
    /// In order of list. There are none once it is closed.
    claims: Vec<Claim>,
    /// Each writer's stamps up to this height.
    withdrawn: Maxima<u64, u64>,
    /// Every key of a claim, and whether a router has seen it go.
    keys: Maxima<KeyId, bool>,
    /// The latest lists that were claimed, with their heights.
    passed: Maxima<ListId, u64>,
    earlier: Maxima<ListId, ()>,
    /// The height after which each came, and whether it has been explained.
    breaks: Maxima<Break, (u64, bool)>,
    is_closed: bool,
}

impl Trail {
    /// Routers that begin the same one give it the same stamp, which the first to follow it replaces.
    pub fn new(list: &List) -> Self {
        let mut trail = Self { first: list.id(), ..Self::default() };
        trail.claim(list, Stamp { writer: trail.first, height: 1, seat: None });
        trail
    }

    pub fn merge(&mut self, other: &Self) {
        self.first = self.first.min(other.first);
        self.is_closed |= other.is_closed;
        self.keys.merge(&other.keys);
        self.withdrawn.merge(&other.withdrawn);
        self.passed.merge(&other.passed);
        self.earlier.merge(&other.earlier);
        self.breaks.merge(&other.breaks);
        other.claims.iter().for_each(|claim| self.enter(&claim.list, &claim.stamps));
        self.tidy();
    }

    fn enter(&mut self, list: &List, new: &[Stamp]) {
        let at = self.claims.binary_search_by(|it| it.list.cmp(list)).unwrap_or_else(|at| {
            self.claims.insert(at, Claim { list: list.clone(), stamps: Vec::new() });
            at
        });
        let stamps = &mut self.claims[at].stamps;
        stamps.extend(new);
        stamps.sort();
        stamps.dedup();
    }

    fn tidy(&mut self) {
        self.claims.retain_mut(|claim| {
            claim.stamps.retain(|it| self.withdrawn.get(&it.writer) < Some(it.height));
            !claim.stamps.is_empty()
        });
        self.passed.keep_greatest_values(KEPT_LISTS);
        self.earlier.keep_first_keys(KEPT_LISTS);
        if self.is_closed || self.entries() > MOST_ENTRIES {
            self.close();
        }
    }

    fn entries(&self) -> usize {
        let claims = self.claims.iter().map(|it| it.list.keys().len() + it.stamps.len());
        let breaks = self.breaks.iter().map(|(it, _)| match it {
            Break::Seen { .. } => 1,
            Break::Found(list) => 1 + list.keys().len(),
        });
        self.keys.iter().len() + self.withdrawn.iter().len() + claims.chain(breaks).sum::<usize>()
    }

    /// No keys will reach the holder again.
    pub fn close(&mut self) {
        let mut keys = std::mem::take(&mut self.keys);
        keys.keep_first_keys(KEPT_KEYS);
        *self = Self { keys, is_closed: true, ..Self::default() };
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn claim(&mut self, list: &List, stamp: Stamp) {
        self.keys.raise(list.keys().map(|key| (key, false)));
        self.passed.raise([(list.id(), stamp.height)]);
        self.enter(list, &[stamp]);
        self.tidy();
    }

    /// Claim another list first.
    pub fn withdraw(&mut self, stamps: impl IntoIterator<Item = Stamp>) {
        self.withdrawn.raise(stamps.into_iter().map(|it| (it.writer, it.height)));
        self.tidy();
    }

    pub fn note_gone(&mut self, keys: impl IntoIterator<Item = KeyId>) {
        self.keys.raise(keys.into_iter().map(|key| (key, true)));
        self.tidy();
    }

    pub fn note_break(&mut self, what: Break, height: u64) {
        self.breaks.raise([(what, (height, false))]);
        self.tidy();
    }

    /// The name had this list before the holder began, so a file that has it may be a moment late.
    pub fn note_earlier(&mut self, list: &List) {
        self.earlier.raise([(list.id(), ())]);
        self.tidy();
    }

    pub fn came_after(&self, list: &List) -> bool {
        self.earlier.get(&list.id()).is_some()
    }

    /// Records the explanations, which would be lost with their lists. A router that has come to the
    /// holder's keys from its `former` lists has seen the name change hands, unless it was only late.
    pub fn explain_breaks(&mut self, former: &[List]) {
        let is_late = |list: &List| former.contains(list) && self.came_after(list);
        let is_explained = |what: &Break, height| {
            self.explains(what, height) || matches!(what, Break::Found(it) if is_late(it))
        };
        let explained = (self.breaks.iter())
            .filter(|(what, (height, is_over))| !is_over && is_explained(what, *height))
            .map(|(what, (height, _))| (what.clone(), (*height, true)));
        self.breaks.raise(Vec::from_iter(explained));
        if self.breaks().any(|what| matches!(what, Break::Found(it) if former.contains(it))) {
            self.close();
        }
    }

    fn explains(&self, what: &Break, height: u64) -> bool {
        match what {
            Break::Seen { from, to } => {
                let stands = |claim: &Claim| {
                    claim.stamps.iter().any(|it| it.height <= height) && claim.list.id() == *from
                };
                self.passed.get(to) > Some(height) && !self.claims.iter().any(stands)
            }
            Break::Found(list) => {
                self.claim_of(list).is_some() || self.passed.get(&list.id()) > Some(height)
            }
        }
    }

    /// Those that nothing explains.
    fn breaks(&self) -> impl Iterator<Item = &Break> {
        let is_open = |(what, (height, is_over)): &&(Break, (u64, bool))| {
            !is_over && !self.explains(what, *height)
        };
        self.breaks.iter().filter(is_open).map(|it| &it.0)
    }

    /// A router has seen all of the holder's keys go at once, or it is closed.
    pub fn is_broken(&self) -> bool {
        self.is_closed || self.breaks().any(|it| matches!(it, Break::Seen { .. }))
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_closed || self.breaks().next().is_some()
    }

    /// Whether the name has been seen to go on without each list that the holder may have.
    pub fn is_left_behind(&self) -> bool {
        self.claims.iter().map(|claim| claim.list.id()).all(|list| {
            self.breaks().any(|it| matches!(it, Break::Seen { from, .. } if *from == list))
        })
    }

    /// The lists that overlap this one, and may have had the name without the holder.
    pub fn strangers_in(&self, list: &List) -> impl Iterator<Item = &List> {
        self.breaks().filter_map(|it| match it {
            Break::Found(found) if found.overlaps(list) => Some(found),
            _ => None,
        })
    }

    pub fn follows_claims(&self, list: &List) -> bool {
        !self.claims.is_empty() && self.claims.iter().all(|it| it.list.overlaps(list))
    }

    pub fn admits(&self, list: &List) -> bool {
        self.follows_claims(list) && !self.is_broken() && self.strangers_in(list).next().is_none()
    }

    pub fn claims(&self) -> &[Claim] {
        &self.claims
    }

    /// Whether it is closed, or has no claim but this and no break.
    pub fn is_only(&self, list: &List) -> bool {
        self.claims.iter().all(|it| it.list == *list) && self.breaks().next().is_none()
    }

    pub fn claim_of(&self, list: &List) -> Option<&Claim> {
        self.claims.iter().find(|it| it.list == *list)
    }

    pub fn has_passed(&self, list: &List) -> bool {
        self.claim_of(list).is_some() || self.height_of(list).is_some()
    }

    pub fn height_of(&self, list: &List) -> Option<u64> {
        self.passed.get(&list.id())
    }

    pub fn height(&self) -> u64 {
        self.passed.iter().map(|it| it.1).max().unwrap_or(0)
    }

    /// Whether no router has followed it yet.
    pub fn is_new(&self) -> bool {
        self.height() == 1
    }

    pub fn began_with(&self, list: &List) -> bool {
        self.first == list.id()
    }

    pub fn has_had(&self, key: KeyId) -> bool {
        self.keys.get(&key).is_some()
    }

    /// Also true of the keys that a closed one may have forgotten.
    pub fn may_have_had(&self, key: KeyId) -> bool {
        let last_kept = self.keys.iter().nth(KEPT_KEYS - 1).filter(|_| self.is_closed);
        self.has_had(key) || last_kept.is_some_and(|it| it.0 < key)
    }

    pub fn has_had_any(&self, list: &List) -> bool {
        list.keys().any(|key| self.has_had(key) || self.has_had(key.short()))
    }

    /// Whether it has ever been seen to go, though it may be back.
    pub fn has_lost(&self, key: KeyId) -> bool {
        self.keys.get(&key) == Some(true)
    }

    pub fn lost_keys(&self) -> impl Iterator<Item = KeyId> {
        self.keys.iter().filter(|it| it.1).map(|it| it.0)
    }

    /// Covers what has been read, and not who has read it.
    pub fn gist(&self) -> u64 {
        let lists = Vec::from_iter(self.claims.iter().map(|it| &it.list));
        hash(&(lists, Vec::from_iter(self.breaks())))
    }
}
