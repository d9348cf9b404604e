//! The requests that wait for something scarce, and which of them an overload sheds.
//!
//! They are ranked as weighted fair queueing would serve them. In an overload the line keeps only as
//! much work as will soon begin, so the dearest requests of the busiest tenants fall off its end.

use std::collections::BTreeSet;
use std::time::Duration;

use slab::Slab;

use super::elsewhere::Elsewhere;
use super::overload::{Beyond, Overload};
use super::tuning::{
    CHANCE, DESERTED, FULL_QUEUE_S, LITTLE_S, LONGEST_HOLD, MINOR, NEAR_SHARE, SETTLED,
    SHED_COUNTS_S, SLIGHT, UNDER_SHARE_S,
};
use super::usage::{Fading, Usage};
use quillpath_core::scheduler::{Meter, Priority, Standing};
use quillpath_core::wire::Traffic;
use quillpath_core::{DEADLINE, TenantTag, Time};

/// What one request asks for.
#[derive(Clone, Copy, Debug)]
pub struct Ask {
    pub tenant: TenantTag,
    pub weight: f32,
    /// At the door, in seconds of a worker's time.
    pub cost: f32,
    pub priority: Priority,
    /// It goes on with work that has been paid for, as a conversation's next turn does.
    pub is_turn: bool,
    /// Its tenant expects a backlog, which is therefore no sign that others overload the line.
    pub is_patient: bool,
    /// It is new work that workers have granted no link or no seat.
    pub awaits_grant: bool,
}

impl Default for Ask {
    fn default() -> Self {
        let (tenant, priority) = (TenantTag(0), Priority::default());
        let (is_turn, is_patient, awaits_grant) = Default::default();
        Self { tenant, weight: 1.0, cost: 1.0, priority, is_turn, is_patient, awaits_grant }
    }
}

impl Ask {
    fn charge(&self) -> f32 {
        self.cost / self.weight
    }
}

/// A class, a rank, a number for the arrival, and the request's key.
type Place = (Priority, u32, u64, usize);

struct Waiter {
    ask: Ask,
    place: Place,
    since: Time,
    /// The work before it at the last ranking.
    ahead: f32,
    /// The requests of its own tenant that were before it then.
    own_ahead: usize,
    /// Its tenant then had only a [`MINOR`] part in the line.
    is_minor: bool,
}

/// The usage behind the last few seconds' requests, weighed by their costs.
#[derive(Default)]
struct MeanUsage {
    here: [Meter; 2],
    elsewhere: [f32; 2],
}

impl MeanUsage {
    fn add(&mut self, now: Time, cost: f32, usage: f32) {
        self.here[0].add(now, cost);
        self.here[1].add(now, cost * usage);
    }

    fn get(&self, now: Time) -> Option<f32> {
        let [costs, weighed] = [0, 1].map(|at| self.here[at].share(now) + self.elsewhere[at]);
        (costs > f32::EPSILON).then(|| weighed / costs)
    }
}

#[derive(Default)]
struct Pressure {
    overload: Overload,
    held: MeanUsage,
    /// What those bear on top of that, for being new work.
    borne: MeanUsage,
    /// The work that was waiting at the last ranking, and that has joined since.
    work: f32,
    /// The work of [`CHANCE`] such requests.
    chance: f32,
}

impl Pressure {
    fn is_over_share(&self, now: Time, usage: f32) -> bool {
        self.held.get(now).is_some_and(|mean| usage >= NEAR_SHARE * mean)
    }
}

#[derive(Default)]
pub struct Line {
    waiters: Slab<Waiter>,
    order: BTreeSet<Place>,
    usage: Usage,
    /// The part of all tenants' usage that was not turns.
    new_work: Fading,
    pub(super) elsewhere: Elsewhere,
    served: Meter,
    usual: MeanUsage,
    /// On other requests, and on patient ones.
    pressures: [Pressure; 2],
    /// When a request last joined or asked, for one that leaves.
    now: Time,
    joined: Time,
    rank_at: Time,
    /// Most of it waits for the network.
    pub(super) is_congested: bool,
    pub(super) beyond: Beyond,
}

impl Line {
    /// No request is shed before it has waited this long.
    pub const PATIENCE: Duration = Duration::from_millis(250);

    pub fn usage(&self, now: Time, tenant: TenantTag) -> f32 {
        let others = self.elsewhere.usage.get(&tenant).unwrap_or(&0.0);
        self.elsewhere.mean(self.usage.of(now, tenant) + others)
    }

