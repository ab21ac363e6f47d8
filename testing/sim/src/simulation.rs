//! The event loop that connects the cluster, the applications and the scheduled faults.

use std::time::Duration;

use listcast_directory::Directory;
use listcast_group::{DEFAULT_TIMEOUT, GroupUpdate, MAX_PAGE_MEMBERS, Operation, OperationError};
use listcast_peer::ClusterStatus;
use listcast_wire::Time;
use rand::RngExt;

use crate::check::{Promise, Violation};
use crate::client::{NewCall, format_group_name};
use crate::cluster::Cluster;
use crate::driver::Driver;
use crate::features::FeatureWorkload;
use crate::history::{Action, CallResult, GroupNumber, History, Observation, PeerNumber, RetentionSetting};
use crate::journal::FIRST_SCHEDULED_TOKEN;
use crate::queue::EventQueue;
use crate::shortages::LimitedDisks;
use crate::subscriber::Interruption;
use crate::worker::{Command, IoEvent};
use crate::workload::Workload;
use crate::{Fault, RunConfiguration};

/// A cluster with its applications. Time passes only in the methods that say so, which fail on a [`Violation`].
pub struct Simulation {
    pub(crate) cluster: Cluster,
    pub(crate) history: History,
    /// The index in the history of each scheduled call, once it has started.
    pub(crate) scheduled_call_indexes: Vec<usize>,
    pub(crate) workload: Workload,
    pub(crate) feature_workload: FeatureWorkload,
    pub(crate) transient_workload: crate::features::TransientWorkload,
    pub(crate) devices: crate::devices::Devices,
    pub(crate) mqtt: crate::mqtt::Mqtt,
    pub(crate) backups: crate::backups::Backups,
    pub(crate) scheduled_faults: EventQueue<Fault>,
    pub(crate) limited_disks: LimitedDisks,
    pub(crate) segment_checker: crate::segments::SegmentChecker,
    /// The time up to which the history has the disks' shortages.
    pub(crate) shortage_sample_time: Time,
    /// The token of the last status query, and its answer.
    pub(crate) status_query: (u64, Option<Result<ClusterStatus, String>>),
    /// The token of the operator's last command, and its result.
    pub(crate) operator_command: (u64, Option<Result<(), OperationError>>),
}

impl Simulation {
    /// Starts the peers of `configuration`. They are admitted once time passes.
    pub fn start(configuration: RunConfiguration) -> Result<Self, Violation> {
        let topology = configuration.topology.clone();
        let mut simulation = Self::new(configuration);
        for peer in 0..topology.storage_peer_count + topology.relay_peer_count {
            simulation.add_peer(peer < topology.storage_peer_count)?;
        }
        Ok(simulation)
    }

    /// Returns a simulation without machines.
    pub(crate) fn new(configuration: RunConfiguration) -> Self {
        listcast_wire::ThresholdKind::set_lowered(&configuration.lowered_thresholds);
        crate::upgrades::forbid_variants_after(configuration.initial_version);
        Self {
            history: History {
                retention_settings: vec![RetentionSetting::new(configuration.settings.retention, Time(0))],
                ..History::default()
            },
            workload: Workload::new(configuration.group_count),
            feature_workload: FeatureWorkload::new(configuration.seed),
            transient_workload: crate::features::TransientWorkload::new(configuration.seed),
            devices: crate::devices::Devices::new(configuration.seed),
            mqtt: crate::mqtt::Mqtt::new(configuration.seed),
            backups: crate::backups::Backups::new(configuration.seed),
            cluster: Cluster::new(configuration),
            scheduled_call_indexes: Vec::new(),
            scheduled_faults: EventQueue::default(),
            limited_disks: LimitedDisks::new(),
            segment_checker: Default::default(),
            shortage_sample_time: Time(0),
            status_query: (0, None),
            operator_command: (1 << 32, None),
        }
    }

    /// Starts a new peer with an empty disk.
    pub fn add_peer(&mut self, is_storage: bool) -> Result<PeerNumber, Violation> {
        self.add_peer_on_host(
            is_storage,
            self.cluster.machines.len() / self.cluster.configuration.topology.peers_per_host,
        )
    }

    /// Starts a new peer on `host`, whose site is its number modulo the number of sites.
    pub fn add_peer_on_host(&mut self, is_storage: bool, host: usize) -> Result<PeerNumber, Violation> {
        let peer = self.add_machine(is_storage, host);
        self.cluster.machines[peer].client.uses_session = self.cluster.random.random();
        self.history.record_observation(self.cluster.now, peer, Observation::IdentityCreated);
        self.start_process(peer).map(|()| peer)
    }

    pub(crate) fn add_machine(&mut self, is_storage: bool, host: usize) -> PeerNumber {
        let peer = self.cluster.add_machine(is_storage, host);
        self.history.peer_ids.push(self.get_peer_id(peer));
        peer
    }

    /// Returns the simulated time.
    pub fn get_time(&self) -> Time {
        self.cluster.now
    }

