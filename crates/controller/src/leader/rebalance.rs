//! Voluntary changes: splits, better layouts and an even load. They touch only settled shards.

use super::MAX_BATCH_ITEM_COUNT;
use super::draft::Draft;
use super::moves::{find_layout_move, find_primary_move, find_replica_move};
use super::placement::Placement;
use super::shard_table::{ShardTable, is_settled};
use listcast_directory::{Assignment, Change, Directory, Location, ShardId, SiteId};
use listcast_wire::{PeerIndex, Time};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

const ROUND_INTERVAL: Duration = Duration::from_millis(20);
/// The limit on moves in flight is this number plus one for every 16 storage peers.
const BASE_MOVE_LIMIT: usize = 32;
/// A move that has timed out this many times no longer counts toward the limit.
const MAX_MOVE_ATTEMPT_COUNT: usize = 4;
/// The limit on the donors of a site that one round examines is this number plus the moves of the previous round.
const BASE_DONOR_COUNT: usize = 16;
/// The limit on the shards of a donor that one round fails to move.
const MAX_DONOR_SHARD_COUNT: usize = 16;
/// Imperfect shards are reviewed again after this time for each of them, which bounds the share of the leader's time.
const REVIEW_TIME_PER_SHARD: Duration = Duration::from_micros(500);
/// A split for the fleet's size waits while one of the shard's peers has this many replicas more than the mean.
const MAX_SPLIT_REPLICA_SURPLUS: u32 = 64;
/// A host counts for at most this many peers of the fleet's size, so by default it has one primary.
/// A second would spread no load, and only add batches.
const MAX_COUNTED_HOST_PEER_COUNT: usize = 150;
/// The limits on the number of shards for splits by fleet size, and for splits on request.
const MAX_FLEET_SHARD_COUNT: usize = 1 << 16;
const MAX_SHARD_COUNT: usize = 1 << 18;
/// At most [`MAX_REQUESTED_SPLIT_COUNT`] requested splits happen in this time, and none of a half of another.
const REQUESTED_SPLIT_WINDOW: Duration = Duration::from_secs(10);
const MAX_REQUESTED_SPLIT_COUNT: usize = 64;

/// Voluntary moves wait while over 2% of the peers leave or return within `TURNOVER_WINDOW`, and for at most twice that time
/// afterwards. Their copies would delay the repairs and the catch-up, and would follow loads that are about to change.
const TURNOVER_WINDOW: Duration = Duration::from_secs(5);
const PEERS_PER_TURNOVER: u32 = 50;
/// A small cluster catches up sooner.
const MAX_TURNOVER_PER_PEER: Duration = Duration::from_millis(10);

/// Returns a new target that relieves the given donor, if there is one.
type MoveFinder = fn(&Placement, PeerIndex, &[Location]) -> Option<Vec<Location>>;

#[derive(Default)]
pub(super) struct RebalanceSchedule {
    /// Something has changed since the last round.
    pub is_due: bool,
    /// Something that could improve an imperfect shard has changed since the last review.
    pub has_new_candidate: bool,
    /// The shards with a voluntary change in flight.
    pub moving_shards: BTreeSet<ShardId>,
    review_queue: BTreeSet<ShardId>,
    is_review_due: bool,
    last_move_count: usize,
    next_round_time: Time,
    next_review_time: Time,
    requested_splits: VecDeque<(Time, ShardId)>,
    /// Each departure or return moves this time further ahead of the present.
    turnover_time: Time,
    /// Set while balancing waits.
    resume_time: Option<Time>,
}

impl RebalanceSchedule {
    pub fn add_review(&mut self, shard: ShardId) {
        self.review_queue.insert(shard);
    }

    /// Records that one of `peer_count` peers has left or returned.
    pub fn record_turnover(&mut self, now: Time, peer_count: u32) {
        let max_time = now + (MAX_TURNOVER_PER_PEER * peer_count).min(3 * TURNOVER_WINDOW);
        self.turnover_time =
            max_time.min(self.turnover_time.max(now) + TURNOVER_WINDOW * PEERS_PER_TURNOVER / peer_count.max(1));
    }

    pub fn is_waiting_for_turnover(&self) -> bool {
        self.resume_time.is_some()
    }

    pub fn release_stuck_move(&mut self, shard: ShardId, attempt_count: usize) {
        self.is_due |= attempt_count >= MAX_MOVE_ATTEMPT_COUNT && self.moving_shards.remove(&shard);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let round_time = (self.is_due || self.is_review_due).then_some(self.next_round_time);
        let review_time = self.has_new_candidate.then_some(self.next_review_time.max(self.next_round_time));
        round_time.into_iter().chain(review_time).chain(self.resume_time).min()
    }
}

