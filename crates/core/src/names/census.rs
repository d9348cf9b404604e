//! What one router's workers offer, and what follows from that for the ledger and for clients.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};

use super::lots::{self, Lots};
use super::{Names, Reach, Served, Standing};
use crate::ledger::{Ledger, Listing, Presence, Sense, Shares, Sighting, Traits, Window};
use crate::model::{KeySeed, ModelSpec};
use crate::offer::Offer;
use crate::wire::Load;
use crate::wire::Slot;
use crate::{TenantTag, Time};

/// How long workers are waited for that were stopped on purpose, and others that are missing. Until
/// then a request that only they could serve is told to retry. A large engine loads for minutes.
const LEFT_PATIENCE: Duration = Duration::from_secs(15 * 60);
const LOST_PATIENCE: Duration = Duration::from_secs(60 * 60);
/// The same if another model's engine lists the name too, as when a model is being replaced. It
/// outlasts a bridge's restart, and the name then stays with the other model.
const LEFT_PATIENCE_IF_WANTED: Duration = Duration::from_secs(10);
const LOST_PATIENCE_IF_WANTED: Duration = Duration::from_secs(60);
/// The time that other routers have to say that overdue workers are here.
const OVERDUE_PATIENCE: Duration = Duration::from_secs(5);
/// These are counted in ticks that really ran, so a router that wakes from a pause blames nobody.
/// A worker is closed once it has had no lease for the first. The second outlasts the time in which
/// nodes redial, so that whoever links first does not take every session.
const SILENT_TICKS: u32 = 4;
const OPENING_TICKS: u32 = 7;
/// A bridge that wakes from a pause calls its engine down until it has heard from it again.
const DOWN_TICKS: u32 = 20;
/// A version keeps its sessions for so long after a link has broken, which may only have been reset.
pub(super) const REDIAL_TICKS: u32 = 30;
/// After the router's own absence, a version that it has yet to hear from keeps its sessions for so
/// long. Linking takes a redial and several round trips, of up to 0.8 s each.
pub(super) const LINKING_TICKS: u32 = 70;
/// A longer gap between two ticks is an absence of the router. A shorter one costs it no link, so it
/// cannot explain why a version is missing.
const PAUSE: Duration = Duration::from_secs(3);
/// Naming every worker of a sighting would make the ledger grow with adapters times engines, and
/// change with each that starts. The lowest hashes are a sample on which routers agree.
const WITNESSES: usize = 8;
/// Names are kept for good, and every node has a copy. Further ones are known only while offered.
const MAX_LISTINGS: usize = 100_000;

/// The part of a worker's load that says what it serves.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Report {
    offer: Option<Arc<Offer>>,
    pub is_up: bool,
    is_stalled: bool,
    is_down: bool,
    is_draining: bool,
    engine: Option<u32>,
}

impl Report {
    pub fn of(load: &Load) -> Self {
        let is_up = !load.down && !load.stalled;
        let bridged = load.engine.unwrap_or_default();
        let is_down = load.down && !bridged.is_healthy;
        let (offer, is_stalled) = (load.offer.clone(), !is_up && !is_down);
        Self {
            offer,
            is_up,
            is_stalled,
            is_down,
            is_draining: load.draining,
            engine: bridged.shared_id,
        }
    }
}

#[derive(Clone)]
struct Worker {
    /// A hash of its name, or of its engine if that may pass to a worker of another name.
    id: u32,
    name: Arc<str>,
    spec: Arc<ModelSpec>,
    shares: Option<Arc<Shares>>,
    /// That of its model's name, as of the last review.
    window: Option<Window>,
    report: Report,
    is_leaving: bool,
    silent_ticks: u32,
    open_ticks: u32,
    down_ticks: u32,
}

impl Worker {
    fn is_stopping(&self) -> bool {
        self.is_leaving || self.report.is_draining
    }

    /// The window that its engine tells.
    fn own_window(&self) -> Option<u32> {
        self.report.offer.as_ref()?.window
    }

    fn is_admitted(&self) -> bool {
        self.window.is_none_or(|it| it.admits(self.own_window()))
    }

    fn reach(&self) -> Reach {
        if !self.report.is_up
            || !self.is_admitted()
            || self.is_stopping()
            || self.silent_ticks >= SILENT_TICKS
        {
            return Reach::Closed;
        }
        if self.open_ticks < OPENING_TICKS { Reach::Opening } else { Reach::Open }
    }

