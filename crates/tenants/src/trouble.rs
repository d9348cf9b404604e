//! What an operator should be told about the tenants file.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Tenants;
use super::reading::LONGEST_LOSS;

/// A router with an empty folder hears of those caches only once it runs.
const UNMIGRATED: &str = "No entry of the tenants file has an id, so none reaches what an earlier \
    release has cached. If the names still belong to the same customers, run `quillpath tenant \
    migrate --tenants FILE --from DIR` with a store's folder.";
/// A command takes a linked file's name away for a moment.
const BRIEF_LOSS: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trouble {
    /// Why the file cannot be used, with its line. It quotes nothing from the file.
    pub fault: Option<String>,
    /// A sentence about a valid file that may not be as it was meant.
    pub notice: Option<String>,
}

impl Tenants {
    pub fn trouble(&self) -> Trouble {
        let Some((_, listing)) = &self.file else { return Trouble::default() };
        let listing = listing.read();
        let notice = if listing.tenants.is_empty() {
            Some("The tenants file has no tenants, so no key works.".into())
        } else if !listing.has_ids && self.ledger.get().has_earlier_caches() {
            Some(UNMIGRATED.into())
        } else {
            listing.notice()
        };
        let notice = self.tokens.outages().into_iter().chain(notice).reduce(|a, b| a + " " + &b);
        let loss = self.loss.read();
        let loss = loss.as_ref().filter(|it| it.since.elapsed() >= BRIEF_LOSS);
        let loss = loss
            .map(|it| format!("{}. After {LONGEST_LOSS:?} of that, no key is served", it.cause));
        Trouble { fault: loss.or_else(|| listing.fault.clone()), notice }
    }

    /// How many sign-in providers did not give their keys when they were last asked.
    pub fn unreached_providers(&self) -> usize {
        self.tokens.outages().len()
    }
}
