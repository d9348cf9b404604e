//! What the ledger says of the tenants of one cluster.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::holder::{Holder, Keys};
use super::origins::{Origin, Origins};
use super::seats::Seats;
use super::shards::Shards;
use super::tenure::{Tenure, hash, is_of_holder};
use crate::{Generation, Tenant, TenantTag};

/// A dead holder is remembered so that a node that was down erases its blocks. It is forgotten once
/// it has been dead for this long, and so many others have died since.
const SHORTEST_MEMORY: Duration = Duration::from_secs(24 * 3600);
pub(super) const REMEMBERED_DEAD: usize = 10_000;
const EXACT_NEWCOMERS: usize = 1 << 14;

/// Whether an earlier release has left blocks, which it filed by their tenant's name alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Heritage {
    #[default]
    None,
    Unclaimed,
    /// A router has given them to the keys that the names had then.
    Claimed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Book {
    pub origins: Origins,
    #[serde(default)]
    pub seats: Seats,
    pub heritage: Heritage,
    pub has_purge: bool,
    /// Some router has had no tenants file, so the heritage has heirs that no record names.
    #[serde(default)]
    pub ran_without_file: bool,
    /// The names that got a new holder at a router that knew of no claim to the heritage. Each is here
    /// by its tag, or by its [`lot_of`] once there are many.
    #[serde(default)]
    pub newcomers: Shards<bool>,
    /// Holders that died before this time are forgotten.
    horizon: u64,
    pub tenures: Shards<Tenure>,
}

impl Book {
    pub fn of(tenures: Shards<Tenure>) -> Self {
        Self { tenures, ..Self::default() }
    }

    pub fn merge(&mut self, other: &Self) {
        self.origins.merge(&other.origins);
        self.seats.merge(&other.seats);
        self.heritage = self.heritage.max(other.heritage);
        self.has_purge |= other.has_purge;
        self.ran_without_file |= other.ran_without_file;
        other.newcomers.iter().for_each(|(lot, _)| self.newcomers.update(lot, |it| *it = true));
        self.forget_before(other.horizon);
        for (tag, theirs) in other.tenures.iter() {
            self.tenures.update(tag, |ours| absorb(ours, theirs, self.horizon));
        }
    }

    /// `None` if nothing here would change `known`.
    pub fn news_for(&self, known: &Self) -> Option<Self> {
        let mut tenures = Shards::default();
        for (tag, ours) in self.tenures.differing_from(&known.tenures) {
            let theirs = known.tenures.get(tag).cloned().unwrap_or_default();
            let mut merged = theirs.clone();
            absorb(&mut merged, ours, known.horizon);
            if merged != theirs {
                tenures.update(tag, |news: &mut Tenure| *news = ours.clone());
            }
        }
        let seats = self.seats.news_for(&known.seats);
        let mut newcomers = Shards::default();
        for (lot, _) in self.newcomers.differing_from(&known.newcomers) {
            newcomers.update(lot, |it| *it = true);
        }
        let is_news = self.origins.adds_to(&known.origins)
            || !seats.is_empty()
            || newcomers.len() > 0
            || self.heritage > known.heritage
            || self.has_purge && !known.has_purge
            || self.ran_without_file && !known.ran_without_file
            || self.horizon > known.horizon
            || tenures.iter().next().is_some();
        is_news.then_some(Self {
            tenures,
            seats,
            newcomers,
            origins: self.origins.clone(),
            ..*self
        })
    }

    /// The holder that `keys` begin if the name has none with any of them. Routers that know the
    /// same work out the same id, so it does not matter which serves the first request.
    pub fn newcomer(&self, tenure: &Tenure, keys: &Keys, now: u64) -> Holder {
        let had_one = |holder: &&Holder| keys.iter().any(|&key| holder.has_had(key));
        let earlier: Vec<_> = tenure.holders.iter().filter(had_one).map(|it| it.id).collect();
        let origin = self.origins.current().unwrap_or_default();
        // Whatever the clocks say, so that an earlier one that comes back within reach is served.
        let born = tenure.holders.iter().map(|it| it.born + 1).fold(now, u64::max);
        Holder::new(hash(&(origin, self.horizon, keys, earlier)), origin, born, keys)
    }

    /// Without a tenants file a name has one holder for good, who needs no record.
    pub fn keyless(&self, name: &str, tenure: &Tenure) -> Holder {
        let may_inherit = tenure.holders.is_empty();
        // The open tenant's heritage is what its engine cached before it had a bridge.
        let origin = match may_inherit && name == Tenant::OPEN {
            true => Origin::Heritage,
            false => self.origins.of_keyless(TenantTag::of(name), may_inherit),
        };
        match may_inherit && origin == Origin::Heritage {
            true => Holder::heir(tenure.floor(), &Keys::new()),
            false => Holder::new(hash(&origin), origin, 0, &Keys::new()),
        }
    }

