//! The size of a model, and the bugs that can be planted in it.

use listcast_directory::ClusterSettings;

use crate::state::MAX_PEER_COUNT;

/// The limits that make the state space finite.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    /// The number of peers. The first `replica_count` are the members of the first configuration.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=MAX_PEER_COUNT as i64))]
    pub peer_count: u8,
    /// The cluster's replica count.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    pub replica_count: u8,
    /// The cluster's write quorum.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    pub write_quorum: u8,
    /// The number of appointments after the first.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(..=4))]
    pub appointment_count: u8,
    /// The number of entries that clients append.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(..=2))]
    pub write_count: u8,
    /// The number of membership changes that serving primaries propose.
    #[arg(long, default_value_t = 1)]
    pub change_count: u8,
    /// The number of restarts, including those with a disk fault. Any of them may be on an empty disk.
    #[arg(long, default_value_t = 1)]
    pub restart_count: u8,
    /// The number of restarts on an old disk. The protocol tolerates one.
    #[arg(long, default_value_t = 1)]
    pub rollback_count: u8,
    /// Whether the first old disk may have run under controllers of its own, and have an entry of their epoch.
    #[arg(long)]
    pub has_fork: bool,
    /// Whether each appointment is by another generation of the controllers, and so starts an era.
    #[arg(long)]
    pub has_era_per_epoch: bool,
}

/// A deviation from the protocol that the check must catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PlantedBug {
    /// A backup acknowledges entries that are not durable.
    AckBeforeSync,
    /// A recovery read does not fence the old primary.
    SkipFence,
    /// A restarted replica counts like one that has not restarted.
    TrustRestartedReplica,
    /// An empty disk counts as an intact log.
    CountEmptyLog,
    /// Recovery reads one replica too few.
    ShrinkRecoveryQuorum,
    /// A primary serves although it has seen a better log.
    IgnoreBetterLog,
    /// An ack counts although another incarnation is named.
    AcceptAnyIncarnation,
    /// A primary commits before the controllers have activated it.
    ServeBeforeActivation,
    /// The controllers activate a proposal without comparing its epoch and base configuration.
    ActivateUnconditionally,
    /// While a proposal is open, only the old configuration's quorum is needed.
    UseOldQuorumOnly,
    /// While a proposal is open, only the new configuration's quorum is needed.
    UseNewQuorumOnly,
    /// A configuration is proposed although its write quorum lacks a committed entry.
    ProposeLaggingQuorum,
    /// A restarted peer accepts an epoch that is older than its log.
    ForgetEpochOfLog,
    /// A log counts if its position is not below the configuration's start, whatever its history.
    SkipDescentCheck,
    /// The log with the highest position is the best one, whatever the era of its last entry.
    RankByLastEntry,
    /// A sole replica commits what the controllers have not recorded.
    CommitBeyondRecordedStart,
}

/// The protocol within [`Bounds`].
#[derive(Clone, Debug)]
pub struct ShardModel {
    pub(crate) bounds: Bounds,
    pub(crate) settings: ClusterSettings,
    bug: Option<PlantedBug>,
}

impl ShardModel {
    /// Creates the model, with `bug` planted in it.
    pub fn new(bounds: Bounds, bug: Option<PlantedBug>) -> Self {
        let Bounds { replica_count, write_quorum, .. } = bounds;
        Self { bounds, settings: ClusterSettings { replica_count, write_quorum, ..ClusterSettings::default() }, bug }
    }

    pub(crate) fn has_bug(&self, bug: PlantedBug) -> bool {
        self.bug == Some(bug)
    }
}
