//! The `cache_salt` that an engine sees for each namespace, and the way back.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::event::Salt;
use quillpath_core::model::ModelSpec;
use quillpath_core::{BlockKey, Namespace};

const PREFIX: &str = "quillpath:";

/// A one-to-one mapping that needs no table, so a restarted bridge can read the engine's past.
///
/// A salt spells out its namespace's root key, which is a hash and so names no tenant.
pub struct Salts {
    model: ModelSpec,
    version: Option<String>,
    /// Changing it starts every namespace afresh in the engine. It stands for the version of the
    /// weights, and for the ledger's nonce until a bridge has had to draw a number.
    era: u64,
    drawn: Option<u64>,
    /// Whether any request has been given a salt.
    pub used: bool,
}

impl Salts {
    pub fn new(model: ModelSpec, version: Option<&str>) -> Self {
        let version = version.map(str::to_owned);
        let mut salts = Self { model, version, era: 0, drawn: None, used: false };
        salts.follow(0);
        salts
    }

    pub fn begin_era(&mut self, drawn: u64) {
        self.drawn = Some(drawn);
        self.follow(drawn);
    }

    pub fn drawn_era(&self) -> Option<u64> {
        self.drawn
    }

    /// Returns whether that changes the salts.
    pub fn follow(&mut self, nonce: u64) -> bool {
        let nonce = self.drawn.unwrap_or(nonce);
        let era = self.version.as_ref().map_or(nonce, |it| xxh3_64_with_seed(it.as_bytes(), nonce));
        std::mem::replace(&mut self.era, era) != era
    }

    pub fn for_engine(&mut self, namespace: &Namespace) -> String {
        self.used = true;
        format!("{PREFIX}{:x}:{}", self.era, hex::encode(namespace.root(&self.model).0))
    }

    /// The root of the namespace whose requests would now hit a chain with this salt.
    pub fn root(&self, salt: &Salt) -> Option<BlockKey> {
        let Salt::Given(salt) = salt else { return None };
        let (era, root) = salt.strip_prefix(PREFIX)?.split_once(':')?;
        let root = hex::FromHex::from_hex(root).ok()?;
        (u64::from_str_radix(era, 16) == Ok(self.era)).then_some(BlockKey(root))
    }
}

/// A salt for the bridge's own trials. No client can spell it, and it earns no credit.
pub fn trial_salt(random: u64) -> String {
    format!("{PREFIX}trial:{random:x}")
}
