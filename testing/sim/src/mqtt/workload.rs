//! The random behavior of MQTT clients, and the end of a run that has some.
//!
//! The [`OBSERVER`] only subscribes to [`PERMANENT_GROUP`]. The seed gives each other client a [`Profile`].

use std::num::{NonZeroU16, NonZeroU32};
use std::time::Duration;

use bytes::Bytes;
use listcast_edge::get_device_id;
use listcast_group::{ErrorCode, GroupName, GroupUpdate, MAX_PAGE_MEMBERS, Operation, Response};
use listcast_wire::Time;
use rand::RngExt;
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{
    Connect, ConnectAckReason, Disconnect, DisconnectReasonCode, LastWill, Packet, PublishProperties, QoS,
    RetainHandling, SubscriptionOptions,
};

use super::packets::{NUMBER_PROPERTY, create_publish, create_subscribe, create_unsubscribe, format_payload};
use super::{
    ClientNumber, GAP_TOPIC, GROUPS, LIMITED_GROUP, MqttOptions, OBSERVER, PERMANENT_GROUP, Pace, format_session_name,
};
use crate::check::{Promise, Violation, check_mqtt_progress};
use crate::configuration::choose_value;
use crate::convergence::CONVERGENCE_TIMEOUT;
use crate::features::FeatureCall;
use crate::{FaultKind, Random, RunConfiguration, Simulation, draw_duration};

const CLIENT_COUNT: usize = 6;
const SUBJECTS: [&str; 4] = ["", "/a", "/a/b", "/c"];
const PATTERNS: [&str; 5] = ["/#", "/#", "/a/#", "/+", "/c"];
const QOS_LEVELS: [QoS; 5] = [QoS::AtMostOnce, QoS::AtLeastOnce, QoS::AtLeastOnce, QoS::ExactlyOnce, QoS::ExactlyOnce];
/// Below the node's Receive Maximum.
const MAX_EXCHANGE_COUNT: usize = 100;
const MAX_PACKET_BYTES: u32 = 600;
const LIMITED_GROUP_BYTES: u64 = 4096;
/// After this many items of the history, the actions become rarer, which bounds the cost of a long run.
const FULL_RATE_ITEM_COUNT: usize = 10_000;
/// A stall of a node's MQTT threads exceeds the shortest Keep Alive, but not the time for a takeover.
const MAX_SERVER_STALL: Duration = Duration::from_secs(2);
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// What stays the same for all connections of a client.
struct Profile {
    options: MqttOptions,
    has_gap_filter: bool,
    /// Whether it sends packets before its CONNACK.
    is_pipelining: bool,
    may_start_clean: bool,
    may_expire: bool,
}

struct Actor {
    profile: Profile,
    /// When it starts its next connection, also if it still has one.
    connect_time: Option<Time>,
    /// The filters that its session needs, until their SUBACK.
    missing_filters: Vec<&'static str>,
    has_new_connack: bool,
}

pub(super) struct Workload {
    actors: Vec<Actor>,
    last_number: u64,
    /// Whether the operator has created [`PERMANENT_GROUP`] and [`LIMITED_GROUP`].
    has_groups: bool,
    next_stall_time: Time,
    /// Whether the clients only stay connected.
    is_stopped: bool,
}

fn parse_name(name: &str) -> GroupName {
    name.parse().expect("the name has fewer than 255 bytes")
}

fn create_limit_update(max_bytes: Option<u64>) -> Operation {
    Operation::Update(GroupUpdate { max_bytes: Some(max_bytes), ..GroupUpdate::default() })
}

fn draw_delay(random: &mut Random, max_millis: u64) -> Duration {
    draw_duration(random, Duration::from_millis(1), Duration::from_millis(max_millis))
}

