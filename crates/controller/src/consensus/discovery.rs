//! Finding the other controllers without a leader, and detecting that a sole voter's disk was rolled back.

use super::log_store::decode_batch;
use super::message::{Announcement, Body, LogEntry};
use super::persistence::INITIAL_INDEX;
use super::replica::Replica;
use crate::output::OutputQueue;
use crate::state::{FOUNDER_ID, RaftId, find_peer};
use listcast_directory::control::Sender;
use listcast_wire::{DirectoryVersion, PeerId, Time};
use raft::eraftpb::Entry;
use raft::{GetEntriesContext, Storage};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(100);
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// The limit on the addresses contacted in one round.
const MAX_ADDRESS_COUNT: usize = 64;
/// The time for which a sole voter waits for silent seeds before it elects itself.
const ROLLBACK_CHECK_TIMEOUT: Duration = Duration::from_millis(1500);
/// The limit on the size of the committed entries in one answer.
const MAX_ENTRY_BYTES: u64 = 512 << 10;

pub(super) struct Discovery {
    next_round_time: Time,
    round_interval: Duration,
    rollback_check_deadline: Time,
    /// The addresses contacted in this round.
    contacted: BTreeSet<SocketAddr>,
    /// The addresses of this round that have not answered.
    unanswered: BTreeSet<SocketAddr>,
    /// The last storage peer that was admitted to this cluster although this log does not show it.
    unknown_peer_address: Option<SocketAddr>,
    is_rolled_back: bool,
    /// Whether a learner, or a peer with a directory, has sent an announcement since the start.
    has_heard_cluster: bool,
    /// The highest directory version that another peer has announced. Every published version is committed.
    announced_version: DirectoryVersion,
}

impl Discovery {
    pub fn new(now: Time) -> Self {
        Self {
            next_round_time: now,
            round_interval: MIN_ROUND_INTERVAL,
            rollback_check_deadline: now + ROLLBACK_CHECK_TIMEOUT,
            contacted: BTreeSet::new(),
            unanswered: BTreeSet::new(),
            unknown_peer_address: None,
            is_rolled_back: false,
            has_heard_cluster: false,
            announced_version: 0,
        }
    }
}

impl Replica {
    fn has_leader(&self) -> bool {
        self.node.raft.leader_id != raft::INVALID_ID
    }

    /// A sole voter keeps asking after its election, because the peers that would reveal its rollback may start later.
    pub(super) fn get_discovery_deadline(&self) -> Option<Time> {
        (!self.has_leader() || self.is_sole_voter()).then_some(self.discovery.next_round_time)
    }

    pub(super) fn run_discovery_timer(&mut self, now: Time, seeds: &[SocketAddr], outputs: &mut OutputQueue) {
        let Some(deadline) = self.get_discovery_deadline() else {
            self.discovery.round_interval = MIN_ROUND_INTERVAL;
            self.discovery.next_round_time = now + MIN_ROUND_INTERVAL;
            return;
        };
        if now >= deadline {
            self.discovery.next_round_time = now + self.discovery.round_interval;
            self.discovery.round_interval = MAX_ROUND_INTERVAL.min(2 * self.discovery.round_interval);
            self.discovery.contacted.clear();
            self.discovery.unanswered.clear();
            let mut addresses = self.get_member_addresses();
            addresses.extend(self.contacts.values().rev().take(8).map(|contact| contact.address));
            addresses.extend(self.discovery.unknown_peer_address);
            addresses.extend(seeds.iter().take(MAX_ADDRESS_COUNT / 2));
            self.contact_addresses(&addresses, outputs);
        }
    }

    fn contact_addresses(&mut self, addresses: &[SocketAddr], outputs: &mut OutputQueue) {
        for &address in addresses {
            let contacted = &mut self.discovery.contacted;
            if address != self.options.address && contacted.len() < MAX_ADDRESS_COUNT && contacted.insert(address) {
                self.discovery.unanswered.insert(address);
                let body = Body::Discovery { raft_id: self.options.raft_id, commit_index: self.get_commit_index() };
                self.send_body(address, body, outputs);
            }
        }
    }

    /// `has_joined` tells whether the sender is another peer that has been admitted to this cluster.
    pub fn handle_announcement(
        &mut self,
        sender: &Sender,
        has_joined: bool,
        announcement: &Announcement,
        outputs: &mut OutputQueue,
    ) {
        self.discovery.unanswered.remove(&sender.address);
        self.observe_learner(sender);
        if has_joined {
            self.discovery.has_heard_cluster |= announcement.directory_version > 0;
            self.discovery.announced_version = self.discovery.announced_version.max(announcement.directory_version);
            self.check_for_rollback(announcement.commit_index.max(INITIAL_INDEX + 1), announcement.directory_version);
        }
        if !self.has_leader() {
            self.contact_addresses(&announcement.controllers, outputs);
        }
    }

