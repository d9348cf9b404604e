//! Whether an engine keeps tenants apart, and whom it may serve if it does not.
//!
//! Some engines, and some caches behind engines, accept `cache_salt` and ignore it. Nothing that
//! they report says so. A bridge therefore sends one prompt under two salts and looks at the hits.

mod absence;

use std::time::Duration;

pub use quillpath_core::catalog::Barred;
use quillpath_core::ledger::{Claim, Claimed, Claims, History, Ledger, Note, Reading, Seen};
use quillpath_core::offer::{FIRST_TENANT, admits};
use quillpath_core::wire::{Past, Remains};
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
    /// A digest of its address, under which the ledger has its history.
    engine: u64,
    history: History,
    /// A saved record says that it holds only its one tenant's prompts.
    is_vouched_for: bool,
    /// The operator says so, unless a record says otherwise.
    is_trusted: bool,
    /// In this run, a trial has shown that a new salt gains nothing from its cache.
    stranger_missed: bool,
    /// How this bridge found it, until that has been held against the last bridge's mark.
    arrival: Option<Reading>,
    /// How its current run was found, and whether the history's mark names that.
    reading: Reading,
    is_marked: bool,
    has_parted: bool,
    /// This bridge found it unused, and has not been asked to send it a client's prompt.
    is_untouched: bool,
    /// What the ledger was last told that it cannot forget.
    declared: Option<Remains>,
}

impl Isolation {
    pub fn new(
        reserved_for: Option<String>,
        id: Option<TenantId>,
        worker: Option<String>,
        engine: u64,
    ) -> Self {
        let mut isolation = Self {
            check: SaltCheck::Pending,
            is_trusted: reserved_for.is_some(),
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
            engine,
            history: History::default(),
            is_vouched_for: false,
            stranger_missed: false,
            arrival: None,
            reading: Reading::default(),
            is_marked: false,
            has_parted: false,
            is_untouched: false,
            declared: None,
        };
        isolation.follow(&Ledger::default(), &Claimed::default());
        isolation
    }

    pub fn trusted(self, is_trusted: bool) -> Self {
        Self { is_trusted: self.is_trusted || is_trusted, ..self }
    }

    pub fn check(&self) -> SaltCheck {
        self.check
    }

    /// No trial undoes a leak, since a cache that is written late passes a quick one. Nor does
    /// a trial that proves nothing undo one that passed.
    pub fn record(&mut self, check: SaltCheck) {
        self.stranger_missed &= !matches!(check, SaltCheck::Pending | SaltCheck::Ignored);
        match (self.check, check) {
            (SaltCheck::Ignored, _) | (SaltCheck::Honoured, SaltCheck::Unproven) => {}
            _ if self.history.leaks() && check != SaltCheck::Pending => {
                self.check = SaltCheck::Ignored
            }
            _ => self.check = check,
        }
    }

    /// A health check has returned an error.
    pub fn went_out(&mut self) {
        self.was_out = true;
    }

    pub fn note(&mut self, seen: Seen, unix_time: Duration) {
        let (leaked, is_cleared) = match seen {
            Seen::Unused if !self.was_out => return,
            Seen::Unused => (self.history.leaks(), !self.history.is_backed()),
            Seen::Emptied => (self.history.leaks(), true),
            Seen::Backed | Seen::Mixed | Seen::Leaking => (false, false),
        };
        self.history.note(seen, unix_time);
        if is_cleared {
            (self.is_mixed, self.served, self.first) = (false, None, None);
            self.check = if leaked { SaltCheck::Pending } else { self.check };
        }
    }

    /// Takes in what is known elsewhere of the engine's history.
    pub fn recall(&mut self, history: History) {
        self.history = self.history.and(history);
        self.is_mixed |= self.history.is_mixed();
        self.record(self.check);
    }

    /// Whether it may reuse what it has cached.
    pub fn may_hit(&self) -> bool {
        self.check == SaltCheck::Honoured
            || self.history.is_whole()
            || self.is_trusted
            || self.stranger_missed
    }

