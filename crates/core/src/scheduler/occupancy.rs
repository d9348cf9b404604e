//! Fair admission to something that a job holds until it ends, such as pinned memory.
//!
//! An answer that has begun is never taken back, so room for other tenants has to be left in
//! advance. The rule is the dynamic threshold of shared-buffer switches (Choudhury and Hahne): a
//! tenant may take more only while it holds less than a multiple of what is free.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::Priority;
use crate::TenantTag;

/// The multiple. One tenant alone can so take 92%, and leaves room for a whole context window.
const THRESHOLD: u32 = 12;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Occupancy {
    pub used: u32,
    /// Zero if there is no limit, or none is known.
    pub limit: u32,
    /// The tenants that have reached their threshold.
    barred: Vec<TenantTag>,
}

impl Occupancy {
    /// `holdings` are each job's, and are read only when little is free. They may count twice what
    /// jobs share.
    pub fn new(
        used: usize,
        limit: usize,
        holdings: impl Iterator<Item = (TenantTag, usize)>,
    ) -> Self {
        let threshold = limit.saturating_sub(used) * THRESHOLD as usize;
        let mut held = HashMap::<TenantTag, usize>::default();
        if limit > 0 && used > threshold {
            holdings.for_each(|(tenant, amount)| *held.entry(tenant).or_default() += amount);
        }
        let over = held.into_iter().filter(|&(_, amount)| amount > threshold && used < limit);
        let mut barred: Vec<_> = over.map(|(tenant, _)| tenant).collect();
        barred.sort_unstable();
        Self { used: used as u32, limit: limit as u32, barred }
    }

    /// The part that is in use.
    pub fn share(&self) -> f32 {
        if self.limit == 0 { 0.0 } else { self.used as f32 / self.limit as f32 }
    }

    pub(super) fn bars(&self, tenant: TenantTag) -> bool {
        self.barred.contains(&tenant)
    }

    /// Whether a job may take so much more.
    pub fn has_room(&self, tenant: TenantTag, priority: Priority, amount: u32) -> bool {
        // What could never fit is served alone, rather than refused for ever.
        if self.limit == 0 || self.used == 0 {
            return true;
        }
        match priority {
            // This gets it whatever comes free before any new job can.
            Priority::Accepted => self.used < self.limit,
            _ => !self.bars(tenant) && self.used.saturating_add(amount) <= self.limit,
        }
    }
}
