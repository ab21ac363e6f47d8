//! The cluster role on its own, with the test playing the controllers and the network.

use listcast_cluster::{Cluster, ClusterMessage, ClusterOptions, ClusterOutput, FatalError};
use listcast_directory::control::{AdmissionRequest, FromController, Refusal, Sender, ToController};
use listcast_directory::{
    Assignment, Change, ClusterSettings, Delta, Directory, HostId, PeerState, ShardDirective, ShardId, ShardReport,
};
use listcast_wire::{Endpoint, PeerId, PeerIndex, Time};
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

const CLUSTER_ID: [u8; 16] = [7; 16];

fn create_sender(index: u32) -> Sender {
    let address = SocketAddr::from((Ipv4Addr::from_bits(0x0a00_0000 + index), 7000));
    let endpoint = Some(Endpoint { index: PeerIndex(index), incarnation: 1 });
    Sender { peer_id: PeerId(u128::from(index).to_be_bytes()), exchange_key: [index as u8; 32], address, endpoint }
}

/// Returns version 1, in which peer 0 leads the controllers.
fn create_directory(peer_count: u32) -> Directory {
    let create_change = |index| {
        let Sender { peer_id, exchange_key, address, .. } = create_sender(index);
        let (host, site_name) = (HostId(index / 10), "main".into());
        Change::Admit { index: PeerIndex(index), peer_id, address, site_name, host, exchange_key, is_storage: true }
    };
    let changes =
        (0..peer_count).map(create_change).chain([Change::SetControllers { controllers: vec![PeerIndex(0)] }]);
    let mut directory = Directory::new(CLUSTER_ID, ClusterSettings::default());
    directory.apply_changes(changes.collect()).unwrap();
    directory
}

/// Returns a part of the history that follows `create_directory(peer_count)`.
fn create_deltas(peer_count: u32, versions: std::ops::RangeInclusive<u64>) -> Vec<Delta> {
    let mut directory = create_directory(peer_count);
    let deltas =
        (2..=*versions.end()).map(|_| directory.apply_changes(vec![Change::Remove { index: PeerIndex(1 << 20) }]));
    deltas.map(Result::unwrap).filter(|delta| versions.contains(&delta.version)).collect()
}

fn create_delta(peer_count: u32, version: u64) -> Delta {
    create_deltas(peer_count, version..=version).remove(0)
}

fn take_outputs(cluster: &mut Cluster, now: Time) -> Vec<ClusterOutput> {
    cluster.flush(now);
    std::iter::from_fn(|| cluster.poll_output()).collect()
}

fn create_peer(index: u32) -> Cluster {
    create_peer_of_cluster(index, None)
}

fn create_peer_of_cluster(index: u32, expected_cluster_id: Option<[u8; 16]>) -> Cluster {
    let Sender { peer_id, address, .. } = create_sender(index);
    let (site, host) = ("main".into(), "host".into());
    let admission = AdmissionRequest {
        has_directory: false,
        position: None,
        inherited_removals: None,
        inherited_directory: None,
        nonce: 1,
        address,
        site,
        host,
        is_storage: true,
        expected_cluster_id,
        replaced_incarnation: None,
        release: listcast_directory::Release::CURRENT,
        lease: None,
    };
    let options = ClusterOptions { peer_id, admission, seeds: Vec::new(), random_seed: index.into() };
    Cluster::new(Time(0), options)
}

fn create_admission(index: u32) -> FromController {
    FromController::Admitted {
        nonce: 1,
        cluster_id: CLUSTER_ID,
        endpoint: create_sender(index).endpoint.unwrap(),
        directory_version: 1,
        snapshot_sources: vec![create_sender(1).address],
        decommission_version: None,
    }
}

/// Creates an admitted peer that is told to fetch the directory from peer 1, unless it is given `directory`.
fn admit_peer(index: u32, directory: Option<&Directory>) -> Cluster {
    let mut cluster = create_peer(index);
    cluster.handle_controller_message(Time(0), create_sender(0), create_admission(index));
    if let Some(directory) = directory {
        cluster.offer_directory(Time(0), directory, &Default::default());
        take_outputs(&mut cluster, Time(0));
    }
    cluster
}

/// Passes the peer messages between `client` (peer 2) and `server` (peer 1) once, and returns whether there were any.
fn exchange_messages(client: &mut Cluster, server: &mut Cluster, now: Time) -> bool {
    let pass_messages = |from: &mut Cluster, from_index, to: &mut Cluster| {
        let mut has_message = false;
        for output in take_outputs(from, now) {
            if let ClusterOutput::ToPeer { message, .. } = output {
                to.handle_peer_message(now, create_sender(from_index), message);
                has_message = true;
            }
        }
        has_message
    };
    pass_messages(client, 2, server) | pass_messages(server, 1, client)
}

fn list_requests(outputs: Vec<ClusterOutput>) -> Vec<(SocketAddr, ToController)> {
    let get_request = |output| match output {
        ClusterOutput::ToController { to, message } => Some((to.address, message)),
        _ => None,
    };
    outputs.into_iter().filter_map(get_request).collect()
}

