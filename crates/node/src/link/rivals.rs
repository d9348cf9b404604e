//! Nodes that prove the secret, but disagree about which cluster this one is.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use quillpath_core::Time;
use quillpath_core::stamp::ClusterId;

use crate::clock;

/// A node that is turned away dials twice a second. After so long it has stopped.
const LAPSE: Duration = Duration::from_secs(10);

/// When each kind last dialled, and its cluster if only that is wrong with it.
type Sightings = BTreeMap<Arc<str>, (Time, Option<ClusterId>)>;

/// No command reaches them, though they may have the tenants' blocks.
#[derive(Default)]
pub struct Rivals(Mutex<Sightings>);

impl Rivals {
    /// `who` is a phrase in the plural, such as "routers of the cell X".
    pub fn note(&self, who: String) {
        self.recent().insert(who.into(), (clock::now(), None));
    }

    pub(super) fn note_cluster(&self, theirs: ClusterId) {
        let who = format!("nodes of the cluster {theirs}");
        self.recent().insert(who.into(), (clock::now(), Some(theirs)));
    }

    pub fn all(&self) -> Vec<Arc<str>> {
        self.all_but(|_| false)
    }

    pub fn all_but(&self, is_excused: impl Fn(ClusterId) -> bool) -> Vec<Arc<str>> {
        let recent = self.recent();
        let rivals = recent.iter().filter(|(_, (_, cluster))| !cluster.is_some_and(&is_excused));
        rivals.map(|(who, _)| who.clone()).collect()
    }

    fn recent(&self) -> MutexGuard<'_, Sightings> {
        let mut rivals = self.0.lock();
        rivals.retain(|_, (seen_at, _)| clock::now() - *seen_at < LAPSE);
        rivals
    }
}
