//! The primary of one shard in one epoch.

mod audit;
mod calls;
mod copy_priority;
mod expiry;
mod fan_out;
mod fetch;
mod follower;
mod host_repair;
mod load;
mod notify;
mod push;
mod reconfiguration;
mod recovery;
mod repair;
mod replication;
mod spares;

use crate::message::ToPrimary;
use crate::outbox::{Environment, ShardOutput};
use crate::state::copy::ShardCopy;
use follower::Follower;
use listcast_directory::{Assignment, Configuration, Context, DirectoryUpdate, Epoch, ShardReport};
use listcast_group::GroupName;
use listcast_group::protocol::ToShard;
use listcast_storage::StorageError;
use listcast_wire::{Endpoint, PeerId, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// The interval at which an unanswered report to the controllers is repeated.
const REPORT_INTERVAL: Duration = Duration::from_millis(300);

/// A primary that has stopped taking calls, so that another can take over.
struct Resignation {
    successor: Option<Endpoint>,
    /// When to resign even if the successor lacks entries.
    deadline: Time,
}

/// The state of a primary that outlives one input. [`Leader`] has the logic that needs the shard's copy.
pub(crate) struct Primary {
    assignment: Assignment,
    /// When the appointment arrived or, later, when the log was adopted.
    phase_start: Time,
    /// The index of this epoch's first entry, or `None` while recovery reads the replicas.
    start_index: Option<u64>,
    /// How long recovery waits for members that are starting. It takes a pass over the groups, so it is computed once.
    restart_timeout: Option<Duration>,
    followers: Vec<Follower>,
    round_count: u64,
    /// The entries up to this index may be sent to followers. Later ones wait for a batch.
    released_index: u64,
    /// When the unreleased entries must be released.
    release_deadline: Option<Time>,
    batch: replication::Batch,
    spares: spares::Spares,
    copy_priority: copy_priority::CopyPriority,
    commit_index: u64,
    local_durable_index: u64,
    /// Since when the local disk has made no progress with released entries.
    local_waiting_since: Option<Time>,
    /// Outputs that wait for the commit of an index, with the group to redirect if that never happens.
    held_outputs: VecDeque<(u64, ShardOutput, Option<GroupName>)>,
    /// The size of the fetched messages in `held_outputs`.
    held_message_bytes: usize,
    /// The number of destinations in `held_outputs`.
    held_destination_count: usize,
    /// A configuration that the controllers may have activated. Commits need its quorum too.
    proposal: Option<Configuration>,
    resignation: Option<Resignation>,
    /// Whether the configuration is the target, so that there is nothing to reconfigure.
    is_settled: bool,
    /// The stalled followers that were replaced since the configuration was last the target.
    replacement_count: u32,
    /// When recovery or reconfiguration must be evaluated again.
    review_deadline: Option<Time>,
    /// When the next repetition of a report is allowed.
    next_report_time: Time,
    watches: notify::Watches,
    audits: audit::Audits,
    pushes: push::PushQueue,
    repairs: repair::Repairs,
    host_budgets: host_repair::HostBudgets,
    tick: expiry::TickTimer,
    load: load::LoadMeter,
}

/// A primary that has adopted its log, with all that it needs to handle one input.
struct Leader<'a> {
    primary: &'a mut Primary,
    copy: &'a mut ShardCopy,
    context: &'a Context<'a>,
    environment: &'a mut Environment,
}

impl Primary {
    pub fn new(context: &Context, assignment: Assignment) -> Self {
        let mut primary = Self {
            assignment,
            phase_start: context.now,
            start_index: None,
            restart_timeout: None,
            followers: Vec::new(),
            round_count: 0,
            released_index: 0,
            release_deadline: None,
            batch: replication::Batch::default(),
            spares: spares::Spares::default(),
            copy_priority: copy_priority::CopyPriority::default(),
            commit_index: 0,
            local_durable_index: 0,
            local_waiting_since: None,
            held_outputs: VecDeque::new(),
            held_message_bytes: 0,
            held_destination_count: 0,
            proposal: None,
            resignation: None,
            is_settled: false,
            replacement_count: 0,
            review_deadline: None,
            next_report_time: context.now,
            watches: notify::Watches::default(),
            audits: audit::Audits::default(),
            pushes: push::PushQueue::default(),
            repairs: repair::Repairs::default(),
            host_budgets: host_repair::HostBudgets::default(),
            tick: expiry::TickTimer::default(),
            load: load::LoadMeter::default(),
        };
        primary.add_followers(context);
        primary
    }

    fn epoch(&self) -> Epoch {
        self.assignment.epoch
    }

    fn is_activated(&self) -> bool {
        self.assignment.is_activated()
    }

    pub fn is_serving(&self) -> bool {
        self.is_activated() && self.resignation.is_none()
    }

