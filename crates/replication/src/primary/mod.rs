//! The primary of one shard in one epoch.

mod batching;
mod confirmation;
mod exports;
mod follower;
mod latency;
mod reconfiguration;
mod recovery;
mod replication;
pub(crate) mod round_trips;
mod space;
mod spares;
mod suspension;

pub use batching::LogHandle;
pub(crate) use exports::Requester;

use crate::StateMachine;
use crate::copy::ShardCopy;
use crate::environment::Environment;
use crate::heartbeat::HeartbeatSender;
use crate::message::{Body, ToBackup, ToPrimary};
use follower::Follower;
use listcast_directory::{Assignment, Configuration, Directory, DirectoryUpdate, ShardReport};
use listcast_storage::{ReadId, ReadResult};
use listcast_wire::{Endpoint, Lane, PeerIndex, Time};
use std::time::Duration;

/// The interval at which an unanswered report to the controllers is repeated.
const REPORT_INTERVAL: Duration = Duration::from_millis(300);
/// A shard counts as unavailable once it has committed none of its released entries for this long.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
const NO_PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// A primary that has stopped taking calls, so that another can take over.
struct Resignation {
    successor: Option<Endpoint>,
    /// Whether the target is the only reason.
    is_requested: bool,
    /// When to resign even if the successor lacks entries.
    deadline: Time,
}

pub(crate) struct Primary {
    pub assignment: Assignment,
    /// When the appointment arrived or, later, when the log was adopted or the last configuration was activated.
    phase_start: Time,
    /// The index of this epoch's first entry, or `None` while recovery reads the replicas.
    start_index: Option<u64>,
    /// The index up to which recovery has found the adopted log on another member.
    recovered_shared_index: u64,
    followers: Vec<Follower>,
    /// The sessions of backups, in the order of their last requests.
    exports: Vec<exports::Session>,
    round_count: u64,
    batcher: batching::Batcher,
    checks: confirmation::Checks,
    space: space::QuorumSpace,
    spares: spares::Spares,
    latency_check: latency::LatencyCheck,
    drains: suspension::Drains,
    heartbeats: HeartbeatSender,
    /// The follower that expects another heartbeat.
    watcher: Option<Endpoint>,
    local_durable_index: u64,
    /// Since when the local disk has made no progress with released entries.
    local_waiting_since: Option<Time>,
    is_local_complete: bool,
    are_snapshots_withheld: bool,
    /// The size of the shard, once it was needed for the newest follower without a copy.
    stored_bytes: Option<u64>,
    /// A configuration that the controllers may have activated. Commits need its quorum too.
    proposal: Option<Configuration>,
    resignation: Option<Resignation>,
    /// Whether the configuration is the target and complete, so that there is nothing to reconfigure.
    is_settled: bool,
    /// The stalled followers that were replaced since the configuration was last settled.
    replacement_count: u32,
    /// When recovery or reconfiguration must be evaluated again.
    review_deadline: Option<Time>,
    /// While the shard waits for a commit or for its disk, the commit index and when to report that.
    awaited_progress: Option<(u64, Time)>,
    /// When the next repetition of a report is allowed.
    next_report_time: Time,
    /// The peers with a copy that the assignment does not name. They keep it while no live member has a complete one.
    unnamed_holders: Vec<PeerIndex>,
    /// When an operator accepted the loss of the rows that no live holder has.
    pub loss_acceptance_time: Option<Time>,
    /// The last index when that loss first became due. It takes effect once this index is committed.
    pub loss_index: Option<u64>,
}

/// Returns whether the copy of `holder` is to be deleted, and complete copies make up the floor or a write quorum.
fn is_surplus(directory: &Directory, assignment: &Assignment, holder: Endpoint) -> bool {
    let min_count = directory.get_replica_floor().min(directory.settings().write_quorum.into());
    assignment.target.iter().all(|target| target.index != holder.index)
        && assignment.iter_complete_replicas(directory).count() >= min_count
}

impl Primary {
    pub fn new(environment: &mut Environment, assignment: Assignment) -> Self {
        let mut primary = Self {
            assignment,
            phase_start: environment.context.now,
            start_index: None,
            recovered_shared_index: 0,
            followers: Vec::new(),
            exports: Vec::new(),
            round_count: 0,
            batcher: batching::Batcher::default(),
            checks: confirmation::Checks::default(),
            space: space::QuorumSpace::default(),
            spares: spares::Spares::default(),
            latency_check: latency::LatencyCheck::default(),
            drains: suspension::Drains::default(),
            heartbeats: HeartbeatSender::default(),
            watcher: None,
            local_durable_index: 0,
            local_waiting_since: None,
            is_local_complete: false,
            are_snapshots_withheld: false,
            stored_bytes: None,
            proposal: None,
            resignation: None,
            is_settled: false,
            replacement_count: 0,
            review_deadline: None,
            awaited_progress: None,
            next_report_time: environment.context.now,
            unnamed_holders: Vec::new(),
            loss_acceptance_time: None,
            loss_index: None,
        };
        primary.update_followers(environment);
        primary
    }

