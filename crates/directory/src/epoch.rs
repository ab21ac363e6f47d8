//! Epochs that name their history.
//!
//! A restore, a forced recovery or an old disk forks a shard's history, and both branches go on counting. So only the high
//! half of an epoch counts. The low half is the random ID of its *era*: the appointments of one generation of the
//! controllers, between two accepted losses. Within an era, every primary starts with all that its predecessors committed.

use crate::{Assignment, Directory};
use xxhash_rust::xxh3::xxh3_64;

/// Names one appointment of a shard's primary. Later ones are greater, also in the halves of a split shard.
pub type Epoch = u64;

const ERA_BITS: u32 = 32;
/// Lower epochs were stored before epochs had an era, and count as one era.
const FIRST_ERA_EPOCH: Epoch = 1 << 40;
/// An accepted loss skips this many appointments, so that no primary of the lost history can depose a later one.
const LOSS_STEP: Epoch = 1 << (ERA_BITS + 16);

/// Returns whether two epochs belong to one era.
pub fn is_same_era(first: Epoch, second: Epoch) -> bool {
    let get_era = |epoch: Epoch| (epoch >= FIRST_ERA_EPOCH).then_some(epoch as u32);
    get_era(first) == get_era(second)
}

/// Returns whether an operator may have accepted the loss of committed entries between two epochs of one log.
pub fn is_loss_between(earlier: Epoch, later: Epoch) -> bool {
    earlier / LOSS_STEP != later / LOSS_STEP
}

/// Returns the least epoch of `era` whose count exceeds that of `previous`.
pub fn create_epoch_after(previous: Epoch, era: u32) -> Epoch {
    (((previous.max(FIRST_ERA_EPOCH) >> ERA_BITS) + 1) << ERA_BITS) | u64::from(era)
}

impl Assignment {
    /// Returns an epoch of the current era that is greater than `previous`.
    pub fn get_epoch_after(&self, directory: &Directory, previous: Epoch) -> Epoch {
        let inputs = (directory.last_generation_id(), directory.restored_version(), self.get_index_floor(directory));
        let era = xxh3_64(&listcast_wire::encode(&inputs)) as u32;
        create_epoch_after(previous, era)
    }

    /// Returns the epoch of the next appointment.
    pub fn get_next_epoch(&self, directory: &Directory) -> Epoch {
        self.get_epoch_after(directory, self.epoch)
    }

    /// Returns the first epoch after an accepted loss, which `directory` or the active configuration must show.
    pub fn get_epoch_after_loss(&self, directory: &Directory) -> Epoch {
        self.get_epoch_after(directory, self.epoch.saturating_add(LOSS_STEP))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, ShardId};

    fn start_generation(generation_id: u64) -> Directory {
        let mut directory = Directory::new([0; 16], Default::default());
        directory.apply_changes(vec![Change::StartGeneration { generation_id }]).unwrap();
        directory
    }

    #[test]
    fn two_starts_from_one_record_share_no_epoch() {
        for epoch in [0, 7, 1 << 24, FIRST_ERA_EPOCH, (300 << ERA_BITS) - 1] {
            let assignment = Assignment { epoch, ..Assignment::new(ShardId::ROOT) };
            let [first, second] = [1, 2].map(|id| assignment.get_next_epoch(&start_generation(id)));
            assert!(first > epoch && second > epoch && !is_same_era(first, second) && !is_same_era(first, epoch));
            let third = assignment.get_epoch_after(&start_generation(1), first);
            assert!(third > first && is_same_era(first, third) && !is_loss_between(epoch, third));
            assert!(is_loss_between(third, assignment.get_epoch_after_loss(&start_generation(1))));
        }
    }
}
