//! Asks the shards for statuses, missing messages and confirmations, with a bound on the size of the answers in flight.

use super::live_priority::LivePriority;
use super::membership::{CursorState, Membership};
use super::table::Key;
use super::{Inbox, get_reliable_stride, precedes_accepted_loss};
use crate::outbox::Outbox;
use listcast_directory::{Context, DirectoryUpdate, SiteId};
use listcast_group::delivery::{Fetch, FetchAnswer, MessageBatch};
use listcast_group::protocol::{Message, ToShard};
use listcast_group::{GroupName, Sequence};
use listcast_wire::{Backoff, Endpoint, Lane, RoundTripEstimator, Time, Timers};
use rand::RngExt;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The answers in flight share this size. Holes in live traffic have as much again, so they wait for no backlog.
const WINDOW_BYTES: usize = 1 << 20;
/// The bounds on one group's share of the window, before [`FetchQueue::extra_share_bytes`].
const MIN_SHARE_BYTES: usize = 16 << 10;
const MAX_SHARE_BYTES: usize = 256 << 10;
/// A share exceeds `MAX_SHARE_BYTES` only as far as its answer arrives within this many round trips of the network, of which
/// the link is idle for one.
const ANSWER_ROUND_TRIP_COUNT: u32 = 10;
/// A confirmation of acks can wait for two answers.
const MAX_ANSWER_DURATION: Duration = Duration::from_secs(2);
/// With more in the buffers, a group with a backlog declines multicasts. Shared answers evict them from `WINDOW_BYTES` on.
const MAX_LIVE_BYTES: usize = WINDOW_BYTES - MAX_SHARE_BYTES;
/// While any backlog makes answers this late, every small group that fetches declines multicasts. They would wait at their
/// senders for the same link, and arrive after they have been fetched.
const SLOW_ANSWER_DELAY: Duration = Duration::from_millis(250);
/// The part of the window that an answer takes besides its messages.
const STATUS_BYTES: usize = 512;
const MAX_FETCHES_PER_FRAME: usize = 128;
/// The queued fetches that one flush handles. Those that cannot be sent do not fill the window, and may be millions.
const MAX_FLUSH_FETCH_COUNT: usize = 8192;
/// A timeout allows for a link of 32 Mbit/s.
const TRANSFER_TIME_PER_BYTE: Duration = Duration::from_nanos(250);
/// Buffered messages between two holes are fetched again if, at this time each, they take less than a round trip.
const REFETCH_TIME_PER_MESSAGE: Duration = Duration::from_millis(4);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);
/// If all members of a large group lack a message, they send 100,000 fetches a second until a multicast brings it.
const SPREAD_PER_MEMBER: Duration = Duration::from_micros(10);
/// The bounds on the pause after a primary has not answered, per live peer up to `MAX_PAUSE_PEER_COUNT`.
const MIN_PAUSE_PER_PEER: Duration = Duration::from_micros(50);
const MAX_PAUSE_PER_PEER: Duration = Duration::from_millis(2);
const MAX_PAUSE_PEER_COUNT: u32 = 4000;
/// Fewer messages of a large group do not fill the uplinks of its relays.
const MIN_BURST_LENGTH: u64 = 32;
const QUEUEING_PER_DOUBLING: Duration = Duration::from_millis(100);

/// What a group needs from its shard.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Need {
    /// The first and the last missing message.
    range: Option<(Sequence, Sequence)>,
    needs_commit: bool,
    /// Whether nothing is needed that a multicast could still bring.
    is_hole: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The messages up to this sequence may still arrive by multicast.
    Delayed(Sequence),
    Queued,
    /// It is in [`FetchQueue::parked`], among the holes if this is true.
    Parked(bool),
    InFlight,
    BackingOff,
}

/// A fetch across its repetitions.
struct PendingFetch {
    id: u64,
    phase: Phase,
    backoff: Backoff,
    /// The last transmission, and the time of the first.
    request: Option<(Need, Endpoint)>,
    start_time: Time,
    /// The size limit of the last transmission's answer.
    max_bytes: u32,
    /// Its part of the window.
    byte_count: usize,
}

/// Holds back all fetches for one primary.
#[derive(Default)]
struct Pause {
    backoff: Backoff,
    end_time: Time,
}

