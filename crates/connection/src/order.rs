//! Keeps a change whose client has gone from following a later one.
//!
//! Connections take turns, so their requests do not reach the peer in the order of their arrival. That is harmless while
//! their clients wait for the answers: the requests are concurrent. So a change follows another client's change of the
//! same group only if its own client has been found present since then.

use crate::connection::Connection;
use crate::{ConnectionId, Stream};
use listcast_group::GroupName;
use listcast_wire::Time;
use std::time::Duration;

/// Groups share the slots by hash. A collision only causes a further check.
const SLOT_COUNT: usize = 4096;
/// A client's machine has to answer a probe if it has sent nothing for this time.
const MAX_SILENCE: Duration = Duration::from_millis(250);

/// Numbers the changes that reach the peer.
#[derive(Default)]
pub(crate) struct ChangeLog {
    change_count: u64,
    /// The number and the source of each slot's last change.
    slots: Vec<(u64, ConnectionId)>,
}

/// The checks of one connection's client.
#[derive(Default)]
pub(crate) struct PresenceCheck {
    /// The number of the last change before the client was found present.
    change_number: Option<u64>,
    /// When the probe was written that the client's machine has yet to answer.
    probe_time: Option<Time>,
}

pub(crate) enum Presence {
    Present,
    Unknown,
    Gone,
}

impl ChangeLog {
    pub fn record_change(&mut self, source: ConnectionId, group: &GroupName) {
        self.change_count += 1;
        self.slots.resize(SLOT_COUNT, Default::default());
        self.slots[find_slot(group)] = (self.change_count, source);
    }

    /// Returns whether the client of connection `id` has been present since the last change of `group` by another.
    pub fn check_presence<S: Stream>(
        &self,
        now: Time,
        id: ConnectionId,
        connection: &mut Connection<S>,
        group: &GroupName,
    ) -> Presence {
        let (number, source) = self.slots.get(find_slot(group)).copied().unwrap_or_default();
        if connection.presence.change_number.is_some_and(|checked| source == id || number <= checked) {
            return Presence::Present;
        }
        // The end of a stream may be queued behind its backlog, but a closed socket answers any bytes with a reset.
        let has_backlog = connection.has_input_backlog;
        if has_backlog && connection.presence.probe_time.is_none_or(|time| now - time > MAX_SILENCE) {
            connection.presence.probe_time = Some(now);
            connection.writer.push_pong(&[]);
            connection.write_stream(now);
        }
        if connection.is_client_gone || connection.stream.poll_state().has_ended {
            return Presence::Gone;
        }
        if has_backlog && connection.stream.is_silent(MAX_SILENCE) {
            return Presence::Unknown;
        }
        connection.presence = PresenceCheck { change_number: Some(self.change_count), probe_time: None };
        Presence::Present
    }
}

fn find_slot(group: &GroupName) -> usize {
    group.get_hash() as usize % SLOT_COUNT
}
