//! Sending a ledger of any size: only the shards that the other end lacks, a few to a message.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::book::Book;
use super::shards::{Digests, Shards};
use super::tenure::{Tenure, hash, hash_and_size};
use super::{ClusterId, Ledger, Models};

const PART_BYTES: usize = 256 << 10;
/// Cutting whole shards up takes longer, so it waits for a part of this size.
const LARGE_PART_BYTES: usize = 4 << 20;

/// A few kilobytes that show which parts of two copies are the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    tenures: BTreeMap<ClusterId, Digests>,
    models: u64,
}

impl Ledger {
    pub fn outline(&self) -> Outline {
        let tenures = self.books.iter().map(|(&cluster, book)| (cluster, book.tenures.digests()));
        Outline { tenures: tenures.collect(), models: hash(&self.models) }
    }

    /// All that may be news to the copy which has that outline.
    pub fn beyond(&self, known: &Outline) -> Self {
        let mut books = self.books.clone();
        for (cluster, book) in &mut books {
            known.tenures.get(cluster).into_iter().for_each(|it| book.tenures.drop_known(it));
        }
        let is_news = hash(&self.models) != known.models;
        Self {
            books,
            models: if is_news { self.models.clone() } else { Models::default() },
            ..*self
        }
    }

    /// Parts to merge in order, of which there is at least one. The last has all but the tenures,
    /// since a router that heard of a heritage first would give it out without knowing who had it.
    pub fn into_parts(mut self) -> Vec<Self> {
        let mut parts = Vec::new();
        for (&cluster, book) in &mut self.books {
            while let Some(tenures) = book.tenures.split_off(PART_BYTES) {
                parts.extend(cut_up(tenures).into_iter().map(|tenures| {
                    let books = [(cluster, Book::of(tenures))].into();
                    Self { cluster: self.cluster, books, ..Self::default() }
                }));
            }
        }
        parts.push(self);
        parts
    }
}

/// A piece has at most one holder beyond [`PART_BYTES`], and a holder's size is bounded. Each has
/// the purges of its names.
fn cut_up(tenures: Shards<Tenure>) -> Vec<Shards<Tenure>> {
    if tenures.bytes() <= LARGE_PART_BYTES {
        return vec![tenures];
    }
    let (mut pieces, mut bytes) = (Vec::new(), PART_BYTES);
    for (tag, tenure) in tenures.iter() {
        let mut rest = tenure.clone();
        let holders = std::mem::take(&mut rest.holders);
        for holder in holders.into_iter().map(Some).chain([None]) {
            if bytes >= PART_BYTES {
                pieces.push(BTreeMap::new());
                bytes = 0;
            }
            let piece = pieces.last_mut().expect("one has been begun");
            let entry = piece.entry(tag).or_insert_with(|| {
                bytes += hash_and_size(&rest).1;
                rest.clone()
            });
            bytes += hash_and_size(&holder).1;
            entry.holders.extend(holder);
        }
    }
    let collect = |piece: BTreeMap<_, _>| {
        let mut tenures = Shards::default();
        piece.into_iter().for_each(|(tag, tenure)| tenures.update(tag, |it| *it = tenure));
        tenures
    };
    pieces.into_iter().map(collect).collect()
}
