//! The start of an epoch: fences the last active configuration, and adopts the best log.

use super::{Primary, REPORT_INTERVAL, Resignation};
use crate::continuity::{ContinuityReport, find_skip_index};
use crate::copy::{ShardCopy, get_shard_keys};
use crate::environment::Environment;
use crate::log::{Batch, LogHistory};
use crate::persistence::delete_keys;
use crate::{Event, SkipCause, StateMachine};
use listcast_directory::{Assignment, Configuration, Directory, Epoch, LogPosition, ShardReport, is_loss_between};
use listcast_storage::Region;
use listcast_wire::Endpoint;
use std::time::Duration;

/// Recovery waits at least this long for live replicas beyond its quorum, which tolerates more rollbacks.
const MIN_STRAGGLER_TIMEOUT: Duration = Duration::from_millis(150);
/// A copy counts as damaged only once its uncommitted rows have been needed and unreadable for this long.
const UNREADABLE_TAIL_TIMEOUT: Duration = Duration::from_secs(30);
const BLOCKED_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// A log that is neither absent nor damaged.
#[derive(Clone, Copy)]
struct Candidate<'a> {
    /// The process that holds it now.
    holder: Endpoint,
    position: LogPosition,
    history: &'a LogHistory,
    commit_index: u64,
    suffix: &'a [Batch],
}

/// Returns whether every committed entry is in one of `logs`, and no further entry can commit under `active`.
///
/// A process that has not restarted has all that it acknowledged, and so has one that the operator vouches for.
/// `N - W + 1` of those meet every write quorum. Any other may have an old disk, so one more is needed among them.
fn is_recovery_safe(directory: &Directory, active: &Configuration, logs: &[Candidate]) -> bool {
    let member_count = active.members.len();
    let read_quorum = member_count.saturating_sub(directory.settings().get_write_quorum(member_count)) + 1;
    let is_trusted = |log: &&Candidate| active.members.contains(&log.holder) || directory.is_log_trusted(log.holder);
    logs.iter().filter(is_trusted).count() >= read_quorum || logs.len() >= member_count.min(read_quorum + 1)
}

/// Returns the log that the primary of `epoch` adopts, if the last known activation was in `active_epoch`.
///
/// Only an activated primary commits, so entries of another era than the activation's rank second: they may be a fork's.
/// After an accepted loss, the controllers may lack an activation, and only the logs show what has committed.
fn choose_best_log<'a>(logs: &[Candidate<'a>], active_epoch: Epoch, epoch: Epoch) -> Option<Candidate<'a>> {
    let is_last_activation = !is_loss_between(active_epoch, epoch);
    let get_era_end = |log: &Candidate| is_last_activation.then(|| log.history.get_era_end(active_epoch));
    let last_commit = logs.iter().filter_map(|log| log.history.find_position(log.commit_index)).max();
    let has_last_commit = |log: &Candidate| log.history.descends_from(last_commit.unwrap_or_default());
    logs.iter().max_by_key(|log| (get_era_end(log), has_last_commit(log), log.position)).copied()
}

