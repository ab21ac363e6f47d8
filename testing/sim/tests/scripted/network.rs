//! Bounds on latency and recovery under loss, distance, a small MTU and partitions.

use listcast_sim::{DiskDamage, Fault};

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
