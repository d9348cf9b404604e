//! The engines that cannot forget, which hold up a purge whether or not their bridges run.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::roster::{Note, Roster};
use super::{Membership, after};
use crate::TenantTag;
use crate::wire::Remains;

/// The last word on one engine. The later one wins.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Keeper {
    noted_at: u64,
    worker: Arc<str>,
    keeps_anyones: bool,
    tenant: Option<TenantTag>,
}

impl Note for Keeper {
    fn noted_at(&self) -> u64 {
        self.noted_at
    }

    fn and(self, other: Self) -> Self {
        self.max(other)
    }
}

impl Keeper {
    fn keeps_some(&self) -> bool {
        self.keeps_anyones || self.tenant.is_some()
    }
}

impl Membership {
    /// The workers whose engines may keep these tenants' prompts within reach.
    pub fn keepers_of(&self, tags: &[TenantTag]) -> impl Iterator<Item = Arc<str>> {
        let keeps =
            |it: &&Keeper| tags.iter().any(|&tag| it.keeps_anyones || it.tenant == Some(tag));
        self.keepers.iter().map(|it| it.1).filter(keeps).map(|it| it.worker.clone())
    }

    /// `None` if the engine has never been listed.
    pub fn is_keeper(&self, engine: u64) -> Option<bool> {
        self.keepers.get(engine).map(|it| it.keeps_some())
    }

    pub fn list_keeper(&mut self, engine: u64, worker: &str, kept: &Remains, unix_time: Duration) {
        let keeper = Keeper {
            noted_at: after(self.keepers.get(engine).map_or(0, |it| it.noted_at), unix_time),
            worker: worker.into(),
            keeps_anyones: *kept == Remains::Anyones,
            tenant: if let Remains::Cached(name) = kept { Some(TenantTag::of(name)) } else { None },
        };
        self.keepers.merge(&Roster::of(engine, keeper));
    }

    /// Says whether any engine was listed under this name.
    pub fn strike_keeper(&mut self, worker: &str, unix_time: Duration) -> bool {
        let named = self.keepers.iter().filter(|(_, it)| *it.worker == *worker && it.keeps_some());
        let engines = Vec::from_iter(named.map(|it| it.0));
        engines.iter().for_each(|&it| self.list_keeper(it, worker, &Remains::Nothing, unix_time));
        !engines.is_empty()
    }
}
