//! An operator's namespaces with home sites, and the check that their primaries are there.

use std::collections::BTreeSet;

use listcast_directory::control::OperatorCommand;
use listcast_directory::{Directory, Namespace, ShardId, SiteId, TenancyChange};
use rand::RngExt;

use crate::Simulation;
use crate::check::{Promise, Violation};
use crate::convergence::CONVERGENCE_TIMEOUT;
use crate::history::PeerNumber;

/// Returns a shard in the range of a home site with a live storage peer, whose primary is elsewhere.
fn find_displaced_shard(directory: &Directory) -> Option<ShardId> {
    let storage_peers = directory.iter_peers().filter(|(_, peer)| peer.is_storage && peer.is_live());
    let live_sites: BTreeSet<SiteId> = storage_peers.map(|(_, peer)| peer.site).collect();
    let mut ranges = directory.homes().iter_ranges().filter(|(site, _)| live_sites.contains(site));
    ranges.find_map(|(site, range)| {
        let (shard, _) = directory.iter_shards().find(|&(shard, primary)| match range.contains_shard(shard) {
            true => primary.and_then(|index| directory.get_live_location(index)).is_none_or(|next| next.site != site),
            false => shard.contains_shard(range),
        })?;
        Some(shard)
    })
}

impl Simulation {
    /// Returns the site of `peer`.
    pub fn get_site(&self, peer: PeerNumber) -> usize {
        self.cluster.machines[peer].site
    }

    /// Returns the command that creates the namespace `prefix` in `site` or, without one, deletes it.
    pub fn create_home_command(&mut self, prefix: &str, site: Option<usize>) -> Option<OperatorCommand> {
        self.history.home_prefixes.extend(site.map(|_| prefix.to_owned()));
        let directory = self.find_newest_directory().filter(|directory| directory.is_version_5_active())?;
        let (revision, prefix) = (directory.tenancy().revision(), prefix.parse().ok()?);
        let change = match site {
            Some(site) => {
                let site = Some(directory.find_site(&format!("site-{site}"))?);
                TenancyChange::SetNamespace(Namespace { id: revision + 1, prefix, site, ..Namespace::default() })
            }
            None => TenancyChange::DeleteNamespace(prefix),
        };
        Some(OperatorCommand::ChangeTenancy { revision, change })
    }

    /// Makes one attempt to create the namespace `prefix` in `site`, and returns whether it exists afterwards.
    pub fn create_home_namespace(&mut self, peer: PeerNumber, prefix: &str, site: usize) -> Result<bool, Violation> {
        let Some(command) = self.create_home_command(prefix, Some(site)) else { return Ok(false) };
        let old_revision = self.find_newest_directory().map(|directory| directory.tenancy().revision());
        if !self.complete_command_through(peer, command)? {
            return Ok(false);
        }
        self.wait_until(CONVERGENCE_TIMEOUT, |simulation| {
            let tenancy = simulation.find_newest_directory().map(Directory::tenancy);
            tenancy.is_some_and(|next| Some(next.revision()) > old_revision && next.proposal().is_none())
        })?;
        // A write that a peer transmits before it has the outcome ends as unknown.
        let version = self.find_newest_directory().map_or(0, Directory::version);
        self.wait_until(std::time::Duration::from_millis(400), |simulation| {
            let mut directories =
                (0..simulation.cluster.machines.len()).filter_map(|peer| simulation.get_directory(peer));
            directories.all(|directory| directory.version() >= version)
        })?;
        Ok(self.find_newest_directory().is_some_and(|directory| directory.tenancy().namespaces().contains_key(prefix)))
    }

    /// Sets whether the application of `peer` numbers its later calls in a session, and so retries the unknown ones.
    pub fn set_uses_session(&mut self, peer: PeerNumber, uses_session: bool) {
        self.cluster.machines[peer].client.uses_session = uses_session;
    }

    /// Gives some groups of the workload a home site.
    pub(crate) fn create_random_homes(&mut self) -> Result<(), Violation> {
        for _ in 0..self.cluster.random.random_range(0..=3) {
            let (peer, (prefix, site)) = (self.choose_peer(), self.choose_home());
            self.create_home_namespace(peer, &prefix, site)?;
        }
        Ok(())
    }

    /// Starts the creation or the deletion of a namespace, which races with the workload and the next faults.
    pub(crate) fn start_random_home_change(&mut self, peer: PeerNumber) {
        let (prefix, site) = self.choose_home();
        let tenancy = self.find_newest_directory().map(Directory::tenancy);
        let exists = tenancy.is_some_and(|tenancy| tenancy.namespaces().contains_key(prefix.as_str()));
        if let Some(command) = self.create_home_command(&prefix, (!exists).then_some(site)) {
            self.submit_command(peer, command);
        }
    }

    fn choose_home(&mut self) -> (String, usize) {
        let prefix = match self.cluster.random.random_range(0..8) {
            0 => "group-".to_owned(),
            1 => crate::devices::GROUP_PREFIX.to_owned(),
            2 => "session-".to_owned(),
            _ => format!("group-{}", self.choose_group()),
        };
        (prefix, self.cluster.random.random_range(0..self.cluster.configuration.topology.site_count))
    }

    /// Lets time pass until no proposal is open, and each home site that has a storage peer leads all its shards.
    pub fn wait_until_primaries_are_home(&mut self) -> Result<(), Violation> {
        let find_problem = |simulation: &Self| {
            let directory = simulation.find_newest_directory()?;
            let proposal = directory.tenancy().proposal().map(|namespace| format!("{namespace:?} is still proposed"));
            proposal.or_else(|| Some(format!("shard {} is not led by its home site", find_displaced_shard(directory)?)))
        };
        if find_problem(self).is_some() {
            self.wait_until(CONVERGENCE_TIMEOUT, |simulation| find_problem(simulation).is_none())?;
        }
        find_problem(self).map_or(Ok(()), |problem| Promise::Progress.fail(problem))
    }
}
