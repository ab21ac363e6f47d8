//! Answers the fetches of a large group with paced multicasts, once they are too many to answer one by one.
//!
//! A queued fetch gets no answer of its own. The queue is soft state: a member that is still behind fetches again.

use super::Server;
use super::fan_out::share_relays;
use super::host_repair::{MIN_HOST_REPAIR_MEMBER_COUNT, select_host_recipients};
use crate::outbox::ShardOutput;
use crate::state::group::{Group, Recipient};
use crate::state::rows::read_messages;
use listcast_directory::{Context, Directory, HostId};
use listcast_group::protocol::{Broadcast, MissingRange, SizeClass};
use listcast_group::{GroupName, Sequence};
use listcast_storage::StorageError;
use listcast_wire::{Endpoint, Lane, PeerId, RateBudget, Time, Timers};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The shortest time between two rounds. Each round multicasts one batch.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(50);
/// A batch to 40,000 members is followed by 200 ms without one, so repairs add at most half of the frames of 10 sends/s.
const ROUND_INTERVAL_PER_DESTINATION: Duration = Duration::from_micros(5);
/// The members per round whose fetches are answered directly.
const MAX_DIRECT_PEER_COUNT: usize = 6;
/// For this long after a fetch is queued, fetches from the same sequence are queued too. Otherwise a few hosts that lack
/// the same 30 messages of 4 KB would get direct answers in every round, which exceed 100 Mbit/s.
const SHARED_HOLE_LIFETIME: Duration = Duration::from_millis(250);
const MAX_BATCH_BYTES: usize = 32 << 10;
/// One fetch asks for at most this many messages, so that a long backlog does not hold up the other members.
const MAX_RANGE_LENGTH: Sequence = 1024;
/// A sample of this many fetches shows that much of the group is behind: half of 400 members, or 1,500 of 40,000.
const SAMPLE_LENGTH: usize = 12;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(2);
/// A relay that dies loses only the few messages in its queues.
const MAX_HOST_RANGE_LENGTH: Sequence = 8;
/// The state of a group is dropped after this many rounds without a fetch or a batch.
const MAX_IDLE_ROUND_COUNT: u32 = 10;

/// The first and the last sequence that a member lacks.
type Range = (Sequence, Sequence);

#[derive(Default)]
struct GroupRepair {
    /// The members that were answered directly in this round.
    direct_peers: Vec<PeerId>,
    missing_ranges: FxHashMap<PeerId, Range>,
    /// The first sequence of the latest queued fetch. Other fetches from it are queued until the deadline.
    shared_hole_sequence: Sequence,
    shared_hole_deadline: Time,
    /// The ranges of the latest fetches that came from members of the sample.
    sample: Vec<Range>,
    sample_deadline: Time,
    /// The last sequence that was queued for the whole group, which happens at most once per message.
    last_common_sequence: Sequence,
    /// The holes that the next round queues for all members on a host.
    host_ranges: FxHashMap<HostId, Range>,
    /// For each host, the last sequence that was in `host_ranges`.
    last_host_sequences: FxHashMap<HostId, Sequence>,
    /// The end of the last batch. Batches sweep upward and then start again, so members that are behind by different
    /// amounts come to share them, and none starves.
    sweep_sequence: Sequence,
    /// The head when the sweep started. Later messages wait for the next sweep.
    sweep_end: Sequence,
    idle_round_count: u32,
}

#[derive(Default)]
pub(super) struct Repairs {
    groups: FxHashMap<GroupName, GroupRepair>,
    rounds: Timers<GroupName>,
}

impl Repairs {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.rounds.get_earliest()
    }
}

/// Returns the first sequence that `recipient` is owed, if that is its only membership and a current one. Any other
/// recipient may need its status too.
fn get_first_sequence(recipient: &Recipient) -> Option<Sequence> {
    let interval = recipient.get_open_interval().filter(|_| recipient.intervals.len() == 1)?;
    Some(interval.first_sequence)
}

/// Returns the part of `range` that `recipient` is still owed.
fn clip_range(recipient: &Recipient, (first, last): Range) -> Option<Range> {
    get_first_sequence(recipient).and_then(|_| recipient.iter_owed_ranges(first - 1, last).next())
}

