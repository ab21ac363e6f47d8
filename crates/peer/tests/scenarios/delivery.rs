//! Group messages through failures.

use crate::network::{Network, get_group_name};
use bytes::Bytes;
use listcast_group::{Operation, Response};
use listcast_peer::Peer;
use std::time::Duration;

/// A cluster in which every peer is a subscribed member of one group, and the messages that were acknowledged.
struct Scenario {
    network: Network,
    saved_messages: Vec<(u64, Bytes)>,
}

impl Scenario {
    fn new(node_count: usize, seed: u64) -> Self {
        let mut network = Network::start_cluster(node_count, seed);
        network.run_operation(0, Operation::Create { members: network.list_peer_ids(), is_open: true }).unwrap();
        (0..node_count).for_each(|index| network.subscribe_node(index));
        Self { network, saved_messages: Vec::new() }
    }

    /// Sends one message from each connected peer.
    #[track_caller]
    fn send_messages(&mut self) {
        let indexes: Vec<_> = self.network.iter_connected_peers().map(|(index, _)| index).collect();
        for index in indexes {
            let sequence = self.saved_messages.len() as u64 + 1;
            let payload = Bytes::from(vec![sequence as u8; sequence as usize * 700 % 4096]);
            let operation = Operation::Send { payload: payload.clone(), idempotency_key: None };
            assert_eq!(self.network.run_operation(index, operation), Ok(Response::Sent { sequence }));
            self.saved_messages.push((sequence, payload));
        }
    }

    /// Checks that each connected peer receives every saved message once and in order.
    #[track_caller]
    fn check_deliveries(&mut self) {
        let indexes: Vec<_> = self.network.iter_connected_peers().map(|(index, _)| index).collect();
        let expected_count = self.saved_messages.len();
        self.network.wait_until("every message is delivered", 20, |network| {
            indexes.iter().all(|&index| network.list_messages(index).len() >= expected_count)
        });
        self.network.run_for(Duration::from_secs(1));
        for index in indexes {
            assert!(self.network.list_messages(index) == self.saved_messages, "node {index} received other messages");
        }
    }

    fn restart_nodes(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|&index| self.network.start_node(index));
        self.network.wait_until("the restarted peers join", 30, |network| network.is_converged());
        indexes.iter().for_each(|&index| self.network.subscribe_node(index));
    }

    fn find_primary(&self) -> usize {
        let directory = self.network.iter_connected_peers().next().unwrap().1.get_directory().unwrap();
        let primary = directory.get_primary(directory.find_shard(get_group_name().get_hash()));
        self.network.iter_connected_peers().find(|(_, peer)| peer.get_status().endpoint == primary).unwrap().0
    }
}

#[test]
fn messages_survive_a_killed_leader_and_a_restart_of_the_whole_cluster() {
    for seed in 0..8 {
        let node_count = 3 + seed as usize % 4 * 2;
        let mut scenario = Scenario::new(node_count, seed);
        scenario.send_messages();
        scenario.check_deliveries();

        let leader = scenario.network.find_leader();
        scenario.network.kill_node(leader);
        scenario.send_messages();
        scenario.check_deliveries();
        scenario.network.wait_until_settled();
        scenario.restart_nodes(&[leader]);
        scenario.check_deliveries();
        scenario.network.wait_until_settled();

        scenario.send_messages();
        let indexes: Vec<_> = (0..node_count).collect();
        indexes.iter().for_each(|&index| scenario.network.kill_node(index));
        scenario.restart_nodes(&indexes);
        scenario.check_deliveries();
        scenario.send_messages();
        scenario.check_deliveries();
    }
}

#[test]
fn sends_resume_after_the_primary_is_killed() {
    let mut scenario = Scenario::new(9, 9);
    for _ in 0..4 {
        scenario.network.wait_until_settled();
        scenario.send_messages();
        let (primary, start) = (scenario.find_primary(), scenario.network.now);
        let was_leader = primary == scenario.network.find_leader();
        scenario.network.kill_node(primary);
        scenario.send_messages();
        println!(
            "sends resumed after {:?}; the primary led the controllers: {was_leader}",
            scenario.network.now - start
        );
        scenario.check_deliveries();
    }
}

