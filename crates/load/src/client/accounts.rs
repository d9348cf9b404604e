//! The bearer keys under which the traffic's tenants are sent.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use hyper::header::HeaderValue;
use quillpath_core::Tenant;
use serde::Deserialize;
use sha2::{Digest, Sha256};

use crate::request::tenant_number;
use crate::{Request, mix};

#[derive(Clone)]
pub struct Account {
    /// The tenant as the server knows it, which the answers depend on.
    pub tenant: Tenant,
    pub authorization: Option<HeaderValue>,
}

pub enum Accounts {
    /// A server without a tenants file takes any key as a tenant of its own.
    Invented,
    /// A tenant that is not listed borrows the account of one that is.
    Listed(Vec<Account>),
}

#[derive(Deserialize)]
struct TenantsFile {
    tenants: BTreeMap<String, Keys>,
}

#[derive(Deserialize)]
struct Keys {
    keys: Vec<Key>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Key {
    Plain(String),
    Named {
        key: String,
    },
    /// Such as a hash, which cannot be sent.
    Other {},
}

impl Accounts {
    pub fn new(tenants_file: Option<&Path>, one_tenant: bool) -> anyhow::Result<Self> {
        let mut accounts = match tenants_file {
            Some(path) => read(path)
                .with_context(|| format!("cannot use the tenants file {}", path.display()))?,
            None if one_tenant => {
                vec![Account { tenant: Tenant::new("default"), authorization: None }]
            }
            None => return Ok(Self::Invented),
        };
        if one_tenant {
            accounts.truncate(1);
        }
        Ok(Self::Listed(accounts))
    }

    pub fn of(&self, tenant: &Tenant) -> Account {
        let Self::Listed(accounts) = self else {
            let key = format!("sk-load-{:016x}", tenant_number(tenant));
            let tenant = Tenant::new(&hex::encode(&Sha256::digest(&key)[..8]));
            return Account { tenant, authorization: bearer(&key).ok() };
        };
        let index = accounts.binary_search_by(|account| account.tenant.cmp(tenant));
        accounts[index.unwrap_or(tenant_number(tenant) as usize % accounts.len())].clone()
    }

    /// Gives a tenant that borrows an account first tokens of its own, so that it still shares
    /// nothing with the others.
    pub fn keep_apart(&self, request: &mut Request) {
        if matches!(self, Self::Listed(_)) && self.of(&request.tenant).tenant != request.tenant {
            let first = &mut request.segments[0];
            first.id = mix(first.id, tenant_number(&request.tenant));
        }
    }
}

/// In order of name.
fn read(path: &Path) -> anyhow::Result<Vec<Account>> {
    let text = std::fs::read_to_string(path)?;
    // The parser's own message could quote a key.
    let file: TenantsFile = toml::from_str(&text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        anyhow!("line {line}: expected [tenants.NAME] with keys = [\"KEY\"] below it")
    })?;
    let mut accounts = Vec::new();
    for (name, Keys { keys }) in file.tenants {
        let plain = keys.iter().find_map(|it| match it {
            Key::Plain(key) | Key::Named { key } => Some(key),
            Key::Other {} => None,
        });
        if let Some(key) = plain {
            accounts
                .push(Account { tenant: Tenant::new(&name), authorization: Some(bearer(key)?) });
        }
    }
    ensure!(
        !accounts.is_empty(),
        "no tenant has a key in plain text, and a hash cannot be sent; write a file with \
         [tenants.NAME] and keys = [\"KEY\"] for each tenant to send as"
    );
    Ok(accounts)
}

pub fn bearer(key: &str) -> anyhow::Result<HeaderValue> {
    format!("Bearer {key}").try_into().context("a key has characters that cannot be sent")
}