    /// How far it keeps its version's sessions while it is closed.
    fn hold(&self) -> Reach {
        if self.reach() > Reach::Closed
            || !self.is_admitted()
            || self.is_stopping()
            || self.down_ticks >= DOWN_TICKS
        {
            return Reach::Closed;
        }
        let is_stalled = self.report.is_stalled && self.silent_ticks < SILENT_TICKS;
        if is_stalled { Reach::Stalled } else { Reach::Quiet }
    }

    fn version(&self) -> Version {
        let share = self.report.offer.as_deref().and_then(|it| it.share(self.shares.as_deref()));
        (self.spec.name.clone(), share.map(|(version, _)| version.to_owned()))
    }

    fn offers(&self) -> impl Iterator<Item = (Key<'_>, Traits)> {
        let (model, offer) = (&*self.spec.name, self.report.offer.as_deref());
        let others = offer.into_iter().flat_map(|it| {
            let aliases = it.aliases.iter().map(|name| (&**name, Sense::Alias));
            aliases.chain(it.adapters.iter().map(|name| (&**name, Sense::Adapter)))
        });
        let names = [(model, Sense::Own)].into_iter().chain(others);
        names.map(move |(name, sense)| {
            ((model, name), Traits::of(sense, offer, self.shares.as_deref()))
        })
    }
}

impl Traits {
    pub(super) fn of(sense: Sense, offer: Option<&Offer>, shares: Option<&Shares>) -> Self {
        let share = offer.and_then(|it| it.share(shares));
        Self {
            sense,
            share: share.map(|(version, percent)| (version.into(), percent)),
            only_tenant: offer.and_then(|it| it.only_tenant.clone()),
            ignores_salts: offer.is_some_and(|it| it.ignores_salts),
            kind: offer.map(|it| it.kind).unwrap_or_default(),
            cannot_force_calls: offer.is_some_and(|it| it.cannot_force_calls),
            reasoning: offer.map(|it| it.reasoning).unwrap_or_default(),
            weights: offer.and_then(|it| it.version.clone()),
        }
    }
}

/// A model's name, and one by which clients ask for it.
type Key<'a> = (&'a str, &'a str);

/// A model's name, and a version that takes a share of its sessions.
type Version = (String, Option<String>);

/// What the linked workers offer.
type Claims<'a> = BTreeMap<Key<'a>, BTreeMap<Traits, OfferClaim>>;

/// The workers that offer one thing.
#[derive(Clone)]
struct OfferClaim {
    /// That of the best placed.
    reach: Reach,
    witnesses: BTreeSet<u32>,
}

impl OfferClaim {
    fn add(&mut self, other: &Self) {
        if self.reach == Reach::Closed {
            self.clone_from(other);
        } else if other.reach > Reach::Closed {
            self.reach = self.reach.max(other.reach);
            self.note(other.witnesses.iter().copied());
        }
    }

    fn note(&mut self, workers: impl Iterator<Item = u32>) {
        self.witnesses.extend(workers);
        while self.witnesses.len() > WITNESSES {
            self.witnesses.pop_last();
        }
    }
}

fn patience(presence: Presence, is_wanted: bool) -> Duration {
    match (presence, is_wanted) {
        (Presence::Overdue, _) => OVERDUE_PATIENCE,
        (Presence::Left, false) => LEFT_PATIENCE,
        (Presence::Left, true) => LEFT_PATIENCE_IF_WANTED,
        (Presence::Here | Presence::Lost, false) => LOST_PATIENCE,
        (Presence::Here | Presence::Lost, true) => LOST_PATIENCE_IF_WANTED,
    }
}

/// A change for the ledger.
pub struct Relisting {
    pub model: String,
    pub name: Arc<str>,
    pub listing: Listing,
}

