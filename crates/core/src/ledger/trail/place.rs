//! What one router enters in a holder's trail as it reads its file.
//!
//! A router withdraws its own claim when it moves on to a list that overlaps it. It withdraws others'
//! too, or one that had died would bar every later key, but only where its own file cannot be older
//! than what they say. A router that still has a withdrawn list claims it again.

use serde::{Deserialize, Serialize};

use super::{Break, Claim, List, Stamp, Trail};
use crate::ledger::holder::Keys;
use crate::ledger::seats::{Seat, Seats};

/// A router, as it acts on its last reading.
pub(in crate::ledger) struct Reader<'a> {
    pub writer: u64,
    pub seat: Option<Seat>,
    pub seats: &'a Seats,
    /// It read its file after it had heard all that the ledger has. So a file that all routers share
    /// is no older than any claim, and one that differs from a claim is evidence against it.
    pub is_fresh: bool,
}

impl Reader<'_> {
    /// Whether that router has stopped, or was here before this one.
    fn has_outlasted(&self, stamp: &Stamp) -> bool {
        stamp.seat.is_none_or(|it| Some(it) == self.seat || !self.seats.is_taken(it))
    }
}

/// How far one router has come with one holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::ledger) struct Place {
    list: List,
    /// That of the last claim which it stood by.
    height: u64,
    /// The keys that it saw go, or that had gone before it came. Its file is late if it lists another
    /// that has gone.
    gone: Keys,
    /// As far as its own file has shown, the holder still has the name.
    pub stands_by: bool,
}

impl Place {
    /// The place of a router that has had these `readings`, if the last is the holder's.
    pub fn join(trail: &mut Trail, readings: &[List], reader: &Reader) -> Option<Self> {
        let list = readings.last()?;
        if !trail.admits(list) && (trail.is_broken() || trail.claim_of(list).is_none()) {
            return None;
        }
        Some(Self::enter(trail, readings, list, reader))
    }

    /// The same if `readings` lead on from a claim that has been out of touch, as a late store's has.
    pub fn catch_up(
        trail: &mut Trail,
        readings: &[List],
        reader: &Reader,
        may_be_rival: bool,
    ) -> Option<Self> {
        let from =
            readings.iter().rposition(|it| trail.claim_of(it).is_some() && trail.admits(it))?;
        let mut stamps = trail.claims().iter().flat_map(|claim| &claim.stamps);
        let is_behind = (may_be_rival || stamps.all(|it| reader.has_outlasted(it)))
            && !readings[from..].iter().any(|it| trail.came_after(it));
        is_behind.then(|| {
            let earlier = &Reader { is_fresh: false, ..*reader };
            let mut place = Self::enter(trail, &readings[..=from], &readings[from], earlier);
            readings[from + 1..].iter().for_each(|list| place.follow(trail, list, earlier));
            place
        })
    }

    /// The same if it overlaps only some claims, which puts the cache out of reach until routers agree.
    pub fn dispute(trail: &mut Trail, readings: &[List], reader: &Reader) -> Option<Self> {
        let list = readings.last()?;
        let is_related = trail.claims().iter().any(|it| it.list.overlaps(list));
        (is_related && !trail.is_broken() && trail.strangers_in(list).next().is_none())
            .then(|| Self::enter(trail, readings, list, reader))
    }

    fn enter(trail: &mut Trail, readings: &[List], list: &List, reader: &Reader) -> Self {
        // Keys that were revoked before the holder's first request may still be in other routers' files.
        let since = readings.windows(2).rposition(|it| !it[0].overlaps(&it[1]));
        let earlier = &readings[since.map_or(0, |at| at + 1)..];
        trail.note_gone(earlier.iter().flat_map(|it| it.without(list)));
        trail.explain_breaks(readings);
        let gone = trail.lost_keys().collect();
        let mut place = Self { list: list.clone(), height: 0, gone, stands_by: true };
        place.stand(trail, list, reader, trail.claim_of(list).is_none());
        place
    }

    /// Enters the hand-overs among `readings` that may have come after the holder began, and gives the
    /// place of a router that has seen one.
    pub fn recall(trail: &mut Trail, readings: &[List]) -> Option<Self> {
        let from = (readings.iter().rposition(|it| trail.began_with(it)))
            .or_else(|| readings.iter().position(|it| trail.has_had_any(it)))?;
        let last =
            (from..readings.len() - 1).find(|&at| !readings[at].overlaps(&readings[at + 1]))?;
        let (list, height) =
            (readings[last].clone(), trail.height_of(&readings[last]).unwrap_or(0));
        let gone = Keys::from_iter(readings[from..last].iter().flat_map(|it| it.without(&list)));
        trail.note_gone(gone.iter().copied());
        let mut place = Self { list, height, gone, stands_by: true };
        readings[last + 1..].iter().for_each(|list| place.leave(trail, list));
        Some(place)
    }

