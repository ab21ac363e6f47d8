//! The takeover of a device's session keeps its invariants, and each planted bug breaks one within the same bounds.

use clap::ValueEnum;
use listcast_model::check_model;
use listcast_model::takeover::{TakeoverBug, TakeoverModel};

const THREAD_COUNT: usize = 2;
const SUBSCRIPTIONS: TakeoverModel =
    TakeoverModel { owner_count: 2, message_count: 3, request_count: 4, has_wills: false, bug: None };
const WILLS: TakeoverModel =
    TakeoverModel { owner_count: 4, message_count: 0, request_count: 1, has_wills: true, bug: None };

#[test]
fn takeover_keeps_its_invariants() {
    for model in [SUBSCRIPTIONS, WILLS] {
        let verdict = check_model(&model, THREAD_COUNT);
        println!("{model:?}: {} states", verdict.state_count);
        assert!(verdict.counterexample.is_none() && verdict.unreached_situations.is_empty(), "{model:?}: {verdict:?}");
    }
}

#[test]
fn every_planted_takeover_bug_is_caught() {
    for &bug in TakeoverBug::value_variants() {
        let find_counterexample =
            |model| check_model(&TakeoverModel { bug: Some(bug), ..model }, THREAD_COUNT).counterexample;
        let counterexample = [WILLS, SUBSCRIPTIONS].into_iter().find_map(find_counterexample);
        println!("{bug:?}: {counterexample:?}");
        assert!(counterexample.is_some(), "{bug:?} was not caught");
    }
}
