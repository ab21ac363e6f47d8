//! Bounds on latency and recovery under loss, distance, a small MTU and partitions.

use std::time::Duration;

use listcast_group::ErrorCode;
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, Observation, PeerNumber};
use listcast_sim::{DiskDamage, Fault, LinkQuality, Partition};

use crate::load::{Latencies, LoadedCluster};
use crate::support::*;

#[test]
fn sends_and_copies_work_at_every_mtu_from_1280() -> TestResult {
    for mtu in [1280, 1400, 1420] {
        let mut simulation = start_cluster(1, 2, |_| {})?;
        // The links to the backups are busy, and so use large datagrams, when the MTU falls.
        start_sends(&mut simulation, 200);
        simulation.advance_time(MILLISECOND * 5)?;
        let backup = list_replicas(&simulation)[1];
        apply_faults(
            &mut simulation,
            [Fault::SetMtu(mtu), Fault::DamageDisk(backup, DiskDamage::Erase), Fault::Start(backup)],
        )?;
        start_sends(&mut simulation, 100);
        assert!(
            simulation.wait_until(SECOND * 3, |simulation| count_messages(simulation, RECEIVER) == 300)?,
            "MTU {mtu}"
        );
        simulation.check_convergence()?;
    }
    Ok(())
}

fn cut_links(
    sources: impl IntoIterator<Item = PeerNumber>,
    destinations: impl IntoIterator<Item = PeerNumber>,
) -> Fault {
    let (sources, destinations) = (sources.into_iter().collect(), destinations.into_iter().collect());
    Fault::AddPartition(Partition { sources, destinations, is_symmetric: true })
}

fn set_loss(loss_probability: f64) -> Fault {
    Fault::SetLinkQuality(LinkQuality { loss_probability, ..LinkQuality::default() })
}

/// Returns the datagrams per send and the latencies at `loss_probability`, from 2 s after the loss begins.
fn measure_under_loss(cluster: &mut LoadedCluster, loss_probability: f64) -> Result<(f64, Latencies), Violation> {
    cluster.simulation.apply_fault(set_loss(loss_probability))?;
    cluster.offer_sends(SECOND * 2, 1000)?;
    let initial_count = cluster.simulation.get_datagram_count();
    let sends = cluster.offer_sends(SECOND * 3, 1000)?;
    let datagrams_per_send = (cluster.simulation.get_datagram_count() - initial_count) as f64 / sends.len() as f64;
    Ok((datagrams_per_send, cluster.measure_latencies(sends)?))
}

#[test]
fn last_hops_are_copied_only_under_loss_which_delays_no_delivery_for_long() -> TestResult {
    let mut cluster = LoadedCluster::start(2, 300, 1, MILLISECOND)?;
    let (datagrams_per_send, base) = measure_under_loss(&mut cluster, 0.0)?;
    assert!(datagrams_per_send <= 15.0 && base.p50 < MILLISECOND * 15, "{datagrams_per_send}, {base:?}");
    let (slight_loss_datagrams_per_send, latencies) = measure_under_loss(&mut cluster, 0.001)?;
    assert!(slight_loss_datagrams_per_send < 1.05 * datagrams_per_send, "{slight_loss_datagrams_per_send}");
    assert!(latencies.p99 < base.p99 + MILLISECOND * 50, "{latencies:?}");
    // Every group is idle, so the reconciler repairs all lost last hops. They are 0.09% of the deliveries.
    assert!(latencies.max < SECOND * 2, "{latencies:?}");
    let (datagrams_per_send, latencies) = measure_under_loss(&mut cluster, 0.01)?;
    assert!(datagrams_per_send <= 26.0, "{datagrams_per_send}");
    assert!(latencies.p99 < base.p99 + MILLISECOND * 50, "{latencies:?}");
    assert!(latencies.p999 < MILLISECOND * 500 && latencies.max < SECOND * 2, "{latencies:?}");
    let (_, latencies) = measure_under_loss(&mut cluster, 0.05)?;
    assert!(latencies.p99 < MILLISECOND * 500 && latencies.p999 < Duration::MAX, "{latencies:?}");
    Ok(())
}

