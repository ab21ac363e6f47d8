//! Devices under the faults that random seeds reach too seldom, and what their checker cannot demand.

use std::time::Duration;

use listcast_edge::{
    ConnectOptions, Delivery, DeviceCommand, DeviceEvent, MAX_SUBSCRIPTION_COUNT, Publication, Subscribe, Will,
    get_device_id,
};
use listcast_group::device::{DeviceAction, DeviceCall};
use listcast_group::{ErrorCode, Event, GapReason, GroupName, Operation, Response, Sequence};
use listcast_sim::check::{PERMANENT_GROUP, Violation, check_device_progress};
use listcast_sim::devices::ConnectionNumber;
use listcast_sim::history::PeerNumber;
use listcast_sim::{DiskCondition, Fault, Partition, RunConfiguration, Simulation};

use crate::support::*;

const EDGES: [PeerNumber; 2] = [7, 8];

fn parse_name(name: &str) -> GroupName {
    name.parse().unwrap()
}

fn get_group() -> GroupName {
    parse_name(PERMANENT_GROUP)
}

fn call_group(
    simulation: &mut Simulation,
    group: GroupName,
    operation: Operation,
) -> Result<Result<Response, ErrorCode>, Violation> {
    Ok(simulation.complete_device_group_call(SENDER, group, operation)?.unwrap().map_err(|error| error.code))
}

fn start_with_group(adjust: fn(&mut RunConfiguration)) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(1, 4, adjust)?;
    call_group(&mut simulation, get_group(), Operation::Create { members: Vec::new(), is_open: false })?.unwrap();
    Ok(simulation)
}

/// Lets time pass until `connection` has had an event that `select` accepts, and returns the result for the last one.
#[track_caller]
fn wait_for_event<T>(
    simulation: &mut Simulation,
    connection: ConnectionNumber,
    select: impl Fn(&DeviceEvent) -> Option<T>,
) -> Result<T, Violation> {
    let find_event =
        |simulation: &Simulation| simulation.get_history().devices.iter_events(connection).rev().find_map(&select);
    simulation.wait_until(SECOND * 20, |simulation| find_event(simulation).is_some())?;
    let events = Vec::from_iter(simulation.get_history().devices.iter_events(connection));
    Ok(find_event(simulation).unwrap_or_else(|| panic!("the expected event is not among {events:?}")))
}

/// Returns the connection, and the number of the session's filters.
fn connect(
    simulation: &mut Simulation,
    edge: PeerNumber,
    options: ConnectOptions,
) -> Result<(ConnectionNumber, usize), Violation> {
    let connection = simulation.connect_device(edge, options).unwrap();
    let count_filters = |event: &_| {
        if let DeviceEvent::Connected { subscriptions, .. } = event { Some(subscriptions.len()) } else { None }
    };
    Ok((connection, wait_for_event(simulation, connection, count_filters)?))
}

fn create_options(session: &str) -> ConnectOptions {
    ConnectOptions { expiry: Some(RunConfiguration::LONG_RETENTION), ..ConnectOptions::new(parse_name(session)) }
}

fn create_token(simulation: &Simulation) -> u64 {
    simulation.get_history().devices.items.len() as u64
}

fn subscribe(
    simulation: &mut Simulation,
    connection: ConnectionNumber,
    request: Subscribe,
) -> Result<Result<Sequence, ErrorCode>, Violation> {
    let token = create_token(simulation);
    simulation
        .send_device_command(connection, DeviceCommand::Subscribe(token, Subscribe { options: token, ..request }));
    wait_for_event(simulation, connection, |event| match event {
        DeviceEvent::Subscribed(next, result) if *next == token => Some(result.clone().map_err(|error| error.code)),
        _ => None,
    })
}

fn connect_subscriber(
    simulation: &mut Simulation,
    edge: PeerNumber,
    options: ConnectOptions,
) -> Result<ConnectionNumber, Violation> {
    let (connection, _) = connect(simulation, edge, options)?;
    subscribe(simulation, connection, Subscribe::new(get_group(), "#"))?.unwrap();
    Ok(connection)
}

fn publish(
    simulation: &mut Simulation,
    connection: ConnectionNumber,
    publication: Publication,
) -> Result<Result<Sequence, ErrorCode>, Violation> {
    let token = create_token(simulation);
    let properties = vec![("number".into(), token.to_string())];
    simulation
        .send_device_command(connection, DeviceCommand::Publish(token, Publication { properties, ..publication }));
    wait_for_event(simulation, connection, |event| match event {
        DeviceEvent::Published(next, result) if *next == token => Some(result.clone().map_err(|error| error.code)),
        _ => None,
    })
}

fn send_from_peer(simulation: &mut Simulation, message_count: usize) -> TestResult {
    (0..message_count).try_for_each(|_| {
        let payload = format!("{:1000}", simulation.get_history().devices.calls.len()).into();
        call_group(simulation, get_group(), Operation::Send { payload, idempotency_key: None })
            .map(|result| drop(result.unwrap()))
    })
}

fn wait_for_closing(
    simulation: &mut Simulation,
    connection: ConnectionNumber,
) -> Result<Result<(), ErrorCode>, Violation> {
    wait_for_event(simulation, connection, |event| match event {
        DeviceEvent::Closed(result) => Some(result.clone().map_err(|error| error.code)),
        _ => None,
    })
}

fn disconnect(simulation: &mut Simulation, connection: ConnectionNumber, discards_will: bool) -> TestResult {
    simulation.send_device_command(connection, DeviceCommand::Disconnect { discards_will, expiry: None });
    wait_for_closing(simulation, connection).map(Result::unwrap)
}

/// Describes each delivery of `connection` in one word.
fn describe_deliveries(simulation: &Simulation, connection: ConnectionNumber) -> String {
    let words = simulation.get_history().devices.iter_events(connection).filter_map(|event| match event {
        DeviceEvent::Delivery(_, _, Delivery::Message(message, _)) if message.headers.subject.is_empty() => {
            Some(message.sequence.to_string())
        }
        DeviceEvent::Delivery(_, _, Delivery::Message(message, _)) => Some(message.headers.subject.clone()),
        DeviceEvent::Delivery(_, _, Delivery::Value(value, _)) => {
            Some(format!("{}={}", value.headers.subject, value.sequence))
        }
        DeviceEvent::Delivery(_, _, Delivery::Gap { first_sequence, last_sequence, reason }) => {
            Some(format!("{reason:?}:{first_sequence}-{last_sequence}"))
        }
        DeviceEvent::Delivery(_, _, Delivery::Removed { last_sequence }) => {
            Some(format!("removed:{}", last_sequence.unwrap_or(0)))
        }
        _ => None,
    });
    Vec::from_iter(words).join(" ")
}

#[track_caller]
fn expect_deliveries(
    simulation: &mut Simulation,
    connection: ConnectionNumber,
    delay: Duration,
    expected: &str,
) -> TestResult {
    simulation.advance_time(delay)?;
    assert_eq!(describe_deliveries(simulation, connection), expected);
    Ok(())
}

fn create_will(subject: &str, delay: Duration) -> Option<Will> {
    Some(Will { publication: Publication::new(get_group(), subject, subject.to_owned()), delay, token: None })
}

fn isolate_peer(peer: PeerNumber) -> Partition {
    Partition { is_symmetric: true, ..block_links(peer, 0..=EDGES[1]) }
}

