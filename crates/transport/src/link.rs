//! The state of reliable traffic with one neighbor. It is dropped when idle.

use crate::detour::{Path, PathState};
use crate::packet::{BASE_DATAGRAM_SIZE, LOOPBACK_DATAGRAM_SIZE, MAX_DATAGRAM_SIZE};
use crate::receiver::Receiver;
use crate::sender::Sender;
use listcast_wire::Time;

/// A link probes for a larger size after this many full segments, and whenever their count has doubled.
const FIRST_PROBE_SEGMENT_COUNT: u32 = 16;

pub(crate) struct Link {
    pub sender: Sender,
    pub receiver: Receiver,
    pub path: PathState,
    pub path_mtu: PathMtu,
    /// The latest time of a queued frame, a segment or a probe.
    pub last_used_at: Time,
    /// The link's key in the table's timers.
    pub deadline: Option<Time>,
    pub is_in_ready_queue: bool,
}

impl Link {
    pub fn new(now: Time, first_sent_sequence: u64, first_received_sequence: u64) -> Self {
        Self {
            sender: Sender::new(first_sent_sequence),
            receiver: Receiver::new(first_received_sequence),
            path: PathState::default(),
            path_mtu: PathMtu::default(),
            last_used_at: now,
            deadline: None,
            is_in_ready_queue: false,
        }
    }

    pub fn has_packet(&self, now: Time) -> bool {
        self.sender.can_send_segment(now) || self.receiver.ack_deadline().is_some_and(|deadline| deadline <= now)
    }

    /// The next time after `now` at which an acknowledgment or a paced segment is due, or the sender's deadline if that is
    /// earlier.
    pub fn get_deadline(&self, now: Time) -> Option<Time> {
        let deadlines = [self.receiver.ack_deadline(), self.sender.get_pacing_deadline()].into_iter().flatten();
        deadlines.filter(|&deadline| deadline > now).chain(self.sender.deadline()).min()
    }

    /// Returns the size of the largest datagram that the current path is known to carry.
    pub fn get_datagram_limit(&self) -> usize {
        let confirmed_size = self.path_mtu.confirmed_size.filter(|_| self.path.current == Path::Direct);
        confirmed_size.map_or(BASE_DATAGRAM_SIZE, usize::from)
    }
}

/// Path MTU discovery (RFC 8899) with three sizes. It has no timer: only traffic causes probes.
#[derive(Default)]
pub(crate) struct PathMtu {
    /// The size of a probe that the neighbor has answered since the link last stalled.
    pub confirmed_size: Option<u16>,
    full_segment_count: u32,
}

impl PathMtu {
    /// Counts a full segment, and returns the size of the probe that is due.
    pub fn record_full_segment(&mut self, has_local_ip: bool) -> Option<usize> {
        self.full_segment_count = self.full_segment_count.wrapping_add(1);
        let count = self.full_segment_count;
        let is_due = count >= FIRST_PROBE_SEGMENT_COUNT && count.is_power_of_two() && self.confirmed_size.is_none();
        // A NAT gives other hosts the same address, so the sizes alternate.
        is_due.then(|| {
            if has_local_ip && count.ilog2().is_multiple_of(2) { LOOPBACK_DATAGRAM_SIZE } else { MAX_DATAGRAM_SIZE }
        })
    }
}
