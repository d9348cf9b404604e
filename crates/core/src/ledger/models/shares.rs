//! The shares of sessions that an operator has given to the versions of a model's weights.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ledger::table::Entry;
use crate::ledger::{Ledger, after};

/// Percentages by version. They overrule those of the versions' bridges.
pub type Shares = BTreeMap<Arc<str>, u8>;

/// The later one wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Share {
    set_at: u64,
    /// None leaves it to the bridges again.
    percent: Option<u8>,
}

impl Entry for Share {
    fn merge(&mut self, other: &Self) {
        *self = *other.max(self);
    }
}

impl Ledger {
    /// Only a model that has been defined has shares.
    pub fn set_share(
        &mut self,
        model: &str,
        version: &str,
        percent: Option<u8>,
        unix_time: Duration,
    ) {
        if let Some(model) = self.models.0.get_mut(model) {
            let share = model.shares.entry(version.into()).or_default();
            *share = Share { set_at: after(share.set_at, unix_time), percent };
        }
    }

    /// Of each model that has any.
    pub fn shares(&self) -> BTreeMap<Arc<str>, Arc<Shares>> {
        let models = self.models.0.iter().filter_map(|(name, model)| {
            let set =
                model.shares.iter().filter_map(|(name, it)| Some((name.clone(), it.percent?)));
            let shares = Shares::from_iter(set);
            (!shares.is_empty()).then(|| (name.clone(), shares.into()))
        });
        models.collect()
    }
}
