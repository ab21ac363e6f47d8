//! Decides when subscribers get `long_absence`, from the stored time at which the application was last caught up.
//! Shards drop an ended membership after seven retention periods, and keep no record of whom they owed it.

use crate::subscription::Subscribers;
use listcast_directory::PeerState;
use listcast_group::{EventId, EventRef, GroupName, Operation, Request, Sequence};
use listcast_peer::Peer;
use listcast_wire::{DirectoryVersion, Time};
use std::time::{Duration, SystemTime};

const ABSENCE_PERIOD_COUNT: u32 = 7;
/// The time is checked and stored this many times per retention period, and at least once per `MAX_CHECK_INTERVAL`.
const CHECKS_PER_PERIOD: u32 = 4;
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// A due notice ends at the first of these checks at which it is confirmed, and the application is caught up.
const ABSENT_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Only the first groups after the notice can confirm it.
const MAX_LATER_ACK_COUNT: usize = 32;

/// What a node stores for its next process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CaughtUpMark {
    /// When the application was last caught up.
    pub time: SystemTime,
    /// No retention period from before this version has let a shard drop anything since `time`.
    pub directory_version: DirectoryVersion,
}

impl From<SystemTime> for CaughtUpMark {
    fn from(time: SystemTime) -> Self {
        Self { time, directory_version: 0 }
    }
}

/// The state of one process. Its driver stores [`Self::get_mark`] for the next one.
pub struct AbsenceDetector {
    check_time: Option<Time>,
    /// The cluster's period at the last check. A change makes the next one due.
    retention: Duration,
    /// When the peer was last seen running and ready.
    ready_time: Option<Time>,
    /// Whether the peer was ready, and every shard had a primary, at the last check.
    were_shards_available: bool,
    mark: Option<CaughtUpMark>,
    /// When the latest notice became due.
    notice_time: Option<Time>,
}

impl AbsenceDetector {
    /// Creates a detector from the stored mark. Without one, the notice is due.
    pub fn new(mark: Option<CaughtUpMark>) -> Self {
        Self {
            check_time: None,
            retention: Duration::ZERO,
            ready_time: None,
            were_shards_available: false,
            mark,
            notice_time: None,
        }
    }

    /// Returns when the application was last caught up.
    pub fn get_mark(&self) -> Option<CaughtUpMark> {
        self.mark
    }

    /// Returns whether a new subscription starts with the notice.
    pub fn is_notice_due(&self) -> bool {
        self.notice_time.is_some()
    }

    /// Returns the time of the next check.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.check_time
    }

    /// If a check is due, returns the argument for [`crate::Dispatcher::set_long_absence`].
    pub fn check_if_due(
        &mut self,
        peer: &Peer,
        now: Time,
        read_wall_clock: impl FnOnce() -> SystemTime,
    ) -> Option<Option<Time>> {
        let directory = peer.get_directory()?;
        let previous_retention = std::mem::replace(&mut self.retention, directory.settings().retention);
        let ready_time = if peer.is_ready() { self.ready_time.replace(now) } else { self.ready_time };
        if previous_retention == self.retention && self.check_time.is_some_and(|time| now < time) {
            return None;
        }
        let wall_time = read_wall_clock();
        let retention = directory.get_shortest_retention_since(self.mark.map_or(0, |mark| mark.directory_version));
        let interval = MAX_CHECK_INTERVAL.min(retention / CHECKS_PER_PERIOD);
        let min_absence = retention.saturating_mul(ABSENCE_PERIOD_COUNT) - interval;
        let is_recent = |mark: &CaughtUpMark| wall_time.duration_since(mark.time).is_ok_and(|age| age < min_absence);
        // A notice does not stand for the memberships that end after it, so it is repeated before those are dropped.
        self.notice_time.take_if(|time| now - *time >= min_absence);
        let is_explained = match self.notice_time {
            Some(time) => peer.is_absence_confirmed(time),
            // A peer that has followed the directory learns of a shorter period as soon as the shards do.
            None if self.retention < previous_retention && ready_time.is_some_and(|time| now - time < min_absence) => {
                true
            }
            None => self.mark.as_ref().is_some_and(is_recent),
        };
        // After a pause, the peer does not know yet what it has missed.
        let is_punctual = self.check_time.is_some_and(|time| now - time < interval);
        // A shard without a primary cannot say what it owes, and a new primary needs time for that.
        let is_up = |index| directory.get_state(index) == Some(PeerState::Up);
        let are_shards_available =
            peer.is_ready() && directory.iter_shards().all(|(_, primary)| primary.is_some_and(is_up));
        let is_informed =
            std::mem::replace(&mut self.were_shards_available, are_shards_available) && are_shards_available;
        if is_explained && is_punctual && is_informed && peer.is_caught_up() {
            self.mark = Some(wall_time.into());
        }
        if let Some(mark) = self.mark.as_mut().filter(|mark| is_recent(mark)) {
            mark.directory_version = directory.version();
            (self.notice_time, self.check_time) = (None, Some(now + interval));
        } else {
            self.notice_time.get_or_insert(now);
            self.check_time = Some(now + interval.min(ABSENT_CHECK_INTERVAL));
        }
        Some(self.notice_time)
    }
}

/// The notice that subscribers get while it is due.
pub(crate) struct AbsenceNotice {
    pub time: Time,
    /// The lowest acks that prove that a later event was read: of a message, or of a membership event.
    pub later_acks: Vec<(String, Sequence, EventId)>,
}

impl AbsenceNotice {
    fn is_confirmed_by(&self, group: &str, sequence: Sequence, event_id: EventId) -> bool {
        self.later_acks.iter().any(|ack| ack.0 == group && ack.1 <= sequence && ack.2 <= event_id)
    }

    /// A library repeats its acks of membership events after a reconnect, without reading those again.
    #[cold]
    pub fn observe_event(&mut self, event: EventRef<'_>, is_library: bool) {
        let (group, sequence, event_id) = match event {
            EventRef::Message { group, sequence, .. } | EventRef::Gap { group, last_sequence: sequence, .. } => {
                (group, sequence, 0)
            }
            EventRef::Joined { group, event_id, .. } | EventRef::Left { group, event_id, .. } if !is_library => {
                (group, 0, event_id)
            }
            _ => return,
        };
        if self.later_acks.len() < MAX_LATER_ACK_COUNT && !self.is_confirmed_by(group, sequence, event_id) {
            self.later_acks.push((group.into(), sequence, event_id));
        }
    }
}

impl Subscribers {
    /// Confirms the notice for a subscriber that sends no ack of its own for it. The ack of an earlier event proves nothing.
    #[inline]
    pub fn observe_ack(&self, peer: &mut Peer, group: &GroupName, sequence: Sequence, event_id: EventId) {
        if let Some(notice) =
            self.absence_notice.as_ref().filter(|notice| notice.is_confirmed_by(group.as_str(), sequence, event_id))
        {
            peer.confirm_absence(notice.time);
        }
    }

    #[inline]
    pub fn observe_request(&self, peer: &mut Peer, request: &Request) {
        if let Operation::Ack { sequence, event_id } = request.operation {
            self.observe_ack(peer, &request.group, sequence, event_id);
        }
    }
}
