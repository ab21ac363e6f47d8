//! Reports the copies to the primaries of their shards: at growing intervals, which start again for each new primary.
//!
//! A primary answers a report of a copy that it does not list with a release. So orphans, and releases that a failover or a
//! restart has forgotten, need no state on the disk.

use super::Holder;
use crate::{Address, Body, CopyId, Role};
use listcast_directory::{Context, Directory, ShardId};
use listcast_wire::{Backoff, DirectoryVersion, Endpoint, Threshold, ThresholdKind, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The interval between reports doubles from the first value to the second. The primaries may be down at the start.
const FIRST_REPORT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_REPORT_INTERVAL: Threshold<Duration> =
    Threshold::new(ThresholdKind::Segment, Duration::from_secs(3600), Duration::from_secs(8));
/// The holders of a shard spread their reports to a new primary over this time, which is also their first interval.
const SPREAD_DURATION: Threshold<Duration> =
    Threshold::new(ThresholdKind::Segment, Duration::from_secs(16), Duration::from_secs(2));
const MAX_REPORT_LENGTH: usize = 1024;

#[derive(Default)]
pub(super) struct Reports {
    /// The shards that have placed the copies.
    placing_shards: BTreeMap<ShardId, usize>,
    /// The current shards that overlap those.
    schedules: BTreeMap<ShardId, Schedule>,
    /// The version of the directory that `schedules` follow, unless `placing_shards` have changed since.
    version: Option<DirectoryVersion>,
    /// The process that has sent the earlier reports.
    local: Option<Endpoint>,
    pub next_time: Time,
}

struct Schedule {
    primary: Option<Endpoint>,
    next_time: Time,
    interval: Duration,
}

impl Reports {
    pub fn add_placement(&mut self, shard: ShardId) {
        let copy_count = self.placing_shards.entry(shard).or_default();
        self.version.take_if(|_| *copy_count == 0);
        *copy_count += 1;
    }

    pub fn remove_placement(&mut self, shard: ShardId) {
        match self.placing_shards.remove(&shard) {
            Some(copy_count @ 2..) => _ = self.placing_shards.insert(shard, copy_count - 1),
            _ => self.version = None,
        }
    }

    fn follow_directory(&mut self, context: &Context) {
        let Context { now, directory, local, .. } = *context;
        if self.version.replace(directory.version()) == Some(directory.version()) {
            return;
        }
        let (is_new_process, mut previous) =
            (self.local.replace(local) != Some(local), std::mem::take(&mut self.schedules));
        let delay = SPREAD_DURATION.get() / 1024 * (local.index.0.wrapping_mul(633) % 1024);
        for shard in self.placing_shards.keys().flat_map(|&shard| iter_current_shards(directory, shard)) {
            let primary = directory.get_primary(shard);
            self.schedules.entry(shard).or_insert_with(|| match previous.remove(&shard) {
                _ if is_new_process => Schedule { primary, next_time: now, interval: FIRST_REPORT_INTERVAL },
                Some(schedule) if schedule.primary == primary => schedule,
                _ => Schedule {
                    primary,
                    next_time: now + FIRST_REPORT_INTERVAL + delay,
                    interval: SPREAD_DURATION.get(),
                },
            });
        }
        self.next_time = now;
    }

    /// Returns the shards whose reports are due, and schedules their next ones.
    fn take_due_shards(&mut self, now: Time) -> BTreeSet<ShardId> {
        let mut shards = BTreeSet::new();
        for (&shard, schedule) in self.schedules.iter_mut().filter(|(_, schedule)| schedule.next_time <= now) {
            schedule.next_time = now + schedule.interval;
            schedule.interval = Backoff::compute_delay(schedule.interval, MAX_REPORT_INTERVAL.get(), 1);
            shards.insert(shard);
        }
        self.next_time = self.schedules.values().map(|schedule| schedule.next_time).min().unwrap_or(now);
        shards
    }
}

/// Returns the shards of `directory` that overlap `shard`, which may have been split.
fn iter_current_shards(directory: &Directory, shard: ShardId) -> impl Iterator<Item = ShardId> {
    std::iter::successors(Some(directory.find_shard(*shard.get_hash_range().start())), move |previous| {
        let hash = previous.get_hash_range().end().checked_add(1)?;
        shard.contains_hash(hash).then(|| directory.find_shard(hash))
    })
}

impl Holder {
    pub(super) fn send_due_reports(&mut self, context: &Context) {
        self.reports.follow_directory(context);
        if self.reports.next_time <= context.now {
            let shards = self.reports.take_due_shards(context.now);
            let ids = Vec::from_iter(self.copies.keys().copied().take_while(|_| !shards.is_empty()));
            self.send_to_shards(context, ids, |shard| shards.contains(&shard), Self::create_report);
        }
    }

    /// Reports the state of each of `ids` to every shard that may list it.
    pub(super) fn send_reports(&mut self, context: &Context, ids: Vec<CopyId>) {
        self.send_to_shards(context, ids, |_| true, Self::create_report);
    }

    pub(super) fn create_report(&self, ids: &[CopyId]) -> Body {
        Body::Report(ids.iter().map(|id| (*id, self.get_copy_state(id))).collect())
    }

    /// Sends every shard that `is_receiver` selects messages about those of `ids` that it may list.
    pub(super) fn send_to_shards(
        &mut self,
        context: &Context,
        ids: Vec<CopyId>,
        is_receiver: impl Fn(ShardId) -> bool,
        create_body: fn(&Self, &[CopyId]) -> Body,
    ) {
        let mut shard_ids = BTreeMap::<ShardId, Vec<_>>::new();
        for id in ids {
            let shards = iter_current_shards(context.directory, id.placement.shard);
            shards.filter(|&shard| is_receiver(shard)).for_each(|shard| shard_ids.entry(shard).or_default().push(id));
        }
        for (shard, ids) in shard_ids {
            let Some(endpoint) = context.directory.get_primary(shard) else { continue };
            for part in ids.chunks(MAX_REPORT_LENGTH) {
                self.send_message(Address { endpoint, role: Role::Primary(shard) }, create_body(self, part));
            }
        }
    }
}
