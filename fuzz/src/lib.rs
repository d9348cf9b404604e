//! What the targets share.

use serde::de::DeserializeOwned;

/// The messages that lie end to end in `bytes`, up to the first that is malformed. Without frames,
/// a mutation need not mend a length to get through.
pub fn messages<T: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let (message, rest) = postcard::take_from_bytes(bytes).ok()?;
        bytes = rest;
        Some(message)
    })
}

/// A file with these bytes, for as long as it is held.
#[cfg(feature = "nodes")]
pub fn saved(bytes: &[u8]) -> tempfile::NamedTempFile {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    std::io::Write::write_all(&mut file, bytes).unwrap();
    file
}
