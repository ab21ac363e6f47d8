//! Keeps the Raft group on healthy storage peers, spread over hosts and sites.

use super::draft::Draft;
use super::load_index::LoadIndex;
use crate::consensus::{MemberHealth, Replica};
use crate::state::{MemberChange, RaftId, RaftMember, State, find_peer, get_run_id};
use listcast_directory::{Change, Directory, Location, PeerRecord, PeerState};
use listcast_wire::{Endpoint, PeerId, Time};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const MAX_VOTER_COUNT: usize = 7;
/// The time for which a process that failed as a member is not enrolled again.
const EXCLUSION_TIME: Duration = Duration::from_secs(10);
/// A leader whose disk takes longer than this for a write hands over.
const MAX_DISK_DELAY: Duration = Duration::from_secs(2);
/// An answer within this time of a decision may have waited in the socket buffer during a pause of the leader.
const STALE_ANSWER_MARGIN: Duration = Duration::from_millis(10);
/// A draining voter is removed after this delay. Its shards refuse calls until their entries commit, and those would
/// otherwise wait behind the changes of the group.
const LEAVE_DELAY: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fitness {
    Fit(Location),
    /// It still votes, but should hold no role.
    Leaving,
    Failed,
}

#[derive(Clone, Copy)]
struct Assessment {
    member: RaftMember,
    fitness: Fitness,
    is_synchronized: bool,
    is_local: bool,
}

#[derive(Default)]
pub(super) struct GroupPlanner {
    exclusion_deadlines: BTreeMap<Endpoint, Time>,
    /// The voter that is to be removed, and when that was decided.
    planned_removal: Option<(RaftId, Time)>,
}

fn is_eligible(record: &PeerRecord) -> bool {
    record.is_storage && record.state == PeerState::Up
}

/// With fewer than three hosts, several voters share one, so that the group survives the loss of a process.
fn get_host_limit(host_count: usize) -> usize {
    4_usize.saturating_sub(host_count).max(1)
}

/// Returns whether enough other peers could vote to let the voter `peer_id` leave.
pub(crate) fn can_replace_voter(state: &State, peer_id: &PeerId) -> bool {
    let mut others =
        state.directory.iter_peers().filter(|(_, record)| record.peer_id != *peer_id && is_eligible(record));
    others.nth(state.directory.settings().get_min_replica_count().saturating_sub(1)).is_some()
}

fn assess_members(now: Time, replica: &Replica, directory: &Directory) -> Vec<Assessment> {
    let assess_member = |&member: &RaftMember| {
        let health = replica.get_member_health(now, member.raft_id);
        let fitness = match find_peer(directory, &member.peer_id) {
            _ if health == MemberHealth::Failed => Fitness::Failed,
            Some((index, record)) if is_eligible(&record) => {
                Fitness::Fit(Location { endpoint: record.get_endpoint(index), site: record.site, host: record.host })
            }
            Some((_, record)) if record.is_live() => Fitness::Leaving,
            _ if health == MemberHealth::Synchronized => Fitness::Leaving,
            _ => Fitness::Failed,
        };
        let is_local = member.raft_id == replica.options.raft_id;
        Assessment { member, fitness, is_synchronized: health == MemberHealth::Synchronized, is_local }
    };
    replica.get_members().iter().map(assess_member).collect()
}

fn iter_fit_members(members: &[Assessment]) -> impl Iterator<Item = (&Assessment, Location)> + Clone {
    members
        .iter()
        .filter_map(|member| if let Fitness::Fit(location) = member.fitness { Some((member, location)) } else { None })
}

/// Returns the voter that should take over, if the leader should not stay.
pub(super) fn choose_successor(
    now: Time,
    replica: &Replica,
    directory: &Directory,
    is_draining: bool,
    random: &mut SmallRng,
) -> Option<RaftId> {
    let local = replica.get_members().iter().find(|member| member.raft_id == replica.options.raft_id)?;
    let is_unfit = directory.is_revoked(&local.peer_id)
        || find_peer(directory, &local.peer_id).is_some_and(|(_, record)| !record.is_storage);
    if !is_draining && !is_unfit && replica.get_disk_delay(now) < MAX_DISK_DELAY {
        return None;
    }
    let members = assess_members(now, replica, directory);
    let candidates = iter_fit_members(&members).map(|(candidate, _)| candidate);
    let candidates = candidates.filter(|other| other.member.is_voter && other.is_synchronized && !other.is_local);
    candidates.choose(random).map(|successor| successor.member.raft_id)
}