    /// Returns the number of datagrams sent so far.
    pub fn get_datagram_count(&self) -> u64 {
        self.cluster.machines.iter().map(|machine| machine.usage.sent_datagram_count).sum()
    }

    /// Returns the status counter `name` of the process of `peer`, or 0 if there is none.
    pub fn get_counter(&self, peer: PeerNumber, name: &str) -> u64 {
        let process = self.cluster.machines[peer].process.as_ref();
        process.and_then(|process| process.peer.get_status().counters.remove(name)).unwrap_or(0)
    }

    /// Returns the size of the segments of the shard storage of `peer`.
    pub fn get_segment_bytes(&self, peer: PeerNumber) -> u64 {
        self.cluster.machines[peer].volumes[crate::machine::SHARD_VOLUME].get_segment_bytes()
    }

    /// Returns what the applications have done and seen.
    pub fn get_history(&self) -> &History {
        &self.history
    }

    /// Returns whether the process of `peer` runs and reports that it is ready.
    pub fn is_ready(&self, peer: PeerNumber) -> bool {
        self.cluster.machines[peer].process.as_ref().is_some_and(|process| process.peer.is_ready())
    }

    /// Returns the newest directory that a running peer has.
    pub fn find_newest_directory(&self) -> Option<&Directory> {
        let processes = self.cluster.machines.iter().filter_map(|machine| machine.process.as_ref());
        processes.filter_map(|process| process.peer.get_directory()).max_by_key(|directory| directory.version())
    }

    /// Returns the primary of the shard of `group`, according to the newest directory.
    pub fn find_primary(&self, group: GroupNumber) -> Option<PeerNumber> {
        self.find_primary_of_name(&format_group_name(group))
    }

    /// Like [`Self::find_primary`], for any group or session.
    pub fn find_primary_of_name(&self, name: &listcast_group::GroupName) -> Option<PeerNumber> {
        let directory = self.find_newest_directory()?;
        let index = directory.get_primary_index(directory.find_group_shard(name))?;
        let peer_id = directory.get_peer(index)?.peer_id;
        self.cluster.machines.iter().position(|machine| machine.peer_id == peer_id)
    }

    /// Returns a running peer that considers itself the leader of the controllers.
    pub fn find_controller_leader(&self) -> Option<PeerNumber> {
        self.cluster.machines.iter().position(|machine| {
            machine.process.as_ref().is_some_and(|process| process.peer.get_status().roles.is_controller_leader)
        })
    }

    /// Lets `duration` pass.
    pub fn advance_time(&mut self, duration: Duration) -> Result<(), Violation> {
        let end = self.cluster.now + duration;
        loop {
            let limit = [self.scheduled_faults.peek_time(), self.workload.next_step_time, self.devices.next_step_time]
                .into_iter()
                .chain([self.backups.next_step_time])
                .flatten()
                .fold(end, Time::min);
            let (result, entries) = (self.cluster.run_until(limit), self.cluster.take_entries());
            self.merge_entries(entries);
            self.record_shortages();
            result?;
            self.check_segments()?;
            if let Some((_, fault)) = self.scheduled_faults.pop_due(limit) {
                self.apply_fault(fault)?;
            } else if self.workload.next_step_time == Some(limit) {
                self.run_workload_step();
            } else if self.devices.next_step_time == Some(limit) {
                self.run_device_step();
            } else if self.backups.next_step_time == Some(limit) {
                self.run_backup_step()?;
            } else {
                return Ok(());
            }
        }
    }

    /// Calls `act` with the driver of `peer`, and adds what its application has seen to the history.
    pub(crate) fn drive_machine<T>(&mut self, peer: PeerNumber, act: impl FnOnce(&mut Driver) -> T) -> T {
        let mut driver = self.cluster.get_driver(peer);
        let result = act(&mut driver);
        let entries = std::mem::take(&mut driver.output.entries);
        self.merge_entries(entries);
        result
    }

    pub(crate) fn start_process(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        self.cluster.machines[peer].configured_seeds = self.cluster.list_seeds(peer);
        self.drive_machine(peer, |driver| driver.start_process())
    }

    pub(crate) fn schedule_command(&mut self, time: Time, peer: PeerNumber, command: Command) {
        let time = time.max(self.cluster.now);
        self.cluster.machines.get_worker(peer).output.events.push(time, (peer, IoEvent::Command(command.into())));
    }

    /// Makes `peer` start a call with the default timeout at `time`, if its node serves then.
    pub(crate) fn schedule_call(&mut self, time: Time, peer: PeerNumber, group: GroupNumber, action: Action) {
        let token = FIRST_SCHEDULED_TOKEN + self.scheduled_call_indexes.len() as u64;
        self.scheduled_call_indexes.push(usize::MAX);
        let operation = self.build_operation(peer, &action);
        self.schedule_command(
            time,
            peer,
            Command::Call(NewCall { token, group, action, operation, timeout: DEFAULT_TIMEOUT }),
        );
    }

