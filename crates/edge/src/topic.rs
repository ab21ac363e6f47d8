//! Splits a topic into a group and a subject, by the namespaces.

use crate::subject::{EMPTY_LEVEL, check_subject, get_value_key};
use listcast_directory::{Tenancy, TopicRule};
use listcast_group::device::{AUTOMATIC_ADMIN, DeviceSend, RESERVED_PREFIX};
use listcast_group::headers::{Headers, strip_headers};
use listcast_group::{ErrorCode, GroupName, OperationError};
use std::collections::{BTreeMap, BTreeSet};

/// The topics with an empty first level share this group, because no name is empty.
const ROOT_RULE: TopicRule = TopicRule { prefix: "/", level_count: 0 };

/// A topic or a topic filter after its split.
#[derive(Debug, PartialEq, Eq)]
pub struct SplitTopic<'a> {
    /// It may be too long for a name.
    pub group: &'a str,
    /// The subject or the pattern.
    pub subject: String,
    /// Whether the group's name is the prefix of its namespace, which no separator follows.
    pub is_namespace: bool,
}

/// Says that the group and the subject of a publication come from a topic, and must follow the namespaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TopicOrigin {
    /// See [`SplitTopic::is_namespace`].
    pub is_namespace: bool,
    /// The [`Tenancy::get_topic_version`] of the split.
    pub topic_version: u32,
}

/// Splits `name`, whose namespace has `rule`.
pub fn split_topic<'a>(rule: Option<TopicRule>, name: &'a str) -> SplitTopic<'a> {
    let TopicRule { prefix, level_count } =
        rule.unwrap_or(if name.starts_with('/') { ROOT_RULE } else { TopicRule { prefix: "", level_count: 1 } });
    let group_bytes = name.split('/').take(level_count).map(|level| level.len() + 1).sum::<usize>().saturating_sub(1);
    let is_namespace = group_bytes < prefix.len();
    let (group, rest) = name.split_at(group_bytes.max(prefix.len()));
    let subject = match if is_namespace { Some(rest) } else { rest.strip_prefix('/') } {
        Some(rest) if rest.split('/').next() == Some("") => [EMPTY_LEVEL, rest].concat(),
        subject => subject.unwrap_or_default().to_owned(),
    };
    SplitTopic { group, subject, is_namespace }
}

/// Reverses [`split_topic`].
pub fn join_topic(group: &GroupName, subject: &str, is_namespace: bool) -> String {
    let separator = if is_namespace || subject.is_empty() { "" } else { "/" };
    [group.as_str(), separator, subject.strip_prefix(EMPTY_LEVEL).unwrap_or(subject)].concat()
}

/// Splits the topic of `send` to `group` again, and returns its origin by `tenancy`.
pub(crate) fn move_send(
    tenancy: &Tenancy,
    (group, send): (&mut GroupName, &mut DeviceSend),
    is_namespace: bool,
) -> Result<TopicOrigin, OperationError> {
    let headers = Headers::decode_prefix(AUTOMATIC_ADMIN, &send.payload).unwrap_or_default();
    let topic = join_topic(group, &headers.subject, is_namespace);
    let is_namespace = apply_rule(tenancy.find_topic_rule(&topic), (&topic, headers), (group, send))?;
    Ok(TopicOrigin { is_namespace, topic_version: tenancy.get_topic_version() })
}

/// Returns `send` as each other group would have it that its topic may have had since the topic version of `origin`. A
/// change does not record the earlier number of levels, so that is each number.
pub(crate) fn list_earlier_sends(
    tenancy: &Tenancy,
    (group, send): (&GroupName, &DeviceSend),
    origin: TopicOrigin,
) -> Vec<(GroupName, DeviceSend)> {
    let headers = Headers::decode_prefix(AUTOMATIC_ADMIN, &send.payload).unwrap_or_default();
    let topic = join_topic(group, &headers.subject, origin.is_namespace);
    let prefixes = tenancy.iter_topic_changes(origin.topic_version).map(|change| change.prefix.as_str());
    let prefixes = BTreeSet::from_iter(prefixes.filter(|prefix| topic.starts_with(prefix)));
    let level_counts = 0..=topic.split('/').count();
    let rules = prefixes.iter().flat_map(|&prefix| {
        level_counts.clone().map(move |level_count| Some(TopicRule { prefix, level_count })).chain([None])
    });
    let sends = rules.filter_map(|rule| {
        let (mut earlier_group, mut earlier_send) = (group.clone(), send.clone());
        apply_rule(rule, (&topic, headers.clone()), (&mut earlier_group, &mut earlier_send)).ok()?;
        (earlier_group != *group).then_some((earlier_group, earlier_send))
    });
    BTreeMap::from_iter(sends).into_iter().collect()
}

/// Gives `send`, which has `headers`, the group and the subject of `topic` under `rule`. Returns
/// [`SplitTopic::is_namespace`].
fn apply_rule(
    rule: Option<TopicRule>,
    (topic, headers): (&str, Headers),
    (group, send): (&mut GroupName, &mut DeviceSend),
) -> Result<bool, OperationError> {
    let SplitTopic { group: name, subject, is_namespace } = split_topic(rule, topic);
    check_subject(&subject)?;
    *group = name.parse().ok().filter(|_| !name.starts_with(RESERVED_PREFIX)).ok_or_else(|| {
        OperationError::refused(ErrorCode::InvalidRequest, format!("the topic {topic:?} has no valid group name"))
    })?;
    send.key.iter_mut().for_each(|key| *key = get_value_key(&subject));
    let headers = Headers { subject, is_namespace_topic: None, ..headers };
    send.payload = headers.prepend_to(strip_headers(AUTOMATIC_ADMIN, &send.payload));
    Ok(is_namespace)
}
