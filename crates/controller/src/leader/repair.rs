//! Replaces the targets and the primaries of shards whose peers have failed.

use super::MAX_BATCH_ITEM_COUNT;
use super::draft::Draft;
use super::placement::Placement;
use super::shard_table::ShardTable;
use listcast_directory::{Assignment, Change, Configuration, Directory, Location, PeerState, ShardId};
use listcast_wire::{Endpoint, PeerIndex};

/// Gives `primary` a new epoch. With `is_preferred`, it also keeps the role if it is a target.
pub(super) fn appoint_primary(
    directory: &Directory,
    assignment: &mut Assignment,
    primary: Endpoint,
    is_preferred: bool,
) {
    (assignment.epoch, assignment.primary) = (assignment.get_next_epoch(directory), primary);
    if let Some(position) = assignment.target.iter().position(|&target| target == primary).filter(|_| is_preferred) {
        assignment.target[..=position].rotate_right(1);
    }
}

/// Returns whether the peer is a present or former member.
pub(super) fn has_copy(assignment: &Assignment, index: PeerIndex) -> bool {
    assignment.get_members().iter().chain(assignment.get_former_members()).any(|holder| holder.index == index)
}

fn has_complete_copy(assignment: &Assignment, index: PeerIndex) -> bool {
    assignment.active.iter().flat_map(Configuration::iter_complete_members).any(|member| member.index == index)
}

/// Returns the location of a storage peer that is neither down nor draining.
pub(super) fn find_eligible_peer(directory: &Directory, index: PeerIndex) -> Option<Location> {
    directory.get_peer(index).filter(|peer| peer.is_storage && peer.state == PeerState::Up)?;
    directory.get_live_location(index)
}

impl ShardTable {
    pub fn repair_shards(&mut self, draft: &mut Draft) {
        for _ in 0..MAX_BATCH_ITEM_COUNT {
            let Some(shard) = self.dirty_shards.pop_first() else { return };
            self.repair_shard(draft, shard);
        }
    }

    pub fn repair_shard(&mut self, draft: &mut Draft, shard: ShardId) {
        let directory = &draft.directory;
        let Some(mut assignment) = self.copy_assignment(shard).or_else(|| self.create_assignment(directory, shard))
        else {
            self.imperfect_shards.extend(directory.has_shard(shard).then_some(shard));
            return;
        };
        let placement = self.get_placement(directory, shard);
        let target = self.choose_target(directory, &placement, &assignment);
        let is_imperfect = target.len() < directory.settings().replica_count.into()
            || !target.iter().all(|location| placement.is_healthy(location))
            || placement.has_defect(&target);
        _ = if is_imperfect { self.imperfect_shards.insert(shard) } else { self.imperfect_shards.remove(&shard) };
        assignment.target = target.iter().map(|location| location.endpoint).collect();
        if !directory.is_live(assignment.primary)
            && let Some(&primary) = self.rank_primary_candidates(directory, &assignment).first()
        {
            appoint_primary(directory, &mut assignment, primary, true);
            // The senders then reach the successor while it recovers. Without enough members, they must keep their calls,
            // which would otherwise end as unknown instead of refused.
            let live_members = assignment.get_members().iter().filter(|&&member| directory.is_live(member));
            if live_members.count() >= directory.get_replica_floor().max(1) {
                draft.changes.push(Change::SetPrimary { shard, primary: Some(primary.index) });
            }
        }
        self.store_assignment(draft.now, assignment, true);
    }

    /// Returns a first record, whose primary is not live, if there is a peer to hold the shard.
    fn create_assignment(&self, directory: &Directory, shard: ShardId) -> Option<Assignment> {
        // After a restore, replicas may hold epochs and revisions of the lost history.
        let mut assignment = Assignment { revision: directory.restored_version(), ..Assignment::new(shard) };
        if directory.restored_version() > 0 {
            assignment.epoch = assignment.get_epoch_after_loss(directory);
        }
        (directory.has_shard(shard) && self.loads.candidate_count() > 0).then_some(assignment)
    }

