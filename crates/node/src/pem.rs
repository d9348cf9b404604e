//! Certificates and keys, however their files were saved or joined.

use std::path::Path;

use anyhow::Result;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

pub fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    Ok(CertificateDer::pem_slice_iter(tidied(path)?.as_bytes()).collect::<Result<_, _>>()?)
}

pub fn key(path: &Path) -> Result<PrivateKeyDer<'static>> {
    Ok(PrivateKeyDer::from_pem_slice(tidied(path)?.as_bytes())?)
}

/// The parser silently passes over a section whose first line has anything before its dashes.
pub fn tidied(path: &Path) -> Result<String> {
    let text = String::from_utf8_lossy(&std::fs::read(path)?).replace("\u{feff}", "");
    let text = text.replace("----------BEGIN", "-----\n-----BEGIN");
    Ok(text.lines().flat_map(|line| [line.trim(), "\n"]).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_certificate_is_lost_to_a_mark_an_indent_or_a_missing_line_end() {
        let one = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----";
        let indented = format!("\n{one}").replace('\n', "\r\n  ");
        let disabled = format!("\n{one}").replace('\n', "\n# ");
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("\u{feff}{one}{one}\u{feff}{one}{indented}{disabled}"))
            .unwrap();
        assert_eq!(certificates(file.path()).unwrap().len(), 4);
    }
}
