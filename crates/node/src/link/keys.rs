//! What follows from the cluster secret, and the part of that which stores are given.
//!
//! A *store's secret* holds the seed of block keys and a key of its own. Neither reveals the cluster
//! secret, so whoever has it can link only as a store.

use std::path::Path;

use anyhow::{Context, Result};
use aws_lc_rs::hmac;
use quillpath_core::ledger::Seal;
use quillpath_core::model::KeySeed;

use crate::secret::Secret;

const FLAG: &str = "--cluster-secret-file";
const STORE_PREFIX: &str = "quillpath-store-secret:";
const SEAL_PREFIX: &[u8] = b"quillpath-ledger-seal-1";

pub struct Keys {
    /// None if this node has only a store's secret.
    whole: Option<hmac::Key>,
    store: [u8; 32],
    pub seed: KeySeed,
}

fn key(secret: &[u8]) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, secret)
}

impl Keys {
    pub fn read(path: Option<&Path>) -> Result<Self> {
        let Some(path) = path else { return Ok(Self::derive(&[])) };
        let secret = Secret::read(FLAG, path)?;
        let text = secret.unmarked().unwrap_or(secret.as_saved());
        if let Some(digits) = text.strip_prefix(STORE_PREFIX.as_bytes()) {
            let mut parts = [[0; 32]; 2];
            hex::decode_to_slice(digits, parts.as_flattened_mut()).with_context(|| {
                format!("{FLAG} {} is a damaged store's secret", path.display())
            })?;
            return Ok(Self { whole: None, store: parts[0], seed: KeySeed(parts[1]) });
        }
        // Block keys follow from it, so leaving the mark out would empty the stores of a cluster
        // whose copies all have one.
        if secret.unmarked().is_some() {
            tracing::warn!(
                "{FLAG} begins with a byte-order mark, which counts as part of the secret: this \
                 node links only to those whose copy has one too"
            );
        }
        Ok(Self::derive(secret.as_saved()))
    }

    /// No handshake signs these texts, so none reveals what follows from them.
    fn derive(secret: &[u8]) -> Self {
        let whole = key(secret);
        let part = |text: &[u8]| {
            hmac::sign(&whole, text).as_ref().try_into().expect("HMAC-SHA-256 gives 32 bytes")
        };
        let (store, seed) = (part(b"quillpath-store-key-1"), part(b"quillpath-key-seed-1"));
        Self { whole: Some(whole), store, seed: KeySeed(seed) }
    }

    pub fn are_a_stores(&self) -> bool {
        self.whole.is_none()
    }

    pub fn seal(&self, digest: [u8; 32]) -> Option<Seal> {
        let tag = hmac::sign(self.whole.as_ref()?, &[SEAL_PREFIX, &digest].concat());
        Some(Seal { digest, signature: tag.as_ref().try_into().ok()? })
    }

    pub fn has_signed(&self, Seal { digest, signature }: &Seal) -> bool {
        let text = [SEAL_PREFIX, digest].concat();
        self.whole.as_ref().is_some_and(|key| hmac::verify(key, &text, signature).is_ok())
    }

    /// The strongest key that both ends of a link say they have.
    pub fn shared(&self, with_store: bool) -> hmac::Key {
        self.whole.clone().filter(|_| !with_store).unwrap_or_else(|| key(&self.store))
    }
}

/// The contents of the file that stores get in place of the cluster secret at `path`.
pub fn store_secret(path: &Path) -> Result<String> {
    let Keys { store, seed, .. } = Keys::read(Some(path))?;
    Ok(format!("{STORE_PREFIX}{}{}\n", hex::encode(store), hex::encode(seed.0)))
}
