//! What follows for a request if the router that sent it is out of reach.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use quillpath_directory::quota::{Permit, Place};

/// Shared by a request and by the task that passes its reply on.
#[derive(Default)]
pub struct Reach {
    is_cut_off: AtomicBool,
    places: Mutex<Vec<Weak<Place>>>,
}

impl Reach {
    /// Whether the request ends because its router did not come back.
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(Relaxed)
    }

    pub(crate) fn cut_off(&self) {
        self.is_cut_off.store(true, Relaxed);
    }

    /// The request counts as open only while its router is in reach.
    pub fn tie(&self, permits: &[Permit]) {
        self.places.lock().extend(permits.iter().map(Permit::place));
    }

    pub(crate) fn places(&self) -> Vec<Arc<Place>> {
        self.places.lock().iter().filter_map(Weak::upgrade).collect()
    }
}
