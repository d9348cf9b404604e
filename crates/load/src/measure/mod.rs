//! The measures: never-seen tokens, extra wait, the ceiling, and whether a rate was sustained.
//!
//! Enter every request in a [`Ledger`], note what became of it in a [`Record`], and give one
//! step's records to [`Summary::of`].

mod ages;
mod ledger;
mod offer;
mod pins;
mod search;
mod summary;

use std::time::Duration;

use quillpath_core::Tenant;
use quillpath_core::wire::TokenSources;
use serde::{Deserialize, Serialize};

pub use self::ages::{Ages, Origins, StreamAges};
pub(crate) use self::ledger::edge_names;
pub use self::ledger::{Demand, Ledger};
pub use self::offer::Offer;
pub use self::pins::Pins;
pub use self::search::{Search, Trial};
pub use self::summary::{CachedTurns, MINIMUM_RUN, Quantiles, Summary, recovery_s};
use crate::Fleet;

/// What became of one timed request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// The scheduled send, from the start of the step.
    pub at: Duration,
    pub tenant: Tenant,
    pub demand: Demand,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Outcome {
    Answered {
        /// From the scheduled send.
        first_token: Duration,
        /// Absent when the router does not say.
        sources: Option<TokenSources>,
    },
    /// A 429 or 503.
    Refused,
    /// Neither a whole answer nor a refusal.
    Failed,
    /// An answer that differs from the model's.
    Wrong,
}

impl Record {
    /// Seconds from the scheduled send to the first token; endless without an answer.
    pub fn first_token(&self) -> f64 {
        match self.outcome {
            Outcome::Answered { first_token, .. } => first_token.as_secs_f64(),
            _ => f64::INFINITY,
        }
    }

    /// Seconds to the first token, less the never-seen tokens at the compute pace.
    pub fn extra_wait(&self, fleet: &Fleet) -> f64 {
        self.first_token() - f64::from(self.demand.never_seen) / fleet.compute_pace()
    }

    /// A lower bound on the never-seen tokens computed by `end`: a request whose first token came
    /// d seconds later can have had no more than d seconds' worth of them left.
    fn computed_by(&self, end: Duration, fleet: &Fleet) -> f64 {
        let late = (self.at.as_secs_f64() + self.first_token() - end.as_secs_f64()).max(0.0);
        (f64::from(self.demand.never_seen) - late * fleet.compute_pace()).max(0.0)
    }
}
