//! Which cache a tenant's name and keys lead to, and the changes to that.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use super::book::{Book, Heritage};
use super::holder::{Holder, KeyId, Keys};
use super::tenure::{Tenure, hash};
use super::{Ledger, millis};
use crate::{Generation, Tenant, TenantTag};

/// Routers that remove a name within this time of each other have seen the same edit.
const ONE_REMOVAL: Duration = Duration::from_secs(7);

static NO_BOOK: LazyLock<Book> = LazyLock::new(Book::default);
static NO_TENURE: LazyLock<Tenure> = LazyLock::new(Tenure::default);

impl Ledger {
    pub(super) fn book(&self) -> &Book {
        self.books.get(&self.cluster).unwrap_or(&NO_BOOK)
    }

    pub(super) fn book_mut(&mut self) -> &mut Book {
        self.books.entry(self.cluster).or_default()
    }

    fn tenure(&self, name: &str) -> &Tenure {
        self.book().tenures.get(TenantTag::of(name)).unwrap_or(&NO_TENURE)
    }

    /// The open tenant's first generation is the same under every secret, so a cluster takes over
    /// its purges under other secrets. One that has begun does not: the folder is a stranger's.
    fn carried_over(&self, name: &str) -> Option<Tenure> {
        (name == Tenant::OPEN && self.books.len() > 1 && !self.has_begun()).then(|| {
            let mut own = self.tenure(name).clone();
            let all = self.books.values().filter_map(|book| book.tenures.get(TenantTag::of(name)));
            all.for_each(|tenure| own.merge_purges(tenure));
            own
        })
    }

    /// Whether anything has been cached under this cluster's secret.
    pub(super) fn has_begun(&self) -> bool {
        self.book().origins.is_any_used()
    }

    /// A router calls it once it has read its folder. `nonce` is random, and new for each process.
    pub fn found(&mut self, nonce: u64) {
        self.book_mut().origins.draw(nonce);
        self.writer = nonce;
    }

    /// A store calls it once it has read its folder.
    pub fn note_store(&mut self) {
        self.book_mut().origins.has_store = true;
    }

    /// Merges what another node has told this one, and keeps the caches that were in use here.
    /// Where two nodes do that for rival caches, the one with more `weight` prevails.
    pub fn learn(&mut self, news: &Self, weight: u64) {
        if let Some(book) = news.books.get(&self.cluster) {
            self.book_mut().origins.stand_against(&book.origins, weight);
        }
        self.merge(news);
    }

    /// The tenant that has `name` and these `keys`. There are none without a tenants file.
    pub fn tenant(&self, name: Arc<str>, keys: &Keys) -> Tenant {
        let carried = self.carried_over(&name);
        let (book, tenure) = (self.book(), carried.as_ref().unwrap_or_else(|| self.tenure(&name)));
        let unrecorded = match book.holder_of(&name, tenure, keys) {
            Some(holder) => return tenure.tenant(name, holder),
            None if keys.is_empty() => book.keyless(&name, tenure),
            None => book.newcomer(tenure, keys, 0),
        };
        tenure.tenant(name, &unrecorded)
    }

    /// If not, [`enrol`](Self::enrol) the tenant before anything is cached for it.
    pub fn is_enrolled(&self, name: &str, keys: &Keys) -> bool {
        match keys.is_empty() {
            true => {
                let (book, tag) = (self.book(), TenantTag::of(name));
                let origin = book.keyless(name, self.tenure(name)).origin;
                book.origins.is_settled() && book.origins.has_served(origin, tag)
            }
            false => self.book().holder_of(name, self.tenure(name), keys).is_some(),
        }
    }

    /// How many names have an entry.
    pub fn tenant_count(&self) -> usize {
        self.books.values().map(|book| book.tenures.len()).sum()
    }

    /// Records the holder that [`tenant`](Self::tenant) gives, so that it can be continued and ended.
    pub fn enrol(&mut self, name: &str, keys: &Keys, unix_time: Duration) {
        if let Some(open) = self.carried_over(Tenant::OPEN) {
            self.book_mut().tenures.update(TenantTag::of(Tenant::OPEN), |tenure| *tenure = open);
        }
        if keys.is_empty() {
            let origin = self.book().keyless(name, self.tenure(name)).origin;
            self.book_mut().origins.note_served(origin, TenantTag::of(name));
        } else if !self.is_enrolled(name, keys) {
            let holder = self.book().newcomer(self.tenure(name), keys, millis(unix_time));
            self.book_mut().tenures.update(TenantTag::of(name), |tenure| tenure.enter(&holder));
        }
        self.book_mut().origins.settle(millis(unix_time));
    }

    /// The tenants that `name` may now stand for, the preferred first, to a node that lacks its keys.
    pub fn tenants(&self, name: &str) -> Vec<Tenant> {
        let (tenure, keyless) = (self.tenure(name), self.tenant(name.into(), &Keys::new()));
        let mut living: Vec<_> = tenure.living().filter(|holder| holder.is_open()).collect();
        living.sort_by_key(|holder| self.book().precedence(holder));
        let recorded = living.into_iter().map(|holder| tenure.tenant(name.into(), holder));
        recorded.chain([keyless]).collect()
    }

