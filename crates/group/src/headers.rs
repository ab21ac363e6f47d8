//! The headers of a device's message. They precede its payload, so that storage, relays and fetches need not know them.

use bytes::Bytes;
use listcast_wire::{PeerId, decode_tagged, encode_into, encode_tagged, take_decoded};
use minicbor::{Decode, Encode};

/// The size limit of the encoded headers of one message.
pub const MAX_HEADER_BYTES: usize = 4096;

/// What a device's message has besides its payload. A retry has the same, because they count for its idempotency key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Headers {
    /// Levels separated by `/`, which filters match. It may be empty.
    #[n(0)]
    pub subject: String,
    /// The name of the sender's session, which its edge sets. It is `None` for a peer's message.
    #[n(1)]
    pub session: Option<String>,
    /// The application's names and values, in order.
    #[n(2)]
    pub properties: Vec<(String, String)>,
    /// The application's bytes that would be too long as text. Earlier releases ignore them.
    #[cbor(n(3), with = "minicbor::bytes")]
    pub binary_property: Option<Vec<u8>>,
    /// Present in a stored will that has a topic. It says whether no separator is between the group and the subject.
    #[n(4)]
    pub is_namespace_topic: Option<bool>,
}

impl Headers {
    /// Returns the stored payload of a device's message.
    pub fn prepend_to(&self, payload: &[u8]) -> Bytes {
        let headers = encode_tagged(self);
        let mut stored = Vec::with_capacity(2 + headers.len() + payload.len());
        encode_into(&headers, &mut stored);
        stored.extend_from_slice(payload);
        stored.into()
    }

    /// Returns the headers in the `stored` payload of a message of `sender`, if it has any.
    pub fn decode_prefix(sender: PeerId, mut stored: &[u8]) -> Option<Self> {
        decode_tagged(sender.is_device().then(|| take_decoded::<&[u8]>(&mut stored).ok())??).ok()
    }
}

/// Returns the application's bytes in the `stored` payload of a message of `sender`.
#[inline]
pub fn strip_headers(sender: PeerId, stored: &[u8]) -> &[u8] {
    let mut rest = stored;
    if sender.is_device() && take_decoded::<&[u8]>(&mut rest).is_ok() { rest } else { stored }
}

impl crate::Response {
    /// Removes the headers from the messages of a page.
    pub fn strip_headers(&mut self) {
        let messages = match self {
            Self::Messages(page) => &mut page.messages,
            Self::State(page) => &mut page.entries,
            _ => return,
        };
        for message in messages.iter_mut().filter(|message| message.sender.is_device()) {
            message.payload = message.payload.slice_ref(strip_headers(message.sender, &message.payload));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// They count for an idempotency key.
    #[test]
    fn headers_without_later_fields_keep_the_released_bytes() {
        let headers = Headers { subject: "a".into(), ..Headers::default() };
        assert_eq!(headers.prepend_to(b"b")[..], [7, 0x80, 0, 0x83, 0x61, b'a', 0xF6, 0x80, b'b']);
    }

    #[test]
    fn only_the_payload_of_a_device_has_headers() {
        let headers = Headers {
            subject: "a/b".into(),
            session: Some("s".into()),
            properties: vec![Default::default()],
            ..Headers::default()
        };
        let (stored, device, peer) = (headers.prepend_to(b"body"), PeerId::from_device_hash([1; 11]), PeerId([1; 16]));
        assert_eq!(
            (Headers::decode_prefix(device, &stored), strip_headers(device, &stored)),
            (Some(headers), &b"body"[..])
        );
        assert_eq!((Headers::decode_prefix(peer, &stored), strip_headers(peer, &stored)), (None, &stored[..]));
        assert_eq!((Headers::decode_prefix(device, &[9, 1]), strip_headers(device, &[9, 1])), (None, &[9, 1][..]));
    }
}
