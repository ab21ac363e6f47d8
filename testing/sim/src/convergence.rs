//! The last phase of a run: after the faults end, the cluster must heal, serve, and deliver everything it owes.

use std::collections::BTreeSet;
use std::time::Duration;

use listcast_group::{DEFAULT_TIMEOUT, ErrorCode, Response};
use listcast_peer::ClusterStatus;

use crate::check::{Promise, Violation, check_history, get_added_peers, get_group_retention};
use crate::history::{Action, CallResult, GroupNumber, Observation, PeerNumber, Stamp, SubscriberRecord};
use crate::{Fault, RunConfiguration, Simulation};

/// The simulated time that a fault-free cluster gets to restore its replicas, and again to drain its backlogs.
pub(crate) const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(120);
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// A failure may go undetected for a moment, so a cluster counts as healthy only on consecutive answers.
const HEALTHY_ANSWER_COUNT: usize = 3;
const STATUS_INTERVAL: Duration = Duration::from_millis(400);
/// The time within which a healthy cluster delivers the `long_absence` of an earlier drop.
const NOTICE_DELIVERY_TIMEOUT: Duration = Duration::from_secs(35);
/// A shard has dropped an ended membership after this many retention periods.
const MAX_DROP_PERIOD_COUNT: u32 = 9;
const UNLIMITED_QUOTA_BYTES: u64 = 1 << 50;

impl Simulation {
    /// Asks the controllers through `peer`, and returns whether that peer runs.
    pub(crate) fn start_status_query(&mut self, peer: PeerNumber) -> bool {
        let (now, token) = (self.cluster.now, self.status_query.0 + 1);
        self.status_query = (token, None);
        let Some(process) = self.cluster.get_active_process(peer) else { return false };
        let clock_time = process.read_clock(now);
        process.peer.query_cluster_status(clock_time, token);
        self.cluster.request_flush(peer);
        true
    }

    /// Asks the controllers through `peer`, and lets time pass until the answer.
    pub fn query_cluster_status(&mut self, peer: PeerNumber) -> Result<Result<ClusterStatus, String>, Violation> {
        if self.start_status_query(peer) {
            self.wait_until(STATUS_TIMEOUT, |simulation| simulation.status_query.1.is_some())?;
        }
        Ok(self.status_query.1.take().unwrap_or_else(|| Err(format!("peer {peer} did not answer"))))
    }

    /// Returns why the cluster is not healthy, if it is not.
    fn find_health_problem(&mut self) -> Result<Option<String>, Violation> {
        let peers = self.cluster.list_current_peers();
        for &peer in &peers {
            let Some(process) = self.cluster.get_active_process(peer) else {
                return Ok(Some(format!("peer {peer} is not running")));
            };
            if !process.peer.is_ready() {
                return Ok(Some(format!("peer {peer} is not ready: {:?}", process.peer.get_status().not_ready_reason)));
            }
        }
        let peer = self.choose_peer();
        let status = match self.query_cluster_status(peer)? {
            Ok(status) => status,
            Err(error) => return Ok(Some(format!("the status query of peer {peer} failed: {error}"))),
        };
        let machines = || peers.iter().map(|peer| &self.cluster.machines[*peer]);
        let storage_hosts: BTreeSet<usize> =
            machines().filter(|machine| machine.is_storage).map(|machine| machine.host).collect();
        let are_controllers_healthy = status.controllers.len() >= if storage_hosts.len() >= 3 { 3 } else { 1 }
            && (status.controllers.iter()).all(|controller| {
                controller.is_voter && machines().any(|machine| machine.peer_id == controller.peer_id)
            });
        let shard_problem_count =
            status.unavailable_shard_count + status.under_replicated_shard_count + status.moving_shard_count;
        let is_healthy = status.live_peer_count == peers.len() && shard_problem_count == 0 && are_controllers_healthy;
        Ok((!is_healthy).then(|| format!("expected {} live peers and no degraded role, got {status:?}", peers.len())))
    }

