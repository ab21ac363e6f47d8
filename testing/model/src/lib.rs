//! A model of one shard's recovery and reconfiguration, checked exhaustively with `stateright`.
//!
//! Each request of a primary is one atomic step at its receiver, and the primary may use the answer arbitrarily late.
//! The controllers are one linearizable record that may appoint any peer at any time, which covers false suspicion
//! and resignation. A deposed primary keeps acting until it hears of a later epoch.
//!
//! Invariants that are checked:
//! - The log of the last activated primary contains every committed entry, including those committed later.
//! - No two commits disagree.
//! - Without a disk fault, every member of the active configuration has an intact log, so a recovery exists.

mod parameters;
mod protocol;
mod state;
pub mod takeover;

pub use parameters::{Bounds, PlantedBug, ShardModel};
pub use protocol::Action;
pub use state::State;

use stateright::{Checker, Expectation, HasDiscoveries, Model};
use std::hash::Hash;

/// The result of a search.
#[derive(Debug)]
pub struct Verdict<A = Action> {
    /// The number of distinct states visited.
    pub state_count: usize,
    /// A violated invariant, and a shortest sequence of steps that violates it if one thread searched.
    pub counterexample: Option<(&'static str, Vec<A>)>,
    /// The situations that the model should reach and did not. They would make a passing check vacuous.
    pub unreached_situations: Vec<&'static str>,
}

/// Visits every state of `model` breadth first, or stops at the first violation.
pub fn check_model<M>(model: &M, thread_count: usize) -> Verdict<M::Action>
where
    M: Model<State: Clone + Hash + PartialEq + Send + Sync, Action: Clone + PartialEq> + Clone + Send + Sync + 'static,
{
    let builder = model.clone().checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_bfs().join();
    let mut verdict =
        Verdict { state_count: checker.unique_state_count(), counterexample: None, unreached_situations: Vec::new() };
    for property in model.properties() {
        match (property.expectation, checker.discovery(property.name)) {
            (Expectation::Sometimes, None) => verdict.unreached_situations.push(property.name),
            (Expectation::Always, Some(path)) => verdict.counterexample = Some((property.name, path.into_actions())),
            _ => {}
        }
    }
    verdict
}