#[test]
fn failover_takes_a_bounded_number_of_round_trips() -> TestResult {
    for (delay_millis, is_leader) in [0, 40, 80].into_iter().flat_map(|delay| [(delay, false), (delay, true)]) {
        let mut cluster = LoadedCluster::start(2, 12, 16, MILLISECOND * delay_millis)?;
        cluster.offer_sends(SECOND * 2, 200)?;
        let leader = cluster.simulation.find_controller_leader().unwrap();
        let mut primaries = (0..60).filter_map(|group| cluster.simulation.find_primary(group));
        let victim = if is_leader { leader } else { primaries.find(|primary| *primary != leader).unwrap() };
        cluster.simulation.apply_fault(Fault::Kill(victim))?;
        cluster.excluded_peers.insert(victim);
        let sends = cluster.offer_sends(SECOND * 3, 200)?;
        let latencies = cluster.measure_latencies(sends)?;
        // A delivery without a failover takes 2.5 round trips.
        let limit = MILLISECOND * (500 + 16 * 2 * delay_millis);
        assert!(latencies.max < limit, "a delay of {delay_millis} ms, is_leader {is_leader}: {latencies:?}");
    }
    Ok(())
}

#[test]
fn loss_over_a_long_distance_does_not_overload_a_busy_shard() -> TestResult {
    let mut cluster = LoadedCluster::start(2, 100, 1, MILLISECOND * 80)?;
    // The delay is added to a running cluster, so it looks like a queue for four minutes.
    cluster.simulation.advance_time(SECOND * 340)?;
    for (loss_probability, max_p99_millis) in [(0.0, 420), (0.01, 750), (0.05, 1700)] {
        let (_, latencies) = measure_under_loss(&mut cluster, loss_probability)?;
        assert!(latencies.p99 < MILLISECOND * max_p99_millis, "loss {loss_probability}: {latencies:?}");
    }
    Ok(())
}

#[test]
fn bridge_or_ring_partition_marks_nobody_down_and_stalls_nobody() -> TestResult {
    let bridge = vec![cut_links((0..23).step_by(2), (1..23).step_by(2))];
    let ring = (0..24).map(|peer| cut_links([peer], (7..=12).map(|distance| (peer + distance) % 24))).collect();
    for faults in [bridge, ring] {
        let mut cluster = LoadedCluster::start(3, 24, 8, MILLISECOND)?;
        cluster.offer_sends(SECOND * 2, 200)?;
        apply_faults(&mut cluster.simulation, faults)?;
        let [early, late] = [cluster.offer_sends(SECOND * 7, 200)?, cluster.offer_sends(SECOND * 5, 200)?];
        assert_eq!(cluster.simulation.find_newest_directory().unwrap().live_peer_count(), 24);
        let [early, late] = [cluster.measure_latencies(early)?, cluster.measure_latencies(late)?];
        assert!(early.max < SECOND * 3 && late.p99 < MILLISECOND * 50, "{early:?}, {late:?}");
    }
    Ok(())
}

#[test]
fn peer_that_cannot_reach_the_leader_is_admitted_through_others() -> TestResult {
    for peer in [1, SENDER] {
        let mut simulation = start_cluster(1, 2, |_| {})?;
        let leader = simulation.find_controller_leader().filter(|leader| *leader != peer).unwrap();
        apply_faults(&mut simulation, [cut_links([peer], [leader]), Fault::Kill(peer), Fault::Start(peer)])?;
        simulation.advance_time(SECOND * 2)?;
        assert!(simulation.start_call(peer, GROUP, Action::Describe, SECOND).is_some(), "peer {peer} is not admitted");
        acknowledge_call(&mut simulation, peer, Action::Join { peer })?;
    }
    Ok(())
}

