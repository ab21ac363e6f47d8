//! Finds out which processes have outlasted a recovery of the controllers. See `journal/recovery-traffic.md`.
//!
//! A recovery may follow a restart of all nodes. The directory then lists the ended processes as live, and no neighbor is left to
//! report them. It may also follow the loss of the controllers alone, so nobody is marked down for being unconfirmed.

use super::draft::find_recipient;
use super::shard_table::ShardTable;
use crate::ControllerOutput;
use crate::output::OutputQueue;
use listcast_directory::control::FromController;
use listcast_directory::{Assignment, Directory};
use listcast_wire::{Endpoint, PeerIndex, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// The pause before the silent processes are pinged again.
const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// The pings of a round are paced by the answers to the previous one, because each costs the leader a key agreement.
const FIRST_PING_COUNT: usize = 32;
const MIN_PING_COUNT: usize = 2;
const PINGS_PER_ANSWER: usize = 4;
const MAX_PING_COUNT: usize = 256;
/// The restarts have ended once no successor has asked for admission for this long, which exceeds their first retry delays.
const RESTART_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct RollCall {
    /// The processes from before the recovery that have sent this leader nothing.
    unconfirmed: BTreeSet<Endpoint>,
    /// Those that were marked down before they had sent anything.
    ended: BTreeSet<Endpoint>,
    /// Those that the present pass has yet to ping, the replicas last.
    remaining: Vec<Endpoint>,
    ping_count: usize,
    next_round_time: Time,
    /// When a successor of an unconfirmed process last asked for admission.
    restart_time: Option<Time>,
    /// The same, of a process with a role in a shard.
    replica_restart_time: Option<Time>,
    /// The same for each peer with such a role.
    replica_restart_times: BTreeMap<PeerIndex, Time>,
}

impl RollCall {
    /// The roll call is empty unless the last change of `directory` is the start of a generation.
    pub fn new(directory: &Directory) -> Self {
        if directory.last_generation().is_none_or(|(version, _)| version != directory.version()) {
            return Self::default();
        }
        let live_peers = directory.iter_peers().filter(|(_, record)| record.is_live());
        let unconfirmed = live_peers.map(|(index, record)| record.get_endpoint(index)).collect();
        Self { unconfirmed, ping_count: FIRST_PING_COUNT, ..Self::default() }
    }

    pub fn confirm_process(&mut self, endpoint: Endpoint) {
        if self.unconfirmed.remove(&endpoint) {
            self.ping_count += PINGS_PER_ANSWER;
        }
        self.ended.remove(&endpoint);
    }

    /// Records that a new process of the peer that `predecessor` belongs to has sent a request.
    pub fn record_successor(&mut self, now: Time, predecessor: Endpoint, shards: &ShardTable) {
        if self.unconfirmed.contains(&predecessor) {
            self.restart_time = Some(now);
            if shards.loads.is_named(predecessor.index) {
                self.replica_restart_time = Some(now);
                self.replica_restart_times.insert(predecessor.index, now);
            }
        }
    }

    /// Returns whether `suspect` is probably about to be replaced. Its investigation would only delay the admissions.
    /// A replica is expected only while other replicas return, and only until a shard lacks nothing but its failover.
    pub fn expects_successor(&self, now: Time, suspect: Endpoint, directory: &Directory, shards: &ShardTable) -> bool {
        let restart_time =
            if shards.loads.is_named(suspect.index) { self.replica_restart_time } else { self.restart_time };
        let can_fail_over = |assignment: &Assignment| {
            let members = assignment.get_members().iter();
            let returned_members = members.filter(|member| self.has_returned(now, directory, member.index));
            returned_members.count() >= directory.get_replica_floor()
        };
        restart_time.is_some_and(|time| now - time < RESTART_TIMEOUT)
            && self.unconfirmed.contains(&suspect)
            && !shards.iter_primary_assignments(suspect).any(can_fail_over)
    }

    /// Returns whether the replica `index` has outlasted the recovery, or was readmitted at least `RESTART_TIMEOUT` ago.
    fn has_returned(&self, now: Time, directory: &Directory, index: PeerIndex) -> bool {
        directory.get_live_endpoint(index).is_some_and(|endpoint| self.is_confirmed(endpoint))
            && self.replica_restart_times.get(&index).is_none_or(|&time| now - time >= RESTART_TIMEOUT)
    }

    pub fn send_pings(&mut self, now: Time, directory: &Directory, shards: &ShardTable, outputs: &mut OutputQueue) {
        if self.poll_timeout().is_none_or(|time| now < time) {
            return;
        }
        if self.remaining.is_empty() {
            let ended = self.unconfirmed.extract_if(.., |&endpoint| !directory.is_live(endpoint));
            self.ended.extend(ended.filter(|&endpoint| {
                directory.get_peer(endpoint.index).is_some_and(|record| record.incarnation == endpoint.incarnation)
            }));
            self.remaining = self.unconfirmed.iter().copied().collect();
            self.remaining.sort_by_key(|endpoint| shards.loads.is_named(endpoint.index));
        }
        // An answer costs the leader as much as an admission, for which a process waits.
        let is_admitting = self.restart_time.is_some_and(|time| now - time < RESTART_TIMEOUT);
        let max_count = if is_admitting { FIRST_PING_COUNT } else { MAX_PING_COUNT };
        let ping_count = std::mem::take(&mut self.ping_count).clamp(MIN_PING_COUNT, max_count);
        let targets = std::iter::from_fn(|| self.remaining.pop());
        let targets = targets.filter(|&target| self.unconfirmed.contains(&target) && directory.is_live(target));
        let recipients = targets.filter_map(|target| find_recipient(directory, target.index)).take(ping_count);
        outputs.extend(recipients.map(|to| ControllerOutput::ToPeer { to, message: FromController::Ping }));
        self.next_round_time = now + if self.remaining.is_empty() { PASS_INTERVAL } else { ROUND_INTERVAL };
    }

    pub fn is_confirmed(&self, endpoint: Endpoint) -> bool {
        !self.unconfirmed.contains(&endpoint)
    }

    /// Returns whether `endpoint` is from before the recovery, and has sent nothing since, whether or not it is live.
    pub fn is_silent(&self, endpoint: Endpoint) -> bool {
        self.unconfirmed.contains(&endpoint) || self.ended.contains(&endpoint)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.unconfirmed.is_empty()).then_some(self.next_round_time)
    }
}
