//! Finds a primary whose CPU or link delays its messages. See `journal/slow-primaries.md`.
//!
//! Such a primary sees every follower as slow, as it would if they all were. So it asks its fastest follower to ping the
//! next, and compares its own round trip with theirs. Distance and an overload of all hosts raise both.

use super::Primary;
use super::latency::is_much_slower;
use crate::environment::Environment;
use crate::message::ToBackup;
use listcast_directory::{Context, ShardReport, SiteId};
use listcast_wire::{Endpoint, Lane, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// A round trip is late if it exceeds [`MEDIAN_FACTOR`] times the followers' median by this. A retransmission does.
const LATE_MARGIN: Duration = Duration::from_millis(8);
const MEDIAN_FACTOR: u32 = 3;
/// The primary is slow if one round trip in this many is late, and at least [`MIN_LATE_COUNT`] are. One stall delays only one.
const SAMPLES_PER_LATE_SAMPLE: usize = 12;
const MIN_LATE_COUNT: usize = 3;
/// Its late share must exceed that by this multiple of the followers', which is taken over [`SAMPLE_LIFETIME`].
const LATE_SHARE_FACTOR: usize = 4;
/// It is also slow if, for [`MIN_WINDOW`], each round trip has exceeded this multiple of the followers' by the margin.
const VERY_LATE_FACTOR: u32 = 10;
const VERY_LATE_MARGIN: Duration = Duration::from_millis(100);
/// The primary's round trips in a verdict span at least the first time and, unless they are too few, at most the second.
const MIN_WINDOW: Duration = Duration::from_millis(600);
const MAX_WINDOW: Duration = Duration::from_secs(1);
/// Older samples, an unanswered probe and the last entry no longer count after this time.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(3);
/// A process that replicates and transfers this much may be late because of its own load, which would follow its shards or end
/// by itself. Flow control keeps that delay below the second value.
const BUSY_BYTES_PER_SECOND: f32 = 1e6;
const MAX_OWN_LOAD_DELAY: Duration = Duration::from_millis(500);
/// So may one that makes this many key agreements. They end by themselves, and its successor would have to repeat them.
const BUSY_KEY_AGREEMENTS_PER_SECOND: f32 = 1000.0;
/// With this many shards, only transfers count. The controllers then compare the primary with others that are as busy.
const MIN_COMPARED_SHARD_COUNT: usize = 16;
const PROBE_INTERVAL: Duration = Duration::from_millis(15);
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// At most this much of a round trip to another site counts as distance, beyond twice the followers' round trip.
const MAX_EXTRA_DISTANCE: Duration = Duration::from_millis(100);

/// The sites of the primary, of the follower that it asks, and of the one that is pinged.
type ProbeSites = [SiteId; 3];

#[derive(Clone, Copy)]
struct Sample {
    start_time: Time,
    sites: ProbeSites,
    own_round_trip: Duration,
    reference_round_trip: Duration,
    /// [`RoundTrips::released_bytes`] at its end.
    released_bytes: u64,
    /// The bytes of the copies and backlogs that the process had sent by then.
    transferred_bytes: u64,
    /// [`RoundTrips::key_agreement_count`] at its end.
    key_agreement_count: u64,
}

/// The measurements of one process, which its primaries take in turn.
#[derive(Default)]
pub(crate) struct RoundTrips {
    /// The start of the newest probe, which is its token.
    probe_time: Time,
    /// Present until that probe is answered.
    probe_sites: Option<ProbeSites>,
    probed_followers: [Endpoint; 2],
    /// The last two followers with a late round trip between them, and until when probes prefer others. A slow primary cannot
    /// rank its followers, and one that is slow too would excuse it.
    late_followers: ([Endpoint; 2], Time),
    samples: VecDeque<Sample>,
    /// The size of all entries that the primaries of this process have released.
    pub released_bytes: u64,
    /// All key agreements of this process.
    pub key_agreement_count: u64,
    /// Until this time, the load explains any lateness.
    pub own_load_deadline: Time,
    /// Whether one of the samples is late.
    is_suspicious: bool,
    /// When the load was last high. The samples up to then may be late because of it.
    busy_time: Option<Time>,
    report_time: Time,
    /// Until this time, this process or even the fastest followers are known to be often late, so no follower is an outlier.
    pub common_lateness_deadline: Time,
}

impl RoundTrips {
    /// Returns the median delay of the late round trips, if they show this process to be slow, and whether its load may be the cause.
    fn add_sample(&mut self, now: Time, sample: Sample, shard_count: usize) -> Option<(Duration, bool)> {
        self.samples.retain(|earlier| now - earlier.start_time < SAMPLE_LIFETIME);
        self.samples.push_back(sample);
        let samples = Vec::from_iter(self.samples.iter().filter(|other| other.sites == sample.sites));
        let old_count = samples.partition_point(|other| now - other.start_time > MAX_WINDOW);
        let recent = &samples[old_count.min(samples.len().saturating_sub(MIN_LATE_COUNT))..];
        let mut own = Vec::from_iter(recent.iter().map(|sample| sample.own_round_trip));
        let mut reference = Vec::from_iter(samples.iter().map(|sample| sample.reference_round_trip));
        own.sort_unstable();
        reference.sort_unstable();
        let [own_site, asked_site, pinged_site] = sample.sites;
        let own_distance = own[0].min(2 * reference[0] + MAX_EXTRA_DISTANCE) * u32::from(own_site != asked_site);
        let reference_distance = reference[0] * u32::from(asked_site != pinged_site);
        let max_delay = MEDIAN_FACTOR * (reference[reference.len() / 2] - reference_distance) + LATE_MARGIN;
        let [late_own, late_reference] = [(&own, own_distance), (&reference, reference_distance)]
            .map(|(times, distance)| &times[times.partition_point(|time| *time <= distance + max_delay)..]);
        self.is_suspicious = !late_own.is_empty();
        if sample.reference_round_trip > reference_distance + max_delay {
            self.late_followers = (self.probed_followers, now + SAMPLE_LIFETIME);
        }
        if late_reference.len() >= MIN_LATE_COUNT.max(reference.len() / (LATE_SHARE_FACTOR + 1)) {
            self.common_lateness_deadline = now + SAMPLE_LIFETIME;
        }
        let excused_count = (LATE_SHARE_FACTOR * late_reference.len() * own.len()).div_ceil(reference.len());
        let window = now - recent[0].start_time;
        let released_bytes = sample.released_bytes - recent[0].released_bytes;
        let transferred_bytes = sample.transferred_bytes - recent[0].transferred_bytes;
        // A transfer fills a narrow link at any rate.
        let own_bytes = transferred_bytes + released_bytes * u64::from(shard_count < MIN_COMPARED_SHARD_COUNT);
        let key_agreement_count = sample.key_agreement_count - recent[0].key_agreement_count;
        if transferred_bytes > released_bytes
            || own_bytes as f32 > BUSY_BYTES_PER_SECOND * window.as_secs_f32()
            || key_agreement_count as f32 > BUSY_KEY_AGREEMENTS_PER_SECOND * window.max(MIN_WINDOW).as_secs_f32()
        {
            self.busy_time = Some(now);
        }
        let is_busy = self.busy_time >= Some(recent[0].start_time);
        // A queue on the link of the asked follower delays both round trips of a probe.
        let is_only_own_late = |sample: &&&Sample| {
            sample.own_round_trip > own_distance + max_delay
                && sample.reference_round_trip <= reference_distance + max_delay
        };
        let late_count = recent.iter().filter(is_only_own_late).count();
        let is_often_late = late_count >= MIN_LATE_COUNT.max(own.len() / SAMPLES_PER_LATE_SAMPLE) + excused_count
            && window >= MIN_WINDOW;
        // The slower a primary is, the fewer probes it completes. So one may suffice, and the controllers wait for the next.
        let is_very_late = |sample: &&&Sample| {
            let reference_delay = sample.reference_round_trip - reference_distance;
            sample.own_round_trip > own_distance + VERY_LATE_FACTOR * reference_delay + VERY_LATE_MARGIN
        };
        let first_very_late = samples.iter().rev().take_while(is_very_late).last();
        let is_always_late = first_very_late.is_some_and(|first| now - first.start_time >= MIN_WINDOW);
        let is_slow = is_often_late || is_always_late;
        let may_be_own_load = now < self.own_load_deadline
            || (is_busy && !(is_always_late && sample.own_round_trip >= MAX_OWN_LOAD_DELAY));
        if is_slow && !may_be_own_load {
            self.common_lateness_deadline = now + SAMPLE_LIFETIME;
        }
        let latency = if is_always_late { Some(&sample.own_round_trip) } else { late_own.get(late_own.len() / 2) };
        latency.filter(|_| is_slow).map(|latency| (*latency - own_distance, may_be_own_load))
    }
}

fn find_site(context: &Context, endpoint: Endpoint) -> Option<SiteId> {
    context.directory.get_live_location(endpoint.index).map(|location| location.site)
}

impl Primary {
    /// Sends a probe while the shard is in use and even its fastest follower is late, an earlier probe was, or packets are lost.
    pub(super) fn probe_round_trip(&mut self, environment: &mut Environment) {
        let (context, round_trips) = (environment.context, &mut environment.host.round_trips);
        let (late_followers, expiry_time) = round_trips.late_followers;
        let iter_followers = |is_late: bool| {
            let followers = self.followers.iter().filter(|follower| follower.is_measured());
            followers
                .filter(move |next| is_late == (context.now < expiry_time && late_followers.contains(&next.endpoint)))
        };
        let mut followers = iter_followers(false).chain(iter_followers(true));
        let Some((asked, pinged)) = followers.next().zip(followers.next()) else { return };
        let is_suspicious = round_trips.is_suspicious || context.now < context.network.lossy_until;
        if !(is_suspicious || asked.last_latency > LATE_MARGIN)
            || context.now - self.batcher.release_time >= SAMPLE_LIFETIME
        {
            return;
        }
        let interval = if round_trips.probe_sites.is_some() { SAMPLE_LIFETIME } else { PROBE_INTERVAL };
        let due_time = round_trips.probe_time + interval;
        if context.now < due_time {
            if is_suspicious {
                self.schedule_review(due_time);
            }
            return;
        }
        let [Some(own_site), Some(asked_site), Some(pinged_site)] =
            [context.local, asked.endpoint, pinged.endpoint].map(|endpoint| find_site(context, endpoint))
        else {
            return;
        };
        let round_trip = context.network.get_round_trip(asked_site).smoothed_time();
        let distance = round_trip.min(MAX_EXTRA_DISTANCE) * u32::from(own_site != asked_site);
        let has_new_entry = round_trips.probe_time < self.batcher.release_time;
        if is_suspicious || (has_new_entry && asked.last_latency > distance + LATE_MARGIN) {
            (round_trips.probe_time, round_trips.probe_sites) =
                (context.now, Some([own_site, asked_site, pinged_site]));
            round_trips.probed_followers = [asked.endpoint, pinged.endpoint];
            let message = ToBackup::MeasureRoundTrip { token: context.now.0, members: vec![pinged.endpoint] };
            asked.send_message(environment, Lane::Data, message);
        }
    }

    pub(super) fn handle_round_trip(&mut self, environment: &mut Environment, token: u64, microseconds: u32) {
        let (now, round_trips) = (environment.context.now, &mut environment.host.round_trips);
        let start_time = round_trips.probe_time;
        let Some(sites) = round_trips.probe_sites.take_if(|_| Time(token) == start_time) else { return };
        let reference_round_trip = Duration::from_micros(microseconds.into());
        let own_round_trip = (now - start_time).saturating_sub(reference_round_trip);
        let sample = Sample {
            start_time,
            sites,
            own_round_trip,
            reference_round_trip,
            released_bytes: round_trips.released_bytes,
            transferred_bytes: environment.context.network.transferred_bytes,
            key_agreement_count: round_trips.key_agreement_count,
        };
        let verdict = round_trips.add_sample(now, sample, environment.context.directory.shard_count());
        let Some((latency, may_be_own_load)) = verdict.filter(|_| now >= round_trips.report_time + REPORT_INTERVAL)
        else {
            return;
        };
        round_trips.report_time = now;
        let (shard, epoch) = (self.assignment.shard, self.assignment.epoch);
        if environment.context.directory.is_version_5_active() {
            tracing::debug!(%shard, ?latency, ?own_round_trip, ?reference_round_trip, may_be_own_load, "this primary is slower than its followers");
            environment.send_report(ShardReport::SlowPrimary { shard, epoch, latency, may_be_own_load });
        } else if is_much_slower(own_round_trip.min(latency), reference_round_trip) {
            self.report_slow(environment, environment.context.local, latency);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_found_slow(sites: [u16; 3], get_millis: impl Fn(u64) -> (u64, u64)) -> bool {
        !list_verdicts(sites, 1, get_millis, |_| 0).is_empty()
    }

    /// Returns `may_be_own_load` of each probe within 2 s that finds the primary slow. `get_millis` gives both round trips of
    /// each probe, and `get_released_bytes` the size of the entries up to a time.
    fn list_verdicts(
        sites: [u16; 3],
        shard_count: usize,
        get_millis: impl Fn(u64) -> (u64, u64),
        get_released_bytes: impl Fn(Time) -> u64,
    ) -> Vec<bool> {
        let (mut round_trips, mut now) = (RoundTrips::default(), Time(0));
        (0..)
            .map_while(|index| {
                let (own, reference) = get_millis(index);
                let [own_round_trip, reference_round_trip] = [own, reference].map(Duration::from_millis);
                let sample = Sample {
                    start_time: now,
                    sites: sites.map(SiteId),
                    own_round_trip,
                    reference_round_trip,
                    released_bytes: get_released_bytes(now),
                    transferred_bytes: 0,
                    key_agreement_count: 0,
                };
                now = now + PROBE_INTERVAL.max(own_round_trip + reference_round_trip);
                (now.0 <= 2_000_000).then(|| round_trips.add_sample(now, sample, shard_count))
            })
            .filter_map(|verdict| Some(verdict?.1))
            .collect()
    }

    #[test]
    fn frequent_late_round_trips_are_slow_in_any_layout() {
        let get_delay = |index| if index % 6 == 0 { 20 } else { 0 };
        assert!(is_found_slow([0, 0, 0], |index| (1 + get_delay(index), 1)));
        assert!(is_found_slow([0, 0, 1], |index| (1 + get_delay(index), 30)));
        assert!(is_found_slow([0, 1, 2], |_| (400, 60)));
    }

    #[test]
    fn key_agreements_of_a_new_primary_count_as_its_own_load() {
        let verdicts = [0, 2].map(|agreements_per_millisecond| {
            let mut round_trips = RoundTrips::default();
            let verdicts = (0..40).filter_map(|index| {
                let (own_round_trip, reference_round_trip) = (Duration::from_millis(49), Duration::from_millis(1));
                let sample = Sample {
                    start_time: Time(index * 50_000),
                    sites: [SiteId(0); 3],
                    own_round_trip,
                    reference_round_trip,
                    released_bytes: 0,
                    transferred_bytes: 0,
                    key_agreement_count: index * 50 * agreements_per_millisecond,
                };
                round_trips.add_sample(Time((index + 1) * 50_000), sample, 100)
            });
            verdicts.map(|(_, may_be_own_load)| may_be_own_load).collect::<std::collections::BTreeSet<_>>()
        });
        assert_eq!(verdicts, [[false].into(), [true].into()]);
    }

    #[test]
    fn each_probe_of_a_very_slow_primary_is_a_verdict() {
        assert_eq!(list_verdicts([0, 0, 0], 1, |_| (900, 5), |_| 0), [false; 2]);
    }

    #[test]
    fn entries_count_as_own_load_also_just_after_their_end_and_only_among_few_shards() {
        let get_millis = |index| (if index < 20 { 50 } else { 1 }, 1);
        for (shard_count, is_own_load) in [(8, true), (50, false)] {
            let verdicts = list_verdicts([0, 0, 0], shard_count, get_millis, |time| 2 * time.0.min(1_000_000));
            assert!(!verdicts.is_empty() && verdicts.iter().all(|&verdict| verdict == is_own_load), "{verdicts:?}");
        }
    }

    #[test]
    fn stalls_distance_and_equal_overload_are_not_slow() {
        assert!(!is_found_slow([0, 0, 0], |index| (if index % 50 == 3 { 400 } else { 1 }, 1)));
        assert!(!is_found_slow([0, 1, 1], |_| (80, 1)));
        assert!(!is_found_slow([0, 0, 0], |index| (index * 7 % 60, index * 11 % 40)));
    }
}
