//! The protocol between shard replicas and the controllers.
//!
//! The controllers decide who leads a shard and where its replicas should be. The primary moves the data and proposes
//! each configuration. Every message may be lost, repeated or reordered; the replica side repeats its requests.

use crate::{ClusterSettings, Directory, Epoch, SegmentSummary, ShardId};
use listcast_wire::{DirectoryVersion, Endpoint, PeerIndex, as_positional, impl_serde_as_tagged};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The oldest former members are kept, because they have the oldest rows.
const MAX_FORMER_MEMBER_COUNT: usize = 64;

/// The last entry of a log. Of two logs of one shard, the one with the greater position is the better one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct LogPosition {
    /// The epoch in which the entry was appended.
    #[n(0)]
    pub epoch: Epoch,
    /// The number of entries up to and including it.
    #[n(1)]
    pub index: u64,
}

/// The in-sync replicas of a shard. Its write quorum is [`crate::ClusterSettings::get_write_quorum`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Configuration {
    /// Processes on different hosts. A shard that is restored from a backup has none until it serves.
    #[n(0)]
    pub members: Vec<Endpoint>,
    /// A position that every member had made durable when it was named, in the epoch that proposed this configuration.
    /// A member's log that ends before it has been rolled back.
    #[n(1)]
    pub start: LogPosition,
    /// The members that lack part of the backlog. They count in write quorums, but not as copies.
    #[n(2)]
    pub incomplete_members: Vec<Endpoint>,
    /// Dropped members, which keep and serve their backlog until the shard has enough complete copies again.
    #[n(3)]
    pub former_members: Vec<Endpoint>,
    /// The epoch whose primary an operator has told to give up the rows or the entries that it lacks.
    #[n(4)]
    pub accepted_loss_epoch: Option<Epoch>,
    /// Set by the shard's last forced recovery, and kept by the controllers. See [`Assignment::get_index_floor`].
    #[n(5)]
    pub index_floor: u64,
}

impl Configuration {
    /// Returns the members that have the whole backlog.
    pub fn iter_complete_members(&self) -> impl Iterator<Item = Endpoint> {
        self.members.iter().copied().filter(|member| !self.incomplete_members.contains(member))
    }

    /// Sets the former members of the configuration that follows `previous`.
    pub fn inherit_former_members(&mut self, previous: &Self, directory: &Directory) {
        let is_short = !self.incomplete_members.is_empty() || self.members.len() < directory.get_replica_target();
        let is_former = |holder: &&Endpoint| {
            is_short
                && directory.get_peer(holder.index).is_some()
                && self.members.iter().all(|member| member.index != holder.index)
        };
        let holders = previous.former_members.iter().chain(&previous.members);
        self.former_members = holders.filter(is_former).take(MAX_FORMER_MEMBER_COUNT).copied().collect();
    }

    /// Appends `holder` to the former members, unless they have reached their limit.
    pub fn add_former_member(&mut self, holder: Endpoint) {
        self.former_members.extend((self.former_members.len() < MAX_FORMER_MEMBER_COUNT).then_some(holder));
    }

    /// Returns whether `other` differs at most in its start.
    pub fn has_same_replicas(&self, other: &Self) -> bool {
        (&self.members, &self.incomplete_members, &self.former_members)
            == (&other.members, &other.incomplete_members, &other.former_members)
    }
}

/// The controllers' record of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Assignment {
    /// The shard.
    #[cbor(n(0), with = "as_positional")]
    pub shard: ShardId,
    /// Grows with every change of this record, so that a stale copy can be ignored.
    #[n(1)]
    pub revision: u64,
    /// The directory version that the receiver needs before it acts on this record.
    #[n(2)]
    pub directory_version: DirectoryVersion,
    /// The epoch of `primary`'s appointment.
    #[n(3)]
    pub epoch: Epoch,
    /// The appointed primary. It commits once the record [is activated](Self::is_activated).
    #[n(4)]
    pub primary: Endpoint,
    /// The last activated configuration, or `None` if the shard has never served.
    #[n(5)]
    pub active: Option<Configuration>,
    /// Counts the activations, for the compare-and-swap of [`ShardReport::Activate`].
    #[n(6)]
    pub activation_count: u64,
    /// Where the replicas should be: live storage peers on different hosts, the preferred primary first.
    #[n(7)]
    pub target: Vec<Endpoint>,
    /// The directory version at which the controllers learned of the shard's first sealed segment. The primary drops no
    /// rows until then.
    #[n(8)]
    pub sealed_since: Option<DirectoryVersion>,
}

impl_serde_as_tagged!(Configuration, Assignment);

impl Assignment {
    /// Returns whether an operator has accepted the loss of what this epoch's primary lacks.
    pub fn is_loss_accepted(&self) -> bool {
        self.active.as_ref().is_some_and(|active| active.accepted_loss_epoch == Some(self.epoch))
    }

