//! What the repair of sealed segments takes from the sends.

use std::time::Duration;

use listcast_group::DEFAULT_TIMEOUT;
use listcast_sim::check::Violation;
use listcast_sim::history::Action;
use listcast_sim::{Fault, RunConfiguration, Simulation};

use crate::support::*;

const SEND_BYTES: usize = 4000;

/// Makes 250 sends per second until `is_done`. Returns how long that took, and the 99th percentile of their latencies.
fn send_until(
    simulation: &mut Simulation,
    is_done: impl Fn(&Simulation, Duration) -> bool,
) -> Result<(Duration, Duration), Violation> {
    let (first_call, mut duration) = (simulation.get_history().calls.len(), Duration::ZERO);
    while !is_done(simulation, duration) && duration < SECOND * 60 {
        let send = simulation.create_send(SENDER, SEND_BYTES, false);
        simulation.start_call(SENDER, GROUP, send, DEFAULT_TIMEOUT).unwrap();
        simulation.advance_time(MILLISECOND * 4)?;
        duration += MILLISECOND * 4;
    }
    simulation.advance_time(SECOND)?;
    let calls = simulation.get_history().calls[first_call..].iter();
    let mut latencies: Vec<_> = calls.map(|call| call.get_end().unwrap().time - call.get_start().time).collect();
    latencies.sort();
    Ok((duration, latencies[latencies.len() * 99 / 100]))
}

/// Kills a holder of 32 MiB with `copy_count` copies, on five hosts whose primary's uplink is two thirds full. Returns
/// the result of [`send_until`] for the repair.
fn measure_repair(copy_count: u8) -> Result<(Duration, Duration), Violation> {
    let mut configuration = RunConfiguration::new(1, STORAGE_PEERS.len(), 2);
    let settings = &mut configuration.settings;
    (settings.initial_shard_count, settings.replica_count, settings.write_quorum) = (1, 3, 3);
    (settings.segment_copy_count, settings.seal_bytes) = (Some(copy_count), Some(32 << 20));
    configuration.uplink_bytes_per_second = 3_000_000;
    let mut simulation = Simulation::start(configuration)?;
    simulation.wait_until_healthy()?;
    let create = Action::Create { members: vec![RECEIVER], is_open: true };
    acknowledge_call(&mut simulation, SENDER, create)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    send_until(&mut simulation, |_, duration| duration > SECOND * 34)?;
    simulation.advance_time(SECOND * 60)?;
    let is_sealed = |simulation: &Simulation| {
        STORAGE_PEERS.into_iter().all(|peer| simulation.get_counter(peer, "shard_sealing_shards") == 0)
    };
    assert!(simulation.wait_until(SECOND * 60, is_sealed)?);
    let primary = simulation.find_primary(GROUP).unwrap();
    let holder = STORAGE_PEERS.into_iter().find(|&peer| simulation.get_counter(peer, "shard_groups") == 0).unwrap();
    let segment_count = simulation.list_sealed_segments().len();
    simulation.apply_fault(Fault::Kill(holder))?;
    let lacks_copies = |simulation: &Simulation| simulation.get_counter(primary, "shard_under_replicated_segments") > 0;
    assert!(simulation.wait_until(SECOND * 30, lacks_copies)?);
    // The primary may change, and no segment is listed meanwhile.
    send_until(&mut simulation, |simulation, _| {
        let segments = simulation.list_sealed_segments().into_values();
        let copy_counts = segments.map(|holders| holders.iter().filter(|&&peer| peer != holder).count());
        copy_counts.filter(|&count| count >= copy_count.into()).count() >= segment_count
    })
}

#[test]
fn repair_yields_to_sends_unless_two_copies_are_left() -> TestResult {
    let ((background_duration, background_latency), (urgent_duration, urgent_latency)) =
        (measure_repair(4)?, measure_repair(3)?);
    assert!(background_latency < MILLISECOND * 200, "{background_latency:?}");
    // The queue that the sends wait in shows that the urgent repair does not yield.
    assert!(urgent_latency > MILLISECOND * 200, "{urgent_latency:?}");
    assert!(urgent_duration < background_duration * 4 / 5, "{urgent_duration:?} and {background_duration:?}");
    Ok(())
}
