//! The cluster's earlier retention periods, by which a returning peer judges what shards may have dropped meanwhile.

use crate::Directory;
use listcast_wire::DirectoryVersion;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Beyond this count, the oldest period stands for the next one too, which is longer.
const MAX_PERIOD_COUNT: usize = 16;

/// Each replaced period that is shorter than all later ones, and the version that replaced it. Both ascend.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RetentionHistory(Vec<(Duration, DirectoryVersion)>);

impl RetentionHistory {
    pub fn record_replacement(&mut self, replaced_period: Duration, version: DirectoryVersion) {
        self.0.retain(|&(period, _)| period < replaced_period);
        self.0.push((replaced_period, version));
        if self.0.len() > MAX_PERIOD_COUNT {
            self.0[0].1 = self.0.remove(1).1;
        }
    }
}

impl Directory {
    /// Returns the shortest retention period of `version` and all later versions.
    pub fn get_shortest_retention_since(&self, version: DirectoryVersion) -> Duration {
        let periods =
            self.contents.lineage.retention_history.0.iter().filter(|(_, end_version)| version < *end_version);
        periods.map(|&(period, _)| period).fold(self.settings().retention, Duration::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, ClusterSettings};

    #[test]
    fn shortest_retention_is_exact_for_recent_versions_and_never_too_long() {
        let mut directory = Directory::new([0; 16], ClusterSettings::default());
        for seconds in (1..=40).chain([38, 50]) {
            directory.apply_changes(vec![Change::SetRetention { retention: Duration::from_secs(seconds) }]).unwrap();
        }
        let seconds = [0, 10, 30, 40, 42].map(|version| directory.get_shortest_retention_since(version).as_secs());
        assert_eq!(seconds, [1, 1, 30, 38, 50]);
    }
}
