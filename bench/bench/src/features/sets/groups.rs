//! The operations on a group's membership.

use super::{
    LARGE_GROUP_COUNT, LARGE_MEMBER_COUNT, SAMPLE_COUNT, SMALL_MEMBER_COUNT, build_calls, build_create, build_sends,
    check_sequences, create_names, measure_pages,
};
use crate::features::fixture::Fixture;
use anyhow::{Result, ensure};
use listcast_group::{GroupName, MAX_PAGE_MEMBERS, Operation};
use listcast_wire::PeerId;

const LARGE_GROUP_SAMPLE_COUNT: usize = 5;
const PIPELINED_CHANGE_COUNT: usize = 10_000;

pub async fn measure_groups(fixture: &mut Fixture<'_>) -> Result<()> {
    measure_group_size(fixture, SMALL_MEMBER_COUNT, fixture.scale_count(SAMPLE_COUNT)).await?;
    measure_group_size(fixture, fixture.scale_count(LARGE_MEMBER_COUNT), LARGE_GROUP_SAMPLE_COUNT).await?;
    let groups = create_names("many", fixture.scale_count(LARGE_GROUP_COUNT))?;
    let create = build_create(&fixture.generate_peers(SMALL_MEMBER_COUNT));
    let label = format!("{} groups", groups.len());
    check_sequences(&fixture.measure_pipeline(&format!("create {label}"), build_calls(&groups, &create)).await?, 1)?;
    let calls = build_calls(&groups, &Operation::Delete);
    check_sequences(&fixture.measure_pipeline(&format!("delete {label}"), calls).await?, 0)
}

async fn measure_group_size(fixture: &mut Fixture<'_>, member_count: usize, group_count: usize) -> Result<()> {
    let label = format!("{member_count} members");
    let groups = create_names(&format!("size-{member_count}"), group_count)?;
    let mut members = fixture.generate_peers(member_count);
    let calls = build_calls(&groups, &build_create(&members));
    check_sequences(&fixture.measure_latency(&format!("create, {label}"), calls).await?, 1)?;
    fixture.setup.run_calls(build_sends(&groups, 1, 0)).await?;

    let calls = vec![(groups[0].clone(), Operation::Describe); fixture.scale_count(SAMPLE_COUNT)];
    let answers = fixture.measure_latency(&format!("show, {label}"), calls).await?;
    ensure!(answers.iter().all(|answer| answer.member_count == member_count), "expected {label}, got {answers:?}");

    measure_changes(fixture, &groups[0], &label).await?;

    members.sort_unstable();
    let calls = build_calls(&groups, &Operation::ListMembers { after: None, limit: MAX_PAGE_MEMBERS });
    for answer in measure_pages(fixture, &format!("list {label}"), calls).await? {
        let is_equal = answer.items.iter().filter_map(|item| item.peer_id.as_ref()).eq(&members);
        ensure!(is_equal, "the {} listed members differ from the expected {label}", answer.items.len());
    }

    let calls = build_calls(&groups, &Operation::Delete);
    check_sequences(&fixture.measure_latency(&format!("delete, {label}"), calls).await?, 1)
}

/// Adds and removes new members of a group that has one message.
async fn measure_changes(fixture: &mut Fixture<'_>, group: &GroupName, label: &str) -> Result<()> {
    let build_changes = |peers: Vec<PeerId>| -> (Vec<_>, Vec<_>) {
        let build_pair = |peer| ((group.clone(), Operation::Join { peer }), (group.clone(), Operation::Leave { peer }));
        peers.into_iter().map(Some).map(build_pair).unzip()
    };
    let (joins, leaves) = build_changes(fixture.generate_peers(fixture.scale_count(SAMPLE_COUNT)));
    check_sequences(&fixture.measure_latency(&format!("join, {label}"), joins).await?, 2)?;
    check_sequences(&fixture.measure_latency(&format!("leave, {label}"), leaves).await?, 1)?;
    let (joins, leaves) = build_changes(fixture.generate_peers(fixture.scale_count(PIPELINED_CHANGE_COUNT)));
    check_sequences(&fixture.measure_pipeline(&format!("join, {label}"), joins).await?, 2)?;
    check_sequences(&fixture.measure_pipeline(&format!("leave, {label}"), leaves).await?, 1)
}