#[test]
fn restarts_and_joins_under_loss_take_under_half_a_second_on_average() -> TestResult {
    for is_restart in [true, false] {
        let mut simulation = start_cluster(1, 2, |_| {})?;
        simulation.apply_fault(set_loss(0.05))?;
        let start_time = simulation.get_time();
        for _ in 0..100 {
            let peer = match is_restart {
                true => apply_faults(&mut simulation, [Fault::Kill(SENDER), Fault::Start(SENDER)]).map(|()| SENDER)?,
                false => simulation.add_peer(false)?,
            };
            while simulation.start_call(peer, GROUP, Action::Describe, SECOND).is_none()
                || simulation.complete_call(peer, GROUP, Action::Describe)?
                    == CallResult::Refused(ErrorCode::Unavailable)
            {
                assert!(simulation.get_time() - start_time < SECOND * 50, "is_restart {is_restart}");
                simulation.advance_time(MILLISECOND * 10)?;
            }
        }
    }
    Ok(())
}

/// What a check that has ended a peer's readiness needs to go on for, before the peer refuses sends.
const ISOLATION_DELAY: std::time::Duration = std::time::Duration::from_secs(11);

#[test]
fn partition_of_six_seconds_only_delays_sends() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    simulation.apply_fault(cut_links([SENDER], STORAGE_PEERS.chain([RECEIVER])))?;
    for _ in 0..12 {
        start_sends(&mut simulation, 1);
        simulation.advance_time(MILLISECOND * 500)?;
    }
    simulation.heal_faults()?;
    simulation.advance_time(SECOND * 4)?;
    assert!(simulation.get_history().calls.iter().all(|call| matches!(call.get_result(), CallResult::Acknowledged(_))));
    simulation.check_convergence()
}

#[test]
fn cut_off_primary_refuses_new_sends_to_its_own_shard_at_once() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    let primary = simulation.find_primary(GROUP).unwrap();
    acknowledge_call(&mut simulation, primary, Action::Join { peer: primary })?;
    let others = STORAGE_PEERS.chain([SENDER, RECEIVER]).filter(|&peer| peer != primary);
    simulation.apply_fault(cut_links([primary], others))?;
    simulation.advance_time(SECOND * 5 + ISOLATION_DELAY)?;
    let (send, start_time) = (simulation.create_send(primary, 100, false), simulation.get_time());
    assert_eq!(simulation.complete_call(primary, GROUP, send)?, CallResult::Refused(ErrorCode::Unavailable));
    assert!(simulation.get_time() - start_time < MILLISECOND * 20);
    Ok(())
}

#[test]
fn cut_off_peer_refuses_new_sends_at_once_until_it_is_reconnected() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    simulation.apply_fault(cut_links([SENDER], STORAGE_PEERS.chain([RECEIVER])))?;
    start_sends(&mut simulation, 1);
    simulation.advance_time(SECOND * 3 + ISOLATION_DELAY)?;
    let (send, start_time) = (simulation.create_send(SENDER, 100, false), simulation.get_time());
    assert_eq!(simulation.complete_call(SENDER, GROUP, send)?, CallResult::Refused(ErrorCode::Unavailable));
    assert!(simulation.get_time() - start_time < MILLISECOND * 20);
    simulation.heal_faults()?;
    simulation.advance_time(SECOND * 2)?;
    save_message(&mut simulation)?;
    simulation.check_convergence()
}

#[test]
fn member_that_catches_up_slowly_receives_each_message_once() -> TestResult {
    // This limits its fetches to 1.7 times the group's rate.
    check_catch_up_without_copies(vec![Fault::LimitDownlink(RECEIVER, 1_800_000)])
}

#[test]
fn distant_member_that_catches_up_receives_each_message_once() -> TestResult {
    check_catch_up_without_copies(Vec::new())
}

