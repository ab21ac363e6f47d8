//! Translates the subscriptions of a session. Only its edge has a list of them.

use super::requests::{Command, Request};
use super::{Connection, Phase};
use crate::refusal::{Reason, Refusal};
use crate::topic::{GAP_TOPIC, Target, check_filter, find_parent_target, find_target, has_moved_since, join_topic};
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
    /// See [`find_parent_target`].
    const IS_PARENT: u64 = 1 << 6;
    /// The topic version at the subscribe has the bits between the flags and the identifier.
    const VERSION_SHIFT: u32 = 8;
    const MAX_VERSION: u32 = u32::MAX >> Self::VERSION_SHIFT;
    const ID_SHIFT: u32 = 32;

    fn new(
        filter: &str,
        target: &Target,
        options: SubscriptionOptions,
        id: Option<NonZeroU32>,
        topic_version: u32,
    ) -> Self {
        let flags = [
            (options.no_local, Self::NO_LOCAL),
            (options.retain_as_published, Self::RETAIN_AS_PUBLISHED),
            (target.is_namespace, Self::IS_NAMESPACE),
            (filter.starts_with(['+', '#']), Self::SKIPS_SYSTEM_TOPICS),
        ];
        let flags = flags.into_iter().map(|(is_set, flag)| u64::from(is_set) * flag).sum::<u64>();
        let id = u64::from(id.map_or(0, NonZeroU32::get));
        let version = u64::from(topic_version.min(Self::MAX_VERSION));
        Self(id << Self::ID_SHIFT | version << Self::VERSION_SHIFT | flags | u64::from(options.qos.value()))
    }

    pub fn has_flag(self, flag: u64) -> bool {
        self.0 & flag != 0
    }

    pub fn get_qos(self) -> QoS {
        QoS::try_from((self.0 & Self::QOS_MASK) as u8).unwrap_or(QoS::AtLeastOnce)
    }

    fn get_topic_version(self) -> u32 {
        self.0 as u32 >> Self::VERSION_SHIFT
    }

    pub fn get_id(self) -> Option<NonZeroU32> {
        NonZeroU32::new((self.0 >> Self::ID_SHIFT) as u32)
    }
}

/// Returns a test of whether a group with a given hash has one of `filters`.
pub(super) fn create_group_test(filters: &[(GroupName, Filter)]) -> impl Fn(u64) -> bool {
    |hash| filters.iter().any(|(group, _)| group.get_hash() == hash)
}

pub(super) fn is_gap_group(group: &GroupName) -> bool {
    group.as_str().starts_with(GAP_TOPIC)
}

impl Connection {
    /// A subscription of the gap topic is stored like any other, in a group of the session's own that has no messages.
    fn get_gap_target(&self) -> Target {
        let group = format!("{GAP_TOPIC}/{}", get_device_id(&self.session)).parse().expect("the name is short");
        Target { group, subject: String::new(), is_namespace: false }
    }

    /// Stores the subscription of the gap topic again, unless the client is ending it.
    pub(super) fn renew_gap_subscription(&mut self) {
        if self.is_gap_subscribed && !self.requests.has_gap_unsubscribe() {
            let Target { group, subject, .. } = self.get_gap_target();
            let request = Subscribe { needs_values: false, ..Subscribe::new(group, subject) };
            self.requests.push_request(Request::Internal, Ok(Command::Subscribe(request)));
        }
    }

    fn find_filter_target(&self, filter: &str) -> Result<Target, Refusal> {
        if filter == GAP_TOPIC {
            return Ok(self.get_gap_target());
        }
        check_filter(filter)?;
        find_target(&self.policy.tenancy, &self.policy.topic_prefix, filter)
    }

    /// An earlier release would take the second filter for one that has moved.
    fn find_parent_target(&self, filter: &str) -> Option<Target> {
        let is_allowed = self.policy.is_version_6_active && check_filter(filter).is_ok();
        is_allowed.then(|| find_parent_target(&self.policy.tenancy, &self.policy.topic_prefix, filter))?
    }

    fn check_subscribe(&self, filter: &str) -> Result<(), Refusal> {
        if filter == GAP_TOPIC {
            Ok(())
        } else {
            check_filter(filter).and_then(|()| self.grant.check_subscribe(filter))
        }
    }

