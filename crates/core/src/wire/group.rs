//! What the bridges of a group tell each other, by way of the routers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ledger::{History, Note};

/// One bridge of a group, as it last described itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mate {
    pub name: Arc<str>,
    /// It wants the others to take its engines.
    pub is_leaving: bool,
    /// Every engine that some bridge has served, by a digest of its address and pod.
    pub engines: Vec<(u64, Tending, Past)>,
    /// Those that it has joined, and that do not answer it.
    #[serde(default)]
    pub unreached: Vec<u64>,
}

/// What a bridge has to do with an engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tending {
    /// It only repeats what it has heard.
    Hearsay,
    Joined,
    Serving,
}

/// What an engine's next bridge could not find out for itself, or only slowly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// It has been seen to ignore salts.
    pub leaks: bool,
    /// It may hold prompts that are not its one tenant's.
    pub is_mixed: bool,
    /// The number in its salts, if a bridge has had to draw one.
    pub era: Option<u64>,
    /// Whether it lets hits pass a cold prompt. To try that takes a second, and displaces blocks.
    pub lets_hits_pass: Option<bool>,
    /// A digest of the first tenant that it has served. The ledger has none if it honoured salts.
    pub tenant: Option<u64>,
    /// How many answers it decodes at once. Counting them would hold up its requests.
    #[serde(default)]
    pub seats: Option<u32>,
    /// The ledger has none of most engines that honour salts.
    #[serde(default)]
    pub history: History,
}

impl Past {
    pub fn and(self, other: Self) -> Self {
        Self {
            leaks: self.leaks || other.leaks,
            is_mixed: self.is_mixed
                || other.is_mixed
                || self.tenant.zip(other.tenant).is_some_and(|(one, other)| one != other),
            era: self.era.max(other.era),
            lets_hits_pass: self.lets_hits_pass.or(other.lets_hits_pass),
            tenant: self.tenant.or(other.tenant),
            seats: self.seats.or(other.seats),
            history: self.history.and(other.history),
        }
    }
}