impl Pause {
    fn restart(&mut self, context: &Context) {
        let peer_count = MAX_PAUSE_PEER_COUNT.min(context.directory.live_peer_count() as u32);
        self.end_time =
            context.now + self.backoff.next_delay(MIN_PAUSE_PER_PEER * peer_count, MAX_PAUSE_PER_PEER * peer_count);
    }
}

#[derive(Default)]
pub(super) struct FetchQueue {
    pending: FxHashMap<Key, PendingFetch>,
    /// Holes, and all other fetches. They may hold groups that have left [`Phase::Queued`].
    holes: VecDeque<Key>,
    backlogs: VecDeque<Key>,
    timers: Timers<Key>,
    /// The primaries that have not answered since a timeout.
    pauses: FxHashMap<Endpoint, Pause>,
    /// The other fetches and the holes that were due during a primary's pause. They leave only as the window has room, so
    /// a pause costs the same however many wait. They may hold groups that have left [`Phase::Parked`].
    parked: BTreeMap<Endpoint, [VecDeque<Key>; 2]>,
    /// Lets each of those queues and the common one go first in turn.
    turn_count: usize,
    /// When a queued or parked fetch needs a flush that no answer would cause.
    resume_time: Option<Time>,
    in_flight_bytes: usize,
    fetch_count: u64,
    /// An answer has recently been large or ended at its size limit, if the current time is before this one.
    backlog_end_time: Time,
    round_trip: RoundTripEstimator,
    /// Added to `MAX_SHARE_BYTES`. A group gets one answer per round trip, which on a long path must still exceed its live traffic.
    extra_share_bytes: usize,
    pub live_priority: LivePriority,
}

impl FetchQueue {
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.timers.get_earliest().into_iter().chain(self.resume_time).min()
    }

    pub fn cancel_all(&mut self) {
        let Self { fetch_count, round_trip, extra_share_bytes, live_priority, .. } = *self;
        *self = Self { fetch_count, round_trip, extra_share_bytes, live_priority, ..Self::default() };
    }

    /// Adapts `extra_share_bytes` to the duration of the fetch of `key`, whose answer has ended at its size limit.
    fn resize_share(&mut self, context: &Context, key: Key, primary: Endpoint) {
        let fetch = &self.pending[&key];
        let target_duration = context.get_round_trip(primary).smoothed_time() * ANSWER_ROUND_TRIP_COUNT;
        let target_duration = target_duration.min(MAX_ANSWER_DURATION);
        let factor = target_duration.div_duration_f32(context.now - fetch.start_time).min(2.0);
        self.extra_share_bytes = ((fetch.max_bytes as f32 * factor) as usize).saturating_sub(MAX_SHARE_BYTES);
    }

    pub fn cancel_fetch(&mut self, key: Key) {
        let Some(fetch) = self.pending.remove(&key) else { return };
        self.in_flight_bytes -= fetch.byte_count;
        self.timers.cancel(&key);
        if self.pending.is_empty() {
            self.cancel_all();
        }
    }

    /// Moves the fetch of a group to `phase` until `deadline`, and releases its part of the window.
    fn set_phase(&mut self, key: Key, phase: Phase, deadline: Option<Time>) -> &mut PendingFetch {
        match deadline {
            Some(deadline) => self.timers.set(key, deadline),
            None => self.timers.cancel(&key),
        }
        let fetch = self.pending.entry(key).or_insert_with(|| {
            self.fetch_count += 1;
            let (id, backoff) = (self.fetch_count, Backoff::default());
            PendingFetch { id, phase, backoff, request: None, start_time: Time::default(), max_bytes: 0, byte_count: 0 }
        });
        self.in_flight_bytes -= std::mem::take(&mut fetch.byte_count);
        fetch.phase = phase;
        fetch
    }

    fn queue_fetch(&mut self, key: Key, is_hole: bool) {
        self.set_phase(key, Phase::Queued, None);
        if is_hole { &mut self.holes } else { &mut self.backlogs }.push_back(key);
    }

    /// Returns the next fetch that the window has room for, and whether it was queued as a hole.
    fn pop_queued_group(&mut self, now: Time, can_fetch_backlog: bool) -> Option<(Key, bool)> {
        loop {
            let hole = (self.in_flight_bytes < 2 * WINDOW_BYTES).then(|| self.pop_key(now, true)).flatten();
            let backlog_bytes = if self.live_priority.is_yielding() { MAX_SHARE_BYTES } else { WINDOW_BYTES };
            let can_fetch_backlog = can_fetch_backlog
                && self.in_flight_bytes < backlog_bytes
                && self.live_priority.get_pause_end(now).is_none();
            let key = hole.or_else(|| can_fetch_backlog.then(|| self.pop_key(now, false))?)?;
            if self.pending.get(&key).is_some_and(|fetch| matches!(fetch.phase, Phase::Queued | Phase::Parked(_))) {
                return Some((key, hole.is_some()));
            }
        }
    }

    fn pop_key(&mut self, now: Time, is_hole: bool) -> Option<Key> {
        let common = if is_hole { &mut self.holes } else { &mut self.backlogs };
        if self.parked.is_empty() {
            return common.pop_front();
        }
        let is_open = |primary: &Endpoint| self.pauses.get(primary).is_none_or(|pause| pause.end_time <= now);
        let parked = self.parked.iter_mut().filter(|(primary, _)| is_open(primary));
        let queues = parked.map(|(_, queues)| &mut queues[usize::from(is_hole)]).chain([common]);
        let mut queues: Vec<_> = queues.filter(|queue| !queue.is_empty()).collect();
        let index = self.turn_count.checked_rem(queues.len())?;
        self.turn_count = self.turn_count.wrapping_add(1);
        queues[index].pop_front()
    }
}

