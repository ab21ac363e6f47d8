//! Leases and the cluster's peer expiry.

use std::time::Duration;

use listcast_directory::control::OperatorCommand;
use listcast_wire::Time;

use crate::check::{Promise, Violation};
use crate::history::PeerNumber;
use crate::{Fault, Simulation};

const ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);

impl Simulation {
    /// Replaces the process of `peer` by one with `lease`. Returns whether that has been admitted within 5 s.
    pub fn restart_with_lease(&mut self, peer: PeerNumber, lease: Duration) -> Result<bool, Violation> {
        self.apply_fault(Fault::Kill(peer))?;
        self.cluster.machines[peer].lease = Some(lease);
        self.apply_fault(Fault::Start(peer))?;
        self.wait_until(ADMISSION_TIMEOUT, |simulation| simulation.is_ready(peer))
    }

    /// Makes one attempt, through `peer`, to set the cluster's first peer expiry. Returns whether it has succeeded.
    pub fn set_peer_expiry(&mut self, peer: PeerNumber, period: Duration) -> Result<bool, Violation> {
        let command = OperatorCommand::SetPeerExpiry { peer_expiry: Some(period), expected_peer_expiry: None };
        self.complete_command_through(peer, command)
    }

    /// Returns whether the newest directory has forgotten `peer`. Within two hours, only a decommission causes that.
    pub fn has_expired(&self, peer: PeerNumber) -> bool {
        // The only running processes may have directories from before its admission.
        let first_version = self.cluster.machines[peer].first_incarnation.unwrap_or(0);
        let directory = self.find_newest_directory().filter(|directory| directory.version() >= first_version);
        directory.is_some_and(|directory| !directory.is_peer_known(&self.get_peer_id(peer)))
    }

    /// Lets time pass until `end_time`, and fails if the decommission of `peer` is seen before.
    pub fn check_listed_until(&mut self, peer: PeerNumber, end_time: Time) -> Result<(), Violation> {
        if self.get_time() < end_time
            && self.wait_until(end_time - self.get_time(), |simulation| simulation.has_expired(peer))?
        {
            let remaining = end_time - self.get_time();
            return Promise::MembershipBoundaries.fail(format!("peer {peer} has expired {remaining:?} too early"));
        }
        Ok(())
    }
}
