//! Holders whose disks complete no operation, and report no error.

use listcast_sim::{DiskCondition, Fault, Simulation};

use crate::dropped_rows::assert_all_delivered;
use crate::segments::*;
use crate::support::*;

#[test]
fn copies_on_a_hung_disk_are_replaced_and_their_messages_are_delivered() -> TestResult {
    let mut simulation = start_with_spare_hosts(4)?;
    move_leadership_to_replica(&mut simulation)?;
    let hung_peer = list_first_holders(&simulation).pop_first().unwrap();
    simulation.apply_fault(Fault::SetDiskCondition(hung_peer, DiskCondition::Stalled))?;
    let are_replaced = |simulation: &Simulation| {
        let mut all_holders = simulation.list_sealed_segments().into_values();
        all_holders.all(|holders| holders.iter().filter(|&&peer| peer != hung_peer).count() == 2)
    };
    assert!(simulation.wait_until(SECOND * 30, are_replaced)?, "{:?}", simulation.list_sealed_segments());
    assert_all_delivered(&mut simulation, 4)
}

#[test]
fn sealing_continues_whichever_operation_of_a_holder_hangs() -> TestResult {
    for step in 0..8 {
        let mut simulation = start_slow_run()?;
        let replicas = list_replica_peers(&simulation);
        simulation.advance_time(MILLISECOND * 15 * step)?;
        let spares = iter_storage_peers().filter(|peer| !replicas.contains(peer));
        apply_faults(&mut simulation, spares.map(|peer| Fault::SetDiskCondition(peer, DiskCondition::Stalled)))?;
        let is_sealed = |simulation: &Simulation| simulation.list_sealed_segments().len() >= 16;
        assert!(simulation.wait_until(SECOND * 240, is_sealed)?, "step {step}");
    }
    Ok(())
}