    fn all_new_work(&self, now: Time) -> f32 {
        self.elsewhere.mean(self.new_work.at(now) + self.elsewhere.new_work)
    }

    pub(super) fn traffic(&self, now: Time) -> Traffic {
        let (usage, new_work) = (self.usage.all(now), self.new_work.at(now));
        let held = self.pressures[0].held.here.map(|it| it.share(now));
        let is_shedding = self.is_overloaded(now, false);
        Traffic { usage, new_work, held, is_shedding, ..Traffic::default() }
    }

    pub(super) fn hear(&mut self, elsewhere: Elsewhere) {
        self.pressures[0].held.elsewhere = elsewhere.held;
        self.pressures[0].overload.is_found_elsewhere = elsewhere.is_shedding;
        self.elsewhere = elsewhere;
    }

    /// Its tenant's usage halfway through the request, which favours neither long ones nor short ones.
    /// But one request alone never makes a tenant as heavy as those that are being served.
    fn usage_with(&self, now: Time, ask: &Ask) -> f32 {
        self.usage(now, ask.tenant)
            + ask.charge().min(self.usual.get(now).unwrap_or(f32::MAX)) / 2.0
    }

    /// Where a request would stand if it were served now.
    pub(super) fn standing(&self, now: Time, ask: &Ask) -> Standing {
        Standing {
            priority: ask.priority,
            usage: self.usage_with(now, ask),
            new_work: self.all_new_work(now),
            is_turn: ask.is_turn,
            is_overloaded: self.pressures[usize::from(ask.is_patient)].overload.is_full(now)
                || self.beyond.seconds > FULL_QUEUE_S,
            ..Standing::default()
        }
    }

    /// Charges for a request that goes ahead, whether or not it has waited.
    pub fn serve(&mut self, now: Time, ask: &Ask) {
        self.usual.add(now, ask.cost, self.usage(now, ask.tenant) + ask.charge() / 2.0);
        self.usage.account(now, ask.tenant).served.add(now, ask.charge());
        self.served.add(now, ask.cost);
        if !ask.is_turn {
            self.new_work.add(now, ask.charge());
        }
    }

    /// Notes a request that did not have to wait. If no other does either, there is room to spare.
    pub(super) fn note_unheld(&mut self, now: Time, ask: &Ask) {
        if !ask.is_turn && self.waiters.is_empty() {
            let seconds = ask.cost / self.served.share(now);
            self.pressures[usize::from(ask.is_patient)].overload.note_shed(now, -seconds);
        }
    }

    /// So many more of a tenant's requests wait outside this line.
    pub(super) fn add_waiting(&mut self, now: Time, tenant: TenantTag, count: i32) {
        self.usage.account(now, tenant).add_waiting(now, count);
    }

    /// Takes back what is left of a charge that was made `then`.
    pub(super) fn refund(&mut self, now: Time, then: Time, ask: &Ask) {
        let mut charge = Fading::default();
        charge.add(then, ask.charge());
        self.usage.account(now, ask.tenant).served.add(now, -charge.at(now));
    }

    /// Adds so much to a tenant's usage in every second from now on, for what it holds.
    pub(super) fn set_rent(&mut self, now: Time, tenant: TenantTag, per_s: f32) {
        self.usage.account(now, tenant).served.set_rate(now, per_s);
    }

    /// Returns the key by which the request must [leave](Self::leave).
    pub fn join(&mut self, now: Time, ask: Ask) -> usize {
        if now - std::mem::replace(&mut self.joined, now) >= DESERTED && self.waiters.is_empty() {
            self.pressures.iter_mut().for_each(|it| it.overload.end());
        }
        let (usage, new_work) = (self.usage_with(now, &ask), self.all_new_work(now));
        let pressure = &mut self.pressures[usize::from(ask.is_patient)];
        pressure.held.add(now, ask.cost, usage);
        pressure.borne.add(now, ask.cost, if ask.is_turn { 0.0 } else { new_work });
        pressure.work += ask.cost;
        let account = self.usage.account(now, ask.tenant);
        account.add_waiting(now, 1);
        let kind = usize::from(!ask.is_turn);
        let queued = account.queued[..=kind].iter().sum();
        account.queued[kind] += ask.charge();
        let place = self.places(now, ask.tenant)(&ask, queued, now, self.waiters.vacant_key());
        let waiter = Waiter { ask, place, since: now, ahead: 0.0, own_ahead: 0, is_minor: false };
        let key = self.waiters.insert(waiter);
        self.order.insert(place);
        self.rank(now);
        key
    }

