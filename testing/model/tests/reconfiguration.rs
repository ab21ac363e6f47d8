//! The protocol keeps its invariants within small bounds, and each planted bug breaks one within the same bounds.

use clap::ValueEnum;
use listcast_model::{Bounds, PlantedBug, ShardModel, check_model};

const THREAD_COUNT: usize = 2;
const TWO_OF_TWO: Bounds = Bounds {
    peer_count: 3,
    replica_count: 2,
    write_quorum: 2,
    appointment_count: 1,
    write_count: 1,
    change_count: 1,
    restart_count: 1,
    rollback_count: 1,
    has_fork: false,
    has_era_per_epoch: false,
};
const TWO_OF_THREE: Bounds = Bounds { replica_count: 3, ..TWO_OF_TWO };
const TWO_RESTARTS: Bounds = Bounds { restart_count: 2, change_count: 0, ..TWO_OF_TWO };
const SOLE_REPLICA: Bounds = Bounds { peer_count: 2, replica_count: 1, write_quorum: 1, has_fork: true, ..TWO_OF_TWO };
const FORK: Bounds = Bounds { peer_count: 2, appointment_count: 2, change_count: 0, has_fork: true, ..TWO_OF_TWO };
const FORK_AND_ERAS: Bounds = Bounds { has_era_per_epoch: true, ..FORK };
const ALL_BOUNDS: [Bounds; 6] = [SOLE_REPLICA, FORK, FORK_AND_ERAS, TWO_OF_TWO, TWO_RESTARTS, TWO_OF_THREE];

#[test]
fn protocol_keeps_its_invariants() {
    for bounds in ALL_BOUNDS {
        let verdict = check_model(&ShardModel::new(bounds, None), THREAD_COUNT);
        assert!(verdict.counterexample.is_none() && verdict.unreached_situations.is_empty(), "{bounds:?}: {verdict:?}");
    }
}

#[test]
fn every_planted_bug_is_caught() {
    for &bug in PlantedBug::value_variants() {
        let is_caught =
            |bounds| check_model(&ShardModel::new(bounds, Some(bug)), THREAD_COUNT).counterexample.is_some();
        assert!(ALL_BOUNDS.into_iter().any(is_caught), "{bug:?} was not caught");
    }
}

#[test]
fn second_rollback_is_outside_the_fault_model() {
    let bounds = Bounds { rollback_count: 2, ..TWO_RESTARTS };
    assert!(check_model(&ShardModel::new(bounds, None), THREAD_COUNT).counterexample.is_some());
}
