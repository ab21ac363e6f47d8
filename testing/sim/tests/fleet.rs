//! A small version of each scenario. Every run checks all deliveries; the assertions here are about counts.

use listcast_sim::fleet::scenarios::*;
use listcast_sim::fleet::{FleetOptions, Report};
use std::ops::RangeInclusive;

fn create_fleet(peer_count: u32, site_count: u32) -> FleetOptions {
    FleetOptions {
        peer_count,
        group_count: 200,
        send_rate: 100.0,
        site_count,
        host_count: None,
        seed: 1,
        peers_per_shard: 64,
    }
}

#[track_caller]
fn assert_figure(report: &Report, name: &str, expected: RangeInclusive<f64>) {
    assert!(expected.contains(&report.get_figure(name)), "{name:?} is not in {expected:?}:\n{report}");
}

#[test]
fn relay_keeps_nothing_per_group_and_a_membership_is_small() {
    // The member's table has just doubled at this size, which is the worst case.
    let report = run_relay(&FleetOptions { group_count: 11_000, ..create_fleet(9, 1) }).unwrap();
    let first_heap_size = report.get_figure("1,000 groups: heap of the relay, KiB");
    assert_figure(&report, "all groups, after a restart: heap of the relay, KiB", 1.0..=first_heap_size + 16.0);
    assert_figure(&report, "all groups, after a restart: datagrams relayed", 10_000.0..=f64::MAX);
    assert_figure(&report, "all groups, after a restart: failed sends", 0.0..=0.0);
    assert_figure(&report, "bytes per idle membership", 1.0..=200.0);
}

#[test]
fn reports_cost_under_one_datagram_per_send_and_a_lost_last_message_is_repaired_within_two_seconds() {
    let report = run_traffic(&FleetOptions { group_count: 6000, send_rate: 1000.0, ..create_fleet(300, 1) }).unwrap();
    assert_figure(&report, "report frames per send", 0.1..=0.9);
    assert_figure(&report, "notifications per send", 0.0..=0.01);
    assert_figure(&report, "log entries per send", 1.0..=1.2);
    assert_figure(&report, "lost last message: p99.9, ms", 500.0..=2000.0);
}

#[test]
fn backlog_takes_most_of_the_spare_bandwidth_and_no_message_crosses_the_link_twice() {
    let options = BacklogOptions { message_count: 10_000, round_trip_ms: 20, live_percentage: 30.0 };
    let report = run_backlog(&create_fleet(9, 1), &options).unwrap();
    assert_figure(&report, "missed payloads, % of the spare bandwidth", 80.0..=100.0);
    assert_figure(&report, "bytes received per delivery", 4096.0..=4400.0);
}

#[test]
fn groups_with_live_traffic_do_not_wait_for_the_backlogs_of_idle_groups() {
    let options = ManyGroupsOptions { message_count: 3, round_trip_ms: 60 };
    let report = run_many_groups(&FleetOptions { group_count: 10_000, ..create_fleet(9, 1) }, &options).unwrap();
    assert_figure(&report, "catch-up, s", 0.5..=2.5);
    assert_figure(&report, "live messages: p99, ms", 0.0..=1000.0);
}

#[test]
fn peers_that_restart_together_catch_up_within_seconds() {
    let report = run_restarts(&create_fleet(100, 3), &RestartOptions { restart_percentage: 30.0 }).unwrap();
    assert_figure(&report, "missed messages", 300.0..=f64::MAX);
    assert_figure(&report, "catch-up, s", 0.0..=5.0);
}

#[test]
fn large_group_gets_one_copy_per_receiver_and_remote_site() {
    let options = LargeGroupOptions { member_count: 250, send_count: 5, simultaneous_sender_count: 50 };
    let report = run_large_group(&create_fleet(300, 3), &options).unwrap();
    assert_figure(&report, "one send: frames per receiver", 1.0..=1.02);
    assert_figure(&report, "one send: cross-site copies", 2.0..=2.0);
    assert_figure(&report, "one send: kB from the sender", 4.0..=150.0);
    assert_figure(&report, "simultaneous sends: failed", 0.0..=0.0);
    for label in ["stream", "simultaneous sends", "dead sender"] {
        assert_figure(&report, &format!("{label}: fetches at the primary"), 0.0..=25.0);
    }
}

