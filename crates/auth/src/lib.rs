//! The tokens of a node's API, their rights, and mutual authentication without sending them.
//!
//! A request carries either `Authorization: Bearer TOKEN` or the answer to a challenge:
//!
//! ```text
//! client: any request without Authorization
//! node:   401, listcast-challenge: CHALLENGE
//! client: Authorization: Listcast CHALLENGE NONCE hex(HMAC-SHA256(token, "client CHALLENGE NONCE"))
//! node:   listcast-proof: hex(HMAC-SHA256(token, "node CHALLENGE NONCE"))
//! ```
//!
//! Of a cluster's token, `lct_ID_SECRET`, a node has only `stored_key = SHA256(SHA256(token))`. As in SCRAM, the client's
//! signature is then `ID.hex(SHA256(token) XOR HMAC-SHA256(stored_key, "client CHALLENGE NONCE"))`, and the key of the
//! node's proof is `stored_key`.
//!
//! Invariants:
//! - What a node stores of a cluster's token does not authenticate a client.
//! - A process that has taken a stopped node's address learns no token, and cannot pass for the node.
//! - An answer is accepted once, and only by the process that issued its challenge.

mod authenticator;
mod challenge;
mod cluster_token;
mod role;

pub use authenticator::{Authenticator, Grant, create_unauthorized_error};
pub use challenge::{CHALLENGE_HEADER, ChallengeAnswer, PROOF_HEADER};
pub use cluster_token::{
    compute_key_fingerprint, compute_token_fingerprint, derive_scoped_id, find_claimed_token_id,
    generate_cluster_token, parse_token_id,
};
pub use role::{Role, Tokens};
