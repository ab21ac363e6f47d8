//! Refuses the sends of an overloading connection where they were read, without an allocation. See `journal/cheap-refusals.md`.

use crate::connection::Connection;
use crate::requests::Requests;
use crate::{ConnectionId, Stream};
use listcast_group::OperationError;
use listcast_peer::Peer;
use listcast_wire::Time;
use std::time::Duration;

/// A connection's sends are examined before they are decoded until none has been refused for this long.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(1);

/// The answer to the excess sends of one connection, and when it was last given.
pub(crate) struct ExcessRefusal {
    time: Time,
    error: OperationError,
}

impl ExcessRefusal {
    pub fn new(time: Time, error: OperationError) -> Self {
        Self { time, error }
    }
}

/// Refuses the next commands in the buffer of the connection `id`, as long as they are excess sends.
pub(crate) fn refuse_excess_sends<S: Stream>(
    peer: &mut Peer,
    now: Time,
    requests: &Requests,
    id: ConnectionId,
    connection: &mut Connection<S>,
) {
    connection.excess_refusal.take_if(|refusal| now - refusal.time > REFUSAL_LIFETIME);
    while connection.can_start_command()
        && let Some(refusal) = &mut connection.excess_refusal
        && let Some(command_id) =
            connection.reader.take_excess_send(|send| peer.try_refuse_send(now, id, &send.group, send.heap_bytes))
    {
        refusal.time = now;
        requests.observe_excess_send(&refusal.error);
        connection.writer.push_binary_error(command_id, &refusal.error);
    }
}
