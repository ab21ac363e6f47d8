//! TLS for the listeners of a node and for their clients. See `journal/tls.md`.
//!
//! Invariants:
//! - A handshake runs in a task of the runtime. An event loop gets a [`TlsSession`] only after it.
//! - A certificate is replaced only by a complete one that matches its key.

mod acceptor;
mod ca_leaf;
mod connector;
mod session;

pub use acceptor::{ServerStream, TlsAcceptor};
pub use connector::{ClientStream, connect_stream, create_client_config, is_certificate_error};
pub use session::TlsSession;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::{self, PemObject};
use std::{fmt::Display, io, path::Path};

fn create_file_error(kind: &str, path: &Path, cause: impl Display) -> io::Error {
    io::Error::other(format!("cannot read the {kind} file {path:?}: {cause}"))
}

/// The library's own messages print markers as lists of bytes, and do not say what is missing.
fn create_pem_error(kind: &str, path: &Path, error: pem::Error) -> io::Error {
    match error {
        pem::Error::MissingSectionEnd { .. } => create_file_error(kind, path, "it ends before a section's END line"),
        pem::Error::NoItemsFound => create_file_error(kind, path, format!("it has no unencrypted PEM {kind}")),
        error => create_file_error(kind, path, error),
    }
}

/// Returns the contents of a PEM file without a byte order mark, behind which the parser would miss the first section.
fn read_pem_file(kind: &str, path: &Path) -> io::Result<Vec<u8>> {
    let contents = std::fs::read(path).map_err(|error| create_file_error(kind, path, error))?;
    Ok(contents.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&contents).to_vec())
}

/// Returns the certificates of a PEM file, of which there must be at least one.
fn read_certificates(kind: &str, path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    let certificates = CertificateDer::pem_slice_iter(&read_pem_file(kind, path)?).collect::<Result<Vec<_>, _>>();
    match certificates.map_err(|error| create_pem_error(kind, path, error))? {
        certificates if certificates.is_empty() => Err(create_file_error(kind, path, "it has no PEM certificate")),
        certificates => Ok(certificates),
    }
}