#[test]
fn device_resumes_at_another_edge_after_its_edge_is_killed() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let first = connect_subscriber(&mut simulation, EDGES[0], create_options("phone"))?;
    send_from_peer(&mut simulation, 2)?;
    expect_deliveries(&mut simulation, first, SECOND, "1 2")?;
    simulation.apply_fault(Fault::Kill(EDGES[0]))?;
    send_from_peer(&mut simulation, 3)?;
    let (second, filter_count) = connect(&mut simulation, EDGES[1], create_options("phone"))?;
    assert_eq!(filter_count, 1);
    expect_deliveries(&mut simulation, second, SECOND, "3 4 5")?;
    assert!(
        matches!(call_group(&mut simulation, get_group(), Operation::Describe)?, Ok(Response::Group(info)) if info.retained_message_count == 0)
    );
    simulation.check_convergence()
}

#[test]
fn edge_attaches_again_after_a_failover_and_a_split() -> TestResult {
    let mut simulation = start_with_group(|configuration| configuration.settings.peers_per_shard = 3)?;
    let connection = connect_subscriber(&mut simulation, EDGES[0], create_options("phone"))?;
    let count_shards = |simulation: &Simulation| simulation.find_newest_directory().unwrap().shard_count();
    let shard_count = count_shards(&simulation);
    simulation.apply_fault(Fault::Kill(simulation.find_primary(GROUP).unwrap()))?;
    send_from_peer(&mut simulation, 1)?;
    expect_deliveries(&mut simulation, connection, SECOND * 2, "1")?;
    simulation.heal_faults()?;
    (0..8).try_for_each(|_| simulation.add_peer(true).map(drop))?;
    assert!(simulation.wait_until(SECOND * 60, |simulation| count_shards(simulation) > shard_count)?);
    simulation.wait_until_healthy()?;
    // A multicast brings this one, because no poll follows within the delay.
    send_from_peer(&mut simulation, 1)?;
    expect_deliveries(&mut simulation, connection, MILLISECOND * 40, "1 2")?;
    assert_eq!(connect(&mut simulation, EDGES[1], create_options("phone"))?.1, 1);
    assert_eq!(wait_for_closing(&mut simulation, connection)?, Err(ErrorCode::TakenOver));
    simulation.check_convergence()
}

#[test]
fn delayed_publication_of_an_old_edge_follows_none_of_a_later_connection() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let observer = connect_subscriber(&mut simulation, SENDER, create_options("observer"))?;
    let (old, _) = connect(&mut simulation, EDGES[0], create_options("phone"))?;
    simulation.apply_fault(Fault::SetDelay(EDGES[0], MILLISECOND * 400))?;
    simulation.send_device_command(old, DeviceCommand::Publish(1, Publication::new(get_group(), "old", "old")));
    let (new, _) = connect(&mut simulation, EDGES[1], create_options("phone"))?;
    assert_eq!(publish(&mut simulation, new, Publication::new(get_group(), "new", "new"))?, Ok(1));
    expect_deliveries(&mut simulation, observer, SECOND * 3, "new")?;
    simulation.check_convergence()
}

#[test]
fn publication_that_times_out_cancels_the_later_ones() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let (connection, _) = connect(&mut simulation, EDGES[0], create_options("phone"))?;
    apply_faults(
        &mut simulation,
        STORAGE_PEERS.map(|peer| Fault::SetDiskCondition(peer, DiskCondition::Delayed(SECOND * 11))),
    )?;
    for (token, payload) in [(1, "first"), (2, "second")] {
        simulation
            .send_device_command(connection, DeviceCommand::Publish(token, Publication::new(get_group(), "", payload)));
    }
    assert_eq!(wait_for_closing(&mut simulation, connection)?, Err(ErrorCode::Unavailable));
    let events = Vec::from_iter(simulation.get_history().devices.iter_events(connection));
    assert!(
        matches!(events[1..], [DeviceEvent::Published(1, Err(error)), DeviceEvent::Closed(Err(cause))] if error == cause),
        "{events:?}"
    );
    simulation.check_convergence()?;
    let info = call_group(&mut simulation, get_group(), Operation::Describe)?;
    assert!(matches!(info, Ok(Response::Group(info)) if info.last_sequence <= 1));
    Ok(())
}

#[test]
fn pipelined_publications_share_commits_and_wait_for_their_group() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let (connection, _) = connect(&mut simulation, EDGES[0], create_options("phone"))?;
    let condition = DiskCondition::Delayed(MILLISECOND * 100);
    apply_faults(&mut simulation, STORAGE_PEERS.map(|peer| Fault::SetDiskCondition(peer, condition)))?;
    // The first is alone in its round. The second creates its group, and the third is too large.
    for token in 0..100 {
        let group = if token % 2 == 0 { get_group() } else { parse_name("device/1") };
        let payload = if token == 2 { "x".repeat(5000) } else { token.to_string() };
        let publication =
            Publication { is_retained: token == 1, creates_group: true, ..Publication::new(group, "", payload) };
        simulation.send_device_command(connection, DeviceCommand::Publish(token, publication));
    }
    simulation.advance_time(SECOND * 3)?;
    let answers = simulation.get_history().devices.iter_events(connection).filter_map(|event| match event {
        DeviceEvent::Published(token, result) => Some((*token, result.as_ref().ok().copied())),
        _ => None,
    });
    let expected =
        (0..100).map(|token| (token, (token != 2).then_some(token / 2 + u64::from(token == 0 || token % 2 == 1))));
    assert_eq!(Vec::from_iter(answers), Vec::from_iter(expected));
    simulation.check_convergence()
}

#[test]
fn disconnect_confirms_no_ack_that_follows_its_own_will() -> TestResult {
    let mut simulation = start_with_group(|configuration| configuration.settings.initial_shard_count = 8)?;
    let primary = simulation.find_primary_of_name(&get_group()).unwrap();
    let session = (0..100)
        .map(|index| index.to_string())
        .find(|name| simulation.find_primary_of_name(&parse_name(name)) != Some(primary));
    let options = ConnectOptions { will: create_will("will", Duration::ZERO), ..create_options(&session.unwrap()) };
    let connection = connect_subscriber(&mut simulation, EDGES[0], options)?;
    send_from_peer(&mut simulation, 1)?;
    expect_deliveries(&mut simulation, connection, MILLISECOND * 100, "1")?;
    // The release succeeds at once. The ack and the will wait for the next primary, which the edge learns of late.
    simulation.apply_fault(Fault::Kill(primary))?;
    simulation.send_device_command(connection, DeviceCommand::Disconnect { discards_will: false, expiry: None });
    simulation.advance_time(MILLISECOND)?;
    simulation.apply_fault(Fault::SetDelay(EDGES[0], MILLISECOND * 300))?;
    assert_eq!(wait_for_closing(&mut simulation, connection)?, Err(ErrorCode::TakenOver));
    simulation.check_convergence()
}

