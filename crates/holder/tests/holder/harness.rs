//! Three holders and a scripted primary on a network without delay.

use listcast_directory::testing::create_admission;
use listcast_directory::{Change, ClusterSettings, Context, Directory, LogPosition, NetworkConditions, ShardId};
use listcast_holder::{Address, Body, CopyId, CopyState, Holder, MemorySegmentStore, Order, Output, Role};
use listcast_holder::{SegmentId, SegmentImage, UniqueId};
use listcast_storage::{MemoryStorage, Space, Storage};
use listcast_wire::{Endpoint, PeerId, PeerIndex, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// The peer that is the primary of every shard. The lower numbers are the holders.
pub const PRIMARY: usize = 3;
/// A peer without storage.
pub const RELAY: usize = 4;
/// Three chunks and a part of a block.
pub const DATA_BYTES: u32 = 800_000;
pub const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(10);

pub struct Machine {
    pub holder: Holder,
    pub store: MemorySegmentStore,
    pub shard_space: Space,
    pub is_disk_stalled: bool,
    pub is_silent: bool,
}

pub struct Harness {
    pub now: Time,
    pub directory: Directory,
    pub machines: [Machine; 3],
    pub data: Vec<u8>,
    /// What the primary has received: the sender, the shard and the body.
    pub received: Vec<(usize, ShardId, Body)>,
    pub is_primary_serving: bool,
    in_flight: VecDeque<(usize, Output)>,
}

pub fn get_shard(number: u32) -> ShardId {
    number.try_into().unwrap()
}

pub fn create_copy_id(segment_counter: u64, placement_counter: u64) -> CopyId {
    let create_id = |counter| UniqueId { shard: ShardId::ROOT, position: LogPosition { epoch: 1, index: 1 }, counter };
    let segment = SegmentId { origin: create_id(segment_counter), data_bytes: DATA_BYTES };
    CopyId { segment, placement: create_id(placement_counter), is_evictable: false }
}

impl Machine {
    fn open(image: SegmentImage) -> Self {
        let store = MemorySegmentStore::open(image);
        let shard_space = MemoryStorage::new().get_space();
        Self {
            holder: Holder::open(Box::new(store.clone())),
            store,
            shard_space,
            is_disk_stalled: false,
            is_silent: false,
        }
    }
}

impl Harness {
    /// The cluster has the shards 2 and 3, which were split from the shard of every ID.
    pub fn new() -> Self {
        let mut directory = Directory::new([0; 16], ClusterSettings { initial_shard_count: 2, ..Default::default() });
        let mut changes: Vec<_> = (0..=RELAY as u8).map(|number| create_admission(number, "main", number)).collect();
        if let Change::Admit { is_storage, .. } = &mut changes[RELAY] {
            *is_storage = false;
        }
        let primary = Some(PeerIndex(PRIMARY as u32));
        changes.extend([2, 3].map(|number| Change::SetPrimary { shard: get_shard(number), primary }));
        directory.apply_changes(changes).unwrap();
        Self {
            now: Time(0),
            directory,
            machines: [(); 3].map(|()| Machine::open(SegmentImage::default())),
            data: (0..DATA_BYTES).map(|index| (index % 251 + 1) as u8).collect(),
            received: Vec::new(),
            is_primary_serving: true,
            in_flight: VecDeque::new(),
        }
    }

    fn get_endpoint(&self, peer: usize) -> Endpoint {
        self.directory.get_live_endpoint(PeerIndex(peer as u32)).unwrap()
    }

    pub fn restart_holder(&mut self, peer: usize, is_power_lost: bool) {
        self.machines[peer] = Machine::open(self.machines[peer].store.capture_image(is_power_lost));
    }

    pub fn send_message(&mut self, (from, shard): (usize, ShardId), to: usize, body: Body) {
        let output = Output::new(Role::Primary(shard), Address::for_holder(self.get_endpoint(to)), body);
        self.in_flight.push_back((from, output));
        self.deliver_messages();
    }

    pub fn send_order(&mut self, to: usize, copy: CopyId, sources: &[usize], bytes_per_second: u64) {
        let order = self.create_order(copy, sources, bytes_per_second);
        self.send_message((PRIMARY, ShardId::ROOT), to, Body::Place(order));
    }

    pub fn create_order(&self, copy: CopyId, sources: &[usize], bytes_per_second: u64) -> Box<Order> {
        let get_address = |&peer: &usize| Address {
            endpoint: self.get_endpoint(peer),
            role: if peer == PRIMARY { Role::Primary(ShardId::ROOT) } else { Role::Holder },
        };
        Order { copy, sources: sources.iter().map(get_address).collect(), bytes_per_second }.into()
    }

    /// Repeats the order until it has ended, and returns the copy's state.
    pub fn place_copy(&mut self, to: usize, copy: CopyId, sources: &[usize]) -> CopyState {
        loop {
            self.send_order(to, copy, sources, 1 << 30);
            self.advance_time(SECOND);
            match self.find_reported_state(to, copy) {
                Some(CopyState::Pending) => assert!(self.now < Time(0) + 3600 * SECOND, "the order does not end"),
                state => return state.unwrap(),
            }
        }
    }

    pub fn release_copy(&mut self, shard_number: u32, to: usize, copy: CopyId, quarantine: Duration) {
        self.send_message((PRIMARY, get_shard(shard_number)), to, Body::Release { copies: vec![copy], quarantine });
    }

    /// Returns the state in the last report of `copy` by `peer`.
    pub fn find_reported_state(&self, peer: usize, copy: CopyId) -> Option<CopyState> {
        self.received.iter().rev().find_map(|(from, _, body)| match body {
            Body::Report(states) if *from == peer => states.iter().find(|(id, _)| *id == copy).map(|next| next.1),
            _ => None,
        })
    }

    /// Returns whether the disk of `peer` has `copy` with all its data.
    pub fn has_data(&self, peer: usize, copy: CopyId) -> bool {
        self.machines[peer].store.capture_image(false).read_data(&copy, &(0..DATA_BYTES)).as_ref() == Some(&self.data)
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now = self.now + STEP;
            self.deliver_messages();
        }
    }

    fn deliver_messages(&mut self) {
        loop {
            let mut has_disk_progress = false;
            for peer in 0..PRIMARY {
                let local = self.get_endpoint(peer);
                let machine = &mut self.machines[peer];
                machine.holder.flush(&create_context(self.now, &self.directory, local), machine.shard_space);
                machine.holder.check_invariants();
                assert!(machine.holder.poll_timeout().is_none_or(|timeout| timeout > self.now));
                self.in_flight.extend(std::iter::from_fn(|| machine.holder.poll_output()).map(|next| (peer, next)));
                if !machine.is_disk_stalled && machine.store.has_pending_operations() {
                    machine.store.complete_operations();
                    has_disk_progress = true;
                }
            }
            match self.in_flight.pop_front() {
                Some((from, output)) => self.deliver_message(from, output),
                None if !has_disk_progress => return,
                None => {}
            }
        }
    }

    fn deliver_message(&mut self, from: usize, Output { to, message, .. }: Output) {
        let sender = self.get_endpoint(from);
        match (message.receiver, &message.body) {
            (Role::Holder, _) if self.machines[to.index.0 as usize].is_silent => {}
            (Role::Holder, _) => {
                let context = create_context(self.now, &self.directory, to);
                self.machines[to.index.0 as usize].holder.handle_message(&context, sender, message);
            }
            (Role::Primary(shard), Body::Read { segment, blocks }) => {
                let sealed = if self.is_primary_serving { segment.seal_blocks(&self.data, blocks) } else { Vec::new() };
                let body = Body::Blocks { segment: *segment, first_block: blocks.start, sealed: sealed.into() };
                self.in_flight
                    .push_back((PRIMARY, Output::new(Role::Primary(shard), Address::for_holder(sender), body)));
            }
            (Role::Primary(shard), _) => self.received.push((from, shard, message.body)),
            (Role::Exporter, _) => unreachable!("no test takes a backup"),
        }
    }
}

fn create_context(now: Time, directory: &Directory, local: Endpoint) -> Context<'_> {
    Context { now, directory, local, local_id: PeerId([0; 16]), network: &NetworkConditions::UNMEASURED }
}
