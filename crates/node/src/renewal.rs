//! Follows the files of a certificate, which may be renewed while a node runs.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio_rustls::rustls::CertificateError::{Expired, ExpiredContext};
use tokio_rustls::rustls::client::verify_server_cert_signed_by_trust_anchor;
use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{Error, RootCertStore};
use tracing::{error, info, warn};

const INTERVAL: Duration = Duration::from_secs(1);

/// Settings for TLS, and the certificate that they present.
pub(crate) type Loaded<T> = (T, CertificateDer<'static>);

/// What was last loaded from files that were sound.
pub struct Renewed<T>(Arc<Mutex<Loaded<T>>>);

impl<T> Clone for Renewed<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: Clone + Send + 'static> Renewed<T> {
    /// Loads now, and whenever `files` change, of which the certificate's is the first. A thread
    /// reads them, so a disk that hangs holds up no handshake.
    pub(crate) fn follow(
        files: Vec<PathBuf>,
        load: impl Fn() -> Result<Loaded<T>> + Send + 'static,
    ) -> Result<Self> {
        let name = files[0].display().to_string();
        let read = move || Vec::from_iter(files.iter().map(|it| std::fs::read(it).ok()));
        let mut in_use = read();
        let renewed = Self(Arc::new(load()?.into()));
        let weak = Arc::downgrade(&renewed.0);
        std::thread::Builder::new().name("certificate".into()).spawn(move || {
            let (mut refused, mut had_expired) = (None, false);
            while let Some(renewed) = weak.upgrade().map(Self) {
                let contents = read();
                // Refused files are tried again, since a certificate may not be valid yet.
                match (contents != in_use).then(&load) {
                    Some(Ok(loaded)) => {
                        (*renewed.0.lock(), in_use, refused) = (loaded, contents, None);
                        info!("read the certificate {name} again");
                    }
                    Some(Err(error)) if refused.as_ref() != Some(&contents) => {
                        warn!("keeping the last certificate: {error:#}");
                        refused = Some(contents);
                    }
                    _ => {}
                }
                let has_expired = renewed.has_expired();
                if has_expired && !had_expired {
                    error!("the certificate {name} has expired, so nobody can connect with it");
                }
                had_expired = has_expired;
                std::thread::sleep(INTERVAL);
            }
        })?;
        Ok(renewed)
    }

    pub(crate) fn get(&self) -> T {
        self.0.lock().0.clone()
    }

    pub fn has_expired(&self) -> bool {
        let (certificate, nobody) = (self.0.lock().1.clone(), RootCertStore::empty());
        // Its dates are checked before its issuer is looked for.
        let verdict = ParsedCertificate::try_from(&certificate).and_then(|it| {
            verify_server_cert_signed_by_trust_anchor(&it, &nobody, &[], UnixTime::now(), &[])
        });
        matches!(verdict, Err(Error::InvalidCertificate(Expired | ExpiredContext { .. })))
    }
}
