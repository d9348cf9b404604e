//! The `cache_salt` that an engine sees for each namespace, and the way back.

use xxhash_rust::xxh3::xxh3_64;

use super::event::Salt;
use quillpath_core::model::ModelSpec;
use quillpath_core::{BlockKey, Namespace, Tenant};

const PREFIX: &str = "quillpath:";
/// The tenant of requests that carry no key.
pub const OPEN_TENANT: &str = Tenant::OPEN;

/// A one-to-one mapping that needs no table, so a restarted bridge can read the engine's past.
///
/// A salt spells out its namespace's root key, which is a hash and so names no tenant. The open
/// tenant's salts pass unchanged, which lets it use what the engine cached before it was bridged.
pub struct Salts {
    model: ModelSpec,
    /// Changing it starts every namespace afresh in the engine. At first it is zero, or
    /// stands for the version of the weights.
    era: u64,
    /// Whether any request has been given a salt.
    used: bool,
    /// Whether the events still date from before this bridge, which cannot say who sent what then.
    is_history: bool,
}

impl Salts {
    pub fn new(model: ModelSpec, version: Option<&str>) -> Self {
        let era = version.map_or(0, |version| xxh3_64(version.as_bytes()));
        Self { model, era, used: false, is_history: true }
    }

    pub fn begin_era(&mut self, era: u64) {
        self.era = era;
    }

    pub fn end_history(&mut self) {
        self.is_history = false;
    }

    pub fn for_engine(&mut self, namespace: &Namespace) -> Option<String> {
        let is_open = self.era == 0 && namespace.tenant == Tenant::new(OPEN_TENANT);
        let salt = if is_open && passes(&namespace.salt) {
            namespace.salt.clone()
        } else {
            format!("{PREFIX}{:x}:{}", self.era, hex::encode(namespace.root(&self.model).0))
        };
        self.used |= !salt.is_empty();
        (!salt.is_empty()).then_some(salt)
    }

    /// The root of the namespace whose requests would now hit a chain with this salt.
    pub fn root(&self, salt: &Salt) -> Option<BlockKey> {
        let salt = match salt {
            Salt::Given(salt) => salt,
            Salt::Unreported if self.used || self.is_history => return None,
            Salt::Absent | Salt::Unreported => "",
        };
        let Some(ours) = salt.strip_prefix(PREFIX) else {
            let is_open = self.era == 0 && passes(salt);
            return is_open.then(|| Namespace::new(OPEN_TENANT, salt).root(&self.model));
        };
        let (era, root) = ours.split_once(':')?;
        let root = hex::FromHex::from_hex(root).ok()?;
        (u64::from_str_radix(era, 16) == Ok(self.era)).then_some(BlockKey(root))
    }
}

/// A salt for the bridge's own trials. No client can spell it, and it earns no credit.
pub fn trial_salt(random: u64) -> String {
    format!("{PREFIX}trial:{random:x}")
}

/// Whether a salt of the open tenant can go to the engine as it is. The limits are vLLM's.
fn passes(salt: &str) -> bool {
    !salt.starts_with(PREFIX) && salt.len() <= 128 && !salt.contains(['@', '/', '\\', '\0'])
}