    /// A router that has no place here lists keys that are not the holder's. Says whether that is news.
    pub fn find(trail: &mut Trail, list: &List, reader: &Reader) -> bool {
        let is_foreign = trail.strangers_in(list).any(|it| !trail.has_had_any(it));
        let is_mixed = trail.follows_claims(list);
        if !is_mixed {
            trail.note_break(Break::Found(list.clone()), trail.height());
        } else if is_foreign && reader.is_fresh {
            trail.close();
        }
        !is_mixed
    }

    /// The router has read `list`, which need not be a change.
    pub fn follow(&mut self, trail: &mut Trail, list: &List, reader: &Reader) {
        if !self.stands_by || !self.list.overlaps(list) {
            self.leave(trail, list);
            if trail.admits(list) {
                *self = Self::enter(trail, &[], list, reader);
            }
        } else if trail.is_closed() {
            (self.list, self.gone) = (list.clone(), Keys::new());
        } else {
            let gone = Vec::from_iter(self.list.without(list));
            // Another claim of this list may be a late router's, which will move on to those keys.
            let is_first = gone.iter().any(|key| !trail.has_lost(*key) || self.gone.contains(key));
            trail.note_gone(gone.iter().copied());
            self.gone.extend(gone);
            let is_due = *list != self.list
                || !trail.has_passed(list)
                || reader.is_fresh && reader.seat.is_some();
            self.stand(trail, list, reader, is_first || is_due && trail.claim_of(list).is_none());
        }
    }

    fn leave(&mut self, trail: &mut Trail, list: &List) {
        if !self.list.overlaps(list) {
            match list.keys().any(|key| trail.has_lost(key)) {
                true => trail.close(),
                false => {
                    let seen = Break::Seen { from: self.list.id(), to: list.id() };
                    trail.note_break(seen, self.height);
                }
            }
        }
        (self.list, self.stands_by) = (list.clone(), false);
    }

    fn stand(&mut self, trail: &mut Trail, list: &List, reader: &Reader, must_claim: bool) {
        let stamps = |claim: &Claim| {
            let may_withdraw = self.may_withdraw(trail, claim, list, reader);
            Vec::from_iter(claim.stamps.iter().copied().filter(may_withdraw))
        };
        let over = Vec::from_iter(trail.claims().iter().flat_map(stamps));
        // Two routers must not each give up a claim for the other's.
        let top = |stamps: &[Stamp]| stamps.iter().map(|it| it.height).max();
        let kept = trail.claim_of(list).and_then(|claim| top(&claim.stamps));
        if must_claim || !over.is_empty() && kept <= top(&over) {
            let height = trail.height().max(self.height) + 1;
            trail.claim(list, Stamp { writer: reader.writer, height, seat: reader.seat });
        }
        trail.withdraw(over);
        let stamps = trail.claim_of(list).into_iter().flat_map(|claim| &claim.stamps);
        self.height = stamps.map(|it| it.height).fold(self.height, u64::max);
        self.list = list.clone();
        trail.explain_breaks(&[]);
        // This file has gone on without the break, or has let the old keys in beside the new. Whatever
        // it reads next would explain the break in either case.
        let is_mixed = trail.strangers_in(list).next().is_some();
        if reader.is_fresh && (trail.is_broken() || is_mixed) {
            trail.close();
        }
    }

    /// Which stamps of `claim` a router may withdraw as it goes from this place to `list`.
    fn may_withdraw(
        &self,
        trail: &Trail,
        claim: &Claim,
        list: &List,
        reader: &Reader,
    ) -> impl Fn(&Stamp) -> bool {
        let (is_same, overlaps) = (claim.list == *list, claim.list.overlaps(list));
        let (extra, is_last) =
            (Keys::from_iter(list.without(&claim.list)), claim.list == self.list);
        let is_late = extra.iter().any(|key| trail.has_lost(*key) && !self.gone.contains(key));
        let added = Keys::from_iter(list.without(&self.list).filter(|&key| !trail.has_lost(key)));
        let is_ahead = *list != self.list && extra.is_subset(&added);
        move |stamp| {
            if is_same {
                return stamp.seat.is_none() && reader.seat.is_some();
            }
            let is_own = stamp.writer == reader.writer || is_last && stamp.seat == reader.seat;
            let was_known = reader.is_fresh || stamp.height <= self.height && is_last;
            overlaps
                && (is_own || was_known && (is_ahead || reader.has_outlasted(stamp) && !is_late))
        }
    }
}
