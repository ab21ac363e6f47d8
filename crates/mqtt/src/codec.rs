//! The bytes of one connection. The rest of the crate sees only packets of MQTT 5, to which this converts those of 3.1.1.

use crate::refusal::{Reason, Refusal};
use bytes::BytesMut;
use rmqtt_codec::v5::{self, ConnectAckReason, ConnectFlags, Packet, QoS, SubscriptionOptions};
use rmqtt_codec::version::{ProtocolVersion, VersionCodec};
use rmqtt_codec::{MqttCodec, v3};
use std::num::NonZeroU32;
use tokio_util::codec::{Decoder, Encoder};

/// The bytes before the flags of a CONNECT, besides its length: the type, the protocol's name and the version.
const CONNECT_FLAGS_OFFSET: usize = 8;

/// Decodes the packets of a client and encodes those for it, in the version of its first packet.
pub struct Codec {
    inner: MqttCodec,
    max_packet_bytes: u32,
    /// The client's Maximum Packet Size.
    max_output_packet_bytes: Option<NonZeroU32>,
    is_clean_start: bool,
    /// The number of bytes that have been removed from `input`.
    input_offset: u64,
    /// The received bytes that are not decoded yet.
    pub input: BytesMut,
    /// The encoded bytes that are not written yet.
    pub output: BytesMut,
}

/// Decodes a copy of the input of a [`Codec`], each byte once.
pub(crate) struct Lookahead(Codec);

impl Lookahead {
    /// Returns the next packet that `codec` has received, if that is complete. It may skip those that `codec` has decoded.
    pub(crate) fn decode_packet(&mut self, codec: &Codec) -> Result<Option<Packet>, Refusal> {
        match (self.0.input_offset + self.0.input.len() as u64).checked_sub(codec.input_offset) {
            Some(copied_bytes) => self.0.input.extend_from_slice(&codec.input[copied_bytes as usize..]),
            None => *self = codec.create_lookahead(),
        }
        self.0.decode_packet()
    }
}

impl Codec {
    /// Returns a codec that refuses a packet above `max_packet_bytes` by its header.
    pub fn new(max_packet_bytes: u32) -> Self {
        let (input, output) = Default::default();
        Self {
            inner: MqttCodec::Version(VersionCodec),
            max_packet_bytes,
            max_output_packet_bytes: None,
            is_clean_start: false,
            input_offset: 0,
            input,
            output,
        }
    }

    pub(crate) fn is_version_5(&self) -> bool {
        matches!(self.inner, MqttCodec::V5(_))
    }

    pub(crate) fn get_max_packet_bytes(&self) -> u32 {
        self.max_packet_bytes
    }

    pub(crate) fn has_received_bytes(&self) -> bool {
        self.input_offset > 0 || !self.input.is_empty()
    }

    /// Frees the buffers that are empty, because most connections are idle.
    pub(crate) fn release_buffers(&mut self) {
        for buffer in [&mut self.input, &mut self.output].into_iter().filter(|buffer| buffer.is_empty()) {
            *buffer = BytesMut::new();
        }
    }

    /// Returns the next packet of `input`, if that is complete.
    pub fn decode_packet(&mut self) -> Result<Option<Packet>, Refusal> {
        let length = self.input.len();
        let result = self.decode_by_version();
        self.input_offset += (length - self.input.len()) as u64;
        result
    }