#[test]
fn snapshot_download_follows_a_directory_that_changes_meanwhile() {
    let mut server = admit_peer(1, Some(&create_directory(15_000)));
    let mut client = admit_peer(2, None);
    for version in 2..5 {
        exchange_messages(&mut client, &mut server, Time(0));
        server.handle_spread_deltas(Time(0), vec![create_delta(15_000, version)]);
        assert!(!client.is_ready());
    }
    while exchange_messages(&mut client, &mut server, Time(0)) {}
    assert!(client.is_ready());
    assert_eq!(client.get_directory(), server.get_directory());
    assert_eq!(server.statistics().snapshot_chunks_served, 30);
}

#[test]
fn lagging_peer_gets_deltas_within_the_history_and_a_snapshot_beyond_it() {
    let later = Time(0) + Duration::from_secs(60);
    let cases = [(30_000, later, 0), (80_000, Time(0), 0), (80_000, later, 1), (400_000, Time(0), 1)];
    for (last_version, now, expected_chunk_count) in cases {
        let directory = create_directory(5);
        let (mut server, mut client) = (admit_peer(1, Some(&directory)), admit_peer(2, Some(&directory)));
        server.handle_spread_deltas(Time(0), create_deltas(5, 2..=last_version));
        server.flush(now);
        client.request_version_from_endpoint(now, create_sender(1).endpoint, last_version);
        // Time advances, because the server limits its rate.
        for step in 0..100 {
            exchange_messages(&mut client, &mut server, now + Duration::from_millis(50) * step);
        }
        assert_eq!(client.get_directory(), server.get_directory());
        assert_eq!(server.statistics().snapshot_chunks_served, expected_chunk_count);
    }
}

#[test]
fn missed_batch_is_fetched_from_the_same_host() {
    let mut cluster = admit_peer(42, Some(&create_directory(1000)));
    cluster.handle_spread_deltas(Time(0), vec![create_delta(1000, 3)]);
    let find_source = |output| match output {
        ClusterOutput::ToPeer { to, message: ClusterMessage::RequestDirectory { .. } } => to.endpoint,
        _ => None,
    };
    let source = take_outputs(&mut cluster, Time(500_000)).into_iter().find_map(find_source).unwrap();
    assert!((40..50).contains(&source.index.0), "{source:?}");
}

#[test]
fn unanswered_catch_up_keeps_asking_both_the_own_host_and_the_neighbor_that_is_ahead() {
    let (mut cluster, neighbor) = (admit_peer(2, Some(&create_directory(20))), create_sender(12));
    let mut late_sources = Vec::new();
    // Every request is lost, so the backoff grows beyond the interval between the neighbor's pings.
    for step in 0..400 {
        let now = Time(0) + Duration::from_millis(50) * step;
        if step % 20 == 0 {
            cluster.handle_peer_message(
                now,
                neighbor,
                ClusterMessage::Ping { timestamp: 0, version: 2, is_reliable: false },
            );
        }
        for output in take_outputs(&mut cluster, now) {
            if let ClusterOutput::ToPeer { to, message: ClusterMessage::RequestDirectory { .. } } = output
                && step > 300
            {
                late_sources.push(to.address);
            }
        }
    }
    assert!(late_sources.contains(&neighbor.address), "{late_sources:?}");
    assert!((0..10).any(|index| late_sources.contains(&create_sender(index).address)), "{late_sources:?}");
}

#[test]
fn admitted_peer_whose_stored_addresses_are_stale_keeps_asking_the_named_source() {
    let (mut cluster, leader) = (create_peer(2), create_sender(100));
    cluster.restore_directory(Time(0), &create_directory(20), &Default::default());
    let admitted = FromController::Admitted {
        nonce: 1,
        cluster_id: CLUSTER_ID,
        endpoint: Endpoint { index: PeerIndex(2), incarnation: 2 },
        directory_version: 2,
        snapshot_sources: vec![create_sender(1).address, leader.address],
        decommission_version: None,
    };
    cluster.handle_controller_message(Time(0), leader, admitted);
    // Every request is lost.
    let mut last_request_time = Time(0);
    for now in (0..1200).map(|step| Time(0) + Duration::from_millis(50) * step) {
        for output in take_outputs(&mut cluster, now) {
            if let ClusterOutput::ToPeer { to, message: ClusterMessage::RequestDirectory { .. } } = output
                && to.address == leader.address
            {
                last_request_time = now;
            }
        }
        assert!(now - last_request_time < Duration::from_secs(12), "no request since {last_request_time:?}");
    }
}

#[test]
fn reordered_batches_need_no_catch_up() {
    let mut cluster = admit_peer(2, Some(&create_directory(5)));
    for version in [4, 3, 2] {
        cluster.handle_spread_deltas(Time(0), vec![create_delta(5, version)]);
        take_outputs(&mut cluster, Time(0));
    }
    assert_eq!(take_outputs(&mut cluster, Time(500_000)), []);
    assert_eq!(cluster.get_directory().unwrap().version(), 4);
}

