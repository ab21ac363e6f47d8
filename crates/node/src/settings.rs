//! An operator's changes of the cluster's settings.

use crate::Node;
use listcast_directory::MIN_EXPIRY_PERIOD;
use listcast_directory::control::{ClusterStatus, OperatorCommand, SettingsChange};
use listcast_frames::refuse_invalid;
use listcast_group::OperationError;
use std::time::Duration;

/// The settings to replace. The others are `None`.
#[derive(Clone, Copy, Debug, Default)]
pub struct SettingsUpdate {
    /// How long a member may make no progress before it gets a gap notice.
    pub retention: Option<Duration>,
    /// The time after which an absent peer without a lease is decommissioned. With `Some(None)`, it never is.
    pub peer_expiry: Option<Option<Duration>>,
    /// The number of hosts that hold each sealed segment.
    pub segment_copy_count: Option<u8>,
}

/// Returns the commands of protocol version 5, which has one for each setting.
fn split_change(SettingsChange { segment_copy_count, peer_expiry, retention }: SettingsChange) -> Vec<OperatorCommand> {
    use OperatorCommand::{SetPeerExpiry, SetRetention, SetSegmentCopyCount};
    let commands = [
        segment_copy_count
            .map(|(copy_count, expected_copy_count)| SetSegmentCopyCount { copy_count, expected_copy_count }),
        peer_expiry.map(|(peer_expiry, expected_peer_expiry)| SetPeerExpiry { peer_expiry, expected_peer_expiry }),
        retention.map(|(retention, expected_retention)| SetRetention { retention, expected_retention }),
    ];
    commands.into_iter().flatten().collect()
}

impl Node {
    /// Replaces the cluster's retention period.
    pub async fn set_retention(&self, retention: Duration) -> Result<(), OperationError> {
        self.update_settings(SettingsUpdate { retention: Some(retention), ..Default::default() }).await.map(drop)
    }

    /// Replaces the number of hosts that hold each sealed segment.
    pub async fn set_segment_copy_count(&self, copy_count: u8) -> Result<(), OperationError> {
        let update = SettingsUpdate { segment_copy_count: Some(copy_count), ..Default::default() };
        self.update_settings(update).await.map(drop)
    }

    /// Replaces the time after which an absent peer without a lease is decommissioned. With `None`, it never is.
    pub async fn set_peer_expiry(&self, peer_expiry: Option<Duration>) -> Result<(), OperationError> {
        self.update_settings(SettingsUpdate { peer_expiry: Some(peer_expiry), ..Default::default() }).await.map(drop)
    }

    /// Replaces several settings, and returns the status with them. A refusal has changed none.
    pub async fn update_settings(&self, update: SettingsUpdate) -> Result<ClusterStatus, OperationError> {
        let mut status = self.check_settings(update).await?;
        let ClusterStatus { settings, peer_expiry, .. } = &mut status;
        let change = SettingsChange {
            segment_copy_count: update.segment_copy_count.map(|new| (new, settings.segment_copy_count.replace(new))),
            peer_expiry: update.peer_expiry.map(|new| (new, std::mem::replace(peer_expiry, new))),
            retention: update.retention.map(|new| (new, std::mem::replace(&mut settings.retention, new))),
        };
        let is_atomic = self.get_directory().await?.is_version_6_active();
        let commands = if is_atomic { vec![OperatorCommand::SetSettings(change)] } else { split_change(change) };
        for (index, command) in commands.into_iter().enumerate() {
            let convert_error = |error: OperationError| match index {
                0 => error,
                _ => OperationError::unknown(error.code, error.message),
            };
            self.submit_command(command).await.map_err(convert_error)?;
        }
        Ok(status)
    }

    /// Returns the current status, unless `update` is invalid.
    async fn check_settings(&self, update: SettingsUpdate) -> Result<ClusterStatus, OperationError> {
        update.retention.map_or(Ok(()), listcast_group::validate_retention)?;
        if let Some(period) = update.peer_expiry.flatten().filter(|&period| period < MIN_EXPIRY_PERIOD) {
            return Err(refuse_invalid(format!(
                "the peer expiry must be at least {MIN_EXPIRY_PERIOD:?}, got {period:?}"
            )));
        }
        if update.segment_copy_count.is_some() {
            self.check_version_5("a change of the segment copies").await?;
        }
        if update.peer_expiry.is_some() {
            self.check_version_5("a peer expiry").await?;
        }
        let status = self.get_cluster_status().await?;
        let range = status.settings.get_segment_copy_range();
        if let Some(copy_count) = update.segment_copy_count.filter(|count| !range.contains(count)) {
            let (min_count, max_count) = range.into_inner();
            return Err(refuse_invalid(format!(
                "the segment copies must be {min_count} (the write quorum) to {max_count}, got {copy_count}"
            )));
        }
        Ok(status)
    }
}