    /// Lets time pass until every current peer is admitted, and every shard and controller is at full strength.
    pub fn wait_until_healthy(&mut self) -> Result<(), Violation> {
        let start = self.cluster.now;
        let mut healthy_count = 0;
        loop {
            match self.find_health_problem()? {
                None if healthy_count + 1 == HEALTHY_ANSWER_COUNT => return Ok(()),
                None => healthy_count += 1,
                Some(problem) if self.cluster.now - start > CONVERGENCE_TIMEOUT => {
                    return Promise::Progress.fail(problem);
                }
                Some(_) => healthy_count = 0,
            }
            self.advance_time(STATUS_INTERVAL)?;
        }
    }

    /// Ends the faults and the workload, and checks every promise, progress included.
    pub fn check_convergence(&mut self) -> Result<(), Violation> {
        self.heal_faults()?;
        self.stop_workload();
        self.wait_until_healthy()?;
        self.check_service()
    }

    fn wait_for_results(&mut self) -> Result<(), Violation> {
        let are_calls_closed =
            |simulation: &Self| !simulation.cluster.machines.iter().any(|machine| machine.client.has_open_calls());
        if !self.wait_until(CONVERGENCE_TIMEOUT, are_calls_closed)? {
            return Promise::CallsEnd.fail(format!("calls are open after {CONVERGENCE_TIMEOUT:?} without faults"));
        }
        Ok(())
    }

    fn list_groups(&self) -> BTreeSet<GroupNumber> {
        self.history.calls.iter().map(|call| call.group).collect()
    }

    /// Demands that every backlog is delivered and freed however full the disks are, and then removes their quotas.
    pub(crate) fn check_deliveries_within_quotas(&mut self) -> Result<(), Violation> {
        self.wait_for_results()?;
        self.wait_for_deliveries(&self.list_groups())?;
        let peers = self.cluster.list_current_peers();
        peers.into_iter().try_for_each(|peer| self.apply_fault(Fault::SetQuota(peer, UNLIMITED_QUOTA_BYTES)))
    }

    /// Demands that a healthy cluster ends every call, serves new ones, and delivers everything that it owes.
    pub(crate) fn check_service(&mut self) -> Result<(), Violation> {
        self.wait_for_results()?;
        self.check_retention_applied()?;
        let groups = self.list_groups();
        // A new group, because a send to an old one would repair a notification that the cluster has forgotten.
        self.probe_new_group(groups.last().map_or(0, |group| group + 1).max(self.cluster.configuration.group_count))?;
        self.wait_for_deliveries(&groups)?;
        self.check_mqtt_service()?;
        self.wait_until_primaries_are_home()?;
        self.wait_until_segments_settle()
    }

    /// Fails if a peer that has confirmed every event gets `long_absence` when the last leaves become old enough for it.
    /// By then the idempotency keys have expired too.
    pub(crate) fn check_no_later_absence(&mut self) -> Result<(), Violation> {
        let retention = self.find_newest_directory().map(|directory| directory.settings().retention);
        let Some(period) = retention.filter(|&period| period < RunConfiguration::LONG_RETENTION) else { return Ok(()) };
        self.advance_time(NOTICE_DELIVERY_TIMEOUT)?;
        let record_count = self.history.records.len();
        self.advance_time(period * MAX_DROP_PERIOD_COUNT)?;
        let is_needless = |record: &&SubscriberRecord| {
            record.observation == Observation::LongAbsence
                && self.cluster.machines[record.peer].subscriber.confirms_absences()
        };
        match self.history.records[record_count..].iter().find(is_needless) {
            Some(record) => Promise::NoticeOnlyIfAbsent.fail(format!("every event was confirmed before {record:?}")),
            None => self.check_segments_collected(),
        }
    }

    fn wait_for_deliveries(&mut self, groups: &BTreeSet<GroupNumber>) -> Result<(), Violation> {
        let start = self.cluster.now;
        loop {
            let elapsed = self.cluster.now - start;
            self.advance_time(elapsed.max(Duration::from_millis(500)))?;
            let backlog_result = groups.iter().try_for_each(|group| self.check_backlog_drained(*group));
            match check_history(&self.history, &self.cluster.list_current_peers())
                .and(backlog_result)
                .and(self.check_absences_ended())
            {
                // A violation of safety is final. Any other may be a delivery that is still on its way.
                Err(_) if self.cluster.now - start < CONVERGENCE_TIMEOUT => check_history(&self.history, &[])?,
                result => return result,
            }
        }
    }

