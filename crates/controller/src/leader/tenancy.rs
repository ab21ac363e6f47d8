//! Changes the tokens and the namespaces, and adds up what the shards retain of each namespace.

use super::draft::{Draft, find_recipient};
use listcast_directory::control::{CommandError, FromController};
use listcast_directory::{Change, NamespaceId, NamespaceUsage, ShardDirective, ShardId, TenancyChange};
use listcast_wire::{Endpoint, Time};
use std::collections::BTreeMap;

/// A new leader waits for this many reports of a shard before it answers with totals that lack that shard.
const AWAITED_REPORT_COUNT: u32 = 3;

/// The sender reads the outcome from its directory, so a copy that follows the change may be refused.
pub(super) fn change_tenancy(draft: &mut Draft, revision: u64, change: TenancyChange) -> Result<(), CommandError> {
    let tenancy = draft.directory.tenancy();
    if !draft.directory.is_version_5_active()
        || tenancy.revision() != revision
        || tenancy.check_change(&change).is_err()
    {
        return Err(CommandError::Conflict);
    }
    draft.changes.push(Change::Tenancy(change.into()));
    Ok(())
}

/// The last report of each shard. Shards repeat their reports, so a new leader needs no stored state.
#[derive(Default)]
pub(super) struct UsageTotals {
    reports: BTreeMap<ShardId, BTreeMap<NamespaceId, u64>>,
    /// The sum of `reports`, without zeros.
    totals: BTreeMap<NamespaceId, u128>,
    /// The number of shards when the reports of split shards were last dropped.
    shard_count: usize,
    /// The time of the first report since then.
    first_report_time: Time,
}

impl UsageTotals {
    pub fn handle_report(
        &mut self,
        draft: &mut Draft,
        primary: Endpoint,
        NamespaceUsage { shard, byte_counts }: NamespaceUsage,
    ) {
        let directory = &draft.directory;
        if !directory.has_shard(shard) || directory.get_primary(shard) != Some(primary) {
            return;
        }
        if std::mem::replace(&mut self.shard_count, directory.shard_count()) != directory.shard_count() {
            let split_shards =
                Vec::from_iter(self.reports.keys().copied().filter(|&other| !directory.has_shard(other)));
            split_shards.into_iter().for_each(|other| self.remove_report(other));
            self.first_report_time = draft.now;
        }
        self.remove_report(shard);
        let other_counts = self.totals.iter().map(|(&id, &total)| (id, total.try_into().unwrap_or(u64::MAX))).collect();
        byte_counts.iter().for_each(|(&id, &byte_count)| *self.totals.entry(id).or_default() += u128::from(byte_count));
        self.reports.insert(shard, byte_counts);
        // Totals that lack a shard would let the others exceed a quota.
        let wait_time = draft.now - self.first_report_time;
        let is_complete = self.reports.len() == directory.shard_count()
            || wait_time >= AWAITED_REPORT_COUNT * NamespaceUsage::get_report_interval(directory);
        if let Some(recipient) = find_recipient(directory, primary.index).filter(|_| is_complete) {
            let namespace_usage = Some(NamespaceUsage { shard, byte_counts: other_counts });
            let directive =
                ShardDirective { namespace_usage, generation: directory.last_generation(), ..Default::default() };
            draft.send_message(recipient, FromController::Shards(directive));
        }
    }

    fn remove_report(&mut self, shard: ShardId) {
        for (id, byte_count) in self.reports.remove(&shard).unwrap_or_default() {
            let total = self.totals.remove(&id).unwrap_or(0) - u128::from(byte_count);
            self.totals.extend((total > 0).then_some((id, total)));
        }
    }
}
