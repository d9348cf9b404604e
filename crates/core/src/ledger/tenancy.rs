//! Which cache a tenant's name and id lead to, and the commands that end one.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use super::book::Nonce;
use super::tenure::{Tenure, hash, number_of};
use super::{Ledger, millis};
use crate::{Generation, KeyHash, Tenant, TenantId, TenantTag, Term};

static NO_TENURE: LazyLock<Tenure> = LazyLock::new(Tenure::default);

impl Ledger {
    pub(super) fn tenure(&self, tag: TenantTag) -> &Tenure {
        self.book.tenures.get(tag).unwrap_or(&NO_TENURE)
    }

    /// Begins a cluster's ledger. `random` is new.
    pub fn found(&mut self, random: u64, unix_time: Duration) {
        self.book.nonce.get_or_insert(Nonce { drawn_at: millis(unix_time), random });
        self.write_as(random);
    }

    /// A router calls it before its first purge. `random` is new for each process.
    pub fn write_as(&mut self, random: u64) {
        self.writer = random;
    }

    /// Goes into engines' salts. An engine cannot erase, so its blocks must pass out of reach when
    /// the last record of their purge is lost. `None` until the node has heard from a router.
    pub fn nonce(&self) -> Option<u64> {
        self.book.nonce.map(|it| it.random)
    }

    /// The cache of an entry. It depends on nothing else but the name's purges.
    pub fn tenant(&self, name: Arc<str>, id: TenantId) -> Tenant {
        let tenure = self.tenure(TenantTag::of(&name));
        let (generation, seed) = (tenure.generation(id, self.secret), tenure.seed(id, self.secret));
        Tenant::of(name, generation).seeded(seed).sealed(tenure.seal(id, seed))
    }

    /// The id that `name` has at a router without a tenants file: the one that earlier releases
    /// gave it. There is no entry to give a new id, so a barred one is passed over.
    pub fn keyless_id(&self, name: &str) -> TenantId {
        let drawn = self.book.keyless_id.filter(|_| name != Tenant::OPEN).map(TenantId::new);
        self.first_open_id(name, drawn)
    }

    fn first_open_id(&self, name: &str, drawn: Option<TenantId>) -> TenantId {
        let tenure = self.tenure(TenantTag::of(name));
        let mut id = drawn.unwrap_or(TenantId { number: 0, inherited: Some(tenure.floor) });
        while tenure.bars(id) {
            id = TenantId::new(hash(&number_of(id)));
        }
        id
    }

    pub fn keyless(&self, name: Arc<str>) -> Tenant {
        let id = self.keyless_id(&name);
        self.tenant(name, id)
    }

    /// Whether its cache has been ended, by a purge or a removal.
    pub fn is_retired(&self, tenant: &Tenant) -> bool {
        self.covers(tenant.owner())
    }

    /// The lowest of a name's terms that no removal has closed.
    pub fn open_term(&self, tag: TenantTag) -> Term {
        self.tenure(tag).closed_below
    }

    /// Whether a name has ever been purged or removed.
    pub fn has_record_of(&self, tag: TenantTag) -> bool {
        self.book.tenures.get(tag).is_some()
    }

    /// Whether its id was removed before names had terms.
    pub fn bars(&self, tenant: &Tenant) -> bool {
        self.tenure(tenant.tag()).bars_generation(tenant.generation())
    }

    /// Whether an entry of that name had the key at such a removal.
    pub fn bars_key(&self, name: &str, key: KeyHash) -> bool {
        let number = || number_of(TenantId::of_key(name, key));
        self.tenure(TenantTag::of(name)).bars_any(number)
    }

    /// Adds what an earlier release recorded of a name.
    pub fn inherit(
        &mut self,
        tag: TenantTag,
        purges: Vec<(u64, u64)>,
        floor: Generation,
        barred: Vec<u64>,
    ) {
        let old = Tenure { purges, floor, barred, ..Tenure::default() };
        self.book.tenures.update(tag, |tenure| tenure.merge(&old));
    }

    /// Ends the cache of every id that a name has had.
    pub fn purge(&mut self, name: &str) {
        self.purge_tag(TenantTag::of(name));
    }

    pub fn purge_tag(&mut self, tag: TenantTag) {
        self.book.tenures.update(tag, |tenure| tenure.purge(self.writer, self.secret));
        self.book.has_purge = true;
    }

    /// Closes a name's terms up to this one and ends its cache, unless that has been done.
    pub fn remove(&mut self, tag: TenantTag, term: Term) {
        self.book.tenures.update(tag, |tenure| tenure.close(term, self.writer, self.secret));
        self.book.has_purge = true;
    }

    /// A copy to which all that this one says of a name is news.
    pub fn ignorant_of(&self, tag: TenantTag) -> Self {
        let mut copy = self.clone();
        copy.book.tenures.update(tag, |tenure| *tenure = Tenure::default());
        copy.book.has_purge = false;
        copy
    }

    pub fn has_earlier_caches(&self) -> bool {
        self.book.has_earlier_caches
    }

    /// How many names have been purged or removed.
    pub fn name_count(&self) -> usize {
        self.book.tenures.len()
    }
}
