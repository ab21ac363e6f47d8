//! The only replica of a shard, with scripted members and controllers.

use listcast_directory::testing::create_admission;
use listcast_directory::{
    Assignment, Change, ClusterSettings, Context, Directory, ShardDirective, ShardId, ShardReport,
};
use listcast_group::protocol::{Audit, Broadcast, Call, MissingRange, ToMember, ToShard};
use listcast_group::{ErrorCode, GroupName, Operation, Response, SessionTag};
use listcast_shard::{ShardHost, ShardOutput};
use listcast_storage::{CrashOutcome, DiskImage, MemoryDisk, MemoryStorage};
use listcast_wire::{Endpoint, PeerId, PeerIndex, Time};
use std::collections::BTreeMap;
use std::time::Duration;

pub const HOST: u8 = 0;
pub const CALLER: u8 = 1;
/// A peer that is not in the directory.
pub const OFFLINE_PEER: PeerId = PeerId([9; 16]);
pub const DAY: Duration = Duration::from_secs(24 * 3600);

pub struct Harness {
    pub host: ShardHost,
    pub disk: MemoryDisk,
    pub is_disk_stalled: bool,
    pub directory: Directory,
    pub assignment: Assignment,
    pub now: Time,
    pub call_count: u64,
    /// The outputs for members.
    pub outputs: Vec<ShardOutput>,
}

pub fn get_group() -> GroupName {
    "room".parse().unwrap()
}

pub fn create_send() -> Operation {
    Operation::Send { payload: vec![0; 4000].into(), idempotency_key: None }
}

impl Harness {
    /// Creates a serving shard with one open group, whose admin and member is `CALLER`.
    pub fn new(retention: Duration) -> Self {
        let settings = ClusterSettings {
            replica_count: 1,
            write_quorum: 1,
            initial_shard_count: 1,
            retention,
            ..Default::default()
        };
        let storage = MemoryStorage::new();
        let mut harness = Self {
            disk: storage.get_disk(),
            host: ShardHost::open(Box::new(storage)).unwrap(),
            is_disk_stalled: false,
            directory: Directory::new([1; 16], settings),
            assignment: Assignment::new(ShardId::ROOT),
            now: Time(0),
            call_count: 0,
            outputs: Vec::new(),
        };
        harness.admit_peer(CALLER);
        harness.restart_host(DiskImage::default());
        harness.run_call(Operation::Create { members: vec![PeerId([CALLER; 16])], is_open: true }, None).unwrap();
        harness
    }

    pub fn apply_change(&mut self, change: Change) {
        self.directory.apply_changes(vec![change]).unwrap();
    }

    pub fn admit_peer(&mut self, number: u8) {
        self.apply_change(create_admission(number, "main", number));
    }

    pub fn get_endpoint(&self, number: u8) -> Endpoint {
        self.directory.get_live_endpoint(PeerIndex(number.into())).unwrap()
    }

    /// Starts a new process on `image`, and appoints it.
    pub fn restart_host(&mut self, image: DiskImage) {
        let storage = MemoryStorage::open(image);
        self.disk = storage.get_disk();
        self.host = ShardHost::open(Box::new(storage)).unwrap();
        self.admit_peer(HOST);
        let primary = self.get_endpoint(HOST);
        (self.assignment.primary, self.assignment.target) = (primary, vec![primary]);
        self.assignment.epoch += 1;
        self.send_assignment();
    }

    pub fn send_assignment(&mut self) {
        self.assignment.revision += 1;
        let directive = ShardDirective { assignments: vec![self.assignment.clone()] };
        self.call_host(|host, context| host.handle_directive(context, directive));
    }

    /// Applies `input`, and runs the host, its disk and the controllers until they are idle.
    pub fn call_host(&mut self, input: impl FnOnce(&mut ShardHost, &Context)) {
        let (local, local_id) = (self.get_endpoint(HOST), PeerId([HOST; 16]));
        let context = Context {
            now: self.now,
            directory: &self.directory,
            local,
            local_id,
            network: &listcast_directory::NetworkConditions::UNMEASURED,
        };
        input(&mut self.host, &context);
        self.host.flush(&context);
        while !self.is_disk_stalled && self.disk.complete_writes() {
            self.host.flush(&context);
        }
        while let Some(output) = self.host.poll_output() {
            if let ShardOutput::ToController(ShardReport::Activate { configuration, .. }) = output {
                self.assignment.active = Some(configuration);
                self.assignment.activation_count += 1;
                self.send_assignment();
            } else {
                self.outputs.push(output);
            }
        }
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(deadline) = self.host.poll_timeout().filter(|deadline| *deadline <= end) {
            self.now = self.now.max(deadline);
            self.call_host(|_, _| {});
        }
        self.now = end;
    }

    pub fn send_message(&mut self, message: ToShard) {
        let from = self.get_endpoint(CALLER);
        self.call_host(|host, context| host.handle_member_message(context, from, PeerId([CALLER; 16]), message));
    }