    /// Whether only a trial could show that its past is harmless, since it counts no prompts.
    pub fn needs_stranger(&self) -> bool {
        !self.may_hit() && self.reading.used.is_none()
    }

    pub fn note_stranger_missed(&mut self) {
        self.stranger_missed = true;
    }

    /// Whether it has served someone who is not on record as its one tenant.
    fn has_had_stranger(&self) -> bool {
        match &self.served {
            Some(served) => !self.is_holder(served),
            None => self.first.is_some_and(|it| self.holder.as_ref().map(digest) != Some(it)),
        }
    }

    fn is_holder(&self, tenant: &Tenant) -> bool {
        self.holder.as_ref().is_some_and(|own| own.has_id_of(tenant))
    }

    /// Whether the request that was just admitted may have added to what the ledger must know.
    pub fn may_have_news(&self) -> bool {
        self.ignores_salts() || self.is_mixed && !self.history.is_mixed()
    }

    /// What the ledger lacks of the engine's history. While the engine honours salts, no record is as
    /// good as one of mixing, unless something else would then vouch for its caches.
    pub fn take_history(&mut self, ledger: &Ledger, unix_time: Duration) -> Option<Claims> {
        if self.is_mixed {
            self.history.note(Seen::Mixed, unix_time);
        }
        if let Some(holder) = self.holder.as_ref().filter(|_| self.ignores_salts()) {
            self.history.note_tenant(digest(holder), ledger.cluster);
        }
        self.renew_mark(unix_time);
        let (saved, history) = (ledger.history_of(self.engine), self.history);
        let would_be_trusted = self.is_vouched_for || self.is_trusted || history.is_backed();
        let is_needed =
            saved.is_some() || self.ignores_salts() || self.is_mixed && would_be_trusted;
        let is_unsettled = !self.is_mixed && self.has_had_stranger();
        let history = if is_unsettled { history.without_beginning() } else { history };
        let is_news = saved.unwrap_or_default().and(history) != saved.unwrap_or_default();
        (is_needed && is_news).then(|| Claims::of_engine(self.engine, history))
    }

    /// Call once the ledger with the latest [history](Self::take_history) is on a disk.
    pub fn note_history_saved(&mut self) {
        self.is_vouched_for &= !self.history.is_mixed();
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
        let (is_mixed, history) = (
            self.is_mixed || !self.served.as_ref().is_none_or(|it| self.is_holder(it)),
            self.history,
        );
        let leaks = self.check == SaltCheck::Ignored;
        Past { leaks, is_mixed, tenant: self.first, history, ..Past::default() }
    }

