//! What an operator does when the controllers have no leader.

use crate::harness::Cluster;
use listcast_directory::control::{ClusterStatus, OperatorCommand, ToController};
use std::time::Duration;

/// Returns the number of empty disks with which `docs/guarantees.md` lets `voter_count` restarted controllers recover
/// by themselves.
pub fn get_tolerated_empty_count(voter_count: usize) -> usize {
    voter_count.saturating_sub(2) / 2
}

impl Cluster {
    /// Each node asks its own controller, which stands in for following redirects.
    fn send_request_to_all(&mut self, request: &ToController) {
        for node in self.find_nodes(|_| true) {
            let sender = self.get_process(node).sender;
            self.transmit_request(node, node, sender, request.clone());
        }
    }

    /// Returns the status, if it shows an outage.
    pub fn query_outage(&mut self) -> Option<ClusterStatus> {
        self.status = None;
        self.send_request_to_all(&ToController::QueryStatus { token: 0 });
        self.run_for(Duration::from_millis(10));
        self.status.clone().filter(|status| status.outage.is_some())
    }

    #[track_caller]
    pub fn recover_controllers(&mut self, accepts_data_loss: bool) {
        let version = self.query_outage().expect("no controller reports the outage").directory_version;
        if accepts_data_loss {
            self.is_data_loss_accepted = true;
            self.monitor.committed_terms.clear();
        }
        let command = OperatorCommand::RecoverControllers { accepts_data_loss, version, wall_time: Duration::ZERO };
        self.send_request_to_all(&ToController::Command { token: 0, command });
    }
}
