//! The connections of devices.

use super::Peer;
use listcast_edge::{ConnectOptions, ConnectionId, DeviceCommand, DeviceEvent};
use listcast_group::OperationError;
use listcast_wire::Time;

impl Peer {
    /// Starts the connection of a device. [`Self::poll_device_event`] returns its events.
    pub fn connect_device(&mut self, now: Time, options: ConnectOptions) -> Result<ConnectionId, OperationError> {
        let (roles, context) = self.open_serving_roles(now, |phase| phase)?;
        roles.edge.get_or_insert_default().connect(&context, options)
    }

    /// Handles a command of a connected device. [`Self::flush`] must follow.
    pub fn handle_device_command(&mut self, now: Time, id: ConnectionId, command: DeviceCommand) {
        let (roles, context) = self.open_roles(now);
        if let (Some(edge), Some(context)) = (&mut roles.edge, context) {
            edge.handle_command(&context, id, command);
        }
    }

    /// Returns the next event for a device. If the peer is dropped, its connections end without an event.
    #[inline]
    pub fn poll_device_event(&mut self) -> Option<(ConnectionId, DeviceEvent)> {
        self.get_member_roles_mut().edge.as_mut()?.poll_event()
    }

    /// Panics if the edge's connections or routes are inconsistent. It holds after each flush.
    pub fn check_edge_invariants(&self) {
        self.get_member_roles().edge.iter().for_each(|edge| edge.check_invariants());
    }
}
