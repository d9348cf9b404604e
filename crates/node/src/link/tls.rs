//! TLS between nodes.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use tokio::net::TcpStream;
use tokio_rustls::rustls::client::WebPkiServerVerifier;
use tokio_rustls::rustls::client::danger::ServerCertVerifier;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::UnixTime;
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::LinkArgs;
use super::handshake::Stream;
use crate::pem;
use crate::renewal::{Loaded, Renewed};

/// Nodes learn each other's addresses as they run, so certificates name the cluster, not a host.
const CERTIFICATE_NAME: &str = "quillpath";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-quillpath-link";

#[derive(Clone)]
pub struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    pub fn load(args: &LinkArgs) -> Result<Option<Renewed<Self>>> {
        let (Some(cert), Some(key), Some(ca)) =
            (&args.cluster_tls_cert, &args.cluster_tls_key, &args.cluster_tls_ca)
        else {
            return Ok(None);
        };
        let [cert, key, ca] = [cert, key, ca].map(Clone::clone);
        let files = vec![cert.clone(), key.clone(), ca.clone()];
        Renewed::follow(files, move || Self::read(&cert, &key, &ca)).map(Some)
    }

    fn read(cert: &Path, key: &Path, ca: &Path) -> Result<Loaded<Self>> {
        let certificates = |path: &Path, flag| {
            let read = pem::certificates(path);
            let read: Vec<_> =
                read.with_context(|| format!("cannot read {flag} {}", path.display()))?;
            anyhow::ensure!(!read.is_empty(), "{flag} {} holds no certificate", path.display());
            Ok(read)
        };
        let chain = certificates(cert, "--cluster-tls-cert")?;
        let key = pem::key(key)
            .with_context(|| format!("cannot read --cluster-tls-key {}", key.display()))?;
        let mut roots = RootCertStore::empty();
        for authority in certificates(ca, "--cluster-tls-ca")? {
            roots.add(authority).context("cannot use --cluster-tls-ca")?;
        }

        let (provider, roots) = (Arc::new(default_provider()), Arc::new(roots));
        // Routers dial no store or worker, so one that nobody could reach would seem healthy.
        let name = CERTIFICATE_NAME.try_into()?;
        WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()?
            .verify_server_cert(&chain[0], &chain[1..], &name, &[], UnixTime::now())
            .context("nodes that trust --cluster-tls-ca would refuse this --cluster-tls-cert")?;
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let own = chain[0].clone();
        let server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .context("cannot use --cluster-tls-cert with --cluster-tls-key")?;
        Ok((Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() }, own))
    }

    /// Returns the encrypted stream, and a value that only the two ends of this session know.
    pub async fn begin(&self, tcp: TcpStream, dialling: bool) -> Result<(Stream, [u8; 32])> {
        let failed = |error| anyhow!("TLS failed: {error}");
        Ok(if dialling {
            let name = CERTIFICATE_NAME.try_into()?;
            let tls = self.connector.connect(name, tcp).await.map_err(failed)?;
            let session = tls.get_ref().1.export_keying_material([0; 32], EXPORTER_LABEL, None)?;
            (Stream::Right(Box::new(tls.into())), session)
        } else {
            let tls = self.acceptor.accept(tcp).await.map_err(failed)?;
            let session = tls.get_ref().1.export_keying_material([0; 32], EXPORTER_LABEL, None)?;
            (Stream::Right(Box::new(tls.into())), session)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_certificate_that_the_nodes_own_authority_did_not_sign_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let make = || rcgen::generate_simple_self_signed([CERTIFICATE_NAME.into()]).unwrap();
        let file = |name: &str, contents: String| {
            std::fs::write(dir.path().join(name), contents).unwrap();
            Some(dir.path().join(name))
        };
        let own = make();
        let load = |authority: String| {
            Tls::load(&LinkArgs {
                cluster_tls_cert: file("cert", own.cert.pem()),
                cluster_tls_key: file("key", own.signing_key.serialize_pem()),
                cluster_tls_ca: file("ca", authority),
                ..LinkArgs::default()
            })
        };
        assert!(load(own.cert.pem()).is_ok());
        let error = load(make().cert.pem()).err().unwrap().to_string();
        assert!(error.contains("would refuse this --cluster-tls-cert"), "{error}");
    }
}
