//! A node with a log and no leader asks the other nodes for their reports, in rounds. That finds a leader, members on
//! new addresses, and the logs for a recovery.

use crate::log::{Log, LogPosition};
use crate::message::{Body, Fence, FenceState, LogSummary, Report};
use crate::quorum::Reports;
use crate::{Consensus, ConsensusError, Origin, RecoveryMode, StateMachine};
use listcast_wire::{Backoff, PeerId, Time};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// After a survey of this length, a node that has not answered counts as absent.
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// The limit on the addresses that are queried in one round, or named in one report.
const MAX_ADDRESS_COUNT: usize = 64;

pub(crate) struct Survey {
    start_time: Time,
    pub deadline: Time,
    backoff: Backoff,
    /// The addresses queried in this round, and whether each has answered.
    addresses: BTreeMap<SocketAddr, bool>,
    /// Whether a recovery has been abandoned in this round.
    pub has_failed_recovery: bool,
    /// Since when the reports have shown a running majority and no leader.
    pub election_start_time: Option<Time>,
}

impl Survey {
    pub fn is_conclusive(&self, now: Time) -> bool {
        now - self.start_time >= MAX_ROUND_INTERVAL || self.addresses.values().all(|&has_answered| has_answered)
    }

    pub fn expedite_round(&mut self, now: Time) {
        self.deadline = self.deadline.min(now + MIN_ROUND_INTERVAL);
    }
}

/// Why the group has no leader, as the member with the best log sees it.
#[derive(Clone, Debug)]
pub struct Outage {
    /// The members of that log.
    pub members: Vec<MemberSurvey>,
    /// The least that a recovery needs.
    pub required_mode: RecoveryMode,
    /// A version that has been published but is not in that log.
    pub lost_version: Option<u64>,
    /// Whether a recovery with [`RecoveryMode::AcceptDataLoss`] would start a successor cluster from that log.
    pub can_start_successor: bool,
    /// The addresses of the answering nodes that have a predecessor's log, by the version at which that predecessor has
    /// started. Each version is a history of its own.
    pub predecessor_addresses: BTreeMap<u64, Vec<SocketAddr>>,
}

/// One member in an [`Outage`].
#[derive(Clone, Copy, Debug)]
pub struct MemberSurvey {
    /// The member.
    pub peer_id: PeerId,
    /// Whether it answers.
    pub has_answered: bool,
    /// The process that answered, unless it is the local one.
    pub origin: Option<Origin>,
    /// Whether it answers and has a log.
    pub has_log: bool,
    /// Whether it answers, and its disk has yet to store its promise for a recovery.
    pub is_syncing: bool,
}

impl<M: StateMachine> Consensus<M> {
    pub(crate) fn create_report(&self) -> Report {
        let (environment, is_predecessor) = (&self.environment, self.has_predecessor_log());
        let summarize_log = |log: &Log<M>| LogSummary {
            log_id: log.get_last_configuration().log_id,
            position: if log.superseding_id.is_some() { LogPosition::default() } else { log.get_position() },
            is_trusted: self.is_trusted && log.superseding_id.is_none(),
            is_candidate: log.list_members().contains(&environment.options.peer_id),
            history_position: log.get_history_position().filter(|_| !is_predecessor),
            has_sole_voter: log.configuration.voters.len() == 1,
            predecessor_version: is_predecessor.then(|| log.state.get_restored_version()),
        };
        Report {
            raft_id: self.raft_id,
            is_running: self.instance.is_some(),
            has_leader: self.has_leader(),
            promise: environment.disk.promise(),
            fence: match self.fenced {
                Some(fenced) if fenced.record_count <= environment.disk.get_durable_count() => FenceState::Durable,
                Some(_) => FenceState::Syncing,
                None => FenceState::None,
            },
            log: self.get_log().map(summarize_log),
            published: (environment.view.final_id, environment.view.version),
        }
    }

    /// Returns the recent reports and the local one.
    pub(crate) fn collect_reports(&self, now: Time) -> Reports {
        let reports = self.environment.contacts.iter_reports(now).map(|(origin, report)| (origin.peer_id, report));
        reports.chain([(self.environment.options.peer_id, self.create_report())]).collect()
    }

