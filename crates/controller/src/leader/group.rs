//! Chooses the controllers: healthy storage peers, spread over hosts and sites, and dead ones to keep the floor.

use super::load_index::LoadIndex;
use crate::state::find_peer;
use listcast_consensus::{Member, MemberHealth};
use listcast_directory::{Directory, Location, PeerRecord, PeerState, SiteId};
use listcast_wire::{Endpoint, PeerId, Time};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const MAX_VOTER_COUNT: usize = 7;
/// A chosen peer that has not become a member within this time, or that fails as one, is passed over for as long.
const ENROLLMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// A dismissed peer may be a member again after this time, because its removal has been refused or abandoned.
const DISMISSAL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct GroupPlanner {
    /// The voter that leaves before its decommission or revocation, and when that ends. One at a time keeps two voters.
    dismissal: Option<(PeerId, Time)>,
    /// When each peer of the last plan was chosen or last seen as a working member.
    chosen_peers: BTreeMap<PeerId, Time>,
    exclusion_deadlines: BTreeMap<Endpoint, Time>,
}

fn is_eligible(record: &PeerRecord) -> bool {
    record.is_storage && record.state == PeerState::Up
}

fn find_storage_peer(directory: &Directory, peer_id: &PeerId) -> Option<PeerRecord> {
    find_peer(directory, peer_id).map(|(_, record)| record).filter(|record| record.is_storage)
}

fn count_in_site(group: &[PeerRecord], site: SiteId) -> usize {
    group.iter().filter(|record| record.site == site).count()
}

/// Returns whether the group can reach its floor without `peer_id`.
pub(crate) fn can_replace_member(directory: &Directory, peer_id: &PeerId) -> bool {
    let (floor, mut hosts) = (directory.get_controller_floor(), BTreeSet::new());
    let others = directory.iter_peers().filter(|(_, record)| record.peer_id != *peer_id && is_eligible(record));
    others.zip(1..).any(|((_, record), peer_count)| {
        hosts.insert(record.host);
        peer_count >= floor && hosts.len() >= floor.min(directory.storage_host_count())
    })
}

/// Iterates over the voters in `state` to which the leader `local_id` could hand over.
pub(crate) fn iter_successors(
    members: &[Member],
    directory: &Directory,
    local_id: PeerId,
    state: PeerState,
) -> impl Iterator<Item = PeerId> {
    let voters = members.iter().filter(|member| member.is_voting && member.health == MemberHealth::Synchronized);
    let records = voters.filter_map(|voter| find_storage_peer(directory, &voter.peer_id));
    records.filter(move |record| record.state == state && record.peer_id != local_id).map(|record| record.peer_id)
}

impl GroupPlanner {
    /// Leaves `peer_id` out of the next plans, even below the floor.
    pub fn dismiss_member(&mut self, now: Time, peer_id: PeerId) {
        self.dismissal = Some((peer_id, now + DISMISSAL_TIMEOUT));
    }

    pub fn is_dismissed(&self, now: Time, peer_id: PeerId) -> bool {
        self.dismissal.is_some_and(|(dismissed_id, deadline)| dismissed_id == peer_id && now < deadline)
    }

    /// Returns the members that the group should have. The leader `local_id` is always one.
    pub fn choose_members(
        &mut self,
        now: Time,
        directory: &Directory,
        loads: &LoadIndex,
        members: &[Member],
        local_id: PeerId,
    ) -> BTreeSet<PeerId> {
        let Some((_, local)) = find_peer(directory, &local_id) else {
            return members.iter().map(|member| member.peer_id).chain([local_id]).collect();
        };
        self.exclude_failed_peers(now, directory, members);
        let mut members = members.to_vec();
        members.sort_by_key(|member| Reverse((member.has_vote, member.health)));
        let mut group = self.spread_members(directory, loads, &members, local);
        // Fewer voters are better than a site with half of them.
        let survives_site_loss = |&count: &usize| {
            group[..count].iter().all(|record| 2 * count_in_site(&group[..count], record.site) < count)
        };
        let floor = directory.get_controller_floor();
        group.truncate((floor..=group.len()).rfind(survives_site_loss).unwrap_or(group.len()));
        // Unfit voters stay up to the floor, so that an orderly shutdown does not leave the log on the last disks.
        let voters = members.iter().filter(|member| member.has_vote);
        let voters = Vec::from_iter(voters.filter_map(|voter| find_storage_peer(directory, &voter.peer_id)));
        let mut hosts: BTreeSet<_> = group.iter().map(|record| record.host).collect();
        group.extend(voters.iter().filter(|voter| hosts.len() < floor && hosts.insert(voter.host)));
        let mut peer_ids: BTreeSet<_> = group.iter().map(|record| record.peer_id).collect();
        voters.iter().for_each(|voter| peer_ids.extend((peer_ids.len() < floor).then_some(voter.peer_id)));
        peer_ids.retain(|&peer_id| peer_id == local_id || !self.is_dismissed(now, peer_id));
        let get_choice_time = |peer_id: &PeerId| self.chosen_peers.get(peer_id).copied().unwrap_or(now);
        self.chosen_peers = peer_ids.iter().map(|peer_id| (*peer_id, get_choice_time(peer_id))).collect();
        peer_ids
    }

