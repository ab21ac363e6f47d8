//! Decides when data may be dropped to make room: only for live data that the logs have added to a scarce disk.
//!
//! Dead or duplicate rows, a copy and a restart therefore drop nothing. See `journal/bug-325-small-host-erases-histories.md`.

use listcast_storage::{LiveRecord, Space};
use serde::{Deserialize, Serialize};

/// Each time that new data fills a disk, this fraction of its capacity gives way beyond the growth.
const HEADROOM_DIVISOR: u64 = 32;

/// The size of a host's copies, estimated from their replicated states.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LiveSize {
    bytes: u64,
    /// The part that is no reason to drop data: what the host had after it last gained or lost a copy, or when it last had room.
    base_bytes: u64,
    /// The part of the base that copies have added since the host last had room. They may be substitutes that leave again.
    copied_bytes: u64,
    /// Whether the disk had free space at the last record. It is not reported.
    #[serde(skip)]
    had_free_space: bool,
}

impl LiveSize {
    pub fn new(bytes: u64) -> Self {
        Self { bytes, base_bytes: bytes, copied_bytes: 0, had_free_space: false }
    }

    /// Continues from a checkpoint's `record`. The log since then has led to `bytes` in `copy_count` copies, under the
    /// capacity of the previous run. Growth that was not droppable then does not become so by a smaller `new_space`.
    pub fn from_record(record: LiveRecord, bytes: u64, copy_count: usize, new_space: Space) -> Self {
        let LiveRecord { live_bytes, base_bytes, copied_bytes, capacity_bytes, .. } = record;
        let mut live = Self { base_bytes, copied_bytes, ..Self::new(live_bytes) };
        let space = Space { used_bytes: 0, capacity_bytes, unavailable_bytes: 0 };
        if copy_count != record.copy_count {
            live.record_copy(bytes, space);
        }
        live.record_size(bytes, space, false);
        live.record_capacity(capacity_bytes, new_space);
        live
    }

    /// Adds the growth to the base if `space` is below `previous_capacity_bytes`, unless its drop was due already. Returns the
    /// `previous_capacity_bytes` of the next call, with which decreases that are too small to count add up.
    pub fn record_capacity(&mut self, previous_capacity_bytes: u64, space: Space) -> u64 {
        let capacity_bytes = space.get_lasting().capacity_bytes;
        let previous = Space { used_bytes: self.bytes, capacity_bytes: previous_capacity_bytes, unavailable_bytes: 0 };
        // The capacity of a file system varies a little with the size of the log.
        let is_lowered = capacity_bytes < previous_capacity_bytes - previous_capacity_bytes / 128;
        if is_lowered && !previous.is_scarce() {
            self.exempt_growth();
        }
        if is_lowered { capacity_bytes } else { capacity_bytes.max(previous_capacity_bytes) }
    }

    pub fn create_record(self, copy_count: usize, space: Space) -> LiveRecord {
        let Self { bytes: live_bytes, base_bytes, copied_bytes, .. } = self;
        let capacity_bytes = space.get_lasting().capacity_bytes;
        LiveRecord { live_bytes, base_bytes, copied_bytes, copy_count, capacity_bytes }
    }

    /// Records the size after a copy has been added or removed. Earlier growth stays droppable if it was due already.
    pub fn record_copy(&mut self, bytes: u64, space: Space) {
        let add_change = |value: u64| value.saturating_add(bytes).saturating_sub(self.bytes);
        let was_scarce = Space { used_bytes: self.bytes, ..space.get_lasting() }.is_scarce();
        let base_bytes = if was_scarce { add_change(self.base_bytes) } else { bytes };
        *self = Self { base_bytes, copied_bytes: add_change(self.copied_bytes), ..Self::new(bytes) };
    }

    /// Returns whether growth has left more live data than a disk with this `space` can hold.
    pub fn has_outgrown(self, space: Space) -> bool {
        self.bytes > self.base_bytes.max(space.get_lasting().capacity_bytes)
    }

