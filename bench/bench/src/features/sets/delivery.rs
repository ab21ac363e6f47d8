//! Subscriptions, catch-up, the round trip of one message, and replicated acks.

use super::{
    LARGE_BACKLOG_MESSAGE_COUNT, LARGE_GROUP_COUNT, LARGE_PAYLOAD_BYTES, SAMPLE_COUNT, build_calls, build_sends,
    check_sequences, create_backlogs, create_names, create_payload,
};
use crate::features::fixture::Fixture;
use crate::features::interface::InterfaceKind;
use anyhow::{Context, Result, bail, ensure};
use listcast_group::{Event, GroupName, Operation, Sequence};
use rustc_hash::FxHashMap;
use std::time::{Duration, Instant};

const EVENT_TIMEOUT: Duration = Duration::from_secs(60);

/// Checks that each group's messages arrive once, in order and unchanged.
pub struct DeliveryChecker {
    last_sequences: FxHashMap<GroupName, Sequence>,
    byte_count: usize,
}

impl DeliveryChecker {
    pub fn new(groups: &[GroupName], byte_count: usize) -> Self {
        Self { last_sequences: groups.iter().map(|group| (group.clone(), 0)).collect(), byte_count }
    }

    pub async fn receive_messages(&mut self, fixture: &mut Fixture<'_>, message_count: usize) -> Result<()> {
        let (mut events, mut received_count, own_id) = (Vec::new(), 0, fixture.setup.peer_id());
        while received_count < message_count {
            let result = tokio::time::timeout(EVENT_TIMEOUT, fixture.interface.receive_events(&mut events)).await;
            result.with_context(|| format!("received only {received_count} of {message_count} messages"))??;
            for event in events.drain(..) {
                match event {
                    Event::Message { group, sequence, sender, payload, .. } => {
                        let last_sequence = self.last_sequences.get_mut(&group);
                        let expected = last_sequence.with_context(|| format!("unexpected message in {group:?}"))?;
                        *expected += 1;
                        ensure!(sequence == *expected, "expected sequence {expected} of {group:?}, got {sequence}");
                        let is_intact = sender == own_id && payload == create_payload(sequence, self.byte_count);
                        ensure!(is_intact, "sequence {sequence} of {group:?} has a wrong sender or payload");
                        received_count += 1;
                    }
                    Event::Gap { .. } | Event::LongAbsence => bail!("unexpected {event:?}"),
                    Event::Joined { .. } | Event::Left { .. } => {}
                }
            }
        }
        Ok(())
    }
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
    let mut checker = DeliveryChecker::new(&groups, byte_count);
    let start = Instant::now();
    fixture.interface.subscribe().await?;
    checker.receive_messages(fixture, group_count * message_count).await?;
    fixture.record_time(&format!("catch up, {group_count} × {message_count} × {byte_count} B"), start.elapsed());
    fixture.interface.unsubscribe().await?;
    let sequence = message_count as Sequence;
    let acks = build_calls(&groups, &Operation::Ack { sequence, event_id: 0 });
    let answers = match group_count {
        1 => fixture.setup.run_calls(acks).await?,
        _ => fixture.measure_pipeline(&format!("ack with id, {group_count} groups"), acks).await?,
    };
    check_sequences(&answers, sequence)
}

/// Records the time from a send to both its result and its delivery, and that of the message's replicated ack.
async fn measure_round_trip(fixture: &mut Fixture<'_>, byte_count: usize) -> Result<()> {
    let groups = create_names(&format!("round-trip-{byte_count}"), 1)?;
    create_backlogs(fixture, &groups, 0, 0).await?;
    let (mut checker, mut times, mut acks) = (DeliveryChecker::new(&groups, byte_count), Vec::new(), Vec::new());
    fixture.interface.subscribe().await?;
    for (sequence, call) in (1..).zip(build_sends(&groups, fixture.scale_count(SAMPLE_COUNT), byte_count)) {
        let start = Instant::now();
        let answers = fixture.interface.run_calls(vec![call]).await?;
        checker.receive_messages(fixture, 1).await?;
        times.push(start.elapsed());
        check_sequences(&answers, sequence)?;
        acks.push((groups[0].clone(), Operation::Ack { sequence, event_id: 0 }));
    }
    fixture.record_median(&format!("send and receive {byte_count} B"), times)?;
    fixture.interface.unsubscribe().await?;
    let answers = match fixture.kind {
        InterfaceKind::Cli => fixture.setup.run_calls(acks).await?,
        _ => fixture.measure_latency("ack with id", acks).await?,
    };
    ensure!(answers.iter().zip(1..).all(|(answer, sequence)| answer.sequence == sequence), "wrong acks: {answers:?}");
    Ok(())
}

/// Records the time from `subscribe` to the one message that the peer is owed.
async fn measure_subscribe(fixture: &mut Fixture<'_>, label: &str) -> Result<()> {
    let mut times = Vec::new();
    for group in create_names(&format!("subscribe-{}", label.replace(' ', "-")), 3)? {
        let groups = [group];
        create_backlogs(fixture, &groups, 1, 0).await?;
        let start = Instant::now();
        fixture.interface.subscribe().await?;
        DeliveryChecker::new(&groups, 0).receive_messages(fixture, 1).await?;
        times.push(start.elapsed());
        fixture.interface.unsubscribe().await?;
        fixture.setup.run_calls(build_calls(&groups, &Operation::Ack { sequence: 1, event_id: 0 })).await?;
    }
    fixture.record_median(&format!("subscribe, {label}"), times)
}