#[test]
fn leader_spreads_the_first_delta_at_once_and_batches_the_next() {
    let mut cluster = admit_peer(0, Some(&create_directory(1000)));
    let mut commit_delta = |version| {
        cluster.handle_committed_delta(Time(0), create_delta(1000, version), true);
        take_outputs(&mut cluster, Time(0))
    };
    assert_eq!(
        [2, 3, 4].map(&mut commit_delta),
        [vec![ClusterOutput::Spread(vec![create_delta(1000, 2)])], vec![], vec![]]
    );
    let deadline = cluster.poll_timeout().unwrap();
    assert_eq!(
        take_outputs(&mut cluster, deadline),
        [ClusterOutput::Spread(vec![create_delta(1000, 3), create_delta(1000, 4)])]
    );
}

#[test]
fn new_leader_repeats_the_last_batch_and_what_its_predecessor_did_not_spread() {
    let mut cluster = admit_peer(0, Some(&create_directory(1000)));
    (2..=5).for_each(|version| cluster.handle_committed_delta(Time(0), create_delta(1000, version), false));
    for version in [2, 3] {
        cluster.handle_spread_deltas(Time(0), vec![create_delta(1000, version)]);
    }
    assert_eq!(take_outputs(&mut cluster, Time(0)), []);
    cluster.handle_committed_delta(Time(0), create_delta(1000, 6), true);
    assert_eq!(take_outputs(&mut cluster, Time(0)), [ClusterOutput::Spread(create_deltas(1000, 3..=6))]);
}

#[test]
fn directive_waits_for_its_directory_version() {
    let mut cluster = admit_peer(2, Some(&create_directory(5)));
    let assignment = Assignment {
        shard: ShardId::ROOT,
        revision: 1,
        directory_version: 2,
        epoch: 1,
        primary: create_sender(2).endpoint.unwrap(),
        active: None,
        activation_count: 0,
        target: Vec::new(),
        sealed_since: None,
    };
    let directive = ShardDirective { assignments: vec![assignment], ..Default::default() };
    cluster.handle_controller_message(Time(0), create_sender(0), FromController::Shards(directive.clone()));
    let message = ClusterMessage::RequestDirectory {
        cluster_id: CLUSTER_ID,
        version: Some(1),
        is_repeated: false,
        needed_version: None,
    };
    assert_eq!(take_outputs(&mut cluster, Time(0)), [ClusterOutput::ToPeer { to: create_sender(0).into(), message }]);
    cluster.handle_spread_deltas(Time(0), vec![create_delta(5, 2)]);
    assert_eq!(take_outputs(&mut cluster, Time(0)), [ClusterOutput::ToShards(directive)]);
}

#[test]
fn shard_reports_follow_a_redirect() {
    let mut cluster = admit_peer(2, Some(&create_directory(5)));
    let report = ShardReport::Query { shards: vec![ShardId::ROOT] };
    let expected_request = |index| [(create_sender(index).address, ToController::Shards(vec![report.clone()]))];
    cluster.submit_shard_report(Time(0), report.clone());
    assert_eq!(list_requests(take_outputs(&mut cluster, Time(0))), expected_request(0));
    let redirect =
        FromController::Redirect { leader: Some(create_sender(3).address), controllers: Vec::new(), peer_count: None };
    cluster.handle_controller_message(Time(0), create_sender(0), redirect);
    assert_eq!(list_requests(take_outputs(&mut cluster, Time(0))), expected_request(3));
}

#[test]
fn admission_without_a_directory_backs_off_by_the_peer_count_of_a_redirect() {
    for (peer_count, expected_counts) in [(7, 25..50), (150_000, 5..15)] {
        let (mut cluster, leader) = (create_peer(2), Some(create_sender(0).address));
        let redirect = FromController::Redirect { leader, controllers: Vec::new(), peer_count: Some(peer_count) };
        cluster.handle_controller_message(Time(0), create_sender(1), redirect);
        let mut attempt_count = 0;
        while let Some(now) = cluster.poll_timeout().filter(|&now| now - Time(0) < Duration::from_secs(60)) {
            attempt_count += usize::from(!list_requests(take_outputs(&mut cluster, now)).is_empty());
        }
        assert!(expected_counts.contains(&attempt_count), "{attempt_count} attempts with {peer_count} peers");
    }
}

#[test]
fn silent_neighbors_are_reported_only_by_a_peer_that_runs_on_time() {
    for (lateness, is_report_expected) in [(Duration::ZERO, true), (Duration::from_secs(1), false)] {
        let mut cluster = admit_peer(2, Some(&create_directory(100)));
        let mut requests = Vec::new();
        for _ in 0..30 {
            let now = cluster.poll_timeout().unwrap() + lateness;
            requests.extend(list_requests(take_outputs(&mut cluster, now)));
        }
        let endpoints = [3, 53].map(|index| create_sender(index).endpoint.unwrap()).to_vec();
        let expected_request =
            (create_sender(0).address, ToController::Suspect { endpoints, answer_delay: Default::default() });
        assert_eq!(requests.first(), is_report_expected.then_some(&expected_request));
    }
}