    /// Returns the size of the segments.
    pub fn get_stored_bytes(&self) -> u64 {
        self.disk.get_statistics().segment_bytes
    }

    pub fn take_audits(&mut self) -> Vec<Audit> {
        let get_audit = |output| match output {
            ShardOutput::ToMember { message: ToMember::Audit(audit), .. } => Some(audit),
            _ => None,
        };
        self.outputs.drain(..).filter_map(get_audit).collect()
    }

    /// Answers every audit for `second_count` seconds, and returns them.
    pub fn answer_audits(&mut self, second_count: u32, is_digest_equal: bool) -> Vec<Audit> {
        let mut audits = Vec::new();
        for _ in 0..second_count * 10 {
            self.advance_time(Duration::from_millis(100));
            for audit in self.take_audits() {
                let (group, log_index) = (audit.statuses[0].group.clone(), audit.statuses[0].log_index);
                self.send_message(ToShard::AuditAnswer { group, log_index, is_digest_equal });
                audits.push(audit);
            }
        }
        audits
    }

    /// Makes `CALLER` a member of `group_count` groups without a message, and replaces the primary.
    pub fn restart_with_silent_groups(&mut self, group_count: u64) {
        for counter in 2..=group_count {
            let operation = Operation::Create { members: vec![PeerId([CALLER; 16])], is_open: true };
            self.submit_call(&format!("group-{counter}"), operation);
        }
        self.restart_host(self.disk.capture_image(CrashOutcome::KEEP_ALL));
    }

    /// Returns the result of a call of `CALLER`, or `Unavailable` if it has none.
    pub fn run_call(&mut self, operation: Operation, session: Option<SessionTag>) -> Result<Response, ErrorCode> {
        self.call_count += 1;
        let (counter, group) = (self.call_count, get_group());
        self.outputs.clear();
        self.send_message(ToShard::Call(Call { counter, previous: None, floor: counter, session, group, operation }));
        let get_result = |output: &ShardOutput| match output {
            ShardOutput::ToMember { message: ToMember::Reply { result, .. }, .. } => Some(result.clone()),
            _ => None,
        };
        self.outputs.iter().find_map(get_result).unwrap_or(Err(ErrorCode::Unavailable))
    }
}

/// The members of the large group besides `CALLER`.
pub const LARGE_GROUP_PEERS: std::ops::Range<u8> = 10..110;

impl Harness {
    /// Creates a large group with 20 messages that nobody has acknowledged.
    pub fn create_large_group() -> Self {
        let mut harness = Self::new(DAY);
        LARGE_GROUP_PEERS.for_each(|number| harness.add_member(number));
        (0..20).for_each(|_| _ = harness.run_call(create_send(), None).unwrap());
        harness.outputs.clear();
        harness
    }

    pub fn add_member(&mut self, number: u8) {
        self.admit_peer(number);
        self.run_call(Operation::Join { peer: Some(PeerId([number; 16])) }, None).unwrap();
    }

    pub fn send_as_peer(&mut self, number: u8, message: ToShard) {
        let from = self.get_endpoint(number);
        self.call_host(|host, context| host.handle_member_message(context, from, PeerId([number; 16]), message));
    }

    pub fn fetch_range(&mut self, number: u8, after: u64, last_sequence: u64, is_sample: bool) {
        let missing = Some(MissingRange { last_sequence, is_sample });
        self.send_as_peer(number, ToShard::Fetch { group: get_group(), after: Some(after), max_bytes: 1, missing });
    }

    /// Returns the number of repair multicasts in the next second, and the sequences that they bring to each peer.
    pub fn collect_repairs(&mut self) -> (usize, BTreeMap<u8, Vec<u64>>) {
        self.advance_time(Duration::from_secs(1));
        let (mut multicast_count, mut sequences) = (0, BTreeMap::<u8, Vec<u64>>::new());
        for output in self.outputs.drain(..) {
            if let ShardOutput::Multicast { destinations, message: Broadcast::Repair { messages, .. }, .. } = output {
                multicast_count += 1;
                for index in destinations.indexes() {
                    sequences.entry(index.0 as u8).or_default().extend(messages.iter().map(|message| message.sequence));
                }
            }
        }
        (multicast_count, sequences)
    }
}

impl Harness {
    /// Sends a call of `CALLER` for the group `name`.
    pub fn submit_call(&mut self, name: &str, operation: Operation) {
        self.call_count += 1;
        let (counter, group) = (self.call_count, name.parse().unwrap());
        self.send_message(ToShard::Call(Call {
            counter,
            previous: None,
            floor: counter,
            session: None,
            group,
            operation,
        }));
    }

    /// Returns the number of statuses in each frame to peer `number`.
    pub fn list_status_counts(&self, number: u8) -> Vec<usize> {
        let count_statuses = |output: &ShardOutput| match output {
            ShardOutput::ToMember { to, message: ToMember::Statuses(statuses), .. } => {
                (*to == self.get_endpoint(number)).then_some(statuses.len())
            }
            _ => None,
        };
        self.outputs.iter().filter_map(count_statuses).collect()
    }
}
