//! What a client knows about the filters of its session. A request takes effect between its packet and its answer.

use std::collections::VecDeque;
use std::ops::Range;

use listcast_edge::matches_subject;
use rmqtt_codec::v5::{QoS, RetainHandling, Subscribe, SubscribeAck, Unsubscribe};

use super::log::{Save, get_group};
use crate::history::Stamp;
use crate::mqtt::{ConnectionNumber, GAP_TOPIC};

/// One filter of one SUBSCRIBE.
#[derive(Debug)]
pub struct Filter<'a> {
    pub text: &'a str,
    pub connection: ConnectionNumber,
    pub needs_values: bool,
    /// The lowest QoS of any SUBSCRIBE of `text` that may apply to its messages.
    min_qos: QoS,
    /// It may exist from its SUBSCRIBE until the next UNSUBACK.
    pub request_stamp: Stamp,
    removal_stamp: Option<Stamp>,
    /// It is owed the messages from its SUBACK until the next UNSUBSCRIBE, unless it is revoked.
    pub answer_stamp: Option<Stamp>,
    pub end_stamp: Option<Stamp>,
}

impl Filter<'_> {
    pub fn is_active(&self) -> bool {
        self.answer_stamp.is_some() && self.end_stamp.is_none()
    }

    pub fn matches_topic(&self, topic: &str) -> bool {
        matches_subject(self.text, topic)
    }
}

#[derive(Default)]
pub struct Filters<'a> {
    pub list: Vec<Filter<'a>>,
    /// The indexes of the filters of each unanswered SUBSCRIBE of the present connection.
    subscribes: VecDeque<Range<usize>>,
    unsubscribes: VecDeque<(Stamp, &'a Unsubscribe)>,
    /// The filters before this index belong to sessions that have ended.
    first_index: usize,
}

impl<'a> Filters<'a> {
    pub fn iter(&self) -> impl Iterator<Item = &Filter<'a>> {
        self.list[self.first_index..].iter()
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = &mut Filter<'a>> {
        self.list[self.first_index..].iter_mut()
    }

    /// Starts a connection whose token allows no filter in `denied_group`.
    pub fn start_connection(&mut self, denied_group: Option<&str>) {
        (self.subscribes, self.unsubscribes) = Default::default();
        for filter in self.iter_mut().filter(|filter| Some(get_group(filter.text)) == denied_group) {
            filter.answer_stamp = None;
        }
    }

    /// Keeps only the filters of the connection `number`.
    pub fn start_session(&mut self, number: ConnectionNumber) {
        self.first_index = self.list.partition_point(|filter| filter.connection < number);
    }

    pub fn handle_subscribe(&mut self, stamp: Stamp, connection: ConnectionNumber, packet: &'a Subscribe) {
        self.subscribes.push_back(self.list.len()..self.list.len() + packet.topic_filters.len());
        for (text, options) in &packet.topic_filters {
            self.iter_mut()
                .filter(|filter| filter.text == &**text)
                .for_each(|filter| filter.min_qos = filter.min_qos.min(options.qos));
            self.list.push(Filter {
                text,
                connection,
                needs_values: options.retain_handling == RetainHandling::AtSubscribe,
                min_qos: options.qos,
                request_stamp: stamp,
                removal_stamp: None,
                answer_stamp: None,
                end_stamp: None,
            });
        }
    }

    /// Returns the index of each filter with its reason code.
    pub fn handle_suback(&mut self, stamp: Stamp, packet: &SubscribeAck) -> Vec<(usize, u8)> {
        let indexes = self.subscribes.pop_front().unwrap_or_default();
        let codes = Vec::from_iter(indexes.zip(packet.status.iter().map(|&code| code as u8)));
        for &(index, code) in &codes {
            let filter = &mut self.list[index];
            *if code < 0x80 { &mut filter.answer_stamp } else { &mut filter.removal_stamp } = Some(stamp);
        }
        codes
    }

    pub fn handle_unsubscribe(&mut self, stamp: Stamp, packet: &'a Unsubscribe) {
        self.unsubscribes.push_back((stamp, packet));
        for filter in self.iter_mut().filter(|filter| packet.topic_filters.iter().any(|text| text == filter.text)) {
            filter.end_stamp.get_or_insert(stamp);
        }
    }

    pub fn handle_unsuback(&mut self, stamp: Stamp) {
        let Some((request_stamp, packet)) = self.unsubscribes.pop_front() else { return };
        for filter in self.iter_mut().filter(|filter| filter.request_stamp < request_stamp) {
            if packet.topic_filters.iter().any(|text| text == filter.text) {
                filter.removal_stamp.get_or_insert(stamp);
            }
        }
    }

    /// Handles the notice of a removal. It may be late or repeated, so any of the group's filters may still exist.
    /// Only with `has_version_5_rules` may it precede the SUBACK of a filter that it has ended.
    pub fn handle_removal(&mut self, group: &str, has_version_5_rules: bool) {
        let first_pending = self.subscribes.front().filter(|_| !has_version_5_rules).map(|indexes| indexes.start);
        let end_index = first_pending.unwrap_or(self.list.len());
        for filter in self.list[self.first_index..end_index].iter_mut().filter(|next| get_group(next.text) == group) {
            (filter.answer_stamp, filter.end_stamp) = (None, Some(filter.request_stamp));
        }
    }

    /// Returns whether a filter may have existed when `save` was saved.
    pub fn may_select(&self, save: Save) -> bool {
        self.iter().any(|filter| {
            filter.request_stamp < save.end
                && filter.removal_stamp.is_none_or(|stamp| save.message.start < stamp)
                && filter.matches_topic(save.message.topic)
        })
    }

    /// Returns the lowest QoS with which the session must get `save`, if it must.
    pub fn find_owed_qos(&self, save: Save, needs_active_filter: bool) -> Option<QoS> {
        let filters = self.iter().filter(|filter| {
            filter.answer_stamp.is_some_and(|stamp| stamp < save.message.start)
                && filter.end_stamp.is_none_or(|stamp| save.end < stamp && !needs_active_filter)
                && filter.matches_topic(save.message.topic)
        });
        filters.map(|filter| filter.min_qos.min(save.message.qos)).max()
    }

    /// Returns whether the session had the filter of the notices before any other.
    pub fn has_gap_filter(&self) -> bool {
        let answer_stamp = self.iter().filter(|filter| filter.text == GAP_TOPIC).find_map(|filter| filter.answer_stamp);
        self.iter()
            .all(|filter| filter.text == GAP_TOPIC || answer_stamp.is_some_and(|stamp| stamp < filter.request_stamp))
    }
}
