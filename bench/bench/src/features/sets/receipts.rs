//! Receipts. All members but the application's peer are offline; the simulator measures large groups of live ones.

use super::{
    LARGE_MEMBER_COUNT, SAMPLE_COUNT, SMALL_MEMBER_COUNT, ack_groups, build_calls, build_create, build_sends,
    create_backlogs, create_names, measure_pages,
};
use crate::features::fixture::{EVENT_TIMEOUT, Fixture};
use anyhow::{Result, ensure};
use listcast_group::{MAX_PAGE_LENGTH, Operation, Sequence};
use std::time::Duration;

const WAIT_SAMPLE_COUNT: usize = 5;

fn build_receipt_read(sequence: Sequence, wait: Duration) -> Operation {
    Operation::GetReceipts { sequence, after: None, limit: MAX_PAGE_LENGTH, wait }
}

pub async fn measure_receipts(fixture: &mut Fixture<'_>) -> Result<()> {
    measure_pending(fixture, SMALL_MEMBER_COUNT, fixture.scale_count(SAMPLE_COUNT)).await?;
    measure_pending(fixture, fixture.scale_count(LARGE_MEMBER_COUNT), 5).await?;
    measure_wait(fixture).await
}

async fn measure_pending(fixture: &mut Fixture<'_>, member_count: usize, sample_count: usize) -> Result<()> {
    let groups = create_names(&format!("size-{member_count}"), 1)?;
    let mut pending = fixture.generate_peers(member_count - 1);
    pending.sort_unstable();
    let create = build_create(&[&pending[..], &[fixture.setup.peer_id()]].concat());
    let later_join = Operation::Join { peer: fixture.generate_peers(1).pop() };
    let calls = [build_calls(&groups, &create), build_sends(&groups, 1, 0), build_calls(&groups, &later_join)];
    fixture.setup.run_calls(calls.concat()).await?;
    ack_groups(fixture, &groups, 1).await?;
    let calls = vec![(groups[0].clone(), build_receipt_read(1, Duration::ZERO)); sample_count];
    for answer in measure_pages(fixture, &format!("receipts, {member_count} members"), calls).await? {
        let (owed_count, pending_count) = (answer.member_count, answer.peers.len());
        let is_exact = owed_count == member_count && answer.peers == pending;
        ensure!(is_exact, "expected {} of {member_count} pending, got {pending_count} of {owed_count}", pending.len());
    }
    Ok(())
}

/// Records the time from a client's plain ack, which it and its node both delay, until a wait for receipts ends.
async fn measure_wait(fixture: &mut Fixture<'_>) -> Result<()> {
    let (groups, mut times) = (create_names("wait", 1)?, Vec::new());
    create_backlogs(fixture, &groups, 0, 0).await?;
    fixture.setup.subscribe(false).await?;
    for (sequence, send) in (1..).zip(build_sends(&groups, fixture.scale_count(WAIT_SAMPLE_COUNT), 0)) {
        fixture.setup.run_calls(vec![send]).await?;
        let mut messages = Vec::new();
        while messages.is_empty() {
            tokio::time::timeout(EVENT_TIMEOUT, fixture.setup.receive_messages(&mut messages)).await??;
        }
        fixture.setup.ack_message(&groups[0], sequence);
        let calls = build_calls(&groups, &build_receipt_read(sequence, Duration::from_secs(60)));
        let (time, answers) = fixture.time_calls(calls).await?;
        ensure!(answers[0].member_count == 1 && answers[0].peers.is_empty(), "the wait ended with {answers:?}");
        times.extend(time);
    }
    fixture.setup.close().await?;
    fixture.record_median("receipts, wait for an ack", times)
}
