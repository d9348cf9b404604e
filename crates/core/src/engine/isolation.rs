//! Whether an engine keeps tenants apart, and whom it may serve if it does not.
//!
//! Some engines, and some caches behind engines, accept `cache_salt` and ignore it. Nothing that
//! they report says so. A bridge therefore sends one prompt under two salts and looks at the hits.

use crate::{BLOCK_TOKENS, Namespace, Tenant};

/// What the trials have shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SaltCheck {
    #[default]
    Pending,
    Honoured,
    /// A prompt hit blocks that were stored under another salt.
    Ignored,
    /// Not even a repeat under the same salt was reported as a hit, so a miss proves nothing.
    Unproven,
}

impl SaltCheck {
    pub const ALL: [Self; 4] = [Self::Pending, Self::Honoured, Self::Ignored, Self::Unproven];

    /// Judges by the tokens that hit when a cached prompt was sent again: under its `owner`'s
    /// salt, and under a `stranger`'s. A few may be the engine's own opening tokens.
    pub fn judge(owner: u32, stranger: u32) -> Self {
        match [owner, stranger].map(|hit| hit as usize >= BLOCK_TOKENS) {
            [_, true] => Self::Ignored,
            [true, false] => Self::Honoured,
            [false, false] => Self::Unproven,
        }
    }

    pub fn label(self) -> &'static str {
        match self {
            Self::Pending => "pending",
            Self::Honoured => "honoured",
            Self::Ignored => "ignored",
            Self::Unproven => "unproven",
        }
    }
}

/// Why an engine must not see a request.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Barred {
    #[error(
        "this model's engine serves one tenant only, and not `{0}`. If it is meant for this \
         tenant, start its bridge with --tenant {0}"
    )]
    Tenant(Tenant),
    #[error("this model's engine does not keep salts or adapters apart, so it takes neither")]
    Salt,
    #[error(
        "this model's engine may still cache the prompts of an earlier tenant of this name. \
         Empty its caches and restart its bridge"
    )]
    Predecessor,
}

/// The one tenant of an engine that ignores salts is named by the operator, never the first to
/// come. A restarted bridge could not know who that was, and engines that share a cache would each
/// choose their own.
pub struct Isolation {
    check: SaltCheck,
    reserved_for: Option<String>,
    /// The name's holder who was served, since a removed tenant's name can be given out again.
    holder: Option<Tenant>,
}

impl Isolation {
    pub fn new(reserved_for: Option<String>) -> Self {
        Self { check: SaltCheck::Pending, reserved_for, holder: None }
    }

    pub fn check(&self) -> SaltCheck {
        self.check
    }

    /// A leak is never forgotten: a cache that is written late passes a quick trial.
    pub fn record(&mut self, check: SaltCheck) {
        if self.check != SaltCheck::Ignored {
            self.check = check;
        }
    }

    /// The name of the only tenant that the engine serves, if it does not serve all.
    pub fn only_tenant(&self) -> Option<&str> {
        let fallback = (self.check != SaltCheck::Honoured).then_some(super::mirror::OPEN_TENANT);
        self.reserved_for.as_deref().or(fallback)
    }

    pub fn admit(&mut self, Namespace { tenant, salt }: &Namespace) -> Result<(), Barred> {
        if self.only_tenant().is_some_and(|name| name != tenant.as_str()) {
            Err(Barred::Tenant(tenant.clone()))
        } else if self.check == SaltCheck::Honoured {
            Ok(())
        } else if !salt.is_empty() {
            Err(Barred::Salt)
        } else if self.holder.get_or_insert_with(|| tenant.clone()) != tenant {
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
        for (owner, stranger, keyless, reserved) in [
            (592, 0, [true; 4], [false, true, true, false]),
            (592, 512, [true, false, false, false], [false, true, false, false]),
            (0, 0, [true, false, false, false], [false, true, false, false]),
        ] {
            for (name, expected) in [(None, keyless), (Some("acme".into()), reserved)] {
                let mut isolation = Isolation::new(name);
                isolation.record(SaltCheck::judge(owner, stranger));
                assert_eq!(served(&mut isolation), expected);
            }
        }
    }

    #[test]
    fn a_later_pass_does_not_undo_a_leak() {
        let mut isolation = Isolation::new(None);
        [SaltCheck::Ignored, SaltCheck::Pending, SaltCheck::Honoured]
            .into_iter()
            .for_each(|check| isolation.record(check));
        assert_eq!(isolation.check(), SaltCheck::Ignored);
    }
}