    /// Creates the first record of `shard`, which has no live primary and no target.
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard,
            revision: 0,
            directory_version: 0,
            epoch: 0,
            primary: Endpoint::default(),
            active: None,
            activation_count: 0,
            target: Vec::new(),
            sealed_since: None,
        }
    }

    /// Returns whether `primary` has had a configuration activated in its epoch, and so may serve.
    pub fn is_activated(&self) -> bool {
        self.active.as_ref().is_some_and(|active| active.start.epoch == self.epoch)
    }

    /// Returns whether the shard is restored from a backup, and has not served since. It then continues from any former
    /// member whose log has the start of `active`, which only the restore has written.
    pub fn is_awaiting_restored_log(&self) -> bool {
        self.active.as_ref().is_some_and(|active| active.members.is_empty())
    }

    /// Returns the number of replicas that the shard should have. A controller of release 0.4.0 may name one more.
    pub fn get_replica_count(&self, settings: &ClusterSettings) -> usize {
        self.target.len().max(settings.replica_count.into())
    }

    /// Returns the members of the active configuration. A shard that has never served has none.
    pub fn get_members(&self) -> &[Endpoint] {
        self.active.as_ref().map_or(&[], |active| &active.members)
    }

    /// See [`Configuration::incomplete_members`].
    pub fn get_incomplete_members(&self) -> &[Endpoint] {
        self.active.as_ref().map_or(&[], |active| &active.incomplete_members)
    }

    /// See [`Configuration::former_members`].
    pub fn get_former_members(&self) -> &[Endpoint] {
        self.active.as_ref().map_or(&[], |active| &active.former_members)
    }

    /// Returns whether the peer at `index` is a member or a former one, in any incarnation.
    pub fn is_holder(&self, index: PeerIndex) -> bool {
        self.get_members().iter().chain(self.get_former_members()).any(|holder| holder.index == index)
    }

    /// Returns the live members that have the whole backlog. Health and drains count only these.
    pub fn iter_complete_replicas(&self, directory: &Directory) -> impl Iterator<Item = Endpoint> {
        self.active.iter().flat_map(Configuration::iter_complete_members).filter(|&member| directory.is_live(member))
    }
}

