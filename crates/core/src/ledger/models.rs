//! What the ledger says of models.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::table::{Entry, Table, merge, news};
use super::{Ledger, after};
use crate::model::{Definition, ModelSpec};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Models(Table<Meaning>);

/// The greater one wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Meaning {
    origin: Origin,
    definition: Definition,
}

/// With the time, in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Origin {
    /// Taken from the name's first workers. A later one is from a router that was cut off.
    Proposed(Reverse<u64>),
    Defined(u64),
}

impl Entry for Meaning {
    fn merge(&mut self, other: &Self) {
        *self = *other.max(self);
    }
}

impl Models {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn merge(&mut self, other: &Self) {
        merge(&mut self.0, &other.0);
    }

    /// The part that would change `known`.
    pub fn news_for(&self, known: &Self) -> Self {
        Self(news(&self.0, &known.0))
    }
}

impl Ledger {
    pub fn definition(&self, model: &str) -> Option<Definition> {
        self.models.0.get(model).map(|meaning| meaning.definition)
    }

    /// Whether workers of `spec` may answer under its name.
    pub fn serves(&self, spec: &ModelSpec) -> bool {
        self.definition(&spec.name) == Some(spec.definition())
    }

    /// Defines a new name by what its workers offer. It loses to any earlier definition.
    pub fn propose(&mut self, spec: &ModelSpec, unix_time: Duration) {
        let origin = Origin::Proposed(Reverse(unix_time.as_millis() as u64));
        let proposal = Meaning { origin, definition: spec.definition() };
        self.models.0.entry(spec.name.as_str().into()).or_insert(proposal);
    }

    /// An operator's word on what a name means, which overrules all that came before.
    pub fn define(&mut self, spec: &ModelSpec, unix_time: Duration) {
        let last = match self.models.0.get(spec.name.as_str()) {
            Some(&Meaning { origin: Origin::Defined(time), .. }) => time,
            _ => 0,
        };
        let (origin, definition) = (Origin::Defined(after(last, unix_time)), spec.definition());
        self.models.0.insert(spec.name.as_str().into(), Meaning { origin, definition });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(1_800_000_000);

    #[test]
    fn the_earlier_proposal_stands_until_an_operator_overrules_it() {
        let (light, full) = (ModelSpec::light("m"), ModelSpec::full("m"));
        for (first, second) in [(&light, &full), (&full, &light)] {
            let [mut cluster, mut cut_off] = [Ledger::default(), Ledger::default()];
            cluster.propose(first, NOW);
            cut_off.propose(second, NOW + Duration::from_secs(1));
            cluster.merge(&cut_off);
            cut_off.merge(&cluster);
            assert!(cluster.serves(first) && cut_off.serves(first) && !cut_off.serves(second));
            cut_off.define(second, Duration::ZERO);
            cluster.merge(&cut_off);
            assert!(cluster.serves(second));
        }
    }
}
