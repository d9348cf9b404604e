//! One holder of a tenant's name, who is known by its keys.
//!
//! - Keys *reach* a holder's cache if its [`Trail`] leads to them. That is worked out afresh from
//!   what is known, so a cache that is out of reach comes back once the missing step is heard of.
//! - A cache is *erased* once its holder is removed, which nothing undoes. For a change of keys,
//!   a router must have seen them go, and every router must have agreed to just that trail.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};

use super::origins::Origin;
use super::seats::Seat;
use super::tenure::{hash, heir_of};
use super::trail::{List, Trail};
use crate::Generation;

/// Routers whose consent finds no room are waited for as silent ones are.
const MOST_CONSENTS: usize = 1 << 16;

static NO_TRAIL: LazyLock<Arc<Trail>> = LazyLock::new(Arc::default);

/// Part of a bearer key's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyId(pub u64);

impl KeyId {
    pub fn from_hash(hash: &[u8; 32]) -> Self {
        Self(u64::from_le_bytes(*hash.first_chunk().expect("32 bytes")) | 1 << 63)
    }

    /// As much of it as earlier releases saved.
    pub(super) fn short(self) -> Self {
        Self(self.0 & u64::from(u32::MAX))
    }
}

/// The keys of one entry of a tenants file.
pub type Keys = BTreeSet<KeyId>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Holder {
    pub id: u64,
    pub origin: Origin,
    /// The generation under which an earlier release kept its blocks.
    pub inherited: Option<Generation>,
    /// Unix times in milliseconds. They choose between caches of one holder, and say which dead
    /// holders to forget. Isolation does not depend on them.
    pub born: u64,
    pub changed: u64,
    is_removed: bool,
    /// It never had a cache, and says that the name was removed with its keys.
    #[serde(default)]
    pub is_tombstone: bool,
    /// Shared, since a ledger's entries are copied several times on their way in.
    pub trail: Arc<Trail>,
    /// The routers that have agreed to its removal, each with the gist of the trail that it knew.
    #[serde(default)]
    consents: BTreeSet<(Seat, u64)>,
    /// How often a router has taken its consent back, which voids them all.
    #[serde(default)]
    dissents: u64,
}

impl Holder {
    pub fn new(id: u64, origin: Origin, born: u64, keys: &Keys) -> Self {
        // One without keys is made for every request, and is never recorded.
        let trail =
            if keys.is_empty() { NO_TRAIL.clone() } else { Trail::new(&List::of(keys)).into() };
        let (is_removed, is_tombstone, consents, dissents) = Default::default();
        Self {
            id,
            origin,
            inherited: None,
            born,
            changed: born,
            is_removed,
            is_tombstone,
            trail,
            consents,
            dissents,
        }
    }

    /// The holder of what an earlier release kept under `generation`.
    pub fn heir(generation: Generation, keys: &Keys) -> Self {
        let holder = Self::new(heir_of(generation), Origin::Heritage, 0, keys);
        Self { inherited: Some(generation), ..holder }
    }

    pub fn into_tombstone(mut self) -> Self {
        (self.id, self.is_tombstone) = (hash(&("tombstone", self.id)), true);
        self.remove();
        self
    }

    /// Whether `other` is from another ledger, and has not changed since this tombstone was made.
    pub fn outdates(&self, other: &Self) -> bool {
        self.is_tombstone
            && other.origin != self.origin
            && other.born.max(other.changed) < self.born
            && !other.trail.is_closed()
    }

    /// A holder with any other key may be the next one, under a slow clock.
    pub fn buries(&self, other: &Self) -> bool {
        self.outdates(other)
            && other
                .trail
                .claims()
                .iter()
                .flat_map(|it| it.list.keys())
                .all(|it| self.trail.has_had(it))
    }

    pub fn merge(&mut self, other: &Self) {
        (self.born, self.changed) = (self.born.min(other.born), self.changed.max(other.changed));
        if self.trail != other.trail {
            self.trail_mut().merge(&other.trail);
        }
        if other.dissents > self.dissents {
            (self.dissents, self.consents) = (other.dissents, BTreeSet::new());
        }
        if other.dissents == self.dissents {
            self.consents.extend(&other.consents);
        }
        if self.is_removed || other.is_removed {
            self.remove();
        }
        while self.consents.len() > MOST_CONSENTS {
            self.consents.pop_last();
        }
    }

    pub fn trail_mut(&mut self) -> &mut Trail {
        Arc::make_mut(&mut self.trail)
    }

    pub fn is_reached_by(&self, keys: &Keys) -> bool {
        let list = List::of(keys);
        self.trail.admits(&list) && self.trail.has_passed(&list)
    }

    /// Whether the keys that `other` has now would continue this holder.
    pub fn leads_to(&self, other: &Self) -> bool {
        other.is_open() && other.trail.claims().iter().all(|it| self.trail.admits(&it.list))
    }

    pub fn has_any(&self, keys: &Keys) -> bool {
        let list = List::of(keys);
        self.trail.claims().iter().any(|claim| claim.list.overlaps(&list))
    }

    /// Or may have, so that no newcomer is given its id.
    pub fn has_had(&self, key: KeyId) -> bool {
        self.trail.may_have_had(key)
    }

    /// Whether some keys reach it, or would if a router listed them.
    pub fn is_open(&self) -> bool {
        !self.trail.is_broken()
    }

    pub fn is_dead(&self) -> bool {
        self.is_removed
    }

    /// Whether some router has found the name in other hands.
    pub fn is_in_doubt(&self) -> bool {
        !self.is_removed && self.trail.is_in_doubt()
    }

    pub fn consent(&mut self, seat: Seat) {
        if self.consents.len() < MOST_CONSENTS {
            self.consents.insert((seat, self.trail.gist()));
        }
    }

    pub fn dissent(&mut self, seat: Seat) {
        if self.has_consent_of(seat) {
            (self.dissents, self.consents) = (self.dissents + 1, BTreeSet::new());
        }
    }

    pub fn has_consent_of(&self, seat: Seat) -> bool {
        !self.consents.is_empty() && self.consents.contains(&(seat, self.trail.gist()))
    }

    /// One that has stopped is not otherwise asked, though it may be back at once with a newer file.
    pub fn has_consent_of_claimants(&self) -> bool {
        let stamps = self.trail.claims().iter().flat_map(|claim| &claim.stamps);
        stamps.filter_map(|it| it.seat).all(|seat| self.has_consent_of(seat))
    }

    pub fn remove(&mut self) {
        self.is_removed = true;
        self.consents.clear();
        self.trail_mut().close();
    }
}
