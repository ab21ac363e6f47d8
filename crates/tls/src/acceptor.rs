//! The server's handshake, with a certificate that follows its files.

use crate::{create_pem_error, read_certificates};
use rustls::pki_types::{PrivateKeyDer, pem::PemObject};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::{ServerConfig, crypto::aws_lc_rs::default_provider, sign::CertifiedKey};
use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError, RwLock, Weak};
use std::{io, thread, time::Duration};
use tokio::net::TcpStream;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// A connection whose handshake is complete. [`crate::TlsSession::take_stream`] moves it to an event loop.
pub type ServerStream = tokio_rustls::server::TlsStream<TcpStream>;

/// Accepts TLS 1.2 and 1.3. Its clones share the certificate, so all listeners of a node can use one.
#[derive(Clone)]
pub struct TlsAcceptor(tokio_rustls::TlsAcceptor);

#[derive(Debug)]
struct CertificateResolver {
    certificate_path: PathBuf,
    key_path: PathBuf,
    current_key: RwLock<Arc<CertifiedKey>>,
}

impl TlsAcceptor {
    /// Reads a certificate chain and its private key from PEM files. A thread reads them again every second, until the
    /// acceptor and its connections are dropped.
    pub fn load_files(certificate_path: PathBuf, key_path: PathBuf) -> io::Result<Self> {
        let current_key = RwLock::new(read_certified_key(&certificate_path, &key_path)?.into());
        let resolver = Arc::new(CertificateResolver { certificate_path, key_path, current_key });
        let weak_resolver = Arc::downgrade(&resolver);
        thread::Builder::new().name("tls-reload".into()).spawn(move || follow_files(&weak_resolver))?;
        let config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_cert_resolver(resolver);
        Ok(Self(Arc::new(config).into()))
    }

    /// Performs the handshake. The caller limits its duration, and the number of concurrent calls.
    pub async fn accept_stream(&self, stream: TcpStream) -> io::Result<ServerStream> {
        self.0.accept(stream).await
    }
}

impl CertificateResolver {
    fn get_current_key(&self) -> Arc<CertifiedKey> {
        self.current_key.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn reload_files(&self) -> io::Result<()> {
        if read_certificates("certificate", &self.certificate_path)? != self.get_current_key().cert {
            let key = read_certified_key(&self.certificate_path, &self.key_path)?;
            *self.current_key.write().unwrap_or_else(PoisonError::into_inner) = key.into();
            tracing::info!(path = ?self.certificate_path, "loaded a new TLS certificate");
        }
        Ok(())
    }
}

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.get_current_key())
    }
}

fn follow_files(resolver: &Weak<CertificateResolver>) {
    let mut last_error = None;
    loop {
        thread::sleep(RELOAD_INTERVAL);
        let Some(resolver) = resolver.upgrade() else { return };
        let error = resolver.reload_files().err().map(|error| error.to_string());
        if let Some(error) = error.as_ref().filter(|_| error != last_error) {
            tracing::warn!(error, "keeping the previous TLS certificate");
        }
        last_error = error;
    }
}

fn read_certified_key(certificate_path: &Path, key_path: &Path) -> io::Result<CertifiedKey> {
    let certificates = read_certificates("certificate", certificate_path)?;
    let key = PrivateKeyDer::from_pem_slice(&crate::read_pem_file("private key", key_path)?)
        .map_err(|error| create_pem_error("private key", key_path, error))?;
    CertifiedKey::from_der(certificates, key, &default_provider()).map_err(|error| {
        io::Error::other(format!(
            "the key in {key_path:?} does not fit the certificate in {certificate_path:?}: {error}"
        ))
    })
}
