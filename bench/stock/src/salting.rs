//! What a request's `cache_salt` changes.

use std::hash::{DefaultHasher, Hash, Hasher};

use quillpath_core::{Namespace, Tenant};

#[derive(Clone, Copy, clap::Args)]
pub struct Salting {
    /// Give the same answer under every salt, as real engines do. Otherwise an answer shows whose
    /// blocks it was computed from
    #[arg(long)]
    same_answers: bool,
}

impl Salting {
    /// Each salt has a cache of its own.
    pub fn namespace(self, salt: &str) -> Namespace {
        if !self.same_answers || salt.is_empty() {
            return Namespace::new(Tenant::OPEN, salt);
        }
        // A tenant's seed is in its blocks' keys, and not in its answers.
        let mut seed = DefaultHasher::new();
        salt.hash(&mut seed);
        Namespace { tenant: Tenant::new(Tenant::OPEN).seeded(seed.finish()), salt: String::new() }
    }
}
