//! One item of an entry's `keys`.

use quillpath_core::KeyHash;
use toml::Spanned;
use toml::de::DeValue;

use crate::file::{Fault, fault, hash};
use crate::oidc::Rule;
use crate::{KEY_BYTES, KEY_PREFIX};

/// The setting that has a key's hash in place of its text.
pub const SHA256: &str = "sha256";
const MADE_BYTES: usize = KEY_PREFIX.len() + 2 * KEY_BYTES;
const FORMS: &str = r#"expected { sha256 = "HASH" }, { issuer = "URL", audience = "NAME" }, or { key = "KEY", name = "NAME" } with a name that hides the key"#;

pub(super) struct Key<'a> {
    pub hash: KeyHash,
    pub name: Option<&'a str>,
    /// That of its text. A hash is taken to be of a key that a command has made.
    pub length: usize,
    /// It is no secret, but admits a provider's tokens.
    pub rule: Option<Rule>,
}

impl<'a> Key<'a> {
    pub fn read(item: &'a Spanned<DeValue<'a>>) -> Result<Self, Fault> {
        let Some(table) = item.get_ref().as_table() else { return Self::plain(item, None) };
        let name = table.get("name").map(|it| it.get_ref().as_str().filter(|it| !it.is_empty()));
        let name = name.map(|it| it.ok_or_else(|| fault(item, FORMS))).transpose()?;
        if table.contains_key("issuer") {
            let rule = Rule::read(item, table)?;
            return Ok(Self { hash: rule.key, name, length: MADE_BYTES, rule: Some(rule) });
        }
        let mut others = table.iter().filter(|it| it.0.get_ref() != "name");
        match (others.next().map(|(setting, value)| (&**setting.get_ref(), value)), others.next()) {
            (Some(("key", text)), None) if name.is_some() => Self::plain(text, name),
            (Some((SHA256, digits)), None) => {
                let problem =
                    "`sha256` must be 64 hexadecimal digits in quotes, of a key that is not empty";
                let hash = digits.get_ref().as_str().and_then(parse_hash);
                // A script whose variable is unset would otherwise admit a request with a blank key.
                let hash = hash.filter(|&it| it != self::hash(b""));
                let hash = hash.ok_or_else(|| fault(digits, problem))?;
                Ok(Self { hash, name, length: MADE_BYTES, rule: None })
            }
            _ => Err(fault(item, FORMS)),
        }
    }

    fn plain(value: &Spanned<DeValue<'_>>, name: Option<&'a str>) -> Result<Self, Fault> {
        let problem = "a key must be a quoted string of ASCII characters, without spaces";
        let text = value.get_ref().as_str().filter(|it| is_sendable(it));
        let text = text.ok_or_else(|| fault(value, problem))?;
        // A name goes into the log.
        if name.is_some_and(|name| name.contains(text)) {
            return Err(fault(value, FORMS));
        }
        Ok(Self { hash: hash(text.as_bytes()), name, length: text.len(), rule: None })
    }
}

pub fn parse_hash(digits: &str) -> Option<KeyHash> {
    hex::FromHex::from_hex(digits).ok()
}

/// The hash that routers know an item by, from its TOML.
pub fn hash_of_item(toml: &str) -> Option<KeyHash> {
    Some(Key::read(&DeValue::parse(toml).ok()?).ok()?.hash)
}

/// Whether a client could put `key` in an `Authorization` header.
fn is_sendable(key: &str) -> bool {
    !key.is_empty() && key.bytes().all(|byte| byte.is_ascii_graphic())
}
