//! Changes to the directory's peers: admission, state, removal and the reuse of indexes.

use super::MAX_BATCH_ITEM_COUNT;
use super::draft::{Draft, check_release};
use super::host_ids::HostIds;
use super::shard_table::ShardTable;
use super::takeover::{TakeoverVerdict, Takeovers};
use crate::lifecycle::{Decommission, LifecycleUpdate};
use crate::state::{State, find_peer};
use listcast_directory::control::{
    AdmissionRequest, FromController, MAX_NAME_BYTES, Recipient, Refusal, Sender, ToController,
};
use listcast_directory::{Change, Directory, DirectoryPosition, HostId, PeerRecord, PeerState};
use listcast_wire::{Endpoint, PeerId, PeerIndex, Threshold, ThresholdKind, Time};
use rand::RngExt;
use rand::rngs::SmallRng;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

/// The time for which a peer stays in the directory after it was marked down.
const REMOVAL_DELAY: Duration = Duration::from_secs(600);
const MAX_DIVERGED_PEER_COUNT: usize = 64;
const SNAPSHOT_SOURCE_COUNT: usize = 5;
const SAME_HOST_SOURCE_COUNT: usize = 2;
/// From this size on, a process downloads the directory before its admission.
const LARGE_DIRECTORY_PEER_COUNT: Threshold<u32> = Threshold::new(ThresholdKind::Cluster, 256, 5);

pub(super) struct Roster {
    free_indexes: BTreeSet<PeerIndex>,
    index_limit: u32,
    /// The removal time of each index that is down, or vacant but still named by a shard.
    removal_times: FxHashMap<PeerIndex, Time>,
    /// The same in order of time, with obsolete items.
    removal_queue: VecDeque<(Time, PeerIndex)>,
    /// When the removed peers next age, while there are any.
    aging_time: Option<Time>,
    /// Processes that announced their exit. A delayed `Alive` does not bring them back.
    exited_peers: FxHashSet<PeerIndex>,
    /// The peers changed by this batch. The draft does not show the change yet, so their other requests wait.
    changed_peers: FxHashSet<PeerId>,
    changed_indexes: Vec<PeerIndex>,
    /// The absent peers that this batch removes.
    removed_indexes: Vec<PeerIndex>,
    takeovers: Takeovers,
    host_ids: HostIds,
    new_site_names: BTreeSet<String>,
    /// Some of the peers of this cluster whose directory the leader's does not descend from.
    pub diverged_peers: BTreeSet<PeerId>,
}

impl Roster {
    pub fn new(now: Time, state: &State, shards: &ShardTable) -> Self {
        let directory = &state.directory;
        let mut roster = Self {
            free_indexes: BTreeSet::new(),
            index_limit: directory.index_limit(),
            removal_times: FxHashMap::default(),
            removal_queue: VecDeque::new(),
            aging_time: None,
            exited_peers: FxHashSet::default(),
            changed_peers: FxHashSet::default(),
            changed_indexes: Vec::new(),
            removed_indexes: Vec::new(),
            takeovers: Takeovers::default(),
            host_ids: HostIds::new(state),
            new_site_names: BTreeSet::new(),
            diverged_peers: BTreeSet::new(),
        };
        (0..directory.index_limit()).for_each(|index| roster.track_index(now, directory, shards, PeerIndex(index)));
        roster
    }

    fn track_index(&mut self, now: Time, directory: &Directory, shards: &ShardTable, index: PeerIndex) {
        let state = directory.get_state(index);
        if state == Some(PeerState::Down) || (state.is_none() && shards.loads.is_named(index)) {
            self.removal_times.insert(index, now + REMOVAL_DELAY);
            self.removal_queue.push_back((now + REMOVAL_DELAY, index));
        } else {
            self.removal_times.remove(&index);
            self.exited_peers.remove(&index);
            self.free_indexes.extend(state.is_none().then_some(index));
        }
    }

