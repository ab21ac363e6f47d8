//! Subscriptions, catch-up, the round trip of one message, and replicated acks.

use super::{
    LARGE_BACKLOG_MESSAGE_COUNT, LARGE_GROUP_COUNT, LARGE_PAYLOAD_BYTES, SAMPLE_COUNT, ack_groups, build_calls,
    build_sends, check_message, check_sequences, create_backlogs, create_names,
};
use crate::features::fixture::{EVENT_TIMEOUT, Fixture};
use crate::features::interface::{Interface, InterfaceKind, Item};
use anyhow::{Context, Result, ensure};
use listcast_group::{GroupName, Operation, Sequence};
use listcast_wire::PeerId;
use rustc_hash::FxHashMap;

/// Checks that each group's messages arrive once, in order and unchanged.
pub struct DeliveryChecker {
    last_sequences: FxHashMap<GroupName, Sequence>,
    sender: PeerId,
    byte_count: usize,
}

impl DeliveryChecker {
    pub fn new(fixture: &Fixture<'_>, groups: &[GroupName], byte_count: usize) -> Self {
        let last_sequences = groups.iter().map(|group| (group.clone(), 0)).collect();
        Self { last_sequences, sender: fixture.setup.peer_id(), byte_count }
    }

    pub async fn receive_messages(&mut self, interface: &mut Interface, message_count: usize) -> Result<()> {
        receive_messages(interface, message_count, |message| {
            let last_sequence = message.group.as_ref().and_then(|group| self.last_sequences.get_mut(group));
            let expected = last_sequence.with_context(|| format!("unexpected message in {:?}", message.group))?;
            *expected += 1;
            check_message(&message, self.sender, *expected, self.byte_count)
        })
        .await
    }
}

/// Passes the next messages to `handle_message`, until there were at least `message_count`.
pub async fn receive_messages(
    interface: &mut Interface,
    message_count: usize,
    mut handle_message: impl FnMut(Item) -> Result<()>,
) -> Result<()> {
    let (mut messages, mut received_count) = (Vec::new(), 0);
    while received_count < message_count {
        let receiving = interface.receive_messages(&mut messages, message_count - received_count);
        let result = tokio::time::timeout(EVENT_TIMEOUT, receiving).await;
        result.with_context(|| format!("received only {received_count} of {message_count} messages"))??;
        received_count += messages.len();
        messages.drain(..).try_for_each(&mut handle_message)?;
    }
    Ok(())
}

/// Repeats a round trip and a catch-up against an embedded node that serves the API.
pub async fn measure_embedded_api(fixture: &mut Fixture<'_>) -> Result<()> {
    fixture.label_prefix = "embedded node: ";
    measure_round_trip(fixture, 0).await?;
    measure_catch_up(fixture, 1, fixture.scale_count(LARGE_BACKLOG_MESSAGE_COUNT), 0).await
}

pub async fn measure_delivery(fixture: &mut Fixture<'_>) -> Result<()> {
    measure_catch_up(fixture, 1, 10, 0).await?;
    measure_round_trip(fixture, 0).await?;
    measure_round_trip(fixture, LARGE_PAYLOAD_BYTES).await?;
    measure_catch_up(fixture, 1, fixture.scale_count(LARGE_BACKLOG_MESSAGE_COUNT), 0).await?;
    measure_catch_up(fixture, 1, fixture.scale_count(LARGE_BACKLOG_MESSAGE_COUNT / 10), LARGE_PAYLOAD_BYTES).await
}

pub async fn measure_many_groups(fixture: &mut Fixture<'_>) -> Result<()> {
    measure_catch_up(fixture, 1, 1, 0).await?;
    measure_subscribe(fixture, "1 group").await?;
    let group_count = fixture.scale_count(LARGE_GROUP_COUNT);
    measure_catch_up(fixture, group_count, 5, 0).await?;
    measure_subscribe(fixture, &format!("{group_count} groups")).await
}

