//! Admits new data only while a write quorum has room for it. See `journal/bugs/bug-302-full-backups.md`.
//!
//! A full follower that the quorum does not need is *paused*: it receives no log, so it keeps its reserve. From time to
//! time it receives a snapshot, which has no committed rows and shows it which of its own are dead.
//!
//! While replicas are absent, a full follower that the complete shard would not need is *excluded* from the
//! configuration, as far as the floor allows, and is then paused. See
//! `journal/bugs/bug-356-absent-host-keeps-history.md`.

use super::Primary;
use super::follower::Follower;
use crate::StateMachine;
use crate::copy::ShardCopy;
use crate::environment::Environment;
use crate::message::ToBackup;
use listcast_directory::Context;
use listcast_storage::Space;
use listcast_wire::{Backoff, Endpoint, Lane, Time};
use smallvec::SmallVec;
use std::time::Duration;

/// Equal disks differ by about this much, so a follower may exceed its capacity by the smaller of these.
const SLACK_DIVISOR: u64 = 128;
const MAX_SLACK_BYTES: u64 = 32 << 20;
/// A paused follower receives a snapshot once the shard has shrunk by this fraction, or after these delays.
const SHRINKAGE_DIVISOR: u64 = 8;
const MIN_SNAPSHOT_DELAY: Duration = Duration::from_secs(15);
const MAX_SNAPSHOT_DELAY: Duration = Duration::from_secs(300);
/// Counting the hosts can take a scan of all peers.
const SPARE_HOST_CHECK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct QuorumSpace {
    /// The space of the fullest follower that a write quorum needs.
    limit: Option<Space>,
    /// The full followers that are members only if the floor needs them.
    pub excluded_followers: Vec<Endpoint>,
    /// The index of the last entry that adds data.
    pub data_index: u64,
    /// Whether a group has been refused for its share of the space since the last flush.
    pub has_refused_share: bool,
}

impl QuorumSpace {
    /// Returns the space of the fullest replica that a write quorum needs, which may be the `local` one.
    pub fn get_present(&self, local: Space) -> Space {
        self.limit.filter(|limit| limit.get_free_bytes() < local.get_free_bytes()).unwrap_or(local)
    }
}

#[derive(Default)]
pub(super) struct Pause {
    /// Present while the follower is paused.
    snapshot_time: Option<Time>,
    /// The largest size of the shard during the pause.
    max_stored_bytes: u64,
    backoff: Backoff,
    is_refusal_reported: bool,
    is_move_requested: bool,
}

impl Pause {
    pub fn is_active(&self) -> bool {
        self.snapshot_time.is_some()
    }
}

fn get_excess_bytes(space: &Space) -> i128 {
    i128::from(space.used_bytes) - i128::from(space.capacity_bytes)
}

fn get_slack_bytes(space: Space) -> u64 {
    MAX_SLACK_BYTES.min(space.capacity_bytes / SLACK_DIVISOR)
}

pub(super) fn is_over_capacity(space: Space) -> bool {
    space.used_bytes > space.capacity_bytes.saturating_add(get_slack_bytes(space))
}

fn is_near_capacity(space: Space) -> bool {
    space.get_free_bytes() <= get_slack_bytes(space)
}

fn has_spare_host(environment: &mut Environment) -> bool {
    let (context, (has_spare_host, expiry_time)) = (environment.context, &mut environment.host.spare_host_check);
    if *expiry_time <= context.now {
        let other_count = context.directory.count_storage_hosts_without(&[context.local.index]);
        *has_spare_host = other_count >= context.directory.settings().replica_count.into();
        *expiry_time = context.now + SPARE_HOST_CHECK_INTERVAL;
    }
    *has_spare_host
}

impl Primary {
    /// Asks the scarce replicas to move before they refuse data, if most of the `target_count` replicas are under half
    /// full and the cluster has a spare host. An absent replica may return with an empty disk, so it counts as such.
    fn request_moves(&mut self, environment: &mut Environment, working_spaces: &[(Space, usize)], target_count: usize) {
        let local = Some(environment.storage.get_space()).filter(|_| !environment.storage.are_writes_failing());
        let spaces = working_spaces.iter().map(|(space, _)| *space).chain(local);
        let half_full_count = spaces.clone().filter(|space| space.used_bytes >= space.capacity_bytes / 2).count();
        let can_move =
            spaces.clone().any(Space::is_scarce) && 2 * half_full_count < target_count && has_spare_host(environment);
        if can_move && local.is_some_and(Space::is_scarce) {
            environment.host.disk_watch.request_move(environment.context.now);
        }
        for &(space, rank) in working_spaces {
            let follower = &mut self.followers[rank];
            // A copy that is still being filled stops by itself, and leaves a margin for new data.
            let must_move = can_move && space.is_scarce() && follower.is_complete;
            if !std::mem::replace(&mut follower.pause.is_move_requested, must_move) && must_move {
                follower.send_message(environment, Lane::Data, ToBackup::RequestMove);
            }
        }
    }

