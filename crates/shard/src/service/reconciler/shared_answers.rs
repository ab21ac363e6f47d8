//! Answers the members that do not gain on their group by multicast, so that a site's link and the primary carry each
//! message once for all of them.
//!
//! One batch per group, site and [`RateClass`] is on its way at a time. The rearmost members get most of the time, and their
//! batch ends where the next members wait, so all converge on one position. See `journal/bug-803-members-never-catch-up.md`.

use super::RECIPIENT_COST_BYTES;
use super::fetches::{MAX_ANSWER_BYTES, TURN_BYTES};
use super::reads::Purpose;
use super::turn_queue::Process;
use crate::service::Server;
use listcast_directory::SiteId;
use listcast_group::delivery::{Broadcast, Fetch, MessageBatch};
use listcast_group::{GroupName, Sequence};
use listcast_wire::{DestinationSet, PeerId, Time, Timers};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A member that lacks fewer messages is answered directly.
const MIN_LAG_COUNT: u64 = 16;
/// A member's rate is measured whenever its fetches have taken this time. It excludes the waits for a turn, and is relative
/// to the rate at which the group saves messages.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A member shares answers once its rate is lower.
const MIN_DIRECT_RATE: f32 = 1.5;
/// Rates that differ by less than this factor may be those of one bottleneck.
const MIN_RATE_RATIO: f32 = 1.5;
/// A member is forgotten after this time without a fetch, which exceeds its longest backoff.
const READER_LIFETIME: Duration = Duration::from_secs(30);
/// A member that shares answers and is further behind discards live messages.
const MAX_BUFFERED_LAG_BYTES: u64 = (1 << 20) - TURN_BYTES as u64;
/// Further members are answered directly.
const MAX_READER_COUNT: usize = 1 << 16;
/// The rearmost members get this many times the time of all others.
const REAR_WEIGHT: f32 = 3.0;
/// Once half of a batch's recipients have it, the others have as long again, and this much more.
const STRAGGLER_DELAY: Duration = Duration::from_millis(25);
/// The bounds on the wait for that half.
const MIN_TURN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TURN_TIMEOUT: Duration = Duration::from_secs(16);

/// Members take turns only within a class, so that they do not wait for one with a slower link. The classes' batches compete
/// for a common bottleneck, so its members must have one class, however low their rate is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum RateClass {
    VerySlow,
    Slow,
    Medium,
    Fast,
}

const DESCENDING_CLASSES: [RateClass; 4] = [RateClass::Fast, RateClass::Medium, RateClass::Slow, RateClass::VerySlow];

pub(super) type SiteKey = (GroupName, SiteId, RateClass);

/// The start of a measurement of a member's rate.
#[derive(Clone, Copy, Default)]
struct RateSample {
    start_time: Time,
    after: Sequence,
    last_sequence: Sequence,
    /// For how long the member has waited for its turns since.
    wait_duration: Duration,
}

impl RateSample {
    /// Returns the rate that the member has had until `next`, unless the sample is too short.
    fn measure_rate(&self, next: &Self) -> Option<f32> {
        let duration = next.start_time - self.start_time;
        let fetch_duration = duration.saturating_sub(self.wait_duration);
        let saved_count =
            next.last_sequence.saturating_sub(self.last_sequence) as f32 * fetch_duration.div_duration_f32(duration);
        let fetched_count = next.after.saturating_sub(self.after) as f32;
        let rate = if saved_count > 0.0 { fetched_count / saved_count } else { f32::INFINITY };
        (fetch_duration >= SAMPLE_INTERVAL).then_some(rate)
    }
}

/// A member that is behind.
#[derive(Default)]
struct Reader {
    sample: RateSample,
    is_sharing: bool,
    /// Its latest rate since `is_sharing`, or 0.
    rate: f32,
    fetch_time: Time,
    /// The `after`, `through` and `max_bytes` of its unanswered fetch.
    request: Option<(Sequence, Sequence, u32)>,
    /// Since when it has had a `request`.
    request_time: Time,
    /// The `after` of its latest fetch.
    position: Sequence,
    /// Its part of the time of the batches that it has received.
    service_time: Duration,
}

/// A batch that is being read or is on its way.
struct Turn {
    start_time: Time,
    deadline: Time,
    after: Sequence,
    is_rear: bool,
    recipients: Vec<PeerId>,
    /// The recipients that have not confirmed it, and the number that have but have no room for the next.
    unconfirmed: BTreeSet<PeerId>,
    full_count: usize,
    /// Whether a recipient has asked for it again, and so is not gone.
    is_awaited: bool,
}

