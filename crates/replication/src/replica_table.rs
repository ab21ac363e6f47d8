//! The replicas of one host, which cover disjoint ranges of the hash space.

use crate::StateMachine;
use crate::copy::ShardCopy;
use crate::replica::Replica;
use listcast_directory::ShardId;
use std::collections::BTreeMap;

/// The committed log that a host keeps in memory for lagging followers, and the limits of one replica's share.
const HOST_TAIL_BYTES: u64 = 48 << 20;
const MIN_TAIL_BYTES: u64 = 2 << 20;
const MAX_TAIL_BYTES: u64 = 16 << 20;

/// A replica's key: the first hash of its shard. The first child of a split keeps it.
pub(crate) type ReplicaKey = u64;

pub(crate) struct ReplicaTable<M> {
    pub replicas: BTreeMap<ReplicaKey, Box<Replica<M>>>,
}

impl<M> Default for ReplicaTable<M> {
    fn default() -> Self {
        Self { replicas: BTreeMap::new() }
    }
}

pub(crate) fn get_replica_key(shard: ShardId) -> ReplicaKey {
    *shard.get_hash_range().start()
}

/// Returns the hash with which a key of the storage starts.
pub(crate) fn get_key_hash(key: &[u8]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| key.get(index).copied().unwrap_or(0)))
}

impl<M: StateMachine> ReplicaTable<M> {
    pub fn insert_replica(&mut self, replica: Replica<M>) {
        self.replicas.insert(get_replica_key(replica.shard), Box::new(replica));
    }

    pub fn iter_copies(&self) -> impl Iterator<Item = &ShardCopy<M>> {
        self.replicas.values().filter_map(|replica| replica.copy.as_ref())
    }

    /// Returns the size of the committed log that each copy may keep in memory.
    pub fn compute_max_tail_bytes(&self) -> u64 {
        let copy_count = self.iter_copies().take((HOST_TAIL_BYTES / MIN_TAIL_BYTES) as usize).count();
        MAX_TAIL_BYTES.min(HOST_TAIL_BYTES / copy_count.max(1) as u64)
    }

    pub fn iter_copies_mut(&mut self) -> impl Iterator<Item = &mut ShardCopy<M>> {
        self.replicas.values_mut().filter_map(|replica| replica.copy.as_mut())
    }

    pub fn find_by_hash(&mut self, hash: u64) -> Option<&mut Replica<M>> {
        let (_, replica) = self.replicas.range_mut(..=hash).next_back()?;
        replica.shard.contains_hash(hash).then_some(replica)
    }

    pub fn find_by_shard(&mut self, shard: ShardId) -> Option<&mut Replica<M>> {
        let replica = self.replicas.get_mut(&get_replica_key(shard))?;
        (replica.shard == shard).then_some(replica)
    }

    /// Returns the replica of a shard that `shard` was split from.
    pub fn find_ancestor(&mut self, shard: ShardId) -> Option<&mut Replica<M>> {
        self.find_by_hash(get_replica_key(shard)).filter(|replica| replica.shard.depth() < shard.depth())
    }

    /// Splits the idle replica of an ancestor of `shard`, if there is one, down to `shard`.
    pub fn split_down_to(&mut self, shard: ShardId) {
        while let Some(ancestor) = self.find_ancestor(shard)
            && let Some(children) = ancestor.shard.get_children()
        {
            let sibling = ancestor.split_off(children);
            self.insert_replica(sibling);
        }
    }

    /// Returns the replica of `shard`, which is created empty if it is absent. Returns `None` if `shard` is known to
    /// have been split. An ancestor must have been split first.
    pub fn get_or_create(&mut self, shard: ShardId) -> Option<&mut Replica<M>> {
        if self.replicas.range(shard.get_hash_range()).next().is_none() {
            self.insert_replica(Replica::new(shard, None));
        }
        self.find_by_shard(shard)
    }
}
