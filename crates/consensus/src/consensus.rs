//! One process's part in the group, and the dispatch of its inputs.

use crate::configuration::RaftId;
use crate::contacts::Contacts;
use crate::descent::SEED_ROUND;
use crate::disk::Disk;
use crate::instance::Instance;
use crate::joining::IncomingSnapshot;
use crate::log::Log;
use crate::message::Body;
use crate::recovery::{Fenced, Recovery};
use crate::survey::Survey;
use crate::takeover::Challenges;
use crate::{ConsensusError, ConsensusMessage, FinalId, Generation, Member, Origin, StateMachine};
use listcast_storage::{Storage, StorageError};
use listcast_wire::{Lane, PeerId, Time};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

/// The identity of the local process.
#[derive(Clone, Debug)]
pub struct ConsensusOptions {
    /// The node.
    pub peer_id: PeerId,
    /// Its advertised address.
    pub address: SocketAddr,
    /// Addresses through which a member without a leader looks for the others.
    pub seeds: Vec<SocketAddr>,
    /// The final ID of the successor cluster that an operator has assigned the node to. A log with another ID is a
    /// predecessor's (rule 16). Its second half is zero, unlike that of any other final ID.
    pub successor_id: Option<FinalId>,
    /// The source of Raft IDs, so no two processes may have the same one.
    pub random_seed: u64,
}

/// What the node knows of the group apart from its log.
#[derive(Clone, Debug, Default)]
pub struct LocalView {
    /// The cluster that it belongs to. Messages of other clusters are dropped.
    pub cluster_id: Option<[u8; 16]>,
    /// The final ID in the last state that was published to it.
    pub final_id: Option<FinalId>,
    /// The version of that state.
    pub version: u64,
    /// The addresses of the members in that state.
    pub member_addresses: Vec<SocketAddr>,
    /// The number of live peers in that state, all of which may turn to the leader after a recovery.
    pub peer_count: usize,
}

/// An action for the driver.
#[derive(Debug)]
pub enum Output<T> {
    /// A message for the [`Consensus`] of the node at `address`.
    Send {
        /// The node's address.
        address: SocketAddr,
        /// The lane to use.
        lane: Lane,
        /// The message.
        message: ConsensusMessage,
    },
    /// An output of a committed command. Some are skipped when a snapshot is installed.
    Committed {
        /// The state machine's output.
        output: T,
        /// Whether this process is the leader.
        is_leader: bool,
    },
}

/// What outlives a Raft instance and is used by it.
pub(crate) struct Environment<M: StateMachine> {
    pub options: ConsensusOptions,
    pub view: LocalView,
    /// The ID of the successor, or else the final ID of the log, or else that of the view.
    pub final_id: Option<FinalId>,
    pub is_draining: bool,
    /// This process sends nothing until this many records are durable, so that the others treat it as absent.
    pub withdrawal_record_count: u64,
    pub disk: Disk,
    pub contacts: Contacts,
    pub random: SmallRng,
    /// The driver empties it after each flush.
    outputs: VecDeque<Output<M::Output>>,
}

impl<M: StateMachine> Environment<M> {
    pub fn is_withdrawn(&self) -> bool {
        self.disk.get_durable_count() < self.withdrawal_record_count
    }

    pub fn send_body(&mut self, address: SocketAddr, body: Body) {
        if self.is_withdrawn() {
            return;
        }
        let lane = body.get_lane();
        let message = ConsensusMessage { cluster_id: self.view.cluster_id, final_id: self.final_id, body };
        self.outputs.push_back(Output::Send { address, lane, message });
    }

    pub fn publish_outputs(&mut self, log: &mut Log<M>, is_leader: bool) {
        if log.is_state_committed() {
            self.outputs.extend(log.outputs.drain(..).map(|output| Output::Committed { output, is_leader }));
        }
    }

    /// The origin of a node's last message overrides the replicated state, which cannot change without a leader.
    pub fn find_address(&self, log: &Log<M>, peer_id: &PeerId) -> Option<SocketAddr> {
        if *peer_id == self.options.peer_id {
            return Some(self.options.address);
        }
        self.contacts.get_origin(peer_id).map(|origin| origin.address).or_else(|| log.state.find_address(peer_id))
    }

    /// Returns a Raft ID that no process has had, with room to count up from it.
    pub fn generate_raft_id(&mut self) -> RaftId {
        self.random.random_range(1 << 32..1 << 63)
    }
}

