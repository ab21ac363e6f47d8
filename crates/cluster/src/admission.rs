//! Entering the directory, and the ways in which a process loses its entry.

use crate::admission_pacer::AdmissionPacer;
use crate::leader::LeaderLocator;
use crate::outbox::Outbox;
use crate::retry::{FIRST_DELAY, MAX_DELAY, Retry};
use listcast_directory::control::{AdmissionRequest, MAX_NAME_BYTES, Refusal, ToController};
use listcast_directory::{Directory, InheritedDirectory, InheritedRemovals, PeerState, ProtocolVersion, Removal};
use listcast_wire::{Backoff, DirectoryVersion, Endpoint, Incarnation, PeerId, Time};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

const MAX_SEEDS_IN_REASON: usize = 8;
/// The interval between requests while the leader checks whether the previous process still runs.
const TAKEOVER_RETRY_DELAY: Duration = Duration::from_millis(100);
/// One refusal may rest on the delayed answer of a process that has ended.
const FATAL_IDENTITY_REFUSAL_COUNT: u32 = 3;
/// The peers of a cluster that restarts as a whole send each controller one request in this time, once backed off.
const RETRY_DELAY_PER_PEER: Duration = Duration::from_micros(64);
/// The limit on the backoff, which also applies while the size of the cluster is unknown.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// The limit on the backoff while other controllers name a leader that does not answer, which suggests overload.
const MAX_OVERLOAD_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The backoff starts here if the controllers may be overloaded. Their answer takes an election and a commit, which
/// repetitions delay. It doubles only with every second attempt, or the unlucky peers of a start would wait far longer than the
/// others. See `journal/moving-roles.md`.
const FIRST_OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A storage peer reaches [`MAX_OVERLOAD_RETRY_DELAY`] only in a directory of 150,000 peers.
const OVERLOAD_RETRY_DELAY_PER_PEER: Duration = Duration::from_micros(200);
/// The other peers of a directory together send a silent leader 1,000 requests a second, once backed off.
const MEMBER_RETRY_DELAY_PER_PEER: Duration = Duration::from_millis(1);
/// A directory of fewer peers has no overloaded leader.
pub(crate) const MIN_OVERLOAD_PEER_COUNT: u32 = 256;

/// Why this process must exit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FatalError {
    /// The controllers keep hearing from an earlier process with the same identity key.
    #[error(
        "the running node at {0} has this peer's identity; if this data directory is a copy, start with an empty one"
    )]
    IdentityInUse(SocketAddr),
    /// The directory holds a later process with the same identity key.
    #[error("a newer process has taken over this peer's identity")]
    Superseded,
    /// An operator has revoked the identity.
    #[error("this peer's identity has been revoked")]
    Revoked,
    /// An operator has decommissioned the peer.
    #[error("this peer has been decommissioned")]
    Decommissioned,
    /// The site or host name is too long.
    #[error("the site or host name is longer than {MAX_NAME_BYTES} bytes")]
    NameTooLong,
    /// The cluster has activated a later protocol version than this release supports.
    #[error("the cluster has activated protocol version {0}, which this release does not support; install a later one")]
    OutdatedRelease(ProtocolVersion),
}

/// The most recent thing that an admission attempt has shown.
#[derive(Clone, Copy)]
enum Progress {
    NoAnswer,
    Redirected,
    /// The requests pause until the directory has arrived.
    FetchingDirectory,
    Refused(Refusal),
}

/// The admission of this process.
pub(crate) struct Admission {
    request: AdmissionRequest,
    retry: Retry,
    pub pacer: Option<AdmissionPacer>,
    progress: Progress,
    /// Whether the last informed redirect named a leader, or a leader has answered since.
    is_leader_known: bool,
    /// The largest directory that a redirect has reported.
    reported_peer_count: Option<u32>,
    endpoint: Option<Endpoint>,
    /// Whether the local directory shows that the admitted process was removed.
    is_removed: bool,
    /// The generation of a directory without a final ID, which may be that of an old image of the founder.
    provisional_generation_id: Option<u64>,
    /// From the answer that admitted this process.
    pub decommission_version: Option<DirectoryVersion>,
    /// The position of an earlier run's directory, which this process lacks.
    pub lost_position: Option<listcast_directory::DirectoryPosition>,
    /// What the disk knows of a predecessor's removals, and whether the leader has asked for the list.
    inherited_removals: BTreeSet<Removal>,
    are_removals_requested: bool,
    /// The latest directory of a predecessor on the disk.
    inherited_directory: Option<Directory>,
    identity_refusal_count: u32,
    needs_restart: bool,
    fatal_error: Option<FatalError>,
}

