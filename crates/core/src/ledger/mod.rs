//! What names stand for: each tenant's purges and removals, each model's definition and shares, and
//! who belongs to the cluster.
//!
//! These are the only facts in a cluster that cannot be recomputed. Every node keeps a copy and
//! merges in what it hears. Merging only moves forward, and in any order gives the same result, so
//! no consensus is needed, and a node that was down learns what it missed from any other.

mod book;
mod disks;
mod drains;
mod keepers;
mod listing;
mod members;
mod models;
mod outline;
mod retired;
mod roster;
mod seal;
mod shards;
mod table;
mod tenancy;
mod tenure;
#[cfg(test)]
mod tests;
mod vetting;

use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::book::Book;
pub use self::disks::{Disk, Disks, Here, Member, Post, Witness};
pub use self::drains::Drainee;
pub use self::keepers::{Keeper, Kept, Users};
pub use self::listing::{Listing, Presence, Sense, Sighting, Traits};
pub use self::members::{Membership, NO_CELL};
use self::models::Share;
pub use self::models::{Models, Shares, TokenizerId, Window};
pub use self::outline::{Fingerprint, Outline};
pub use self::retired::Retired;
pub use self::seal::Seal;
use self::table::Table;
pub use self::vetting::{Applicant, Verdict, Vetting};
use crate::model::ModelSpec;
use crate::stamp::ClusterId;

/// Follows from the cluster secret, as block keys do. It enters generations, and identifies nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SecretMark(pub u64);

impl SecretMark {
    /// `keyed` is any model with the cluster's block keys.
    pub fn of(keyed: &ModelSpec) -> Self {
        Self(tenure::hash(&("cluster", keyed.key_seed.0)))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    /// That of a router or store, which its seal covers and its file is checked against.
    pub cluster: Option<ClusterId>,
    /// That of the node which has this copy.
    #[serde(skip)]
    pub secret: SecretMark,
    book: Book,
    models: Models,
    pub members: Membership,
    /// By model and version. They outlast the models' definitions.
    shares: Table<Table<Share>>,
    /// Only stores keep one.
    pub seal: Option<Seal>,
    /// Stands for this process in the purges that it makes.
    #[serde(skip)]
    writer: u64,
}

fn millis(unix_time: Duration) -> u64 {
    unix_time.as_millis() as u64
}

/// A number above `last`. The time makes it win over changes that this copy has not yet heard of.
fn after(last: u64, unix_time: Duration) -> u64 {
    (last + 1).max(millis(unix_time))
}

impl Ledger {
    pub fn is_empty(&self) -> bool {
        self.book == Book::default()
            && self.members.is_empty()
            && self.shares.is_empty()
            && self.seal.is_none()
            && self.models.is_empty()
    }

    pub fn merge(&mut self, other: &Self) {
        self.book.merge(&other.book);
        self.models.merge(&other.models);
        self.members.merge(&other.members);
        table::merge(&mut self.shares, &other.shares);
        self.seal = other.seal.filter(|it| it.digest == self.digest()).or(self.seal);
    }

    pub fn without_models(self) -> Self {
        Self { models: Models::default(), ..self }
    }

    pub fn without_seal(self) -> Self {
        Self { seal: None, ..self }
    }

    /// Whether it has news for `known` that must not wait. The rest is routine, and changes whenever
    /// nodes come and go: which disks are listed, and who has served each name.
    pub fn is_pressing_for(&self, known: &Self) -> bool {
        let mut news = self.news_for(known).without_seal();
        news.members.disks = Disks::default();
        news.models.drop_listings();
        !news.news_for(known).is_empty()
    }

    /// The part of this ledger that would change `known`.
    pub fn news_for(&self, known: &Self) -> Self {
        let news = Self {
            book: self.book.news_for(&known.book),
            models: self.models.news_for(&known.models),
            members: self.members.news_for(&known.members),
            shares: table::news(&self.shares, &known.shares),
            seal: None,
            ..*self
        };
        let may_fit = |it: &Seal| !news.is_empty() || it.digest == known.digest();
        Self { seal: self.seal.filter(|it| Some(*it) != known.seal && may_fit(it)), ..news }
    }
}
