//! The replicated state of a shard, the entries that change it, and its layout on disk.

pub(crate) mod call_history;
pub(crate) mod copy;
pub(crate) mod entry;
pub(crate) mod group;
pub(crate) mod persistence;
pub(crate) mod recipients;
pub(crate) mod rows;