    pub fn is_activated(&self) -> bool {
        self.start_index.is_some() && self.assignment.is_activated()
    }

    /// Calls are replicated during the two round trips of the activation, so that they commit with it.
    pub fn is_serving(&self) -> bool {
        self.start_index.is_some() && self.resignation.is_none()
    }

    pub fn is_recovering(&self) -> bool {
        self.start_index.is_none() && self.resignation.is_none()
    }

    /// Returns whether no replica is joining, leaving or taking over.
    fn is_steady(&self) -> bool {
        self.is_settled && self.resignation.is_none()
    }

    fn find_follower(&self, endpoint: Endpoint) -> Option<&Follower> {
        self.followers.iter().find(|follower| follower.endpoint == endpoint)
    }

    /// Returns the peers that may have rows: the complete members, the other members, then the former ones. Without
    /// a complete member, the learners and the unnamed holders follow.
    pub fn list_holders(&self) -> Vec<PeerIndex> {
        let Some(active) = &self.assignment.active else { return Vec::new() };
        let others = active.incomplete_members.iter().chain(&active.former_members).copied();
        let mut holders = Vec::from_iter(active.iter_complete_members().chain(others).map(|holder| holder.index));
        let learners = self.assignment.target.iter().filter(|_| active.iter_complete_members().next().is_none());
        for index in learners.map(|learner| learner.index).chain(self.unnamed_holders.iter().copied()) {
            holders.extend((!holders.contains(&index)).then_some(index));
        }
        holders
    }

    /// Returns the time within which every live follower normally answers, and at least `min_timeout`.
    fn get_answer_timeout(&self, min_timeout: Duration) -> Duration {
        let timeouts = self.followers.iter().map(|follower| 2 * follower.latency.get_timeout());
        timeouts.fold(min_timeout, Duration::max).min(Duration::from_secs(1))
    }

    /// Handles a newer record of this primary's own epoch.
    pub fn handle_assignment(&mut self, environment: &mut Environment, assignment: Assignment) {
        if assignment.revision <= self.assignment.revision {
            return;
        }
        if assignment.activation_count != self.assignment.activation_count {
            (self.proposal, self.drains) = Default::default();
            (self.next_report_time, self.phase_start) = (environment.context.now, environment.context.now);
            environment.host.statistics.activation_count += 1;
        }
        if assignment.is_loss_accepted() && !self.assignment.is_loss_accepted() {
            if self.loss_acceptance_time.is_none() {
                (self.loss_acceptance_time, self.loss_index) = (Some(environment.context.now), None);
            }
            environment.host.events.push_back(crate::Event::LossAccepted(assignment.shard));
        }
        tracing::debug!(?assignment, "received an assignment");
        let holders = self.list_holders();
        self.assignment = assignment;
        self.unnamed_holders.clear();
        self.update_followers(environment);
        for holder in holders.into_iter().filter_map(|index| environment.context.directory.get_live_endpoint(index)) {
            self.release_if_unneeded(environment, holder);
        }
        self.stop_surplus_copies(environment);
    }

    /// Tells the surplus holders to fill no more holes. They keep their rows until they are released.
    fn stop_surplus_copies(&mut self, environment: &mut Environment) {
        let (context, Assignment { shard, epoch, .. }) = (environment.context, &self.assignment);
        for holder in self.list_holders().into_iter().filter_map(|index| context.directory.get_live_endpoint(index)) {
            if self.is_activated() && holder != context.local && is_surplus(context.directory, &self.assignment, holder)
            {
                self.round_count += 1;
                let round = self.find_follower(holder).map_or(self.round_count, |follower| follower.round);
                let body = Body::ToBackup { epoch: *epoch, round, message: ToBackup::Holders(Vec::new()) };
                environment.send_message(holder, Lane::Data, *shard, body);
            }
        }
    }

    pub fn handle_directory_update(&mut self, environment: &mut Environment, update: &DirectoryUpdate) {
        self.update_followers(environment);
        let (shard, context) = (self.assignment.shard, environment.context);
        if (update.is_reset || update.shards.contains(&shard))
            && context.directory.get_primary(shard) != Some(context.local)
        {
            environment.send_report(ShardReport::Query { shards: vec![shard] });
        }
    }

