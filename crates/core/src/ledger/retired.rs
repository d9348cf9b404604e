//! Whose blocks a cache must drop, and never take again.

use xxhash_rust::xxh3::xxh3_64;

use super::Ledger;
use super::book::Book;
use super::tenure::Tenure;
use crate::{Generation, Owner};

/// Two are equal if they cover the same owners.
#[derive(Clone, Debug, Default)]
pub struct Retired(Ledger);

impl Ledger {
    pub fn retired(&self) -> Retired {
        Retired(Self { cluster: self.cluster, books: self.books.clone(), ..Self::default() })
    }

    pub fn has_retirements(&self) -> bool {
        let mut tenures = self.books.values().flat_map(|book| book.tenures.iter());
        tenures.any(|(_, tenure)| tenure.has_endings())
    }

    /// Another cluster's word counts only against holders that it began itself, whose blocks a
    /// store may have kept through a change of the secret.
    pub(super) fn covers(&self, Owner { tag, generation }: Owner) -> bool {
        self.books.iter().any(|(&cluster, book)| {
            book.tenures.get(tag).is_some_and(|tenure| {
                (cluster == self.cluster || has_begun(tenure, generation))
                    && tenure.has_ended(generation)
            })
        })
    }
}

fn has_begun(tenure: &Tenure, generation: Generation) -> bool {
    tenure.holder_in(generation).is_some_and(|holder| holder.inherited.is_none())
}

impl Retired {
    pub fn covers(&self, owner: Owner) -> bool {
        self.0.covers(owner)
    }

    /// Whether an operator has ever purged a tenant. Blocks of unknown owners may then have to go.
    pub fn has_purge(&self) -> bool {
        self.0.book().has_purge
    }

    /// Changes whenever the covered owners do, and is the same in every process. It is 0 for none.
    pub fn digest(&self) -> u64 {
        let digests = self.0.books.iter().flat_map(|(cluster, book)| {
            book.tenures.iter().filter(|(_, it)| it.has_endings()).map(move |(tag, tenure)| {
                let bytes = postcard::to_stdvec(&(cluster, tag, tenure.endings()));
                xxh3_64(&bytes.expect("these are plain numbers"))
            })
        });
        digests.fold(0, u64::wrapping_add)
    }

    fn agrees_with(&self, other: &Self) -> bool {
        let (no_book, no_tenure) = (Book::default(), Tenure::default());
        self.0.books.iter().all(|(cluster, ours)| {
            let theirs = &other.0.books.get(cluster).unwrap_or(&no_book).tenures;
            (ours.tenures.differing_from(theirs))
                .all(|(tag, it)| it.endings() == theirs.get(tag).unwrap_or(&no_tenure).endings())
        })
    }
}

impl PartialEq for Retired {
    fn eq(&self, other: &Self) -> bool {
        self.has_purge() == other.has_purge() && self.agrees_with(other) && other.agrees_with(self)
    }
}
