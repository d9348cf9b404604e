//! Who may use an engine's cache.
//!
//! Some engines, and some caches behind engines, accept `cache_salt` and ignore it. Nothing that
//! they report says so. A bridge therefore sends one prompt under two salts and looks at the hits.
//! An engine that does not pass gives hits only to an owner that its operator has declared.

use std::sync::Arc;

pub use quillpath_core::catalog::Barred;
use quillpath_core::ledger::{Kept, Ledger, Users};
use quillpath_core::task::{Task, Tasks};
use quillpath_core::{Namespace, Tenant, TenantId};

/// What the trials have shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SaltCheck {
    #[default]
    Pending,
    Honoured,
    /// A prompt hit blocks that were stored under another salt, or the engine reads no salts.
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

/// The tenant whose an engine is if it cannot keep tenants apart.
#[derive(Clone, Debug)]
pub struct Owner {
    pub name: Arc<str>,
    /// A name can be given out again, so the operator gives the id too. Without one, the tenant is
    /// that of a router which has no tenants file.
    pub id: Option<TenantId>,
    /// Others are turned away even if the engine could keep them apart.
    pub is_alone: bool,
}

/// How an engine is shared.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Sharing {
    /// Its trial has yet to end, and it gets no prompt until then.
    Untried,
    /// Each namespace hits its own prompts.
    Salted,
    /// One tenant hits whatever it holds.
    Owned(Tenant),
    /// It is told to reuse nothing.
    Uncached,
    Refused(Barred),
}

impl Sharing {
    /// Why nobody may hit the engine's cache, and what to do about that.
    pub fn trouble(&self) -> Option<String> {
        match self {
            Self::Uncached => Some(Barred::NoOwner.to_string()),
            Self::Refused(barred) => Some(barred.to_string()),
            Self::Untried | Self::Salted | Self::Owned(_) => None,
        }
    }
}

/// What has been found in one run of an engine.
#[derive(Default)]
pub struct Findings {
    check: SaltCheck,
    /// What the run has been given, and whether it has leaked.
    seen: Kept,
    /// The work for which it reuses nothing, at least if it is told so.
    pub cold: Tasks,
    /// Its weights have a version, and only the salt would keep other weights' blocks from it.
    pub relies_on_salt: bool,
    /// It speculates, and has shown that it does not draft from other requests' answers.
    pub drafts_apart: bool,
}

/// Combines the operator's word, the ledger's record and the current run's findings.
pub struct Isolation {
    declared: Option<Owner>,
    /// The engine's key in the ledger, and the work that it is there for.
    engine: u64,
    task: Task,
    owner: Option<Tenant>,
    /// The same, as a record has it.
    owners_mark: Users,
    record: Kept,
    /// The name under which the record is ended.
    lister: Arc<str>,
    /// Those whom it has served under a pass. A cache behind an engine outlives its runs, so this
    /// does too.
    passed: Users,
    pub run: Findings,
}

impl Isolation {
    pub fn new(declared: Option<Owner>, engine: u64, task: Task) -> Self {
        let (owner, owners_mark, record, lister, passed, run) = Default::default();
        let mut isolation =
            Self { declared, engine, task, owner, owners_mark, record, lister, passed, run };
        isolation.follow(&Ledger::default());
        isolation
    }

    /// Only the operator's word, the record and whom it has served under a pass outlast a run.
    pub fn of_next_run(&self) -> Self {
        let (declared, owner) = (self.declared.clone(), self.owner.clone());
        Self { declared, owner, lister: self.lister.clone(), run: Findings::default(), ..*self }
    }

    /// For a run that may be this one, and so still has what this one was given, and its leaks.
    pub fn doubted(&self) -> Self {
        Self { run: Findings { seen: self.run.seen, ..Findings::default() }, ..self.of_next_run() }
    }

    /// Whether a trial has opened it to all tenants, with or without its cache.
    pub fn has_pass(&self) -> bool {
        match self.check() {
            SaltCheck::Pending => false,
            check => check == SaltCheck::Honoured || self.run.cold != Tasks::default(),
        }
    }

    pub fn engine(&self) -> u64 {
        self.engine
    }

