//! The cluster that the scripts start from, and their common steps.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use listcast_group::DEFAULT_TIMEOUT;
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, GroupNumber, Observation, PeerNumber};
use listcast_sim::{Fault, Partition, RunConfiguration, Simulation};

pub type TestResult = Result<(), Violation>;

pub const GROUP: GroupNumber = 0;
pub const STORAGE_PEERS: Range<PeerNumber> = 0..5;
pub const SENDER: PeerNumber = 5;
pub const RECEIVER: PeerNumber = 6;
pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);

/// Starts a healthy cluster whose `GROUP` has every peer without storage as a member.
pub fn start_cluster(
    seed: u64,
    relay_count: usize,
    adjust: fn(&mut RunConfiguration),
) -> Result<Simulation, Violation> {
    let mut configuration = RunConfiguration::new(seed, STORAGE_PEERS.len(), relay_count);
    configuration.settings.initial_shard_count = 1;
    adjust(&mut configuration);
    let mut simulation = Simulation::start(configuration)?;
    simulation.wait_until_healthy()?;
    let members = (SENDER..SENDER + relay_count).collect();
    acknowledge_call(&mut simulation, SENDER, Action::Create { members, is_open: true })?;
    Ok(simulation)
}

pub fn acknowledge_call(simulation: &mut Simulation, peer: PeerNumber, action: Action) -> TestResult {
    let result = simulation.complete_call(peer, GROUP, action)?;
    assert!(matches!(result, CallResult::Acknowledged(_)), "{result:?}");
    Ok(())
}

pub fn save_message(simulation: &mut Simulation) -> TestResult {
    let send = simulation.create_send(SENDER, 100, false);
    acknowledge_call(simulation, SENDER, send)
}

/// Pipelines `message_count` sends of mixed sizes.
pub fn start_sends(simulation: &mut Simulation, message_count: usize) {
    for index in 0..message_count {
        let send = simulation.create_send(SENDER, [4096, 10, 1500][index % 3], false);
        simulation.start_call(SENDER, GROUP, send, DEFAULT_TIMEOUT).unwrap();
    }
}

pub fn apply_faults(simulation: &mut Simulation, faults: impl IntoIterator<Item = Fault>) -> TestResult {
    faults.into_iter().try_for_each(|fault| simulation.apply_fault(fault))
}

/// Returns the partition that drops the datagrams from `source` to `destinations`.
pub fn block_links(source: PeerNumber, destinations: impl IntoIterator<Item = PeerNumber>) -> Partition {
    let destinations = destinations.into_iter().filter(|peer| *peer != source).collect();
    Partition { sources: BTreeSet::from([source]), destinations, is_symmetric: false }
}

/// Returns the storage peers, the primary of `GROUP` first.
pub fn list_replicas(simulation: &Simulation) -> Vec<PeerNumber> {
    let primary = simulation.find_primary(GROUP).unwrap();
    [primary].into_iter().chain(STORAGE_PEERS.filter(|peer| *peer != primary)).collect()
}

pub fn count_messages(simulation: &Simulation, peer: PeerNumber) -> usize {
    let records = simulation.get_history().records.iter().filter(|record| record.peer == peer);
    let get_sequence = |observation: &Observation| match *observation {
        Observation::Message { group: GROUP, sequence, .. } => Some(sequence),
        _ => None,
    };
    records.filter_map(|record| get_sequence(&record.observation)).collect::<BTreeSet<_>>().len()
}
