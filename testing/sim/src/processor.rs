//! A processor that takes time for a process's inputs and outputs, and the socket buffer in front of it.

use std::collections::VecDeque;
use std::time::Duration;

use listcast_wire::Time;

use crate::Simulation;
use crate::history::PeerNumber;
use crate::network::Datagram;
use crate::usage::Usage;

/// The socket buffer of a node, which the kernel also charges for each datagram's overhead.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;
const DATAGRAM_OVERHEAD_BYTES: usize = 768;

/// The CPU time of a process. Datagrams and their bytes count in both directions.
#[derive(Clone, Copy, Debug)]
pub struct CpuCost {
    /// For each iteration of the event loop.
    pub per_iteration: Duration,
    /// For each datagram.
    pub per_datagram: Duration,
    /// For each 1,000 bytes of datagrams.
    pub per_kilobyte: Duration,
}

impl CpuCost {
    /// Returns about the cost of a node with a median payload that gets one part in `divisor` of a core.
    pub fn from_core_divisor(divisor: u32) -> Self {
        let [per_iteration, per_datagram, per_kilobyte] = [20, 3, 10].map(|cost| Duration::from_micros(cost) * divisor);
        Self { per_iteration, per_datagram, per_kilobyte }
    }
}

/// An iteration takes effect at its start, and its cost delays the next one.
pub(crate) struct Processor {
    cost: CpuCost,
    pub busy_until: Time,
    pub socket_buffer: VecDeque<Datagram>,
    buffered_bytes: usize,
}

impl Processor {
    /// Returns false if the socket buffer is full.
    pub fn push_datagram(&mut self, datagram: Datagram) -> bool {
        let has_room = self.buffered_bytes < SOCKET_BUFFER_BYTES;
        if has_room {
            self.buffered_bytes += DATAGRAM_OVERHEAD_BYTES + datagram.bytes.len();
            self.socket_buffer.push_back(datagram);
        }
        has_room
    }

    pub fn pop_datagram(&mut self) -> Option<Datagram> {
        let datagram = self.socket_buffer.pop_front()?;
        self.buffered_bytes -= DATAGRAM_OVERHEAD_BYTES + datagram.bytes.len();
        Some(datagram)
    }

    /// Charges an iteration that has started at `now`.
    pub fn charge_iteration(&mut self, now: Time, usage: Usage) {
        let CpuCost { per_iteration, per_datagram, per_kilobyte } = self.cost;
        let datagram_cost = per_datagram * (usage.sent_datagram_count + usage.received_datagram_count) as u32;
        let byte_cost = per_kilobyte * (usage.sent_bytes + usage.received_bytes) as u32 / 1000;
        self.busy_until = now + per_iteration + datagram_cost + byte_cost;
    }
}

impl Simulation {
    /// Makes the processes of `peer` take CPU time from now on. Otherwise they take none.
    pub fn set_cpu_cost(&mut self, peer: PeerNumber, cost: CpuCost) {
        let (busy_until, socket_buffer, buffered_bytes) = Default::default();
        let processor = &mut self.cluster.machines[peer].interface.processor;
        processor.get_or_insert_with(|| Box::new(Processor { cost, busy_until, socket_buffer, buffered_bytes })).cost =
            cost;
    }
}