#[derive(Default)]
struct SiteReaders {
    readers: BTreeMap<PeerId, Reader>,
    /// The number of `readers` that share answers.
    sharing_count: usize,
    turn: Option<Turn>,
    turn_timeout: Duration,
    /// While this is positive the others wait for the rearmost members, and otherwise these wait for the others.
    rear_credit_seconds: f32,
}

#[derive(Default)]
pub(super) struct SharedAnswers {
    sites: FxHashMap<SiteKey, SiteReaders>,
    reader_count: usize,
    pub timers: Timers<SiteKey>,
}

impl Reader {
    /// Returns the result of the running sample, if `next` completes it. A repeated fetch completes none, because a part of
    /// its answer may have arrived.
    fn measure_rate(&self, next: &RateSample) -> Option<f32> {
        self.sample.measure_rate(next).filter(|_| !self.is_sharing || next.after != self.position)
    }

    fn record_rate(&mut self, rate: f32, next: RateSample) {
        match self.is_sharing {
            // A member that has almost caught up is limited by its group, not by its link.
            true if next.after >= self.sample.last_sequence => self.rate = self.rate.max(rate),
            true => self.rate = rate,
            false => self.is_sharing = rate < MIN_DIRECT_RATE,
        }
        self.sample = next;
    }
}

impl Turn {
    /// Returns whether `fetch` of `peer` asks for this batch. Any other fetch of a recipient confirms it.
    fn record_fetch(&mut self, now: Time, peer: PeerId, fetch: &Fetch) -> bool {
        if self.unconfirmed.contains(&peer) && fetch.after == self.after && fetch.max_bytes > 0 {
            self.is_awaited = true;
            return true;
        }
        if self.unconfirmed.remove(&peer) {
            self.full_count += usize::from(fetch.max_bytes == 0);
            if self.unconfirmed.is_empty() && self.full_count == 0 {
                self.deadline = now;
            } else if 2 * self.unconfirmed.len() <= self.recipients.len() {
                self.deadline = self.deadline.min(now + (now - self.start_time) + STRAGGLER_DELAY);
            }
        }
        false
    }
}

impl SiteReaders {
    /// Adds `reader` with its `fetch`, and returns whether a shared answer takes the place of the answer.
    fn insert_reader(&mut self, now: Time, peer: PeerId, reader: Reader, fetch: &Fetch) -> bool {
        self.sharing_count += usize::from(reader.is_sharing);
        let is_shared = reader.is_sharing && self.sharing_count > 1 && !fetch.needs_commit;
        let request = is_shared.then_some((fetch.after, fetch.through, fetch.max_bytes));
        let request_time = reader.request.map_or(now, |_| reader.request_time);
        self.readers.insert(peer, Reader { fetch_time: now, request, request_time, position: fetch.after, ..reader });
        is_shared
    }

    fn remove_reader(&mut self, peer: PeerId) -> Option<Reader> {
        self.readers.remove(&peer).inspect(|reader| self.sharing_count -= usize::from(reader.is_sharing))
    }

    fn finish_turn(&mut self, now: Time) {
        let Some(turn) = self.turn.take() else { return };
        let duration = now - turn.start_time;
        if turn.unconfirmed.len() < turn.recipients.len() || turn.is_awaited {
            self.turn_timeout = 4 * duration;
        }
        // One batch of a slow member may exceed its side's share by far, which the other side then gets in full.
        let seconds = duration.as_secs_f32();
        self.rear_credit_seconds = match turn.is_rear {
            true => self.rear_credit_seconds.max(0.0) - seconds,
            false => self.rear_credit_seconds.min(0.0) + REAR_WEIGHT * seconds,
        };
        for peer in &turn.recipients {
            self.readers.entry(*peer).and_modify(|next| next.service_time += duration / turn.recipients.len() as u32);
        }
    }

