//! Tells a caller that offers more than its shards take from one that only pipelines.
//!
//! The sends of both wait for credit. But a pipeline or a burst has a bounded size, and an overload keeps growing.

use super::usual_rate::UsualRate;
use listcast_group::SubscriberId;
use listcast_group::credit::REPLACEMENT_DURATION;
use listcast_wire::Time;
use rustc_hash::FxHashMap;
use std::time::Duration;

/// A send that has waited this long for a saturated shard is late. Its caller's backlog may then grow by a half, which at
/// a constant rate takes half this time again.
pub(super) const LATE_WAIT: Duration = Duration::from_millis(280);
/// A smaller backlog drains within a few round trips once a slow primary has handed over, so it is an overload only if one of its
/// sends has waited for [`SMALL_BACKLOG_WAIT`]. See `journal/slowed-tenth.md`.
pub(super) const MAX_SMALL_BACKLOG_BYTES: usize = 256 << 10;
const SMALL_BACKLOG_WAIT: Duration = Duration::from_secs(2);
/// No bounded backlog is larger. A peer takes little more for one group, so it could not see further growth.
const MAX_BOUNDED_BYTES: usize = 30 << 20;
/// A caller counts as overloading for this long after its last refusal.
const OVERLOAD_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Backlog {
    /// The size of the unresolved sends.
    byte_count: usize,
    send_count: usize,
    /// They apply while a send from before `late_time` is late. A pipeline whose payloads grow exceeds only the first.
    max_bytes: usize,
    max_send_count: usize,
    /// When a send was last found late.
    late_time: Option<Time>,
    /// The submission of the first send that was late, since which others have been late without a break.
    onset_time: Time,
    overloaded_until: Time,
    usual_rate: UsualRate,
}

/// The backlog of each caller that has one, or has had one recently.
#[derive(Default)]
pub(super) struct Backlogs(FxHashMap<SubscriberId, Backlog>);

impl Backlogs {
    pub fn add_send(&mut self, now: Time, caller: SubscriberId, byte_count: usize) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, backlog| {
                backlog.byte_count > 0 || now < backlog.overloaded_until || !backlog.usual_rate.is_obsolete(now)
            });
            self.0.reserve(self.0.len() + 1);
        }
        let backlog = self.0.entry(caller).or_default();
        backlog.byte_count += byte_count;
        backlog.send_count += 1;
    }

    pub fn remove_send(&mut self, caller: SubscriberId, byte_count: usize) {
        let backlog = self.0.get_mut(&caller).expect("the send was added");
        backlog.byte_count -= byte_count;
        backlog.send_count -= 1;
    }

    /// Must follow [`Self::remove_send`] for a send that its shard has answered.
    pub fn record_answer(&mut self, now: Time, caller: SubscriberId, byte_count: usize) {
        self.0.get_mut(&caller).expect("the send was added").usual_rate.add_bytes(now, byte_count);
    }

    /// Records that a send from `submission_time` is late. Returns whether that begins an overload.
    pub fn record_late_send(&mut self, now: Time, caller: SubscriberId, submission_time: Time) -> bool {
        let backlog = self.0.get_mut(&caller).expect("the send was added");
        if backlog.late_time.replace(now) < Some(submission_time) {
            backlog.max_bytes = MAX_BOUNDED_BYTES.min(backlog.byte_count * 3 / 2);
            backlog.max_send_count = backlog.send_count * 3 / 2;
            backlog.onset_time = submission_time;
        }
        let is_small = backlog.byte_count <= MAX_SMALL_BACKLOG_BYTES && now - submission_time < SMALL_BACKLOG_WAIT;
        // The capacity has then fallen, and may return with another primary. Later, the backlog must exceed its peak.
        let is_usual = backlog.byte_count <= backlog.usual_rate.get_max_bytes(now - submission_time);
        if is_usual && now - backlog.onset_time < REPLACEMENT_DURATION {
            backlog.max_bytes = backlog.max_bytes.max(backlog.byte_count).min(MAX_BOUNDED_BYTES);
            backlog.max_send_count = backlog.max_send_count.max(backlog.send_count);
        } else if backlog.byte_count > backlog.max_bytes
            && (backlog.send_count > backlog.max_send_count || backlog.byte_count > MAX_BOUNDED_BYTES)
            && !is_small
        {
            return std::mem::replace(&mut backlog.overloaded_until, now + OVERLOAD_LIFETIME) <= now;
        }
        false
    }

    /// Returns whether the excess of `caller` must be refused.
    pub fn is_overloading(&self, now: Time, caller: SubscriberId) -> bool {
        self.0.get(&caller).is_some_and(|backlog| now < backlog.overloaded_until)
    }

    pub fn record_refusal(&mut self, now: Time, caller: SubscriberId) {
        self.0.entry(caller).or_default().overloaded_until = now + OVERLOAD_LIFETIME;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_is_an_overload_if_its_sends_multiply_but_not_if_they_grow() {
        for (send_count, send_bytes, is_overload_expected) in [(1000, 4000, false), (5000, 800, true)] {
            let (mut backlogs, caller, now) = (Backlogs::default(), SubscriberId::default(), Time(0) + LATE_WAIT);
            (0..1000).for_each(|_| backlogs.add_send(Time(0), caller, 800));
            backlogs.record_late_send(now, caller, Time(0));
            (0..1000).for_each(|_| backlogs.remove_send(caller, 800));
            (0..send_count).for_each(|_| backlogs.add_send(now, caller, send_bytes));
            backlogs.record_late_send(now + LATE_WAIT, caller, now);
            assert_eq!(backlogs.is_overloading(now + LATE_WAIT, caller), is_overload_expected);
        }
    }
}
