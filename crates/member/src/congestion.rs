//! A limit on a peer's calls to all shards together, while several shards answer very late.
//!
//! In a large cluster a peer rarely calls one shard twice, so no window of [`crate::admission`] ever fills, however
//! overloaded the primaries are. See `journal/admission-control.md`.

use listcast_directory::ShardId;
use listcast_wire::Time;
use std::time::Duration;

/// A reply that takes longer is late. This exceeds a healthy path between sites, and is half of the reply timeout.
const LATE_LATENCY: Duration = Duration::from_millis(500);
/// The weight of the newest reply in the share of late replies.
const SAMPLE_WEIGHT: f32 = 0.25;
/// Congestion is this share of late replies, from at least two shards and over at least `MIN_LATE_DURATION`. One slow
/// shard, or one pause of this process, is not enough.
const CONGESTED_SHARE: f32 = 0.4;
const MIN_LATE_DURATION: Duration = Duration::from_millis(250);
/// Below this share, earlier late replies are forgotten.
const HEALTHY_SHARE: f32 = 0.1;
/// Congestion ends after this time without a late reply or a refusal.
const CONGESTION_LIFETIME: Duration = Duration::from_secs(2);
/// The smallest limits of all peers add up to this, and each is at least 1.
const CLUSTER_CALL_BUDGET: usize = 512;
/// An older call no longer counts against the limit, so a shard that does not answer cannot use it up.
const MAX_COUNTED_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct CongestionLimit {
    late_share: f32,
    first_late_reply: Option<(Time, ShardId)>,
    last_late_shard: Option<ShardId>,
    /// The limit, during congestion.
    max_call_count: Option<f32>,
    expiry_time: Time,
}

impl CongestionLimit {
    /// Adapts the limit to a reply of `shard`. `call_count` is the number of unresolved calls, including its call.
    pub fn record_reply(&mut self, now: Time, shard: ShardId, latency: Duration, call_count: usize, peer_count: usize) {
        if now >= self.expiry_time {
            *self = Self::default();
        }
        let is_late = latency > LATE_LATENCY;
        self.late_share += SAMPLE_WEIGHT * (f32::from(is_late) - self.late_share);
        if is_late {
            (self.expiry_time, self.last_late_shard) = (now + CONGESTION_LIFETIME, Some(shard));
            let (first_time, first_shard) = *self.first_late_reply.get_or_insert((now, shard));
            if self.late_share >= CONGESTED_SHARE && shard != first_shard && now - first_time >= MIN_LATE_DURATION {
                self.max_call_count.get_or_insert(call_count as f32);
            }
        } else if self.late_share < HEALTHY_SHARE {
            self.first_late_reply = None;
        }
        if let Some(limit) = &mut self.max_call_count {
            // The limit grows more slowly than it falls, so that most replies stay timely.
            let step = LATE_LATENCY.div_duration_f32(latency) - 1.0;
            *limit = if is_late { limit.min(call_count as f32) + step } else { *limit + (step / 4.0).min(1.0) };
            *limit = limit.max((CLUSTER_CALL_BUDGET / peer_count.max(1)).max(1) as f32);
        }
    }

    /// Returns whether recent late replies make overload a likelier cause for the silence of `shard` than a failover.
    pub fn explains_silence(&self, now: Time, shard: ShardId) -> bool {
        now < self.expiry_time && (self.max_call_count.is_some() || self.last_late_shard == Some(shard))
    }

    /// Returns whether a new call must be refused. `submission_times` are those of the unresolved calls, newest first.
    pub fn refuse_call(&mut self, now: Time, mut submission_times: impl Iterator<Item = Time>) -> bool {
        let Some(limit) = self.max_call_count.filter(|_| now < self.expiry_time) else { return false };
        let is_refused = submission_times.nth(limit as usize - 1).is_some_and(|time| now - time < MAX_COUNTED_AGE);
        if is_refused {
            self.expiry_time = now + CONGESTION_LIFETIME;
        }
        is_refused
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATE: Duration = Duration::from_millis(900);
    const TIMELY: Duration = Duration::from_millis(20);

    fn get_time(milliseconds: u64) -> Time {
        Time(milliseconds * 1000)
    }

    /// Records replies of one peer of 10,000, each with its time in milliseconds, its shard's number and its latency.
    fn record_replies(limit: &mut CongestionLimit, replies: &[(u64, usize, Duration)]) {
        let shards = ShardId::ROOT.get_children().unwrap();
        for &(time_ms, shard_index, latency) in replies {
            limit.record_reply(get_time(time_ms), shards[shard_index], latency, 2, 10_000);
        }
    }

    /// Returns whether a call is refused while one of `age_ms` is unresolved.
    fn refuse_call(limit: &mut CongestionLimit, time_ms: u64, age_ms: u64) -> bool {
        limit.refuse_call(get_time(time_ms), [get_time(time_ms - age_ms)].into_iter())
    }

    #[test]
    fn late_replies_of_several_shards_limit_the_recent_calls_until_replies_are_timely() {
        let mut limit = CongestionLimit::default();
        record_replies(&mut limit, &[(2000, 0, LATE), (2400, 1, LATE)]);
        assert!(refuse_call(&mut limit, 2500, 100));
        assert!(!refuse_call(&mut limit, 2500, 1500));
        assert!(!limit.refuse_call(get_time(2500), std::iter::empty()));
        record_replies(&mut limit, &[(2600, 0, TIMELY)]);
        assert!(!refuse_call(&mut limit, 2700, 100));
    }

    #[test]
    fn one_slow_shard_or_one_pause_limits_nothing() {
        let slow_shard = [(2000, 0, LATE), (2200, 0, LATE), (2300, 1, TIMELY), (2400, 0, LATE)];
        let pause = [(2400, 0, LATE), (2400, 1, LATE), (2401, 0, LATE), (2402, 1, LATE)];
        for replies in [slow_shard, pause] {
            let mut limit = CongestionLimit::default();
            record_replies(&mut limit, &replies);
            assert!(!refuse_call(&mut limit, 2500, 100), "{replies:?}");
        }
    }
}
