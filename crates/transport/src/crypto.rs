//! Identities, key derivation and packet encryption.

pub(crate) use crate::cipher::TAG_SIZE;
use crate::cipher::{self, Nonce};
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use aws_lc_rs::{agreement, constant_time, digest};
use listcast_directory::{FinalId, create_successor_id};
use listcast_wire::{PairMac, PeerId};
use ring::hmac;
use siphasher::sip::SipHasher24;
use std::fmt;
use std::hash::Hasher;

const SIGNATURE_LABEL: &[u8] = b"listcast 1 exchange key";

/// A peer's permanent Ed25519 key.
pub struct Identity(Ed25519KeyPair);

impl Identity {
    /// Derives the identity from a secret `seed`.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(&seed).expect("every 32-byte seed is an Ed25519 key"))
    }

    /// The first 16 bytes of the SHA-256 hash of the public key.
    pub fn peer_id(&self) -> PeerId {
        derive_peer_id(self.0.public_key().as_ref())
    }

    pub(crate) fn sign_exchange_key(&self, exchange_key: [u8; 32]) -> Credentials {
        let signature = self.0.sign(&[SIGNATURE_LABEL, &exchange_key].concat());
        Credentials {
            identity_key: copy_prefix(self.0.public_key().as_ref()),
            exchange_key,
            signature: copy_prefix(signature.as_ref()),
        }
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Identity").field(&self.peer_id()).finish()
    }
}

/// A process's exchange key, signed by its peer's identity key.
#[derive(Clone, Copy)]
pub(crate) struct Credentials {
    pub identity_key: [u8; 32],
    pub exchange_key: [u8; 32],
    pub signature: [u8; 64],
}

impl Credentials {
    /// Returns the signer if the signature is valid.
    pub fn verify_signature(&self) -> Option<PeerId> {
        let message = [SIGNATURE_LABEL, &self.exchange_key].concat();
        UnparsedPublicKey::new(&ED25519, &self.identity_key).verify(&message, &self.signature).ok()?;
        Some(derive_peer_id(&self.identity_key))
    }
}

pub(crate) fn derive_peer_id(identity_key: &[u8]) -> PeerId {
    PeerId(copy_prefix(digest::digest(&digest::SHA256, identity_key).as_ref()))
}

pub(crate) fn copy_prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("keys, hashes and signatures have fixed lengths of at least N bytes")
}

/// The secret that all peers of a cluster share, and a second one that is accepted during a rotation.
#[derive(Clone)]
pub struct ClusterSecret {
    current: MacKey,
    accepted: Option<MacKey>,
    successor_hash: Option<[u8; 8]>,
}

impl ClusterSecret {
    /// The start of a secret that assigns its holders to a successor cluster.
    pub const SUCCESSOR_PREFIX: &str = "listcast-successor-";
    /// The start of a secret that keeps its holders in a successor cluster after a rotation. See [`Self::format_rotated_prefix`].
    const ROTATED_PREFIX: &str = "listcast-rotated-";

    /// Returns the start of each later secret of the successor cluster whose first one has `successor_hash`.
    pub fn format_rotated_prefix(successor_hash: [u8; 8]) -> String {
        format!("{}{:016x}-", Self::ROTATED_PREFIX, u64::from_be_bytes(successor_hash))
    }

    /// Splits a secret into the hash in its [prefix](Self::format_rotated_prefix) and the rest.
    fn split_rotated_prefix(bytes: &[u8]) -> Option<([u8; 8], &[u8])> {
        let (digits, rest) = bytes.strip_prefix(Self::ROTATED_PREFIX.as_bytes())?.split_first_chunk::<16>()?;
        let hash = u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?;
        Some((hash.to_be_bytes(), rest.strip_prefix(b"-")?))
    }

    /// Returns the length of the secret `bytes` without a prefix that names a cluster, which is public.
    pub fn count_secret_bytes(bytes: &[u8]) -> usize {
        let rest = Self::split_rotated_prefix(bytes).map(|(_, rest)| rest);
        rest.or(bytes.strip_prefix(Self::SUCCESSOR_PREFIX.as_bytes())).unwrap_or(bytes).len()
    }

