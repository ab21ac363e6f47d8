//! `listcast group members` and `listcast group sync`.

use super::GroupArguments;
use crate::{
    member_list::read_member_list,
    output::{Output, mark_partial_effect},
};
use anyhow::Context;
use futures_util::{StreamExt, stream::FuturesUnordered};
use listcast_client::{BacklogHolder, Client, GroupName, MemberInfo, Operation, OperationError, Outcome};
use listcast_frames::json::MemberBody;
use listcast_group::MAX_PAGE_LENGTH;
use serde_json::json;
use std::{
    collections::BTreeSet,
    io::{self, Write},
    path::PathBuf,
};

const MAX_PIPELINED_CHANGES: usize = 512;

#[derive(clap::Args)]
pub struct SyncArguments {
    /// A file with one member per line, or `-` for standard input
    #[arg(index = 2, required_unless_present = "members_file")]
    file: Option<PathBuf>,
    /// The same as FILE
    #[arg(long, env = "LISTCAST_MEMBERS_FILE", value_name = "FILE", conflicts_with = "file")]
    members_file: Option<PathBuf>,
    #[command(flatten)]
    target: GroupArguments,
}

pub async fn print_members(target: GroupArguments, output: Output) -> anyhow::Result<()> {
    let client = target.connect().await?;
    let mut lines = Vec::new();
    for member in list_all_members(&client, &target.group).await?.into_iter().map(MemberBody::from) {
        let MemberBody { peer_id, first_sequence, cursor, owed_message_count } = member;
        let text =
            format_args!("{peer_id}  first sequence {first_sequence}  cursor {cursor}  lag {owed_message_count}");
        output.write_result(&mut lines, &member, text)?;
    }
    io::stdout().write_all(&lines)?;
    // Former members are comments, so that the output stays a valid member file.
    for holder in
        client.describe_backlog(&target.group).await?.backlog_holders.iter().filter(|holder| !holder.is_member)
    {
        output.print_progress(format_args!("# {}", format_holder(holder)))?;
    }
    Ok(())
}

pub fn format_holder(BacklogHolder { peer_id, owed_message_count, is_member, is_live }: &BacklogHolder) -> String {
    let membership = if *is_member { "member" } else { "former member" };
    let state = if *is_live { "up" } else { "down" };
    format!("{membership} {peer_id} is owed {owed_message_count} messages; its node is {state}")
}

pub async fn sync_members(
    SyncArguments { file, members_file, target }: SyncArguments,
    output: Output,
) -> anyhow::Result<()> {
    let listed = read_member_list(&file.or(members_file).context("expected a member file")?)?;
    let (client, group) = (target.connect().await?, &target.group);
    let expected: BTreeSet<_> = listed.into_iter().map(|peer| peer.unwrap_or(client.peer_id())).collect();
    let current: BTreeSet<_> = list_all_members(&client, group).await?.iter().map(|member| member.peer_id).collect();
    let (added, removed) = (&expected - &current, &current - &expected);
    // The leaves go first, so that the group stays within its member limit.
    let leaves = removed.iter().map(|&peer| Operation::Leave { peer: Some(peer) });
    let changes = leaves.chain(added.iter().map(|&peer| Operation::Join { peer: Some(peer) }));
    apply_changes(&client, group, changes)
        .await
        .context("the members are not fully synchronized; running the command again is safe")?;
    let (added_count, removed_count, member_count) = (added.len(), removed.len(), expected.len());
    let result = json!({ "added_count": added_count, "removed_count": removed_count, "member_count": member_count });
    Ok(output.print_result(
        &result,
        format!("added {added_count} and removed {removed_count}; {group:?} has {member_count} members"),
    )?)
}

/// Pipelines `changes`. After a failure it submits no further one, and awaits the outcomes of those in flight.
async fn apply_changes(
    client: &Client,
    group: &GroupName,
    mut changes: impl Iterator<Item = Operation>,
) -> anyhow::Result<()> {
    let (mut results, mut failure, mut has_effect) = (FuturesUnordered::new(), None, false);
    loop {
        let room = if failure.is_none() { MAX_PIPELINED_CHANGES - results.len() } else { 0 };
        results.extend(changes.by_ref().take(room).map(|change| client.submit(group.clone(), change)));
        let Some(result) = results.next().await else { break };
        has_effect |= !result.as_ref().is_err_and(|error| error.outcome == Outcome::Refused);
        failure = failure.or(result.err());
    }
    match failure {
        None => Ok(()),
        Some(error) if has_effect => Err(mark_partial_effect(error.into(), "other changes may have taken effect")),
        Some(error) => Err(error.into()),
    }
}

async fn list_all_members(client: &Client, group: &GroupName) -> Result<Vec<MemberInfo>, OperationError> {
    let (mut members, mut after) = (Vec::new(), None);
    loop {
        let page = client.list_members(group, after, MAX_PAGE_LENGTH).await?;
        members.extend(page.members);
        after = page.next_after;
        if after.is_none() {
            return Ok(members);
        }
    }
}