    /// Handles a message of this epoch from a backup.
    pub fn handle_message(&mut self, environment: &mut Environment, from: Endpoint, round: u64, message: ToPrimary) {
        let is_sender = |follower: &&mut Follower| follower.endpoint == from && follower.round == round;
        let Some(follower) = self.followers.iter_mut().find(is_sender) else { return };
        match message {
            ToPrimary::RoundTrip { token, microseconds } => {
                return self.handle_round_trip(environment, token, microseconds);
            }
            ToPrimary::Log(..) => self.stored_bytes = None,
            _ => {}
        }
        let fitness = follower.get_fitness();
        follower.handle_message(environment.context.now, message);
        self.is_settled &= fitness == follower.get_fitness();
    }

    /// Returns `result` unless a snapshot has waited for it.
    pub fn handle_read(&mut self, read_id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let mut snapshots = self.followers.iter_mut().filter_map(Follower::get_snapshot_mut);
        let Some(snapshot) = snapshots.find(|snapshot| snapshot.is_reading(read_id)) else { return Some(result) };
        snapshot.handle_read(result);
        None
    }

    /// Does all work that is due. Returns whether more waits for the disk.
    pub fn flush<M: StateMachine>(&mut self, environment: &mut Environment, copy: &mut Option<ShardCopy<M>>) -> bool {
        self.review_deadline = None;
        if self.start_index.is_none() && self.resignation.is_none() {
            self.recover_log(environment, copy);
        }
        copy.iter_mut().for_each(|copy| self.abandon_unreadable_tail(environment, copy));
        let mut is_waiting = false;
        if let Some(copy) = copy.as_mut().filter(|_| self.start_index.is_some()) {
            self.replicate_entries(environment, copy);
            self.review_suspensions(environment, copy);
            self.advance_reconfiguration(environment, copy);
            self.record_sole_position(environment);
            self.advance_checks(environment);
            self.check_progress(environment, copy.commit_index);
            self.check_latency(environment);
            self.probe_round_trip(environment);
            self.send_heartbeat(environment);
            is_waiting =
                self.local_waiting_since.is_some() || copy.staged_keys.is_some() || copy.is_completing(environment);
        } else if self.resignation.is_some() {
            self.followers.clear();
        }
        if let Some(copy) = copy.as_mut().filter(|copy| copy.pin.is_some() || !self.exports.is_empty()) {
            self.serve_exports(environment, copy);
        }
        self.continue_resignation(environment);
        is_waiting
    }

    /// Tells the controllers if the shard cannot serve, whatever the cause.
    fn check_progress(&mut self, environment: &mut Environment, commit_index: u64) {
        let (now, is_disk_stalled) = (environment.context.now, environment.host.disk_watch.is_stalled);
        let is_waiting = self.is_activated() && (commit_index < self.batcher.released_index || is_disk_stalled);
        let awaited = self.awaited_progress.take().filter(|(index, _)| *index == commit_index || is_disk_stalled);
        if is_waiting {
            let mut report_time = awaited.map_or(now + COMMIT_TIMEOUT, |(_, time)| time);
            if report_time <= now {
                report_time = now + NO_PROGRESS_INTERVAL;
                let Assignment { shard, epoch, .. } = self.assignment;
                environment.send_report(ShardReport::NoProgress { shard, epoch });
            }
            self.awaited_progress = Some((commit_index, report_time));
            self.schedule_review(report_time);
        }
    }

    fn send_heartbeat(&mut self, environment: &mut Environment) {
        let entry_count = self.batcher.released_index.saturating_sub(self.start_index.unwrap_or(0));
        let Some(is_last) = self.heartbeats.poll_heartbeat(environment.context.now, entry_count) else { return };
        let watchers = self.watcher.and_then(|watcher| self.find_follower(watcher)).into_iter().chain(&self.followers);
        let watcher = watchers.min_by_key(|follower| follower.is_stalled);
        watcher
            .inspect(|watcher| watcher.send_message(environment, Lane::Recoverable, ToBackup::Heartbeat { is_last }));
        self.watcher = watcher.map(|watcher| watcher.endpoint);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let timeouts = [
            self.batcher.get_release_time(),
            self.get_spare_release_time(),
            self.checks.poll_timeout().filter(|_| self.start_index.is_some()),
            self.heartbeats.poll_timeout(),
            self.review_deadline,
        ];
        timeouts.into_iter().chain(self.followers.iter().map(Follower::poll_timeout)).flatten().min()
    }

    /// Sends `report` unless one was sent within `interval`, and schedules the evaluation that would repeat it.
    fn repeat_report(&mut self, environment: &mut Environment, interval: Duration, report: ShardReport) {
        if environment.context.now >= self.next_report_time {
            self.next_report_time = environment.context.now + interval;
            environment.send_report(report);
        }
        self.schedule_review(self.next_report_time);
    }

    fn schedule_review(&mut self, deadline: Time) {
        self.review_deadline = Some(self.review_deadline.map_or(deadline, |earlier| earlier.min(deadline)));
    }
}
