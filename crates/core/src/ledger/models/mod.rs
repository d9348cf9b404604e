//! What the ledger says of models: what each name stands for, and which other names it has.

mod shares;
mod window;

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub(super) use self::shares::Share;
pub use self::shares::Shares;
pub use self::window::Window;
use super::table::{Entry, Table, merge, news};
use super::{Ledger, Listing, after};
use crate::model::{Definition, ModelSpec};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Models(Table<Model>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Model {
    origin: Origin,
    definition: Definition,
    /// A stand-in's answers to text depend on the router's tokeniser. The first to be noted counts.
    tokenizer: Option<(Reverse<u64>, TokenizerId)>,
    /// All cells have the same.
    window: Option<Window>,
    names: Table<Listing>,
}

/// With the time, in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Origin {
    /// From `--expect-model`, or an engine's. A later one is from a router that was cut off.
    Proposed(Reverse<u64>),
    Defined(u64),
}

/// A digest of a vocabulary and its chat templates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenizerId(pub u64);

impl Model {
    fn new(origin: Origin, spec: &ModelSpec) -> Self {
        let (definition, names) = (spec.definition(), Table::new());
        Self { origin, definition, tokenizer: None, window: None, names }
    }

    /// The greater one wins.
    fn meaning(&self) -> (Origin, Definition, Option<(Reverse<u64>, TokenizerId)>) {
        (self.origin, self.definition, self.tokenizer)
    }

    /// An engine may have thousands of adapters, so only the names that have changed are passed on.
    fn news_for(&self, known: &Self) -> Option<Self> {
        let names = news(&self.names, &known.names);
        let is_news =
            self.meaning() > known.meaning() || self.window > known.window || !names.is_empty();
        is_news.then_some(Self { names, ..*self })
    }
}

impl Entry for Model {
    fn merge(&mut self, other: &Self) {
        (self.origin, self.definition, self.tokenizer) = self.meaning().max(other.meaning());
        self.window = self.window.max(other.window);
        merge(&mut self.names, &other.names);
    }
}

impl Models {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn merge(&mut self, other: &Self) {
        merge(&mut self.0, &other.0);
    }

    pub(super) fn drop_listings(&mut self) {
        self.0.values_mut().for_each(|it| it.names.clear());
    }

    /// The part that would change `known`.
    pub fn news_for(&self, known: &Self) -> Self {
        let news = self.0.iter().filter_map(|(name, model)| match known.0.get(name) {
            Some(old) => Some((name.clone(), model.news_for(old)?)),
            None => Some((name.clone(), model.clone())),
        });
        Self(news.collect())
    }
}

impl Ledger {
    pub fn has_models(&self) -> bool {
        !self.models.is_empty()
    }

    pub fn definition(&self, model: &str) -> Option<Definition> {
        self.models.0.get(model).map(|it| it.definition)
    }

    /// Every model that has been defined, without the cluster's block keys.
    pub fn specs(&self) -> impl Iterator<Item = ModelSpec> {
        self.models.0.iter().map(|(name, it)| it.definition.spec(name))
    }

    /// Whether workers of `spec` may answer under its name.
    pub fn serves(&self, spec: &ModelSpec) -> bool {
        self.definition(&spec.name) == Some(spec.definition())
    }

    /// Defines a new name. It loses to any earlier definition.
    pub fn propose(&mut self, spec: &ModelSpec, unix_time: Duration) {
        let origin = Origin::Proposed(Reverse(unix_time.as_millis() as u64));
        let proposal = Model::new(origin, spec);
        self.models.0.entry(spec.name.as_str().into()).or_insert(proposal);
    }

    /// An operator's word on what a name means, which overrules all that came before.
    pub fn define(&mut self, spec: &ModelSpec, unix_time: Duration) {
        let old = self.models.0.get(spec.name.as_str()).map(|it| it.origin);
        let last = if let Some(Origin::Defined(time)) = old { time } else { 0 };
        let origin = Origin::Defined(after(last, unix_time));
        let defined = Model::new(origin, spec);
        merge(&mut self.models.0, &[(spec.name.as_str().into(), defined)].into());
    }

    /// Engines have none, since they tokenise for themselves.
    pub fn tokenizer(&self, model: &str) -> Option<TokenizerId> {
        self.models.0.get(model)?.tokenizer.map(|(_, id)| id)
    }

    /// Completes a stand-in's definition, unless it has a tokeniser.
    pub fn note_tokenizer(&mut self, spec: &ModelSpec, id: TokenizerId, unix_time: Duration) {
        let is_due = self.serves(spec) && !spec.is_engine();
        if let Some(model) = self.models.0.get_mut(spec.name.as_str()).filter(|_| is_due) {
            model.tokenizer.get_or_insert((Reverse(unix_time.as_millis() as u64), id));
        }
    }

    /// Each comes with its model's name and its own.
    pub fn listings(&self) -> impl Iterator<Item = ((&str, &str), &Listing)> {
        let models = self.models.0.iter();
        models.flat_map(|(model, it)| it.names.iter().map(|(name, it)| ((&**model, &**name), it)))
    }

    /// The other model whose engines listed this one's name before it did, and still have it.
    pub fn earlier_lister(&self, model: &str) -> Option<&str> {
        let listers = self.models.0.iter().filter_map(|(owner, it)| {
            let listing = it.names.get(model).filter(|it| !it.sightings.is_empty())?;
            let is_own = **owner == *model;
            let counts = is_own || it.definition.spec(owner).is_engine();
            counts.then_some((listing.place, !is_own, &**owner))
        });
        listers.min().map(|(.., owner)| owner).filter(|owner| *owner != model)
    }

    /// Only a model that has been defined has listings.
    pub fn list(&mut self, model: &str, name: Arc<str>, listing: Listing) {
        if let Some(model) = self.models.0.get_mut(model) {
            merge(&mut model.names, &[(name, listing)].into());
        }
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

    #[test]
    fn a_definition_takes_the_first_tokeniser_until_it_is_redefined() {
        let mut first = Ledger::default();
        first.define(&ModelSpec::light("m"), Duration::ZERO);
        let (mut second, spec) = (first.clone(), ModelSpec::light("m"));
        assert!(first.serves(&spec) && first.tokenizer("m").is_none());
        first.note_tokenizer(&spec, TokenizerId(1), NOW);
        second.note_tokenizer(&spec, TokenizerId(2), NOW + Duration::from_secs(1));
        second.merge(&first.news_for(&second));
        assert_eq!(second.tokenizer("m"), Some(TokenizerId(1)));

        second.define(&spec, NOW);
        second.note_tokenizer(&spec, TokenizerId(2), 2 * NOW);
        first.merge(&second.news_for(&first));
        assert_eq!(first.tokenizer("m"), Some(TokenizerId(2)));
    }

    #[test]
    fn news_holds_only_the_listings_that_changed() {
        let mut known = Ledger::default();
        known.propose(&ModelSpec::engine("m"), NOW);
        ["a", "b"].into_iter().for_each(|name| known.list("m", name.into(), Listing::default()));
        let mut ours = known.clone();
        ours.list("m", "b".into(), Listing { edition: 1, ..Listing::default() });
        let news = ours.news_for(&known);
        assert_eq!(Vec::from_iter(news.listings().map(|(key, _)| key)), [("m", "b")]);
        known.merge(&news);
        assert_eq!(known, ours);
    }
}
