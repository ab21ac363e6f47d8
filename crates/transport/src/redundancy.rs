//! Decides which unacknowledged datagrams are sent twice: a share that grows with the rate of random loss. See
//! `journal/loss-redundancy.md`.
//!
//! Only a busy process, such as a primary, receives enough packets to measure that rate. It puts a [`LossSignal`] into
//! its own, and their receivers apply it to what they send in response. So the signal follows a message to its members.
//! A busy process ignores the signals of others. Otherwise one lossy host would reach every primary through its peers' calls,
//! and double the whole cluster's traffic.

use crate::loss::{LossEstimator, normalize_value};
use listcast_wire::{Lane, Time};
use std::ops::Range;
use std::time::Duration;

/// The share of copies rises from none to all across these loss rates. The repair of a last hop takes up to 1.5 s.
const SLOW_REPAIR_LOSS_RATES: Range<f32> = 0.002..0.005;
/// The repair of any other frame takes about two round trips. From [`MIN_DISTANT_ROUND_TRIP`] on, that is slow too.
const FAST_REPAIR_LOSS_RATES: Range<f32> = 0.012..0.022;
const MIN_DISTANT_ROUND_TRIP: Duration = Duration::from_millis(50);
/// The share falls to none again across these, because a link that drops without queueing may be dropping the copies' load.
const EXCESSIVE_LOSS_RATES: Range<f32> = 0.1..0.15;
/// Covers a reply and the hops of the largest multicast.
const MAX_HOP_COUNT: u8 = 7;
/// A received signal applies to the frames that are sent within this time.
const SIGNAL_LIFETIME: Duration = Duration::from_millis(20);
/// For this long, it applies to calls and reports without spreading, and shortens the timeouts of the roles. A member may
/// get only one signal a second.
pub(crate) const LOSSY_CONDITION_LIFETIME: Duration = Duration::from_secs(5);

/// A measured rate of random loss.
#[derive(Clone, Copy, Default)]
pub(crate) struct LossSignal {
    /// The number of further processes that apply it.
    pub hop_count: u8,
    pub rate_per_mille: u8,
}

#[derive(Default)]
pub(crate) struct Redundancy {
    pub estimator: LossEstimator,
    received_signal: LossSignal,
    received_signal_time: Time,
    /// The sum of the shares of all frames, minus the copies sent.
    copy_credit: f32,
}

impl Redundancy {
    pub fn record_signal(&mut self, now: Time, signal: LossSignal) {
        let is_preferred =
            now - self.received_signal_time >= SIGNAL_LIFETIME || signal.hop_count >= self.received_signal.hop_count;
        if is_preferred && !self.estimator.has_enough_packets(now) {
            (self.received_signal, self.received_signal_time) = (signal, now);
        }
    }

    /// Returns the rate of random loss and the hop count of its outgoing signal, unless the rate needs no copies.
    fn find_loss_rate(&self, now: Time, signal_lifetime: Duration) -> Option<(f32, u8)> {
        let LossSignal { hop_count, rate_per_mille } = self.received_signal;
        let (rate, hop_count) = match self.estimator.get_loss_rate(now) {
            rate if now - self.received_signal_time >= signal_lifetime || 1000.0 * rate >= rate_per_mille.into() => {
                (rate, MAX_HOP_COUNT)
            }
            _ => (f32::from(rate_per_mille) / 1000.0, hop_count.clamp(1, MAX_HOP_COUNT) - 1),
        };
        let rate = (rate > 0.0).then(|| rate - self.estimator.get_rate_discount(now))?;
        (rate > SLOW_REPAIR_LOSS_RATES.start).then_some((rate, hop_count))
    }

    /// Returns whether a missing answer is more likely lost than queued.
    pub fn is_lossy(&self, now: Time) -> bool {
        self.find_loss_rate(now, SIGNAL_LIFETIME).is_some()
    }

    /// Returns the signal of outgoing packets.
    pub fn get_signal(&self, now: Time) -> Option<LossSignal> {
        let (rate, hop_count) = self.find_loss_rate(now, SIGNAL_LIFETIME)?;
        (hop_count > 0).then_some(LossSignal { hop_count, rate_per_mille: (1000.0 * rate + 0.5) as u8 })
    }

    /// Returns whether the next frame of `lane` is sent twice. `get_round_trip` returns the time to its destination and back.
    pub fn take_copy(&mut self, now: Time, lane: Lane, get_round_trip: impl FnOnce() -> Duration) -> bool {
        let signal_lifetime = match lane {
            Lane::LastHop => SIGNAL_LIFETIME,
            Lane::Recoverable => LOSSY_CONDITION_LIFETIME,
            _ => return false,
        };
        let Some((rate, _)) = self.find_loss_rate(now, signal_lifetime) else { return false };
        let is_repair_slow = lane == Lane::LastHop || get_round_trip() >= MIN_DISTANT_ROUND_TRIP;
        let loss_rates = if is_repair_slow { SLOW_REPAIR_LOSS_RATES } else { FAST_REPAIR_LOSS_RATES };
        self.copy_credit += normalize_value(rate, loss_rates) - normalize_value(rate, EXCESSIVE_LOSS_RATES);
        let has_credit = self.copy_credit >= 1.0;
        self.copy_credit -= f32::from(has_credit);
        has_credit
    }
}