/// Restarts a member with a backlog, a delay of 150 ms and `extra_faults`, and bounds the bytes that it receives per message.
fn check_catch_up_without_copies(extra_faults: Vec<Fault>) -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    let send_messages = |simulation: &mut listcast_sim::Simulation, count: usize| {
        (0..count / 10).try_for_each(|_| {
            for _ in 0..10 {
                let send = simulation.create_send(SENDER, 4096, false);
                simulation.start_call(SENDER, GROUP, send, SECOND * 10).unwrap();
            }
            simulation.advance_time(MILLISECOND * 40)
        })
    };
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    send_messages(&mut simulation, 2000)?;
    apply_faults(&mut simulation, extra_faults)?;
    apply_faults(&mut simulation, [Fault::Start(RECEIVER), Fault::SetDelay(RECEIVER, MILLISECOND * 150)])?;
    send_messages(&mut simulation, 6000)?;
    let message_count = count_messages(&simulation, RECEIVER) as u64;
    assert!(message_count > 7900, "only {message_count} of 8,000 messages are delivered");
    let bytes_per_message = simulation.get_counter(RECEIVER, "transport_bytes_received") / message_count;
    // The headers and the copies together may take the size of 1,250 messages.
    assert!(bytes_per_message < 4096 * 9250 / 8000, "{bytes_per_message} bytes for each of {message_count} messages");
    simulation.heal_faults()?;
    simulation.check_convergence()
}

