//! What one router has seen in its tenants file, and which holders it takes to have left.
//!
//! This decides only what is kept and what is erased: a stranger's keys reach no earlier cache
//! whatever a router has seen. A file that is being rewritten may parse and yet lack tenants, so the
//! requests of a missing tenant end after a short absence, and its cache after a longer one.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::book::Heritage;
use super::holder::{Keys, Place};
use super::legacy::OldRoster;
use super::{Ledger, Seat, millis};
use crate::TenantTag;

pub const TIME_TO_END_REQUESTS: Duration = Duration::from_millis(2500);
pub const TIME_TO_REMOVE: Duration = Duration::from_millis(7500);
/// A router that has not consented to an erasure for so long is taken to be gone for good.
pub(super) const TIME_TO_GIVE_UP: Duration = Duration::from_secs(3600);
const KEPT_READINGS: usize = 8;

/// The keys of each name in a tenants file.
pub type Entries<'a> = BTreeMap<&'a Arc<str>, &'a Keys>;

/// A router keeps it on disk, to notice what changed while it was down.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    names: BTreeMap<Arc<str>, Sighting>,
    seat: Option<Seat>,
    #[serde(skip)]
    readings: u64,
    /// How long each holder's erasure has been waiting for other routers.
    #[serde(skip)]
    awaited: BTreeMap<(TenantTag, u64), Duration>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Sighting {
    /// The name's latest lists of keys, for a holder that is yet to be heard of. None is empty.
    readings: Vec<Keys>,
    /// The last of them has been entered in a holder's trail. A later holder may have been begun
    /// because of that, and entering it there too would go on without end.
    is_told: bool,
    /// By the holder's id.
    places: BTreeMap<u64, Place>,
    #[serde(skip)]
    absence: Option<Absence>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Absence {
    /// The first reading that lacked the name.
    since: u64,
    lasted: Duration,
    /// The part of that in which the file had other tenants. An empty one erases nothing.
    among_others: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Movement {
    Added,
    Rotated,
    /// It has none of the keys that it had. Running requests finish.
    Replaced,
    /// The router has a new place in the trail of one of its holders.
    Followed,
    Vanished,
    /// Its requests must end.
    Overdue,
    Returned,
    /// So must these.
    Removed,
}

impl Roster {
    /// Takes over from an earlier release, whose caches go to the keys that it last saw.
    pub fn upgrade(old: OldRoster, file: &Entries, ledger: &mut Ledger) -> Self {
        let widen = |(name, keys): (Arc<str>, Keys)| {
            let keys = file.get(&name).map_or_else(|| keys.clone(), |new| widened(&keys, new));
            (name, keys)
        };
        let last: BTreeMap<_, _> = old.entries().map(widen).collect();
        // Without its ledger, nothing says which of a name's generations were whose.
        if ledger.book().heritage != Heritage::None {
            ledger.claim_heritage(last.iter().map(|(name, keys)| (&**name, keys)));
        }
        let names = last.into_iter().map(|(name, keys)| (name, Sighting::of(&keys))).collect();
        Self { names, ..Self::default() }
    }

    /// Call before the first reading, and with `None` when the router stops. Other routers erase
    /// nothing for a change of keys without the consent of one that has a seat.
    pub fn move_to(&mut self, seat: Option<Seat>, ledger: &mut Ledger) {
        if let Some(old) = std::mem::replace(&mut self.seat, seat).filter(|&old| Some(old) != seat)
        {
            ledger.book_mut().seats.vacate(old);
        }
    }

    /// If not, a reading has no effect unless the file or the ledger has changed.
    pub fn is_waiting(&self) -> bool {
        !self.awaited.is_empty() || self.names.values().any(|it| it.absence.is_some())
    }

    /// Takes in one good reading of the file, and tells the ledger what follows from it. The router
    /// has `watched` the file for so long since the last, which leaves out pauses and bad files.
    pub fn read(
        &mut self,
        file: &Entries,
        watched: Duration,
        ledger: &mut Ledger,
        unix_time: Duration,
    ) -> Vec<(Arc<str>, Movement)> {
        if ledger.has_unclaimed_heritage() && !file.is_empty() {
            ledger.claim_heritage(file.iter().map(|(name, keys)| (&***name, *keys)));
        }
        self.readings += 1;
        let (reading, refilled_from) = (self.readings, self.refilled_from(file));
        let mut movements = Vec::new();
        self.seat.into_iter().for_each(|seat| ledger.book_mut().seats.take(seat));
        self.names.retain(|name, sighting| {
            let movement = match (file.get(name), &mut sighting.absence) {
                (Some(keys), _) => sighting.list(keys),
                (None, absence @ None) => {
                    // It went at some time since the last reading.
                    absence
                        .insert(Absence { since: reading, ..Absence::default() })
                        .extend(watched / 2, !file.is_empty());
                    Some(Movement::Vanished)
                }
                (None, Some(absence)) if refilled_from.is_some_and(|it| it <= absence.since) => {
                    *absence = Absence { since: absence.since, ..Absence::default() };
                    None
                }
                (None, Some(absence)) => absence.extend(watched, !file.is_empty()),
            };
            movements.extend(movement.map(|movement| (name.clone(), movement)));
            let is_gone = movement == Some(Movement::Removed) && sighting.absence.is_some();
            if is_gone {
                // A router that has only seen the name shut out cannot tell its holders apart.
                let keys = sighting.readings.last();
                ledger.revise(name, unix_time, |holder| {
                    if keys.is_none_or(|keys| holder.has_any(keys)) {
                        holder.remove();
                    }
                });
            }
            !is_gone
        });
        for (&name, &keys) in file {
            self.names.entry(name.clone()).or_insert_with(|| {
                movements.push((name.clone(), Movement::Added));
                Sighting::of(keys)
            });
        }
        for (name, sighting) in &mut self.names {
            if sighting.follow(name, ledger, unix_time) {
                movements.push((name.clone(), Movement::Followed));
            }
        }
        let has_erased = self.erase_replaced(watched, ledger, unix_time);
        if has_erased || movements.iter().any(|it| it.1 == Movement::Removed) {
            ledger.books.values_mut().for_each(|book| book.forget_oldest(millis(unix_time)));
        }
        movements
    }

    /// Brings the ledger up to date with the last reading of one name, and says whether the roster
    /// has changed. A reading does that for all.
    pub fn follow(&mut self, name: &str, ledger: &mut Ledger, unix_time: Duration) -> bool {
        self.names.get_mut(name).is_some_and(|it| it.follow(name, ledger, unix_time))
    }

    /// Consents to the erasure of holders whose keys were all replaced, unless this router's own
    /// file says otherwise. Removes those that every router has given up, and says whether any was.
    fn erase_replaced(&mut self, watched: Duration, ledger: &mut Ledger, now: Duration) -> bool {
        let (waited, mut seats) = (std::mem::take(&mut self.awaited), ledger.book().seats.clone());
        let (kept, mut has_erased) = (LazyCell::new(|| standing_by(&self.names)), false);
        for book in ledger.books.values_mut() {
            for tag in book.awaiting_consent() {
                book.revise(tag, millis(now), |holder| {
                    if !holder.awaits_consent() || kept.contains(&(tag, holder.id)) {
                        return;
                    }
                    self.seat.into_iter().for_each(|seat| holder.consent(seat));
                    let silent =
                        Vec::from_iter(seats.taken().filter(|&it| !holder.has_consent_of(it)));
                    let waited =
                        waited.get(&(tag, holder.id)).map_or(Duration::ZERO, |&it| it + watched);
                    if silent.is_empty() || waited >= TIME_TO_GIVE_UP {
                        silent.into_iter().for_each(|seat| seats.vacate(seat));
                        holder.remove();
                        has_erased = true;
                    } else {
                        self.awaited.insert((tag, holder.id), waited);
                    }
                });
            }
        }
        ledger.book_mut().seats = seats;
        has_erased
    }

    /// The earliest reading that lost a tenant which `file` has again. The file is then still being
    /// written, so the time starts afresh for those that vanished with it or later. Those that
    /// vanished before are not held up, or repeated rewrites could put off a removal for ever.
    fn refilled_from(&self, file: &Entries) -> Option<u64> {
        let missing = self.names.iter().filter_map(|(name, it)| Some((name, it.absence?.since)));
        missing.filter(|(name, _)| file.contains_key(name)).map(|(_, since)| since).min()
    }
}

fn standing_by(names: &BTreeMap<Arc<str>, Sighting>) -> BTreeSet<(TenantTag, u64)> {
    let places = names.iter().flat_map(|(name, it)| it.places.iter().map(move |it| (name, it)));
    let kept = places.filter(|(_, (_, place))| place.stands_by);
    kept.map(|(name, (&id, _))| (TenantTag::of(name), id)).collect()
}

/// Completes the ids that an earlier release saved, where `new` has their keys.
fn widened(old: &Keys, new: &Keys) -> Keys {
    let full: BTreeMap<_, _> = new.iter().map(|key| (key.short(), *key)).collect();
    old.iter().map(|key| *full.get(key).unwrap_or(key)).collect()
}

impl Sighting {
    fn of(keys: &Keys) -> Self {
        Self {
            readings: Vec::from_iter((!keys.is_empty()).then(|| keys.clone())),
            ..Self::default()
        }
    }

    fn list(&mut self, new: &Keys) -> Option<Movement> {
        let was_missing = self.absence.take().is_some();
        if new.is_empty() || self.readings.last() == Some(new) {
            return was_missing.then_some(Movement::Returned);
        }
        let is_same = self.readings.last().is_none_or(|old| !widened(old, new).is_disjoint(new));
        self.readings.push(new.clone());
        self.readings.drain(..self.readings.len().saturating_sub(KEPT_READINGS));
        self.is_told = false;
        Some(match (is_same, was_missing) {
            (true, true) => Movement::Returned,
            (true, false) => Movement::Rotated,
            (false, true) => Movement::Removed,
            (false, false) => Movement::Replaced,
        })
    }

    /// Says whether that changed anything here.
    fn follow(&mut self, name: &str, ledger: &mut Ledger, now: Duration) -> bool {
        let Self { readings, is_told, places, .. } = self;
        let Some(keys) = readings.last() else { return false };
        let (before, was_told) = (places.clone(), *is_told);
        ledger.revise(name, now, |holder| {
            if holder.is_dead() {
                places.remove(&holder.id);
            } else if let Some(place) = places.get_mut(&holder.id) {
                holder.follow(place, keys);
            } else if let Some(place) = holder.join(keys) {
                places.insert(holder.id, place);
            } else if !was_told && let Some(place) = holder.meet(readings) {
                places.insert(holder.id, place);
                *is_told = true;
            }
        });
        if *is_told {
            readings.drain(..readings.len() - 1);
        }
        *places != before
    }
}

impl Absence {
    fn extend(&mut self, by: Duration, has_others: bool) -> Option<Movement> {
        let was_overdue = self.lasted >= TIME_TO_END_REQUESTS;
        self.lasted += by;
        self.among_others += if has_others { by } else { Duration::ZERO };
        if self.among_others >= TIME_TO_REMOVE {
            Some(Movement::Removed)
        } else {
            (self.lasted >= TIME_TO_END_REQUESTS && !was_overdue).then_some(Movement::Overdue)
        }
    }
}