/// Records the time from `subscribe` to the last message of a backlog, and then acknowledges the backlog.
async fn measure_catch_up(
    fixture: &mut Fixture<'_>,
    group_count: usize,
    message_count: usize,
    byte_count: usize,
) -> Result<()> {
    let groups = create_names(&format!("backlog-{group_count}-{message_count}-{byte_count}"), group_count)?;
    create_backlogs(fixture, &groups, message_count, byte_count).await?;
    let mut checker = DeliveryChecker::new(fixture, &groups, byte_count);
    let start = fixture.interface.read_clock();
    fixture.interface.subscribe(false).await?;
    checker.receive_messages(&mut fixture.interface, group_count * message_count).await?;
    fixture.record_time(
        &format!("catch up, {group_count} × {message_count} × {byte_count} B"),
        fixture.get_elapsed(start),
    );
    fixture.interface.unsubscribe().await?;
    let sequence = message_count as Sequence;
    let acks = build_calls(&groups, &Operation::Ack { sequence, event_id: 0 });
    match group_count {
        1 => fixture.setup.run_calls(acks).await?,
        _ => fixture.measure_pipeline(&format!("ack with id, {group_count} groups"), acks).await?,
    };
    check_acknowledged(fixture, &groups).await
}

async fn check_acknowledged(fixture: &Fixture<'_>, groups: &[GroupName]) -> Result<()> {
    let answers = fixture.setup.run_calls(build_calls(groups, &Operation::Describe)).await?;
    let wrong_answer = answers.iter().find(|answer| answer.retained_message_count > 0);
    ensure!(wrong_answer.is_none(), "a group retains acknowledged messages: {wrong_answer:?}");
    Ok(())
}

/// Records the time from a send to both its result and its delivery, and that of the message's replicated ack.
async fn measure_round_trip(fixture: &mut Fixture<'_>, byte_count: usize) -> Result<()> {
    let groups = create_names(&format!("round-trip-{byte_count}"), 1)?;
    create_backlogs(fixture, &groups, 0, 0).await?;
    let (mut checker, mut times, mut acks) =
        (DeliveryChecker::new(fixture, &groups, byte_count), Vec::new(), Vec::new());
    fixture.interface.subscribe(false).await?;
    for (sequence, call) in (1..).zip(build_sends(&groups, fixture.scale_count(SAMPLE_COUNT), byte_count)) {
        let start = fixture.interface.read_clock();
        let answers = fixture.interface.run_calls(vec![call]).await?;
        checker.receive_messages(&mut fixture.interface, 1).await?;
        times.push(fixture.get_elapsed(start));
        check_sequences(&answers, sequence)?;
        acks.push((groups[0].clone(), Operation::Ack { sequence, event_id: 0 }));
    }
    fixture.record_median(&format!("send and receive {byte_count} B"), times)?;
    fixture.interface.unsubscribe().await?;
    match fixture.kind {
        InterfaceKind::Cli => fixture.setup.run_calls(acks).await?,
        _ => fixture.measure_latency("ack with id", acks).await?,
    };
    check_acknowledged(fixture, &groups).await
}

/// Records the time from `subscribe` to the one message that the peer is owed.
async fn measure_subscribe(fixture: &mut Fixture<'_>, label: &str) -> Result<()> {
    let mut times = Vec::new();
    for group in create_names(&format!("subscribe-{}", label.replace(' ', "-")), 3)? {
        let groups = [group];
        create_backlogs(fixture, &groups, 1, 0).await?;
        let start = fixture.interface.read_clock();
        fixture.interface.subscribe(false).await?;
        DeliveryChecker::new(fixture, &groups, 0).receive_messages(&mut fixture.interface, 1).await?;
        times.push(fixture.get_elapsed(start));
        fixture.interface.unsubscribe().await?;
        ack_groups(fixture, &groups, 1).await?;
    }
    fixture.record_median(&format!("subscribe, {label}"), times)
}
