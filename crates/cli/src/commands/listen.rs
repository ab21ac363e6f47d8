//! `listcast listen`.

use crate::{
    connection::ConnectionArguments,
    output::{Output, escape_bytes, escape_json},
    signal::StopSignal,
};
use anyhow::Context;
use clap::builder::FalseyValueParser;
use listcast_client::{Client, Event, GapReason, GroupName, Sequence, SubscribeOptions, Subscription};
use listcast_frames::json::encode_event;
use std::io;
use tokio::io::AsyncWriteExt;

const BATCH_EVENT_COUNT: usize = 256;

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
    /// Acknowledge nothing, so that the next subscriber receives the same messages
    #[arg(long, env = "LISTCAST_NO_ACK", value_parser = FalseyValueParser::new())]
    no_ack: bool,
    /// Exit after this many messages
    #[arg(long, env = "LISTCAST_COUNT", value_name = "N")]
    count: Option<usize>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_listen(mut arguments: ListenArguments, output: Output) -> anyhow::Result<()> {
    let client = arguments.connection.connect().await?;
    let options = SubscribeOptions { cursors: std::mem::take(&mut arguments.cursors), takeover: arguments.takeover };
    let subscription = client.subscribe(options).await?;
    let mut stop_signal = StopSignal::install()?;
    let result = tokio::select! {
        result = print_events(&client, subscription, &arguments, output) => result,
        () = stop_signal.wait() => Ok(()),
    };
    client.close().await;
    // A reader such as `head` has seen enough.
    let is_broken_pipe = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    result.or_else(|error| if error.downcast_ref().is_some_and(is_broken_pipe) { Ok(()) } else { Err(error) })
}

async fn print_events(
    client: &Client,
    mut subscription: Subscription,
    arguments: &ListenArguments,
    output: Output,
) -> anyhow::Result<()> {
    let mut stdout = tokio::io::stdout();
    let mut remaining_count = arguments.count.unwrap_or(usize::MAX);
    while remaining_count > 0 {
        let mut events = Vec::new();
        subscription.recv_many(&mut events, remaining_count.min(BATCH_EVENT_COUNT)).await?;
        events.retain(|event| {
            arguments.groups.is_empty() || event.group().is_none_or(|group| arguments.groups.contains(group))
        });
        remaining_count -= events.iter().filter(|event| matches!(event, Event::Message { .. })).count();
        let text = events.iter().fold(String::new(), |text, event| text + &format_event(event, output) + "\n");
        stdout.write_all(text.as_bytes()).await?;
        stdout.flush().await?;
        // A message is acknowledged only once it has been written.
        for event in events.iter().filter(|_| !arguments.no_ack) {
            if let Event::Message { group, sequence, .. } | Event::Gap { group, last_sequence: sequence, .. } = event {
                client.ack(group, *sequence);
            }
        }
    }
    Ok(())
}

fn format_event(event: &Event, output: Output) -> String {
    match event {
        _ if output.is_json => escape_json(encode_event(event)),
        Event::Message { group, sequence, sender, payload, .. } => {
            format!("{group:?} {sequence} from {sender}: {}", escape_bytes(payload))
        }
        Event::Gap { group, first_sequence, last_sequence, reason } => {
            let reason = match reason {
                GapReason::Expired => "expired",
                GapReason::Acknowledged => "acknowledged earlier",
                GapReason::Purged => "purged",
            };
            format!("{group:?} gap: sequences {first_sequence} to {last_sequence} {reason}")
        }
        Event::Joined { group, first_sequence, .. } => format!("{group:?} joined; first sequence {first_sequence}"),
        Event::LongAbsence => "long absence: memberships that ended meanwhile may have been dropped".to_owned(),
        Event::Left { group, last_sequence, .. } => format!("{group:?} left; last sequence {last_sequence}"),
    }
}

fn parse_cursor(text: &str) -> anyhow::Result<(GroupName, Sequence)> {
    let (group, sequence) = text.rsplit_once('=').context("expected GROUP=SEQUENCE")?;
    Ok((group.parse()?, sequence.trim().parse().context("the sequence must be a non-negative integer")?))
}
