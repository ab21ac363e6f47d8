//! Sends a device's deliveries as PUBLISH packets, and turns their PUBACKs into cumulative acks.

use super::Connection;
use super::filters::{FilterOptions, has_filter};
use crate::exchanges::{FIRST_PACKET_ID, MAX_DELIVERY_COUNT, MAX_GROUP_COUNT};
use crate::message::read_properties;
use crate::topic::{GAP_TOPIC, join_topic, sanitize_topic};
use crate::user::find_session_user;
use listcast_edge::{Delivery, DeliveryId, DeviceMessage};
use listcast_group::{GroupName, Sequence};
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{Packet, PublishAck, PublishAck2, PublishAck2Reason, PublishProperties, QoS, UserProperties};
use serde_json::json;
use std::collections::VecDeque;
use std::num::NonZeroU16;
use std::time::Instant;

const PACKET_ID_COUNT: u64 = FIRST_PACKET_ID.get() as u64 - 1;
/// The user properties that the node sets for a client that asks for them. A sender cannot forge them.
const METADATA_NAMES: [&str; 3] = ["group", "position", "sender"];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    /// At QoS 0.
    AwaitsWrite,
    AwaitsAck,
    /// At QoS 2.
    AwaitsCompletion(NonZeroU16),
    Finished,
}

