//! The application's subscription and acks.

use super::Peer;
use listcast_group::{ErrorCode, EventId, GroupName, OperationError, Sequence, SubscriberId};
use listcast_member::{AbsenceState, AckSource, Notice, UnsavedAck};
use listcast_wire::Time;
use std::time::Duration;

fn create_admission_error() -> OperationError {
    OperationError::refused(ErrorCode::Unavailable, "this peer is not admitted yet")
}

impl Peer {
    /// Gives the member a place for the live messages that exceed its memory while it is behind. It may be called once.
    pub fn set_spool(&mut self, spool: Box<dyn listcast_member::Spool>) {
        self.get_member_roles_mut().member.set_spool(spool);
    }

    /// Panics if the member's buffers or fetches are inconsistent. It holds after each flush.
    pub fn check_member_invariants(&self) {
        self.get_member_roles().member.check_invariants();
    }

    /// Fails unless the peer is admitted and is not draining, so that a subscription can start.
    pub fn require_serving(&self) -> Result<(), OperationError> {
        self.check_serving(|phase| phase)
    }

    /// See [`listcast_member::Member::subscribe`].
    pub fn add_subscriber(&mut self, subscriber: SubscriberId, prefix: &str, cursors: Vec<(GroupName, Sequence)>) {
        self.get_member_roles_mut().member.subscribe(subscriber, prefix, cursors);
    }

    /// See [`listcast_member::Member::add_read_positions`].
    pub fn add_read_positions(&mut self, worker: SubscriberId, positions: Vec<(GroupName, Sequence)>) {
        self.get_member_roles_mut().member.add_read_positions(worker, positions);
    }

    /// Ends a subscription. Events that were not acknowledged come again in the next one.
    pub fn remove_subscriber(&mut self, subscriber: SubscriberId) {
        self.get_member_roles_mut().member.unsubscribe(subscriber);
    }

    /// Reports that the sink, which has refused an event for `subscriber`, has room again.
    pub fn resume_subscriber(&mut self, subscriber: SubscriberId) {
        self.get_member_roles_mut().member.resume_subscriber(subscriber);
    }

    /// Reports that the sink, which has refused an event of `group` alone, has room for it again.
    pub fn resume_group(&mut self, group: &GroupName) {
        self.get_member_roles_mut().member.resume_group(group, false);
    }

    /// Makes the subscription repeat the events of `group` after its last ack.
    pub fn rewind_group(&mut self, group: &GroupName) {
        self.get_member_roles_mut().member.resume_group(group, true);
    }

    /// See [`listcast_member::Member::keep_group_progress`].
    pub fn keep_group_progress(&mut self, holder: SubscriberId, group: &GroupName) {
        self.get_member_roles_mut().member.keep_group_progress(holder, group);
    }

    /// See [`listcast_member::Member::keep_prefix_progress`].
    pub fn keep_prefix_progress(&mut self, holder: SubscriberId, prefix: &str) {
        self.get_member_roles_mut().member.keep_prefix_progress(holder, prefix);
    }

    /// Returns whether `sequence` is above the last one in this process's status of `group`.
    pub fn is_beyond_head(&self, group: &GroupName, sequence: Sequence) -> bool {
        self.get_member_roles().member.is_beyond_head(group, sequence)
    }

    /// Returns for how long this process has known of its oldest unacknowledged message.
    pub fn get_subscriber_lag(&self, now: Time) -> Duration {
        self.get_member_roles().member.get_oldest_unacknowledged_time().map_or(Duration::ZERO, |time| now - time)
    }

    /// Returns whether a subscription exists.
    pub fn has_subscriber(&self) -> bool {
        self.get_member_roles().member.has_subscriber()
    }

    /// Returns whether a new subscription starts with `long_absence`.
    pub fn is_absence_notice_due(&self) -> bool {
        self.get_member_roles().member.is_absence_notice_due()
    }

    /// Returns the state of `long_absence`, which the driver writes to the subscribers.
    pub fn get_absence_state(&mut self) -> &mut AbsenceState {
        self.get_member_roles_mut().member.get_absence_state()
    }

    /// Acknowledges the messages of `group` up to `sequence` and its membership events up to `event_id`, and replicates
    /// that later. A refusal becomes a [`Notice`].
    pub fn record_ack(
        &mut self,
        now: Time,
        source: AckSource,
        group: &GroupName,
        sequence: Sequence,
        event_id: EventId,
    ) {
        match self.open_roles(now) {
            (roles, Some(context)) => roles.member.ack(&context, source, group.as_str(), sequence, event_id),
            (_, None) => {
                let error = create_admission_error();
                self.notices.push_back(Notice::AckRefused {
                    subscriber: source.subscriber,
                    group: group.clone(),
                    sequence,
                    error,
                });
            }
        }
    }

    /// Gives [`Notice::AcksFlushed`] with `token` once the earlier acks of `groups`, or of all groups, are replicated, or
    /// after `timeout`.
    pub fn flush_acks(&mut self, now: Time, token: u64, timeout: Duration, groups: Option<&[GroupName]>) {
        match self.open_roles(now) {
            (roles, Some(context)) => roles.member.flush_acks(&context, token, timeout, groups),
            (_, None) => {
                let result = Err(create_admission_error());
                self.notices.push_back(Notice::AcksFlushed { token, result });
            }
        }
    }

    /// Returns whether the acks of `group` so far, replicated or not, cover `sequence` and `event_id`.
    pub fn is_acknowledged(&self, group: &GroupName, sequence: Sequence, event_id: EventId) -> bool {
        self.get_member_roles().member.is_acknowledged(group, sequence, event_id)
    }

    /// Returns whether an ack is not known to be replicated.
    pub fn has_unsaved_acks(&self) -> bool {
        self.get_member_roles().member.has_unsaved_acks()
    }

    /// Returns the acks that are not known to be replicated, as arguments of [`Self::record_ack`].
    pub fn list_unsaved_acks(&self) -> Vec<UnsavedAck> {
        self.get_member_roles().member.list_unsaved_acks()
    }

    /// Returns whether [`Self::record_ack`] and [`Self::flush_acks`] reach the member.
    pub fn is_admitted(&self) -> bool {
        self.get_directory().is_some()
    }

    /// Returns the next result of an ack or a subscription.
    pub fn poll_notice(&mut self) -> Option<Notice> {
        self.notices.pop_front().or_else(|| self.get_member_roles_mut().member.poll_notice())
    }
}
