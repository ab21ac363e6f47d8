//! The leader's draft of the assignments, with the indexes and timers that keep its work proportional to events.

use super::blockage::Blockage;
use super::draft::{Draft, find_recipient};
use super::homes::ProposalReports;
use super::load_index::{LoadIndex, iter_named_endpoints};
use super::penalties::Penalties;
use super::placement::Placement;
use super::rebalance::RebalanceSchedule;
use super::repair::find_eligible_peer;
use super::segments::SegmentSummaries;
use super::slowness::{RecentlySlowHosts, SlownessReports};
use crate::state::{SiteDistances, State};
use listcast_directory::control::FromController;
use listcast_directory::{Assignment, Directory, Epoch, HostId, Location, ShardDirective, ShardId, SiteId};
use listcast_wire::{Endpoint, PeerIndex, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// The time for which an unsettled shard may show no progress before the leader acts. It doubles with each attempt.
const WATCH_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_WATCH_BACKOFF_EXPONENT: u32 = 4;
/// Within this time, ring pings find the other peers of a host that has failed.
const SILENT_HOST_DURATION: Duration = Duration::from_secs(10);
/// A primary repeats `NoProgress` every second. An older report than this no longer describes the shard.
const NO_PROGRESS_LIFETIME: Duration = Duration::from_secs(3);
/// The limit on the assignments in one message.
const MAX_DIRECTIVE_LENGTH: usize = 1024;

/// The timer of a shard that is not settled.
#[derive(Default)]
pub(super) struct Watch {
    deadline: Time,
    pub attempt_count: u32,
    pub blockage: Option<Blockage>,
}

#[derive(Default)]
pub(super) struct ShardTable {
    pub assignments: BTreeMap<ShardId, Arc<Assignment>>,
    pub loads: LoadIndex,
    pub distances: SiteDistances,
    /// These lead no shard but those of which they are the home.
    pub remote_sites: Vec<SiteId>,
    pub home_site_count: usize,
    pub proposal_reports: Option<ProposalReports>,
    pub full_peers: BTreeSet<PeerIndex>,
    /// These receive no replica.
    pub stalled_peers: Penalties,
    /// The stalled peers that have only failed to take new copies of these shards, as for a lack of room. They keep their
    /// other replicas and roles, and the copies that they have accepted.
    pub refusing_peers: BTreeMap<PeerIndex, BTreeSet<ShardId>>,
    /// The hosts of these keep only the roles that no other host can take, because their peers share a link, a CPU and a disk.
    slow_peers: Penalties,
    /// The hosts of these keep their replicas, but lead only the shards that no other member can.
    pub slow_primaries: Penalties,
    pub slowness_reports: SlownessReports,
    pub recently_slow_hosts: RecentlySlowHosts,
    /// These may have failed as a whole. Having lost their replicas, they would be the first to receive the substitutes.
    silent_hosts: BTreeMap<HostId, Time>,
    /// The epoch and the expiry of each recent `NoProgress` report.
    stuck_shards: BTreeMap<ShardId, (Epoch, Time)>,
    pub segments: SegmentSummaries,
    /// Shards that name a peer whose state has changed.
    pub dirty_shards: BTreeSet<ShardId>,
    /// Shards whose target an additional storage peer could improve.
    pub imperfect_shards: BTreeSet<ShardId>,
    pub watches: BTreeMap<ShardId, Watch>,
    watch_deadlines: BTreeSet<(Time, ShardId)>,
    pub schedule: RebalanceSchedule,
    /// The shards changed in this batch, and whether the change depends on the batch's directory version.
    changed_shards: BTreeMap<ShardId, bool>,
    /// The assignments to send when this batch commits.
    directives: BTreeMap<PeerIndex, BTreeSet<ShardId>>,
}

/// Returns whether the shard serves with exactly its target, complete copies and its preferred primary.
pub(super) fn is_settled(assignment: &Assignment) -> bool {
    let members = assignment.get_members();
    assignment.is_activated()
        && assignment.target.first() == Some(&assignment.primary)
        && assignment.get_incomplete_members().is_empty()
        && members.len() == assignment.target.len()
        && members.iter().all(|member| assignment.target.contains(member))
}

impl ShardTable {
    pub fn new(now: Time, state: &State) -> Self {
        let mut table = Self {
            assignments: state.tables.assignments.clone(),
            distances: state.tables.site_distances.clone(),
            full_peers: state.tables.full_peers.clone(),
            recently_slow_hosts: RecentlySlowHosts::new(now, &state.tables.recently_slow_hosts),
            dirty_shards: state.directory.iter_shards().map(|(shard, _)| shard).collect(),
            ..Self::default()
        };
        for assignment in state.tables.assignments.values() {
            table.loads.replace_assignment(None, Some(assignment));
            if !is_settled(assignment) {
                // The previous leader may have failed between committing a change and sending it.
                table.send_assignment(assignment.primary.index, assignment.shard);
                table.arm_watch(now, assignment.shard);
            }
        }
        let indexes = (0..state.directory.index_limit()).map(PeerIndex);
        let candidates = indexes.map(|index| table.find_candidate(&state.directory, index)).collect();
        table.loads.set_first_candidates(candidates);
        if table.loads.candidate_count() > 0 {
            table.imperfect_shards.extend(table.assignments.keys());
            table.schedule.has_new_candidate = true;
        }
        table.schedule.is_due = state.directory.index_limit() > 0;
        table
    }

    pub fn get_placement<'a>(&'a self, directory: &'a Directory, shard: ShardId) -> Placement<'a> {
        let list_hosts = |penalties: &Penalties| {
            penalties.iter_peers().filter_map(|index| Some(directory.get_peer(index)?.host)).collect()
        };
        let silent_hosts = self.silent_hosts.keys().copied().collect();
        Placement {
            loads: &self.loads,
            distances: &self.distances,
            settings: directory.settings(),
            remote_sites: &self.remote_sites,
            home_site: directory
                .homes()
                .find_site(shard)
                .filter(|&home| self.loads.iter_sites().any(|site| site == home)),
            slow_hosts: list_hosts(&self.slow_peers),
            slow_primary_hosts: list_hosts(&self.slow_primaries),
            recently_slow_hosts: self.recently_slow_hosts.list_hosts(),
            silent_hosts,
        }
    }

    pub fn is_primary(&self, endpoint: Endpoint) -> bool {
        self.iter_primary_assignments(endpoint).next().is_some()
    }

    pub fn iter_primary_assignments(&self, primary: Endpoint) -> impl Iterator<Item = &Assignment> {
        let assignments = self.loads.iter_shards(primary.index).filter_map(|shard| self.assignments.get(&shard));
        assignments.map(Arc::as_ref).filter(move |assignment| assignment.primary == primary)
    }

    fn find_candidate(&self, directory: &Directory, index: PeerIndex) -> Option<Location> {
        let is_healthy = !self.full_peers.contains(&index) && !self.stalled_peers.contains(index);
        find_eligible_peer(directory, index).filter(|_| is_healthy)
    }

    fn update_candidate(&mut self, directory: &Directory, index: PeerIndex) {
        if !self.stalled_peers.contains(index) {
            self.refusing_peers.remove(&index);
        }
        let location = self.find_candidate(directory, index);
        let site_count = self.loads.site_count();
        self.loads.set_candidate(index, location);
        if self.loads.site_count() > site_count {
            self.imperfect_shards.extend(self.assignments.keys());
        }
        self.schedule.has_new_candidate |= location.is_some();
        self.schedule.is_due = true;
    }

    pub fn handle_peer_change(&mut self, Draft { now, directory, .. }: &Draft, index: PeerIndex) {
        if !self.loads.is_new_index(index) {
            self.schedule.record_turnover(*now, directory.index_limit());
        }
        if directory.get_peer(index).is_some_and(|record| record.is_storage) {
            self.segments.change_version = self.segments.change_version.max(directory.version());
        }
        self.stalled_peers.forget_peer(index);
        self.slow_peers.forget_peer(index);
        self.slow_primaries.forget_peer(index);
        self.update_candidate(directory, index);
        self.dirty_shards.extend(self.loads.iter_shards(index));
        // The peer may have returned with a missing backlog. Otherwise the primary repeats its report.
        for shard in self.loads.iter_shards(index) {
            let is_activated = self.assignments.get(&shard).is_some_and(|assignment| assignment.is_activated());
            self.watches.get_mut(&shard).and_then(|watch| watch.blockage.take_if(|_| is_activated));
        }
    }

    pub fn set_storage_full(&mut self, draft: &mut Draft, index: PeerIndex, is_full: bool) {
        let is_changed = if is_full { self.full_peers.insert(index) } else { self.full_peers.remove(&index) };
        if is_changed {
            draft.batch.storage_changes.push((index, is_full));
            self.handle_peer_change(draft, index);
        }
        // A peer that has refused to balance the load may have room for the replicas of a full one.
        for &refusing_index in self.refusing_peers.keys().filter(|_| is_changed && is_full) {
            self.stalled_peers.reset_backoff(draft.now, refusing_index);
        }
    }

    pub fn mark_refusing(&mut self, draft: &Draft, index: PeerIndex, shard: ShardId) {
        if !self.stalled_peers.contains(index) {
            self.mark_stalled(draft, index);
            self.refusing_peers.insert(index, BTreeSet::new());
        }
        if let Some(shards) = self.refusing_peers.get_mut(&index) {
            shards.insert(shard);
        }
    }

    pub fn mark_stalled(&mut self, draft: &Draft, index: PeerIndex) {
        self.refusing_peers.remove(&index);
        if self.stalled_peers.start_penalty(draft.now, index) {
            self.update_candidate(&draft.directory, index);
        }
    }

    pub fn mark_slow(&mut self, draft: &Draft, index: PeerIndex) {
        if draft.directory.get_live_location(index).is_some() && self.slow_peers.start_penalty(draft.now, index) {
            let peer_id = draft.directory.get_peer(index).map(|record| record.peer_id);
            tracing::warn!(?peer_id, "moving the roles of a slow host");
            self.relieve_slow_host(draft, index);
        }
    }

    /// Remembers the host of `index` as slow, and has the targets chosen again that name one of its peers.
    pub fn relieve_slow_host(&mut self, draft: &Draft, index: PeerIndex) {
        let Some(location) = draft.directory.get_live_location(index) else { return };
        self.recently_slow_hosts.insert_host(draft.now, location.host, self.loads.count_hosts());
        let indexes = self.loads.replicas.iter_host_peers(&location).map(|peer| peer.index).chain([index]);
        self.dirty_shards.extend(indexes.flat_map(|index| self.loads.iter_shards(index)));
    }

    pub fn avoid_silent_host(&mut self, now: Time, host: HostId) {
        self.silent_hosts.insert(host, now + SILENT_HOST_DURATION);
    }

    pub fn record_no_progress(&mut self, now: Time, shard: ShardId, epoch: Epoch) {
        self.stuck_shards.insert(shard, (epoch, now + NO_PROGRESS_LIFETIME));
    }

    /// Returns whether the primary of `assignment` reports that it makes no progress.
    pub fn is_stuck(&self, now: Time, assignment: &Assignment) -> bool {
        self.stuck_shards
            .get(&assignment.shard)
            .is_some_and(|&(epoch, expiry)| epoch == assignment.epoch && now < expiry)
    }

    pub fn expire_penalties(&mut self, draft: &Draft) {
        self.stuck_shards.retain(|_, (_, expiry)| draft.now < *expiry);
        self.schedule.has_new_candidate |=
            self.silent_hosts.extract_if(.., |_, deadline| *deadline <= draft.now).count() > 0;
        self.schedule.is_due |= self.recently_slow_hosts.pop_expired(draft.now).is_some();
        while let Some(index) = (self.stalled_peers.pop_expired(draft.now))
            .or_else(|| self.slow_peers.pop_expired(draft.now))
            .or_else(|| self.slow_primaries.pop_expired(draft.now))
        {
            self.update_candidate(&draft.directory, index);
        }
    }

    pub fn update_site_distances(&mut self, changes: &SiteDistances) {
        if !changes.is_empty() {
            self.distances.extend(changes);
            self.imperfect_shards.extend(self.assignments.keys());
            self.schedule.has_new_candidate = true;
        }
    }

    /// Returns a copy of the record of `shard`, to be changed and stored.
    pub fn copy_assignment(&self, shard: ShardId) -> Option<Assignment> {
        self.assignments.get(&shard).map(|assignment| Assignment::clone(assignment))
    }

    /// Stores `assignment` if it differs, and notifies its primary and the peers that it drops. `needs_directory` tells
    /// whether the receivers must know the peers' current states to act on it.
    pub fn store_assignment(&mut self, now: Time, mut assignment: Assignment, needs_directory: bool) {
        let shard = assignment.shard;
        let previous = self.assignments.get(&shard).cloned();
        if let Some(previous) = &previous {
            if **previous == assignment {
                return;
            }
            let is_dropped = |old: &Endpoint| iter_named_endpoints(&assignment).all(|new| new.index != old.index);
            for endpoint in iter_named_endpoints(previous).filter(is_dropped).chain([previous.primary]) {
                self.send_assignment(endpoint.index, shard);
            }
            if let Some(watch) = self.watches.get_mut(&shard) {
                watch.blockage.take_if(|_| previous.epoch != assignment.epoch || assignment.is_activated());
                if previous.activation_count != assignment.activation_count {
                    watch.attempt_count = 0;
                }
            }
        }
        assignment.revision += 1;
        tracing::debug!(?assignment, "changed an assignment");
        self.loads.replace_assignment(previous.as_deref(), Some(&assignment));
        self.send_assignment(assignment.primary.index, shard);
        *self.changed_shards.entry(shard).or_default() |= needs_directory;
        if is_settled(&assignment) {
            self.remove_watch(shard);
        } else {
            self.arm_watch(now, shard);
        }
        self.schedule.is_due = true;
        self.assignments.insert(shard, Arc::new(assignment));
    }

    /// Forgets a shard that is being split.
    pub fn remove_assignment(&mut self, shard: ShardId) {
        self.loads.replace_assignment(self.assignments.remove(&shard).as_deref(), None);
        self.remove_watch(shard);
        self.changed_shards.remove(&shard);
        self.segments.remove_summary(shard);
        self.imperfect_shards.remove(&shard);
    }

    pub fn is_changed(&self, shard: ShardId) -> bool {
        self.changed_shards.contains_key(&shard)
    }

    /// Sends the record of `shard`, or those of its descendants, as they are at the end of this batch.
    pub fn send_assignment(&mut self, index: PeerIndex, shard: ShardId) {
        self.directives.entry(index).or_default().insert(shard);
    }

    pub fn arm_watch(&mut self, now: Time, shard: ShardId) {
        let watch = self.watches.entry(shard).or_default();
        self.watch_deadlines.remove(&(watch.deadline, shard));
        watch.deadline = now + WATCH_TIMEOUT * (1 << watch.attempt_count.min(MAX_WATCH_BACKOFF_EXPONENT));
        self.watch_deadlines.insert((watch.deadline, shard));
    }

    fn remove_watch(&mut self, shard: ShardId) {
        if let Some(watch) = self.watches.remove(&shard) {
            self.watch_deadlines.remove(&(watch.deadline, shard));
        }
        self.schedule.moving_shards.remove(&shard);
    }

    pub fn get_watch_deadline(&self) -> Option<Time> {
        self.watch_deadlines.first().map(|&(deadline, _)| deadline)
    }

    pub fn find_due_watch(&self, now: Time) -> Option<ShardId> {
        self.watch_deadlines.first().filter(|&&(deadline, _)| deadline <= now).map(|&(_, shard)| shard)
    }

    /// Restarts the timers that have expired.
    pub fn postpone_watches(&mut self, now: Time) {
        while let Some(shard) = self.find_due_watch(now) {
            self.arm_watch(now, shard);
        }
    }

    /// Adds the changed records to the batch and prepares the directives, once the draft has its final version.
    pub fn finish_batch(&mut self, draft: &mut Draft) {
        for (shard, needs_directory) in std::mem::take(&mut self.changed_shards) {
            let Some(assignment) = self.assignments.get_mut(&shard) else { continue };
            if needs_directory {
                Arc::make_mut(assignment).directory_version = draft.directory.version();
            }
            draft.batch.assignments.push(assignment.clone());
        }
        for (index, shards) in std::mem::take(&mut self.directives) {
            let Some(recipient) = find_recipient(&draft.directory, index) else { continue };
            let mut leaves = BTreeMap::new();
            shards.into_iter().for_each(|shard| self.collect_leaves(&draft.directory, shard, &mut leaves));
            let assignments: Vec<_> = leaves.into_values().collect();
            for chunk in assignments.chunks(MAX_DIRECTIVE_LENGTH) {
                let assignments = chunk.iter().map(|&assignment| assignment.clone()).collect();
                let generation = draft.directory.last_generation();
                draft.send_message(
                    recipient,
                    FromController::Shards(ShardDirective { assignments, generation, ..Default::default() }),
                );
            }
        }
    }

    fn collect_leaves<'a>(
        &'a self,
        directory: &Directory,
        shard: ShardId,
        leaves: &mut BTreeMap<ShardId, &'a Assignment>,
    ) {
        let first_leaf = directory.find_shard(*shard.get_hash_range().start());
        if first_leaf.contains_shard(shard) {
            leaves.extend(self.assignments.get(&first_leaf).map(|assignment| (first_leaf, &**assignment)));
        } else {
            shard.get_children().into_iter().flatten().for_each(|child| self.collect_leaves(directory, child, leaves));
        }
    }

    pub fn poll_timeout(&self, now: Time) -> Option<Time> {
        let repair_time = (!self.dirty_shards.is_empty()).then_some(now);
        let deadlines = [
            repair_time,
            self.get_watch_deadline(),
            self.schedule.poll_timeout(),
            self.proposal_reports.as_ref().map(|reports| reports.deadline),
            self.silent_hosts.values().copied().min(),
            self.recently_slow_hosts.poll_timeout(),
        ];
        deadlines.into_iter().flatten().min()
    }
}