#[test]
fn refusals_of_a_stale_leader_do_not_end_the_process() {
    let mut cluster = admit_peer(2, Some(&create_directory(5)));
    for refusal in [Refusal::Superseded, Refusal::NotAdmitted] {
        cluster.handle_controller_message(
            Time(0),
            create_sender(3),
            FromController::Refused(create_sender(2).peer_id, refusal),
        );
    }
    assert!(cluster.is_ready() && !cluster.needs_restart());
}

/// Runs the timers of `cluster` for 10 s with peer `seed_index` as its seed, and returns the number of pings to it.
fn count_seed_pings(cluster: &mut Cluster, seed_index: u32) -> usize {
    let seed = create_sender(seed_index).address;
    cluster.set_seeds(vec![seed]);
    let mut outputs = Vec::new();
    while let Some(now) = cluster.poll_timeout().filter(|&now| now < Time(0) + Duration::from_secs(10)) {
        outputs.extend(take_outputs(cluster, now));
    }
    let is_seed_ping = |output: &&ClusterOutput| match output {
        ClusterOutput::ToPeer { to, message: ClusterMessage::Ping { .. } } => to.address == seed,
        _ => false,
    };
    outputs.iter().filter(is_seed_ping).count()
}

#[test]
fn only_live_peer_searches_for_a_newer_directory_unless_it_leads() {
    for is_leader in [true, false] {
        let mut cluster = admit_peer(0, Some(&create_directory(1)));
        cluster.set_local_leader(Time(0), is_leader);
        assert_eq!(count_seed_pings(&mut cluster, 1) == 0, is_leader);
        assert_eq!(cluster.needs_seeds(), !is_leader);
    }
}

#[test]
fn few_peers_of_a_large_cluster_search_for_its_leader() {
    let mut directory = create_directory(500);
    let changes = vec![Change::SetState { index: PeerIndex(0), state: PeerState::Down }];
    directory.apply_changes(changes).unwrap();
    let ping_count: usize = (1..500).map(|index| count_seed_pings(&mut admit_peer(index, Some(&directory)), 0)).sum();
    assert!((1..50).contains(&ping_count), "{ping_count} pings");
}

#[test]
fn stored_directory_is_refreshed_with_deltas_before_admission() {
    let stored = create_directory(1000);
    let mut server = admit_peer(1, Some(&stored));
    server.handle_spread_deltas(Time(0), create_deltas(1000, 2..=3000));
    let mut client = create_peer(2);
    client.restore_directory(Time(0), &stored, &Default::default());
    let list_claims = |client: &mut Cluster, now| -> Vec<bool> {
        let requests = list_requests(take_outputs(client, now)).into_iter();
        requests.map(|(_, request)| matches!(request, ToController::Admit(request) if request.has_directory)).collect()
    };
    assert_eq!(list_claims(&mut client, Time(0)), [false]);
    let snapshot_sources = vec![create_sender(1).address];
    let answer = FromController::FetchDirectory { cluster_id: CLUSTER_ID, snapshot_sources };
    client.handle_controller_message(Time(0), create_sender(0), answer);
    while exchange_messages(&mut client, &mut server, Time(0)) {}
    assert_eq!((client.statistics().deltas_applied, server.statistics().snapshot_chunks_served), (2999, 0));
    assert_eq!(list_claims(&mut client, Time(1_000_000)).first(), Some(&true));
}

#[test]
fn request_to_the_leader_of_a_large_cluster_is_repeated_later_than_in_a_small_one() {
    for (peer_count, is_repeated) in [(10, true), (1000, false)] {
        let mut client = create_peer(2);
        take_outputs(&mut client, Time(0));
        let (leader, peer_count) = (Some(create_sender(7).address), Some(peer_count));
        let redirect = FromController::Redirect { leader, controllers: Vec::new(), peer_count };
        client.handle_controller_message(Time(0), create_sender(0), redirect);
        let has_request =
            [0, 300_000, 700_000].map(|micros| !list_requests(take_outputs(&mut client, Time(micros))).is_empty());
        assert_eq!(has_request, [true, is_repeated, true], "{peer_count:?} peers");
    }
}

#[test]
fn restarted_peer_downloads_a_snapshot_only_if_a_second_source_lacks_the_deltas_too() {
    let (stored, mut latest) = (create_directory(1000), create_directory(1000));
    latest.apply_delta(&create_delta(1000, 2)).unwrap();
    for (second_directory, expected_chunk_count) in [(&stored, 0), (&latest, 2)] {
        let [mut first_server, mut second_server] = [&latest, second_directory].map(|start| admit_peer(1, Some(start)));
        second_server.handle_spread_deltas(Time(0), create_deltas(1000, 2..=2));
        let mut client = create_peer(2);
        client.restore_directory(Time(0), &stored, &Default::default());
        let snapshot_sources = [1, 3].map(|index| create_sender(index).address).to_vec();
        let answer = FromController::FetchDirectory { cluster_id: CLUSTER_ID, snapshot_sources };
        client.handle_controller_message(Time(0), create_sender(0), answer);
        exchange_messages(&mut client, &mut first_server, Time(0));
        while exchange_messages(&mut client, &mut second_server, Time(0)) {}
        assert_eq!(client.get_latest_directory(), Some(&latest));
        let chunk_counts = [first_server, second_server].map(|server| server.statistics().snapshot_chunks_served);
        assert_eq!(chunk_counts, [0, expected_chunk_count]);
    }
}

