//! Follows the files of a certificate, which may be renewed while a node runs.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tokio_rustls::rustls::CertificateError::{
    self, Expired, ExpiredContext, NotValidYet, NotValidYetContext,
};
use tokio_rustls::rustls::client::verify_server_cert_signed_by_trust_anchor;
use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{Error, RootCertStore};
use tracing::{error, info, warn};

use crate::admin::Scrape;

const INTERVAL: Duration = Duration::from_secs(1);

/// The first and last second of each certificate that this process presents, by its file.
static TERMS: Mutex<BTreeMap<String, [Option<u64>; 2]>> = Mutex::new(BTreeMap::new());

pub(crate) fn export(scrape: &mut Scrape) -> fmt::Result {
    let terms = TERMS.lock().clone();
    let dates = |end: usize| {
        let known = terms.iter().filter_map(move |(file, term)| Some((file, term[end]?)));
        known.map(|(file, date)| ([("file", file.replace(['"', '\\', '\n'], "_"))], date as f64))
    };
    let help = "When the certificate in use from this file became valid";
    scrape.gauges("certificate_start_timestamp_seconds", help, dates(0))?;
    scrape.gauges("certificate_expiry_timestamp_seconds", "When it expires", dates(1))
}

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
        mut files: Vec<PathBuf>,
        load: impl Fn() -> Result<Loaded<T>> + Send + 'static,
    ) -> Result<Self> {
        let name = files[0].display().to_string();
        // A pipe can be read only once.
        if !files.iter().all(|it| it.is_file()) {
            files.clear();
        }
        let read = move || Vec::from_iter(files.iter().map(|it| std::fs::read(it).ok()));
        let mut in_use = read();
        let renewed = Self(Arc::new(load()?.into()));
        let weak = Arc::downgrade(&renewed.0);
        std::thread::Builder::new().name("certificate".into()).spawn(move || {
            let (mut refused, mut had_expired) = (None, false);
            while let Some(renewed) = weak.upgrade().map(Self) {
                let contents = read();
                // Refused files are tried again, since a certificate may not be valid yet.
                match (contents != in_use).then(|| renewed.check_successor(load()?)) {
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
                TERMS.lock().insert(name.clone(), term(&renewed.certificate()));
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
        matches!(
            first_fault(&self.certificate(), UnixTime::now()),
            Some(Expired | ExpiredContext { .. })
        )
    }

    fn certificate(&self) -> CertificateDer<'static> {
        self.0.lock().1.clone()
    }

    fn check_successor(&self, next: Loaded<T>) -> Result<Loaded<T>> {
        ensure!(
            is_in_date(&next.1) || !is_in_date(&self.certificate()),
            "the new one has expired, or is not valid yet"
        );
        Ok(next)
    }
}

fn is_in_date(certificate: &CertificateDer) -> bool {
    !matches!(
        first_fault(certificate, UnixTime::now()),
        Some(Expired | ExpiredContext { .. } | NotValidYet | NotValidYetContext { .. })
    )
}

/// The verifier tells a certificate's dates only when it is asked about a time outside them.
fn term(certificate: &CertificateDer) -> [Option<u64>; 2] {
    [Duration::ZERO, Duration::MAX].map(|time| {
        match first_fault(certificate, UnixTime::since_unix_epoch(time))? {
            NotValidYetContext { not_before: date, .. }
            | ExpiredContext { not_after: date, .. } => Some(date.as_secs()),
            _ => None,
        }
    })
}

/// Its dates are checked before its issuer is looked for.
fn first_fault(certificate: &CertificateDer, time: UnixTime) -> Option<CertificateError> {
    let nobody = RootCertStore::empty();
    let verdict = ParsedCertificate::try_from(certificate)
        .and_then(|it| verify_server_cert_signed_by_trust_anchor(&it, &nobody, &[], time, &[]));
    if let Err(Error::InvalidCertificate(fault)) = verdict { Some(fault) } else { None }
}
