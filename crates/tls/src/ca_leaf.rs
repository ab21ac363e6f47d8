//! Verifies the chain of a server's certificate that is marked as a CA, which OpenSSL accepts.
//!
//! rustls-webpki refuses such a certificate before any other check of its chain, and has no option for that. So it gets a
//! copy in which only that flag is cleared, and it verifies the issuer's signature over the original bytes.

use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::{
    AlgorithmIdentifier, CertificateDer, InvalidSignature, SignatureVerificationAlgorithm, UnixTime,
};
use rustls::{CertificateError, Error, RootCertStore};

const BASIC_CONSTRAINTS_OID: [u8; 5] = [0x06, 0x03, 0x55, 0x1d, 0x13];
const BOOLEAN_TRUE: [u8; 3] = [0x01, 0x01, 0xff];

/// Returns the index of the value of `cA` in the first basic constraints. If those bytes belong to another field, the
/// real flag stays set, and the library refuses the copy too.
fn find_ca_flag(certificate: &[u8]) -> Option<usize> {
    let oid_index = certificate.windows(BASIC_CONSTRAINTS_OID.len()).position(|next| next == BASIC_CONSTRAINTS_OID)?;
    let after_oid = &certificate[oid_index + BASIC_CONSTRAINTS_OID.len()..];
    let after_critical_flag = after_oid.strip_prefix(&BOOLEAN_TRUE).unwrap_or(after_oid);
    // An OCTET STRING has the SEQUENCE that starts with the flag.
    let [0x04, _, 0x30, _, constraints @ ..] = after_critical_flag else { return None };
    Some(certificate.len() - constraints.strip_prefix(&BOOLEAN_TRUE)?.len() - 1)
}

/// Verifies a signature over bytes of `copy` against the same bytes of `original`, and any other as `algorithm` does.
#[derive(Debug)]
struct OriginalBytesAlgorithm<'a> {
    algorithm: &'a dyn SignatureVerificationAlgorithm,
    copy: &'a [u8],
    original: &'a [u8],
}

impl SignatureVerificationAlgorithm for OriginalBytesAlgorithm<'_> {
    fn verify_signature(&self, public_key: &[u8], message: &[u8], signature: &[u8]) -> Result<(), InvalidSignature> {
        let offset = message.as_ptr().addr().checked_sub(self.copy.as_ptr().addr());
        let original_message = offset.and_then(|offset| self.original.get(offset..)?.get(..message.len()));
        self.algorithm.verify_signature(public_key, original_message.unwrap_or(message), signature)
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        self.algorithm.public_key_alg_id()
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.algorithm.signature_alg_id()
    }
}

/// Checks all that the library checks of an ordinary server's chain. The caller must verify the server's name.
pub(crate) fn verify_ca_leaf(
    certificate: &CertificateDer<'_>,
    intermediates: &[CertificateDer<'_>],
    roots: &RootCertStore,
    algorithms: &[&dyn SignatureVerificationAlgorithm],
    now: UnixTime,
) -> Result<(), Error> {
    let mut copy = certificate.to_vec();
    copy[find_ca_flag(certificate).ok_or(CertificateError::BadEncoding)?] = 0;
    let copy = CertificateDer::from(copy);
    let algorithms = Vec::from_iter(algorithms.iter().map(|&algorithm| OriginalBytesAlgorithm {
        algorithm,
        copy: &copy,
        original: certificate,
    }));
    let algorithms = Vec::from_iter(algorithms.iter().map(|algorithm| algorithm as _));
    verify_server_cert_signed_by_trust_anchor(&(&copy).try_into()?, roots, intermediates, now, &algorithms)
}
