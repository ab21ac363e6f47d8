//! `listcast listen`.

use crate::{
    connection::ConnectionArguments,
    output::{Output, escape_bytes, escape_json, ignore_broken_pipe},
    signal::StopSignal,
    unread_output::measure_unread_output,
};
use anyhow::{Context, ensure};
use clap::builder::FalseyValueParser;
use listcast_client::{
    Client, Event, GapReason, GroupName, OperationError, Role, Sequence, SubscribeOptions, Subscription,
};
use listcast_frames::json::encode_event;
use std::{collections::VecDeque, io, time::Duration};
use tokio::{
    io::AsyncWriteExt,
    time::{self, Instant},
};

const BATCH_EVENT_COUNT: usize = 256;
/// The kernel does not signal that a pipe has become empty.
const READER_POLL_INTERVAL: Duration = Duration::from_millis(10);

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
    /// Exit after this many messages
    #[arg(long, env = "LISTCAST_COUNT", value_name = "N")]
    count: Option<usize>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Acknowledges an event only once its line has left the pipe, because a reader may exit without reading it.
struct Acknowledger {
    client: Client,
    /// The events in the kernel's buffer, each with the output offset of the end of its line.
    unread_events: VecDeque<(u64, Event)>,
    written_byte_count: u64,
}

pub async fn run_listen(mut arguments: ListenArguments, output: Output) -> anyhow::Result<()> {
    let mut options = arguments.connection.create_options(Role::Application)?;
    options.acks_membership_events = false;
    let timeout = options.timeout;
    let client = Client::connect(options).await.map_err(OperationError::from)?;
    let options = SubscribeOptions { cursors: std::mem::take(&mut arguments.cursors), takeover: arguments.takeover };
    let mut subscription =
        if arguments.shared { client.subscribe_shared().await } else { client.subscribe(options).await }?;
    let mut stop_signal = StopSignal::install()?;
    let mut acknowledger = Acknowledger { client, unread_events: VecDeque::new(), written_byte_count: 0 };
    let printing = async {
        print_events(&mut acknowledger, &mut subscription, &arguments, output).await?;
        acknowledger.wait_for_reader(timeout).await
    };
    let result = tokio::select! {
        result = printing => result,
        () = stop_signal.wait() => acknowledger.ack_read_events().map(drop),
    };
    acknowledger.client.close().await?;
    ignore_broken_pipe(result)
}

async fn print_events(
    acknowledger: &mut Acknowledger,
    subscription: &mut Subscription,
    arguments: &ListenArguments,
    output: Output,
) -> anyhow::Result<()> {
    let mut stdout = tokio::io::stdout();
    let mut remaining_count = arguments.count.unwrap_or(usize::MAX);
    while remaining_count > 0 {
        let mut events = Vec::new();
        tokio::select! {
            result = subscription.recv_many(&mut events, remaining_count.min(BATCH_EVENT_COUNT)) => { result?; }
            () = time::sleep(READER_POLL_INTERVAL), if !acknowledger.unread_events.is_empty() => {}
        }
        acknowledger.ack_read_events()?;
        events.retain(|event| {
            arguments.groups.is_empty() || event.group().is_none_or(|group| arguments.groups.contains(group))
        });
        remaining_count -= events.iter().filter(|event| matches!(event, Event::Message { .. })).count();
        let mut text = String::new();
        for event in events {
            text = text + &format_event(&event, output) + "\n";
            if !arguments.no_ack {
                acknowledger.unread_events.push_back((acknowledger.written_byte_count + text.len() as u64, event));
            }
        }
        stdout.write_all(text.as_bytes()).await?;
        stdout.flush().await?;
        acknowledger.written_byte_count += text.len() as u64;
    }
    Ok(())
}

impl Acknowledger {
    /// Returns the number of bytes that have been read. Fails with `BrokenPipe` if the reader has exited.
    fn ack_read_events(&mut self) -> anyhow::Result<u64> {
        let unread = measure_unread_output()?;
        let read_byte_count = self.written_byte_count.saturating_sub(unread.byte_count);
        while let Some((_, event)) = self.unread_events.pop_front_if(|(offset, _)| *offset <= read_byte_count) {
            self.client.ack_message(&event);
        }
        ensure!(!unread.is_reader_closed, io::Error::from(io::ErrorKind::BrokenPipe));
        Ok(read_byte_count)
    }

    /// Waits until the reader has read everything, or has made no progress for `timeout`.
    async fn wait_for_reader(&mut self, timeout: Duration) -> anyhow::Result<()> {
        let (mut last_byte_count, mut progress_time) = (self.ack_read_events()?, Instant::now());
        while let event_count @ 1.. = self.unread_events.len() {
            ensure!(
                progress_time.elapsed() < timeout,
                "nothing has read the output for {timeout:?}; {event_count} events stay unacknowledged"
            );
            time::sleep(READER_POLL_INTERVAL).await;
            let byte_count = self.ack_read_events()?;
            if byte_count > last_byte_count {
                (last_byte_count, progress_time) = (byte_count, Instant::now());
            }
        }
        Ok(())
    }
}

pub fn format_event(event: &Event, output: Output) -> String {
    match event {
        _ if output.is_json => escape_json(encode_event(event)),
        Event::Message { group, sequence, sender, key, payload } => {
            let key = key.as_ref().map(|key| format!(" key {key:?}")).unwrap_or_default();
            format!("{group:?} {sequence}{key} from {sender}: {}", escape_bytes(payload))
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
        Event::LongAbsence => "long absence: memberships that ended meanwhile may have been dropped".to_owned(),
        Event::Left { group, last_sequence, .. } => format!("{group:?} left; last sequence {last_sequence}"),
    }
}

fn parse_cursor(text: &str) -> anyhow::Result<(GroupName, Sequence)> {
    let (group, sequence) = text.rsplit_once('=').context("expected GROUP=SEQUENCE")?;
    Ok((group.parse()?, sequence.trim().parse().context("the sequence must be a non-negative integer")?))
}