impl Actor {
    fn new(client: ClientNumber, has_version_6: bool, random: &mut Random) -> Self {
        let mut draw_flag = |probability| client != OBSERVER && random.random_bool(probability);
        let (is_version_3, has_size_limit, has_metadata) = (draw_flag(0.3), draw_flag(0.2), draw_flag(0.5));
        // Before protocol version 6, a packet that precedes a lost CONNACK hides the end of a session (1505).
        let (lacks_gap_filter, is_pipelining) = (draw_flag(0.2), draw_flag(0.6) && has_version_6);
        let (may_start_clean, may_expire) = (draw_flag(0.3), draw_flag(0.3));
        let mut connect = Connect { keep_alive: choose_value(random, &[0, 1, 1, 10]), ..Connect::default() };
        if !is_version_3 {
            connect.receive_max = NonZeroU16::new(choose_value(random, &[0, 1, 4, 32]));
            connect.topic_alias_max = choose_value(random, &[0, 2, 20]);
            connect.max_packet_size = NonZeroU32::new(MAX_PACKET_BYTES).filter(|_| has_size_limit);
            if has_metadata && !has_size_limit {
                connect.user_properties.push(("listcast-metadata".into(), "true".into()));
            }
        }
        let options = MqttOptions { connect, denied_group: None, is_version_3 };
        let profile =
            Profile { options, has_gap_filter: !lacks_gap_filter, is_pipelining, may_start_clean, may_expire };
        Self { profile, connect_time: None, missing_filters: Vec::new(), has_new_connack: false }
    }
}

impl Workload {
    pub fn observe_packets(&mut self, client: ClientNumber, packets: &[Packet]) {
        let Some(actor) = self.actors.get_mut(client) else { return };
        for packet in packets {
            match packet {
                Packet::ConnectAck(answer) if answer.reason_code == ConnectAckReason::Success => {
                    actor.has_new_connack = true;
                    if !answer.session_present {
                        let filters = [(actor.profile.has_gap_filter, GAP_TOPIC), (client == OBSERVER, "device-0/#")];
                        actor.missing_filters =
                            filters.into_iter().filter_map(|(is_needed, next)| is_needed.then_some(next)).collect();
                    }
                }
                Packet::SubscribeAck(answer) if answer.status.iter().all(|&code| (code as u8) < 0x80) => {
                    actor.missing_filters.clear();
                }
                _ => {}
            }
        }
    }
}

impl Simulation {
    /// Makes MQTT clients act at random from now on, if the configuration has devices.
    pub(crate) fn start_mqtt_workload(&mut self) {
        let RunConfiguration { has_devices: true, fault_kinds, .. } = &self.cluster.configuration else { return };
        self.history.mqtt.is_cluster_stable = fault_kinds.is_empty();
        self.history.mqtt.may_refuse_sends =
            fault_kinds.contains(&FaultKind::DegradedDisk) || fault_kinds.contains(&FaultKind::UnequalDisks);
        let has_version_6 = self.cluster.configuration.initial_version >= 6;
        let actors = (0..CLIENT_COUNT).map(|client| Actor::new(client, has_version_6, &mut self.mqtt.random)).collect();
        let workload =
            Workload { actors, last_number: 0, has_groups: false, next_stall_time: Time(0), is_stopped: false };
        self.mqtt.workload.get_or_insert(workload).is_stopped = false;
        self.devices.next_step_time.get_or_insert(self.cluster.now);
    }

    pub(crate) fn stop_mqtt_workload(&mut self) {
        let Some(workload) = &mut self.mqtt.workload else { return };
        workload.is_stopped = true;
        for client in self.mqtt.clients.values_mut() {
            client.pace = Pace { is_blocking: client.pace.is_blocking, ..Pace::default() };
        }
    }

    /// Keys, and so wills, are promised only for the retention period, which a fault could exceed if it is short.
    fn has_long_retention(&self) -> bool {
        self.cluster.configuration.settings.retention >= RunConfiguration::LONG_RETENTION
    }

    fn draw_edge(&mut self) -> usize {
        choose_value(&mut self.mqtt.random, &self.cluster.list_current_peers())
    }

