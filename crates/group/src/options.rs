//! The optional parameters of operations.

use crate::Sequence;
use listcast_wire::{PeerId, implement_extended_serde};
use serde::{Deserialize, Serialize};

/// The settings of a group that an admin can change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GroupSettings {
    /// How long a member may make no progress before its messages expire. `None` is the cluster's retention period.
    pub retention_ms: Option<u64>,
    /// The retained bytes at which sends are refused. With `None`, only the group's share of the disk limits them.
    pub max_bytes: Option<u64>,
    /// How long messages stay readable although nobody is owed them.
    pub history_ms: u64,
    /// Whether any peer may send and read without joining. It needs protocol version 5.
    pub is_public: bool,
}

implement_extended_serde!(GroupSettings { [retention_ms + is_public], max_bytes, history_ms });

/// A change of [`GroupSettings`]. `None` keeps a setting, and `Some(None)` restores its default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GroupUpdate {
    /// The new [`GroupSettings::retention_ms`].
    pub retention_ms: Option<Option<u64>>,
    /// The new [`GroupSettings::max_bytes`].
    pub max_bytes: Option<Option<u64>>,
    /// The new [`GroupSettings::history_ms`].
    pub history_ms: Option<u64>,
    /// The new [`GroupSettings::is_public`].
    pub is_public: Option<bool>,
}

implement_extended_serde!(GroupUpdate { [retention_ms + is_public], max_bytes, history_ms });

impl GroupSettings {
    /// Returns the settings after `update`.
    #[must_use]
    pub fn apply_update(self, update: &GroupUpdate) -> Self {
        Self {
            retention_ms: update.retention_ms.unwrap_or(self.retention_ms),
            max_bytes: update.max_bytes.unwrap_or(self.max_bytes),
            history_ms: update.history_ms.unwrap_or(self.history_ms),
            is_public: update.is_public.unwrap_or(self.is_public),
        }
    }
}

/// The options of a new group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreateOptions {
    /// Whether any peer may join by itself.
    pub is_open: bool,
    /// Whether each send has a key, and replaces that key's earlier value.
    pub is_compact: bool,
    /// The admins besides the creator.
    pub admins: Vec<PeerId>,
    /// The initial settings.
    pub settings: GroupSettings,
}

/// The options of a send.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendOptions {
    /// Within the retention period, the sends of one peer to one group with the same idempotency key take effect once.
    pub idempotency_key: Option<String>,
    /// The key whose value the payload replaces, in a compact group. An empty payload removes the key.
    pub key: Option<String>,
    /// The send is saved only if this is the group's last sequence plus 1. After a skip, it gets a higher one.
    pub expected_sequence: Option<Sequence>,
}

/// The order of a list of groups. Ties are in name order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupOrder {
    /// By name.
    #[default]
    Name,
    /// The most bytes of messages and idempotency keys first.
    Backlog,
    /// The most sends per second first. The rate is measured while the request waits, for about a second.
    Rate,
    /// The most bytes of owed messages first. Until protocol version 6 is active, it equals [`Self::Backlog`].
    Owed,
}

/// Selects one page of the cluster's groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupQuery {
    /// Every listed name starts with this.
    pub prefix: String,
    /// Every listed group has this member.
    pub member: Option<PeerId>,
    /// The order.
    pub order: GroupOrder,
    /// The `next_after` of the previous page.
    pub after: Option<String>,
    /// The page size, 1 to [`MAX_PAGE_LENGTH`](crate::MAX_PAGE_LENGTH).
    pub limit: u32,
}

impl Default for GroupQuery {
    fn default() -> Self {
        Self { prefix: String::new(), member: None, order: GroupOrder::Name, after: None, limit: 1000 }
    }
}

/// Ascends in a [`GroupOrder`]: the backlog, owed bytes or rate, if that is the order, and then the name.
pub type GroupSortKey<'a> = (std::cmp::Reverse<u64>, &'a str);

impl GroupQuery {
    /// Returns the sort key of the last group of the previous page, unless `after` is absent or malformed.
    pub fn parse_after(&self) -> Option<GroupSortKey<'_>> {
        let after = self.after.as_deref()?;
        let (value, name) = if self.order == GroupOrder::Name { ("0", after) } else { after.split_once(':')? };
        Some((std::cmp::Reverse(value.parse().ok()?), name))
    }

    /// Returns the `after` of the page that follows the group with `sort_key`.
    pub fn format_after(&self, (value, name): GroupSortKey) -> String {
        if self.order == GroupOrder::Name { name.into() } else { format!("{}:{name}", value.0) }
    }
}
