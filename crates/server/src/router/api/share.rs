//! Keeps one tenant from taking all of a router's memory or tokeniser threads.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use quillpath_core::Tenant;

/// A value for each tenant, in fixed memory. Tenants whose names collide share one, which costs
/// them only some fairness.
pub struct PerTenant<T>(Box<[T]>);

impl<T> PerTenant<T> {
    pub fn new(make: impl FnMut() -> T) -> Self {
        Self(std::iter::repeat_with(make).take(4096).collect())
    }

    pub fn of(&self, tenant: &Tenant) -> &T {
        let hash = foldhash::quality::FixedState::default().hash_one(tenant);
        &self.0[hash as usize % self.0.len()]
    }
}

/// A tenant may hold this many times what it leaves free. Alone, it gets seven eighths.
const GREED: usize = 7;

/// Bytes that the requests in flight share.
pub struct Budget {
    total: usize,
    used: AtomicUsize,
    used_by: PerTenant<AtomicUsize>,
}

/// One request's part of a [`Budget`], given back when dropped.
pub struct Room {
    budget: Arc<Budget>,
    tenant: Tenant,
    bytes: usize,
}

impl Budget {
    pub fn new(total: usize) -> Arc<Self> {
        Arc::new(Self { total, used: 0.into(), used_by: PerTenant::new(AtomicUsize::default) })
    }

    pub fn room(self: &Arc<Self>, tenant: &Tenant) -> Room {
        Room { budget: self.clone(), tenant: tenant.clone(), bytes: 0 }
    }
}

impl Room {
    /// Takes more bytes. If that overdraws the budget, it returns false and must be dropped.
    pub fn grow(&mut self, bytes: usize) -> bool {
        self.bytes += bytes;
        let used = self.budget.used.fetch_add(bytes, Relaxed) + bytes;
        let own = self.budget.used_by.of(&self.tenant).fetch_add(bytes, Relaxed) + bytes;
        own <= GREED * self.budget.total.saturating_sub(used)
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.budget.used.fetch_sub(self.bytes, Relaxed);
        self.budget.used_by.of(&self.tenant).fetch_sub(self.bytes, Relaxed);
    }
}
