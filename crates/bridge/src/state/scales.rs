//! What is known of the weights that an engine has.

use std::collections::HashMap;
use std::sync::Arc;

use quillpath_core::Time;
use quillpath_core::weights::Print;
use quillpath_node::clock::now;
use tokio::sync::Mutex;

use crate::engine::{Listing, Odds};

/// What is known of the weights of the bridge's model, and of each of its adapters.
#[derive(Default)]
pub struct Scales {
    /// The model's latest, which routers steer by, and when it was last found to hold.
    pub print: Option<Print>,
    pub(super) checked_at: Option<Time>,
    pub(super) doubted_at: Option<Time>,
    /// The model has answered far from what its print says, and a new one is being taken.
    pub(super) is_changing: bool,
    /// When a request last had it checked.
    pub(super) asked_at: Option<Time>,
    /// Each is locked while the engine is asked, so that all who wait for that share the next answer.
    pub(super) readings: HashMap<Option<String>, Arc<Mutex<Reading>>>,
}

#[derive(Default)]
pub(super) struct Reading {
    pub(super) checked_at: Option<Time>,
    pub(super) print: Option<Print>,
    /// The print holds for as long as a new glance is within `slack` of this one.
    pub(super) glance: Odds,
    pub(super) slack: f64,
    /// Those of the engine's chat template, once it has answered about them.
    pub(super) tags: Option<String>,
}

impl Scales {
    /// The engine may have other weights now.
    pub fn doubt(&mut self) {
        self.doubted_at = Some(now());
    }

    pub fn follow(&mut self, old: &Listing, new: &Listing) {
        self.readings
            .retain(|name, _| name.as_ref().is_none_or(|it| new.adapters.contains_key(it)));
        if old.weights != new.weights {
            self.doubt();
        }
    }

    /// The print that a request could not wait for, once that has been taken.
    pub fn late_print(&self, adapter: &Option<String>) -> Option<Print> {
        let reading = self.readings.get(adapter)?.try_lock().ok()?;
        reading.print.clone().filter(|_| reading.checked_at > self.doubted_at)
    }

    pub(super) fn is_current(&self) -> bool {
        self.checked_at > self.doubted_at
    }
}
