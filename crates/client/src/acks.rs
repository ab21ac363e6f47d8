//! Coalesces acks, and remembers them for a node that crashed before it reported them to their shards.

use listcast_frames::{Command, binary};
use listcast_group::{GroupName, Sequence};
use std::collections::HashMap;

/// The highest ack of each group: one entry per group that the application has acknowledged.
#[derive(Default)]
pub(crate) struct AckTable {
    groups: HashMap<GroupName, GroupAck>,
    unsent_groups: Vec<GroupName>,
}

struct GroupAck {
    sequence: Sequence,
    is_sent: bool,
}

impl AckTable {
    pub fn record_ack(&mut self, group: &GroupName, sequence: Sequence) {
        let was_sent = match self.groups.get_mut(group) {
            Some(ack) if sequence <= ack.sequence => false,
            Some(ack) => std::mem::replace(ack, GroupAck { sequence, is_sent: false }).is_sent,
            None => self.groups.insert(group.clone(), GroupAck { sequence, is_sent: false }).is_none(),
        };
        if was_sent {
            self.unsent_groups.push(group.clone());
        }
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent_groups.is_empty()
    }

    pub fn mark_all_unsent(&mut self) {
        for (group, ack) in self.groups.iter_mut().filter(|(_, ack)| ack.is_sent) {
            ack.is_sent = false;
            self.unsent_groups.push(group.clone());
        }
    }

    /// Appends unsent acks to `frame` until it has `max_frame_bytes`.
    pub fn write_acks(&mut self, frame: &mut Vec<u8>, max_frame_bytes: usize) {
        while frame.len() < max_frame_bytes
            && let Some(group) = self.unsent_groups.pop()
            && let Some(ack) = self.groups.get_mut(&group)
        {
            ack.is_sent = true;
            binary::encode_command(binary::NO_ID, &Command::Ack { group, sequence: ack.sequence, event_id: 0 }, frame);
        }
    }
}
