//! The start and the end of each connection, and whether the node had a reason for that end.

use listcast_edge::{Delivery, DeviceCommand, DeviceEvent};
use rmqtt_codec::v5::{ConnectAckReason, Disconnect, DisconnectReasonCode, Packet};

use super::log::Log;
use super::require;
use crate::RunConfiguration;
use crate::check::{Promise, Violation};
use crate::history::Stamp;
use crate::mqtt::{ConnectionNumber, LIMITED_GROUP, MqttConnection, MqttHistory, MqttItem};

/// With their headers, these may be the 64 KiB of `docs/reference/mqtt.md`.
const MAX_EARLY_PAYLOAD_BYTES: usize = 56 << 10;

/// What the items of one connection amount to.
pub struct Summary<'a> {
    pub connection: &'a MqttConnection,
    /// When the client has read its accepting CONNACK, and its Session Present.
    pub acceptance: Option<(Stamp, bool)>,
    /// When the edge has given it the session.
    pub claim_stamp: Option<Stamp>,
    pub disconnect: Option<(Stamp, &'a Disconnect)>,
    /// When the client has stopped using it.
    pub close_stamp: Option<Stamp>,
    /// When the node has first ended its device.
    pub release_stamp: Option<Stamp>,
    /// When the edge has sent its last attempt to claim the session.
    pub attempt_stamp: Option<Stamp>,
    pub is_closed_by_node: bool,
    /// The code of the node's DISCONNECT, or of its refusing CONNACK.
    pub end_code: Option<u8>,
    pub has_lost_input: bool,
    /// Whether the edge has confirmed a disconnect that discards the will.
    pub has_discarded_will: bool,
    /// Whether it has a publication that may be refused, and no packet could say so.
    pub has_fatal_publication: bool,
    /// Whether the client has sent a packet before it has read the CONNACK.
    pub is_pipelined: bool,
    /// The size of the payloads among those packets.
    pub early_bytes: usize,
    /// Whether the edge has reported a gap or a removal, which ends a session without a filter for notices.
    pub has_notice: bool,
}

impl Summary<'_> {
    /// Returns whether the session may expire within the run once this connection has ended.
    pub fn has_short_expiry(&self) -> bool {
        let (connect, disconnect) = (&self.connection.connect, self.disconnect.map(|(_, packet)| packet));
        let seconds =
            [Some(connect.session_expiry_interval_secs), disconnect.and_then(|next| next.session_expiry_interval_secs)];
        match self.connection.is_version_5 {
            true => seconds
                .into_iter()
                .flatten()
                .any(|seconds| u64::from(seconds) < RunConfiguration::LONG_RETENTION.as_secs()),
            false => connect.clean_start,
        }
    }
}

pub fn summarize_connections(history: &MqttHistory) -> Vec<Summary<'_>> {
    let mut summaries = Vec::from_iter(history.connections.iter().map(|connection| Summary {
        connection,
        acceptance: None,
        claim_stamp: None,
        disconnect: None,
        close_stamp: None,
        release_stamp: None,
        attempt_stamp: None,
        is_closed_by_node: false,
        end_code: None,
        has_lost_input: false,
        has_discarded_will: false,
        has_fatal_publication: false,
        is_pipelined: false,
        early_bytes: 0,
        has_notice: false,
    }));
    let mut is_discarding = vec![false; summaries.len()];
    for &(stamp, number, ref item) in &history.items {
        let summary = &mut summaries[number];
        summary.is_pipelined |= summary.acceptance.is_none() && matches!(item, MqttItem::Sent(_));
        match item {
            MqttItem::Received(Packet::ConnectAck(answer)) if answer.reason_code == ConnectAckReason::Success => {
                summary.acceptance = Some((stamp, answer.session_present));
            }
            MqttItem::Received(Packet::ConnectAck(answer)) => summary.end_code = Some(answer.reason_code as u8),
            MqttItem::Received(Packet::Disconnect(packet)) => summary.end_code = Some(packet.reason_code as u8),
            MqttItem::Sent(Packet::Disconnect(packet)) => summary.disconnect = Some((stamp, packet)),
            MqttItem::Sent(Packet::Publish(publish)) => {
                summary.early_bytes += if summary.acceptance.is_none() { publish.payload.len() } else { 0 };
                summary.has_fatal_publication |= publish.topic.starts_with(LIMITED_GROUP)
                    && (publish.packet_id.is_none() || !summary.connection.is_version_5);
            }
            &MqttItem::Closed { is_by_node } => {
                (summary.close_stamp, summary.is_closed_by_node) = (Some(stamp), is_by_node)
            }
            MqttItem::Event(DeviceEvent::Delivery(.., Delivery::Gap { .. } | Delivery::Removed { .. })) => {
                summary.has_notice = true
            }
            MqttItem::Command(DeviceCommand::ConfirmClaim) => summary.attempt_stamp = Some(stamp),
            MqttItem::InputLost => summary.has_lost_input = true,
            MqttItem::Event(DeviceEvent::Connected { .. }) => summary.claim_stamp = Some(stamp),
            &MqttItem::Command(DeviceCommand::Disconnect { discards_will, .. }) if summary.release_stamp.is_none() => {
                (summary.release_stamp, is_discarding[number]) = (Some(stamp), discards_will);
            }
            MqttItem::Event(DeviceEvent::Closed(result)) => {
                summary.release_stamp.get_or_insert(stamp);
                summary.has_discarded_will = is_discarding[number] && result.is_ok();
            }
            _ => {}
        }
    }
    summaries
}

/// A model client pings in time, stays within the limits, and has no other connection that it still uses.
fn check_end(log: &Log, number: ConnectionNumber, summary: &Summary) -> Result<(), Violation> {
    let describe_end = || format!("the node has ended MQTT connection {number} with the code {:x?}", summary.end_code);
    let is_explained = match summary.end_code.map(DisconnectReasonCode::try_from) {
        Some(Ok(DisconnectReasonCode::AdministrativeAction)) => summary.has_notice,
        Some(Ok(DisconnectReasonCode::QuotaExceeded)) => {
            summary.has_fatal_publication || log.history.mqtt.may_refuse_sends
        }
        Some(Ok(
            DisconnectReasonCode::ServerBusy
            | DisconnectReasonCode::SessionTakenOver
            | DisconnectReasonCode::UnspecifiedError
            | DisconnectReasonCode::ImplementationSpecificError,
        )) => !log.history.mqtt.is_cluster_stable,
        Some(_) => false,
        None => {
            !summary.is_closed_by_node
                || summary.disconnect.is_some()
                || !log.history.mqtt.is_cluster_stable
                || (!summary.connection.is_version_5 && (summary.has_fatal_publication || summary.has_notice))
        }
    };
    // The node takes a client for gone that writes more than it reads before the CONNACK.
    let may_be_dropped = summary.acceptance.is_none() && summary.early_bytes >= MAX_EARLY_PAYLOAD_BYTES;
    require(is_explained || may_be_dropped, Promise::ConnectionsHold, describe_end)
}

pub fn check_ends(log: &Log) -> Result<(), Violation> {
    log.connections.iter().enumerate().try_for_each(|(number, summary)| check_end(log, number, summary))
}
