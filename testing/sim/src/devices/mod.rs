//! The connections of devices, which read their events at short intervals. They use the product's own types.

use std::collections::BTreeMap;
use std::time::Duration;

use listcast_edge::{ConnectOptions, ConnectionId, DeliveryId, DeviceCommand, DeviceEvent};
use listcast_group::{GroupName, Operation, OperationError, Request, Response};
use listcast_wire::Time;
use rand::{RngExt, SeedableRng};

use crate::features::{FIRST_TOKEN, FeatureCall};
use crate::history::{PeerNumber, Stamp};
use crate::{Random, Simulation};

/// The groups of devices have names that start with this.
pub const GROUP_PREFIX: &str = "device";
/// Is added to the index of a peer's call to give its index among the results of [`crate::features`].
pub(crate) const FIRST_CALL_INDEX: usize = 1 << 30;
const MAX_READ_INTERVAL: Duration = Duration::from_millis(30);

/// The index of a connection in [`DeviceHistory::connections`].
pub type ConnectionNumber = usize;

/// What a device has written to a connection, or read from it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// It has written a command.
    Command(DeviceCommand),
    /// It has read an event.
    Event(DeviceEvent),
}

/// What devices did and saw, and what peers did to their groups.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DeviceHistory {
    /// The start and the options of each connection.
    pub connections: Vec<(Stamp, ConnectOptions)>,
    /// The items of all connections, in stamp order.
    pub items: Vec<(Stamp, ConnectionNumber, Item)>,
    /// The calls of peers, which act as operators.
    pub calls: Vec<FeatureCall>,
    /// The connections that have started under protocol version 5, which stores no filter that has ended.
    pub version_5_connections: Vec<ConnectionNumber>,
}

impl DeviceHistory {
    /// Returns the number of deliveries that devices have read.
    pub fn count_deliveries(&self) -> usize {
        self.items.iter().filter(|(.., item)| matches!(item, Item::Event(DeviceEvent::Delivery(..)))).count()
    }

    /// Returns the events that the device has read from `connection`.
    pub fn iter_events(&self, connection: ConnectionNumber) -> impl DoubleEndedIterator<Item = &DeviceEvent> {
        self.items.iter().filter_map(move |(_, number, item)| match item {
            Item::Event(event) if *number == connection => Some(event),
            _ => None,
        })
    }
}

/// A connection whose device is listening.
struct OpenConnection {
    peer: PeerNumber,
    run_count: u32,
    id: ConnectionId,
    is_acknowledging: bool,
    unacknowledged: Option<DeliveryId>,
    /// The publications that wait for the first event.
    early_publications: Option<Vec<DeviceCommand>>,
}

pub(crate) struct Devices {
    /// `None` while no device is active.
    pub next_step_time: Option<Time>,
    /// Has its own generator, so that the other calls and the faults of a seed do not depend on it.
    random: Random,
    open: BTreeMap<ConnectionNumber, OpenConnection>,
}

impl Devices {
    pub fn new(seed: u64) -> Self {
        Self { next_step_time: None, random: Random::seed_from_u64(seed.rotate_left(16)), open: BTreeMap::new() }
    }
}

impl Simulation {
    /// Connects a device to `peer`. Returns `None` if its process is not running, or refuses.
    pub fn connect_device(&mut self, peer: PeerNumber, options: ConnectOptions) -> Option<ConnectionNumber> {
        let now = self.cluster.now;
        let process = self.cluster.get_active_process(peer)?;
        let clock_time = process.read_clock(now);
        let id = process.peer.connect_device(clock_time, options.clone()).ok()?;
        let is_version_5 = process.peer.get_directory().is_none_or(|directory| !directory.is_version_6_active());
        let (number, run_count) = (self.history.devices.connections.len(), self.cluster.machines[peer].run_count);
        tracing::debug!(number, peer, ?options, "device connects");
        let stamp = self.history.create_stamp(now);
        self.history.devices.connections.push((stamp, options));
        self.history.devices.version_5_connections.extend(is_version_5.then_some(number));
        self.devices.open.insert(
            number,
            OpenConnection {
                peer,
                run_count,
                id,
                is_acknowledging: true,
                unacknowledged: None,
                early_publications: Some(Vec::new()),
            },
        );
        self.devices.next_step_time.get_or_insert(now);
        self.cluster.request_flush(peer);
        Some(number)
    }

    fn record_device_item(&mut self, number: ConnectionNumber, item: Item) {
        tracing::debug!(number, ?item, "device");
        let stamp = self.history.create_stamp(self.cluster.now);
        self.history.devices.items.push((stamp, number, item));
    }

