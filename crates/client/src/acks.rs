//! The acks of all groups, until they are saved.

use crate::progress::GroupProgress;
use hashbrown::HashMap;
use listcast_group::{EventId, GroupName, Sequence};
use rustc_hash::FxBuildHasher;

/// An ack is state: it only rises, and each connection gets it again until a flush has confirmed it.
#[derive(Default)]
pub(crate) struct AckTable {
    pub groups: HashMap<GroupName, GroupProgress, FxBuildHasher>,
    unsent_groups: Vec<GroupName>,
    /// The number of times that an ack has risen, and that number at the start of the last successful flush.
    pub version: u64,
    pub saved_version: u64,
    pub absences: AbsenceCounts,
}

/// Counts the unacknowledged `long_absence` events. An ack names none, so a node that has restarted would take the ack of an
/// obsolete one, which is from before that, for the ack of its own.
#[derive(Default)]
pub(crate) struct AbsenceCounts {
    current_count: usize,
    obsolete_count: usize,
    /// The obsolete ones that the subscription has yet to return.
    pub buffered_obsolete_count: usize,
}

impl AbsenceCounts {
    pub fn handle_restart(&mut self, buffered_count: usize) {
        self.obsolete_count += std::mem::take(&mut self.current_count);
        self.buffered_obsolete_count = buffered_count;
    }

    pub fn record_event(&mut self) {
        match self.buffered_obsolete_count.checked_sub(1) {
            Some(count) => (self.buffered_obsolete_count, self.obsolete_count) = (count, self.obsolete_count + 1),
            None => self.current_count += 1,
        }
    }

    /// Takes the ack of the oldest event, and returns whether the node must get it.
    pub fn record_ack(&mut self) -> bool {
        let is_current = self.obsolete_count == 0 && self.current_count > 0;
        self.obsolete_count = self.obsolete_count.saturating_sub(1);
        self.current_count -= usize::from(is_current);
        is_current
    }
}

impl AckTable {
    pub fn get_progress(&mut self, group: &GroupName) -> &mut GroupProgress {
        self.groups.entry_ref(group).or_default()
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent_groups.is_empty()
    }

    pub fn raise_ack(&mut self, group: &GroupName, sequence: Sequence, event_id: EventId) -> &GroupProgress {
        let progress = self.groups.entry_ref(group).or_default();
        if sequence > progress.ack.0 || event_id > progress.ack.1 {
            progress.ack = (sequence.max(progress.ack.0), event_id.max(progress.ack.1));
            if !std::mem::replace(&mut progress.is_unsent, true) {
                self.unsent_groups.push(group.clone());
            }
            self.version += 1;
        }
        progress
    }

    pub fn iter_acknowledged_groups(&self) -> impl Iterator<Item = &GroupName> {
        self.groups.iter().filter(|(_, progress)| progress.ack != (0, 0)).map(|(group, _)| group)
    }

    /// Returns the groups that have left a shared subscription and still have handlers.
    pub fn iter_held_groups(&self) -> impl Iterator<Item = &GroupName> {
        self.groups
            .iter()
            .filter(|(_, progress)| progress.is_released && progress.has_handlers())
            .map(|(group, _)| group)
    }

    pub fn mark_all_unsent(&mut self) {
        self.groups.values_mut().for_each(|progress| progress.is_unsent = progress.ack != (0, 0));
        self.unsent_groups = self.iter_acknowledged_groups().cloned().collect();
    }

    pub fn take_unsent_ack(&mut self) -> Option<(GroupName, Sequence, EventId)> {
        loop {
            let group = self.unsent_groups.pop()?;
            if let Some(progress) = self.groups.get_mut(&group) {
                progress.is_unsent = false;
                return Some((group, progress.ack.0, progress.ack.1));
            }
        }
    }

    /// Takes the success of a flush that started at `version`, and forgets the groups that nothing needs any more.
    pub fn confirm_flush(&mut self, version: u64) {
        self.saved_version = version;
        if version == self.version {
            self.groups
                .retain(|_, progress| progress.cursor.is_some() || progress.event_id > 0 || progress.has_handlers());
        }
    }
}