impl Admission {
    pub fn new(now: Time, request: AdmissionRequest) -> Self {
        let is_name_too_long = request.site.len().max(request.host.len()) > MAX_NAME_BYTES;
        Self {
            request,
            retry: Retry::new(now),
            pacer: None,
            progress: Progress::NoAnswer,
            is_leader_known: false,
            reported_peer_count: None,
            endpoint: None,
            is_removed: false,
            provisional_generation_id: None,
            decommission_version: None,
            lost_position: None,
            inherited_removals: BTreeSet::new(),
            are_removals_requested: false,
            inherited_directory: None,
            identity_refusal_count: 0,
            needs_restart: false,
            fatal_error: is_name_too_long.then_some(FatalError::NameTooLong),
        }
    }

    pub fn request(&self) -> &AdmissionRequest {
        &self.request
    }

    pub fn set_lease(&mut self, lease: Duration) {
        (self.request.lease, self.request.release) = (Some(lease), self.request.release.require_version(5));
    }

    pub fn endpoint(&self) -> Option<Endpoint> {
        self.endpoint
    }

    pub fn needs_restart(&self) -> bool {
        self.needs_restart
    }

    pub fn fatal_error(&self) -> Option<&FatalError> {
        self.fatal_error.as_ref()
    }

    /// Returns whether this answer completes the admission.
    pub fn handle_admitted(&mut self, cluster_id: [u8; 16], endpoint: Endpoint) -> bool {
        if self.endpoint.is_some() {
            return false;
        }
        if self.request.expected_cluster_id.is_some_and(|expected| expected != cluster_id) {
            return false;
        }
        tracing::info!(index = endpoint.index.0, incarnation = endpoint.incarnation, "admitted to the cluster");
        (self.endpoint, self.retry, self.inherited_removals) = (Some(endpoint), Retry::default(), BTreeSet::new());
        self.inherited_directory = None;
        true
    }

    pub fn inherit_removals(&mut self, removals: impl IntoIterator<Item = Removal>) {
        self.inherited_removals.extend(removals);
    }

    pub fn inherit_directory(&mut self, directory: &Directory) {
        self.inherit_removals(directory.iter_removals());
        if self.inherited_directory.as_ref().is_none_or(|known| known.version() < directory.version()) {
            self.inherited_directory = Some(directory.clone());
        }
    }

    pub fn handle_removals_request(&mut self, now: Time, nonce: u64) {
        if nonce == self.request.nonce && !std::mem::replace(&mut self.are_removals_requested, true) {
            self.repeat_request(now);
        }
    }

    pub fn handle_conflict(&mut self, now: Time, current_incarnation: Incarnation) {
        if self.endpoint.is_none() && self.request.replaced_incarnation < Some(current_incarnation) {
            self.request.replaced_incarnation = Some(current_incarnation);
            self.retry = Retry::new(now);
        } else if self.retry.deadline().is_some() {
            self.retry = Retry::new(now + TAKEOVER_RETRY_DELAY);
        }
    }

    /// Pauses the requests until [`Self::handle_directory_fetched`]. Returns whether the download must start.
    pub fn begin_directory_fetch(&mut self, cluster_id: [u8; 16]) -> bool {
        let is_own_cluster = self.request.expected_cluster_id.is_none_or(|expected| expected == cluster_id);
        let is_new = is_own_cluster && self.endpoint.is_none() && !self.is_fetching_directory();
        if is_new {
            (self.progress, self.retry, self.is_leader_known) = (Progress::FetchingDirectory, Retry::default(), true);
        }
        is_new
    }

    pub fn is_fetching_directory(&self) -> bool {
        matches!(self.progress, Progress::FetchingDirectory)
    }

    /// Records that the process has a recent directory.
    pub fn handle_directory_fetched(&mut self, now: Time) {
        self.request.has_directory = true;
        if self.is_fetching_directory() {
            self.progress = Progress::Redirected;
            self.repeat_request(now);
        }
    }

