//! What one router has read of one name, and how far that has brought it with each of its holders.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Ledger;
use super::holder::{Holder, Keys};
use super::tenure::Tenure;
use super::trail::{List, Place, Reader};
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
    /// The file has none of them now, so reading it again says nothing of them.
    #[serde(default)]
    pub is_unlisted: bool,
    /// By the holder's id.
    #[serde(default, rename = "holders")]
    places: BTreeMap<u64, Place>,
}

impl Sighting {
    pub fn of(name: Arc<str>, keys: &Keys) -> Self {
        let readings = Vec::from_iter((!keys.is_empty()).then(|| keys.clone()));
        Self { name, readings, is_unlisted: keys.is_empty(), ..Self::default() }
    }

    /// The last that the name had.
    pub fn keys(&self) -> Option<&Keys> {
        self.readings.last()
    }

    pub fn recent_keys(&self) -> Keys {
        self.readings.iter().flatten().copied().collect()
    }

    pub fn list(&mut self, new: &Keys) {
        self.is_unlisted = new.is_empty();
        if new.is_empty() || self.keys() == Some(new) {
            return;
        }
        self.readings.push(new.clone());
        self.readings.drain(..self.readings.len().saturating_sub(KEPT_READINGS));
        self.is_told = false;
    }

    /// Whether `holder` still has the name, for all that this router's own file has shown.
    pub fn stands_by(&self, holder: &Holder) -> bool {
        self.places.get(&holder.id).is_some_and(|place| place.stands_by)
            || self.keys().is_some_and(|keys| holder.trail.admits(&List::of(keys)))
    }

    pub fn has_stood_by(&self, holder: &Holder) -> bool {
        self.places.contains_key(&holder.id)
    }

    /// Whether `holder` has keys that this router's file has lately had, or is one that it has followed.
    pub fn has_listed(&self, holder: &Holder) -> bool {
        // A router that has only seen the name shut out cannot tell its holders apart.
        self.has_stood_by(holder)
            || self.readings.is_empty()
            || self.readings.iter().any(|keys| holder.has_any(keys))
    }

    /// Brings the ledger up to date with the last reading.
    pub fn follow(
        &mut self,
        tag: TenantTag,
        reader: &Reader,
        ledger: &mut Ledger,
        now: Duration,
    ) -> Followed {
        let reader = &Reader { is_fresh: reader.is_fresh && !self.is_unlisted, ..*reader };
        let Self { readings, is_told, places, .. } = self;
        let readings = Vec::from_iter(readings.iter().map(List::of));
        let Some(list) = readings.last() else { return Followed::default() };
        let (before, was_told, mut is_disputed) = (places.clone(), *is_told, false);
        // A router that began the holder with an empty folder knows only the ledger's earlier lists.
        let holders = ledger.book().tenures.get(tag).into_iter().flat_map(|it| &it.holders);
        let claims = holders.filter(|it| !it.trail.is_new()).flat_map(|it| it.trail.claims());
        let known = Vec::from_iter(claims.map(|it| &it.list).chain(&readings).cloned());
        let has_rivals = ledger.has_rivals();
        ledger.revise(tag, now, |holder| {
            if holder.is_dead() {
                places.remove(&holder.id);
                return;
            }
            let (id, trail) = (holder.id, holder.trail_mut());
            if trail.is_new() && trail.began_with(list) {
                known.iter().filter(|&it| it != list).for_each(|it| trail.note_earlier(it));
            }
            if !was_told
                && !places.contains_key(&id)
                && let Some(place) = Place::recall(trail, &readings)
            {
                places.insert(id, place);
                *is_told = true;
            }
            if let Some(place) = places.get_mut(&id) {
                place.follow(trail, list, reader);
            } else if let Some(place) = Place::join(trail, &readings, reader) {
                places.insert(id, place);
            } else if !was_told
                && let Some(place) = Place::catch_up(trail, &readings, reader, has_rivals)
                    .or_else(|| Place::dispute(trail, &readings, reader))
            {
                places.insert(id, place);
                *is_told = true;
            } else if !was_told && !trail.is_closed() {
                *is_told |= Place::find(trail, list, reader);
            }
            is_disputed |= !trail.is_only(list);
        });
        if reader.is_fresh {
            close_spares(tag, list, ledger, now);
        }
        Followed { has_moved: *places != before || *is_told != was_told, is_disputed }
    }
}

/// Holders that were begun while an earlier one was in doubt are of no use once all agree on it again.
fn close_spares(tag: TenantTag, list: &List, ledger: &mut Ledger, now: Duration) {
    let is_agreed = |it: &Holder| it.trail.claim_of(list).is_some() && it.trail.is_only(list);
    let holders = ledger.book().tenures.get(tag).into_iter().flat_map(Tenure::living);
    let agreed = Vec::from_iter(holders.filter(|it| is_agreed(it)).map(|it| (it.origin, it.born)));
    if agreed.len() > 1 {
        ledger.revise(tag, now, |holder| {
            let is_later =
                |&(origin, born): &(_, u64)| origin == holder.origin && born < holder.born;
            if is_agreed(holder) && agreed.iter().any(is_later) {
                holder.trail_mut().close();
            }
        });
    }
}

#[derive(Default)]
pub(super) struct Followed {
    pub has_moved: bool,
    /// Some holder's trail has more than this router's list.
    pub is_disputed: bool,
}
