//! What an operator does to a cluster: changing its retention period, and draining and decommissioning peers.

use std::time::Duration;

use listcast_directory::control::OperatorCommand;
use rand::RngExt;

use crate::check::{Promise, Violation};
use crate::convergence::{CONVERGENCE_TIMEOUT, STATUS_TIMEOUT};
use crate::history::{Action, Attempt, Call, CallResult, PeerNumber, RetentionSetting};
use crate::{Fault, Simulation};

/// The interval at which a node polls its drain, and at which a refused command is repeated.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The Unix time at which every simulation starts.
pub(crate) const START_WALL_TIME: Duration = Duration::from_secs(1_800_000_000);

impl Simulation {
    /// Returns the Unix time for an operator's command.
    pub fn get_wall_time(&self) -> Duration {
        START_WALL_TIME + (self.cluster.now - listcast_wire::Time(0))
    }

    /// Sends an operator's `command` through `peer`, and does not wait for its result.
    pub fn submit_command(&mut self, peer: PeerNumber, command: OperatorCommand) {
        let now = self.cluster.now;
        self.segment_checker.has_accepted_loss |= matches!(command, OperatorCommand::RecoverShard { .. });
        self.operator_command = (self.operator_command.0 + 1, None);
        if let Some(process) = self.cluster.get_active_process(peer) {
            let clock_time = process.read_clock(now);
            process.peer.submit_command(clock_time, self.operator_command.0, command);
            self.cluster.request_flush(peer);
        }
    }

    /// Sends `command` through a random peer, lets time pass until its result, and returns whether it succeeded.
    fn complete_command(&mut self, command: OperatorCommand) -> Result<bool, Violation> {
        let peer = self.choose_peer();
        self.complete_command_through(peer, command)
    }

    /// Like [`Self::submit_command`], but lets time pass until the result, and returns whether the command succeeded.
    pub fn complete_command_through(&mut self, peer: PeerNumber, command: OperatorCommand) -> Result<bool, Violation> {
        self.submit_command(peer, command);
        self.wait_until(STATUS_TIMEOUT, |simulation| simulation.operator_command.1.is_some())?;
        tracing::info!(peer, ?command, result = ?self.operator_command.1, "operator command");
        Ok(self.operator_command.1 == Some(Ok(())))
    }

    /// Makes one attempt to replace the cluster's retention period.
    pub fn set_retention(&mut self, retention: Duration) -> Result<(), Violation> {
        let Some(directory) = self.find_newest_directory() else { return Ok(()) };
        let command = OperatorCommand::SetRetention { retention, expected_retention: directory.settings().retention };
        self.history.retention_settings.push(RetentionSetting::new(retention, self.cluster.now));
        let is_applied = |simulation: &Self| {
            let processes = simulation.cluster.machines.iter().filter_map(|machine| machine.process.as_ref());
            processes
                .filter_map(|process| process.peer.get_directory())
                .all(|next| next.settings().retention == retention)
        };
        if !self.complete_command(command)? {
            return Ok(());
        }
        self.history.confirmed_retention_index = self.history.retention_settings.len() - 1;
        if self.wait_until(STATUS_TIMEOUT, is_applied)? {
            for setting in self.history.retention_settings.iter_mut().rev().skip(1) {
                setting.end = setting.end.min(self.cluster.now);
            }
        }
        Ok(())
    }

    /// Fails unless the cluster has the last confirmed retention period, or that of a later attempt.
    pub(crate) fn check_retention_applied(&self) -> Result<(), Violation> {
        let expected = &self.history.retention_settings[self.history.confirmed_retention_index..];
        match self.find_newest_directory().map(|directory| directory.settings().retention) {
            Some(period) if expected.iter().any(|setting| setting.period == period) => Ok(()),
            period => Promise::Progress.fail(format!("expected a retention of {expected:?}, got {period:?}")),
        }
    }

    /// Asks once, through `sender`, to decommission the storage peer `peer`, which is in no group. It may then exit.
    pub fn start_decommission(&mut self, sender: PeerNumber, peer: PeerNumber) {
        self.cluster.machines[peer].is_decommissioned = true;
        self.submit_command(sender, OperatorCommand::Decommission { peer_id: self.get_peer_id(peer) });
    }

    /// Tells the checkers that `peer` may leave all groups from now on, and must in the end.
    pub(crate) fn record_decommission(&mut self, peer: PeerNumber) {
        let start = self.history.create_stamp(self.cluster.now);
        let attempt = Attempt { start, deadline: start.time, end: Some((start, CallResult::Unknown)) };
        let has_version_6 = self.find_newest_directory().is_some_and(|directory| directory.is_version_6_active());
        for group in 0..self.cluster.configuration.group_count {
            for ends_last_admin_role in [false].into_iter().chain((!has_version_6).then_some(true)) {
                let action = Action::Decommission { ends_last_admin_role };
                self.history.calls.push(Call { peer, group, action, attempts: vec![attempt.clone()] });
            }
        }
        self.cluster.machines[peer].is_decommissioned = true;
        self.history.decommissions.insert(peer, start);
    }

    /// Repeats `listcast peer decommission` until it succeeds. The peer never returns.
    pub fn decommission_peer(&mut self, peer: PeerNumber) -> Result<(), Violation> {
        let start_time = self.cluster.now;
        self.record_decommission(peer);
        while !self.complete_command(OperatorCommand::Decommission { peer_id: self.get_peer_id(peer) })? {
            if self.cluster.now - start_time > CONVERGENCE_TIMEOUT {
                self.apply_fault(Fault::Retire(peer))?;
                return Promise::Progress
                    .fail(format!("cannot decommission peer {peer}: {:?}", self.operator_command.1));
            }
            self.advance_time(POLL_INTERVAL)?;
        }
        self.apply_fault(Fault::Retire(peer))
    }

    /// Runs `listcast peer drain` on all `peers` at once, and repeats it after a refusal, until each has exited or
    /// `timeout` has passed. Returns those whose drain has succeeded.
    pub fn evacuate_peers(&mut self, peers: &[PeerNumber], timeout: Duration) -> Result<Vec<PeerNumber>, Violation> {
        let (deadline, mut drained_peers) = (self.cluster.now + timeout, Vec::new());
        while drained_peers.len() < peers.len() && self.cluster.now < deadline {
            for &peer in peers {
                let now = self.cluster.now;
                let process = self.cluster.get_active_process(peer).filter(|_| !drained_peers.contains(&peer));
                let Some(process) = process else { continue };
                let clock_time = process.read_clock(now);
                match process.peer.evacuate_roles(clock_time) {
                    Err(reason) => tracing::trace!(peer, reason, "the drain was refused"),
                    Ok(Some(progress)) => tracing::trace!(peer, ?progress, "draining"),
                    Ok(None) => {
                        self.check_drained_holder(peer)?;
                        // The shutdown that follows has a timeout, so nothing may depend on it.
                        let fault = if self.cluster.random.random() { Fault::Drain(peer) } else { Fault::Kill(peer) };
                        self.apply_fault(fault)?;
                        drained_peers.push(peer);
                    }
                }
                self.cluster.request_flush(peer);
            }
            self.advance_time(POLL_INTERVAL)?;
        }
        self.wait_until(timeout, |simulation| {
            let mut processes =
                drained_peers.iter().filter_map(|&peer| simulation.cluster.machines[peer].process.as_ref());
            !processes.any(|process| process.is_draining)
        })?;
        Ok(drained_peers)
    }
}