    /// Adds the growth to the base.
    pub fn exempt_growth(&mut self) {
        self.base_bytes = self.base_bytes.max(self.bytes);
    }

    /// Lowers the base until `required_bytes` of `space` stay free, also with the dead rows that compactions tolerate.
    pub fn limit_base(&mut self, space: Space, required_bytes: u64) {
        self.base_bytes = self.base_bytes.min(space.capacity_bytes.saturating_sub(required_bytes) / 6 * 5);
    }

    /// Returns whether a primary that still has `previous` could drop too much or too little of a disk with this `space`.
    pub fn has_shrunk_from(self, previous: Self, space: Space) -> bool {
        let space = Space { used_bytes: previous.bytes, ..space.get_lasting() };
        let shrinkage_bytes =
            previous.bytes.saturating_sub(self.bytes).max(previous.base_bytes.saturating_sub(self.base_bytes));
        space.get_droppable_bytes() > 0 && shrinkage_bytes > space.capacity_bytes / 128
    }

    /// Records the size after log entries, or after a snapshot that stands for them. While the host refuses data, the base falls with it, so that what is dropped
    /// makes room again.
    pub fn record_size(&mut self, bytes: u64, space: Space, has_refused_share: bool) {
        let space = space.get_lasting();
        let is_full = space.get_free_bytes() == 0;
        self.bytes = bytes;
        if (Space { used_bytes: bytes, ..space }).get_droppable_bytes() == 0 {
            *self = Self::new(bytes);
        } else if is_full && self.had_free_space && bytes > self.base_bytes {
            self.base_bytes = self.base_bytes.saturating_sub(space.capacity_bytes / HEADROOM_DIVISOR);
        } else if is_full || has_refused_share {
            self.base_bytes = self.base_bytes.min(bytes);
        }
        self.had_free_space = !is_full;
    }
}

/// What a primary knows besides the reports of the replicas.
#[derive(Clone, Copy, Default)]
pub(crate) struct DropConditions {
    /// The write quorum when no host is absent.
    pub write_quorum: usize,
    /// Whether the scarce replicas can move to other hosts.
    pub can_move: bool,
}

