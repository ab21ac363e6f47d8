//! Verifies the JWT that a client sends as its password.

mod clock_leads;
mod es512;

use crate::refusal::{Reason, Refusal};
use crate::topic::{covers_filter, is_valid_filter, is_valid_text};
use aws_lc_rs::signature::ParsedPublicKey;
use clock_leads::ClockLeads;
use jsonwebtoken::jwk::{AlgorithmParameters, EllipticCurve, Jwk, KeyOperations, PublicKeyUse};
use jsonwebtoken::{Algorithm, DecodingKey, Validation, errors::ErrorKind};
use listcast_directory::Tenancy;
use listcast_edge::UserToken;
use parking_lot::Mutex;
use serde::Deserialize;
use std::io;

const AUDIENCE: &str = "listcast";
/// The clocks of an issuer and a node may differ by this much, for `nbf` and `iat`. `exp` is exact.
const CLOCK_TOLERANCE_SECONDS: u64 = 60;
const MAX_KEY_COUNT: usize = 64;
const MAX_USER_BYTES: usize = Tenancy::MAX_USER_BYTES;
const DEFAULT_REQUEST_RATE: u32 = 1000;

/// What a client may do. These are the claims of its token.
#[derive(Clone, Debug, Deserialize)]
pub struct Grant {
    /// It is empty for an anonymous client.
    #[serde(rename = "sub")]
    pub(crate) user: Box<str>,
    #[serde(rename = "exp")]
    pub(crate) expiry_seconds: Option<f64>,
    /// After the verification, it is the time by the node's clock.
    #[serde(rename = "iat", default)]
    issue_seconds: f64,
    #[serde(default)]
    publish: Box<[Box<str>]>,
    #[serde(default)]
    subscribe: Box<[Box<str>]>,
    /// The publications, subscribes and unsubscribes per second of the user's connections to one node.
    #[serde(default = "get_default_rate")]
    pub(crate) max_rate: u32,
}

fn get_default_rate() -> u32 {
    DEFAULT_REQUEST_RATE
}

impl Grant {
    fn check_right(filters: &[Box<str>], claim: &str, topic: &str) -> Result<(), Refusal> {
        let is_covered = filters.iter().any(|filter| covers_filter(filter, topic));
        Reason::NotAuthorized.require(is_covered, format_args!("the token's claim `{claim}` does not cover {topic:?}"))
    }

    fn get_issue_time_ms(&self) -> u64 {
        (self.issue_seconds * 1000.0) as u64
    }

    pub(crate) fn create_user_token(&self) -> UserToken {
        UserToken { user: self.user.to_string(), issued_at_ms: self.get_issue_time_ms() }
    }

    pub(crate) fn check_kick(&self, tenancy: &Tenancy) -> Result<(), Refusal> {
        let is_later = !self.create_user_token().is_kicked(tenancy.kicks());
        Reason::NotAuthorized
            .require(is_later, format_args!("the user was kicked, and needs a token with a later `iat`"))
    }

    pub(crate) fn check_publish(&self, topic: &str) -> Result<(), Refusal> {
        Self::check_right(&self.publish, "publish", topic)
    }

    pub(crate) fn check_subscribe(&self, filter: &str) -> Result<(), Refusal> {
        Self::check_right(&self.subscribe, "subscribe", filter)
    }
}

/// A key that verifies tokens.
pub struct VerificationKey {
    id: Option<String>,
    verifier: Verifier,
    clock_leads: Mutex<ClockLeads>,
}

enum Verifier {
    Library(DecodingKey, Box<Validation>),
    Es512(ParsedPublicKey),
}

#[derive(Deserialize)]
struct TokenHeader {
    alg: String,
    kid: Option<String>,
}

#[derive(Deserialize)]
struct KeySet {
    keys: Vec<serde_json::Value>,
}

/// Identity providers list their keys for encryption beside the others.
fn is_signature_key(jwk: &Jwk) -> bool {
    jwk.common.public_key_use != Some(PublicKeyUse::Encryption)
        && jwk.common.key_operations.as_ref().is_none_or(|operations| {
            operations.iter().any(|operation| matches!(operation, KeyOperations::Verify | KeyOperations::Sign))
        })
}

impl Verifier {
    fn convert_jwk(jwk: &Jwk) -> jsonwebtoken::errors::Result<Self> {
        if let AlgorithmParameters::EllipticCurve(parameters) = &jwk.algorithm
            && parameters.curve == EllipticCurve::P521
        {
            return es512::parse_key(parameters).map(Self::Es512);
        }
        let key = DecodingKey::from_jwk(jwk)?;
        // The key selects the algorithms, so a token cannot have a public key taken for a shared secret.
        let mut validation = Validation::new_for_family(key.family());
        if let Some(algorithm) = jwk.common.key_algorithm {
            validation.algorithms = vec![algorithm.to_string().parse::<Algorithm>()?];
        }
        validation.set_audience(&[AUDIENCE]);
        validation.set_required_spec_claims(&["sub", "aud", "exp"]);
        (validation.validate_nbf, validation.leeway) = (true, CLOCK_TOLERANCE_SECONDS);
        Ok(Self::Library(key, validation.into()))
    }

    /// Returns `None` unless the key is for `algorithm`.
    fn verify_token(&self, algorithm: &str, token: &[u8], time_ms: u64) -> Option<jsonwebtoken::errors::Result<Grant>> {
        match self {
            Self::Library(key, validation) => (validation.algorithms.contains(&algorithm.parse().ok()?))
                .then(|| jsonwebtoken::decode(token, key, validation).map(|data| data.claims)),
            Self::Es512(key) => (algorithm == es512::ALGORITHM).then(|| es512::verify_token(key, token, time_ms)),
        }
    }
}

