//! Whether an engine keeps tenants apart, and whom it may serve if it does not.
//!
//! Some engines, and some caches behind engines, accept `cache_salt` and ignore it. Nothing that
//! they report says so. A bridge therefore sends one prompt under two salts and looks at the hits.

use std::time::Duration;

pub use quillpath_core::catalog::Barred;
use quillpath_core::ledger::{Claim, Claimed, Claims, Ledger};
use quillpath_core::offer::{FIRST_TENANT, admits};
use quillpath_core::wire::Past;
use quillpath_core::{Namespace, Tenant, TenantId};
use xxhash_rust::xxh3::xxh3_64;

/// What the trials have shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SaltCheck {
    #[default]
    Pending,
    Honoured,
    /// A prompt hit blocks that were stored under another salt.
    Ignored,
    /// The prompt was not seen to be cached when the stranger missed, so that proves nothing.
    Unproven,
    /// A cache may lie behind the engine, and no trial can show that to keep salts apart.
    Backed,
}

impl SaltCheck {
    pub const ALL: [Self; 5] =
        [Self::Pending, Self::Honoured, Self::Ignored, Self::Unproven, Self::Backed];

    pub fn label(self) -> &'static str {
        match self {
            Self::Pending => "pending",
            Self::Honoured => "honoured",
            Self::Ignored => "ignored",
            Self::Unproven => "unproven",
            Self::Backed => "backed",
        }
    }
}

/// The one tenant of an engine that ignores salts is named by the operator, or is the first to come.
/// Either is served only once that is on record.
pub struct Isolation {
    check: SaltCheck,
    reserved_for: Option<String>,
    /// A name can be given out again, so the operator gives the id too. Without one, the tenant is
    /// that of a router which has no tenants file.
    id: Option<TenantId>,
    /// None while an engine that is not reserved has no claim, or several.
    holder: Option<Tenant>,
    /// Those who may have used the engine, by the ledger, and the weights that they claimed.
    claim: Claim,
    weights: Claimed,
    /// The engine's name in the ledger. A pod has none, since its deed goes with it.
    worker: Option<String>,
    /// A pod's tenant, once it has one.
    deed: Claim,
    /// That tenant, or those for whom the engine may have been reserved under another name, and who
    /// that is if only one.
    rivals: Option<Option<Tenant>>,
    /// The weights with which its tenant has been seen on disk, and those with which the ledger has
    /// been told of the worker.
    recorded: Option<Claimed>,
    noted: Option<Claimed>,
    /// The first whom this bridge has served, as long as the engine may have their prompts.
    served: Option<Tenant>,
    /// The [`digest`] of that tenant, or of one whom another bridge served before.
    first: Option<u64>,
    /// Whether the engine has been given what that tenant could not have sent. A retrial does not
    /// end that, since a cache behind an engine outlives even its restart.
    is_mixed: bool,
    /// The engine has failed a health check since it was last given such a request. Otherwise the
    /// request may have waited at a held port, and reached the next process.
    was_out: bool,
    /// Only the salt would keep other weights' blocks from it.
    relies_on_salt: bool,
}

impl Isolation {
    pub fn new(reserved_for: Option<String>, id: Option<TenantId>, worker: Option<String>) -> Self {
        let mut isolation = Self {
            check: SaltCheck::Pending,
            reserved_for,
            id,
            holder: None,
            claim: Claim::default(),
            weights: Claimed::default(),
            rivals: None,
            worker,
            deed: Claim::default(),
            recorded: None,
            noted: None,
            served: None,
            first: None,
            is_mixed: false,
            was_out: false,
            relies_on_salt: false,
        };
        isolation.follow(&Ledger::default(), &Claimed::default());
        isolation
    }

    pub fn check(&self) -> SaltCheck {
        self.check
    }

    /// A leak is never forgotten, since a cache that is written late passes a quick trial. Nor does
    /// a trial that proves nothing undo one that passed.
    pub fn record(&mut self, check: SaltCheck) {
        match (self.check, check) {
            (SaltCheck::Ignored, _) | (SaltCheck::Honoured, SaltCheck::Unproven) => {}
            _ => self.check = check,
        }
    }

    /// A health check has returned an error.
    pub fn went_out(&mut self) {
        self.was_out = true;
    }

