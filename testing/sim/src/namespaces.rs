//! An operator's quotas for the groups with a prefix.

use listcast_directory::control::OperatorCommand;
use listcast_directory::{Namespace, TenancyChange};

use crate::Simulation;
use crate::check::Violation;
use crate::history::PeerNumber;

impl Simulation {
    /// Returns the command that sets the quota of the namespace `prefix`, once version 5 is active, as a node does.
    pub fn create_quota_command(&self, prefix: &str, max_bytes: u64) -> Option<OperatorCommand> {
        let directory = self.find_newest_directory().filter(|directory| directory.is_version_5_active())?;
        let (tenancy, prefix) = (directory.tenancy(), prefix.parse().ok()?);
        let id = tenancy.namespaces().get(&prefix).map_or(tenancy.revision() + 1, |namespace| namespace.id);
        let namespace = Namespace { id, prefix, max_bytes: Some(max_bytes), ..Namespace::default() };
        Some(OperatorCommand::ChangeTenancy {
            revision: tenancy.revision(),
            change: TenancyChange::SetNamespace(namespace),
        })
    }

    /// Sets a quota that the workload can reach, so the checker accepts refusals of sends to the groups with `prefix`.
    pub fn set_quota(&mut self, peer: PeerNumber, prefix: &str, max_bytes: u64) -> Result<bool, Violation> {
        self.history.quota_prefixes.push(prefix.into());
        let command = self.create_quota_command(prefix, max_bytes);
        command.map_or(Ok(false), |command| self.complete_command_through(peer, command))
    }
}
