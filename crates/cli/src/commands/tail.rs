//! `listcast tail`: follows a group by reading its retained messages, so it needs no subscription and moves no cursor.

use super::{group::GroupArguments, listen::format_event};
use crate::{output::Output, signal::StopSignal, unread_output::measure_unread_output};
use listcast_client::{GroupName, MessageInfo, Sequence};
use listcast_group::MAX_PAGE_LENGTH;
use std::{
    io::{self, Write},
    time::Duration,
};

/// Shorter than the time for which a shard keeps a message that all members have acknowledged at once.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct TailArguments {
    /// Start after this sequence [default: 10 before the last]
    #[arg(long, env = "LISTCAST_AFTER", value_name = "SEQUENCE")]
    after: Option<Sequence>,
    /// Exit after this many messages
    #[arg(long, env = "LISTCAST_COUNT", value_name = "N")]
    count: Option<usize>,
    #[command(flatten)]
    target: GroupArguments,
}

pub async fn run_tail(arguments: TailArguments, output: Output) -> anyhow::Result<()> {
    let mut stop_signal = StopSignal::install()?;
    tokio::select! {
        result = follow_group(arguments, output) => result,
        () = stop_signal.wait() => Ok(()),
    }
}

async fn follow_group(TailArguments { after, count, target }: TailArguments, output: Output) -> anyhow::Result<()> {
    let (client, group) = (target.connect().await?, &target.group);
    let info = client.describe_group(group).await?;
    let advice = match info.is_compact {
        true => "they were replaced or skipped, or removed a key; see `group state`",
        false => "see --history of `group update`",
    };
    // Without --after, it is no loss that the earlier messages are gone.
    let mut next_expected_sequence = after.unwrap_or(info.last_sequence).saturating_add(1);
    let mut after = after.unwrap_or(info.last_sequence.saturating_sub(10));
    let mut remaining_count = count.unwrap_or(usize::MAX);
    while remaining_count > 0 && !measure_unread_output()?.is_reader_closed {
        let mut page = client.read_messages(group, after, MAX_PAGE_LENGTH).await?;
        page.messages.truncate(remaining_count);
        let mut skip_sequences = |next_sequence: Sequence, message_count| {
            if next_sequence > next_expected_sequence {
                let last_sequence = next_sequence - 1;
                tracing::warn!("sequences {next_expected_sequence} to {last_sequence} are no longer stored; {advice}");
            }
            next_expected_sequence = next_expected_sequence.max(next_sequence.saturating_add(message_count));
        };
        skip_sequences(page.first_available_sequence, 0);
        for message in &page.messages {
            // Within a page of any other group, no message has the absent sequences.
            match info.is_compact {
                true => skip_sequences(message.sequence, 1),
                false => skip_sequences(0, message.sequence.saturating_add(1)),
            }
        }
        remaining_count -= page.messages.len();
        after = page.next_after.or(page.messages.last().map(|message| message.sequence)).unwrap_or(after);
        // A write to a full pipe must not block this thread, which handles the stop signal.
        let group = group.clone();
        tokio::task::spawn_blocking(move || print_messages(&group, page.messages, output)).await??;
        if page.next_after.is_none() && remaining_count > 0 {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// Prints `messages` as `listen` does.
pub fn print_messages(group: &GroupName, messages: Vec<MessageInfo>, output: Output) -> io::Result<()> {
    let format_message = |message: MessageInfo| format_event(&message.into_event(group.clone()), output) + "\n";
    io::stdout().write_all(messages.into_iter().map(format_message).collect::<String>().as_bytes())
}