    pub fn inherit(&mut self, past: Past) {
        self.recall(past.history);
        // The rest has no dates, so it would outlast the operator's word.
        if self.history.was_emptied() {
            return;
        }
        if past.leaks {
            self.record(SaltCheck::Ignored);
        }
        self.first = self.first.or(past.tenant);
        self.is_mixed |= past.is_mixed && !self.past().is_mixed;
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

    /// Whose old blocks a new salt, as after a purge, may leave within reach.
    pub fn unforgotten(&self) -> Remains {
        let has_others = self.is_mixed || self.holder.is_some() && self.has_had_stranger();
        match self.holder.as_ref().or(self.served.as_ref()) {
            _ if self.ignores_salts() && (has_others || !self.may_hit()) => Remains::Anyones,
            Some(tenant) if self.check != SaltCheck::Honoured => {
                Remains::Cached(tenant.as_str().into())
            }
            _ => Remains::Nothing,
        }
    }

    /// Whether it was found empty, and nobody has come for it since an operator had it forgotten.
    pub fn is_still_forgotten(&self, ledger: &Ledger) -> bool {
        (self.is_untouched && self.ignores_salts() && !self.is_backed())
            && (self.first.is_none() && !self.is_mixed)
            && ledger.members.is_keeper(self.engine) == Some(false)
    }

    /// Its key in the ledger and what it cannot forget, if the ledger has yet to be told of that.
    pub fn take_remains(&mut self, ledger: &Ledger) -> Option<(u64, Remains)> {
        ledger
            .nonce()
            .filter(|_| self.check != SaltCheck::Pending && !self.is_still_forgotten(ledger))?;
        let (remains, is_listed) = (self.unforgotten(), ledger.members.is_keeper(self.engine));
        let has_changed = self.declared.replace(remains.clone()).as_ref() != Some(&remains);
        let is_news = match remains {
            Remains::Nothing => has_changed && is_listed == Some(true),
            _ => has_changed || is_listed == Some(false),
        };
        is_news.then_some((self.engine, remains))
    }

    /// Whether it serves nobody until its caches are empty.
    pub fn is_barred(&self, can_go_cold: bool) -> bool {
        self.ignores_salts() && (self.is_mixed || !self.may_hit() && !can_go_cold)
    }

    pub fn ignores_salts(&self) -> bool {
        !matches!(self.check, SaltCheck::Honoured | SaltCheck::Pending)
    }

    /// The only tenant that it may serve while it ignores salts. If it may serve none, this is one
    /// that no client can be, so that routers prefer any other engine.
    pub fn holder(&self, can_go_cold: bool) -> Option<Tenant> {
        if self.is_barred(can_go_cold) {
            Some(Tenant::new(FIRST_TENANT))
        } else {
            self.holder.clone()
        }
    }

    /// The ledger has the claims, and the id of a cluster without a tenants file.
    pub fn follow(&mut self, ledger: &Ledger, weights: &Claimed) {
        let was_noted = match &self.worker {
            Some(name) => ledger.has_earlier_note(weights, name),
            None => !self.deed.is_empty(),
        };
        let saved = ledger.history_of(self.engine).unwrap_or_default();
        let saved = if was_noted { saved.and(History::inherited()) } else { saved };
        self.is_vouched_for |= saved.is_whole() && !saved.is_mixed();
        self.recall(saved);
        self.judge_absence(ledger.nonce().is_some());
        self.weights.clone_from(weights);
        self.claim = ledger.claim_on(weights);
        self.holder = match self.reserved_for.as_deref() {
            Some(name) => {
                Some(ledger.tenant(name.into(), self.id.unwrap_or_else(|| ledger.keyless_id(name))))
            }
            None => ledger.claimant(&self.claim).or_else(|| {
                // A cache behind it is known of only once it has been tried.
                let mut rivals = ledger.claimants(&self.claim).filter(|_| self.ignores_salts());
                rivals.find(|it| ledger.leaves_to(digest(it), &self.history))
            }),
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

    /// Whether a cache may lie behind it.
    pub fn is_backed(&self) -> bool {
        self.history.is_backed()
    }

    pub fn has_deed(&self) -> bool {
        !self.deed.is_empty()
    }

    /// Whether an earlier bridge has read this tenant in the pod's deed.
    pub fn was_leased_to(&self, tenant: &Tenant) -> bool {
        self.history.leased_to == Some(digest(tenant))
    }

    pub fn note_lease(&mut self, tenant: &Tenant) {
        if self.has_deed() && !self.has_rival(tenant) {
            self.history.leased_to = Some(digest(tenant));
        }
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
        // Without a nonce it has heard from no router. A note that a router of 0.2.0 has relayed
        // vouches for all that the engine holds.
        ledger.nonce().filter(|_| is_own && self.ignores_salts() && self.may_hit())?;
        let is_new = self.noted.replace(self.weights.clone()).as_ref() != Some(&self.weights)
            && (ledger.was_reserved(&self.weights, name) < Some(is_reserved)
                || ledger.has_earlier_note(&self.weights, name));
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
        self.is_untouched = false;
        let is_another = self.served.as_ref().is_some_and(|it| !it.has_id_of(tenant));
        let follows_another =
            self.served.is_none() && self.first.is_some_and(|it| it != digest(tenant));
        if self.check == SaltCheck::Honoured {
            let belies_record = self.is_vouched_for && !self.is_holder(tenant);
            self.is_mixed |= is_another || follows_another || belies_record || !salt.is_empty();
            if self.is_mixed && self.is_vouched_for {
                return Err(Barred::Unrecorded(String::new()));
            }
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
mod tests;