    /// Starts the next turn, and returns the first and the last sequence and the size of its batch.
    fn start_turn(&mut self, now: Time) -> Option<((Sequence, Sequence), u32)> {
        let requests = || self.readers.iter().filter_map(|(&peer, reader)| Some((peer, reader.request?, reader)));
        let rear_after = requests().map(|(_, (after, ..), _)| after).min()?;
        let others = requests().filter(|&(_, (after, ..), _)| after != rear_after && self.rear_credit_seconds <= 0.0);
        let after = others.min_by_key(|(.., reader)| reader.service_time).map_or(rear_after, |(_, next, _)| next.0);
        let (mut recipients, mut last, mut max_bytes) = (Vec::new(), Sequence::MAX, 0);
        for (peer, (other_after, through, other_max_bytes), _) in requests().filter(|(_, next, _)| next.0 >= after) {
            if other_after == after {
                recipients.push(peer);
                (last, max_bytes) = (last.min(through), max_bytes.max(other_max_bytes));
            } else {
                last = last.min(other_after);
            }
        }
        for peer in &recipients {
            self.readers.entry(*peer).and_modify(|reader| {
                reader.request = None;
                reader.sample.wait_duration += now - reader.request_time;
            });
        }
        self.turn = Some(Turn {
            start_time: now,
            deadline: now + self.turn_timeout.clamp(MIN_TURN_TIMEOUT, MAX_TURN_TIMEOUT),
            after,
            is_rear: after == rear_after,
            unconfirmed: recipients.iter().copied().collect(),
            recipients,
            full_count: 0,
            is_awaited: false,
        });
        Some(((after + 1, last), max_bytes))
    }
}

impl SharedAnswers {
    /// Returns whether a shared answer takes the place of the answer to `fetch`. `through` is the last message that such an
    /// answer may have, or `None` if `peer` is answered directly.
    fn record_fetch(
        &mut self,
        now: Time,
        (peer, site): (PeerId, SiteId),
        fetch: &Fetch,
        through: Option<Sequence>,
        last_sequence: Sequence,
    ) -> bool {
        let create_key = |class| (fetch.report.group.clone(), site, class);
        let has_peer = |key: &SiteKey| self.sites.get(key).is_some_and(|site| site.readers.contains_key(&peer));
        let key = DESCENDING_CLASSES.into_iter().map(create_key).find(has_peer);
        let mut key = key.unwrap_or_else(|| create_key(RateClass::Fast));
        let sample = RateSample { start_time: now, after: fetch.after, last_sequence, wait_duration: Duration::ZERO };
        let reader = self.sites.get(&key).and_then(|site| site.readers.get(&peer)).filter(|_| through.is_some());
        let rate = reader.and_then(|reader| reader.measure_rate(&sample));
        // Direct answers compete for the link, so their rate says nothing about that of shared ones.
        let shared_rate = rate.filter(|_| reader.is_some_and(|reader| reader.is_sharing));
        let class = shared_rate.map_or(key.2, |rate| self.classify_rate(create_key, peer, rate));
        let (has_capacity, mut moved) = (self.reader_count < MAX_READER_COUNT, None);
        let fetch = &Fetch { through: through.unwrap_or(fetch.through), ..fetch.clone() };
        let insert_reader = |site: &mut SiteReaders, reader| {
            let is_shared = site.insert_reader(now, peer, reader, fetch);
            (is_shared, is_shared)
        };
        let is_shared = self.update_site(now, &key, |site| {
            if site.turn.as_mut().is_some_and(|turn| turn.record_fetch(now, peer, fetch)) && !fetch.needs_commit {
                return (true, false);
            }
            let mut reader = if fetch.max_bytes > 0 { site.remove_reader(peer) } else { None };
            if let Some((reader, rate)) = reader.as_mut().zip(rate) {
                reader.record_rate(rate, sample);
            }
            match reader {
                Some(reader) if class != key.2 => {
                    // The timeout may have been measured on this reader.
                    (moved, site.turn_timeout) = (Some(reader), Duration::ZERO);
                }
                Some(reader) if through.is_some() => return insert_reader(site, reader),
                None if through.is_some() && has_capacity => {
                    return insert_reader(site, Reader { sample, ..Reader::default() });
                }
                _ => {}
            }
            (false, false)
        });
        let Some(reader) = moved else { return is_shared };
        key.2 = class;
        self.update_site(now, &key, |site| insert_reader(site, reader))
    }

    /// Returns the highest class in which no other member exceeds the `rate` of `peer` by [`MIN_RATE_RATIO`].
    fn classify_rate(&self, create_key: impl Fn(RateClass) -> SiteKey, peer: PeerId, rate: f32) -> RateClass {
        let get_max_rate = |class| {
            let readers = self.sites.get(&create_key(class)).into_iter().flat_map(|site| &site.readers);
            readers.filter(|&(&other, _)| other != peer).map(|(_, reader)| reader.rate).fold(0.0, f32::max)
        };
        let is_suitable = |&class: &RateClass| rate >= 1.0 || get_max_rate(class) <= MIN_RATE_RATIO * rate;
        DESCENDING_CLASSES.into_iter().find(is_suitable).unwrap_or(RateClass::VerySlow)
    }