#[test]
fn all_members_send_at_once_without_a_failure_or_a_flood_of_fetches() {
    let options = LargeGroupOptions { member_count: 520, send_count: 1, simultaneous_sender_count: 520 };
    for seed in 1..=3 {
        let report = run_large_group(&FleetOptions { seed, ..create_fleet(560, 1) }, &options).unwrap();
        assert_figure(&report, "simultaneous sends: failed", 0.0..=0.0);
        assert_figure(&report, "simultaneous sends: fetches at the primary", 0.0..=50.0);
    }
}

fn run_large_fault(fault: LargeFault) -> Report {
    run_seeded_large_fault(fault, 1)
}

fn run_seeded_large_fault(fault: LargeFault, seed: u64) -> Report {
    let options = LargeFaultOptions {
        // The senders of a larger group do not start its multicasts.
        member_count: if fault == LargeFault::DeadSenders { 500 } else { 550 },
        faults: vec![fault],
        dead_sender_count: 20,
        send_count: 50,
        churn_percentage: 20.0,
        is_primary_ahead: false,
    };
    run_large_faults(&FleetOptions { seed, ..create_fleet(600, 1) }, &options).unwrap()
}

#[test]
fn large_group_that_is_behind_is_repaired_by_a_few_multicasts() {
    let reports = [1, 2, 3].map(|seed| run_seeded_large_fault(LargeFault::DeadSenders, seed));
    let fetch_counts = reports.each_ref().map(|report| report.get_figure("dead senders: shard_fetch_count"));
    assert!(fetch_counts.iter().sum::<f64>() <= 3.0 * 80.0, "{fetch_counts:?}");
    for report in &reports {
        assert_figure(report, "dead senders: shard_fetch_count", 0.0..=100.0);
        assert_figure(report, "dead senders: shard_repair_multicast_count", 1.0..=10.0);
        assert_figure(report, "dead senders: bytes per delivery", 4096.0..=1.5 * 4096.0);
    }
}

#[test]
fn large_group_gets_one_copy_per_receiver_under_churn() {
    let report = run_large_fault(LargeFault::Churn);
    assert_figure(&report, "churn: multicasts received per delivery", 0.98..=1.02);
}

#[test]
fn messages_that_relays_acknowledge_and_lose_are_fetched_without_a_storm() {
    let report = run_large_fault(LargeFault::DeadRelays);
    assert_figure(&report, "dead relays: shard_fetch_count", 1.0..=200.0);
    assert_figure(&report, "dead relays: multicasts received per delivery", 0.98..=1.02);
}

#[test]
fn send_to_half_dead_members_causes_no_storm() {
    let reports = [1, 2, 3].map(|seed| run_seeded_large_fault(LargeFault::HalfDead, seed));
    for report in &reports {
        // Up to 1.2 copies of the message, and one notification. Each dead member costs about one more frame.
        assert_figure(report, "half dead: multicasts received per delivery", 0.9..=2.2);
        assert_figure(report, "half dead: forwarded bytes per delivery", 4096.0..=3.0 * 4096.0);
        assert_figure(report, "half dead: kB from the sender", 4.0..=200.0);
        assert_figure(report, "half dead: survivors marked down", 0.0..=0.0);
    }
}

#[test]
fn saturated_hosts_delay_only_their_own_members() {
    let options = SaturationOptions {
        member_count: 600,
        send_count: 60,
        large_send_rate: 10.0,
        churn_percentage: 2.0,
        saturated_percentage: 20.0,
        healthy_divisor: 4,
        saturated_divisor: 200,
    };
    let report = run_saturated_hosts(&FleetOptions { send_rate: 10.0, ..create_fleet(720, 1) }, &options).unwrap();
    assert_figure(&report, "healthy hosts: members on saturated hosts: p50, ms", 1000.0..=f64::MAX);
    assert_figure(&report, "healthy hosts: last member: p99, ms", 0.0..=500.0);
    assert_figure(&report, "healthy hosts: multicasts received per delivery", 0.9..=1.2);
}

#[test]
fn late_multicasts_of_slowed_hosts_hold_other_senders_for_under_a_second() {
    let options = SlowedHostOptions {
        member_count: 64,
        core_count: 1,
        healthy_divisor: 4,
        cpu_percentages: vec![1; 3],
        phase_seconds: 3,
    };
    let fleet = FleetOptions { group_count: 300, send_rate: 400.0, ..create_fleet(192, 1) };
    let report = run_slowed_hosts(&fleet, &options).unwrap();
    assert_figure(&report, "join burst: members on slowed hosts: p50, ms", 1000.0..=f64::MAX);
    assert_figure(&report, "join burst: healthy senders: p99.9, ms", 0.0..=1000.0);
}