    pub fn is_retired(&self, tenant: &Tenant) -> bool {
        self.covers(tenant.owner())
    }

    /// Whether two tenants differ only by purges, or are rival caches of one holder.
    pub fn is_one_holder(&self, one: &Tenant, other: &Tenant) -> bool {
        let holders = [one, other].map(|it| self.tenure(it.as_str()).holder_in(it.generation()));
        one.has_holder_of(other)
            || one.as_str() == other.as_str()
                && matches!(holders, [Some(one), Some(other)] if one.leads_to(other))
    }

    /// The holder of `name` whose prompts the engine of `worker` has had.
    pub fn holder_at(&self, worker: &str, name: &str) -> Option<Tenant> {
        self.tenure(name).engines.get(&hash(&worker)).map(|&it| Tenant::of(name.into(), it))
    }

    /// Whether `name` has had keys. One without never changes hands.
    pub fn has_had_holder(&self, name: &str) -> bool {
        !self.tenure(name).holders.is_empty()
    }

    pub fn note_holder_at(&mut self, worker: &str, tenant: &Tenant) {
        self.book_mut().tenures.update(tenant.tag(), |tenure| {
            tenure.engines.entry(hash(&worker)).or_insert(tenant.generation());
        });
    }

    /// Whether a holder of any name has had this key.
    pub fn knows_key(&self, key: KeyId) -> bool {
        let mut holders = self.book().tenures.iter().flat_map(|(_, tenure)| &tenure.holders);
        holders.any(|holder| holder.trail.has_had(key))
    }

    /// Ends the cache of every holder that `name` has had, known here or not.
    pub fn purge(&mut self, name: &str, unix_time: Duration) {
        let writer = self.writer;
        self.book_mut().tenures.update(TenantTag::of(name), |tenure| tenure.purge(writer));
        self.book_mut().has_purge = true;
        self.book_mut().forget_oldest(millis(unix_time));
    }

    /// Leaves word of a name's removal, for caches that a late store has yet to bring.
    pub(super) fn note_removal(&mut self, tag: TenantTag, keys: &Keys, now: Duration) {
        let tenure = self.book().tenures.get(tag).unwrap_or(&NO_TENURE);
        let tombstone = self.book().newcomer(tenure, keys, millis(now)).into_tombstone();
        let is_same = |it: &Holder| {
            it.is_tombstone
                && it.origin == tombstone.origin
                && it.born.abs_diff(millis(now)) < millis(ONE_REMOVAL)
                && keys.iter().all(|&key| it.has_had(key))
        };
        if !tenure.holders.iter().any(is_same) {
            self.book_mut().tenures.update(tag, |tenure| tenure.enter(&tombstone));
        }
    }

    pub(super) fn bury(&mut self, tag: TenantTag, now: Duration) {
        let holders = self.book().tenures.get(tag).into_iter().flat_map(|it| &it.holders);
        let tombstones = Vec::from_iter(holders.filter(|it| it.is_tombstone).cloned());
        if let Some(latest) = tombstones.iter().map(|it| it.born).max() {
            self.book_mut().revise(tag, millis(now).max(latest), |holder| {
                if tombstones.iter().any(|it| it.buries(holder)) {
                    holder.remove();
                } else if tombstones.iter().any(|it| it.outdates(holder)) {
                    // It is spared for good, whichever keys it comes to have.
                    holder.changed = latest;
                }
            });
        }
    }

    /// In every cluster's book, since a store keeps its blocks when the secret changes.
    pub(super) fn revise(
        &mut self,
        tag: TenantTag,
        now: Duration,
        mut change: impl FnMut(&mut Holder),
    ) {
        for book in self.books.values_mut() {
            book.revise(tag, millis(now), &mut change);
        }
    }

    pub fn has_unclaimed_heritage(&self) -> bool {
        self.book().heritage == Heritage::Unclaimed
    }

    /// The name's holder is not one that it had when the cluster began.
    pub(super) fn note_newcomer(&mut self, name: &str) {
        if self.book().heritage != Heritage::Claimed {
            self.book_mut().note_newcomer(TenantTag::of(name));
        }
    }

    /// Gives what an earlier release cached for each name to these keys, unless it has had others.
    pub fn claim_heritage<'a>(&mut self, entries: impl IntoIterator<Item = (&'a str, &'a Keys)>) {
        let book = self.book_mut();
        book.heritage = Heritage::Claimed;
        for (name, keys) in entries.into_iter().filter(|(_, keys)| !keys.is_empty()) {
            if book.may_be_newcomer(TenantTag::of(name))
                || book.ran_without_file && is_keyless(name)
            {
                continue;
            }
            book.tenures.update(TenantTag::of(name), |tenure| {
                if tenure.holders.iter().all(|holder| holder.has_any(keys)) {
                    let former = tenure.former.as_ref();
                    let old = former.map_or(Generation::FIRST, |it| it.generation_of(keys));
                    tenure.enter(&Holder::heir(old, keys));
                }
            });
        }
    }
}

/// Whether a router without a tenants file may have given a client this name.
fn is_keyless(name: &str) -> bool {
    name == Tenant::OPEN || name.len() == 16 && name.bytes().all(|it| it.is_ascii_hexdigit())
}