fn needs_current_status(membership: &Membership) -> bool {
    membership.cursor_state == CursorState::Unverified || membership.is_outdated()
}

impl Inbox {
    /// Returns whether a backlog is being fetched at a rate that the round-trip time limits.
    pub fn is_catching_up(&self) -> bool {
        self.fetches.in_flight_bytes >= MAX_SHARE_BYTES
    }

    /// While the sink has room, the buffered messages wait for a fetch, so they must not prevent it.
    fn has_room_for_messages(&self) -> bool {
        self.subscriber.is_none_or(|subscriber| !subscriber.is_full) || self.buffers.get_byte_count() < WINDOW_BYTES
    }

    fn find_missing_range(&self, key: Key) -> Option<(Sequence, Sequence)> {
        let membership = &self.table.entries[key];
        if !membership.has_status() {
            // The shard skips what is not owed, so the status and the messages take one round trip together.
            let last = membership.head.max(membership.announced_sequence);
            return self.buffers.find_missing_range(key, membership.delivered.sequence.checked_add(1)?, last);
        }
        let mut after = 0;
        loop {
            let (first, last) = membership.find_owed_range(after)?;
            match self.buffers.find_missing_range(key, first, last) {
                None => after = last,
                range => return range,
            }
        }
    }

    /// Returns the end of the holes that closely follow the one that ends at `last`. Each would otherwise take a round trip.
    fn join_holes(&self, context: &Context, key: Key, mut last: Sequence, primary: Endpoint) -> Sequence {
        let (membership, round_trip) = (&self.table.entries[key], context.get_round_trip(primary));
        let max_distance = round_trip.smoothed_time().div_duration_f32(REFETCH_TIME_PER_MESSAGE) as u64;
        while round_trip.has_sample()
            && !membership.size_class.is_large()
            && last < membership.head
            && let Some((first, next_last)) = self.buffers.find_missing_range(key, last + 1, membership.head)
            && first - last <= max_distance
        {
            last = next_last;
        }
        last
    }

    fn find_need(&self, key: Key) -> Option<Need> {
        let membership = &self.table.entries[key];
        let range = self
            .subscriber
            .filter(|_| !membership.get_rare_fields().is_paused)
            .and_then(|_| self.find_missing_range(key));
        let is_awaited = needs_current_status(membership) || self.acks.needs_confirmation(key);
        let lacks_status = membership.lacks_status();
        let is_hole = !is_awaited
            && (!lacks_status || membership.size_class.is_large())
            && range.is_none_or(|(first, _)| first > membership.announced_sequence);
        let needs_commit = is_awaited || lacks_status;
        (needs_commit || range.is_some()).then_some(Need { range, needs_commit, is_hole })
    }