    /// Returns the addresses of the nodes that may be members.
    pub fn list_member_addresses(&self, now: Time) -> Vec<SocketAddr> {
        let mut addresses = Vec::new();
        if let Some(log) = self.get_log() {
            let peer_ids = log.list_members().into_iter().chain(log.configuration.learners.keys().copied());
            addresses.extend(peer_ids.filter_map(|peer_id| self.environment.find_address(log, &peer_id)));
        }
        let holders = self.environment.contacts.iter_reports(now).filter(|(_, report)| report.log.is_some());
        let other_addresses = self.environment.view.member_addresses.iter().copied();
        for address in other_addresses.chain(holders.map(|(origin, _)| origin.address)) {
            addresses.extend((!addresses.contains(&address)).then_some(address));
        }
        addresses.truncate(MAX_ADDRESS_COUNT / 2);
        addresses
    }

    pub(crate) fn send_report(&mut self, now: Time, address: SocketAddr, round: u64) {
        let (report, member_addresses) = (Box::new(self.create_report()), self.list_member_addresses(now));
        self.environment.send_body(address, Body::Report { round, report, member_addresses });
    }

    pub(crate) fn send_query(&mut self, address: SocketAddr, round: u64, fence: Option<Fence>) {
        let report = Box::new(self.create_report());
        self.environment.send_body(address, Body::Query { round, fence, report });
    }

    /// Queries those of `addresses` that the current round has not. It has no effect while there is a leader.
    pub fn query_addresses(&mut self, addresses: impl IntoIterator<Item = SocketAddr>) {
        for address in addresses {
            let Some(survey) = self.survey.as_mut().filter(|survey| survey.addresses.len() < MAX_ADDRESS_COUNT) else {
                return;
            };
            if address != self.environment.options.address && !survey.addresses.contains_key(&address) {
                survey.addresses.insert(address, false);
                self.send_query(address, 0, None);
            }
        }
    }

    /// Asks the nodes that the leader would enroll for their Raft IDs.
    pub(crate) fn query_candidates(&mut self) {
        let addresses = self.instance.as_mut().map(|instance| instance.take_candidate_addresses(&self.environment));
        addresses.into_iter().flatten().for_each(|address| self.send_query(address, 0, None));
    }

    pub(crate) fn is_provisional(&self, report: &Report) -> bool {
        self.environment.final_id.is_some() && report.log.is_some_and(|log| log.log_id != self.environment.final_id)
    }

    pub(crate) fn handle_query(&mut self, now: Time, origin: Origin, round: u64, fence: Option<Fence>, report: Report) {
        if let Some(fence) = fence {
            self.handle_fence(Some((origin.address, now + MAX_ROUND_INTERVAL)), fence);
        }
        self.handle_report(now, origin, 0, report);
        self.send_report(now, origin.address, round);
    }

    pub(crate) fn handle_report(&mut self, now: Time, origin: Origin, round: u64, mut report: Report) {
        if !self.environment.contacts.record_origin(now, origin, Some(report.raft_id)) {
            return;
        }
        self.detect_sole_voter_rollback(&report);
        self.correct_reporter(now, origin, &report);
        // The predecessors' logs are compared until the successor has one.
        if self.is_provisional(&report) && (self.has_current_log() || !report.has_predecessor_log()) {
            // Such a log is never the best one. It counts as the one rolled-back disk (rules 12 and 16).
            report.log = report.log.map(|log| LogSummary { is_candidate: log.is_candidate, ..LogSummary::default() });
            report.has_leader = false;
        }
        self.observe_published_state(report.published.0, report.published.1);
        if let Some(survey) = &mut self.survey {
            survey.addresses.entry(origin.address).and_modify(|has_answered| *has_answered = true);
            if self.environment.contacts.get_report(now, &origin.peer_id).is_none() {
                survey.expedite_round(now);
            }
        }
        self.environment.contacts.record_report(now, origin.peer_id, report);
        if let Some(recovery) = &mut self.recovery {
            recovery.record_report(origin.peer_id, round, report);
        }
        if let Some(instance) = &mut self.instance {
            instance.handle_report(now, origin, &report, &mut self.environment);
        }
    }