    /// The ledger has the engine's record, and the ids of a cluster without a tenants file.
    pub fn follow(&mut self, ledger: &Ledger) {
        self.owner = self.declared.as_ref().map(|Owner { name, id, .. }| {
            ledger.tenant(name.clone(), id.unwrap_or_else(|| ledger.keyless_id(name)))
        });
        self.owners_mark = self.owner.as_ref().map_or(Users::Nobody, |it| ledger.user(it));
        let keeper = ledger.members.keeper(self.engine);
        (self.record, self.lister) = (keeper.kept(), keeper.name());
    }

    pub fn check(&self) -> SaltCheck {
        match self.run.check {
            SaltCheck::Pending => SaltCheck::Pending,
            _ if self.record.leaks || self.run.seen.leaks => SaltCheck::Ignored,
            check => check,
        }
    }

    /// A trial that proves nothing does not undo one that the same run passed.
    pub fn record(&mut self, check: SaltCheck) {
        if (self.run.check, check) != (SaltCheck::Honoured, SaltCheck::Unproven) {
            self.run.check = check;
        }
        self.add_users(Users::Nobody);
    }

    /// A stranger has hit. Call before the trial is [recorded](Self::record).
    pub fn note_leak(&mut self) {
        self.run.seen.leaks = true;
    }

    /// Whether anyone would lose the engine if its pass ended.
    pub fn is_shared(&self) -> bool {
        ![Users::Nobody, self.owners_mark].contains(&self.passed)
    }

    pub fn passed(&self) -> Users {
        self.passed
    }

    /// Notes whom this bridge or another has served. Those under a pass count once that ends, since
    /// a request that was let through may have reached the next process.
    pub fn add_users(&mut self, users: Users) {
        self.passed = self.passed.and(users);
        if self.ignores_salts() {
            self.run.seen.users = self.run.seen.users.and(std::mem::take(&mut self.passed));
        }
    }

    pub fn ignores_salts(&self) -> bool {
        !matches!(self.check(), SaltCheck::Honoured | SaltCheck::Pending)
    }

    /// What its record must say, whatever the operator has said of it. Salts keep the prompts of an
    /// engine that passes out of reach, so such an engine needs no record.
    pub fn to_record(&self) -> Kept {
        if self.ignores_salts() { self.run.seen } else { Kept::default() }
    }

    /// Whose prompts it may have, so that no purge of theirs can be confirmed.
    pub fn users(&self) -> Users {
        self.record.users.and(self.to_record().users)
    }

    /// The name of the only tenant that the engine serves, if it does not serve all.
    pub fn only_tenant(&self) -> Option<&str> {
        let declared = self.declared.as_ref();
        declared.filter(|it| it.is_alone || self.ignores_salts()).map(|it| &*it.name)
    }

    /// For the work that it is there for.
    pub fn sharing(&self) -> Sharing {
        self.sharing_of(self.task)
    }

    pub fn sharing_of(&self, task: Task) -> Sharing {
        match (self.check(), &self.owner) {
            (SaltCheck::Pending, _) => Sharing::Untried,
            (SaltCheck::Honoured, _) => Sharing::Salted,
            (_, None) if self.run.cold.contains(task) => Sharing::Uncached,
            (_, None) => Sharing::Refused(Barred::NoOwner),
            (_, Some(_)) if self.run.relies_on_salt => Sharing::Refused(Barred::Version),
            (_, Some(_)) if self.users().and(self.owners_mark) == Users::Several => {
                Sharing::Refused(Barred::Used(self.lister.clone()))
            }
            (_, Some(owner)) => Sharing::Owned(owner.clone()),
        }
    }

    /// Whether a request may go to the engine, once no trial is pending. If so, gives what a saved
    /// record must cover first. Ask again after saving that, since another bridge may have added to it.
    pub fn judge(&self, namespace: &Namespace, users: Users, task: Task) -> Result<Kept, Barred> {
        let Namespace { tenant, salt } = namespace;
        if self.only_tenant().is_some_and(|it| it != tenant.as_str()) {
            return Err(Barred::Tenant(tenant.clone()));
        }
        match self.sharing_of(task) {
            Sharing::Untried => unreachable!("requests wait for the trial"),
            Sharing::Refused(barred) => Err(barred),
            Sharing::Owned(_) if !salt.is_empty() => Err(Barred::Salt),
            Sharing::Owned(owner) if !owner.has_id_of(tenant) => Err(Barred::Predecessor),
            // A record that it has from before must stay true.
            Sharing::Salted if self.record.users == Users::Nobody => Ok(Kept::default()),
            _ => Ok(Kept { users, leaks: false }),
        }
    }
}

#[cfg(test)]
mod tests;
