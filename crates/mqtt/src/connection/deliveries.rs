//! Sends a device's deliveries as PUBLISH packets, and turns their PUBACKs into cumulative acks.

use super::filters::{FilterOptions, is_gap_group};
use super::{Connection, Phase};
use crate::exchanges::{MAX_GROUP_COUNT, RESTORE_PACKET_ID};
use crate::message::read_properties;
use crate::topic::{GAP_TOPIC, join_topic, sanitize_topic};
use crate::user::find_session_user;
use listcast_edge::{Delivery, DeliveryId, DeviceCommand, DeviceMessage, MAX_WINDOW};
use listcast_group::{GroupName, Sequence};
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{Packet, PublishAck, PublishAck2, PublishAck2Reason, PublishProperties, QoS, UserProperties};
use serde_json::json;
use std::collections::VecDeque;
use std::num::NonZeroU16;
use std::time::Instant;

/// A connection reserves twice as many identifiers at QoS 1 as its window needs, and at least this many.
const MIN_PACKET_ID_COUNT: u16 = 256;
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
pub(super) struct Window {
    acknowledged_id: DeliveryId,
    deliveries: VecDeque<Progress>,
    /// The later ones, which wait for room in the output, for an identifier, or for a SUBACK.
    unsent: VecDeque<(GroupName, Delivery)>,
    /// The connection's identifiers at QoS 1, once it has reserved them.
    first_packet_id: Option<NonZeroU16>,
    packet_id_count: u16,
    receive_maximum: u16,
}

impl Window {
    pub fn new(size: u32, receive_maximum: u16) -> Self {
        let (deliveries, unsent) = Default::default();
        let packet_id_count = MIN_PACKET_ID_COUNT.max(2 * size as u16);
        Self { acknowledged_id: 0, deliveries, unsent, first_packet_id: None, packet_id_count, receive_maximum }
    }

