//! Reviews the devices' records: frees the sessions of edges that are down, has due wills and expiries carried out, and
//! forgets what is over. The schedule is soft state, which a scan rebuilds.

use super::Server;
use crate::outbox::ShardOutput;
use crate::state::devices::{DeviceEntry, DeviceKey, Session};
use listcast_group::Sequence;
use listcast_group::edge::ToEdge;
use listcast_group::protocol::ToMember;
use listcast_wire::{Endpoint, Lane, Time, Timers};
use std::collections::BTreeMap;
use std::time::Duration;

/// An edge keeps its sessions for this long after it is marked down, so that its devices can resume before their wills.
const EVICTION_DELAY: Duration = Duration::from_secs(10);
/// A fence lasts as long as the record of a departed caller: twice the longest timeout of a call.
const FENCE_LIFETIME_MILLIS: u64 = 2 * 3600 * 1000;
const SCAN_INTERVAL: Duration = Duration::from_millis(FENCE_LIFETIME_MILLIS / 8);
/// The interval at which a session that is due is offered for adoption.
const ADOPTION_INTERVAL: Duration = Duration::from_secs(2);
/// The interval between the steps of a scan, and between those of this many reviews.
const STEP_INTERVAL: Duration = Duration::from_millis(10);
const STEP_REVIEW_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct SessionReviews {
    timers: Timers<DeviceKey>,
    /// The edges that have owned a session, each with the time since which it is down.
    edges: BTreeMap<Endpoint, Option<Time>>,
    /// When the next step of a scan is due, and its cursor.
    scan: Option<(Time, u64)>,
    next_step_time: Time,
}

impl SessionReviews {
    pub fn poll_timeout(&self) -> Option<Time> {
        let deadline = self.timers.get_earliest().into_iter().chain(self.scan.map(|(time, _)| time)).min();
        deadline.map(|time| time.max(self.next_step_time))
    }
}

impl Server<'_> {
    /// Must follow the activation.
    pub(super) fn start_device_scan(&mut self) {
        self.service.sessions.scan = (self.state.devices.len() > 0).then_some((self.context.now, 0));
    }

    /// Must follow each change of the directory.
    pub(super) fn follow_session_owners(&mut self) {
        let (now, mut has_departure) = (self.context.now, false);
        self.service.sessions.edges.retain(|&edge, down_time| {
            let is_live = self.context.directory.is_live(edge);
            has_departure |= !is_live && down_time.is_none();
            *down_time = (!is_live).then(|| down_time.unwrap_or(now));
            down_time.is_none_or(|time| now - time < SCAN_INTERVAL)
        });
        if has_departure {
            self.start_device_scan();
        }
    }

    pub(super) fn run_session_reviews(&mut self) {
        let (now, reviews) = (self.context.now, &mut self.service.sessions);
        if reviews.scan.is_none() && self.state.devices.len() > 0 {
            reviews.scan = Some((now + SCAN_INTERVAL, 0));
        }
        if reviews.poll_timeout().is_none_or(|time| now < time) {
            return;
        }
        reviews.next_step_time = now + STEP_INTERVAL;
        if self.is_backlogged() {
            return;
        }
        let reviews = &mut self.service.sessions;
        let mut keys: Vec<_> = std::iter::from_fn(|| reviews.timers.pop_due(now)).take(STEP_REVIEW_COUNT).collect();
        if let Some((_, cursor)) = reviews.scan.filter(|&(time, _)| time <= now) {
            let (step_keys, next_cursor) = self.state.devices.list_keys(cursor);
            let next_scan = (!step_keys.is_empty()).then_some((now + SCAN_INTERVAL, 0));
            reviews.scan = next_cursor.map(|cursor| (now, cursor)).or(next_scan);
            keys.extend(step_keys);
        }
        keys.into_iter().for_each(|key| self.review_device(key));
    }

    /// Must follow each change of a session's owner.
    pub(super) fn review_device(&mut self, key: DeviceKey) {
        self.service.sessions.timers.cancel(&key);
        let Some(record) = self.state.devices.get_record(key) else { return };
        match record.session.as_deref() {
            None if self.get_age_millis(record.clock) < FENCE_LIFETIME_MILLIS => {}
            None => self.append_device_entry(DeviceEntry::Forget(key)),
            Some(session) if self.is_revived(&session.name, Sequence::MAX) => {
                self.append_device_entry(DeviceEntry::Forget(key))
            }
            Some(&Session { owner: Some(owner), .. }) => self.review_owner(key, owner.edge),
            Some(_) => self.review_unowned_session(key),
        }
    }

    /// Must precede each new epoch of a session, because only the old one shows that the record has been rolled back.
    pub(super) fn mark_restored_session(&mut self, key: DeviceKey) {
        let index_floor = self.log.get_assignment().get_index_floor(self.context.directory);
        if (self.state.devices.get_epoch(key) + 1..=self.log.get_last_index()).contains(&index_floor)
            && self.state.devices.find_session(key).is_some()
            && self.context.directory.is_version_6_active()
        {
            self.append_device_entry(DeviceEntry::MarkRestored(key));
        }
    }

    fn review_owner(&mut self, key: DeviceKey, edge: Endpoint) {
        let (now, reviews) = (self.context.now, &mut self.service.sessions);
        let down_time = reviews.edges.entry(edge).or_insert((!self.context.directory.is_live(edge)).then_some(now));
        match down_time.map(|time| time + EVICTION_DELAY) {
            None => {}
            Some(time) if now < time => reviews.timers.set(key, time),
            Some(_) => {
                self.mark_restored_session(key);
                self.append_device_entry(DeviceEntry::Evict(key));
                let name = self.state.devices.find_session(key).map(|session| session.name.clone());
                name.iter().for_each(|name| self.raise_status_floor(name));
                self.review_unowned_session(key);
            }
        }
    }

    fn review_unowned_session(&mut self, key: DeviceKey) {
        let Some(session) = self.state.devices.find_session(key) else { return };
        let age_millis = session.disconnect_clock.map_or(0, |clock| self.get_age_millis(clock));
        let lapse = session.get_lapse(age_millis, false);
        let has_due_will = lapse.is_will_due || session.state.due_will.is_some();
        let delay = if has_due_will || (lapse.is_expired && !session.state.groups.is_empty()) {
            let (name, epoch) = (session.name.clone(), self.state.devices.get_epoch(key));
            let message = ToMember::Edge(ToEdge::Adopt { name, device: key.1, epoch });
            self.hold_output(ShardOutput::ToMember { to: self.context.local, lane: Lane::Data, message }, None);
            ADOPTION_INTERVAL
        } else if lapse.is_expired {
            return self.append_device_entry(DeviceEntry::Forget(key));
        } else {
            let will_millis = session.will.as_ref().map_or(u64::MAX, |(_, will)| will.delay_millis);
            Duration::from_millis(session.expiry_millis.min(will_millis) - age_millis)
        };
        self.service.sessions.timers.set(key, self.context.now + delay);
    }
}