    /// After the loss of a disk, a removed member may hold the only copy of the last committed entries. It refuses its
    /// vote to every shorter log and cannot campaign itself, so it passes those entries on.
    pub fn offer_committed_entries(&self, address: SocketAddr, commit_index: u64, outputs: &mut OutputQueue) {
        let store = self.node.store();
        if !self.is_voter()
            && commit_index < store.applied_index
            && let Ok(entries) = store.entries(
                commit_index + 1,
                store.applied_index + 1,
                MAX_ENTRY_BYTES,
                GetEntriesContext::empty(false),
            )
        {
            self.send_body(address, Body::CommittedEntries(entries.iter().map(LogEntry::from).collect()), outputs);
        }
    }

    pub fn handle_committed_entries(&mut self, now: Time, entries: Vec<LogEntry>) {
        let commit_index = self.get_commit_index();
        let entries: Vec<_> = entries.into_iter().filter(|entry| entry.index > commit_index).map(Entry::from).collect();
        let is_contiguous = entries.iter().zip(commit_index + 1..).all(|(entry, index)| entry.index == index);
        let is_applicable = is_contiguous && self.get_state().is_some() && !self.has_leader();
        let (Some(last), Ok(commit_term)) = (entries.last(), self.node.raft.raft_log.term(commit_index)) else {
            return;
        };
        if is_applicable {
            self.node.raft.become_follower(self.get_term().max(last.term), raft::INVALID_ID);
            self.node.raft.raft_log.maybe_append(commit_index, commit_term, last.index, &entries);
            self.observe_role(now);
        }
    }

    /// Takes note of an announcement from `sender`, which may be a learner on a new address or with an empty disk.
    /// No other message counts, because only an announcement can reveal a rollback.
    fn observe_learner(&mut self, sender: &Sender) {
        self.discovery.has_heard_cluster |=
            self.get_members().iter().any(|member| !member.is_voter && member.peer_id == sender.peer_id);
    }

    /// Returns whether this sole voter must not lead yet. Its log may be old, and its learners may have become voters.
    pub(super) fn is_awaiting_learner(&self) -> bool {
        let may_lead = self.is_current || self.discovery.has_heard_cluster || self.options.is_vote_forced;
        !may_lead && self.is_sole_voter() && self.get_members().len() > 1
    }

    /// Takes note that another peer was admitted to this cluster at some time, which a new founder cannot have done.
    pub fn observe_former_admission(&mut self) {
        self.check_for_rollback(INITIAL_INDEX + 1, 0);
    }

    /// Returns whether this log has admitted neither `peer_id` nor any second storage peer, which it would have enrolled.
    pub fn lacks_storage_peer(&self, peer_id: &PeerId) -> bool {
        self.get_state().is_some_and(|state| {
            state.tables.last_raft_id == FOUNDER_ID && find_peer(&state.directory, peer_id).is_none()
        })
    }

    /// Takes note of a storage peer whose former admission this log lacks. Admitting it again would overwrite its data.
    pub fn handle_unknown_storage_peer(&mut self, now: Time, sender: &Sender) {
        self.discovery.unknown_peer_address = Some(sender.address);
        if self.election.take_warning_permit(now) {
            tracing::warn!(
                address = %sender.address,
                "not admitting a storage node that has joined before, because this controller's log does not show that and \
                 may be old; start the other storage nodes or, if that node has never stored data, empty its data directory"
            );
        }
    }

    /// Compares what another peer knows to be committed with the log of a sole voter, which must contain all of it.
    pub fn check_for_rollback(&mut self, commit_index: u64, directory_version: DirectoryVersion) {
        if !self.is_sole_voter() {
            return;
        }
        let Some(last_version) = self.get_last_version() else { return };
        self.discovery.is_rolled_back |=
            commit_index > self.node.store().get_last_index() || directory_version > last_version;
    }

    /// Returns the directory version at the end of the log.
    fn get_last_version(&self) -> Option<DirectoryVersion> {
        let batches = self.node.store().get_unapplied_entries().iter().filter_map(|entry| decode_batch(entry).ok());
        Some(self.get_state()?.directory.version() + batches.map(|batch| batch.deltas.len() as u64).sum::<u64>())
    }

    /// Returns whether some peer has a directory version that this log lacks. Such a log must not lead, even if other
    /// old logs would elect it.
    pub(super) fn lacks_announced_version(&self) -> bool {
        self.get_last_version().is_some_and(|version| version < self.discovery.announced_version)
    }

    /// Returns whether the log is known to lack committed entries although it names no other voter.
    pub fn is_rolled_back(&self) -> bool {
        self.discovery.is_rolled_back
    }

    pub(super) fn is_awaiting_rollback_check(&self, now: Time) -> bool {
        let is_waiting = !self.discovery.unanswered.is_empty() && now < self.discovery.rollback_check_deadline;
        is_waiting && self.is_sole_voter()
    }

    /// Returns whether this is the leader and a majority has stored that the removal of `raft_id` is committed.
    pub fn has_removed(&self, raft_id: RaftId) -> bool {
        let was_member = self.get_state().is_some_and(|state| raft_id <= state.tables.last_raft_id);
        let is_known_to_majority =
            self.pending_removal.is_none() && self.node.store().get_applied_term() == self.get_term();
        self.is_leader()
            && was_member
            && is_known_to_majority
            && self.get_members().iter().all(|member| member.raft_id != raft_id)
    }
}
