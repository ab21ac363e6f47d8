//! A fixed set of seeds keeps every promise, and a seed determines its run.

use listcast_sim::{RunConfiguration, RunReport, run_configuration, run_seed};

const THREAD_COUNT: u64 = 4;
const SEEDS_PER_THREAD: u64 = 30;

#[test]
fn fixed_seeds_keep_every_promise() {
    let start_thread = |index| {
        std::thread::spawn(move || {
            Vec::from_iter((index * SEEDS_PER_THREAD..(index + 1) * SEEDS_PER_THREAD).map(run_seed))
        })
    };
    let threads = Vec::from_iter((0..THREAD_COUNT).map(start_thread));
    let reports: Vec<RunReport> = threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "replay with: cargo run --release -p listcast-sim -- replay {seed}");
    }
    let compute_total = |get_count: fn(&RunReport) -> usize| reports.iter().map(get_count).sum::<usize>();
    let totals = [
        compute_total(|report| report.delivery_count),
        compute_total(|report| report.device_delivery_count),
        compute_total(|report| report.transient_count),
        compute_total(|report| report.unknown_count),
        compute_total(|report| report.gap_count),
        compute_total(|report| report.split_count),
        compute_total(|report| report.backup_count),
        compute_total(|report| report.absence_count),
        compute_total(|report| report.decommission_count),
    ];
    assert!(!totals.contains(&0), "expected every count to be positive, got {totals:?}");
}

/// The fixed seeds above have MQTT clients only under faults, where their promises with a time limit do not apply.
#[test]
fn mqtt_clients_of_a_stable_cluster_keep_every_promise() {
    for seed in (0..32).step_by(2) {
        let report = run_configuration(RunConfiguration::from_mqtt_seed(seed));
        assert_eq!(report.violation, None, "replay with: cargo run -p listcast-sim -- replay --mqtt {seed}");
        assert!(report.device_delivery_count > 0, "seed {seed} has no delivery");
    }
}

/// Seeds that once failed: a rejection of an earlier epoch that was taken for an empty log, two controllers whose
/// logs were cut back to when they were the only voters, an election by a stale, an old and an empty disk, a
/// `Left` that did not follow a repeated `Joined`, one that a new subscription skipped, and two in which the ack of a
/// `Left` discarded messages that a reconnect's cursor had passed.
#[test]
fn regression_seeds_keep_every_promise() {
    for seed in [1_038_454, 1_028_663, 7_002_218, 7_076_443, 7_216_066, 1002, 1008] {
        assert_eq!(run_seed(seed).violation, None, "seed {seed}");
    }
}

#[test]
fn equal_seeds_give_equal_runs() {
    for seed in 1000..1020 {
        // Another thread has other hash keys and allocation addresses.
        let thread = std::thread::spawn(move || run_seed(seed));
        assert_eq!(run_seed(seed), thread.join().unwrap(), "seed {seed}");
    }
    assert_ne!(run_seed(1000).fingerprint, run_seed(1001).fingerprint);
}
