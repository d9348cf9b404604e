//! What one router has read of one name, and how far that has brought it with each of its holders.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Ledger;
use super::holder::{Holder, Keys, Place};
use crate::TenantTag;

const KEPT_READINGS: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Sighting {
    pub name: Arc<str>,
    /// The name's latest lists of keys, for a holder that is yet to be heard of. None is empty.
    readings: Vec<Keys>,
    /// The last of them has been entered in a holder's trail. A later holder may have been begun
    /// because of that, and entering it there too would go on without end.
    is_told: bool,
    /// By the holder's id.
    places: BTreeMap<u64, Place>,
}

impl Sighting {
    pub fn of(name: Arc<str>, keys: &Keys) -> Self {
        let readings = Vec::from_iter((!keys.is_empty()).then(|| keys.clone()));
        Self { name, readings, ..Self::default() }
    }

    /// The last that the name had.
    pub fn keys(&self) -> Option<&Keys> {
        self.readings.last()
    }

    pub fn list(&mut self, new: &Keys) {
        self.readings.push(new.clone());
        self.readings.drain(..self.readings.len().saturating_sub(KEPT_READINGS));
        self.is_told = false;
    }

    /// Whether `holder` still has the name, for all that this router's own file has shown.
    pub fn stands_by(&self, holder: &Holder) -> bool {
        self.places.get(&holder.id).is_some_and(|place| place.stands_by)
            || holder.is_open() && self.keys().is_some_and(|keys| holder.admits(keys))
    }

    pub fn has_stood_by(&self, holder: &Holder) -> bool {
        self.places.get(&holder.id).is_some_and(|place| place.has_stood_by)
    }

    /// Brings the ledger up to date with the last reading, and says whether a place has changed.
    pub fn follow(&mut self, tag: TenantTag, ledger: &mut Ledger, now: Duration) -> bool {
        let Self { readings, is_told, places, .. } = self;
        let Some(keys) = readings.last() else { return false };
        let (before, was_told) = (places.clone(), *is_told);
        let mut own = Vec::new();
        ledger.revise(tag, now, |holder| {
            if let Some(place) = places.get_mut(&holder.id) {
                holder.follow(place, keys);
                own.extend(place.stands_by.then_some((holder.origin, holder.born)));
            }
        });
        ledger.revise(tag, now, |holder| {
            // The earlier readings are then of the holder before it, though they have its keys.
            let is_next =
                own.iter().any(|&(origin, born)| origin == holder.origin && born < holder.born)
                    && !holder.has_any(keys);
            let since = if is_next { readings.len() - 1 } else { 0 };
            if holder.is_dead() {
                places.remove(&holder.id);
            } else if let Entry::Vacant(entry) = places.entry(holder.id) {
                if let Some(place) = holder.join(readings) {
                    entry.insert(place);
                } else if !was_told && let Some(place) = holder.meet(&readings[since..]) {
                    entry.insert(place);
                    *is_told = true;
                }
            }
        });
        if *is_told {
            readings.drain(..readings.len() - 1);
        }
        *places != before
    }
}
