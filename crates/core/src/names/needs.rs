//! Which of a model's engines may answer a request.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::{Names, Reach, Served, lots};
use crate::ledger::{Sense, Shares, Traits, Window};
use crate::offer::{Manner, Offer, admits};
use crate::task::Task;
use crate::weights::Print;
use crate::{Namespace, Tenant};

/// A request leaves a quiet version only with so little time left, which another version needs to
/// begin its answer.
const LAST_MOMENT: Duration = Duration::from_millis(2500);

/// What tells the engines that may answer a request from the others of its model.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Needs {
    pub task: Task,
    pub alias: Option<String>,
    pub adapter: Option<String>,
    /// What an engine must keep apart. It is left out if none could, so that one words the refusal.
    pub namespace: Option<Namespace>,
    /// The engines for which it has a body, if the router has written those.
    pub manners: Option<Vec<Manner>>,
    /// The version that its client has asked for.
    asked: Option<String>,
    /// A hash of what all of its session's requests have in common.
    session: u64,
    is_pressed: bool,
    fit: Fit,
    /// Of the engine that began its answer.
    begun_on: Option<Arc<Offer>>,
}

/// The part that changes as engines come and go.
#[derive(Clone, Debug, Default, PartialEq)]
struct Fit {
    /// The version that its session falls to, or `Some(None)` for any that sets no share.
    version: Option<Option<String>>,
    /// The version of all the engines that could then answer, if they have one.
    weights: Option<String>,
    shares: Option<Arc<Shares>>,
    /// Another version could answer, should that one be silent for too long.
    has_fallback: bool,
    window: Option<Window>,
}

impl Needs {
    pub fn are_met_by(&self, offer: &Offer) -> bool {
        let share = offer.share(self.fit.shares.as_deref());
        let is_its_version = match &self.fit.version {
            Some(drawn) => drawn.as_deref() == share.map(|(version, _)| version),
            // A version may have joined since the draw.
            None if self.asked.is_none() && self.begun_on.is_none() => {
                share.is_none_or(|(_, percent)| percent > 0)
            }
            None => true,
        };
        !offer.unserved.contains(self.task)
            && self.alias.as_ref().is_none_or(|name| offer.aliases.contains(name))
            && self.adapter.as_ref().is_none_or(|name| offer.adapters.contains(name))
            && self.namespace.as_ref().is_none_or(|namespace| offer.keeps_apart(namespace))
            && self.manners.as_ref().is_none_or(|all| all.contains(&offer.manner()))
            && is_its_version
            && (self.asked.is_none() || self.asked == offer.version)
            && self.fit.window.is_none_or(|it| it.admits(offer.window))
            && self.begun_on.as_ref().is_none_or(|first| {
                (&offer.version, offer.manner()) == (&first.version, first.manner())
                    && Print::compare(&offer.print, &first.print) != Some(false)
            })
    }

    /// Those of the `workers` that have its version and may serve it.
    fn among<'a>(
        &'a self,
        fit: &'a Fit,
        workers: &'a [(Traits, Reach)],
        tenant: &'a Tenant,
    ) -> impl Iterator<Item = &'a (Traits, Reach)> + Clone {
        workers.iter().filter(move |(it, _)| {
            admits(it.only_tenant.as_deref(), tenant)
                && it.may_serve(self)
                && fit.version.as_ref().is_none_or(|wanted| wanted.as_deref() == it.version())
        })
    }

    fn can_begin_on(&self, (engine, reach): &(Traits, Reach)) -> bool {
        *reach > Reach::Awaited
            && self.manners.as_ref().is_none_or(|all| all.contains(&engine.manner()))
    }

    /// Its answer has begun on this engine, so only one with the same weights may finish it.
    pub fn keep_to(&mut self, offer: Arc<Offer>) {
        self.fit = Fit { window: self.fit.window, ..Fit::default() };
        self.begun_on.get_or_insert(offer);
    }

    /// The most tokens that its prompt and its answer may have, on whichever engine.
    pub fn window(&self) -> Option<u32> {
        self.fit.window?.tokens()
    }

    /// The version of the weights that is to answer, if only one can.
    pub fn version(&self) -> Option<&str> {
        self.fit.weights.as_deref()
    }

    /// Whether it will have an engine before its deadline, even if it finds none now.
    pub fn has_fallback(&self) -> bool {
        self.fit.has_fallback
    }
}

impl Traits {
    fn manner(&self) -> Manner {
        Manner {
            kind: self.kind,
            cannot_force_calls: self.cannot_force_calls,
            reasoning: self.reasoning,
        }
    }

    fn may_serve(&self, Needs { namespace, asked, .. }: &Needs) -> bool {
        (!self.ignores_salts || namespace.as_ref().is_none_or(|it| it.salt.is_empty()))
            && (asked.is_none() || *asked == self.weights)
    }

    pub(super) fn version(&self) -> Option<&str> {
        self.share.as_ref().map(|(version, _)| &**version)
    }
}

