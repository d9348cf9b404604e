//! What each name that clients may ask for stands for, and which engines may answer a request.
//!
//! A [`Census`] keeps the ledger's listings in step with a router's workers, and makes [`Names`]
//! from both. A request is resolved against one of those, once.

mod census;
mod fleet;
mod lots;
mod needs;
#[cfg(test)]
mod tests;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::census::{Census, Relisting, Report};
pub use self::fleet::{Abroad, Access, Lineup};
pub use self::needs::Needs;
use crate::Tenant;
use crate::ledger::{Sense, Shares, Traits, Window};
use crate::model::ModelSpec;
use crate::offer::admits;

/// Every name that the cluster has ever served, at one moment.
#[derive(Debug, Default)]
pub struct Names {
    served: BTreeMap<Arc<str>, Arc<Served>>,
    /// Under their own names.
    models: Vec<Arc<Served>>,
    /// Until some worker has joined, the models lack the cluster's block keys.
    pub are_keyed: bool,
    /// Why each worker gets no request that is turned away for its window.
    pub turned_away: BTreeMap<Arc<str>, String>,
    /// Those that some engine lists, and its bridge does not offer.
    pub withheld: BTreeSet<String>,
}

#[derive(Clone, Debug)]
pub struct Served {
    pub name: Arc<str>,
    pub model: Arc<ModelSpec>,
    pub sense: Sense,
    pub standing: Standing,
    workers: Vec<(Traits, Reach)>,
    /// Those of them that are in other cells. They come last.
    abroad: Vec<(Arc<str>, Range<usize>)>,
    lots: Arc<lots::Lots>,
    /// Under a model's own name, those that the cells have last recorded for all of them.
    fleet_lots: Option<lots::Lots>,
    /// The versions that have had every session, oldest first.
    promoted: Vec<Arc<str>>,
    shares: Option<Arc<Shares>>,
    window: Option<Window>,
    /// The `only_tenant` and `holder` of each engine that is linked, even one that is not yet up.
    audiences: BTreeSet<(Option<String>, Option<Tenant>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// Its engines have unlisted it, or have been gone for long.
    Withdrawn,
    /// Its workers were stopped on purpose, or while no router was running. They may be back soon.
    Away,
    Lost,
    /// A worker offers it to this router, or did and still does to others.
    Present,
}

/// How the best of some workers can be reached from this router.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Reach {
    Closed,
    /// It has only just fallen silent or failed, and may be in a pause. Its sessions' requests wait
    /// for it while they have time to spare.
    Quiet,
    /// Its engine is healthy, and in a slow step or a trial. Its sessions stay with it.
    Stalled,
    /// It is yet to link to a router that was away. Its sessions wait for it.
    Awaited,
    /// It has only just begun to take requests, so others may be about to.
    Opening,
    Open,
}

impl Names {
    /// Models that have no other names, and whose workers are all alike.
    pub fn of(models: impl IntoIterator<Item = ModelSpec>) -> Self {
        Self::new(models.into_iter().map(|model| Served {
            audiences: BTreeSet::new(),
            name: model.name.as_str().into(),
            model: model.into(),
            sense: Sense::Own,
            standing: Standing::Present,
            workers: vec![(Traits::of(Sense::Own, None, None), Reach::Open)],
            abroad: Vec::new(),
            lots: Arc::default(),
            fleet_lots: None,
            promoted: Vec::new(),
            shares: None,
            window: None,
        }))
    }

    /// Of two with one name, the later counts.
    fn new(served: impl Iterator<Item = Served>) -> Self {
        let mut names = Self { are_keyed: true, ..Self::default() };
        served.for_each(|it| _ = names.served.insert(it.name.clone(), it.into()));
        names.models.extend(names.served.values().filter(|it| it.sense == Sense::Own).cloned());
        names
    }

    pub fn get(&self, name: &str) -> Option<&Arc<Served>> {
        self.served.get(name)
    }

    /// The names that clients are told of: each model's own, and then its others.
    pub fn listed(&self) -> Vec<&Served> {
        let mut listed = Vec::from_iter(self.served.values().map(|it| &**it));
        listed.retain(|it| it.standing > Standing::Away);
        listed.sort_by_key(|it| (&it.model.name, it.sense != Sense::Own, it.sense != Sense::Alias));
        listed
    }

    /// The models whose standing is at least this.
    pub fn models(&self, least: Standing) -> impl Iterator<Item = &Arc<Served>> {
        self.models.iter().filter(move |it| it.standing >= least)
    }

    /// It is false until some model is known.
    pub fn has_only_stand_ins(&self) -> bool {
        !self.models.is_empty() && self.models.iter().all(|it| !it.model.is_engine())
    }

    /// The model that need not be named, because the cluster has no other.
    pub fn only_model(&self) -> Option<&Arc<Served>> {
        let mut models = self.models(Standing::Lost);
        models.next().filter(|_| models.next().is_none())
    }

    /// Whether any worker takes requests.
    pub fn has_workers(&self) -> bool {
        self.models.iter().any(|it| it.has_workers())
    }
}

impl Served {
    pub fn has_workers(&self) -> bool {
        self.workers.iter().any(|(_, reach)| *reach > Reach::Awaited)
    }

    /// Whether some may be on their way to a router that was away.
    pub fn awaits_workers(&self) -> bool {
        self.workers.iter().any(|(_, reach)| *reach == Reach::Awaited)
    }

    /// That of its model, if it is known.
    pub fn window(&self) -> Option<u32> {
        self.window?.tokens()
    }

    /// Whether it has engines, and each is reserved for another tenant.
    pub fn bars(&self, tenant: &Tenant) -> bool {
        !self.workers.is_empty()
            && self.workers_for(tenant).next().is_none()
            && !self.audiences.iter().any(|(only, _)| admits(only.as_deref(), tenant))
    }

    /// Whether an engine with one tenant would take this very holder of the name.
    fn has_own_engine(&self, tenant: &Tenant) -> bool {
        self.audiences.iter().any(|(only, holder)| {
            only.is_some()
                && admits(only.as_deref(), tenant)
                && holder.as_ref().is_none_or(|it| it.has_id_of(tenant))
        })
    }

    fn workers_for(&self, tenant: &Tenant) -> impl Iterator<Item = &(Traits, Reach)> + Clone {
        let serves = |it: &Traits| admits(it.only_tenant.as_deref(), tenant);
        self.workers.iter().filter(move |(traits, _)| serves(traits))
    }
}
