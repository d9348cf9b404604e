//! Whether an engine keeps tenants apart, and whom it may serve if it does not.
//!
//! Some engines, and some caches behind engines, accept `cache_salt` and ignore it. Nothing that
//! they report says so. A bridge therefore sends one prompt under two salts and looks at the hits.

pub use quillpath_core::catalog::Barred;
use quillpath_core::ledger::Ledger;
use quillpath_core::{Namespace, Tenant, TenantId};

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

/// The one tenant of an engine that ignores salts is named by the operator, never the first to
/// come. A restarted bridge could not know who that was, and engines that share a cache would each
/// choose their own.
pub struct Isolation {
    check: SaltCheck,
    reserved_for: Option<String>,
    /// A name can be given out again, so the operator gives the id too. Without one, the tenant is
    /// that of a router which has no tenants file.
    id: Option<TenantId>,
    holder: Tenant,
    /// Whether the engine has been given what that holder could not have sent. A retrial does not
    /// end that, since a cache behind an engine outlives even its restart.
    is_mixed: bool,
    /// The engine has failed a health check since it was last given such a request. Otherwise the
    /// request may have waited at a held port, and reached the next process.
    was_out: bool,
    /// Only the salt would keep other weights' blocks from it.
    relies_on_salt: bool,
}

impl Isolation {
    pub fn new(reserved_for: Option<String>, id: Option<TenantId>) -> Self {
        let mut isolation = Self {
            check: SaltCheck::Pending,
            reserved_for,
            id,
            holder: Tenant::new(Tenant::OPEN),
            is_mixed: false,
            was_out: false,
            relies_on_salt: false,
        };
        isolation.follow(&Ledger::default());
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
        self.is_mixed &= !self.was_out;
    }

    pub fn is_mixed(&self) -> bool {
        self.is_mixed
    }

    /// Its weights have a version, and a cache behind it may be shared with others or outlast them.
    pub fn rely_on_salt(&mut self, relies: bool) {
        self.relies_on_salt = relies;
    }

    /// The name of the only tenant that the engine serves, if it does not serve all.
    pub fn only_tenant(&self) -> Option<&str> {
        (self.ignores_salts() || self.reserved_for.is_some()).then(|| self.one_tenant())
    }

    /// The name whose old blocks a new salt, as after a purge, may leave within reach.
    pub fn unforgotten(&self) -> Option<&str> {
        (self.check != SaltCheck::Honoured).then(|| self.one_tenant())
    }

    pub fn ignores_salts(&self) -> bool {
        !matches!(self.check, SaltCheck::Honoured | SaltCheck::Pending)
    }

    /// The only tenant that it may serve while it ignores salts.
    pub fn holder(&self) -> &Tenant {
        &self.holder
    }

    /// The ledger has the id of a cluster without a tenants file.
    pub fn follow(&mut self, ledger: &Ledger) {
        let name = self.one_tenant();
        self.holder =
            ledger.tenant(name.into(), self.id.unwrap_or_else(|| ledger.keyless_id(name)));
    }

    fn one_tenant(&self) -> &str {
        self.reserved_for.as_deref().unwrap_or(Tenant::OPEN)
    }

    /// Must be asked just before each request goes to the engine, once no trial is pending.
    pub fn admit(&mut self, Namespace { tenant, salt }: &Namespace) -> Result<(), Barred> {
        let serves_all = self.check == SaltCheck::Honoured && self.reserved_for.is_none();
        if !serves_all && tenant.as_str() != self.one_tenant() {
            Err(Barred::Tenant(tenant.clone()))
        } else if self.check == SaltCheck::Honoured {
            if !salt.is_empty() || !self.holder.has_id_of(tenant) {
                (self.is_mixed, self.was_out) = (true, false);
            }
            Ok(())
        } else if self.is_mixed {
            Err(Barred::Mixed)
        } else if self.relies_on_salt {
            Err(Barred::Version)
        } else if !salt.is_empty() {
            Err(Barred::Salt)
        } else if !self.holder.has_id_of(tenant) {
            Err(Barred::Predecessor)
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn served(isolation: &mut Isolation) -> [bool; 4] {
        [("default", ""), ("acme", ""), ("acme", "salt"), ("globex", "")]
            .map(|(tenant, salt)| isolation.admit(&Namespace::new(tenant, salt)).is_ok())
    }

    #[test]
    fn only_an_engine_that_passed_its_trial_serves_two_namespaces() {
        for check in SaltCheck::ALL {
            let (keyless, reserved) = match check {
                SaltCheck::Honoured => ([true; 4], [false, true, true, false]),
                _ => ([true, false, false, false], [false, true, false, false]),
            };
            for (name, expected) in [(None, keyless), (Some("acme".into()), reserved)] {
                let mut isolation = Isolation::new(name, None);
                isolation.record(check);
                assert_eq!(served(&mut isolation), expected);
            }
        }
    }

    #[test]
    fn a_trial_that_proves_nothing_leaves_a_pass_standing_only_for_the_same_engine() {
        let mut isolation = Isolation::new(None, None);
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
            let mut isolation = Isolation::new(None, None);
            isolation.record(Honoured);
            assert_eq!(served(&mut isolation), [true; 4]);
            checks.iter().for_each(|&check| isolation.record(check));
            assert_eq!(served(&mut isolation), [false; 4], "{checks:?}");
        }
    }

    #[test]
    fn a_cache_that_holds_only_its_one_tenants_prompts_goes_on_serving_that() {
        let mut isolation = Isolation::new(None, None);
        isolation.record(SaltCheck::Honoured);
        assert_eq!(isolation.admit(&Namespace::new("default", "")), Ok(()));
        isolation.record(SaltCheck::Ignored);
        assert_eq!(served(&mut isolation), [true, false, false, false]);
    }

    #[test]
    fn only_an_outage_after_the_last_tenants_request_separates_two_processes() {
        for (is_before, is_after) in [(false, false), (true, false), (false, true)] {
            let mut isolation = Isolation::new(None, None);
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
        let mut isolation = Isolation::new(None, None);
        [SaltCheck::Ignored, SaltCheck::Pending, SaltCheck::Honoured]
            .into_iter()
            .for_each(|check| isolation.record(check));
        assert_eq!(isolation.check(), SaltCheck::Ignored);
    }
}
