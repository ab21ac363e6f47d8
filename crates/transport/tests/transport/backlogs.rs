//! How much of a shared link the backlog lane takes, and what it leaves to live traffic.

use crate::network::{Network, create_frame};
use listcast_transport::TransportEvent;
use listcast_wire::{Lane, Time};

const BACKLOG_SENDER: usize = 0;
const LIVE_SENDER: usize = 1;
const FIRST_RECEIVER: usize = 2;
const LIVE_FRAME_BYTES: usize = 4096;
const BACKLOG_FRAME_BYTES: usize = 16 << 10;

struct Outcome {
    /// The bytes of the backlogs, as a percentage of what the bytes of the live frames leave of the link.
    spare_percentage: u64,
    /// The highest latency of a live frame, without the path's own delay.
    max_live_delay_millis: u64,
}

fn create_network(receiver_count: usize, rate: u64, round_trip_millis: u64) -> Network {
    let mut network = Network::new(FIRST_RECEIVER + receiver_count, 1);
    (network.bottleneck_rate, network.delay_micros) = (Some(rate), 500 * round_trip_millis);
    network
}

/// Keeps a backlog on `lane` queued for every receiver for `seconds`, beside live frames that take `live_percentage` of the link.
fn run_traffic(network: &mut Network, lane: Lane, live_percentage: u64, seconds: u64) -> Outcome {
    let (rate, receivers) = (network.bottleneck_rate.unwrap(), FIRST_RECEIVER..network.nodes.len());
    let (start_time, backlog_frame) = (network.now, create_frame(0, BACKLOG_FRAME_BYTES));
    let (mut live_bytes, mut backlog_bytes, mut max_latency) = (0, 0, 0);
    while network.now.0 - start_time.0 < seconds * 1_000_000 {
        while live_bytes < (network.now.0 - start_time.0) * rate * live_percentage / 100_000_000 {
            let frame = network.now.0.to_le_bytes().repeat(LIVE_FRAME_BYTES / 8);
            network.send_frame(LIVE_SENDER, FIRST_RECEIVER, Lane::Data, frame.into());
            live_bytes += LIVE_FRAME_BYTES as u64;
        }
        for receiver in receivers.clone() {
            let endpoint = network.nodes[receiver].endpoint;
            let frames = network.nodes[BACKLOG_SENDER].transport.iter_unacknowledged_frames(endpoint);
            for _ in frames.count()..rate as usize / 3 / BACKLOG_FRAME_BYTES / receivers.len() + 2 {
                network.send_frame(BACKLOG_SENDER, receiver, lane, backlog_frame.clone());
            }
        }
        network.run_for_millis(5);
        network.capture.clear();
        for (time, event) in network.nodes.iter_mut().flat_map(|node| std::mem::take(&mut node.events)) {
            match event {
                TransportEvent::Frame { frame, .. } if frame.len() == LIVE_FRAME_BYTES => {
                    let send_time = Time(u64::from_le_bytes(frame[..8].try_into().unwrap()));
                    max_latency = max_latency.max(time.0 - send_time.0);
                }
                TransportEvent::Frame { frame, .. } => backlog_bytes += frame.len() as u64,
                _ => {}
            }
        }
    }
    Outcome {
        spare_percentage: 100 * backlog_bytes / (rate * seconds - live_bytes),
        max_live_delay_millis: max_latency.saturating_sub(network.delay_micros) / 1000,
    }
}

#[test]
fn backlog_takes_the_spare_bandwidth_at_any_round_trip() {
    for round_trip_millis in [1, 60, 200] {
        let mut network = create_network(1, 12_500_000, round_trip_millis);
        run_traffic(&mut network, Lane::Backlog, 30, 6);
        let Outcome { spare_percentage, max_live_delay_millis } = run_traffic(&mut network, Lane::Backlog, 30, 4);
        assert!(
            spare_percentage >= 80 && max_live_delay_millis < 50,
            "{round_trip_millis} ms: {spare_percentage}%, and a delay of {max_live_delay_millis} ms"
        );
    }
}

#[test]
fn many_backlogs_leave_a_nearly_full_link_to_the_live_traffic() {
    let [backlog, bulk] = [Lane::Backlog, Lane::Bulk].map(|lane| {
        let mut network = create_network(20, 1_500_000, 1);
        run_traffic(&mut network, lane, 65, 8);
        run_traffic(&mut network, lane, 65, 8)
    });
    let (percentage, delays) = (backlog.spare_percentage, [&backlog, &bulk].map(|next| next.max_live_delay_millis));
    assert!(percentage >= 70 && delays[0] < 500 && delays[1] > 5000, "{percentage}%, and delays of {delays:?} ms");
}

#[test]
fn backlog_recovers_from_a_longer_route_and_tolerates_jitter_and_random_loss() {
    let changes: [fn(&mut Network); 4] = [
        |network| network.delay_micros += 40_000,
        |network| network.jitter_micros = 1000,
        |network| network.loss_rate = 0.002,
        |network| network.bottleneck_jitter_micros = 30_000,
    ];
    for (index, change_path) in changes.into_iter().enumerate() {
        let mut network = create_network(1, 4_000_000, 20);
        run_traffic(&mut network, Lane::Backlog, 10, 2);
        change_path(&mut network);
        run_traffic(&mut network, Lane::Backlog, 10, 6);
        let percentage = run_traffic(&mut network, Lane::Backlog, 10, 4).spare_percentage;
        assert!(percentage >= 80, "change {index}: {percentage}%");
    }
}