#[test]
fn answers_to_the_previous_owner_of_the_address_are_ignored() {
    for (addressee, is_own) in [(3, false), (2, true)] {
        let (mut cluster, peer_id) = (create_peer(2), create_sender(addressee).peer_id);
        let conflict = FromController::AdmissionConflict { peer_id, current_incarnation: 9 };
        cluster.handle_controller_message(Time(0), create_sender(0), conflict);
        cluster.handle_controller_message(
            Time(0),
            create_sender(0),
            FromController::Refused(peer_id, Refusal::Revoked),
        );
        assert_eq!(cluster.admission_request().replaced_incarnation, is_own.then_some(9));
        assert_eq!(cluster.get_fatal_error().is_some(), is_own);
    }
}

#[test]
fn process_that_an_image_of_the_founder_has_admitted_restarts_in_the_real_directory() {
    let mut real = create_directory(1);
    real.apply_changes(vec![Change::StartGeneration { generation_id: 1 }]).unwrap();
    for (generation_id, is_forked) in [(1, false), (2, true)] {
        let mut own = create_directory(1);
        own.apply_changes(vec![Change::StartGeneration { generation_id }]).unwrap();
        let (mut cluster, mut later) = (admit_peer(0, Some(&own)), real.clone());
        let restart = Change::Restart { index: PeerIndex(0), exchange_key: [9; 32] };
        later.apply_changes(vec![Change::SetFinalId { final_id: [1; 16] }, restart]).unwrap();
        cluster.offer_directory(Time(0), &later, &Default::default());
        assert_eq!((cluster.needs_restart(), cluster.get_fatal_error().is_none()), (is_forked, is_forked));
    }
}

#[test]
fn admission_by_an_image_of_the_founder_is_ignored_after_the_real_directory() {
    let mut real = create_directory(1);
    let restart = Change::Restart { index: PeerIndex(0), exchange_key: [9; 32] };
    real.apply_changes(vec![Change::SetFinalId { final_id: [1; 16] }, restart]).unwrap();
    for (controller_index, expected_error) in [(0, None), (1, Some(&FatalError::Superseded))] {
        let mut cluster = create_peer(0);
        cluster.offer_directory(Time(0), &real, &Default::default());
        cluster.handle_controller_message(Time(0), create_sender(controller_index), create_admission(0));
        assert_eq!(cluster.get_fatal_error(), expected_error);
        assert!(!cluster.is_ready());
    }
}

#[test]
fn storage_peer_repeats_its_admission_to_its_first_seed_and_to_the_peer_that_has_answered() {
    let mut cluster = create_peer(2);
    cluster.set_seeds((100..140).map(|index| create_sender(index).address).collect());
    for _ in 0..5 {
        let now = cluster.poll_timeout().unwrap();
        let redirect = FromController::Redirect { leader: None, controllers: Vec::new(), peer_count: None };
        cluster.handle_controller_message(now, create_sender(139), redirect);
        let requests = list_requests(take_outputs(&mut cluster, now + Duration::from_secs(20)));
        for index in [100, 139] {
            assert!(requests.iter().any(|(address, _)| *address == create_sender(index).address), "{requests:?}");
        }
    }
}

#[test]
fn storage_peer_repeats_its_admission_to_all_given_seeds() {
    let mut cluster = create_peer(2);
    cluster.set_seeds((100..140).map(|index| create_sender(index).address).collect());
    cluster.set_given_seed_count(4);
    for _ in 0..5 {
        let now = cluster.poll_timeout().unwrap();
        let requests = list_requests(take_outputs(&mut cluster, now + Duration::from_secs(20)));
        assert!((100..104).all(|index| requests.iter().any(|(address, _)| *address == create_sender(index).address)));
    }
}

#[test]
fn storage_peer_asks_more_given_seeds_than_the_limit_in_turn() {
    let mut cluster = create_peer(2);
    cluster.set_seeds((100..200).map(|index| create_sender(index).address).collect());
    cluster.set_given_seed_count(64);
    let mut requests = Vec::new();
    for seconds in [0, 20] {
        requests.extend(list_requests(take_outputs(&mut cluster, Time(0) + Duration::from_secs(seconds))));
    }
    assert!((100..164).all(|index| requests.iter().any(|(address, _)| *address == create_sender(index).address)));
}

