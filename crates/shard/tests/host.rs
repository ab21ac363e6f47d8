//! The only replica of a shard against scripted members and controllers.

use listcast_directory::testing::create_admission;
use listcast_directory::{
    Assignment, Change, ClusterSettings, Context, Delta, Directory, DirectoryUpdate, PeerState, ShardDirective,
    ShardId, ShardReport,
};
use listcast_group::protocol::{
    Audit, Broadcast, Call, CursorReport, MissingRange, ToMember, ToShard, hash_membership,
};
use listcast_group::{ErrorCode, GroupName, Operation, Response, SessionId, SessionTag};
use listcast_shard::{MulticastSource, ShardHost, ShardOutput};
use listcast_storage::{CrashOutcome, DiskImage, MemoryDisk, MemoryStorage, Storage};
use listcast_wire::{Endpoint, PeerId, PeerIndex, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const HOST: u8 = 0;
const CALLER: u8 = 1;
/// A peer that is not in the directory.
const OFFLINE_PEER: PeerId = PeerId([9; 16]);
const DAY: Duration = Duration::from_secs(24 * 3600);

struct Harness {
    host: ShardHost,
    disk: MemoryDisk,
    is_disk_stalled: bool,
    directory: Directory,
    assignment: Assignment,
    now: Time,
    call_count: u64,
    /// The outputs for members.
    outputs: Vec<ShardOutput>,
}

fn get_group() -> GroupName {
    "room".parse().unwrap()
}

fn create_send() -> Operation {
    Operation::Send { payload: vec![0; 4000].into(), idempotency_key: None }
}

impl Harness {
    /// Creates a serving shard with one open group, whose admin and member is `CALLER`.
    fn new(retention: Duration) -> Self {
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

    fn apply_change(&mut self, change: Change) {
        self.directory.apply_delta(&Delta { version: self.directory.version() + 1, changes: vec![change] }).unwrap();
    }

    fn admit_peer(&mut self, number: u8) {
        self.apply_change(create_admission(number, "main", number));
    }

    fn get_endpoint(&self, number: u8) -> Endpoint {
        self.directory.get_live_endpoint(PeerIndex(number.into())).unwrap()
    }

    /// Starts a new process on `image`, and appoints it.
    fn restart_host(&mut self, image: DiskImage) {
        let storage = MemoryStorage::open(image);
        self.disk = storage.get_disk();
        self.host = ShardHost::open(Box::new(storage)).unwrap();
        self.admit_peer(HOST);
        let primary = self.get_endpoint(HOST);
        (self.assignment.primary, self.assignment.target) = (primary, vec![primary]);
        self.assignment.epoch += 1;
        self.send_assignment();
    }

    fn send_assignment(&mut self) {
        self.assignment.revision += 1;
        let directive = ShardDirective { assignments: vec![self.assignment.clone()] };
        self.call_host(|host, context| host.handle_directive(context, directive));
    }

    /// Applies `input`, and runs the host, its disk and the controllers until they are idle.
    fn call_host(&mut self, input: impl FnOnce(&mut ShardHost, &Context)) {
        let (local, local_id) = (self.get_endpoint(HOST), PeerId([HOST; 16]));
        let context = Context { now: self.now, directory: &self.directory, local, local_id };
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

    fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(deadline) = self.host.poll_timeout().filter(|deadline| *deadline <= end) {
            self.now = self.now.max(deadline);
            self.call_host(|_, _| {});
        }
        self.now = end;
    }

    fn send_message(&mut self, message: ToShard) {
        let from = self.get_endpoint(CALLER);
        self.call_host(|host, context| host.handle_member_message(context, from, PeerId([CALLER; 16]), message));
    }

    /// Returns the size of the durable rows whose keys start with the byte `table`.
    fn get_stored_bytes(&self, table: u8) -> usize {
        let storage = MemoryStorage::open(self.disk.capture_image(CrashOutcome::KEEP_ALL));
        storage.scan_rows(&[table], &[table + 1], usize::MAX).unwrap().iter().map(|(_, value)| value.len()).sum()
    }

    fn take_audits(&mut self) -> Vec<Audit> {
        let get_audit = |output| match output {
            ShardOutput::ToMember { message: ToMember::Audit(audit), .. } => Some(audit),
            _ => None,
        };
        self.outputs.drain(..).filter_map(get_audit).collect()
    }

    /// Answers every audit for `second_count` seconds, and returns them.
    fn answer_audits(&mut self, second_count: u32, is_digest_equal: bool) -> Vec<Audit> {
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
    fn restart_with_silent_groups(&mut self, group_count: u64) {
        for counter in 2..=group_count {
            let operation = Operation::Create { members: vec![PeerId([CALLER; 16])], is_open: true };
            self.submit_call(&format!("group-{counter}"), operation);
        }
        self.restart_host(self.disk.capture_image(CrashOutcome::KEEP_ALL));
    }

    /// Returns the result of a call of `CALLER`, or `Unavailable` if it has none.
    fn run_call(&mut self, operation: Operation, session: Option<SessionTag>) -> Result<Response, ErrorCode> {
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

#[test]
fn fetch_answers_that_wait_for_a_commit_have_a_bounded_size() {
    let mut harness = Harness::new(DAY);
    (0..100).for_each(|_| _ = harness.run_call(create_send(), None).unwrap());
    harness.is_disk_stalled = true;
    assert_eq!(harness.run_call(create_send(), None), Err(ErrorCode::Unavailable));
    (0..400).for_each(|_| {
        harness.send_message(ToShard::Fetch { group: get_group(), after: Some(0), max_bytes: 1 << 20, missing: None })
    });
    harness.is_disk_stalled = false;
    harness.call_host(|_, _| {});
    let get_size = |output: &ShardOutput| match output {
        ShardOutput::ToMember { message: ToMember::Messages { messages, .. }, .. } => messages.len() * 4000,
        _ => 0,
    };
    let held_bytes: usize = harness.outputs.iter().map(get_size).sum();
    assert!((1..=9 << 20).contains(&held_bytes), "the primary held {held_bytes} bytes");
    assert_eq!(harness.run_call(create_send(), None), Ok(Response::Sent { sequence: 102 }));
}

#[test]
fn burst_is_stored_only_if_it_stays_unacknowledged_or_keeps_growing() {
    // The first checkpoint stores the new shard.
    for (send_count, is_acknowledged, expected_counts) in [(1500, true, [1, 1]), (1500, false, [1, 2])] {
        let mut harness = Harness::new(DAY);
        (0..send_count).for_each(|_| _ = harness.run_call(create_send(), None).unwrap());
        if is_acknowledged {
            harness.run_call(Operation::Ack { sequence: send_count }, None).unwrap();
        }
        let initial_count = harness.host.statistics().checkpoint_count;
        harness.advance_time(Duration::from_secs(15));
        assert_eq!([initial_count, harness.host.statistics().checkpoint_count], expected_counts);
    }
    let mut harness = Harness::new(DAY);
    (0..6000).for_each(|_| _ = harness.run_call(create_send(), None).unwrap());
    assert!(harness.host.statistics().checkpoint_count > 1);
}

#[test]
fn ack_frees_the_messages_after_those_of_an_offline_former_member() {
    let mut harness = Harness::new(DAY);
    let peer = Some(OFFLINE_PEER);
    for operation in
        [Operation::Join { peer }, create_send(), Operation::Ack { sequence: 1 }, Operation::Leave { peer }]
    {
        harness.run_call(operation, None).unwrap();
    }
    for sequence in 2..5 {
        harness.run_call(create_send(), None).unwrap();
        harness.run_call(Operation::Ack { sequence }, None).unwrap();
        assert_eq!(harness.host.statistics().retained_messages, 1);
    }
}

/// Confirms every leave of `CALLER` in a report with `cursor`, and returns the number of its remaining intervals.
fn confirm_leaves(harness: &mut Harness, cursor: u64) -> usize {
    let report = CursorReport { group: get_group(), cursor, confirmed_leave_index: u64::MAX, is_progressing: false };
    harness.send_message(ToShard::Report(vec![report]));
    harness.outputs.clear();
    harness.send_message(ToShard::Fetch { group: get_group(), after: None, max_bytes: 0, missing: None });
    let [ShardOutput::ToMember { message: ToMember::Messages { status, .. }, .. }] = &harness.outputs[..] else {
        panic!("expected one answer, got {:?}", harness.outputs);
    };
    status.intervals.len()
}

#[test]
fn report_that_an_ack_has_overtaken_does_not_drop_an_ended_membership() {
    let mut harness = Harness::new(DAY);
    for operation in [create_send(), Operation::Delete, Operation::Ack { sequence: 1 }] {
        harness.run_call(operation, None).unwrap();
    }
    assert_eq!([0, 1].map(|cursor| confirm_leaves(&mut harness, cursor)), [1, 0]);
}

#[test]
fn empty_membership_above_the_last_ack_is_dropped() {
    let (mut harness, peer) = (Harness::new(DAY), None);
    for operation in
        [create_send(), Operation::Leave { peer }, create_send(), Operation::Join { peer }, Operation::Leave { peer }]
    {
        harness.run_call(operation, None).unwrap();
    }
    assert_eq!(confirm_leaves(&mut harness, 1), 0);
}

#[test]
fn full_storage_deletes_the_messages_that_the_last_ack_of_a_large_group_releases() {
    let mut harness = Harness::new(DAY);
    harness.run_call(create_send(), None).unwrap();
    for number in 10..250 {
        harness.run_call(Operation::Join { peer: Some(PeerId([number; 16])) }, None).unwrap();
    }
    harness.restart_host(harness.disk.capture_image(CrashOutcome::KEEP_ALL));
    assert!(harness.get_stored_bytes(b'm') > 0);
    harness.disk.set_full(true);
    harness.run_call(Operation::Ack { sequence: 1 }, None).unwrap();
    harness.advance_time(Duration::from_secs(5));
    assert_eq!(harness.get_stored_bytes(b'm'), 0);
}

#[test]
fn full_storage_deletes_obsolete_group_records_and_then_stays_idle() {
    let mut harness = Harness::new(DAY);
    harness.restart_with_silent_groups(3);
    harness.call_count = 3;
    let live_bytes = harness.get_stored_bytes(b'l');
    harness.run_call(create_send(), None).unwrap();
    harness.run_call(Operation::Ack { sequence: 1 }, None).unwrap();
    harness.restart_host(harness.disk.capture_image(CrashOutcome::KEEP_ALL));
    assert!(harness.get_stored_bytes(b'l') > live_bytes * 5 / 4);
    let checkpoint_count = harness.host.statistics().checkpoint_count;
    harness.disk.set_full(true);
    assert_eq!(harness.run_call(create_send(), None), Err(ErrorCode::StorageFull));
    harness.advance_time(Duration::from_secs(60));
    assert_eq!(harness.get_stored_bytes(b'l'), live_bytes);
    assert_eq!(harness.host.statistics().checkpoint_count, checkpoint_count + 1);
}

#[test]
fn copy_with_a_missing_group_row_stays_damaged_across_restarts() {
    let mut harness = Harness::new(DAY);
    harness.restart_host(harness.disk.capture_image(CrashOutcome::KEEP_ALL));
    let mut storage = MemoryStorage::open_automatic(harness.disk.capture_image(CrashOutcome::KEEP_ALL));
    let mut records = Vec::new();
    storage.replay_log(&mut |_, record| records.push(record.to_vec())).unwrap();
    storage.delete_rows(b"l", b"m");
    storage.start_checkpoint();
    records.iter().for_each(|record| _ = storage.append_record(record));
    harness.disk = storage.get_disk();
    for _ in 0..2 {
        harness.restart_host(harness.disk.capture_image(CrashOutcome::KEEP_ALL));
        assert_eq!(harness.run_call(Operation::Describe, None), Err(ErrorCode::Unavailable));
    }
}

#[test]
fn draining_primary_activates_no_configuration_while_the_whole_cluster_stops() {
    let mut harness = Harness::new(DAY);
    let activation_count = harness.assignment.activation_count;
    harness.host.begin_drain();
    (harness.assignment.epoch, harness.assignment.target) = (harness.assignment.epoch + 1, Vec::new());
    harness.send_assignment();
    harness.advance_time(Duration::from_secs(1));
    assert_eq!(harness.assignment.activation_count, activation_count);
    harness.assignment.target = vec![harness.get_endpoint(CALLER)];
    harness.send_assignment();
    assert_eq!(harness.assignment.activation_count, activation_count + 1);
}

#[test]
fn memberships_of_a_peer_that_confirms_nothing_are_bounded() {
    let run_membership = |harness: &mut Harness, has_message: bool| {
        harness.run_call(Operation::Join { peer: Some(OFFLINE_PEER) }, None)?;
        if has_message {
            harness.run_call(create_send(), None)?;
        }
        harness.run_call(Operation::Leave { peer: Some(OFFLINE_PEER) }, None)
    };
    let retention = Duration::from_secs(60);
    let mut harness = Harness::new(retention);
    assert_eq!((0..5000).find_map(|_| run_membership(&mut harness, false).err()), None);
    assert_eq!((0..5000).find_map(|_| run_membership(&mut harness, true).err()), Some(ErrorCode::Overloaded));
    harness.advance_time(retention * 2);
    assert_eq!((0..100).find_map(|_| run_membership(&mut harness, true).err()), None);
}

#[test]
fn member_that_never_acknowledges_does_not_delay_the_notification_of_a_new_message() {
    let mut harness = Harness::new(DAY);
    harness.run_call(create_send(), None).unwrap();
    for sequence in 2..6 {
        harness.advance_time(Duration::from_secs(300 + sequence));
        harness.run_call(create_send(), None).unwrap();
        harness.advance_time(Duration::from_secs(2));
        let is_head = |output: &ShardOutput| matches!(output, ShardOutput::Multicast { message: Broadcast::Head { sequence: head, .. }, .. } if *head == sequence);
        assert!(harness.outputs.iter().any(is_head), "no notification of sequence {sequence}");
    }
}

#[test]
fn session_retry_is_recognized_after_a_short_retention_and_the_removal_of_its_peer() {
    let mut harness = Harness::new(Duration::from_secs(5));
    let tag = SessionTag { id: SessionId { incarnation: 1, number: 1 }, counter: 1, floor: 1, is_retry: false };
    assert_eq!(harness.run_call(create_send(), Some(tag)), Ok(Response::Sent { sequence: 1 }));
    harness.apply_change(Change::Remove { index: PeerIndex(CALLER.into()) });
    harness.advance_time(Duration::from_secs(900));
    harness.admit_peer(CALLER);
    let result = harness.run_call(create_send(), Some(SessionTag { is_retry: true, ..tag }));
    assert_eq!(result, Ok(Response::Sent { sequence: 1 }));
}

/// The members of the large group besides `CALLER`.
const LARGE_GROUP_PEERS: std::ops::Range<u8> = 10..110;

impl Harness {
    /// Creates a large group with 20 messages that nobody has acknowledged.
    fn create_large_group() -> Self {
        let mut harness = Self::new(DAY);
        LARGE_GROUP_PEERS.for_each(|number| harness.add_member(number));
        (0..20).for_each(|_| _ = harness.run_call(create_send(), None).unwrap());
        harness.outputs.clear();
        harness
    }

    fn add_member(&mut self, number: u8) {
        self.admit_peer(number);
        self.run_call(Operation::Join { peer: Some(PeerId([number; 16])) }, None).unwrap();
    }

    fn send_as_peer(&mut self, number: u8, message: ToShard) {
        let from = self.get_endpoint(number);
        self.call_host(|host, context| host.handle_member_message(context, from, PeerId([number; 16]), message));
    }

    fn fetch_range(&mut self, number: u8, after: u64, last_sequence: u64, is_sample: bool) {
        let missing = Some(MissingRange { last_sequence, is_sample });
        self.send_as_peer(number, ToShard::Fetch { group: get_group(), after: Some(after), max_bytes: 1, missing });
    }

    /// Returns the number of repair multicasts in the next second, and the sequences that they bring to each peer.
    fn collect_repairs(&mut self) -> (usize, BTreeMap<u8, Vec<u64>>) {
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

#[test]
fn many_fetches_in_a_large_group_share_a_few_multicasts() {
    let mut harness = Harness::create_large_group();
    (10..60).for_each(|number| harness.fetch_range(number, u64::from(number % 2) * 8, 20, false));
    assert_eq!(harness.outputs.len(), 6, "the first fetches are answered directly");
    let expected = (16..60).map(|number| (number, (u64::from(number % 2) * 8 + 1..=20).collect()));
    assert_eq!(harness.collect_repairs(), (3, expected.collect()));
}

#[test]
fn stream_of_fetches_for_one_hole_gets_direct_answers_only_in_its_first_round() {
    let mut harness = Harness::create_large_group();
    let count_direct_answers = |harness: &Harness| {
        let is_answer =
            |output: &&_| matches!(output, ShardOutput::ToMember { message: ToMember::Messages { .. }, .. });
        harness.outputs.iter().filter(is_answer).count()
    };
    for number in LARGE_GROUP_PEERS {
        harness.fetch_range(number, 0, 20, false);
        harness.advance_time(Duration::from_millis(if number < 16 { 1 } else { 20 }));
    }
    assert_eq!(count_direct_answers(&harness), 6);
    harness.fetch_range(CALLER, 19, 20, false);
    assert_eq!(count_direct_answers(&harness), 7, "a fetch of another hole is answered directly");
    let expected = (16..LARGE_GROUP_PEERS.end).map(|number| (number, (1..=20).collect()));
    assert_eq!(harness.collect_repairs().1, expected.collect());
}

#[test]
fn repeated_fetch_of_a_shared_hole_is_answered_directly_once_the_other_fetches_have_ended() {
    let mut harness = Harness::create_large_group();
    (10..20).for_each(|number| harness.fetch_range(number, 0, 20, false));
    harness.advance_time(Duration::from_millis(300));
    harness.outputs.clear();
    harness.fetch_range(19, 0, 20, false);
    assert!(matches!(harness.outputs[..], [ShardOutput::ToMember { message: ToMember::Messages { .. }, .. }]));
}

#[test]
fn sample_of_fetches_repairs_every_member_once_but_not_a_later_joiner() {
    let mut harness = Harness::create_large_group();
    harness.add_member(200);
    harness.run_call(create_send(), None).unwrap();
    (10..22).for_each(|number| harness.fetch_range(number, 17, 21, true));
    let (_, mut sequences) = harness.collect_repairs();
    assert_eq!(sequences.remove(&200), Some(vec![21]));
    assert_eq!(sequences, LARGE_GROUP_PEERS.chain([CALLER]).map(|number| (number, vec![18, 19, 20, 21])).collect());
}

#[test]
fn queued_fetch_of_messages_that_are_then_trimmed_is_dropped() {
    let mut harness = Harness::create_large_group();
    (10..60).for_each(|number| harness.fetch_range(number, 0, u64::MAX, false));
    let report = CursorReport { group: get_group(), cursor: 20, confirmed_leave_index: 0, is_progressing: false };
    LARGE_GROUP_PEERS
        .chain([CALLER])
        .for_each(|number| harness.send_as_peer(number, ToShard::Report(vec![report.clone()])));
    let Ok(Response::Group(info)) = harness.run_call(Operation::Describe, None) else { panic!("no description") };
    assert_eq!(info.retained_message_count, 0);
    assert_eq!(harness.collect_repairs().0, 0);
    assert_eq!(harness.run_call(create_send(), None), Ok(Response::Sent { sequence: 21 }));
}

impl Harness {
    /// Sends a call of `CALLER` for the group `name`.
    fn submit_call(&mut self, name: &str, operation: Operation) {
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
    fn list_status_counts(&self, number: u8) -> Vec<usize> {
        let count_statuses = |output: &ShardOutput| match output {
            ShardOutput::ToMember { to, message: ToMember::Statuses(statuses), .. } => {
                (*to == self.get_endpoint(number)).then_some(statuses.len())
            }
            _ => None,
        };
        self.outputs.iter().filter_map(count_statuses).collect()
    }
}

#[test]
fn statuses_of_a_burst_share_a_frame_and_precede_the_first_message() {
    const MEMBER: u8 = 2;
    let mut harness = Harness::new(DAY);
    harness.admit_peer(MEMBER);
    harness.advance_time(Duration::from_secs(1));
    let create_groups = |harness: &mut Harness, numbers: std::ops::Range<u32>| {
        for number in numbers {
            let operation = Operation::Create { members: vec![PeerId([MEMBER; 16])], is_open: true };
            harness.submit_call(&format!("room-{number}"), operation);
        }
    };
    create_groups(&mut harness, 0..10);
    assert_eq!(harness.list_status_counts(MEMBER), [1]);
    harness.submit_call("room-9", create_send());
    assert_eq!(harness.list_status_counts(MEMBER), [1, 9]);
    create_groups(&mut harness, 10..15);
    harness.advance_time(Duration::from_millis(50));
    assert_eq!(harness.list_status_counts(MEMBER), [1, 9, 5]);
}

#[test]
fn primary_that_is_the_source_multicasts_and_gives_the_sender_no_destinations() {
    let mut harness = Harness::new(DAY);
    harness.host.set_multicast_source(MulticastSource::Primary);
    harness.outputs.clear();
    (0..3).for_each(|_| harness.submit_call("room", create_send()));
    harness.advance_time(Duration::from_millis(10));
    let (mut sequences, mut reply_count) = (Vec::new(), 0);
    for output in &harness.outputs {
        match output {
            ShardOutput::Multicast { message: Broadcast::Message { message, .. }, .. } => {
                sequences.push(message.sequence)
            }
            ShardOutput::ToMember { message: ToMember::Reply { destinations: None, .. }, .. } => reply_count += 1,
            _ => {}
        }
    }
    assert_eq!((sequences, reply_count), (vec![1, 2, 3], 3));
}

#[test]
fn shard_asks_for_a_split_by_the_size_of_its_state() {
    let mut harness = Harness::new(DAY);
    let is_split_requested = |harness: &mut Harness| {
        harness.advance_time(Duration::from_secs(61));
        harness.outputs.iter().any(|output| matches!(output, ShardOutput::ToController(ShardReport::Oversized { .. })))
    };
    for number in 0..10_000 {
        harness.submit_call(&format!("small-{number}"), Operation::Create { members: Vec::new(), is_open: true });
    }
    assert!(!is_split_requested(&mut harness));
    let members: Vec<_> = (1..=40_000u128).map(|number| PeerId(number.to_be_bytes())).collect();
    for number in 0..64 {
        harness.submit_call(&format!("large-{number}"), Operation::Create { members: members.clone(), is_open: true });
    }
    assert!(is_split_requested(&mut harness));
}

#[test]
fn early_split_needs_a_longer_load_the_more_groups_the_shard_has() {
    for (group_count, expected_seconds) in [(100, 2..=4), (13_000, 8..=10)] {
        let mut harness = Harness::new(DAY);
        (2..20).for_each(|number| harness.admit_peer(number));
        for number in 0..group_count {
            harness.submit_call(&format!("room-{number}"), Operation::Create { members: Vec::new(), is_open: true });
        }
        harness.advance_time(Duration::from_secs(5));
        let request_index = (0..48_000).position(|index| {
            harness.outputs.clear();
            harness.advance_time(Duration::from_micros(250));
            harness.submit_call(&format!("room-{}", index % 100), Operation::Describe);
            harness
                .outputs
                .iter()
                .any(|output| matches!(output, ShardOutput::ToController(ShardReport::Oversized { .. })))
        });
        assert!(request_index.is_some_and(|index| expected_seconds.contains(&(index / 4000))), "{request_index:?}");
    }
}

#[test]
fn commit_interval_delays_a_small_batch_but_not_the_first_or_a_full_one() {
    let mut harness = Harness::new(DAY);
    harness.host.set_commit_interval(Duration::from_millis(8));
    let count_replies = |harness: &Harness| {
        let is_reply =
            |output: &&ShardOutput| matches!(output, ShardOutput::ToMember { message: ToMember::Reply { .. }, .. });
        harness.outputs.iter().filter(is_reply).count()
    };
    assert_eq!(harness.run_call(create_send(), None), Ok(Response::Sent { sequence: 1 }));
    assert_eq!(harness.run_call(create_send(), None), Err(ErrorCode::Unavailable));
    harness.advance_time(Duration::from_millis(7));
    assert_eq!(count_replies(&harness), 0);
    harness.advance_time(Duration::from_millis(1));
    assert_eq!(count_replies(&harness), 1);
    (0..7).for_each(|_| assert_eq!(harness.run_call(Operation::Describe, None), Err(ErrorCode::Unavailable)));
    harness.run_call(Operation::Describe, None).unwrap();
    assert_eq!(count_replies(&harness), 8);
}

#[test]
fn failover_of_100_000_groups_costs_an_informed_member_one_page() {
    let mut harness = Harness::new(DAY);
    harness.restart_with_silent_groups(100_000);
    let audits = harness.answer_audits(600, true);
    assert_eq!(audits.iter().map(|audit| audit.statuses.len()).collect::<Vec<_>>(), [64]);
    assert_eq!(audits[0].statuses[63].group.as_str(), "group-100000");
    assert_eq!(harness.host.poll_timeout(), None);
}

#[test]
fn audit_is_repeated_with_backoff_and_pages_through_all_silent_memberships() {
    let mut harness = Harness::new(DAY);
    harness.restart_with_silent_groups(1000);
    harness.advance_time(Duration::from_secs(60));
    assert_eq!(harness.take_audits().len(), 6);
    let audits = harness.answer_audits(600, false);
    let statuses: Vec<_> = audits.iter().flat_map(|audit| &audit.statuses).collect();
    let groups: BTreeSet<_> = statuses.iter().map(|status| &status.group).collect();
    assert_eq!((statuses.len(), groups.len()), (1000, 1000));
    assert_eq!(audits[0].digest, statuses.iter().fold(0, |digest, next| digest ^ hash_membership(&next.intervals)));
}

#[test]
fn members_whose_status_was_multicast_are_audited_at_a_bounded_rate() {
    let mut harness = Harness::new(DAY);
    harness.run_call(Operation::Delete, None).unwrap();
    (10..210).for_each(|number| harness.admit_peer(number));
    let members = (10..210).map(|number| PeerId([number; 16])).collect();
    harness.run_call(Operation::Create { members, is_open: true }, None).unwrap();
    harness.advance_time(Duration::from_millis(1500));
    assert_eq!(harness.take_audits().len(), 128);
    // From the first message on, the cursors account for the memberships.
    harness.run_call(create_send(), None).unwrap();
    harness.advance_time(Duration::from_secs(60));
    assert_eq!(harness.take_audits(), []);
}

/// Creates a group of 2,200 members with 20 messages.
fn create_very_large_group() -> Harness {
    let mut harness = Harness::new(DAY);
    harness.run_call(Operation::Delete, None).unwrap();
    let report = CursorReport { group: get_group(), cursor: 0, confirmed_leave_index: u64::MAX, is_progressing: false };
    harness.send_message(ToShard::Report(vec![report]));
    // The odd peers share the host of `CALLER`.
    (10..210).for_each(|number| harness.apply_change(create_admission(number, "main", number % 2)));
    let offline_peers = (1..2000).map(|number: u128| PeerId(number.to_le_bytes()));
    let members = (10..210).chain([CALLER]).map(|number| PeerId([number; 16])).chain(offline_peers).collect();
    harness.run_call(Operation::Create { members, is_open: true }, None).unwrap();
    (0..20).for_each(|_| _ = harness.run_call(create_send(), None).unwrap());
    harness
}

#[test]
fn short_hole_in_a_very_large_group_is_repaired_once_for_the_host_and_within_a_budget() {
    let mut harness = create_very_large_group();
    let count_repaired_members = |(first, last_sequence): (u64, u64)| -> usize {
        let missing = Some(MissingRange { last_sequence, is_sample: false });
        harness.send_message(ToShard::Fetch { group: get_group(), after: Some(first - 1), max_bytes: 1, missing });
        harness.advance_time(Duration::from_millis(50));
        let count_destinations = |output| match output {
            ShardOutput::Multicast { destinations, message: Broadcast::Repair { .. }, .. } => {
                destinations.indexes().len()
            }
            _ => 0,
        };
        harness.outputs.drain(..).map(count_destinations).sum()
    };
    let ranges = [(1, 9), (20, 20), (1, 1), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5), (6, 6)];
    assert_eq!(ranges.map(count_repaired_members), [0, 0, 101, 0, 101, 101, 101, 101, 0]);
}

#[test]
fn departure_soon_after_a_send_to_a_very_large_group_is_announced_to_the_host_within_a_budget() {
    let mut harness = create_very_large_group();
    let count_notified_members = |(number, delay_ms)| -> usize {
        let index = PeerIndex(number);
        harness.advance_time(Duration::from_millis(delay_ms));
        harness.apply_change(Change::SetState { index, state: PeerState::Down });
        let update = DirectoryUpdate { departed: vec![index], ..DirectoryUpdate::default() };
        harness.call_host(|host, context| host.handle_directory_update(context, &update));
        let count_destinations = |output| match output {
            ShardOutput::Multicast { destinations, message: Broadcast::RelayFailure { .. }, .. } => {
                destinations.indexes().len()
            }
            _ => 0,
        };
        harness.outputs.drain(..).map(count_destinations).sum()
    };
    let departures = [(10, 0), (12, 0), (14, 0), (16, 0), (18, 0), (20, 0), (22, 2000), (24, 4000)];
    assert_eq!(departures.map(count_notified_members), [99, 98, 97, 96, 95, 0, 93, 0]);
}
