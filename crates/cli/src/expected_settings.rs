//! Detects an edit of an option of `init` that would have no effect, because the cluster exists already.
//!
//! The data directory records the settings of the last configuration that was accepted. That distinguishes an edited file,
//! which is an error, from a setting that an operator has changed in the cluster, which must not stop a restarted node.

use crate::duration::parse_duration;
use anyhow::ensure;
use listcast_node::{ClusterSettings, Node};
use std::{collections::BTreeMap, fs, path::Path, time::Duration};

const RECORD_FILE_NAME: &str = "settings.json";
const RETENTION_KEY: &str = "retention";
const SEGMENT_COPIES_KEY: &str = "segment-copies";
/// The settings that can change in a cluster.
const CHANGEABLE_KEYS: [&str; 2] = [RETENTION_KEY, SEGMENT_COPIES_KEY];
/// The record keeps the retention of `init` under this key, if `init` has run in the data directory.
const INITIAL_RETENTION_KEY: &str = "initial-retention";
/// The record keeps the directory's `restored_version` and the node's chain ID under this key. A restore changes them.
const ORIGIN_KEY: &str = "origin";

/// The values as text, by the name of their option.
type Values = BTreeMap<String, String>;

/// The options of `init`, as `node` finds them in a shared configuration file or environment.
#[derive(Clone, Default, clap::Args)]
pub struct ExpectedSettings {
    #[arg(long, hide = true, env = "LISTCAST_REPLICAS")]
    replicas: Option<u8>,
    #[arg(long, hide = true, env = "LISTCAST_WRITE_QUORUM")]
    write_quorum: Option<u8>,
    #[arg(long, hide = true, env = "LISTCAST_RETENTION", value_parser = parse_duration)]
    retention: Option<Duration>,
    #[arg(long, hide = true, env = "LISTCAST_SHARDS")]
    shards: Option<u32>,
    #[arg(long, hide = true, env = "LISTCAST_MAX_PAYLOAD_BYTES")]
    max_payload_bytes: Option<u32>,
    #[arg(long, hide = true, env = "LISTCAST_SEGMENT_COPIES")]
    segment_copies: Option<u8>,
    #[arg(long, hide = true, env = "LISTCAST_SEAL_SIZE")]
    seal_size: Option<bytesize::ByteSize>,
}

impl ExpectedSettings {
    /// Waits until `node` is admitted, and fails if a configured value is new and differs from the cluster's.
    pub async fn verify(&self, node: &Node, data_directory: &Path) -> anyhow::Result<()> {
        let (Ok(()), Ok(directory)) = (node.wait_until_ready().await, node.get_directory().await) else {
            return Ok(());
        };
        self.verify_settings(directory.settings(), directory.restored_version(), data_directory)
    }

    fn verify_settings(
        &self,
        settings: &ClusterSettings,
        restored_version: u64,
        data_directory: &Path,
    ) -> anyhow::Result<()> {
        let (actual_values, recorded_values) = (format_values(settings), read_record(data_directory, settings));
        let expected_settings = self.override_settings(settings.clone());
        let expected_values = format_values(&expected_settings);
        let origin = format!("{restored_version}/{}", listcast_node::read_chain_id(data_directory));
        let is_restored = recorded_values.get(ORIGIN_KEY).map_or(restored_version > 0, |recorded| *recorded != origin);
        for (key, value) in expected_values.iter().filter(|(key, value)| actual_values[*key] != **value) {
            let message = format!(
                "the configuration has {key} = {value}, but the cluster has {}; only `init` applies that key, so remove \
                 it, and use `listcast cluster settings` to change a running cluster",
                actual_values[key]
            );
            // Without a record, as on a new disk, the configuration may be older than a change of the setting.
            // After a restore, it may be newer than a change that was undone.
            let is_changeable = CHANGEABLE_KEYS.contains(&key.as_str());
            let recorded_value = recorded_values.get(key).filter(|_| !(is_restored && is_changeable));
            ensure!(recorded_value.map_or(is_changeable, |recorded| recorded == value), message);
            tracing::warn!("{message}");
        }
        let mut new_values: Values = recorded_values.clone().into_iter().chain(expected_values).collect();
        new_values.insert(ORIGIN_KEY.into(), origin);
        if new_values != recorded_values {
            // Release 0.4.0 compares the configured value, which it has not raised to the write quorum.
            let copy_count = expected_settings.segment_copy_count;
            new_values.extend(copy_count.map(|count| (SEGMENT_COPIES_KEY.into(), count.to_string())));
            write_record(data_directory, &new_values);
        }
        Ok(())
    }

