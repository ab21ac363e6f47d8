//! Restarts after SIGKILL, each timed until every shard answers the application again.

use super::{
    LARGE_BACKLOG_MESSAGE_COUNT, LARGE_GROUP_COUNT, LARGE_PAYLOAD_BYTES, ack_groups, build_calls, check_sequences,
    create_backlogs, create_names, delivery::DeliveryChecker,
};
use crate::features::fixture::Fixture;
use anyhow::{Context, Result};
use listcast_group::{GroupName, Operation};
use std::time::Instant;

/// Enough groups to cover every shard.
const PROBE_GROUP_COUNT: usize = 64;

pub async fn measure_restarts(fixture: &mut Fixture<'_>) -> Result<()> {
    let probes = create_names("probe", PROBE_GROUP_COUNT)?;
    create_acknowledged_groups(fixture, &probes).await?;
    measure_state(fixture, &probes, &format!("{PROBE_GROUP_COUNT} groups")).await?;

    let groups = create_names("many", fixture.scale_count(LARGE_GROUP_COUNT))?;
    create_acknowledged_groups(fixture, &groups).await?;
    let (backlog, message_count) = (create_names("backlog", 1)?, fixture.scale_count(LARGE_BACKLOG_MESSAGE_COUNT / 10));
    create_backlogs(fixture, &backlog, message_count, LARGE_PAYLOAD_BYTES).await?;
    let label = format!("{} groups and {message_count} × {LARGE_PAYLOAD_BYTES} B", groups.len());
    measure_state(fixture, &probes, &label).await?;

    fixture.interface.subscribe(false).await?;
    DeliveryChecker::new(fixture, &backlog, LARGE_PAYLOAD_BYTES)
        .receive_messages(&mut fixture.interface, message_count)
        .await
}

/// Creates groups with one acknowledged message. The client repeats those acks after each reconnect.
async fn create_acknowledged_groups(fixture: &Fixture<'_>, groups: &[GroupName]) -> Result<()> {
    create_backlogs(fixture, groups, 1, 0).await?;
    groups.iter().for_each(|group| fixture.setup.ack_message(group, 1));
    ack_groups(fixture, groups, 1).await
}

async fn measure_state(fixture: &mut Fixture<'_>, probes: &[GroupName], label: &str) -> Result<()> {
    let start = Instant::now();
    fixture.application.as_ref().context("the application's node is embedded")?.restart_node(0).await?;
    // The second round of calls queues behind the acks that the client repeats with the first.
    probe_shards(fixture, probes).await?;
    probe_shards(fixture, probes).await?;
    fixture.record_time(&format!("restart the application's node, {label}"), start.elapsed());

    let indexes = 0..fixture.storage.node_count();
    for index in indexes.clone() {
        fixture.storage.kill_node(index).await?;
    }
    let start = Instant::now();
    indexes.clone().try_for_each(|index| fixture.storage.spawn_node(index))?;
    for index in indexes {
        fixture.storage.wait_until_ready(index).await?;
    }
    probe_shards(fixture, probes).await?;
    fixture.record_time(&format!("restart all storage nodes, {label}"), start.elapsed());
    Ok(())
}

async fn probe_shards(fixture: &Fixture<'_>, probes: &[GroupName]) -> Result<()> {
    check_sequences(&fixture.setup.run_calls(build_calls(probes, &Operation::Describe)).await?, 1)
}
