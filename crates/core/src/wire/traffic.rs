//! What routers tell one another, so that each judges a tenant by what it asks of the whole fleet.

use serde::{Deserialize, Serialize};

use crate::TenantTag;

/// One router's requests for one model. Each report replaces the one before.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// The seconds of service that tenants have lately had, over their weights.
    pub usage: Vec<(TenantTag, f32)>,
    /// The part of all tenants' usage that was not turns.
    pub new_work: f32,
    /// The work that has lately had to wait, and the same times its tenants' usage.
    pub held: [f32; 2],
    /// The seconds since tenants' open requests came, and since their first tokens, over their weights.
    pub ages: Vec<(TenantTag, [f32; 2])>,
    /// The blocks of the interactive requests that have just found no worker with room.
    pub awaited_blocks: u64,
    /// It has found an overload.
    pub is_shedding: bool,
}

impl Traffic {
    pub fn is_plausible(&self) -> bool {
        let usage = self.usage.iter().map(|it| it.1);
        let ages = self.ages.iter().flat_map(|it| it.1);
        let mut all = usage.chain(ages).chain(self.held).chain([self.new_work]);
        all.all(|it| it.is_finite() && it >= 0.0)
    }
}
