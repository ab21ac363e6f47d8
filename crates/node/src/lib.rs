//! Runs a listcast peer on real sockets, timers and files, as a task on the caller's tokio runtime or on a thread of
//! its own. It needs Linux.
//!
//! ```no_run
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! use listcast_node::{Event, GroupName, Node, NodeOptions, SubscribeOptions};
//!
//! let mut options = NodeOptions::new("data", "cluster.secret", "127.0.0.1:7401".parse()?);
//! options.seeds.push("127.0.0.1:7400".into());
//! let node = Node::start(options).await?;
//! node.wait_until_ready().await?;
//!
//! let room: GroupName = "room".parse()?;
//! let mut subscription = node.subscribe(SubscribeOptions::default()).await?;
//! node.create_group(&room, vec![node.peer_id()], true).await?;
//! node.send(&room, "hello").await?;
//! while let Ok(event) = subscription.recv().await {
//!     if let Event::Message { group, sequence, payload, .. } = event {
//!         println!("{payload:?}");
//!         node.ack(&group, sequence);
//!     }
//! }
//! # Ok(()) }
//! ```
//!
//! Invariants:
//! - This crate makes no protocol decision: it moves bytes, time and commands to and from `listcast_peer::Peer`.
//! - One event loop owns the peer, the UDP socket and the WebSocket connections. It takes all available inputs, flushes
//!   once, and waits for one deadline. Under load it passes the socket, the peer's core and the shards to other threads.
//! - Commands take effect in call order. Each request gets exactly one result, also when the node stops, and is called
//!   refused only if it can have no effect.
//! - At most one node uses a data directory, and its lock is released only after the last write.
//! - Every queue is bounded. A slow subscriber holds events back in the peer and loses none.

mod absence;
mod address;
mod blocking;
mod commands;
mod core_thread;
mod counters;
mod damaged_storage;
mod data_directory;
mod device;
mod directory_file;
mod drain;
mod error;
mod event_loop;
mod handle;
mod handover_file;
mod hints;
mod inbox;
mod init;
mod load;
mod log_marker;
mod moderation;
mod operator;
mod options;
mod panics;
mod poller;
mod port_check;
mod receive_batch;
mod restore;
mod rotation;
mod running_peers;
mod scheduler_statistics;
mod secret;
mod seed_check;
mod session_counters_file;
mod settings;
mod shard_thread;
mod socket;
mod spool;
mod stream;
mod subscription;
mod supervisor;
mod tenancy;
mod transmit_thread;
mod udp_sender;

pub use counters::{count_dropped_log_line, get_counter_help};
pub use device::Device;
pub use error::NodeError;
pub use handle::Node;
pub use init::{InitOutcome, belongs_to_cluster, has_identity, init_cluster, load_peer_id};
pub use listcast_directory::control::UnavailableShard;
pub use listcast_directory::{
    ClusterSettings, ClusterToken, Directory, DirectoryCache, Namespace, PeerRecord, PeerState, Prefix, ProtocolRange,
    ProtocolVersion, Release, Right, Rights, ShardId, Tenancy, TokenId,
};
pub use listcast_edge::{
    Account, ConnectOptions, Delivery, DeviceCommand, DeviceEvent, DeviceMessage, Filter, Headers, Publication,
    Subscribe, TopicOrigin, Will, get_device_id,
};
pub use listcast_group::{
    CreateOptions, ErrorCode, Event, GapReason, GroupInfo, GroupName, GroupSettings, GroupUpdate, MemberInfo,
    MemberPage, MessageInfo, MessagePage, Operation, OperationError, OperationFuture, Outcome, Request, Response,
    Sequence, SessionId, SubscribeOptions, UnreadCount,
};
pub use listcast_peer::{
    ClusterStatus, DrainProgress, FatalError, MulticastSource, PeerRoles, PeerStatus, Trace, TraceHop,
};
pub use listcast_wire::PeerId;
pub use load::ThreadMode;
pub use log_marker::read_chain_id;
pub use moderation::MIN_MODERATED_PEER_COUNT;
pub use options::{DEFAULT_RUNTIME_DIRECTORY, DEFAULT_SITE, DEFAULT_SPOOL_BYTES, InitOptions, NodeOptions};
pub use panics::{is_panic_isolated, isolate_panics};
pub use restore::RestoredDirectory;
pub use rotation::SecretFingerprints;
pub use secret::{create_successor_secret, load_api_token, load_tokens, read_api_token};
pub use seed_check::find_seed_in_cluster;
pub use settings::SettingsUpdate;
pub use stream::{
    ConnectionHooks, QueryFuture, UpgradedConnection, count_unacknowledged_bytes, find_unacknowledged_range,
    had_slow_handshake, measure_input_ages,
};
pub use subscription::Subscription;
pub use tenancy::read_unix_time_ms;
