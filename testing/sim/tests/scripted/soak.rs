//! A hundred retention periods in which nothing may grow but the archive and the notices of peers that have left for good.

use std::collections::VecDeque;
use std::time::Duration;

use listcast_directory::control::OperatorCommand;
use listcast_group::{Event, Operation};
use listcast_sim::check::Violation;
use listcast_wire::PeerId;

use crate::support::{RECEIVER, SENDER, STORAGE_PEERS, TestResult, start_cluster};

const PERIOD: Duration = Duration::from_secs(4);
const PERIOD_COUNT: usize = 100;
const STEPS_PER_PERIOD: usize = 20;
const ROSTER_SIZE: usize = 200;
const ROSTER: &str = "feature/roster";
const ROOM: &str = "feature/room";
const COUNTERS: [&str; 6] = [
    "shard_groups",
    "shard_recipients",
    "shard_retained_messages",
    "shard_archived_recipients",
    "member_groups",
    "shard_owed_notices",
];

/// Returns each of [`COUNTERS`] and the size of the segments, summed over the peers, after each period.
fn run_soak(is_decommissioning: bool) -> Result<Vec<Vec<u64>>, Violation> {
    let simulation = &mut start_cluster(1, 2, |configuration| {
        (configuration.settings.retention, configuration.storage_size_shift) = (PERIOD, 10);
    })?;
    let mut absent_peers = (1u128..).map(|number| PeerId(number.to_be_bytes()));
    let mut roster: VecDeque<_> = absent_peers.by_ref().take(ROSTER_SIZE).collect();
    let receiver = simulation.get_peer_id(RECEIVER);
    let create_group =
        |members: &[PeerId]| Operation::Create { members: [members, &[receiver]].concat(), is_open: false };
    simulation.start_feature_call(SENDER, ROSTER, create_group(roster.make_contiguous()));
    simulation.start_feature_call(SENDER, ROOM, create_group(&[]));
    let mut samples = Vec::new();
    for (step, peer) in (1..=PERIOD_COUNT * STEPS_PER_PERIOD).zip(absent_peers) {
        let send = Operation::Send { payload: vec![0; 200].into(), idempotency_key: Some(step.to_string()) };
        let session = &*format!("feature/session-{step:04}");
        roster.push_back(peer);
        let departed = roster.pop_front();
        for (name, operation) in [
            (session, create_group(&[peer])),
            (session, send.clone()),
            (session, Operation::Delete),
            (ROSTER, Operation::Join { peer: Some(peer) }),
            (ROSTER, Operation::Leave { peer: departed }),
            (ROSTER, send.clone()),
            (ROOM, Operation::Join { peer: Some(peer) }),
            (ROOM, send),
        ] {
            simulation.start_feature_call(SENDER, name, operation);
        }
        if let Some(peer_id) = departed.filter(|_| is_decommissioning) {
            simulation.submit_command(SENDER, OperatorCommand::Decommission { peer_id });
        }
        simulation.advance_time(PERIOD / STEPS_PER_PERIOD as u32)?;
        if step % STEPS_PER_PERIOD == 0 {
            let sum_counter = |name| (0..=RECEIVER).map(|peer| simulation.get_counter(peer, name)).sum();
            let segment_bytes = STORAGE_PEERS.map(|peer| simulation.get_segment_bytes(peer)).sum();
            samples.push(COUNTERS.into_iter().map(sum_counter).chain([segment_bytes]).collect());
        }
    }
    simulation.advance_time(PERIOD)?;
    let history = &simulation.get_history().features;
    assert_eq!(history.calls.iter().find(|call| call.get_response().is_none()), None);
    let message_count = history.events.iter().filter(|(.., event)| matches!(event, Event::Message { .. })).count();
    assert_eq!(message_count, 3 * PERIOD_COUNT * STEPS_PER_PERIOD);
    Ok(samples)
}

/// Returns the mean of each measurement over the third and the last quarter of the periods.
fn compute_quarter_means(samples: &[Vec<u64>]) -> Vec<[u64; 2]> {
    let length = PERIOD_COUNT / 4;
    let quarters = [2, 1].map(|count| &samples[PERIOD_COUNT - count * length..][..length]);
    let compute_means = |index| {
        quarters.map(|quarter| quarter.iter().map(|sample: &Vec<u64>| sample[index]).sum::<u64>() / length as u64)
    };
    (0..=COUNTERS.len()).map(compute_means).collect()
}

fn is_flat(&[earlier, later]: &[u64; 2]) -> bool {
    earlier > 0 && later <= earlier + earlier.div_ceil(10)
}

#[test]
fn memory_and_disk_stay_flat_while_departed_peers_are_decommissioned() -> TestResult {
    let means = compute_quarter_means(&run_soak(true)?);
    assert!(means.iter().all(is_flat), "{COUNTERS:?} and the segment bytes: {means:?}");
    Ok(())
}

#[test]
fn only_the_archive_and_the_notices_grow_while_departed_peers_stay_members() -> TestResult {
    let means = compute_quarter_means(&run_soak(false)?);
    let dormant_count = (PERIOD_COUNT / 4 * STEPS_PER_PERIOD * STORAGE_PEERS.len()) as u64;
    // Blocks of 256 bytes have far more overhead than real ones, for which a test of the shard asserts 32 bytes.
    // Each departed peer leaves one dormant membership and one notice.
    let allowances = [0, 0, 0, dormant_count, 0, dormant_count, 2 * 64 * dormant_count];
    let mut adjusted =
        means.iter().zip(allowances).map(|([earlier, later], allowance)| [*earlier, later.saturating_sub(allowance)]);
    assert!(adjusted.all(|pair| is_flat(&pair)), "{COUNTERS:?} and the segment bytes: {means:?}");
    Ok(())
}