    /// Keeps as much of the current target as possible.
    fn choose_target(&self, directory: &Directory, placement: &Placement, assignment: &Assignment) -> Vec<Location> {
        let replica_count = usize::from(directory.settings().replica_count);
        let mut target: Vec<Location> = Vec::new();
        for &Endpoint { index, .. } in &assignment.target {
            let location = find_eligible_peer(directory, index);
            target.extend(location.filter(|location| target.iter().all(|other| other.host != location.host)));
        }
        // Release 0.4.0 gave a large backlog one replica more.
        target.truncate(replica_count);
        self.restore_members(assignment, replica_count, &mut target);
        self.order_target(directory, placement, assignment, &mut target);
        while target.len() < replica_count
            && let Some(addition) = placement.choose_required_addition(&target)
        {
            target.push(addition);
        }
        self.add_unhealthy_peers(directory, assignment, replica_count, &mut target);
        for position in (0..target.len()).rev() {
            if !self.keeps_role(placement, assignment, &target[position])
                && let Some((substitute, remaining)) = placement.choose_substitute(&target, position)
            {
                target = remaining;
                target.push(substitute);
            }
        }
        self.cancel_stalled_moves(directory, assignment, &mut target);
        self.order_target(directory, placement, assignment, &mut target);
        target
    }

    /// Returns whether the peer keeps its copy, or goes on receiving it, although it has a penalty.
    fn keeps_copy(&self, assignment: &Assignment, index: PeerIndex) -> bool {
        let Some(refused_shards) = self.refusing_peers.get(&index) else { return false };
        !self.full_peers.contains(&index)
            && (has_copy(assignment, index) || !refused_shards.contains(&assignment.shard))
    }

    /// Returns whether `location` is healthy, apart from its refusal of other shards.
    fn keeps_role(&self, placement: &Placement, assignment: &Assignment, location: &Location) -> bool {
        placement.is_healthy(location)
            || (!placement.slow_hosts.contains(&location.host) && self.keeps_copy(assignment, location.endpoint.index))
    }

    /// Completes `target` with full or stalled peers. A holder needs the log to learn which of its rows it can delete.
    /// Others are added only up to the replica floor, below which nothing commits, and so nothing frees space.
    fn add_unhealthy_peers(
        &self,
        directory: &Directory,
        assignment: &Assignment,
        replica_count: usize,
        target: &mut Vec<Location>,
    ) {
        let find_addition = |target: &[Location], index| {
            find_eligible_peer(directory, index)
                .filter(|location| target.iter().all(|other| other.host != location.host))
        };
        for holder in assignment.get_members().iter().chain(assignment.get_former_members()) {
            target.extend(find_addition(target, holder.index).filter(|_| target.len() < replica_count));
        }
        while target.len() < directory.get_replica_floor()
            && let Some(addition) = (self.full_peers.iter().copied().chain(self.stalled_peers.iter_peers()))
                .filter_map(|index| find_addition(target, index))
                .min_by_key(|Location { endpoint, .. }| {
                    (self.stalled_peers.contains(endpoint.index), self.loads.replicas.get_load(endpoint.index))
                })
        {
            target.push(addition);
        }
    }

    /// Leaves a replica on its member, even a full one, if the peer to which it was to move is stalled or has no space.
    fn cancel_stalled_moves(&self, directory: &Directory, assignment: &Assignment, target: &mut [Location]) {
        let members = assignment.get_members();
        let is_stalled = |next: &&mut Location| {
            self.stalled_peers.contains(next.endpoint.index)
                && !members.contains(&next.endpoint)
                && !self.keeps_copy(assignment, next.endpoint.index)
        };
        for member in members.iter().filter_map(|member| find_eligible_peer(directory, member.index)) {
            if target.iter().all(|location| location.host != member.host)
                && let Some(stalled) = target.iter_mut().find(is_stalled)
            {
                *stalled = member;
            }
        }
    }

    /// Adds the present and former members, which hold the data, where `target` has room. One that has restarted also
    /// displaces a substitute whose copy is not complete yet.
    fn restore_members(&self, assignment: &Assignment, replica_count: usize, target: &mut Vec<Location>) {
        let holders = assignment.get_members().iter().chain(assignment.get_former_members());
        let is_holder = |index| {
            has_complete_copy(assignment, index)
                || assignment.get_former_members().iter().any(|former| former.index == index)
        };
        for holder in holders {
            let Some(location) = self.loads.get_candidate(holder.index) else { continue };
            let conflict = target.iter().position(|other| other.host == location.host);
            if conflict.is_none() && target.len() < replica_count {
                target.push(location);
            } else if location.endpoint != *holder
                && is_holder(holder.index)
                && let Some(position) =
                    conflict.or_else(|| target.iter().rposition(|other| !is_holder(other.endpoint.index)))
                && !is_holder(target[position].endpoint.index)
            {
                target[position] = location;
            }
        }
    }

