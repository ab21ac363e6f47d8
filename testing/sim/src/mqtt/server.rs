//! Runs the product's MQTT clients on one process, as the tasks of its server do.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use listcast_edge::{CommandGate, ConnectionId, DeviceCommand, DeviceEvent};
use listcast_group::GroupName;
use listcast_mqtt::{Authenticator, Client, DeviceChannel, Handshake, PendingClient, Policy, Refusal, SessionRegistry};
use listcast_wire::Time;
use rand::RngExt;

use super::history::{ConnectionNumber, MqttItem, Recorder};
use super::tcp::NodeSocket;
use crate::Random;
use crate::machine::Process;
use crate::operator::START_WALL_TIME;

/// A task that makes progress in this many consecutive rounds spins.
const MAX_ROUND_COUNT: usize = 1000;

/// What the tasks of a process use in one step.
pub struct Environment<'a> {
    pub process: &'a mut Process,
    pub recorder: Recorder<'a>,
    pub random: &'a mut Random,
    pub authenticator: &'a Authenticator,
    /// The present, as the product reads it.
    pub instant: Instant,
    /// The requests to this group wait, as if its shard were unavailable.
    pub stalled_group: Option<&'a GroupName>,
}

#[derive(Default)]
struct Device {
    gate: CommandGate,
    events: VecDeque<DeviceEvent>,
    commands: VecDeque<DeviceCommand>,
}

impl DeviceChannel for Device {
    fn poll_event(&mut self, _: &mut Context, _: Instant) -> Poll<DeviceEvent> {
        let Some(event) = self.events.pop_front() else { return Poll::Pending };
        self.commands.extend(self.gate.handle_event(&event));
        Poll::Ready(event)
    }

    fn send_command(&mut self, _: Instant, command: DeviceCommand) {
        self.commands.extend(self.gate.push_command(command).expect("the connection exceeds the limit of commands"));
    }
}

enum Task {
    Connecting(PendingClient<NodeSocket>),
    Waiting(PendingClient<NodeSocket>, Box<Handshake>),
    Running(Box<Client<NodeSocket>>),
}

#[derive(Default)]
pub struct Server {
    /// Its threads do not run before this time, although the node's event loop does.
    pub resume_time: Time,
    policy: Arc<Policy>,
    sessions: SessionRegistry,
    tasks: BTreeMap<ConnectionNumber, Task>,
    /// Each outlives its task until the edge has its last command.
    devices: BTreeMap<ConnectionNumber, (ConnectionId, Device)>,
    /// The number of each connection of the edge.
    numbers: BTreeMap<ConnectionId, ConnectionNumber>,
}

fn close_socket((socket, output): (NodeSocket, bytes::BytesMut)) {
    socket.tcp.borrow_mut().to_client.unsent.extend_from_slice(&output);
}

fn refuse_client(pending: PendingClient<NodeSocket>, refusal: Refusal) -> Option<Task> {
    close_socket(pending.refuse_client(refusal));
    None
}

impl Server {
    /// Returns false while the server accepts no connection, because it lacks the cluster's settings.
    pub fn accept_client(
        &mut self,
        process: &Process,
        number: ConnectionNumber,
        socket: NodeSocket,
        instant: Instant,
    ) -> bool {
        self.refresh_policy(process, instant);
        let pending = PendingClient::new(socket, instant, &self.policy);
        self.policy.max_payload_bytes > 0 && self.tasks.insert(number, Task::Connecting(pending)).is_none()
    }

    fn refresh_policy(&mut self, process: &Process, instant: Instant) {
        if process.peer.get_directory().is_some_and(|directory| self.policy.apply_directory(directory)) {
            for task in self.tasks.values_mut() {
                if let Task::Running(client) = task {
                    client.connection.update_policy(instant, self.policy.clone());
                }
            }
        }
    }

    pub fn handle_event(&mut self, recorder: &mut Recorder, id: ConnectionId, event: DeviceEvent) {
        let Some(&number) = self.numbers.get(&id) else { return };
        recorder.record_item(number, MqttItem::Event(event.clone()));
        self.devices.entry(number).and_modify(|(_, device)| device.events.push_back(event));
    }

