//! Adjacent releases in one cluster, and the activation of the newer protocol version.

use listcast_directory::{ProtocolRange, Release};
use listcast_sim::history::PeerNumber;
use listcast_sim::{Fault, NEXT_RELEASE, Simulation};

use crate::support::*;

const OLD_VERSION: u8 = Release::CURRENT.protocols.max;
const NEW_VERSION: u8 = NEXT_RELEASE.protocols.max;

/// Replaces the process of `peer`, between two sends that must be saved.
fn restart_with_release(simulation: &mut Simulation, peer: PeerNumber, release: Release) -> TestResult {
    simulation.install_release(peer, release)?;
    if peer != SENDER {
        save_message(simulation)?;
    }
    simulation.advance_time(SECOND)?;
    simulation.apply_fault(Fault::Start(peer))?;
    simulation.wait_until_healthy()?;
    save_message(simulation)
}

fn find_release(simulation: &Simulation, peer: PeerNumber) -> Option<Release> {
    let directory = simulation.find_newest_directory()?;
    let index = directory.find_index(&simulation.get_peer_id(peer))?;
    directory.get_live_endpoint(index).map(|_| directory.get_release(index))
}

fn get_active_version(simulation: &Simulation) -> u8 {
    simulation.find_newest_directory().unwrap().active_version()
}

#[test]
fn activation_waits_for_the_last_live_peer_and_a_peer_can_go_back_until_then() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    for peer in 0..RECEIVER {
        restart_with_release(&mut simulation, peer, NEXT_RELEASE)?;
        assert!(!simulation.activate_next_version(SENDER)?);
    }
    restart_with_release(&mut simulation, 0, Release::CURRENT)?;
    restart_with_release(&mut simulation, RECEIVER, NEXT_RELEASE)?;
    assert!(!simulation.activate_next_version(SENDER)?);
    assert_eq!((find_release(&simulation, 0), get_active_version(&simulation)), (Some(Release::CURRENT), OLD_VERSION));
    restart_with_release(&mut simulation, 0, NEXT_RELEASE)?;
    assert!(simulation.activate_next_version(SENDER)?);
    apply_faults(&mut simulation, (0..=RECEIVER).flat_map(|peer| [Fault::CutPower(peer), Fault::Start(peer)]))?;
    simulation.check_convergence()?;
    assert_eq!(get_active_version(&simulation), NEW_VERSION);
    Ok(())
}

/// The simulator upgrades a process that exits as too old, and fails if the directory lists one as live.
#[test]
fn outdated_peer_that_was_down_at_the_activation_exits_when_it_returns() -> TestResult {
    for (fault, repair) in
        [(Fault::Pause(RECEIVER), Fault::Resume(RECEIVER)), (Fault::Kill(RECEIVER), Fault::Start(RECEIVER))]
    {
        let mut simulation = start_cluster(1, 2, |_| {})?;
        (0..RECEIVER).try_for_each(|peer| restart_with_release(&mut simulation, peer, NEXT_RELEASE))?;
        simulation.apply_fault(fault)?;
        save_message(&mut simulation)?;
        assert!(simulation.wait_until(60 * SECOND, |simulation| find_release(simulation, RECEIVER).is_none())?);
        assert!(simulation.activate_next_version(SENDER)?);
        simulation.apply_fault(repair)?;
        simulation.check_convergence()?;
        assert_eq!(find_release(&simulation, RECEIVER), Some(NEXT_RELEASE));
    }
    Ok(())
}

#[test]
fn peer_that_lacks_the_active_version_joins_by_itself_after_the_activation() -> TestResult {
    let later_release = Release { protocols: ProtocolRange { min: NEW_VERSION, max: NEW_VERSION + 1 }, ..NEXT_RELEASE };
    let mut simulation = start_cluster(1, 2, |_| {})?;
    (0..RECEIVER).try_for_each(|peer| restart_with_release(&mut simulation, peer, NEXT_RELEASE))?;
    simulation.install_release(RECEIVER, later_release)?;
    simulation.advance_time(SECOND)?;
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    simulation.advance_time(10 * SECOND)?;
    assert_eq!((simulation.is_ready(RECEIVER), find_release(&simulation, RECEIVER)), (false, None));
    assert!(simulation.activate_next_version(SENDER)?);
    simulation.check_convergence()?;
    assert_eq!(find_release(&simulation, RECEIVER), Some(later_release));
    Ok(())
}
