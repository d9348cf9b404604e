//! Which tenant a bearer key belongs to, and whose open requests must end.
//!
//! The file grants, and the ledger revokes. Nothing here remembers what the file used to hold.

mod absence;
pub mod file;
mod grant;
pub mod id_from;
pub mod key;
mod limits;
mod oidc;
mod presence;
mod purging;
mod reading;
mod served;
#[cfg(test)]
mod tests;
mod trouble;
mod watches;
mod words;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use parking_lot::{Mutex, RwLock};
use quillpath_core::wire::Forwarded;
use quillpath_core::{KeyHash, Tenant, TenantId, TenantTag, Term};
use quillpath_node::ledger::SharedLedger;

pub use self::file::MAX_WAITS;
use self::file::{Listing, Settings, hash};
pub use self::grant::Grant;
use self::oidc::{Bearer, Tokens};
pub use self::presence::ensure_one_name;
use self::reading::{Freshness, Loss};
use self::served::Served;
pub use self::trouble::Trouble;
pub use self::watches::Watch;
use self::watches::Watches;

/// Without a file, a tenant is named after so much of its key's hash.
const NAME_BYTES: usize = 8;
/// The commands' keys are this, and so many random bytes in hexadecimal.
pub const KEY_PREFIX: &str = "sk-";
pub const KEY_BYTES: usize = 24;

#[derive(Default)]
pub struct Tenants {
    file: Option<(PathBuf, Arc<RwLock<Listing>>)>,
    /// What the file held at the start, until following it begins.
    first_contents: Mutex<Vec<u8>>,
    served: Served,
    tokens: Tokens,
    /// The ids of the names whose open requests are within their [grace](absence).
    absent: Mutex<HashMap<Arc<str>, TenantId>>,
    freshness: Freshness,
    edited: tokio::sync::Notify,
    loss: RwLock<Option<Loss>>,
    ledger: SharedLedger,
    watches: Arc<Watches>,
}

/// Why a key is not served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unserved {
    Unlisted,
    /// The file has it, but in a term that a removal has closed. This is the name's next.
    Removed(Term),
    /// The file has it, but its id or the key was removed before names had terms.
    Barred,
    /// The router has lost its file, or has yet to read a valid one.
    Unknown,
    /// This follows "the token".
    BadToken(&'static str),
    /// The token's signing key is unknown, and its provider cannot be asked.
    NoProvider,
}

impl Tenants {
    /// Without a file, every key is its own tenant. A file must be valid, and have had a tenant.
    pub fn open(path: Option<&Path>) -> Result<Self> {
        let tenants = Self::open_for_router(path)?;
        if let Some((path, listing)) = &tenants.file {
            listing.read().ensure_usable(path)?;
        }
        Ok(tenants)
    }

    /// The same, but a router waits for a mistake to be mended, and serves nobody meanwhile.
    pub fn open_for_router(path: Option<&Path>) -> Result<Self> {
        let Some(path) = path else { return Ok(Self::default()) };
        ensure_one_name(path)?;
        let contents = file::read(path);
        let listing = match file::parse(path, contents.clone()) {
            Err(fault) if contents.is_ok() => Listing::unread(&fault),
            outcome => outcome?,
        };
        Ok(Self {
            file: Some((path.to_owned(), Arc::new(RwLock::new(listing)))),
            first_contents: contents.unwrap_or_default().into(),
            ..Self::default()
        })
    }

    /// Has it go by the cluster's purges and removals.
    pub fn in_cluster(self, ledger: SharedLedger) -> Self {
        Self { ledger, ..self }
    }

    /// Whether it can check no key, since its file has long been lost or has never been valid.
    pub fn lacks_file(&self) -> bool {
        self.has_lost_file() || self.file.as_ref().is_some_and(|it| it.1.read().is_unread)
    }

    /// What an entry grants to the bearer of `key`, unless the ledger has revoked that.
    fn grant(
        &self,
        listing: &Listing,
        (name, settings): (&Arc<str>, &Settings),
        key: Option<KeyHash>,
        person: Option<Arc<str>>,
    ) -> Result<Grant, Unserved> {
        // One copy decides both, or a closed term could be given its successor's cache.
        let ledger = self.ledger.get();
        let tenant = ledger.tenant(name.clone(), settings.id);
        let open = ledger.open_term(tenant.tag());
        if settings.term < open {
            return Err(Unserved::Removed(open));
        }
        // Such an id changes with any edit of the keys, so there the key decides.
        let has_id_from_keys = || settings.basis.is_from_keys() || listing.is_migrated(name);
        let is_barred = |key| ledger.bars_key(name, key) && has_id_from_keys();
        if ledger.bars(&tenant) || key.is_some_and(is_barred) {
            return Err(Unserved::Barred);
        }
        let key_name = key.and_then(|key| listing.key_names.get(&key).cloned());
        let person = person.or_else(|| key_name.clone());
        let bounds = settings.bounds_of(person.as_deref());
        let Settings { share, max_wait, .. } = *settings;
        Ok(Grant { tenant, key, key_name, person, share, max_wait, bounds })
    }

