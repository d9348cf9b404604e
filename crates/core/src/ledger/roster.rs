//! What one router has seen in its tenants file, and which holders it takes to have left.
//!
//! This decides only what is kept and what is erased: a stranger's keys reach no earlier cache
//! whatever a router has seen. A file that is being rewritten may parse and yet lack tenants, so the
//! requests of a missing tenant end after a short absence, and its cache after a longer one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::book::Heritage;
use super::holder::Keys;
use super::legacy::OldRoster;
use super::{Ledger, millis};

pub const TIME_TO_END_REQUESTS: Duration = Duration::from_millis(2500);
pub const TIME_TO_REMOVE: Duration = Duration::from_millis(7500);
/// By this time after a start or a pause, a router has heard the ledger from other nodes.
pub(super) const TIME_TO_HEAR: Duration = Duration::from_secs(3);

/// The keys of each name in a tenants file.
pub type Entries<'a> = BTreeMap<&'a Arc<str>, &'a Keys>;

/// A router keeps it on disk, to notice what changed while it was down.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Roster {
    names: BTreeMap<Arc<str>, Sighting>,
    #[serde(skip)]
    readings: u64,
    /// Whether the router has run without a break since the last reading.
    #[serde(skip)]
    is_awake: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Sighting {
    /// The last that the name had, so an empty list does not replace them.
    keys: Keys,
    #[serde(skip)]
    absence: Option<Absence>,
    untold: Option<Untold>,
    /// The router knows of no earlier keys, and has not yet compared these with a holder's.
    #[serde(skip)]
    is_new: bool,
}

/// An edit that was made while the router was away. It may stand for several, which others have
/// seen, so the ledger is told only once it has had time to hear of those.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Untold {
    old: Keys,
    #[serde(skip)]
    waited: Duration,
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
    /// The ledger has been told of an edit that was made while the router was away.
    Told,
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
        let sighting = |(name, keys): (Arc<str>, Keys)| {
            let keys = file.get(&name).map_or_else(|| keys.clone(), |new| widened(&keys, new));
            (name, Sighting { keys, ..Sighting::default() })
        };
        let names: BTreeMap<_, _> = old.entries().map(sighting).collect();
        // Without its ledger, nothing says which of a name's generations were whose.
        if ledger.book().heritage != Heritage::None {
            ledger.claim_heritage(names.iter().map(|(name, it)| (&**name, &it.keys)));
        }
        Self { names, ..Self::default() }
    }

    /// If not, a reading has no effect unless the file or the ledger has changed.
    pub fn is_waiting(&self) -> bool {
        self.names.values().any(|it| it.absence.is_some() || it.untold.is_some())
    }

    /// Call before the first reading after a pause.
    pub fn note_pause(&mut self) {
        self.is_awake = false;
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
        let was_away = !std::mem::replace(&mut self.is_awake, true);
        self.names.retain(|name, sighting| {
            if sighting.untold.as_mut().is_some_and(|untold| untold.is_due_after(watched)) {
                sighting.tell(name, ledger, unix_time);
                movements.push((name.clone(), Movement::Told));
            }
            let movement = match (file.get(name), &mut sighting.absence) {
                (Some(keys), _) => sighting.list(name, keys, was_away, ledger, unix_time),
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
                let keys = &sighting.keys;
                ledger.revise(name, unix_time, |holder| {
                    if holder.has_any(keys) || keys.is_empty() && !holder.is_dead() {
                        holder.remove();
                    }
                });
            }
            !is_gone
        });
        for (&name, &keys) in file {
            let sighting = self.names.entry(name.clone()).or_insert_with(|| {
                movements.push((name.clone(), Movement::Added));
                Sighting { keys: keys.clone(), is_new: true, ..Sighting::default() }
            });
            if sighting.untold.is_none() {
                ledger.revise(name, unix_time, |holder| holder.follow(keys));
            }
            if sighting.is_new && !keys.is_empty() && ledger.is_enrolled(name, keys) {
                sighting.is_new = false;
                ledger.revise(name, unix_time, |holder| holder.doubt_all_but(keys));
            }
        }
        if movements
            .iter()
            .any(|it| matches!(it.1, Movement::Removed | Movement::Replaced | Movement::Told))
        {
            ledger.books.values_mut().for_each(|book| book.forget_oldest(millis(unix_time)));
        }
        movements
    }

    /// The earliest reading that lost a tenant which `file` has again. The file is then still being
    /// written, so the time starts afresh for those that vanished with it or later. Those that
    /// vanished before are not held up, or repeated rewrites could put off a removal for ever.
    fn refilled_from(&self, file: &Entries) -> Option<u64> {
        let missing = self.names.iter().filter_map(|(name, it)| Some((name, it.absence?.since)));
        missing.filter(|(name, _)| file.contains_key(name)).map(|(_, since)| since).min()
    }
}

/// Completes the ids that an earlier release saved, where `new` has their keys.
fn widened(old: &Keys, new: &Keys) -> Keys {
    let full: BTreeMap<_, _> = new.iter().map(|key| (key.short(), *key)).collect();
    old.iter().map(|key| *full.get(key).unwrap_or(key)).collect()
}

impl Sighting {
    fn list(
        &mut self,
        name: &str,
        new: &Keys,
        was_away: bool,
        ledger: &mut Ledger,
        now: Duration,
    ) -> Option<Movement> {
        let was_missing = self.absence.take().is_some();
        if new.is_empty() || *new == self.keys {
            return was_missing.then_some(Movement::Returned);
        }
        self.tell(name, ledger, now);
        let old = widened(&std::mem::replace(&mut self.keys, new.clone()), new);
        self.is_new &= old.is_empty();
        self.untold = Some(Untold { old: old.clone(), waited: Duration::ZERO });
        if !was_away {
            self.tell(name, ledger, now);
        }
        Some(match (old.is_empty() || !old.is_disjoint(new), was_missing) {
            (true, true) => Movement::Returned,
            (true, false) => Movement::Rotated,
            (false, true) => Movement::Removed,
            (false, false) => Movement::Replaced,
        })
    }

    fn tell(&mut self, name: &str, ledger: &mut Ledger, now: Duration) {
        if let Some(Untold { old, .. }) = self.untold.take() {
            ledger.revise(name, now, |holder| holder.edit(&old, &self.keys));
        }
    }
}

impl Untold {
    fn is_due_after(&mut self, watched: Duration) -> bool {
        self.waited += watched;
        self.waited >= TIME_TO_HEAR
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
