//! The bytes of a model client. The model and its checker see only packets of MQTT 5.

use bytes::BytesMut;
use rmqtt_codec::v3;
use rmqtt_codec::v5::{self, Packet};
use tokio_util::codec::{Decoder, Encoder};

pub enum ClientCodec {
    Version3(v3::Codec),
    Version5(v5::Codec),
}

impl ClientCodec {
    pub fn new(is_version_5: bool) -> Self {
        if is_version_5 { Self::Version5(v5::Codec::default()) } else { Self::Version3(v3::Codec::default()) }
    }

    pub fn encode_packet(&mut self, packet: Packet, output: &mut BytesMut) {
        let result = match self {
            Self::Version3(codec) => codec.encode(convert_to_version_3(packet), output),
            Self::Version5(codec) => codec.encode(packet, output),
        };
        result.expect("the model's packets are valid");
    }

    pub fn decode_packet(&mut self, input: &mut BytesMut) -> Option<Packet> {
        let result = match self {
            Self::Version3(codec) => codec.decode(input).map(|next| Some(convert_to_version_5(next?.0))),
            Self::Version5(codec) => codec.decode(input).map(|next| Some(next?.0)),
        };
        result.expect("the node's packets are valid")
    }
}

fn convert_to_version_3(packet: Packet) -> v3::Packet {
    match packet {
        Packet::Connect(connect) => {
            let v5::Connect { clean_start, keep_alive, last_will, client_id, username, password, .. } = *connect;
            let convert_will =
                |v5::LastWill { qos, retain, topic, message, .. }| v3::LastWill { qos, retain, topic, message };
            let (clean_session, last_will) = (clean_start, last_will.map(convert_will));
            v3::Connect { clean_session, keep_alive, last_will, client_id, username, password, ..<_>::default() }.into()
        }
        Packet::Publish(publish) => v3::Packet::Publish(publish),
        Packet::PublishAck(answer) => v3::Packet::PublishAck { packet_id: answer.packet_id },
        Packet::PublishReceived(answer) => v3::Packet::PublishReceived { packet_id: answer.packet_id },
        Packet::PublishRelease(answer) => v3::Packet::PublishRelease { packet_id: answer.packet_id },
        Packet::PublishComplete(answer) => v3::Packet::PublishComplete { packet_id: answer.packet_id },
        Packet::Subscribe(v5::Subscribe { packet_id, topic_filters, .. }) => v3::Packet::Subscribe {
            packet_id,
            topic_filters: topic_filters.into_iter().map(|(filter, options)| (filter, options.qos)).collect(),
        },
        Packet::Unsubscribe(v5::Unsubscribe { packet_id, topic_filters, .. }) => {
            v3::Packet::Unsubscribe { packet_id, topic_filters }
        }
        Packet::PingRequest => v3::Packet::PingRequest,
        Packet::Disconnect(_) => v3::Packet::Disconnect,
        packet => panic!("a client must not send {packet:?}"),
    }
}

fn convert_to_version_5(packet: v3::Packet) -> Packet {
    let (properties, reason_string) = Default::default();
    match packet {
        v3::Packet::ConnectAck(v3::ConnectAck { return_code, session_present }) => {
            let reason_code = match return_code {
                v3::ConnectAckReason::ConnectionAccepted => v5::ConnectAckReason::Success,
                _ => v5::ConnectAckReason::UnspecifiedError,
            };
            Packet::ConnectAck(v5::ConnectAck { reason_code, session_present, ..<_>::default() }.into())
        }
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
        v3::Packet::SubscribeAck { packet_id, status } => {
            let convert_code = |code| match code {
                v3::SubscribeReturnCode::Success(qos) => qos.value().try_into().expect("each QoS is a reason code"),
                v3::SubscribeReturnCode::Failure => v5::SubscribeAckReason::UnspecifiedError,
            };
            let status = status.into_iter().map(convert_code).collect();
            Packet::SubscribeAck(v5::SubscribeAck { packet_id, status, properties, reason_string })
        }
        v3::Packet::UnsubscribeAck { packet_id } => {
            Packet::UnsubscribeAck(v5::UnsubscribeAck { packet_id, status: Vec::new(), properties, reason_string })
        }
        v3::Packet::PingResponse => Packet::PingResponse,
        packet => panic!("a node must not send {packet:?}"),
    }
}
