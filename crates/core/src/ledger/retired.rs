//! Whose blocks a cache must drop, and never take again.

use super::Ledger;
use super::book::Book;
use super::tenure::MARK;
use crate::Owner;

/// Two are equal if they have the same purges and removals.
#[derive(Clone, Debug, Default)]
pub struct Retired(Ledger);

impl Ledger {
    pub fn retired(&self) -> Retired {
        Retired(Self { cluster: self.cluster, books: self.books.clone(), ..Self::default() })
    }

    pub fn has_retirements(&self) -> bool {
        self.name_count() > 0
    }

    /// A store keeps its blocks through a change of the secret, so another cluster's word counts,
    /// but only against generations that this cluster cannot be using. It may be using any that an
    /// earlier release began, unless that word is its own under a former secret.
    pub(super) fn covers(&self, Owner { tag, generation }: Owner) -> bool {
        let is_earlier = generation.is_counted() || generation.purge_bits() == MARK;
        let may_be_in_use = |cluster| {
            is_earlier && !self.book().former.contains(&cluster)
                || self.tenure(tag).purge_bits(self.cluster) == generation.purge_bits()
        };
        self.books.iter().any(|(&cluster, book)| {
            book.tenures.get(tag).is_some_and(|tenure| tenure.has_ended(generation, cluster))
                && (cluster == self.cluster || !may_be_in_use(cluster))
        })
    }
}

impl Retired {
    pub fn covers(&self, owner: Owner) -> bool {
        self.0.covers(owner)
    }

    /// Whether an operator has ever purged a tenant. Blocks of unknown owners may then have to go.
    pub fn has_purge(&self) -> bool {
        let former = self.0.book().former.iter().filter_map(|it| self.0.books.get(it));
        former.chain([self.0.book()]).any(|it| it.has_purge)
    }

    /// Takes the place of `last`, and says whether it covers other owners. Comparing costs as much
    /// as the ledger has changed between the two, so an old copy must not be kept.
    pub fn renew(self, last: &mut Self) -> bool {
        std::mem::replace(last, self) != *last
    }

    fn agrees_with(&self, other: &Self) -> bool {
        let nothing = Book::default();
        self.0.books.iter().all(|(cluster, ours)| {
            let theirs = &other.0.books.get(cluster).unwrap_or(&nothing).tenures;
            ours.tenures.differing_from(theirs).next().is_none()
        })
    }
}

impl PartialEq for Retired {
    fn eq(&self, other: &Self) -> bool {
        self.has_purge() == other.has_purge()
            && self.0.book().former == other.0.book().former
            && self.agrees_with(other)
            && other.agrees_with(self)
    }
}
