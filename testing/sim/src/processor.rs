//! The CPU time of a process's inputs and outputs, the socket buffer in front of it, and the cores that a host's processes share.

use std::collections::VecDeque;
use std::time::Duration;

use listcast_wire::Time;

use crate::history::PeerNumber;
use crate::network::Datagram;
use crate::usage::Usage;
use crate::{Random, Simulation, draw_duration};

/// The socket buffer of a node, which the kernel also charges for each datagram's overhead.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;
const DATAGRAM_OVERHEAD_BYTES: usize = 768;

/// The CPU time of a process. Datagrams and their bytes count in both directions.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuCost {
    /// For each iteration of the event loop.
    pub per_iteration: Duration,
    /// For each datagram.
    pub per_datagram: Duration,
    /// For each 1,000 bytes of datagrams.
    pub per_kilobyte: Duration,
    /// For each key agreement.
    pub per_key_agreement: Duration,
}

impl CpuCost {
    /// Returns about the cost of a node with a median payload that gets one part in `divisor` of a core.
    pub fn from_core_divisor(divisor: u32) -> Self {
        let [per_iteration, per_datagram, per_kilobyte] = [20, 3, 10].map(|cost| Duration::from_micros(cost) * divisor);
        Self { per_iteration, per_datagram, per_kilobyte, per_key_agreement: Duration::ZERO }
    }

    /// Returns the cost on a host that gets only `percentage` of its CPU time.
    pub fn with_cpu_percentage(self, percentage: u32) -> Self {
        let [per_iteration, per_datagram, per_kilobyte, per_key_agreement] =
            [self.per_iteration, self.per_datagram, self.per_kilobyte, self.per_key_agreement]
                .map(|cost| cost * 100 / percentage);
        Self { per_iteration, per_datagram, per_kilobyte, per_key_agreement }
    }
}

/// The cores of one host, which serve its processes in the order of their wake-ups. Each holds the end of its reservations.
pub(crate) struct HostCores(Vec<Time>);

/// An iteration takes effect at its start, and its cost delays the next one.
#[derive(Default)]
pub(crate) struct Processor {
    cost: CpuCost,
    /// The longest time for which an input leaves the process asleep, and the end of the latest such time.
    max_wake_up_delay: Duration,
    wake_time: Time,
    /// The earliest time for which the next iteration has been requested.
    pub ready_time: Option<Time>,
    pub busy_until: Time,
    /// The duration of the previous iteration, for which the next one reserves a core.
    iteration_duration: Duration,
    reserved_core: Option<usize>,
    pub socket_buffer: VecDeque<Datagram>,
    buffered_bytes: usize,
}

impl Processor {
    /// Returns when the process handles an input that has arrived at `now`, if it has a core.
    pub fn draw_wake_time(&mut self, now: Time, random: &mut Random) -> Time {
        if self.wake_time < now && !self.max_wake_up_delay.is_zero() {
            self.wake_time = now + draw_duration(random, Duration::ZERO, self.max_wake_up_delay);
        }
        self.wake_time.max(now)
    }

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

    /// Reserves one of `cores` for the next iteration, which may start at [`Self::busy_until`].
    pub fn reserve_core(&mut self, now: Time, cores: &mut HostCores) {
        if self.reserved_core.is_none()
            && let Some((index, idle_time)) = cores.0.iter_mut().enumerate().min_by_key(|(_, time)| **time)
        {
            (self.reserved_core, self.busy_until) = (Some(index), now.max(*idle_time));
            *idle_time = self.busy_until + self.iteration_duration;
        }
    }

    /// Charges an iteration that has started at `now`, and corrects its reservation of one of `cores`.
    pub fn charge_iteration(
        &mut self,
        now: Time,
        usage: Usage,
        key_agreement_count: u64,
        cores: Option<&mut HostCores>,
    ) {
        let CpuCost { per_iteration, per_datagram, per_kilobyte, per_key_agreement } = self.cost;
        let datagram_cost = per_datagram * (usage.sent_datagram_count + usage.received_datagram_count) as u32;
        let byte_cost = per_kilobyte * (usage.sent_bytes + usage.received_bytes) as u32 / 1000;
        let reserved_duration = std::mem::replace(
            &mut self.iteration_duration,
            per_iteration + datagram_cost + byte_cost + per_key_agreement * key_agreement_count as u32,
        );
        self.busy_until = now + self.iteration_duration;
        if let Some(idle_time) = self.reserved_core.take().and_then(|index| cores?.0.get_mut(index)) {
            idle_time.0 = (*idle_time + self.iteration_duration).0.saturating_sub(reserved_duration.as_micros() as u64);
        }
    }
}

impl Simulation {
    /// Makes the processes of `peer` take CPU time from now on. Otherwise they take none.
    pub fn set_cpu_cost(&mut self, peer: PeerNumber, cost: CpuCost) {
        self.cluster.machines[peer].interface.processor.get_or_insert_default().cost = cost;
    }

    /// Makes the processes of `peer` wait for a random time of up to `max_delay` after an input, as on a busy host.
    pub fn set_wake_up_delay(&mut self, peer: PeerNumber, max_delay: Duration) {
        self.cluster.machines[peer].interface.processor.get_or_insert_default().max_wake_up_delay = max_delay;
    }

    /// Makes the processes of the host of `peer` that have a CPU cost share `core_count` cores. Otherwise each has its own.
    ///
    /// # Panics
    ///
    /// If the machines of the host belong to different workers, which advance independently.
    pub fn share_cores(&mut self, peer: PeerNumber, core_count: usize) {
        let (host, worker_count) = (self.cluster.machines[peer].host, self.cluster.configuration.worker_count);
        assert_eq!(peer % worker_count, host % worker_count, "the host count must be a multiple of {worker_count}");
        self.cluster.machines.get_worker(peer).output.host_cores.insert(host, HostCores(vec![Time(0); core_count]));
    }
}
