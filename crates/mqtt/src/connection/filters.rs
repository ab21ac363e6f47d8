//! The subscriptions of a session.

use super::Connection;
use super::requests::{Command, Request};
use crate::refusal::{Reason, Refusal};
use crate::topic::{GAP_TOPIC, Target, check_filter, find_target, join_topic};
use listcast_edge::{Filter, MAX_SUBSCRIPTION_COUNT, Subscribe, get_device_id};
use listcast_group::GroupName;
use rmqtt_codec::v5::{self, QoS, RetainHandling, SubscriptionOptions};
use std::num::NonZeroU32;
use std::time::Instant;

/// The [`Filter::options`] of a subscription. The bits are stored.
#[derive(Clone, Copy)]
pub(super) struct FilterOptions(pub u64);

impl FilterOptions {
    const QOS_MASK: u64 = 0b11;
    pub const NO_LOCAL: u64 = 1 << 2;
    pub const RETAIN_AS_PUBLISHED: u64 = 1 << 3;
    /// See [`Target::is_namespace`].
    pub const IS_NAMESPACE: u64 = 1 << 4;
    /// The filter starts with a wildcard, which matches no topic that starts with `$`.
    pub const SKIPS_SYSTEM_TOPICS: u64 = 1 << 5;
    const ID_SHIFT: u32 = 32;

    fn new(filter: &str, target: &Target, options: SubscriptionOptions, id: Option<NonZeroU32>) -> Self {
        let flags = [
            (options.no_local, Self::NO_LOCAL),
            (options.retain_as_published, Self::RETAIN_AS_PUBLISHED),
            (target.is_namespace, Self::IS_NAMESPACE),
            (filter.starts_with(['+', '#']), Self::SKIPS_SYSTEM_TOPICS),
        ];
        let flags = flags.into_iter().map(|(is_set, flag)| u64::from(is_set) * flag).sum::<u64>();
        let id = u64::from(id.map_or(0, NonZeroU32::get));
        Self(id << Self::ID_SHIFT | flags | u64::from(options.qos.value()))
    }

    pub fn has_flag(self, flag: u64) -> bool {
        self.0 & flag != 0
    }

    pub fn get_qos(self) -> QoS {
        QoS::try_from((self.0 & Self::QOS_MASK) as u8).unwrap_or(QoS::AtLeastOnce)
    }

    pub fn get_id(self) -> Option<NonZeroU32> {
        NonZeroU32::new((self.0 >> Self::ID_SHIFT) as u32)
    }
}

/// A filter that the session has, or has asked for.
pub(super) struct StoredFilter {
    pub text: Box<str>,
    pub target: Target,
}

/// Returns whether a group with the hash `group` has one of `filters`.
pub(super) fn has_filter(filters: &[StoredFilter], group: u64) -> bool {
    filters.iter().any(|filter| filter.target.group.get_hash() == group)
}

impl Connection {
    /// A subscription of the gap topic is stored like any other, in a group of the session's own that has no messages.
    fn get_gap_target(&self) -> Target {
        let group = format!("{GAP_TOPIC}/{}", get_device_id(&self.session)).parse().expect("the name is short");
        Target { group, subject: String::new(), is_namespace: false }
    }

    fn find_filter_target(&self, filter: &str) -> Result<Target, Refusal> {
        if filter == GAP_TOPIC {
            return Ok(self.get_gap_target());
        }
        check_filter(filter)?;
        self.grant.check_subscribe(filter)?;
        find_target(&self.policy.tenancy, &self.policy.topic_prefix, filter)
    }

