//! Which cache a tenant's name and id lead to, and the commands that end one.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use super::book::{Book, Nonce};
use super::tenure::{Tenure, hash, number_of};
use super::{Ledger, millis};
use crate::{KeyHash, Tenant, TenantId, TenantTag};

static NO_BOOK: LazyLock<Book> = LazyLock::new(Book::default);
static NO_TENURE: LazyLock<Tenure> = LazyLock::new(Tenure::default);

impl Ledger {
    pub(super) fn book(&self) -> &Book {
        self.books.get(&self.cluster).unwrap_or(&NO_BOOK)
    }

    fn book_mut(&mut self) -> &mut Book {
        self.books.entry(self.cluster).or_default()
    }

    pub(super) fn tenure(&self, tag: TenantTag) -> &Tenure {
        self.book().tenures.get(tag).unwrap_or(&NO_TENURE)
    }

    /// Under this secret and the cluster's former ones.
    fn tenures(&self, tag: TenantTag) -> impl Iterator<Item = &Tenure> {
        let secrets = self.book().former.iter().chain([&self.cluster]);
        secrets.filter_map(move |it| self.books.get(it)?.tenures.get(tag))
    }

    /// A router calls it once it has read its folder. `random` is new for each process.
    pub fn found(&mut self, random: u64, unix_time: Duration) {
        self.book_mut().nonce.get_or_insert(Nonce { drawn_at: millis(unix_time), random });
        self.writer = random;
    }

    /// Goes into engines' salts. An engine cannot erase, so its blocks must pass out of reach when
    /// the last record of their purge is lost. `None` until the node has heard from a router.
    pub fn nonce(&self) -> Option<u64> {
        self.book().nonce.map(|it| it.random)
    }

    /// The cache of an entry. It depends on nothing else but the name's purges.
    pub fn tenant(&self, name: Arc<str>, id: TenantId) -> Tenant {
        let tenure = self.tenure(TenantTag::of(&name));
        let (generation, seed) = (tenure.generation(id, self.cluster), tenure.seed(id));
        Tenant::of(name, generation).seeded(seed).sealed(tenure.seal(id, seed))
    }

    /// The id that `name` has at a router without a tenants file: the one that earlier releases
    /// gave it. There is no entry to give a new id, so a closed one is passed over.
    pub fn keyless_id(&self, name: &str) -> TenantId {
        let drawn = self.book().keyless_id.filter(|_| name != Tenant::OPEN).map(TenantId::new);
        self.first_open_id(name, drawn)
    }

    fn first_open_id(&self, name: &str, drawn: Option<TenantId>) -> TenantId {
        let tenure = self.tenure(TenantTag::of(name));
        let mut id = drawn.unwrap_or(TenantId { number: 0, inherited: Some(tenure.floor) });
        while self.tenures(TenantTag::of(name)).any(|it| it.is_closed(id)) {
            id = TenantId::new(hash(&number_of(id)));
        }
        id
    }

    pub fn keyless(&self, name: Arc<str>) -> Tenant {
        let id = self.keyless_id(&name);
        self.tenant(name, id)
    }

    /// The cache that a key had before a folder of release 92908b1b brought its drawn id.
    pub fn interim_keyless(&self, name: &str) -> Option<Tenant> {
        let book = self.book();
        (book.has_served_plain_ids && book.keyless_id.is_some() && name != Tenant::OPEN)
            .then(|| self.tenant(name.into(), self.first_open_id(name, None)))
    }

    /// A router without a tenants file calls it once it has read its folder.
    pub fn serve_without_file(&mut self) {
        let book = self.book_mut();
        book.has_served_plain_ids |= book.keyless_id.is_none();
    }

    /// Whether its cache has been ended, by a purge or a removal.
    pub fn is_retired(&self, tenant: &Tenant) -> bool {
        self.covers(tenant.owner())
    }

    /// Whether its id is closed.
    pub fn is_removed(&self, tenant: &Tenant) -> bool {
        self.tenures(tenant.tag()).any(|it| it.is_removed(tenant.generation()))
    }

    /// It rises with each of a name's ids that is closed.
    pub fn closed_count(&self, name: &str) -> usize {
        self.tenure(TenantTag::of(name)).closed.len()
    }

    /// Whether an entry of this name had the key when it was removed. Most names need no `key`.
    pub fn has_removed_key(&self, tenant: &Tenant, key: impl Fn() -> Option<KeyHash>) -> bool {
        self.tenures(tenant.tag()).any(|it| it.has_closed_key(tenant.as_str(), &key))
    }

    /// Whether this entry was removed under another secret, and had the key then. That may have been
    /// in another cluster, so only the key is barred, and a new one reaches the cache.
    pub fn was_removed_elsewhere(
        &self,
        tenant: &Tenant,
        key: impl Fn() -> Option<KeyHash>,
        has_id_from_keys: impl Fn() -> bool,
    ) -> bool {
        let others = self.books.iter().filter(|it| *it.0 != self.cluster);
        others.filter_map(|it| it.1.tenures.get(tenant.tag())).any(|tenure| {
            tenure.has_closed_key(tenant.as_str(), &key)
                && (tenure.is_removed(tenant.generation()) || has_id_from_keys())
        })
    }

    /// Ends the cache of every id that a name has had.
    pub fn purge(&mut self, name: &str) {
        self.purge_tag(TenantTag::of(name));
    }

    /// It holds under each secret that this copy knows of, since the cluster may go back to one.
    pub fn purge_tag(&mut self, tag: TenantTag) {
        self.book_mut();
        for (&cluster, book) in &mut self.books {
            // No two secrets may have one generation, or a store could not tell their blocks apart.
            let writer = self.writer ^ self.cluster.0 ^ cluster.0;
            book.tenures.update(tag, |tenure| tenure.purge(writer, cluster));
            book.has_purge = true;
        }
    }

    /// Purges a name, and closes its id for good, so that a router whose file lags cannot refill
    /// the cache.
    pub fn remove(&mut self, tag: TenantTag, id: TenantId) {
        self.purge_tag(tag);
        self.close(tag, &[id]);
    }

    pub fn close(&mut self, tag: TenantTag, ids: &[TenantId]) {
        let closed = ids.iter().copied().map(number_of).collect();
        let news = Tenure { closed, ..Tenure::default() };
        self.book_mut().tenures.update(tag, |tenure| tenure.merge(&news));
    }

    pub fn is_closed(&self, tag: TenantTag, id: TenantId) -> bool {
        self.tenures(tag).any(|it| it.is_closed(id))
    }

    /// Notes that all have confirmed the removal that led to `ordered`. The ids that routers have
    /// added since are part of it, unless another removal may have begun.
    pub fn confirm_removal(&mut self, tag: TenantTag, ordered: &Self) {
        let (now, then) = (self.tenure(tag), ordered.tenure(tag));
        let news = if now.purges == then.purges { now } else { then }.confirmation();
        self.book_mut().tenures.update(tag, |tenure| tenure.merge(&news));
    }

    pub fn is_removal_confirmed(&self, tag: TenantTag, id: TenantId) -> bool {
        self.tenures(tag).any(|it| it.is_confirmed(id))
    }

    pub fn has_earlier_caches(&self) -> bool {
        self.book().has_earlier_caches
    }

    /// How many names have been purged or removed.
    pub fn name_count(&self) -> usize {
        self.books.values().map(|book| book.tenures.len()).sum()
    }
}