/// Returns how many shards `peer_count` storage peers on `host_count` hosts should lead.
pub(super) fn compute_shard_count(directory: &Directory, peer_count: usize, host_count: usize) -> usize {
    let peers_per_shard = directory.settings().peers_per_shard.max(1) as usize;
    MAX_FLEET_SHARD_COUNT.min(peer_count.min(MAX_COUNTED_HOST_PEER_COUNT * host_count) / peers_per_shard)
}

impl ShardTable {
    pub fn rebalance_shards(&mut self, draft: &mut Draft) {
        if self.schedule.poll_timeout().is_none_or(|time| draft.now < time) {
            return;
        }
        let remote_sites = self.get_placement(&draft.directory, ShardId::ROOT).list_remote_sites();
        let is_no_home = |site: &SiteId| !draft.directory.homes().sites().contains(site);
        self.loads.set_remote_sites(remote_sites.iter().copied().filter(is_no_home).collect());
        if remote_sites != self.remote_sites {
            self.remote_sites = remote_sites;
            self.dirty_shards.extend(self.assignments.keys());
        }
        let schedule = &mut self.schedule;
        (schedule.is_due, schedule.next_round_time) = (false, draft.now + ROUND_INTERVAL);
        if schedule.has_new_candidate && draft.now >= schedule.next_review_time {
            schedule.has_new_candidate = false;
            schedule.next_review_time = draft.now + REVIEW_TIME_PER_SHARD * self.imperfect_shards.len() as u32;
            schedule.review_queue.extend(&self.imperfect_shards);
        }
        self.loads.set_controllers(draft.directory.controllers());
        self.review_shards(draft);
        self.split_for_fleet_size(draft);
        self.split_for_home_sites(draft);
        let waiting_time = (self.schedule.turnover_time - draft.now).saturating_sub(TURNOVER_WINDOW);
        self.schedule.resume_time = (!waiting_time.is_zero()).then(|| draft.now + waiting_time);
        if self.schedule.is_waiting_for_turnover() {
            return;
        }
        let (donor_limit, moving_count) =
            (BASE_DONOR_COUNT + self.schedule.last_move_count, self.schedule.moving_shards.len());
        for donor in self.loads.primaries.find_donors(donor_limit) {
            self.move_from_donor(draft, donor, find_primary_move);
        }
        for donor in self.loads.replicas.find_donors(donor_limit) {
            self.move_from_donor(draft, donor, find_replica_move);
        }
        let move_count = self.schedule.moving_shards.len().saturating_sub(moving_count);
        self.schedule.last_move_count = move_count.min(MAX_BATCH_ITEM_COUNT / 2);
    }

    fn get_move_budget(&self) -> usize {
        let move_limit = BASE_MOVE_LIMIT + self.loads.candidate_count() / 16;
        move_limit.saturating_sub(self.schedule.moving_shards.len()).min(MAX_BATCH_ITEM_COUNT / 4)
    }

    /// Returns the record and the target of `shard`, if it is settled on healthy peers.
    fn get_movable_shard(&self, shard: ShardId) -> Option<(Assignment, Vec<Location>)> {
        let assignment = self.assignments.get(&shard).filter(|assignment| is_settled(assignment))?;
        let target = assignment
            .target
            .iter()
            .map(|endpoint| self.loads.get_candidate(endpoint.index).filter(|location| location.endpoint == *endpoint));
        let target = target.collect::<Option<_>>()?;
        Some((Assignment::clone(assignment), target))
    }

    fn start_move(&mut self, draft: &Draft, mut assignment: Assignment, target: &[Location]) {
        assignment.target = target.iter().map(|location| location.endpoint).collect();
        self.schedule.moving_shards.insert(assignment.shard);
        self.store_assignment(draft.now, assignment, true);
    }

    /// Completes short targets and improves layouts. A shard that finds no budget stays queued.
    fn review_shards(&mut self, draft: &mut Draft) {
        let mut postponed_shards = Vec::new();
        for _ in 0..MAX_BATCH_ITEM_COUNT {
            let Some(shard) = self.schedule.review_queue.pop_first() else { break };
            self.repair_shard(draft, shard);
            let movable = self.imperfect_shards.contains(&shard).then(|| self.get_movable_shard(shard));
            let Some((assignment, target)) = movable.flatten() else { continue };
            match find_layout_move(&self.get_placement(&draft.directory, shard), &target) {
                Some(_) if self.get_move_budget() == 0 => postponed_shards.push(shard),
                Some(new_target) => self.start_move(draft, assignment, &new_target),
                None => {}
            }
        }
        self.schedule.is_review_due = !self.schedule.review_queue.is_empty() && postponed_shards.is_empty();
        self.schedule.review_queue.extend(postponed_shards);
    }