    pub(crate) fn run_survey(&mut self, now: Time) -> Result<(), ConsensusError> {
        if self.has_leader() || !self.has_log() {
            (self.survey, self.recovery) = (None, None);
            return Ok(());
        }
        let is_round_over = self.survey.as_ref().is_some_and(|survey| now >= survey.deadline);
        let survey = self.survey.get_or_insert_with(|| {
            // A report from before the last leader may show a process that has become a voter since as idle.
            self.environment.contacts.clear_reports();
            let (backoff, addresses) = (Backoff::default(), BTreeMap::new());
            Box::new(Survey {
                start_time: now,
                deadline: now,
                backoff,
                addresses,
                has_failed_recovery: false,
                election_start_time: None,
            })
        });
        if now >= survey.deadline {
            survey.deadline = now + survey.backoff.next_delay(MIN_ROUND_INTERVAL, MAX_ROUND_INTERVAL);
            (survey.addresses, survey.has_failed_recovery) = (BTreeMap::new(), false);
            let seeds = self.environment.options.seeds.iter().copied().take(MAX_ADDRESS_COUNT / 2);
            self.query_addresses(Vec::from_iter(self.list_member_addresses(now).into_iter().chain(seeds)));
        }
        self.run_recovery(now, is_round_over)
    }

    /// Returns the address of another node that knows more than this one: it has a leader, or would coordinate.
    pub fn find_coordinator_address(&self, now: Time) -> Option<SocketAddr> {
        let coordinator = find_coordinator(&self.collect_reports(now))?;
        let origin = self.environment.contacts.get_origin(&coordinator);
        origin.filter(|_| coordinator != self.environment.options.peer_id).map(|origin| origin.address)
    }

    /// Describes the outage, if no node that answers has a leader or a better log than this one.
    pub fn get_outage(&self, now: Time) -> Option<Outage> {
        self.survey.as_ref().filter(|survey| now - survey.start_time >= MAX_ROUND_INTERVAL)?;
        let (log, reports) = (self.get_log()?, self.collect_reports(now));
        let local_id = self.environment.options.peer_id;
        let survey_member = |peer_id| MemberSurvey {
            peer_id,
            has_answered: reports.contains_key(&peer_id),
            origin: self.environment.contacts.get_origin(&peer_id).filter(|_| peer_id != local_id),
            has_log: reports.get(&peer_id).is_some_and(|report| report.log.is_some()),
            is_syncing: reports.get(&peer_id).is_some_and(|report| report.fence == FenceState::Syncing),
        };
        (find_coordinator(&reports) == Some(local_id) && !self.environment.is_withdrawn()).then(|| Outage {
            members: log.list_members().into_iter().map(survey_member).collect(),
            required_mode: self.find_required_mode(log, &reports),
            lost_version: self.find_lost_version(log),
            can_start_successor: self.can_start_successor(),
            predecessor_addresses: self.group_predecessor_addresses(now),
        })
    }

    fn group_predecessor_addresses(&self, now: Time) -> BTreeMap<u64, Vec<SocketAddr>> {
        let reports = self.environment.contacts.iter_reports(now).map(|(origin, report)| (origin.address, report));
        let mut addresses = BTreeMap::<_, Vec<_>>::new();
        for (address, report) in reports.chain([(self.environment.options.address, self.create_report())]) {
            if let Some(version) = report.log.and_then(|log| log.predecessor_version) {
                addresses.entry(version).or_default().push(address);
            }
        }
        addresses
    }
}

/// Returns a node that has a leader, or else the candidate with the best log, or else the non-voter with the best log.
/// The predecessors' logs follow, the latest cluster's first, and then the superseded ones, so there is a result whenever any log is left. Only that node starts a recovery, so
/// recoveries compete only while the nodes see different reports.
pub(crate) fn find_coordinator(reports: &Reports) -> Option<PeerId> {
    let ranks = reports.iter().filter_map(|(&peer_id, report)| {
        let LogSummary { position, is_candidate, predecessor_version, .. } = report.log?;
        let cluster_rank = (position != LogPosition::default(), predecessor_version.unwrap_or(u64::MAX));
        Some((report.has_leader, cluster_rank, is_candidate, position, peer_id))
    });
    ranks.max().map(|(.., peer_id)| peer_id)
}
