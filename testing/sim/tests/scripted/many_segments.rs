//! A shard with hundreds of segments. No threshold is lowered.

use listcast_sim::check::Violation;
use listcast_sim::history::Action;
use listcast_sim::{Fault, Simulation};

use crate::segments::*;
use crate::support::*;

const SEGMENT_COUNT: usize = 640;

fn start_with_many_segments() -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(1, 2, |configuration| {
        (configuration.settings.seal_bytes, configuration.settings.peers_per_shard) =
            (Some(PAYLOAD_BYTES as u64), 1000);
    })?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    save_messages(&mut simulation, SEGMENT_COUNT)?;
    simulation.advance_time(SECOND * 30)?;
    assert_eq!(simulation.list_sealed_segments().len(), SEGMENT_COUNT);
    Ok(simulation)
}

#[test]
fn status_shows_all_copies_soon_after_a_failover() -> TestResult {
    let mut simulation = start_with_many_segments()?;
    let primary = simulation.find_primary(GROUP).unwrap();
    apply_faults(&mut simulation, [Fault::Kill(primary), Fault::Start(primary)])?;
    simulation.advance_time(SECOND * 6)?;
    let status = simulation.query_cluster_status(SENDER)?.unwrap();
    assert_eq!(
        (status.segments.as_ref().unwrap().segment_count, status.tolerated_host_loss_count),
        (SEGMENT_COUNT as u64, 2),
        "{status:?}"
    );
    Ok(())
}

#[test]
fn repairs_and_removals_do_not_visit_all_segments_each() -> TestResult {
    let mut simulation = start_with_many_segments()?;
    let primary = simulation.find_primary(GROUP).unwrap();
    let count_visits = |simulation: &Simulation| simulation.get_counter(primary, "shard_segment_visit_count");
    let (holder, old_count) = ((primary + 1) % STORAGE_PEERS.len(), count_visits(&simulation));
    apply_faults(&mut simulation, [Fault::DamageDisk(holder, listcast_sim::DiskDamage::Erase), Fault::Start(holder)])?;
    simulation.advance_time(SECOND * 10)?;
    assert_eq!(simulation.list_stored_copies(holder).len(), SEGMENT_COUNT);
    simulation.complete_call(SENDER, GROUP, Action::Purge { is_operator: false })?;
    simulation.advance_time(SECOND * 5)?;
    assert_eq!(simulation.list_sealed_segments().len(), 0);
    // The reviews of each second take 15 visits per segment. A review per finished task would take hundreds.
    let visit_count = count_visits(&simulation) - old_count;
    assert!((1..40).contains(&(visit_count / SEGMENT_COUNT as u64)), "{visit_count} visits");
    Ok(())
}
