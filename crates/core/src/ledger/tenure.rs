//! All that is known of one tenant's name: its purges, and the terms that have been closed.

use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::SecretMark;
use crate::{Generation, Tenant, TenantId, Term};

/// A generation is this mark, then 23 bits that stand for the name's purges, then 40 bits of the
/// id. They decide what is erased. What is shared follows from the tenant's seed, which covers both
/// in full. Releases before 92908b1b counted generations from zero, so theirs lack the mark.
const MARK: u64 = 1 << 63;
const ID_BITS: u64 = (1 << 40) - 1;
/// The writer of the purges that removals make, which is the same on every router.
const REMOVALS: u64 = 0;

pub(super) fn hash(value: &impl Serialize) -> u64 {
    hash_and_size(value).0
}

/// The size is about that on the wire.
pub(super) fn hash_and_size(value: &impl Serialize) -> (u64, usize) {
    let bytes = postcard::to_stdvec(value).expect("plain data can be encoded");
    (bytemuck::pod_read_unaligned(&Sha256::digest(&bytes)[..8]), bytes.len())
}

/// What stands for an id in seeds, in generations and among the barred.
pub(super) fn number_of(id: TenantId) -> u64 {
    id.inherited.map_or(id.number, |generation| hash(&("heir", generation)))
}

impl Generation {
    /// Such a generation is also the seed of its blocks' keys.
    pub fn is_counted(self) -> bool {
        self.0 & MARK == 0
    }

    /// What the generations of one id have in common.
    fn id_bits(self) -> u64 {
        let id = TenantId { number: self.0, inherited: self.is_counted().then_some(self) };
        number_of(id) & ID_BITS
    }

    fn purge_bits(self) -> u64 {
        self.0 & !ID_BITS
    }
}

impl Tenant {
    /// Whether the two differ at most by purges.
    pub fn has_id_of(&self, other: &Self) -> bool {
        self.as_str() == other.as_str()
            && self.generation().id_bits() == other.generation().id_bits()
    }

    /// What its limits are counted under: its name and its id.
    pub fn account(&self) -> Arc<str> {
        format!("{:010x} {self}", self.generation().id_bits()).into()
    }
}

/// Every part only grows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tenure {
    /// How many purges each router's process has made, in order of process. A cache belongs to one
    /// such set, so every purge ends every cache that was begun without knowing of it, and no clock
    /// is asked.
    pub purges: Vec<(u64, u64)>,
    /// Entries of a lower term have been removed.
    pub closed_below: Term,
    /// The [numbers](number_of) of the ids and keys that were removed before names had terms, in
    /// order. Only a migration adds to them.
    pub barred: Vec<u64>,
    /// An earlier release has ended the generations that it counted below this.
    pub floor: Generation,
    /// Earlier releases kept each secret's purges apart. These are the secrets, in order, that had
    /// purges of the name and were not in force at the migration.
    #[serde(default)]
    pub purged_under: Vec<SecretMark>,
}

impl Tenure {
    pub fn merge(&mut self, other: &Self) {
        self.purges.extend(&other.purges);
        self.purges.sort_by_key(|&(writer, count)| (writer, std::cmp::Reverse(count)));
        self.purges.dedup_by_key(|it| it.0);
        self.closed_below = self.closed_below.max(other.closed_below);
        self.barred.extend(&other.barred);
        self.barred.sort();
        self.barred.dedup();
        self.floor = self.floor.max(other.floor);
        self.purged_under.extend(&other.purged_under);
        self.purged_under.sort();
        self.purged_under.dedup();
    }

    pub fn purge(&mut self, writer: u64, secret: SecretMark) {
        let old = self.purge_bits(secret);
        while self.purge_bits(secret) == old {
            let count = self.purges.iter().find(|it| it.0 == writer).map_or(0, |it| it.1);
            self.merge(&Self { purges: vec![(writer, count + 1)], ..Self::default() });
        }
    }

    /// Its purge follows from the term alone. So a removal that is repeated, even at a router that
    /// never heard of the first, leaves the next holder's cache alone.
    pub fn close(&mut self, term: Term, writer: u64, secret: SecretMark) {
        if term < self.closed_below {
            return;
        }
        let (old, closed_below) = (self.purge_bits(secret), term.next());
        let purges = vec![(REMOVALS, closed_below.0)];
        self.merge(&Self { purges, closed_below, ..Self::default() });
        if self.purge_bits(secret) == old {
            self.purge(writer, secret);
        }
    }

    pub fn bars(&self, id: TenantId) -> bool {
        self.bars_any(|| number_of(id))
    }

    pub fn bars_generation(&self, generation: Generation) -> bool {
        self.bars_any(|| generation.id_bits())
    }

    /// Few names have any, so `number` is seldom worked out.
    pub fn bars_any(&self, number: impl Fn() -> u64) -> bool {
        let id_bits = (!self.barred.is_empty()).then(|| number() & ID_BITS);
        self.barred.iter().any(|it| Some(it & ID_BITS) == id_bits)
    }

    /// A return to an earlier secret counts as one more, if the name had any under that.
    fn purges(&self, secret: SecretMark) -> Cow<'_, [(u64, u64)]> {
        match self.purged_under.contains(&secret) {
            true => [&self.purges[..], &[(secret.0, 0)]].concat().into(),
            false => (&self.purges).into(),
        }
    }

    fn is_purged(&self, secret: SecretMark) -> bool {
        !self.purges(secret).is_empty()
    }

    /// Before a name's first purge they stand for the secret, so that a store can tell the blocks
    /// of an earlier one.
    pub fn purge_bits(&self, secret: SecretMark) -> u64 {
        MARK | !ID_BITS & if self.is_purged(secret) { hash(&self.purges(secret)) } else { secret.0 }
    }

    pub fn seed(&self, id: TenantId, secret: SecretMark) -> u64 {
        match id.inherited {
            Some(generation) if !self.is_purged(secret) && generation >= self.floor => generation.0,
            _ => MARK | hash(&(number_of(id), self.purges(secret))),
        }
    }

    pub fn generation(&self, id: TenantId, secret: SecretMark) -> Generation {
        Generation(self.purge_bits(secret) | number_of(id) & ID_BITS)
    }

    /// The generation that earlier releases gave, whose `seed` this is.
    pub fn seal(&self, id: TenantId, seed: u64) -> Generation {
        let counted = Some(Generation(seed)).filter(|it| it.is_counted());
        counted.unwrap_or_else(|| self.generation(id, SecretMark::default()))
    }

    /// Whether blocks of this generation must go.
    pub fn has_ended(&self, generation: Generation, secret: SecretMark) -> bool {
        generation < self.floor
            || self.is_purged(secret) && generation.purge_bits() != self.purge_bits(secret)
            || self.bars_generation(generation)
    }
}