    /// Returns the text with which the client has subscribed to `filter`, and its target at that time.
    fn describe_filter(&self, group: &GroupName, filter: &Filter) -> (String, Target) {
        let is_namespace = FilterOptions(filter.options).has_flag(FilterOptions::IS_NAMESPACE);
        let text = match is_gap_group(group) {
            true => GAP_TOPIC.into(),
            false => join_topic(&self.policy.topic_prefix, group, &filter.pattern, is_namespace),
        };
        (text, Target { group: group.clone(), subject: filter.pattern.clone(), is_namespace })
    }

    /// Drops those of the session's `filters` that the token does not cover, and returns the others.
    pub(super) fn revoke_filters(&mut self, mut filters: Vec<(GroupName, Filter)>) -> Vec<(GroupName, Filter)> {
        filters.retain(|(group, filter)| {
            let (text, Target { group, subject, .. }) = self.describe_filter(group, filter);
            let is_kept =
                filter.get_last_sequence().is_none() || text == GAP_TOPIC || self.grant.check_subscribe(&text).is_ok();
            if !is_kept {
                self.requests.push_request(Request::Internal, Ok(Command::Revoke(group, Some(subject))));
            }
            is_kept
        });
        filters
    }

    /// Returns why the session must end, if a change of the namespaces has moved one of `filters` to another group.
    pub(super) fn find_moved_filter(&self, filters: &[(GroupName, Filter)]) -> Option<String> {
        filters.iter().filter(|(_, filter)| filter.end.is_none()).find_map(|(group, filter)| {
            let ((text, target), options) = (self.describe_filter(group, filter), FilterOptions(filter.options));
            // A parent's filter moves only with its namespace's.
            let is_moved = !options.has_flag(FilterOptions::IS_PARENT)
                && !is_gap_group(group)
                && (self.find_filter_target(&text).as_ref() != Ok(&target)
                    || has_moved_since(&self.policy.tenancy, options.get_topic_version(), &target));
            is_moved.then(|| format!("a change of the namespaces has moved the filter {text:?} to another group"))
        })
    }

    pub(super) fn handle_filters(&mut self, now: Instant, token: u64, filters: &[(GroupName, Filter)]) {
        self.exchanges.forget_groups(create_group_test(filters));
        match (self.find_moved_filter(filters), &mut self.phase) {
            (None, _) => {}
            (cause, Phase::Claiming(claim)) => claim.end_cause = cause,
            (Some(cause), _) => self.end_session(now, cause),
        }
        self.handle_answer(now, token, Ok(true));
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
            let topic_version = self.policy.tenancy.get_topic_version();
            let create_command = |target: Target, flags: u64| {
                Command::Subscribe(Subscribe {
                    options: FilterOptions::new(&filter, &target, options, packet.id, topic_version).0 | flags,
                    needs_values: options.retain_handling != RetainHandling::NoAtSubscribe,
                    repeats_values: options.retain_handling == RetainHandling::AtSubscribe,
                    ..Subscribe::new(target.group, target.subject)
                })
            };
            let target = self.check_subscribe(&filter).and_then(|()| self.find_filter_target(&filter));
            if let Some(parent) = self.find_parent_target(&filter).filter(|_| target.is_ok()) {
                let request = Request::ParentSubscribe { group_hash: parent.group.get_hash() };
                self.requests.push_request(request, Ok(create_command(parent, FilterOptions::IS_PARENT)));
            }
            let group_hash = target.as_ref().ok().map(|target| target.group.get_hash());
            let command = target.map(|target| create_command(target, 0));
            let packet_id = (index + 1 == count).then_some(packet.packet_id);
            let request =
                Request::Subscribe { packet_id, qos: options.qos, is_gap_topic: filter == GAP_TOPIC, group_hash };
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
            let packet_id = (index + 1 == count).then_some(packet.packet_id);
            let request = Request::Unsubscribe { packet_id, is_gap_topic: filter == GAP_TOPIC };
            if let Some(Target { group, subject, .. }) = self.find_parent_target(&filter) {
                self.requests.push_request(Request::Internal, Ok(Command::Unsubscribe(group, subject)));
            }
            match self.find_filter_target(&filter) {
                Ok(Target { group, subject, .. }) => {
                    self.requests.push_request(request, Ok(Command::Unsubscribe(group, subject)));
                }
                Err(_) => self.requests.push_answered(request, false),
            }
        }
        self.write_answers(now);
        Ok(())
    }
}