/// One process's part in the group. Without a log it is dormant, with no timer and no I/O, until a leader enrolls it.
/// Call [`Self::flush`] after each batch of inputs, then drain [`Self::poll_output`].
pub struct Consensus<M: StateMachine> {
    pub(crate) environment: Environment<M>,
    /// The ID of `instance` or, without one, of the next instance.
    pub(crate) raft_id: RaftId,
    pub(crate) instance: Option<Box<Instance<M>>>,
    /// The log while no instance owns it.
    pub(crate) idle_log: Option<Box<Log<M>>>,
    pub(crate) is_trusted: bool,
    pub(crate) fenced: Option<Fenced>,
    pub(crate) survey: Option<Box<Survey>>,
    pub(crate) recovery: Option<Box<Recovery>>,
    pub(crate) incoming_snapshot: IncomingSnapshot,
    pub(crate) challenges: Challenges,
    /// When a leader without other voters next asks its seeds whether the group has grown without it.
    pub(crate) seed_query_time: Option<Time>,
    /// The highest version that a peer has seen published, before and after the final ID.
    pub(crate) announced_versions: [u64; 2],
    pub(crate) has_forked: bool,
}

impl<M: StateMachine> Consensus<M> {
    /// Resumes from `storage`. A damaged storage counts as an empty one, and data of an unknown format is an error.
    pub fn open(options: ConsensusOptions, storage: Box<dyn Storage>) -> Result<Self, StorageError> {
        let (disk, idle_log) = Disk::open(storage)?;
        let mut environment = Environment {
            random: SmallRng::seed_from_u64(options.random_seed),
            final_id: options.successor_id,
            options,
            view: LocalView::default(),
            is_draining: false,
            withdrawal_record_count: 0,
            disk,
            contacts: Contacts::default(),
            outputs: VecDeque::new(),
        };
        let mut consensus = Self {
            raft_id: environment.generate_raft_id(),
            environment,
            instance: None,
            idle_log,
            is_trusted: false,
            fenced: None,
            survey: None,
            recovery: None,
            incoming_snapshot: IncomingSnapshot::default(),
            challenges: Challenges::new(),
            seed_query_time: None,
            announced_versions: [0; 2],
            has_forked: false,
        };
        consensus.update_final_id();
        Ok(consensus)
    }

    pub(crate) fn get_log(&self) -> Option<&Log<M>> {
        self.instance.as_ref().map(|instance| instance.log()).or(self.idle_log.as_deref())
    }

    fn update_final_id(&mut self) {
        if self.environment.final_id.is_none() {
            let final_id =
                self.get_log().and_then(|log| log.superseding_id.or(log.get_last_configuration().get_final_id()));
            self.environment.final_id = final_id.or(self.environment.view.final_id);
        }
    }

    /// Ends the Raft instance for good, if one is running, and gives up the Raft ID either way (rule 1).
    pub(crate) fn end_instance(&mut self) {
        self.raft_id += 1;
        (self.fenced, self.incoming_snapshot) = (None, IncomingSnapshot::default());
        let Some(mut log) = self.instance.take().map(|instance| instance.into_log()) else { return };
        match log.apply_entries_through(log.commit_index) {
            Ok(()) => self.environment.publish_outputs(self.idle_log.insert(log), false),
            Err(error) => self.discard_log(&error),
        }
    }

    /// Continues as if the disk were empty, which every other node tolerates.
    pub(crate) fn discard_log(&mut self, error: &ConsensusError) {
        tracing::error!(%error, "the controller's log is unusable and is treated as empty");
        (self.instance, self.idle_log, self.is_trusted) = (None, None, false);
        self.end_instance();
    }

    /// Replaces what the node knows apart from its log.
    pub fn set_view(&mut self, view: LocalView) {
        self.environment.view = view;
        self.update_final_id();
    }

    /// Replaces the addresses through which a member without a leader looks for the others.
    pub fn set_seeds(&mut self, seeds: Vec<SocketAddr>) {
        self.environment.options.seeds = seeds;
    }

    /// Takes note of the address of `origin`, if it is a member or has been in contact.
    pub fn observe_origin(&mut self, now: Time, origin: Origin) {
        let is_member =
            self.get_log().is_some_and(|log| log.configuration.find_newest_process(origin.peer_id).is_some());
        let is_contact = is_member || self.environment.contacts.get_origin(&origin.peer_id).is_some();
        // The local node asks for its admission too.
        if is_contact && origin.peer_id != self.environment.options.peer_id && self.check_takeover(now, origin) {
            self.environment.contacts.record_origin(now, origin, None);
        }
    }

