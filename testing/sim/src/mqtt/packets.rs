//! The requests of model clients. Each message has a number, by which the checker knows it.

use std::num::NonZeroU16;

use bytes::Bytes;
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{Packet, QoS, Subscribe, SubscriptionOptions, Unsubscribe};

/// Has the number of a message whose payload is empty.
pub const NUMBER_PROPERTY: &str = "number";

/// Returns a payload of at least `byte_count` bytes for the message `number`.
pub fn format_payload(number: u64, byte_count: usize) -> Bytes {
    format!("{number:<byte_count$}").into()
}

/// Returns the number of the message with `payload`, unless that is empty or a notice.
pub fn parse_payload(payload: &[u8]) -> Option<u64> {
    str::from_utf8(payload.split(|&byte| byte == b' ').next()?).ok()?.parse().ok()
}

/// Returns a PUBLISH without a packet identifier or properties.
pub fn create_publish(topic: &str, qos: QoS, number: u64, payload_bytes: usize) -> Publish {
    let (topic, payload) = (topic.into(), format_payload(number, payload_bytes));
    Publish { dup: false, retain: false, qos, topic, packet_id: None, payload, properties: None }
}

/// Returns a SUBSCRIBE whose filters all have `options`.
pub fn create_subscribe(filters: &[impl AsRef<str>], options: SubscriptionOptions) -> Packet {
    let topic_filters = filters.iter().map(|filter| (filter.as_ref().into(), options)).collect();
    Packet::Subscribe(Subscribe { packet_id: NonZeroU16::MIN, id: None, user_properties: Vec::new(), topic_filters })
}

/// Returns an UNSUBSCRIBE.
pub fn create_unsubscribe(filters: &[impl AsRef<str>]) -> Packet {
    let topic_filters = filters.iter().map(|filter| filter.as_ref().into()).collect();
    Packet::Unsubscribe(Unsubscribe { packet_id: NonZeroU16::MIN, user_properties: Vec::new(), topic_filters })
}