impl GroupRepair {
    fn add_sample(&mut self, now: Time, range: Range) {
        if self.sample.is_empty() || now >= self.sample_deadline {
            (self.sample, self.sample_deadline) = (Vec::new(), now + SAMPLE_LIFETIME);
        }
        self.sample.extend((self.sample.len() < SAMPLE_LENGTH).then_some(range));
    }

    /// If many members have fetched, queues their median range for every member, before the others fetch it too.
    fn extend_sample_to_group(&mut self, group: &Group) {
        if self.sample.len() < SAMPLE_LENGTH {
            return;
        }
        let middle = self.sample.len() / 2;
        let first = self.sample.select_nth_unstable_by_key(middle, |range| range.0).1.0;
        let last = self.sample.select_nth_unstable_by_key(middle, |range| range.1).1.1;
        let first = first.max(self.last_common_sequence + 1);
        self.sample.clear();
        if first <= last {
            self.last_common_sequence = last;
            for recipient in group.recipients.iter() {
                self.missing_ranges.entry(recipient.peer).or_insert((first, last));
            }
        }
    }

    fn add_host_range(&mut self, host: HostId, (first, last): Range) {
        let last_sequence = self.last_host_sequences.entry(host).or_default();
        if *last_sequence < first && last - first < MAX_HOST_RANGE_LENGTH {
            *last_sequence = last;
            self.host_ranges.entry(host).or_insert((first, last));
        }
    }

    /// Queues each fetcher's hole for the members on its host. They share relays, so a relay's death leaves several with
    /// that hole, and the last of their timers would fire seconds after the first.
    fn extend_holes_to_hosts(&mut self, context: &Context, group: &Group, budget: &mut RateBudget) {
        let hosts = self.host_ranges.iter().map(|(&host, (first, last))| (host, (last - first + 1) as u32));
        for (host, recipient) in select_host_recipients(context, group, budget, hosts) {
            self.missing_ranges.entry(recipient.peer).or_insert(self.host_ranges[&host]);
        }
        self.host_ranges.clear();
    }

    /// Drops what is no longer owed to a live member. Returns each remaining range with its member and its join.
    fn list_requests(&mut self, group: &Group, directory: &Directory) -> Vec<Request> {
        let create_request = |(peer, range)| {
            let recipient = group.find_recipient(peer)?;
            let (range, endpoint) = (clip_range(recipient, range)?, directory.find_live_endpoint(&peer)?);
            Some(Request { peer, endpoint, first_owed_sequence: get_first_sequence(recipient)?, range })
        };
        self.missing_ranges.drain().filter_map(create_request).collect()
    }

    /// Returns the range in which the next batch starts.
    fn choose_range(&mut self, requests: &[Request], head: Sequence) -> Option<Range> {
        let is_in_sweep = |first| self.sweep_sequence < first && first <= self.sweep_end;
        let ranges = requests.iter().map(|request| request.range);
        let range = ranges.min_by_key(|&(first, last)| (!is_in_sweep(first), first, std::cmp::Reverse(last)))?;
        if !is_in_sweep(range.0) {
            self.sweep_end = head;
        }
        Some(range)
    }

    /// Returns the members whose next missing message is in `batch`, and queues again what remains of `requests`.
    fn take_destinations(&mut self, requests: Vec<Request>, batch: Range) -> Vec<Endpoint> {
        let mut destinations = Vec::new();
        for Request { peer, endpoint, first_owed_sequence, range: (mut first, last) } in requests {
            if (batch.0..=batch.1).contains(&first) && first_owed_sequence <= batch.0 {
                destinations.push(endpoint);
                first = batch.1 + 1;
            }
            self.missing_ranges.extend((first <= last).then_some((peer, (first, last))));
        }
        self.sweep_sequence = batch.1;
        destinations
    }
}

/// A queued fetch of a live member, all of whose range is retained.
struct Request {
    peer: PeerId,
    endpoint: Endpoint,
    first_owed_sequence: Sequence,
    range: Range,
}

