//! Sending a ledger of any size: only the shards that the other end lacks, a few to a message.

use serde::{Deserialize, Serialize};

use super::book::Book;
use super::shards::Digests;
use super::tenure::hash;
use super::{Ledger, Models};

const PART_BYTES: usize = 256 << 10;

/// A few kilobytes that show which parts of two copies are the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    pub(super) tenures: Digests,
    models: u64,
}

/// Shows that two copies have the same entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(u64);

impl Ledger {
    pub fn fingerprint(&self) -> Fingerprint {
        let Book { tenures: _, has_purge, has_earlier_caches, nonce, keyless_id } = self.book;
        let book = (has_purge, has_earlier_caches, nonce, keyless_id);
        Fingerprint(hash(&(self.outline(), book, &self.members, &self.shares)))
    }

    pub fn outline(&self) -> Outline {
        Outline { tenures: self.book.tenures.digests(), models: hash(&self.models) }
    }

    /// All that may be news to the copy which has that outline.
    pub fn beyond(&self, known: &Outline) -> Self {
        let mut book = self.book.clone();
        book.tenures.drop_known(&known.tenures);
        let is_news = hash(&self.models) != known.models;
        Self {
            book,
            models: if is_news { self.models.clone() } else { Models::default() },
            members: self.members.clone(),
            shares: self.shares.clone(),
            ..*self
        }
    }

    /// Parts to merge in order, of which there is at least one. The last has all but the tenures,
    /// so that no node has the nonce without the purges that were known with it.
    pub fn into_parts(mut self) -> Vec<Self> {
        let mut parts = Vec::new();
        while let Some(tenures) = self.book.tenures.split_off(PART_BYTES) {
            parts.push(Self { book: Book::of(tenures), ..Self::default() });
        }
        parts.push(self);
        parts
    }
}
