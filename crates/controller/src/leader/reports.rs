//! Handles the reports of shard replicas.

use super::blockage::Blockage;
use super::draft::Draft;
use super::repair::{appoint_primary, has_copy};
use super::shard_table::ShardTable;
use listcast_directory::control::{FromController, Sender};
use listcast_directory::{Assignment, Change, Configuration, Directory, ShardId, ShardReport};
use listcast_wire::Endpoint;
use std::time::Duration;

/// The limit on the endpoints kept from one report. A longer configuration is refused.
const MAX_ENDPOINT_COUNT: usize = 512;
/// No appointment reaches this epoch, and the limit of a stored one is far above it.
const MAX_PROMISED_EPOCH: u64 = 1 << 62;
/// The time without a finished sync after which a primary resigns.
const STALLED_DISK_LATENCY: Duration = Duration::from_millis(1500);
/// A handover takes three round trips of the old primary, so a slower one is replaced without them. See `journal/slow-hosts.md`.
const MAX_HANDOVER_LATENCY: Duration = Duration::from_millis(100);

impl ShardTable {
    pub fn handle_report(&mut self, draft: &mut Draft, sender: Sender, from: Endpoint, report: ShardReport) {
        if !draft.directory.is_live(from) {
            // The peer cannot receive directives until it has reported that it is alive.
            return draft.send_message(sender, FromController::Ping);
        }
        let (shard, epoch) = match report {
            ShardReport::Query { shards } => {
                shards.iter().for_each(|&shard| _ = self.record_replaced_holder(draft, shard, from));
                return shards.into_iter().for_each(|shard| self.send_assignment(from.index, shard));
            }
            ShardReport::AlreadySplit { shard } => return self.repeat_split(draft, shard),
            ShardReport::Decommissioned { .. }
            | ShardReport::Silent { .. }
            | ShardReport::Backlog { .. }
            | ShardReport::NamespaceUsage(_)
            | ShardReport::NeededHolders(_)
            | ShardReport::AbsentBacklog { .. } => {
                return;
            }
            ShardReport::Activate { shard, epoch, .. }
            | ShardReport::Resign { shard, epoch, .. }
            | ShardReport::Blocked { shard, epoch, .. }
            | ShardReport::Stalled { shard, epoch, .. }
            | ShardReport::Slow { shard, epoch, .. }
            | ShardReport::SlowPrimary { shard, epoch, .. }
            | ShardReport::Segments { shard, epoch, .. }
            | ShardReport::PrefixChecked { shard, epoch, .. }
            | ShardReport::CheckingPrefix { shard, epoch }
            | ShardReport::BacklogMissing { shard, epoch }
            | ShardReport::Copying { shard, epoch }
            | ShardReport::NoProgress { shard, epoch }
            | ShardReport::Superseded { shard, epoch, .. }
            | ShardReport::Oversized { shard, epoch } => (shard, epoch),
        };
        let Some(assignment) =
            self.copy_assignment(shard).filter(|record| (record.primary, record.epoch) == (from, epoch))
        else {
            return self.send_assignment(from.index, shard);
        };
        match report {
            ShardReport::Activate { activation_count, configuration, .. } => {
                self.send_assignment(from.index, shard);
                if activation_count == assignment.activation_count {
                    self.activate_configuration(draft, assignment, configuration);
                }
            }
            ShardReport::Resign { successor, is_requested, .. } => {
                self.replace_primary(draft, assignment, successor, is_requested)
            }
            ShardReport::Superseded { promised_epoch, .. } if (epoch..MAX_PROMISED_EPOCH).contains(&promised_epoch) => {
                tracing::warn!(%shard, epoch, promised_epoch, "a replica has a log of another history, which is replaced");
                let epoch = assignment.get_epoch_after(&draft.directory, promised_epoch);
                self.store_assignment(draft.now, Assignment { epoch, ..assignment }, true);
            }
            ShardReport::Blocked { mut missing_replicas, best_holder, .. } if !assignment.is_activated() => {
                missing_replicas.truncate(MAX_ENDPOINT_COUNT);
                if let Some(watch) = self.watches.get_mut(&shard) {
                    watch.blockage = Some(Blockage { missing_replicas, best_holder, report_time: draft.now });
                }
                // A holder that the primary probes as a target asks nobody about its copy.
                if let Some(holder) = best_holder.filter(|_| assignment.is_awaiting_restored_log()) {
                    self.record_replaced_holder(draft, shard, holder);
                }
            }
            ShardReport::BacklogMissing { .. } => {
                if let Some(watch) = self.watches.get_mut(&shard) {
                    let is_absent = |holder: &Endpoint| {
                        draft.directory.get_peer(holder.index).is_none_or(|peer| !(peer.is_live() && peer.is_storage))
                    };
                    let missing_replicas = assignment.get_former_members().iter().copied().filter(is_absent).collect();
                    watch.blockage =
                        Some(Blockage { missing_replicas, best_holder: Some(from), report_time: draft.now });
                }
            }
            ShardReport::PrefixChecked { id, floor, .. } => self.record_prefix_check(shard, id, floor),
            ShardReport::CheckingPrefix { .. } => self.extend_proposal(draft.now),
            ShardReport::NoProgress { .. } => self.record_no_progress(draft.now, shard, epoch),
            ShardReport::Stalled { replica, .. } if assignment.target.contains(&replica) => {
                if has_copy(&assignment, replica.index) {
                    self.mark_stalled(draft, replica.index);
                } else {
                    self.mark_refusing(draft, replica.index, shard);
                }
                self.dirty_shards.insert(shard);
            }
            ShardReport::Slow { replica, latency, .. } if assignment.target.contains(&replica) => {
                self.penalize_outlier(draft, replica, latency);
            }
            ShardReport::SlowPrimary { latency, may_be_own_load: true, .. } => {
                if let Some(record) = draft.directory.get_peer(from.index) {
                    self.slowness_reports.record_late_host(draft.now, record.host, latency);
                }
            }
            ShardReport::SlowPrimary { latency, .. } => self.penalize_slow_primary(draft, from, latency),
            ShardReport::Oversized { .. } if assignment.is_activated() => self.split_oversized_shard(draft, shard),
            // Another primary would start the snapshot over.
            ShardReport::Copying { .. } if !assignment.is_activated() => self.arm_watch(draft.now, shard),
            ShardReport::Segments { summary, .. } => self.record_segment_summary(draft, assignment, summary),
            _ => {}
        }
    }

