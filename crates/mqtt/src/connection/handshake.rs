//! Checks a CONNECT packet.

use super::Policy;
use crate::message::create_publication;
use crate::refusal::{Reason, Refusal};
use crate::token::{Authenticator, Grant};
use crate::topic::check_topic;
use crate::user::build_session_name;
use bytestring::ByteString;
use listcast_edge::{Account, ConnectOptions, MAX_WINDOW, Will};
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{ConnectAck, LastWill, Packet, PublishProperties};
use std::time::Duration;

/// The window of a client that names no Receive Maximum.
const DEFAULT_WINDOW: u32 = 128;
/// The time in which a session's connection on another node can read its last packets, and end.
const TAKEOVER_TIMEOUT: Duration = super::CLOSE_TIMEOUT;
/// The most topics that a connection replaces by aliases.
const MAX_ALIAS_COUNT: u16 = 16;
/// With this user property in its CONNECT, a client gets the group, the position and the sender of each message.
const METADATA_PROPERTY: (&str, &str) = ("listcast-metadata", "true");

/// An accepted CONNECT packet.
pub struct Handshake {
    /// The parameters of the device.
    pub options: ConnectOptions,
    pub(crate) grant: Grant,
    pub(super) keep_alive_seconds: u16,
    pub(super) needs_metadata: bool,
    pub(super) max_alias_count: u16,
    pub(super) receive_maximum: u16,
    pub(super) answer: Box<ConnectAck>,
}

/// Converts a Session Expiry Interval. One that means "never" becomes the cluster's retention period.
pub(super) fn convert_expiry(seconds: u32) -> Option<Duration> {
    (seconds != u32::MAX).then(|| Duration::from_secs(seconds.into()))
}

impl Handshake {
    /// Authenticates the first packet of a connection at the Unix time `time_ms`.
    pub fn check_packet(
        packet: Packet,
        authenticator: &Authenticator,
        policy: &Policy,
        time_ms: u64,
    ) -> Result<Self, Refusal> {
        let Packet::Connect(connect) = packet else {
            return Err(Reason::ProtocolError.with_message("the first packet must be CONNECT"));
        };
        Reason::BadAuthenticationMethod
            .require(connect.auth_method.is_none(), format_args!("enhanced authentication is not supported"))?;
        let grant = authenticator.authenticate_client(connect.password.as_deref(), time_ms)?;
        grant.check_kick(&policy.tenancy)?;
        let assigned_client_id =
            connect.client_id.is_empty().then(|| ByteString::from(hex::encode(rand::random::<[u8; 11]>())));
        let options = ConnectOptions {
            session: build_session_name(&grant.user, assigned_client_id.as_ref().unwrap_or(&connect.client_id))?,
            account: Some(Account { prefix: policy.topic_prefix.clone(), user: grant.user.to_string() }),
            is_clean: connect.clean_start,
            expiry: convert_expiry(connect.session_expiry_interval_secs),
            will: connect.last_will.map(|will| convert_will(will, &grant, policy)).transpose()?,
            window: connect.receive_max.map_or(DEFAULT_WINDOW, |count| MAX_WINDOW.min(count.get().into())),
            is_paused: true,
            takeover_timeout: TAKEOVER_TIMEOUT,
            is_yielding: false,
            age: Duration::ZERO,
            needs_claim_confirmation: true,
        };
        let retention_seconds = u32::try_from(policy.retention.as_secs()).unwrap_or(u32::MAX);
        let answer = ConnectAck {
            session_expiry_interval_secs: options.expiry.is_none().then_some(retention_seconds),
            server_keepalive_sec: policy.max_keep_alive_seconds.filter(|&max| !(1..=max).contains(&connect.keep_alive)),
            assigned_client_id,
            shared_subscription_available: false,
            ..ConnectAck::default()
        };
        Ok(Self {
            options,
            grant,
            keep_alive_seconds: connect.keep_alive,
            max_alias_count: connect.topic_alias_max.min(MAX_ALIAS_COUNT),
            receive_maximum: connect.receive_max.map_or(u16::MAX, |count| count.get()),
            needs_metadata: connect
                .user_properties
                .iter()
                .any(|(name, value)| (&**name, &**value) == METADATA_PROPERTY),
            answer: answer.into(),
        })
    }
}

fn convert_will(will: LastWill, grant: &Grant, policy: &Policy) -> Result<Will, Refusal> {
    let LastWill { qos, retain, topic, message: payload, .. } = will;
    check_topic(&topic)?;
    grant.check_publish(&topic)?;
    let properties = Some(PublishProperties {
        correlation_data: will.correlation_data,
        message_expiry_interval: will.message_expiry_interval,
        content_type: will.content_type,
        user_properties: will.user_properties,
        is_utf8_payload: will.is_utf8_payload.unwrap_or(false),
        response_topic: will.response_topic,
        ..PublishProperties::default()
    });
    let publish = Publish { dup: false, retain, qos, topic, packet_id: None, payload, properties };
    let delay = Duration::from_secs(will.will_delay_interval_sec.unwrap_or(0).into());
    let token = Some(grant.create_user_token());
    Ok(Will { publication: create_publication(policy, publish)?, delay, token })
}
