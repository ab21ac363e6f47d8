//! The start of an epoch: fences the last active configuration, and adopts the local log if no better one exists.

use super::{Primary, Resignation};
use crate::backup::get_intact_position;
use crate::outbox::Environment;
use crate::state::copy::{ShardCopy, SharedState};
use crate::state::entry::Entry;
use crate::state::log::LogTail;
use listcast_directory::{ClusterSettings, Configuration, Context, LogPosition, ShardReport};
use listcast_wire::Endpoint;
use std::time::Duration;

/// How long recovery waits for live replicas beyond its quorum. One with a longer log would need a whole copy later.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(150);
/// After a restart, recovery waits for the other members to start too, for about as long as a whole copy would take. A
/// member that returns later needs one.
const RESTART_TIMEOUT_PER_MESSAGE: Duration = Duration::from_micros(40);
const MAX_RESTART_TIMEOUT: Duration = Duration::from_secs(5);
const BLOCKED_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// A log that is neither absent, damaged nor visibly rolled back.
struct IntactLog {
    /// The process that holds it now.
    holder: Endpoint,
    position: LogPosition,
}

fn count_unrestarted_logs(active: &Configuration, logs: &[IntactLog]) -> usize {
    logs.iter().filter(|log| active.members.contains(&log.holder)).count()
}

/// Returns whether every committed entry is in one of `logs`, and no further entry can commit under `active`.
///
/// A process that has not restarted has all that it acknowledged, so `N - W + 1` of those meet every write quorum.
/// A restarted one may have an old disk, so one more is needed among them.
fn is_recovery_safe(settings: &ClusterSettings, active: &Configuration, logs: &[IntactLog]) -> bool {
    let member_count = active.members.len();
    let read_quorum = member_count.saturating_sub(settings.get_write_quorum(member_count)) + 1;
    count_unrestarted_logs(active, logs) >= read_quorum || logs.len() >= member_count.min(read_quorum + 1)
}

fn get_restart_timeout(copy: &ShardCopy) -> Duration {
    let message_count: u64 = copy.groups.values().map(|group| group.get_retained_count()).sum();
    (RESTART_TIMEOUT_PER_MESSAGE * message_count.try_into().unwrap_or(u32::MAX)).min(MAX_RESTART_TIMEOUT)
}

impl Primary {
    pub(super) fn recover_log(
        &mut self,
        context: &Context,
        environment: &mut Environment,
        copy: &mut Option<ShardCopy>,
    ) {
        for follower in &mut self.followers {
            follower.send_probe(context.now, environment, &self.assignment);
        }
        let own_position = get_intact_position(copy.as_ref());
        let Some(active) = &self.assignment.active else {
            return self.adopt_log(context, environment, copy);
        };
        let is_member = |endpoint: Endpoint| active.members.iter().any(|member| member.index == endpoint.index);
        let members = self.followers.iter().filter(|follower| is_member(follower.endpoint));
        let has_straggler = members.clone().any(|follower| follower.get_probed_position().is_none());
        let is_member_absent = has_straggler || members.clone().count() + 1 < active.members.len();
        let answers = members.map(|follower| (follower.endpoint, follower.get_probed_position().flatten()));
        let logs: Vec<IntactLog> = answers
            .chain(is_member(context.local).then_some((context.local, own_position)))
            .filter_map(|(holder, position)| Some(IntactLog { holder, position: position? }))
            .filter(|log| log.position >= active.start)
            .collect();
        let straggler_deadline = self.phase_start + STRAGGLER_TIMEOUT;
        if has_straggler && context.now < straggler_deadline {
            return self.schedule_review(straggler_deadline);
        }
        let is_restart = is_member_absent && count_unrestarted_logs(active, &logs) == 0;
        let restart_deadline = (copy.as_ref().filter(|_| is_restart))
            .map(|copy| self.phase_start + *self.restart_timeout.get_or_insert_with(|| get_restart_timeout(copy)))
            .filter(|deadline| context.now < *deadline);
        // The local log is last, so it wins a tie.
        match logs.iter().max_by_key(|log| log.position) {
            Some(best)
                if restart_deadline.is_none() && is_recovery_safe(context.directory.settings(), active, &logs) =>
            {
                self.next_report_time = context.now;
                if best.holder == context.local {
                    self.adopt_log(context, environment, copy);
                } else {
                    self.resignation = Some(Resignation { successor: Some(best.holder), deadline: context.now });
                }
            }
            best => {
                let is_missing = |member: &&Endpoint| logs.iter().all(|log| log.holder.index != member.index);
                let missing_replicas = active.members.iter().filter(is_missing).copied().collect();
                let (shard, best_holder) = (self.assignment.shard, best.map(|log| log.holder));
                let report = ShardReport::Blocked { shard, epoch: self.epoch(), missing_replicas, best_holder };
                self.repeat_report(context.now, environment, BLOCKED_REPORT_INTERVAL, report);
                restart_deadline.into_iter().for_each(|deadline| self.schedule_review(deadline));
            }
        }
    }

    /// Starts the epoch on the local log, which is created if the shard has never served.
    fn adopt_log(&mut self, context: &Context, environment: &mut Environment, copy: &mut Option<ShardCopy>) {
        let disk = &mut environment.disk;
        if let Some(damaged) = copy.take_if(|copy| copy.is_damaged) {
            damaged.delete(disk);
        }
        let adopted = copy.get_or_insert_with(|| {
            let copy_id = disk.create_copy_id(context.local.incarnation);
            let mut empty = ShardCopy::new(self.assignment.shard, copy_id, LogTail::default(), SharedState::default());
            empty.persist_by_checkpoint(disk);
            empty
        });
        self.start_index = Some(adopted.log.get_last_index() + 1);
        self.phase_start = context.now;
        let epoch = self.epoch();
        if let Some(mut leader) = self.create_leader(context, environment, copy) {
            leader.append_entry(Entry::StartEpoch(epoch));
        }
    }
}
