//! Records when the disks have so little room that a shard may refuse data.

use std::collections::BTreeMap;

use listcast_storage::Space;

use crate::Simulation;
use crate::history::PeerNumber;
use crate::machine::SHARD_VOLUME;

/// A name may store this multiple of the free space.
const FREE_SPACE_MULTIPLE: u64 = 4;
/// Covers a message, and the members of a group.
const MAX_CALL_BYTES: u64 = 8 << 10;

/// The fullest recent state of each disk that a fault has ever limited. A stopped process keeps its last one.
pub(crate) type LimitedDisks = BTreeMap<PeerNumber, Option<Space>>;

impl Simulation {
    /// Adds the disks' states since the last call to the history.
    pub(crate) fn record_shortages(&mut self) {
        let (start, now) = (std::mem::replace(&mut self.shortage_sample_time, self.cluster.now), self.cluster.now);
        if self.limited_disks.is_empty() {
            return;
        }
        // No name stores more than the disk with the most data.
        let mut max_name_bytes = 0;
        for (peer, machine) in self.cluster.machines.iter().enumerate() {
            let space = machine.volumes[SHARD_VOLUME].take_fullest_space();
            max_name_bytes = space.map_or(0, |space| space.used_bytes).max(max_name_bytes);
            if let Some(last_space) = self.limited_disks.get_mut(&peer) {
                *last_space = space.or(*last_space).filter(|_| machine.is_storage && !machine.is_retired);
            }
        }
        let is_short = |space: Space| space.get_free_bytes() <= (max_name_bytes + MAX_CALL_BYTES) / FREE_SPACE_MULTIPLE;
        let mut spaces = self.limited_disks.values().flatten().copied();
        if spaces.any(is_short) {
            let shortages = &mut self.history.disk_shortages;
            let start = shortages.pop_if(|(_, end)| *end == start).map_or(start, |(start, _)| start);
            shortages.push((start, now));
        }
    }
}
