//! The tenants file.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use quillpath_core::ledger::KeyId;
use sha2::{Digest, Sha256};
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use super::Listed;

/// Keys are held by their hash, so that the time a lookup takes says nothing about them.
type KeyHash = [u8; 32];

#[derive(Default, PartialEq)]
pub struct Listing {
    pub keys: HashMap<KeyHash, Arc<str>>,
    pub tenants: HashMap<Arc<str>, Settings>,
}

#[derive(Default, PartialEq)]
pub struct Settings {
    pub keys: Vec<KeyId>,
}

impl Listing {
    pub fn listed(&self) -> Listed {
        self.tenants.iter().map(|(name, settings)| (name.clone(), settings.keys.clone())).collect()
    }
}

pub fn hash(key: &[u8]) -> KeyHash {
    Sha256::digest(key).into()
}

pub fn parse(path: &Path, read: Result<Vec<u8>, String>) -> anyhow::Result<Listing> {
    read.map_err(|error| anyhow!(error))
        .and_then(|bytes| {
            listing(&bytes).map_err(|Fault { offset, problem }| {
                let line = 1 + bytes.iter().take(offset).filter(|&&byte| byte == b'\n').count();
                anyhow!("line {line}: {problem}")
            })
        })
        .with_context(|| format!("cannot use the tenants file {}", path.display()))
}

/// A mistake in the file. It quotes nothing from the file, since a misplaced key could be anywhere.
struct Fault {
    offset: usize,
    problem: String,
}

fn fault<T>(at: &Spanned<T>, problem: &str) -> Fault {
    Fault { offset: at.span().start, problem: problem.to_owned() }
}

fn listing(bytes: &[u8]) -> Result<Listing, Fault> {
    let text = str::from_utf8(bytes).map_err(|error| Fault {
        offset: error.valid_up_to(),
        problem: "TOML must be saved as UTF-8, and this is not".to_owned(),
    })?;
    let file = DeTable::parse(text).map_err(|error| Fault {
        offset: error.span().map_or(0, |span| span.start),
        problem: error.message().to_owned(),
    })?;
    let mut listing = Listing::default();
    for (heading, tenants) in file.get_ref() {
        let ("tenants", DeValue::Table(tenants)) = (&**heading.get_ref(), tenants.get_ref()) else {
            return Err(fault(heading, "expected a heading of the form [tenants.NAME]"));
        };
        for (name, settings) in tenants {
            let (tenant, mut keys) = (Arc::<str>::from(&**name.get_ref()), Vec::new());
            for key in listed_keys(name, settings.get_ref())? {
                let secret = key.get_ref().as_str().filter(|secret| is_sendable(secret));
                let secret = secret.ok_or_else(|| {
                    fault(key, "a key must be a quoted string of ASCII characters, without spaces")
                })?;
                let hash @ [a, b, c, d, ..] = hash(secret.as_bytes());
                keys.push(KeyId(u32::from_le_bytes([a, b, c, d])));
                if listing.keys.insert(hash, tenant.clone()).is_some() {
                    return Err(fault(key, "this key is listed twice; a key names one tenant"));
                }
            }
            listing.tenants.insert(tenant, Settings { keys });
        }
    }
    // A file that is being rewritten is briefly empty, and must not lock everyone out.
    if listing.tenants.is_empty() {
        return Err(fault(&file, "no tenants; add [tenants.NAME] and keys = [\"KEY\"] below it"));
    }
    Ok(listing)
}

fn listed_keys<'a, T>(
    name: &Spanned<T>,
    settings: &'a DeValue<'a>,
) -> Result<&'a [Spanned<DeValue<'a>>], Fault> {
    let missing = || fault(name, "expected [tenants.NAME] with keys = [\"KEY\"] below it");
    let settings = settings.as_table().ok_or_else(missing)?;
    if let Some(unknown) = settings.keys().find(|setting| setting.get_ref() != "keys") {
        return Err(fault(unknown, "unknown setting; a tenant has only `keys`"));
    }
    let keys = settings.get("keys").ok_or_else(missing)?;
    let list = keys.get_ref().as_array();
    list.map(|list| &list[..]).ok_or_else(|| fault(keys, "`keys` must be a list, as in [\"KEY\"]"))
}

/// Whether a client could put `key` in an `Authorization` header.
fn is_sendable(key: &str) -> bool {
    !key.is_empty() && key.bytes().all(|byte| byte.is_ascii_graphic())
}