impl Primary {
    pub(super) fn recover_log<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        copy: &mut Option<ShardCopy<M>>,
    ) {
        let context = environment.context;
        let is_forced = self.assignment.is_loss_accepted();
        if let Some(copy) = copy.as_mut().filter(|copy| copy.is_truncated && is_forced) {
            (copy.is_damaged, copy.is_truncated, copy.is_header_dirty) = (false, false, true);
            copy.reset_durability(environment.host.scheduler.request_checkpoint());
        }
        let own_position = copy.as_ref().and_then(ShardCopy::get_intact_position);
        self.followers.iter_mut().for_each(|follower| follower.send_probe(environment, own_position));
        let Some(active) = &self.assignment.active else { return self.start_first_log(environment, copy) };
        let members = if self.assignment.is_awaiting_restored_log() { &active.former_members } else { &active.members };
        let is_member = |endpoint: Endpoint| members.iter().any(|member| member.index == endpoint.index);
        let straggler_deadline = self.phase_start + self.get_answer_timeout(MIN_STRAGGLER_TIMEOUT);
        if context.now < straggler_deadline
            && self.followers.iter().any(|next| is_member(next.endpoint) && next.get_probed_log().is_none())
        {
            return self.schedule_review(straggler_deadline);
        }
        // The local log is last, so it wins a tie.
        let answers = self.followers.iter().filter_map(|next| Some((next.endpoint, next.get_probed_log()??)));
        let history = copy.as_ref().map(|copy| &copy.log.history);
        let own_log = own_position.zip(copy.as_ref());
        let all_logs = answers
            .map(|(holder, log)| Candidate {
                holder,
                position: log.position,
                history: &log.history,
                commit_index: log.commit_index,
                suffix: &log.suffix,
            })
            .chain(own_log.map(|(position, copy)| Candidate {
                holder: context.local,
                position,
                history: &copy.log.history,
                commit_index: copy.commit_index,
                suffix: &[],
            }));
        // A member's log without the start of its configuration has been rolled back, or is of another history.
        let is_current = |log: &Candidate| log.history.descends_from(active.start);
        let logs: Vec<_> = all_logs.clone().filter(|log| is_member(log.holder) && is_current(log)).collect();
        let best = choose_best_log(&logs, active.start.epoch, self.assignment.epoch);
        let Some(best) = best.filter(|_| is_recovery_safe(context.directory, active, &logs)) else {
            let is_missing = |member: &&Endpoint| logs.iter().all(|log| log.holder.index != member.index);
            let truncated_logs = self.followers.iter().map(|next| (next.truncated_position, next.endpoint));
            let own_log = (copy.as_ref().and_then(ShardCopy::get_truncated_position), context.local);
            let truncated_log =
                truncated_logs.chain([own_log]).max().and_then(|(position, holder)| position.zip(Some(holder)));
            let truncated_holder = truncated_log.map(|(_, holder)| holder);
            // A former member may have been replaced long before the end of a member's truncated log.
            let min_position = truncated_log.filter(|&(_, holder)| is_member(holder)).map(|(position, _)| position);
            let all_logs = all_logs.filter(|log| is_member(log.holder) || Some(log.position) >= min_position);
            let report = ShardReport::Blocked {
                shard: self.assignment.shard,
                epoch: self.assignment.epoch,
                missing_replicas: active.members.iter().filter(is_missing).copied().collect(),
                best_holder: best
                    .or_else(|| all_logs.max_by_key(|log| (is_current(log), log.position < active.start, log.position)))
                    .map(|log| log.holder)
                    .or(truncated_holder),
            };
            return self.repeat_report(environment, BLOCKED_REPORT_INTERVAL, report);
        };
        self.next_report_time = context.now;
        let other_logs = logs.iter().filter(|log| log.holder != context.local);
        let shared_indexes = other_logs.filter_map(|log| match log.suffix {
            [] => history?.find_common_index(log.position),
            _ => Some(log.position.index),
        });
        self.recovered_shared_index = shared_indexes.max().unwrap_or(0);
        let can_append = copy.as_ref().is_some_and(|copy| !copy.is_damaged && !copy.may_lack_reserve(environment));
        if best.holder == context.local || (can_append && !best.suffix.is_empty()) {
            let mut reports = self.list_continuity_reports(environment);
            reports.retain(|(holder, _)| logs.iter().any(|log| log.holder == *holder));
            self.adopt_log(environment, copy, best.suffix.to_vec(), &reports);
        } else {
            self.resignation =
                Some(Resignation { successor: Some(best.holder), is_requested: false, deadline: context.now });
        }
    }

    /// Moves the start of a configuration without other members up to the durable index, so that those entries can commit.
    pub(super) fn record_sole_position(&mut self, environment: &mut Environment) {
        let (context, index) = (environment.context, self.local_durable_index);
        let is_outdated = |active: &&Configuration| {
            active.members == [context.local] && self.get_quorum_index(context, active) < index
        };
        let Some(active) = self.assignment.active.as_ref().filter(is_outdated) else { return };
        if self.proposal.is_some() || !self.is_activated() {
            return;
        }
        let configuration = Configuration { start: LogPosition { index, ..active.start }, ..active.clone() };
        (self.proposal, self.is_settled, self.next_report_time) = (Some(configuration.clone()), false, context.now);
        let Assignment { shard, epoch, activation_count, .. } = self.assignment;
        let report = ShardReport::Activate { shard, epoch, activation_count, configuration };
        self.repeat_report(environment, REPORT_INTERVAL, report);
    }

    /// Starts a shard that has never served. An old image of the first node is in that state too, so no log is touched
    /// before enough hosts exist to activate it.
    fn start_first_log<M: StateMachine>(&mut self, environment: &mut Environment, copy: &mut Option<ShardCopy<M>>) {
        let directory = environment.context.directory;
        if self.assignment.target.len() < directory.get_replica_floor() {
            return;
        }
        // Entries that are committed here are another cluster's, unless the controllers may have lost the activation.
        // The others are dropped too, so that a fork does not descend from the start that the real cluster has activated.
        let may_have_served = directory.restored_version() > 0 || directory.settings().get_min_replica_count() == 1;
        copy.take_if(|_| !may_have_served);
        self.adopt_log(environment, copy, Vec::new(), &self.list_continuity_reports(environment));
    }

    fn list_continuity_reports(&self, environment: &Environment) -> Vec<(Endpoint, ContinuityReport)> {
        let own_report = (environment.context.local, environment.host.continuity.create_report(environment.context));
        self.followers.iter().filter_map(|next| Some((next.endpoint, next.continuity?))).chain([own_report]).collect()
    }

    /// Withholds snapshots while the disk cannot read rows of entries that no other member is known to have. A snapshot
    /// would pass those entries on without their rows, and they would commit as a hole that no replica can fill. Resigns
    /// if the rows stay unreadable and the log cannot pass them on either.
    pub(super) fn abandon_unreadable_tail<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        copy: &mut ShardCopy<M>,
    ) {
        self.are_snapshots_withheld = false;
        if environment.storage.get_holes().is_empty() || self.start_index.is_none() {
            return;
        }
        let context = environment.context;
        let other_members = self.assignment.get_members().iter().filter(|member| member.index != context.local.index);
        let durable_indexes = other_members.map(|&member| (self.get_durable_index(context, member), member));
        let Some((durable_index, successor)) = durable_indexes.max() else { return };
        let shared_index = durable_index.max(self.recovered_shared_index).max(copy.commit_index);
        let tail =
            Region { keys: get_shard_keys(copy.shard), indexes: shared_index.saturating_add(1)..=copy.staged_index };
        if !environment.storage.get_holes().iter().any(|hole| hole.overlaps(&tail)) {
            return;
        }
        // Empty entries, such as the first of an epoch, have no rows to lose.
        if copy.log.get_position(shared_index).is_some()
            && copy.log.iter_batches(shared_index).all(|(batch, _)| batch.iter_entries().all(<[u8]>::is_empty))
        {
            return environment.storage.fill_hole(&tail);
        }
        self.are_snapshots_withheld = true;
        let is_member =
            |endpoint: Endpoint| self.assignment.get_members().iter().any(|next| next.index == endpoint.index);
        if self.followers.iter().any(|follower| follower.is_streaming() && is_member(follower.endpoint)) {
            return copy.blocked_tail_since = None;
        } else if self.followers.iter_mut().all(|follower| follower.get_snapshot_mut().is_none()) {
            return;
        }
        let deadline = *copy.blocked_tail_since.get_or_insert(context.now) + UNREADABLE_TAIL_TIMEOUT;
        if context.now < deadline {
            return self.schedule_review(deadline);
        }
        tracing::error!(shard = %copy.shard, shared_index, "uncommitted rows are lost: the copy needs a snapshot");
        (copy.is_damaged, copy.is_truncated, copy.is_header_dirty) = (true, true, true);
        (self.start_index, self.proposal, self.batcher, self.spares, self.heartbeats) = Default::default();
        self.resignation = Some(Resignation { successor: Some(successor), is_requested: false, deadline: context.now });
    }

    /// Starts the epoch on the local log, extended by `suffix`. The log is created if the shard has never served.
    ///
    /// No existing log is extended under a sole voter. That may be an old image, whose entry would outrank the real
    /// cluster's later ones after an accepted loss. A second host, which the shard needs anyway, becomes a voter.
    fn adopt_log<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        copy: &mut Option<ShardCopy<M>>,
        suffix: Vec<Batch>,
        reports: &[(Endpoint, ContinuityReport)],
    ) {
        let (shard, now, directory) = (self.assignment.shard, environment.context.now, environment.context.directory);
        if copy.is_some() && directory.controllers().len() == 1 && directory.settings().get_min_replica_count() > 1 {
            return;
        }
        copy.take_if(|copy| copy.is_damaged);
        let copy = copy.get_or_insert_with(|| {
            delete_keys(environment.storage, get_shard_keys(shard));
            let mut empty_copy = ShardCopy::new(shard, M::new(shard), LogHistory::default());
            empty_copy.reset_durability(environment.host.scheduler.request_checkpoint());
            empty_copy
        });
        for batch in suffix {
            let is_valid = batch.previous == copy.log.get_last_position() && batch.epoch < self.assignment.epoch;
            if is_valid {
                copy.append_batch(environment.storage, batch);
            }
            if !is_valid || copy.is_damaged {
                self.resignation = Some(Resignation { successor: None, is_requested: false, deadline: now });
                return;
            }
        }
        let index_floor = self.assignment.get_index_floor(environment.context.directory);
        if copy.get_last_index() < index_floor {
            let skip = Batch::new_skip(
                copy.log.get_last_position(),
                self.assignment.epoch,
                index_floor,
                SkipCause::AcceptedLoss,
            );
            copy.append_batch(environment.storage, skip);
        }
        if let Some(index) = find_skip_index(environment.context, &self.assignment, reports, copy.get_last_index()) {
            tracing::warn!(%shard, index, "too few replicas can rule out a restore, so new sequences follow this index");
            let skip = Batch::new_skip(
                copy.log.get_last_position(),
                self.assignment.epoch,
                index,
                SkipCause::PossibleRollback,
            );
            copy.append_batch(environment.storage, skip);
        }
        let (mut log, _) = self.open_log(copy);
        self.start_index = Some(log.append_entry(environment.storage, &[], now));
        self.phase_start = now;
        self.update_followers(environment);
        self.release_entries(environment, copy);
        tracing::debug!(%shard, "serving");
        environment.host.events.push_back(Event::Activated(shard));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_era_wins_only_after_a_loss_and_with_the_last_known_commit() {
        let [active_epoch, later_epoch, next_epoch, loss_epoch] =
            [(300, 1), (301, 2), (302, 3), (1 << 17, 4)].map(|(count, era): (Epoch, Epoch)| (count << 32) | era);
        let histories = [&[(active_epoch, 9)][..], &[(active_epoch, 5), (later_epoch, 7)]].map(|ends| {
            let mut history = LogHistory::default();
            ends.iter().for_each(|&(epoch, index)| history.advance_to(LogPosition { epoch, index }));
            history
        });
        for (epoch, commit_indexes, expected_epoch) in [
            (next_epoch, [5, 5], active_epoch),
            (loss_epoch, [6, 5], active_epoch),
            (loss_epoch, [5, 5], later_epoch),
            (loss_epoch, [9, 6], later_epoch),
        ] {
            let logs = Vec::from_iter(histories.iter().zip(commit_indexes).map(|(history, commit_index)| {
                let position = history.get_last_position();
                Candidate { holder: Endpoint::default(), position, history, commit_index, suffix: &[] }
            }));
            let best = choose_best_log(&logs, active_epoch, epoch).unwrap();
            assert_eq!(best.position.epoch, expected_epoch, "epoch {epoch}, commit indexes {commit_indexes:?}");
        }
    }
}