    fn draw_will(&mut self, workload: &mut Workload, is_version_3: bool) -> Option<LastWill> {
        let (has_long_retention, random) = (self.has_long_retention(), &mut self.mqtt.random);
        workload.last_number += 1;
        (has_long_retention && workload.has_groups && random.random()).then(|| LastWill {
            qos: choose_value(random, &QOS_LEVELS),
            retain: random.random_bool(0.3),
            topic: format!("{PERMANENT_GROUP}/will").into(),
            message: format_payload(workload.last_number, 0),
            will_delay_interval_sec: choose_value(random, &[None, None, Some(2), Some(5)]).filter(|_| !is_version_3),
            correlation_data: None,
            message_expiry_interval: None,
            content_type: None,
            user_properties: Vec::new(),
            is_utf8_payload: None,
            response_topic: None,
        })
    }

    fn reconnect_client(&mut self, workload: &mut Workload, client: ClientNumber) {
        let (peer, mut options) = (self.draw_edge(), workload.actors[client].profile.options.clone());
        options.connect.last_will = self.draw_will(workload, options.is_version_3);
        let (is_random, actor) = (!workload.is_stopped && client != OBSERVER, &mut workload.actors[client]);
        let (Profile { may_start_clean, may_expire, is_pipelining, .. }, random) =
            (&actor.profile, &mut self.mqtt.random);
        let is_expiring = is_random && *may_expire && !options.is_version_3;
        options.connect.clean_start = is_random && *may_start_clean && random.random_bool(0.3);
        options.connect.session_expiry_interval_secs =
            if is_expiring { choose_value(random, &[0, 1, 3, 100_000, 100_000]) } else { 100_000 };
        options.denied_group = (is_random && random.random_bool(0.1)).then(|| choose_value(random, &GROUPS));
        let (is_pipelining, variant) = (*is_pipelining, if is_random { random.random_range(0..10) } else { 9 });
        let delay = draw_delay(random, 1500);
        actor.connect_time = (variant < 4).then_some(self.cluster.now + delay);
        if variant < 4 && random.random_bool(0.3) {
            self.draw_server_stall(workload, peer);
        }
        self.connect_mqtt_client(client, peer, options);
        for _ in 0..if is_pipelining && is_random { self.mqtt.random.random_range(0..3) } else { 0 } {
            self.draw_request(workload, client);
        }
        match variant {
            0 => self.block_mqtt_output(client),
            // A sensor closes right behind its packets.
            1 | 2 if is_pipelining => {
                self.draw_disconnect(workload, client);
                self.close_mqtt_client(client);
            }
            // Any other gives up at its `connect_time`.
            _ => {}
        }
    }

    fn draw_server_stall(&mut self, workload: &mut Workload, peer: usize) {
        if workload.next_stall_time <= self.cluster.now {
            let duration = draw_duration(&mut self.mqtt.random, MAX_SERVER_STALL / 32, MAX_SERVER_STALL);
            workload.next_stall_time = self.cluster.now + 3 * duration;
            self.stall_mqtt_server(peer, duration);
        }
    }

