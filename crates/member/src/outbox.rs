//! Outgoing messages, and the choice of the primary that receives them.

use crate::MemberStatistics;
use crate::contact_window::ContactWindow;
use bytes::Bytes;
use listcast_directory::{Context, DirectoryUpdate, ShardId};
use listcast_group::GroupName;
use listcast_group::protocol::ToShard;
use listcast_wire::{DestinationSet, Endpoint, Lane, Time};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::time::Duration;

/// Longer than a directory change takes to reach every peer.
const HINT_LIFETIME: Duration = Duration::from_secs(2);

/// A message that the driver must send.
#[derive(Debug)]
pub enum MemberOutput {
    /// A message to a primary.
    ToShard {
        /// The primary, which may be the local process.
        to: Endpoint,
        /// The transport lane.
        lane: Lane,
        /// The message.
        message: ToShard,
    },
    /// The fan-out of a saved message.
    Multicast {
        /// The receivers.
        destinations: DestinationSet,
        /// The transport lane.
        lane: Lane,
        /// An encoded [`listcast_group::delivery::Broadcast`].
        body: Bytes,
    },
    /// Reports that the driver authenticates for their primaries, and sends through a relay.
    RelayedReports {
        /// The relay, which may be the local process.
        relay: Endpoint,
        /// An encoded list of [`listcast_group::delivery::Report`] for each primary.
        payloads: Bytes,
        /// Each primary, and the offset in `payloads` at which its list ends.
        primaries: Vec<(Endpoint, usize)>,
    },
}

#[derive(Default)]
pub(crate) struct Outbox {
    pub outputs: VecDeque<MemberOutput>,
    pub statistics: MemberStatistics,
    /// Until this time, this peer's own calls keep a queue, to which the fetches of saved messages must not yield.
    pub saturated_until: Option<Time>,
    pub contacts: ContactWindow,
    /// Primaries named by redirects, which are ahead of the directory during a handover.
    hints: FxHashMap<ShardId, (Endpoint, Time)>,
}

impl Outbox {
    pub fn find_primary(&self, context: &Context, group: &GroupName) -> Option<Endpoint> {
        let shard = context.directory.find_group_shard(&group);
        match self.hints.get(&shard) {
            Some(&(hint, expiry)) if context.now < expiry && context.directory.is_live(hint) => Some(hint),
            _ => context.directory.get_primary(shard),
        }
    }

    pub fn set_hint(&mut self, context: &Context, group: &GroupName, primary: Option<Endpoint>) {
        let shard = context.directory.find_group_shard(&group);
        match primary {
            Some(primary) => self.hints.insert(shard, (primary, context.now + HINT_LIFETIME)),
            None => self.hints.remove(&shard),
        };
    }

    pub fn remove_stale_hints(&mut self, context: &Context, update: &DirectoryUpdate) {
        self.hints.retain(|shard, (_, expiry)| context.now < *expiry && !update.shards.contains(shard));
    }

    /// Records that this peer's sends wait for a shard or for their fan-out.
    pub fn record_saturation(&mut self, now: Time) {
        const SATURATION_LIFETIME: Duration = Duration::from_secs(1);
        self.saturated_until = Some(now + SATURATION_LIFETIME);
    }

    pub fn send_to_shard(&mut self, to: Endpoint, lane: Lane, mut message: ToShard) {
        if let (ToShard::Fetches(fetches), Some(_)) = (&mut message, self.saturated_until) {
            fetches.iter_mut().for_each(|fetch| fetch.is_backlog = false);
        }
        self.outputs.push_back(MemberOutput::ToShard { to, lane, message });
    }
}
