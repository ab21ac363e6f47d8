//! Reviews the devices' records: frees the sessions of edges that are down, has due wills and expiries carried out, and
//! forgets what is over. The schedule is soft state, which a scan rebuilds.

use super::Server;
use crate::state::devices::{DeviceEntry, DeviceKey, DeviceRecord, Session};
use crate::state::group::get_tick_millis;
use crate::state::hash_ordered_map::get_hash_prefix;
use listcast_directory::Tenancy;
use listcast_group::device::{EVICTION_DELAY, YIELD_PERIOD};
use listcast_group::edge::{Membership, ToEdge};
use listcast_group::{GroupName, Sequence};
use listcast_wire::{Endpoint, Time, Timers};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// A fence lasts as long as the record of a departed caller: twice the longest timeout of a call.
const FENCE_LIFETIME_MILLIS: u64 = 2 * 3600 * 1000;
const SCAN_INTERVAL: Duration = Duration::from_millis(FENCE_LIFETIME_MILLIS / 8);
/// The interval at which a session that is due is offered for adoption.
const ADOPTION_INTERVAL: Duration = Duration::from_secs(2);
/// The interval between the steps of a scan, and between those of this many reviews.
const STEP_INTERVAL: Duration = Duration::from_millis(10);
const STEP_REVIEW_COUNT: usize = 256;
/// The shortest interval at which a delayed will or an expiry advances the shard's clock.
const MIN_SESSION_TICK_MILLIS: u64 = 1000;

#[derive(Default)]
pub(super) struct SessionReviews {
    timers: Timers<DeviceKey>,
    /// The edges that have owned a session, each with the time since which it is down.
    edges: BTreeMap<Endpoint, Option<Time>>,
    /// When the next step of a scan is due, and its cursor.
    scan: Option<(Time, u64)>,
    /// Whether another scan follows the running one at once, because that may have passed a record too early.
    needs_rescan: bool,
    next_step_time: Time,
    /// Has the kicks that the last scan has applied.
    tenancy: Arc<Tenancy>,
    /// When this primary has first asked about a membership from before a restore.
    first_verification_time: Option<Time>,
    /// The time and the edge of each session's last connection, and their keys in order, for at least [`YIELD_PERIOD`].
    recent_claims: BTreeMap<DeviceKey, (Time, Endpoint)>,
    claim_queue: VecDeque<(Time, DeviceKey)>,
}

impl SessionReviews {
    pub fn poll_timeout(&self) -> Option<Time> {
        let deadline = self.timers.get_earliest().into_iter().chain(self.scan.map(|(time, _)| time)).min();
        deadline.map(|time| time.max(self.next_step_time))
    }

    pub fn record_claim(&mut self, now: Time, key: DeviceKey, edge: Endpoint) {
        while let Some((time, key)) = self.claim_queue.pop_front_if(|(time, _)| now - *time >= YIELD_PERIOD) {
            if self.recent_claims.get(&key).is_some_and(|&(last_time, _)| last_time == time) {
                self.recent_claims.remove(&key);
            }
        }
        self.recent_claims.insert(key, (now, edge));
        self.claim_queue.push_back((now, key));
    }

    /// A running scan continues, because frequent restarts would keep it from its end.
    fn request_scan(&mut self, now: Time) {
        self.needs_rescan = self.scan.is_some_and(|(_, cursor)| cursor > 0);
        if !self.needs_rescan {
            self.scan = Some((now, 0));
        }
    }

    fn finish_scan_step(&mut self, now: Time, next_cursor: Option<u64>, has_records: bool) {
        self.scan = match next_cursor {
            Some(cursor) => Some((now, cursor)),
            None if std::mem::take(&mut self.needs_rescan) => Some((now, 0)),
            None => has_records.then_some((now + SCAN_INTERVAL, 0)),
        };
    }
}