impl VerificationKey {
    fn convert_jwk(jwk: &Jwk) -> jsonwebtoken::errors::Result<Self> {
        Ok(Self { id: jwk.common.key_id.clone(), verifier: Verifier::convert_jwk(jwk)?, clock_leads: Mutex::default() })
    }

    /// Converts the `iat` of `grant` to the node's clock, which a kick uses. The result is at most `time_ms`.
    fn correct_issue_time(&self, mut grant: Grant, time_ms: u64) -> Grant {
        grant.issue_seconds -= self.clock_leads.lock().record_token(grant.get_issue_time_ms(), time_ms) as f64 / 1000.0;
        grant
    }
}

/// Decides who may connect.
pub enum Authenticator {
    /// Every client may use every topic.
    Anonymous,
    /// A client needs a token that one of these keys has signed.
    Keys(Vec<VerificationKey>),
}

impl Authenticator {
    /// Parses a JSON Web Key Set. It skips the keys that it cannot use, as RFC 7517 asks in section 5.
    pub fn parse_key_set(json: &[u8]) -> io::Result<Self> {
        let (json, mut keys) = (json.strip_prefix("\u{FEFF}".as_bytes()).unwrap_or(json), Vec::new());
        for (index, value) in serde_json::from_slice::<KeySet>(json)?.keys.into_iter().enumerate() {
            let jwk = serde_json::from_value::<Jwk>(value).map_err(jsonwebtoken::errors::Error::from);
            match jwk.and_then(|jwk| is_signature_key(&jwk).then(|| VerificationKey::convert_jwk(&jwk)).transpose()) {
                Ok(key) => keys.extend(key),
                Err(error) => tracing::warn!(index, error = ?error.to_string(), "skipping a key of the MQTT key set"),
            }
        }
        if keys.len() > MAX_KEY_COUNT {
            return Err(io::Error::other(format!("it has {} keys, and the limit is {MAX_KEY_COUNT}", keys.len())));
        }
        Ok(Self::Keys(keys))
    }

    /// Takes over what the previous key set has learned of its issuers' clocks.
    pub(crate) fn inherit_clock_leads(&self, previous: &Self) {
        let (Self::Keys(keys), Self::Keys(previous_keys)) = (self, previous) else { return };
        for key in keys {
            for other in previous_keys.iter().filter(|other| other.id == key.id) {
                key.clock_leads.lock().merge_leads(&other.clock_leads.lock());
            }
        }
    }

    /// Returns the rights of the client with `password` at the Unix time `time_ms`.
    pub fn authenticate_client(&self, password: Option<&[u8]>, time_ms: u64) -> Result<Grant, Refusal> {
        let Self::Keys(keys) = self else {
            let (publish, subscribe) = (["#".into()].into(), ["#".into()].into());
            return Ok(Grant {
                user: "".into(),
                expiry_seconds: None,
                issue_seconds: 0.0,
                publish,
                subscribe,
                max_rate: u32::MAX,
            });
        };
        Reason::NotAuthorized.require(!keys.is_empty(), format_args!("the node has no key; see --mqtt-jwks"))?;
        let token = password.ok_or_else(|| Reason::NotAuthorized.with_message("the password must be a JWT"))?;
        let refuse = |cause: &str| Reason::BadPassword.with_message(format!("the token is refused: {cause}"));
        let (grant, key) = verify_token(keys, token.trim_ascii(), time_ms).map_err(|error| match error.kind() {
            ErrorKind::ExpiredSignature => refuse("it has expired"),
            ErrorKind::ImmatureSignature => refuse("its `nbf` is in the future"),
            ErrorKind::InvalidSignature => refuse("no key of this node has signed it"),
            ErrorKind::InvalidAudience => refuse(&format!("its `aud` must be {AUDIENCE:?}")),
            // The parser's message may quote the client's input.
            _ => refuse(&format!("{:.200}", error.to_string().escape_debug().to_string())),
        })?;
        if grant.expiry_seconds.is_none_or(|seconds| seconds * 1000.0 <= time_ms as f64) {
            Err(refuse("it has expired"))
        } else if !(1..=MAX_USER_BYTES).contains(&grant.user.len()) || !is_valid_text(&grant.user) {
            Err(refuse(&format!("its `sub` must have 1 to {MAX_USER_BYTES} bytes without control characters")))
        } else if !grant.publish.iter().chain(&grant.subscribe).all(|filter| is_valid_filter(filter)) {
            Err(refuse("its `publish` and `subscribe` must be lists of topic filters"))
        } else if grant.get_issue_time_ms() > time_ms + CLOCK_TOLERANCE_SECONDS * 1000 {
            Err(refuse("its `iat` is in the future; expected seconds since 1970"))
        } else if grant.max_rate == 0 {
            Err(refuse("its `max_rate` must be at least 1"))
        } else {
            Ok(key.correct_issue_time(grant, time_ms))
        }
    }
}

fn verify_token<'a>(
    keys: &'a [VerificationKey],
    token: &[u8],
    time_ms: u64,
) -> jsonwebtoken::errors::Result<(Grant, &'a VerificationKey)> {
    let header: TokenHeader = es512::decode_part(token, 0)?;
    let candidates = keys.iter().filter(|key| key.id.is_none() || header.kid.is_none() || key.id == header.kid);
    let mut results = candidates
        .filter_map(|key| Some(key.verifier.verify_token(&header.alg, token, time_ms)?.map(|grant| (grant, key))));
    let result =
        results.find(|result| !result.as_ref().is_err_and(|error| *error.kind() == ErrorKind::InvalidSignature));
    result.unwrap_or_else(|| Err(ErrorKind::InvalidSignature.into()))
}
