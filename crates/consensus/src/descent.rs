//! What becomes of a log that is not of the group's history (rules 12, 15 and 16).
//!
//! Generation numbers order the logs of one history only, and a sole voter's old disk starts generations by itself. So
//! the published states are compared, and the log that loses is *superseded*: it ranks last, and any leader may replace it.
//!
//! The same holds for the log of a *predecessor*, which a node has if an operator has assigned it to a successor cluster.
//! That is not stored, so the node is back in the predecessor if the assignment is withdrawn before its log is replaced.

use crate::configuration::is_successor_id;
use crate::log::Log;
use crate::message::Report;
use crate::{Consensus, FinalId, HistoryPosition, Origin, StateMachine};
use listcast_wire::Time;
use std::net::SocketAddr;
use std::time::Duration;

const SEED_QUERY_INTERVAL: Duration = Duration::from_secs(5);
/// The round of the queries to seeds. The members that their answers name are queried too.
pub(crate) const SEED_ROUND: u64 = u64::MAX;
const MAX_QUERIED_ADDRESS_COUNT: usize = 32;

impl<M: StateMachine> Log<M> {
    /// Returns the position of the applied state, if that is committed and may be of the group's history.
    pub fn get_history_position(&self) -> Option<HistoryPosition> {
        self.state.get_history_position().filter(|_| self.is_state_committed() && self.superseding_id.is_none())
    }

    /// Returns whether this log may replace the one of `report`, or have it erased.
    pub fn can_replace_log(&self, report: &Report) -> bool {
        report.get_history_position().is_none_or(|position| self.state.has_ancestor(position))
    }
}

impl<M: StateMachine> Consensus<M> {
    /// Ends the use of the local log, for good.
    pub(crate) fn supersede_log(&mut self, final_id: Option<FinalId>) {
        self.end_instance();
        self.idle_log.iter_mut().for_each(|log| log.superseding_id = final_id);
        self.environment.disk.write_image(self.idle_log.as_deref());
    }

    /// Returns whether the local log is of a predecessor of the node's cluster.
    pub fn has_predecessor_log(&self) -> bool {
        let successor_id = self.environment.options.successor_id;
        successor_id.is_some() && self.get_log().is_some_and(|log| log.configuration.log_id != successor_id)
    }

    /// Returns whether `final_id` is of another cluster. A log without a final ID gives way to any that its history can have
    /// got since, but only the node's secret assigns it to a successor (rule 16).
    pub(crate) fn is_foreign_final_id(&self, final_id: Option<FinalId>) -> bool {
        final_id.is_some_and(|remote_id| match self.environment.final_id {
            Some(local_id) => remote_id != local_id,
            None => is_successor_id(remote_id) && self.has_log(),
        })
    }

    /// Returns whether the node has a log that is not a predecessor's.
    pub(crate) fn has_current_log(&self) -> bool {
        self.has_log() && !self.has_predecessor_log()
    }

    /// Supersedes a sole voter's log that lacks what a group of several voters has committed. Its disk is an old one.
    pub(crate) fn detect_sole_voter_rollback(&mut self, report: &Report) {
        let is_rolled_back = |log: &Log<M>| {
            let version = log.state.get_history_position().map(|position| position.version);
            report.log.is_some_and(|other| !other.has_sole_voter)
                && log.superseding_id.is_none()
                // An unapplied entry may be a restore.
                && version == Some(log.get_last_version())
                && !log.can_replace_log(report)
                && log.list_members().into_iter().eq([self.environment.options.peer_id])
        };
        if self.has_current_log() && self.get_log().is_some_and(is_rolled_back) {
            tracing::warn!("this controller's log is from when it was the only one, and is not used");
            self.has_forked = true;
            self.supersede_log(self.environment.final_id);
        }
    }

    /// Lets a sole voter that has started without a network find a larger group, which may no longer contact it.
    pub(crate) fn query_seeds(&mut self, now: Time) {
        let options = &self.environment.options;
        let is_alone = self.is_leader() && self.get_log().is_some_and(|log| log.configuration.voters.len() == 1);
        if !is_alone || options.seeds.iter().all(|&seed| seed == options.address) {
            self.seed_query_time = None;
        } else if now >= *self.seed_query_time.get_or_insert(now + SEED_QUERY_INTERVAL) {
            self.seed_query_time = Some(now + SEED_QUERY_INTERVAL);
            self.query_other_nodes(&options.seeds.clone(), SEED_ROUND);
        }
    }

    pub(crate) fn query_other_nodes(&mut self, addresses: &[SocketAddr], round: u64) {
        let local_address = self.environment.options.address;
        for &address in addresses.iter().filter(|&&address| address != local_address).take(MAX_QUERIED_ADDRESS_COUNT) {
            self.send_query(address, round, None);
        }
    }

    /// Tells the sender of `report` what it needs to give up a log of another history.
    pub(crate) fn correct_reporter(&mut self, now: Time, origin: Origin, report: &Report) {
        let is_other_history = |log: &Log<M>| log.configuration.voters.len() > 1 && !log.can_replace_log(report);
        if report.log.is_some_and(|log| log.has_sole_voter)
            && self.has_current_log()
            && self.get_log().is_some_and(is_other_history)
        {
            self.send_report(now, origin.address, 0);
        }
    }

    /// Returns whether the local log is known not to be of the group's history.
    pub fn is_log_superseded(&self) -> bool {
        self.get_log().is_some_and(|log| log.superseding_id.is_some())
    }
}