    /// Returns whether a confirmation of acks waits for the messages that are on their way from `primary`. Its answer would
    /// queue behind them, and bring them again.
    fn is_commit_deferred(&self, context: &Context, key: Key, primary: Endpoint) -> bool {
        let (membership, fetch) = (&self.table.entries[key], &self.fetches.pending[&key]);
        fetch.request.is_some_and(|(old, previous)| !old.needs_commit && previous == primary)
            && fetch.max_bytes as usize >= MIN_SHARE_BYTES
            && context.now - fetch.start_time < 2 * MAX_ANSWER_DURATION
            && !(needs_current_status(membership) || membership.lacks_status() || self.acks.is_draining)
    }

    /// Starts, restarts or cancels the fetch of a group that has changed.
    pub(super) fn schedule_fetch(&mut self, context: &Context, key: Key) {
        let Some(need) = self.find_need(key) else { return self.fetches.cancel_fetch(key) };
        let get_first = |need: Need| need.range.map(|(first, _)| first);
        let requested = self.fetches.pending.get(&key).and_then(|fetch| fetch.request);
        // A late multicast may bring the start of a backlog, whose answer still has the rest.
        let is_obsolete = |old: Need| match old.range.zip(need.range).filter(|_| !old.is_hole) {
            Some(((old_first, old_last), (first, _))) => !(old_first..=old_last).contains(&first),
            None => get_first(old) != get_first(need),
        };
        let needs_commit =
            need.needs_commit && !requested.is_some_and(|(_, primary)| self.is_commit_deferred(context, key, primary));
        if requested.is_some_and(|(old, _)| !old.needs_commit && (needs_commit || is_obsolete(old))) {
            self.fetches.cancel_fetch(key);
        }
        // A confirmation must not wait for the subscriber, nor a live message for a backlog.
        let membership = &self.table.entries[key];
        let is_urgent =
            self.acks.needs_confirmation(key) || (need.needs_commit && membership.head > membership.announced_sequence);
        match self.fetches.pending.get(&key).map(|fetch| fetch.phase) {
            None if need.is_hole => self.delay_fetch(context, key),
            None | Some(Phase::Delayed(_)) if !need.is_hole => self.fetches.queue_fetch(key, is_urgent),
            Some(Phase::Parked(false)) if is_urgent => self.fetches.queue_fetch(key, true),
            Some(Phase::Queued) if is_urgent && self.fetches.holes.len() < 2 * self.fetches.pending.len() => {
                self.fetches.holes.push_back(key);
            }
            _ => {}
        }
    }

    /// Returns a random delay that keeps the fetches of a large group apart. Under overload, messages are late rather
    /// than lost, so queueing and unanswered fetches widen it.
    fn choose_spread_delay(&mut self, context: &Context, key: Key) -> Duration {
        let spread = SPREAD_PER_MEMBER * self.table.entries[key].size_class.get_member_count();
        let attempt_count = self.fetches.pending.get(&key).map_or(0, |fetch| fetch.backoff.attempt_count());
        let doubling_count =
            attempt_count + context.network.queueing_delay.div_duration_f32(QUEUEING_PER_DOUBLING) as u32;
        Backoff::compute_delay(spread, 8 * spread, doubling_count).mul_f32(self.rng.random())
    }

    /// Waits for as long as one sender's multicast can be behind another's.
    fn delay_fetch(&mut self, context: &Context, key: Key) {
        let sites = (0..context.directory.site_count()).map(|index| SiteId(index as u16));
        let skew = sites.map(|site| context.network.get_round_trip(site).get_timeout()).max().unwrap_or_default();
        let membership = &self.table.entries[key];
        let (head, hop_count) = (membership.head, 1 + membership.size_class.get_member_count().ilog(16));
        // No multicast brings a status.
        let hop_count = if membership.lacks_status() { 0 } else { hop_count };
        let delay = (skew + context.network.queueing_delay) * hop_count + self.choose_spread_delay(context, key);
        self.fetches.set_phase(key, Phase::Delayed(head), Some(context.now + delay));
    }

