//! Conditional sends, and replacing the admins.

use super::{SAMPLE_COUNT, build_send_with_options, create_backlogs, create_names};
use crate::features::fixture::Fixture;
use crate::features::interface::{Answer, Call, InterfaceKind};
use anyhow::{Result, ensure};
use listcast_group::{GroupName, Operation, SendOptions, Sequence};

const PIPELINED_SEND_COUNT: usize = 100_000;
const LARGE_ADMIN_COUNT: usize = 10_000;

pub async fn measure_conditions(fixture: &mut Fixture<'_>) -> Result<()> {
    let groups = create_names("conditions", 4)?;
    create_backlogs(fixture, &groups, 0, 0).await?;
    let calls = build_conditional_sends(&groups[0], fixture.scale_count(SAMPLE_COUNT));
    check_order(&fixture.measure_latency("conditional send", calls).await?)?;
    // Concurrent HTTP requests have no order.
    if fixture.kind != InterfaceKind::Http {
        let calls = build_conditional_sends(&groups[1], fixture.scale_count(PIPELINED_SEND_COUNT));
        check_order(&fixture.measure_pipeline("conditional send", calls).await?)?;
    }
    measure_admins(fixture, &groups[2], 2, fixture.scale_count(SAMPLE_COUNT)).await?;
    measure_admins(fixture, &groups[3], fixture.scale_count(LARGE_ADMIN_COUNT), 5).await
}

fn build_conditional_sends(group: &GroupName, count: usize) -> Vec<Call> {
    let build_options = |sequence| SendOptions { expected_sequence: Some(sequence), ..SendOptions::default() };
    (1..=count as Sequence).map(|sequence| build_send_with_options(group, sequence, build_options(sequence))).collect()
}

fn check_order(answers: &[Answer]) -> Result<()> {
    let wrong_answer = answers.iter().zip(1..).find(|(answer, sequence)| answer.sequence != *sequence);
    ensure!(wrong_answer.is_none(), "a send did not get its expected sequence: {wrong_answer:?}");
    Ok(())
}

/// Replaces all admins but the application's peer, `sample_count` times.
async fn measure_admins(
    fixture: &mut Fixture<'_>,
    group: &GroupName,
    admin_count: usize,
    sample_count: usize,
) -> Result<()> {
    let own_id = fixture.setup.peer_id();
    let (mut admins, mut calls) = (vec![own_id], Vec::new());
    for _ in 0..sample_count {
        let expected_admins = Some(std::mem::replace(&mut admins, fixture.generate_peers(admin_count - 1)));
        admins.push(own_id);
        calls.push((group.clone(), Operation::ReplaceAdmins { admins: admins.clone(), expected_admins }));
    }
    fixture.measure_latency(&format!("replace {admin_count} admins"), calls).await?;
    let mut listed = fixture.setup.run_calls(vec![(group.clone(), Operation::Describe)]).await?.remove(0).peers;
    listed.sort_unstable();
    admins.sort_unstable();
    ensure!(listed == admins, "the {} admins differ from the expected {admin_count}", listed.len());
    Ok(())
}
