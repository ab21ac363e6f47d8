//! An operator's calls to the controllers.

use crate::Node;
use crate::inbox::Command;
use crate::running_peers::RunningPeers;
use crate::tenancy::DIRECTORY_LAG_TIMEOUT;
use listcast_directory::control::{AwaitedPeer, ClusterStatus, OperatorCommand, PeerContact, UnavailableShard};
use listcast_directory::{AbsentPeerPage, Directory, Epoch, ProtocolVersion, ShardId};
use listcast_group::{ErrorCode, GroupQuery, OperationError, Request};
use listcast_peer::{ExportRequest, ExportResponse};
use listcast_wire::{DirectoryVersion, PeerId};
use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, UNIX_EPOCH};
use tokio::time::{Instant, sleep, timeout};

/// It is below the command line's default timeout, so that the operator learns what has taken effect.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A recovery takes a step that may lose data, or ends, only after the status has not changed for this long. By then
/// blocked shards have reported.
const STABLE_TIME: Duration = Duration::from_secs(2);
/// Replace [`STABLE_TIME`] before a peer is given up. A running one answers the leader's pings meanwhile, even on a busy
/// leader. One with a new address gets no ping, and repeats its request for admission within 2 s in a small cluster.
const SMALL_ADMISSION_TIME: Duration = Duration::from_secs(6);
const LARGE_ADMISSION_TIME: Duration = Duration::from_secs(15);
const MIN_LARGE_PEER_COUNT: usize = 256;
/// A recovery fails once the status has not improved for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);
/// No shard is forced sooner than this after the call. A node that was ready by then has reported a replaced replica
/// with its second inquiry, after 10 s, and the primary has compared that log for its next report, 1 s later.
const REPLICA_DISCOVERY_TIME: Duration = Duration::from_secs(12);

fn refuse_invalid(message: impl Into<String>) -> OperationError {
    OperationError::refused(ErrorCode::InvalidRequest, message)
}

fn read_wall_time() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// What a command has first seen of a shard that it may force. It gives up no peer that has run since `directory`.
struct FirstOutage {
    /// A peer is removed from these once it has run and is down, so that its return does not end the wait for its log.
    awaited_peers: Vec<PeerId>,
    directory: Directory,
}

impl FirstOutage {
    fn new(outage: &UnavailableShard, directory: &Directory) -> Self {
        Self { awaited_peers: outage.awaited_peers.clone(), directory: directory.clone() }
    }

    /// Returns a peer that the later `outage` of `status` awaits although it was running. `directory` is the current one.
    fn find_interrupted_peer(
        &mut self,
        status: &ClusterStatus,
        outage: &UnavailableShard,
        directory: &Directory,
        running_peers: &RunningPeers,
    ) -> Option<PeerId> {
        let was_running = |peer_id: &PeerId| {
            if running_peers.contains_peer(peer_id) {
                return true;
            }
            let is_silent = running_peers.has_observed_status(status)
                && status
                    .awaited_peers
                    .iter()
                    .any(|peer| peer.peer_id == *peer_id && peer.contact == Some(PeerContact::Silent));
            let record =
                directory.find_index(peer_id).filter(|_| !is_silent).and_then(|index| directory.get_peer(index));
            // A successor lists the processes of its predecessor as live until it has probed them.
            record.filter(|record| record.incarnation > directory.restored_version()).is_some_and(|record| {
                record.incarnation > self.directory.version() || self.directory.find_live_endpoint(peer_id).is_some()
            })
        };
        self.awaited_peers.retain(|peer_id| directory.find_live_endpoint(peer_id).is_some() || !was_running(peer_id));
        outage.awaited_peers.iter().copied().filter(|peer_id| !self.awaited_peers.contains(peer_id)).find(was_running)
    }
}

impl Node {
    pub(crate) async fn submit_command(&self, command: OperatorCommand) -> Result<(), OperationError> {
        self.call(|reply| Command::Operate(command, reply)).await
    }

    /// Bans the identity `peer_id` from the cluster. It is refused if that would lose a quorum.
    pub async fn revoke_peer(&self, peer_id: PeerId) -> Result<(), OperationError> {
        self.submit_command(OperatorCommand::Revoke { peer_id }).await
    }

