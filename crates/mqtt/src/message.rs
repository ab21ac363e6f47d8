//! Converts between a PUBLISH packet and a device's message, whose properties carry the QoS and those of MQTT 5.

use crate::connection::Policy;
use crate::refusal::{Reason, Refusal};
use crate::topic::{Target, find_target, is_valid_text, is_valid_topic};
use listcast_edge::{DeviceMessage, Publication, TopicOrigin};
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{PublishProperties, QoS};
use std::num::NonZeroU32;

/// The user property that makes the retry of a publication take effect once.
const IDEMPOTENCY_KEY: &str = "idempotency-key";
// These names are stored. No user property has one, because MQTT forbids U+0000.
const QOS: &str = "\0q";
const UTF8_PAYLOAD: &str = "\0u";
const EXPIRY_SECONDS: &str = "\0e";
const CONTENT_TYPE: &str = "\0t";
const RESPONSE_TOPIC: &str = "\0r";
const CORRELATION_DATA: &str = "\0c";
/// Longer Correlation Data is stored as bytes. Shorter data keeps the hexadecimal form, which earlier releases need.
const MAX_HEXADECIMAL_BYTES: usize = 1024;

/// Checks the content of `publish`, and returns its publication.
pub(crate) fn create_publication(policy: &Policy, publish: Publish) -> Result<Publication, Refusal> {
    let Target { group, subject, is_namespace } = find_target(&policy.tenancy, &policy.topic_prefix, &publish.topic)?;
    let Publish { qos, retain, payload, properties, .. } = publish;
    let mut source = properties.unwrap_or_default();
    let binary_data =
        source.correlation_data.take_if(|data| data.len() > MAX_HEXADECIMAL_BYTES && policy.is_version_6_active);
    let mut texts = source.user_properties.iter().flat_map(|(name, value)| [name, value]).chain(&source.content_type);
    Reason::ImplementationSpecific
        .require(texts.all(|text| is_valid_text(text)), format_args!("a property contains a control character"))?;
    Reason::InvalidTopic.require(
        source.response_topic.as_deref().is_none_or(is_valid_topic),
        format_args!("the response topic is no valid topic"),
    )?;
    Reason::InvalidPayloadFormat.require(
        !source.is_utf8_payload || str::from_utf8(&payload).is_ok(),
        format_args!("the payload is not UTF-8, as its format indicator says"),
    )?;
    let key = source.user_properties.iter().find(|(name, _)| name == IDEMPOTENCY_KEY);
    let reserved = [
        (QOS, (qos != QoS::AtLeastOnce).then(|| qos.value().to_string())),
        (UTF8_PAYLOAD, source.is_utf8_payload.then(String::new)),
        (EXPIRY_SECONDS, source.message_expiry_interval.map(|seconds| seconds.to_string())),
        (CONTENT_TYPE, source.content_type.as_deref().map(str::to_owned)),
        (RESPONSE_TOPIC, source.response_topic.as_deref().map(str::to_owned)),
        (CORRELATION_DATA, source.correlation_data.as_ref().map(hex::encode)),
    ];
    let reserved = reserved.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?)));
    let user_properties = source.user_properties.iter().map(|(name, value)| (name.to_string(), value.to_string()));
    Ok(Publication {
        properties: reserved.chain(user_properties).collect(),
        binary_property: binary_data.map(Vec::from),
        topic_origin: Some(TopicOrigin { is_namespace, topic_version: policy.tenancy.get_topic_version() }),
        is_retained: retain,
        idempotency_key: key.map(|(_, key)| key.to_string()),
        creates_group: true,
        ..Publication::new(group, subject, payload)
    })
}

/// Returns the QoS and the properties of `message` at the Unix time `time_ms`, unless it has expired before its
/// delivery `is_started`.
pub(crate) fn read_properties(
    message: &DeviceMessage,
    time_ms: u64,
    is_started: impl FnOnce() -> bool,
) -> Option<(QoS, PublishProperties)> {
    // A peer's message has no properties.
    let (mut qos, mut properties) = (QoS::AtLeastOnce, PublishProperties::default());
    properties.correlation_data = message.headers.binary_property.clone().map(Into::into);
    for (name, value) in &message.headers.properties {
        match name.as_str() {
            QOS => qos = value.parse::<u8>().ok().and_then(|level| level.try_into().ok()).unwrap_or(qos),
            UTF8_PAYLOAD => properties.is_utf8_payload = true,
            EXPIRY_SECONDS => properties.message_expiry_interval = value.parse().ok(),
            CONTENT_TYPE => properties.content_type = Some(value.as_str().into()),
            RESPONSE_TOPIC => properties.response_topic = Some(value.as_str().into()),
            CORRELATION_DATA => properties.correlation_data = hex::decode(value).ok().map(Into::into),
            // The device of an embedded node may send any text.
            _ if !is_valid_text(name) || !is_valid_text(value) => {}
            _ => properties.user_properties.push((name.as_str().into(), value.as_str().into())),
        }
    }
    if let Some(seconds) = &mut properties.message_expiry_interval {
        let age_seconds = time_ms.saturating_sub(message.saved_at_ms.unwrap_or(time_ms)) / 1000;
        let rest = u32::try_from(age_seconds).ok().and_then(|age| seconds.get().checked_sub(age)?.try_into().ok());
        *seconds = rest.or_else(|| is_started().then_some(NonZeroU32::MIN))?;
    }
    Some((qos, properties))
}
