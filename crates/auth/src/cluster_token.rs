//! The text of a cluster's token, `lct_ID_SECRET`, and the credentials that name one.

use crate::challenge::{CLUSTER_TOKEN_PREFIX, SCHEME, hash_bytes};

/// Returns a new token with 256 random bits, and the key that the cluster stores of it.
pub fn generate_cluster_token(id: u64) -> (String, [u8; 32]) {
    let token = format!("{CLUSTER_TOKEN_PREFIX}{id}_{}", hex::encode(rand::random::<[u8; 32]>()));
    let stored_key = hash_bytes(&hash_bytes(token.as_bytes()));
    (token, stored_key)
}

/// Returns the hash of the key that the cluster stores of `token`, in hex. It names the token, and proves nothing.
pub fn compute_token_fingerprint(token: &str) -> String {
    compute_key_fingerprint(&hash_bytes(&hash_bytes(token.as_bytes())))
}

/// Returns [`compute_token_fingerprint`] of the token that has `stored_key`.
pub fn compute_key_fingerprint(stored_key: &[u8; 32]) -> String {
    hex::encode(hash_bytes(stored_key))
}

/// Returns the ID of `token`, if it is a cluster's.
pub fn parse_token_id(token: &str) -> Option<u64> {
    token.strip_prefix(CLUSTER_TOKEN_PREFIX)?.split_once('_')?.0.parse().ok()
}

/// Returns the ID of the cluster's token that an `Authorization` header claims to have, if any.
pub fn find_claimed_token_id(authorization: &str) -> Option<u64> {
    match authorization.split_once(' ')? {
        (SCHEME, answer) => answer.rsplit_once(' ')?.1.split_once('.')?.0.parse().ok(),
        (scheme, token) => parse_token_id(token.trim()).filter(|_| scheme.eq_ignore_ascii_case("bearer")),
    }
}

/// Maps a client's `id` to one of the scope `prefix`. The client cannot choose the result.
pub fn derive_scoped_id(prefix: &str, id: u64) -> u64 {
    let hash = hash_bytes(&[&id.to_le_bytes(), prefix.as_bytes()].concat());
    u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
}
