//! The connections of devices, as an embedded front end sees them. See `docs/devices.md`.

use crate::Node;
use crate::inbox::{Command, Inbox, Reply, create_stopped_error};
use listcast_edge::{ConnectOptions, ConnectionId, DeviceCommand, DeviceEvent, MAX_PENDING_COMMANDS};
use listcast_group::{ErrorCode, OperationError};
use listcast_peer::Peer;
use listcast_wire::Time;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, WeakUnboundedSender, unbounded_channel};

/// One connection of a device. Dropping it ends the connection as a lost one, so its will is sent.
///
/// The node authorizes nothing: a device can send to and subscribe to any group that its caller passes on.
pub struct Device {
    link: Link,
    /// The window and `unanswered_count` bound it.
    events: UnboundedReceiver<DeviceEvent>,
    unanswered_count: usize,
    /// The commands from before the caller has received [`DeviceEvent::Connected`], which publications must follow.
    early_commands: Option<Vec<DeviceCommand>>,
    _node: Node,
}

/// Names a connection of the event loop. An ID alone could be that of a later peer instance.
#[derive(Clone)]
pub(crate) struct Address(ConnectionId, WeakUnboundedSender<DeviceEvent>);

/// Ends its connection when it is dropped, also if the caller of [`Node::connect_device`] has stopped waiting.
pub(crate) struct Link {
    address: Address,
    inbox: Arc<Inbox>,
}

pub(crate) enum DeviceRequest {
    Connect(ConnectOptions, UnboundedSender<DeviceEvent>, Reply<Link>),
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
        let (sender, events) = unbounded_channel();
        let link = self.call(|reply| Command::Device(DeviceRequest::Connect(options, sender, reply).into())).await?;
        Ok(Device { link, events, unanswered_count: 0, early_commands: Some(Vec::new()), _node: self.clone() })
    }
}

impl Device {
    /// Enqueues `command`, which starts after [`Self::recv`] has returned the first event.
    ///
    /// Fails as `overloaded` if it has an answer, and [`Self::recv`] has yet to return those of
    /// [`MAX_PENDING_COMMANDS`] earlier ones.
    pub fn send(&mut self, command: DeviceCommand) -> Result<(), OperationError> {
        if !matches!(command, DeviceCommand::Ack(_) | DeviceCommand::Disconnect { .. }) {
            if self.unanswered_count >= MAX_PENDING_COMMANDS {
                let message = format!("the connection has {MAX_PENDING_COMMANDS} unanswered commands");
                return Err(OperationError::refused(ErrorCode::Overloaded, message));
            }
            self.unanswered_count += 1;
        }
        match &mut self.early_commands {
            Some(commands) => commands.push(command),
            None => self.link.push_command(command),
        }
        Ok(())
    }

    /// Returns the next event. After [`DeviceEvent::Closed`], each further one is `Closed` too. Cancel safe.
    pub async fn recv(&mut self) -> DeviceEvent {
        std::future::poll_fn(|context| self.poll_recv(context)).await
    }

    /// Like [`Self::recv`], for a caller that polls.
    pub fn poll_recv(&mut self, context: &mut Context) -> Poll<DeviceEvent> {
        let event =
            ready!(self.events.poll_recv(context)).unwrap_or_else(|| DeviceEvent::Closed(Err(create_stopped_error())));
        self.early_commands.take().into_iter().flatten().for_each(|command| self.link.push_command(command));
        if !matches!(event, DeviceEvent::Connected { .. } | DeviceEvent::Delivery(..) | DeviceEvent::Closed(_)) {
            self.unanswered_count -= 1;
        }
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
pub(crate) struct DeviceQueues(FxHashMap<ConnectionId, UnboundedSender<DeviceEvent>>);

impl DeviceQueues {
    pub(crate) fn apply_request(&mut self, peer: &mut Peer, now: Time, inbox: &Arc<Inbox>, request: DeviceRequest) {
        match request {
            DeviceRequest::Connect(options, sender, reply) => {
                let link = peer.connect_device(now, options).map(|id| {
                    let address = Address(id, sender.downgrade());
                    self.0.insert(id, sender);
                    Link { address, inbox: inbox.clone() }
                });
                drop(reply.send(link));
            }
            DeviceRequest::Command(Address(id, sender), command) if sender.strong_count() > 0 => {
                peer.handle_device_command(now, id, command);
            }
            DeviceRequest::Command(..) => {}
        }
    }

    #[inline]
    pub(crate) fn forward_events(&mut self, peer: &mut Peer) {
        while let Some((id, event)) = peer.poll_device_event() {
            let is_last = matches!(event, DeviceEvent::Closed(_));
            drop(self.0.get(&id).map(|sender| sender.send(event)));
            if is_last {
                self.0.remove(&id);
            }
        }
    }
}
