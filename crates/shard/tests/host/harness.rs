//! The only replica of a shard, with scripted members and controllers.

use listcast_directory::testing::create_admission;
use listcast_directory::{
    Assignment, Change, ClusterSettings, Context, Directory, ProtocolVersion, Release, ShardDirective, ShardId,
    ShardReport,
};
use listcast_group::delivery::{Broadcast, Fetch, GroupStatus, Report};
use listcast_group::protocol::{Call, ToMember, ToShard};
use listcast_group::{ErrorCode, GroupName, Operation, Position, Response, SessionTag};
use listcast_shard::{ShardHost, ShardOutput};
use listcast_storage::{DiskImage, MemoryDisk, MemoryStorage};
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
        Self::with_settings(ClusterSettings { retention, ..Default::default() })
    }

    /// Like [`Self::new`], with the other fields of `settings` too.
    pub fn with_settings(settings: ClusterSettings) -> Self {
        Self::with_version(settings, Release::CURRENT.protocols.max)
    }

    /// Like [`Self::with_settings`], with the active protocol `version`.
    pub fn with_version(settings: ClusterSettings, version: ProtocolVersion) -> Self {
        let settings = ClusterSettings { replica_count: 1, write_quorum: 1, initial_shard_count: 1, ..settings };
        let storage = MemoryStorage::new();
        let mut harness = Self {
            disk: storage.get_disk(),
            host: ShardHost::open(Box::new(storage)).unwrap(),
            is_disk_stalled: false,
            directory: Directory::new([1; 16], settings).with_active_version(version),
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
        self.restart_on_storage(MemoryStorage::open(image));
    }

    pub fn restart_on_storage(&mut self, storage: MemoryStorage) {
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
        let directive = ShardDirective { assignments: vec![self.assignment.clone()], ..Default::default() };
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

    /// Returns the result of a call of `CALLER`, or `Unavailable` if it has none.
    pub fn run_call(&mut self, operation: Operation, session: Option<SessionTag>) -> Result<Response, ErrorCode> {
        self.call_count += 1;
        let (counter, group) = (self.call_count, get_group());
        self.outputs.clear();
        self.send_message(ToShard::Call(Call {
            counter,
            previous: None,
            is_operator: false,
            token_id: None,
            removal_version: 0,
            floor: counter,
            session,
            group,
            operation,
        }));
        let get_result = |output: &ShardOutput| match output {
            ShardOutput::ToMember { message: ToMember::Reply { result, .. }, .. } => {
                Some(result.clone().map_err(|refusal| refusal.into_error(&get_group()).code))
            }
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
        (1..=20).for_each(|sequence| harness.send_message(ToShard::ConfirmFanOut(get_group(), sequence)));
        harness.advance_time(Duration::from_millis(100));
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

    pub fn fetch_range(&mut self, number: u8, after: u64, through: u64) {
        self.call_count += 1;
        let (id, report) = (self.call_count, create_report(get_group(), Position::default()));
        let fetch = Fetch {
            id,
            report,
            after,
            through,
            max_bytes: 1 << 20,
            needs_commit: false,
            is_backlog: false,
            missing_ranges: Vec::new(),
        };
        self.send_as_peer(number, ToShard::Fetches(vec![fetch]));
    }

    /// Returns the number of repair multicasts in the next second, and the sequences that they bring to each peer.
    pub fn collect_repairs(&mut self) -> (usize, BTreeMap<u8, Vec<u64>>) {
        self.advance_time(Duration::from_secs(1));
        let (mut multicast_count, mut sequences) = (0, BTreeMap::<u8, Vec<u64>>::new());
        for output in self.outputs.drain(..) {
            if let ShardOutput::Multicast { destinations, body, .. } = output
                && let Ok(Broadcast::Repair(_, batch)) = listcast_wire::decode(&body)
            {
                multicast_count += 1;
                for index in destinations.indexes() {
                    sequences
                        .entry(index.0 as u8)
                        .or_default()
                        .extend(batch.messages.iter().map(|message| message.sequence));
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
            is_operator: false,
            token_id: None,
            removal_version: 0,
            floor: counter,
            session: None,
            group,
            operation,
        }));
    }

    /// Empties the outputs, and returns the frames of statuses among them that were for peer `number`.
    pub fn take_statuses(&mut self, number: u8) -> Vec<Vec<GroupStatus>> {
        let endpoint = self.get_endpoint(number);
        let get_statuses = |output| match output {
            ShardOutput::ToMember { to, message: ToMember::Statuses(statuses), .. } if to == endpoint => Some(statuses),
            _ => None,
        };
        self.outputs.drain(..).filter_map(get_statuses).collect()
    }
}

pub fn create_report(group: GroupName, acknowledged: Position) -> Report {
    Report {
        group,
        acknowledged,
        received: None,
        idle_millis: Some(0),
        is_ignored: false,
        wait_millis: None,
        declines_multicasts: false,
        status_index: 0,
        awaited_sequence: 0,
    }
}
