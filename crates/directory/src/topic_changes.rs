//! The changes of the namespaces that have given topics another group. See `journal/topics-follow-namespaces.md`.

use crate::{Namespace, Prefix};
use listcast_wire::as_positional;
use minicbor::{Decode, Encode};
use std::collections::VecDeque;

/// Earlier changes are forgotten.
const MAX_CHANGE_COUNT: usize = 1024;

/// How a namespace splits its topics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TopicRule<'a> {
    /// The name of each group has at least this prefix.
    pub prefix: &'a str,
    /// The number of levels that name a group.
    pub level_count: usize,
}

/// The creation or the deletion of a namespace, or a change of its levels.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct TopicChange {
    /// The prefix of the namespace.
    #[cbor(n(0), with = "as_positional")]
    pub prefix: Prefix,
    /// The new [`TopicRule::level_count`], or `None` after a deletion.
    #[n(1)]
    pub level_count: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct TopicChanges {
    /// The number of all changes.
    #[n(0)]
    pub version: u32,
    #[n(1)]
    changes: VecDeque<TopicChange>,
}

impl Namespace {
    /// Returns how it splits its topics.
    pub fn get_topic_rule(&self) -> TopicRule<'_> {
        let level_count = self.group_levels.map_or_else(|| self.prefix.matches('/').count() + 1, usize::from);
        TopicRule { prefix: &self.prefix, level_count }
    }
}

impl TopicChange {
    /// Returns whether a name that starts with `text` can be in the namespace.
    pub fn overlaps(&self, text: &str) -> bool {
        text.starts_with(self.prefix.as_str()) || self.prefix.starts_with(text)
    }
}

impl TopicChanges {
    pub fn push_change(&mut self, change: TopicChange) {
        self.changes.drain(..(self.changes.len() + 1).saturating_sub(MAX_CHANGE_COUNT));
        self.changes.push_back(change);
        self.version = self.version.saturating_add(1);
    }

    pub fn iter_after(&self, version: u32) -> impl Iterator<Item = &TopicChange> {
        self.changes.iter().rev().take(self.version.saturating_sub(version) as usize)
    }
}