    /// Puts the preferred primary first: the previous one, else the current primary, else a member in the same site.
    /// A peer that is remote or outside the home site, slow, full or stalled comes last.
    fn order_target(
        &self,
        directory: &Directory,
        placement: &Placement,
        assignment: &Assignment,
        target: &mut [Location],
    ) {
        let preferred = assignment.target.first().copied();
        let preferred_site = preferred.and_then(|endpoint| directory.get_peer(endpoint.index)).map(|peer| peer.site);
        let best_position = (0..target.len()).min_by_key(|&position| {
            let Location { endpoint, site, host } = target[position];
            let is_member =
                assignment.get_members().contains(&endpoint) && has_complete_copy(assignment, endpoint.index);
            let primary_cost = self.loads.primaries.get_addition_cost(&target[position]);
            (
                self.stalled_peers.contains(endpoint.index) && !self.keeps_copy(assignment, endpoint.index),
                !self.keeps_role(placement, assignment, &target[position]),
                !placement.is_leading_site(site),
                placement.slow_primary_hosts.contains(&host),
                Some(endpoint) != preferred,
                endpoint != assignment.primary,
                !is_member,
                placement.recently_slow_hosts.contains(&host),
                Some(site) != preferred_site,
                primary_cost,
            )
        });
        if let Some(position) = best_position {
            target[..=position].rotate_right(1);
        }
    }

    /// Returns the live processes that can recover the shard, the best first.
    pub fn rank_primary_candidates(&self, directory: &Directory, assignment: &Assignment) -> Vec<Endpoint> {
        let holders = if assignment.active.is_some() { assignment.get_members() } else { &assignment.target };
        let find_record = |holder: &Endpoint| {
            Some((*holder, directory.get_peer(holder.index).filter(|record| record.is_live() && record.is_storage)?))
        };
        let mut records: Vec<_> = holders.iter().filter_map(find_record).collect();
        if records.is_empty() {
            // A former member cannot recover the shard, but it finds the best log for an operator.
            records.extend(assignment.get_former_members().iter().filter_map(find_record));
        }
        records.sort_by_key(|(holder, record)| {
            let position = assignment.target.iter().position(|target| target.index == holder.index);
            let is_incomplete = assignment.get_incomplete_members().contains(holder);
            (
                record.incarnation != holder.incarnation,
                record.state != PeerState::Up,
                is_incomplete,
                position.unwrap_or(usize::MAX),
            )
        });
        records.iter().map(|(holder, record)| record.get_endpoint(holder.index)).collect()
    }

    /// Repeats the directive of each shard that makes no progress, and rotates a primary that does not activate.
    pub fn run_watches(&mut self, draft: &Draft) {
        self.expire_penalties(draft);
        for _ in 0..MAX_BATCH_ITEM_COUNT {
            let Some(shard) = self.find_due_watch(draft.now) else { return };
            let watch = self.watches.entry(shard).or_default();
            watch.attempt_count += 1;
            let attempt_count = watch.attempt_count as usize;
            let is_blocked = self.find_blockage(draft.now, shard).is_some();
            self.arm_watch(draft.now, shard);
            self.schedule.release_stuck_move(shard, attempt_count);
            let Some(mut assignment) = self.copy_assignment(shard) else { continue };
            self.send_assignment(assignment.primary.index, shard);
            let has_enough_targets = assignment.target.len() >= draft.directory.get_replica_floor();
            let mut candidates = self.rank_primary_candidates(&draft.directory, &assignment);
            candidates.retain(|&candidate| candidate != assignment.primary);
            if !assignment.is_activated() && !is_blocked && has_enough_targets && !candidates.is_empty() {
                appoint_primary(
                    &draft.directory,
                    &mut assignment,
                    candidates[(attempt_count - 1) % candidates.len()],
                    true,
                );
                self.store_assignment(draft.now, assignment, true);
            }
        }
    }
}