    /// Takes note that a state with `final_id` and `version` has been published to a peer of this cluster.
    pub fn observe_published_state(&mut self, final_id: Option<FinalId>, version: u64) {
        // A learner may be about to receive the final ID from its leader.
        let is_follower = self.has_leader() && !self.is_leader();
        if is_follower || self.is_foreign_final_id(final_id) {
            return;
        }
        let announced_version = &mut self.announced_versions[usize::from(final_id.is_some())];
        *announced_version = version.max(*announced_version);
        let lacks_final_id = |log: &&Log<M>| {
            log.configuration.log_id != final_id
                && log.superseding_id.is_none()
                && log.get_last_configuration().log_id != final_id
        };
        if final_id.is_some() && !self.has_predecessor_log() && self.get_log().filter(lacks_final_id).is_some() {
            tracing::warn!("this controller's log is from before the cluster's second voter, and is not used");
            self.has_forked |= self.environment.view.final_id.is_none() && self.is_trusted;
            self.supersede_log(final_id);
        }
    }

    /// Handles a message from another node.
    pub fn handle_message(&mut self, now: Time, origin: Origin, message: ConsensusMessage) {
        let cluster_ids = message.cluster_id.zip(self.environment.view.cluster_id);
        let is_foreign = cluster_ids.is_some_and(|(remote_id, local_id)| remote_id != local_id)
            || self.is_foreign_final_id(message.final_id);
        // The next process must find the superseded log, which shows that the stored directory is of the fork too.
        if is_foreign || origin.peer_id == self.environment.options.peer_id || self.has_forked {
            return;
        }
        self.observe_published_state(message.final_id, 0);
        // A running instance accepts only the Raft messages of its generation.
        let is_own_group = matches!(message.body, Body::Raft(_)) && self.instance.is_some();
        if !is_own_group && !self.check_takeover(now, origin) {
            // The answer keeps the copies of several members from forming a group of their own.
            if matches!(message.body, Body::Query { .. }) {
                self.send_report(now, origin.address, 0);
            }
            return;
        }
        match message.body {
            Body::Raft(message) => self.handle_raft_message(now, origin, *message),
            Body::SnapshotAck { raft_id, index, byte_count } => {
                if let Some(instance) = &mut self.instance {
                    instance.handle_snapshot_ack(now, raft_id, (index, byte_count), &mut self.environment);
                }
            }
            Body::Query { round, fence, report } => {
                // A sender that knows its log to be superseded fences only on an operator's command.
                let fence = fence.filter(|_| message.final_id.is_some() || !self.is_provisional(&report));
                let fence = fence.filter(|_| !report.has_predecessor_log() || !self.has_current_log());
                self.handle_query(now, origin, round, fence, *report);
            }
            Body::Report { round, report, member_addresses } => {
                self.handle_report(now, origin, round, *report);
                if round == SEED_ROUND && self.seed_query_time.is_some() {
                    self.query_other_nodes(&member_addresses, 0);
                }
                self.query_addresses(member_addresses);
            }
            Body::Dismissal(dismissal) if self.environment.final_id.is_none() || message.final_id.is_some() => {
                self.handle_dismissal(dismissal);
            }
            Body::Dismissal(_) => {}
        }
    }

    pub(crate) fn has_leader(&self) -> bool {
        self.instance.as_ref().is_some_and(|instance| instance.has_leader())
    }

    /// Acts on the inputs so far, on storage progress and on due timers.
    pub fn flush(&mut self, now: Time) {
        if let Err(error) = self.run_mechanisms(now) {
            self.discard_log(&error);
        }
        self.update_final_id();
        let log = self.instance.as_ref().map(|instance| instance.log()).or(self.idle_log.as_deref());
        self.environment.disk.compact_records(log);
    }

    fn run_mechanisms(&mut self, now: Time) -> Result<(), ConsensusError> {
        self.flush_instance(now)?;
        self.confirm_fence(now);
        self.run_survey(now)?;
        self.flush_instance(now)?;
        self.query_candidates();
        self.query_seeds(now);
        Ok(())
    }

    fn flush_instance(&mut self, now: Time) -> Result<(), ConsensusError> {
        let Some(instance) = &mut self.instance else { return Ok(()) };
        instance.flush(now, &mut self.environment)?;
        if instance.is_removed() {
            tracing::info!("this process is no longer in the controller group");
            self.end_instance();
        }
        Ok(())
    }

    /// Returns the next action for the driver.
    pub fn poll_output(&mut self) -> Option<Output<M::Output>> {
        let output = self.environment.outputs.pop_front();
        if output.is_none() && self.instance.is_none() {
            self.environment.outputs = VecDeque::new();
        }
        output
    }