impl GroupPlanner {
    /// Plans at most one change of the group, and publishes the voters with the leader first.
    pub fn plan_change(&mut self, draft: &mut Draft, replica: &Replica, state: &State, loads: &LoadIndex) {
        let members = assess_members(draft.now, replica, &draft.directory);
        self.exclusion_deadlines.retain(|_, deadline| draft.now < *deadline);
        let min_voter_count = draft.directory.settings().get_min_replica_count().max(1);
        let is_ready_learner = |learner: &&Assessment| !learner.member.is_voter && learner.is_synchronized;
        let removal = choose_removal(&members, min_voter_count);
        draft.batch.member_change = if !self.confirm_removal(draft.now, replica, removal) {
            None
        } else if let Some(removed) = removal {
            // A restarted process may already be admitted. It is a good candidate, unlike the one that failed.
            let is_failed = removed.fitness == Fitness::Failed && !replica.has_member_restarted(removed.member.raft_id);
            let endpoint = draft.directory.find_live_endpoint(&removed.member.peer_id);
            let excluded = endpoint.filter(|_| is_failed || !removed.member.is_voter);
            self.exclusion_deadlines.extend(excluded.map(|endpoint| (endpoint, draft.now + EXCLUSION_TIME)));
            Some(MemberChange::Remove(removed.member.raft_id))
        } else if let Some(learner) = members.iter().find(is_ready_learner) {
            Some(MemberChange::Promote(learner.member.raft_id))
        } else {
            self.choose_learner(&draft.directory, &members, loads).map(|record| MemberChange::AddLearner {
                raft_id: state.tables.last_raft_id + 1,
                peer_id: record.peer_id,
                run_id: get_run_id(&record.exchange_key),
            })
        };
        let mut voters: Vec<_> = members.iter().filter(|voter| voter.member.is_voter).collect();
        voters.sort_by_key(|voter| !voter.is_local);
        let controllers: Vec<_> =
            voters.iter().filter_map(|voter| draft.directory.find_index(&voter.member.peer_id)).collect();
        if controllers != draft.directory.controllers() {
            draft.changes.push(Change::SetControllers { controllers });
        }
    }

    /// Returns false while the removal of a voter waits for fresh answers from a majority of the others.
    /// Without them, the voter could help to commit its own removal, and leave a group that has no live majority.
    fn confirm_removal(&mut self, now: Time, replica: &Replica, removal: Option<&Assessment>) -> bool {
        let voter_id = removal.filter(|removed| removed.member.is_voter).map(|removed| removed.member.raft_id);
        self.planned_removal.take_if(|(raft_id, _)| Some(*raft_id) != voter_id);
        voter_id.is_none_or(|raft_id| {
            let (_, decision_time) = *self.planned_removal.get_or_insert((raft_id, now));
            let is_leaving = removal.is_some_and(|removed| removed.fitness == Fitness::Leaving);
            replica.has_majority_without(
                raft_id,
                decision_time + if is_leaving { LEAVE_DELAY } else { STALE_ANSWER_MARGIN },
            )
        })
    }

    fn choose_learner(&self, directory: &Directory, members: &[Assessment], loads: &LoadIndex) -> Option<PeerRecord> {
        let locations: Vec<_> = iter_fit_members(members).map(|(_, location)| location).collect();
        let count_in_site = |site| locations.iter().filter(|location| location.site == site).count();
        let host_limit = get_host_limit(loads.host_count());
        let mut full_hosts: Vec<_> = locations.iter().map(|location| location.host).collect();
        full_hosts.retain(|&host| locations.iter().filter(|location| location.host == host).count() >= host_limit);
        let largest_site_count = locations.iter().map(|location| count_in_site(location.site)).max().unwrap_or(0);
        // A full group takes one more member only to move a vote from its largest site to a smaller one.
        let sites = loads.iter_sites().filter(|&site| {
            locations.len() < MAX_VOTER_COUNT
                || (locations.len() == MAX_VOTER_COUNT && count_in_site(site) + 2 <= largest_site_count)
        });
        let is_available = |candidate: &Location| {
            let peer_id = directory.get_peer(candidate.endpoint.index).map(|record| record.peer_id);
            !self.exclusion_deadlines.contains_key(&candidate.endpoint)
                && members.iter().all(|other| Some(other.member.peer_id) != peer_id)
        };
        let candidates = sites.filter_map(|site| loads.find_least_loaded(site, &full_hosts, is_available));
        directory.get_peer(candidates.min_by_key(|candidate| count_in_site(candidate.site))?.endpoint.index)
    }
}

/// The group keeps `min_voter_count` voters even if they are unfit, so that one disk is never the only copy.
fn choose_removal(members: &[Assessment], min_voter_count: usize) -> Option<&Assessment> {
    let voters: Vec<_> = members.iter().filter(|voter| voter.member.is_voter).copied().collect();
    let find_removable = |fitness| {
        let is_removable = |other: &Assessment| !other.member.is_voter || voters.len() > min_voter_count;
        members.iter().find(|other| other.fitness == fitness && !other.is_local && is_removable(other))
    };
    let unfit_member = find_removable(Fitness::Failed).or_else(|| find_removable(Fitness::Leaving));
    if unfit_member.is_some() {
        return unfit_member;
    }
    let fit_voters = iter_fit_members(&voters);
    let count_on_host = |host| fit_voters.clone().filter(|(_, location)| location.host == host).count();
    let count_in_site = |site| fit_voters.clone().filter(|(_, location)| location.site == site).count();
    let hosts: BTreeSet<_> = fit_voters.clone().map(|(_, location)| location.host).collect();
    let is_group_oversized = fit_voters.clone().count() > MAX_VOTER_COUNT;
    let surplus_voters = fit_voters.clone().filter(|(voter, location)| {
        !voter.is_local && (is_group_oversized || count_on_host(location.host) > get_host_limit(hosts.len()))
    });
    let (surplus, _) = surplus_voters.max_by_key(|(voter, location)| {
        (count_on_host(location.host), count_in_site(location.site), !voter.is_synchronized)
    })?;
    members.iter().find(|other| other.member == surplus.member)
}