    /// Moves the roles off the host of the slow `replica`, unless the whole cluster is busy.
    fn penalize_outlier(&mut self, draft: &Draft, replica: Endpoint, latency: Duration) {
        let is_outlier = !self.schedule.is_waiting_for_turnover()
            && draft.directory.get_peer(replica.index).is_some_and(|record| {
                self.slowness_reports.record_report(draft.now, record.host, latency, self.loads.count_hosts())
            });
        if is_outlier {
            self.mark_slow(draft, replica.index);
        }
    }

    /// Hands the primary roles of the host of `primary` to other members, unless the load is the cause of its `latency`.
    fn penalize_slow_primary(&mut self, draft: &mut Draft, primary: Endpoint, latency: Duration) {
        let Some(host) = draft.directory.get_peer(primary.index).map(|record| record.host) else { return };
        let shards = Vec::from_iter(self.iter_primary_assignments(primary).map(|assignment| assignment.shard));
        let counts = (self.loads.count_hosts(), draft.directory.shard_count());
        if !self.schedule.is_waiting_for_turnover()
            && self.slowness_reports.record_slow_primary(draft.now, (host, &shards), latency, counts)
            && self.slow_primaries.start_penalty(draft.now, primary.index)
        {
            let peer_id = draft.directory.get_peer(primary.index).map(|record| record.peer_id);
            tracing::warn!(?peer_id, ?latency, "moving the primary roles of a slow host");
            self.relieve_slow_host(draft, primary.index);
            if latency >= MAX_HANDOVER_LATENCY {
                shards.into_iter().for_each(|shard| self.appoint_preferred_primary(draft, shard));
            }
        }
    }

