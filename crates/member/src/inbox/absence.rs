//! Turns the notices of any number of shards into one `long_absence`, and its ack into an ack for each of them.

use crate::outbox::Outbox;
use listcast_directory::Context;
use listcast_group::protocol::{NoticeId, ToShard};
use listcast_wire::{Backoff, Lane, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// An event also stands for the drops of this time after it, or of a quarter of a shorter retention period. So the
/// notices that the shards send at a peer's arrival give one event.
const MAX_COVERED_DURATION: Duration = Duration::from_secs(5);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Whether the application is owed `long_absence`.
#[derive(Default)]
pub struct AbsenceState {
    /// The log index of each shard's notice by its hash, and the time from which an event stands for it.
    notices: BTreeMap<u64, (u64, Time)>,
    /// The latest such time.
    due_time: Option<Time>,
    /// When the last event was written, and when the last one that the application has acknowledged was.
    written_time: Option<Time>,
    confirmed_time: Option<Time>,
    /// Set while a notice is confirmed, and its shard has yet to save that.
    retry_time: Option<Time>,
    backoff: Backoff,
}

impl AbsenceState {
    /// Returns whether a new subscription starts with the event.
    pub fn is_due(&self) -> bool {
        self.confirmed_time < self.due_time
    }

    /// Makes the event due until the application acknowledges one that is written at or after `time`.
    pub fn raise_notice(&mut self, time: Time) {
        self.due_time = self.due_time.max(Some(time));
    }

    /// Returns whether the current subscribers need a further event. While the last one is not acknowledged, they get one
    /// per `retention` at most.
    pub fn needs_event(&self, now: Time, retention: Duration) -> bool {
        self.written_time < self.due_time
            && self.written_time.is_none_or(|time| self.confirmed_time == Some(time) || now - time >= retention)
    }

    /// Records that every current subscriber has been given the event. Returns whether it stands for more than the last.
    pub fn record_event(&mut self, now: Time) -> bool {
        self.written_time.replace(now) < self.due_time
    }

    /// Records that the application has read the last event.
    pub fn confirm_event(&mut self) {
        if self.confirmed_time < self.written_time {
            self.confirmed_time = self.written_time;
            self.backoff.reset();
            self.retry_time = self.written_time.filter(|_| self.has_confirmed_notice());
        }
    }

    fn iter_confirmed_notices(&self) -> impl Iterator<Item = NoticeId> {
        let confirmed = self.notices.iter().filter(|(_, (_, time))| Some(*time) <= self.confirmed_time);
        confirmed.map(|(&hash, &(log_index, _))| NoticeId { hash, log_index })
    }

    fn has_confirmed_notice(&self) -> bool {
        self.iter_confirmed_notices().next().is_some()
    }

    pub(crate) fn handle_notice(&mut self, context: &Context, id: NoticeId, age_millis: u64) {
        let covered_duration = MAX_COVERED_DURATION.min(context.directory.settings().retention / 4);
        let age_micros = age_millis.saturating_mul(1000).saturating_add(covered_duration.as_micros() as u64);
        let time = Time(context.now.0.saturating_sub(age_micros));
        if self.notices.get(&id.hash).is_none_or(|&(log_index, _)| log_index != id.log_index) {
            self.notices.insert(id.hash, (id.log_index, time));
            self.raise_notice(time);
            if Some(time) <= self.confirmed_time {
                self.retry_time.get_or_insert(context.now);
            }
        }
    }

    pub(crate) fn handle_saved_ack(&mut self, id: NoticeId) {
        if self.notices.get(&id.hash).is_some_and(|&(log_index, _)| log_index == id.log_index) {
            self.notices.remove(&id.hash);
            self.retry_time = self.retry_time.filter(|_| self.has_confirmed_notice());
        }
    }

    /// Returns whether a shard has yet to save the ack of its notice.
    pub fn has_unsaved_acks(&self) -> bool {
        self.retry_time.is_some()
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        self.retry_time
    }

    #[inline]
    pub(super) fn send_acks(&mut self, context: &Context, outbox: &mut Outbox) {
        if self.retry_time.take_if(|time| *time <= context.now).is_none() {
            return;
        }
        for id in self.iter_confirmed_notices() {
            if let Some(primary) = context.directory.get_primary(context.directory.find_shard(id.hash)) {
                outbox.send_to_shard(primary, Lane::Data, ToShard::AckAbsence(id));
            }
        }
        if self.has_confirmed_notice() {
            self.retry_time = Some(context.now + self.backoff.next_delay(MIN_RETRY_DELAY, MAX_RETRY_DELAY));
        }
    }
}