#[test]
fn member_that_lags_in_many_groups_together_receives_each_message_once() -> TestResult {
    for group_count in [16, 100] {
        let mut simulation = start_cluster(1, 2, |configuration| configuration.group_count = 101)?;
        for group in 1..=group_count {
            let create = Action::Create { members: vec![RECEIVER], is_open: true };
            assert!(matches!(simulation.complete_call(SENDER, group, create)?, CallResult::Acknowledged(_)));
        }
        let mut groups = (1..=group_count).cycle();
        let mut send_messages = |simulation: &mut listcast_sim::Simulation, count: usize| {
            groups.by_ref().take(count).try_for_each(|group| {
                let send = simulation.create_send(SENDER, 4096, false);
                simulation.start_call(SENDER, group, send, SECOND * 10).unwrap();
                simulation.advance_time(MILLISECOND * 4)
            })
        };
        simulation.apply_fault(Fault::Kill(RECEIVER))?;
        send_messages(&mut simulation, 4000)?;
        // The delay limits its fetches to little more than the groups' rate.
        apply_faults(&mut simulation, [Fault::Start(RECEIVER), Fault::SetDelay(RECEIVER, MILLISECOND * 150)])?;
        send_messages(&mut simulation, 4000)?;
        let records = simulation.get_history().records.iter().filter(|record| record.peer == RECEIVER);
        let message_count = records.filter(|record| matches!(record.observation, Observation::Message { .. })).count();
        let bytes_per_message = simulation.get_counter(RECEIVER, "transport_bytes_received") / message_count as u64;
        assert!(bytes_per_message < 4096 * 5 / 4, "{group_count} groups: {bytes_per_message} bytes per message");
        simulation.heal_faults()?;
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn member_behind_a_slow_link_catches_up_although_each_group_lags_by_only_a_few_messages() -> TestResult {
    const GROUP_COUNT: usize = 1000;
    let mut simulation = start_cluster(1, 2, |configuration| {
        (configuration.group_count, configuration.settings.initial_shard_count) = (GROUP_COUNT + 1, 8);
    })?;
    for group in 1..=GROUP_COUNT {
        let create = Action::Create { members: vec![RECEIVER], is_open: true };
        assert!(matches!(simulation.complete_call(SENDER, group, create)?, CallResult::Acknowledged(_)));
    }
    apply_faults(&mut simulation, [Fault::Kill(RECEIVER), Fault::LimitDownlink(RECEIVER, 1_500_000)])?;
    simulation.schedule_fault(SECOND * 12, Fault::Start(RECEIVER));
    let send_count = 20 * GROUP_COUNT;
    for group in (1..=GROUP_COUNT).cycle().take(send_count) {
        let send = simulation.create_send(SENDER, 4096, false);
        simulation.start_call(SENDER, group, send, SECOND * 10).unwrap();
        // Bursts exceed the budget of unacknowledged frames, so the multicasts are queued.
        if group % 10 == 0 {
            simulation.advance_time(MILLISECOND * 40)?;
        }
    }
    let records = simulation.get_history().records.iter().filter(|record| record.peer == RECEIVER);
    let lag = send_count - records.filter(|record| matches!(record.observation, Observation::Message { .. })).count();
    assert!(lag < 25, "the member lacks {lag} messages");
    simulation.heal_faults()?;
    simulation.check_convergence()
}

/// Makes 400 sends of 4 KiB per second for 30 s, in batches of `batch_size`, to `member_count` members with a round trip of
/// 200 ms. They are paused for `pause_duration` after 5 s. Returns the largest number of messages that one lacks at the end.
fn measure_distant_lag(member_count: usize, batch_size: usize, pause_duration: Duration) -> Result<usize, Violation> {
    Ok(measure_distant_lags(&vec![None; member_count], batch_size, pause_duration)?.into_iter().max().unwrap())
}

/// The same for each member, of which there is one per downlink rate in bytes per second.
fn measure_distant_lags(
    downlink_rates: &[Option<u64>],
    batch_size: usize,
    pause_duration: Duration,
) -> Result<Vec<usize>, Violation> {
    const SEND_COUNT: usize = 12_000;
    const WARM_UP_COUNT: usize = 200;
    let mut simulation = start_cluster(1, 1 + downlink_rates.len(), |_| {})?;
    let members = RECEIVER..RECEIVER + downlink_rates.len();
    let limits =
        members.clone().zip(downlink_rates).filter_map(|(member, &rate)| Some(Fault::LimitDownlink(member, rate?)));
    apply_faults(&mut simulation, limits)?;
    // The delay rises gradually, so that it causes no retransmission timeout.
    for step in 1..=WARM_UP_COUNT as u32 {
        apply_faults(&mut simulation, members.clone().map(|member| Fault::SetDelay(member, MILLISECOND * step)))?;
        save_message(&mut simulation)?;
        simulation.advance_time(MILLISECOND * 100)?;
    }
    if !pause_duration.is_zero() {
        for member in members.clone() {
            simulation.schedule_fault(SECOND * 5, Fault::Pause(member));
            simulation.schedule_fault(SECOND * 5 + pause_duration, Fault::Resume(member));
        }
    }
    for _ in 0..SEND_COUNT / batch_size {
        for _ in 0..batch_size {
            let send = simulation.create_send(SENDER, 4096, false);
            simulation.start_call(SENDER, GROUP, send, SECOND * 10).unwrap();
        }
        simulation.advance_time(SECOND * batch_size as u32 / 400)?;
    }
    let lags = members.map(|member| WARM_UP_COUNT + SEND_COUNT - count_messages(&simulation, member)).collect();
    simulation.heal_faults()?;
    simulation.check_convergence().map(|()| lags)
}

#[test]
fn distant_members_keep_up_with_batched_sends() -> TestResult {
    let lags = [measure_distant_lag(1, 400, Duration::ZERO)?, measure_distant_lag(3, 400, Duration::ZERO)?];
    assert!(lags[0] == 0 && lags[1] <= 400, "the members lack {lags:?} messages");
    Ok(())
}

#[test]
fn distant_members_catch_up_with_a_busy_group_after_a_pause() -> TestResult {
    let lags = [measure_distant_lag(1, 4, SECOND * 4)?, measure_distant_lag(3, 4, SECOND * 4)?];
    assert!(lags.iter().all(|&lag| lag < 800), "the members lack {lags:?} messages");
    Ok(())
}

#[test]
fn distant_members_catch_up_beside_one_whose_link_is_too_slow() -> TestResult {
    let lags = measure_distant_lags(&[Some(375_000), None, None], 4, SECOND * 4)?;
    assert!(lags[1..].iter().all(|&lag| lag < 800), "the members lack {lags:?} messages");
    Ok(())
}

#[test]
fn distant_member_catches_up_on_a_limited_link() -> TestResult {
    let lags = measure_distant_lags(&[Some(4_000_000)], 4, SECOND * 4)?;
    assert!(lags[0] < 800, "the member lacks {lags:?} messages");
    Ok(())
}
