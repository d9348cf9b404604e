//! Files that hold a secret.

use std::path::Path;

use anyhow::{Context, Result, ensure};

const MIN_BYTES: usize = 16;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// A file's contents, without the spaces and line ends around them.
pub struct Secret(Vec<u8>);

impl Secret {
    pub fn read(flag: &str, path: &Path) -> Result<Self> {
        let flag = format!("{flag} {}", path.display());
        let contents = std::fs::read(path).with_context(|| format!("cannot read {flag}"))?;
        let secret = Self(contents.trim_ascii().to_vec());
        ensure!(
            secret.unmarked().unwrap_or(secret.as_saved()).len() >= MIN_BYTES,
            "{flag} must hold at least {MIN_BYTES} bytes, such as `openssl rand -hex 32` prints"
        );
        Ok(secret)
    }

    /// With its byte-order mark, if it has one. Blocks that release 0.1.0 stored depend on that.
    pub fn as_saved(&self) -> &[u8] {
        &self.0
    }

    /// The secret without its byte-order mark, if it has one.
    pub fn unmarked(&self) -> Option<&[u8]> {
        self.0.strip_prefix(BYTE_ORDER_MARK).map(<[u8]>::trim_ascii)
    }
}