    /// Uses exactly `bytes`, which must have high entropy: they are not stretched.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let current = MacKey::from_secret(bytes);
        let successor_hash = match bytes.starts_with(Self::SUCCESSOR_PREFIX.as_bytes()) {
            true => Some(current.compute_mac(Purpose::SuccessorId, &[])),
            false => Self::split_rotated_prefix(bytes).map(|(hash, _)| hash),
        };
        Self { current, accepted: None, successor_hash }
    }

    /// Returns the argument of [`Self::format_rotated_prefix`] for the successor cluster that this secret names.
    pub fn get_successor_hash(&self) -> Option<[u8; 8]> {
        self.successor_hash
    }

    /// Returns the final ID of the successor cluster that this secret names, if it names one.
    pub fn get_successor_id(&self) -> Option<FinalId> {
        self.successor_hash.map(create_successor_id)
    }

    /// Also accepts datagrams that were made with the secret `bytes`.
    pub fn with_accepted(self, bytes: Option<&[u8]>) -> Self {
        Self { accepted: bytes.map(MacKey::from_secret), ..self }
    }

    /// Returns a public value by which operators can compare the secrets with which two peers send.
    pub fn compute_fingerprint(&self) -> [u8; 4] {
        self.compute_mac(Purpose::Fingerprint, &[])
    }

    pub(crate) fn compute_mac<const N: usize>(&self, purpose: Purpose, parts: &[&[u8]]) -> [u8; N] {
        self.current.compute_mac(purpose, parts)
    }

    pub(crate) fn verify_mac<const N: usize>(&self, purpose: Purpose, parts: &[&[u8]], mac: &[u8; N]) -> bool {
        self.iter_keys().any(|key| key.verify_mac(purpose, parts, mac))
    }

    pub(crate) fn accepts_all_of(&self, other: &Self) -> bool {
        other.iter_keys().all(|other_key| self.iter_keys().any(|key| key.0 == other_key.0))
    }

    fn iter_keys(&self) -> impl Iterator<Item = &MacKey> {
        [&self.current].into_iter().chain(&self.accepted)
    }
}

impl fmt::Debug for ClusterSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ClusterSecret").finish_non_exhaustive()
    }
}

/// Separates the uses of a [`MacKey`]. The values are part of the wire format.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    PairKey = 1,
    Token = 2,
    Envelope = 3,
    Hello = 4,
    Cookie = 5,
    ExchangeKey = 6,
    RandomGenerator = 7,
    Fingerprint = 8,
    SuccessorId = 9,
}

/// An HMAC-SHA-256 key, for both authentication and key derivation.
#[derive(Clone)]
pub(crate) struct MacKey(pub [u8; 32]);

impl MacKey {
    fn from_secret(bytes: &[u8]) -> Self {
        Self(copy_prefix(digest::digest(&digest::SHA256, bytes).as_ref()))
    }

    pub fn compute_mac<const N: usize>(&self, purpose: Purpose, parts: &[&[u8]]) -> [u8; N] {
        let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, &self.0));
        context.update(&[purpose as u8]);
        parts.iter().for_each(|part| context.update(part));
        copy_prefix(context.sign().as_ref())
    }

    pub fn verify_mac<const N: usize>(&self, purpose: Purpose, parts: &[&[u8]], mac: &[u8; N]) -> bool {
        constant_time::verify_slices_are_equal(&self.compute_mac::<N>(purpose, parts), mac).is_ok()
    }
}

/// The X25519 key of one process.
pub(crate) struct ExchangeSecret([u8; 32]);

impl ExchangeSecret {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed)
    }

    pub fn compute_public_key(&self) -> [u8; 32] {
        let key = agreement::PrivateKey::from_private_key(&agreement::X25519, &self.0).expect("any 32 bytes are a key");
        copy_prefix(key.compute_public_key().expect("an X25519 key has a public key").as_ref())
    }

    /// Returns `None` if `remote_key` has low order.
    #[allow(
        unsafe_code,
        reason = "agreement::agree first parses the key as DER, and allocates. See journal/cold-node.md"
    )]
    fn compute_shared_secret(&self, remote_key: &[u8; 32]) -> Option<MacKey> {
        let mut shared = [0; 32];
        // SAFETY: Each argument points to 32 bytes, and the function keeps no pointer.
        let status = unsafe { aws_lc_sys::X25519(shared.as_mut_ptr(), self.0.as_ptr(), remote_key.as_ptr()) };
        (status == 1).then_some(MacKey(shared))
    }

    /// Derives the key between the distinct names `local` and `remote`. Returns `None` if `remote_key` has low order.
    pub fn derive_pair_key(&self, remote_key: &[u8; 32], local: &[u8], remote: &[u8]) -> Option<PairKey> {
        let shared = self.compute_shared_secret(remote_key)?;
        let bytes: [u8; 32] = shared.compute_mac(Purpose::PairKey, &[local.min(remote), local.max(remote)]);
        let (cipher_key, mac_key) = (copy_prefix(&bytes), copy_prefix(&bytes[16..]));
        Some(PairKey { cipher_key, mac_key, is_local_lower: local < remote })
    }
}

/// The keys of two processes. The first byte of the nonce separates the two directions.
#[derive(Clone, Copy)]
pub(crate) struct PairKey {
    cipher_key: cipher::Key,
    mac_key: [u8; 16],
    is_local_lower: bool,
}

