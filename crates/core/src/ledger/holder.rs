//! One holder of a tenant's name, who is known by its keys.
//!
//! A node knows which lists of keys some routers have read, and in which order each router read
//! its own. It never knows that it has heard everything, or which of two files is the newer.
//!
//! - Keys *reach* a holder's cache if every [`Trail`] leads to them. That is worked out afresh from
//!   what is known, so a cache that is out of reach comes back once the missing step is heard of.
//! - A cache is *erased* once its holder is removed, which nothing undoes. For a change of keys,
//!   a router must have seen them go, and every router must have agreed to just those trails.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::origins::Origin;
use super::seats::Seat;
use super::tenure::{hash, heir_of};
use super::trail::{REPEATS, Repeat, Trail};
use crate::Generation;

/// Routers that have disagreed so often are followed no further, and their keys begin a new holder.
const MOST_TRAILS: usize = 16 * REPEATS.len();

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
    /// In order. None accounts for another, so there is one for each [`Repeat`] unless routers
    /// disagree.
    #[serde(alias = "keys", deserialize_with = "super::legacy::trails")]
    trails: Vec<Trail>,
    /// The routers that have agreed to its removal, each with a hash of the trails that it knew.
    #[serde(default)]
    consents: BTreeSet<(Seat, u64)>,
}

/// How far one router has come with one holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Place {
    /// One for each [`Repeat`]. They end in the keys that the router last read.
    trails: [Trail; 2],
    /// The keys that its own file has had. Its trails also have steps that only others read.
    #[serde(default)]
    listed: Keys,
    /// As far as this router's own file has shown, the holder still has the name.
    pub stands_by: bool,
    /// That was so at some time.
    pub has_stood_by: bool,
}

impl Holder {
    pub fn new(id: u64, origin: Origin, born: u64, keys: &Keys) -> Self {
        let trails = REPEATS.map(|repeat| Trail::new(keys, repeat)).into();
        Self { id, origin, born, changed: born, trails, ..Self::default() }
    }

    /// The holder of what an earlier release kept under `generation`.
    pub fn heir(generation: Generation, keys: &Keys) -> Self {
        let holder = Self::new(heir_of(generation), Origin::Heritage, 0, keys);
        Self { inherited: Some(generation), ..holder }
    }

    pub fn merge(&mut self, other: &Self) {
        (self.born, self.changed) = (self.born.min(other.born), self.changed.max(other.changed));
        other.trails.iter().for_each(|trail| self.enter(trail));
        self.consents.extend(&other.consents);
        if self.is_removed || other.is_removed {
            self.remove();
        }
    }

    fn enter(&mut self, new: &Trail) {
        if !self.trails.iter().any(|old| old.accounts_for(new)) {
            self.trails.retain(|old| !new.accounts_for(old));
            self.trails.insert(self.trails.partition_point(|old| old < new), new.clone());
        }
    }

    fn is_followed(&self) -> bool {
        !self.is_removed && self.trails.len() <= MOST_TRAILS
    }

    pub fn admits(&self, keys: &Keys) -> bool {
        self.is_followed() && self.trails.iter().all(|trail| trail.admits(keys))
    }

    pub fn is_reached_by(&self, keys: &Keys) -> bool {
        self.admits(keys) && self.trails.iter().any(|trail| trail.passes(keys))
    }

    /// Whether the keys that `other` has now would continue this holder.
    pub fn leads_to(&self, other: &Self) -> bool {
        other.trails.iter().all(|trail| self.admits(&trail.held()))
    }

    pub fn has_any(&self, keys: &Keys) -> bool {
        !self.is_removed && self.trails.iter().any(|trail| trail.holds_any(keys))
    }

    pub fn has_had(&self, key: KeyId) -> bool {
        self.trails.iter().any(|trail| trail.has_had(key))
    }

    /// Whether some keys reach it, or would if a router listed them.
    pub fn is_open(&self) -> bool {
        self.is_followed() && !self.trails.iter().any(Trail::is_broken)
    }

    pub fn is_dead(&self) -> bool {
        self.is_removed
    }

    /// The place of a router whose last reading has just the keys that the holder was last seen with.
    pub fn join(&mut self, readings: &[Keys]) -> Option<Place> {
        let keys = readings.last()?;
        if !self.is_open() || !self.trails.iter().all(|trail| trail.ends_in(keys)) {
            return None;
        }
        let all = readings.iter().flatten().copied().collect();
        // Keys that were revoked before its first request may still be in other routers' files.
        if self.trails.iter().all(Trail::is_new) {
            self.enter(&Trail::new(&all, Repeat::Late).then(keys));
        }
        Place::among(&self.trails, all)
    }