#[test]
fn storage_peer_repeats_its_admission_to_a_silent_leader_before_a_recovery_gives_it_up() {
    let (mut cluster, leader) = (create_peer(2), Some(create_sender(0).address));
    let redirect = FromController::Redirect { leader, controllers: Vec::new(), peer_count: Some(1000) };
    cluster.handle_controller_message(Time(0), create_sender(1), redirect);
    let mut last_time = Time(0);
    for _ in 0..30 {
        let now = cluster.poll_timeout().unwrap();
        assert!(now - last_time < Duration::from_secs(6), "no request from {last_time:?} to {now:?}");
        if !list_requests(take_outputs(&mut cluster, now)).is_empty() {
            last_time = now;
        }
    }
}

/// Runs `cluster` for 30 s, in which each ping of a listed process is answered. Returns its messages to addresses.
fn list_address_messages(cluster: &mut Cluster, directory: &Directory) -> Vec<(SocketAddr, ClusterMessage)> {
    let mut messages = Vec::new();
    while let Some(now) = cluster.poll_timeout().filter(|&now| now - Time(0) < Duration::from_secs(30)) {
        for output in take_outputs(cluster, now) {
            let ClusterOutput::ToPeer { to, message } = output else { continue };
            messages.extend(to.endpoint.is_none().then(|| (to.address, message.clone())));
            let ClusterMessage::Ping { timestamp, version, is_reliable } = message else { continue };
            if let Some(endpoint) = to.endpoint.filter(|&endpoint| directory.is_live(endpoint)) {
                let (is_listed, is_isolated, has_quorum) = (true, false, true);
                let pong = ClusterMessage::Pong { timestamp, version, is_reliable, is_listed, is_isolated, has_quorum };
                cluster.handle_peer_message(now, create_sender(endpoint.index.0), pong);
            }
        }
        cluster.flush(now);
    }
    messages
}

#[test]
fn peer_without_a_live_controller_or_primary_becomes_isolated_and_asks_for_a_newer_directory() {
    let mut directory = create_directory(1000);
    directory.apply_changes(vec![Change::SetState { index: PeerIndex(0), state: PeerState::Down }]).unwrap();
    let mut cluster = admit_peer(2, Some(&directory));
    list_address_messages(&mut cluster, &directory);
    assert!(!cluster.is_ready());
    assert!(cluster.statistics().catch_up_requests > 0);
}

/// Returns peer `index` after a restart with the stored `directory`.
fn restart_peer(index: u32, directory: &Directory) -> Cluster {
    let mut cluster = create_peer_of_cluster(index, Some(CLUSTER_ID));
    cluster.restore_directory(Time(0), directory, &Default::default());
    cluster
}

#[test]
fn first_request_of_a_restarted_peer_names_its_predecessor_and_its_repetition_has_one_remote_recipient() {
    let mut cluster = restart_peer(42, &create_directory(1000));
    cluster.set_seeds(vec![create_sender(1).address, create_sender(2).address]);
    for now in [Time(0), Time(900_000)] {
        let mut requests = list_requests(take_outputs(&mut cluster, now));
        requests.retain(|(address, _)| *address != create_sender(42).address);
        let [(_, ToController::Admit(request))] = &requests[..] else { panic!("{requests:?}") };
        assert_eq!(request.replaced_incarnation, Some(1));
    }
}

#[test]
fn backoff_of_a_restarted_member_grows_with_its_directory() {
    for (peer_count, delay_seconds) in [(270, 1..=3), (15_000, 8..=23)] {
        let (directory, controller) = (create_directory(peer_count), create_sender(1));
        let admission = AdmissionRequest { is_storage: false, ..create_peer(42).admission_request().clone() };
        let options =
            ClusterOptions { peer_id: create_sender(42).peer_id, admission, seeds: Vec::new(), random_seed: 1 };
        let mut cluster = Cluster::new(Time(0), options);
        cluster.restore_directory(Time(0), &directory, &Default::default());
        let (leader, controllers) = (Some(create_sender(0).address), vec![controller.address]);
        let redirect = FromController::Redirect { leader, controllers, peer_count: Some(peer_count) };
        cluster.handle_controller_message(Time(0), controller, redirect);
        // Every request is lost.
        let times = (0..1200).map(|step| Time(step * 100_000));
        let times = Vec::from_iter(times.filter(|&now| !list_requests(take_outputs(&mut cluster, now)).is_empty()));
        let max_delay = times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
        assert!(delay_seconds.contains(&max_delay.as_secs()), "{max_delay:?} with {peer_count} peers");
    }
}

