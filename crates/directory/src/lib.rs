//! The versioned peer directory, and the shard configurations that the controllers issue.
//!
//! Invariants:
//! - A [`Directory`] is a function of its log of [`Delta`]s, which form a hash chain.
//! - A delta is applied completely or not at all, and never changes a clone.
//! - A peer ID has at most one index, and an incarnation is the version that admitted the process.
//! - Every hash belongs to exactly one shard.

mod absence;
mod assignment;
mod cache;
mod chunked_array;
mod context;
pub mod control;
mod delta;
mod directory;
mod epoch;
mod homes;
mod import;
mod inheritance;
mod legacy;
mod lineage;
mod loss;
mod peer_table;
mod recent_deltas;
mod record;
mod release;
mod removals;
mod removed_peers;
mod retention_history;
mod segments;
mod settings;
mod shard_id;
mod shard_table;
mod snapshot;
mod status;
mod storage_hosts;
mod succession;
mod tenancy;
#[doc(hidden)]
pub mod testing;
mod topic_changes;

pub use absence::{AbsentPeer, AbsentPeerPage, MAX_ABSENT_PAGE_PEERS, MIN_EXPIRY_PERIOD};
pub use assignment::{Assignment, Configuration, LogPosition, ShardDirective, ShardReport};
pub use cache::DirectoryCache;
pub use context::{Context, NetworkConditions};
pub use delta::{Change, Delta, DeltaError, DirectoryUpdate};
pub use directory::Directory;
pub use epoch::{Epoch, create_epoch_after, is_loss_between, is_same_era};
pub use homes::{Home, Homes, NameFloor};
pub use import::ImportedDirectory;
pub use inheritance::{DeferredHome, InheritedDirectory, InheritedHomes, InheritedTenancy};
pub use lineage::{DirectoryPosition, FinalId};
pub use loss::AcceptedLoss;
pub use recent_deltas::RecentDeltas;
pub use record::{HostId, Location, PeerRecord, PeerState, SiteId};
pub use release::{ProtocolRange, ProtocolVersion, Release};
pub use removals::{InheritedRemovals, Removal, UndoneRemovals};
pub use segments::{HolderCheck, SegmentSummary, SegmentTotals};
pub use settings::ClusterSettings;
pub use shard_id::ShardId;
pub use snapshot::{SnapshotDecoder, SnapshotError};
pub use succession::create_successor_id;
pub use tenancy::{
    ClusterToken, Namespace, NamespaceId, NamespaceUsage, Prefix, ProposalOutcome, Right, Rights, Tenancy,
    TenancyChange, TenancyError, TokenId, UserName,
};
pub use topic_changes::{TopicChange, TopicRule};
