//! What a key may do.

use std::sync::Arc;
use std::time::Duration;

use quillpath_core::quota::{Holder, Limits, Scope};
use quillpath_core::wire::Bounds;
use quillpath_core::{KeyHash, Tenant};
use quillpath_routing::admission::Share;

/// It is taken from the entry as the key is checked, and goes with the request. Nothing looks the
/// tenant up again by name, since the entry may be gone by then, or be another customer's.
#[derive(Clone, Debug, PartialEq)]
pub struct Grant {
    pub tenant: Tenant,
    /// For a token, that of the rule which admits it.
    pub key: Option<KeyHash>,
    pub key_name: Option<Arc<str>>,
    /// A token's claim, or else the key's name.
    pub person: Option<Arc<str>>,
    pub share: Share,
    /// The tenant's own `max_wait_s`.
    pub max_wait: Option<Duration>,
    pub bounds: Bounds,
}

impl Grant {
    /// What every key gets at a router without a tenants file.
    pub(super) fn unbounded(tenant: Tenant, key: Option<KeyHash>) -> Self {
        let (share, bounds) = Default::default();
        Self { tenant, key, key_name: None, person: None, share, max_wait: None, bounds }
    }

    /// Each account whose limits a request must pass, in order.
    pub fn accounts(&self) -> impl Iterator<Item = (Scope, Arc<str>, Limits)> {
        self.bounds.limits().filter_map(|(scope, limits)| {
            Some((scope, scope.account(&self.tenant, self.person.as_deref())?, limits))
        })
    }

    pub fn has_limits(&self) -> bool {
        self.bounds.limits().any(|(Scope(it, _), _)| it == Holder::Tenant || self.person.is_some())
    }
}