#[test]
fn sends_that_the_members_cannot_take_are_refused() {
    let options = SaturationOptions {
        member_count: 500,
        send_count: 400,
        large_send_rate: 200.0,
        churn_percentage: 0.0,
        saturated_percentage: 0.0,
        healthy_divisor: 12,
        saturated_divisor: 12,
    };
    let report = run_saturated_hosts(&FleetOptions { send_rate: 1.0, ..create_fleet(528, 1) }, &options).unwrap();
    assert_figure(&report, "healthy hosts: failed sends", 50.0..=280.0);
}

#[test]
fn successor_of_a_busy_shard_has_the_keys_of_its_members() {
    let options = NewPrimaryOptions { core_divisor: 1, warm_up_seconds: 8, should_kill: false, has_free_keys: false };
    let fleet = FleetOptions { group_count: 2000, send_rate: 3000.0, peers_per_shard: 150, ..create_fleet(1100, 1) };
    // With few hosts, balancing would pass the role on to a new replica.
    let report = run_new_primary(&FleetOptions { host_count: Some(64), ..fleet }, &options).unwrap();
    assert_figure(&report, "key agreements of the successor", 0.0..=300.0);
    assert_figure(&report, "second 1: acknowledged, %", 100.0..=100.0);
}

#[test]
fn churn_causes_no_storm_and_a_site_loss_evicts_no_survivor() {
    let options = ChurnOptions { phase_seconds: 30, percentages: vec![0.0, 2.0, 10.0] };
    let report = run_churn(&create_fleet(150, 3), &options).unwrap();
    let baseline = report.get_figure("churn 0%: datagrams per delivery");
    assert_figure(&report, "churn 2%: departures", 1.0..=1.0);
    assert_figure(&report, "churn 2%: datagrams per delivery", 1.0..=1.2 * baseline);
    assert_figure(&report, "churn 2%: acknowledged, %", 99.9..=100.0);
    assert_figure(&report, "site loss: survivors marked down", 0.0..=0.0);
}

#[test]
fn join_sends_the_same_bytes_in_a_small_and_a_large_group() {
    let options = JoinOptions { changed_group_count: 200, burst_seconds: 2, grown_member_count: 250 };
    let report = run_joins(&create_fleet(300, 1), &options).unwrap();
    let small_group_bytes = report.get_figure("join of the small group: bytes from the primary");
    assert_figure(&report, "join of the grown group: bytes from the primary", 1.0..=1.1 * small_group_bytes);
    assert_figure(&report, "sends in the burst: acknowledged, %", 100.0..=100.0);
}

#[test]
fn growth_splits_shards_and_costs_the_leader_a_few_datagrams_per_peer() {
    let options = GrowthOptions { start_seconds: 1, ..Default::default() };
    let report = run_growth(&create_fleet(1200, 1), &options).unwrap();
    assert_figure(&report, "growth: shards", 18.0..=18.0);
    assert_figure(&report, "primaries per host: most", 2.0..=3.0);
    assert_figure(&report, "growth: acknowledged, %", 100.0..=100.0);
    for label in ["growth", "restart"] {
        assert_figure(&report, &format!("{label}: controller_leadership_count"), 1.0..=1.0);
        assert_figure(&report, &format!("{label}: leader datagrams received per peer"), 1.0..=60.0);
    }
}

#[test]
fn peers_that_start_at_once_are_shed_and_then_admitted() {
    let options = GrowthOptions { offer_directory: true, skip_restart: true, ..Default::default() };
    let report = run_growth(&create_fleet(6000, 1), &options).unwrap();
    assert_figure(&report, "growth: transport_handshakes_shed", 1.0..=f64::MAX);
    assert_figure(&report, "growth: all peers ready, s", 0.0..=10.0);
    assert_figure(&report, "growth: controller_leadership_count", 1.0..=1.0);
    assert_figure(&report, "growth: acknowledged, %", 100.0..=100.0);
}

