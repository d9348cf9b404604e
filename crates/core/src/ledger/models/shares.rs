//! The shares of sessions that an operator has given to the versions of a model's weights.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Model, Models};
use crate::ledger::table::{Entry, Table};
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

impl Model {
    fn with_only(&self, shares: &Table<Share>) -> Self {
        Self { names: Table::new(), shares: shares.clone(), ..*self }
    }
}

impl Ledger {
    /// Only the models, without their other names.
    pub fn only_shares(&self) -> Self {
        let bare = self.models.0.iter().map(|(name, it)| (name.clone(), it.with_only(&it.shares)));
        Self { cluster: self.cluster, models: Models(bare.collect()), ..Self::default() }
    }

    pub fn for_other_cells(self) -> Self {
        Self { models: self.only_shares().models, ..self }
    }

    /// Another cell's news as it applies to `ours`. Each cell defines its own models, and takes only
    /// the shares of those.
    pub fn applied_to(self, ours: &Self) -> Self {
        let known = self.models.0.iter().filter_map(|(name, theirs)| {
            Some((name.clone(), ours.models.0.get(name)?.with_only(&theirs.shares)))
        });
        let models = Models(known.collect());
        Self { models, ..self }
    }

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
