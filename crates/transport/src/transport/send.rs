//! Accepts frames, and decides whether each is staged or queued on a link.

use super::Transport;
use crate::detour::Path;
use crate::neighbor_table::NeighborId;
use crate::staging::Content;
use crate::{Destination, MAX_FRAME_SIZE, QueueFull, Source};
use bytes::Bytes;
use listcast_directory::Directory;
use listcast_wire::{Endpoint, Lane, Time};
use std::time::Duration;

/// A neighbor whose link has been unused for this long is unlikely to send a frame that could carry the acknowledgment of
/// a recoverable one. It acknowledges at once, which saves it a wake-up.
const QUIET_LINK_DURATION: Duration = Duration::from_millis(50);

impl Transport {
    /// Queues `frame`.
    ///
    /// A reliable frame to an endpoint that is not in `directory`, or that is sent before
    /// [`Self::set_local_endpoint`], is reported as undelivered at once. A frame to a peer that is marked down is
    /// retransmitted only while that peer is heard from. A frame to this process itself is delivered locally.
    pub fn send_frame(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        destination: Destination,
        lane: Lane,
        frame: Bytes,
    ) -> Result<(), QueueFull> {
        self.send_content(now, directory, destination, lane, Content::Shared(frame))
    }

    /// Like [`Self::send_frame`], for the bytes that `encode_frame` appends to its argument. An unacknowledged frame
    /// then needs no allocation.
    pub fn write_frame(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        destination: Destination,
        lane: Lane,
        encode_frame: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), QueueFull> {
        let start = self.staging.buffer.len();
        encode_frame(&mut self.staging.buffer);
        self.send_content(now, directory, destination, lane, Content::Encoded(start..self.staging.buffer.len()))
    }

    /// Sends `replacement` instead of the reliable `frame` to `to`, if it is under half of what `frame` has yet to
    /// transmit. `frame` must share its buffer with the queued one. If this returns true, `frame` is never delivered.
    pub fn try_replace_frame(&mut self, to: Endpoint, frame: &Bytes, replacement: Bytes) -> bool {
        let link = self.neighbors.find_admitted(to).and_then(|id| self.neighbors[id].link.as_mut());
        link.is_some_and(|link| link.sender.queue.try_replace_frame(frame, replacement, &mut self.queued_bytes))
    }

    /// Agrees the pair keys with those of `endpoints` that have none yet. It sends nothing.
    pub fn prepare_keys(&mut self, directory: &Directory, endpoints: &[Endpoint]) {
        for &endpoint in endpoints {
            if self.protector.local != Some(endpoint) {
                self.find_or_insert_admitted(Some(directory), endpoint);
            }
        }
    }

    /// Returns whether a further congestion window of the data lane waits on a link that its path limits, and that
    /// makes progress.
    pub fn has_backlog(&self, to: Endpoint) -> bool {
        let link = self.neighbors.find_admitted(to).and_then(|id| self.neighbors[id].link.as_ref());
        link.is_some_and(|link| link.sender.has_data_backlog())
    }

    /// Returns whether the link to `to` has a backlog, or frames in flight on a path with a long queue.
    pub fn is_congested(&self, to: Endpoint) -> bool {
        let link = self.neighbors.find_admitted(to).and_then(|id| self.neighbors[id].link.as_ref());
        link.is_some_and(|link| link.sender.is_congested())
    }

    fn send_content(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        destination: Destination,
        lane: Lane,
        content: Content,
    ) -> Result<(), QueueFull> {
        let neighbor = match destination {
            Destination::Admitted(endpoint) if self.protector.local == Some(endpoint) => None,
            Destination::Admitted(endpoint) => self.find_or_insert_admitted(directory, endpoint),
            Destination::Address(address) => self.use_introduced_neighbor(now, address, lane),
        };
        let result = match neighbor {
            Some(id) if self.try_reserve_staging(now, id, lane, content.len()) => {
                let get_round_trip = || self.neighbors[id].session.get_site_round_trip(&self.conditions);
                let needs_copy = self.redundancy.take_copy(now, lane, get_round_trip);
                self.staging.push_frame(id, &mut self.neighbors[id].staging, content, needs_copy);
                Ok(())
            }
            _ => {
                let frame = self.staging.take_bytes(content);
                self.queue_frame(now, directory, destination, neighbor, lane, frame)
            }
        };
        match result {
            Ok(()) => self.statistics.frames_sent += 1,
            Err(QueueFull) => self.statistics.frames_refused += 1,
        }
        result
    }

    /// Returns whether a frame of `size` bytes goes unacknowledged.
    pub(super) fn try_reserve_staging(&mut self, now: Time, id: NeighborId, lane: Lane, size: usize) -> bool {
        let neighbor = &mut self.neighbors[id];
        // Only acknowledgments show that a detour still works. And a frame must not overtake those that are queued,
        // or add to a queue on the path, which would drop it.
        let needs_link =
            neighbor.link.as_ref().is_some_and(|link| link.path.current != Path::Direct || link.sender.is_busy());
        let is_eligible =
            lane == Lane::Unreliable || (lane.is_recoverable() && !needs_link && now >= self.cut_path_until);
        is_eligible && self.staging.try_reserve(now, &mut neighbor.staging, size)
    }

    fn queue_frame(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        destination: Destination,
        neighbor: Option<NeighborId>,
        lane: Lane,
        frame: Bytes,
    ) -> Result<(), QueueFull> {
        match (neighbor, destination) {
            _ if frame.len() > MAX_FRAME_SIZE => return Err(QueueFull),
            (Some(id), _) => self.push_frame(now, id, lane, frame)?,
            (None, Destination::Admitted(endpoint)) if self.protector.local == Some(endpoint) => {
                self.deliver_locally(Source::Admitted { endpoint }, frame);
            }
            (None, Destination::Admitted(endpoint)) => self.report_undelivered(Some(endpoint), vec![(lane, frame)]),
            (None, Destination::Address(address)) => {
                if self.dialer.push_frame(now, address, lane, frame, &mut self.queued_bytes)? {
                    self.send_hello(now, address);
                    self.search_address_detour(now, directory, address, 0);
                }
            }
        }
        self.neighbors.evict_idle_links(now, &mut self.reassembly);
        Ok(())
    }

    pub(super) fn push_frame(&mut self, now: Time, id: NeighborId, lane: Lane, frame: Bytes) -> Result<(), QueueFull> {
        let is_quiet =
            self.neighbors[id].link.as_ref().is_none_or(|link| now - link.last_used_at >= QUIET_LINK_DURATION);
        let link = self.neighbors.open_link(now, id);
        link.sender.is_ack_urgent |= lane.is_recoverable() && is_quiet;
        self.statistics.recoverable_frames_acknowledged += u64::from(lane.is_recoverable());
        let result = link.sender.queue.push_frame(lane, frame, &mut self.queued_bytes);
        self.neighbors.reschedule_link(now, id);
        result
    }
}