    /// Returns whether the process has got any input.
    pub fn run_tasks(&mut self, environment: &mut Environment) -> bool {
        let device_count = self.numbers.len();
        if self.resume_time <= environment.recorder.now {
            self.refresh_policy(environment.process, environment.instant);
            let tasks = std::mem::take(&mut self.tasks).into_iter();
            self.tasks =
                tasks.filter_map(|(number, task)| Some((number, self.run_task(environment, number, task)?))).collect();
        }
        self.forward_commands(environment) || self.numbers.len() > device_count
    }

    fn run_task(&mut self, environment: &mut Environment, number: ConnectionNumber, task: Task) -> Option<Task> {
        let (context, instant) = (&mut Context::from_waker(Waker::noop()), environment.instant);
        let now = environment.recorder.now;
        let time_ms = (START_WALL_TIME + (now - Time(0))).as_millis() as u64;
        let next_task = match task {
            Task::Connecting(mut pending) => {
                let Poll::Ready(result) = pending.poll_connect(context, instant) else {
                    return Some(Task::Connecting(pending));
                };
                let check_packet =
                    |packet| Handshake::check_packet(packet, environment.authenticator, &self.policy, time_ms);
                match result.ok()?.and_then(check_packet) {
                    Ok(handshake) => Task::Waiting(pending, handshake.into()),
                    Err(refusal) => return refuse_client(pending, refusal),
                }
            }
            Task::Waiting(mut pending, mut handshake) => {
                match pending.poll_session((context, instant), &self.sessions, &self.policy, &mut handshake) {
                    Poll::Pending => return Some(Task::Waiting(pending, handshake)),
                    Poll::Ready(is_present) => is_present.then_some(())?,
                }
                let clock_time = environment.process.read_clock(now);
                let id = match environment.process.peer.connect_device(clock_time, handshake.options.clone()) {
                    Ok(id) => id,
                    Err(error) => return refuse_client(pending, error.into()),
                };
                if !self.policy.is_version_6_active {
                    let history = &mut *environment.recorder.history;
                    history.mqtt.last_version_5_stamp = Some(history.create_stamp(now));
                }
                self.numbers.insert(id, number);
                self.devices.insert(number, (id, Device::default()));
                let (owners, first_key) = ((Arc::default(), self.policy.clone()), environment.random.random());
                Task::Running(pending.start_client(*handshake, owners, (instant, time_ms), first_key).into())
            }
            Task::Running(mut client) => {
                let (_, device) = self.devices.get_mut(&number).expect("a device outlives its task");
                let mut is_idle = || !client.exchange_data(context, instant, device) || client.connection.is_finished();
                assert!((0..MAX_ROUND_COUNT).any(|_| is_idle()), "the task of MQTT connection {number} spins");
                if !client.connection.is_finished() {
                    return Some(Task::Running(client));
                }
                device.commands.push_back(DeviceCommand::Disconnect { discards_will: false, expiry: None });
                close_socket(client.into_socket());
                return None;
            }
        };
        self.run_task(environment, number, next_task)
    }

    /// Returns whether the edge has got any command.
    fn forward_commands(&mut self, Environment { process, recorder, stalled_group, .. }: &mut Environment) -> bool {
        let mut has_forwarded = false;
        for (&number, (id, device)) in &mut self.devices {
            // As in the edge, the later requests and the disconnect wait behind a request to the stalled group.
            let mut is_stalled = false;
            device.commands.retain(|command| {
                let group = match command {
                    DeviceCommand::Publish(_, publication) => Some(&publication.group),
                    DeviceCommand::Subscribe(_, subscribe) => Some(&subscribe.group),
                    DeviceCommand::Unsubscribe(_, group, _) => Some(group),
                    _ => None,
                };
                is_stalled |= group.is_some() && group == *stalled_group;
                let is_waiting = is_stalled && (group.is_some() || matches!(command, DeviceCommand::Disconnect { .. }));
                if !is_waiting {
                    recorder.record_item(number, MqttItem::Command(command.clone()));
                    process.peer.handle_device_command(process.read_clock(recorder.now), *id, command.clone());
                    has_forwarded = true;
                }
                is_waiting
            });
        }
        self.devices.retain(|number, (_, device)| self.tasks.contains_key(number) || !device.commands.is_empty());
        has_forwarded
    }
}