#[test]
fn delayed_ack_of_an_old_edge_skips_no_message_of_a_new_filter() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let (old, _) = connect(&mut simulation, EDGES[0], create_options("phone"))?;
    subscribe(&mut simulation, old, Subscribe::new(get_group(), "a"))?.unwrap();
    simulation.advance_time(SECOND)?;
    // The old edge gets the multicasts at once, and the answers that show its takeover late.
    simulation.apply_fault(Fault::SetDelay(EDGES[0], MILLISECOND * 300))?;
    let (new, _) = connect(&mut simulation, EDGES[1], create_options("phone"))?;
    subscribe(&mut simulation, new, Subscribe::new(get_group(), "#"))?.unwrap();
    simulation.set_device_acknowledging(new, false);
    send_from_peer(&mut simulation, 1)?;
    simulation.advance_time(SECOND * 3)?;
    let (last, _) = connect(&mut simulation, EDGES[1], create_options("phone"))?;
    expect_deliveries(&mut simulation, last, SECOND, "1")?;
    simulation.check_convergence()
}

#[test]
fn removed_device_gets_no_later_message_from_the_multicasts_of_its_edge() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let member = connect_subscriber(&mut simulation, EDGES[0], create_options("member"))?;
    let banned = connect_subscriber(&mut simulation, EDGES[0], create_options("banned"))?;
    send_from_peer(&mut simulation, 1)?;
    simulation.apply_fault(Fault::SetDelay(EDGES[0], MILLISECOND * 300))?;
    let removal = Operation::Leave { peer: Some(get_device_id(&parse_name("banned"))) };
    assert_eq!(call_group(&mut simulation, get_group(), removal)?, Ok(Response::Left { last_sequence: 1 }));
    send_from_peer(&mut simulation, 2)?;
    expect_deliveries(&mut simulation, member, SECOND * 3, "1 2 3")?;
    expect_deliveries(&mut simulation, banned, SECOND, "1 removed:1")?;
    assert_eq!(connect(&mut simulation, EDGES[1], create_options("banned"))?.1, 0);
    simulation.check_convergence()
}

#[test]
fn slow_device_delays_no_other_and_is_served_later_from_its_cursor() -> TestResult {
    let mut simulation =
        start_with_group(|configuration| configuration.lowered_thresholds = vec![listcast_wire::ThresholdKind::Scan])?;
    let fast = connect_subscriber(&mut simulation, EDGES[0], create_options("fast"))?;
    let slow = connect_subscriber(&mut simulation, EDGES[0], ConnectOptions { window: 2, ..create_options("slow") })?;
    simulation.set_device_acknowledging(slow, false);
    send_from_peer(&mut simulation, 8)?;
    expect_deliveries(&mut simulation, fast, MILLISECOND * 40, "1 2 3 4 5 6 7 8")?;
    expect_deliveries(&mut simulation, slow, SECOND, "1 2")?;
    assert_eq!(simulation.get_counter(EDGES[0], "edge_fetch_count"), 0);
    simulation.send_device_command(slow, DeviceCommand::Unsubscribe(0, get_group(), "#".into()));
    simulation.advance_time(SECOND)?;
    send_from_peer(&mut simulation, 1)?;
    simulation.set_device_acknowledging(slow, true);
    expect_deliveries(&mut simulation, slow, SECOND, "1 2 3 4 5 6 7 8")?;
    assert!(
        simulation.get_history().devices.iter_events(slow).any(|event| *event == DeviceEvent::Unsubscribed(0, Some(8)))
    );
    assert!(simulation.get_counter(EDGES[0], "edge_fetch_count") > 0);
    simulation.check_convergence()
}

#[test]
fn poll_repairs_a_lost_last_multicast_with_one_fetch_for_all_devices() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let connections =
        ["a", "b", "c"].map(|name| connect_subscriber(&mut simulation, EDGES[0], create_options(name)).unwrap());
    simulation.advance_time(SECOND)?;
    // The partition is too short for the edge to be marked down, which would give it a new route table.
    simulation.apply_fault(Fault::AddPartition(isolate_peer(EDGES[0])))?;
    send_from_peer(&mut simulation, 1)?;
    simulation.advance_time(MILLISECOND * 20)?;
    simulation.heal_faults()?;
    simulation.advance_time(SECOND * 2)?;
    connections
        .into_iter()
        .try_for_each(|connection| expect_deliveries(&mut simulation, connection, Duration::ZERO, "1"))?;
    assert_eq!(simulation.get_counter(EDGES[0], "edge_fetch_count"), 1);
    simulation.check_convergence()
}

#[test]
fn device_catches_up_from_sealed_segments() -> TestResult {
    let mut simulation = start_with_group(|configuration| {
        configuration.enable_sealing(1000);
        configuration.storage_size_shift = 14;
    })?;
    let first = connect_subscriber(&mut simulation, EDGES[0], create_options("phone"))?;
    disconnect(&mut simulation, first, true)?;
    let (sender, _) = connect(&mut simulation, EDGES[0], create_options("sender"))?;
    for subject in ["a", "b", "c"] {
        publish(&mut simulation, sender, Publication::new(get_group(), subject, subject.repeat(1000)))?.unwrap();
    }
    assert!(simulation.wait_until(SECOND * 30, |simulation| simulation.list_sealed_segments().len() == 3)?);
    simulation.wait_until_segments_settle()?;
    // The backups turn their last messages into rows at a deferred checkpoint.
    simulation.advance_time(SECOND * 20)?;
    STORAGE_PEERS.for_each(|peer| simulation.lose_named_rows(peer, &get_group(), b'm'));
    simulation.heal_faults()?;
    simulation.advance_time(SECOND * 20)?;
    let (second, _) = connect(&mut simulation, EDGES[1], create_options("phone"))?;
    expect_deliveries(&mut simulation, second, SECOND * 20, "a b c")?;
    assert!(STORAGE_PEERS.map(|peer| simulation.get_counter(peer, "shard_sealed_read_count")).sum::<u64>() > 0);
    Ok(())
}

#[test]
fn absent_device_gets_a_gap_and_an_expired_session_leaves_its_groups() -> TestResult {
    let mut simulation = start_with_group(|configuration| configuration.settings.retention = SECOND * 5)?;
    let temporary_group = parse_name("device/temporary");
    let first = connect_subscriber(
        &mut simulation,
        EDGES[0],
        ConnectOptions { expiry: Some(SECOND * 60), ..create_options("phone") },
    )?;
    subscribe(&mut simulation, first, Subscribe::new(temporary_group.clone(), "#"))?.unwrap();
    disconnect(&mut simulation, first, true)?;
    send_from_peer(&mut simulation, 2)?;
    simulation.advance_time(SECOND * 30)?;
    assert!(STORAGE_PEERS.map(|peer| simulation.get_counter(peer, "shard_archived_recipients")).sum::<u64>() > 0);
    send_from_peer(&mut simulation, 1)?;
    let (second, _) =
        connect(&mut simulation, EDGES[1], ConnectOptions { expiry: Some(SECOND * 30), ..create_options("phone") })?;
    expect_deliveries(&mut simulation, second, SECOND * 2, "Expired:1-2 3")?;
    simulation.apply_fault(Fault::Kill(EDGES[1]))?;
    let count_members = |simulation: &mut Simulation, group: &GroupName| match call_group(
        simulation,
        group.clone(),
        Operation::Describe,
    )
    .unwrap()
    {
        Ok(Response::Group(info)) => Some(info.member_count),
        _ => None,
    };
    for (delay, expected) in [(35, [Some(1), Some(1)]), (25, [Some(0), None])] {
        simulation.advance_time(SECOND * delay)?;
        assert_eq!([&get_group(), &temporary_group].map(|group| count_members(&mut simulation, group)), expected);
    }
    assert_eq!(connect(&mut simulation, EDGES[0], create_options("phone"))?.1, 0);
    simulation.check_convergence()
}

