//! Lists the members of the shards that this host backs up, so that it has their pair keys when it takes over.
//!
//! A busy shard hears from tens of thousands of peers within seconds, and the key agreements would saturate a new primary.
//! The scan advances with the shards' logs, so it is a fixed share of a backup's work, and an idle backup does nothing.
//! See `journal/successor-keys.md`.

use crate::state::ShardState;
use crate::state::hash_ordered_map::{END_PREFIX, HashPrefix, get_hash_prefix};
use listcast_directory::Context;
use listcast_group::GroupName;
use listcast_replication::ReplicaHost;
use listcast_wire::{Endpoint, Incarnation, PeerId, Threshold, ThresholdKind};

/// In a smaller cluster, the keys of all peers take under 40 ms.
const MIN_PEER_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Cluster, 1024, 5);
/// A step follows this many committed entries.
const STEP_ENTRY_COUNT: u64 = 32;
/// A step ends after this many groups and memberships, or after the second number of new processes, whose keys take 0.3 ms.
const MAX_STEP_VISIT_COUNT: usize = 128;
const MAX_STEP_PROCESS_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct MemberScan {
    /// The sum of the backups' commit indexes at the last step.
    index_sum: u64,
    /// The groups that remain before `next_prefix`. The last one is in progress, and was visited up to `last_member`.
    group_names: Vec<GroupName>,
    last_member: Option<PeerId>,
    next_prefix: HashPrefix,
    /// By peer index, the process that was listed. A pair key depends on `local` too.
    listed_incarnations: Vec<Incarnation>,
    local: Endpoint,
}

impl MemberScan {
    /// Runs a step if one is due, and returns the live members that no earlier step has listed.
    pub fn run_step(&mut self, context: &Context, replicas: &ReplicaHost<ShardState>) -> Vec<Endpoint> {
        let mut endpoints = Vec::new();
        if context.directory.live_peer_count() < MIN_PEER_COUNT.get() {
            return endpoints;
        }
        let index_sum = replicas.iter_backups().fold(0, |sum: u64, (_, index)| sum.wrapping_add(index));
        if index_sum.abs_diff(self.index_sum) < STEP_ENTRY_COUNT {
            return endpoints;
        }
        if self.local != context.local {
            *self = Self { local: context.local, ..Self::default() };
        }
        self.index_sum = index_sum;
        let iter_states = || replicas.iter_backups().map(|(state, _)| state);
        if self.group_names.is_empty() {
            self.list_next_groups(iter_states());
        }
        let mut visit_count = 0;
        while let Some(name) = self.group_names.last() {
            let group = iter_states().find_map(|state| state.groups.get(name));
            let last_member = self.last_member;
            for member in group.into_iter().flat_map(|group| group.iter_members_after(last_member)) {
                let endpoint = member.find_live_endpoint(context.directory);
                endpoints.extend(endpoint.filter(|&endpoint| mark_listed(&mut self.listed_incarnations, endpoint)));
                visit_count += 1;
                if visit_count >= MAX_STEP_VISIT_COUNT || endpoints.len() >= MAX_STEP_PROCESS_COUNT {
                    self.last_member = Some(member.peer);
                    return endpoints;
                }
            }
            self.group_names.pop();
            self.last_member = None;
            visit_count += 1;
            if visit_count >= MAX_STEP_VISIT_COUNT {
                break;
            }
        }
        endpoints
    }

    /// Takes the next groups of the first of `states` that ends after `next_prefix`. Without one, the scan starts again.
    fn list_next_groups<'a>(&mut self, states: impl Iterator<Item = &'a ShardState>) {
        let get_end = |state: &ShardState| get_hash_prefix(*state.shard.get_hash_range().end()) + 1;
        let state = states.filter(|state| get_end(state) > self.next_prefix).min_by_key(|state| get_end(state));
        let Some(state) = state else { return self.next_prefix = 0 };
        let start = self.next_prefix.max(get_hash_prefix(*state.shard.get_hash_range().start()));
        let range = state.groups.get_step_range(start);
        self.next_prefix = range.end.min(get_end(state)) % END_PREFIX;
        self.group_names.extend(state.groups.iter_range(range).map(|(name, _)| name.clone()));
    }
}

/// Records `endpoint` in `incarnations`, and returns whether it is new.
fn mark_listed(incarnations: &mut Vec<Incarnation>, endpoint: Endpoint) -> bool {
    let index = endpoint.index.0 as usize;
    if incarnations.len() <= index {
        incarnations.resize(index + 1, 0);
    }
    std::mem::replace(&mut incarnations[index], endpoint.incarnation) != endpoint.incarnation
}