impl Names {
    /// What a request for `model` has asked for, unless its answer has begun or the name has moved.
    pub fn asked_for(&self, needs: &Needs, model: &str) -> Option<&Arc<Served>> {
        let (name, sense) = match (&needs.adapter, &needs.alias) {
            (Some(name), _) => (&**name, Sense::Adapter),
            (_, Some(name)) => (&**name, Sense::Alias),
            _ => (model, Sense::Own),
        };
        let served = self.get(name).filter(|_| needs.begun_on.is_none());
        served.filter(|it| (it.sense, &*it.model.name) == (sense, model))
    }
}

impl Served {
    /// Chooses again for a request that looks for an engine, since its version may have come or gone.
    pub fn renew(&self, needs: &mut Needs, tenant: &Tenant, time_left: Duration) {
        needs.is_pressed |= time_left <= LAST_MOMENT;
        needs.fit = self.choose(needs, tenant);
    }

    /// The other cells that could begin on the request now, if this one cannot.
    pub fn better_cells(&self, needs: &Needs, tenant: &Tenant) -> Vec<Arc<str>> {
        let can_begin =
            |workers| needs.among(&needs.fit, workers, tenant).any(|it| needs.can_begin_on(it));
        if self.abroad.is_empty() || can_begin(self.own_workers()) {
            return Vec::new();
        }
        let able = self.abroad.iter().filter(|(_, at)| can_begin(&self.workers[at.clone()]));
        able.map(|(cell, _)| cell.clone()).collect()
    }

    /// An adapter's blocks differ from its model's, so it gets a namespace of its own.
    pub fn divide(&self, namespace: &mut Namespace) {
        if self.sense == Sense::Adapter {
            namespace.salt = format!("\0{}:{}{}", self.name.len(), self.name, namespace.salt);
        }
    }

    pub fn needs(&self, session: u64, namespace: &Namespace) -> Needs {
        self.needs_within(None, session, namespace)
    }

    pub(super) fn needs_within(
        &self,
        asked: Option<String>,
        session: u64,
        namespace: &Namespace,
    ) -> Needs {
        let tenant = &namespace.tenant;
        let takes_salts = self.workers_for(tenant).any(|(it, _)| !it.ignores_salts);
        let has_own = namespace.salt.is_empty() && self.has_own_engine(tenant);
        let namespace = (takes_salts || has_own).then_some(namespace);
        let named = |sense| (self.sense == sense).then(|| self.name.to_string());
        let needs = Needs {
            asked,
            task: Task::Generate,
            alias: named(Sense::Alias),
            adapter: named(Sense::Adapter),
            namespace: namespace.cloned(),
            manners: None,
            session,
            is_pressed: false,
            begun_on: None,
            fit: Fit::default(),
        };
        Needs { fit: self.choose(&needs, tenant), ..needs }
    }

    pub fn manners(&self, tenant: &Tenant) -> BTreeSet<Manner> {
        self.workers_for(tenant).map(|(it, _)| it.manner()).collect()
    }

    /// Whether an engine of this manner can meet the needs, if only once it is back.
    pub fn can_meet(&self, needs: &Needs, tenant: &Tenant, manner: Manner) -> bool {
        needs.among(&needs.fit, &self.workers, tenant).any(|(it, _)| it.manner() == manner)
    }

    /// Engines that are out of reach count too, so that a request waits for its version.
    fn choose(&self, needs: &Needs, tenant: &Tenant) -> Fit {
        let workers = self.workers_for(tenant).filter(|(it, _)| it.may_serve(needs));
        // Versions that are down keep their sessions in the draw, and lend them out afterwards.
        let shares = (workers.clone())
            .filter_map(|(it, reach)| Some((it.share.as_ref()?, *reach > Reach::Closed)));
        let drawn = lots::draw(lots::percentages(shares), &self.lots, needs.session);
        let drawn = drawn.map(|own| own.or_else(|| self.taker_of_rest(workers.clone())));
        let drawn = drawn.filter(|_| needs.asked.is_none());
        let other = drawn.and_then(|drawn| {
            let others = workers.clone().filter(|(it, reach)| {
                it.version() != drawn && *reach == Reach::Open && self.takes_sessions(it)
            });
            others.map(|(it, _)| it).min_by_key(|it| self.precedence(it)).map(Traits::version)
        });
        let least = if needs.is_pressed { Reach::Stalled } else { Reach::Quiet };
        let stays =
            workers.clone().any(|(it, reach)| it.version() == drawn.flatten() && *reach >= least);
        let version = other.filter(|_| !stays).or(drawn).map(|it| it.map(str::to_owned));
        // A lease lapses a moment before its worker is called quiet.
        let has_fallback = other.is_some() && stays && !needs.is_pressed;

        let (shares, window) = (self.shares.clone(), self.window);
        let fit = Fit { version, shares, has_fallback, window, weights: None };
        let ours = needs.among(&fit, self.own_workers(), tenant);
        let is_any_up = ours.clone().any(|(_, reach)| *reach > Reach::Closed);
        let likely = ours.filter(|(_, reach)| *reach > Reach::Closed || !is_any_up);
        let named = likely.map(|(it, _)| it.weights.as_ref());
        let weights = named.reduce(|all, it| all.filter(|_| all == it)).flatten().cloned();
        Fit { weights, ..fit }
    }
}
