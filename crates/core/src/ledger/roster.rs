//! What one router has seen in its tenants file, and which holders it takes to have left.
//!
//! This decides only what is kept and what is erased: a stranger's keys reach no earlier cache
//! whatever a router has seen. A file that is being rewritten may parse and yet lack tenants, so the
//! requests of a missing tenant end after a short absence, and its cache after a longer one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::book::Heritage;
use super::holder::Keys;
use super::legacy::OldRoster;
use super::seats::Seats;
use super::shards::Shards;
use super::sighting::Sighting;
use super::tenure::Tenure;
use super::trail::Reader;
use super::{ClusterId, Ledger, Seat, millis};
use crate::TenantTag;

pub const TIME_TO_END_REQUESTS: Duration = Duration::from_millis(2500);
pub const TIME_TO_REMOVE: Duration = Duration::from_millis(7500);
/// A router that has not consented to an erasure for so long is taken to be gone for good.
pub(super) const TIME_TO_GIVE_UP: Duration = Duration::from_secs(3600);
/// A review reports no more absences than this, since first requests wait for it.
const MOST_REPORTS: usize = 4096;
const FEW_NAMES: usize = 1024;

/// The keys of each name in a tenants file.
pub type Entries<'a> = BTreeMap<&'a Arc<str>, &'a Keys>;

/// A name's keys, or `None` if it is not in the file.
pub type Change<'a> = (&'a Arc<str>, Option<&'a Keys>);