#[test]
fn will_is_sent_once_after_its_delay_unless_it_is_cancelled() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let observer = connect_subscriber(&mut simulation, SENDER, create_options("observer"))?;
    let connect_with_will = |simulation: &mut Simulation, subject, delay| {
        connect(simulation, EDGES[0], ConnectOptions { will: create_will(subject, delay), ..create_options("phone") })
            .map(|next| next.0)
    };
    let discarded = connect_with_will(&mut simulation, "discarded", Duration::ZERO)?;
    disconnect(&mut simulation, discarded, true)?;
    let cancelled = connect_with_will(&mut simulation, "cancelled", SECOND * 5)?;
    disconnect(&mut simulation, cancelled, false)?;
    simulation.advance_time(SECOND * 4)?;
    connect_with_will(&mut simulation, "replaced", Duration::ZERO)?;
    let delayed = connect_with_will(&mut simulation, "delayed", SECOND * 5)?;
    disconnect(&mut simulation, delayed, false)?;
    expect_deliveries(&mut simulation, observer, SECOND * 4, "replaced")?;
    expect_deliveries(&mut simulation, observer, SECOND * 2, "replaced delayed")?;
    connect_with_will(&mut simulation, "killed", Duration::ZERO)?;
    let faults = [EDGES[0], simulation.find_primary(GROUP).unwrap()].map(Fault::Kill);
    apply_faults(&mut simulation, faults)?;
    expect_deliveries(&mut simulation, observer, SECOND * 9, "replaced delayed")?;
    expect_deliveries(&mut simulation, observer, SECOND * 30, "replaced delayed killed")?;
    simulation.check_convergence()
}

#[test]
fn edge_that_returns_after_the_will_closes_its_device() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let observer = connect_subscriber(&mut simulation, SENDER, create_options("observer"))?;
    let (paused, _) = connect(
        &mut simulation,
        EDGES[0],
        ConnectOptions { will: create_will("offline", Duration::ZERO), ..create_options("phone") },
    )?;
    simulation.apply_fault(Fault::Pause(EDGES[0]))?;
    expect_deliveries(&mut simulation, observer, SECOND * 25, "offline")?;
    simulation.apply_fault(Fault::Resume(EDGES[0]))?;
    assert!(wait_for_closing(&mut simulation, paused)?.is_err());
    simulation.check_convergence()
}

#[test]
fn subscriber_gets_the_current_values_and_members_get_every_replaced_one() -> TestResult {
    let mut simulation = start_cluster(1, 4, |_| {})?;
    let group = parse_name("device/values");
    let (sender, _) = connect(&mut simulation, EDGES[0], create_options("sender"))?;
    let create_value = |subject: &str, payload: &'static str| Publication {
        is_retained: true,
        creates_group: true,
        ..Publication::new(group.clone(), subject, payload)
    };
    assert_eq!(
        publish(&mut simulation, sender, Publication::new(group.clone(), "a", "x"))?,
        Err(ErrorCode::GroupNotFound)
    );
    assert_eq!(publish(&mut simulation, sender, create_value("a/kept", "x"))?, Ok(1));
    let (absent, _) = connect(&mut simulation, EDGES[1], create_options("absent"))?;
    subscribe(&mut simulation, absent, Subscribe { needs_values: false, ..Subscribe::new(group.clone(), "a/+") })?
        .unwrap();
    disconnect(&mut simulation, absent, true)?;
    for (subject, payload) in
        [("a/replaced", "x"), ("a/replaced", "y"), ("a/removed", "x"), ("a/removed", ""), ("a", "x"), ("ab", "x")]
    {
        publish(&mut simulation, sender, create_value(subject, payload))?.unwrap();
    }
    let others = Vec::from_iter((0..70).map(|index| format!("b/{index:02}")));
    others.iter().try_for_each(|subject| publish(&mut simulation, sender, create_value(subject, "x")).map(drop))?;
    let other_values =
        Vec::from_iter(others.iter().zip(8..).map(|(subject, sequence)| format!("{subject}={sequence}")));
    for (pattern, expected) in [("a/#", "a=6 a/kept=1 a/replaced=3"), ("b/+", &other_values.join(" "))] {
        let (late, _) = connect(&mut simulation, EDGES[1], create_options(pattern))?;
        subscribe(&mut simulation, late, Subscribe::new(group.clone(), pattern))?.unwrap();
        expect_deliveries(&mut simulation, late, SECOND, expected)?;
    }
    let (returned, _) = connect(&mut simulation, EDGES[1], create_options("absent"))?;
    expect_deliveries(&mut simulation, returned, SECOND * 2, "a/replaced a/replaced a/removed a/removed")?;
    assert!(
        matches!(call_group(&mut simulation, group, Operation::Describe)?, Ok(Response::Group(info)) if info.retained_message_count == 74)
    );
    simulation.check_convergence()
}

#[test]
fn peers_get_the_payloads_of_devices_and_cannot_act_as_one() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let (device, receiver) = (get_device_id(&parse_name("phone")), simulation.get_peer_id(RECEIVER));
    call_group(&mut simulation, get_group(), Operation::Join { peer: Some(receiver) })?.unwrap();
    let (connection, _) = connect(&mut simulation, EDGES[0], create_options("phone"))?;
    publish(&mut simulation, connection, Publication::new(get_group(), "chat", "live"))?.unwrap();
    simulation.advance_time(SECOND * 2)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    publish(&mut simulation, connection, Publication::new(get_group(), "chat", "fetched"))?.unwrap();
    let page = call_group(&mut simulation, get_group(), Operation::ReadMessages { after: 1, limit: 1 })?;
    assert!(matches!(page, Ok(Response::Messages(page)) if page.messages[0].payload == "fetched"));
    let forged = Operation::Device(DeviceCall { device, epoch: u64::MAX, action: DeviceAction::Mark }.into());
    assert_eq!(call_group(&mut simulation, get_group(), forged)?, Err(ErrorCode::InvalidRequest));
    simulation.check_convergence()?;
    let messages = simulation.get_history().features.events.iter().filter_map(|(.., event)| match event {
        Event::Message { sender, payload, .. } => Some((*sender, &payload[..])),
        _ => None,
    });
    assert_eq!(Vec::from_iter(messages), [(device, &b"live"[..]), (device, b"fetched")]);
    Ok(())
}

#[test]
fn device_that_has_read_undone_messages_gets_a_gap() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let connection = connect_subscriber(&mut simulation, EDGES[0], create_options("phone"))?;
    send_from_peer(&mut simulation, 1)?;
    simulation.advance_time(SECOND * 2)?;
    let images = Vec::from_iter(STORAGE_PEERS.map(|peer| simulation.copy_image(peer)));
    send_from_peer(&mut simulation, 1)?;
    simulation.advance_time(SECOND)?;
    simulation.apply_fault(Fault::Pause(EDGES[0]))?;
    STORAGE_PEERS.zip(&images).try_for_each(|(peer, image)| simulation.restore_image(peer, image))?;
    simulation.heal_faults()?;
    simulation.advance_time(SECOND * 15)?;
    send_from_peer(&mut simulation, 1)?;
    simulation.advance_time(SECOND * 2)?;
    let deliveries = describe_deliveries(&simulation, connection);
    assert!(
        deliveries.starts_with(&format!("1 2 {:?}:3-", GapReason::Lost)) && deliveries.split(' ').count() == 4,
        "{deliveries}"
    );
    Ok(())
}

