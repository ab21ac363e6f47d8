//! Keeps live primaries where they are while the senders recover from a failure. See `journal/replication.md`.
//!
//! Every sender must agree a key with a new primary, and every restarted sender with all primaries. Meanwhile loads and
//! latencies say nothing about a placement, and a further move would start that work over.

use super::draft::Draft;
use listcast_directory::ShardId;
use listcast_wire::{Time, Timers};
use std::time::Duration;

const DURATION_PER_PEER: Duration = Duration::from_millis(10);
const MAX_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Cooldowns {
    /// `None` stands for all shards.
    deadlines: Timers<Option<ShardId>>,
}

impl Cooldowns {
    /// Starts the cooldown of `shard`, or with `None` that of all shards.
    pub fn start_cooldown(&mut self, draft: &Draft, shard: Option<ShardId>) {
        self.deadlines.set(shard, draft.now + MAX_DURATION.min(DURATION_PER_PEER * draft.directory.index_limit()));
    }

    pub fn contains(&self, shard: ShardId) -> bool {
        self.deadlines.contains(&None) || self.deadlines.contains(&Some(shard))
    }

    /// Returns whether a cooldown has ended.
    pub fn remove_expired(&mut self, now: Time) -> bool {
        std::iter::from_fn(|| self.deadlines.pop_due(now)).count() > 0
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.deadlines.get_earliest()
    }
}
