//! The sizes of all copies of a host. A flush measures only the copies that may have changed.

use crate::StateMachine;
use crate::copy::ShardCopy;

/// The sums over some copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CopyTotals {
    pub copy_count: usize,
    pub unstaged_bytes: u64,
    pub record_bytes: u64,
    pub reserved_bytes: u64,
    /// The estimate of one copy may be any `u64`.
    stored_bytes: u128,
}

impl CopyTotals {
    pub fn measure_copy<M: StateMachine>(copy: &ShardCopy<M>) -> Self {
        Self {
            copy_count: 1,
            unstaged_bytes: copy.state.get_unstaged_bytes(),
            record_bytes: copy.state.estimate_record_bytes(),
            reserved_bytes: copy.state.get_reserved_bytes(),
            stored_bytes: copy.state.estimate_stored_bytes().into(),
        }
    }

    /// Replaces the part `old` of these sums by `new`.
    pub fn replace_part(&mut self, old: Self, new: Self) {
        self.copy_count = self.copy_count - old.copy_count + new.copy_count;
        self.unstaged_bytes = self.unstaged_bytes - old.unstaged_bytes + new.unstaged_bytes;
        self.record_bytes = self.record_bytes - old.record_bytes + new.record_bytes;
        self.reserved_bytes = self.reserved_bytes - old.reserved_bytes + new.reserved_bytes;
        self.stored_bytes = self.stored_bytes - old.stored_bytes + new.stored_bytes;
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.stored_bytes.try_into().unwrap_or(u64::MAX)
    }
}
