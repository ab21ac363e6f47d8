//! Disk rollbacks, crashes and partitions within milliseconds of a change of the controller group.

use crate::fault_injector::FaultInjector;
use std::collections::BTreeMap;

fn read_variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|value| value.parse().unwrap())
}

/// Groups `seeds` by the result of `run_seed`, or by the first line of its panic message.
fn group_seeds<T: Ord>(
    seeds: impl Iterator<Item = u64>,
    run_seed: fn(u64) -> T,
) -> BTreeMap<Result<T, String>, Vec<u64>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for seed in seeds {
        let result = std::panic::catch_unwind(|| run_seed(seed)).map_err(|payload| {
            let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
            message.and_then(|message| message.split(['\n', ';']).next()).unwrap_or_default().to_owned()
        });
        groups.entry(result).or_default().push(seed);
    }
    groups
}

/// `LISTCAST_RECONFIGURATION_SEEDS` sets the number of seeds, and `LISTCAST_RECONFIGURATION_FIRST_SEED` the first one.
#[test]
fn faults_during_group_changes_neither_fork_nor_stop_the_directory() {
    let first_seed = read_variable("LISTCAST_RECONFIGURATION_FIRST_SEED").unwrap_or(0);
    let seed_count = read_variable("LISTCAST_RECONFIGURATION_SEEDS").unwrap_or(100);
    let mut groups = group_seeds(first_seed..first_seed + seed_count, |seed| FaultInjector::new(seed).run_faults());
    groups.iter().for_each(|(result, seeds)| println!("{} seeds: {result:?}", seeds.len()));
    groups.retain(|result, _| result.is_err());
    assert!(groups.is_empty(), "these seeds failed: {groups:?}");
}
