//! Whose prompts lie in engines that cannot keep tenants apart.
//!
//! An engine outlives its bridge, can be reached under many addresses, and may share a cache with
//! others of its weights. So a claim is on the weights: all such engines have one tenant.
//!
//! For the same reason, any engine may be one that an operator had reserved under another name,
//! unless it was the first tenant's already.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::roster::Roster;
use super::table::{self, Entry, Table};
use super::tenure::hash;
use super::{History, Ledger};
use crate::{Generation, Tenant};

/// What is claimed: some engines.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claimed(Arc<str>);

impl Claimed {
    /// Stands for all weights that have no claim of their own.
    pub(super) const REST: &str = "*";

    pub fn weights(name: &str) -> Self {
        Self(format!("weights {name}").into())
    }

    /// Its claim is the `--tenant` that its bridges have.
    pub fn group(name: &str) -> Self {
        Self(format!("group {name}").into())
    }

    /// The engines of these weights that were reserved, as pods or under some name.
    pub fn reserved(&self, as_pods: bool) -> Self {
        Self(format!("reserved {}{}", if as_pods { "pods of " } else { "" }, self.0).into())
    }
}

/// The names of the tenants that may have been served. A name is never taken back. One from a
/// tenants file is followed by a space and a generation of its id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim(BTreeSet<Arc<str>>);

impl Entry for Claim {
    fn merge(&mut self, other: &Self) {
        self.0.extend(other.0.iter().cloned());
    }
}

impl Claim {
    pub fn of(name: &str) -> Self {
        Self([name.into()].into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn and(mut self, other: &Self) -> Self {
        self.merge(other);
        self
    }
}

/// The part of a ledger that says whose engines are, under any secret.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    claims: Table<Claim>,
    engines: Roster,
    #[serde(default)]
    histories: Roster<History>,
}

impl Claims {
    pub fn of(Claimed(key): Claimed, claim: Claim) -> Self {
        Self { claims: [(key, claim)].into(), ..Self::default() }
    }

    pub fn of_engine(engine: u64, history: History) -> Self {
        Self { histories: Roster::of(engine, history), ..Self::default() }
    }

    pub fn and(mut self, other: &Self) -> Self {
        self.histories.merge(&other.histories);
        table::merge(&mut self.claims, &other.claims);
        self.engines.merge(&other.engines);
        self
    }
}

impl Ledger {
    pub fn claims(&self) -> Claims {
        let mut claims = Table::new();
        self.books.values().for_each(|book| table::merge(&mut claims, &book.claims));
        Claims { claims, engines: self.engines.clone(), histories: self.histories.clone() }
    }

    pub fn has_claims(&self, wanted: &Claims) -> bool {
        let own = self.claims();
        own.clone().and(wanted) == own
    }

    pub fn add_claims(&mut self, Claims { claims, engines, histories }: &Claims) {
        for (key, claim) in table::news(claims, &self.claims().claims) {
            self.add_claim(&Claimed(key), &claim);
        }
        self.engines.merge(engines);
        self.histories.merge(histories);
    }

    pub fn history_of(&self, engine: u64) -> Option<History> {
        self.histories.get(engine)
    }

    /// Whether only a release that kept no histories has noted this worker's one tenant.
    pub fn has_earlier_note(&self, weights: &Claimed, worker: &str) -> bool {
        self.engines.get(hash(&(weights, worker))).is_some_and(|it| !it.has_history)
    }

    /// `None` unless the worker of this name is known to have had one tenant.
    pub fn was_reserved(&self, weights: &Claimed, worker: &str) -> Option<bool> {
        self.engines.was_reserved(hash(&(weights, worker)))
    }

    /// The note that a worker has had one tenant, which is yet to be added.
    pub fn note_on(&self, at: (&Claimed, &str), is_reserved: bool, unix_time: Duration) -> Claims {
        Claims { engines: self.engines.next(hash(&at), is_reserved, unix_time), ..<_>::default() }
    }

    /// The books of other secrets count too, since a new secret empties no engine.
    pub fn claim_on(&self, Claimed(key): &Claimed) -> Claim {
        let on = |key: &str| {
            self.books
                .values()
                .filter_map(|it| it.claims.get(key))
                .fold(Claim::default(), Claim::and)
        };
        match on(key) {
            none if none.is_empty() && key.starts_with("weights ") => on(Claimed::REST),
            claim => claim,
        }
    }

    pub fn claim_by(&self, tenant: &Tenant) -> Claim {
        let (name, id) = (tenant.as_str(), tenant.generation().0);
        match self.keyless(name.into()).has_id_of(tenant) {
            true => Claim::of(name),
            false => Claim::of(&format!("{name} {id}")),
        }
    }

    /// The tenant of a claim that has only one.
    pub fn claimant(&self, claim: &Claim) -> Option<Tenant> {
        let mut all = self.claimants(claim);
        all.next().filter(|first| all.all(|it| it.has_id_of(first)))
    }

    /// Whether an engine can keep a tenant, known by its digest, although others have claimed its
    /// weights. A release that kept no histories may have given it to any of them.
    pub fn leaves_to(&self, tenant: u64, engine: &History) -> bool {
        engine.is_left_to(tenant, self.histories.iter().map(|it| it.1))
            && self.engines.iter().all(|it| it.1.has_history)
    }

    pub fn claimants(&self, Claim(names): &Claim) -> impl Iterator<Item = Tenant> {
        let with_id = |text: &str| {
            let (name, id) = text.rsplit_once(' ')?;
            Some(Tenant::of(name.into(), Generation(id.parse().ok()?)))
        };
        names.iter().map(move |it| with_id(it).unwrap_or_else(|| self.keyless(it.clone())))
    }

    pub fn add_first_claim(&mut self, claimed: &Claimed, claim: &Claim) {
        if self.claim_on(claimed).is_empty() {
            self.add_claim(claimed, claim);
        }
    }

    pub fn add_claim(&mut self, Claimed(key): &Claimed, claim: &Claim) {
        if !claim.is_empty() {
            let book = self.books.entry(self.cluster).or_default();
            book.claims.entry(key.clone()).or_default().merge(claim);
        }
    }
}