    fn create_leader<'a>(
        &'a mut self,
        context: &'a Context<'a>,
        environment: &'a mut Environment,
        copy: &'a mut Option<ShardCopy>,
    ) -> Option<Leader<'a>> {
        self.start_index?;
        Some(Leader { copy: copy.as_mut().filter(|copy| !copy.is_damaged)?, primary: self, context, environment })
    }

    /// Handles a newer record of this primary's own epoch.
    pub fn handle_assignment(
        &mut self,
        context: &Context,
        environment: &mut Environment,
        copy: &mut Option<ShardCopy>,
        assignment: Assignment,
    ) {
        if assignment.revision <= self.assignment.revision {
            return;
        }
        if assignment.activation_count != self.assignment.activation_count {
            self.proposal = None;
            self.next_report_time = context.now;
            environment.statistics.activation_count += 1;
        }
        let was_activated = self.is_activated();
        self.assignment = assignment;
        self.update_followers(context, environment);
        if !was_activated
            && self.is_activated()
            && let Some(mut leader) = self.create_leader(context, environment, copy)
        {
            tracing::debug!(assignment = ?leader.primary.assignment, "serving");
            leader.watch_all_groups();
            leader.arm_tick();
        }
    }

    pub fn handle_directory_update(
        &mut self,
        context: &Context,
        environment: &mut Environment,
        copy: &mut Option<ShardCopy>,
        update: &DirectoryUpdate,
    ) {
        self.update_followers(context, environment);
        let shard = self.assignment.shard;
        if (update.is_reset || update.shards.contains(&shard))
            && context.directory.get_primary(shard) != Some(context.local)
        {
            environment.send_report(ShardReport::Query { shards: vec![shard] });
        }
        if self.is_serving()
            && let Some(mut leader) = self.create_leader(context, environment, copy)
        {
            let result = leader.notify_after_update(update);
            leader.check_read(result);
        }
    }

    /// Handles a member's message. The caller has checked [`Primary::is_serving`].
    pub fn handle_member_message(
        &mut self,
        context: &Context,
        environment: &mut Environment,
        copy: &mut Option<ShardCopy>,
        (from, from_id): (Endpoint, PeerId),
        message: ToShard,
    ) {
        let Some(mut leader) = self.create_leader(context, environment, copy) else { return };
        let result = match message {
            ToShard::Call(call) => leader.handle_call(from, from_id, call),
            ToShard::Fetch { group, after, max_bytes, missing } => {
                leader.handle_fetch(from, from_id, group, after, max_bytes, missing)
            }
            ToShard::Report(reports) => return leader.handle_reports(from, from_id, reports),
            ToShard::GetDestinations { token, group } => return leader.handle_get_destinations(from, token, &group),
            ToShard::AuditAnswer { log_index, is_digest_equal, .. } => {
                return self.audits.handle_answer(context.now, from_id, log_index, is_digest_equal);
            }
        };
        leader.check_read(result);
    }

    pub fn handle_lost_statuses(&mut self, now: Time, peer: PeerId) {
        self.audits.request_audit(now, peer, self.commit_index);
    }

    /// Handles a message of this epoch from another replica.
    pub fn handle_replica_message(&mut self, context: &Context, from: Endpoint, round: u64, message: ToPrimary) {
        if let Some(follower) = self.followers.iter_mut().find(|follower| follower.endpoint == from) {
            self.is_settled &= !follower.handle_message(context.now, round, message);
        }
    }

    /// Does all work that is due. Returns whether more waits for the disk.
    pub fn flush(&mut self, context: &Context, environment: &mut Environment, copy: &mut Option<ShardCopy>) -> bool {
        self.review_deadline = None;
        if self.start_index.is_none() && self.resignation.is_none() {
            self.recover_log(context, environment, copy);
        }
        if let Some(mut leader) = self.create_leader(context, environment, copy) {
            let result = leader.flush();
            leader.check_read(result);
        }
        let is_leading = self.create_leader(context, environment, copy).is_some();
        if !is_leading && self.start_index.is_some() {
            // The copy is damaged. Nothing more can be sent or committed.
            self.resignation.get_or_insert(Resignation { successor: None, deadline: context.now }).deadline =
                context.now;
        }
        if !is_leading && self.resignation.is_some() {
            self.followers.clear();
            self.spares = spares::Spares::default();
            (self.release_deadline, self.local_waiting_since) = (None, None);
        }
        self.continue_resignation(context, environment);
        self.local_waiting_since.is_some()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let service_timeouts = self.is_serving().then(|| {
            [
                self.watches.poll_timeout(),
                self.audits.poll_timeout(),
                self.pushes.poll_timeout(),
                self.repairs.poll_timeout(),
                self.tick.deadline,
            ]
        });
        let timeouts = [self.get_release_time(), self.get_spare_release_time(), self.review_deadline]
            .into_iter()
            .chain(service_timeouts.into_iter().flatten());
        timeouts.chain(self.followers.iter().map(Follower::poll_timeout)).flatten().min()
    }

    /// Sends `report` unless one was sent within `interval`, and schedules the evaluation that would repeat it.
    fn repeat_report(&mut self, now: Time, environment: &mut Environment, interval: Duration, report: ShardReport) {
        if now >= self.next_report_time {
            self.next_report_time = now + interval;
            environment.send_report(report);
        }
        self.schedule_review(self.next_report_time);
    }

    fn schedule_review(&mut self, deadline: Time) {
        self.review_deadline = Some(self.review_deadline.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    /// Ends this primary. The members that wait for an answer are sent to `successor`.
    pub fn step_down(self, context: &Context, environment: &mut Environment, successor: Option<Endpoint>) {
        for (_, output, group) in self.held_outputs {
            if let (ShardOutput::ToMember { to, .. }, Some(group)) = (output, group) {
                environment.send_redirect(context, to, group, successor);
            }
        }
    }
}

impl Leader<'_> {
    fn flush(&mut self) -> Result<(), StorageError> {
        if self.primary.is_serving() {
            self.run_watches();
            self.run_audits();
            self.run_pushes();
            self.run_repairs()?;
            self.run_tick()?;
        }
        self.replicate_entries()?;
        self.advance_reconfiguration();
        Ok(())
    }

    fn check_read(&mut self, result: Result<(), StorageError>) {
        if let Err(error) = result {
            self.copy.mark_damaged(&error);
        }
    }
}