    /// The name that has `key`, even if its tenant has been removed.
    fn name_of(&self, key: Option<&[u8]>) -> Option<Arc<str>> {
        Some(match (&self.file, key.map(hash)) {
            (Some((_, listing)), key) => listing.read().entry(&key?)?.0.clone(),
            (None, Some(key)) => hex::encode(&key[..NAME_BYTES]).into(),
            (None, None) => Tenant::OPEN.into(),
        })
    }

    /// What a request that bears `key`, or that token, may do.
    pub async fn authenticate(&self, key: Option<&[u8]>) -> Result<Grant, Unserved> {
        self.fresh(key).await;
        let token = match (self.identify(key), key) {
            (Err(Unserved::Unlisted), Some(token)) => token,
            (outcome, _) => return outcome,
        };
        // Boxed, so that other requests carry no room for it.
        let bearer = Box::pin(async {
            let bearer = self.verify(token).await;
            self.fresh(None).await;
            bearer
        });
        let bearer = bearer.await?;
        self.grant_to(&self.file.as_ref().ok_or(Unserved::Unlisted)?.1.read(), bearer)
    }

    fn grant_to(&self, listing: &Listing, bearer: Bearer) -> Result<Grant, Unserved> {
        let entry = listing.entry(&bearer.rule).ok_or(Unserved::Unlisted)?;
        self.grant(listing, entry, Some(bearer.rule), Some(bearer.person))
    }

    /// The same by the file as it was last read, and the tokens that have been verified.
    pub fn identify(&self, key: Option<&[u8]>) -> Result<Grant, Unserved> {
        let Some((_, listing)) = &self.file else {
            let name = self.name_of(key).ok_or(Unserved::Unlisted)?;
            return Ok(Grant::unbounded(self.ledger.get().keyless(name), key.map(hash)));
        };
        if self.lacks_file() {
            return Err(Unserved::Unknown);
        }
        let (key, listing) = (hash(key.ok_or(Unserved::Unlisted)?), listing.read());
        match listing.entry(&key) {
            Some(entry) => self.grant(&listing, entry, Some(key), None),
            None => self.grant_to(&listing, self.tokens.known(&key).ok_or(Unserved::Unlisted)?),
        }
    }

    /// The same for another cell's request. `None` unless the entry of its tenant's name is the same
    /// customer's here: where a file lags, the name may be a predecessor's or a successor's.
    pub fn recognise(&self, request: &Forwarded) -> Option<Grant> {
        let Forwarded { tenant, key, bounds, person, .. } = request;
        let (name, mut has_key) = (tenant.as_str(), false);
        let mut own = match &self.file {
            _ if self.lacks_file() => return None,
            Some((_, listing)) => {
                let listing = listing.read();
                has_key = key.and_then(|key| listing.entry(&key)).is_some_and(|it| **it.0 == *name);
                self.grant(&listing, listing.tenants.get_key_value(name)?, *key, person.clone())
                    .ok()?
            }
            None => Grant::unbounded(self.ledger.get().keyless(name.into()), *key),
        };
        own.bounds.narrow(bounds);
        own.person = own.person.or_else(|| person.clone());
        (has_key || own.tenant.has_id_of(tenant)).then(|| Grant { tenant: tenant.clone(), ..own })
    }

    /// Whether the cache that a request was given has been ended since.
    pub fn has_lost(&self, tenant: &Tenant) -> bool {
        self.ledger.get().is_retired(tenant)
    }

    /// The tenant that has `name` now.
    pub fn named(&self, name: &str) -> Option<Tenant> {
        let ledger = self.ledger.get();
        let Some((_, listing)) = &self.file else { return Some(ledger.keyless(name.into())) };
        listing.read().tenants.get(name).map(|settings| ledger.tenant(name.into(), settings.id))
    }

    /// Whether the file gives `name` a key that works.
    pub fn serves(&self, name: &str) -> bool {
        let Some((_, listing)) = &self.file else { return false };
        let listing = listing.read();
        let mut entries = listing.keys_of(name).filter_map(|key| Some((key, listing.entry(&key)?)));
        entries.any(|(key, entry)| self.grant(&listing, entry, Some(key), None).is_ok())
    }

    /// Those of the names in the file, if there is one and it has been valid.
    pub fn tags(&self) -> Option<HashSet<TenantTag>> {
        let listing = self.file.as_ref()?.1.read();
        let tags = listing.tenants.keys().map(|name| TenantTag::of(name));
        (!listing.is_unread).then(|| tags.collect())
    }

    /// The tenant that an operator means by `text`, which is taken for a key only if it is no name.
    pub fn by_name_or_key(&self, text: &str) -> Tenant {
        let by_key = (!self.is_name(text)).then(|| self.name_of(Some(text.as_bytes()))).flatten();
        self.named(by_key.as_deref().unwrap_or(text)).unwrap_or_else(|| {
            // Once its grace has passed, no request reaches a cache of a name that the file lacks.
            let id = self.absent.lock().get(text).copied().unwrap_or_default();
            self.ledger.get().tenant(text.into(), id)
        })
    }

    /// False only if there is a file, and `name` is not in it.
    pub fn admits(&self, name: &str) -> bool {
        self.file.as_ref().is_none_or(|(_, listing)| listing.read().tenants.contains_key(name))
    }
}
