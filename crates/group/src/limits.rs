//! The limits of operations' parameters.

use crate::{ErrorCode, GroupName, GroupSettings, Operation, OperationError};
use std::fmt::Display;
use std::ops::RangeInclusive;

/// The largest number of members of one group, and of its admins.
pub const MAX_GROUP_MEMBERS: usize = 200_000;
/// The largest number of one peer's past memberships of one group whose messages it has yet to acknowledge.
pub const MAX_UNCONFIRMED_MEMBERSHIPS: usize = 1024;
/// The sessions of one peer that its node and each shard remember. Past it, the one that has been idle longest is
/// forgotten, and its retries end as unknown.
pub const MAX_SESSION_COUNT: usize = 64;
/// The calls of one session that are remembered, which is as many as a peer can have unresolved.
pub const MAX_SESSION_CALL_COUNT: usize = 1 << 17;
/// The length limit of an idempotency key.
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 255;
/// The length limit of a key in a compact group.
pub const MAX_KEY_BYTES: usize = 255;
/// The largest number of keys of one compact group that have a value.
pub const MAX_GROUP_KEYS: usize = 200_000;
/// The largest number of messages of one compact group: its values, and the removals and replaced values still owed.
pub const MAX_COMPACT_MESSAGES: usize = 1_000_000;
/// The largest number of deleted messages that one group retains.
pub const MAX_DELETED_MESSAGES: usize = 100_000;
/// The largest `limit` of a page.
pub const MAX_PAGE_LENGTH: u32 = 10_000;
/// The largest page of [`Operation::ListMembers`].
pub const MAX_PAGE_MEMBERS: u32 = MAX_PAGE_LENGTH;
/// The largest number of groups of one [`Operation::CountUnread`].
pub const MAX_UNREAD_GROUPS: usize = 2000;
/// A page of messages ends with the one that reaches this size.
pub const MAX_PAGE_BYTES: usize = 1 << 20;
/// What a message adds to its group's retained bytes, besides its key and payload.
pub const MESSAGE_OVERHEAD_BYTES: u64 = 32;
/// The shortest retention period of a group.
const MIN_RETENTION_MS: u64 = 100;
/// The longest retention period or history of a group: ten years.
const MAX_PERIOD_MS: u64 = 3650 * 24 * 3600 * 1000;
const MAX_WAIT_MS: u128 = 3600 * 1000;

pub(crate) fn check_range<T: PartialOrd + Display>(
    subject: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), OperationError> {
    if range.contains(&value) {
        return Ok(());
    }
    let message = format!("{subject} must be {} to {}, got {value}", range.start(), range.end());
    Err(OperationError::refused(ErrorCode::InvalidRequest, message))
}

fn check_length(subject: &str, text: Option<&str>, range: RangeInclusive<usize>) -> Result<(), OperationError> {
    text.map_or(Ok(()), |text| check_range(subject, text.len(), range))
}

fn check_settings(settings: GroupSettings) -> Result<(), OperationError> {
    check_range("retention_ms", settings.retention_ms.unwrap_or(MAX_PERIOD_MS), MIN_RETENTION_MS..=MAX_PERIOD_MS)?;
    check_range("max_bytes", settings.max_bytes.unwrap_or(1), 1..=1 << 53)?;
    check_range("history_ms", settings.history_ms, 0..=MAX_PERIOD_MS)
}

/// Fails unless `retention` is within the limits of a group's period, which the cluster's shares.
pub fn validate_retention(retention: std::time::Duration) -> Result<(), OperationError> {
    check_range("retention_ms", retention.as_millis(), MIN_RETENTION_MS.into()..=MAX_PERIOD_MS.into())
}

fn check_payload(payload: &[u8], max_payload_bytes: u32) -> Result<(), OperationError> {
    check_range("the payload length", payload.len(), 0..=max_payload_bytes as usize)
        .map_err(|error| OperationError { code: ErrorCode::PayloadTooLarge, ..error })
}

fn check_create_options(options: &crate::CreateOptions) -> Result<(), OperationError> {
    check_range("the count of further admins", options.admins.len(), 0..=MAX_GROUP_MEMBERS - 1)?;
    check_settings(options.settings)
}

fn check_page_limit(limit: u32) -> Result<(), OperationError> {
    check_range("the page limit", limit, 1..=MAX_PAGE_LENGTH)
}

impl Operation {
    /// Returns an error that names the first parameter which is outside its limits.
    pub fn check_limits(&self, max_payload_bytes: u32) -> Result<(), OperationError> {
        if let Self::Device(call) = self {
            return call.check_limits(max_payload_bytes);
        }
        if let Some(send) = self.as_send() {
            check_length("the idempotency key length", send.idempotency_key, 1..=MAX_IDEMPOTENCY_KEY_BYTES)?;
            check_length("the key length", send.key, 1..=MAX_KEY_BYTES)?;
            return check_payload(send.payload, max_payload_bytes);
        }
        match self {
            Self::SendTransient { payload } => check_payload(payload, max_payload_bytes),
            Self::Create { members, .. } => check_range("the member count", members.len(), 0..=MAX_GROUP_MEMBERS),
            Self::CreateWithOptions { members, options } => {
                check_range("the member count", members.len(), 0..=MAX_GROUP_MEMBERS)?;
                check_create_options(options)
            }
            Self::JoinOrCreate { options, .. } => check_create_options(options),
            Self::DeviceAcks(acks) => crate::device::check_acks(acks),
            Self::Update(update) => check_settings(GroupSettings::default().apply_update(update)),
            Self::ReplaceAdmins { admins, expected_admins } => {
                let expected_count = expected_admins.as_ref().map_or(0, Vec::len);
                check_range("the admin count", admins.len(), 1..=MAX_GROUP_MEMBERS)?;
                check_range("the expected admin count", expected_count, 0..=MAX_GROUP_MEMBERS)
            }
            Self::ListMembers { limit, .. }
            | Self::ReadMessages { limit, .. }
            | Self::ReadMessagesBefore { limit, .. } => check_page_limit(*limit),
            Self::CountUnread(cursors) => {
                check_range("the group count", cursors.len(), 0..=MAX_UNREAD_GROUPS)?;
                let mut names = std::collections::BTreeSet::new();
                cursors.iter().find(|(name, _)| !names.insert(name)).map_or(Ok(()), |(name, _)| {
                    Err(OperationError::refused(ErrorCode::InvalidRequest, format!("group {name:?} is listed twice")))
                })
            }
            Self::ReadState { after, limit } => {
                check_length("the length of after", after.as_deref(), 0..=MAX_KEY_BYTES)?;
                check_page_limit(*limit)
            }
            Self::GetReceipts { limit, wait, .. } => {
                check_range("wait_ms", wait.as_millis(), 0..=MAX_WAIT_MS)?;
                check_page_limit(*limit)
            }
            Self::ListGroups(query) => {
                check_range("the prefix length", query.prefix.len(), 0..=GroupName::MAX_BYTES)?;
                check_length("the length of after", query.after.as_deref(), 0..=2 * GroupName::MAX_BYTES)?;
                if let Some(after) = query.after.as_ref().filter(|_| query.parse_after().is_none()) {
                    let message = format!("after must be the next_after of a page with the same sort, got {after:?}");
                    return Err(OperationError::refused(ErrorCode::InvalidRequest, message));
                }
                check_page_limit(query.limit)
            }
            _ => Ok(()),
        }
    }
}
