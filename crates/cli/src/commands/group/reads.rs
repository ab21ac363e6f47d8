//! `listcast group list`, `history`, `unread`, `state` and `receipts`.

use super::{GroupArguments, arguments::PeerArgument};
use crate::{
    commands::{listen::parse_cursor, tail::print_messages},
    connection::ConnectionArguments,
    duration::parse_duration,
    output::Output,
};
use anyhow::ensure;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use listcast_client::{GroupName, GroupOrder, GroupQuery, Sequence};
use listcast_frames::json::{
    GroupPageBody, GroupSummaryBody, ReceiptsBody, ResponseBody, UnreadCountBody, create_unread_request, parse_before,
};
use listcast_group::MAX_PAGE_LENGTH;
use std::{
    io::{self, Write},
    time::Duration,
};

#[derive(clap::Args)]
pub struct ListArguments {
    /// List only the names that start with this
    #[arg(long, env = "LISTCAST_PREFIX", default_value = "", hide_default_value = true)]
    prefix: String,
    /// List only the groups of this member: a peer ID or `self`
    #[arg(long, env = "LISTCAST_MEMBER", value_name = "PEER")]
    member: Option<PeerArgument>,
    /// The order: by name, or first the most stored bytes (backlog), the most bytes that members are owed, or the most sends per second
    #[arg(long, env = "LISTCAST_SORT", default_value = "name")]
    #[arg(value_parser = PossibleValuesParser::new(["name", "backlog", "owed", "rate"]).try_map(parse_order))]
    sort: GroupOrder,
    /// Print at most this many groups
    #[arg(long, env = "LISTCAST_LIMIT", value_name = "N")]
    limit: Option<usize>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct HistoryArguments {
    /// Start after this sequence
    #[arg(long, env = "LISTCAST_AFTER", value_name = "SEQUENCE", default_value_t = 0)]
    after: Sequence,
    /// End before this sequence, or at `latest`; --limit then selects the newest messages
    #[arg(long, env = "LISTCAST_BEFORE", value_name = "SEQUENCE", value_parser = parse_before)]
    before: Option<Sequence>,
    /// Print at most this many messages
    #[arg(long, env = "LISTCAST_LIMIT", value_name = "N")]
    limit: Option<usize>,
    #[command(flatten)]
    target: GroupArguments,
}

#[derive(clap::Args)]
pub struct ReceiptArguments {
    /// The message
    #[arg(index = 2)]
    sequence: Sequence,
    /// Wait up to this long until all have acknowledged it, and fail if they have not
    #[arg(long, env = "LISTCAST_WAIT", value_name = "DURATION", value_parser = parse_duration)]
    wait: Option<Duration>,
    #[command(flatten)]
    target: GroupArguments,
}

#[derive(clap::Args)]
pub struct UnreadArguments {
    /// A group in which to count from this peer's last ack
    #[arg(value_name = "GROUP", required_unless_present = "cursors")]
    groups: Vec<GroupName>,
    /// A further group, and the last sequence that was read in it; may be repeated
    #[arg(long = "cursor", env = "LISTCAST_CURSOR", value_name = "GROUP=SEQUENCE", value_parser = parse_cursor)]
    cursors: Vec<(GroupName, Sequence)>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

fn parse_order(name: String) -> serde_json::Result<GroupOrder> {
    serde_json::from_value(name.into())
}

fn get_page_limit(remaining_count: usize) -> u32 {
    remaining_count.min(MAX_PAGE_LENGTH as usize) as u32
}

pub async fn print_groups(arguments: ListArguments, output: Output) -> anyhow::Result<()> {
    let client = arguments.connection.connect().await?;
    let member = arguments.member.map(|peer| peer.resolve(&client));
    let mut query = GroupQuery { prefix: arguments.prefix, member, order: arguments.sort, ..GroupQuery::default() };
    let mut remaining_count = arguments.limit.unwrap_or(usize::MAX);
    output.print_progress("MEMBERS  LAST SEQUENCE  RETAINED BYTES  HISTORY BYTES   KEY BYTES  SENDS/S  NAME")?;
    while remaining_count > 0 {
        query.limit = get_page_limit(remaining_count);
        let (page, mut lines) = (GroupPageBody::from(client.list_groups(query.clone()).await?), Vec::new());
        for group in &page.groups {
            let GroupSummaryBody { name, member_count, last_sequence, retained_bytes, history_bytes, .. } = group;
            let key_bytes = group.idempotency_key_bytes;
            let rate = group.send_rate.map_or("-".into(), |rate| rate.to_string());
            let suffix = if group.deleted { " (deleted)" } else { "" };
            let text = format_args!(
                "{member_count:>7}  {last_sequence:>13}  {retained_bytes:>14}  {history_bytes:>13}  {key_bytes:>10}  \
                 {rate:>7}  {name:?}{suffix}"
            );
            output.write_result(&mut lines, group, text)?;
        }
        io::stdout().write_all(&lines)?;
        remaining_count = if page.next_after.is_some() { remaining_count.saturating_sub(page.groups.len()) } else { 0 };
        query.after = page.next_after;
    }
    Ok(())
}

pub async fn print_history(
    HistoryArguments { after, before, limit, target }: HistoryArguments,
    output: Output,
) -> anyhow::Result<()> {
    let client = target.connect().await?;
    if let (Some(before), Some(limit)) = (before, limit) {
        let (mut next_before, mut messages) = (Some(before), Vec::new());
        while let Some(before) = next_before.filter(|_| messages.len() < limit) {
            let page_limit = get_page_limit(limit - messages.len());
            let page = client.read_messages_before(&target.group, after, before, page_limit).await?;
            next_before = page.next_before;
            messages.extend(page.messages.into_iter().rev());
        }
        messages.reverse();
        return Ok(print_messages(&target.group, messages, output)?);
    }
    let (mut next_after, mut remaining_count) = (Some(after), limit.unwrap_or(usize::MAX));
    let is_before = |sequence| before.is_none_or(|before| sequence < before);
    while let Some(after) = next_after.filter(|&after| remaining_count > 0 && is_before(after)) {
        let mut page = client.read_messages(&target.group, after, get_page_limit(remaining_count)).await?;
        page.messages.retain(|message| is_before(message.sequence));
        (next_after, remaining_count) = (page.next_after, remaining_count.saturating_sub(page.messages.len()));
        print_messages(&target.group, page.messages, output)?;
    }
    Ok(())
}

pub async fn print_unread_counts(arguments: UnreadArguments, output: Output) -> anyhow::Result<()> {
    let request = create_unread_request(arguments.cursors, arguments.groups);
    let response = arguments.connection.connect().await?.submit(request.group, request.operation).await?;
    let ResponseBody::UnreadCounts(counts) = response.into() else {
        anyhow::bail!("the node's answer has no unread counts")
    };
    output.print_progress("       UNREAD  LAST SEQUENCE  NAME")?;
    for count @ UnreadCountBody { name, unread_count, last_sequence, error } in &counts.groups {
        let suffix = error.map(|code| format!(" ({})", serde_json::json!(code))).unwrap_or_default();
        output.print_result(count, format!("{unread_count:>13}  {last_sequence:>13}  {name:?}{suffix}"))?;
    }
    Ok(())
}

pub async fn print_state(target: GroupArguments, output: Output) -> anyhow::Result<()> {
    let (client, mut after) = (target.connect().await?, None);
    loop {
        let page = client.read_state(&target.group, after, MAX_PAGE_LENGTH).await?;
        print_messages(&target.group, page.entries, output)?;
        after = page.next_after;
        if after.is_none() {
            return Ok(());
        }
    }
}

pub async fn print_receipts(
    ReceiptArguments { sequence, wait, target }: ReceiptArguments,
    output: Output,
) -> anyhow::Result<()> {
    let client = target.connect().await?;
    let read_page = |after, wait| client.get_receipts(&target.group, sequence, after, MAX_PAGE_LENGTH, wait);
    let mut receipts = read_page(None, wait.unwrap_or_default()).await?;
    while receipts.next_after.is_some() {
        let page = read_page(receipts.next_after, Duration::ZERO).await?;
        receipts.pending.extend(page.pending);
        receipts.next_after = page.next_after;
    }
    let summary =
        format!("{} of {} have acknowledged sequence {sequence}", receipts.acknowledged_count, receipts.owed_count);
    let text = receipts.pending.iter().fold(summary, |text, peer| text + &format!("\npending  {peer}"));
    let pending_count = receipts.pending.len();
    output.print_result(&ReceiptsBody::from(receipts), text)?;
    ensure!(wait.is_none() || pending_count == 0, "{pending_count} peers are still pending after --wait");
    Ok(())
}