/// Admits peer 99 of 1,000 in version 3, lets the leader refer it, and runs the peers at `running_indexes` for `duration`.
/// Returns whether peer 99 has that version, and the links that have carried a request for the directory.
fn catch_up_through_ancestors(running_indexes: &[u32], duration: Duration) -> (bool, Vec<(u32, u32)>) {
    let directory = create_directory(1000);
    let mut peers = BTreeMap::from_iter(running_indexes.iter().map(|&index| (index, restart_peer(index, &directory))));
    let mut leader = admit_peer(0, Some(&directory));
    leader.handle_spread_deltas(Time(0), create_deltas(1000, 2..=3));
    let mut client = restart_peer(99, &directory);
    let mut admitted = create_admission(99);
    if let FromController::Admitted { endpoint, .. } = &mut admitted {
        endpoint.incarnation = 3;
    }
    client.handle_controller_message(Time(0), create_sender(0), admitted);
    take_outputs(&mut client, Time(0));
    client.handle_peer_message(Time(0), create_sender(0), ClusterMessage::Referral { sources: Vec::new() });
    peers.extend([(0, leader), (99, client)]);
    let mut links = Vec::new();
    for now in (0..duration.as_millis() as u64).step_by(10).map(|millis| Time(millis * 1000)) {
        for index in Vec::from_iter(peers.keys().copied()) {
            for output in take_outputs(peers.get_mut(&index).unwrap(), now) {
                let ClusterOutput::ToPeer { to, message } = output else { continue };
                let receiver = (0..1000).find(|&other| create_sender(other).address == to.address).unwrap();
                if matches!(message, ClusterMessage::RequestDirectory { .. }) && !links.contains(&(index, receiver)) {
                    links.push((index, receiver));
                }
                peers
                    .get_mut(&receiver)
                    .into_iter()
                    .for_each(|peer| peer.handle_peer_message(now, create_sender(index), message.clone()));
            }
        }
    }
    (peers[&99].get_latest_directory().unwrap().version() == 3, links)
}

#[test]
fn referred_peer_gets_its_admission_through_ancestors_that_are_behind_too() {
    let links = vec![(99, 92), (92, 90), (90, 10), (10, 0)];
    assert_eq!(catch_up_through_ancestors(&[92, 90, 10], Duration::from_secs(1)), (true, links));
}

#[test]
fn silent_ancestors_are_passed_over() {
    let links = vec![(99, 92), (99, 90), (90, 10), (90, 0)];
    assert_eq!(catch_up_through_ancestors(&[90], Duration::from_secs(4)), (true, links));
}

#[test]
fn peer_with_a_current_directory_follows_the_first_referral() {
    let (mut cluster, mut admitted) = (create_peer(99), create_admission(99));
    cluster.offer_directory(Time(0), &create_directory(1000), &Default::default());
    if let FromController::Admitted { endpoint, .. } = &mut admitted {
        endpoint.incarnation = 3;
    }
    cluster.handle_controller_message(Time(0), create_sender(0), admitted);
    take_outputs(&mut cluster, Time(0));
    let address = create_sender(500).address;
    cluster.handle_peer_message(Time(0), create_sender(0), ClusterMessage::Referral { sources: vec![address] });
    let outputs = take_outputs(&mut cluster, Time(0));
    assert!(matches!(&outputs[..], [ClusterOutput::ToPeer { to, .. }] if to.address == address), "{outputs:?}");
}

fn create_large_directory() -> Directory {
    let mut directory = create_directory(15_000);
    let changes = vec![
        Change::ActivateVersion { version: 6 },
        Change::SetControllers { controllers: (0..7).map(PeerIndex).collect() },
    ];
    directory.apply_changes(changes).unwrap();
    directory
}

fn restart_member(index: u32, directory: &Directory) -> Cluster {
    let mut cluster = restart_peer(index, directory);
    cluster.pace_admission();
    cluster
}

/// Runs `cluster` from `start_time` to `end_time` at its own deadlines. Each sampled peer answers with the next of `answers`, and
/// the controllers are silent. Returns the times and the remote recipients of the requests for admission.
fn run_admission(
    cluster: &mut Cluster,
    (start_time, end_time): (Time, Time),
    mut answers: impl Iterator<Item = Option<bool>>,
) -> Vec<(Time, SocketAddr)> {
    let (mut now, mut requests) = (start_time, Vec::new());
    while now <= end_time {
        for output in take_outputs(cluster, now) {
            match output {
                ClusterOutput::ToPeer { message: ClusterMessage::QueryAdmission, .. } => {
                    if let Some(is_admitted) = answers.next().unwrap() {
                        let answer = ClusterMessage::AdmissionStatus { is_admitted };
                        cluster.handle_peer_message(now, create_sender(7), answer);
                    }
                }
                ClusterOutput::ToController { to, .. } if to.address != cluster.admission_request().address => {
                    requests.push((now, to.address));
                }
                _ => {}
            }
        }
        if !cluster.needs_flush(now) {
            now = cluster.poll_timeout().unwrap();
        }
    }
    requests
}

#[test]
fn restarted_members_send_silent_controllers_a_constant_rate_of_requests() {
    let directory = create_large_directory();
    // The members are a tenth of the directory, so their share of 2,500 requests a second is 250.
    for answer in [Some(false), None] {
        let run_member = |index| {
            run_admission(
                &mut restart_member(index, &directory),
                (Time(0), Time(11_999_999)),
                std::iter::repeat(answer),
            )
        };
        let mut counts = BTreeMap::<_, u32>::new();
        let mut recipient_counts = BTreeMap::<_, u32>::new();
        for (time, address) in (100..1600).flat_map(run_member) {
            *counts.entry(time.0 / 1_000_000).or_default() += 1;
            *recipient_counts.entry(address).or_default() += 1;
        }
        assert!(counts.values().all(|&count| count <= 320), "{counts:?}");
        assert!(counts.range(..6).map(|(_, count)| count).sum::<u32>() >= 1500, "{counts:?}");
        assert!(recipient_counts.values().all(|&count| count <= 600), "{recipient_counts:?}");
    }
}