    /// Returns whether the messages behind the hole at `first` have tripled since the head was `awaited`. The missing one is
    /// then probably queued among them at a relay. A steady stream causes that only once.
    fn is_burst_running(&self, key: Key, first: Sequence, awaited: Sequence) -> bool {
        let membership = &self.table.entries[key];
        membership.size_class.is_large()
            && membership.head.saturating_sub(awaited) / 2 >= (awaited - first).max(MIN_BURST_LENGTH / 2)
    }

    fn back_off(&mut self, context: &Context, key: Key) {
        let (base, spread_delay) = (self.fetches.round_trip.get_timeout(), self.choose_spread_delay(context, key));
        let delay = self.fetches.set_phase(key, Phase::BackingOff, None).backoff.next_delay(base / 4, MAX_RETRY_DELAY);
        self.fetches.timers.set(key, context.now + delay + spread_delay);
    }

    fn handle_fetch_timeout(&mut self, context: &Context, key: Key) {
        // A primary may leave the fetch of a hole in a large group unanswered, and multicast the messages.
        let expects_answer = |need: Need| !need.is_hole || !self.table.entries[key].size_class.is_large();
        if let Some((_, primary)) = self.fetches.pending[&key].request.filter(|&(need, _)| expects_answer(need))
            && !self.fetches.pauses.contains_key(&primary)
        {
            self.fetches.pauses.entry(primary).or_default().restart(context);
        }
        self.back_off(context, key);
    }

    fn run_fetch_timers(&mut self, context: &Context) {
        while let Some(key) = self.fetches.timers.pop_due(context.now) {
            match (self.fetches.pending[&key].phase, self.find_need(key)) {
                (_, None) => self.fetches.cancel_fetch(key),
                (Phase::InFlight, _) => self.handle_fetch_timeout(context, key),
                (Phase::Delayed(awaited), Some(Need { range: Some((first, _)), needs_commit: false, .. }))
                    if first > awaited
                        || self.fetches.live_priority.get_pause_end(context.now).is_some()
                        || self.is_burst_running(key, first, awaited) =>
                {
                    self.delay_fetch(context, key);
                }
                (_, Some(need)) => self.fetches.queue_fetch(key, need.is_hole || self.acks.needs_confirmation(key)),
            }
        }
    }

    pub(super) fn send_fetches(&mut self, context: &Context, outbox: &mut Outbox) {
        self.fetches.live_priority.remove_expired_pause(context.now);
        self.run_fetch_timers(context);
        let mut frames: BTreeMap<(Endpoint, bool), Vec<Fetch>> = BTreeMap::new();
        let send_frame = |outbox: &mut Outbox, (primary, is_repeat): (Endpoint, bool), fetches: Vec<Fetch>| {
            outbox.statistics.fetch_count += fetches.len() as u64;
            outbox.send_to_shard(primary, Lane::select_for_attempt(is_repeat.into()), ToShard::Fetches(fetches));
        };
        let mut remaining_count = MAX_FLUSH_FETCH_COUNT;
        while remaining_count > 0
            && let Some((key, is_hole)) = self.fetches.pop_queued_group(context.now, self.has_room_for_messages())
        {
            remaining_count -= 1;
            let (Some(need), Some(primary)) =
                (self.find_need(key), outbox.find_primary(context, &self.table.entries[key].name))
            else {
                self.back_off(context, key);
                continue;
            };
            if self.fetches.pauses.get(&primary).is_some_and(|pause| pause.end_time > context.now) {
                self.fetches.set_phase(key, Phase::Parked(is_hole), None);
                self.fetches.parked.entry(primary).or_default()[usize::from(is_hole)].push_back(key);
                continue;
            }
            let stride = get_reliable_stride(context).max(self.table.entries[key].size_class.get_report_stride());
            let fetch = &self.fetches.pending[&key];
            let route = (primary, fetch.request.is_some() && fetch.backoff.attempt_count().is_multiple_of(stride));
            let frame = frames.entry(route).or_default();
            frame.push(self.start_fetch(context, key, need, primary));
            if frame.len() == MAX_FETCHES_PER_FRAME {
                send_frame(outbox, route, std::mem::take(frame));
            }
        }
        for (route @ (primary, _), fetches) in frames {
            if let Some(pause) = self.fetches.pauses.get_mut(&primary).filter(|pause| pause.end_time <= context.now) {
                pause.restart(context);
            }
            if !fetches.is_empty() {
                send_frame(outbox, route, fetches);
            }
        }
        let FetchQueue { parked, pauses, resume_time, live_priority, .. } = &mut self.fetches;
        parked.retain(|_, queues| queues.iter().any(|queue| !queue.is_empty()));
        let end_times = parked.keys().filter_map(|primary| Some(pauses.get(primary)?.end_time));
        let end_time =
            end_times.filter(|&time| time > context.now).chain(live_priority.get_pause_end(context.now)).min();
        *resume_time = if remaining_count == 0 { Some(context.now) } else { end_time };
    }

