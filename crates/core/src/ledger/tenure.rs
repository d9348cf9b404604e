//! All that is known of one tenant's name: its holders and its purges.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::holder::Holder;
use super::legacy::Former;
use crate::{Generation, Tenant};

/// A generation is this mark, which none of an earlier release has, then 23 bits of the hash of the
/// name's purges, then 40 bits of the holder's id. They decide what is erased. What is shared
/// follows from the tenant's seed, which covers both in full.
const MARK: u64 = 1 << 63;
const HOLDER_BITS: u64 = (1 << 40) - 1;

pub(super) fn hash(value: &impl Serialize) -> u64 {
    hash_and_size(value).0
}

/// The size is that on the wire.
pub(super) fn hash_and_size(value: &impl Serialize) -> (u64, usize) {
    let bytes = postcard::to_stdvec(value).expect("plain data can be encoded");
    (bytemuck::pod_read_unaligned(&Sha256::digest(&bytes)[..8]), bytes.len())
}

/// The id of the holder whose blocks an earlier release kept under `generation`.
pub(super) fn heir_of(generation: Generation) -> u64 {
    hash(&("heir", generation))
}

pub(super) fn is_inherited(generation: Generation) -> bool {
    generation.0 & MARK == 0
}

pub(super) fn is_of_holder(generation: Generation, id: u64) -> bool {
    holder_bits(generation) == id & HOLDER_BITS
}

/// What the generations of one holder have in common.
fn holder_bits(generation: Generation) -> u64 {
    HOLDER_BITS & if is_inherited(generation) { heir_of(generation) } else { generation.0 }
}

impl Tenant {
    /// Whether the two differ at most by purges.
    pub fn has_holder_of(&self, other: &Self) -> bool {
        self.as_str() == other.as_str()
            && holder_bits(self.generation()) == holder_bits(other.generation())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tenure {
    /// Only those that have sent a request, in order of id.
    pub holders: Vec<Holder>,
    /// How many purges each router's process has made. A cache belongs to one such set, so every
    /// purge ends every cache that was begun without knowing of it, and no clock is asked.
    purges: BTreeMap<u64, u64>,
    pub former: Option<Box<Former>>,
    /// The holder whose prompts each engine that ignores salts has had, by a hash of its worker's name.
    #[serde(default)]
    pub engines: BTreeMap<u64, Generation>,
}

impl Tenure {
    pub fn merge(&mut self, other: &Self) {
        other.holders.iter().for_each(|holder| self.enter(holder));
        self.merge_purges(other);
        for (&engine, &theirs) in &other.engines {
            let ours = self.engines.entry(engine).or_insert(theirs);
            *ours = theirs.min(*ours);
        }
        self.former = self.former.take().max(other.former.clone());
    }

    pub fn merge_purges(&mut self, other: &Self) {
        for (&writer, &count) in &other.purges {
            let ours = self.purges.entry(writer).or_default();
            *ours = count.max(*ours);
        }
    }

    pub fn enter(&mut self, holder: &Holder) {
        match self.holders.binary_search_by_key(&holder.id, |it| it.id) {
            Ok(at) => self.holders[at].merge(holder),
            Err(at) => self.holders.insert(at, holder.clone()),
        }
    }

    pub fn purge(&mut self, writer: u64) {
        let old = self.purge_bits();
        while self.purge_bits() == old {
            *self.purges.entry(writer).or_default() += 1;
        }
    }

    pub fn is_purged(&self) -> bool {
        !self.purges.is_empty()
    }

    fn purge_bits(&self) -> u64 {
        MARK | if self.is_purged() { hash(&self.purges) & !HOLDER_BITS } else { 0 }
    }

    /// An earlier release has ended the generations below it.
    pub fn floor(&self) -> Generation {
        self.former.as_ref().map_or(Generation::FIRST, |former| former.floor)
    }

    fn is_over(&self, holder: &Holder) -> bool {
        holder.is_dead() || holder.inherited.is_some_and(|it| it < self.floor())
    }

    pub fn living(&self) -> impl Iterator<Item = &Holder> {
        self.holders.iter().filter(|holder| !self.is_over(holder))
    }

    pub fn holder_in(&self, generation: Generation) -> Option<&Holder> {
        let bits = (!self.holders.is_empty()).then(|| holder_bits(generation))?;
        self.holders.iter().find(|holder| holder.id & HOLDER_BITS == bits)
    }

    pub fn tenant(&self, name: Arc<str>, holder: &Holder) -> Tenant {
        match holder.inherited {
            Some(generation) if !self.is_purged() => Tenant::of(name, generation),
            _ => Tenant::of(name, Generation(self.purge_bits() | holder.id & HOLDER_BITS))
                .seeded(MARK | hash(&(holder.id, &self.purges))),
        }
    }

    /// Whether blocks of this generation must go.
    pub fn has_ended(&self, generation: Generation) -> bool {
        let is_unclaimed =
            || is_inherited(generation) && self.holders.iter().any(|it| it.is_tombstone);
        generation < self.floor()
            || self.is_purged() && generation.0 & !HOLDER_BITS != self.purge_bits()
            || self.holder_in(generation).map_or_else(is_unclaimed, Holder::is_dead)
    }

    /// All that [`has_ended`](Self::has_ended) depends on.
    pub fn endings(&self) -> (Generation, u64, Vec<u64>) {
        let dead = self.holders.iter().filter(|holder| holder.is_dead());
        (self.floor(), self.purge_bits(), dead.map(|holder| holder.id).collect())
    }

    pub fn has_endings(&self) -> bool {
        self.floor() != Generation::FIRST
            || self.is_purged()
            || self.holders.iter().any(Holder::is_dead)
    }
}
