//! Where the shard entered each generation of the controllers. A restore looks like a restart, so a lost history may
//! have continued from any of these points.

use super::ShardState;
use super::entry::{ClockMillis, MAX_COUNTER};
use listcast_group::delivery::{GenerationTag, GroupStatus};
use listcast_group::{GroupName, Position, Sequence};
use listcast_wire::{DirectoryVersion, PeerId};
use minicbor::{Decode, Encode};
use std::collections::VecDeque;

/// A member that has missed more generations is checked against the oldest of these.
const MAX_FORK_POINT_COUNT: usize = 64;

#[derive(Clone, Copy, Encode, Decode)]
struct ForkPoint {
    /// The first directory version and the ID of the generation.
    #[n(0)]
    generation: (DirectoryVersion, u64),
    #[n(1)]
    index: u64,
    /// Every earlier message has a lower clock.
    #[n(2)]
    clock: ClockMillis,
}

/// Oldest first.
#[derive(Clone, Default, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct ForkPoints(VecDeque<ForkPoint>);

impl ForkPoints {
    pub fn get_last_generation(&self) -> Option<(DirectoryVersion, u64)> {
        self.0.back().map(|point| point.generation)
    }

    pub fn get_generation_tag(&self) -> GenerationTag {
        self.get_last_generation().map(|(_, id)| GenerationTag::from_id(id)).unwrap_or_default()
    }

    pub fn get_last_index(&self) -> Option<u64> {
        self.0.back().map(|point| point.index)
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
    /// on, as far as that concerns the recipient `peer`.
    pub fn find_fork_point(&self, status: &GroupStatus, peer: PeerId, version: DirectoryVersion) -> Position {
        let sequence = status.last_sequence.max(self.get_sequence_bound(&status.group));
        self.find_fork_point_before(&status.group, peer, Position { sequence, event_id: status.log_index }, version)
    }

    /// Like [`Self::find_fork_point`], for a group `name` that now ends at `end`.
    pub fn find_fork_point_before(
        &self,
        name: &GroupName,
        peer: PeerId,
        end: Position,
        version: DirectoryVersion,
    ) -> Position {
        let Some(point) = self.header.fork_points.0.iter().find(|point| point.generation.0 >= version) else {
            return end;
        };
        let sequence = self.groups.get(name).and_then(|group| {
            // Retained messages can date from more generations than the group has recorded.
            let retained_bound = group.backlog.find_first_since(point.clock).map(|first| first - 1);
            retained_bound.into_iter().chain(group.find_fork_sequence(point.index, peer)).min()
        });
        Position { sequence: sequence.unwrap_or(end.sequence), event_id: point.index }
    }
}