#[derive(Default)]
pub struct Census {
    workers: HashMap<Slot, Worker>,
    /// Each as it was before it closed or changed its offer, since the last review.
    gone: Vec<(Worker, Presence)>,
    /// What operators had set at the last review, by model.
    shares: BTreeMap<Arc<str>, Arc<Shares>>,
    /// The models of which a worker has ever been linked.
    met: BTreeSet<String>,
    /// That of every worker, since it follows from the cluster secret.
    key_seed: Option<KeySeed>,
    /// Since when each sighting has stood as it does, with no open worker at this router.
    missed: HashMap<(String, String, Traits, Presence), Time>,
    /// The listings that had an open worker at the last review.
    held: HashSet<(String, String)>,
    /// The ticks since the router was last paused or without workers, up to [`LINKING_TICKS`], and
    /// the versions that have been heard from in them.
    linking_ticks: u32,
    linked: HashSet<Version>,
    /// The ticks since each version lost a link, unless it has made another. At [`REDIAL_TICKS`] one
    /// with no link left is dead, and is not awaited.
    unlinked: HashMap<Version, u32>,
    ticked: Time,
    /// When the first of those is to be given up.
    review_at: Option<Time>,
}

impl Census {
    pub const TICK: Duration = Duration::from_millis(100);
    /// The time in which the most distant worker links.
    pub const LINKING: Duration = Self::TICK.saturating_mul(LINKING_TICKS);

    pub fn join(&mut self, slot: Slot, name: Arc<str>, spec: Arc<ModelSpec>) {
        self.met.insert(spec.name.clone());
        self.key_seed = Some(spec.key_seed);
        let (report, is_leaving, silent_ticks, open_ticks, down_ticks) = Default::default();
        let id = TenantTag::of(&name).0 as u32;
        let shares = self.shares.get(&*spec.name).cloned();
        let worker = Worker {
            id,
            name,
            spec,
            shares,
            window: None,
            report,
            is_leaving,
            silent_ticks,
            open_ticks,
            down_ticks,
        };
        self.workers.insert(slot, worker);
    }

    pub fn report(&mut self, slot: Slot, report: Report) {
        self.change(slot, |worker| {
            (worker.id, worker.report) = (report.engine.unwrap_or(worker.id), report)
        });
    }

    /// The worker has said that it is stopping.
    pub fn note_leaving(&mut self, slot: Slot) {
        self.change(slot, |worker| worker.is_leaving = true);
    }

    pub fn leave(&mut self, slot: Slot) {
        if let Some(worker) = self.workers.get(&slot).filter(|it| !it.is_stopping()) {
            let may_redial = worker.silent_ticks < REDIAL_TICKS && worker.down_ticks < DOWN_TICKS;
            let ticks = if may_redial { 0 } else { REDIAL_TICKS - 1 };
            let known = self.unlinked.entry(worker.version()).or_insert(ticks);
            *known = ticks.min(*known);
        }
        self.change(slot, |worker| worker.report.is_up = false);
        self.workers.remove(&slot);
        if self.workers.is_empty() {
            self.begin_linking();
        }
    }

    fn begin_linking(&mut self) {
        // The router's own absence may explain a loss that is so recent.
        self.unlinked.retain(|_, ticks| *ticks == REDIAL_TICKS);
        self.linking_ticks = 0;
        self.linked.clear();
    }

    /// Call it every [`TICK`](Self::TICK). It says whether a review is due.
    pub fn tick(&mut self, now: Time, has_lease: impl Fn(Slot) -> bool) -> bool {
        let mut has_changed = self.review_at.is_some_and(|at| at <= now);
        for (&slot, worker) in &mut self.workers {
            let (before, held) = (worker.reach(), worker.hold());
            let silent_ticks = worker.silent_ticks.saturating_add(1);
            worker.silent_ticks = if has_lease(slot) { 0 } else { silent_ticks };
            let is_open = worker.reach() > Reach::Closed;
            worker.open_ticks = if is_open { worker.open_ticks.saturating_add(1) } else { 0 };
            let down_ticks = worker.down_ticks.saturating_add(1);
            worker.down_ticks = if worker.report.is_down { down_ticks } else { 0 };
            has_changed |= worker.reach() != before || worker.hold() != held;
            if before > Reach::Closed && !is_open {
                self.gone.push((worker.clone(), Presence::Lost));
            }
        }
        let was_paused = now - std::mem::replace(&mut self.ticked, now) > PAUSE;
        if was_paused || self.workers.values().all(|it| it.silent_ticks > 0) {
            has_changed |= self.linking_ticks > 0;
            self.begin_linking();
            return has_changed;
        }
        self.unlinked.retain(|version, ticks| {
            let is_ending = *ticks + 1 == REDIAL_TICKS;
            (*ticks, has_changed) = (REDIAL_TICKS.min(*ticks + 1), has_changed || is_ending);
            !is_ending || !self.workers.values().any(|it| it.version() == *version)
        });
        if self.linking_ticks < LINKING_TICKS {
            let heard = |it: &&Worker| it.silent_ticks == 0 && it.report.offer.is_some();
            let known = self.linked.len();
            self.linked.extend(self.workers.values().filter(heard).map(Worker::version));
            self.linking_ticks += 1;
            has_changed |= self.linked.len() > known || self.linking_ticks == LINKING_TICKS;
        }
        has_changed
    }

