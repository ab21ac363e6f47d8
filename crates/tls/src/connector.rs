//! The client's handshake.

use crate::ca_leaf::verify_ca_leaf;
use crate::{create_file_error, read_certificates};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::crypto::WebPkiSupportedAlgorithms;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use std::{io, path::Path, sync::Arc};
use tokio::net::TcpStream;

/// A connection whose handshake is complete.
pub type ClientStream = tokio_rustls::client::TlsStream<TcpStream>;

/// Returns a configuration that trusts the certificates in the PEM file `ca_file`, or else those of the system.
pub fn create_client_config(ca_file: Option<&Path>) -> io::Result<ClientConfig> {
    let trusted_certificates = match ca_file {
        Some(path) => read_certificates("CA", path)?,
        None => rustls_native_certs::load_native_certs().certs,
    };
    let (mut roots, provider) = (RootCertStore::empty(), Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    roots.add_parsable_certificates(trusted_certificates.iter().cloned());
    let (roots, algorithms) = (Arc::new(roots), provider.signature_verification_algorithms);
    let chain_verifier = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone()).build();
    let chain_verifier = chain_verifier.map_err(|error| match ca_file {
        Some(path) => create_file_error("CA", path, error),
        None => io::Error::other("the system has no trusted certificates; pass a CA file"),
    })?;
    let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let verifier = Arc::new(Verifier { chain_verifier, trusted_certificates, roots, algorithms });
    Ok(builder.map_err(io::Error::other)?.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth())
}

/// Performs the handshake. The certificate must be valid for `host`, a DNS name or an IP address as in a URL.
pub async fn connect_stream(config: ClientConfig, host: &str, stream: TcpStream) -> io::Result<ClientStream> {
    let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).map_err(io::Error::other)?;
    tokio_rustls::TlsConnector::from(Arc::new(config)).connect(name, stream).await
}

/// Returns whether `error` or one of its causes says that the server's certificate is not trusted.
pub fn is_certificate_error(error: &(dyn std::error::Error + 'static)) -> bool {
    // The `source` of an I/O error skips the error that it wraps.
    let wrapped_error = error.downcast_ref().and_then(io::Error::get_ref).map(|error| error as _);
    matches!(error.downcast_ref(), Some(Error::InvalidCertificate(_)))
        || wrapped_error.or(error.source()).is_some_and(is_certificate_error)
}

/// Also accepts a certificate that is marked as a CA, as OpenSSL does. `openssl req -x509` marks it so.
#[derive(Debug)]
struct Verifier {
    chain_verifier: Arc<WebPkiServerVerifier>,
    trusted_certificates: Vec<CertificateDer<'static>>,
    roots: Arc<RootCertStore>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.chain_verifier.verify_server_cert(certificate, intermediates, name, ocsp_response, now) {
            // The library checks the validity period first.
            Err(Error::InvalidCertificate(CertificateError::Other(cause)))
                if matches!(cause.0.downcast_ref(), Some(webpki::Error::CaUsedAsEndEntity)) =>
            {
                if !self.trusted_certificates.iter().any(|trusted| trusted == certificate) {
                    verify_ca_leaf(certificate, intermediates, &self.roots, self.algorithms.all, now)?;
                }
                verify_server_name(&certificate.try_into()?, name).map(|()| ServerCertVerified::assertion())
            }
            result => result,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chain_verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chain_verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chain_verifier.supported_verify_schemes()
    }
}