    /// Appoints the first target of `shard` if that is a backup. It fences the primary, as after a failure.
    fn appoint_preferred_primary(&mut self, draft: &mut Draft, shard: ShardId) {
        self.repair_shard(draft, shard);
        let Some(mut assignment) = self.copy_assignment(shard).filter(Assignment::is_activated) else { return };
        let is_ready = |next: &Endpoint| {
            *next != assignment.primary
                && assignment.iter_complete_replicas(&draft.directory).any(|other| other == *next)
        };
        if let Some(successor) = assignment.target.first().copied().filter(is_ready) {
            appoint_primary(&draft.directory, &mut assignment, successor, true);
            draft.changes.push(Change::SetPrimary { shard, primary: Some(successor.index) });
            self.store_assignment(draft.now, assignment, true);
        }
    }

    fn activate_configuration(&mut self, draft: &mut Draft, mut assignment: Assignment, configuration: Configuration) {
        if configuration.start.epoch != assignment.epoch
            || !are_members_valid(&draft.directory, &assignment, &configuration)
        {
            return tracing::warn!(shard = ?assignment.shard, ?configuration, "refused an invalid configuration");
        }
        if !assignment.is_activated() {
            draft.changes.push(Change::SetPrimary { shard: assignment.shard, primary: Some(assignment.primary.index) });
        }
        let index_floor = assignment.active.as_ref().map_or(0, |active| active.index_floor);
        assignment.active = Some(Configuration { index_floor, ..configuration });
        assignment.activation_count += 1;
        self.schedule.add_review(assignment.shard);
        self.store_assignment(draft.now, assignment, false);
    }

    fn replace_primary(
        &mut self,
        draft: &Draft,
        mut assignment: Assignment,
        successor: Option<Endpoint>,
        is_requested: bool,
    ) {
        // Nobody has asked this primary to resign, so its disk has stalled. It would otherwise regain the role at once.
        let is_stalled =
            !is_requested && assignment.is_activated() && assignment.target.first() == Some(&assignment.primary);
        if is_stalled {
            self.penalize_outlier(draft, assignment.primary, STALLED_DISK_LATENCY);
        }
        let candidates = self.rank_primary_candidates(&draft.directory, &assignment);
        let named_successor = successor.filter(|successor| candidates.contains(successor));
        let other_candidate = candidates.into_iter().find(|&candidate| candidate != assignment.primary);
        // A resignation is final for its epoch. If the only successor has failed, the sender needs a new epoch to serve.
        match named_successor.or(other_candidate).or(successor.map(|_| assignment.primary)) {
            Some(primary) => {
                appoint_primary(&draft.directory, &mut assignment, primary, is_stalled || successor.is_none());
                self.store_assignment(draft.now, assignment, true);
            }
            None => self.send_assignment(assignment.primary.index, assignment.shard),
        }
    }
}

/// A new member must be in the directory, since a vacant index may be given to another peer.
fn are_members_valid(directory: &Directory, assignment: &Assignment, configuration: &Configuration) -> bool {
    // A peer may have been decommissioned since the primary proposed it, and the primary cannot withdraw a proposal.
    let is_known =
        |member: &Endpoint| assignment.get_members().contains(member) || member.index.0 < directory.index_limit();
    (1..=MAX_ENDPOINT_COUNT).contains(&configuration.members.len())
        && configuration.members.iter().all(is_known)
        && configuration.incomplete_members.len() + configuration.former_members.len() <= MAX_ENDPOINT_COUNT
}
