//! Observes the host's storage, so that the primaries learn in time when it is full or makes no progress.

use crate::message::DiskReport;
use listcast_storage::{KeyRange, ReadId, Storage};
use listcast_wire::Time;
use std::time::Duration;

/// A storage has stalled if a read takes this long, or if it is congested for this long without completing a checkpoint.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// One failed read makes a device count as failing for up to 6 s, which must not move its replicas.
const FAILING_READS_TIMEOUT: Duration = Duration::from_secs(10);
/// An announcement costs a message per replica, so there is at most one in the longer of these times.
const MIN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(200);
const INTERVAL_PER_REPLICA: Duration = Duration::from_millis(1);
/// A host counts as full for this long each time that its disk becomes scarce beside emptier ones.
const MOVE_REQUEST_DURATION: Duration = Duration::from_secs(30);
/// After resigning for a slow disk, a host declines primary roles for this long. Their new holders measure it meanwhile.
const SLOW_MARK_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct DiskWatch {
    /// An unfinished read, and since when it has been observed.
    timed_read: Option<(ReadId, Time)>,
    /// While the storage is congested, its completed checkpoint count, and since when it has had that value.
    congestion: Option<(u64, Time)>,
    pub is_stalled: bool,
    /// While reads of rows fail or hang, when `has_failed` is set.
    failing_reads_deadline: Option<Time>,
    /// Whether its copies cannot be read, and must move.
    pub has_failed: bool,
    /// Rises whenever the condition has changed so much that idle shards must learn of it.
    pub announcement_count: u64,
    announced: Option<DiskReport>,
    next_announcement_time: Time,
    is_announcement_due: bool,
    /// Whether the host asks the controllers to move its replicas.
    pub is_requesting_move: bool,
    /// The end of that request. It stays until the space is no longer scarce.
    move_deadline: Option<Time>,
    /// Present while the disk is reported as slow.
    slow_deadline: Option<Time>,
}

fn is_significant_change(previous: DiskReport, current: DiskReport) -> bool {
    let (previous_bytes, free_bytes) = (previous.space.get_free_bytes(), current.space.get_free_bytes());
    previous.is_stalled != current.is_stalled
        || previous.are_writes_failing != current.are_writes_failing
        || previous.is_slow != current.is_slow
        || (previous_bytes == 0) != (free_bytes == 0)
        || previous_bytes.abs_diff(free_bytes) > (previous_bytes / 4).max(current.space.capacity_bytes / 1024)
}

impl DiskWatch {
    pub fn create_report(&self, storage: &dyn Storage) -> DiskReport {
        // The failure may begin or end while the space is measured.
        let were_writes_failing = storage.are_writes_failing();
        let space = storage.get_space();
        let are_writes_failing = were_writes_failing || storage.are_writes_failing();
        DiskReport { space, is_stalled: self.is_stalled, are_writes_failing, is_slow: self.slow_deadline.is_some() }
    }

    pub fn mark_slow(&mut self, now: Time) {
        self.slow_deadline = Some(now + SLOW_MARK_DURATION);
    }

    pub fn request_move(&mut self, now: Time) {
        self.move_deadline.get_or_insert(now + MOVE_REQUEST_DURATION);
    }

    pub fn are_reads_stalled(&self, now: Time) -> bool {
        self.timed_read.is_some_and(|(_, since)| since + STALL_TIMEOUT <= now)
    }

    fn get_stall_deadline(&self) -> Option<Time> {
        self.timed_read.into_iter().chain(self.congestion).map(|(_, since)| since + STALL_TIMEOUT).min()
    }

    /// Returns whether the host's `replica_count` replicas must announce the condition.
    pub fn poll_change(
        &mut self,
        now: Time,
        storage: &dyn Storage,
        checkpoint_count: u64,
        replica_count: usize,
    ) -> bool {
        let reads = storage.get_running_reads();
        self.timed_read =
            self.timed_read.filter(|(id, _)| reads.contains(id)).or_else(|| Some((reads.clone().next_back()?, now)));
        let congestion = self.congestion.filter(|(count, _)| *count == checkpoint_count);
        self.congestion = storage.is_congested().then(|| congestion.unwrap_or((checkpoint_count, now)));
        self.is_stalled = self.get_stall_deadline().is_some_and(|deadline| deadline <= now);
        let are_reads_failing = self.are_reads_stalled(now)
            || (!storage.get_holes().is_empty() && storage.are_reads_failing(&KeyRange::all().into()));
        self.failing_reads_deadline =
            are_reads_failing.then(|| self.failing_reads_deadline.unwrap_or(now + FAILING_READS_TIMEOUT));
        self.has_failed = self.failing_reads_deadline.is_some_and(|deadline| deadline <= now);
        self.slow_deadline.take_if(|deadline| *deadline <= now);
        let report = self.create_report(storage);
        self.move_deadline = self.move_deadline.filter(|_| report.space.is_scarce());
        self.is_requesting_move = self.move_deadline.is_some_and(|deadline| now < deadline);
        self.is_announcement_due = is_significant_change(*self.announced.get_or_insert(report), report);
        if !self.is_announcement_due || now < self.next_announcement_time {
            return false;
        }
        self.next_announcement_time = now + MIN_ANNOUNCEMENT_INTERVAL.max(INTERVAL_PER_REPLICA * replica_count as u32);
        (self.announced, self.is_announcement_due) = (Some(report), false);
        self.announcement_count += 1;
        true
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let stall_deadline = self.get_stall_deadline().filter(|_| !self.is_stalled);
        let announcement_time = self.is_announcement_due.then_some(self.next_announcement_time);
        let move_deadline = self.move_deadline.filter(|_| self.is_requesting_move);
        let failing_reads_deadline = self.failing_reads_deadline.filter(|_| !self.has_failed);
        [stall_deadline, announcement_time, move_deadline, failing_reads_deadline, self.slow_deadline]
            .into_iter()
            .flatten()
            .min()
    }
}
