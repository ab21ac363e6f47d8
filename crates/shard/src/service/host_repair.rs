//! Repairs what a dead relay of a very large group had acknowledged and not forwarded.
//!
//! The members that lack it are few, so their own fetch timers take seconds. They are mostly on the relay's host. The
//! primary therefore addresses whole hosts, within budgets that no number of failures can raise.

use super::Server;
use crate::outbox::ShardOutput;
use crate::state::group::{Group, Recipient};
use listcast_directory::{Context, HostId};
use listcast_group::GroupName;
use listcast_group::protocol::{Broadcast, SizeClass};
use listcast_wire::{DestinationSet, Lane, PeerIndex, RateBudget};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// In a smaller group, every fetch timer fires within half a second.
pub(super) const MIN_HOST_REPAIR_MEMBER_COUNT: usize = 2048;
/// After a burst, a budget allows one copy per member of the group in this time: 2,000 a second for 40,000.
const BUDGET_PERIOD: Duration = Duration::from_secs(20);
const BUDGET_BURST: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct HostBudgets {
    pub repairs: RateBudget,
    notices: RateBudget,
}

/// Returns the live recipients on those of `hosts` that `budget` allows. Each host has its copies per recipient.
pub(super) fn select_host_recipients<'a>(
    context: &Context,
    group: &'a Group,
    budget: &mut RateBudget,
    hosts: impl Iterator<Item = (HostId, u32)>,
) -> Vec<(HostId, &'a Recipient)> {
    let mut hosts: FxHashMap<_, _> = hosts.map(|(host, copy_count)| (host, (copy_count, Vec::new()))).collect();
    if hosts.is_empty() || budget.is_exhausted(context.now, BUDGET_BURST) {
        return Vec::new();
    }
    for recipient in group.recipients.iter() {
        if let Some(index) = context.directory.find_index(&recipient.peer)
            && let Some(location) = context.directory.get_live_location(index)
            && let Some((_, recipients)) = hosts.get_mut(&location.host)
        {
            recipients.push((location.host, recipient));
        }
    }
    let allowed_hosts = hosts.into_values().filter(|(copy_count, recipients)| {
        let cost = BUDGET_PERIOD * *copy_count * recipients.len() as u32 / group.member_count.max(1) as u32;
        budget.try_charge_cost(context.now, cost, BUDGET_BURST)
    });
    allowed_hosts.flat_map(|(_, recipients)| recipients).collect()
}

impl Server<'_> {
    /// Lets the members of `name` that share a host with a `departed` member fetch their holes at once.
    pub(super) fn announce_relay_failures(&mut self, name: &GroupName, departed: &[PeerIndex]) {
        let is_very_large = |group: &&Group| group.member_count >= MIN_HOST_REPAIR_MEMBER_COUNT;
        let Some(group) = self.state.groups.get(name).filter(is_very_large).filter(|_| !self.is_backlogged()) else {
            return;
        };
        let (directory, sequence) = (self.context.directory, group.last_sequence);
        let hosts = (departed.iter().filter_map(|&index| directory.get_peer(index)))
            .filter(|record| !record.is_live() && group.is_member(record.peer_id))
            .map(|record| (record.host, 1));
        let recipients = select_host_recipients(self.context, group, &mut self.service.host_budgets.notices, hosts);
        let destinations: DestinationSet =
            (recipients.into_iter().filter(|(_, recipient)| recipient.is_owed(sequence)))
                .filter_map(|(_, recipient)| directory.find_live_endpoint(&recipient.peer))
                .collect();
        if destinations.indexes().is_empty() {
            return;
        }
        self.environment.statistics.notification_count += destinations.indexes().len() as u64;
        let size_class = SizeClass::from_member_count(group.member_count);
        let message = Broadcast::RelayFailure { group: name.clone(), size_class, sequence };
        self.hold_output(ShardOutput::Multicast { destinations, lane: Lane::Data, message }, None);
    }
}
