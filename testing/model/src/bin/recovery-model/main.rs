//! Model check of the controllers' recovery and the replica floor: testing/model/rules.md.
//! Every set of nodes or of log entries is a bit mask.
mod controller;
mod histories;
mod shard;

use clap::Parser;
use stateright::{Checker, HasDiscoveries, Model};
use std::{fmt::Debug, hash::Hash};

#[rustfmt::skip]
#[derive(Clone, Copy, Parser)]
struct Options {
    #[arg(long)] shard: bool,
    #[arg(long)] histories: bool,
    #[arg(long)] nodes: u32,
    #[arg(long)] members: u32, // Initial member count; for a shard, the target.
    #[arg(long)] floor: u32, // Minimum member count.
    #[arg(long, default_value_t = 4)] entries: usize, // Maximum entry count, initial entries included; at most 8.
    #[arg(long, default_value_t = 2)] ballots: usize, // Maximum generation number; at most 3.
    #[arg(long, default_value_t = 1)] rollbacks: u32, // Maximum count of rolled-back disks in one recovery.
    #[arg(long, default_value_t = 4)] write_quorum: u32,
    #[arg(long, default_value_t = 0)] absent: u32, // Claim: an automatic restart succeeds without this many nodes.
    #[arg(long, default_value_t = 0)] lost: u32, // Claim: the operator command succeeds without this many nodes.
    #[arg(long)] interleave: bool, // Also runs faults and fences as separate steps, before the step that observes them.
    #[arg(long)] trace: bool, // Disables symmetry reduction, so that a counterexample has stable node indexes.
}

/// The recovery rule of both shards and controllers. `intact` and `trusted` are sets of responders.
fn has_read_quorum(members: u8, write_quorum: u32, intact: u8, trusted: u8) -> bool {
    let required_count = members.count_ones() - write_quorum + 1;
    (members & intact & trusted).count_ones() >= required_count
        || (members & intact).count_ones() >= members.count_ones().min(required_count + 1)
}

fn has_majority(members: u8, nodes: u8) -> bool {
    (members & nodes).count_ones() > members.count_ones() / 2
}

fn has_bit(mask: u8, index: impl Into<usize>) -> bool {
    mask >> index.into() & 1 == 1
}

fn list_subsets(mask: u8, sizes: std::ops::RangeInclusive<u32>) -> impl Iterator<Item = u8> {
    (0..=mask).filter(move |subset| subset & !mask == 0 && sizes.contains(&subset.count_ones()))
}

/// Symmetry reduction. `sets` must be all sets of nodes in a state.
fn sort_nodes(sets: &mut [&mut u8]) {
    let mut keys: [u128; 7] =
        std::array::from_fn(|node| sets.iter().fold(0, |key, set| key << 1 | u128::from(**set >> node & 1)));
    keys.sort_unstable();
    for (index, set) in sets.iter_mut().rev().enumerate() {
        **set = keys.iter().fold(0, |set, key| set << 1 | (key >> index) as u8 & 1);
    }
}

fn check_model<M>(model: M, trace: bool)
where
    M: Model<State: Hash + Clone + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq> + Send + Sync + 'static,
{
    let builder = model.checker().threads(if trace { 1 } else { 4 }).finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_bfs().join();
    match checker.discoveries().into_iter().next() {
        Some((name, path)) => {
            let is_valid = checker.model().property(name).condition;
            let steps = path.into_vec().into_iter().take_while(|(state, _)| is_valid(checker.model(), state));
            println!("FAIL {name}: {:?}", steps.filter_map(|(_, action)| action).collect::<Vec<_>>());
        }
        None => println!("PASS {} states", checker.unique_state_count()),
    }
}

fn main() {
    match Options::parse() {
        options if options.shard => check_model(shard::Shard(options), options.trace),
        options if options.histories => check_model(histories::Histories(options), options.trace),
        options => check_model(controller::Controllers(options), options.trace),
    }
}