#[test]
fn requests_beyond_the_limits_are_refused() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    assert_eq!(simulation.connect_device(EDGES[0], ConnectOptions { window: 0, ..create_options("phone") }), None);
    let (connection, _) = connect(&mut simulation, EDGES[0], create_options("phone"))?;
    let large_property = vec![(String::new(), "x".repeat(4096))];
    simulation.send_device_command(
        connection,
        DeviceCommand::Publish(0, Publication { properties: large_property, ..Publication::new(get_group(), "", "") }),
    );
    let is_too_large =
        |event: &_| matches!(event, DeviceEvent::Published(0, Err(error)) if error.code == ErrorCode::PayloadTooLarge);
    wait_for_event(&mut simulation, connection, |event| is_too_large(event).then_some(()))?;
    for (group, subject, byte_count, expected) in [
        (get_group(), "a/+", 1, Err(ErrorCode::InvalidRequest)),
        (parse_name("phone"), "a", 1, Err(ErrorCode::InvalidRequest)),
        (get_group(), "a", 4097, Err(ErrorCode::PayloadTooLarge)),
        (get_group(), "a", 4096, Ok(1)),
    ] {
        assert_eq!(
            publish(&mut simulation, connection, Publication::new(group, subject, vec![0; byte_count]))?,
            expected
        );
    }
    let absent = Subscribe { creates_group: false, ..Subscribe::new(parse_name("device/absent"), "#") };
    assert_eq!(subscribe(&mut simulation, connection, absent)?, Err(ErrorCode::GroupNotFound));
    for index in 0..=MAX_SUBSCRIPTION_COUNT {
        let result = subscribe(&mut simulation, connection, Subscribe::new(get_group(), index.to_string()))?;
        assert_eq!(result, if index < MAX_SUBSCRIPTION_COUNT { Ok(2) } else { Err(ErrorCode::InvalidRequest) });
    }
    check_device_progress(simulation.get_history(), &[connection])
}

#[test]
fn early_subscribes_are_answered_after_connected_and_count_the_stored_filters() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let (connection, _) = connect(&mut simulation, EDGES[0], create_options("phone"))?;
    for index in 0..MAX_SUBSCRIPTION_COUNT {
        subscribe(&mut simulation, connection, Subscribe::new(get_group(), index.to_string()))?.unwrap();
    }
    disconnect(&mut simulation, connection, true)?;
    let connection = simulation.connect_device(EDGES[1], create_options("phone")).unwrap();
    let token = create_token(&simulation);
    simulation.send_device_command(connection, DeviceCommand::Subscribe(token, Subscribe::new(get_group(), "a+")));
    let result = subscribe(&mut simulation, connection, Subscribe::new(get_group(), "further"))?;
    let events = Vec::from_iter(simulation.get_history().devices.iter_events(connection));
    assert!(matches!(events[..2], [DeviceEvent::Connected { .. }, DeviceEvent::Subscribed(_, Err(_))]), "{events:?}");
    assert_eq!(result, Err(ErrorCode::InvalidRequest));
    check_device_progress(simulation.get_history(), &[connection])
}

#[test]
fn disconnect_is_not_confirmed_if_its_will_was_sent() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let observer = connect_subscriber(&mut simulation, SENDER, create_options("observer"))?;
    let options = ConnectOptions { will: create_will("offline", Duration::ZERO), ..create_options("phone") };
    let (connection, _) = connect(&mut simulation, EDGES[0], options)?;
    simulation.apply_fault(Fault::AddPartition(isolate_peer(EDGES[0])))?;
    simulation.send_device_command(connection, DeviceCommand::Disconnect { discards_will: true, expiry: None });
    expect_deliveries(&mut simulation, observer, SECOND * 25, "offline")?;
    simulation.heal_faults()?;
    assert_eq!(wait_for_closing(&mut simulation, connection)?, Err(ErrorCode::TakenOver));
    simulation.check_convergence()
}

#[test]
fn unsubscribe_is_answered_at_a_full_window_and_its_backlog_survives_the_connection() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let first = connect_subscriber(&mut simulation, EDGES[0], ConnectOptions { window: 2, ..create_options("phone") })?;
    simulation.set_device_acknowledging(first, false);
    send_from_peer(&mut simulation, 4)?;
    simulation.send_device_command(first, DeviceCommand::Unsubscribe(0, get_group(), "#".into()));
    wait_for_event(&mut simulation, first, |event| (*event == DeviceEvent::Unsubscribed(0, Some(4))).then_some(()))?;
    disconnect(&mut simulation, first, true)?;
    send_from_peer(&mut simulation, 1)?;
    let (second, _) = connect(&mut simulation, EDGES[1], create_options("phone"))?;
    expect_deliveries(&mut simulation, second, SECOND, "1 2 3 4")?;
    disconnect(&mut simulation, second, true)?;
    assert_eq!(connect(&mut simulation, EDGES[0], create_options("phone"))?.1, 0);
    simulation.check_convergence()
}

#[test]
fn subscribe_does_not_wait_for_the_ack_of_a_removal_whose_notice_is_repeated() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let is_removal = |event: &_| matches!(event, DeviceEvent::Delivery(.., Delivery::Removed { .. })).then_some(());
    let first = connect_subscriber(&mut simulation, EDGES[0], create_options("phone"))?;
    simulation.set_device_acknowledging(first, false);
    let peer = Some(get_device_id(&parse_name("phone")));
    call_group(&mut simulation, get_group(), Operation::Leave { peer })?.unwrap();
    wait_for_event(&mut simulation, first, is_removal)?;
    subscribe(&mut simulation, first, Subscribe::new(get_group(), "#"))?.unwrap();
    disconnect(&mut simulation, first, true)?;
    send_from_peer(&mut simulation, 1)?;
    let (second, _) = connect(&mut simulation, EDGES[1], create_options("phone"))?;
    wait_for_event(&mut simulation, second, is_removal)?;
    simulation.advance_time(SECOND)?;
    check_device_progress(simulation.get_history(), &[second])?;
    disconnect(&mut simulation, second, true)?;
    assert_eq!(connect(&mut simulation, EDGES[0], create_options("phone"))?.1, 1);
    simulation.check_convergence()
}

#[test]
fn claim_waits_for_the_earlier_connection_until_its_timeout() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let options = ConnectOptions { takeover_timeout: SECOND * 2, ..create_options("phone") };
    let (first, _) = connect(&mut simulation, EDGES[0], options.clone())?;
    let second = simulation.connect_device(EDGES[1], options.clone()).unwrap();
    wait_for_event(&mut simulation, first, |event| (*event == DeviceEvent::ReleaseRequested).then_some(()))?;
    simulation.advance_time(SECOND)?;
    disconnect(&mut simulation, first, true)?;
    simulation.advance_time(MILLISECOND * 700)?;
    assert!(matches!(simulation.get_history().devices.iter_events(second).next(), Some(DeviceEvent::Connected { .. })));
    connect(&mut simulation, EDGES[0], options)?;
    assert_eq!(wait_for_closing(&mut simulation, second)?, Err(ErrorCode::TakenOver));
    simulation.check_convergence()
}

