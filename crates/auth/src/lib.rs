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
//! Invariants:
//! - A process that has taken a stopped node's address learns no token, and cannot pass for the node.
//! - An answer is accepted once, and only by the process that issued its challenge.

mod authenticator;
mod challenge;
mod role;

pub use authenticator::{Authenticator, Grant};
pub use challenge::{CHALLENGE_HEADER, ChallengeAnswer, PROOF_HEADER};
pub use role::{Role, Tokens};
