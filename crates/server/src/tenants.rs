//! Which tenant a bearer key belongs to.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow};
use parking_lot::RwLock;
use quillpath_core::Tenant;
use sha2::{Digest, Sha256};
use toml::Spanned;
use toml::de::{DeTable, DeValue};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Keys are held by their hash, so that the time a lookup takes says nothing about them.
type KeyHash = [u8; 32];
type Keys = HashMap<KeyHash, Tenant>;

pub struct Tenants {
    file: Option<(PathBuf, RwLock<Keys>)>,
}

impl Tenants {
    /// Without a file, every key is its own tenant.
    pub fn open(path: Option<&Path>) -> anyhow::Result<Self> {
        let Some(path) = path else { return Ok(Self { file: None }) };
        let keys = parse_file(path, std::fs::read(path).map_err(|e| e.to_string()))?;
        Ok(Self { file: Some((path.to_owned(), RwLock::new(keys))) })
    }

    /// The tenant of a request that bears `key`, or `None` if it may not be served.
    pub fn identify(&self, key: Option<&[u8]>) -> Option<Tenant> {
        match (&self.file, key.map(hash)) {
            (Some((_, keys)), hash) => keys.read().get(&hash?).cloned(),
            (None, Some(hash)) => Some(Tenant::new(&hex::encode(&hash[..8]))),
            (None, None) => Some(Tenant::new("default")),
        }
    }

    /// Follows changes to the file for as long as it is polled.
    ///
    /// It compares contents, because neither timestamps nor file notifications survive every way
    /// of replacing a file, such as a Kubernetes secret's swap of links.
    pub async fn follow(&self) -> ! {
        let Some((path, keys)) = &self.file else { std::future::pending().await };
        let mut last_read = None;
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let bytes = tokio::fs::read(path).await.map_err(|e| e.to_string());
            if last_read.as_ref() == Some(&bytes) {
                continue;
            }
            last_read = Some(bytes.clone());
            match parse_file(path, bytes) {
                Ok(new) if new == *keys.read() => {}
                Ok(new) => {
                    tracing::info!(keys = new.len(), "reloaded the tenants file");
                    *keys.write() = new;
                }
                Err(error) => tracing::error!("the earlier tenants stay in force: {error:#}"),
            }
        }
    }
}

fn hash(key: &[u8]) -> KeyHash {
    Sha256::digest(key).into()
}

fn parse_file(path: &Path, read: Result<Vec<u8>, String>) -> anyhow::Result<Keys> {
    read.map_err(|error| anyhow!(error))
        .and_then(|bytes| {
            parse(&bytes).map_err(|Fault { offset, problem }| {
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

fn parse(bytes: &[u8]) -> Result<Keys, Fault> {
    let text = str::from_utf8(bytes).map_err(|error| Fault {
        offset: error.valid_up_to(),
        problem: "TOML must be saved as UTF-8, and this is not".to_owned(),
    })?;
    let file = DeTable::parse(text).map_err(|error| Fault {
        offset: error.span().map_or(0, |span| span.start),
        problem: error.message().to_owned(),
    })?;
    let mut keys = Keys::new();
    for (heading, tenants) in file.get_ref() {
        let ("tenants", DeValue::Table(tenants)) = (&**heading.get_ref(), tenants.get_ref()) else {
            return Err(fault(heading, "expected a heading of the form [tenants.NAME]"));
        };
        for (name, settings) in tenants {
            let tenant = Tenant::new(name.get_ref());
            for key in listed_keys(name, settings.get_ref())? {
                let secret = key.get_ref().as_str().filter(|secret| is_sendable(secret));
                let secret = secret.ok_or_else(|| {
                    fault(key, "a key must be a quoted string of ASCII characters, without spaces")
                })?;
                if keys.insert(hash(secret.as_bytes()), tenant.clone()).is_some() {
                    return Err(fault(key, "this key is listed twice; a key names one tenant"));
                }
            }
        }
    }
    // A file that is being rewritten is briefly empty, and must not lock everyone out.
    if !file.get_ref().values().filter_map(|v| v.get_ref().as_table()).any(|t| !t.is_empty()) {
        return Err(fault(&file, "no tenants; add [tenants.NAME] and keys = [\"KEY\"] below it"));
    }
    Ok(keys)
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

#[cfg(test)]
mod tests {
    use super::*;

    fn open(text: impl AsRef<[u8]>) -> anyhow::Result<Tenants> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, text)?;
        Tenants::open(Some(file.path()))
    }

    #[test]
    fn only_listed_keys_are_served_from_a_file_saved_on_windows() {
        let tenants =
            open("\u{feff}[tenants.acme]\r\n\r\nkeys = [\"sk-1\", \"sk-2\"]\r\n").unwrap();
        assert_eq!(tenants.identify(Some(b"sk-2")), Some(Tenant::new("acme")));
        assert_eq!(tenants.identify(Some(b"sk-3")), None);
        assert_eq!(tenants.identify(None), None);
    }

    #[test]
    fn without_a_file_the_tenant_is_the_start_of_the_keys_hash() {
        let tenants = Tenants::open(None).unwrap();
        assert_eq!(tenants.identify(Some(b"abc")), Some(Tenant::new("ba7816bf8f01cfea")));
        assert_eq!(tenants.identify(None), Some(Tenant::new("default")));
    }

    #[test]
    fn another_encoding_is_named_with_its_line() {
        let error = open(b"[tenants.a]\nkeys = []\n# M\xfcnchen").err().unwrap();
        assert!(format!("{error:#}").contains("line 3: TOML must be saved as UTF-8"), "{error:#}");
    }

    #[test]
    fn a_mistake_names_its_line_and_never_a_key() {
        for (text, expected) in [
            ("[tenants.a]\nkeys = [SECRET]", "line 2: string values must be quoted"),
            ("[tenants.a]\nkeys = [\"SECRET\n", "line 2"),
            ("[tenants.a]\nkeys = \"SECRET\"", "line 2: `keys` must be a list"),
            ("[tenants.a]\nkeys = [\"SECRET \"]", "line 2: a key must be"),
            ("[tenants.a]\nkeys = [\"\"]", "line 2: a key must be"),
            ("[tenants.a]\n\nSECRET = 1", "line 3: unknown setting"),
            ("[tenants.a]\nSECRET = 1\nSECRET = 2", "line 3: duplicate"),
            ("[tenants]\nSECRET = \"a\"", "line 2: expected [tenants.NAME]"),
            ("\n[tenant.a]\nkeys = [\"SECRET\"]", "line 2: expected a heading"),
            ("[tenants.a]\nkeys=[\"SECRET\"]\n[tenants.b]\nkeys=[\"SECRET\"]", "line 4: this key"),
            ("", "no tenants"),
        ] {
            let message = format!("{:#}", open(text).err().expect(text));
            assert!(message.contains(expected) && !message.contains("SECRET"), "{message}");
        }
    }
}
