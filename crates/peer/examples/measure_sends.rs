//! Measures the CPU time and the allocations of a send, over all peers of a cluster that runs in one thread.
//!
//! The clock is virtual, so the batches and all counts repeat exactly, however busy the machine is. Sockets, files and the
//! applications' connections are not included. Every delivery is checked. See `journal/cpu-per-send.md`.
//!
//! Usage: `measure_sends [PEERS [GROUPS [SENDS_PER_SECOND [SECONDS]]]]`

use bytes::Bytes;
use listcast_directory::{ClusterSettings, Release};
use listcast_group::{EventRef, EventSink, GroupName, Operation, Request, SessionId, SessionTag, SubscriberId};
use listcast_peer::{Peer, PeerOptions, create_cluster};
use listcast_storage::{MemoryDisk, MemoryStorage};
use listcast_wire::Time;
use listcast_workload::{Load, Senders, Traffic, Workload, format_group_name, parse_group_name};
use mimalloc::MiMalloc;
use rustix::time::{ClockId, clock_gettime};
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

thread_local! {
    /// The number and the size of the allocations and reallocations.
    static ALLOCATIONS: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

struct CountingAllocator;

// SAFETY: Each method passes its arguments unchanged to `MiMalloc`, and the counter does not allocate.
#[allow(unsafe_code, reason = "an allocator has no safe interface")]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_allocation(layout.size());
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count_allocation(new_size);
        unsafe { MiMalloc.realloc(pointer, layout, new_size) }
    }
}

fn count_allocation(size: usize) {
    let (count, byte_count) = ALLOCATIONS.get();
    ALLOCATIONS.set((count + 1, byte_count + size as u64));
}

/// A datagram and a sync each take one step.
const STEP_DURATION: Duration = Duration::from_millis(1);
const STEPS_PER_SECOND: u64 = 1000;
/// The default of the clients.
const ACK_DELAY_STEP_COUNT: u64 = 500;
const FIRST_PORT: u16 = 7000;

/// Checks the order of the deliveries, and collects the acks.
#[derive(Default)]
struct Application {
    /// By group: the last sequence, and whether it is acknowledged.
    positions: Vec<(u32, bool)>,
    /// The groups that have an ack to send, and the event ID of each.
    due_acks: Vec<(u32, u64)>,
    delivery_count: u64,
    session: SessionId,
    /// Whether each call from `floor` on is unresolved.
    calls: VecDeque<bool>,
    floor: u64,
}

impl EventSink for Application {
    fn push_event(&mut self, _: SubscriberId, event: EventRef<'_>) -> bool {
        let parse_name = |name| parse_group_name(name).expect("the workload has named the group");
        match event {
            EventRef::Joined { group, event_id, .. } => self.due_acks.push((parse_name(group), event_id)),
            EventRef::Message { group, sequence, .. } => {
                let (last_sequence, is_acknowledged) = &mut self.positions[parse_name(group) as usize];
                *last_sequence += 1;
                assert_eq!(sequence, u64::from(*last_sequence), "group {group} is out of order");
                self.due_acks.extend(std::mem::take(is_acknowledged).then(|| (parse_name(group), 0)));
                self.delivery_count += 1;
            }
            _ => panic!("unexpected event {event:?}"),
        }
        true
    }
}

struct Node {
    peer: Peer,
    disks: [MemoryDisk; 2],
    application: Application,
    requests: Vec<(u32, Operation)>,
    /// The received datagrams, and the sender and the length of each.
    received_bytes: Vec<u8>,
    datagrams: Vec<(usize, usize)>,
}

struct Cluster {
    nodes: Vec<Node>,
    names: Vec<GroupName>,
    step_count: u64,
    buffer: Vec<u8>,
    datagram_bytes: u64,
}

fn get_address(index: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], FIRST_PORT + index as u16))
}

fn create_node(index: usize, group_count: usize) -> Node {
    let create_seed = |kind: u8| std::array::from_fn(|offset| [kind, index as u8, (index >> 8) as u8][offset % 3]);
    let options = PeerOptions {
        release: Release::CURRENT,
        identity_seed: create_seed(1),
        secret: b"the secret of the measured cluster".to_vec(),
        advertised_address: get_address(index),
        site: "main".into(),
        host: format!("host-{index}"),
        is_storage: true,
        seeds: vec![get_address(0)],
        expected_cluster_id: None,
        random_seed: create_seed(2),
    };
    let mut storages = [MemoryStorage::new(), MemoryStorage::new()];
    if index == 0 {
        create_cluster(&mut storages[1], options.identity_seed, [7; 16], ClusterSettings::default());
    }
    let disks = storages.each_ref().map(MemoryStorage::get_disk);
    let [shards, controller] = storages.map(Box::new);
    Node {
        peer: Peer::new(Time(0), options, shards, controller).expect("the storages are intact"),
        disks,
        application: Application { positions: vec![(0, true); group_count], floor: 1, ..Application::default() },
        requests: Vec::new(),
        received_bytes: Vec::new(),
        datagrams: Vec::new(),
    }
}

