//! The groups in a session's record.

use super::{Filter, RESERVED_PREFIX};
use crate::GroupName;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;

/// The filters of each group, in the order of the names. A B-tree would take over 600 bytes for a session's few groups.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupFilters(Vec<(GroupName, Vec<Filter>)>);

impl GroupFilters {
    fn search_name(&self, name: &GroupName) -> Result<usize, usize> {
        self.0.binary_search_by(|(next, _)| next.cmp(name))
    }

    /// Returns the number of groups.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Returns whether there is no group.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether `name` is among the groups, with or without filters.
    pub fn contains_group(&self, name: &GroupName) -> bool {
        self.search_name(name).is_ok()
    }

    /// Returns whether any group has a filter.
    pub fn has_filters(&self) -> bool {
        self.0.iter().any(|(_, filters)| !filters.is_empty())
    }

    /// Returns false if the groups of applications have filters, and none of them selects subjects under `prefix`.
    pub fn may_belong_to(&self, prefix: &str) -> bool {
        let groups = self.0.iter().filter(|(name, _)| !name.as_str().starts_with(RESERVED_PREFIX));
        let mut filters =
            groups.flat_map(|(name, filters)| filters.iter().map(|filter| (name.as_str(), &filter.pattern))).peekable();
        filters.peek().is_none()
            || filters.any(|(name, pattern)| {
                ["", "/"].iter().any(|separator| [name, separator, pattern].concat().starts_with(prefix))
            })
    }

    /// Removes all filters, and keeps their groups.
    pub fn clear_filters(&mut self) {
        self.0.iter_mut().for_each(|(_, filters)| *filters = Vec::new());
    }

    /// Replaces the filters of `name`. `None` removes the group.
    pub fn set_filters(&mut self, name: GroupName, filters: Option<Vec<Filter>>) {
        match (self.search_name(&name), filters) {
            (Ok(index), Some(filters)) => self.0[index].1 = filters,
            (Ok(index), None) => drop(self.0.remove(index)),
            (Err(index), Some(filters)) => {
                self.0.reserve_exact(1);
                self.0.insert(index, (name, filters));
            }
            (Err(_), None) => {}
        }
    }
}

impl IntoIterator for GroupFilters {
    type Item = (GroupName, Vec<Filter>);
    type IntoIter = std::vec::IntoIter<Self::Item>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl Serialize for GroupFilters {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, filters)| (name, filters)))
    }
}

impl<'de> Deserialize<'de> for GroupFilters {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut groups = Vec::from_iter(BTreeMap::deserialize(deserializer)?);
        groups.shrink_to_fit();
        Ok(Self(groups))
    }
}