#[test]
fn resumed_session_gets_a_gap_for_purged_messages_that_its_edge_has_cached() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let slow = connect_subscriber(&mut simulation, EDGES[0], ConnectOptions { window: 1, ..create_options("slow") })?;
    simulation.set_device_acknowledging(slow, false);
    send_from_peer(&mut simulation, 1)?;
    let absent = connect_subscriber(&mut simulation, EDGES[0], create_options("absent"))?;
    disconnect(&mut simulation, absent, true)?;
    send_from_peer(&mut simulation, 3)?;
    call_group(&mut simulation, get_group(), Operation::Purge)?.unwrap();
    let (resumed, _) = connect(&mut simulation, EDGES[0], create_options("absent"))?;
    expect_deliveries(&mut simulation, resumed, SECOND, "Purged:2-4")?;
    simulation.set_device_acknowledging(slow, true);
    expect_deliveries(&mut simulation, slow, SECOND, "1 Purged:2-4")
}

#[test]
fn slow_device_skips_a_cached_value_that_was_deleted_and_replaced() -> TestResult {
    let mut simulation = start_cluster(1, 4, |_| {})?;
    let options = listcast_group::CreateOptions { is_compact: true, ..Default::default() }.into();
    let members = vec![simulation.get_peer_id(SENDER)];
    call_group(&mut simulation, get_group(), Operation::CreateWithOptions { members, options })?.unwrap();
    let slow = connect_subscriber(&mut simulation, EDGES[0], ConnectOptions { window: 1, ..create_options("slow") })?;
    simulation.set_device_acknowledging(slow, false);
    let send_value = |key: &str| {
        let options = listcast_group::SendOptions { key: Some(key.into()), ..Default::default() }.into();
        Operation::SendWithOptions { payload: "value".into(), options }
    };
    let delete_message = |sequence| Operation::DeleteMessage { sequence, requires_sender: true };
    for operation in [send_value("first"), send_value("secret"), delete_message(2), send_value("secret")] {
        call_group(&mut simulation, get_group(), operation)?.unwrap();
    }
    simulation.advance_time(SECOND * 5)?;
    // This deletion makes the edge take a status after the trim.
    call_group(&mut simulation, get_group(), delete_message(4))?.unwrap();
    simulation.advance_time(SECOND)?;
    simulation.set_device_acknowledging(slow, true);
    simulation.advance_time(SECOND)?;
    let payloads = simulation.get_history().devices.iter_events(slow).filter_map(|event| match event {
        DeviceEvent::Delivery(_, _, Delivery::Message(message, _)) => Some((message.sequence, message.payload.len())),
        _ => None,
    });
    assert_eq!(Vec::from_iter(payloads), [(1, 5), (3, 0), (5, 0)]);
    Ok(())
}

#[test]
fn delayed_claim_of_a_disconnected_device_displaces_no_later_connection() -> TestResult {
    // The edge is cut off at each step of its claim.
    for step_count in 0..12 {
        let mut simulation = start_with_group(|_| {})?;
        let options = ConnectOptions { takeover_timeout: SECOND, ..create_options("phone") };
        let abandoned = simulation.connect_device(EDGES[0], options.clone()).unwrap();
        simulation.advance_time(MILLISECOND * step_count)?;
        simulation.apply_fault(Fault::AddPartition(isolate_peer(EDGES[0])))?;
        simulation.advance_time(MILLISECOND * 50)?;
        simulation.send_device_command(abandoned, DeviceCommand::Disconnect { discards_will: true, expiry: None });
        let connection = connect_subscriber(&mut simulation, EDGES[1], options)?;
        simulation.heal_faults()?;
        simulation.advance_time(SECOND * 5)?;
        let is_displaced = |event: &_| matches!(event, DeviceEvent::ReleaseRequested | DeviceEvent::Closed(_));
        assert!(!simulation.get_history().devices.iter_events(connection).any(is_displaced), "after {step_count} ms");
    }
    Ok(())
}

#[test]
fn connection_that_is_never_established_cancels_no_delayed_will() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let observer = connect_subscriber(&mut simulation, SENDER, create_options("observer"))?;
    let options = |subject| ConnectOptions { will: create_will(subject, SECOND * 5), ..create_options("phone") };
    let (lost, _) = connect(&mut simulation, EDGES[0], options("lost"))?;
    disconnect(&mut simulation, lost, false)?;
    simulation.advance_time(SECOND * 3)?;
    let abandoned = simulation.connect_device(EDGES[1], options("abandoned")).unwrap();
    disconnect(&mut simulation, abandoned, false)?;
    expect_deliveries(&mut simulation, observer, SECOND, "")?;
    expect_deliveries(&mut simulation, observer, SECOND * 2, "lost")?;
    expect_deliveries(&mut simulation, observer, SECOND * 10, "lost")?;
    simulation.check_convergence()
}

#[test]
fn failover_does_not_restart_the_delay_of_a_will() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let observer = connect_subscriber(&mut simulation, SENDER, create_options("observer"))?;
    let options = ConnectOptions { will: create_will("lost", SECOND * 30), ..create_options("phone") };
    let (connection, _) = connect(&mut simulation, EDGES[0], options)?;
    disconnect(&mut simulation, connection, false)?;
    expect_deliveries(&mut simulation, observer, SECOND * 27, "")?;
    simulation.apply_fault(Fault::Kill(simulation.find_primary_of_name(&parse_name("phone")).unwrap()))?;
    expect_deliveries(&mut simulation, observer, SECOND * 12, "lost")?;
    simulation.check_convergence()
}

#[test]
fn unsubscribed_device_is_owed_no_later_message_and_can_subscribe_again() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let options = || ConnectOptions { window: 1, ..create_options("phone") };
    for round_index in 0..3 {
        let (connection, _) = connect(&mut simulation, EDGES[round_index % 2], options())?;
        simulation.set_device_acknowledging(connection, false);
        subscribe(&mut simulation, connection, Subscribe::new(get_group(), "#"))?.unwrap();
        send_from_peer(&mut simulation, 2)?;
        let token = create_token(&simulation);
        simulation.send_device_command(connection, DeviceCommand::Unsubscribe(token, get_group(), "#".into()));
        wait_for_event(&mut simulation, connection, |event| {
            matches!(event, DeviceEvent::Unsubscribed(..)).then_some(())
        })?;
        disconnect(&mut simulation, connection, true)?;
        send_from_peer(&mut simulation, 3)?;
    }
    let info = call_group(&mut simulation, get_group(), Operation::Describe)?;
    assert!(matches!(&info, Ok(Response::Group(info)) if info.retained_message_count == 6), "{info:?}");
    let connection = connect_subscriber(&mut simulation, EDGES[1], options())?;
    send_from_peer(&mut simulation, 1)?;
    expect_deliveries(&mut simulation, connection, SECOND * 2, "1 2 6 7 11 12 16")?;
    simulation.check_convergence()
}

