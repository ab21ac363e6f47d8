//! Decides from its completed reads whether the disk is readable. While it is not, every copy is reported as damaged, so
//! that the primaries read from other holders, repair the segments, and count none of these copies.

use super::Holder;
use listcast_directory::Context;
use listcast_wire::Time;
use std::time::Duration;

/// A disk is stalled once it has completed none of its running reads for this long.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// A disk is failing once the reads of this many copies have failed, and none has succeeded since.
const MAX_FAILED_COPY_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct Health {
    /// When the running reads count as stalled.
    read_deadline: Option<Time>,
    failed_copy_count: usize,
    pub is_stalled: bool,
    pub is_unreadable: bool,
}

impl Health {
    /// Records the end of a read. `is_first_failure` says that no earlier read of its copy has shown damage.
    pub fn record_read(&mut self, is_successful: bool, is_first_failure: bool) {
        self.read_deadline = None;
        self.failed_copy_count = if is_successful { 0 } else { self.failed_copy_count + usize::from(is_first_failure) };
    }

    /// Makes the disk count as failing until a read succeeds.
    pub fn record_failed_probe(&mut self) {
        self.failed_copy_count = MAX_FAILED_COPY_COUNT;
    }

    pub fn has_failures(&self) -> bool {
        self.failed_copy_count > 0
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.read_deadline.filter(|_| !self.is_stalled)
    }
}

impl Holder {
    /// Reports all copies if the disk has become readable or unreadable.
    pub(super) fn review_health(&mut self, context: &Context) {
        let health = &mut self.health;
        if self.reads.count_running() > 0 {
            health.read_deadline.get_or_insert(context.now + READ_TIMEOUT);
        }
        health.is_stalled = health.read_deadline.is_some_and(|deadline| deadline <= context.now);
        let is_unreadable = health.is_stalled || health.failed_copy_count >= MAX_FAILED_COPY_COUNT;
        if std::mem::replace(&mut health.is_unreadable, is_unreadable) != is_unreadable {
            if is_unreadable {
                tracing::warn!(is_stalled = health.is_stalled, "the reads of the sealed segments hang or fail");
            } else {
                tracing::info!("the sealed segments are readable again");
            }
            self.send_reports(context, self.copies.keys().copied().collect());
        }
    }
}
