//! The versioned peer directory, and the shard configurations that the controllers issue.

mod assignment;
mod settings;
mod shard_id;

pub use assignment::{Assignment, Configuration, Epoch, LogPosition, ShardDirective, ShardReport};
pub use settings::ClusterSettings;
pub use shard_id::ShardId;