impl Server<'_> {
    /// Queues the fetch of the `missing` messages after `after`. Returns false if it must be answered directly.
    pub(super) fn queue_repair(
        &mut self,
        name: &GroupName,
        (from, peer): (Endpoint, PeerId),
        after: Sequence,
        missing: MissingRange,
    ) -> bool {
        let is_large = |group: &&Group| SizeClass::from_member_count(group.member_count).is_large();
        let Some(group) = self.state.groups.get(name).filter(is_large) else {
            return false;
        };
        let first = after.saturating_add(1);
        let last = missing.last_sequence.min(group.last_sequence).min(after.saturating_add(MAX_RANGE_LENGTH));
        if group.find_recipient(peer).and_then(|recipient| clip_range(recipient, (first, last))) != Some((first, last))
        {
            return false;
        }
        let Repairs { groups, rounds, .. } = &mut self.service.repairs;
        let repair = groups.entry(name.clone()).or_insert_with(|| {
            rounds.set(name.clone(), self.context.now + MIN_ROUND_INTERVAL);
            GroupRepair::default()
        });
        repair.idle_round_count = 0;
        if missing.is_sample {
            repair.add_sample(self.context.now, (first, last));
        }
        // A member that lacks the newest message too has probably been offline.
        if group.member_count >= MIN_HOST_REPAIR_MEMBER_COUNT
            && last < group.last_sequence
            && let Some(location) = self.context.directory.get_live_location(from.index)
        {
            repair.add_host_range(location.host, (first, last));
        }
        if repair.direct_peers.contains(&peer) {
            return false;
        }
        let is_shared_hole = first == repair.shared_hole_sequence && self.context.now < repair.shared_hole_deadline;
        if !is_shared_hole && repair.direct_peers.len() < MAX_DIRECT_PEER_COUNT {
            repair.direct_peers.push(peer);
            repair.missing_ranges.remove(&peer);
            return false;
        }
        (repair.shared_hole_sequence, repair.shared_hole_deadline) = (first, self.context.now + SHARED_HOLE_LIFETIME);
        repair.missing_ranges.insert(peer, (first, last));
        true
    }

    pub(super) fn run_repairs(&mut self) -> Result<(), StorageError> {
        while let Some(name) = self.service.repairs.rounds.pop_due(self.context.now) {
            let Some(mut repair) = self.service.repairs.groups.remove(&name) else { continue };
            repair.direct_peers.clear();
            repair.idle_round_count = if repair.missing_ranges.is_empty() { repair.idle_round_count + 1 } else { 0 };
            let destination_count = if self.is_backlogged() { 0 } else { self.multicast_batch(&name, &mut repair)? };
            if repair.idle_round_count < MAX_IDLE_ROUND_COUNT && self.state.groups.contains_key(&name) {
                let interval = MIN_ROUND_INTERVAL.max(ROUND_INTERVAL_PER_DESTINATION * destination_count);
                self.service.repairs.rounds.set(name.clone(), self.context.now + interval);
                self.service.repairs.groups.insert(name, repair);
            }
        }
        Ok(())
    }

    /// Returns the number of destinations.
    fn multicast_batch(&mut self, name: &GroupName, repair: &mut GroupRepair) -> Result<u32, StorageError> {
        let Some(group) = self.state.groups.get(name) else { return Ok(0) };
        repair.extend_sample_to_group(group);
        repair.extend_holes_to_hosts(self.context, group, &mut self.service.host_budgets.repairs);
        let requests = repair.list_requests(group, self.context.directory);
        let Some(range) = repair.choose_range(&requests, group.last_sequence) else { return Ok(0) };
        let batch = read_messages(&mut self.environment.disk, (name, group), range, MAX_BATCH_BYTES)?;
        let endpoints = repair.take_destinations(requests, (range.0, range.0 + batch.len() as u64 - 1));
        let destination_count = endpoints.len() as u32;
        let destinations = share_relays(endpoints.into_iter().collect(), name, self.context.now);
        let message = Broadcast::Repair {
            group: name.clone(),
            size_class: SizeClass::from_member_count(group.member_count),
            messages: batch.into_iter().map(|stored| stored.message).collect(),
        };
        self.environment.statistics.repair_multicast_count += 1;
        if 2 * destination_count as usize > group.member_count {
            self.expedite_checks(name);
        }
        self.hold_output(ShardOutput::Multicast { destinations, lane: Lane::Data, message }, None);
        Ok(destination_count)
    }
}
