//! The deliveries that a device has yet to acknowledge.

use crate::DeliveryId;
use listcast_group::device::DeliveredMessage;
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

pub(crate) struct OpenDelivery {
    pub group: GroupName,
    /// The last sequence that its ack covers.
    pub sequence: Sequence,
    /// Present unless it is a notice, or the device has been told of its deletion.
    pub message: Option<DeliveredMessage>,
}

pub(crate) struct Window {
    /// It is 0 for an adoption.
    pub size: u32,
    pub is_paused: bool,
    /// The deliveries of earlier connections that the device holds, and the most that it can hold with those of this one.
    pub inherited_count: usize,
    pub max_held_count: usize,
    pub deliveries: VecDeque<OpenDelivery>,
    last_id: DeliveryId,
    /// The streams that wait for room, which they get in turn.
    pub blocked_groups: VecDeque<GroupName>,
    /// When the device has last acknowledged a delivery, or has last waited for the cluster.
    pub activity_time: Time,
}

impl Window {
    pub fn new(size: u32, is_paused: bool, now: Time) -> Self {
        let (deliveries, blocked_groups) = Default::default();
        let (inherited_count, max_held_count) = (0, size as usize);
        Self {
            size,
            is_paused,
            inherited_count,
            max_held_count,
            deliveries,
            last_id: 0,
            blocked_groups,
            activity_time: now,
        }
    }

    pub fn has_room(&self, is_repetition: bool) -> bool {
        self.deliveries.len() < self.size as usize
            && (is_repetition || self.deliveries.len() + self.inherited_count < self.max_held_count)
            && !self.is_paused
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

    pub fn push_delivery(&mut self, now: Time, delivery: OpenDelivery) -> DeliveryId {
        if self.deliveries.is_empty() {
            self.activity_time = now;
        }
        self.deliveries.push_back(delivery);
        self.last_id += 1;
        self.last_id
    }

    fn get_first_id(&self) -> DeliveryId {
        self.last_id + 1 - self.deliveries.len() as u64
    }

    /// Returns the messages of `group` that may have yet to leave the front end.
    pub fn iter_messages(&self, group: &GroupName) -> impl Iterator<Item = (DeliveryId, DeliveredMessage)> {
        let deliveries = (self.get_first_id()..).zip(&self.deliveries).filter(|(_, delivery)| delivery.group == *group);
        deliveries.filter_map(|(id, delivery)| Some((id, delivery.message?)))
    }

    /// Returns false if the delivery `id` is acknowledged.
    pub fn mark_deleted(&mut self, id: DeliveryId) -> bool {
        let delivery = id.checked_sub(self.get_first_id()).and_then(|index| self.deliveries.get_mut(index as usize));
        delivery.and_then(|delivery| delivery.message.take()).is_some()
    }

    /// Removes the oldest delivery if the ack of `id` covers it.
    pub fn pop_delivery(&mut self, now: Time, id: DeliveryId) -> Option<OpenDelivery> {
        let is_covered = self.deliveries.len() as u64 > self.last_id.saturating_sub(id);
        self.deliveries.pop_front_if(|_| is_covered).inspect(|_| self.activity_time = now)
    }
}
