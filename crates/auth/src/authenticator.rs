//! The node's side: issues challenges and checks `Authorization` headers.

use crate::{
    Role, Tokens,
    challenge::{CLUSTER_TOKEN_PREFIX, SCHEME, hash_bytes, mask_key, sign_transcript},
};
use listcast_group::{ErrorCode, OperationError};
use std::{
    collections::BTreeSet,
    sync::{Mutex, PoisonError},
    time::Instant,
};
use subtle::ConstantTimeEq;

const CHALLENGE_LIFETIME_SECONDS: u64 = 60;

/// Checks the credentials of requests. A challenge is `PROCESS_NONCE.UPTIME_SECONDS`, so issuing one stores nothing.
pub struct Authenticator {
    tokens: Tokens,
    process_nonce: String,
    start: Instant,
    /// The issue time and the signature of each accepted answer whose challenge has not expired.
    used_answers: Mutex<BTreeSet<(u64, String)>>,
}

/// An authenticated request.
#[derive(Debug)]
pub struct Grant {
    /// The rights of its token.
    pub role: Role,
    /// The value of the response's proof header, if the request answered a challenge.
    pub proof: Option<String>,
}

impl Authenticator {
    /// Creates an authenticator that accepts `tokens`, except those that are a cluster's.
    pub fn new(now: Instant, mut tokens: Tokens) -> Self {
        tokens.retain(|_, token| !token.starts_with(CLUSTER_TOKEN_PREFIX));
        let process_nonce = format!("{:032x}", rand::random::<u128>());
        Self { tokens, process_nonce, start: now, used_answers: Mutex::default() }
    }

    /// Returns the value of the challenge header.
    pub fn issue_challenge(&self, now: Instant) -> String {
        format!("{}.{}", self.process_nonce, (now - self.start).as_secs())
    }

    /// Checks an `Authorization` header. A wrong token is `unauthorized`, and a stale challenge `unavailable`.
    pub fn authenticate(&self, now: Instant, authorization: &str) -> Result<Grant, OperationError> {
        match authorization.split_once(' ') {
            Some((SCHEME, answer)) => {
                let (transcript, signature) = answer.rsplit_once(' ').unwrap_or_default();
                let (role, token) = self.find_token(signature, |token| sign_transcript(token, "client", transcript))?;
                self.consume_answer(now, transcript, signature)?;
                Ok(Grant { role, proof: Some(sign_transcript(token, "node", transcript)) })
            }
            Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => {
                Ok(Grant { role: self.find_token(token.trim(), str::to_owned)?.0, proof: None })
            }
            _ => Err(create_unauthorized_error()),
        }
    }

    /// Like [`Self::authenticate`], for the cluster's token with `stored_key`. Returns the value of the proof header.
    pub fn authenticate_cluster_token(
        &self,
        now: Instant,
        authorization: &str,
        stored_key: &[u8; 32],
    ) -> Result<Option<String>, OperationError> {
        let verify_key = |client_key: [u8; 32]| {
            bool::from(hash_bytes(&client_key).ct_eq(stored_key)).then_some(()).ok_or_else(create_unauthorized_error)
        };
        let (scheme, credential) = authorization.split_once(' ').unwrap_or_default();
        if scheme != SCHEME {
            return verify_key(hash_bytes(credential.trim().as_bytes())).map(|()| None);
        }
        let (transcript, signature) = credential.rsplit_once(' ').unwrap_or_default();
        let mut masked_key = [0; 32];
        hex::decode_to_slice(signature.split_once('.').unwrap_or_default().1, &mut masked_key)
            .map_err(|_| create_unauthorized_error())?;
        verify_key(mask_key(masked_key, stored_key, transcript))?;
        // The text of a signature has several spellings.
        self.consume_answer(now, transcript, &hex::encode(masked_key))?;
        Ok(Some(sign_transcript(stored_key, "node", transcript)))
    }

    /// Returns the token from which `derive_credential` gives `credential`. Comparisons take constant time.
    fn find_token(
        &self,
        credential: &str,
        derive_credential: impl Fn(&str) -> String,
    ) -> Result<(Role, &str), OperationError> {
        let mut tokens = self.tokens.iter().rev().map(|(&role, token)| (role, token.as_str()));
        tokens
            .find(|(_, token)| derive_credential(token).as_bytes().ct_eq(credential.as_bytes()).into())
            .ok_or_else(create_unauthorized_error)
    }

