//! Outgoing messages, and the environment that every handler of this crate receives.

use crate::ShardStatistics;
use crate::disk::Disk;
use crate::message::{Body, ReplicaMessage};
use listcast_directory::{Context, Epoch, ShardId, ShardReport};
use listcast_group::GroupName;
use listcast_group::protocol::{Broadcast, ToMember};
use listcast_wire::{DestinationSet, Endpoint, Lane};
use std::collections::VecDeque;

/// A message that the driver must send. An endpoint may be the local process.
#[derive(Debug)]
pub enum ShardOutput {
    /// A message to one member.
    ToMember {
        /// The receiver.
        to: Endpoint,
        /// The transport lane.
        lane: Lane,
        /// The message.
        message: ToMember,
    },
    /// A message to another replica.
    ToReplica {
        /// The receiver.
        to: Endpoint,
        /// The transport lane.
        lane: Lane,
        /// The message.
        message: ReplicaMessage,
    },
    /// A message to the controllers.
    ToController(ShardReport),
    /// A message to many members.
    Multicast {
        /// The receivers.
        destinations: DestinationSet,
        /// The transport lane.
        lane: Lane,
        /// The body.
        message: Broadcast,
    },
}

impl ShardOutput {
    /// Returns the length of the destination list that the output carries.
    pub(crate) fn count_destinations(&self) -> usize {
        match self {
            Self::Multicast { destinations, .. }
            | Self::ToMember { message: ToMember::Reply { destinations: Some(destinations), .. }, .. }
            | Self::ToMember { message: ToMember::Destinations { result: Ok(destinations), .. }, .. } => {
                destinations.indexes().len()
            }
            _ => 0,
        }
    }
}

/// What the replicas of one host share.
pub(crate) struct Environment {
    pub disk: Disk,
    pub outputs: VecDeque<ShardOutput>,
    pub statistics: ShardStatistics,
    pub is_draining: bool,
}

impl Environment {
    pub fn send_to_replica(&mut self, to: Endpoint, lane: Lane, shard: ShardId, epoch: Epoch, body: Body) {
        self.outputs.push_back(ShardOutput::ToReplica { to, lane, message: ReplicaMessage { shard, epoch, body } });
    }

    pub fn send_report(&mut self, report: ShardReport) {
        self.outputs.push_back(ShardOutput::ToController(report));
    }

    /// Tells the member `to` to try `group` again, at `primary` if that is known.
    pub fn send_redirect(&mut self, context: &Context, to: Endpoint, group: GroupName, primary: Option<Endpoint>) {
        let message = ToMember::Redirect { group, primary, directory_version: context.directory.version() };
        self.outputs.push_back(ShardOutput::ToMember { to, lane: Lane::Data, message });
    }
}
