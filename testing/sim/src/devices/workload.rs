//! The random behavior of devices, and the end of a run that has some.
//!
//! Device 0 is an observer of [`PERMANENT_GROUP`], which an operator creates and peers join. Devices create the other
//! groups, which operators purge and delete. The last two devices start clean, or let their sessions expire.

use std::collections::VecDeque;
use std::time::Duration;

use listcast_edge::{Account, ConnectOptions, DeviceCommand, DeviceEvent, Publication, Subscribe, Will, get_device_id};
use listcast_group::{ErrorCode, GroupName, MAX_PAGE_MEMBERS, Operation, Outcome, Response};
use listcast_wire::Time;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{ConnectionNumber, Item};
use crate::check::{PERMANENT_GROUP, Promise, Violation, check_device_progress};
use crate::convergence::CONVERGENCE_TIMEOUT;
use crate::{FaultKind, RunConfiguration, Simulation, draw_duration};

const DEVICE_COUNT: usize = 6;
const CLEAN_DEVICE: usize = DEVICE_COUNT - 2;
const EXPIRING_DEVICE: usize = DEVICE_COUNT - 1;
const GROUPS: [&str; 4] = [PERMANENT_GROUP, "device/1", "device/2", "device/3"];
const SUBJECTS: [&str; 4] = ["", "a", "a/b", "c"];
const PATTERNS: [&str; 5] = ["#", "#", "a/#", "+", "c"];
/// After this many commands the actions become rarer, which bounds the cost of a long run.
const FULL_RATE_COMMAND_COUNT: u64 = 500;
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Device {
    connection: Option<ConnectionNumber>,
    is_connected: bool,
    is_disconnecting: bool,
    /// It does not connect before this time.
    online_time: Time,
    /// The publications without an answer, which the next connection repeats if they have a key.
    unanswered: VecDeque<(u64, Publication)>,
}

#[derive(Default)]
pub(super) struct DeviceWorkload {
    devices: [Device; DEVICE_COUNT],
    read_item_count: usize,
    last_token: u64,
    is_observer_subscribed: bool,
    /// Whether the devices only stay connected.
    is_stopped: bool,
}

fn parse_name(name: &str) -> GroupName {
    name.parse().expect("the name has fewer than 255 bytes")
}

fn get_session_name(device: usize) -> GroupName {
    parse_name(&format!("session-{device}"))
}

impl Simulation {
    /// Makes devices act at random from now on, if the configuration has them.
    pub(crate) fn start_device_workload(&mut self) {
        if self.cluster.configuration.has_devices {
            let kinds = &self.cluster.configuration.fault_kinds;
            self.history.devices.may_refuse_sends =
                kinds.contains(&FaultKind::DegradedDisk) || kinds.contains(&FaultKind::UnequalDisks);
            self.devices.workload.get_or_insert_default().is_stopped = false;
            self.devices.next_step_time.get_or_insert(self.cluster.now);
        }
    }

    pub(crate) fn stop_device_workload(&mut self) {
        self.devices.workload.iter_mut().for_each(|workload| workload.is_stopped = true);
    }

    /// Keys, and so wills, are promised only for the retention period, which a fault could exceed if it is short.
    fn has_long_retention(&self) -> bool {
        self.cluster.configuration.settings.retention >= RunConfiguration::LONG_RETENTION
    }

    fn draw_edge(&mut self) -> usize {
        *self.cluster.list_current_peers().choose(&mut self.devices.random).expect("a peer is left")
    }

    fn draw_publication(&mut self, workload: &mut DeviceWorkload, group: &str) -> Publication {
        let (is_keyed, random) = (self.has_long_retention(), &mut self.devices.random);
        workload.last_token += 1;
        let (number, is_retained) = (workload.last_token.to_string(), random.random_bool(0.25));
        let repeat_count = match random.random_range(0..20) {
            0..6 if is_retained => 0,
            19 => 500,
            _ => 1,
        };
        let subject = *SUBJECTS.choose(random).expect("there are subjects");
        Publication {
            is_retained,
            idempotency_key: is_keyed.then(|| number.clone()),
            creates_group: group != PERMANENT_GROUP,
            properties: vec![("number".into(), number.clone())],
            ..Publication::new(parse_name(group), subject, format!("{number} ").repeat(repeat_count))
        }
    }