    /// The engine's predecessors are known to have left no prompt within its reach.
    pub fn unmix(&mut self) {
        if self.was_out {
            (self.is_mixed, self.served, self.first) = (false, None, None);
        }
    }

    /// Whether it has served anyone who would lose it if its pass ended.
    pub fn relies_on_pass(&self) -> bool {
        let keeps = |it: &Tenant| match &self.holder {
            Some(holder) => holder.has_id_of(it),
            None => it.as_str() == Tenant::OPEN,
        };
        self.is_mixed || !self.served.as_ref().is_none_or(keeps)
    }

    /// What another bridge of the engine must know. The ledger has the rest.
    pub fn past(&self) -> Past {
        let is_holder = |it: &Tenant| self.holder.as_ref().is_some_and(|own| own.has_id_of(it));
        let is_mixed = self.is_mixed || !self.served.as_ref().is_none_or(is_holder);
        let leaks = self.check == SaltCheck::Ignored;
        Past { leaks, is_mixed, tenant: self.first, ..Past::default() }
    }

    pub fn inherit(&mut self, past: Past) {
        if past.leaks {
            self.record(SaltCheck::Ignored);
        }
        if self.first.is_none() && past.tenant.is_some() {
            (self.first, self.was_out) = (past.tenant, false);
        }
        if past.is_mixed && !self.past().is_mixed {
            (self.is_mixed, self.was_out) = (true, false);
        }
    }

    /// Its weights have a version, and a cache behind it may be shared with others or outlast them.
    pub fn rely_on_salt(&mut self, relies: bool) {
        self.relies_on_salt = relies;
    }

    /// The name of the only tenant that the engine serves, if it does not serve all.
    pub fn only_tenant(&self) -> Option<&str> {
        let name = self.holder.as_ref().map_or(FIRST_TENANT, Tenant::as_str);
        (self.ignores_salts() || self.reserved_for.is_some()).then_some(name)
    }

    /// The name whose old blocks a new salt, as after a purge, may leave within reach.
    pub fn unforgotten(&self) -> Option<&str> {
        let tenant = self.holder.as_ref().or(self.served.as_ref());
        tenant.filter(|_| self.check != SaltCheck::Honoured).map(Tenant::as_str)
    }

    pub fn ignores_salts(&self) -> bool {
        !matches!(self.check, SaltCheck::Honoured | SaltCheck::Pending)
    }

    /// The only tenant that it may serve while it ignores salts.
    pub fn holder(&self) -> Option<&Tenant> {
        self.holder.as_ref()
    }

    /// The ledger has the claims, and the id of a cluster without a tenants file.
    pub fn follow(&mut self, ledger: &Ledger, weights: &Claimed) {
        self.weights.clone_from(weights);
        self.claim = ledger.claim_on(weights);
        self.holder = match self.reserved_for.as_deref() {
            Some(name) => {
                Some(ledger.tenant(name.into(), self.id.unwrap_or_else(|| ledger.keyless_id(name))))
            }
            None => ledger.claimant(&self.claim),
        };
        if let Some((served, holder)) = self.served.as_mut().zip(self.holder.as_ref())
            && ledger.interim_keyless(holder.as_str()).is_some_and(|it| it.has_id_of(served))
            && ledger.keyless(holder.as_str().into()).has_id_of(holder)
        {
            // It is the same key, which a late folder has given its earlier id.
            (*served, self.first) = (holder.clone(), Some(digest(holder)));
        }
        let reserved = |as_pods| ledger.claim_on(&weights.reserved(as_pods));
        let rivals = match &self.worker {
            // Nobody has named a pod, so --tenant is no word that its cache is empty.
            _ if self.reserved_for.is_some() || !self.deed.is_empty() => self.deed.clone(),
            // A pod has one UID, so it cannot be another pod under a new name.
            None => reserved(false),
            Some(name) if ledger.was_reserved(weights, name) == Some(false) => Claim::default(),
            Some(_) => reserved(false).and(&reserved(true)),
        };
        self.rivals = (!rivals.is_empty()).then(|| ledger.claimant(&rivals));
    }

    /// It counts from the next [`follow`](Self::follow).
    pub fn note_deed(&mut self, tenant: Claim) {
        self.deed = tenant;
    }

    pub fn has_deed(&self) -> bool {
        !self.deed.is_empty()
    }

    pub fn note_recorded(&mut self, weights: Claimed) {
        self.recorded = Some(weights);
    }