#[test]
fn device_with_the_most_memberships_is_owed_no_later_message() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let (first, _) = connect(&mut simulation, EDGES[0], create_options("phone"))?;
    simulation.set_device_acknowledging(first, false);
    for round_index in 0..listcast_group::MAX_UNCONFIRMED_MEMBERSHIPS + 2 {
        subscribe(&mut simulation, first, Subscribe::new(get_group(), "#"))?.unwrap();
        if round_index == 0 {
            send_from_peer(&mut simulation, 2)?;
        }
        let token = create_token(&simulation);
        simulation.send_device_command(first, DeviceCommand::Unsubscribe(token, get_group(), "#".into()));
        wait_for_event(&mut simulation, first, |event| {
            matches!(event, DeviceEvent::Unsubscribed(next, _) if *next == token).then_some(())
        })?;
    }
    disconnect(&mut simulation, first, true)?;
    send_from_peer(&mut simulation, 3)?;
    let info = call_group(&mut simulation, get_group(), Operation::Describe)?;
    assert!(matches!(&info, Ok(Response::Group(info)) if info.retained_message_count == 2), "{info:?}");
    let second = connect_subscriber(&mut simulation, EDGES[1], create_options("phone"))?;
    send_from_peer(&mut simulation, 1)?;
    expect_deliveries(&mut simulation, second, SECOND * 2, "1 2 6")?;
    simulation.check_convergence()
}

#[test]
fn yielding_claim_waits_only_for_a_recent_connection() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let options = ConnectOptions { takeover_timeout: SECOND / 10, is_yielding: true, ..create_options("phone") };
    let mut wait_times = Vec::new();
    for age in [Duration::ZERO, SECOND * 2] {
        connect_subscriber(&mut simulation, EDGES[0], create_options("phone"))?;
        simulation.advance_time(age)?;
        let start_time = simulation.get_time();
        connect(&mut simulation, EDGES[1], options.clone())?;
        wait_times.push(simulation.get_time() - start_time);
    }
    assert!(wait_times[0] > SECOND * 3 / 4 && wait_times[1] < SECOND / 2, "{wait_times:?}");
    Ok(())
}

#[test]
fn waiting_yielding_claim_does_not_follow_a_later_connection() -> TestResult {
    for expiry in [SECOND * 60, Duration::ZERO] {
        let mut simulation = start_with_group(|_| {})?;
        let first = connect_subscriber(&mut simulation, EDGES[0], create_options("phone"))?;
        disconnect(&mut simulation, first, true)?;
        let options = ConnectOptions { is_clean: true, takeover_timeout: SECOND, ..create_options("phone") };
        let yielding =
            simulation.connect_device(EDGES[0], ConnectOptions { is_yielding: true, ..options.clone() }).unwrap();
        simulation.advance_time(SECOND / 4)?;
        let (later, _) = connect(&mut simulation, EDGES[1], ConnectOptions { expiry: Some(expiry), ..options })?;
        disconnect(&mut simulation, later, true)?;
        assert_eq!(wait_for_closing(&mut simulation, yielding)?, Err(ErrorCode::TakenOver));
    }
    Ok(())
}

#[test]
fn yielding_claim_follows_the_expiry_of_an_earlier_connection() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let options = ConnectOptions { expiry: Some(Duration::ZERO), takeover_timeout: SECOND, ..create_options("phone") };
    let first = connect_subscriber(&mut simulation, EDGES[0], options.clone())?;
    let yielding = simulation.connect_device(EDGES[1], ConnectOptions { is_yielding: true, ..options }).unwrap();
    simulation.advance_time(SECOND / 4)?;
    disconnect(&mut simulation, first, true)?;
    wait_for_event(&mut simulation, yielding, |event| matches!(event, DeviceEvent::Connected { .. }).then_some(()))
}

#[test]
fn yielding_claim_waits_only_if_its_requests_may_end_recent_filters() -> TestResult {
    for may_end_filters in [false, true] {
        let mut simulation = start_with_group(|_| {})?;
        let first = connect_subscriber(&mut simulation, EDGES[0], create_options("phone"))?;
        disconnect(&mut simulation, first, true)?;
        let options = ConnectOptions { takeover_timeout: SECOND, ..create_options("phone") };
        let (start_time, yielding) = (simulation.get_time(), simulation.connect_device(EDGES[1], options).unwrap());
        simulation.send_device_command(yielding, DeviceCommand::YieldClaim { may_end_filters });
        wait_for_event(&mut simulation, yielding, |event| {
            matches!(event, DeviceEvent::Connected { .. }).then_some(())
        })?;
        assert_eq!(simulation.get_time() - start_time > SECOND / 2, may_end_filters);
    }
    Ok(())
}