    /// A router that has no place here has had these `readings`. They may be older than the trails,
    /// but count as newer, since a key that they lack may have been revoked with nobody to see it.
    pub fn meet(&mut self, readings: &[Keys]) -> Option<Place> {
        let from = readings.iter().position(|keys| self.has_any(keys));
        let (first, later) = readings[from.unwrap_or(readings.len().checked_sub(1)?)..]
            .split_first()
            .filter(|_| self.is_open())?;
        // A reading that has been replaced may be from any time before.
        let find = |trail: &Trail| match !later.is_empty() && trail.admits(first) {
            true => trail.then_found(&trail.believes(first, &Keys::new())),
            false => trail.then_found(first),
        };
        let trails = Vec::from_iter(self.trails.iter().map(find));
        trails.iter().for_each(|trail| self.enter(trail));
        let mut place = Place::among(&trails, first.clone())?;
        later.iter().for_each(|keys| self.follow(&mut place, keys));
        Some(place)
    }

    /// The router at `place` lists `keys`, which need not be a change.
    pub fn follow(&mut self, place: &mut Place, keys: &Keys) {
        place.stands_by &= place.trails[0].ends_in_any(keys);
        if self.is_followed() {
            place.trails.iter_mut().for_each(|own| self.step(own, keys, &place.listed));
            place.listed.extend(keys);
            place.take_stand();
        }
    }

    fn step(&mut self, own: &mut Trail, keys: &Keys, listed: &Keys) {
        let is_change = !own.ends_in(keys);
        let put_back = own.dropped(keys.intersection(listed));
        *own = self.fullest(&own.then_read(keys, &put_back));
        if !is_change || !own.is_whole() {
            return;
        }
        // The change may be newer than all that other routers have read.
        let is_behind = |trail: &&Trail| {
            trail.repeat() == own.repeat()
                && trail.admits(keys)
                && (own.repeat() == Repeat::New || !trail.accounts_for(own))
        };
        let extend = |trail: &Trail| trail.then(&trail.believes(keys, &put_back));
        for trail in Vec::from_iter(self.trails.iter().filter(is_behind).map(extend)) {
            match trail.accounts_for(own) {
                true => *own = self.fullest(&trail),
                false => self.enter(&trail),
            }
        }
        // Each later step is added to both sides of a fork, so the next fork would double them.
        for trail in self.trails.clone() {
            if let Some(joined) = own.joined(&trail) {
                *own = self.fullest(&joined);
            }
        }
    }

    /// Enters `trail`, and gives it with the steps between its own that other routers have read.
    fn fullest(&mut self, trail: &Trail) -> Trail {
        self.enter(trail);
        self.trails.iter().find_map(|it| it.as_far_as(trail)).expect("it has just been entered")
    }

    /// Whether some router has found the name in other hands.
    pub fn is_in_doubt(&self) -> bool {
        let is_sure = self.is_followed() && self.trails.iter().all(Trail::is_whole);
        !self.is_removed && !is_sure
    }

    /// Whether the name has been seen to go on without each list of keys that the holder may have.
    pub fn is_left_behind(&self) -> bool {
        let left =
            Vec::from_iter(self.trails.iter().filter(|it| it.has_moved_on()).map(Trail::held));
        self.trails.iter().all(|trail| left.contains(&trail.held()))
    }

    pub fn consent(&mut self, seat: Seat) {
        self.consents.insert((seat, hash(&self.trails)));
    }

    pub fn has_consent_of(&self, seat: Seat) -> bool {
        self.consents.contains(&(seat, hash(&self.trails)))
    }

    pub fn remove(&mut self) {
        self.is_removed = true;
        self.consents.clear();
    }
}

impl Place {
    fn among(trails: &[Trail], listed: Keys) -> Option<Self> {
        let [late, new] = REPEATS.map(|repeat| trails.iter().find(|it| it.repeat() == repeat));
        let trails = [late?.clone(), new?.clone()];
        let mut place = Self { trails, listed, stands_by: false, has_stood_by: false };
        place.take_stand();
        Some(place)
    }

    fn take_stand(&mut self) {
        self.stands_by |= self.trails.iter().all(Trail::is_whole);
        self.has_stood_by |= self.stands_by;
    }
}