    fn draw_group(&mut self, workload: &Workload) -> &'static str {
        choose_value(
            &mut self.mqtt.random,
            if workload.has_groups { &[GROUPS[0], GROUPS[0], GROUPS[1], GROUPS[2], GROUPS[3]] } else { &GROUPS[2..] },
        )
    }

    fn draw_publication(&mut self, workload: &mut Workload, client: ClientNumber, group: &str, payload_bytes: usize) {
        let is_version_5 = !workload.actors[client].profile.options.is_version_3;
        let (has_room, random) =
            (self.mqtt.clients[&client].count_exchanges() < MAX_EXCHANGE_COUNT, &mut self.mqtt.random);
        workload.last_number += 1;
        let (number, topic) = (workload.last_number, format!("{group}{}", choose_value(random, &SUBJECTS)));
        let qos = if has_room { choose_value(random, &QOS_LEVELS) } else { QoS::AtMostOnce };
        let mut publish =
            Publish { retain: random.random_bool(0.2), ..create_publish(&topic, qos, number, payload_bytes) };
        if is_version_5 {
            let mut properties = PublishProperties::default();
            match random.random_range(0..10) {
                0..3 => properties.user_properties.push(("idempotency-key".into(), number.to_string().into())),
                3..5 => properties.message_expiry_interval = NonZeroU32::new(choose_value(random, &[2, 100_000])),
                5..8 if publish.retain => {
                    properties.user_properties.push((NUMBER_PROPERTY.into(), number.to_string().into()));
                    publish.payload = Bytes::new();
                }
                _ => {}
            }
            publish.properties = Some(properties);
        }
        self.send_mqtt_packet(client, Packet::Publish(publish.into()));
    }

    fn draw_filter(&mut self, workload: &Workload) -> String {
        format!("{}{}", self.draw_group(workload), choose_value(&mut self.mqtt.random, &PATTERNS))
    }

    fn draw_request(&mut self, workload: &mut Workload, client: ClientNumber) {
        let (Actor { profile, missing_filters, .. }, model) = (&workload.actors[client], &self.mqtt.clients[&client]);
        let is_open = model.link.as_ref().is_some_and(|link| {
            !link.is_disconnected && (link.is_accepted || (profile.is_pipelining && model.may_send_early()))
        });
        let (may_subscribe, is_version_3) = (missing_filters.is_empty(), profile.options.is_version_3);
        let filter_count = choose_value(&mut self.mqtt.random, &[1, 1, 2, 3]);
        let (filters, group) =
            (Vec::from_iter((0..filter_count).map(|_| self.draw_filter(workload))), self.draw_group(workload));
        let random = &mut self.mqtt.random;
        match random.random_range(0..100) {
            _ if !is_open => {}
            0..30 if may_subscribe => {
                let handlings =
                    [RetainHandling::AtSubscribe, RetainHandling::AtSubscribeNew, RetainHandling::NoAtSubscribe];
                let options = SubscriptionOptions {
                    qos: choose_value(random, &QOS_LEVELS),
                    no_local: false,
                    retain_as_published: !is_version_3 && random.random(),
                    retain_handling: choose_value(random, &handlings[..if is_version_3 { 1 } else { 3 }]),
                };
                self.send_mqtt_packet(client, create_subscribe(&filters, options));
            }
            30..42 => self.send_mqtt_packet(client, create_unsubscribe(&filters)),
            42 => {
                // More requests than the connection reads at once, some of them behind a full socket.
                let (count, payload_bytes) = (random.random_range(250..400), choose_value(random, &[0, 0, 1000]));
                let (is_stalled, delay) = (random.random(), draw_delay(random, 8000));
                if is_stalled && self.has_long_retention() {
                    self.stall_mqtt_group(GROUPS[3], delay);
                }
                (0..count).for_each(|_| self.draw_publication(workload, client, GROUPS[3], payload_bytes));
                if self.mqtt.random.random() {
                    self.draw_disconnect(workload, client);
                }
            }
            _ => {
                for _ in 0..random.random_range(1..=6) {
                    let near_limit = MAX_PACKET_BYTES - self.mqtt.random.random_range(12..28);
                    let payload_bytes =
                        choose_value(&mut self.mqtt.random, &[0, 0, 0, 0, 0, near_limit as usize, 2000]);
                    self.draw_publication(workload, client, group, payload_bytes);
                }
            }
        }
    }

    fn draw_disconnect(&mut self, workload: &mut Workload, client: ClientNumber) {
        let (Actor { profile, connect_time, .. }, random) = (&mut workload.actors[client], &mut self.mqtt.random);
        let mut packet = Disconnect::default();
        if !profile.options.is_version_3 && random.random_bool(0.2) {
            packet.reason_code = DisconnectReasonCode::DisconnectWithWillMessage;
        }
        if !profile.options.is_version_3 && profile.may_expire && random.random_bool(0.2) {
            packet.session_expiry_interval_secs = Some(0);
        }
        let max_millis = choose_value(random, &[20, 1000, 25_000]);
        *connect_time = Some(self.cluster.now + draw_delay(random, max_millis));
        let is_accepted = self.mqtt.clients[&client].link.as_ref().is_some_and(|link| link.is_accepted);
        if is_accepted || self.cluster.configuration.initial_version >= 6 {
            self.send_mqtt_packet(client, Packet::Disconnect(packet));
        }
    }

    fn draw_client_action(&mut self, workload: &mut Workload, client: ClientNumber) {
        let (peer, random) = (self.draw_edge(), &mut self.mqtt.random);
        let model = &self.mqtt.clients[&client];
        let has_answer = model.link.as_ref().is_some_and(|link| link.tcp.borrow().has_node_written());
        match random.random_range(0..100) {
            // It waits for its answer, so that a deadlock lasts.
            _ if model.is_blocked() && workload.actors[client].connect_time.is_none() && random.random_bool(0.5) => {}
            0..10 => {
                let pace = Pace {
                    max_read_bytes: choose_value(random, &[None, None, None, Some(0), Some(40)]),
                    max_ack_count: choose_value(random, &[None, None, Some(0), Some(1)]),
                    // Before protocol version 6, a subscribe can wait for an ack.
                    is_blocking: random.random_bool(0.3) && self.cluster.configuration.initial_version >= 6,
                    withholds_pubacks: random.random_bool(0.15),
                    keeps_acks: random.random(),
                };
                self.set_mqtt_pace(client, pace);
            }
            10..12 => self.draw_server_stall(workload, peer),
            12 => {
                let (duration, group) = (draw_delay(random, 8000), choose_value(random, &GROUPS));
                if self.has_long_retention() {
                    self.stall_mqtt_group(group, duration);
                }
            }
            _ if client == OBSERVER && random.random_bool(0.9) => {}
            13..17 => self.reconnect_client(workload, client),
            // For any server, a CONNECT whose end never arrives belongs to a live connection.
            17..21 if has_answer => self.abandon_mqtt_connection(client),
            21..23 => self.close_mqtt_client(client),
            23..31 => {
                let is_closing = random.random();
                self.draw_disconnect(workload, client);
                if is_closing {
                    self.close_mqtt_client(client);
                }
            }
            _ if client != OBSERVER => self.draw_request(workload, client),
            _ => {}
        }
    }

    /// Returns the next call that the set-up of the two permanent groups needs.
    fn find_set_up_call(&self) -> Option<(&'static str, Operation)> {
        // A peer's checker knows of no absence from these groups, so they have peers only if nothing expires.
        let members =
            self.history.peer_ids.iter().copied().take(if self.has_long_retention() { 2 } else { 0 }).collect();
        let steps = [
            (PERMANENT_GROUP, Operation::Create { members, is_open: false }),
            (LIMITED_GROUP, Operation::Create { members: Vec::new(), is_open: false }),
        ];
        steps.into_iter().find(|(group, operation)| {
            !self.history.devices.calls.iter().any(|call| {
                let is_done = |result: &Result<_, listcast_group::OperationError>| {
                    result.as_ref().err().is_none_or(|error| error.code == ErrorCode::GroupExists)
                };
                (call.request.group.as_str(), &call.request.operation) == (*group, operation)
                    && call.end.as_ref().is_some_and(|(_, result)| is_done(result))
            })
        })
    }

    /// A client of MQTT 3.1.1 whose own backlog fills [`LIMITED_GROUP`] would be closed before each of its acks.
    fn lift_group_limit(&mut self) {
        let is_update = |call: &&FeatureCall| matches!(call.request.operation, Operation::Update(_));
        let (mut updates, now) = (self.history.devices.calls.iter().rev().filter(is_update), self.cluster.now);
        let Some(last) = updates.next() else { return };
        let is_settled = |call: &FeatureCall| {
            call.get_response().is_some_and(|(end, _)| end < last.start)
                || call.start.time + 2 * call.request.timeout < last.start.time
        };
        let is_lifted = last.request.operation == create_limit_update(None)
            && last.get_response().is_some()
            && updates.all(is_settled);
        if !is_lifted && last.start.time + PROGRESS_CHECK_INTERVAL < now {
            let peer = self.draw_edge();
            self.start_device_group_call(peer, parse_name(LIMITED_GROUP), create_limit_update(None));
        }
    }

    fn draw_operator_call(&mut self, workload: &mut Workload) {
        let (peer, set_up_call) = (self.draw_edge(), (!workload.has_groups).then(|| self.find_set_up_call()).flatten());
        let random = &mut self.mqtt.random;
        let (any_group, temporary_group) = (choose_value(random, &GROUPS), choose_value(random, &GROUPS[2..]));
        (workload.last_number, workload.has_groups) = (workload.last_number + 1, set_up_call.is_none());
        // Without removals, no session may end because of one.
        let has_removals = !self.cluster.configuration.seed.is_multiple_of(3);
        let (group, operation) = set_up_call.unwrap_or_else(|| match random.random_range(0..20) {
            0 if has_removals => (temporary_group, Operation::Delete),
            1 if has_removals => (temporary_group, Operation::Purge),
            6..9 => (LIMITED_GROUP, create_limit_update(random.random_bool(0.4).then_some(LIMITED_GROUP_BYTES))),
            2..6 if has_removals => {
                let device = get_device_id(&format_session_name(random.random_range(1..CLIENT_COUNT)));
                (any_group, Operation::Leave { peer: Some(device) })
            }
            _ => {
                (any_group, Operation::Send { payload: format_payload(workload.last_number, 0), idempotency_key: None })
            }
        });
        self.start_device_group_call(peer, parse_name(group), operation);
    }

    /// Makes `client` reconnect when that is due, and subscribe to what its session needs.
    fn maintain_connection(&mut self, workload: &mut Workload, client: ClientNumber) {
        let (now, actor) = (self.cluster.now, &mut workload.actors[client]);
        if self.mqtt.clients.get(&client).is_none_or(|model| model.link.is_none()) && actor.connect_time.is_none() {
            let max_millis =
                if workload.is_stopped { 500 } else { choose_value(&mut self.mqtt.random, &[20, 1000, 8000]) };
            actor.connect_time = Some(now + draw_delay(&mut self.mqtt.random, max_millis));
        }
        if std::mem::take(&mut actor.has_new_connack) && !actor.missing_filters.is_empty() {
            let options = SubscriptionOptions { qos: QoS::AtLeastOnce, ..<_>::default() };
            self.send_mqtt_packet(client, create_subscribe(&actor.missing_filters, options));
        }
        if actor.connect_time.is_some_and(|time| time <= now) && (client != OBSERVER || workload.has_groups) {
            self.reconnect_client(workload, client);
        }
    }

    pub(super) fn run_mqtt_workload(&mut self) {
        let Some(mut workload) = self.mqtt.workload.take() else { return };
        (0..CLIENT_COUNT).for_each(|client| self.maintain_connection(&mut workload, client));
        let probability = 0.3 / (1 + 2 * (self.history.mqtt.items.len() / FULL_RATE_ITEM_COUNT)) as f64;
        let (client, is_due) =
            (self.mqtt.random.random_range(0..CLIENT_COUNT), self.mqtt.random.random_bool(probability));
        if is_due && !workload.has_groups && self.mqtt.random.random_bool(0.3) {
            self.draw_operator_call(&mut workload);
        } else if is_due && !workload.is_stopped {
            match self.mqtt.clients.get(&client).is_some_and(|model| model.link.is_some()) {
                _ if self.mqtt.random.random_bool(0.1) => self.draw_operator_call(&mut workload),
                true => self.draw_client_action(&mut workload, client),
                false => {}
            }
        }
        if is_due && workload.is_stopped {
            self.lift_group_limit();
        }
        self.mqtt.workload = Some(workload);
    }

    /// Lets time pass until `find_problem` finds none, and fails with its last result after the convergence timeout.
    fn wait_for_clients(
        &mut self,
        mut find_problem: impl FnMut(&mut Self) -> Result<Result<(), Violation>, Violation>,
    ) -> Result<(), Violation> {
        let start = self.cluster.now;
        loop {
            self.advance_time(PROGRESS_CHECK_INTERVAL.max((self.cluster.now - start) / 4))?;
            let result = find_problem(self)?;
            if result.is_ok() || self.cluster.now - start > CONVERGENCE_TIMEOUT {
                return result;
            }
        }
    }

    /// Returns an error unless every client is connected, and has all its answers and all that it is owed.
    fn check_clients_served(&self) -> Result<(), Violation> {
        let mut actors = self.mqtt.workload.iter().flat_map(|workload| &workload.actors);
        let waiting_client = actors.position(|actor| actor.connect_time.is_some());
        if let Some(client) =
            waiting_client.or(self.mqtt.clients.iter().find(|(_, model)| !model.is_idle()).map(|next| *next.0))
        {
            return Promise::Progress.fail(format!("MQTT client {client} has no connection, or an open exchange"));
        }
        check_mqtt_progress(&self.history)
    }

    /// Lets time pass until all MQTT clients are served, and checks their history.
    pub fn wait_until_mqtt_clients_are_served(&mut self) -> Result<(), Violation> {
        self.wait_for_clients(|simulation| Ok(simulation.check_clients_served()))
    }

    /// Returns an error while an edge has a connection, or a group has a device.
    fn check_sessions_ended(&mut self) -> Result<Result<(), Violation>, Violation> {
        for client in 0..CLIENT_COUNT {
            self.end_session(client);
        }
        let peers = self.cluster.list_current_peers();
        if let Some(peer) = peers.iter().find(|&&peer| self.get_counter(peer, "edge_connections") > 0) {
            return Ok(Promise::SessionsEnd.fail(format!("peer {peer} has a connection after all sessions have ended")));
        }
        for group in GROUPS {
            let operation = Operation::ListMembers { after: None, limit: MAX_PAGE_MEMBERS };
            match self.complete_device_group_call(peers[0], parse_name(group), operation)? {
                Some(Ok(Response::Members(page))) if page.members.iter().all(|next| !next.peer_id.is_device()) => {}
                Some(Err(error)) if error.code == ErrorCode::GroupNotFound => {}
                result => {
                    return Ok(Promise::SessionsEnd.fail(format!("expected no device in {group}, got {result:?}")));
                }
            }
        }
        Ok(Ok(()))
    }

    /// Takes the next step toward a connection with Clean Start and without an expiry interval, and its end.
    fn end_session(&mut self, client: ClientNumber) {
        let last_connection = self.history.mqtt.connections.iter().enumerate().rfind(|(_, next)| next.client == client);
        let is_last = last_connection
            .filter(|(_, next)| next.connect.session_expiry_interval_secs == 0 && next.connect.clean_start);
        let is_accepted = |packet: &Packet| matches!(packet, Packet::ConnectAck(answer) if answer.reason_code == ConnectAckReason::Success);
        if is_last.is_some_and(|(number, _)| self.history.mqtt.iter_received(number).any(is_accepted)) {
            self.send_mqtt_packet(client, Packet::Disconnect(Disconnect::default()));
        } else if is_last.is_none() || self.mqtt.clients[&client].link.is_none() {
            let (peer, connect) = (self.draw_edge(), Connect { clean_start: true, ..Connect::default() });
            self.connect_mqtt_client(client, peer, MqttOptions { connect, ..MqttOptions::default() });
        }
    }

    /// Demands that a healthy cluster serves every client, and then that their ended sessions leave nothing behind.
    pub(crate) fn check_mqtt_service(&mut self) -> Result<(), Violation> {
        if self.find_newest_directory().is_some_and(|directory| !directory.is_version_5_active()) {
            self.mqtt.workload = None;
            if self.history.mqtt.items.iter().any(|(.., item)| matches!(item, super::MqttItem::Event(_))) {
                return Promise::NoCrash.fail("a device has connected before protocol version 5 was active");
            }
        }
        if self.mqtt.workload.is_none() {
            return Ok(());
        }
        self.wait_until_mqtt_clients_are_served()?;
        self.mqtt.workload = None;
        self.wait_for_clients(Self::check_sessions_ended)?;
        self.mqtt.servers.clear();
        crate::check::check_mqtt(&self.history)
    }
}
