//! `listcast listen`.

use crate::{
    connection::ConnectionArguments,
    line_printer::LinePrinter,
    output::{Output, escape_bytes, escape_json, ignore_broken_pipe},
    signal::StopSignal,
};
use anyhow::{Context, ensure};
use clap::builder::FalseyValueParser;
use listcast_client::{
    Client, ErrorCode, Event, GapReason, GroupName, OperationError, Role, Sequence, SubscribeOptions, Subscription,
};
use listcast_frames::json::encode_event;
use std::time::Duration;
use tokio::time;

const BATCH_EVENT_COUNT: usize = 256;
/// After a stop signal, a reader that pauses for this time is not waited for.
const STOP_READER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct ListenArguments {
    /// Print and acknowledge only these groups [default: all groups of the peer]
    groups: Vec<GroupName>,
    /// Resume a group after this sequence instead of after its last ack; repeatable
    #[arg(long = "cursor", env = "LISTCAST_CURSOR", value_name = "GROUP=SEQUENCE", value_parser = parse_cursor)]
    cursors: Vec<(GroupName, Sequence)>,
    /// Replace the peer's current subscriber
    #[arg(long, env = "LISTCAST_TAKEOVER", value_parser = FalseyValueParser::new())]
    takeover: bool,
    /// Divide the peer's groups with the other shared subscribers
    #[arg(long, env = "LISTCAST_SHARED", value_parser = FalseyValueParser::new())]
    #[arg(conflicts_with_all = ["groups", "cursors", "takeover"])]
    shared: bool,
    /// Acknowledge nothing, so that the next subscriber receives the same messages
    #[arg(long, env = "LISTCAST_NO_ACK", value_parser = FalseyValueParser::new())]
    no_ack: bool,
    /// Exit after this many messages, transient ones included
    #[arg(long, env = "LISTCAST_COUNT", value_name = "N")]
    count: Option<usize>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_listen(mut arguments: ListenArguments, output: Output) -> anyhow::Result<()> {
    let mut options = arguments.connection.create_options(Role::Application)?;
    options.acks_membership_events = false;
    let client = Client::connect(options).await.map_err(OperationError::from)?;
    refuse_cursor_lists(&client, &arguments).await?;
    let options = SubscribeOptions { cursors: std::mem::take(&mut arguments.cursors), takeover: arguments.takeover };
    let mut subscription =
        if arguments.shared { client.subscribe_shared().await } else { client.subscribe(options).await }?;
    let mut stop_signal = StopSignal::install()?;
    let mut printer = LinePrinter::new(client.clone())?;
    let result = print_events(&mut printer, &mut subscription, &mut stop_signal, &arguments, output).await;
    let result = result.and(printer.finish().await);
    subscription.abandon();
    client.close().await?;
    ignore_broken_pipe(result)
}

async fn print_events(
    printer: &mut LinePrinter,
    subscription: &mut Subscription,
    stop_signal: &mut StopSignal,
    arguments: &ListenArguments,
    output: Output,
) -> anyhow::Result<()> {
    let (mut remaining_count, timeout) = (arguments.count.unwrap_or(usize::MAX), arguments.connection.timeout);
    while remaining_count > 0 || !printer.is_written() {
        printer.ack_read_events()?;
        let room = if arguments.shared && !arguments.no_ack { printer.get_room() } else { BATCH_EVENT_COUNT };
        let (limit, mut events) = (room.min(remaining_count), Vec::new());
        tokio::select! {
            biased;
            () = stop_signal.wait() => {
                printer.discard_unwritten_lines();
                // What the reader has not read by then stays unacknowledged.
                let drained = time::timeout(timeout, printer.wait_for_reader(STOP_READER_TIMEOUT)).await;
                return drained.map_or(Ok(()), |result| result.map(drop));
            }
            result = subscription.recv_many(&mut events, limit), if limit > 0 && printer.is_written() => { result?; }
            result = printer.advance() => result?,
        }
        for event in events {
            if arguments.groups.is_empty() || event.group().is_none_or(|group| arguments.groups.contains(group)) {
                remaining_count -= usize::from(matches!(event, Event::Message { .. } | Event::Transient { .. }));
                // `long_absence` also stands for the groups that are not printed.
                let needs_ack = !arguments.no_ack && (arguments.groups.is_empty() || event.group().is_some());
                printer.push_line(&format_event(&event, output), needs_ack.then_some(event));
                if remaining_count == 0 {
                    printer.defer_last_line_break()?;
                }
            }
        }
    }
    let event_count = tokio::select! {
        result = printer.wait_for_reader(timeout) => result?,
        () = stop_signal.wait() => 0,
    };
    ensure!(event_count == 0, "nothing has read the output for {timeout:?}; {event_count} events stay unacknowledged");
    Ok(())
}

pub fn format_event(event: &Event, output: Output) -> String {
    match event {
        _ if output.is_json => escape_json(encode_event(event)),
        Event::Message { group, sequence, sender, key, payload, is_deleted, .. } => {
            let key = key.as_ref().map(|key| format!(" key {key:?}")).unwrap_or_default();
            let content = if *is_deleted { " was deleted".into() } else { format!(": {}", escape_bytes(payload)) };
            format!("{group:?} {sequence}{key} from {sender}{content}")
        }
        Event::Gap { group, first_sequence, last_sequence, reason } => {
            let reason = match reason {
                GapReason::Expired => "expired",
                GapReason::Acknowledged => "acknowledged earlier",
                GapReason::Purged => "purged",
                GapReason::Lost => "lost",
            };
            format!("{group:?} gap: sequences {first_sequence} to {last_sequence} {reason}")
        }
        Event::Joined { group, first_sequence, .. } => format!("{group:?} joined; first sequence {first_sequence}"),
        Event::Transient { group, sender, payload } => {
            format!("{group:?} transient from {sender}: {}", escape_bytes(payload))
        }
        Event::LongAbsence => "long absence: memberships that ended meanwhile may have been dropped".to_owned(),
        Event::Left { group, last_sequence, .. } => format!("{group:?} left; last sequence {last_sequence}"),
    }
}

/// `a=5,b=6` is a cursor of the group `a=5,b`. It is refused if only `a` or `b` exists, before any message repeats.
async fn refuse_cursor_lists(
    client: &Client,
    ListenArguments { groups, cursors, .. }: &ListenArguments,
) -> anyhow::Result<()> {
    let can_repeat = |name: &GroupName| {
        (groups.is_empty() || groups.contains(name)) && cursors.iter().all(|(group, _)| group != name)
    };
    let is_known = async |group: &GroupName| match client.describe_backlog(group).await {
        Err(error) if error.code == ErrorCode::GroupNotFound => Ok(false),
        result => result.map(|_| true),
    };
    for (group, _) in cursors {
        let names = split_cursor_list(group.as_str());
        if names.len() > 1 && !is_known(group).await? {
            for name in names.iter().filter_map(|name| name.parse().ok()).filter(can_repeat) {
                ensure!(
                    !is_known(&name).await?,
                    "--cursor names the group {group:?}, which does not exist; give one --cursor per group"
                );
            }
        }
    }
    Ok(())
}

/// Splits `text` at each `=` that a number and a separator follow.
fn split_cursor_list(text: &str) -> Vec<&str> {
    let (mut names, mut start) = (Vec::new(), 0);
    for (index, _) in text.match_indices('=') {
        let number = text[index + 1..].trim_start();
        let separator = number.trim_start_matches(|character: char| character.is_ascii_digit());
        let rest =
            separator.trim_start_matches(|character: char| character.is_whitespace() || ",;:|&".contains(character));
        if separator.len() < number.len() && rest.len() < separator.len() {
            names.push(&text[start..index]);
            start = text.len() - rest.len();
        }
    }
    names.push(&text[start..]);
    names
}

pub fn parse_cursor(text: &str) -> anyhow::Result<(GroupName, Sequence)> {
    let (group, sequence) = text.rsplit_once('=').context("expected GROUP=SEQUENCE")?;
    Ok((group.parse()?, sequence.trim().parse().context("the sequence must be a non-negative integer")?))
}