    fn change(&mut self, slot: Slot, change: impl FnOnce(&mut Worker)) {
        let Some(worker) = self.workers.get_mut(&slot) else { return };
        let before = worker.clone();
        change(worker);
        if worker.report.offer.is_some() && before.report.offer.is_none() {
            self.linked.insert(worker.version());
            self.unlinked.remove(&worker.version());
        }
        let was_open = before.reach() > Reach::Closed;
        if worker.reach() == Reach::Closed {
            worker.open_ticks = 0;
            if was_open || worker.is_stopping() && !before.is_stopping() {
                let presence = if worker.is_stopping() { Presence::Left } else { Presence::Lost };
                self.gone.push((before, presence));
            }
        } else if was_open {
            self.gone.push((before, Presence::Left));
        }
    }

    /// A new share takes effect as if the version's bridges had been started again with it. Returns
    /// the earlier shares.
    fn take_shares(&mut self, ledger: &Ledger) -> BTreeMap<Arc<str>, Arc<Shares>> {
        let earlier = std::mem::replace(&mut self.shares, ledger.shares());
        if earlier == self.shares {
            return earlier;
        }
        for worker in self.workers.values_mut() {
            let was_linked = self.linked.contains(&worker.version());
            worker.shares = self.shares.get(&*worker.spec.name).cloned();
            self.linked.extend(was_linked.then(|| worker.version()));
        }
        earlier
    }

    /// The models that are about to be served and have no window, each with the least of its
    /// engines'. Put those in the ledger before a review.
    pub fn first_windows(&self, ledger: &Ledger) -> BTreeMap<String, Option<u32>> {
        let is_first = |it: &&Worker| {
            it.spec.is_engine()
                && it.report.is_up
                && it.report.offer.is_some()
                && ledger.serves(&it.spec)
                && ledger.window(&it.spec.name).is_none()
        };
        let models =
            BTreeSet::from_iter(self.workers.values().filter(is_first).map(|it| &it.spec.name));
        let least = |model: &String| {
            let own = self.workers.values().filter(|it| it.spec.name == *model);
            (model.clone(), own.filter_map(Worker::own_window).min())
        };
        models.into_iter().map(least).collect()
    }

    fn take_windows(&mut self, ledger: &Ledger) {
        let changes = self.workers.iter().filter_map(|(&slot, worker)| {
            let window = ledger.window(&worker.spec.name).filter(|_| worker.spec.is_engine());
            (window != worker.window).then_some((slot, window))
        });
        for (slot, window) in Vec::from_iter(changes) {
            self.change(slot, |worker| worker.window = window);
        }
    }

    fn turned_away(&self) -> BTreeMap<Arc<str>, String> {
        let objection = |it: &Worker| {
            Some((it.name.clone(), it.window?.objection(&it.spec.name, it.own_window())?))
        };
        self.workers.values().filter(|it| it.report.is_up).filter_map(objection).collect()
    }