/// A router keeps it on disk, to notice what changed while it was down.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    names: Shards<Sighting>,
    seat: Option<Seat>,
    /// Those that are complete.
    #[serde(skip)]
    readings: u64,
    /// The earliest reading that lost a tenant which the present one has again. The file is then
    /// still being written, so the time starts afresh for those that vanished with it or later.
    /// Those that vanished before are not held up, or rewrites could put off a removal for ever.
    #[serde(skip)]
    refilled_from: Option<u64>,
    #[serde(skip)]
    is_behind: bool,
    #[serde(skip)]
    has_tenants: bool,
    #[serde(skip)]
    missing: BTreeMap<TenantTag, Absence>,
    /// How long each holder's erasure has been waiting for other routers.
    #[serde(skip)]
    awaited: BTreeMap<(TenantTag, u64), Duration>,
    /// As they were at the last review, so that the next looks only at those that have changed.
    #[serde(skip)]
    reviewed: BTreeMap<ClusterId, Shards<Tenure>>,
    #[serde(skip)]
    seats: Seats,
    /// Names of which the ledger says something else than the file, which must be read again first.
    #[serde(skip)]
    disputed: BTreeSet<TenantTag>,
    /// Those of which it still did then. That may change when a router stops.
    #[serde(skip)]
    contested: BTreeSet<TenantTag>,
    /// Names that have holders and are not in the file, with the value of `watched` when that was seen.
    #[serde(skip)]
    unlisted: BTreeMap<TenantTag, Duration>,
    /// How long the file has been watched while it had tenants.
    #[serde(skip)]
    watched: Duration,
    /// Unlisted names that have been so for long enough.
    #[serde(skip)]
    disowned: BTreeSet<TenantTag>,
    /// The ledger may have news from after the last reading, which then contradicts no other router.
    #[serde(skip)]
    pub is_reading_old: bool,
    /// The router may not have heard of every other router, so their consent cannot be counted.
    #[serde(skip)]
    pub is_out_of_touch: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Absence {
    /// The first reading that lacked the name.
    since: u64,
    lasted: Duration,
    /// The part of that in which the file had other tenants. An empty one erases nothing.
    among_others: Duration,
    is_overdue: bool,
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
        let mut roster = Self::default();
        for (name, keys) in last {
            roster.names.update(TenantTag::of(&name), |it| *it = Sighting::of(name, &keys));
        }
        roster
    }

    /// Call before the first reading, and with `None` when the router stops. Other routers erase
    /// nothing for a change of keys without the consent of one that has a seat.
    pub fn move_to(&mut self, seat: Option<Seat>, ledger: &mut Ledger) {
        if let Some(old) = std::mem::replace(&mut self.seat, seat).filter(|&old| Some(old) != seat)
        {
            ledger.book_mut().seats.vacate(old);
        }
    }

    /// Whether the last review has left work for the next.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    #[cfg(test)]
    pub(super) fn has_disowned(&self, name: &str) -> bool {
        self.disowned.contains(&TenantTag::of(name))
    }

    pub fn name_count(&self) -> usize {
        self.names.len()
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
        let known = self.names.iter().map(|(_, sighting)| &sighting.name);
        let gone = Vec::from_iter(known.filter(|&name| !file.contains_key(name)).cloned());
        let listed = file.iter().map(|(&name, &keys)| (name, Some(keys)));
        let changes = listed.chain(gone.iter().map(|name| (name, None)));
        if ledger.has_unclaimed_heritage() && !file.is_empty() {
            ledger.claim_heritage(file.iter().map(|(name, keys)| (&***name, *keys)));
        }
        self.read_rest(changes, !file.is_empty(), watched, ledger, unix_time)
    }

    /// Takes in some of the entries in which a reading differs from the last.
    pub fn read_part<'a>(
        &mut self,
        changes: impl Iterator<Item = Change<'a>>,
        ledger: &mut Ledger,
        unix_time: Duration,
    ) -> Vec<(Arc<str>, Movement)> {
        let movements = self.note(changes, ledger);
        self.conclude(movements, Duration::ZERO, ledger, unix_time)
    }

    /// Takes in the others, which completes the reading. A heritage is left for the next review.
    pub fn read_rest<'a>(
        &mut self,
        changes: impl Iterator<Item = Change<'a>>,
        has_tenants: bool,
        watched: Duration,
        ledger: &mut Ledger,
        unix_time: Duration,
    ) -> Vec<(Arc<str>, Movement)> {
        let mut movements = self.note(changes, ledger);
        let refilled_from = self.refilled_from.take();
        (self.readings, self.has_tenants) = (self.readings + 1, has_tenants);
        for absence in self.missing.values_mut() {
            if absence.since == self.readings {
                // It went at some time since the last reading.
                absence.extend(watched / 2, has_tenants);
            } else if refilled_from.is_some_and(|it| it <= absence.since) {
                *absence = Absence { since: absence.since, ..Absence::default() };
            } else {
                absence.extend(watched, has_tenants);
            }
        }
        self.report_absences(ledger, unix_time, &mut movements);
        self.conclude(movements, watched, ledger, unix_time)
    }

    /// The same if the file is as it was last read. It costs as much as the ledger has changed,
    /// however many tenants there are.
    pub fn review<'a>(
        &mut self,
        file: impl FnOnce() -> Entries<'a>,
        watched: Duration,
        ledger: &mut Ledger,
        unix_time: Duration,
    ) -> Vec<(Arc<str>, Movement)> {
        if self.readings == 0 || ledger.has_unclaimed_heritage() {
            return self.read(&file(), watched, ledger, unix_time);
        }
        let mut movements = Vec::new();
        self.missing.values_mut().for_each(|absence| absence.extend(watched, self.has_tenants));
        self.report_absences(ledger, unix_time, &mut movements);
        self.conclude(movements, watched, ledger, unix_time)
    }

    fn note<'a>(
        &mut self,
        changes: impl Iterator<Item = Change<'a>>,
        ledger: &mut Ledger,
    ) -> Vec<(Arc<str>, Movement)> {
        let is_first = self.readings == 0 && self.names.len() == 0;
        let moved = |(name, keys): Change| {
            let movement = match keys {
                Some(keys) => {
                    let last = self.names.get(TenantTag::of(name)).and_then(Sighting::keys);
                    let is_new = || last.is_none_or(|last| widened(last, keys).is_disjoint(keys));
                    if !is_first && !keys.is_empty() && is_new() {
                        ledger.note_newcomer(name);
                        if last.is_some() {
                            ledger.book_mut().note_replaced(TenantTag::of(name));
                        }
                    }
                    self.list(name, keys)?
                }
                None => self.miss(TenantTag::of(name))?,
            };
            Some((name.clone(), movement))
        };
        changes.filter_map(moved).collect()
    }

    fn miss(&mut self, tag: TenantTag) -> Option<Movement> {
        (self.names.get(tag).is_some() && !self.missing.contains_key(&tag)).then(|| {
            self.missing.insert(tag, Absence { since: self.readings + 1, ..Absence::default() });
            self.names.update(tag, |it| it.is_unlisted = true);
            Movement::Vanished
        })
    }

    fn list(&mut self, name: &Arc<str>, keys: &Keys) -> Option<Movement> {
        let tag = TenantTag::of(name);
        self.disowned.remove(&tag);
        self.unlisted.remove(&tag);
        let missing_since = self.missing.remove(&tag).map(|absence| absence.since);
        self.refilled_from = self.refilled_from.into_iter().chain(missing_since).min();
        let was_missing = missing_since.is_some();
        let Some(sighting) = self.names.get(tag) else {
            self.names.update(tag, |it| *it = Sighting::of(name.clone(), keys));
            return Some(Movement::Added);
        };
        let is_change = !keys.is_empty() && sighting.keys() != Some(keys);
        let is_same = sighting.keys().is_none_or(|old| !widened(old, keys).is_disjoint(keys));
        let is_toggled = sighting.is_unlisted != keys.is_empty();
        if is_change || is_toggled {
            self.names.update(tag, |it| it.list(keys));
        }
        if !is_change {
            let toggled = is_toggled.then_some(Movement::Followed);
            return was_missing.then_some(Movement::Returned).or(toggled);
        }
        Some(match (is_same, was_missing) {
            (true, true) => Movement::Returned,
            (true, false) => Movement::Rotated,
            (false, true) => Movement::Removed,
            (false, false) => Movement::Replaced,
        })
    }

    fn report_absences(
        &mut self,
        ledger: &mut Ledger,
        unix_time: Duration,
        movements: &mut Vec<(Arc<str>, Movement)>,
    ) {
        let most = movements.len() + MOST_REPORTS;
        // Word of so many names that never sent a request would swamp every node.
        let is_clean_up = self.missing.len() > FEW_NAMES;
        self.missing.retain(|&tag, absence| {
            let Some(movement) = (movements.len() < most).then(|| absence.report()).flatten()
            else {
                return true;
            };
            let sighting = self.names.get(tag).expect("a missing name has been seen");
            movements.push((sighting.name.clone(), movement));
            if movement == Movement::Removed {
                ledger.revise(tag, unix_time, |holder| {
                    if sighting.has_listed(holder) {
                        holder.remove();
                    }
                });
                if !is_clean_up || ledger.book().tenures.get(tag).is_some() {
                    ledger.note_removal(tag, &sighting.recent_keys(), unix_time);
                } else {
                    ledger.note_newcomer(&sighting.name);
                }
                self.names.update(tag, |it| *it = Sighting::default());
                self.disowned.insert(tag);
            }
            movement != Movement::Removed
        });
        self.is_behind = movements.len() == most;
    }

    /// Acts on the names that have moved, and on those of which the ledger has news.
    fn conclude(
        &mut self,
        mut movements: Vec<(Arc<str>, Movement)>,
        watched: Duration,
        ledger: &mut Ledger,
        unix_time: Duration,
    ) -> Vec<(Arc<str>, Movement)> {
        self.seat.into_iter().for_each(|seat| ledger.book_mut().seats.take(seat));
        let (seats, is_fresh) = (&ledger.book().seats.clone(), !self.is_reading_old);
        let reader = Reader { writer: ledger.writer, seat: self.seat, seats, is_fresh };
        let mut tags = BTreeSet::from_iter(movements.iter().map(|it| TenantTag::of(&it.0)));
        if is_fresh {
            if std::mem::replace(&mut self.seats, seats.clone()) != *seats {
                self.disputed.append(&mut self.contested);
            }
            tags.extend(std::iter::from_fn(|| self.disputed.pop_first()).take(MOST_REPORTS));
            self.is_behind |= !self.disputed.is_empty();
        }
        for (&cluster, book) in &ledger.books {
            let reviewed = self.reviewed.insert(cluster, book.tenures.clone()).unwrap_or_default();
            tags.extend(book.tenures.differing_from(&reviewed).map(|it| it.0));
        }
        tags.extend(self.disown(watched));
        for &tag in &tags {
            let followed = self.follow_tag(tag, &reader, ledger, unix_time);
            movements.extend(followed.map(|name| (name, Movement::Followed)));
        }
        tags.extend(self.awaited.keys().map(|it| it.0));
        let has_erased = self.erase_replaced(tags, watched, ledger, unix_time);
        if has_erased || movements.iter().any(|it| it.1 == Movement::Removed) {
            ledger.books.values_mut().for_each(|book| book.forget_oldest(millis(unix_time)));
        }
        movements
    }

    /// Gives up on names that this router never listed. A file that lacks many is probably the wrong one.
    fn disown(&mut self, watched: Duration) -> Vec<TenantTag> {
        self.watched += if self.has_tenants { watched } else { Duration::ZERO };
        let wait = if self.unlisted.len() <= FEW_NAMES { TIME_TO_REMOVE } else { TIME_TO_GIVE_UP };
        let first = self.unlisted.iter().take(FEW_NAMES.saturating_sub(self.disowned.len()));
        let due = Vec::from_iter(first.filter(|it| *it.1 + wait <= self.watched).map(|it| *it.0));
        due.iter().for_each(|tag| _ = self.unlisted.remove(tag));
        self.disowned.extend(&due);
        due
    }

    /// Brings the ledger up to date with the last reading of one name, and says whether the roster
    /// has changed. A reading does that for all.
    pub fn follow(&mut self, name: &str, ledger: &mut Ledger, unix_time: Duration) -> bool {
        let seats = &ledger.book().seats.clone();
        let reader = Reader { writer: ledger.writer, seat: self.seat, seats, is_fresh: false };
        self.follow_tag(TenantTag::of(name), &reader, ledger, unix_time).is_some()
    }

    fn follow_tag(
        &mut self,
        tag: TenantTag,
        reader: &Reader,
        ledger: &mut Ledger,
        now: Duration,
    ) -> Option<Arc<str>> {
        self.contested.remove(&tag);
        ledger.bury(tag, now);
        if self.names.get(tag).is_none() {
            if ledger.book().tenures.get(tag).is_none_or(|it| it.living().next().is_none()) {
                self.disowned.remove(&tag);
                self.unlisted.remove(&tag);
            } else if !self.disowned.contains(&tag) {
                self.unlisted.entry(tag).or_insert(self.watched);
            }
            return None;
        }
        let mut moved = None;
        self.names.update(tag, |sighting| {
            let followed = sighting.follow(tag, reader, ledger, now);
            let set = if reader.is_fresh { &mut self.contested } else { &mut self.disputed };
            set.extend(followed.is_disputed.then_some(tag));
            moved = followed.has_moved.then(|| sighting.name.clone());
        });
        moved
    }

    /// Consents to the erasure of holders whose keys were all replaced or whose names are gone, unless
    /// this router's own file says otherwise. Removes those that every router has given up, and says whether any was.
    fn erase_replaced(
        &mut self,
        tags: BTreeSet<TenantTag>,
        watched: Duration,
        ledger: &mut Ledger,
        now: Duration,
    ) -> bool {
        let (waited, mut seats) = (std::mem::take(&mut self.awaited), ledger.book().seats.clone());
        let mut has_erased = false;
        for tag in tags {
            let sighting = self.names.get(tag);
            let own = self.disowned.contains(&tag).then(|| ledger.book().tenures.get(tag).cloned());
            let own = own.flatten().unwrap_or_default();
            ledger.revise(tag, now, |holder| {
                // Another cluster has another file.
                let is_disowned = own.holders.binary_search_by_key(&holder.id, |it| it.id).is_ok();
                let is_wanted = || sighting.is_some_and(|it| it.stands_by(holder));
                if holder.is_dead() || !is_disowned && (!holder.is_in_doubt() || is_wanted()) {
                    return self.seat.into_iter().for_each(|seat| holder.dissent(seat));
                }
                self.seat.into_iter().for_each(|seat| holder.consent(seat));
                let silent = Vec::from_iter(seats.taken().filter(|&it| !holder.has_consent_of(it)));
                // Otherwise this router's file may be older than the holder.
                let is_witnessed =
                    !holder.is_open() || sighting.is_some_and(|it| it.has_stood_by(holder));
                let waited = (waited.get(&(tag, holder.id)))
                    .filter(|_| !self.is_out_of_touch && (is_witnessed || silent.is_empty()))
                    .map_or(Duration::ZERO, |&it| it + watched);
                let is_agreed = !self.is_out_of_touch && silent.is_empty();
                let is_over = is_disowned && holder.has_consent_of_claimants()
                    || is_witnessed && holder.trail.is_left_behind();
                if is_agreed && is_over || waited >= TIME_TO_GIVE_UP {
                    silent.into_iter().for_each(|seat| seats.vacate(seat));
                    holder.remove();
                    has_erased = true;
                } else {
                    self.awaited.insert((tag, holder.id), waited);
                }
            });
        }
        ledger.book_mut().seats = seats;
        has_erased
    }
}

/// Completes the ids that an earlier release saved, where `new` has their keys.
fn widened(old: &Keys, new: &Keys) -> Keys {
    let full: BTreeMap<_, _> = new.iter().map(|key| (key.short(), *key)).collect();
    old.iter().map(|key| *full.get(key).unwrap_or(key)).collect()
}

impl Absence {
    fn extend(&mut self, by: Duration, has_others: bool) {
        self.lasted += by;
        self.among_others += if has_others { by } else { Duration::ZERO };
    }

    fn report(&mut self) -> Option<Movement> {
        if self.among_others >= TIME_TO_REMOVE {
            return Some(Movement::Removed);
        }
        let was_overdue =
            std::mem::replace(&mut self.is_overdue, self.lasted >= TIME_TO_END_REQUESTS);
        (self.is_overdue && !was_overdue).then_some(Movement::Overdue)
    }
}