    /// Whether `generation` is of a holder whose id was made here, with or without keys.
    pub fn has_begun(&self, tenure: &Tenure, generation: Generation) -> bool {
        tenure.holder_in(generation).is_some_and(|holder| holder.inherited.is_none())
            || self.origins.drawn_and_used().any(|origin| is_of_holder(generation, hash(&origin)))
    }

    /// Of several holders with the same keys, the least is served.
    pub fn precedence(&self, holder: &Holder) -> (usize, u64) {
        (self.origins.rank(holder.origin), holder.born)
    }

    /// An heir may have been named before this ledger heard that the name had changed hands.
    pub fn reached<'a>(
        &self,
        tag: TenantTag,
        tenure: &'a Tenure,
        keys: &Keys,
    ) -> impl Iterator<Item = &'a Holder> {
        // A name that has merely appeared may have done so in a file that lagged.
        let has_changed_hands = move || {
            self.newcomers.get(replaced(tag)).is_some()
                || self.newcomers.get(tag).is_some()
                    && tenure.holders.iter().any(|it| it.is_tombstone)
        };
        let is_void = move |it: &Holder| it.inherited.is_some() && has_changed_hands();
        tenure.living().filter(move |it| it.is_reached_by(keys) && !is_void(it))
    }

    pub fn holder_of<'a>(&self, name: &str, tenure: &'a Tenure, keys: &Keys) -> Option<&'a Holder> {
        self.reached(TenantTag::of(name), tenure, keys).min_by_key(|it| self.precedence(it))
    }

    pub fn note_newcomer(&mut self, tag: TenantTag) {
        let is_exact = self.newcomers.len() < EXACT_NEWCOMERS || self.newcomers.get(tag).is_some();
        self.newcomers.update(if is_exact { tag } else { lot_of(tag) }, |it| *it = true);
    }

    pub fn note_replaced(&mut self, tag: TenantTag) {
        if self.heritage != Heritage::Claimed && self.newcomers.len() < EXACT_NEWCOMERS {
            self.newcomers.update(replaced(tag), |it| *it = true);
        }
    }

    pub fn may_be_newcomer(&self, tag: TenantTag) -> bool {
        [tag, lot_of(tag)].into_iter().any(|it| self.newcomers.get(it).is_some())
    }

    /// Applies `change` to each holder of a name, and notes the time in those that it changes.
    pub fn revise(&mut self, tag: TenantTag, now: u64, mut change: impl FnMut(&mut Holder)) {
        if self.tenures.get(tag).is_none() {
            return;
        }
        self.tenures.update(tag, |tenure| {
            for holder in &mut tenure.holders {
                let old = holder.clone();
                change(holder);
                if *holder != old {
                    holder.changed = now.max(old.changed).max(self.horizon);
                }
            }
        });
    }

    pub fn forget_oldest(&mut self, now: u64) {
        let mut deaths = Vec::new();
        for (_, tenure) in self.tenures.iter() {
            // A removal leaves a dead holder and a tombstone, which count as one.
            let dead = |is_tombstone| {
                tenure
                    .holders
                    .iter()
                    .filter(move |it| it.is_dead() && it.is_tombstone == is_tombstone)
            };
            deaths.extend(dead(dead(true).count() > dead(false).count()).map(|it| it.changed));
        }
        if let Some(excess) = deaths.len().checked_sub(REMEMBERED_DEAD).filter(|&it| it > 0) {
            let (older, first_kept, _) = deaths.select_nth_unstable(excess);
            let horizon = now.saturating_sub(SHORTEST_MEMORY.as_millis() as u64).min(*first_kept);
            if older.iter().any(|&death| death < horizon) {
                self.forget_before(horizon);
            }
        }
    }

    fn forget_before(&mut self, horizon: u64) {
        if horizon > self.horizon {
            self.horizon = horizon;
            for (tag, _) in self.tenures.clone().iter() {
                self.tenures.update(tag, |tenure| absorb(tenure, &Tenure::default(), horizon));
            }
        }
    }
}

/// Names share 16,384 lots, so that a cluster which never has a heritage keeps little for one.
fn lot_of(tag: TenantTag) -> TenantTag {
    TenantTag(tag.0 & 0x3fff)
}

/// Stands among the newcomers for a name whose earlier keys a router has seen go.
fn replaced(tag: TenantTag) -> TenantTag {
    TenantTag(!tag.0)
}

fn absorb(ours: &mut Tenure, theirs: &Tenure, horizon: u64) {
    ours.merge(theirs);
    ours.holders.retain(|holder| holder.changed >= horizon || !holder.is_dead());
}