    /// Writes `command` to the connection `number`. Returns false if that has ended, or its edge is paused.
    pub fn send_device_command(&mut self, number: ConnectionNumber, command: DeviceCommand) -> bool {
        let Some(open) = self.devices.open.get_mut(&number) else { return false };
        if let (Some(publications), DeviceCommand::Publish(..)) = (&mut open.early_publications, &command) {
            publications.push(command);
            return true;
        }
        let OpenConnection { peer, run_count, id, .. } = *open;
        let (now, is_same_run) = (self.cluster.now, self.cluster.machines[peer].run_count == run_count);
        let Some(process) = self.cluster.get_active_process(peer).filter(|_| is_same_run) else { return false };
        let clock_time = process.read_clock(now);
        process.peer.handle_device_command(clock_time, id, command.clone());
        self.record_device_item(number, Item::Command(command));
        self.cluster.request_flush(peer);
        true
    }

    /// Sets whether the device acknowledges what it reads from the connection `number`. At first it does.
    pub fn set_device_acknowledging(&mut self, number: ConnectionNumber, is_acknowledging: bool) {
        self.devices.open.entry(number).and_modify(|open| open.is_acknowledging = is_acknowledging);
    }

    /// Makes the device stop using the connection `number`, of which its edge learns nothing.
    pub fn abandon_device_connection(&mut self, number: ConnectionNumber) {
        self.devices.open.remove(&number);
    }

    /// Starts an operator's call of `peer` to a group of devices, and returns its index unless the peer is not running.
    pub fn start_device_group_call(
        &mut self,
        peer: PeerNumber,
        group: GroupName,
        operation: Operation,
    ) -> Option<usize> {
        let (now, index) = (self.cluster.now, self.history.devices.calls.len());
        let request = Request { is_operator: true, ..Request::new(group, operation) };
        tracing::debug!(index, peer, ?request, "call to a group of devices");
        self.cluster.get_active_process(peer)?.submit_request(
            now,
            FIRST_TOKEN + (FIRST_CALL_INDEX + index) as u64,
            request.clone(),
        );
        let start = self.history.create_stamp(now);
        self.history.devices.calls.push(FeatureCall { peer, request, start, end: None });
        self.cluster.request_flush(peer);
        Some(index)
    }

    /// Like [`Self::start_device_group_call`], and lets time pass until its result.
    pub fn complete_device_group_call(
        &mut self,
        peer: PeerNumber,
        group: GroupName,
        operation: Operation,
    ) -> Result<Option<Result<Response, OperationError>>, crate::check::Violation> {
        let Some(index) = self.start_device_group_call(peer, group, operation) else { return Ok(None) };
        self.wait_until(2 * listcast_group::DEFAULT_TIMEOUT, |next| next.history.devices.calls[index].end.is_some())?;
        Ok(self.history.devices.calls[index].end.clone().map(|(_, result)| result))
    }

    fn read_device_events(&mut self, peer: PeerNumber) {
        let run_count = self.cluster.machines[peer].run_count;
        while let Some((id, event)) =
            self.cluster.get_active_process(peer).and_then(|process| process.peer.poll_device_event())
        {
            let mut open = self.devices.open.iter_mut();
            let Some((&number, open)) =
                open.find(|(_, next)| (next.peer, next.run_count, next.id) == (peer, run_count, id))
            else {
                self.handle_mqtt_event(peer, id, event);
                continue;
            };
            let publications = open.early_publications.take().unwrap_or_default();
            match event {
                DeviceEvent::Delivery(delivery_id, ..) => open.unacknowledged = Some(delivery_id),
                DeviceEvent::Closed(_) => self.abandon_device_connection(number),
                _ => {}
            }
            self.record_device_item(number, Item::Event(event));
            publications.into_iter().for_each(|command| _ = self.send_device_command(number, command));
        }
    }

    pub(crate) fn run_device_step(&mut self) {
        (0..self.cluster.machines.len()).for_each(|peer| self.read_device_events(peer));
        let machines = &self.cluster.machines;
        self.devices
            .open
            .retain(|_, open| machines[open.peer].process.is_some() && machines[open.peer].run_count == open.run_count);
        let acks = self.devices.open.iter().filter(|(_, open)| open.is_acknowledging);
        for (number, id) in Vec::from_iter(acks.filter_map(|(&number, open)| Some((number, open.unacknowledged?)))) {
            if self.send_device_command(number, DeviceCommand::Ack(id)) {
                self.devices.open.entry(number).and_modify(|open| open.unacknowledged = None);
            }
        }
        self.run_mqtt_step();
        let interval = self.devices.random.random_range(Duration::from_micros(1)..MAX_READ_INTERVAL);
        let is_active = !self.devices.open.is_empty() || self.mqtt.is_active();
        self.devices.next_step_time = is_active.then_some(self.cluster.now + interval);
    }
}
