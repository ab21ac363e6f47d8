//! Sends a device's deliveries as PUBLISH packets, and turns their PUBACKs into cumulative acks.

use super::filters::FilterOptions;
use super::{Connection, MAX_QOS};
use crate::message::read_properties;
use crate::topic::{GAP_TOPIC, join_topic, sanitize_topic};
use crate::user::find_session_user;
use listcast_edge::{Delivery, DeliveryId, DeviceMessage};
use listcast_group::GroupName;
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{Packet, PublishProperties, QoS, UserProperties};
use serde_json::json;
use std::collections::VecDeque;
use std::num::NonZeroU16;
use std::time::Instant;

const PACKET_ID_COUNT: u64 = u16::MAX as u64;
/// The user properties that the node sets for a client that asks for them. A sender cannot forge them.
const METADATA_NAMES: [&str; 3] = ["group", "position", "sender"];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    /// At QoS 0.
    AwaitsWrite,
    AwaitsAck,
    Finished,
}

/// The deliveries after the last that the device has acknowledged. The ID of each determines its packet identifier.
#[derive(Default)]
pub(super) struct Window {
    acknowledged_id: DeliveryId,
    deliveries: VecDeque<Progress>,
}

fn get_packet_id(id: DeliveryId) -> NonZeroU16 {
    NonZeroU16::MIN.saturating_add(((id - 1) % PACKET_ID_COUNT) as u16)
}

impl Window {
    /// Handles a PUBACK. One for no open packet is ignored.
    pub fn finish_packet(&mut self, packet_id: NonZeroU16) {
        let index = (u64::from(packet_id.get()) - 1 + PACKET_ID_COUNT - self.acknowledged_id % PACKET_ID_COUNT)
            % PACKET_ID_COUNT;
        if let Some(progress @ Progress::AwaitsAck) = self.deliveries.get_mut(index as usize) {
            *progress = Progress::Finished;
        }
    }

    /// Returns the end of the finished prefix, if that has grown.
    pub fn poll_ack(&mut self, is_output_written: bool) -> Option<DeliveryId> {
        let is_finished = |progress: &&Progress| match progress {
            Progress::AwaitsWrite => is_output_written,
            Progress::AwaitsAck => false,
            Progress::Finished => true,
        };
        let count = self.deliveries.iter().take_while(is_finished).count();
        self.deliveries.drain(..count);
        self.acknowledged_id += count as u64;
        (count > 0).then_some(self.acknowledged_id)
    }
}

impl Connection {
    pub(super) fn handle_delivery(&mut self, now: Instant, id: DeliveryId, group: &GroupName, delivery: Delivery) {
        assert_eq!(
            id,
            self.window.acknowledged_id + self.window.deliveries.len() as u64 + 1,
            "deliveries are consecutive"
        );
        let notice = match delivery {
            Delivery::Message(message, options) => return self.send_message(id, group, &message, &options, false),
            Delivery::Value(message, options) => return self.send_message(id, group, &message, &[options], true),
            Delivery::Gap { first_sequence, last_sequence, reason } => {
                json!({ "group": group, "reason": reason, "first_sequence": first_sequence, "last_sequence": last_sequence })
            }
            Delivery::Removed { last_sequence } => {
                json!({ "group": group, "reason": "removed", "last_sequence": last_sequence })
            }
        };
        if self.filters.iter().all(|filter| filter.target.group != *group) {
            return self.window.deliveries.push_back(Progress::Finished);
        }
        if notice["reason"] == "removed" {
            self.filters.retain(|filter| filter.target.group != *group);
        }
        let publish = Publish {
            dup: false,
            retain: false,
            qos: QoS::AtLeastOnce,
            topic: GAP_TOPIC.into(),
            packet_id: Some(get_packet_id(id)),
            payload: notice.to_string().into(),
            properties: None,
        };
        let is_subscribed = self.filters.iter().any(|filter| *filter.text == *GAP_TOPIC);
        self.window.deliveries.push_back(Progress::AwaitsAck);
        if !is_subscribed || !self.codec.encode_packet(Packet::Publish(publish.into())) {
            self.end_session(now, format!("it has no subscription of {GAP_TOPIC} for the notice {notice}"));
        }
    }

    fn send_message(
        &mut self,
        id: DeliveryId,
        group: &GroupName,
        message: &DeviceMessage,
        options: &[u64],
        is_value: bool,
    ) {
        let publish = self.create_publish(id, group, message, options, is_value);
        let progress = publish.map_or(Progress::Finished, |publish| {
            let progress = if publish.packet_id.is_some() { Progress::AwaitsAck } else { Progress::AwaitsWrite };
            // MQTT requires that a message above the client's Maximum Packet Size is dropped.
            if self.codec.encode_packet(Packet::Publish(publish.into())) { progress } else { Progress::Finished }
        });
        self.window.deliveries.push_back(progress);
    }

    /// Returns the packet for `message`, unless the `options` of all matching filters exclude it.
    fn create_publish(
        &self,
        id: DeliveryId,
        group: &GroupName,
        message: &DeviceMessage,
        options: &[u64],
        is_value: bool,
    ) -> Option<Publish> {
        let options = options.iter().map(|&bits| FilterOptions(bits));
        let is_namespace = options.clone().any(|options| options.has_flag(FilterOptions::IS_NAMESPACE));
        let topic =
            sanitize_topic(join_topic(&self.policy.topic_prefix, group, &message.headers.subject, is_namespace));
        if self.has_revoked_filters && self.grant.check_subscribe(&topic).is_err() {
            return None;
        }
        let is_local = message.headers.session.as_deref() == Some(self.session.as_str());
        let options = options.filter(|options| {
            !(is_local && options.has_flag(FilterOptions::NO_LOCAL)
                || topic.starts_with('$') && options.has_flag(FilterOptions::SKIPS_SYSTEM_TOPICS))
        });
        let (published_qos, properties) = read_properties(message);
        let qos = options.clone().map(FilterOptions::get_qos).max()?.min(published_qos).min(MAX_QOS);
        let keeps_retain = options.clone().any(|options| options.has_flag(FilterOptions::RETAIN_AS_PUBLISHED));
        let mut properties =
            PublishProperties { subscription_ids: options.filter_map(FilterOptions::get_id).collect(), ..properties };
        if self.needs_metadata {
            add_metadata(&mut properties.user_properties, group, message);
        }
        Some(Publish {
            dup: false,
            retain: is_value || (message.is_retained && keeps_retain),
            qos,
            topic: topic.into(),
            packet_id: (qos > QoS::AtMostOnce).then(|| get_packet_id(id)),
            payload: message.payload.clone(),
            properties: Some(properties),
        })
    }
}

fn add_metadata(properties: &mut UserProperties, group: &GroupName, message: &DeviceMessage) {
    properties.retain(|(name, _)| !METADATA_NAMES.contains(&&**name));
    let user = message.headers.session.as_deref().and_then(find_session_user);
    let values = [Some(sanitize_topic(group.to_string())), Some(message.sequence.to_string()), user.map(Into::into)];
    properties
        .extend(METADATA_NAMES.into_iter().zip(values).filter_map(|(name, value)| Some((name.into(), value?.into()))));
}
