//! The messages between members and shard primaries.
