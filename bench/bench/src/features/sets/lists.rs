//! What an operator uses: lists of groups, the holders of a backlog, and `group sync`.

use super::{
    LARGE_GROUP_COUNT, LARGE_MEMBER_COUNT, SAMPLE_COUNT, SMALL_MEMBER_COUNT, build_calls, build_create, build_sends,
    create_backlogs, create_names, measure_pages,
};
use crate::features::fixture::Fixture;
use crate::features::interface::{Answer, Call, InterfaceKind};
use anyhow::{Result, ensure};
use listcast_group::{GroupName, GroupOrder, GroupQuery, MAX_PAGE_LENGTH, Operation, Request};
use std::time::Instant;

const PAGE_LENGTH: usize = 10;
const LIST_SAMPLE_COUNT: usize = 10;

pub async fn measure_lists(fixture: &mut Fixture<'_>) -> Result<()> {
    // These come first by name and by backlog, and only they have the application's peer as a member.
    let selected = create_names("backlog", PAGE_LENGTH)?;
    create_backlogs(fixture, &selected, 1, 0).await?;
    measure_queries(fixture, &selected).await?;

    let mut groups = create_names("many", fixture.scale_count(2 * LARGE_GROUP_COUNT).saturating_sub(PAGE_LENGTH))?;
    let create = build_create(&fixture.generate_peers(SMALL_MEMBER_COUNT));
    fixture.setup.run_calls(build_calls(&groups, &create)).await?;
    groups.extend(selected);
    groups.sort_unstable_by(|first, second| first.as_str().cmp(second.as_str()));
    measure_queries(fixture, &groups).await?;

    measure_members(fixture, SMALL_MEMBER_COUNT).await?;
    measure_members(fixture, fixture.scale_count(LARGE_MEMBER_COUNT)).await
}

fn build_lists(query: GroupQuery, count: usize) -> Vec<Call> {
    let Request { group, operation, .. } = Request::list_groups(query);
    vec![(group, operation); count]
}

fn check_names(answers: &[Answer], expected: &[GroupName]) -> Result<()> {
    for answer in answers {
        let is_equal = answer.items.iter().filter_map(|item| item.group.as_ref()).eq(expected);
        ensure!(is_equal, "the {} listed groups differ from the expected {}", answer.items.len(), expected.len());
    }
    Ok(())
}

/// `groups` are all groups of the cluster, in name order.
async fn measure_queries(fixture: &mut Fixture<'_>, groups: &[GroupName]) -> Result<()> {
    let page = GroupQuery { limit: PAGE_LENGTH as u32, ..GroupQuery::default() };
    for (label, query) in [
        ("prefix", GroupQuery { prefix: "backlog".into(), ..GroupQuery::default() }),
        ("member", GroupQuery { member: Some(fixture.setup.peer_id()), ..GroupQuery::default() }),
        ("backlog", GroupQuery { order: GroupOrder::Backlog, ..page }),
    ] {
        let feature = format!("find {PAGE_LENGTH} of {} groups by {label}", groups.len());
        let calls = build_lists(query, fixture.scale_count(LIST_SAMPLE_COUNT));
        check_names(&fixture.measure_latency(&feature, calls).await?, &groups[..PAGE_LENGTH])?;
    }
    let calls = build_lists(GroupQuery { limit: MAX_PAGE_LENGTH, ..GroupQuery::default() }, 1);
    check_names(&measure_pages(fixture, &format!("list all {} groups", groups.len()), calls).await?, groups)
}

async fn measure_members(fixture: &mut Fixture<'_>, member_count: usize) -> Result<()> {
    let (groups, own_id) = (create_names(&format!("size-{member_count}"), 1)?, fixture.setup.peer_id());
    create_backlogs(fixture, &groups, 1, 0).await?;
    let peers = fixture.generate_peers(member_count - 1).into_iter();
    let joins = peers.map(|peer| (groups[0].clone(), Operation::Join { peer: Some(peer) }));
    fixture.setup.run_calls(joins.chain(build_sends(&groups, 1, 0)).collect()).await?;
    let calls = vec![(groups[0].clone(), Operation::Describe); fixture.scale_count(SAMPLE_COUNT)];
    for answer in fixture.measure_latency(&format!("backlog holders, {member_count} members"), calls).await? {
        let holder = answer.items.first().and_then(|holder| holder.peer_id);
        ensure!(holder == Some(own_id), "expected {own_id} to hold the largest backlog, got {holder:?}");
    }
    if fixture.kind == InterfaceKind::Cli {
        let (mut members, start) = (fixture.generate_peers(member_count), Instant::now());
        fixture.create_cli().run_with_member_file(&format!("group sync {}", groups[0]), &members).await?;
        fixture.record_time(&format!("sync replaces {member_count} members"), start.elapsed());
        members.sort_unstable();
        let calls = build_calls(&groups, &Operation::ListMembers { after: None, limit: MAX_PAGE_LENGTH });
        let listed = fixture.interface.run_calls(calls).await?.remove(0).items;
        ensure!(listed.iter().filter_map(|item| item.peer_id).eq(members), "the members differ from the file's");
    }
    Ok(())
}
