//! Replaces a primary that is alive, but that the leader or too many of its backups cannot reach.
//!
//! One witness that reaches a suspect keeps it live. A detour has only one relay, so the suspect may still lack a path to
//! the peers that its shards need. Those peers then probe it themselves.

use super::draft::{Draft, find_recipient};
use super::repair::appoint_primary;
use super::shard_table::ShardTable;
use crate::ControllerOutput;
use crate::output::OutputQueue;
use listcast_directory::Directory;
use listcast_directory::control::FromController;
use listcast_wire::Endpoint;
use std::collections::{BTreeMap, BTreeSet};

/// No investigation has this probe ID.
const CONNECTIVITY_PROBE_ID: u64 = u64::MAX;
/// A check ends when one witness has this many failed probes and no late answer. That takes longer than the grace period
/// of a busy peer.
const VERDICT_FAILURE_COUNT: u32 = 32;
/// The other witnesses count as disconnected from this number on. The probes of a distant one take longer.
const MIN_FAILURE_COUNT: u32 = 6;

#[derive(Default)]
pub(super) struct ConnectivityChecks {
    /// For each primary, the number of failed probes of each witness that it has not answered.
    failure_counts: BTreeMap<Endpoint, BTreeMap<Endpoint, u32>>,
    /// Primaries and the witnesses that cannot reach them, for the next batch.
    verdicts: BTreeMap<Endpoint, Vec<Endpoint>>,
}

impl ConnectivityChecks {
    /// Makes `leader` and the backups of `primary` probe it. Does nothing if `primary` has no shard.
    pub fn start_check(
        &mut self,
        directory: &Directory,
        shards: &ShardTable,
        leader: Endpoint,
        primary: Endpoint,
        outputs: &mut OutputQueue,
    ) {
        self.failure_counts.retain(|&primary, counts| !counts.is_empty() && directory.is_live(primary));
        let peers =
            shards.iter_primary_assignments(primary).flat_map(|shard| shard.get_members().iter().chain([&leader]));
        for &witness in BTreeSet::from_iter(peers.filter(|&&peer| peer != primary && directory.is_live(peer))) {
            self.failure_counts.entry(primary).or_default().entry(witness).or_default();
            request_probe(directory, witness, primary, outputs);
        }
    }

    /// Records that `target` has answered any probe of `witness`.
    pub fn record_answer(&mut self, witness: Endpoint, target: Endpoint) {
        self.failure_counts.get_mut(&target).and_then(|counts| counts.remove(&witness));
    }

    /// Records that `target` has not answered the probe `probe_id` of `witness`, and requests the next one.
    pub fn record_silence(
        &mut self,
        directory: &Directory,
        probe_id: u64,
        witness: Endpoint,
        target: Endpoint,
        outputs: &mut OutputQueue,
    ) {
        let is_checked = probe_id == CONNECTIVITY_PROBE_ID && directory.is_live(target);
        let Some(counts) = self.failure_counts.get_mut(&target).filter(|_| is_checked) else { return };
        let Some(count) = counts.get_mut(&witness) else { return };
        *count += 1;
        if *count < VERDICT_FAILURE_COUNT {
            return request_probe(directory, witness, target, outputs);
        }
        counts.retain(|_, count| *count >= MIN_FAILURE_COUNT);
        self.verdicts.insert(target, std::mem::take(counts).into_keys().collect());
    }

    /// Appoints another primary for each shard that `leader` cannot direct, or that can have no configuration of
    /// connected members. The successor fences the old primary, which stays a live member and relay.
    pub fn replace_primaries(&mut self, draft: &Draft, shards: &mut ShardTable, leader: Option<Endpoint>) {
        let directory = &draft.directory;
        for (primary, disconnected) in std::mem::take(&mut self.verdicts) {
            let reaches_leader = leader.is_none_or(|leader| !disconnected.contains(&leader));
            for mut assignment in Vec::from_iter(shards.iter_primary_assignments(primary).cloned()) {
                let members = assignment.get_members().iter().filter(|&&member| directory.is_live(member));
                let connected_count = members.clone().filter(|member| !disconnected.contains(member)).count();
                if reaches_leader && connected_count >= directory.get_replica_floor().min(members.count()) {
                    continue;
                }
                let candidates = shards.rank_primary_candidates(directory, &assignment);
                let Some(successor) = candidates.into_iter().find(|&candidate| candidate != primary) else { continue };
                let peer_id = directory.get_peer(primary.index).map(|record| record.peer_id);
                tracing::warn!(shard = %assignment.shard, ?peer_id, reaches_leader, "replacing a partitioned primary");
                appoint_primary(directory, &mut assignment, successor, true);
                shards.mark_stalled(draft, primary.index);
                shards.store_assignment(draft.now, assignment, true);
            }
        }
    }
}

fn request_probe(directory: &Directory, witness: Endpoint, target: Endpoint, outputs: &mut OutputQueue) {
    let message = FromController::Probe { probe_id: CONNECTIVITY_PROBE_ID, target };
    outputs.extend(find_recipient(directory, witness.index).map(|to| ControllerOutput::ToPeer { to, message }));
}