    fn withheld(&self, ledger: &Ledger) -> BTreeSet<Key<'_>> {
        let offers = self.workers.values().filter_map(|it| Some((it, it.report.offer.as_ref()?)));
        (offers.filter(|(it, offer)| !offer.withheld.is_empty() && ledger.serves(&it.spec)))
            .flat_map(|(it, offer)| offer.withheld.iter().map(|name| (&*it.spec.name, &**name)))
            .collect()
    }

    /// Until a name is defined its workers count as closed. Then only those that fit it count.
    fn claims(&self, ledger: &Ledger) -> Claims<'_> {
        let mut alike = HashMap::default();
        for worker in self.workers.values() {
            let reach = match ledger.definition(&worker.spec.name) {
                Some(it) if it == worker.spec.definition() => worker.reach(),
                Some(_) => continue,
                None => Reach::Closed,
            };
            let claim = OfferClaim { reach, witnesses: [worker.id].into() };
            let kind = alike.entry((&worker.spec.name, &worker.report.offer, reach));
            kind.and_modify(|(it, _): &mut (OfferClaim, _)| it.add(&claim))
                .or_insert((claim, worker));
        }
        let mut claims = Claims::new();
        for (claim, worker) in alike.into_values() {
            for (key, mut traits) in worker.offers() {
                // An engine that is down has not shown whom it serves.
                if !worker.report.is_up {
                    (traits.only_tenant, traits.ignores_salts) = (None, false);
                }
                let entry = claims.entry(key).or_default().entry(traits);
                entry.and_modify(|it| it.add(&claim)).or_insert_with(|| claim.clone());
            }
        }
        claims
    }

    /// The changes that the ledger needs.
    ///
    /// A router writes that workers have gone once, when it sees them go, and that they are here
    /// whenever the ledger says otherwise. So routers that reach different workers soon fall quiet.
    /// None gives up workers that are said to be here, without first letting the others object.
    pub fn review(&mut self, ledger: &Ledger, now: Time) -> Vec<Relisting> {
        let earlier_shares = self.take_shares(ledger);
        self.take_windows(ledger);
        let (gone, mut missed) = (std::mem::take(&mut self.gone), HashMap::default());
        let departures = gone.iter().flat_map(|(worker, presence)| {
            worker.offers().map(move |offered| (offered, (worker.id, *presence)))
        });
        let departures: HashMap<_, _> = departures.collect();
        let is_open = |it: &&Worker| it.reach() > Reach::Closed && ledger.serves(&it.spec);
        let open: HashSet<_> = self.workers.values().filter(is_open).map(|it| it.id).collect();
        let departed: HashSet<_> = gone.iter().map(|(it, _)| it.id).collect();
        let (mut claims, unlisted) = (self.claims(ledger), Listing::default());
        claims.values_mut().for_each(|it| it.retain(|_, it| it.reach > Reach::Closed));

        let mut listings: BTreeMap<_, _> = ledger.listings().collect();
        let mut last_places = HashMap::<&str, u32>::default();
        for (&(_, name), listing) in listings.iter().filter(|(_, it)| !it.sightings.is_empty()) {
            let last = last_places.entry(name).or_default();
            *last = listing.place.max(*last);
        }
        let withheld = self.withheld(ledger);
        for &key in claims.keys().chain(&withheld) {
            if listings.len() < MAX_LISTINGS {
                listings.entry(key).or_insert(&unlisted);
            }
        }

        let mut offered_by = HashMap::<&str, Vec<&str>>::default();
        for (&(model, name), _) in claims.iter().filter(|(_, it)| !it.is_empty()) {
            offered_by.entry(name).or_default().push(model);
        }

        let (mut changes, mut review_at, mut held) = (Vec::new(), None, HashSet::default());
        for (key @ (model, name), old) in listings {
            let mut claimed = claims.remove(&key).unwrap_or_default();
            let is_wanted = offered_by.get(name).is_some_and(|models| !models.contains(&model));
            let owned_key = (model.to_owned(), name.to_owned());
            // Another router has withdrawn a name that this one has served throughout.
            let keeps_place = !old.sightings.is_empty() || self.held.contains(&owned_key);
            held.extend((!claimed.is_empty()).then_some(owned_key));
            let is_known = |traits: &Traits| {
                old.sightings.iter().any(|it| it.presence == Presence::Here && it.traits == *traits)
            };
            let fresh = claimed.keys().filter(|it| it.share.is_some() && !is_known(it));
            let (fresh, mut sightings) = (Vec::from_iter(fresh.cloned()), BTreeSet::new());
            for mut it in old.sightings.iter().cloned() {
                // A version is most likely to be rolled back while its engines hang.
                // One whose share has just been unset takes nothing until a bridge gives its own.
                let set = |version: &str| {
                    let [is, was] = [&self.shares, &earlier_shares]
                        .map(|shares| shares.get(model)?.get(version).copied());
                    is.or((was.is_some() && it.presence != Presence::Here).then_some(0))
                };
                let weights = it.traits.weights.as_deref();
                it.traits.share =
                    weights.map(String::from).zip(weights.and_then(set)).or(it.traits.share);
                let departure = departures.get(&(key, it.traits.clone()));
                if let Some(mut claim) = claimed.remove(&it.traits) {
                    // Unless this router has seen the others go, they may be beyond its reach.
                    if it.presence == Presence::Here {
                        let is_unseen = |it: &u32| !open.contains(it) && !departed.contains(it);
                        claim.note(it.witnesses.into_iter().filter(is_unseen));
                    }
                    (it.witnesses, it.presence) = (claim.witnesses, Presence::Here);
                    sightings.insert(it);
                    continue;
                }
                if let Some(&(worker, presence)) = departure.filter(|(_, new)| *new > it.presence) {
                    (it.witnesses, it.presence) = ([worker].into(), presence);
                }
                if !it.witnesses.is_empty() && it.witnesses.iter().all(|it| open.contains(it)) {
                    continue;
                }
                // Their version has a new percentage, which counts unless a router still has them.
                let is_outdated = |new: &Traits| {
                    new.version() == it.traits.version() && new.share != it.traits.share
                };
                if it.presence == Presence::Here && fresh.iter().any(is_outdated) {
                    it.presence = Presence::Lost;
                }
                let id =
                    |it: &Sighting| (model.into(), name.into(), it.traits.clone(), it.presence);
                let mut since = self.missed.get(&id(&it)).copied().unwrap_or(now);
                if it.presence == Presence::Here && since + patience(it.presence, is_wanted) <= now
                {
                    (it.presence, since) = (Presence::Overdue, now);
                }
                let end = since + patience(it.presence, is_wanted);
                if now < end {
                    review_at = Some(review_at.map_or(end, |at| end.min(at)));
                    missed.insert(id(&it), since);
                    sightings.insert(it);
                }
            }
            sightings.extend(claimed.into_iter().map(|(traits, claim)| Sighting {
                traits,
                presence: Presence::Here,
                witnesses: claim.witnesses,
            }));
            if sightings != old.sightings {
                let next_place = || last_places.get(name).map_or(0, |last| last + 1);
                let place = if keeps_place { old.place } else { next_place() };
                let lots = match name == model {
                    true => lots::deal(&lots::recall(&old.lots, ledger.lots(model)), &sightings),
                    false => Lots::new(),
                };
                let listing = Listing { edition: old.edition + 1, place, sightings, lots };
                changes.push(Relisting { model: model.into(), name: name.into(), listing });
            } else if old.edition == 0 && withheld.contains(&key) {
                // As a withdrawn name it falls to no pattern, even while its bridge is away.
                let listing = Listing { edition: 1, ..Listing::default() };
                changes.push(Relisting { model: model.into(), name: name.into(), listing });
            }
        }
        (self.missed, self.review_at, self.held) = (missed, review_at, held);
        changes
    }

    pub fn names(&self, ledger: &Ledger) -> Names {
        let (mut claims, mut listings) = (self.claims(ledger), BTreeMap::new());
        let key_seed = self.key_seed.unwrap_or_default();
        let offered = self.workers.values().map(|it| (it.spec.name.clone(), it.spec.clone()));
        let defined =
            ledger.specs().map(|it| (it.name.clone(), ModelSpec { key_seed, ..it }.into()));
        let specs: HashMap<_, Arc<ModelSpec>> = offered.chain(defined).collect();
        let own_names = specs.keys().map(|name| (&**name, &**name));
        listings.extend(own_names.chain(claims.keys().copied()).map(|key| (key, None)));
        listings.extend(ledger.listings().map(|(key, listing)| (key, Some(listing))));

        let own_listings = ledger.listings().filter(|((model, name), _)| model == name);
        let lots: HashMap<_, _> =
            own_listings.map(|((model, _), it)| (model, Arc::new(it.lots.clone()))).collect();

        let holding = |it: &&Worker| it.hold() > Reach::Closed && ledger.serves(&it.spec);
        let holds = self.workers.values().filter(holding).map(|it| (it.hold(), it.version()));
        // Of a version's workers, the last counts.
        let holds = BTreeSet::from_iter(holds).into_iter().map(|(hold, it)| (it, hold)).collect();

        let mut audiences = HashMap::<_, BTreeSet<_>>::default();
        for worker in self.workers.values().filter(|it| !it.is_stopping()) {
            let Some(offer) = worker.report.offer.as_deref() else { continue };
            for name in [&worker.spec.name].into_iter().chain(&offer.aliases).chain(&offer.adapters)
            {
                let audience = (offer.only_tenant.clone(), offer.holder.clone());
                audiences.entry((&*worker.spec.name, &**name)).or_default().insert(audience);
            }
        }

        let served = listings.into_iter().map(|(key @ (model, name), listing)| {
            let claimed = claims.remove(&key).unwrap_or_default();
            let mut served = self.served(name, specs[model].clone(), listing, claimed, &holds);
            served.audiences = audiences.remove(&key).unwrap_or_default();
            served.lots = lots.get(model).cloned().unwrap_or_default();
            served.fleet_lots = ledger.lots(model).filter(|_| name == model).cloned();
            served.promoted = ledger.promoted(model);
            served.window = ledger.window(model).filter(|_| served.model.is_engine());
            let place =
                listing.filter(|it| !it.sightings.is_empty()).map_or(u32::MAX, |it| it.place);
            let right = (served.standing == Standing::Withdrawn, place, model != name, model);
            (Reverse(right), served)
        });
        let served = served.map(|(right, it)| ((right, it.name.clone()), it));
        let names = Names::new(BTreeMap::from_iter(served).into_values());
        let withheld = self.withheld(ledger).into_iter().map(|it| it.1.to_owned()).collect();
        Names {
            are_keyed: self.key_seed.is_some(),
            turned_away: self.turned_away(),
            withheld,
            ..names
        }
    }

    fn served(
        &self,
        name: &str,
        model: Arc<ModelSpec>,
        listing: Option<&Listing>,
        mut claimed: BTreeMap<Traits, OfferClaim>,
        holds: &HashMap<Version, Reach>,
    ) -> Served {
        let is_own = name == model.name;
        // A model that has been redefined as a stand-in must not answer for its engines' adapters.
        let listing = listing.filter(|_| is_own || model.is_engine());
        let sightings = || listing.into_iter().flat_map(|it| &it.sightings);
        let standing = |it: &Sighting| match it.presence {
            Presence::Here if self.met.contains(&model.name) => Standing::Present,
            Presence::Lost => Standing::Lost,
            Presence::Here | Presence::Left | Presence::Overdue => Standing::Away,
        };
        // The bridge of a dead engine goes on offering what that had. Only the ledger can tell when
        // it has been waited for long enough.
        let has_closed = claimed.values().any(|it| it.reach == Reach::Closed);
        claimed.retain(|_, it| it.reach > Reach::Closed || listing.is_none());
        let is_offered = !claimed.is_empty() || has_closed && sightings().next().is_some();
        let standing = match is_offered {
            true => Standing::Present,
            false => sightings().map(standing).max().unwrap_or(Standing::Withdrawn),
        };
        let reach = |it: &Sighting| {
            let version = (model.name.clone(), it.traits.version().map(str::to_owned));
            let may_link = self.linking_ticks < LINKING_TICKS && it.presence <= Presence::Lost;
            let unlinked = self.unlinked.get(&version);
            let is_dead = unlinked == Some(&REDIAL_TICKS);
            if may_link && !is_dead && !self.linked.contains(&version) {
                return Reach::Awaited;
            }
            let may_redial = unlinked.is_some() && !is_dead;
            let otherwise = if may_redial { Reach::Quiet } else { Reach::Closed };
            holds.get(&version).copied().unwrap_or(otherwise)
        };
        let mut workers = BTreeMap::from_iter(sightings().map(|it| (it.traits.clone(), reach(it))));
        workers.extend(claimed.into_iter().map(|(traits, claim)| (traits, claim.reach)));
        let first = workers.keys().next().map_or(Sense::Adapter, |it| it.sense);
        let sense = if is_own { Sense::Own } else { first };
        let workers = workers.into_iter().filter(|(it, _)| it.sense == sense).collect();
        let shares = self.shares.get(&*model.name).cloned();
        Served {
            name: name.into(),
            model,
            sense,
            standing,
            workers,
            abroad: Vec::new(),
            lots: Arc::default(),
            fleet_lots: None,
            promoted: Vec::new(),
            shares,
            window: None,
            audiences: BTreeSet::new(),
        }
    }
}
