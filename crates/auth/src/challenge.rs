//! The client's side of a challenge.

use hmac::{Hmac, Mac};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

/// The header of a 401 response that holds a challenge.
pub const CHALLENGE_HEADER: &str = "listcast-challenge";
/// The response header with which a node proves that it has the client's token.
pub const PROOF_HEADER: &str = "listcast-proof";
pub(crate) const SCHEME: &str = "Listcast";
/// Starts a token of the cluster, which is `lct_ID_SECRET`.
pub(crate) const CLUSTER_TOKEN_PREFIX: &str = "lct_";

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
        let (signature, key) = match token.strip_prefix(CLUSTER_TOKEN_PREFIX).and_then(|rest| rest.split_once('_')) {
            Some((id, _)) => {
                let client_key = hash_bytes(token.as_bytes());
                let stored_key = hash_bytes(&client_key);
                (format!("{id}.{}", hex::encode(mask_key(client_key, &stored_key, &transcript))), stored_key.to_vec())
            }
            None => (sign_transcript(token, "client", &transcript), token.into()),
        };
        Self {
            authorization: format!("{SCHEME} {transcript} {signature}"),
            expected_proof: sign_transcript(key, "node", &transcript),
        }
    }

    /// Returns whether `proof`, the value of [`PROOF_HEADER`], shows that the server has the token.
    pub fn is_valid_proof(&self, proof: &[u8]) -> bool {
        proof.ct_eq(self.expected_proof.as_bytes()).into()
    }
}

pub(crate) fn hash_bytes(bytes: &[u8]) -> [u8; 32] {
    Sha256::digest(bytes).into()
}

/// Encrypts or decrypts `client_key` for one transcript.
pub(crate) fn mask_key(client_key: [u8; 32], stored_key: &[u8; 32], transcript: &str) -> [u8; 32] {
    let mask = compute_mac(stored_key, "client", transcript);
    std::array::from_fn(|index| client_key[index] ^ mask[index])
}

pub(crate) fn sign_transcript(key: impl AsRef<[u8]>, signer: &str, transcript: &str) -> String {
    hex::encode(compute_mac(key.as_ref(), signer, transcript))
}

fn compute_mac(key: &[u8], signer: &str, transcript: &str) -> [u8; 32] {
    let mac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC accepts a key of any length");
    mac.chain_update(format!("{signer} {transcript}")).finalize().into_bytes().into()
}
