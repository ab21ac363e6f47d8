//! Maps topics to groups and subjects, and topic filters to groups and patterns.

use crate::refusal::{Reason, Refusal};
use listcast_directory::{Tenancy, TopicChange, TopicRule};
use listcast_edge::{MAX_SUBJECT_BYTES, SplitTopic, split_topic};
use listcast_group::GroupName;
pub(crate) use listcast_group::device::RESERVED_PREFIX;
use std::ops::Bound::{Included, Unbounded};

/// A subscriber of this topic gets the notices of gaps and removals.
pub(crate) const GAP_TOPIC: &str = "$listcast/gap";
const MAX_TOPIC_BYTES: usize = GroupName::MAX_BYTES + 1 + MAX_SUBJECT_BYTES;
const WILDCARDS: [char; 2] = ['+', '#'];

/// A group, and a subject or a pattern in it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Target {
    pub group: GroupName,
    pub subject: String,
    /// Whether the group's name is the prefix of its namespace, which no separator follows.
    pub is_namespace: bool,
}

/// Returns whether MQTT forbids or discourages `character`. Common clients disconnect when they receive one.
fn is_forbidden(character: char) -> bool {
    let code = u32::from(character);
    character.is_control() || (0xFDD0..=0xFDEF).contains(&code) || code & 0xFFFE == 0xFFFE
}

pub(crate) fn is_valid_text(text: &str) -> bool {
    !text.contains(is_forbidden)
}

pub(crate) fn is_valid_topic(topic: &str) -> bool {
    is_valid_filter(topic) && !topic.contains(WILDCARDS)
}

pub(crate) fn is_valid_filter(filter: &str) -> bool {
    let is_valid_level =
        |(index, level): (usize, &str)| level == "+" || (index, level) == (0, "#") || !level.contains(WILDCARDS);
    (1..=MAX_TOPIC_BYTES).contains(&filter.len())
        && is_valid_text(filter)
        && filter.rsplit('/').enumerate().all(is_valid_level)
}

pub(crate) fn check_topic(topic: &str) -> Result<(), Refusal> {
    Reason::InvalidTopic.require(
        is_valid_topic(topic) && !topic.starts_with(RESERVED_PREFIX),
        format_args!(
            "a topic must have 1 to {MAX_TOPIC_BYTES} bytes without wildcards or control characters, and must not start \
             with {RESERVED_PREFIX}"
        ),
    )
}

pub(crate) fn check_filter(filter: &str) -> Result<(), Refusal> {
    Reason::UnsupportedSharing
        .require(!filter.starts_with("$share/"), format_args!("shared subscriptions are not supported"))?;
    Reason::InvalidFilter.require(
        is_valid_filter(filter) && !filter.starts_with(RESERVED_PREFIX),
        format_args!(
            "a filter must have 1 to {MAX_TOPIC_BYTES} bytes without control characters, with + only as a level and # \
             only as the last level, and must not start with {RESERVED_PREFIX}"
        ),
    )
}

/// Returns whether the filter `outer` matches every topic that the filter or the topic `inner` does.
pub(crate) fn covers_filter(outer: &str, inner: &str) -> bool {
    let mut inner_levels = inner.split('/');
    for outer_level in outer.split('/') {
        match (outer_level, inner_levels.next()) {
            ("#", _) => return true,
            ("+", Some(level)) if level != "#" => {}
            (_, Some(level)) if level == outer_level => {}
            _ => return false,
        }
    }
    inner_levels.next().is_none()
}

/// Returns the text before the first wildcard of `name`, if it has one.
fn find_literal(name: &str) -> Option<&str> {
    name.find(WILDCARDS).map(|index| &name[..index])
}

/// Returns the target of a valid topic or filter, which `prefix` precedes.
pub(crate) fn find_target(tenancy: &Tenancy, prefix: &str, topic: &str) -> Result<Target, Refusal> {
    let name = [prefix, topic].concat();
    let rule = tenancy.find_topic_rule(&name);
    let SplitTopic { group, subject, is_namespace } = split_topic(rule, &name);
    if let Some(literal) = find_literal(&name) {
        let next_namespace = tenancy.namespaces().range::<str, _>((Included(literal), Unbounded)).next();
        let spans_namespace = rule.is_none() && next_namespace.is_some_and(|(next, _)| next.starts_with(literal));
        Reason::UnsupportedWildcard.require(
            group.len() <= literal.len() && !spans_namespace,
            format_args!("the filter {topic:?} spans groups; a wildcard must follow the levels that name the group"),
        )?;
    }
    let reason = if name.contains(WILDCARDS) { Reason::InvalidFilter } else { Reason::InvalidTopic };
    let group = group.parse().ok().filter(|_| subject.len() <= MAX_SUBJECT_BYTES && !name.starts_with(RESERVED_PREFIX));
    let group = group.ok_or_else(|| {
        let level_count = rule.map_or(1, |rule| rule.level_count);
        let limits = format_args!("1 to {} bytes, and the rest at most {MAX_SUBJECT_BYTES}", GroupName::MAX_BYTES);
        reason.with_message(format!("the first {level_count} levels of {name:?} name its group and must have {limits}"))
    })?;
    Ok(Target { group, subject, is_namespace })
}

/// Returns the second target of a `filter` whose final `#` also matches a topic outside its namespace: `flat` for `flat/#`.
pub(crate) fn find_parent_target(tenancy: &Tenancy, prefix: &str, filter: &str) -> Option<Target> {
    let parent = filter.strip_suffix("/#").filter(|parent| !parent.is_empty())?;
    let target = find_target(tenancy, prefix, parent).ok()?;
    let subject = if target.subject.is_empty() { "#".into() } else { target.subject + "/#" };
    (find_target(tenancy, prefix, filter).ok()?.group != target.group).then_some(Target { subject, ..target })
}