    /// Returns the request if it has to wait for the next batch.
    pub fn handle_request(
        &mut self,
        draft: &mut Draft,
        shards: &mut ShardTable,
        random: &mut SmallRng,
        (state, update): (&State, &mut LifecycleUpdate),
        sender: Sender,
        request: ToController,
    ) -> Option<ToController> {
        if self.changed_peers.contains(&sender.peer_id) {
            return Some(request);
        }
        let answer = match (request, draft.find_endpoint(&sender)) {
            (ToController::Admit(request), _) => self
                .admit_peer(draft, shards, random, (state, update), &sender, request)
                .unwrap_or_else(|refusal| FromController::Refused(sender.peer_id, refusal)),
            (ToController::Exit, endpoint) => {
                if let Ok(endpoint) = endpoint {
                    self.mark_down(draft, endpoint);
                    self.exited_peers.insert(endpoint.index);
                }
                FromController::ExitConfirmed
            }
            (_, Err(Refusal::NotAdmitted))
                if let Some(Decommission { version, is_expiry: false }) = state.find_decommission(&sender.peer_id) =>
            {
                FromController::Refused(sender.peer_id, Refusal::DecommissionedAt(version))
            }
            (_, Err(refusal)) => FromController::Refused(sender.peer_id, refusal),
            (ToController::Alive { is_draining, is_storage_full }, Ok(endpoint @ Endpoint { index, .. })) => {
                if self.exited_peers.contains(&index) {
                    return None;
                }
                self.takeovers.record_alive(endpoint);
                let is_changed = self.mark_alive(draft, sender.peer_id, index, is_draining);
                shards.set_storage_full(draft, index, is_storage_full);
                let directory_version = draft.directory.version() + u64::from(is_changed);
                FromController::AliveConfirmed { is_draining, is_storage_full, directory_version }
            }
            _ => return None,
        };
        draft.send_message(sender, answer);
        None
    }

    fn admit_peer(
        &mut self,
        draft: &mut Draft,
        shards: &mut ShardTable,
        random: &mut SmallRng,
        (state, update): (&State, &mut LifecycleUpdate),
        sender: &Sender,
        request: AdmissionRequest,
    ) -> Result<FromController, Refusal> {
        let Sender { peer_id, exchange_key, .. } = *sender;
        let decommission = state.find_decommission(&peer_id);
        validate_admission(&draft.directory, &peer_id, &request, decommission)?;
        let forgotten_expiry = request.expected_cluster_id.and_then(|_| state.find_forgotten_expiry(&peer_id));
        let decommission_version = decommission.map(|decommission| decommission.version).or(forgotten_expiry);
        request.position.map_or(Ok(()), |position| self.check_position(&draft.directory, peer_id, position))?;
        self.diverged_peers.remove(&peer_id);
        if let Some(answer) = self.request_download(&draft.directory, random, sender, &request) {
            return Ok(answer);
        }
        let nonce = request.nonce;
        let snapshot_sources = choose_snapshot_sources(&draft.directory, random, &peer_id, &request);
        let endpoint = match find_peer(&draft.directory, &peer_id) {
            Some((index, record)) if record.exchange_key == exchange_key => {
                if !self.exited_peers.contains(&index) {
                    self.mark_alive(draft, peer_id, index, false);
                }
                record.get_endpoint(index)
            }
            Some((index, record))
                if request.replaced_incarnation != Some(record.incarnation)
                    || !self.can_replace_process(draft, index, &record, sender)? =>
            {
                return Ok(FromController::AdmissionConflict { peer_id, current_incarnation: record.incarnation });
            }
            previous => {
                self.reserve_site(&draft.directory, &request.site)?;
                let index = previous.map_or_else(|| self.allocate_index(), |(index, _)| Ok(index))?;
                let AdmissionRequest { address, site: site_name, is_storage, .. } = request;
                let host = self.host_ids.assign_id(&request.host, is_storage);
                let fields = (address, draft.directory.find_site(&site_name), host, is_storage);
                let change = match previous {
                    Some((_, old)) if (old.address, Some(old.site), old.host, old.is_storage) == fields => {
                        Change::Restart { index, exchange_key }
                    }
                    _ => Change::Admit { index, peer_id, address, site_name, host, exchange_key, is_storage },
                };
                self.add_change(draft, peer_id, index, change);
                if previous.is_none() || draft.directory.get_release(index) != request.release {
                    draft.changes.push(Change::SetRelease { index, release: request.release });
                }
                let lease = state.tables.lifecycles.as_ref().and_then(|lifecycles| lifecycles.leases.get(&peer_id));
                update.leases.extend((lease != request.lease.as_ref()).then_some((peer_id, request.lease)));
                update.forgotten_peers.extend(forgotten_expiry.map(|_| peer_id));
                draft.batch.host_names.push((index, request.host.into()));
                shards.set_storage_full(draft, index, false);
                Endpoint { index, incarnation: draft.directory.version() + 1 }
            }
        };
        let directory_version = draft.directory.version() + u64::from(!draft.changes.is_empty());
        Ok(FromController::Admitted {
            nonce,
            cluster_id: draft.directory.cluster_id(),
            endpoint,
            directory_version,
            snapshot_sources,
            decommission_version,
        })
    }