    /// Returns the time of the next required [`Self::flush`]. A process without one needs no flush on storage progress either.
    pub fn poll_timeout(&self) -> Option<Time> {
        let deadlines = [
            self.instance.as_ref().map(|instance| instance.poll_timeout()),
            self.survey.as_ref().map(|survey| survey.deadline),
            self.seed_query_time,
            self.fenced.and_then(|fenced| fenced.pending_reply).map(|(_, deadline)| deadline),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Returns whether this process has published from an old log on which it was the only voter. What it has published
    /// is not the group's state.
    pub fn has_forked(&self) -> bool {
        self.has_forked && self.environment.disk.get_durable_count() >= self.environment.disk.synced_count
    }

    /// Returns the number of durable records. A change of it needs a flush.
    pub fn get_durable_count(&self) -> u64 {
        self.environment.disk.get_durable_count()
    }

    /// Returns whether the node has a log: it is a member, or does not know yet that it is none.
    pub fn has_log(&self) -> bool {
        self.get_log().is_some()
    }

    /// Returns the state of the log, which may be old or uncommitted.
    pub fn get_stored_state(&self) -> Option<&M> {
        self.get_log().map(|log| &log.state)
    }

    /// Returns a committed state, if this process runs a Raft instance.
    pub fn get_committed_state(&self) -> Option<&M> {
        let log = self.instance.as_ref()?.log();
        log.is_state_committed().then_some(&log.state)
    }

    /// Returns the final ID once it may be published (rule 12).
    pub fn get_committed_final_id(&self) -> Option<FinalId> {
        let configuration = &self.instance.as_ref()?.log().configuration;
        configuration.get_final_id().filter(|_| !configuration.is_joint())
    }

    /// Returns whether this process is the Raft leader.
    pub fn is_leader(&self) -> bool {
        self.get_leadership().is_some()
    }

    /// Returns the generation and the term that this process leads.
    pub fn get_leadership(&self) -> Option<(Generation, u64)> {
        let instance = self.instance.as_ref().filter(|instance| instance.is_leader())?;
        Some((instance.log().configuration.generation, instance.get_term()))
    }

    /// Returns the address of the leader that this process follows.
    pub fn get_leader_address(&self) -> Option<SocketAddr> {
        self.instance.as_ref()?.find_leader_address(&self.environment)
    }

    /// Returns the last leader that this process has followed.
    pub fn get_previous_leader(&self) -> Option<PeerId> {
        self.instance.as_ref()?.get_previous_leader()
    }

    /// Returns whether this is the leader and has applied its whole log.
    pub fn is_idle_leader(&self) -> bool {
        self.instance.as_ref().is_some_and(|instance| instance.is_idle_leader())
    }

    /// Returns whether this is an idle leader that is not transferring its leadership.
    pub fn can_propose(&self) -> bool {
        self.instance.as_ref().is_some_and(|instance| instance.is_idle_leader() && !instance.is_transferring())
    }

    /// Returns whether this is the leader and a majority has stored the commit of its configuration. Until then, a
    /// recovery may also need a quorum of the previous voters (rule 9).
    pub fn is_configuration_confirmed(&self) -> bool {
        self.instance.as_ref().is_some_and(|instance| instance.is_configuration_confirmed())
    }

    /// Appends `command`, which may be empty, and the next step toward `desired_members`, which must include this
    /// node. It requires [`Self::can_propose`], and returns whether there was anything to append.
    pub fn propose_entry(&mut self, now: Time, command: &[u8], desired_members: BTreeSet<PeerId>) -> bool {
        let Some(instance) = &mut self.instance else { return false };
        let result = instance.propose_entry(now, command, desired_members, &mut self.environment);
        result.inspect_err(|error| self.discard_log(error)).unwrap_or(false)
    }

    /// Starts handing the leadership to the voter `peer_id`. Returns false if a transfer is running or has just failed.
    pub fn transfer_leadership(&mut self, now: Time, peer_id: &PeerId) -> bool {
        self.instance.as_mut().is_some_and(|instance| instance.transfer_leadership(now, peer_id))
    }

    /// Lets the other voters campaign first from now on, because this process is about to exit.
    pub fn begin_drain(&mut self) {
        self.environment.is_draining = true;
    }

    /// Ends this process's Raft instance, so that it returns as a learner.
    pub fn resign(&mut self) {
        self.end_instance();
    }

    /// Returns the leader's view of the voters and learners.
    pub fn list_members(&self, now: Time) -> Vec<Member> {
        self.instance.as_ref().map_or_else(Vec::new, |instance| instance.list_members(now, &self.environment.contacts))
    }

    /// Returns the time for which the oldest write has been waiting for the disk.
    pub fn get_disk_delay(&self, now: Time) -> Duration {
        self.instance.as_ref().map_or(Duration::ZERO, |instance| instance.get_disk_delay(now))
    }
}
