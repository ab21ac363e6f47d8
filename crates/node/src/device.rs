//! The connections of devices, as an embedded front end sees them. See `docs/reference/devices.md`.

use crate::Node;
use crate::inbox::{Command, Inbox, Reply, create_stopped_error};
use listcast_edge::{CommandGate, ConnectOptions, ConnectionId, DeviceCommand, DeviceEvent};
use listcast_group::OperationError;
use listcast_peer::Peer;
use listcast_wire::Time;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

/// The capacity that an empty queue of events keeps.
const IDLE_CAPACITY: usize = 4;

/// One connection of a device. Dropping it ends the connection as a lost one, so its will is sent.
///
/// The node authorizes nothing: a device can send to and subscribe to any group that its caller passes on.
pub struct Device {
    link: Link,
    gate: CommandGate,
    _node: Node,
}

/// The events of one device. A channel of tokio would keep a block of 32 events for each idle connection.
#[derive(Default)]
struct EventQueue {
    /// The window and the limit of unanswered commands bound it.
    events: VecDeque<DeviceEvent>,
    waker: Option<Waker>,
    is_closed: bool,
}

/// The event loop's end of a queue, which it closes when it is dropped.
struct EventSender(Arc<Mutex<EventQueue>>);

impl EventSender {
    fn update_queue(&self, update: impl FnOnce(&mut EventQueue)) {
        let mut queue = self.0.lock();
        update(&mut queue);
        let waker = queue.waker.take();
        drop(queue);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Drop for EventSender {
    fn drop(&mut self) {
        self.update_queue(|queue| queue.is_closed = true);
    }
}

/// Names a connection of the event loop. An ID alone could be that of a later peer instance.
#[derive(Clone)]
pub(crate) struct Address(ConnectionId, Arc<Mutex<EventQueue>>);

/// Ends its connection when it is dropped, also if the caller of [`Node::connect_device`] has stopped waiting.
pub(crate) struct Link {
    address: Address,
    inbox: Arc<Inbox>,
}

pub(crate) enum DeviceRequest {
    Connect(ConnectOptions, Reply<Link>),
    Command(Address, DeviceCommand),
}

impl Link {
    fn push_command(&self, command: DeviceCommand) {
        self.inbox.push_command(Command::Device(DeviceRequest::Command(self.address.clone(), command).into()));
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.push_command(DeviceCommand::Disconnect { discards_will: false, expiry: None });
    }
}

impl Node {
    /// Starts the connection of a device. Its first event is [`DeviceEvent::Connected`], unless the claim fails.
    pub async fn connect_device(&self, options: ConnectOptions) -> Result<Device, OperationError> {
        let link = self.call(|reply| Command::Device(DeviceRequest::Connect(options, reply).into())).await?;
        Ok(Device { link, gate: CommandGate::default(), _node: self.clone() })
    }
}

impl Device {
    /// Enqueues `command`, which starts after [`Self::recv`] has returned [`DeviceEvent::Connected`]. A disconnect that
    /// follows no other command starts at once, and so ends the claim. The commands for the claim do not wait either.
    ///
    /// Fails as `overloaded` if it has an answer, and [`Self::recv`] has yet to return those of
    /// [`listcast_edge::MAX_PENDING_COMMANDS`] earlier ones.
    pub fn send(&mut self, command: DeviceCommand) -> Result<(), OperationError> {
        self.gate.push_command(command)?.into_iter().for_each(|command| self.link.push_command(command));
        Ok(())
    }

    /// Returns the next event. After [`DeviceEvent::Closed`], each further one is `Closed` too. Cancel safe.
    pub async fn recv(&mut self) -> DeviceEvent {
        std::future::poll_fn(|context| self.poll_recv(context)).await
    }

    /// Like [`Self::recv`], for a caller that polls.
    pub fn poll_recv(&mut self, context: &mut Context) -> Poll<DeviceEvent> {
        let mut queue = self.link.address.1.lock();
        let event = match queue.events.pop_front() {
            Some(event) => event,
            None if queue.is_closed => DeviceEvent::Closed(Err(create_stopped_error())),
            None => {
                queue.events.shrink_to(IDLE_CAPACITY);
                queue.waker = Some(context.waker().clone());
                return Poll::Pending;
            }
        };
        drop(queue);
        self.gate.handle_event(&event).into_iter().for_each(|command| self.link.push_command(command));
        Poll::Ready(event)
    }
}

impl DeviceRequest {
    /// Returns whether a full queue may refuse the request. Each connection bounds its own commands.
    pub(crate) fn is_refusable(&self) -> bool {
        matches!(self, Self::Connect(..))
    }

    pub(crate) fn reject(self, error: OperationError) {
        if let Self::Connect(.., reply) = self {
            drop(reply.send(Err(error)));
        }
    }
}

/// The event loop's ends of the connections of one peer instance.
#[derive(Default)]
pub(crate) struct DeviceQueues(FxHashMap<ConnectionId, EventSender>);

impl DeviceQueues {
    pub(crate) fn apply_request(&mut self, peer: &mut Peer, now: Time, inbox: &Arc<Inbox>, request: DeviceRequest) {
        match request {
            DeviceRequest::Connect(options, reply) => {
                let link = peer.connect_device(now, options).map(|id| {
                    let address = Address(id, Arc::default());
                    self.0.insert(id, EventSender(address.1.clone()));
                    Link { address, inbox: inbox.clone() }
                });
                drop(reply.send(link));
            }
            DeviceRequest::Command(Address(id, queue), command) if !queue.lock().is_closed => {
                peer.handle_device_command(now, id, command);
            }
            DeviceRequest::Command(..) => {}
        }
    }

    #[inline]
    pub(crate) fn forward_events(&mut self, peer: &mut Peer) {
        while let Some((id, event)) = peer.poll_device_event() {
            let is_last = matches!(event, DeviceEvent::Closed(_));
            if let Some(sender) = self.0.get(&id) {
                sender.update_queue(|queue| queue.events.push_back(event));
            }
            if is_last {
                self.0.remove(&id);
            }
        }
    }
}
