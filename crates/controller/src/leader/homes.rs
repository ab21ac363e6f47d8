//! Creates a namespace with a home site once no shard uses its prefix, and gives each home site its shards.
//! See `journal/home-sites.md`.

use super::draft::Draft;
use super::shard_table::ShardTable;
use listcast_directory::{Change, Directory, NameFloor, NamespaceId, ProposalOutcome, ShardId, TenancyChange};
use listcast_wire::Time;
use std::collections::BTreeSet;
use std::time::Duration;

/// A proposal delays the creation of groups with its prefix, so it ends once the shards that have yet to answer have
/// reported no progress for this long.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(8);

/// The shards' answers to the directory's proposal. They repeat them, so a new leader needs no stored state.
pub(super) struct ProposalReports {
    id: NamespaceId,
    pub deadline: Time,
    /// The shards that do not use the prefix.
    shards: BTreeSet<ShardId>,
    /// The maximum of their reports, or `None` if another shard uses the prefix.
    floor: Option<NameFloor>,
}

impl ShardTable {
    /// The report is from the current primary of `shard`.
    pub fn record_prefix_check(&mut self, shard: ShardId, id: NamespaceId, floor: Option<NameFloor>) {
        if let Some(reports) = self.proposal_reports.as_mut().filter(|reports| reports.id == id) {
            reports.shards.insert(shard);
            reports.floor = reports.floor.zip(floor).map(|(old, new)| old.merge(new));
        }
    }

    pub fn extend_proposal(&mut self, now: Time) {
        self.proposal_reports.iter_mut().for_each(|reports| reports.deadline = now + PROPOSAL_TIMEOUT);
    }

    /// Ends the proposal if its outcome is known, and returns that. The draft must have no pending change of the tenancy.
    pub fn review_proposal(&mut self, draft: &mut Draft) -> Option<ProposalOutcome> {
        let proposed_id = draft.directory.tenancy().proposal().map(|namespace| namespace.id);
        self.proposal_reports.take_if(|reports| Some(reports.id) != proposed_id);
        let id = proposed_id?;
        let (deadline, shards) = (draft.now + PROPOSAL_TIMEOUT, BTreeSet::new());
        let reports = self.proposal_reports.get_or_insert(ProposalReports {
            id,
            deadline,
            shards,
            floor: Some(NameFloor::default()),
        });
        let mut shards = draft.directory.iter_shards().map(|(shard, _)| shard);
        let outcome = match (reports.floor, shards.find(|shard| !reports.shards.contains(shard))) {
            (None, _) => ProposalOutcome::PrefixInUse,
            (Some(floor), None) => ProposalOutcome::Created(floor),
            (_, Some(shard)) if reports.deadline <= draft.now => ProposalOutcome::Unanswered(shard),
            _ => return None,
        };
        draft.changes.push(Change::Tenancy(TenancyChange::EndProposal(outcome).into()));
        self.proposal_reports = None;
        self.schedule.is_due = true;
        Some(outcome)
    }

    /// Has the targets chosen again if a site has become a home.
    pub fn follow_home_sites(&mut self, directory: &Directory) {
        let site_count = directory.homes().sites().len();
        if std::mem::replace(&mut self.home_site_count, site_count) != site_count {
            self.dirty_shards.extend(self.assignments.keys());
            self.schedule.has_new_candidate = true;
        }
    }

    /// Returns the shards that must split until each home site has as many in its range as its peers call for.
    pub fn list_home_splits(&self, directory: &Directory) -> BTreeSet<ShardId> {
        let mut shards = BTreeSet::new();
        for (site, range) in directory.homes().iter_ranges() {
            let first_leaf = directory.find_shard(*range.get_hash_range().start());
            shards.extend((first_leaf.depth() < range.depth()).then_some(first_leaf));
            let (peer_count, host_count) = self.loads.replicas.count_peers_and_hosts(site);
            let shard_count = super::rebalance::compute_shard_count(directory, peer_count, host_count);
            // An even division into `shard_count` shards splits the first `shard_count - 1` in breadth-first order.
            let mut descendants = vec![range];
            for index in 0..shard_count.saturating_sub(1) {
                let Some(children) = descendants[index].get_children() else { break };
                shards.extend(Some(descendants[index]).filter(|&shard| directory.has_shard(shard)));
                descendants.extend(children);
            }
        }
        shards
    }
}