    fn move_from_donor(&mut self, draft: &Draft, donor: PeerIndex, find_move: MoveFinder) {
        if self.get_move_budget() == 0 {
            return;
        }
        // The shards that the donor leads come first, since only they can move a primary.
        let settled_shards = self.loads.iter_shards(donor).filter(|shard| !self.watches.contains_key(shard));
        let mut shards: Vec<_> = settled_shards.take(MAX_BATCH_ITEM_COUNT).collect();
        shards
            .sort_by_cached_key(|shard| self.assignments.get(shard).is_none_or(|record| record.primary.index != donor));
        let mut failure_count = 0;
        for shard in shards {
            if self.get_move_budget() == 0 || failure_count >= MAX_DONOR_SHARD_COUNT {
                return;
            }
            let Some((assignment, target)) = self.get_movable_shard(shard) else { continue };
            match find_move(&self.get_placement(&draft.directory, shard).exclude_recently_slow_hosts(), donor, &target)
            {
                Some(new_target) => self.start_move(draft, assignment, &new_target),
                None => failure_count += 1,
            }
        }
    }

    fn split_for_fleet_size(&mut self, draft: &mut Draft) {
        let shard_count = compute_shard_count(&draft.directory, self.loads.candidate_count(), self.loads.count_hosts());
        // The shards in and beside the ranges of home sites are too small to stand for others.
        let counted_shard_count = if self.home_site_count == 0 { self.assignments.len() } else { 0 };
        let split_count = shard_count.saturating_sub(counted_shard_count).min(self.get_move_budget().div_ceil(4));
        // An even division into `shard_count` shards has the IDs from `shard_count` on.
        let large_shards =
            self.assignments.keys().copied().take_while(|&shard| (u32::from(shard) as usize) < shard_count);
        // Splits are cheaper than moves. Unchecked, they leave thousands of shards on the first few peers.
        let replica_limit = MAX_SPLIT_REPLICA_SURPLUS + self.loads.replicas.get_mean_load();
        let can_split = |shard: &ShardId| {
            !self.watches.contains_key(shard)
                && self.assignments[shard]
                    .target
                    .iter()
                    .all(|peer| self.loads.replicas.get_load(peer.index) <= replica_limit)
        };
        let shards: Vec<_> = large_shards.filter(can_split).take(split_count).collect();
        for shard in shards {
            if let Some([_, second_half]) = self.split_shard(draft, shard) {
                self.move_whole_shard(draft, second_half);
            }
        }
    }

    fn split_for_home_sites(&mut self, draft: &mut Draft) {
        let mut shards = self.list_home_splits(&draft.directory);
        shards.retain(|shard| !self.watches.contains_key(shard));
        for shard in shards.into_iter().take(self.get_move_budget().div_ceil(4)) {
            // A shard that this batch has changed splits in the next round.
            self.schedule.is_due |= self.split_shard(draft, shard).is_none() && self.is_changed(shard);
        }
    }

    /// Replaces all replicas in one move, which takes a fifth of the Raft entries of replacing them one at a time.
    fn move_whole_shard(&mut self, draft: &Draft, shard: ShardId) {
        let Some(assignment) = self.copy_assignment(shard) else { return };
        if let Some(target) = self.get_placement(&draft.directory, shard).choose_new_target(assignment.target.len()) {
            self.start_move(draft, assignment, &target);
        }
    }

    pub fn split_oversized_shard(&mut self, draft: &mut Draft, shard: ShardId) {
        let splits = &mut self.schedule.requested_splits;
        splits.retain(|&(time, _)| draft.now - time < REQUESTED_SPLIT_WINDOW);
        let is_new_half = splits.iter().any(|&(_, parent)| Some(parent) == shard.get_parent());
        if !is_new_half && splits.len() < MAX_REQUESTED_SPLIT_COUNT && self.assignments.len() < MAX_SHARD_COUNT {
            splits.push_back((draft.now, shard));
            self.split_shard(draft, shard);
        }
    }

    /// Splits `shard` for a replica that has its halves, unless that is what this history has done too.
    pub fn repeat_split(&mut self, draft: &mut Draft, shard: ShardId) {
        if self.assignments.len() < MAX_SHARD_COUNT && self.split_shard(draft, shard).is_some() {
            tracing::warn!(%shard, "splitting a shard whose halves a peer has from another history");
        }
    }

    /// Returns the halves, unless the shard cannot split now.
    fn split_shard(&mut self, draft: &mut Draft, shard: ShardId) -> Option<[ShardId; 2]> {
        // A primary must see its activation before the split that builds on it.
        if self.is_changed(shard) {
            return None;
        }
        let (parent, children) = self.copy_assignment(shard).zip(shard.get_children())?;
        // The children inherit the target, so a repair must find its defects again.
        let is_dirty = self.dirty_shards.remove(&shard) || self.imperfect_shards.contains(&shard);
        self.remove_assignment(shard);
        draft.changes.push(Change::Split { shard });
        for child in children {
            self.dirty_shards.extend(is_dirty.then_some(child));
            self.schedule.moving_shards.insert(child);
            self.store_assignment(
                draft.now,
                Assignment { shard: child, epoch: parent.get_next_epoch(&draft.directory), ..parent.clone() },
                true,
            );
        }
        Some(children)
    }
}