    /// Returns a send of a new message of `byte_count` bytes from `peer`.
    pub fn create_send(&mut self, peer: PeerNumber, byte_count: usize, is_keyed: bool) -> Action {
        let sender = self.get_peer_id(peer);
        Action::Send { message: self.cluster.messages.create_message(sender, byte_count), is_keyed }
    }

    fn build_operation(&self, caller: PeerNumber, action: &Action) -> Operation {
        let get_peer_id = |peer: PeerNumber| self.cluster.machines[peer].peer_id;
        let get_target = |peer: PeerNumber| (peer != caller).then(|| get_peer_id(peer));
        match *action {
            Action::Create { ref members, is_open } => {
                Operation::Create { members: members.iter().copied().map(get_peer_id).collect(), is_open }
            }
            Action::Delete => Operation::Delete,
            Action::Join { peer } => Operation::Join { peer: get_target(peer) },
            Action::Leave { peer } => Operation::Leave { peer: get_target(peer) },
            Action::Send { message, is_keyed } => Operation::Send {
                payload: self.cluster.messages.get_payload(message),
                idempotency_key: is_keyed.then(|| format!("key-{message}")),
            },
            Action::Ack { sequence } => Operation::Ack { sequence, event_id: 0 },
            Action::Describe => Operation::Describe,
            Action::ListMembers => Operation::ListMembers { after: None, limit: MAX_PAGE_MEMBERS },
            Action::Update { retention_ms, max_bytes } => {
                Operation::Update(GroupUpdate { retention_ms, max_bytes, ..GroupUpdate::default() })
            }
            Action::GetReceipts { sequence, wait } => {
                Operation::GetReceipts { sequence, after: None, limit: 100, wait }
            }
            Action::Purge { .. } => Operation::Purge,
            Action::Decommission { .. } => panic!("a decommission is no call: use Simulation::decommission_peer"),
        }
    }

    /// Starts a call and returns its index in the history, or `None` if the application cannot reach its node.
    pub fn start_call(
        &mut self,
        peer: PeerNumber,
        group: GroupNumber,
        action: Action,
        timeout: Duration,
    ) -> Option<usize> {
        self.cluster.get_active_process(peer)?;
        let (index, operation) = (self.history.calls.len(), self.build_operation(peer, &action));
        let call = NewCall { token: index as u64, group, action, operation, timeout };
        let has_started = self.drive_machine(peer, |driver| driver.start_call(call));
        self.cluster.request_flush(peer);
        has_started.then_some(index)
    }

    /// Makes a call with the default timeout, and lets time pass until its first attempt has ended.
    pub fn complete_call(
        &mut self,
        peer: PeerNumber,
        group: GroupNumber,
        action: Action,
    ) -> Result<CallResult, Violation> {
        let Some(index) = self.start_call(peer, group, action, DEFAULT_TIMEOUT) else {
            return Promise::Progress.fail(format!("peer {peer} does not accept calls"));
        };
        let has_ended = |simulation: &Self| simulation.history.calls[index].attempts[0].end.is_some();
        if !self.wait_until(DEFAULT_TIMEOUT * 2, has_ended)? {
            return Promise::CallsEnd.fail(self.history.calls[index].to_string());
        }
        Ok(self.history.calls[index].get_result().clone())
    }

    /// Lets time pass until `condition` holds or `timeout` has passed, and returns whether it holds.
    pub fn wait_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> Result<bool, Violation> {
        let start = self.cluster.now;
        while !condition(self) {
            let elapsed = self.cluster.now - start;
            if elapsed >= timeout {
                return Ok(false);
            }
            self.advance_time((elapsed / 8).max(Duration::from_millis(1)).min(timeout - elapsed))?;
        }
        Ok(true)
    }

    /// Makes the later subscriptions of `peer` pass no cursors, so that they resume after its acks.
    pub fn discard_cursors(&mut self, peer: PeerNumber) {
        self.cluster.machines[peer].subscriber.loses_cursors = true;
    }

    /// Replaces the subscriber of `peer` by one that reads and acknowledges nothing.
    pub fn stop_acknowledging(&mut self, peer: PeerNumber) {
        let subscriber = &mut self.cluster.machines[peer].subscriber;
        (subscriber.delays_acks, subscriber.ignores_event_ids) = (true, true);
        self.interrupt_subscriber(peer, Interruption::Crash);
    }

    /// Disturbs the subscription of `peer`.
    pub fn interrupt_subscriber(&mut self, peer: PeerNumber, interruption: Interruption) {
        self.cluster.machines[peer].subscriber.interruption = Some(interruption);
        self.cluster.request_flush(peer);
    }

    /// Makes the subscriber of `peer` stop or resume reading.
    pub fn set_subscriber_stalled(&mut self, peer: PeerNumber, is_stalled: bool) {
        self.cluster.machines[peer].subscriber.is_stalled = is_stalled;
        self.cluster.request_flush(peer);
    }
}
