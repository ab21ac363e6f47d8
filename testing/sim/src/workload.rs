//! The random behavior of the applications.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use listcast_directory::ClusterSettings;
use listcast_group::DEFAULT_TIMEOUT;
use listcast_group::Response;
use listcast_wire::Time;
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::history::{Action, Call, CallResult, GroupNumber, PeerNumber};
use crate::subscriber::Interruption;
use crate::{RunConfiguration, Simulation, draw_duration};

/// After this many calls the steps become rarer, which bounds the cost of a long run.
const FULL_RATE_CALL_COUNT: usize = 600;

/// A guess at a group's state from the acknowledged calls. It only steers the workload toward calls that succeed.
#[derive(Clone, Default)]
struct GroupEstimate {
    admin: Option<PeerNumber>,
    members: BTreeSet<PeerNumber>,
}

pub struct Workload {
    /// `None` while the workload is stopped.
    pub next_step_time: Option<Time>,
    groups: Vec<GroupEstimate>,
    /// The indexes of the keyed sends to repeat.
    keyed_calls: VecDeque<usize>,
}

impl Workload {
    pub fn new(group_count: usize) -> Self {
        Self { next_step_time: None, groups: vec![GroupEstimate::default(); group_count], keyed_calls: VecDeque::new() }
    }

    pub fn observe_result(&mut self, index: usize, call: &Call) {
        let Some(group) = self.groups.get_mut(call.group) else { return };
        match (&call.action, call.get_result()) {
            (Action::Send { is_keyed: true, .. }, CallResult::Unknown) => self.keyed_calls.push_front(index),
            (Action::Send { is_keyed: true, .. }, _) => self.keyed_calls.push_back(index),
            (Action::Create { members, .. }, CallResult::Acknowledged(_) | CallResult::Unknown) => {
                *group = GroupEstimate { admin: Some(call.peer), members: members.iter().copied().collect() };
            }
            (Action::Delete, CallResult::Acknowledged(_)) => *group = GroupEstimate::default(),
            (Action::Join { peer }, CallResult::Acknowledged(_)) => group.members.extend([*peer]),
            (Action::Leave { peer }, CallResult::Acknowledged(_)) => group.members.retain(|member| member != peer),
            (Action::Ack { .. }, _) => {}
            (_, CallResult::Refused(listcast_group::ErrorCode::GroupNotFound)) => *group = GroupEstimate::default(),
            _ => {}
        }
    }
}

impl Simulation {
    /// Makes the applications act at random from now on.
    pub fn start_workload(&mut self) {
        self.workload.next_step_time = Some(self.cluster.now);
        self.start_mqtt_workload();
    }

    /// Starts no more calls, and makes every subscriber read and acknowledge at once.
    pub fn stop_workload(&mut self) {
        self.workload.next_step_time = None;
        self.stop_mqtt_workload();
        for peer in 0..self.cluster.machines.len() {
            self.cluster.machines[peer].subscriber.delays_acks = false;
            self.set_subscriber_stalled(peer, false);
        }
    }

    pub(crate) fn run_workload_step(&mut self) {
        let slowdown = 1 + 4 * (self.history.calls.len() / FULL_RATE_CALL_COUNT) as u32;
        let max_interval = self.cluster.configuration.workload_interval * 2 * slowdown;
        let interval = self.cluster.random.random_range(Duration::from_micros(1)..max_interval);
        self.workload.next_step_time = Some(self.cluster.now + interval);
        self.run_feature_step();
        self.run_transient_step();
        let (peer, group) = (self.choose_peer(), self.choose_group());
        match self.cluster.random.random_range(0..100) {
            0..65 => self.start_random_calls(group),
            65..70 => self.repeat_keyed_send(),
            70..85 => self.acknowledge_messages(peer),
            _ => self.change_application(peer),
        }
    }

    /// Returns a peer that has not left permanently.
    pub(crate) fn choose_peer(&mut self) -> PeerNumber {
        loop {
            let peer = self.cluster.random.random_range(0..self.cluster.machines.len());
            if !self.cluster.machines[peer].is_retired {
                return peer;
            }
        }
    }