    /// Returns the answer to a valid `request` of a new process that must download the directory before its admission.
    pub fn request_download(
        &self,
        directory: &Directory,
        random: &mut SmallRng,
        sender: &Sender,
        request: &AdmissionRequest,
    ) -> Option<FromController> {
        let needs_download = !request.has_directory
            && self.index_limit >= LARGE_DIRECTORY_PEER_COUNT.get()
            && find_peer(directory, &sender.peer_id)
                .is_none_or(|(_, record)| record.exchange_key != sender.exchange_key)
            && validate_admission(directory, &sender.peer_id, request, None).is_ok()
            && request.position.is_none_or(|position| directory.contains_position(&position));
        needs_download.then(|| FromController::FetchDirectory {
            cluster_id: directory.cluster_id(),
            snapshot_sources: choose_snapshot_sources(directory, random, &sender.peer_id, request),
        })
    }

    /// Fails, and remembers the peer, unless `directory` contains `position`.
    pub fn check_position(
        &mut self,
        directory: &Directory,
        peer_id: PeerId,
        position: DirectoryPosition,
    ) -> Result<(), Refusal> {
        if directory.contains_position(&position) {
            return Ok(());
        }
        if directory.final_id() == Some(position.final_id) && self.diverged_peers.len() < MAX_DIVERGED_PEER_COUNT {
            self.diverged_peers.insert(peer_id);
        }
        Err(Refusal::Diverged)
    }

    /// Adds `change`, which removes `peer_id` if it is in the directory.
    pub fn remove_peer(&mut self, draft: &mut Draft, peer_id: PeerId, change: Change) {
        self.changed_indexes.extend(draft.directory.find_index(&peer_id));
        self.changed_peers.insert(peer_id);
        self.diverged_peers.remove(&peer_id);
        draft.changes.push(change);
    }

    /// Returns whether the batch that is being planned changes `peer_id`.
    pub fn is_changed(&self, peer_id: &PeerId) -> bool {
        self.changed_peers.contains(peer_id)
    }

    /// Returns whether `sender` may replace the process of `record` now. Fails if that process is running.
    fn can_replace_process(
        &mut self,
        draft: &mut Draft,
        index: PeerIndex,
        record: &PeerRecord,
        sender: &Sender,
    ) -> Result<bool, Refusal> {
        if !record.is_live() || record.address == sender.address {
            return Ok(true);
        }
        let (address, endpoint) = (record.address, record.get_endpoint(index));
        match self.takeovers.check_takeover(draft.now, endpoint, sender.exchange_key) {
            TakeoverVerdict::Allowed => Ok(true),
            TakeoverVerdict::Refused => Err(Refusal::IdentityInUse(address)),
            TakeoverVerdict::Pending => {
                draft.send_message(Recipient { address, endpoint: Some(endpoint) }, FromController::Ping);
                Ok(false)
            }
        }
    }

    fn reserve_site(&mut self, directory: &Directory, site_name: &str) -> Result<(), Refusal> {
        if directory.find_site(site_name).is_none() && !self.new_site_names.contains(site_name) {
            if directory.site_count() + self.new_site_names.len() >= Directory::MAX_SITE_COUNT {
                return Err(Refusal::DirectoryFull);
            }
            self.new_site_names.insert(site_name.to_owned());
        }
        Ok(())
    }

    fn allocate_index(&mut self) -> Result<PeerIndex, Refusal> {
        if let Some(index) = self.free_indexes.pop_first() {
            return Ok(index);
        }
        if self.index_limit >= Directory::MAX_PEER_COUNT {
            return Err(Refusal::DirectoryFull);
        }
        self.index_limit += 1;
        Ok(PeerIndex(self.index_limit - 1))
    }

    pub fn add_change(&mut self, draft: &mut Draft, peer_id: PeerId, index: PeerIndex, change: Change) {
        self.changed_peers.insert(peer_id);
        self.changed_indexes.push(index);
        draft.changes.push(change);
    }

    /// Returns whether the state changes.
    pub fn mark_alive(&mut self, draft: &mut Draft, peer_id: PeerId, index: PeerIndex, is_draining: bool) -> bool {
        let old_state = draft.directory.get_state(index);
        let state =
            if is_draining || old_state == Some(PeerState::Draining) { PeerState::Draining } else { PeerState::Up };
        if old_state != Some(state) {
            self.add_change(draft, peer_id, index, Change::SetState { index, state });
        }
        old_state != Some(state)
    }

    /// Has no effect if this batch already changes the peer, since that is later news of it.
    pub fn mark_down(&mut self, draft: &mut Draft, endpoint: Endpoint) {
        let index = endpoint.index;
        let Some(record) = draft.directory.get_peer(index).filter(|_| draft.directory.is_live(endpoint)) else {
            return;
        };
        if !self.changed_peers.contains(&record.peer_id) {
            tracing::info!(peer_id = %record.peer_id, "marking a peer down");
            self.add_change(draft, record.peer_id, index, Change::SetState { index, state: PeerState::Down });
        }
    }