/// Returns the live bytes and the capacity by which a shard with these `replicas` drops data: those of the replica with
/// the most to drop among the write quorum with the least. That quorum avoids replicas that cannot hold their live data.
///
/// A replica's capacity is its lasting one, raised until its base is not droppable. The bases do not count once live data,
/// without recent copies, takes seven eighths of most replicas, because new data would be refused before it could displace anything.
pub(crate) fn compute_lasting_space(
    replicas: impl Iterator<Item = (Space, LiveSize)> + Clone,
    DropConditions { write_quorum, can_move }: DropConditions,
) -> Space {
    let replicas = replicas.map(|(space, live)| (space.get_lasting(), live));
    let is_full = |(space, live): &(Space, LiveSize)| {
        live.bytes.saturating_sub(live.copied_bytes) >= space.capacity_bytes / 8 * 7
    };
    let full_count = replicas.clone().filter(is_full).count();
    let is_majority_full = 2 * full_count > replicas.clone().count();
    let get_live_space = |(space, live): (Space, LiveSize)| {
        // No group reaches its share below four fifths, so a move may take until then.
        let kept_bytes = if !space.is_scarce() || (can_move && space.used_bytes < space.capacity_bytes / 5 * 4) {
            live.bytes
        } else if is_majority_full {
            0
        } else {
            live.base_bytes
        };
        let capacity_bytes = space.capacity_bytes.max(kept_bytes.div_ceil(2).saturating_mul(3));
        (live.bytes > space.capacity_bytes, Space { used_bytes: live.bytes, capacity_bytes, unavailable_bytes: 0 })
    };
    let mut spaces: smallvec::SmallVec<[(bool, Space); 8]> = replicas.map(get_live_space).collect();
    let get_rank = |space: &Space| (space.get_droppable_bytes(), std::cmp::Reverse(space.get_free_bytes()));
    spaces.sort_by_key(|(is_too_small, space)| (*is_too_small, get_rank(space)));
    let quorum_spaces = spaces.into_iter().take(write_quorum.max(1)).map(|(_, space)| space);
    quorum_spaces.max_by_key(get_rank).expect("`replicas` includes the primary")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a replica with a capacity of 300 bytes, whose live data has had `live_sizes` since its last copy.
    fn create_replica(used_bytes: u64, live_sizes: &[u64]) -> (Space, LiveSize) {
        let space = Space { used_bytes, capacity_bytes: 300, unavailable_bytes: 0 };
        let mut live = LiveSize::new(live_sizes[0]);
        live_sizes.iter().for_each(|&bytes| live.record_size(bytes, space, false));
        (space, live)
    }

    fn get_droppable_bytes(replicas: [(Space, LiveSize); 3]) -> u64 {
        compute_lasting_space(replicas.into_iter(), DropConditions { write_quorum: 3, ..Default::default() })
            .get_droppable_bytes()
    }

    #[test]
    fn dead_and_duplicate_rows_make_nothing_droppable() {
        assert_eq!(get_droppable_bytes([create_replica(300, &[0, 150]); 3]), 0);
    }

    #[test]
    fn only_growth_on_a_scarce_disk_is_droppable() {
        let get_bytes = |used_bytes, live_sizes: &[u64]| {
            let empty_replica = create_replica(10, &[10]);
            get_droppable_bytes([empty_replica, create_replica(used_bytes, live_sizes), empty_replica])
        };
        assert_eq!([get_bytes(220, &[0, 220]), get_bytes(230, &[0, 220])], [0, 20]);
        assert_eq!([get_bytes(290, &[280]), get_bytes(290, &[280, 284]), get_bytes(290, &[280, 250, 280])], [0, 4, 0]);
        assert_eq!([get_bytes(290, &[280, 100, 230]), get_bytes(300, &[280, 250, 280])], [30, 30]);
    }

    #[test]
    fn new_data_that_fills_a_disk_makes_room_for_more() {
        let (space, mut live) = create_replica(290, &[260]);
        let full_space = Space { used_bytes: 300, ..space };
        (0..3).for_each(|_| live.record_size(262, full_space, false));
        assert_eq!(get_droppable_bytes([(full_space, live), create_replica(10, &[10]), create_replica(10, &[10])]), 10);
    }

    #[test]
    fn copies_that_almost_fill_all_replicas_make_nothing_droppable() {
        let (space, mut live) = create_replica(290, &[0, 210]);
        live.record_copy(280, space);
        let restarted = LiveSize::from_record(live.create_record(2, space), 280, 2, space);
        assert_eq!(get_droppable_bytes([(space, restarted); 3]), 0);
        assert_eq!(get_droppable_bytes([(space, live); 3]), 0);
    }

    #[test]
    fn restart_with_a_lower_capacity_drops_only_what_was_due() {
        let get_bytes = |live_bytes| {
            let (old_space, live) = create_replica(live_bytes, &[200, live_bytes]);
            let space = Space { capacity_bytes: 270, ..old_space };
            get_droppable_bytes(
                [(space, LiveSize::from_record(live.create_record(1, old_space), live_bytes, 1, space)); 3],
            )
        };
        assert_eq!([220, 230].map(get_bytes), [0, 30]);
    }

    #[test]
    fn copy_does_not_cancel_a_drop_that_is_due() {
        let (space, mut live) = create_replica(290, &[200, 240]);
        live.record_copy(250, space);
        assert_eq!(get_droppable_bytes([(space, live); 3]), 40);
    }

    #[test]
    fn data_that_almost_fills_most_replicas_is_droppable() {
        let [full, empty] = [280, 10].map(|bytes| create_replica(bytes, &[bytes]));
        assert_eq!([[full, full, empty], [create_replica(255, &[255]); 3]].map(get_droppable_bytes), [80, 0]);
    }
}
