//! `ledger.json`, as any release has written it.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::book::{Book, Heritage};
use super::legacy::OldTenure;
use super::{ClusterId, Ledger, Models};
use crate::TenantTag;

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Saved {
    cluster: Option<ClusterId>,
    books: BTreeMap<ClusterId, Book>,
    models: Models,
    /// Releases 4998ff3 and 9bb35fe wrote this in place of the first two.
    tenants: Option<BTreeMap<String, OldTenure>>,
}

impl Saved {
    pub fn drop_heritage(&mut self) {
        self.tenants = None;
    }

    /// What a node of `cluster` believes of it. Another cluster's definitions would turn every
    /// worker away. Its books are kept, since they say nothing of this cluster's blocks.
    pub fn in_cluster(self, cluster: ClusterId) -> Ledger {
        let is_own = self.cluster.is_none_or(|it| it == cluster);
        let models = if is_own { self.models } else { Models::default() };
        let mut ledger = Ledger { cluster, books: self.books, models, writer: 0 };
        if let Some(tenants) = self.tenants {
            let book = ledger.book_mut();
            book.heritage = Heritage::Unclaimed;
            book.origins.note_heritage();
            for (name, old) in tenants {
                book.has_purge |= old.purged;
                book.tenures.update(TenantTag::of(&name), |tenure| tenure.former = old.former());
            }
        }
        ledger
    }
}