#[test]
fn hot_shard_splits_and_its_halves_get_primaries_on_different_hosts() {
    let fleet = FleetOptions { send_rate: 2500.0, group_count: 800, ..create_fleet(150, 1) };
    let report = run_hot_shard(&fleet, &HotShardOptions { second_count: 7 }).unwrap();
    assert_figure(&report, "first second: primaries", 1.0..=1.0);
    assert_figure(&report, "last second: their hosts", 2.0..=2.0);
    let first_kilobytes = report.get_figure("first second: kB from the busiest");
    assert_figure(&report, "last second: kB from the busiest", 1.0..=0.7 * first_kilobytes);
    assert_figure(&report, "hot shard: acknowledged, %", 100.0..=100.0);
}

#[test]
fn idle_peer_sends_few_datagrams_and_results_do_not_depend_on_the_thread_count() {
    let [serial, parallel] = [1, 3].map(|thread_count| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| run_footprint(&create_fleet(400, 1))).unwrap()
    });
    assert_figure(&serial, "idle peer: datagrams/s", 0.5..=16.0);
    assert_figure(&serial, "largest heap of a peer, MiB", 0.01..=1.0);
    for name in ["idle peer: datagrams/s", "idle peer: kB/s received", "idle peer: wake-ups/s"] {
        assert_eq!(serial.get_figure(name), parallel.get_figure(name), "{name}");
    }
}

#[test]
fn backlog_survives_its_primary_and_the_loss_rate_is_below_one_shard_in_ten_years() {
    let options = DurabilityOptions { trial_count: 2, backlog_megabytes: 2, member_count: 50 };
    let report = run_durability(&create_fleet(60, 1), &options).unwrap();
    assert_figure(&report, "shards lost per year: 1 of a day retained, with the extra replica", 0.0..=0.1);
}

#[test]
fn peers_that_are_decommissioned_at_25_a_second_leave_no_record() {
    let options = DecommissionOptions { departure_count: 50, departure_rate: 25, peer_expiry_seconds: None };
    let report = run_decommissions(&create_fleet(300, 1), &options).unwrap();
    assert_figure(&report, "most decommissioned peers in the directory", 1.0..=50.0);
    assert_figure(&report, "directory bytes freed per peer", 67.0..=69.0);
}

#[test]
fn peers_that_expire_at_50_a_second_leave_their_groups_within_15_seconds() {
    let options = DecommissionOptions { departure_count: 100, departure_rate: 50, peer_expiry_seconds: Some(5) };
    let report = run_decommissions(&create_fleet(300, 1), &options).unwrap();
    assert_figure(&report, "the last one is forgotten after, s", 5.0..=20.0);
}

fn create_recovery_options(fault: CorrelatedFault, fault_seconds: u32, recovery_seconds: u32) -> RecoveryOptions {
    let (percentage, start_seconds, core_count, core_divisor) = (100, 1, 1, 8);
    RecoveryOptions {
        fault,
        percentage,
        fault_seconds,
        start_seconds,
        recovery_seconds,
        core_count,
        core_divisor,
        has_stale_directories: false,
    }
}

#[test]
fn busy_fleet_serves_soon_after_a_restart_of_all_peers() {
    let report =
        run_recovery(&create_fleet(1200, 1), &create_recovery_options(CorrelatedFault::Restart, 1, 8)).unwrap();
    assert_figure(&report, "recovery: all peers ready, s", 1.0..=6.0);
    assert_figure(&report, "recovery: 99.9% acknowledged, s", 1.0..=6.0);
}

#[test]
fn restart_of_all_peers_with_stale_directories_needs_no_snapshot() {
    let options =
        RecoveryOptions { has_stale_directories: true, ..create_recovery_options(CorrelatedFault::Restart, 1, 8) };
    let report = run_recovery(&FleetOptions { group_count: 2000, ..create_fleet(600, 1) }, &options).unwrap();
    assert_figure(&report, "chunks of snapshots", 0.0..=0.0);
    assert_figure(&report, "recovery: all peers ready, s", 1.0..=6.0);
}

#[test]
fn datagrams_of_a_peer_in_an_outage_do_not_grow_with_the_shards() {
    let rates = [100, 25].map(|peers_per_shard| {
        let fleet = FleetOptions { peers_per_shard, group_count: 2000, ..create_fleet(800, 1) };
        let report = run_recovery(&fleet, &create_recovery_options(CorrelatedFault::Outage, 8, 6)).unwrap();
        report.get_figure("fault: datagrams per peer and second")
    });
    assert!(rates[1] < 1.5 * rates[0] && rates[1] < 20.0, "{rates:?} datagrams per peer and second");
}