    /// Fails unless the challenge in `transcript` is current, and `signature` has not been used.
    fn consume_answer(&self, now: Instant, transcript: &str, signature: &str) -> Result<(), OperationError> {
        let parse_issue_time =
            || transcript.strip_prefix(&self.process_nonce)?.strip_prefix('.')?.split_once(' ')?.0.parse().ok();
        let uptime = (now - self.start).as_secs();
        let valid_times = uptime.saturating_sub(CHALLENGE_LIFETIME_SECONDS)..=uptime;
        let mut used_answers = self.used_answers.lock().unwrap_or_else(PoisonError::into_inner);
        *used_answers = used_answers.split_off(&(*valid_times.start(), String::new()));
        if parse_issue_time()
            .is_some_and(|time| valid_times.contains(&time) && used_answers.insert((time, signature.into())))
        {
            return Ok(());
        }
        let message = "the challenge has expired, was answered before, or came from another process";
        Err(OperationError::refused(ErrorCode::Unavailable, message))
    }
}

/// Returns the error for a token that is missing or wrong. It does not say which.
pub fn create_unauthorized_error() -> OperationError {
    let message = "the Authorization header must be \"Bearer TOKEN\", with the token of the node's file monitor.token, \
                   dashboard.token, api.token or operator.token, or one from `token create` that is neither expired nor revoked";
    OperationError::refused(ErrorCode::Unauthorized, message)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ChallengeAnswer;
    use std::time::Duration;

    fn create_authenticator(now: Instant) -> Authenticator {
        Authenticator::new(now, Role::ALL.map(|role| (role, role.token_file_name().to_owned())).into())
    }

    #[test]
    fn answer_authenticates_both_sides_and_does_not_contain_the_token() {
        let now = Instant::now();
        let authenticator = create_authenticator(now);
        for role in Role::ALL {
            let answer = ChallengeAnswer::new(role.token_file_name(), &authenticator.issue_challenge(now));
            assert!(!answer.authorization.contains(role.token_file_name()));
            let client_signature = answer.authorization.rsplit(' ').next().unwrap();
            assert!(!answer.is_valid_proof(client_signature.as_bytes()));
            let grant = authenticator.authenticate(now, &answer.authorization).unwrap();
            assert_eq!(grant.role, role);
            assert!(answer.is_valid_proof(grant.proof.unwrap().as_bytes()));
        }
    }

    #[test]
    fn answer_is_valid_once_for_one_process_and_for_a_limited_time() {
        let now = Instant::now();
        let authenticator = create_authenticator(now);
        let answer = ChallengeAnswer::new("api.token", &authenticator.issue_challenge(now));
        let get_code = |authenticator: &Authenticator, seconds| {
            let result = authenticator.authenticate(now + Duration::from_secs(seconds), &answer.authorization);
            result.err().map(|error| error.code)
        };
        assert_eq!(get_code(&create_authenticator(now), 0), Some(ErrorCode::Unavailable));
        assert_eq!(get_code(&authenticator, 1), None);
        for seconds in [1, CHALLENGE_LIFETIME_SECONDS, CHALLENGE_LIFETIME_SECONDS + 1] {
            assert_eq!(get_code(&authenticator, seconds), Some(ErrorCode::Unavailable));
        }
    }

    #[test]
    fn cluster_token_is_verified_by_a_key_that_authenticates_nobody() {
        let now = Instant::now();
        let (authenticator, (token, stored_key)) = (create_authenticator(now), crate::generate_cluster_token(7));
        let authenticate = |header: &str| {
            assert_eq!(crate::find_claimed_token_id(header), Some(7));
            authenticator.authenticate_cluster_token(now, header, &stored_key).map_err(|error| error.code)
        };
        assert_eq!(authenticate(&format!("bearer {token}")), Ok(None));
        let answer = ChallengeAnswer::new(&token, &authenticator.issue_challenge(now));
        assert!(answer.is_valid_proof(authenticate(&answer.authorization).unwrap().unwrap().as_bytes()));
        let (start, masked_key) = answer.authorization.rsplit_once('.').unwrap();
        assert_eq!(authenticate(&format!("{start}.{}", masked_key.to_uppercase())), Err(ErrorCode::Unavailable));
        let transcript = format!("{} nonce", authenticator.issue_challenge(now));
        let masked_stored_key = hex::encode(mask_key(stored_key, &stored_key, &transcript));
        for header in [
            format!("Bearer lct_7_{}", hex::encode(stored_key)),
            format!("Listcast {transcript} 7.{masked_stored_key}"),
            "Listcast a 7.".into(),
        ] {
            assert_eq!(authenticate(&header), Err(ErrorCode::Unauthorized), "{header}");
        }
    }

    #[test]
    fn wrong_and_malformed_credentials_are_unauthorized() {
        let now = Instant::now();
        let authenticator = create_authenticator(now);
        let answer = ChallengeAnswer::new("wrong", &authenticator.issue_challenge(now));
        for header in ["", "Bearer", "Bearer ", "Basic api.token", "Listcast ", "Listcast a b c", &answer.authorization]
        {
            assert_eq!(authenticator.authenticate(now, header).unwrap_err().code, ErrorCode::Unauthorized, "{header}");
        }
    }
}