    /// Declares that `peer_id` is gone for good. It no longer counts toward the replica target, and the shards remove
    /// it from its groups, for which this waits up to 2 s. For a live peer, it is refused if that would lose a quorum.
    /// The outcome is unknown if a shard does not answer, because that shard would still undo a later join of the peer.
    pub async fn decommission_peer(&self, peer_id: PeerId) -> Result<(), OperationError> {
        self.submit_command(OperatorCommand::Decommission { peer_id }).await?;
        let cause = match timeout(CONFIRMATION_TIMEOUT, self.confirm_decommission(peer_id)).await {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(error)) => error.message,
            Err(_) => format!("no answer within {CONFIRMATION_TIMEOUT:?}"),
        };
        let message = format!(
            "the controllers have decommissioned {peer_id}, but not every shard has confirmed that ({cause}); \
             each removes the peer once it is available; repeat the command before you add the peer to a group again"
        );
        Err(OperationError::unknown(ErrorCode::Unavailable, message))
    }

    /// Returns once every primary knows of the committed decommission of `peer_id`, and so undoes no later join.
    async fn confirm_decommission(&self, peer_id: PeerId) -> Result<(), OperationError> {
        let (start_time, version) = (Instant::now(), self.get_cluster_status().await?.directory_version);
        // The directory lists the peer until every shard has removed it.
        let is_removed = |directory: &Directory| {
            directory.version() >= version
                && directory.iter_decommissioned_after(0).all(|(_, listed_id)| listed_id != peer_id)
        };
        if self.wait_for_directory(start_time + DIRECTORY_LAG_TIMEOUT, is_removed).await?.is_some() {
            return Ok(());
        }
        // A removal can take long in a large shard or on a full disk. A list asks every primary.
        while self.get_directory().await?.version() < version {
            sleep(POLL_INTERVAL).await;
        }
        let list = Request::list_groups(GroupQuery { limit: 1, ..GroupQuery::default() });
        self.submit(Request { awaits_removals: true, ..list }).await.map(drop)
    }

    /// Asks the controllers for one page of the peers that are down or were removed, and are not decommissioned.
    pub async fn list_absent_peers(&self, after: Option<PeerId>) -> Result<AbsentPeerPage, OperationError> {
        self.check_version_5("the list of absent peers").await?;
        self.call(|reply| Command::ListAbsentPeers(after, reply)).await
    }

    /// Makes one read of a backup, as a [`listcast_backup::Source`] must. It is refused unless this node has storage.
    pub async fn read_export(&self, request: ExportRequest) -> Result<ExportResponse, OperationError> {
        self.call(|reply| Command::ReadExport(request.into(), reply)).await
    }

    pub(crate) async fn check_version_5(&self, feature: &str) -> Result<(), OperationError> {
        let create_error =
            || refuse_invalid(format!("{feature} needs protocol version 5; see `listcast cluster upgrade`"));
        self.get_directory().await?.is_version_5_active().then_some(()).ok_or_else(create_error)
    }

    /// Makes the cluster use protocol `version`, which cannot be undone. It is refused while a live peer does not support it.
    pub async fn activate_version(&self, version: ProtocolVersion) -> Result<(), OperationError> {
        self.submit_command(OperatorCommand::ActivateVersion { version }).await
    }

    /// Makes a shard that has no safe recovery continue from its best intact log. **Acknowledged operations may be
    /// lost.** It is refused unless the cluster status lists `shard` with a `recoverable_epoch`. It first waits
    /// 12 s for the reports of nodes that have just started.
    pub async fn force_recovery(&self, shard: ShardId) -> Result<(), OperationError> {
        let first_directory = self.get_directory().await?;
        let running_peers = Mutex::new(RunningPeers::default());
        let get_status = || async {
            let (status, directory) = (self.get_cluster_status().await?, self.get_directory().await?);
            running_peers.lock().unwrap_or_else(PoisonError::into_inner).observe_directory(&status, &directory);
            Ok(status)
        };
        let (first_outage, status) = wait_for_replaced_replicas(shard, get_status).await?;
        let running_peers = running_peers.into_inner().unwrap_or_else(PoisonError::into_inner);
        let (outage, epoch) = find_recoverable_epoch(&status, shard)?;
        let is_starting = |peer: &&AwaitedPeer| peer.is_starting() && outage.awaited_peers.contains(&peer.peer_id);
        if let Some(peer) = status.awaited_peers.iter().find(is_starting) {
            return Err(refuse_invalid(format!("shard {shard} waits for {peer}; stop that node to give it up")));
        }
        let mut first_outage = FirstOutage::new(&first_outage, &first_directory);
        if let Some(peer_id) =
            first_outage.find_interrupted_peer(&status, &outage, &self.get_directory().await?, &running_peers)
        {
            return Err(refuse_invalid(format!(
                "shard {shard} now also waits for {peer_id}, which was running; repeat the command to give it up"
            )));
        }
        self.submit_command(OperatorCommand::RecoverShard { shard, epoch, wall_time: read_wall_time() }).await
    }

    /// Makes the controllers and all shards continue from the running nodes' disks, on the assertion that none of those
    /// was rolled back. Without `accepts_data_loss`, it is refused at the first step that could lose anything else.
    /// With it, nodes that have a successor secret start that cluster, and without such a secret the controllers lose nothing.
    /// Returns the status once every shard serves, and has its whole backlog or has given up the rest.
    pub async fn recover_cluster(&self, accepts_data_loss: bool) -> Result<ClusterStatus, OperationError> {
        let mut seen_summaries = Vec::new();
        let (mut last_summary, mut change_time, mut progress_time) = (None, Instant::now(), Instant::now());
        let (mut max_host_count, mut progress_timeout) = (0, PROGRESS_TIMEOUT);
        let (mut first_outages, mut start_directory, mut has_seen_outage) = (BTreeMap::new(), None, false);
        let (mut discovery_deadline, mut initial_outage_size) = (Instant::now() + REPLICA_DISCOVERY_TIME, (false, 0));
        let (mut running_peers, mut first_command_version, mut has_trusted_disks) =
            (RunningPeers::default(), None, false);
        loop {
            let status = self.get_cluster_status().await;
            let summary = status.as_ref().ok().map(|status| summarize_status(status, &mut max_host_count));
            if summary != last_summary {
                (last_summary, change_time) = (summary, Instant::now());
            }
            if !seen_summaries.contains(&summary) {
                seen_summaries.push(summary);
                progress_time = Instant::now();
            }
            progress_timeout = status.as_ref().map_or(progress_timeout, get_progress_timeout).max(progress_timeout);
            if progress_time.elapsed() > progress_timeout {
                let cause =
                    status.map_or_else(|error| error.message, |status| status.describe_recovery_waits().join("; "));
                return Err(OperationError::unknown(
                    ErrorCode::Unavailable,
                    format!("the cluster has not recovered: {cause}"),
                ));
            }
            if let Ok(status) = status {
                if let Ok(directory) = self.get_directory().await {
                    running_peers.observe_directory(&status, &directory);
                }
                let is_stable = change_time.elapsed() >= get_stable_time(&status);
                if is_stable && status.describe_recovery_waits().is_empty() {
                    if accepts_data_loss && first_command_version.is_none() && !self.is_successor_new().await {
                        return Err(refuse_invalid(format!(
                            "the cluster serves, and the command has given up nothing. If its nodes were restored from \
                             a backup, {}",
                            ClusterStatus::SUCCESSOR_PROCEDURE
                        )));
                    }
                    if let Some(version) = first_command_version.filter(|_| accepts_data_loss && has_trusted_disks) {
                        self.announce_loss(version).await?;
                    }
                    return Ok(status);
                }
                let outage_size = get_outage_size(&status);
                if first_command_version.is_none() {
                    initial_outage_size = outage_size;
                }
                let create_error = |message: String| match outage_size < initial_outage_size {
                    true => OperationError::unknown(
                        ErrorCode::InvalidRequest,
                        format!("the recovery is partial: {message}"),
                    ),
                    false => refuse_invalid(message),
                };
                if is_stable && status.needs_successor_secret() {
                    let waits = status.describe_waits().join("; ");
                    return Err(create_error(format!(
                        "{waits}; to go on at the risk of data loss, {}",
                        ClusterStatus::SUCCESSOR_PROCEDURE
                    )));
                }
                if is_stable && let Some(outage) = status.outage.as_ref().filter(|next| next.history_count.is_some()) {
                    return Err(create_error(format!(
                        "{}. A successor continues one history and overwrites the others, such as a rehearsal's: stop \
                         the nodes of those, and start them only after the recovery",
                        outage.reason
                    )));
                }
                if is_stable && status.may_recovery_lose_data() && !accepts_data_loss {
                    let (waits, risk) =
                        (status.describe_waits().join("; "), ClusterStatus::describe_recovery_risk(true));
                    return Err(create_error(format!("{waits}; going on needs --accept-data-loss: {risk}")));
                }
                // No node is admitted during an outage.
                if status.outage.is_some() {
                    (discovery_deadline, has_seen_outage) = (Instant::now() + REPLICA_DISCOVERY_TIME, true);
                } else if start_directory.is_none()
                    // After an outage, ended processes are listed as live until each shard serves or is blocked.
                    && (!has_seen_outage || status.unavailable_shards.iter().all(|next| next.recoverable_epoch.is_some()))
                {
                    start_directory = self.get_directory().await.ok();
                }
                let mut interrupted_shards = Vec::new();
                for outage in status.unavailable_shards.iter().filter(|outage| outage.recoverable_epoch.is_some()) {
                    let Ok(directory) = self.get_directory().await else { break };
                    let first = first_outages
                        .entry(outage.shard)
                        .or_insert_with(|| FirstOutage::new(outage, start_directory.as_ref().unwrap_or(&directory)));
                    interrupted_shards.extend(
                        first.find_interrupted_peer(&status, outage, &directory, &running_peers).map(|_| outage.shard),
                    );
                }
                for command in status.plan_recovery(accepts_data_loss, is_stable, read_wall_time()) {
                    if let OperatorCommand::RecoverShard { shard, .. } = command {
                        if Instant::now() < discovery_deadline {
                            progress_time = Instant::now();
                            continue;
                        }
                        if interrupted_shards.contains(&shard) {
                            continue;
                        }
                        first_outages.remove(&shard);
                    }
                    first_command_version.get_or_insert(status.directory_version);
                    has_trusted_disks |= matches!(
                        command,
                        OperatorCommand::RecoverControllers { accepts_data_loss: false, .. }
                            | OperatorCommand::TrustLogs { .. }
                    );
                    // The next status shows whether a command is still needed.
                    drop(self.submit_command(command).await);
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Gives every peer `long_absence`, unless a loss has been accepted since the directory had `version`.
    async fn announce_loss(&self, version: DirectoryVersion) -> Result<(), OperationError> {
        let announce = async {
            let is_successor_new = self.is_successor_new().await;
            let directory = self.get_directory().await?;
            if is_successor_new || directory.get_loss_version() > version {
                Ok(())
            } else if directory.is_version_6_active() {
                self.submit_command(OperatorCommand::AnnounceLoss { version }).await
            } else {
                Err(refuse_invalid("that needs protocol version 6"))
            }
        };
        announce.await.map_err(|error| {
            let message = format!(
                "the cluster serves, but no peer has been told of a loss ({}). If its nodes were restored from a backup, {}",
                error.message,
                ClusterStatus::SUCCESSOR_PROCEDURE
            );
            OperationError::unknown(error.code, message)
        })
    }

    /// Returns whether the controllers' current generation has started a successor cluster, so that no restore followed.
    async fn is_successor_new(&self) -> bool {
        let (Ok(Ok(())), Ok(directory)) =
            (timeout(PROGRESS_TIMEOUT, self.wait_until_ready()).await, self.get_directory().await)
        else {
            return false;
        };
        directory.last_generation().is_some_and(|(version, _)| version > 0 && version == directory.restored_version())
    }
}

fn find_recoverable_epoch(status: &ClusterStatus, shard: ShardId) -> Result<(UnavailableShard, Epoch), OperationError> {
    let outage = status.unavailable_shards.iter().find(|outage| outage.shard == shard);
    let outage =
        outage.ok_or_else(|| refuse_invalid(format!("the status does not list shard {shard} as unavailable")))?;
    outage.recoverable_epoch.map(|epoch| (outage.clone(), epoch)).ok_or_else(|| {
        refuse_invalid(format!("shard {shard} is not blocked, or has no intact log on a live peer: {}", outage.reason))
    })
}

/// Returns the outage of `shard` now, and the status after [`REPLICA_DISCOVERY_TIME`]. Fails at once if the shard is not
/// recoverable now.
async fn wait_for_replaced_replicas<F: Future<Output = Result<ClusterStatus, OperationError>>>(
    shard: ShardId,
    get_status: impl Fn() -> F,
) -> Result<(UnavailableShard, ClusterStatus), OperationError> {
    let (first_outage, _) = find_recoverable_epoch(&get_status().await?, shard)?;
    let discovery_deadline = Instant::now() + REPLICA_DISCOVERY_TIME;
    while Instant::now() < discovery_deadline {
        // Each query makes the leader ping the awaited peers.
        drop(get_status().await);
        sleep(POLL_INTERVAL).await;
    }
    // A blocked shard changes its primary periodically, and is not recoverable until the new one has reported.
    let deadline = Instant::now() + STABLE_TIME;
    loop {
        let status = get_status().await?;
        if find_recoverable_epoch(&status, shard).is_ok() || Instant::now() >= deadline {
            return Ok((first_outage, status));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns a value that each step of a recovery lowers.
fn get_outage_size(status: &ClusterStatus) -> (bool, usize) {
    (status.outage.is_some(), status.unavailable_shard_count)
}

/// A lower replica target may leave the summary as it was, so it and the recovery of the shards each wait without progress.
fn get_progress_timeout(status: &ClusterStatus) -> Duration {
    PROGRESS_TIMEOUT + 2 * (get_stable_time(status) - STABLE_TIME)
}

fn get_stable_time(status: &ClusterStatus) -> Duration {
    match status.live_peer_count {
        _ if status.awaited_peers.is_empty() || !status.may_recovery_lose_data() => STABLE_TIME,
        ..MIN_LARGE_PEER_COUNT => SMALL_ADMISSION_TIME,
        _ => LARGE_ADMISSION_TIME,
    }
}

/// Peers start and stop all the time in a large cluster, so only a new maximum of the storage hosts counts as a change.
fn summarize_status(status: &ClusterStatus, max_host_count: &mut usize) -> [usize; 7] {
    *max_host_count = status.live_storage_host_count.max(*max_host_count);
    let blocked_shards = status.unavailable_shards.iter().filter(|shard| shard.recoverable_epoch.is_some());
    [
        usize::from(status.outage.is_some()),
        *max_host_count,
        status.awaited_peers.len(),
        status.diverged_peers.len(),
        status.unavailable_shard_count,
        status.incomplete_shard_count,
        blocked_shards.count(),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outage_size_counts_the_shards_that_the_status_does_not_list() {
        let (shard, awaited_peers, reason) = (ShardId::ROOT, Vec::new(), String::new());
        let outage = UnavailableShard { shard, awaited_peers, reason, recoverable_epoch: None, may_lose_data: true };
        let get_size = |unavailable_shard_count| {
            let unavailable_shards = vec![outage.clone(); ClusterStatus::MAX_LISTED_SHARDS];
            get_outage_size(&ClusterStatus { unavailable_shard_count, unavailable_shards, ..ClusterStatus::default() })
        };
        assert!(get_size(270) < get_size(666));
    }

    #[tokio::test(start_paused = true)]
    async fn shard_is_forced_in_the_epoch_that_follows_the_second_inquiry_of_a_started_node() {
        let (shard, start_time) = (ShardId::ROOT, Instant::now());
        let get_status = || async move {
            let recoverable_epoch = match start_time.elapsed().as_secs() {
                ..=10 => Some(1),
                11..=12 => None,
                _ => Some(2),
            };
            let outage = UnavailableShard {
                shard,
                awaited_peers: Default::default(),
                reason: Default::default(),
                recoverable_epoch,
                may_lose_data: Default::default(),
            };
            Ok(ClusterStatus { unavailable_shards: vec![outage], ..ClusterStatus::default() })
        };
        let (_, status) = wait_for_replaced_replicas(shard, get_status).await.unwrap();
        assert_eq!(find_recoverable_epoch(&status, shard).unwrap().1, 2);
    }

    #[test]
    fn recovery_that_gives_up_a_peer_has_time_for_both_of_its_waits() {
        let peer = AwaitedPeer::default();
        let status = ClusterStatus {
            live_peer_count: MIN_LARGE_PEER_COUNT,
            awaited_peers: vec![peer],
            diverged_peers: vec![PeerId::default()],
            ..ClusterStatus::default()
        };
        assert_eq!(get_stable_time(&status), LARGE_ADMISSION_TIME);
        assert!(get_progress_timeout(&status) > 3 * LARGE_ADMISSION_TIME);
    }

    #[test]
    fn churn_leaves_the_summary_stable_and_a_further_storage_host_does_not() {
        let mut max_host_count = 0;
        let summaries = [(9, 3), (10, 3), (8, 2), (9, 3), (9, 4)].map(|(live_peer_count, live_storage_host_count)| {
            let status = ClusterStatus { live_peer_count, live_storage_host_count, ..ClusterStatus::default() };
            summarize_status(&status, &mut max_host_count)
        });
        assert_eq!(summaries.map(|summary| summary == summaries[0]), [true, true, true, true, false]);
    }
}