/// A message from a shard replica to the controllers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum ShardReport {
    /// Asks for the assignments of these shards, or of their descendants if they have been split.
    #[n(0)]
    Query {
        /// Shards that the sender holds a copy of, or that the directory says it leads.
        #[cbor(n(0), with = "as_positional")]
        shards: Vec<ShardId>,
    },
    /// Replaces the active configuration if the sender is the primary of `epoch` and `activation_count` is current.
    /// The answer is the current assignment either way.
    #[n(1)]
    Activate {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The sender's epoch.
        #[n(1)]
        epoch: Epoch,
        /// The count that the sender has seen.
        #[n(2)]
        activation_count: u64,
        /// The new configuration.
        #[n(3)]
        configuration: Configuration,
    },
    /// Asks for a new epoch with another primary. Ignored unless the sender is the primary of `epoch`.
    #[n(2)]
    Resign {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The sender's epoch.
        #[n(1)]
        epoch: Epoch,
        /// The replica with the best log or the preferred one. If it is absent or not live, the controllers choose.
        #[n(2)]
        successor: Option<Endpoint>,
        /// Whether the sender only follows a target that prefers `successor`. That target may have changed since.
        #[n(3)]
        is_requested: bool,
    },
    /// Recovery is not safe yet. Repeated while that lasts, and shown by `status`.
    #[n(3)]
    Blocked {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The sender's epoch.
        #[n(1)]
        epoch: Epoch,
        /// The members of the active configuration that have not shown an intact log.
        #[n(2)]
        missing_replicas: Vec<Endpoint>,
        /// The process with the best intact log, if there is one. A forced recovery appoints it.
        #[n(3)]
        best_holder: Option<Endpoint>,
    },
    /// A live target makes no progress (its disk is slow or full, or it is unreachable) and should be replaced.
    #[n(4)]
    Stalled {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The sender's epoch.
        #[n(1)]
        epoch: Epoch,
        /// The target.
        #[n(2)]
        replica: Endpoint,
    },
    /// The shard has committed the removal of decommissioned peers. Repeated while the directory lists one of them, and
    /// while the shard lacks a removal that the directory has forgotten.
    #[n(5)]
    Decommissioned {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The directory version up to which it has removed them.
        #[n(1)]
        version: DirectoryVersion,
    },
    /// The shard is too large or too busy and should be split.
    #[n(6)]
    Oversized {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The sender's epoch.
        #[n(1)]
        epoch: Epoch,
    },
    /// A request of release 0.4.0 for an extra replica. It is ignored.
    #[n(7)]
    Backlog {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The sender's epoch.
        #[n(1)]
        epoch: Epoch,
        /// Whether the target should have one peer more than the cluster's replica count.
        #[n(2)]
        needs_extra_replica: bool,
    },
    /// The primary cannot activate a configuration before a snapshot is durable, and that snapshot is making progress.
    #[n(8)]
    Copying {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The primary's epoch.
        #[n(1)]
        epoch: Epoch,
    },
    /// A replica answers or syncs much later than the other members, and its host should have no role.
    #[n(9)]
    Slow {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The sender's epoch.
        #[n(1)]
        epoch: Epoch,
        /// The slow process.
        #[n(2)]
        replica: Endpoint,
        /// The time that it takes to answer or to sync.
        #[n(3)]
        latency: Duration,
    },
    /// The primary lacks a part of the backlog that no live holder supplies. Repeated while that lasts.
    #[n(10)]
    BacklogMissing {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The sender's epoch.
        #[n(1)]
        epoch: Epoch,
    },
    /// The activated primary's entries do not commit, or its disk has stalled. Repeated while that lasts, and shown by
    /// `status`.
    #[n(11)]
    NoProgress {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The sender's epoch.
        #[n(1)]
        epoch: Epoch,
    },
    /// A log of another history, as on an old or a foreign disk, rejects the sender's epoch, which must be raised.
    #[n(12)]
    Superseded {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The epoch in which the sender is appointed.
        #[n(1)]
        epoch: Epoch,
        /// The epoch of that log.
        #[n(2)]
        promised_epoch: Epoch,
    },
    /// The sender's disk is from a history in which the shard was split. Halves cannot be joined, so it must split again.
    #[n(13)]
    AlreadySplit {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
    },
    /// A backup has missed the heartbeats of its primary. Unlike other suspicions, this has no rate limit.
    #[n(14)]
    Silent {
        /// The primary.
        #[n(0)]
        primary: Endpoint,
        /// How much later than planned its recent heartbeats have arrived.
        #[n(1)]
        answer_delay: Duration,
    },
    /// Sent after each scan of the groups, unless this and the previous one have found nothing. It needs protocol version 5.
    #[n(15)]
    AbsentBacklog {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The size of the retained messages that a peer which is not live is owed.
        #[n(1)]
        byte_count: u64,
    },
    /// The state of the shard's sealed segments. Repeated while it or its assignment has any. It needs protocol version 5.
    #[n(16)]
    Segments {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The sender's epoch.
        #[n(1)]
        epoch: Epoch,
        /// The state.
        #[n(2)]
        summary: Box<SegmentSummary>,
    },
    /// What the sender's shard retains of the namespaces. Repeated while one has a quota.
    #[n(17)]
    NamespaceUsage(#[n(0)] crate::NamespaceUsage),
    /// The sender's round trips are much longer than those between its followers, so its host should lead no shard.
    /// Repeated while that lasts. It needs protocol version 5.
    #[n(18)]
    SlowPrimary {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The sender's epoch.
        #[n(1)]
        epoch: Epoch,
        /// The delay of its late round trips.
        #[n(2)]
        latency: Duration,
        /// If so, the sender keeps its roles, and the report only shows that other slow hosts are no outliers.
        #[n(3)]
        may_be_own_load: bool,
    },
    /// The answer to [`ShardDirective::holder_check`].
    #[n(19)]
    NeededHolders(#[n(0)] crate::HolderCheck),
    /// What the sender's shard has found of the prefix of [`crate::Tenancy::proposal`]. Repeated while that lasts.
    #[n(20)]
    PrefixChecked {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The sender's epoch.
        #[n(1)]
        epoch: Epoch,
        /// The proposed namespace.
        #[n(2)]
        id: crate::NamespaceId,
        /// `None` if a name with the prefix is in use. Otherwise what such names have had in the shard.
        #[n(3)]
        floor: Option<crate::NameFloor>,
    },
    /// The search for the prefix of [`crate::Tenancy::proposal`] has advanced, and has more rows to read. It needs protocol
    /// version 6.
    #[n(21)]
    CheckingPrefix {
        /// The shard.
        #[cbor(n(0), with = "as_positional")]
        shard: ShardId,
        /// The sender's epoch.
        #[n(1)]
        epoch: Epoch,
    },
}

/// A message from the controllers to a shard replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ShardDirective {
    /// Committed records. Each change is sent to the shard's primary, and to the peers that it removes from both
    /// `active` and `target`.
    #[n(0)]
    pub assignments: Vec<Assignment>,
    /// The answer to a [`ShardReport::Decommissioned`] below [`Directory::forgotten_removal_version`].
    #[cbor(n(1), with = "as_positional")]
    pub undone_removals: Option<crate::UndoneRemovals>,
    /// The sender's [`Directory::last_generation`]. An old image of a sole voter leads one that the receiver lacks.
    #[n(2)]
    pub generation: Option<(DirectoryVersion, u64)>,
    /// The answer to a [`ShardReport::NamespaceUsage`].
    #[n(3)]
    pub namespace_usage: Option<crate::NamespaceUsage>,
    /// Precedes the removal of storage peers. Only a shard with sealed segments gets it, which needs protocol version 5.
    #[n(4)]
    pub holder_check: Option<crate::HolderCheck>,
}