    /// Gives a tenant's request its place, from the charges of its own before it, its arrival and its key.
    fn places(&self, now: Time, tenant: TenantTag) -> impl Fn(&Ask, f32, Time, usize) -> Place {
        let (usage, new_work) = (self.usage(now, tenant), self.all_new_work(now));
        // A refused turn's bytes come back with the next. So a shortage of network is spread over large
        // tenants and all costs, and the newest go first while none is shed. Both shorten the recovery.
        let congestion = self.is_congested.then(|| {
            let level = (1.0 + usage).log2() as u32 | u32::from(self.turns_away(now, tenant)) << 16;
            (level, if self.is_overloaded(now, false) { 0 } else { u64::MAX })
        });
        move |ask, queued, since, key| {
            let borne = if ask.is_turn { 0.0 } else { new_work };
            let halfway = usage + queued.max(0.0) + ask.charge() / 2.0 + borne;
            let (rank, reversal) = congestion.unwrap_or((halfway.to_bits(), 0));
            (ask.priority, rank, since.as_nanos() ^ reversal, key)
        }
    }

    /// A request's cost changes when another computes its prefix.
    pub(super) fn revise(&mut self, key: usize, ask: Ask) {
        let old = std::mem::replace(&mut self.waiters[key].ask, ask);
        let queued = &mut self.usage.account(self.now, ask.tenant).queued;
        queued[usize::from(!old.is_turn)] -= old.charge();
        queued[usize::from(!ask.is_turn)] += ask.charge();
    }

    pub fn leave(&mut self, key: usize) {
        let Waiter { ask, place, .. } = self.waiters.remove(key);
        self.order.remove(&place);
        let account = self.usage.account(self.now, ask.tenant);
        account.queued[usize::from(!ask.is_turn)] -= ask.charge();
        account.add_waiting(self.now, -1);
    }

    /// The keys of those that wait, in the order in which they are to be served.
    pub(super) fn order(&self) -> impl Iterator<Item = usize> {
        self.order.iter().map(|place| place.3)
    }

    /// The line is being held up on purpose, which says nothing of the load.
    pub(super) fn note_stopped(&mut self, now: Time, was_cut_off: bool) {
        self.pressures.iter_mut().for_each(|it| it.overload.note_stopped(now, was_cut_off));
    }

    pub(super) fn own_ahead(&self, key: usize) -> usize {
        self.waiters[key].own_ahead
    }

    pub(super) fn waiting(&self) -> usize {
        self.waiters.len()
    }

    fn is_overloaded(&self, now: Time, is_patient: bool) -> bool {
        self.pressures[usize::from(is_patient)].overload.kept_s(now).is_some()
    }

    /// Whether there is an overload, and the tenant has had its share.
    pub fn turns_away(&self, now: Time, tenant: TenantTag) -> bool {
        self.is_overloaded(now, false)
            && self.pressures[0].is_over_share(now, self.usage(now, tenant))
    }

    /// The same, with this request counted.
    pub(super) fn is_over_share(&self, now: Time, ask: &Ask) -> bool {
        self.is_overloaded(now, false)
            && self.pressures[0].is_over_share(now, self.usage_with(now, ask))
    }

    /// Whether an overload may cost the request with this key its answer.
    pub(super) fn may_refuse(&self, now: Time, ask: &Ask, key: Option<usize>) -> bool {
        let pressure = &self.pressures[usize::from(ask.is_patient)];
        self.is_overloaded(now, ask.is_patient)
            && (key.is_none_or(|key| !self.waiters[key].is_minor)
                || pressure.is_over_share(now, self.usage(now, ask.tenant)))
    }

    /// Whether a request would only join the line to be shed. Where waiting itself costs what is
    /// scarce, it is better refused at once.
    pub fn sheds_at_once(&mut self, now: Time, ask: &Ask) -> bool {
        self.rank(now);
        let may_shed = !ask.is_turn && !ask.is_patient && self.turns_away(now, ask.tenant);
        let (Pressure { overload, work, .. }, per_s) =
            (&mut self.pressures[0], self.served.share(now));
        let is_shed = may_shed && overload.kept_s(now).is_some_and(|it| *work > it * per_s);
        if is_shed {
            overload.note_shed(now, ask.cost / per_s);
        }
        is_shed
    }