/// Returns whether the messages of the filter with `target` have gone to another group since `topic_version`.
pub(crate) fn has_moved_since(tenancy: &Tenancy, topic_version: u32, target: &Target) -> bool {
    let name = listcast_edge::join_topic(&target.group, &target.subject, target.is_namespace);
    tenancy.iter_topic_changes(topic_version).any(|TopicChange { prefix, level_count }| {
        if !name.starts_with(prefix.as_str()) {
            return find_literal(&name).is_some_and(|literal| prefix.starts_with(literal));
        }
        let rule = level_count.map(|level_count| TopicRule { prefix, level_count });
        split_topic(rule, &name).group != target.group.as_str()
    })
}

/// Returns the topic or the filter of a target, without `prefix`.
pub(crate) fn join_topic(prefix: &str, group: &GroupName, subject: &str, is_namespace: bool) -> String {
    let mut topic = listcast_edge::join_topic(group, subject, is_namespace);
    // A peer's message to the group `prefix` keeps that as its topic, which must not be empty.
    if topic.starts_with(prefix) && topic.len() > prefix.len() {
        topic.drain(..prefix.len());
    }
    topic
}

/// Replaces what a topic must not contain. The keys of peers and the names of their groups may be any text.
pub(crate) fn sanitize_topic(topic: String) -> String {
    let is_invalid = |character| is_forbidden(character) || WILDCARDS.contains(&character);
    if topic.contains(is_invalid) { topic.replace(is_invalid, "\u{FFFD}") } else { topic }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_directory::{Change, ClusterSettings, Directory, Namespace, TenancyChange};
    use listcast_edge::{EMPTY_LEVEL, matches_subject};
    use std::sync::Arc;

    fn create_tenancy() -> Arc<Tenancy> {
        let mut directory = Directory::new([0; 16], ClusterSettings::default());
        let namespaces = [("a/", Some(3)), ("flat/", Some(0)), ("team/b/", None)].into_iter().zip(1..);
        let changes = namespaces.map(|((prefix, group_levels), id)| {
            let namespace = Namespace { id, prefix: prefix.parse().unwrap(), group_levels, ..Namespace::default() };
            Change::Tenancy(TenancyChange::SetNamespace(namespace).into())
        });
        directory.apply_changes(changes.collect()).unwrap();
        directory.tenancy().clone()
    }

    #[test]
    fn topic_is_split_by_its_namespace() {
        let tenancy = create_tenancy();
        for (topic, group, subject) in [
            ("room", "room", ""),
            ("room/", "room", EMPTY_LEVEL),
            ("room/1/chat", "room", "1/chat"),
            ("/x/y", "/", "x/y"),
            ("a/b", "a/b", ""),
            ("a/b/c/d/#", "a/b/c", "d/#"),
            ("flat/x/y", "flat/", "x/y"),
            ("flat/#", "flat/", "#"),
            ("team/b/c/d", "team/b/c", "d"),
            ("team/c/+", "team", "c/+"),
        ] {
            let target = find_target(&tenancy, "", topic).unwrap();
            assert_eq!((target.group.as_str(), target.subject.as_str()), (group, subject));
        }
        for filter in ["#", "+/x", "a/b/+", "a/#", "team/#", "team/+/c", "team/b/#"] {
            assert_eq!(find_target(&tenancy, "", filter).unwrap_err().reason, Reason::UnsupportedWildcard, "{filter}");
        }
        for topic in ["x".repeat(256), format!("x/{}", "y".repeat(256))] {
            assert_eq!(find_target(&tenancy, "", &topic).unwrap_err().reason, Reason::InvalidTopic, "{topic}");
        }
    }

    #[test]
    fn accepted_filter_selects_exactly_the_topics_that_it_matches() {
        let (tenancy, mut names) = (create_tenancy(), vec![String::new()]);
        for index in 0..156 {
            names.extend(["a", "b", "", "+", "#"].map(|level| format!("{}/{level}", names[index])));
        }
        for prefix in ["", "flat/"] {
            let filters = names[1..].iter().map(|name| &name[1..]).filter(|filter| is_valid_filter(filter));
            let targets =
                Vec::from_iter(filters.filter_map(|name| Some((name, find_target(&tenancy, prefix, name).ok()?))));
            assert!(targets.len() > 100);
            for (filter, pattern) in &targets {
                assert_eq!(join_topic(prefix, &pattern.group, &pattern.subject, pattern.is_namespace), *filter);
                for (topic, target) in targets.iter().filter(|(topic, _)| is_valid_topic(topic)) {
                    let is_selected =
                        target.group == pattern.group && matches_subject(&pattern.subject, &target.subject);
                    assert_eq!(is_selected, covers_filter(filter, topic), "{prefix} {filter} {topic}");
                }
            }
        }
    }

    #[test]
    fn right_covers_only_narrower_filters() {
        for (outer, inner) in [("#", "#"), ("a/#", "a"), ("a/#", "a/+/#"), ("a/+", "a/+"), ("+/+", "a/")] {
            assert!(covers_filter(outer, inner), "{outer} {inner}");
        }
        for (outer, inner) in [("a/+", "a/#"), ("a/b", "a/+"), ("a/#", "ab"), ("a/+", "a"), ("a", "a/#"), ("a/#", "#")]
        {
            assert!(!covers_filter(outer, inner), "{outer} {inner}");
        }
    }
}
