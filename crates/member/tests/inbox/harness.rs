//! One member, its sink and a scripted primary.

use listcast_directory::testing::create_admission;
use listcast_directory::{Change, ClusterSettings, Context, Directory, DirectoryUpdate, NetworkConditions, ShardId};
use listcast_group::delivery::{
    BehindMask, Broadcast, Fetch, FetchAnswer, GroupStatus, MessageBatch, MulticastMessage, Report, SizeClass,
};
use listcast_group::protocol::{Call, Interval, Message, ToMember, ToShard};
use listcast_group::{EventRef, EventSink, GroupName, Position, Sequence, SubscriberId};
use listcast_member::{AckSource, Member, MemberOutput, Notice};
use listcast_wire::{DestinationSet, Endpoint, Lane, PeerId, PeerIndex, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub const PRIMARY: Endpoint = Endpoint { index: PeerIndex(0), incarnation: 1 };
pub const SUBSCRIBER: SubscriberId = SubscriberId(1);
pub const SECOND: Duration = Duration::from_secs(1);
pub const RETENTION: Duration = Duration::from_secs(600);
pub static PAYLOAD: [u8; 4000] = [0; 4000];

/// Records each event as its group and a short description.
pub struct Sink {
    pub events: Vec<(String, String)>,
    pub capacity: usize,
    /// The group whose holder has no room, while the others have.
    pub refused_group: Option<GroupName>,
}

impl EventSink for Sink {
    fn push_event(&mut self, _: SubscriberId, event: EventRef<'_>) -> bool {
        let (group, description) = match event {
            EventRef::Transient { group, payload, .. } => (group, format!("transient {payload:?}")),
            EventRef::Message { group, sequence, is_deleted: true, payload: [], .. } => {
                (group, format!("deleted {sequence}"))
            }
            EventRef::Message { group, sequence, .. } => (group, sequence.to_string()),
            EventRef::Gap { group, first_sequence, last_sequence, reason } => {
                (group, format!("{reason:?} {first_sequence}..={last_sequence}"))
            }
            EventRef::Joined { group, event_id, .. } => (group, format!("joined {event_id}")),
            EventRef::Left { group, event_id, .. } => (group, format!("left {event_id}")),
            EventRef::LeftConfirmed { group, .. } => (group, "confirmed".to_owned()),
        };
        let has_room =
            self.events.len() < self.capacity && self.refused_group.as_ref().is_none_or(|next| next.as_str() != group);
        self.events.extend(has_room.then(|| (group.to_owned(), description)));
        has_room
    }

    fn accepts_other_groups(&self) -> bool {
        self.refused_group.is_some()
    }

    /// One holder has the groups 0 and 2, and another all others.
    fn find_holder(&self, group: &GroupName) -> Option<SubscriberId> {
        Some(SubscriberId([0, 2].map(get_group).contains(group).into()))
    }

    fn is_subscribed(&self, _: SubscriberId) -> bool {
        true
    }
}

pub struct Harness {
    pub member: Member,
    pub sink: Sink,
    /// The state of the shard, from which fetches are answered.
    pub statuses: BTreeMap<GroupName, GroupStatus>,
    pub fetches: Vec<Fetch>,
    pub fetch_times: BTreeSet<Time>,
    pub reports: Vec<Report>,
    pub calls: Vec<Call>,
    pub directory: Directory,
    pub network: NetworkConditions,
    pub multicasts: Vec<(DestinationSet, Lane, bytes::Bytes)>,
    pub checks_invariants: bool,
    /// The revision of the primary's tokens, and the version of its directory.
    pub primary_tenancy: Option<(u64, u64)>,
    now: Time,
}

pub fn get_group(number: usize) -> GroupName {
    format!("group-{number}").parse().unwrap()
}

/// Creates an interval from its first sequence and join ID, and its last sequence and leave ID.
pub fn create_closed_interval(join: (Sequence, u64), leave: (Sequence, u64)) -> Interval {
    let mut interval = Interval::open(join.0, join.1);
    interval.close(leave.0, leave.1);
    interval
}

pub fn create_batch(after: Sequence, through: Sequence) -> MessageBatch {
    let create_message = |sequence| Message { sequence, payload: PAYLOAD[..].into(), ..Message::default() };
    MessageBatch { after, through, messages: (after + 1..=through).map(create_message).collect() }
}

impl Harness {
    /// Creates a subscribed member of a cluster with one shard.
    pub fn new() -> Self {
        let admit_peer = |number: u8| create_admission(number, "main", number);
        let set_primary = Change::SetPrimary { shard: ShardId::ROOT, primary: Some(PRIMARY.index) };
        let settings = ClusterSettings { initial_shard_count: 1, retention: RETENTION, ..Default::default() };
        let mut directory = Directory::new([1; 16], settings);
        directory.apply_changes(vec![admit_peer(0), admit_peer(1), set_primary]).unwrap();
        let (member, sink) = (Member::new(1), Sink { events: Vec::new(), capacity: usize::MAX, refused_group: None });
        let (statuses, fetches, fetch_times, reports, calls) = Default::default();
        let mut harness = Self {
            member,
            sink,
            statuses,
            fetches,
            fetch_times,
            reports,
            calls,
            directory,
            network: NetworkConditions::UNMEASURED,
            multicasts: Vec::new(),
            checks_invariants: false,
            primary_tenancy: None,
            now: Time(0),
        };
        harness.subscribe(None);
        harness
    }

    /// Grows the cluster to 256 peers.
    pub fn admit_peers(&mut self) {
        self.directory
            .apply_changes((2..=255).map(|number| create_admission(number, "main", number)).collect())
            .unwrap();
    }

    pub fn publish_directory(&mut self) {
        self.call_member(|member, context, _| member.handle_directory_update(context, &DirectoryUpdate::default()));
    }

    /// Applies `input` and flushes.
    pub fn call_member(&mut self, input: impl FnOnce(&mut Member, &Context, &mut Sink)) {
        let (local, local_id) = (Endpoint { index: PeerIndex(1), incarnation: 1 }, PeerId([1; 16]));
        let network = &self.network;
        let context = Context { now: self.now, directory: &self.directory, local, local_id, network };
        input(&mut self.member, &context, &mut self.sink);
        self.member.flush(&context, &mut self.sink);
        if self.checks_invariants {
            self.member.check_invariants();
        }
        while let Some(output) = self.member.poll_output() {
            match output {
                MemberOutput::ToShard { message: ToShard::Fetches(fetches), .. } => {
                    self.fetch_times.insert(self.now);
                    self.fetches.extend(fetches);
                }
                MemberOutput::ToShard { message: ToShard::Reports(reports), .. } => self.reports.extend(reports),
                MemberOutput::ToShard { message: ToShard::Call(call), .. } => self.calls.push(call),
                MemberOutput::Multicast { destinations, lane, body } => {
                    self.multicasts.push((destinations, lane, body))
                }
                _ => {}
            }
        }
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(deadline) = self.member.poll_timeout().filter(|&deadline| deadline <= end) {
            self.now = self.now.max(deadline);
            self.call_member(|_, _, _| {});
        }
        self.now = end;
    }

    /// Starts a subscription with `cursor` for group 0.
    pub fn subscribe(&mut self, cursor: Option<Sequence>) {
        let cursors = cursor.map(|cursor| (get_group(0), cursor)).into_iter().collect();
        self.sink.events.clear();
        self.call_member(|member, _, _| member.subscribe(SUBSCRIBER, "", cursors));
    }

    pub fn restart_member(&mut self) {
        self.member = Member::new(2);
        self.fetches.clear();
        self.subscribe(None);
    }

    pub fn ack(&mut self, number: usize, sequence: Sequence, event_id: u64) {
        let group = get_group(number);
        self.call_member(|member, context, _| {
            member.ack(
                context,
                AckSource { subscriber: SUBSCRIBER, token_id: None },
                group.as_str(),
                sequence,
                event_id,
            )
        });
    }

    /// Changes the state of the shard, without telling the member.
    pub fn set_status(&mut self, number: usize, last_sequence: Sequence, intervals: &[Interval]) -> &mut GroupStatus {
        let status = self.statuses.entry(get_group(number)).or_insert(GroupStatus {
            group: get_group(number),
            log_index: 100,
            index_floor: 0,
            lost_through: 0,
            skipped_ranges: Vec::new(),
            last_sequence,
            acknowledged: Position::default(),
            expired_through: 0,
            purged_ranges: Vec::new(),
            deletions: Default::default(),
            intervals: intervals.into(),
        });
        (status.last_sequence, status.intervals) = (last_sequence, intervals.into());
        status.log_index += 1;
        status
    }

    pub fn deliver_message(&mut self, message: ToMember) {
        self.call_member(|member, context, _| member.handle_shard_message(context, PRIMARY, message));
    }

    pub fn push_statuses(&mut self) {
        self.deliver_message(ToMember::Statuses(self.statuses.values().cloned().collect()));
    }

    pub fn deliver_multicast(
        &mut self,
        number: usize,
        sequence: Sequence,
        member_count: usize,
        behind_mask: BehindMask,
    ) {
        let (group, size_class, sender) =
            (get_group(number), SizeClass::from_member_count(member_count), PeerId::default());
        let group = group.as_str();
        let message = MulticastMessage {
            group,
            size_class,
            behind_mask,
            sequence,
            sender,
            key: None,
            saved_at_ms: None,
            payload: &PAYLOAD,
        };
        self.call_member(|member, context, sink| {
            _ = member.handle_broadcast(context, Broadcast::Message(message), sink)
        });
    }

    /// Answers the fetches that have been sent, and returns the number of messages in the answers.
    pub fn answer_fetches(&mut self) -> usize {
        let create_answer = |fetch: Fetch| {
            let status = self.statuses.get_mut(&fetch.report.group).unwrap();
            let is_undone =
                |range: &(Sequence, Sequence)| (range.0..=range.1).contains(&fetch.report.acknowledged.sequence);
            if fetch.needs_commit && !status.skipped_ranges.iter().any(is_undone) {
                let position = status.acknowledged.max(fetch.report.acknowledged);
                (status.acknowledged, status.log_index) = (position, status.log_index + 1);
                status.intervals.retain(|interval| interval.get_leave_position().is_none_or(|leave| leave > position));
            }
            let after = fetch.after.max(status.acknowledged.sequence).max(status.expired_through);
            let range = status.intervals.iter().find_map(|interval| interval.get_overlap(after, fetch.through));
            let skipped = status.skipped_ranges.iter().find(|skipped| range.is_some_and(|range| range.0 <= skipped.1));
            let range = range.map(|(first, last)| match skipped {
                Some(skipped) if first < skipped.0 => (first, last.min(skipped.0 - 1)),
                Some(skipped) => (skipped.1 + 1, last),
                None => (first, last),
            });
            let max_count = u64::from(fetch.max_bytes).div_ceil(PAYLOAD.len() as u64);
            let batch = range.map(|(first, last)| create_batch(first - 1, last.min(first - 1 + max_count)));
            FetchAnswer {
                id: fetch.id,
                status: status.clone(),
                batch: batch.unwrap_or_default(),
                lost_range: None,
                other_readers: None,
                tenancy: self.primary_tenancy.filter(|_| fetch.needs_commit),
            }
        };
        let answers: Vec<_> = std::mem::take(&mut self.fetches).into_iter().map(create_answer).collect();
        let message_count = answers.iter().map(|answer| answer.batch.messages.len()).sum();
        self.deliver_message(ToMember::Answers(answers));
        message_count
    }

    /// Empties the sink, and resumes the subscriber.
    pub fn take_events(&mut self) -> Vec<(String, String)> {
        let events = std::mem::take(&mut self.sink.events);
        self.call_member(|member, _, _| member.resume_subscriber(SUBSCRIBER));
        events
    }

    /// Answers fetches until there are none, and returns the descriptions of the events.
    pub fn read_events(&mut self) -> Vec<String> {
        while !self.fetches.is_empty() {
            self.answer_fetches();
        }
        self.take_events().into_iter().map(|(_, description)| description).collect()
    }

    /// Returns the message of the next notice, which must be an error.
    pub fn take_error_message(&mut self) -> String {
        match self.member.poll_notice() {
            Some(Notice::AckRefused { error, .. } | Notice::SubscriptionFailed { error, .. }) => error.message,
            Some(Notice::AcksFlushed { result: Err(error), .. }) => error.message,
            notice => panic!("expected an error, got {notice:?}"),
        }
    }
}
