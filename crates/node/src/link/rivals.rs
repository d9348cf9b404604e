//! Nodes that prove the secret, but disagree about which cluster this one is.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use quillpath_core::Time;

use crate::clock;

/// A node that is turned away dials twice a second. After so long it has stopped.
const LAPSE: Duration = Duration::from_secs(10);

/// When each kind last dialled. No command reaches them, though they may have the tenants' blocks.
#[derive(Default)]
pub struct Rivals(Mutex<BTreeMap<Arc<str>, Time>>);

impl Rivals {
    /// `who` is a phrase in the plural, such as "nodes of the cluster X".
    pub fn note(&self, who: String) {
        self.recent().insert(who.into(), clock::now());
    }

    pub fn all(&self) -> Vec<Arc<str>> {
        self.recent().keys().cloned().collect()
    }

    fn recent(&self) -> MutexGuard<'_, BTreeMap<Arc<str>, Time>> {
        let mut rivals = self.0.lock();
        rivals.retain(|_, seen_at| clock::now() - *seen_at < LAPSE);
        rivals
    }
}
