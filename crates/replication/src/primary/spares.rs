//! The followers that a write quorum does not need receive the log in large batches. See `journal/lazy-replica.md`.
//!
//! The slowest `N - W` followers are the spares. They receive everything as soon as another replica is late. This only
//! decides when entries are sent: the commit rule does not know about spares.

use super::Primary;
use crate::copy::ShardCopy;
use listcast_directory::Context;
use listcast_wire::Time;
use std::time::Duration;

/// A spare lags by at most this time and size.
const MAX_LAG: Duration = Duration::from_millis(250);
const MAX_LAG_BYTES: u64 = 32 << 10;
/// A replica is late once it has taken twice the usual latency, with the excess kept within these limits.
const MIN_LATENESS: Duration = Duration::from_millis(1);
const MAX_LATENESS: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Spares {
    /// The number of followers before the spares, in the order of latency.
    first_rank: usize,
    /// The entries up to this index may be sent to the spares.
    released_index: u64,
    /// When the spares must receive the later entries, if there are any.
    lag_deadline: Option<Time>,
}

impl Spares {
    /// Returns the index up to which the follower at `rank` may receive entries, if it is a spare.
    pub fn get_released_index(&self, rank: usize) -> Option<u64> {
        (rank >= self.first_rank).then_some(self.released_index)
    }
}

impl Primary {
    /// Returns when the spares must receive the entries that they lack.
    pub(super) fn get_spare_release_time(&self) -> Option<Time> {
        let lag_deadline = self.spares.lag_deadline?;
        let quorum_followers = self.followers.iter().take(self.spares.first_rank);
        let latency =
            quorum_followers.clone().map(|follower| follower.latency.smoothed_time()).max().unwrap_or_default();
        let waiting_times =
            quorum_followers.filter_map(|follower| follower.waiting_since).chain(self.local_waiting_since);
        let late_times = waiting_times.map(|since| since + latency + latency.clamp(MIN_LATENESS, MAX_LATENESS));
        Some(late_times.fold(lag_deadline, Time::min))
    }

    /// Chooses the spares, and releases entries to them if that is due.
    pub(super) fn update_spares<M>(&mut self, context: &Context, copy: &ShardCopy<M>) {
        let released_index = self.batcher.released_index;
        self.followers.sort_by_key(|follower| follower.latency.smoothed_time());
        self.spares.first_rank =
            context.directory.settings().get_write_quorum(self.followers.len() + 1).saturating_sub(1);
        if self.spares.released_index == released_index {
            return;
        }
        self.spares.lag_deadline.get_or_insert(context.now + MAX_LAG);
        if !self.is_steady()
            || self.spares.first_rank >= self.followers.len()
            || self.get_spare_release_time().is_some_and(|time| time <= context.now)
            || copy.log.get_bytes_between(self.spares.released_index, released_index) >= MAX_LAG_BYTES
        {
            (self.spares.released_index, self.spares.lag_deadline) = (released_index, None);
        }
    }
}