    fn decode_by_version(&mut self) -> Result<Option<Packet>, Refusal> {
        match &mut self.inner {
            _ if self.input.is_empty() => Ok(None),
            MqttCodec::Version(codec) => {
                self.inner = match codec.decode(&mut self.input)? {
                    None => return Ok(None),
                    Some(ProtocolVersion::MQTT3) => MqttCodec::V3(v3::Codec::new(self.max_packet_bytes)),
                    Some(ProtocolVersion::MQTT5) => {
                        // The library refuses an empty client ID without Clean Start, which MQTT 5 allows.
                        let length_bytes = self.input[1..].iter().take_while(|&&byte| byte >= 0x80).count() + 1;
                        let Some(flags) = self.input.get_mut(length_bytes + CONNECT_FLAGS_OFFSET) else {
                            return Ok(None);
                        };
                        self.is_clean_start = *flags & ConnectFlags::CLEAN_START.bits() != 0;
                        *flags |= ConnectFlags::CLEAN_START.bits();
                        MqttCodec::V5(v5::Codec::new(self.max_packet_bytes, 0))
                    }
                };
                self.decode_by_version()
            }
            MqttCodec::V3(codec) => {
                codec.decode(&mut self.input)?.map(|(packet, _)| upgrade_packet(packet)).transpose()
            }
            MqttCodec::V5(codec) => {
                let mut packet = codec.decode(&mut self.input)?.map(|(packet, _)| packet);
                if let Some(Packet::Connect(connect)) = &mut packet {
                    connect.clean_start = self.is_clean_start;
                    self.max_output_packet_bytes = connect.max_packet_size;
                }
                Ok(packet)
            }
        }
    }

    pub(crate) fn create_lookahead(&self) -> Lookahead {
        let inner = match &self.inner {
            MqttCodec::V3(codec) => MqttCodec::V3(codec.clone()),
            MqttCodec::V5(codec) => MqttCodec::V5(codec.clone()),
            MqttCodec::Version(_) => MqttCodec::Version(VersionCodec),
        };
        let (input, input_offset) = (self.input.clone(), self.input_offset);
        Lookahead(Self { inner, input, input_offset, ..Self::new(self.max_packet_bytes) })
    }

    /// Appends `packet` to `output`. Returns false if it exceeds the client's Maximum Packet Size, or its version lacks it.
    pub(crate) fn encode_packet(&mut self, packet: Packet) -> bool {
        let length = self.output.len();
        let result = match &mut self.inner {
            MqttCodec::V5(codec) => {
                // The library omits optional properties to fit its limit, but counts 5 bytes for every fixed header.
                let limit = self.max_output_packet_bytes.filter(|_| !matches!(packet, Packet::Publish(_)));
                codec.set_max_outbound_size(limit.map_or(0, u32::from));
                Some(codec.encode(packet, &mut self.output))
            }
            _ => downgrade_packet(packet).map(|packet| v3::Codec::default().encode(packet, &mut self.output)),
        };
        let is_encoded = matches!(result, Some(Ok(())))
            && self.max_output_packet_bytes.is_none_or(|limit| self.output.len() - length <= limit.get() as usize);
        if !is_encoded {
            self.output.truncate(length);
        }
        is_encoded
    }

    /// Appends the CONNACK that refuses the connection.
    pub fn encode_refusal(&mut self, Refusal { reason, message }: Refusal) {
        let (reason_code, reason_string) = (reason.convert_code(), Some(message.into()));
        self.encode_packet(Packet::ConnectAck(v5::ConnectAck { reason_code, reason_string, ..<_>::default() }.into()));
    }
}

