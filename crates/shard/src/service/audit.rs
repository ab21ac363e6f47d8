//! Makes sure that a member learns of its silent memberships: those without a message, which no cursor accounts for.
//!
//! Whenever a status may have been lost, the primary audits the member, with backoff, until it confirms. An audit has
//! the newest statuses and a digest, so a member that lacks few gets one frame, however many groups it has. This state
//! is soft and per peer: a new primary audits every member.

use super::Server;
use super::fetch::create_status;
use super::notify::visit_recipients;
use crate::outbox::ShardOutput;
use crate::state::group::{Group, Recipient};
use listcast_group::GroupName;
use listcast_group::protocol::{Audit, ToMember, hash_membership};
use listcast_wire::{Lane, PeerId, Time};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

/// Each audit may cost a key agreement, so a shard sends at most 125 a second.
const AUDIT_INTERVAL: Duration = Duration::from_millis(8);
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(256);
/// A round reads every group.
const ROUND_INTERVAL_PER_GROUP: Duration = Duration::from_micros(20);
/// The delay of a first audit, which lets the retries after a failover go first. It doubles while no answer comes.
const FIRST_DELAY: Duration = Duration::from_millis(500);
const MAX_DELAY_DOUBLINGS: u32 = 6;
const FIRST_PAGE_LENGTH: usize = 64;
const LATER_PAGE_LENGTH: usize = 256;

/// A peer that has yet to confirm its silent memberships.
struct PendingAudit {
    due_time: Time,
    attempt_count: u32,
    /// Peers with the newest joins go first, because their statuses are the likeliest to be lost.
    newest_join_index: u64,
    /// The joins from this log index on are confirmed.
    confirmed_index: Option<u64>,
    /// The log index of the unanswered audit, and its oldest join if there are older ones.
    page: Option<(u64, Option<u64>)>,
}

#[derive(Default)]
pub(super) struct Audits {
    peers: FxHashMap<PeerId, PendingAudit>,
    /// At most the earliest `due_time`.
    due_time: Option<Time>,
    next_round_time: Time,
}

impl Audits {
    pub fn poll_timeout(&self) -> Option<Time> {
        Some(self.due_time?.max(self.next_round_time))
    }

    /// Audits `peer`, which may lack statuses up to `join_index`, from its newest membership on.
    pub fn request_audit(&mut self, now: Time, peer: PeerId, join_index: u64) {
        let audit = self.peers.entry(peer).or_insert_with(|| PendingAudit {
            due_time: now + FIRST_DELAY,
            attempt_count: 0,
            newest_join_index: 0,
            confirmed_index: None,
            page: None,
        });
        audit.newest_join_index = audit.newest_join_index.max(join_index);
        (audit.confirmed_index, audit.page) = (None, None);
        self.due_time = Some(self.due_time.map_or(audit.due_time, |time| time.min(audit.due_time)));
    }

    /// Audits every member of `group` whose membership is silent.
    pub fn request_group_audit(&mut self, now: Time, group: &Group) {
        for recipient in group.recipients.iter() {
            if let Some(join_index) = get_silent_join_index(group, recipient) {
                self.request_audit(now, recipient.peer, join_index);
            }
        }
    }

    pub fn handle_answer(&mut self, now: Time, peer: PeerId, log_index: u64, is_digest_equal: bool) {
        let Some(audit) = self.peers.get_mut(&peer) else { return };
        let Some((_, oldest_join_index)) = audit.page.take_if(|page| page.0 == log_index) else { return };
        if oldest_join_index.is_some() && !is_digest_equal {
            (audit.confirmed_index, audit.due_time, audit.attempt_count) = (oldest_join_index, now, 0);
            self.due_time = Some(now);
            return;
        }
        self.peers.remove(&peer);
        if self.peers.is_empty() {
            self.update_due_time();
        }
    }

    fn update_due_time(&mut self) {
        self.due_time = self.peers.values().map(|audit| audit.due_time).min();
        self.peers.shrink_to(2 * self.peers.len());
    }

    /// Returns up to `max_count` peers that are due.
    fn select_peers(&self, now: Time, max_count: usize) -> impl Iterator<Item = PeerId> + use<> {
        let due = self.peers.iter().filter(|(_, audit)| audit.due_time <= now);
        let mut ranked: Vec<_> =
            due.map(|(&peer, audit)| (audit.due_time, Reverse(audit.newest_join_index), peer)).collect();
        if ranked.len() > max_count {
            ranked.select_nth_unstable(max_count);
        }
        ranked.into_iter().take(max_count).map(|(.., peer)| peer)
    }
}