    /// Records a redirect. `is_informed` is false if it only shows that the local controller is dormant.
    pub fn handle_redirect(&mut self, is_informed: bool, has_leader: bool, peer_count: Option<u32>) {
        self.reported_peer_count = self.reported_peer_count.max(peer_count);
        if let Some(pacer) = self.pacer.as_mut().filter(|_| is_informed) {
            pacer.handle_redirect(has_leader);
        }
        if is_informed {
            self.is_leader_known = has_leader;
        }
        if is_informed && matches!(self.progress, Progress::NoAnswer) {
            self.progress = Progress::Redirected;
        }
    }

    pub fn handle_refusal(&mut self, refusal: Refusal) {
        match refusal {
            Refusal::Revoked => self.fatal_error = Some(FatalError::Revoked),
            Refusal::IdentityInUse(address) => {
                self.identity_refusal_count += 1;
                if self.identity_refusal_count >= FATAL_IDENTITY_REFUSAL_COUNT && self.endpoint.is_none() {
                    self.fatal_error = Some(FatalError::IdentityInUse(address));
                }
            }
            Refusal::NameTooLong => self.fatal_error = Some(FatalError::NameTooLong),
            Refusal::Decommissioned => self.fatal_error = Some(FatalError::Decommissioned),
            Refusal::DecommissionedAt(version) if self.endpoint.is_some_and(|local| local.incarnation < version) => {
                self.fatal_error = Some(FatalError::Decommissioned);
            }
            // A release that is too new keeps asking, because the leader may be deposed or about to activate its version.
            Refusal::UnsupportedVersion(version) => {
                self.progress = Progress::Refused(refusal);
                self.check_active_version(version);
            }
            Refusal::DirectoryFull | Refusal::Expiring => self.progress = Progress::Refused(refusal),
            // A restart takes the identity over, so it needs both the removal in the directory (the leader may be
            // deposed and behind) and the leader's word that no newer process followed (the directory may be behind).
            Refusal::NotAdmitted | Refusal::DecommissionedAt(_) => self.needs_restart |= self.is_removed,
            Refusal::Diverged | Refusal::WrongCluster | Refusal::Superseded => {}
        }
    }

    /// Makes the process exit if its release is too old for the active `version`.
    pub fn check_active_version(&mut self, version: ProtocolVersion) {
        if version > self.request.release.protocols.max {
            self.fatal_error = Some(FatalError::OutdatedRelease(version));
        }
    }

    /// Checks the entry of `local_id`, in a `directory` that has reached the local incarnation.
    pub fn check_entry(&mut self, directory: &Directory, local: Endpoint, local_id: PeerId) {
        let is_other_history = |generation_id| !directory.has_generation(generation_id);
        match directory.find_index(&local_id).and_then(|index| directory.get_peer(index)) {
            _ if directory.final_id().is_some() && self.provisional_generation_id.is_some_and(is_other_history) => {
                self.needs_restart = true;
            }
            Some(record) if record.incarnation == local.incarnation => {
                // A forced recovery has stopped counting this process as storage while it was down. Only an admission
                // undoes that.
                self.needs_restart |= self.request.is_storage && !record.is_storage && record.state == PeerState::Up;
                self.provisional_generation_id =
                    directory.last_generation_id().filter(|_| directory.final_id().is_none());
            }
            Some(_) => self.fatal_error = Some(FatalError::Superseded),
            None if directory.is_revoked(&local_id) => self.fatal_error = Some(FatalError::Revoked),
            // Only the leader can tell an operator's decommission from an expiry.
            None => self.is_removed = true,
        }
    }

    pub fn repeat_request(&mut self, now: Time) {
        if self.endpoint.is_none() && !self.is_fetching_directory() {
            self.retry.replace_attempt(now);
        }
    }

