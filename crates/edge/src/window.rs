//! The deliveries that a device has yet to acknowledge.

use crate::DeliveryId;
use listcast_group::{GroupName, Sequence};
use listcast_wire::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// A front end may stop reading a device's acks behind a request that takes this long.
const MIN_WAIT_TIME: Duration = Duration::from_millis(500);

/// Returns whether a request from `start_time` keeps its device waiting for the cluster.
pub(crate) fn is_long_wait(start_time: Time, now: Time) -> bool {
    now - start_time >= MIN_WAIT_TIME
}

pub(crate) struct Window {
    /// It is 0 for an adoption.
    pub size: u32,
    pub is_paused: bool,
    /// The group of each, and the last sequence that its ack covers.
    pub deliveries: VecDeque<(GroupName, Sequence)>,
    last_id: DeliveryId,
    /// The streams that wait for room, which they get in turn.
    pub blocked_groups: VecDeque<GroupName>,
    /// When the device has last acknowledged a delivery, or has last waited for the cluster.
    pub activity_time: Time,
}

impl Window {
    pub fn new(size: u32, is_paused: bool, now: Time) -> Self {
        let (deliveries, blocked_groups) = Default::default();
        Self { size, is_paused, deliveries, last_id: 0, blocked_groups, activity_time: now }
    }

    pub fn has_room(&self) -> bool {
        self.deliveries.len() < self.size as usize && !self.is_paused
    }

    /// Returns whether the edge has waited for the device during the whole last `period`.
    pub fn is_stalled(&self, now: Time, period: Duration) -> bool {
        (self.is_paused || !self.deliveries.is_empty()) && now - self.activity_time >= period
    }

    /// Must follow the answer to a request from `start_time`.
    pub fn finish_wait(&mut self, start_time: Time, now: Time) {
        if is_long_wait(start_time, now) {
            self.activity_time = now;
        }
    }

    pub fn push_delivery(&mut self, now: Time, group: &GroupName, sequence: Sequence) -> DeliveryId {
        if self.deliveries.is_empty() {
            self.activity_time = now;
        }
        self.deliveries.push_back((group.clone(), sequence));
        self.last_id += 1;
        self.last_id
    }

    /// Removes the oldest delivery if the ack of `id` covers it.
    pub fn pop_delivery(&mut self, now: Time, id: DeliveryId) -> Option<(GroupName, Sequence)> {
        let is_covered = self.deliveries.len() as u64 > self.last_id.saturating_sub(id);
        self.deliveries.pop_front_if(|_| is_covered).inspect(|_| self.activity_time = now)
    }
}
