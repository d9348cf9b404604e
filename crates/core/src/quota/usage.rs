//! One count.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::{Amounts, Change, RequestId, Second, Version};
use crate::Time;

/// What one tenant has lately used through one router.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Usage {
    /// Oldest first.
    pub seconds: VecDeque<(Second, Amounts)>,
    pub total: Amounts,
    pub open: BTreeSet<RequestId>,
    /// That of the last change. A refund makes a later count the smaller one.
    #[serde(default)]
    pub version: Version,
}

impl Usage {
    pub fn apply(&mut self, change: Change) {
        let (second, amounts) = match change {
            Change::Close(id) => {
                self.open.remove(&id);
                return;
            }
            Change::Redate { from, to, tokens } => {
                self.apply(Change::Add(from, [0, 0, -tokens]));
                (to, [0, 0, tokens])
            }
            Change::Add(second, amounts) => (second, amounts),
            Change::Open(id, second, amounts) => {
                let is_new = self.open.insert(id);
                (second, amounts.map(|amount| amount * i64::from(is_new)))
            }
            Change::Withdraw(id, second, amounts) => {
                let was_open = self.open.remove(&id);
                (second, amounts.map(|amount| -amount * i64::from(was_open)))
            }
        };
        let at = self.seconds.binary_search_by_key(&second, |&(it, _)| it).unwrap_or_else(|at| {
            self.seconds.insert(at, (second, Amounts::default()));
            at
        });
        for (measure, amount) in amounts.into_iter().enumerate() {
            self.seconds[at].1[measure] += amount;
            self.total[measure] += amount;
        }
    }

    /// Says whether anything is left.
    pub fn expire(&mut self, now: Time) -> bool {
        while let Some((_, gone)) = self.seconds.pop_front_if(|(it, _)| it.expiry() <= now) {
            self.total = std::array::from_fn(|measure| self.total[measure] - gone[measure]);
        }
        !(self.seconds.is_empty() && self.open.is_empty())
    }

    /// When all of it will have expired, unless more comes.
    pub fn last_second(&self) -> Option<Second> {
        self.seconds.back().map(|&(second, _)| second)
    }

    /// About how much work it is to copy or send.
    pub fn weight(&self) -> usize {
        1 + self.seconds.len() + self.open.len()
    }
}
