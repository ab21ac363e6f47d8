//! Carrying the shard replicas' reports to the leader, and its directives back.

use listcast_directory::{Directory, NamespaceUsage, ShardDirective, ShardId, ShardReport};
use listcast_wire::{DirectoryVersion, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The bound of each queue. The oldest entry is dropped beyond it, and its sender repeats it.
const MAX_QUEUE_LENGTH: usize = 4096;
/// A report is repeated to a new leader if it is at most this old. Its shard repeats it too, but with backoff.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);

/// Recent reports, and directives that wait for the directory.
#[derive(Default)]
pub(crate) struct ShardRelay {
    reports: VecDeque<(Time, ShardReport)>,
    /// The number of reports at the back of the queue that have not been sent to the presumed leader.
    unsent_count: usize,
    /// The last usage report of each shard. A new leader answers none until it has all, and their interval grows with the shards.
    usage_reports: BTreeMap<ShardId, (Time, NamespaceUsage)>,
    directives: VecDeque<(DirectoryVersion, ShardDirective)>,
}

impl ShardRelay {
    pub fn add_report(&mut self, now: Time, report: ShardReport) {
        if let ShardReport::NamespaceUsage(usage) = &report {
            self.usage_reports.insert(usage.shard, (now, usage.clone()));
        }
        push_bounded(&mut self.reports, (now, report));
        self.unsent_count += 1;
    }

    pub fn repeat_reports(&mut self, now: Time, directory: &Directory) {
        // A shard that has missed its next report has another primary, or no quota is left.
        let usage_lifetime = NamespaceUsage::get_report_interval(directory) + REPORT_LIFETIME;
        self.usage_reports.retain(|_, (time, _)| now - *time <= usage_lifetime);
        self.reports.retain(|(_, report)| !matches!(report, ShardReport::NamespaceUsage(_)));
        for (_, usage) in self.usage_reports.values() {
            push_bounded(&mut self.reports, (now, ShardReport::NamespaceUsage(usage.clone())));
        }
        self.unsent_count = self.reports.len();
    }

    /// Returns the reports to send now, in one message.
    pub fn poll_reports(&mut self, now: Time) -> Option<Vec<ShardReport>> {
        while self.reports.pop_front_if(|(time, _)| now - *time > REPORT_LIFETIME).is_some() {}
        if self.reports.is_empty() {
            self.reports.shrink_to_fit();
        }
        let sent_count = self.reports.len().saturating_sub(std::mem::take(&mut self.unsent_count));
        let reports: Vec<_> = self.reports.range(sent_count..).map(|(_, report)| report.clone()).collect();
        (!reports.is_empty()).then_some(reports)
    }

    /// Holds `directive`, and returns the directory version that releases it.
    pub fn add_directive(&mut self, directive: ShardDirective) -> DirectoryVersion {
        let versions = directive.assignments.iter().map(|assignment| assignment.directory_version);
        let version = versions.chain(directive.generation.map(|(first_version, _)| first_version)).max().unwrap_or(0);
        push_bounded(&mut self.directives, (version, directive));
        version
    }

    /// Returns the oldest directive for which `directory` suffices. Those of another history are dropped, and one whose
    /// version never comes delays no other.
    pub fn poll_directive(&mut self, directory: &Directory) -> Option<ShardDirective> {
        loop {
            let index =
                self.directives.iter().position(|(needed_version, _)| *needed_version <= directory.version())?;
            let (_, directive) = self.directives.remove(index)?;
            if directive.generation.is_none_or(|(_, generation_id)| directory.has_generation(generation_id)) {
                return Some(directive);
            }
        }
    }
}

fn push_bounded<T>(queue: &mut VecDeque<T>, entry: T) {
    if queue.len() == MAX_QUEUE_LENGTH {
        queue.pop_front();
    }
    queue.push_back(entry);
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_directory::Change;

    #[test]
    fn new_leader_gets_the_last_usage_report_of_each_shard() {
        let directory = Directory::new([0; 16], Default::default());
        let report = ShardReport::NamespaceUsage(NamespaceUsage { shard: ShardId::ROOT, byte_counts: BTreeMap::new() });
        let mut relay = ShardRelay::default();
        (0..2).for_each(|_| relay.add_report(Time(0), report.clone()));
        let repeated_reports = [0, 2500, 60_000].map(|millis| {
            let now = Time(0) + Duration::from_millis(millis);
            relay.repeat_reports(now, &directory);
            relay.poll_reports(now).map(|reports| reports.len())
        });
        assert_eq!(repeated_reports, [Some(1), Some(1), None]);
    }

    #[test]
    fn directive_of_another_history_is_dropped_and_delays_no_other() {
        let mut directory = Directory::new([0; 16], Default::default());
        directory.apply_changes(vec![Change::StartGeneration { generation_id: 7 }]).unwrap();
        let directives = [(100, 8), (1, 9), (1, 7)]
            .map(|generation| ShardDirective { generation: Some(generation), ..Default::default() });
        let mut relay = ShardRelay::default();
        directives.iter().for_each(|directive| _ = relay.add_directive(directive.clone()));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| relay.poll_directive(&directory))), directives[2..]);
    }
}