/// The deliveries after the last that the device has acknowledged. The ID of each determines its identifier at QoS 1.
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
        if let Some(progress @ Progress::AwaitsAck) = self.deliveries.get_mut(index as usize)
            && packet_id < FIRST_PACKET_ID
        {
            *progress = Progress::Finished;
        }
    }

    /// Returns the end of the finished prefix, if that has grown.
    pub fn poll_ack(&mut self, is_output_written: bool) -> Option<DeliveryId> {
        let is_finished = |progress: &&Progress| match progress {
            Progress::AwaitsWrite => is_output_written,
            Progress::AwaitsAck | Progress::AwaitsCompletion(_) => false,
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
        if self.exchanges.count_deliveries() >= MAX_DELIVERY_COUNT {
            return self.end_session(now, format!("{MAX_DELIVERY_COUNT} deliveries await their PUBCOMP"));
        }
        let notice = match delivery {
            Delivery::Message(message, options) => {
                return self.send_message((now, id), group, &message, &options, false);
            }
            Delivery::Value(message, options) => {
                return self.send_message((now, id), group, &message, &[options], true);
            }
            // A restore skips sequences even in the group that only stores the subscription of the gap topic.
            Delivery::Gap { .. } if group.as_str().starts_with(GAP_TOPIC) => {
                return self.window.deliveries.push_back(Progress::Finished);
            }
            Delivery::Gap { first_sequence, last_sequence, reason } => {
                self.pass_deliveries(group, last_sequence);
                json!({ "group": group, "reason": reason, "first_sequence": first_sequence, "last_sequence": last_sequence })
            }
            Delivery::Removed { last_sequence } => {
                self.pass_deliveries(group, Sequence::MAX);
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
        if !is_subscribed || !self.send_packet(Packet::Publish(publish.into())) {
            self.end_session(now, format!("it has no subscription of {GAP_TOPIC} for the notice {notice}"));
        }
    }

    fn send_message(
        &mut self,
        (now, id): (Instant, DeliveryId),
        group: &GroupName,
        message: &DeviceMessage,
        options: &[u64],
        is_value: bool,
    ) {
        // A value is not in the order of its group.
        let sequence = if is_value { 0 } else { message.sequence };
        self.pass_deliveries(group, sequence.saturating_sub(1));
        let time_ms = self.start_time.1 + (now - self.start_time.0).as_millis() as u64;
        let publish = self.create_publish(time_ms, group, message, options, is_value);
        let progress = publish.and_then(|publish| self.send_publish(id, (group.get_hash(), sequence), publish));
        self.window.deliveries.push_back(progress.unwrap_or(Progress::Finished));
        self.pass_deliveries(group, sequence);
    }

    /// Returns `None` if the client has the message already, or it exceeds the client's Maximum Packet Size. MQTT requires
    /// that such a message is dropped.
    fn send_publish(
        &mut self,
        id: DeliveryId,
        (group, sequence): (u64, Sequence),
        mut publish: Publish,
    ) -> Option<Progress> {
        let inherited_id = self.exchanges.resume_delivery(group, sequence);
        let (packet_id, progress) = match (inherited_id, publish.qos) {
            (Some(packet_id), _) => {
                (publish.dup, publish.qos) = (true, QoS::ExactlyOnce);
                (Some(packet_id), Progress::AwaitsCompletion(packet_id))
            }
            (None, QoS::AtMostOnce) => (None, Progress::AwaitsWrite),
            (None, QoS::AtLeastOnce) => (Some(get_packet_id(id)), Progress::AwaitsAck),
            (None, QoS::ExactlyOnce) if sequence > 0 && self.exchanges.is_received(group, sequence) => return None,
            (None, QoS::ExactlyOnce) => {
                let packet_id = self.exchanges.open_delivery(group, sequence);
                (Some(packet_id), Progress::AwaitsCompletion(packet_id))
            }
        };
        let is_sent = self.send_with_alias(Publish { packet_id, ..publish });
        match progress {
            Progress::AwaitsCompletion(packet_id) if !is_sent && inherited_id.is_none() => {
                self.exchanges.complete_delivery(packet_id)
            }
            Progress::AwaitsCompletion(packet_id) if !is_sent => {
                self.handle_received(PublishAck { packet_id, ..<_>::default() })
            }
            _ => {}
        }
        is_sent.then_some(progress)
    }

    /// The first topics get the client's aliases, and keep them.
    fn send_with_alias(&mut self, mut publish: Publish) -> bool {
        let index = self.aliased_topics.iter().take_while(|topic| **topic != publish.topic).count();
        if index >= self.max_alias_count.into() {
            return self.send_packet(Packet::Publish(publish.into()));
        }
        publish.properties.get_or_insert_default().topic_alias = NonZeroU16::new(index as u16 + 1);
        let topic = std::mem::take(&mut publish.topic);
        let new_topic = (index == self.aliased_topics.len()).then_some(topic);
        let is_sent = self
            .send_packet(Packet::Publish(Publish { topic: new_topic.clone().unwrap_or_default(), ..publish }.into()));
        self.aliased_topics.extend(new_topic.filter(|_| is_sent));
        is_sent
    }

    fn pass_deliveries(&mut self, group: &GroupName, sequence: Sequence) {
        let packet_ids = self.exchanges.pass_deliveries(group.get_hash(), sequence);
        self.send_releases(packet_ids);
    }

    pub(super) fn send_releases(&mut self, packet_ids: impl IntoIterator<Item = NonZeroU16>) {
        for packet_id in packet_ids {
            self.send_packet(Packet::PublishRelease(PublishAck2 { packet_id, ..<_>::default() }));
        }
    }

    pub(super) fn handle_received(&mut self, PublishAck { packet_id, reason_code, .. }: PublishAck) {
        if self.exchanges.count_groups() >= MAX_GROUP_COUNT {
            self.exchanges.forget_groups(|group| has_filter(&self.filters, group));
        }
        let is_open = self.exchanges.receive_delivery(packet_id);
        // The client's refusal ends the exchange.
        if reason_code as u8 >= 0x80 {
            return self.complete_delivery(packet_id);
        }
        let reason_code = if is_open { PublishAck2Reason::Success } else { PublishAck2Reason::PacketIdNotFound };
        self.send_packet(Packet::PublishRelease(PublishAck2 { packet_id, reason_code, ..<_>::default() }));
    }

    pub(super) fn complete_delivery(&mut self, packet_id: NonZeroU16) {
        self.exchanges.complete_delivery(packet_id);
        let mut deliveries = self.window.deliveries.iter_mut();
        deliveries
            .find(|progress| **progress == Progress::AwaitsCompletion(packet_id))
            .into_iter()
            .for_each(|progress| *progress = Progress::Finished);
    }

    /// Returns the packet for `message`, unless it has expired, or the `options` of all matching filters exclude it.
    fn create_publish(
        &self,
        time_ms: u64,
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
        let (published_qos, properties) = read_properties(message, time_ms).filter(|_| !message.is_deleted)?;
        let qos = options.clone().map(FilterOptions::get_qos).max()?.min(published_qos);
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
            packet_id: None,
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
