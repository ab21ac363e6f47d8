//! The client's side of a challenge.

use hmac::{Hmac, Mac};
use sha2::Sha256;
use subtle::ConstantTimeEq;

/// The header of a 401 response that holds a challenge.
pub const CHALLENGE_HEADER: &str = "listcast-challenge";
/// The response header with which a node proves that it has the client's token.
pub const PROOF_HEADER: &str = "listcast-proof";
pub(crate) const SCHEME: &str = "Listcast";

/// The credentials of one request.
pub struct ChallengeAnswer {
    /// The value of the `Authorization` header.
    pub authorization: String,
    expected_proof: String,
}

impl ChallengeAnswer {
    /// Answers `challenge`, the value of [`CHALLENGE_HEADER`].
    pub fn new(token: &str, challenge: &str) -> Self {
        let transcript = format!("{challenge} {:032x}", rand::random::<u128>());
        Self {
            authorization: format!("{SCHEME} {transcript} {}", sign_transcript(token, "client", &transcript)),
            expected_proof: sign_transcript(token, "node", &transcript),
        }
    }

    /// Returns whether `proof`, the value of [`PROOF_HEADER`], shows that the server has the token.
    pub fn is_valid_proof(&self, proof: &[u8]) -> bool {
        proof.ct_eq(self.expected_proof.as_bytes()).into()
    }
}

pub(crate) fn sign_transcript(token: &str, signer: &str, transcript: &str) -> String {
    let mac = Hmac::<Sha256>::new_from_slice(token.as_bytes()).expect("HMAC accepts a key of any length");
    hex::encode(mac.chain_update(format!("{signer} {transcript}")).finalize().into_bytes())
}