    /// Takes the filters of the claimed session, and removes those that the token does not cover.
    pub(super) fn load_filters(&mut self, subscriptions: Vec<(GroupName, Filter)>) {
        self.filters.reserve_exact(subscriptions.len());
        for (group, Filter { pattern, options, .. }) in subscriptions {
            let is_namespace = FilterOptions(options).has_flag(FilterOptions::IS_NAMESPACE);
            let text = match group.as_str().starts_with(GAP_TOPIC) {
                true => GAP_TOPIC.into(),
                false => join_topic(&self.policy.topic_prefix, &group, &pattern, is_namespace),
            };
            if text == GAP_TOPIC || self.grant.check_subscribe(&text).is_ok() {
                self.filters
                    .push(StoredFilter { text: text.into(), target: Target { group, subject: pattern, is_namespace } });
            } else {
                self.has_revoked_filters = true;
                self.requests.push_request(Request::Revocation, Ok(Command::Unsubscribe(group, pattern)));
            }
        }
    }

    /// Ends the session if a change of the namespaces has moved the topics of a filter to another group.
    pub(super) fn verify_filters(&mut self, now: Instant) {
        let is_moved = |filter: &&StoredFilter| self.find_filter_target(&filter.text).as_ref() != Ok(&filter.target);
        if let Some(filter) = self.filters.iter().find(is_moved) {
            self.end_session(now, format!("the filter {:?} now belongs to another group", filter.text));
        }
    }

    fn check_filter_count(&self, count: usize) -> Result<(), Refusal> {
        Reason::ProtocolError.require(count > 0, format_args!("the packet has no filter"))?;
        let message = format_args!("a session has at most {MAX_SUBSCRIPTION_COUNT} subscriptions");
        Reason::QuotaExceeded.require(count <= MAX_SUBSCRIPTION_COUNT, message)
    }

    pub(super) fn handle_subscribe(&mut self, now: Instant, packet: v5::Subscribe) -> Result<(), Refusal> {
        let count = packet.topic_filters.len();
        self.check_filter_count(count)?;
        (0..count).try_for_each(|_| self.user.count_request(now, self.grant.max_rate))?;
        for (index, (filter, options)) in packet.topic_filters.into_iter().enumerate() {
            let is_new = self.filters.iter().all(|stored| *stored.text != *filter);
            let command = self.find_filter_target(&filter).and_then(|target| {
                if is_new {
                    self.check_filter_count(self.filters.len() + 1)?;
                    self.filters.reserve_exact(1);
                    self.filters.push(StoredFilter { text: (*filter).into(), target: target.clone() });
                }
                let needs_values = match options.retain_handling {
                    RetainHandling::AtSubscribe => true,
                    RetainHandling::AtSubscribeNew => is_new,
                    RetainHandling::NoAtSubscribe => false,
                };
                let options = FilterOptions::new(&filter, &target, options, packet.id).0;
                Ok(Command::Subscribe(Subscribe {
                    options,
                    needs_values,
                    ..Subscribe::new(target.group, target.subject)
                }))
            });
            let packet_id = (index + 1 == count).then_some(packet.packet_id);
            let request =
                Request::Subscribe { packet_id, qos: options.qos, new_filter: is_new.then(|| (*filter).into()) };
            self.requests.push_request(request, command);
        }
        self.write_answers(now);
        Ok(())
    }

    pub(super) fn handle_unsubscribe(&mut self, now: Instant, packet: v5::Unsubscribe) -> Result<(), Refusal> {
        let count = packet.topic_filters.len();
        self.check_filter_count(count)?;
        (0..count).try_for_each(|_| self.user.count_request(now, self.grant.max_rate))?;
        for (index, filter) in packet.topic_filters.into_iter().enumerate() {
            let request = Request::Unsubscribe { packet_id: (index + 1 == count).then_some(packet.packet_id) };
            match self.filters.iter().position(|stored| *stored.text == *filter) {
                Some(index) => {
                    let Target { group, subject, .. } = self.filters.remove(index).target;
                    self.requests.push_request(request, Ok(Command::Unsubscribe(group, subject)));
                }
                None => self.requests.push_answered(request, false),
            }
        }
        self.write_answers(now);
        Ok(())
    }
}