    /// Records the `working_spaces`, and returns those of the other holders, the emptiest first. Each is the last report,
    /// plus this host's growth since. A holder that has never reported to this host is left out.
    fn estimate_absent_spaces(&self, environment: &mut Environment, working_spaces: &[(Space, usize)]) -> Vec<Space> {
        let local_bytes = environment.storage.get_space().used_bytes;
        let working = working_spaces.iter().map(|&(space, rank)| (self.followers[rank].endpoint.index, space));
        let reports = &mut environment.host.reported_spaces;
        reports.extend(working.clone().map(|(index, space)| (index, (space, local_bytes))));
        let holders = self.assignment.get_members().iter().chain(self.assignment.get_former_members());
        let absent_holders = holders.filter(|holder| working.clone().all(|(index, _)| index != holder.index));
        let add_growth = |&(space, earlier_bytes): &(Space, u64)| Space {
            used_bytes: space.used_bytes.saturating_add(local_bytes).saturating_sub(earlier_bytes),
            ..space
        };
        let mut spaces = Vec::from_iter(absent_holders.filter_map(|holder| reports.get(&holder.index)).map(add_growth));
        spaces.sort_by_key(get_excess_bytes);
        spaces
    }

    /// Excludes the full followers that a write quorum of `quorum` needs and one of `min_quorum` does not. A member stays
    /// unless the latter has room. Returns the quorum by which data is admitted. `spaces` has the emptiest first.
    fn exclude_full_followers(
        &mut self,
        context: &Context,
        spaces: &[(Space, usize)],
        min_quorum: usize,
        quorum: usize,
    ) -> usize {
        let get_endpoint = |&(_, rank): &(Space, usize)| self.followers[rank].endpoint;
        let spaces = &spaces[..spaces.len().min(quorum.saturating_sub(1))];
        let (needed, optional) = spaces.split_at(spaces.len().min(min_quorum.saturating_sub(1)));
        let can_shrink = !optional.is_empty()
            && self.select_members(context, &Vec::from_iter(needed.iter().map(get_endpoint)), |_| true).len()
                >= min_quorum;
        let members = self.assignment.active.iter().chain(&self.proposal).flat_map(|next| &next.members);
        let is_member = |next: &(Space, usize)| members.clone().any(|member| member.index == get_endpoint(next).index);
        let has_room = !needed.iter().any(|(space, _)| is_near_capacity(*space));
        let is_excluded =
            |next: &&(Space, usize)| can_shrink && is_near_capacity(next.0) && (has_room || !is_member(next));
        let excluded_followers = Vec::from_iter(optional.iter().filter(is_excluded).map(get_endpoint));
        // Commits wait for a member until its exclusion is activated, so it may only use up its slack.
        let is_overdue = optional.iter().any(|next| is_over_capacity(next.0) && is_member(next));
        self.is_settled &= self.space.excluded_followers == excluded_followers;
        self.space.excluded_followers = excluded_followers;
        if can_shrink && !is_overdue { min_quorum } else { quorum }
    }

