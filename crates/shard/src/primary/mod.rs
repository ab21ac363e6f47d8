//! The primary of one shard in one epoch.

mod copy_priority;
mod follower;
mod log_handle;
mod reconfiguration;
mod recovery;
mod replication;
mod spares;

pub(crate) use log_handle::LogHandle;

use crate::message::ToPrimary;
use crate::outbox::Environment;
use crate::state::copy::ShardCopy;
use follower::Follower;
use listcast_directory::{Assignment, Configuration, Context, DirectoryUpdate, Epoch, ShardReport};
use listcast_storage::StorageError;
use listcast_wire::{Endpoint, Time};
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
            proposal: None,
            resignation: None,
            is_settled: false,
            replacement_count: 0,
            review_deadline: None,
            next_report_time: context.now,
        };
        primary.add_followers(context);
        primary
    }

    fn epoch(&self) -> Epoch {
        self.assignment.epoch
    }

    pub fn get_commit_index(&self) -> u64 {
        self.commit_index
    }

    pub fn is_activated(&self) -> bool {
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
    pub fn handle_assignment(&mut self, context: &Context, environment: &mut Environment, assignment: Assignment) {
        if assignment.revision <= self.assignment.revision {
            return;
        }
        if assignment.activation_count != self.assignment.activation_count {
            self.proposal = None;
            self.next_report_time = context.now;
            environment.statistics.activation_count += 1;
        }
        self.assignment = assignment;
        self.update_followers(context, environment);
    }

    pub fn handle_directory_update(
        &mut self,
        context: &Context,
        environment: &mut Environment,
        update: &DirectoryUpdate,
    ) {
        self.update_followers(context, environment);
        let shard = self.assignment.shard;
        if (update.is_reset || update.shards.contains(&shard))
            && context.directory.get_primary(shard) != Some(context.local)
        {
            environment.send_report(ShardReport::Query { shards: vec![shard] });
        }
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
        let timeouts = [self.get_release_time(), self.get_spare_release_time(), self.review_deadline].into_iter();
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
}

impl Leader<'_> {
    fn flush(&mut self) -> Result<(), StorageError> {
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