    fn start_fetch(&mut self, context: &Context, key: Key, need: Need, primary: Endpoint) -> Fetch {
        let need = Need { needs_commit: need.needs_commit && !self.is_commit_deferred(context, key, primary), ..need };
        // The answer to an earlier transmission must not be taken for one that follows a commit.
        if need.needs_commit && self.fetches.pending[&key].request.is_some_and(|(old, _)| !old.needs_commit) {
            self.fetches.cancel_fetch(key);
            self.fetches.set_phase(key, Phase::Queued, None);
        }
        let range = need.range.filter(|_| self.has_room_for_messages() || need.is_hole && self.can_buffer_multicast());
        let (after, through) =
            range.map_or((0, 0), |(first, last)| (first - 1, self.join_holes(context, key, last, primary)));
        let queue = &mut self.fetches;
        // An answer has at least one message, whatever its limit.
        let message_bytes = WINDOW_BYTES.min(context.directory.settings().max_payload_bytes as usize);
        let max_share_bytes = MAX_SHARE_BYTES + queue.extra_share_bytes;
        let share_bytes =
            (WINDOW_BYTES / queue.pending.len()).clamp(MIN_SHARE_BYTES, max_share_bytes).max(message_bytes);
        let max_bytes = (through - after).saturating_mul((message_bytes + STATUS_BYTES) as u64).min(share_bytes as u64);
        let is_backlog = !need.is_hole && max_bytes == share_bytes as u64;
        let max_live_bytes = MAX_LIVE_BYTES + queue.live_priority.get_extra_buffer_bytes();
        let is_link_slow = context.now < queue.backlog_end_time
            && !queue.live_priority.is_yielding()
            && queue.round_trip.smoothed_time() >= context.get_round_trip(primary).smoothed_time() + SLOW_ANSWER_DELAY
            && !self.table.entries[key].size_class.is_large();
        let byte_count = max_bytes as usize + STATUS_BYTES;
        let timeout = queue.round_trip.get_timeout().max(2 * context.get_round_trip(primary).get_timeout())
            + TRANSFER_TIME_PER_BYTE * (queue.in_flight_bytes + byte_count) as u32;
        let fetch = queue.set_phase(key, Phase::InFlight, Some(context.now + timeout));
        if fetch.request.replace((need, primary)).is_none_or(|(_, previous)| previous != primary) {
            fetch.start_time = context.now;
        }
        (fetch.max_bytes, fetch.byte_count) = (max_bytes as u32, byte_count);
        let id = fetch.id;
        queue.in_flight_bytes += byte_count;
        let report = self.create_report(context, key);
        Fetch {
            id,
            report,
            after,
            through,
            max_bytes: max_bytes as u32,
            needs_commit: need.needs_commit,
            declines_multicasts: is_link_slow || (is_backlog && self.buffers.get_byte_count() >= max_live_bytes),
        }
    }