    /// Returns a group, lower numbers more often.
    pub(crate) fn choose_group(&mut self) -> GroupNumber {
        let limit = self.cluster.random.random_range(0..self.workload.groups.len());
        self.cluster.random.random_range(0..=limit)
    }

    fn choose_member(&mut self, group: GroupNumber) -> PeerNumber {
        let members =
            self.workload.groups[group].members.iter().filter(|peer| !self.cluster.machines[**peer].is_retired);
        match members.choose(&mut self.cluster.random) {
            Some(member) if self.cluster.random.random_bool(0.9) => *member,
            _ => self.choose_peer(),
        }
    }

    /// Makes one peer start one call or a pipeline of calls on `group`.
    pub(crate) fn start_random_calls(&mut self, group: GroupNumber) {
        let peer = match self.workload.groups[group].admin {
            Some(admin) if self.cluster.random.random_bool(0.3) => admin,
            _ => self.choose_member(group),
        };
        let random = &mut self.cluster.random;
        let call_count = if random.random_bool(0.3) { random.random_range(2..=8) } else { 1 };
        for position in 0..call_count {
            let action = match self.workload.groups[group].admin {
                None if position == 0 => self.draw_creation(),
                _ => self.draw_action(peer, group),
            };
            let timeout = self.draw_timeout();
            self.start_call(peer, group, action, timeout);
        }
    }

    fn draw_timeout(&mut self) -> Duration {
        match self.cluster.random.random_bool(0.3) {
            true => draw_duration(&mut self.cluster.random, Duration::from_millis(2), Duration::from_secs(3)),
            false => DEFAULT_TIMEOUT,
        }
    }

    fn draw_creation(&mut self) -> Action {
        let draw_count = self.cluster.random.random_range(0..=12);
        let members: BTreeSet<PeerNumber> = (0..draw_count).map(|_| self.choose_peer()).collect();
        Action::Create { members: members.into_iter().collect(), is_open: self.cluster.random.random_bool(0.7) }
    }

    fn draw_action(&mut self, caller: PeerNumber, group: GroupNumber) -> Action {
        let estimate = &self.workload.groups[group];
        let (is_admin, is_member) = (estimate.admin == Some(caller), estimate.members.contains(&caller));
        let changes_settings = self.cluster.configuration.changes_group_settings;
        let targets_other_peer = self.cluster.random.random_bool(if is_admin { 0.8 } else { 0.05 });
        match self.cluster.random.random_range(0..100) {
            0..8 => Action::Join { peer: if targets_other_peer { self.choose_peer() } else { caller } },
            8..13 => Action::Leave { peer: if targets_other_peer { self.choose_member(group) } else { caller } },
            13..15 => Action::Delete,
            15..16 => self.draw_creation(),
            16..20 if self.cluster.configuration.reads_receipts => self.draw_receipts(group),
            16..22 => Action::Describe,
            22..24 => Action::ListMembers,
            88..99 if is_admin && changes_settings => self.draw_admin_action(group),
            99 if changes_settings => self.draw_admin_action(group),
            24..60 if !is_member && !is_admin => Action::Join { peer: caller },
            _ => self.draw_send(caller),
        }
    }

    /// Asks for one of the last acknowledged messages of `group`.
    fn draw_receipts(&mut self, group: GroupNumber) -> Action {
        let responses =
            self.history.calls.iter().rev().filter(|call| call.group == group).filter_map(Call::get_response);
        let sequences =
            responses.filter_map(|next| if let &Response::Sent { sequence } = next { Some(sequence) } else { None });
        let sequence = sequences.take(10).choose(&mut self.cluster.random).unwrap_or(1);
        Action::GetReceipts { sequence, wait: Duration::ZERO }
    }

    /// Returns whether a retry with an idempotency key may still take effect on `group`.
    fn has_open_retry(&self, group: GroupNumber) -> bool {
        let mut messages = BTreeSet::new();
        let mut sends = self.history.calls.iter().filter(|call| call.group == group && call.get_message().is_some());
        sends.any(|call| !messages.insert(call.get_message()) && call.get_end().is_none())
    }