fn upgrade_packet(packet: v3::Packet) -> Result<Packet, Refusal> {
    Ok(match packet {
        v3::Packet::Connect(connect) => Packet::Connect(upgrade_connect(*connect).into()),
        v3::Packet::Publish(publish) => Packet::Publish(publish),
        v3::Packet::PublishAck { packet_id } => Packet::PublishAck(v5::PublishAck { packet_id, ..<_>::default() }),
        v3::Packet::PublishReceived { packet_id } => {
            Packet::PublishReceived(v5::PublishAck { packet_id, ..<_>::default() })
        }
        v3::Packet::PublishRelease { packet_id } => {
            Packet::PublishRelease(v5::PublishAck2 { packet_id, ..<_>::default() })
        }
        v3::Packet::PublishComplete { packet_id } => {
            Packet::PublishComplete(v5::PublishAck2 { packet_id, ..<_>::default() })
        }
        v3::Packet::Subscribe { packet_id, topic_filters } => {
            let add_options = |(filter, qos)| (filter, SubscriptionOptions { qos, ..<_>::default() });
            let topic_filters = topic_filters.into_iter().map(add_options).collect();
            Packet::Subscribe(v5::Subscribe { packet_id, id: None, user_properties: Vec::new(), topic_filters })
        }
        v3::Packet::Unsubscribe { packet_id, topic_filters } => {
            Packet::Unsubscribe(v5::Unsubscribe { packet_id, user_properties: Vec::new(), topic_filters })
        }
        v3::Packet::PingRequest => Packet::PingRequest,
        v3::Packet::Disconnect => Packet::Disconnect(v5::Disconnect::default()),
        _ => return Err(Reason::ProtocolError.with_message("a client must not send this kind of packet")),
    })
}

fn upgrade_connect(connect: v3::Connect) -> v5::Connect {
    let v3::Connect { clean_session, keep_alive, last_will, client_id, username, password, .. } = connect;
    let last_will = last_will.map(|v3::LastWill { qos, retain, topic, message }| v5::LastWill {
        qos,
        retain,
        topic,
        message,
        will_delay_interval_sec: None,
        correlation_data: None,
        message_expiry_interval: None,
        content_type: None,
        user_properties: Vec::new(),
        is_utf8_payload: None,
        response_topic: None,
    });
    v5::Connect {
        clean_start: clean_session,
        session_expiry_interval_secs: if clean_session { 0 } else { u32::MAX },
        keep_alive,
        last_will,
        client_id,
        username,
        password,
        ..<_>::default()
    }
}

fn downgrade_packet(packet: Packet) -> Option<v3::Packet> {
    Some(match packet {
        Packet::ConnectAck(answer) => {
            let return_code = match answer.reason_code {
                ConnectAckReason::Success => v3::ConnectAckReason::ConnectionAccepted,
                ConnectAckReason::MalformedPacket | ConnectAckReason::ProtocolError => return None,
                ConnectAckReason::UnsupportedProtocolVersion => v3::ConnectAckReason::UnacceptableProtocolVersion,
                ConnectAckReason::ClientIdentifierNotValid => v3::ConnectAckReason::IdentifierRejected,
                ConnectAckReason::BadUserNameOrPassword => v3::ConnectAckReason::BadUserNameOrPassword,
                ConnectAckReason::NotAuthorized | ConnectAckReason::Banned => v3::ConnectAckReason::NotAuthorized,
                _ => v3::ConnectAckReason::ServiceUnavailable,
            };
            v3::Packet::ConnectAck(v3::ConnectAck { return_code, session_present: answer.session_present })
        }
        Packet::Publish(publish) => v3::Packet::Publish(publish),
        Packet::PublishAck(answer) => v3::Packet::PublishAck { packet_id: answer.packet_id },
        Packet::PublishReceived(answer) => v3::Packet::PublishReceived { packet_id: answer.packet_id },
        Packet::PublishRelease(answer) => v3::Packet::PublishRelease { packet_id: answer.packet_id },
        Packet::PublishComplete(answer) => v3::Packet::PublishComplete { packet_id: answer.packet_id },
        Packet::SubscribeAck(v5::SubscribeAck { packet_id, status, .. }) => {
            let convert_code = |code: v5::SubscribeAckReason| {
                QoS::try_from(code as u8).map_or(v3::SubscribeReturnCode::Failure, v3::SubscribeReturnCode::Success)
            };
            v3::Packet::SubscribeAck { packet_id, status: status.into_iter().map(convert_code).collect() }
        }
        Packet::UnsubscribeAck(answer) => v3::Packet::UnsubscribeAck { packet_id: answer.packet_id },
        Packet::PingResponse => v3::Packet::PingResponse,
        _ => return None,
    })
}