    fn reconnect_device(&mut self, workload: &mut DeviceWorkload, device: usize) {
        let has_will = self.has_long_retention() && self.is_permanent_group_created() && self.devices.random.random();
        let publication = has_will.then(|| self.draw_publication(workload, PERMANENT_GROUP));
        let (peer, random) = (self.draw_edge(), &mut self.devices.random);
        let short_duration = |random: &mut crate::Random| Duration::from_millis(1500) * random.random_range(0..3);
        let options = ConnectOptions {
            session: get_session_name(device),
            account: (device % 2 == 1).then(|| Account { prefix: String::new(), user: "user".into() }),
            is_clean: device == CLEAN_DEVICE && random.random(),
            expiry: Some(if device == EXPIRING_DEVICE {
                short_duration(random)
            } else {
                RunConfiguration::LONG_RETENTION
            }),
            will: publication.map(|publication| Will { publication, delay: short_duration(random), token: None }),
            window: *[1, 4, 32].choose(random).expect("there are windows"),
            is_paused: false,
            takeover_timeout: Duration::from_millis(200) * (device as u32 % 2),
            is_yielding: false,
        };
        let state = &mut workload.devices[device];
        state.connection.take().into_iter().for_each(|number| self.abandon_device_connection(number));
        (state.connection, state.is_connected, state.is_disconnecting) =
            (self.connect_device(peer, options), false, false);
        state.online_time = self.cluster.now + Duration::from_millis(300);
        state.unanswered.retain(|(_, publication)| publication.idempotency_key.is_some());
        let Some(number) = state.connection else { return };
        for (token, publication) in &state.unanswered {
            self.send_device_command(number, DeviceCommand::Publish(*token, publication.clone()));
        }
    }

    fn is_permanent_group_created(&self) -> bool {
        self.history.devices.calls.iter().any(|call| match call.end.as_ref().map(|(_, result)| result) {
            Some(Ok(response)) => matches!(response, Response::Created { .. }),
            Some(Err(error)) => error.code == ErrorCode::GroupExists,
            None => false,
        })
    }

    fn observe_device_events(&mut self, workload: &mut DeviceWorkload) {
        for (_, number, item) in &self.history.devices.items[workload.read_item_count..] {
            let Some(index) = workload.devices.iter().position(|device| device.connection == Some(*number)) else {
                continue;
            };
            let device = &mut workload.devices[index];
            match item {
                Item::Event(DeviceEvent::Connected { .. }) => device.is_connected = true,
                Item::Event(DeviceEvent::Subscribed(_, Ok(_))) => workload.is_observer_subscribed |= index == 0,
                Item::Event(DeviceEvent::Published(_, Err(error)))
                    if error.outcome == Outcome::Unknown
                        || [ErrorCode::Unavailable, ErrorCode::Overloaded].contains(&error.code) => {}
                Item::Event(DeviceEvent::Published(token, _)) => device.unanswered.retain(|(next, _)| next != token),
                _ => {}
            }
        }
        workload.read_item_count = self.history.devices.items.len();
        for device in &mut workload.devices {
            device.connection.take_if(|number| !self.devices.open.contains_key(number));
        }
    }

    fn draw_operator_call(&mut self, workload: &mut DeviceWorkload) {
        let (peer, is_created, has_members) =
            (self.draw_edge(), self.is_permanent_group_created(), self.has_long_retention());
        let random = &mut self.devices.random;
        let (any_group, temporary_group) = (GROUPS[random.random_range(0..4)], GROUPS[random.random_range(1..4)]);
        workload.last_token += 1;
        let (group, operation) = match random.random_range(0..20) {
            _ if !is_created => {
                // A peer's checker knows of no absence from these groups, so they have peers only if nothing expires.
                let members = self.history.peer_ids.iter().copied().take(if has_members { 2 } else { 0 }).collect();
                (PERMANENT_GROUP, Operation::Create { members, is_open: false })
            }
            0 => (temporary_group, Operation::Delete),
            1 => (temporary_group, Operation::Purge),
            2..6 => {
                let device = get_device_id(&get_session_name(random.random_range(1..DEVICE_COUNT)));
                (any_group, Operation::Leave { peer: Some(device) })
            }
            _ => (
                any_group,
                Operation::Send { payload: format!("peer {}", workload.last_token).into(), idempotency_key: None },
            ),
        };
        self.start_device_group_call(peer, parse_name(group), operation);
    }