    /// Returns a request that is due, with its attempt number.
    pub fn poll_request(
        &mut self,
        now: Time,
        (directory, local_id): (Option<&Directory>, PeerId),
        outbox: &mut Outbox,
    ) -> Option<(u32, ToController)> {
        self.retry.deadline().filter(|&deadline| deadline <= now)?;
        if let Some((pacer, directory)) = self.pacer.as_mut().zip(directory) {
            pacer.try_release_request(now, directory, outbox).then_some(())?;
        }
        let peer_count = directory.map(Directory::index_limit).or(self.reported_peer_count);
        let may_be_overloaded = peer_count >= Some(MIN_OVERLOAD_PEER_COUNT);
        let stored_incarnation =
            directory.and_then(|directory| Some(directory.get_peer(directory.find_index(&local_id)?)?.incarnation));
        let max_delay = self.get_max_retry_delay(peer_count, stored_incarnation.is_some());
        let get_delay = |attempt| match may_be_overloaded {
            true => Backoff::compute_delay(FIRST_OVERLOAD_RETRY_DELAY, max_delay, attempt / 2),
            false => Backoff::compute_delay(FIRST_DELAY, max_delay, attempt),
        };
        let attempt = self.retry.poll_attempt_with_delay(now, get_delay, &mut outbox.random)?;
        let position = self.lost_position.or(directory.and_then(Directory::get_position));
        let mut inherited_removals = InheritedRemovals::new(&self.inherited_removals);
        let is_requested = std::mem::take(&mut self.are_removals_requested);
        if !is_requested {
            inherited_removals.iter_mut().for_each(|inherited| inherited.removals = Vec::new());
        }
        let inherited_directory =
            self.inherited_directory.as_ref().map(|directory| InheritedDirectory::new(directory, is_requested));
        // Knowing the incarnation shows that this process has run after its admission. That saves the leader a commit.
        let replaced_incarnation =
            self.request.replaced_incarnation.or(stored_incarnation.filter(|_| may_be_overloaded));
        let request = AdmissionRequest {
            position,
            inherited_removals,
            inherited_directory,
            replaced_incarnation,
            ..self.request.clone()
        };
        // The first attempt goes to the stored leader, which the other waiting peers would ask too.
        let has_waiting_peers = !self.estimate_remaining_duration().is_zero();
        Some((attempt.max(has_waiting_peers.into()), ToController::Admit(request)))
    }

    /// The number of waiting peers is unknown unless this one `is_listed` in its directory, as after a restart.
    fn get_max_retry_delay(&self, peer_count: Option<u32>, is_listed: bool) -> Duration {
        match peer_count {
            // A forced recovery waits only for seconds before it gives up a storage peer's copies.
            Some(peer_count) if self.is_leader_known && self.request.is_storage => {
                (OVERLOAD_RETRY_DELAY_PER_PEER * peer_count).clamp(MAX_DELAY, MAX_OVERLOAD_RETRY_DELAY)
            }
            Some(peer_count @ MIN_OVERLOAD_PEER_COUNT..) if self.is_leader_known && is_listed => {
                (MEMBER_RETRY_DELAY_PER_PEER * peer_count).clamp(MAX_DELAY, MAX_OVERLOAD_RETRY_DELAY)
            }
            None | Some(MIN_OVERLOAD_PEER_COUNT..) if self.is_leader_known => MAX_OVERLOAD_RETRY_DELAY,
            None => MAX_RETRY_DELAY,
            Some(peer_count) => (RETRY_DELAY_PER_PEER * peer_count).clamp(MAX_DELAY, MAX_RETRY_DELAY),
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.retry.deadline().map(|deadline| deadline.max(self.get_pacer_deadline().unwrap_or(deadline)))
    }

    /// Returns for how long other restarted peers will still wait for their admission.
    pub fn estimate_remaining_duration(&self) -> Duration {
        self.pacer.as_ref().map_or(Duration::ZERO, AdmissionPacer::estimate_remaining_duration)
    }

    fn get_pacer_deadline(&self) -> Option<Time> {
        self.pacer.as_ref()?.poll_timeout()
    }

    /// Says why the process has not been admitted yet.
    pub fn describe_progress(&self, leader: &LeaderLocator) -> String {
        let seeds: Vec<_> = leader.get_remote_seeds().take(MAX_SEEDS_IN_REASON).map(|seed| seed.to_string()).collect();
        match self.progress {
            Progress::Refused(Refusal::UnsupportedVersion(4)) if self.request.lease.is_some() => {
                "a lease needs protocol version 5, and the cluster uses 4; see `listcast cluster upgrade`".into()
            }
            Progress::Refused(refusal) => format!("admission was refused: {refusal}"),
            Progress::FetchingDirectory => "fetching the directory before admission".into(),
            _ if self.get_pacer_deadline().is_some() => {
                "waiting for admission: the restarted peers of a large cluster ask in turn".into()
            }
            Progress::Redirected => "waiting for admission: the controllers have no reachable leader".into(),
            Progress::NoAnswer if seeds.is_empty() => "waiting for admission: no seed or other peer is known".into(),
            Progress::NoAnswer => format!(
                "waiting for admission: no answer from {} (not running, unreachable, or using another cluster secret)",
                seeds.join(", ")
            ),
        }
    }
}