    fn override_settings(&self, settings: ClusterSettings) -> ClusterSettings {
        ClusterSettings {
            replica_count: self.replicas.unwrap_or(settings.replica_count),
            write_quorum: self.write_quorum.unwrap_or(settings.write_quorum),
            retention: self.retention.unwrap_or(settings.retention),
            initial_shard_count: self.shards.unwrap_or(settings.initial_shard_count),
            max_payload_bytes: self.max_payload_bytes.unwrap_or(settings.max_payload_bytes),
            segment_copy_count: self.segment_copies.or(settings.segment_copy_count),
            seal_bytes: self.seal_size.map(|size| size.as_u64()).or(settings.seal_bytes),
            ..settings
        }
    }
}

/// Fails if `settings` differ from those with which `data_directory` was initialized. The retention may also be that of
/// the node's last configuration.
pub fn verify_repeated_init(data_directory: &Path, settings: &ClusterSettings) -> anyhow::Result<()> {
    let recorded_values = read_record(data_directory, settings);
    for (key, value) in format_values(settings) {
        let initial_key = if key == RETENTION_KEY { INITIAL_RETENTION_KEY } else { &key };
        let initial_value = recorded_values.get(initial_key).unwrap_or(&value);
        ensure!(
            *initial_value == value || recorded_values.get(&key) == Some(&value),
            "{data_directory:?} is already initialized with --{key} {initial_value}, got {value}"
        );
    }
    Ok(())
}

pub fn record_initial_settings(data_directory: &Path, settings: &ClusterSettings) {
    let mut values = format_values(settings);
    values.insert(INITIAL_RETENTION_KEY.into(), values[RETENTION_KEY].clone());
    write_record(data_directory, &values);
}

/// A failure is only logged, because a node on a full disk still has data to serve.
fn write_record(data_directory: &Path, values: &Values) {
    let path = data_directory.join(RECORD_FILE_NAME);
    let sync_paths = |()| [&*path, data_directory].into_iter().try_for_each(|path| fs::File::open(path)?.sync_all());
    if let Err(error) = fs::write(&path, serde_json::json!(values).to_string()).and_then(sync_paths) {
        tracing::warn!(%error, ?path, "cannot record the cluster's settings");
    }
}

/// Returns the recorded values as they apply in a cluster with `settings`.
fn read_record(data_directory: &Path, settings: &ClusterSettings) -> Values {
    let contents = fs::read(data_directory.join(RECORD_FILE_NAME)).unwrap_or_default();
    let mut values: Values = serde_json::from_slice(&contents).unwrap_or_default();
    if let Some(value) = values.get_mut(SEGMENT_COPIES_KEY) {
        let recorded_settings = ClusterSettings { segment_copy_count: value.parse().ok(), ..settings.clone() };
        *value = recorded_settings.get_segment_copy_count().to_string();
    }
    values
}

fn format_values(settings: &ClusterSettings) -> Values {
    Values::from([
        ("replicas".into(), settings.replica_count.to_string()),
        ("write-quorum".into(), settings.write_quorum.to_string()),
        (RETENTION_KEY.into(), format!("{:?}", settings.retention)),
        ("shards".into(), settings.initial_shard_count.to_string()),
        ("max-payload-bytes".into(), settings.max_payload_bytes.to_string()),
        (SEGMENT_COPIES_KEY.into(), settings.get_segment_copy_count().to_string()),
        ("seal-size".into(), settings.get_seal_bytes().to_string()),
    ])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_expected_settings(retention_hours: u64) -> ExpectedSettings {
        let retention = Some(Duration::from_hours(retention_hours));
        ExpectedSettings { retention, ..Default::default() }
    }

    #[test]
    fn retention_that_a_restore_has_undone_is_no_edit() {
        let (data_directory, settings) = (tempfile::tempdir().unwrap(), ClusterSettings::default());
        record_initial_settings(data_directory.path(), &settings);
        for (hours, restored_version, is_accepted) in [(72, 0, false), (72, 9, true), (72, 9, true), (1, 9, false)] {
            let expected = create_expected_settings(hours);
            let result = expected.verify_settings(&settings, restored_version, data_directory.path());
            assert_eq!(result.is_ok(), is_accepted, "{hours} h at restored_version {restored_version}");
        }
    }
}