    /// Updates the quorum's space, and pauses and resumes full followers. It must precede the sending of the log.
    pub(super) fn review_space<M: StateMachine>(&mut self, environment: &mut Environment, copy: &ShardCopy<M>) {
        let (now, directory) = (environment.context.now, environment.context.directory);
        // A paused follower still counts, so that the quorum does not shrink with each disk that fills.
        let is_counted =
            |follower: &Follower| follower.pause.is_active() || (follower.is_streaming() && !follower.is_stalled);
        let counted_followers = self.followers.iter().enumerate().filter(|(_, follower)| is_counted(follower));
        let mut spaces: SmallVec<[(Space, usize); 8]> =
            counted_followers.filter_map(|(rank, follower)| Some((follower.disk?.space, rank))).collect();
        // One whose writes fail has failed rather than filled, so the quorum does shrink, down to the floor.
        let is_failing = |rank: usize| self.followers[rank].are_writes_failing();
        spaces.sort_by_key(|(space, rank)| (is_failing(*rank), get_excess_bytes(space)));
        let working_count = spaces.partition_point(|(_, rank)| !is_failing(*rank));
        let replica_count = self.assignment.get_replica_count(directory.settings()).min(1 + working_count);
        let quorum = directory.settings().get_write_quorum(replica_count).max(directory.get_replica_floor());
        let host_count = directory.storage_host_count().max(1 + spaces.len());
        let target_count = self.assignment.get_replica_count(directory.settings()).min(host_count);
        let target_quorum = directory.settings().get_write_quorum(target_count).max(quorum);
        // An absent replica with room takes the place of a fuller follower, down to the floor.
        let mut absent_spaces = self.estimate_absent_spaces(environment, &spaces[..working_count]);
        let fullest_bytes =
            spaces.iter().take(quorum.saturating_sub(1)).map(|(space, _)| get_excess_bytes(space)).max();
        absent_spaces.retain(|space| Some(get_excess_bytes(space)) < fullest_bytes);
        absent_spaces.truncate(target_count - replica_count);
        let min_quorum = target_quorum.saturating_sub(absent_spaces.len()).max(directory.get_replica_floor());
        let admission_quorum = self.exclude_full_followers(environment.context, &spaces, min_quorum, quorum);
        absent_spaces.retain(|_| admission_quorum < quorum);
        let quorum = admission_quorum;
        let (needed, unneeded) = spaces.split_at(spaces.len().min(quorum.saturating_sub(1)));
        // While too few followers receive the log, new data waits for those that receive a snapshot.
        let joining_followers = self.followers.iter().filter(|follower| !is_counted(follower) && !follower.is_stalled);
        let mut awaited: SmallVec<[Space; 8]> = joining_followers.filter_map(|next| Some(next.disk?.space)).collect();
        awaited.sort_by_key(get_excess_bytes);
        awaited.truncate(quorum.saturating_sub(1 + needed.len()));
        self.space.limit =
            needed.iter().map(|(space, _)| *space).chain(awaited).chain(absent_spaces).max_by_key(get_excess_bytes);
        self.request_moves(environment, &spaces[..working_count], target_count);

        if std::mem::take(&mut self.space.has_refused_share) {
            environment.host.has_refused_share = true;
            for &(_, rank) in spaces.iter().filter(|(space, _)| space.is_scarce()) {
                if !std::mem::replace(&mut self.followers[rank].pause.is_refusal_reported, true) {
                    self.followers[rank].send_message(environment, Lane::Data, ToBackup::ShareRefused);
                }
            }
        }
        let is_quorum_active = needed.iter().all(|&(_, rank)| !self.followers[rank].pause.is_active());
        for (position, &(space, rank)) in needed.iter().chain(unneeded).enumerate() {
            let (follower, is_needed) = (&mut self.followers[rank], position < needed.len());
            follower.pause.is_refusal_reported &= space.is_scarce();
            if let Some(snapshot_time) = follower.pause.snapshot_time {
                let Some(log) = follower.get_probed_log() else { continue };
                let (position, stored_bytes) = (log.map(|log| log.position), copy.state.estimate_stored_bytes());
                let max_bytes = follower.pause.max_stored_bytes.max(stored_bytes);
                follower.pause.max_stored_bytes = max_bytes;
                match position {
                    _ if space.get_free_bytes() > 0 => {
                        // The log would be sent at once, whereas the filling of holes stops at a full disk.
                        let missing_bytes =
                            position.map_or(0, |position| copy.log.get_bytes_between(position.index, u64::MAX));
                        follower.needs_snapshot = !is_needed && missing_bytes > space.get_free_bytes();
                        follower.pause = Pause::default();
                    }
                    Some(position)
                        if !is_needed
                            && now < snapshot_time
                            && stored_bytes >= max_bytes - max_bytes / SHRINKAGE_DIVISOR =>
                    {
                        // Its compactions wait for the commit of the entries that it has applied.
                        if copy.log.history.find_common_index(position) == Some(position.index) {
                            let notice =
                                ToBackup::Commit { commit_index: copy.commit_index, trim_index: copy.commit_index };
                            follower.send_message(environment, Lane::Data, notice);
                        }
                        follower.wait_for_space(now);
                    }
                    _ => (follower.pause.snapshot_time, follower.needs_snapshot) = (None, !is_needed),
                }
            } else if !is_needed
                && is_quorum_active
                // Write errors make a disk report itself as full, and a drain may need this follower's copy.
                && !follower.are_writes_failing()
                && is_over_capacity(space)
                && follower.lacks_entry(self.space.data_index)
            {
                let delay = follower.pause.backoff.next_delay(MIN_SNAPSHOT_DELAY, MAX_SNAPSHOT_DELAY);
                follower.pause.snapshot_time = Some(now + delay);
                follower.pause.max_stored_bytes = copy.state.estimate_stored_bytes();
                follower.wait_for_space(now);
                self.is_settled = false;
            }
        }
    }
}