/// Returns the log index of the join of `recipient`, if it is a member and no message has followed.
fn get_silent_join_index(group: &Group, recipient: &Recipient) -> Option<u64> {
    let interval = recipient.get_open_interval()?;
    (interval.first_sequence > group.last_sequence).then_some(interval.join_index)
}

/// One peer's audit, while a round reads the groups.
#[derive(Default)]
struct Page<'a> {
    confirmed_index: Option<u64>,
    digest: u32,
    /// The newest unconfirmed silent memberships, by the log index of the join. An entry adds a peer to one group only.
    memberships: BTreeMap<u64, (&'a GroupName, &'a Group, &'a Recipient)>,
    /// The newest join that did not fit.
    omitted_index: Option<u64>,
}

impl<'a> Page<'a> {
    fn add_recipient(&mut self, name: &'a GroupName, group: &'a Group, recipient: &'a Recipient) {
        self.digest ^= hash_membership(&recipient.intervals);
        let is_in_page = |&index: &u64| {
            self.omitted_index < Some(index) && self.confirmed_index.is_none_or(|confirmed| index < confirmed)
        };
        let Some(join_index) = get_silent_join_index(group, recipient).filter(is_in_page) else { return };
        self.memberships.insert(join_index, (name, group, recipient));
        if self.memberships.len() > self.confirmed_index.map_or(FIRST_PAGE_LENGTH, |_| LATER_PAGE_LENGTH) {
            self.omitted_index = self.memberships.pop_first().map(|(index, _)| index);
        }
    }
}

impl Server<'_> {
    /// Sends the next round of audits if it is due.
    pub(super) fn run_audits(&mut self) {
        let (now, directory) = (self.context.now, self.context.directory);
        if self.service.audits.poll_timeout().is_none_or(|time| now < time) {
            return;
        }
        let interval = MIN_ROUND_INTERVAL.max(ROUND_INTERVAL_PER_GROUP * self.state.groups.len() as u32);
        self.service.audits.next_round_time = now + interval;
        if self.is_backlogged() {
            return;
        }
        let audits = &mut self.service.audits;
        let selected = audits.select_peers(now, (interval.as_micros() / AUDIT_INTERVAL.as_micros()) as usize);
        let (peers, absent): (Vec<_>, Vec<_>) = selected.partition(|peer| directory.find_live_endpoint(peer).is_some());
        // A peer gets all of its statuses when it comes back.
        absent.iter().for_each(|peer| _ = audits.peers.remove(peer));
        if !peers.is_empty() {
            self.append_barrier();
            self.create_audits(&peers).into_iter().for_each(|output| self.hold_output(output, None));
        }
        self.service.audits.update_due_time();
    }

    /// Returns the audits of `peers`, and forgets those that have no unconfirmed silent membership.
    fn create_audits(&mut self, peers: &[PeerId]) -> Vec<ShardOutput> {
        let (pending, log_index) = (&mut self.service.audits.peers, self.log.get_last_index());
        let create_page = |&peer| (peer, Page { confirmed_index: pending[&peer].confirmed_index, ..Page::default() });
        let mut pages: FxHashMap<PeerId, Page> = peers.iter().map(create_page).collect();
        visit_recipients(&self.state.groups, &mut pages, Page::add_recipient);
        let create_output = |(peer, page): (PeerId, Page)| {
            let Some(&oldest_join_index) = page.memberships.keys().next() else {
                pending.remove(&peer);
                return None;
            };
            let state = pending.get_mut(&peer)?;
            state.attempt_count += 1;
            state.due_time = self.context.now + FIRST_DELAY * (1 << state.attempt_count.min(MAX_DELAY_DOUBLINGS));
            state.page = Some((log_index, page.omitted_index.and(Some(oldest_join_index))));
            let statuses = (page.memberships.into_values())
                .map(|(name, group, recipient)| create_status(name, log_index, group.last_sequence, Some(recipient)))
                .collect();
            let audit = Audit { statuses, hash_range: self.state.shard.get_hash_range(), digest: page.digest };
            let to = self.context.directory.find_live_endpoint(&peer)?;
            Some(ShardOutput::ToMember { to, lane: Lane::Data, message: ToMember::Audit(audit) })
        };
        pages.into_iter().filter_map(create_output).collect()
    }
}