impl Server<'_> {
    /// Must follow the activation.
    pub(super) fn start_device_scan(&mut self) {
        if self.state.devices.len() > 0 {
            self.service.sessions.request_scan(self.context.now);
        }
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
        let tenancy = self.context.directory.tenancy();
        let old_tenancy = std::mem::replace(&mut self.service.sessions.tenancy, tenancy.clone());
        if has_departure || (!Arc::ptr_eq(&old_tenancy, tenancy) && old_tenancy.kicks() != tenancy.kicks()) {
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
            reviews.finish_scan_step(now, next_cursor, !step_keys.is_empty());
            keys.extend(step_keys);
        }
        keys.into_iter().for_each(|key| self.review_device(key));
    }

    /// Must follow each change of a session's owner.
    pub(super) fn review_device(&mut self, key: DeviceKey) {
        self.service.sessions.timers.cancel(&key);
        let Some(record) = self.state.devices.get_record(key) else { return };
        match record.session.as_deref() {
            None if let Some(session_hash) = record.session_hash
                && let Some(group) = self.find_device_group(key) =>
            {
                self.review_membership(key, Membership { group, device: key.1, epoch: record.epoch, session_hash });
            }
            None if self.get_age_millis(record.clock) < FENCE_LIFETIME_MILLIS => {}
            None if self.needs_refused_sends(key, record) => {}
            None => self.append_device_entry(DeviceEntry::Forget(key)),
            Some(session) if self.is_revived(&session.name, Sequence::MAX) => {
                self.append_device_entry(DeviceEntry::Forget(key))
            }
            Some(&Session { owner: Some(owner), .. }) => self.review_owner(key, owner.edge),
            Some(_) => self.review_unowned_session(key),
        }
    }

    /// Returns whether the repetition of a refused send could follow a later send whose idempotency key still counts. A
    /// name stays in memory while it has such keys.
    fn needs_refused_sends(&self, (hash, _): DeviceKey, record: &DeviceRecord) -> bool {
        record.refused_sends.is_some()
            && self.get_age_millis(record.clock) < self.get_cluster_retention_millis()
            && self.state.groups.iter_prefix(get_hash_prefix(hash)).any(|(name, _)| name.get_hash() == hash)
    }

    /// Returns whether a connection at another edge than `edge` has claimed the session within the last `age_millis`. One
    /// edge orders its own connections.
    pub(super) fn has_later_claim(&self, key: DeviceKey, edge: Endpoint, age_millis: u64) -> bool {
        self.service.sessions.recent_claims.get(&key).is_some_and(|&(time, other_edge)| {
            other_edge != edge && self.context.now - time < Duration::from_millis(age_millis)
        })
    }

    /// Returns the group with the hash of `key`, if the device of `key` is among its recipients.
    fn find_device_group(&self, (hash, device): DeviceKey) -> Option<GroupName> {
        let (name, group) =
            self.state.groups.iter_prefix(get_hash_prefix(hash)).find(|(name, _)| name.get_hash() == hash)?;
        (group.find_recipient(device).is_some() || self.state.find_archived(name, device).is_some())
            .then(|| name.without_home())
    }

    /// Asks for the session of a membership that no connection has used since the restore, at doubling intervals. Only a
    /// missing one is answered.
    fn review_membership(&mut self, key: DeviceKey, membership: Membership) {
        if membership.epoch < self.context.directory.get_index_floor() {
            self.send_to_edge(self.context.local, ToEdge::VerifyMembership(membership));
            let (now, reviews) = (self.context.now, &mut self.service.sessions);
            let delay = ADOPTION_INTERVAL.max(now - *reviews.first_verification_time.get_or_insert(now));
            if delay < SCAN_INTERVAL {
                reviews.timers.set(key, now + delay);
            }
        }
    }

    pub(super) fn verify_membership(&mut self, edge: Endpoint, membership: Membership) {
        let session = self.state.devices.find_session((membership.session_hash, membership.device));
        if self.state.shard.contains_hash(membership.session_hash)
            && session.is_none_or(|session| !session.state.groups.contains_group(&membership.group))
        {
            // A deposed primary must not answer.
            self.append_barrier();
            self.send_to_edge(edge, ToEdge::DropMembership(membership));
        }
    }

    /// Must precede each new epoch of a session, because only the old one shows that the record has been rolled back.
    pub(super) fn mark_restored_session(&mut self, key: DeviceKey) {
        if self.state.devices.find_session(key).is_none() || !self.context.directory.is_version_6_active() {
            return;
        }
        let later_indexes = self.state.devices.get_epoch(key) + 1..=self.log.get_last_index();
        if later_indexes.contains(&self.log.get_assignment().get_index_floor(self.context.directory)) {
            self.append_device_entry(DeviceEntry::MarkRestored(key));
        } else if later_indexes.contains(&self.state.header.skip_index) {
            self.append_device_entry(DeviceEntry::MarkPossiblyRestored(key));
        }
    }

    /// Must precede each entry that takes a session from its owner. One that was never established cancels no will.
    pub(super) fn restore_displaced_will(&mut self, key: DeviceKey) {
        if self.state.devices.find_session(key).is_some_and(Session::has_displaced_will) {
            self.append_device_entry(DeviceEntry::Withdraw(key));
            self.cancel_kicked_will(key);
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
                self.restore_displaced_will(key);
                self.append_device_entry(DeviceEntry::Evict(key));
                let name = self.state.devices.find_session(key).map(|session| session.name.clone());
                name.iter().for_each(|name| self.raise_status_floor(name));
                self.review_unowned_session(key);
            }
        }
    }

    /// Drops the delayed will of a kicked token from the record, because the kick may be forgotten before the will is due.
    fn cancel_kicked_will(&mut self, key: DeviceKey) {
        let will = self.state.devices.find_session(key).and_then(|session| session.will.as_ref());
        let token = will.and_then(|(_, will)| will.token.as_ref());
        if token.is_some_and(|token| token.is_kicked(self.context.directory.tenancy().kicks())) {
            self.append_device_entry(DeviceEntry::Release { key, discards_will: true, expiry_millis: None });
        }
    }

    fn review_unowned_session(&mut self, key: DeviceKey) {
        self.cancel_kicked_will(key);
        let Some(session) = self.state.devices.find_session(key) else { return };
        let age_millis = session.disconnect_clock.map_or(0, |clock| self.get_age_millis(clock));
        let lapse = session.get_lapse(age_millis, false);
        let has_due_will = lapse.is_will_due || session.state.due_will.is_some();
        let delay = if has_due_will || (lapse.is_expired && !session.state.groups.is_empty()) {
            let (name, epoch) = (session.name.clone(), self.state.devices.get_epoch(key));
            self.send_to_edge(self.context.local, ToEdge::Adopt { name, device: key.1, epoch });
            ADOPTION_INTERVAL
        } else if lapse.is_expired {
            // A yielding claim that is still waiting must find the epoch of a later connection.
            let record = self.state.devices.get_record(key).filter(|_| session.connection_epoch.is_some());
            let claim_age = record.map(|record| Duration::from_millis(self.get_age_millis(record.clock)));
            match claim_age.filter(|&age| age < YIELD_PERIOD) {
                Some(age) => YIELD_PERIOD - age,
                None => return self.append_device_entry(DeviceEntry::Forget(key)),
            }
        } else {
            let delay_millis = session.will.as_ref().map_or(u64::MAX, |(_, will)| will.delay_millis);
            let due_millis = session.expiry_millis.min(delay_millis);
            // The next primary knows only the time up to the last tick.
            let mut step_millis = get_tick_millis(due_millis).max(MIN_SESSION_TICK_MILLIS);
            match step_millis < get_tick_millis(self.get_cluster_retention_millis()) {
                true => self.refresh_clock(),
                false => step_millis = u64::MAX,
            }
            Duration::from_millis((due_millis - age_millis).min(step_millis))
        };
        self.service.sessions.timers.set(key, self.context.now + delay);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frequent_requests_let_a_scan_end_and_repeat_it() {
        let (mut reviews, now, mut cursors) = (SessionReviews::default(), Time::default(), Vec::new());
        reviews.request_scan(now);
        while let Some((_, cursor)) = reviews.scan.filter(|&(time, _)| time <= now) {
            cursors.push(cursor);
            reviews.finish_scan_step(now, (cursor < 2).then_some(cursor + 1), true);
            if cursors.len() < 5 {
                reviews.request_scan(now);
            }
        }
        assert_eq!(cursors, [0, 1, 2].repeat(3));
    }
}