impl PairKey {
    /// Authenticates `bytes` for the end of the pair that is called `receiver`. SipHash needs no key schedule, which
    /// would dominate for a key that is used once a second.
    pub fn compute_mac(&self, receiver: &[u8], bytes: &[u8]) -> PairMac {
        let mut hasher = SipHasher24::new_with_key(&self.mac_key);
        hasher.write(receiver);
        hasher.write(bytes);
        hasher.finish().to_le_bytes()
    }

    pub fn verify_mac(&self, receiver: &[u8], bytes: &[u8], mac: &PairMac) -> bool {
        constant_time::verify_slices_are_equal(&self.compute_mac(receiver, bytes), mac).is_ok()
    }

    /// Encrypts `payload` in place and returns the tag.
    pub fn seal_payload(&self, number: u64, header: &[u8], payload: &mut [u8]) -> [u8; TAG_SIZE] {
        cipher::seal_in_place(&self.cipher_key, &build_nonce(self.is_local_lower, number), header, payload)
    }

    /// Decrypts `sealed`, which ends with the tag, in place.
    pub fn open_payload<'a>(&self, number: u64, header: &[u8], sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        cipher::open_in_place(&self.cipher_key, &build_nonce(!self.is_local_lower, number), header, sealed)
    }
}

fn build_nonce(is_sender_lower: bool, number: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[0] = u8::from(is_sender_lower);
    nonce[4..].copy_from_slice(&number.to_be_bytes());
    nonce
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_binds_the_identity_to_the_exchange_key() {
        let [identity, other] = [1, 2].map(|seed| Identity::from_seed([seed; 32]));
        let credentials = identity.sign_exchange_key([3; 32]);
        assert_eq!(credentials.verify_signature(), Some(identity.peer_id()));
        assert_eq!(Credentials { exchange_key: [4; 32], ..credentials }.verify_signature(), None);
        let identity_key = other.sign_exchange_key([3; 32]).identity_key;
        assert_eq!(Credentials { identity_key, ..credentials }.verify_signature(), None);
    }

    #[test]
    fn shared_secret_matches_the_safe_interface_and_rejects_keys_of_low_order() {
        let local = ExchangeSecret::from_seed([1; 32]);
        let remote_key = ExchangeSecret::from_seed([2; 32]).compute_public_key();
        let private_key = agreement::PrivateKey::from_private_key(&agreement::X25519, &local.0).unwrap();
        let public_key = agreement::UnparsedPublicKey::new(&agreement::X25519, remote_key);
        let expected = agreement::agree(&private_key, public_key, (), |shared| Ok(copy_prefix::<32>(shared))).unwrap();
        assert_eq!(local.compute_shared_secret(&remote_key).unwrap().0, expected);
        for coordinate in [0, 1] {
            let low_order_key = std::array::from_fn(|index| if index == 0 { coordinate } else { 0 });
            assert!(local.derive_pair_key(&low_order_key, b"a", b"b").is_none());
        }
    }

    /// A process whose memory is reverted repeats a packet number for another payload.
    #[test]
    fn repeated_packet_number_does_not_repeat_the_key_stream() {
        let [sender, receiver] = [1, 2].map(|seed| ExchangeSecret::from_seed([seed; 32]));
        let key = sender.derive_pair_key(&receiver.compute_public_key(), b"a", b"b").unwrap();
        // The payloads differ only in their last byte, so the ciphertexts of the zeros before it are the key streams.
        let [first, second] = [0, 1].map(|last_byte| {
            let mut payload = [0; 65];
            payload[64] = last_byte;
            key.seal_payload(1, b"header", &mut payload);
            payload
        });
        assert!(first[..64].chunks(16).zip(second.chunks(16)).all(|(left, right)| left != right));
    }

    #[test]
    fn packet_opens_only_at_the_other_end_of_the_pair() {
        let [sender, receiver, third] = [1, 2, 3].map(|seed| ExchangeSecret::from_seed([seed; 32]));
        let sending_key = sender.derive_pair_key(&receiver.compute_public_key(), b"a", b"b").unwrap();
        let derive_receiving_key =
            |local: &ExchangeSecret| local.derive_pair_key(&sender.compute_public_key(), b"b", b"a").unwrap();
        let mut sealed = b"text".to_vec();
        let tag = sending_key.seal_payload(1, b"header", &mut sealed);
        sealed.extend(tag);
        let keys = [derive_receiving_key(&receiver), derive_receiving_key(&third), sending_key];
        let can_open = keys.map(|key| key.open_payload(1, b"header", &mut sealed.clone()).is_some());
        assert_eq!(can_open, [true, false, false]);
    }
}
