//! Counts what the connections hold against totals. Beyond a total, the connection that holds the most loses its part.

use crate::connection::Connection;
use crate::reader::FramingError;
use crate::{ConnectionId, Dispatcher, Stream};
use listcast_frames::{MAX_CURSOR_COUNT, MAX_FRAME_BYTES};
use listcast_group::{ErrorCode, OperationError};
use listcast_wire::Time;
use std::mem;
use tungstenite::protocol::frame::coding::CloseCode;

const MAX_INPUT_BYTES: usize = 2 * MAX_FRAME_BYTES;
const MAX_OUTPUT_BYTES: usize = 128 << 20;
/// A buffer keeps at most this capacity when it is empty. A larger one is growing, and has not touched its spare part.
const MAX_IDLE_CAPACITY: usize = 1 << 20;
/// The connections divide this size, within the bounds, for one read and again for their waiting commands. So complete
/// messages stay well below `MAX_INPUT_BYTES`.
const SHARED_READ_AHEAD_BYTES: usize = 16 << 20;
const MIN_READ_AHEAD_BYTES: usize = 4 << 10;
const MAX_READ_AHEAD_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    /// Incomplete messages and waiting commands.
    input_bytes: usize,
    output_bytes: usize,
    /// The cursors for a next subscription.
    cursor_count: usize,
}

impl Usage {
    fn measure_connection<S>(connection: &Connection<S>) -> Self {
        Self {
            input_bytes: connection.reader.get_held_bytes() + connection.waiting_commands.get_byte_count(),
            output_bytes: connection.writer.get_held_bytes(),
            cursor_count: connection.cursors.as_ref().map_or(0, Vec::len),
        }
    }

    /// Replaces one connection's part of a total.
    pub fn replace_part(&mut self, old: Self, new: Self) {
        self.input_bytes = self.input_bytes - old.input_bytes + new.input_bytes;
        self.output_bytes = self.output_bytes - old.output_bytes + new.output_bytes;
        self.cursor_count = self.cursor_count - old.cursor_count + new.cursor_count;
    }

    fn is_excessive(&self) -> bool {
        self.input_bytes > MAX_INPUT_BYTES
            || self.output_bytes > MAX_OUTPUT_BYTES
            || self.cursor_count > MAX_CURSOR_COUNT
    }
}

/// Returns the memory that `buffer` may have touched.
pub(crate) fn measure_buffer(buffer: &Vec<u8>) -> usize {
    buffer.len().max(buffer.capacity().min(MAX_IDLE_CAPACITY))
}

impl<S: Stream> Dispatcher<S> {
    pub(crate) fn get_read_ahead_bytes(&self) -> usize {
        (SHARED_READ_AHEAD_BYTES / self.clients.connections.len().max(1))
            .clamp(MIN_READ_AHEAD_BYTES, MAX_READ_AHEAD_BYTES)
    }

    /// Counts what connection `id` holds now, and enforces the totals.
    pub(crate) fn update_usage(&mut self, now: Time, id: ConnectionId) {
        self.count_usage(id);
        if self.usage.is_excessive() {
            self.reduce_usage(now);
        }
    }

    fn count_usage(&mut self, id: ConnectionId) {
        if let Some(connection) = self.clients.connections.get_mut(&id) {
            let usage = Usage::measure_connection(connection);
            self.usage.replace_part(mem::replace(&mut connection.usage, usage), usage);
        }
    }

    #[cold]
    fn reduce_usage(&mut self, now: Time) {
        for connection in self.clients.connections.values_mut() {
            connection.reader.release_capacity();
            connection.writer.release_capacity();
            let usage = Usage::measure_connection(connection);
            self.usage.replace_part(mem::replace(&mut connection.usage, usage), usage);
        }
        while self.usage.input_bytes > MAX_INPUT_BYTES {
            let error = FramingError(CloseCode::Again, "the incomplete messages of all connections exceed 128 MiB");
            self.reduce_largest(|usage| usage.input_bytes, |connection| connection.reject_input(now, error));
        }
        while self.usage.output_bytes > MAX_OUTPUT_BYTES {
            tracing::warn!(MAX_OUTPUT_BYTES, "dropping the API connection with the most unread output");
            self.reduce_largest(|usage| usage.output_bytes, |connection| connection.drop_client(now));
            self.check_time = Some(now);
        }
        while self.usage.cursor_count > MAX_CURSOR_COUNT {
            let message = format!("the pages of all connections have more than {MAX_CURSOR_COUNT} cursors");
            let error = OperationError::refused(ErrorCode::Overloaded, message);
            self.reduce_largest(|usage| usage.cursor_count, |connection| connection.cursors = Err(error));
        }
    }

    /// `release_part` must make the part that `get_part` returns 0.
    fn reduce_largest(&mut self, get_part: fn(&Usage) -> usize, release_part: impl FnOnce(&mut Connection<S>)) {
        let largest = self.clients.connections.iter().max_by_key(|(_, connection)| get_part(&connection.usage));
        let id = *largest.expect("a total is the sum of the connections' parts").0;
        self.clients.modify_connection(id).map(release_part);
        self.count_usage(id);
    }
}