    /// Handles a PUBACK. One for no open packet is ignored.
    fn finish_packet(&mut self, packet_id: NonZeroU16) {
        let offset = self.first_packet_id.and_then(|first| packet_id.get().checked_sub(first.get()));
        let Some(offset) = offset.filter(|&offset| offset < self.packet_id_count) else { return };
        let count = u64::from(self.packet_id_count);
        let index = (u64::from(offset) + count - self.acknowledged_id % count) % count;
        if let Some(progress @ Progress::AwaitsAck) = self.deliveries.get_mut(index as usize) {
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
    /// A client counts the identifiers that it holds toward its Receive Maximum, so their messages need room in that.
    pub(super) fn create_start_command(&self) -> DeviceCommand {
        let max_held_count = MAX_WINDOW.min(self.window.receive_maximum.into());
        DeviceCommand::StartDeliveries { open_groups: self.exchanges.list_open_groups(), max_held_count }
    }

    /// Releases the inherited identifiers of `group` that no waiting delivery will repeat or pass.
    pub(super) fn finish_repetitions(&mut self, group: u64) {
        let last_sequence = self.window.unsent.iter().rev().find_map(|(name, delivery)| match delivery {
            Delivery::Message(message, _) if name.get_hash() == group => Some(message.sequence),
            _ => None,
        });
        let packet_ids = self.exchanges.pass_later_deliveries(group, last_sequence.unwrap_or(0));
        self.send_releases(packet_ids);
    }

    pub(super) fn handle_delivery(&mut self, now: Instant, id: DeliveryId, group: GroupName, delivery: Delivery) {
        let Window { acknowledged_id, deliveries, unsent, .. } = &mut self.window;
        assert_eq!(id, *acknowledged_id + (deliveries.len() + unsent.len()) as u64 + 1, "deliveries are consecutive");
        unsent.push_back((group, delivery));
        self.send_deliveries(now);
    }

    /// Drops the payload of the delivery `id`, unless its packet is in the output already.
    pub(super) fn handle_deletion(&mut self, id: DeliveryId) {
        let Window { acknowledged_id, deliveries, unsent, .. } = &mut self.window;
        let index = id.checked_sub(*acknowledged_id + deliveries.len() as u64 + 1);
        if let Some((_, Delivery::Message(message, _) | Delivery::Value(message, _))) =
            index.and_then(|index| unsent.get_mut(index as usize))
        {
            let DeviceMessage { sequence, sender, is_retained, saved_at_ms, .. } = **message;
            let (headers, payload) = Default::default();
            *message =
                DeviceMessage { sequence, sender, headers, is_retained, payload, saved_at_ms, is_deleted: true }.into();
        }
    }

    pub(super) fn handle_ack(&mut self, packet_id: NonZeroU16) {
        if packet_id == RESTORE_PACKET_ID && self.exchanges.find_restore_reason().is_some() {
            self.exchanges.mark_restore_reported();
            self.needs_start = true;
        }
        self.window.finish_packet(packet_id);
    }

    /// Sends the waiting deliveries while the output has room. They have a queue of their own, so that they delay no answer.
    pub(super) fn send_deliveries(&mut self, now: Instant) {
        while matches!(self.phase, Phase::Open)
            && self.has_output_room()
            && let Some((group, delivery)) = self.window.unsent.pop_front()
        {
            // A SUBACK after the notice would confirm a filter that the removal has ended. Before protocol version 6, a
            // subscribe may wait for the notice's ack.
            if matches!(delivery, Delivery::Removed { .. })
                && self.policy.is_version_6_active
                && self.requests.has_pending_suback(group.get_hash())
            {
                return self.window.unsent.push_front((group, delivery));
            }
            let options = match &delivery {
                Delivery::Message(_, options) => &options[..],
                Delivery::Value(_, options) => std::slice::from_ref(options),
                Delivery::Gap { .. } | Delivery::Removed { .. } => &[],
            };
            let is_exactly_once = options.iter().any(|&bits| FilterOptions(bits).get_qos() == QoS::ExactlyOnce);
            if is_exactly_once {
                let packet_ids = self.exchanges.release_unknown_ids();
                self.send_releases(packet_ids);
                if !self.exchanges.has_free_id() && !self.is_inherited(&group, &delivery) {
                    return self.window.unsent.push_front((group, delivery));
                }
            }
            self.send_delivery(now, &group, delivery);
        }
        if self.window.unsent.is_empty() {
            self.window.unsent.shrink_to(1);
        }
    }

    fn is_inherited(&self, group: &GroupName, delivery: &Delivery) -> bool {
        let Delivery::Message(message, _) = delivery else { return false };
        self.exchanges.find_inherited_id(group.get_hash(), message.sequence).is_some()
    }

    /// Returns the first of the connection's identifiers at QoS 1.
    pub(super) fn reserve_packet_ids(&mut self) -> NonZeroU16 {
        let Window { first_packet_id, packet_id_count, .. } = &mut self.window;
        *first_packet_id.get_or_insert_with(|| self.exchanges.reserve_packet_ids(*packet_id_count))
    }

    /// Returns the identifier that the next delivery has at QoS 1.
    fn get_packet_id(&mut self) -> NonZeroU16 {
        let Window { acknowledged_id, ref deliveries, packet_id_count, .. } = self.window;
        let offset = (acknowledged_id + deliveries.len() as u64) % u64::from(packet_id_count);
        self.reserve_packet_ids().saturating_add(offset as u16)
    }

    fn send_delivery(&mut self, now: Instant, group: &GroupName, delivery: Delivery) {
        let notice = match delivery {
            Delivery::Message(message, options) => {
                return self.send_message(now, group, &message, &options, false);
            }
            Delivery::Value(message, options) => {
                return self.send_message(now, group, &message, &[options], true);
            }
            // A restore skips sequences even in the group that only stores the subscription of the gap topic.
            Delivery::Gap { .. } if is_gap_group(group) => {
                return self.window.deliveries.push_back(Progress::Finished);
            }
            // A backup may have the session's filter without its membership.
            Delivery::Removed { .. } if is_gap_group(group) => {
                self.renew_gap_subscription();
                return self.window.deliveries.push_back(Progress::Finished);
            }
            Delivery::Gap { first_sequence, last_sequence, reason } => {
                self.pass_deliveries(group, last_sequence);
                json!({ "group": group, "reason": reason, "first_sequence": first_sequence, "last_sequence": last_sequence })
            }
            Delivery::Removed { last_sequence } => {
                self.pass_deliveries(group, last_sequence.unwrap_or(Sequence::MAX));
                json!({ "group": group, "reason": "removed", "last_sequence": last_sequence })
            }
        };
        let packet_id = self.get_packet_id();
        self.window.deliveries.push_back(Progress::AwaitsAck);
        self.send_notice(now, packet_id, &notice);
    }

    /// Ends the session if the client cannot get `notice`.
    pub(super) fn send_notice(&mut self, now: Instant, packet_id: NonZeroU16, notice: &serde_json::Value) {
        let publish = Publish {
            dup: false,
            retain: false,
            qos: QoS::AtLeastOnce,
            topic: GAP_TOPIC.into(),
            packet_id: Some(packet_id),
            payload: notice.to_string().into(),
            properties: None,
        };
        let is_subscribed = self.is_gap_subscribed || self.requests.has_gap_subscribe();
        if !is_subscribed || !self.send_packet(Packet::Publish(publish.into())) {
            self.end_session(now, format!("it has no subscription of {GAP_TOPIC} for the notice {notice}"));
        }
    }

    fn send_message(
        &mut self,
        now: Instant,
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
        let progress = publish.and_then(|publish| self.send_publish((group.get_hash(), sequence), publish));
        self.window.deliveries.push_back(progress.unwrap_or(Progress::Finished));
        self.pass_deliveries(group, sequence);
    }

    /// Returns `None` if the client has the message already, or it exceeds the client's Maximum Packet Size. MQTT requires
    /// that such a message is dropped.
    fn send_publish(&mut self, (group, sequence): (u64, Sequence), mut publish: Publish) -> Option<Progress> {
        let inherited_id = self.exchanges.resume_delivery(group, sequence);
        let (packet_id, progress) = match (inherited_id, publish.qos) {
            (Some(packet_id), _) => {
                (publish.dup, publish.qos) = (true, QoS::ExactlyOnce);
                (Some(packet_id), Progress::AwaitsCompletion(packet_id))
            }
            (None, QoS::AtMostOnce) => (None, Progress::AwaitsWrite),
            (None, QoS::AtLeastOnce) => (Some(self.get_packet_id()), Progress::AwaitsAck),
            (None, QoS::ExactlyOnce) if sequence > 0 && self.exchanges.is_received(group, sequence) => return None,
            // A value that precedes an open delivery is a repetition, for which the client may have no room at QoS 2.
            (None, QoS::ExactlyOnce) if sequence == 0 && self.exchanges.is_group_open(group) => {
                publish.qos = QoS::AtLeastOnce;
                (Some(self.get_packet_id()), Progress::AwaitsAck)
            }
            (None, QoS::ExactlyOnce) => {
                let packet_id = self.exchanges.open_delivery(group, sequence, self.next_key);
                (Some(packet_id), Progress::AwaitsCompletion(packet_id))
            }
        };
        let is_sent = self.send_with_alias(Publish { packet_id, ..publish });
        match progress {
            Progress::AwaitsCompletion(packet_id) if !is_sent && inherited_id.is_none() => {
                self.exchanges.cancel_delivery(packet_id)
            }
            Progress::AwaitsCompletion(packet_id) if !is_sent => {
                let packet_ids = self.exchanges.abandon_repetition(packet_id);
                self.send_releases(packet_ids);
            }
            _ => {}
        }
        is_sent.then_some(progress)
    }

    /// The first topics get the client's aliases, and keep them.
    fn send_with_alias(&mut self, publish: Publish) -> bool {
        let index = self.aliased_topics.iter().take_while(|topic| **topic != publish.topic).count();
        if index < self.max_alias_count.into() {
            let new_topic = (index == self.aliased_topics.len()).then(|| publish.topic.clone());
            let mut aliased = Publish { topic: new_topic.clone().unwrap_or_default(), ..publish.clone() };
            aliased.properties.get_or_insert_default().topic_alias = NonZeroU16::new(index as u16 + 1);
            if self.send_packet(Packet::Publish(aliased.into())) {
                self.aliased_topics.extend(new_topic);
                return true;
            }
        }
        // The alias may have made the packet too large.
        self.send_packet(Packet::Publish(publish.into()))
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
        let group_count = self.exchanges.count_groups();
        let is_open = self.exchanges.receive_delivery(packet_id);
        // The answer shows which groups can be forgotten.
        if self.exchanges.count_groups() > group_count.max(MAX_GROUP_COUNT) {
            self.requests.push_listing();
        }
        // The client's refusal ends the exchange.
        if reason_code as u8 >= 0x80 {
            self.complete_delivery(packet_id);
        } else {
            let reason_code = if is_open { PublishAck2Reason::Success } else { PublishAck2Reason::PacketIdNotFound };
            self.send_packet(Packet::PublishRelease(PublishAck2 { packet_id, reason_code, ..<_>::default() }));
        }
        let packet_ids = self.exchanges.release_abandoned_ids();
        self.send_releases(packet_ids);
    }

    pub(super) fn complete_delivery(&mut self, packet_id: NonZeroU16) {
        if !self.exchanges.complete_delivery(packet_id) {
            return;
        }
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
        let is_local = message.sender == self.device;
        let options = options.filter(|options| {
            !(is_local && options.has_flag(FilterOptions::NO_LOCAL)
                || topic.starts_with('$') && options.has_flag(FilterOptions::SKIPS_SYSTEM_TOPICS))
        });
        // A delivery at QoS 2 that has started does not expire.
        let is_started = || !is_value && self.exchanges.find_inherited_id(group.get_hash(), message.sequence).is_some();
        let (published_qos, properties) =
            read_properties(message, time_ms, is_started).filter(|_| !message.is_deleted)?;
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
