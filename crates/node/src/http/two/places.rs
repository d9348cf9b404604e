//! Bounds the short responses, such as errors, that wait for clients' windows. Nobody is charged for them.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use quillpath_core::Tenant;

use crate::share::{Budget, Room, Share};

/// So many may wait on one connection.
pub const OWN_PLACES: usize = 16;
/// For any more, on all connections together. A burst of refusals waits for one window's update.
const MORE_PLACES: usize = 8192;

/// Marks a response whose body holds its request's [claim](crate::http::Connection::claim), so it
/// needs no place.
#[derive(Clone)]
pub struct Claimed;

/// The places for more responses. A response counts for the [`Tenant`] among its extensions, and all
/// that have none count as one owner's.
pub struct Places {
    budget: Arc<Budget>,
    shares: Mutex<HashMap<Option<Tenant>, Arc<Share>>>,
}

impl Places {
    pub fn new() -> Self {
        Self { budget: Budget::new(MORE_PLACES), shares: Mutex::default() }
    }

    pub fn take(&self, owner: Option<&Tenant>) -> Option<Room> {
        let mut shares = self.shares.lock();
        if shares.len() >= 2 * MORE_PLACES {
            shares.retain(|_, share| Arc::strong_count(share) > 1);
        }
        shares.entry(owner.cloned()).or_insert_with(|| self.budget.share()).take(1).ok()
    }
}