    /// Whether a request is to be refused. Ask at least once in every [`Self::PATIENCE`].
    pub fn is_shed(&mut self, now: Time, key: usize) -> bool {
        self.rank(now);
        let Waiter { ask, since, ahead, is_minor, .. } = self.waiters[key];
        let usage = self.usage_with(now, &ask);
        let pressure = &mut self.pressures[usize::from(ask.is_patient)];
        let Some(kept_s) = pressure.overload.kept_s(now).filter(|_| !is_minor) else {
            return false;
        };
        // Shares are judged as places are, so turns have not had theirs while new work gets most.
        let lead = pressure.borne.get(now).filter(|_| ask.is_turn && !self.is_congested);
        let usage = usage - NEAR_SHARE * lead.unwrap_or(0.0);
        let is_over_share = pressure.is_over_share(now, usage);
        let kept_s = kept_s + if is_over_share { 0.0 } else { UNDER_SHARE_S };
        let kept_s = if now - since > SETTLED.0 { kept_s.max(SETTLED.1) } else { kept_s };
        let per_s = self.served.share(now);
        // Its place predicts nothing, since those that need no grant pass it.
        let is_stuck = ask.awaits_grant && is_over_share && now - since >= LONGEST_HOLD;
        let is_far_back = ahead > kept_s * (per_s + pressure.chance);
        let is_shed = is_stuck || is_far_back && now - since >= Self::PATIENCE;
        if is_shed {
            let account = self.usage.account(now, ask.tenant);
            account.shed.add(now, ask.charge());
            account.wanting_until = since + DEADLINE;
            pressure.overload.note_shed(now, ask.cost / per_s);
        }
        is_shed
    }

    /// It takes a few hundredths of a core at most, however long the line is.
    fn rank(&mut self, now: Time) {
        self.now = now;
        if now < self.rank_at {
            return;
        }
        self.rank_at = now + Duration::from_micros(20_000.max(10 * self.waiters.len() as u64));
        let mut waiters = std::mem::take(&mut self.waiters);
        let mut order = Vec::from_iter(waiters.iter_mut());
        order.sort_by_key(|(_, it)| {
            let Ask { tenant, priority, is_turn, cost, .. } = it.ask;
            (tenant.0, priority, !is_turn, cost.log2() as i32, it.since)
        });
        let (mut unserved, little) = (Vec::new(), LITTLE_S * self.served.share(now));
        for own in order.chunk_by_mut(|a, b| a.1.ask.tenant == b.1.ask.tenant) {
            let Ask { tenant, weight, .. } = own[0].1.ask;
            let shed = SHED_COUNTS_S * self.usage.account(now, tenant).shed.share(now);
            let (place, mut queued, mut dearest) = (self.places(now, tenant), 0.0, 0.0_f32);
            for (own_ahead, (key, waiter)) in own.iter_mut().enumerate() {
                waiter.own_ahead = own_ahead;
                waiter.place = place(&waiter.ask, queued, waiter.since, *key);
                (queued, dearest) =
                    (queued + waiter.ask.charge(), dearest.max(waiter.ask.charge()));
            }
            let rest = shed + queued - dearest;
            let has_little = own.len() as f32 <= CHANCE || rest * weight < little;
            let rest = if has_little { rest } else { f32::MAX };
            unserved.extend(own.iter().map(|(_, it)| [it.ask.charge(), shed + queued, rest]));
        }
        let [usual, typical] = [0, 1].map(|at| median(unserved.iter().map(|it| it[at]).collect()));
        for ((_, waiter), [.., rest]) in order.iter_mut().zip(unserved) {
            waiter.is_minor = rest + usual < MINOR * typical;
        }
        order.sort_unstable_by_key(|(_, it)| it.place);
        self.order = order.iter().map(|(_, it)| it.place).collect();
        let mut lines = [(Duration::ZERO, 0.0, 0); 2];
        for (_, waiter) in order {
            let (longest, work, count) = &mut lines[usize::from(waiter.ask.is_patient)];
            (waiter.ahead, *count) = (*work, *count + 1);
            (*longest, *work) = ((now - waiter.since).max(*longest), *work + waiter.ask.cost);
        }
        self.waiters = waiters;
        for (pressure, (longest, work, count)) in self.pressures.iter_mut().zip(lines) {
            let is_slight = count < SLIGHT.0 && work < SLIGHT.1;
            let longest = if is_slight { Duration::ZERO } else { longest };
            pressure.work = work;
            pressure.chance = CHANCE * work / count.max(1) as f32;
            pressure.overload.observe(
                now,
                longest,
                work,
                self.served.share(now) + pressure.chance,
                Beyond {
                    workers: if self.is_congested { 0 } else { self.beyond.workers },
                    ..self.beyond
                },
            );
        }
    }
}

pub(crate) fn median(mut values: Vec<f32>) -> f32 {
    values.sort_unstable_by(f32::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(0.0)
}

#[cfg(test)]
mod tests;
