//! What the engines of one model have in common.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::Tenant;
use crate::chain::{BlockKind, Namer};
use crate::offer::{EngineKind, Offer, Sample};
use crate::task::Tasks;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Catalog {
    /// That of most engines.
    pub kind: EngineKind,
    /// That of the engine which is least likely to count all of a request's answers.
    pub worst_counter: EngineKind,
    /// Whether any engine's blocks go to the store.
    pub moves_blocks: bool,
    /// Those that any engine can load.
    pub block_kinds: Vec<BlockKind>,
    /// The tasks that no engine serves.
    pub unserved: Tasks,
    /// Those of its engines, each once.
    pub samples: Vec<Arc<Sample>>,
}

impl Catalog {
    pub fn namers(&self, tenant: &Tenant) -> Vec<Namer> {
        self.block_kinds.iter().map(|it| it.namer(tenant)).collect()
    }

    pub fn of(offer: &Offer) -> Self {
        let &Offer { kind, moves_blocks, unserved, .. } = offer;
        let block_kinds = offer.block_kinds.clone();
        let samples = Vec::from_iter(offer.sample.clone());
        Self { kind, worst_counter: kind, moves_blocks, block_kinds, unserved, samples }
    }

    pub fn sum<'a>(engines: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let kinds = engines.clone().map(|it| it.kind);
        let count = |kind: &EngineKind| kinds.clone().filter(|other| other == kind).count();
        let kind = BTreeSet::from_iter(kinds.clone()).into_iter().max_by_key(count);
        let doubt = |&kind: &EngineKind| (kind == EngineKind::LlamaCpp, kind == EngineKind::Other);
        let mut block_kinds = Vec::new();
        for kind in engines.clone().flat_map(|it| &it.block_kinds) {
            if !block_kinds.contains(kind) {
                block_kinds.push(*kind);
            }
        }
        let samples = BTreeSet::from_iter(engines.clone().flat_map(|it| &it.samples));
        Self {
            samples: samples.into_iter().cloned().collect(),
            block_kinds,
            kind: kind.unwrap_or_default(),
            worst_counter: kinds.max_by_key(doubt).unwrap_or_default(),
            moves_blocks: engines.clone().any(|it| it.moves_blocks),
            unserved: engines.map(|it| it.unserved).reduce(Tasks::common).unwrap_or_default(),
        }
    }
}

/// Why an engine must not see a request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Barred {
    #[error(
        "this model's engine serves one tenant only, and not `{0}`. Without a tenants file each key \
         is a tenant, so send its owner's key. Or empty its caches, and start its bridge with \
         --engine-owner {0} in place of its last --engine-owner or --tenant. `up` takes the key"
    )]
    Tenant(Tenant),
    #[error(
        "this model's engine is not known to keep tenants apart, so only an owner may use its \
         cache. Give `quillpath up` --engine-owner KEY, or its bridge --engine-owner TENANT"
    )]
    NoOwner,
    #[error("this model's engine does not keep salts or adapters apart, so it takes neither")]
    Salt,
    #[error(
        "this model's engine ignores salts, and may cache the prompts of another tenant of this \
         name. Empty its caches, and start its bridge with this tenant's --tenant-id"
    )]
    Predecessor,
    #[error(
        "this model's engine cannot keep tenants apart, and has had prompts of others than its \
         owner. Restart it, empty any cache behind it, and then run `quillpath node forget {0}`"
    )]
    Used(std::sync::Arc<str>),
    #[error(
        "this model's engine has a cache behind it that may hold another version's blocks. If no \
         other weights have used that cache, start its bridge with --trust-engine-cache"
    )]
    Version,
    #[error("this model's engine cannot keep tenants apart, and its users cannot be saved: {0}")]
    Unrecorded(String),
}
