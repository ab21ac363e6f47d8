//! What an operator does when the controllers have no leader.

use crate::harness::Cluster;
use listcast_directory::control::{ClusterStatus, OperatorCommand, ToController};
use listcast_directory::{Directory, create_successor_id};
use rand::RngExt;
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

    pub fn is_predecessor(&self, directory: &Directory) -> bool {
        self.successor_id.is_some() && directory.final_id() != self.successor_id
    }

    /// Gives all nodes a new successor secret, and restarts those that run.
    pub fn create_successor_secret(&mut self) {
        (self.successor_id, self.first_position) = (Some(create_successor_id(self.random.random())), None);
        let nodes = self.find_nodes(|_| true);
        nodes.iter().for_each(|&node| self.kill_node(node));
        nodes.iter().for_each(|&node| self.start_node(node));
        self.run_for(Duration::from_secs(5));
    }

    /// Follows the manual, in which an accepted loss needs a successor secret.
    #[track_caller]
    pub fn recover_controllers(&mut self, accepts_data_loss: bool) {
        if accepts_data_loss {
            self.create_successor_secret();
        }
        self.send_recovery_command(accepts_data_loss);
    }

    #[track_caller]
    pub fn send_recovery_command(&mut self, accepts_data_loss: bool) {
        let version = self.query_outage().expect("no controller reports the outage").directory_version;
        if accepts_data_loss {
            self.is_data_loss_accepted = true;
            self.monitor.committed_terms.clear();
        }
        let command = OperatorCommand::RecoverControllers { accepts_data_loss, version, wall_time: Duration::ZERO };
        self.send_request_to_all(&ToController::Command { token: 0, command });
    }
}
