//! The connection to a receiver, with the certificates that the standard variables name.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use opentelemetry_otlp::OTEL_EXPORTER_OTLP_TIMEOUT_DEFAULT;
use opentelemetry_otlp::tonic_types::transport::{ClientTlsConfig, Identity};
use quillpath_node::pem;
use reqwest::blocking::Client;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::otlp_variable;

const BAD_IDENTITY: &str = "cannot use OTEL_EXPORTER_OTLP_CLIENT_CERTIFICATE and its key";

/// The system may have none, and a plain receiver needs none.
fn authorities() -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    if let Some(path) = otlp_variable("CERTIFICATE") {
        let named = pem::certificates(path.as_ref())
            .with_context(|| format!("cannot read OTEL_EXPORTER_OTLP_CERTIFICATE {path}"))?;
        roots.add_parsable_certificates(named);
        ensure!(!roots.is_empty(), "OTEL_EXPORTER_OTLP_CERTIFICATE {path} holds no certificate");
    } else {
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    }
    Ok(roots)
}

/// The files of the router's own certificate and key.
fn identity() -> Result<Option<(PathBuf, PathBuf)>> {
    match (otlp_variable("CLIENT_CERTIFICATE"), otlp_variable("CLIENT_KEY")) {
        (Some(chain), Some(key)) => Ok(Some((chain.into(), key.into()))),
        (None, None) => Ok(None),
        _ => bail!("OTEL_EXPORTER_OTLP_CLIENT_CERTIFICATE and _CLIENT_KEY need each other"),
    }
}

pub fn http_client() -> Result<Client> {
    let tls = ClientConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(authorities()?);
    let tls = match identity()? {
        Some((chain, key)) => pem::certificates(&chain)
            .and_then(|chain| Ok(tls.with_client_auth_cert(chain, pem::key(&key)?)?))
            .context(BAD_IDENTITY)?,
        None => tls.with_no_client_auth(),
    };
    let timeout = otlp_variable("TIMEOUT").and_then(|it| it.parse().ok());
    let timeout = timeout.map_or(OTEL_EXPORTER_OTLP_TIMEOUT_DEFAULT, Duration::from_millis);
    let builder = Client::builder().tls_backend_preconfigured(tls).timeout(timeout);
    // A blocking client cannot be built on a runtime's thread.
    Ok(std::thread::spawn(|| builder.build()).join().expect("building reports its errors")?)
}

pub fn grpc_tls() -> Result<ClientTlsConfig> {
    let tls = ClientTlsConfig::new().trust_anchors(authorities()?.roots);
    let Some((chain, key)) = identity()? else { return Ok(tls) };
    let [chain, key] = [chain, key].map(|it| pem::tidied(&it).context(BAD_IDENTITY));
    Ok(tls.identity(Identity::from_pem(chain?, key?)))
}
