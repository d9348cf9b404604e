//! The keys that one reading of a tenants file gives a name.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ledger::holder::{KeyId, Keys};
use crate::ledger::tenure::hash;

/// Only the least ids of a longer list are followed. That can only make two lists overlap less.
pub(in crate::ledger) const LONGEST_LIST: usize = 1 << 16;

/// In order.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::ledger) struct List(Arc<[KeyId]>);

pub(super) type ListId = u64;

impl List {
    pub fn of(keys: &Keys) -> Self {
        Self(keys.iter().copied().take(LONGEST_LIST).collect())
    }

    pub fn id(&self) -> ListId {
        hash(self)
    }

    pub fn keys(&self) -> impl ExactSizeIterator<Item = KeyId> {
        self.0.iter().copied()
    }

    /// An earlier release may have saved only a key's short id.
    fn has(&self, key: KeyId) -> bool {
        self.0.binary_search(&key).is_ok() || self.0.binary_search(&key.short()).is_ok()
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        other.keys().any(|key| self.has(key)) || self.keys().any(|key| other.has(key))
    }

    pub fn without(&self, other: &Self) -> impl Iterator<Item = KeyId> {
        self.keys().filter(|&key| !other.has(key))
    }
}
