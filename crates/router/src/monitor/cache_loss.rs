//! Whether the workers are busy with prefixes that a cache once held.

use serde::{Deserialize, Serialize};

use crate::metrics::{Misses, TenantTraffic};

/// With this share of its compute spent again, a fleet at the advised saturation of 0.7 is full.
const NOTABLE_SHARE: f32 = 0.3;
/// If a tenant with most of the compute has this share of what is computed again, it has evicted
/// that itself.
const FLOOD_SHARE: f32 = 0.75;

/// Much of what is computed had been cached. That overloads a fleet with no change in its traffic,
/// and the refusals then fall on the largest tenants, who did not cause it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CacheLoss {
    /// Of the computed tokens.
    pub share: f32,
    /// The commonest of `lost_with_node`, `evicted` and `rendered_differently`.
    pub cause: String,
}

impl CacheLoss {
    pub(super) fn of(misses: &Misses) -> Option<Self> {
        let causes = || {
            misses.labelled().filter(|(cause, _)| !["never_seen", "held_elsewhere"].contains(cause))
        };
        let share = causes().map(|it| it.1).sum::<u64>() as f32 / misses.total().max(1) as f32;
        let (cause, _) = causes().max_by_key(|it| it.1)?;
        (share >= NOTABLE_SHARE).then(|| Self { share, cause: cause.into() })
    }

    pub(super) fn is_due_to_one_of(&self, tenants: &[TenantTraffic]) -> bool {
        let all: u64 = tenants.iter().map(|tenant| tenant.recent_evicted_tokens).sum();
        let compute: f32 = tenants.iter().map(|tenant| tenant.share.compute).sum();
        let heaviest = tenants.iter().find(|tenant| tenant.share.compute > compute / 2.0);
        let is_flood =
            |it: &TenantTraffic| it.recent_evicted_tokens as f32 > FLOOD_SHARE * all as f32;
        self.cause == "evicted" && tenants.len() > 1 && heaviest.is_some_and(is_flood)
    }

    /// It completes "Requests are refused, mostly because".
    pub(super) fn reason(&self) -> String {
        format!(
            "cache was lost: {:.0}% of what the workers compute had been cached (mainly {})",
            100.0 * self.share,
            self.cause.replace("with_node", "with a node").replace('_', " ")
        )
    }
}