    fn is_recorded(&self) -> bool {
        self.recorded.as_ref() == Some(&self.weights)
    }

    fn has_rival(&self, tenant: &Tenant) -> bool {
        self.rivals.as_ref().is_some_and(|it| !it.as_ref().is_some_and(|it| it.has_id_of(tenant)))
    }

    /// What every router must have before a reserved engine serves `own`. It keeps a bridge that has
    /// lost its flag, under any name, from giving the engine to another.
    pub fn reservation(&self, ledger: &Ledger, own: Claim, unix_time: Duration) -> Claims {
        let claims = Claims::of(self.weights.reserved(self.worker.is_none()), own);
        match &self.worker {
            Some(name) if ledger.was_reserved(&self.weights, name) == Some(false) => {
                claims.and(&ledger.note_on((&self.weights, name), true, unix_time))
            }
            _ => claims,
        }
    }

    /// The note of whose worker this is, by which another's reservation leaves it to the first
    /// tenant. It is given once, since the ledger drops the oldest.
    pub fn take_note(&mut self, ledger: &Ledger, unix_time: Duration) -> Option<Claims> {
        let (name, holder) = self.worker.as_deref().zip(self.holder.as_ref())?;
        let is_reserved = self.reserved_for.is_some();
        let is_own = if is_reserved { self.served.is_some() } else { !self.has_rival(holder) };
        // Until then it has heard from no router.
        ledger.nonce().filter(|_| is_own && self.ignores_salts())?;
        let is_new = self.noted.replace(self.weights.clone()).as_ref() != Some(&self.weights)
            && ledger.was_reserved(&self.weights, name) < Some(is_reserved);
        let note = is_new.then(|| ledger.note_on((&self.weights, name), is_reserved, unix_time))?;
        Some(match is_reserved {
            // It may have served its tenant while it still passed its trials.
            true => note.and(&self.reservation(ledger, ledger.claim_by(holder), unix_time)),
            false => note,
        })
    }

    /// Must be asked just before each request goes to the engine, once no trial is pending.
    pub fn admit(&mut self, Namespace { tenant, salt }: &Namespace) -> Result<(), Barred> {
        if !admits(self.only_tenant(), tenant) {
            return Err(Barred::Tenant(tenant.clone()));
        }
        let is_another = self.served.as_ref().is_some_and(|it| !it.has_id_of(tenant));
        let follows_another =
            self.served.is_none() && self.first.is_some_and(|it| it != digest(tenant));
        if self.check == SaltCheck::Honoured {
            self.is_mixed |= is_another || follows_another || !salt.is_empty();
        } else if self.is_mixed || follows_another {
            return Err(Barred::Mixed);
        } else if self.relies_on_salt {
            return Err(Barred::Version);
        } else if !salt.is_empty() {
            return Err(Barred::Salt);
        } else if self.holder.as_ref().is_some_and(|it| !it.has_id_of(tenant)) {
            return Err(Barred::Predecessor);
        } else if is_another {
            return Err(Barred::Tenant(tenant.clone()));
        } else if self.reserved_for.is_some() && self.has_rival(tenant) {
            return Err(Barred::Pod);
        } else if self.holder.is_none() && !self.claim.is_empty() || self.has_rival(tenant) {
            return Err(Barred::Contested);
        } else if self.holder.is_none() || !self.is_recorded() {
            return Err(Barred::Unrecorded(String::new()));
        }
        self.served.get_or_insert_with(|| tenant.clone());
        self.first.get_or_insert_with(|| digest(tenant));
        self.was_out = false;
        Ok(())
    }
}