    /// Applies `change` to the readers of `key`, and keeps `reader_count` and the timer true.
    fn update_site<T>(&mut self, now: Time, key: &SiteKey, change: impl FnOnce(&mut SiteReaders) -> (T, bool)) -> T {
        let site = self.sites.entry(key.clone()).or_default();
        self.reader_count -= site.readers.len();
        let (result, has_request) = change(site);
        self.reader_count += site.readers.len();
        match &site.turn {
            Some(turn) => self.timers.set(key.clone(), turn.deadline),
            None if site.readers.is_empty() => {
                self.sites.remove(key);
                self.timers.cancel(key);
            }
            None if has_request => self.timers.set(key.clone(), now),
            None if !self.timers.contains(key) => self.timers.set(key.clone(), now + READER_LIFETIME),
            None => {}
        }
        result
    }
}

impl Server<'_> {
    /// Returns whether a shared answer takes the place of the answer to `fetch`.
    pub(super) fn share_fetch(&mut self, (endpoint, peer): Process, fetch: &Fetch) -> bool {
        let (now, name) = (self.context.now, &fetch.report.group);
        let Some((group, record)) = self.state.groups.get(name).zip(self.context.directory.get_peer(endpoint.index))
        else {
            return false;
        };
        let shared = &mut self.service.reconciler.shared_answers;
        let recipient = group.find_recipient(peer).filter(|_| fetch.max_bytes > 0);
        // A member that asks for a message that it is no longer owed needs its status.
        let through = recipient
            .and_then(|next| next.iter_owed_ranges(fetch.after, fetch.through.min(group.last_sequence)).next())
            .filter(|&(first, _)| first - 1 == fetch.after && group.last_sequence - fetch.after >= MIN_LAG_COUNT)
            .map(|(_, last)| last);
        if through.is_none() && shared.sites.is_empty() {
            return false;
        }
        shared.record_fetch(now, (peer, record.site), fetch, through, group.last_sequence)
    }

    /// Ends a turn that is due and starts the next. Returns whether a timer was due.
    pub(super) fn run_shared_answers(&mut self) -> bool {
        let (now, shared) = (self.context.now, &mut self.service.reconciler.shared_answers);
        let Some(key) = shared.timers.pop_due(now) else { return false };
        let (batch, reader_count) = shared.update_site(now, &key, |site| {
            site.finish_turn(now);
            site.readers.retain(|_, reader| now - reader.fetch_time < READER_LIFETIME);
            site.sharing_count = site.readers.values().filter(|reader| reader.is_sharing).count();
            ((site.start_turn(now), site.readers.len()), false)
        });
        self.charge_budget(reader_count * RECIPIENT_COST_BYTES);
        if let Some((range, max_bytes)) = batch {
            // A message is retained only while somebody is owed it.
            if self.confirm_recipients(&key, range.0 - 1, range.1).is_some() {
                self.read_batch(
                    &key.0,
                    range,
                    MAX_ANSWER_BYTES.min(max_bytes as usize),
                    Purpose::SharedAnswer(key.1, key.2),
                );
            }
        }
        true
    }

    /// Returns the recipients of the turn from `after` that a multicast up to `through` may list, if there are any. The others
    /// are forgotten, so that their next fetch is answered directly.
    fn confirm_recipients(&mut self, key: &SiteKey, after: Sequence, through: Sequence) -> Option<DestinationSet> {
        let (now, directory) = (self.context.now, self.context.directory);
        let turn =
            self.service.reconciler.shared_answers.sites.get(key)?.turn.as_ref().filter(|turn| turn.after == after)?;
        let group = self.state.groups.get(&key.0).filter(|_| through > after);
        let recipients = turn.recipients.iter().filter_map(|&peer| group?.find_recipient(peer));
        let listed = self.list_destinations(&key.0, recipients, (after + 1, through)).listed;
        let is_listed = |peer: &PeerId| {
            directory.find_index(peer).is_some_and(|index| listed.indexes().binary_search(&index).is_ok())
        };
        let (recipients, others): (Vec<_>, Vec<_>) = turn.recipients.iter().copied().partition(is_listed);
        self.service.reconciler.shared_answers.update_site(now, key, |site| {
            others.into_iter().for_each(|peer| _ = site.remove_reader(peer));
            site.turn.take_if(|_| recipients.is_empty());
            if let Some(turn) = &mut site.turn {
                turn.unconfirmed.retain(is_listed);
                turn.recipients = recipients;
            }
            (site.turn.is_some().then_some(()), true)
        })?;
        Some(listed)
    }

    /// Multicasts the batch of the running turn of `key`.
    pub(super) fn send_shared_answer(&mut self, key: SiteKey, batch: MessageBatch) {
        if let Some(destinations) = self.confirm_recipients(&key, batch.after, batch.through) {
            self.environment.statistics.repair_multicast_count += 1;
            self.update_omissions(&key.0, destinations.indexes(), &batch, MAX_BUFFERED_LAG_BYTES);
            self.multicast_to_group(&key.0, destinations, &Broadcast::SharedAnswer(key.0.clone(), batch));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_group::delivery::Report;

    /// Returns the seconds of 400 that go to a rear member and to one far ahead, whose batches take `durations`.
    fn divide_time(durations: [Duration; 2]) -> [u64; 2] {
        let (mut site, mut now, mut times) = (SiteReaders::default(), Time(0), [Duration::ZERO; 2]);
        while now < Time(400_000_000) {
            for (number, after) in [(0, 0), (1, 1000)] {
                let request = Some((after, 2000, 1));
                let reader = Reader { is_sharing: true, fetch_time: now, request, ..Reader::default() };
                site.readers.insert(PeerId([number; 16]), reader);
            }
            let index = usize::from(site.start_turn(now).unwrap().0.0 > 1);
            (now, times[index]) = (now + durations[index], times[index] + durations[index]);
            site.finish_turn(now);
        }
        times.map(|time| time.as_secs())
    }

    /// Returns the members' `positions` after 40 s, in which their group grows from 4,000 to 20,000 messages. `get_duration`
    /// maps the time, a member's index and the number of batches in flight to the duration of a batch of 250.
    fn simulate_fetches<const COUNT: usize>(
        mut positions: [Sequence; COUNT],
        get_duration: impl Fn(Time, usize, u32) -> Duration,
    ) -> [Sequence; COUNT] {
        let (mut shared, mut answers) = (SharedAnswers::default(), positions.map(|after| Some((Time(0), after))));
        for now in (0..4000).map(|step| Time(step * 10_000)) {
            let last_sequence = 4000 + now.0 / 2500;
            let batch_count = BTreeSet::from_iter(answers.iter().flatten()).len() as u32;
            let get_arrival_time = |index| now + get_duration(now, index, batch_count.max(1));
            for index in 0..COUNT {
                let Some((_, after)) = answers[index].take_if(|(time, _)| *time <= now) else { continue };
                let report = Report {
                    group: "room".parse().unwrap(),
                    received: None,
                    acknowledged: Default::default(),
                    idle_millis: None,
                    wait_millis: None,
                    is_ignored: false,
                };
                let fetch = Fetch {
                    id: 0,
                    report,
                    after,
                    through: last_sequence,
                    max_bytes: 1,
                    needs_commit: false,
                    declines_multicasts: false,
                };
                let is_shared = shared.record_fetch(
                    now,
                    (PeerId([index as u8; 16]), SiteId(0)),
                    &fetch,
                    Some(last_sequence),
                    last_sequence,
                );
                positions[index] = after;
                answers[index] = (!is_shared).then(|| (get_arrival_time(index), last_sequence.min(after + 250)));
            }
            while let Some(key) = shared.timers.pop_due(now) {
                shared.update_site(now, &key, |site| {
                    site.finish_turn(now);
                    if let Some(((first, last), _)) = site.start_turn(now) {
                        for index in
                            site.turn.iter().flat_map(|turn| &turn.recipients).map(|peer| usize::from(peer.0[0]))
                        {
                            answers[index] = Some((get_arrival_time(index), last.min(first + 249)));
                        }
                    }
                    ((), false)
                });
            }
        }
        positions
    }

    #[test]
    fn member_catches_up_beside_one_that_cannot() {
        // Both links are slow at first, so both members share answers.
        let positions = simulate_fetches([0, 1], |now, index, _| {
            Duration::from_millis(if now < Time(2_000_000) || index == 0 { 900 } else { 200 })
        });
        assert!(positions[0] < 12_000 && positions[1] > 19_500, "{positions:?} of 20,000");
    }

    #[test]
    fn members_of_one_bottleneck_converge_although_their_rates_differ() {
        // With two batches in flight, the rates are 0.87 and 1.12.
        let positions =
            simulate_fetches([0, 1], |_, index, batch_count| Duration::from_millis([360, 280][index]) * batch_count);
        assert!(positions.iter().all(|&position| position > 19_500), "{positions:?} of 20,000");
    }

    #[test]
    fn time_is_divided_three_to_one_whichever_member_is_slow() {
        for milliseconds in [[2000, 5], [5, 2000], [50, 50]] {
            let [_, other_seconds] = divide_time(milliseconds.map(Duration::from_millis));
            assert!((95..=105).contains(&other_seconds), "{other_seconds} s with batches of {milliseconds:?} ms");
        }
    }
}