    fn draw_device_action(&mut self, workload: &mut DeviceWorkload, device: usize, number: ConnectionNumber) {
        let (is_created, random) = (self.is_permanent_group_created(), &mut self.devices.random);
        let limit = random.random_range(1..GROUPS.len());
        let (group, pattern) =
            (GROUPS[random.random_range(usize::from(!is_created)..=limit)], PATTERNS[random.random_range(0..5)]);
        let (token, needs_values) = (workload.last_token + 1, random.random());
        workload.last_token += 1;
        let create_subscribe = |group, pattern| {
            let request = Subscribe { options: token, needs_values, ..Subscribe::new(parse_name(group), pattern) };
            DeviceCommand::Subscribe(token, Subscribe { creates_group: group != PERMANENT_GROUP, ..request })
        };
        let command = match random.random_range(0..100) {
            _ if device == 0 && is_created && !workload.is_observer_subscribed => {
                create_subscribe(PERMANENT_GROUP, "#")
            }
            0..20 if device > 0 => create_subscribe(group, pattern),
            20..32 if device > 0 => DeviceCommand::Unsubscribe(token, parse_name(group), pattern.into()),
            32..40 => {
                let is_acknowledging = random.random_bool(0.7);
                return self.set_device_acknowledging(number, is_acknowledging);
            }
            40..45 => return self.reconnect_device(workload, device),
            45..53 => {
                let offline_duration = draw_duration(random, Duration::from_millis(10), Duration::from_secs(25));
                workload.devices[device].online_time = self.cluster.now + offline_duration;
                let command = DeviceCommand::Disconnect { discards_will: random.random(), expiry: None };
                return workload.devices[device].is_disconnecting = self.send_device_command(number, command);
            }
            53..58 => DeviceCommand::SaveState(token, token.to_string().into()),
            _ => {
                for _ in 0..self.devices.random.random_range(1..=6) {
                    let (publication, token) = (self.draw_publication(workload, group), workload.last_token);
                    if self.send_device_command(number, DeviceCommand::Publish(token, publication.clone())) {
                        workload.devices[device].unanswered.push_back((token, publication));
                    }
                }
                return;
            }
        };
        self.send_device_command(number, command);
    }

    pub(super) fn run_device_workload(&mut self) {
        let Some(mut workload) = self.devices.workload.take() else { return };
        self.observe_device_events(&mut workload);
        let probability = 0.25 / (1 + 4 * (workload.last_token / FULL_RATE_COMMAND_COUNT)) as f64;
        let (device, is_due) =
            (self.devices.random.random_range(0..DEVICE_COUNT), self.devices.random.random_bool(probability));
        let Device { connection, is_disconnecting, online_time, ref unanswered, .. } = workload.devices[device];
        match connection {
            None if online_time <= self.cluster.now => self.reconnect_device(&mut workload, device),
            Some(number) if workload.is_stopped => self.set_device_acknowledging(number, true),
            _ if workload.is_stopped || !is_due => {}
            _ if self.devices.random.random_bool(0.15) => self.draw_operator_call(&mut workload),
            Some(number) if !is_disconnecting && unanswered.len() < 32 => {
                self.draw_device_action(&mut workload, device, number)
            }
            Some(_) if online_time <= self.cluster.now && self.devices.random.random_bool(0.2) => {
                self.reconnect_device(&mut workload, device);
            }
            _ => {}
        }
        self.devices.workload = Some(workload);
    }

    /// Lets time pass until `find_problem` finds none, and fails with its last result after the convergence timeout.
    fn wait_for_devices(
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

    /// Returns an error unless every device is connected, and has all its answers and all that it is owed.
    fn check_devices_served(&self) -> Result<(), Violation> {
        let devices = self.devices.workload.iter().flat_map(|workload| &workload.devices);
        let is_ready = |device: &Device| device.connection.is_some() && device.is_connected && !device.is_disconnecting;
        if let Some(device) = devices.clone().position(|device| !is_ready(device)) {
            return Promise::Progress.fail(format!("device {device} is not connected"));
        }
        check_device_progress(&self.history, &Vec::from_iter(devices.filter_map(|device| device.connection)))
    }

    /// Returns an error while an edge has a connection, or a group has a device.
    fn check_sessions_ended(&mut self) -> Result<Result<(), Violation>, Violation> {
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

    /// Demands that a healthy cluster serves every device, and then that their expired sessions leave nothing behind.
    pub(crate) fn check_device_service(&mut self) -> Result<(), Violation> {
        if self.find_newest_directory().is_some_and(|directory| !directory.is_version_5_active()) {
            self.devices.workload = None;
            if !self.history.devices.connections.is_empty() {
                return Promise::NoCrash.fail("a device has connected before protocol version 5 was active");
            }
        }
        if self.devices.workload.is_none() {
            return Ok(());
        }
        self.wait_for_devices(|simulation| Ok(simulation.check_devices_served()))?;
        let devices = self.devices.workload.take().into_iter().flat_map(|workload| workload.devices);
        for number in devices.filter_map(|device| device.connection) {
            self.send_device_command(
                number,
                DeviceCommand::Disconnect { discards_will: true, expiry: Some(Duration::ZERO) },
            );
        }
        self.wait_for_devices(Self::check_sessions_ended)
    }
}
