//! Where the shard entered each generation of the controllers. A restore looks like a restart, so a lost history may
//! have continued from any of these points.

use super::ShardState;
use super::entry::{ClockMillis, MAX_COUNTER};
use listcast_group::delivery::{GenerationTag, GroupStatus};
use listcast_group::{GroupName, Position, Sequence};
use listcast_wire::DirectoryVersion;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A member that has missed more generations is checked against the oldest of these.
const MAX_FORK_POINT_COUNT: usize = 64;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct ForkPoint {
    /// The first directory version and the ID of the generation.
    generation: (DirectoryVersion, u64),
    index: u64,
    /// Every earlier message has a lower clock.
    clock: ClockMillis,
}

/// Oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ForkPoints(VecDeque<ForkPoint>);

impl ForkPoints {
    pub fn get_last_generation(&self) -> Option<(DirectoryVersion, u64)> {
        self.0.back().map(|point| point.generation)
    }

    pub fn get_generation_tag(&self) -> GenerationTag {
        self.get_last_generation().map(|(_, id)| GenerationTag::from_id(id)).unwrap_or_default()
    }

    /// Returns the lowest clock of the messages of the last generation.
    pub fn get_last_clock(&self) -> ClockMillis {
        self.0.back().map_or(0, |point| point.clock)
    }
}

impl ShardState {
    pub(super) fn record_fork_point(&mut self, index: u64, generation: (DirectoryVersion, u64)) {
        let header = &mut self.header;
        header.clock = (header.clock + 1).min(MAX_COUNTER - 1);
        let points = &mut header.fork_points.0;
        points.drain(..points.len().saturating_sub(MAX_FORK_POINT_COUNT - 1));
        points.push_back(ForkPoint { generation, index, clock: header.clock });
    }

    /// Returns whether `name` retains the message `sequence`, and that may precede the oldest fork point. Earlier
    /// releases recorded none, so that is true of all their messages.
    pub fn may_precede_fork_points(&self, name: &GroupName, sequence: Sequence) -> bool {
        self.groups.get(name).zip(self.header.fork_points.0.front()).is_some_and(|(group, point)| {
            group.is_retained(sequence)
                && group.backlog.find_first_since(point.clock).is_none_or(|first| sequence < first)
        })
    }

    /// Returns the sequence and the log index that the group of `status` had reached before the generations from `version`
    /// on. The sequence also covers the later messages that are no longer retained, up to the first that is.
    pub fn find_fork_point(&self, status: &GroupStatus, version: DirectoryVersion) -> Position {
        let sequence = status.last_sequence.max(self.get_sequence_bound(&status.group));
        self.find_fork_point_before(&status.group, Position { sequence, event_id: status.log_index }, version)
    }

    /// Like [`Self::find_fork_point`], for a `group` that now ends at `end`.
    pub fn find_fork_point_before(&self, group: &GroupName, end: Position, version: DirectoryVersion) -> Position {
        let point = self.header.fork_points.0.iter().find(|point| point.generation.0 >= version);
        let first_sequence = point.and_then(|point| self.groups.get(group)?.backlog.find_first_since(point.clock));
        Position {
            sequence: first_sequence.map_or(end.sequence, |first| first - 1),
            event_id: point.map_or(end.event_id, |point| point.index),
        }
    }
}
