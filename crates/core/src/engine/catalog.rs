//! What the engines of one model have in common.

use std::collections::BTreeSet;

use super::{EngineKind, Offer};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Catalog {
    /// That of most engines.
    pub kind: EngineKind,
    /// That of the engine which is least likely to count all of a request's answers.
    pub worst_counter: EngineKind,
    /// Whether any engine's blocks go to the store.
    pub moves_blocks: bool,
}

impl Catalog {
    pub fn of(offer: &Offer) -> Self {
        Self { kind: offer.kind, worst_counter: offer.kind, moves_blocks: offer.moves_blocks }
    }

    pub fn sum<'a>(engines: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let kinds = engines.clone().map(|it| it.kind);
        let count = |kind: &EngineKind| kinds.clone().filter(|other| other == kind).count();
        let kind = BTreeSet::from_iter(kinds.clone()).into_iter().max_by_key(count);
        let doubt = |&kind: &EngineKind| (kind == EngineKind::LlamaCpp, kind == EngineKind::Other);
        Self {
            kind: kind.unwrap_or_default(),
            worst_counter: kinds.max_by_key(doubt).unwrap_or_default(),
            moves_blocks: engines.clone().any(|it| it.moves_blocks),
        }
    }
}
