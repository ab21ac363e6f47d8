//! Shared subscriptions.

use super::{SMALL_PAYLOAD_BYTES, ack_groups, build_calls, create_backlogs, create_names, delivery::DeliveryChecker};
use crate::features::fixture::Fixture;
use crate::features::interface::Interface;
use anyhow::Result;
use listcast_group::{Operation, Sequence};

const SMALL_GROUP_COUNT: usize = 40;
const LARGE_GROUP_COUNT: usize = 10_000;
const MESSAGES_PER_GROUP: usize = 5;

pub async fn measure_sharing(fixture: &mut Fixture<'_>) -> Result<()> {
    measure_failover(fixture, "small", SMALL_GROUP_COUNT).await?;
    measure_failover(fixture, "large", fixture.scale_count(LARGE_GROUP_COUNT)).await
}

/// Records the time from SIGKILL of a worker until another has all the messages that it had not acknowledged.
async fn measure_failover(fixture: &mut Fixture<'_>, prefix: &str, group_count: usize) -> Result<()> {
    let groups = create_names(prefix, group_count)?;
    create_backlogs(fixture, &groups, MESSAGES_PER_GROUP, SMALL_PAYLOAD_BYTES).await?;
    let (mut cli, message_count) = (fixture.create_cli(), group_count * MESSAGES_PER_GROUP);
    cli.follow_output(&["listen", "--shared", "--no-ack"])?;
    let mut worker = Interface::Cli(cli.into());
    DeliveryChecker::new(fixture, &groups, SMALL_PAYLOAD_BYTES).receive_messages(&mut worker, message_count).await?;

    // The first worker releases nothing, because it acknowledges nothing.
    fixture.interface.subscribe(true).await?;
    fixture.wait_for_subscribers(2).await?;
    let start = fixture.interface.read_clock();
    worker.unsubscribe().await?;
    let mut checker = DeliveryChecker::new(fixture, &groups, SMALL_PAYLOAD_BYTES);
    checker.receive_messages(&mut fixture.interface, message_count).await?;
    let feature = format!("take over from a killed worker, {group_count} × {MESSAGES_PER_GROUP} messages");
    fixture.record_time(&feature, fixture.get_elapsed(start));
    // A client keeps its shared groups until it has acknowledged their messages itself. `listen` is killed instead.
    let ack = Operation::Ack { sequence: MESSAGES_PER_GROUP as Sequence, event_id: 0 };
    match fixture.interface {
        Interface::Cli(_) => ack_groups(fixture, &groups, MESSAGES_PER_GROUP).await?,
        _ => drop(fixture.interface.run_calls(build_calls(&groups, &ack)).await?),
    }
    fixture.interface.unsubscribe().await?;
    fixture.wait_for_subscribers(0).await
}
