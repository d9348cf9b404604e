//! What is counted about requests. Counts add up over time and over routers.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use quillpath_core::wire::TokenSources;
use serde::{Deserialize, Serialize};

use super::Versions;
use super::waits::{Quantiles, Waits};
use quillpath_api::{Outcome, RefusalKind};

/// The positions of breaks that are kept when counts are added.
const KEPT_BREAKS: usize = 16;

/// A struct of counters whose names are also their labels.
macro_rules! counters {
    ($(#[$doc:meta])* $name:ident { $($(#[$field_doc:meta])* $field:ident),* $(,)? }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
        pub struct $name {
            $($(#[$field_doc])* pub $field: u64),*
        }

        impl $name {
            pub fn labelled(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
                [$((stringify!($field), self.$field)),*].into_iter()
            }

            pub fn total(&self) -> u64 {
                self.labelled().map(|(_, count)| count).sum()
            }
        }

        impl AddAssign for $name {
            fn add_assign(&mut self, other: Self) {
                $(self.$field += other.$field;)*
            }
        }
    };
}

counters! {
    /// Requests that have ended, by outcome.
    Requests { answered, busy, no_worker, invalid, failed, cancelled }
}

counters! {
    /// Prompt tokens, by where the worker got them.
    Tokens { fast, peer, store, computed }
}

counters! {
    /// Computed prompt tokens, by why no cache gave them.
    Misses {
        never_seen,
        evicted,
        lost_with_node,
        /// The engine's tokens were not the router's.
        rendered_differently,
        /// Another node had them or was computing them, but computing was as quick.
        held_elsewhere,
    }
}

impl Requests {
    pub(super) fn count(&mut self, outcome: Outcome) {
        *match outcome {
            Outcome::Answered => &mut self.answered,
            Outcome::Busy => &mut self.busy,
            Outcome::NoWorker => &mut self.no_worker,
            Outcome::Invalid => &mut self.invalid,
            Outcome::Failed => &mut self.failed,
            Outcome::Cancelled => &mut self.cancelled,
        } += 1;
    }

    pub fn refused(&self) -> u64 {
        self.busy + self.no_worker
    }
}

impl From<TokenSources> for Tokens {
    fn from(TokenSources { fast, peer, store, computed }: TokenSources) -> Self {
        let [fast, peer, store, computed] = [fast, peer, store, computed].map(u64::from);
        Self { fast, peer, store, computed }
    }
}

/// The requests that were sent on to one model's workers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ModelCounts {
    pub requests: Requests,
    /// Those of the cancelled whose clients had waited long, and in vain, for a first token.
    #[serde(default)]
    pub timed_out: u64,
    /// All those that had no token, and the prompt tokens that were computed for them.
    #[serde(default)]
    pub abandoned: u64,
    #[serde(default)]
    pub abandoned_tokens: u64,
    pub prompt_tokens: Tokens,
    pub computed_tokens: Misses,
    /// Computed tokens, by the number of cached tokens that came before them.
    pub breaks: BTreeMap<u32, u64>,
}

impl ModelCounts {
    /// The positions after which most was computed, with those tokens.
    pub fn worst_breaks(&self, count: usize) -> Vec<(u32, u64)> {
        let mut breaks: Vec<_> = self.breaks.iter().map(|(&at, &tokens)| (at, tokens)).collect();
        breaks.sort_by_key(|&(_, tokens)| std::cmp::Reverse(tokens));
        breaks.truncate(count);
        breaks
    }

    pub(super) fn trim(&mut self) {
        self.breaks = self.worst_breaks(KEPT_BREAKS).into_iter().collect();
    }
}

/// Everything that happened in a stretch of time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub seconds: f32,
    pub requests: Requests,
    /// By cause.
    pub refusals: BTreeMap<String, u64>,
    pub output_tokens: u64,
    pub first_token: Waits,
    /// First tokens that came later than is promised.
    pub late: u64,
    pub models: BTreeMap<String, ModelCounts>,
    /// Other routers are told only [the last minute's](super::Sample::versions).
    #[serde(skip)]
    pub versions: Versions,
}

/// Like `entry().or_default()`, but copies the key only if it is new.
pub(super) fn slot<'a, V: Default>(map: &'a mut BTreeMap<String, V>, key: &str) -> &'a mut V {
    if !map.contains_key(key) {
        map.insert(key.to_owned(), V::default());
    }
    map.get_mut(key).expect("it was just inserted")
}

impl Counts {
    /// Adds the counts of the time that followed.
    pub fn extend(&mut self, later: &Self) {
        self.seconds += later.seconds;
        self.add(later);
    }

    /// Adds another router's counts of the same time.
    pub fn join(&mut self, other: &Self) {
        self.seconds = self.seconds.max(other.seconds);
        self.add(other);
    }

    fn add(&mut self, other: &Self) {
        self.requests += other.requests;
        self.output_tokens += other.output_tokens;
        self.first_token.add(&other.first_token);
        self.late += other.late;
        self.versions.add(&other.versions);
        other.refusals.iter().for_each(|(cause, count)| *slot(&mut self.refusals, cause) += count);
        for (name, theirs) in &other.models {
            let ours = slot(&mut self.models, name);
            ours.requests += theirs.requests;
            ours.timed_out += theirs.timed_out;
            ours.abandoned += theirs.abandoned;
            ours.abandoned_tokens += theirs.abandoned_tokens;
            ours.prompt_tokens += theirs.prompt_tokens;
            ours.computed_tokens += theirs.computed_tokens;
            theirs.breaks.iter().for_each(|(&at, n)| *ours.breaks.entry(at).or_default() += n);
            ours.trim();
        }
    }

    pub fn interval(&self) -> Interval {
        let (mut prompt_tokens, mut computed_tokens) = Default::default();
        for model in self.models.values() {
            Tokens::add_assign(&mut prompt_tokens, model.prompt_tokens);
            Misses::add_assign(&mut computed_tokens, model.computed_tokens);
        }
        Interval {
            seconds: self.seconds,
            requests: self.requests,
            refusals: self.refusals.clone(),
            prompt_tokens,
            computed_tokens,
            first_token_seconds: self.first_token.quantiles(),
        }
    }
}

/// [`Counts`] as operators see them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Interval {
    pub seconds: f32,
    pub requests: Requests,
    pub refusals: BTreeMap<String, u64>,
    pub prompt_tokens: Tokens,
    pub computed_tokens: Misses,
    /// `None` if no answer began.
    pub first_token_seconds: Option<Quantiles>,
}

impl Interval {
    /// A tenant that meets its own limit is no fault of the cluster's.
    pub fn refused_within_limits(&self) -> u64 {
        let limited = self.refusals.get(RefusalKind::TenantLimit.name());
        self.requests.refused().saturating_sub(limited.copied().unwrap_or(0))
    }
}