    fn draw_admin_action(&mut self, group: GroupNumber) -> Action {
        let random = &mut self.cluster.random;
        let retention = match random.random_bool(0.8) {
            true => draw_duration(random, Duration::from_millis(300), Duration::from_secs(20)),
            false => RunConfiguration::LONG_RETENTION,
        };
        let (millis, is_set) = (retention.as_millis() as u64, random.random_bool(0.8));
        match random.random_range(0..10) {
            0..4 => Action::Update { retention_ms: Some(is_set.then_some(millis)), max_bytes: None },
            4..7 => {
                Action::Update { retention_ms: None, max_bytes: Some(is_set.then(|| 1 << random.random_range(6..16))) }
            }
            _ => Action::Purge { is_operator: random.random_bool(0.3) && !self.has_open_retry(group) },
        }
    }

    fn draw_send(&mut self, sender: PeerNumber) -> Action {
        let (configuration, random) = (&self.cluster.configuration, &mut self.cluster.random);
        let max_bytes =
            configuration.settings.max_payload_bytes.min(ClusterSettings::default().max_payload_bytes) as usize;
        let byte_count = match random.random_bool(configuration.large_payload_probability) {
            true => random.random_range(max_bytes / 4..=max_bytes + 200).min(max_bytes),
            false => random.random_range(4..200),
        };
        // A key is promised only for the retention period, which a pause or partition could exceed if it is short.
        let may_use_key = configuration.settings.retention >= RunConfiguration::LONG_RETENTION;
        let is_keyed = may_use_key && random.random_bool(0.2);
        self.create_send(sender, byte_count, is_keyed)
    }

    /// Sends an earlier message with its idempotency key again: an unknown one, or else the oldest.
    fn repeat_keyed_send(&mut self) {
        let Some(index) = self.workload.keyed_calls.pop_front() else { return };
        let Call { peer, group, action, .. } = self.history.calls[index].clone();
        // The operator's purge ends the keys of a deleted group.
        let calls = || self.history.calls.iter().filter(|call| call.group == group);
        let first_start = calls().find(|call| call.action == action).map(Call::get_start);
        let mut purges = calls().filter(|call| call.action == Action::Purge { is_operator: true });
        if purges.any(|purge| purge.get_end().is_none_or(|end| first_start < Some(end))) {
            return;
        }
        let timeout = self.draw_timeout();
        self.start_call(peer, group, action, timeout);
    }

    fn acknowledge_messages(&mut self, peer: PeerNumber) {
        let needs_confirmation = self.cluster.random.random_bool(0.5);
        if self.cluster.get_active_process(peer).is_none() {
            return;
        }
        if !needs_confirmation {
            return self.drive_machine(peer, |driver| driver.send_acks());
        }
        for (group, sequence) in self.cluster.machines[peer].subscriber.get_pending_acks().clone() {
            if self.start_call(peer, group, Action::Ack { sequence }, DEFAULT_TIMEOUT).is_some() {
                self.cluster.machines[peer].subscriber.record_ack(group, sequence);
            }
        }
    }

    fn change_application(&mut self, peer: PeerNumber) {
        let (machine, random) = (&mut self.cluster.machines[peer], &mut self.cluster.random);
        let subscriber = &mut machine.subscriber;
        if subscriber.is_hung {
            return;
        }
        subscriber.is_stalled = random.random_bool(0.2);
        subscriber.delays_acks = random.random_bool(0.5);
        subscriber.loses_cursors = random.random_bool(0.4);
        subscriber.has_small_window = random.random_bool(0.4);
        subscriber.ignores_event_ids = random.random_bool(0.2);
        let interruptions = [Interruption::Disconnect, Interruption::Crash, Interruption::Close];
        subscriber.interruption = interruptions.get(random.random_range(0..5)).copied();
        if random.random_bool(0.1) {
            machine.client.abandon_session();
        }
        self.cluster.request_flush(peer);
    }
}
