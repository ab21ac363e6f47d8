//! The retained bytes of each namespace that has a quota. They follow from the groups, and only a primary counts them.

use super::ShardState;
use super::group::Sizes;
use super::hash_ordered_map::END_PREFIX;
use listcast_directory::{Directory, NamespaceId, Tenancy};
use listcast_group::GroupName;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The changes that all shards have not reported add up to at most a quota divided by this.
const UNREPORTED_FRACTION: u64 = 16;

#[derive(Default)]
pub(crate) struct NamespaceSizes {
    /// Has the namespaces of `counters`.
    tenancy: Option<Arc<Tenancy>>,
    counters: FxHashMap<NamespaceId, Counter>,
    /// Whether a count has moved further than its `max_unreported_bytes`.
    pub needs_report: bool,
}

#[derive(Default)]
struct Counter {
    byte_count: u64,
    reported_byte_count: u64,
    max_unreported_bytes: u64,
}

impl NamespaceSizes {
    /// Must follow each change of the sizes of the group `name`.
    #[inline]
    pub fn replace_group(&mut self, name: &GroupName, old_sizes: Sizes, new_sizes: Sizes) {
        if let Some(tenancy) = self.tenancy.as_ref().filter(|_| old_sizes.retained_bytes != new_sizes.retained_bytes)
            && let Some(namespace) = tenancy.find_namespace(name.as_str())
            && let Some(counter) = self.counters.get_mut(&namespace.id)
        {
            counter.byte_count =
                counter.byte_count.wrapping_sub(old_sizes.retained_bytes).wrapping_add(new_sizes.retained_bytes);
            self.needs_report |=
                counter.byte_count.abs_diff(counter.reported_byte_count) > counter.max_unreported_bytes;
        }
    }

    pub fn has_quotas(&self) -> bool {
        self.tenancy.is_some()
    }

    pub fn get_byte_count(&self, id: NamespaceId) -> u64 {
        self.counters.get(&id).map_or(0, |counter| counter.byte_count)
    }

    /// Returns the counts that are not 0, and notes that they are reported.
    pub fn take_report(&mut self) -> BTreeMap<NamespaceId, u64> {
        self.needs_report = false;
        self.counters.values_mut().for_each(|counter| counter.reported_byte_count = counter.byte_count);
        let byte_counts = self.counters.iter().map(|(&id, counter)| (id, counter.byte_count));
        byte_counts.filter(|&(_, byte_count)| byte_count > 0).collect()
    }
}

impl ShardState {
    /// Panics unless each count is the sum over its groups.
    pub fn check_namespace_sizes(&self) {
        let Some(tenancy) = &self.namespace_sizes.tenancy else { return };
        let mut sums = FxHashMap::<_, u64>::default();
        for (name, group) in self.groups.iter_range(0..END_PREFIX) {
            if let Some(namespace) = tenancy.find_namespace(name.as_str()) {
                *sums.entry(namespace.id).or_default() += group.get_sizes().retained_bytes;
            }
        }
        for (id, counter) in &self.namespace_sizes.counters {
            assert_eq!(counter.byte_count, sums.get(id).copied().unwrap_or(0), "namespace {id}");
        }
    }

    /// Counts the namespaces of `directory` from now on. A new quota costs one pass over the groups.
    pub fn follow_namespaces(&mut self, directory: &Directory) {
        let (tenancy, sizes) = (directory.tenancy(), &mut self.namespace_sizes);
        if sizes.tenancy.as_ref().is_some_and(|counted| Arc::ptr_eq(counted, tenancy)) {
            return;
        }
        let quotas = tenancy.namespaces().values().filter_map(|namespace| Some((namespace, namespace.max_bytes?)));
        let (mut old_counters, mut needs_pass) = (std::mem::take(&mut sizes.counters), false);
        for (namespace, max_bytes) in quotas {
            // The ID of a namespace that a restore has undone is used again.
            let is_counted = sizes.tenancy.as_ref().is_some_and(|counted| {
                counted.namespaces().get(&namespace.prefix).is_some_and(|old| old.id == namespace.id)
            });
            let counter = old_counters.remove(&namespace.id).filter(|_| is_counted);
            needs_pass |= counter.is_none();
            let max_unreported_bytes = max_bytes / (UNREPORTED_FRACTION * directory.shard_count() as u64);
            sizes.counters.insert(namespace.id, Counter { max_unreported_bytes, ..counter.unwrap_or_default() });
        }
        sizes.tenancy = (!sizes.counters.is_empty()).then(|| tenancy.clone());
        if needs_pass {
            sizes.counters.values_mut().for_each(|counter| counter.byte_count = 0);
            for (name, group) in self.groups.iter_range(0..END_PREFIX) {
                sizes.replace_group(name, Sizes::default(), group.get_sizes());
            }
            sizes.needs_report = true;
        }
    }
}
