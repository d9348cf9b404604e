//! A tenant's further caches, from ledgers that were begun apart.
//!
//! Nothing says which of them matters: one may be warm in the workers, and another fill a store that
//! was late. So none is given up, and each request uses the one that has most of its prompt.

use std::collections::BTreeSet;

use super::Ledger;
use super::holder::{Holder, Keys};
use super::origins::Origin;
use super::tenure::{Tenure, hash};
use crate::Tenant;

/// Each costs every request of its tenant another reading of the prompt.
const MAX_RIVALS: usize = 3;

impl Ledger {
    /// Whether any tenant may have more than one cache.
    pub fn has_rivals(&self) -> bool {
        self.book().origins.are_several()
    }

    /// The other caches that `keys` reach beside `preferred`, at most one of each origin.
    pub fn rivals(&self, preferred: &Tenant, keys: &Keys) -> Vec<Tenant> {
        let (book, tag, nothing) = (self.book(), preferred.tag(), Tenure::default());
        if keys.is_empty() && preferred.as_str() == Tenant::OPEN {
            return Vec::new();
        }
        let tenure = book.tenures.get(tag).unwrap_or(&nothing);
        let tenant = |holder: &Holder| tenure.tenant(preferred.as_str().into(), holder);
        let mut seen = BTreeSet::new();
        let mut caches: Vec<_> = if keys.is_empty() {
            let holder = |origin| match origin {
                Origin::Heritage => {
                    tenure.holders.is_empty().then(|| Holder::heir(tenure.floor(), keys))
                }
                Origin::Drawn(_) => Some(Holder::new(hash(&origin), origin, 0, keys)),
            };
            let origins = book.origins.serving(tag).filter(|&it| seen.insert(it));
            origins.filter_map(holder).map(|it| tenant(&it)).collect()
        } else {
            let mut reached: Vec<_> = book.reached(tag, tenure, keys).collect();
            reached.sort_by_key(|it| book.precedence(it));
            let firsts = reached.into_iter().filter(|it| seen.insert(it.origin));
            firsts.map(tenant).filter(|it| self.is_one_holder(it, preferred)).collect()
        };
        caches.retain(|it| it != preferred && !self.is_retired(it));
        caches.truncate(MAX_RIVALS);
        caches
    }
}