#[test]
fn ended_filter_gets_a_gap_after_its_group_has_dropped_the_membership() -> TestResult {
    // The device subscribes again before its absence, after it while its deliveries are paused, or never.
    // In the first case it is a member, so the group keeps its cursor.
    let cases = [(true, false, "Expired:2-3 4"), (false, true, "Expired:1-3 4"), (false, false, "Expired:1-3")];
    for (subscribes_before, subscribes_after, expected) in cases {
        let mut simulation = start_with_group(|configuration| configuration.settings.retention = SECOND * 5)?;
        let first = connect_subscriber(&mut simulation, EDGES[0], create_options("phone"))?;
        send_from_peer(&mut simulation, 1)?;
        expect_deliveries(&mut simulation, first, SECOND, "1")?;
        simulation.set_device_acknowledging(first, false);
        send_from_peer(&mut simulation, 2)?;
        let token = create_token(&simulation);
        simulation.send_device_command(first, DeviceCommand::Unsubscribe(token, get_group(), "#".into()));
        wait_for_event(&mut simulation, first, |event| matches!(event, DeviceEvent::Unsubscribed(..)).then_some(()))?;
        if subscribes_before {
            subscribe(&mut simulation, first, Subscribe::new(get_group(), "#"))?.unwrap();
        }
        disconnect(&mut simulation, first, true)?;
        simulation.advance_time(SECOND * 300)?;

        let options = ConnectOptions { is_paused: true, ..create_options("phone") };
        let (second, _) = connect(&mut simulation, EDGES[1], options)?;
        if subscribes_after {
            subscribe(&mut simulation, second, Subscribe::new(get_group(), "#"))?.unwrap();
        }
        simulation.advance_time(SECOND)?;
        let start = DeviceCommand::StartDeliveries { open_groups: Vec::new(), max_held_count: u32::MAX };
        simulation.send_device_command(second, start);
        send_from_peer(&mut simulation, 1)?;
        expect_deliveries(&mut simulation, second, SECOND * 2, expected)?;
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn backlog_of_an_ended_filter_outlives_its_automatic_group() -> TestResult {
    let (mut simulation, group) = (start_with_group(|_| {})?, parse_name("automatic"));
    let (first, _) = connect(&mut simulation, EDGES[0], create_options("phone"))?;
    let (other, _) = connect(&mut simulation, EDGES[1], create_options("other"))?;
    simulation.set_device_acknowledging(first, false);
    for connection in [first, other] {
        subscribe(&mut simulation, connection, Subscribe::new(group.clone(), "#"))?.unwrap();
    }
    publish(&mut simulation, other, Publication::new(group.clone(), "before", "before"))?.unwrap();
    for connection in [first, other] {
        let token = create_token(&simulation);
        simulation.send_device_command(connection, DeviceCommand::Unsubscribe(token, group.clone(), "#".into()));
        simulation.advance_time(SECOND)?;
    }
    assert_eq!(call_group(&mut simulation, group.clone(), Operation::Describe)?, Err(ErrorCode::GroupNotFound));
    subscribe(&mut simulation, first, Subscribe::new(group.clone(), "#"))?.unwrap();
    disconnect(&mut simulation, first, true)?;
    publish(&mut simulation, other, Publication::new(group, "after", "after"))?.unwrap();
    let (second, _) = connect(&mut simulation, EDGES[1], create_options("phone"))?;
    expect_deliveries(&mut simulation, second, SECOND, "before after")?;
    simulation.check_convergence()
}

#[test]
fn connection_whose_edge_dies_during_its_claim_cancels_no_delayed_will() -> TestResult {
    for has_further_claim in [false, true] {
        let mut simulation = start_with_group(|_| {})?;
        let observer = connect_subscriber(&mut simulation, SENDER, create_options("observer"))?;
        let options = |subject| ConnectOptions { will: create_will(subject, SECOND * 5), ..create_options("phone") };
        let (lost, _) = connect(&mut simulation, EDGES[0], options("lost"))?;
        disconnect(&mut simulation, lost, false)?;
        // The edge dies between its claim and the answer to its attach.
        simulation.apply_fault(Fault::SetDelay(EDGES[1], MILLISECOND * 100))?;
        simulation.connect_device(EDGES[1], options("unconnected")).unwrap();
        simulation.advance_time(MILLISECOND * 150)?;
        simulation.apply_fault(Fault::Kill(EDGES[1]))?;
        if has_further_claim {
            simulation.advance_time(SECOND * 6)?;
            connect(&mut simulation, EDGES[0], create_options("phone"))?;
        }
        expect_deliveries(&mut simulation, observer, SECOND * 30, "lost")?;
    }
    Ok(())
}

#[test]
fn failover_does_not_postpone_the_expiry_of_a_session() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let options = || ConnectOptions { expiry: Some(SECOND * 30), ..create_options("phone") };
    let (connection, _) = connect(&mut simulation, EDGES[0], options())?;
    simulation.send_device_command(connection, DeviceCommand::SaveState(1, "state".into()));
    wait_for_event(&mut simulation, connection, |event| matches!(event, DeviceEvent::StateSaved(_)).then_some(()))?;
    disconnect(&mut simulation, connection, true)?;
    simulation.advance_time(SECOND * 27)?;
    simulation.apply_fault(Fault::Kill(simulation.find_primary_of_name(&parse_name("phone")).unwrap()))?;
    simulation.advance_time(SECOND * 12)?;
    let (connection, _) = connect(&mut simulation, EDGES[0], options())?;
    let event = simulation.get_history().devices.iter_events(connection).next();
    assert!(matches!(event, Some(DeviceEvent::Connected { state, .. }) if state.is_empty()), "{event:?}");
    Ok(())
}

#[test]
fn message_between_the_last_unsubscribe_and_the_leave_keeps_the_receipts() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let connection = connect_subscriber(&mut simulation, EDGES[0], create_options("phone"))?;
    send_from_peer(&mut simulation, 1)?;
    simulation.advance_time(SECOND)?;
    simulation.apply_fault(Fault::SetDelay(EDGES[0], MILLISECOND * 200))?;
    simulation.send_device_command(connection, DeviceCommand::Unsubscribe(0, get_group(), "#".into()));
    wait_for_event(&mut simulation, connection, |event| matches!(event, DeviceEvent::Unsubscribed(..)).then_some(()))?;
    send_from_peer(&mut simulation, 1)?;
    simulation.advance_time(SECOND * 3)?;
    let request = Operation::GetReceipts { sequence: 1, after: None, limit: 1, wait: Duration::ZERO };
    let receipts = call_group(&mut simulation, get_group(), request)?;
    assert!(matches!(receipts, Ok(Response::Receipts(_))), "{receipts:?}");
    Ok(())
}

#[test]
fn paused_edge_does_not_report_its_eviction_as_a_takeover() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let connection = connect_subscriber(&mut simulation, EDGES[0], create_options("phone"))?;
    simulation.apply_fault(Fault::Pause(EDGES[0]))?;
    simulation.advance_time(SECOND * 20)?;
    simulation.heal_faults()?;
    assert_eq!(wait_for_closing(&mut simulation, connection)?, Err(ErrorCode::Unavailable));
    Ok(())
}

#[test]
fn yielding_claim_follows_no_younger_connection_of_another_edge() -> TestResult {
    for (edge, age, is_accepted) in [(0, SECOND / 2, false), (0, Duration::ZERO, true), (1, SECOND / 2, true)] {
        let mut simulation = start_with_group(|_| {})?;
        let options = ConnectOptions { takeover_timeout: SECOND, ..create_options("phone") };
        let (other, _) = connect(&mut simulation, EDGES[1], options.clone())?;
        disconnect(&mut simulation, other, true)?;
        let yielding = simulation.connect_device(EDGES[edge], ConnectOptions { is_yielding: true, age, ..options });
        let is_connected = |event: &_| Some(matches!(event, DeviceEvent::Connected { .. }));
        assert_eq!(wait_for_event(&mut simulation, yielding.unwrap(), is_connected)?, is_accepted);
    }
    Ok(())
}

#[test]
fn delayed_yielding_claim_erases_no_later_session() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let later = connect_subscriber(&mut simulation, EDGES[0], create_options("phone"))?;
    disconnect(&mut simulation, later, true)?;
    simulation.apply_fault(Fault::SetDelay(EDGES[1], MILLISECOND * 100))?;
    let options =
        ConnectOptions { is_clean: true, is_yielding: true, takeover_timeout: SECOND, ..create_options("phone") };
    let yielding = simulation.connect_device(EDGES[1], options).unwrap();
    // The attach that reads the epoch is on its way, and only the claim gets the longer delay.
    simulation.advance_time(MILLISECOND * 50)?;
    simulation.apply_fault(Fault::SetDelay(EDGES[1], MILLISECOND * 1500))?;
    simulation.advance_time(MILLISECOND * 300)?;
    simulation.send_device_command(yielding, DeviceCommand::Disconnect { discards_will: true, expiry: None });
    simulation.advance_time(SECOND)?;
    simulation.heal_faults()?;
    wait_for_closing(&mut simulation, yielding).map(drop)?;
    assert_eq!(connect(&mut simulation, EDGES[0], create_options("phone"))?.1, 1);
    Ok(())
}

#[test]
fn open_delivery_that_a_rollback_has_undone_keeps_no_room_in_the_window() -> TestResult {
    let mut simulation = start_with_group(|_| {})?;
    let first = connect_subscriber(&mut simulation, EDGES[0], create_options("phone"))?;
    disconnect(&mut simulation, first, true)?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::CutPower))?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::Start))?;
    simulation.advance_time(SECOND * 15)?;

    let options = ConnectOptions { is_paused: true, ..create_options("phone") };
    let (second, _) = connect(&mut simulation, EDGES[1], options)?;
    let hash = get_group().get_hash();
    let open_groups = vec![listcast_edge::OpenGroup { hash, last_sequence: 1000, delivery_count: 1 }];
    simulation.send_device_command(second, DeviceCommand::StartDeliveries { open_groups, max_held_count: 1 });
    wait_for_event(&mut simulation, second, |event| (*event == DeviceEvent::RepetitionsEnded(hash)).then_some(()))
}