impl Node {
    fn handle_inputs(&mut self, now: Time, names: &[GroupName], are_acks_due: bool) {
        let Self { peer, application, .. } = self;
        let mut has_input = !self.requests.is_empty() || are_acks_due;
        for disk in self.disks.iter().filter(|disk| disk.get_pending_sync().is_some() || disk.is_checkpoint_running()) {
            has_input |= disk.complete_writes();
        }
        let mut remaining = &mut self.received_bytes[..];
        for (from, length) in self.datagrams.drain(..) {
            let datagram = remaining.split_off_mut(..length).expect("the buffer has every datagram");
            has_input |= peer.handle_datagram(now, get_address(from), datagram, application);
        }
        self.received_bytes.clear();
        for (group, operation) in self.requests.drain(..) {
            let (id, floor) = (application.session, application.floor);
            let counter = floor + application.calls.len() as u64;
            let session = Some(SessionTag { id, counter, floor, is_retry: false });
            application.calls.push_back(true);
            peer.submit_request(
                now,
                counter,
                Request { session, ..Request::new(names[group as usize].clone(), operation) },
            );
        }
        if are_acks_due {
            for (group, event_id) in application.due_acks.drain(..) {
                let (sequence, is_acknowledged) = &mut application.positions[group as usize];
                *is_acknowledged = true;
                peer.record_ack(now, Default::default(), &names[group as usize], (*sequence).into(), event_id);
            }
        }
        if has_input || peer.poll_timeout().is_some_and(|timeout| timeout <= now) {
            peer.flush(now, application);
        }
        while let Some((counter, result)) = peer.poll_completion() {
            result.expect("every operation succeeds");
            application.calls[(counter - application.floor) as usize] = false;
            while application.calls.pop_front_if(|is_unresolved| !*is_unresolved).is_some() {
                application.floor += 1;
            }
        }
    }
}

impl Cluster {
    fn get_time(&self) -> Time {
        Time(self.step_count * STEP_DURATION.as_micros() as u64)
    }

    fn run_step(&mut self) {
        self.step_count += 1;
        let now = self.get_time();
        for index in 0..self.nodes.len() {
            let are_acks_due = (self.step_count + 97 * index as u64).is_multiple_of(ACK_DELAY_STEP_COUNT);
            self.nodes[index].handle_inputs(now, &self.names, are_acks_due);
            while let Some(transmit) = self.nodes[index].peer.poll_transmit(now, &mut self.buffer) {
                let receiver = &mut self.nodes[usize::from(transmit.destination.port() - FIRST_PORT)];
                let datagrams = self.buffer.chunks(transmit.segment_size.unwrap_or(usize::MAX));
                receiver.datagrams.extend(datagrams.map(|datagram| (index, datagram.len())));
                receiver.received_bytes.extend_from_slice(&self.buffer);
                self.datagram_bytes += self.buffer.len() as u64;
            }
        }
    }

    fn run_idle(&mut self, seconds: u64) {
        (0..seconds * STEPS_PER_SECOND).for_each(|_| self.run_step());
    }

    fn create_groups(&mut self, workload: &Workload) {
        self.run_idle(20);
        let now = self.get_time();
        for Node { peer, application, .. } in &mut self.nodes {
            application.session = peer.create_session(now).expect("the peer is ready");
            peer.add_subscriber(SubscriberId::default(), "", Vec::new());
        }
        for group in 0..workload.group_count() {
            let roster = workload.get_roster(group);
            let creator = roster.get_member(0) as usize;
            let members = roster.iter_members().map(|member| self.nodes[member as usize].peer.peer_id()).collect();
            self.nodes[creator].requests.push((group, Operation::Create { members, is_open: false }));
            if group % 50 == 0 {
                self.run_step();
            }
        }
        self.run_idle(20);
    }

    /// Returns the number of deliveries that the sends are owed.
    #[inline(never)]
    fn run_load(&mut self, traffic: &mut Traffic, rate: u64, seconds: u64) -> u64 {
        let mut delivery_count = 0;
        for step in 0..seconds * STEPS_PER_SECOND {
            let send_count = (step + 1) * rate / STEPS_PER_SECOND - step * rate / STEPS_PER_SECOND;
            for send in traffic.take(send_count as usize) {
                let operation =
                    Operation::Send { payload: Bytes::from(vec![7; send.payload_bytes]), idempotency_key: None };
                self.nodes[send.sender as usize].requests.push((send.group, operation));
                delivery_count += u64::from(send.group_size);
            }
            self.run_step();
        }
        delivery_count
    }
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn main() {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse().expect("every argument is a number"));
    let [peer_count, group_count, rate, seconds] =
        [5, 20_000, 50_000, 5].map(|default: u64| arguments.next().unwrap_or(default));
    let workload = Workload::new(1, peer_count as u32, group_count as u32, Vec::new()).expect("the counts are not 0");
    let senders = Arc::new(Senders::new(&workload, 0..peer_count as u32));
    let mut traffic =
        Traffic::new(senders, &Load { rate: rate as f64, ..Load::default() }, 0).expect("the load is valid");
    let mut cluster = Cluster {
        nodes: (0..peer_count as usize).map(|index| create_node(index, group_count as usize)).collect(),
        names: (0..group_count as u32)
            .map(|group| format_group_name(group).parse().expect("the name is short"))
            .collect(),
        step_count: 0,
        buffer: Vec::new(),
        datagram_bytes: 0,
    };
    cluster.create_groups(&workload);
    let mut expected_count = cluster.run_load(&mut traffic, rate, 2);

    let (start_seconds, start_bytes) = (get_cpu_seconds(), cluster.datagram_bytes);
    ALLOCATIONS.take();
    expected_count += cluster.run_load(&mut traffic, rate, seconds);
    let (send_count, (allocation_count, allocated_bytes)) = ((rate * seconds) as f64, ALLOCATIONS.get());
    let summary = format!(
        "per send: {:.2} us, {:.2} allocations, {:.0} allocated bytes, {:.0} datagram bytes",
        (get_cpu_seconds() - start_seconds) * 1e6 / send_count,
        allocation_count as f64 / send_count,
        allocated_bytes as f64 / send_count,
        (cluster.datagram_bytes - start_bytes) as f64 / send_count,
    );

    cluster.run_idle(5);
    let delivery_count: u64 = cluster.nodes.iter().map(|node| node.application.delivery_count).sum();
    assert_eq!(delivery_count, expected_count, "deliveries are missing");
    println!("{summary}");
}
