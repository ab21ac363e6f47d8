//! Builds a directory from the contents of an earlier disk format.

use crate::peer_table::MAX_VERSION;
use crate::release::FIRST_ACTIVE_VERSION;
use crate::shard_table::ShardTable;
use crate::storage_hosts::StorageHosts;
use crate::{ClusterSettings, Directory, PeerRecord, ShardId};
use listcast_wire::{DirectoryVersion, PeerId, PeerIndex};
use std::collections::BTreeSet;
use std::sync::Arc;

/// What release 0.1.0 stored of a directory. The fields are those of [`Directory`]'s methods.
#[allow(missing_docs)]
pub struct ImportedDirectory {
    pub cluster_id: [u8; 16],
    pub settings: ClusterSettings,
    pub version: DirectoryVersion,
    pub history_hash: u64,
    pub index_limit: u32,
    pub controllers: Vec<PeerIndex>,
    pub site_names: Vec<String>,
    pub revoked_peers: BTreeSet<PeerId>,
    pub peers: Vec<(PeerIndex, PeerRecord)>,
    pub shards: Vec<(ShardId, Option<PeerIndex>)>,
}

impl ImportedDirectory {
    /// Returns `None` if a field is out of range.
    pub fn into_directory(self) -> Option<Directory> {
        let is_valid = |(index, record): &(PeerIndex, PeerRecord)| {
            index.0 < self.index_limit
                && record.incarnation <= self.version
                && usize::from(record.site.0) < self.site_names.len()
        };
        if self.version > MAX_VERSION
            || self.index_limit > Directory::MAX_PEER_COUNT
            || !self.peers.iter().all(is_valid)
        {
            return None;
        }
        let mut directory = Directory::new(self.cluster_id, self.settings);
        let contents = Arc::make_mut(&mut directory.contents);
        contents.active_version = FIRST_ACTIVE_VERSION;
        (contents.version, contents.history_hash, contents.controllers) =
            (self.version, self.history_hash, self.controllers);
        (contents.site_names, contents.revoked_peers) = (self.site_names.into(), self.revoked_peers.into());
        (contents.peers.index_limit, contents.shards) = (self.index_limit, ShardTable::default());
        self.peers.iter().for_each(|(index, record)| contents.peers.insert_record(*index, record));
        self.shards.iter().for_each(|&(shard, primary)| contents.shards.insert_leaf(shard, primary));
        contents.storage_hosts = StorageHosts::scan_peers(&contents.peers, &contents.settings, |_| true);
        Some(directory)
    }
}