/// The same for a tenant before and after a purge.
fn digest(tenant: &Tenant) -> u64 {
    xxh3_64(tenant.account().as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn served(isolation: &mut Isolation) -> [bool; 4] {
        claim(isolation, &["default"]);
        [("default", ""), ("acme", ""), ("acme", "salt"), ("globex", "")]
            .map(|(tenant, salt)| isolation.admit(&Namespace::new(tenant, salt)).is_ok())
    }

    fn claim(isolation: &mut Isolation, names: &[&str]) {
        let (mut ledger, weights) = (Ledger::default(), Claimed::weights("w"));
        names.iter().for_each(|name| ledger.add_claim(&weights, &Claim::of(name)));
        isolation.follow(&ledger, &weights);
        isolation.note_recorded(weights);
    }

    #[test]
    fn the_first_tenant_is_served_only_once_it_alone_is_on_record() {
        let [first, second] = ["0123456789abcdef", "default"].map(|it| Namespace::new(it, ""));
        let mut isolation = Isolation::new(None, None, None);
        isolation.record(SaltCheck::Unproven);
        assert!(matches!(isolation.admit(&first), Err(Barred::Unrecorded(_))));
        claim(&mut isolation, &[first.tenant.as_str()]);
        assert_eq!([&first, &second].map(|it| isolation.admit(it).is_ok()), [true, false]);
        claim(&mut isolation, &[first.tenant.as_str(), "default"]);
        assert_eq!([&first, &second].map(|it| isolation.admit(it).is_ok()), [false, false]);
    }

    #[test]
    fn a_tenant_that_was_served_before_a_pass_ended_keeps_others_out() {
        let mut isolation = Isolation::new(None, None, None);
        isolation.record(SaltCheck::Honoured);
        assert_eq!(isolation.admit(&Namespace::new("0123456789abcdef", "")), Ok(()));
        isolation.record(SaltCheck::Backed);
        assert_eq!(served(&mut isolation), [false; 4]);
    }

    #[test]
    fn only_an_engine_that_passed_its_trial_serves_two_namespaces() {
        for check in SaltCheck::ALL {
            let (keyless, reserved) = match check {
                SaltCheck::Honoured => ([true; 4], [false, true, true, false]),
                _ => ([true, false, false, false], [false, true, false, false]),
            };
            for (name, expected) in [(None, keyless), (Some("acme".into()), reserved)] {
                let mut isolation = Isolation::new(name, None, None);
                isolation.record(check);
                assert_eq!(served(&mut isolation), expected);
            }
        }
    }

    #[test]
    fn a_trial_that_proves_nothing_leaves_a_pass_standing_only_for_the_same_engine() {
        let mut isolation = Isolation::new(None, None, None);
        isolation.record(SaltCheck::Honoured);
        isolation.record(SaltCheck::Unproven);
        assert_eq!(isolation.check(), SaltCheck::Honoured);
        isolation.record(SaltCheck::Pending);
        isolation.record(SaltCheck::Unproven);
        assert_eq!(isolation.check(), SaltCheck::Unproven);
    }

    #[test]
    fn a_cache_that_holds_several_tenants_prompts_serves_nobody_once_its_pass_has_ended() {
        use SaltCheck::*;
        for checks in [
            &[Ignored][..],
            &[Backed],
            &[Pending, Ignored],
            &[Pending, Backed],
            &[Pending, Unproven],
            &[Pending, Honoured, Ignored],
        ] {
            let mut isolation = Isolation::new(None, None, None);
            isolation.record(Honoured);
            assert_eq!(served(&mut isolation), [true; 4]);
            checks.iter().for_each(|&check| isolation.record(check));
            assert_eq!(served(&mut isolation), [false; 4], "{checks:?}");
        }
    }

    #[test]
    fn a_cache_that_holds_only_its_one_tenants_prompts_goes_on_serving_that() {
        let mut isolation = Isolation::new(None, None, None);
        isolation.record(SaltCheck::Honoured);
        assert_eq!(isolation.admit(&Namespace::new("default", "")), Ok(()));
        isolation.record(SaltCheck::Ignored);
        assert_eq!(served(&mut isolation), [true, false, false, false]);
    }

    #[test]
    fn only_an_outage_after_the_last_tenants_request_separates_two_processes() {
        for (is_before, is_after) in [(false, false), (true, false), (false, true)] {
            let mut isolation = Isolation::new(None, None, None);
            isolation.record(SaltCheck::Honoured);
            is_before.then(|| isolation.went_out());
            served(&mut isolation);
            is_after.then(|| isolation.went_out());
            isolation.unmix();
            isolation.record(SaltCheck::Ignored);
            assert_eq!(served(&mut isolation), [is_after, false, false, false]);
        }
    }

    #[test]
    fn a_later_pass_does_not_undo_a_leak() {
        let mut isolation = Isolation::new(None, None, None);
        [SaltCheck::Ignored, SaltCheck::Pending, SaltCheck::Honoured]
            .into_iter()
            .for_each(|check| isolation.record(check));
        assert_eq!(isolation.check(), SaltCheck::Ignored);
    }
}