    fn exclude_failed_peers(&mut self, now: Time, directory: &Directory, members: &[Member]) {
        self.exclusion_deadlines.retain(|_, deadline| now < *deadline);
        self.chosen_peers.retain(|peer_id, time| {
            let health = members.iter().find(|member| member.peer_id == *peer_id).map(|member| member.health);
            *time = health.map_or(*time, |_| now);
            let has_failed = health == Some(MemberHealth::Failed) || now - *time > ENROLLMENT_TIMEOUT;
            let endpoint = directory.find_live_endpoint(peer_id).filter(|_| has_failed);
            self.exclusion_deadlines.extend(endpoint.map(|endpoint| (endpoint, now + ENROLLMENT_TIMEOUT)));
            !has_failed
        });
    }

    /// Returns fit peers in an order of which every prefix is as even over the sites as possible. Among equals, members
    /// come before new peers, so that the result is stable.
    fn spread_members(
        &self,
        directory: &Directory,
        loads: &LoadIndex,
        members: &[Member],
        local: PeerRecord,
    ) -> Vec<PeerRecord> {
        let fit_members = members.iter().filter_map(|member| {
            find_storage_peer(directory, &member.peer_id).filter(|record| match record.state {
                PeerState::Up => member.health != MemberHealth::Failed,
                // A restarted process votes before it is admitted.
                PeerState::Down => member.health == MemberHealth::Synchronized,
                PeerState::Draining => false,
            })
        });
        let invited_ids =
            self.chosen_peers.keys().filter(|&&peer_id| members.iter().all(|member| member.peer_id != peer_id));
        let invited_peers = invited_ids.filter_map(|peer_id| find_storage_peer(directory, peer_id)).filter(is_eligible);
        let known_peers = Vec::from_iter(fit_members.chain(invited_peers));
        // With fewer than three hosts, several voters share one, so that the group survives the loss of a process.
        let host_limit = 4_usize.saturating_sub(directory.storage_host_count()).max(1);
        let mut group = vec![local];
        while group.len() < MAX_VOTER_COUNT {
            let count_on_host = |host| group.iter().filter(|record| record.host == host).count();
            let is_unchosen = |record: &PeerRecord| !group.contains(record) && count_on_host(record.host) < host_limit;
            let get_site_load = |record: &PeerRecord| count_in_site(&group, record.site);
            let known_peer = known_peers.iter().copied().filter(is_unchosen).min_by_key(get_site_load);
            let full_hosts = Vec::from_iter(
                group.iter().map(|record| record.host).filter(|&host| count_on_host(host) >= host_limit),
            );
            let is_available = |candidate: &Location| {
                !self.exclusion_deadlines.contains_key(&candidate.endpoint)
                    && directory.get_peer(candidate.endpoint.index).is_some_and(|record| is_unchosen(&record))
            };
            let better_sites = loads
                .iter_sites()
                .filter(|&site| known_peer.is_none_or(|known| count_in_site(&group, site) < get_site_load(&known)));
            let locations = better_sites.filter_map(|site| loads.find_least_loaded(site, &full_hosts, is_available));
            let new_peer =
                locations.filter_map(|location| directory.get_peer(location.endpoint.index)).min_by_key(get_site_load);
            let Some(next_peer) = new_peer.or(known_peer) else { break };
            group.push(next_peer);
        }
        group
    }
}