#[test]
fn member_that_restarts_alone_asks_the_leader_after_one_round_trip() {
    let (directory, answers) = (create_large_directory(), [Some(true), None, Some(true), Some(true)]);
    let requests = run_admission(&mut restart_member(42, &directory), (Time(0), Time(0)), answers.into_iter());
    assert_eq!(requests, [(Time(0), create_sender(0).address)]);
}

#[test]
fn delay_of_a_restarted_member_follows_the_share_of_waiting_peers() {
    let directory = create_large_directory();
    let get_first_time = |index| {
        let answers = [Some(false), Some(true), Some(true), Some(true)].into_iter().cycle();
        run_admission(&mut restart_member(index, &directory), (Time(0), Time(6_000_000)), answers)[0].0
    };
    let last_time = (100..200).map(get_first_time).max().unwrap();
    assert!((1_200_000..=1_500_000).contains(&last_time.0), "{last_time:?}");
}

#[test]
fn paced_member_follows_one_redirect_and_answers_the_leader_at_once() {
    let (directory, answers) = (create_large_directory(), std::iter::repeat(Some(false)));
    let mut cluster = restart_member(42, &directory);
    let steps = (0..=60).map(|step| Time(step * 100_000));
    let mut times = steps.filter(|&now| !run_admission(&mut cluster, (now, now), answers.clone()).is_empty());
    let mut now = times.next().unwrap();
    let controllers = Vec::from_iter((0..7).map(|index| create_sender(index).address));
    for (leader_index, expected_count) in [(3, 1), (4, 0)] {
        let (leader, controllers) = (Some(controllers[leader_index]), controllers.clone());
        let redirect = FromController::Redirect { leader, controllers, peer_count: Some(15_000) };
        cluster.handle_controller_message(now, create_sender(1), redirect);
        let period = (now, now + Duration::from_secs(1));
        let requests = run_admission(&mut cluster, period, answers.clone());
        assert_eq!(requests, vec![(now, leader.unwrap()); expected_count]);
        now = period.1;
    }
    cluster.handle_controller_message(now, create_sender(4), FromController::Ping);
    let requests = list_requests(take_outputs(&mut cluster, now));
    assert!(requests.iter().any(|(_, request)| matches!(request, ToController::Admit(_))), "{requests:?}");
}

#[test]
fn member_whose_address_has_changed_is_not_paced() {
    let mut directory = create_large_directory();
    let Sender { peer_id, exchange_key, .. } = create_sender(42);
    let (index, address, host, site_name) = (PeerIndex(42), create_sender(20_000).address, HostId(4), "main".into());
    let change = Change::Admit { index, peer_id, address, site_name, host, exchange_key, is_storage: true };
    directory.apply_changes(vec![change]).unwrap();
    let requests = run_admission(&mut restart_member(42, &directory), (Time(0), Time(0)), std::iter::empty());
    assert_eq!(requests, [(Time(0), create_sender(0).address)]);
}

#[test]
fn silence_doubles_the_delay_of_a_paced_member_until_a_sample_has_no_waiting_peer() {
    let mut cluster = restart_member(42, &create_large_directory());
    let requests = run_admission(&mut cluster, (Time(0), Time(50_000_000)), std::iter::repeat(Some(false)));
    let mut times = Vec::from_iter(requests.iter().map(|&(time, _)| time));
    times.dedup();
    assert_eq!(Vec::from_iter(times.windows(2).map(|pair| (pair[1] - pair[0]).as_secs())), [12, 24]);
    let requests = run_admission(&mut cluster, (Time(50_000_000), Time(52_000_000)), std::iter::repeat(Some(true)));
    assert!(!requests.is_empty());
}

#[test]
fn paced_member_reports_no_silent_neighbor_while_the_others_wait() {
    // The interval of the reports is 20 s, and the other peers need 6 s.
    let get_first_report_time = |index| {
        let mut cluster = restart_member(index, &create_large_directory());
        run_admission(&mut cluster, (Time(0), Time(6_000_000)), std::iter::repeat(Some(false)));
        cluster.handle_controller_message(Time(6_000_000), create_sender(0), create_admission(index));
        let is_suspicion = |(_, request): &(_, ToController)| matches!(request, ToController::Suspect { .. });
        (60..400).map(|step| Time(step * 100_000)).find(|&now| {
            cluster.suspect_peer(now, create_sender(50).endpoint.unwrap(), Duration::ZERO);
            list_requests(take_outputs(&mut cluster, now)).iter().any(is_suspicion)
        })
    };
    let first_time = (100..120).map(get_first_report_time).min().unwrap();
    assert!(first_time >= Some(Time(12_000_000)), "{first_time:?}");
}