#[test]
fn messages_arrive_despite_datagram_loss() {
    let mut scenario = Scenario::new(6, 10);
    scenario.network.loss_probability = 0.1;
    (0..5).for_each(|_| scenario.send_messages());
    scenario.check_deliveries();
}

#[test]
fn drained_peer_has_handed_over_its_roles() {
    let mut scenario = Scenario::new(7, 11);
    for is_leader_drained in [false, true] {
        scenario.send_messages();
        let index = if is_leader_drained { scenario.network.find_leader() } else { scenario.find_primary() };
        scenario.network.call_peer(index, Peer::begin_drain);
        let delay = scenario.network.wait_until("the drain ends", 5, |network| network.get_peer(index).is_drained());
        println!("drained after {delay:?}");
        assert_eq!(scenario.network.get_peer(index).get_status().primary_shards, []);
        scenario.network.kill_node(index);
        let survivor = scenario.network.find_leader();
        // The rebalancing that follows may be moving a primary.
        scenario.network.run_for(Duration::from_millis(5));
        let status = scenario.network.query_status(survivor).unwrap();
        assert_eq!(
            (status.live_peer_count, status.unavailable_shard_count),
            (scenario.network.list_peer_ids().len(), 0)
        );
    }
    scenario.send_messages();
    scenario.check_deliveries();
}

#[test]
fn ack_after_the_announced_exit_is_saved() {
    let mut scenario = Scenario::new(7, 11);
    let index = scenario.find_primary();
    scenario.network.call_peer(index, |peer, _| peer.remove_subscriber(Default::default()));
    scenario.send_messages();
    let network = &mut scenario.network;
    network.call_peer(index, Peer::begin_drain);
    network.wait_until("the exit is confirmed", 5, |network| network.get_peer(index).is_drained());
    network.call_peer(index, |peer, now| peer.record_ack(now, Default::default(), &get_group_name(), 1, 0));
    assert!(!network.get_peer(index).is_drained());
    network.wait_until("the drain ends", 5, |network| network.get_peer(index).is_drained());
    assert!(!network.get_peer(index).has_unsaved_acks());
}

#[test]
fn trace_reaches_every_member_and_delivers_nothing() {
    let mut scenario = Scenario::new(5, 12);
    scenario.network.call_peer(2, |peer, now| peer.start_trace(now, 3, get_group_name()));
    let (token, trace) = scenario.network.wait_for_result(2, |peer| peer.poll_trace());
    let trace = trace.unwrap();
    assert_eq!((token, trace.hops.len(), trace.missing_destinations.len()), (3, 4, 0));
    scenario.check_deliveries();
}

#[test]
fn equal_seeds_give_equal_runs() {
    let run_scenario = || {
        let mut scenario = Scenario::new(4, 13);
        scenario.network.kill_node(scenario.network.find_leader());
        scenario.send_messages();
        (scenario.network.now, scenario.network.datagram_count)
    };
    assert_eq!(run_scenario(), run_scenario());
}

#[test]
fn primary_with_a_backlog_sheds_sends_but_not_membership_changes() {
    let mut scenario = Scenario::new(3, 1);
    scenario.network.wait_until_settled();
    let primary = scenario.find_primary();
    scenario.network.call_peer(primary, |peer, now| peer.finish_batch(now, usize::MAX, true));
    scenario.network.run_for(Duration::from_secs(1));
    let (sender, send) = ((primary + 1) % 3, Operation::Send { payload: "shed".into(), idempotency_key: None });
    assert_eq!(scenario.network.run_operation(sender, send).unwrap_err().outcome, listcast_group::Outcome::Unknown);
    scenario.network.run_operation(sender, Operation::Join { peer: None }).unwrap();
    scenario.network.call_peer(primary, |peer, now| peer.finish_batch(now, 0, false));
    scenario.send_messages();
    scenario.check_deliveries();
}