    /// Creates `group` with all current peers, and demands that each of them can send to it.
    fn probe_new_group(&mut self, group: GroupNumber) -> Result<(), Violation> {
        let (peers, first_index) = (self.cluster.list_current_peers(), self.history.calls.len());
        self.complete_call(peers[0], group, Action::Create { members: peers.clone(), is_open: false })?;
        for &peer in &peers {
            let send = self.create_send(peer, 100, false);
            if self.start_call(peer, group, send, DEFAULT_TIMEOUT).is_none() {
                return Promise::Progress.fail(format!("peer {peer} of a healthy cluster does not accept calls"));
            }
        }
        self.wait_until(DEFAULT_TIMEOUT, |simulation| {
            simulation.history.calls[first_index..].iter().all(|call| call.get_end().is_some())
        })?;
        match self.history.calls[first_index..].iter().find(|call| call.get_response().is_none()) {
            Some(call) => Promise::Progress.fail(format!("a healthy cluster did not acknowledge {call}")),
            None => Ok(()),
        }
    }

    /// Fails if a peer that has caught up would still start a subscription with `long_absence`.
    fn check_absences_ended(&self) -> Result<(), Violation> {
        let is_due = |&peer: &PeerNumber| {
            self.cluster.machines[peer].subscriber.confirms_absences()
                && self.cluster.machines[peer]
                    .process
                    .as_ref()
                    .is_some_and(|process| process.peer.is_absence_notice_due())
        };
        match (0..self.cluster.machines.len()).find(is_due) {
            Some(peer) => Promise::Progress.fail(format!("peer {peer} still repeats long_absence")),
            None => Ok(()),
        }
    }

    /// Returns the retired peers that `group` may still list: no decommission certainly follows their last join.
    fn list_retired_recipients(&self, group: GroupNumber) -> BTreeSet<PeerNumber> {
        let calls = self.history.iter_group_calls(group).filter(|call| !call.is_refused());
        let joins = calls.flat_map(|call| get_added_peers(call).iter().map(move |&peer| (peer, call.get_end())));
        let is_kept = |&(peer, end): &(PeerNumber, Option<Stamp>)| {
            self.cluster.machines[peer].is_retired
                && end.zip(self.history.decommissions.get(&peer)).is_none_or(|(end, start)| *start < end)
        };
        joins.filter(is_kept).map(|(peer, _)| peer).collect()
    }

    /// Fails unless `group` answers, has no decommissioned member, and stores only what a retired peer is still owed.
    fn check_backlog_drained(&mut self, group: GroupNumber) -> Result<(), Violation> {
        let retired_recipients = self.list_retired_recipients(group);
        let own_periods = self.history.iter_group_calls(group).filter_map(|call| get_group_retention(call)?);
        let mut periods = own_periods.chain(self.history.retention_settings.iter().map(|setting| setting.period));
        let may_retain =
            !retired_recipients.is_empty() && periods.any(|period| period >= RunConfiguration::LONG_RETENTION);
        drop(periods);
        let removed_peers = self.history.decommissions.keys().filter(|peer| !retired_recipients.contains(peer));
        let removed_ids: Vec<_> = removed_peers.map(|&peer| self.get_peer_id(peer)).collect();
        let peer = self.choose_peer();
        for action in [Action::Describe].into_iter().chain(removed_ids.first().map(|_| Action::ListMembers)) {
            match self.complete_call(peer, group, action)? {
                CallResult::Acknowledged(Response::Group(info)) if info.retained_message_count == 0 || may_retain => {}
                CallResult::Acknowledged(Response::Members(page))
                    if !page.members.iter().any(|member| removed_ids.contains(&member.peer_id)) => {}
                CallResult::Refused(ErrorCode::GroupNotFound) => {}
                result => {
                    return Promise::Progress
                        .fail(format!("expected a drained group {group}, peer {peer} got {result:?}"));
                }
            }
        }
        Ok(())
    }
}
