//! Whose blocks a cache must drop, and never take again.

use xxhash_rust::xxh3::xxh3_64;

use super::Ledger;
use super::book::{Book, Heritage};
use super::tenure::{Tenure, is_inherited};
use crate::{Owner, Tenant, TenantTag};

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

    /// A store keeps its blocks through a change of the secret, so another cluster's word counts,
    /// but only against generations that this cluster cannot be using.
    pub(super) fn covers(&self, Owner { tag, generation }: Owner) -> bool {
        let is_unused = || match tag == TenantTag::of(Tenant::OPEN) {
            true => is_inherited(generation) && !self.has_begun(),
            false => is_inherited(generation) && !self.has_heritage(),
        };
        self.books.iter().any(|(&cluster, book)| {
            book.tenures.get(tag).is_some_and(|tenure| {
                (cluster == self.cluster || book.has_begun(tenure, generation) || is_unused())
                    && tenure.has_ended(generation)
            })
        })
    }

    /// A router that has no tenants file calls it once it has read its folder.
    pub fn note_no_file(&mut self) {
        self.book_mut().ran_without_file = true;
    }

    fn has_heritage(&self) -> bool {
        self.book().heritage != Heritage::None
    }
}

impl Retired {
    pub fn covers(&self, owner: Owner) -> bool {
        self.0.covers(owner)
    }

    /// Whether an operator has ever purged a tenant. Blocks of unknown owners may then have to go.
    pub fn has_purge(&self) -> bool {
        self.0.book().has_purge
    }

    /// Whether an operator has purged everyone who inherited a cache from an earlier release. Their
    /// removal is not enough: it is also how a first tenants file that was the wrong one is put right.
    pub fn has_purged_every_heir(&self) -> bool {
        let book = self.0.book();
        let has_heir = |it: &&Tenure| it.holders.iter().any(|it| it.inherited.is_some());
        let mut heirs = book.tenures.iter().map(|(_, it)| it).filter(has_heir).peekable();
        !book.ran_without_file && heirs.peek().is_some() && heirs.all(Tenure::is_purged)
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

    /// Takes the place of `last`, and says whether it covers other owners. Comparing costs as much
    /// as the ledger has changed between the two, so an old copy must not be kept.
    pub fn renew(self, last: &mut Self) -> bool {
        std::mem::replace(last, self) != *last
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
        let flags = |it: &Self| {
            let own = (it.0.books.len() > 1).then(|| (it.0.has_heritage(), it.0.has_begun()));
            (it.has_purge(), it.0.book().ran_without_file, own.unwrap_or_default())
        };
        flags(self) == flags(other) && self.agrees_with(other) && other.agrees_with(self)
    }
}