    /// A new leader starts the current step again, so a peer is forgotten late but never early.
    fn age_removed_peers(&mut self, draft: &mut Draft) {
        if !draft.directory.has_removed_peers() {
            self.aging_time = None;
        } else if *self.aging_time.get_or_insert(draft.now + Directory::REMOVAL_AGE_STEP) <= draft.now {
            self.aging_time = None;
            draft.changes.push(Change::AgeRemovedPeers);
        }
    }

    /// Returns whether this batch may remove the absent peer at `index`, which must then have no role and must not count
    /// toward the replica target.
    pub fn try_add_removal(&mut self, draft: &Draft, shards: &ShardTable, index: PeerIndex) -> bool {
        let directory = &draft.directory;
        self.removed_indexes.push(index);
        let is_needed = shards.loads.is_named(index)
            || directory.controllers().contains(&index)
            || directory.count_storage_hosts_without(&self.removed_indexes) < directory.storage_host_count();
        self.removed_indexes.pop_if(|_| is_needed).is_none()
    }

    /// Removes the peers that have been down for long, unless they have a role or count toward the replica target.
    pub fn remove_long_absent_peers(&mut self, draft: &mut Draft, shards: &ShardTable) {
        self.age_removed_peers(draft);
        for _ in 0..MAX_BATCH_ITEM_COUNT {
            let Some((time, index)) = self.removal_queue.pop_front_if(|(time, _)| *time <= draft.now) else { return };
            let peer_id = draft.directory.get_peer(index).map(|record| record.peer_id);
            let is_changed = peer_id.is_some_and(|peer_id| self.changed_peers.contains(&peer_id));
            if is_changed || self.removal_times.get(&index) != Some(&time) {
                continue;
            }
            match peer_id.filter(|_| self.try_add_removal(draft, shards, index)) {
                Some(peer_id) => {
                    draft.changes.push(Change::RememberPeer { index });
                    self.add_change(draft, peer_id, index, Change::Remove { index });
                }
                None => self.track_index(draft.now, &draft.directory, shards, index),
            }
        }
    }

    /// Reports the changed peers to `shards`, once the draft shows their changes.
    pub fn finish_batch(&mut self, draft: &Draft, shards: &mut ShardTable) {
        for index in std::mem::take(&mut self.changed_indexes) {
            shards.handle_peer_change(draft, index);
            self.track_index(draft.now, &draft.directory, shards, index);
        }
        self.changed_peers.clear();
        self.removed_indexes.clear();
        self.new_site_names.clear();
    }
}

fn validate_admission(
    directory: &Directory,
    peer_id: &PeerId,
    request: &AdmissionRequest,
    decommission: Option<Decommission>,
) -> Result<(), Refusal> {
    let is_leaving = directory.is_decommissioned(peer_id);
    if request.expected_cluster_id.is_some_and(|cluster_id| cluster_id != directory.cluster_id()) {
        Err(Refusal::WrongCluster)
    } else if directory.is_revoked(peer_id) {
        Err(Refusal::Revoked)
    } else if is_leaving && decommission.is_none_or(|decommission| !decommission.is_expiry) {
        Err(Refusal::Decommissioned)
    } else if request.site.len().max(request.host.len()) > MAX_NAME_BYTES {
        Err(Refusal::NameTooLong)
    } else {
        // A primary of release 0.5.0 would serve the memberships that it has yet to remove.
        let must_wait = is_leaving && !directory.is_version_6_active();
        check_release(directory, request.release).and(if must_wait { Err(Refusal::Expiring) } else { Ok(()) })
    }
}

/// Samples live peers, nearest first, so that a download seldom leaves the host.
/// The leader comes last, as the one peer that is certain to have the directory.
fn choose_snapshot_sources(
    directory: &Directory,
    random: &mut SmallRng,
    peer_id: &PeerId,
    request: &AdmissionRequest,
) -> Vec<SocketAddr> {
    let (site, host) = (directory.find_site(&request.site), HostId::from_name(&request.host));
    let samples = (0..2 * SNAPSHOT_SOURCE_COUNT).filter_map(|_| directory.choose_live_peer(random.random()));
    let index = directory.find_index(peer_id).unwrap_or(PeerIndex(directory.index_limit()));
    let same_host_count = if request.has_directory { 0 } else { SAME_HOST_SOURCE_COUNT };
    let candidates = directory.iter_host_predecessors(index, host).take(same_host_count).chain(samples);
    let mut records: Vec<_> = candidates.filter_map(|endpoint| directory.get_peer(endpoint.index)).collect();
    records.sort_by_key(|record| (Some(record.site) != site, record.host != host));
    records.truncate(SNAPSHOT_SOURCE_COUNT - 1);
    records.extend(directory.controllers().first().and_then(|&index| directory.get_peer(index)));
    let mut addresses = Vec::new();
    for record in records {
        if record.peer_id != *peer_id && !addresses.contains(&record.address) {
            addresses.push(record.address);
        }
    }
    addresses
}
