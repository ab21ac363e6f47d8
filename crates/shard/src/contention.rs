//! Measures what calls and copies cost this host, and asks busy shards to yield while one of its copies has priority.
//!
//! A copy shares the host's CPU with the deliveries and appends of other shards, which take up what its own shard frees.

use crate::message::Body;
use crate::outbox::Environment;
use listcast_directory::{Context, ShardId};
use listcast_wire::{Lane, Time};
use rustc_hash::FxHashMap;
use std::time::Duration;

const WINDOW: Duration = Duration::from_millis(500);
/// A shard that causes this many deliveries and appended entries in a window is asked to yield.
const BUSY_INPUT_COUNT: usize = 50;

/// The bytes that a host has handled since its start.
#[derive(Clone, Copy, Default)]
pub(crate) struct Traffic {
    /// Appends in either direction, and deliveries.
    pub call_bytes: u64,
    /// The parts that it has sent.
    pub copy_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Contention {
    pub traffic: Traffic,
    window_end: Time,
    input_counts: FxHashMap<ShardId, usize>,
}

impl Contention {
    /// Starts a window unless one is open. A primary calls this for as long as its copy has priority.
    pub fn open_window(&mut self, now: Time) {
        if now >= self.window_end {
            (self.window_end, self.input_counts) = (now + WINDOW, FxHashMap::default());
        }
    }
}

impl Environment {
    /// Records deliveries or appended entries by their sizes. `get_shard` runs only during a window.
    pub fn record_inputs(
        &mut self,
        context: &Context,
        sizes: impl ExactSizeIterator<Item = usize>,
        get_shard: impl FnOnce() -> ShardId,
    ) {
        let added_count = sizes.len();
        self.contention.traffic.call_bytes += sizes.sum::<usize>() as u64;
        if context.now >= self.contention.window_end {
            return;
        }
        let shard = get_shard();
        let input_count = self.contention.input_counts.entry(shard).or_default();
        let was_busy = *input_count >= BUSY_INPUT_COUNT;
        *input_count += added_count;
        if !was_busy
            && *input_count >= BUSY_INPUT_COUNT
            && let Some(primary) = context.directory.get_primary(shard)
        {
            self.send_to_replica(primary, Lane::Control, shard, 0, Body::Yield);
        }
    }
}