    pub fn handle_answer(&mut self, context: &Context, answer: FetchAnswer) {
        let FetchAnswer { id, status, batch, lost_range } = answer;
        // The answer to a cancelled fetch may come from a deposed primary, or predate the subscription.
        let Some(key) = self.table.find_key(status.group.as_str()) else { return };
        let Some(fetch) = self.fetches.pending.get(&key).filter(|fetch| fetch.id == id) else { return };
        let Some((requested, primary)) = fetch.request else { return };
        if precedes_accepted_loss(context, &status) {
            return self.back_off(context, key);
        }
        // One sample can only double the timeout, so that an outage does not leave a long one behind.
        let sample = (context.now - fetch.start_time).min(2 * self.fetches.round_trip.get_timeout());
        self.fetches.round_trip.add_sample(sample.min(MAX_RETRY_DELAY));
        self.fetches.live_priority.record_answer(context.now, sample.min(MAX_ANSWER_DURATION));
        let is_truncated = !batch.messages.is_empty() && requested.range.is_some_and(|(_, last)| batch.through < last);
        if is_truncated || batch.messages.iter().map(Message::get_size).sum::<usize>() >= WINDOW_BYTES / 2 {
            self.fetches.backlog_end_time = context.now + self.fetches.round_trip.get_timeout();
        }
        if is_truncated {
            self.fetches.resize_share(context, key, primary);
        }
        self.fetches.pauses.remove(&primary);
        let membership = &mut self.table.entries[key];
        let previous_state = (membership.has_status(), membership.saved, membership.get_rare_fields().lost_range);
        membership.update_rare_fields(|fields| (fields.is_outdated, fields.lost_range) = (false, lost_range));
        membership.apply_status(status);
        // Multicasts of the messages after a hole may still be on their way.
        let through = requested.range.filter(|_| requested.is_hole).map_or(membership.head, |(_, last)| last);
        membership.announced_sequence = membership.announced_sequence.max(through);
        self.reports.queue_report(context, key, membership);
        self.verify_inputs(context, key, requested.needs_commit);
        self.buffer_batch(key, batch);
        let membership = &self.table.entries[key];
        if self.find_need(key) == Some(requested)
            && (membership.has_status(), membership.saved, lost_range) == previous_state
        {
            self.back_off(context, key);
        } else {
            self.fetches.cancel_fetch(key);
        }
    }

    /// Takes `batch` as the answer to the fetch of its group, and confirms it with the next fetch.
    pub(super) fn handle_shared_answer(&mut self, context: &Context, key: Key, batch: MessageBatch) {
        let request = self.fetches.pending.get(&key).and_then(|fetch| fetch.request);
        let Some((Need { range: Some((_, last)), .. }, primary)) = request
            .filter(|(need, _)| need.range.is_some_and(|(first, _)| batch.after < first && first <= batch.through))
        else {
            return self.buffer_multicast(key, batch);
        };
        let membership = &mut self.table.entries[key];
        membership.announced_sequence = membership.announced_sequence.max(last);
        if batch.through < last {
            self.fetches.resize_share(context, key, primary);
        }
        self.fetches.pauses.remove(&primary);
        self.fetches.cancel_fetch(key);
        self.buffer_batch(key, batch);
        // Live messages that are far ahead would take the room of the next batch, and later batches bring them anyway.
        if let Some((first, _)) = self.find_missing_range(key).filter(|_| self.buffers.get_byte_count() >= WINDOW_BYTES)
        {
            self.buffers.discard_after(key, first);
        }
        self.fetches.queue_fetch(key, true);
    }

    /// Repeats a fetch soon that its receiver could not serve.
    pub fn handle_redirect(&mut self, context: &Context, group: &GroupName) {
        let is_in_flight =
            |key: &Key| self.fetches.pending.get(key).is_some_and(|fetch| fetch.phase == Phase::InFlight);
        if let Some(key) = self.table.find_key(group.as_str()).filter(is_in_flight) {
            if let Some((_, primary)) = self.fetches.pending[&key].request {
                self.fetches.pauses.remove(&primary);
            }
            self.back_off(context, key);
        }
    }

    /// Repeats the fetches whose primary has changed.
    pub fn reroute_fetches(&mut self, context: &Context, outbox: &Outbox, update: &DirectoryUpdate) {
        if update.shards.is_empty() && !update.is_reset {
            return;
        }
        self.repeat_recent_reports(context, update);
        for [mut backlogs, mut holes] in std::mem::take(&mut self.fetches.parked).into_values() {
            self.fetches.backlogs.append(&mut backlogs);
            self.fetches.holes.append(&mut holes);
        }
        let mut keys = Vec::new();
        for (&key, fetch) in &mut self.fetches.pending {
            if matches!(fetch.phase, Phase::InFlight | Phase::BackingOff)
                && let Some(primary) = outbox.find_primary(context, &self.table.entries[key].name)
                && fetch.request.is_none_or(|(_, previous)| previous != primary)
            {
                fetch.backoff.reset();
                keys.push(key);
            }
        }
        keys.into_iter().for_each(|key| self.back_off(context, key));
    }
}
