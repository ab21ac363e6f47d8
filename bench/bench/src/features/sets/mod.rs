//! The measured features, and the calls and checks that they share.

mod compact;
mod conditions;
mod delivery;
mod groups;
mod history;
mod lists;
mod receipts;
mod restart;
mod sends;
mod sharing;

use crate::features::fixture::Fixture;
use crate::features::interface::{Answer, Call, InterfaceKind, Item};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use listcast_group::{GroupName, Operation, SendOptions, Sequence};
use listcast_wire::PeerId;

/// The reference workload's median.
const SMALL_PAYLOAD_BYTES: usize = 200;
const LARGE_PAYLOAD_BYTES: usize = 4096;
const SMALL_MEMBER_COUNT: usize = 6;
const LARGE_MEMBER_COUNT: usize = 40_000;
const LARGE_GROUP_COUNT: usize = 100_000;
const LARGE_BACKLOG_MESSAGE_COUNT: usize = 500_000;
/// The number of samples of a latency.
const SAMPLE_COUNT: usize = 100;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum FeatureSet {
    /// Create, show, list, join, leave and delete
    Groups,
    /// Sends with and without idempotency keys
    Sends,
    /// The round trip, replicated acks, and the catch-up of one group
    Delivery,
    /// Subscriptions and catch-up with many groups
    ManyGroups,
    /// Restarts of the application's node and of the storage nodes
    Restart,
    /// Pages of a history, and `listcast tail`
    History,
    /// The latency of sends while a history is read at 100 MB/s
    HistoryLoad,
    /// Updates, state and catch-up of compact groups
    Compact,
    /// Lists of groups, backlog holders, and `listcast group sync`
    Lists,
    /// Shared subscriptions, and the failover from a killed worker
    Sharing,
    /// Conditional sends, and replacing the admins
    Conditions,
    /// Reading receipts, and waiting for the last ack
    Receipts,
    /// The API of an embedded node
    EmbeddedApi,
}

impl FeatureSet {
    pub fn is_available_through(self, kind: InterfaceKind) -> bool {
        match self {
            Self::Groups
            | Self::Sends
            | Self::History
            | Self::Compact
            | Self::Lists
            | Self::Conditions
            | Self::Receipts => true,
            Self::Delivery | Self::ManyGroups => kind != InterfaceKind::Http,
            Self::Sharing | Self::EmbeddedApi => !matches!(kind, InterfaceKind::Library | InterfaceKind::Http),
            Self::Restart | Self::HistoryLoad => kind == InterfaceKind::Binary,
        }
    }

    pub async fn measure_features(self, fixture: &mut Fixture<'_>) -> Result<()> {
        match self {
            Self::Groups => groups::measure_groups(fixture).await,
            Self::Sends => sends::measure_sends(fixture).await,
            Self::Delivery => delivery::measure_delivery(fixture).await,
            Self::ManyGroups => delivery::measure_many_groups(fixture).await,
            Self::Restart => restart::measure_restarts(fixture).await,
            Self::History => history::measure_history(fixture).await,
            Self::HistoryLoad => history::measure_history_load(fixture).await,
            Self::Compact => compact::measure_compact_groups(fixture).await,
            Self::Lists => lists::measure_lists(fixture).await,
            Self::Sharing => sharing::measure_sharing(fixture).await,
            Self::Conditions => conditions::measure_conditions(fixture).await,
            Self::Receipts => receipts::measure_receipts(fixture).await,
            Self::EmbeddedApi => delivery::measure_embedded_api(fixture).await,
        }
    }
}

fn create_names(prefix: &str, count: usize) -> Result<Vec<GroupName>> {
    (0..count).map(|index| Ok(format!("{prefix}-{index}").parse()?)).collect()
}

fn build_calls(groups: &[GroupName], operation: &Operation) -> Vec<Call> {
    groups.iter().map(|group| (group.clone(), operation.clone())).collect()
}

fn build_create(members: &[PeerId]) -> Operation {
    Operation::Create { members: members.to_vec(), is_open: false }
}

/// Returns a payload of `byte_count` bytes that starts with as much of `sequence` as fits. Each byte has its high bit
/// set, so a payload is one line.
fn create_payload(sequence: Sequence, byte_count: usize) -> Bytes {
    let mut payload = vec![sequence as u8 | 0x80; byte_count];
    payload.iter_mut().zip(0..9).for_each(|(byte, index)| *byte = (sequence >> (7 * index)) as u8 | 0x80);
    payload.into()
}

fn check_message(message: &Item, sender: PeerId, sequence: Sequence, byte_count: usize) -> Result<()> {
    ensure!(message.sequence == sequence, "expected sequence {sequence}, got {message:?}");
    let is_intact = message.peer_id == Some(sender) && message.payload == create_payload(sequence, byte_count);
    ensure!(is_intact, "{message:?} has a wrong sender or payload");
    Ok(())
}

fn build_send_with_options(group: &GroupName, sequence: Sequence, options: SendOptions) -> Call {
    let payload = create_payload(sequence, SMALL_PAYLOAD_BYTES);
    (group.clone(), Operation::SendWithOptions { payload, options: options.into() })
}

/// Reads all pages that each of `calls` starts, and records the median time. Returns the pages of each as one answer.
async fn measure_pages(fixture: &mut Fixture<'_>, feature: &str, calls: Vec<Call>) -> Result<Vec<Answer>> {
    let (mut times, mut answers) = (Vec::new(), Vec::new());
    for mut call in calls {
        let start = fixture.interface.read_clock();
        let mut read_page = async |call: &Call| {
            anyhow::Ok(fixture.interface.run_calls(vec![call.clone()]).await.context(feature.to_owned())?.remove(0))
        };
        let mut answer = read_page(&call).await?;
        while !answer.next_after.is_null() {
            match &mut call.1 {
                Operation::ListMembers { after, .. } | Operation::GetReceipts { after, .. } => {
                    *after = serde_json::from_value(answer.next_after)?;
                }
                Operation::ReadMessages { after, .. } => *after = serde_json::from_value(answer.next_after)?,
                Operation::ReadState { after, .. } => *after = serde_json::from_value(answer.next_after)?,
                Operation::ListGroups(query) => query.after = serde_json::from_value(answer.next_after)?,
                other => bail!("{other:?} has no pages"),
            }
            let page = read_page(&call).await?;
            answer.items.extend(page.items);
            answer.peers.extend(page.peers);
            answer.next_after = page.next_after;
        }
        times.push(fixture.get_elapsed(start));
        answers.push(answer);
    }
    fixture.record_median(feature, times).map(|()| answers)
}

/// Returns the sends of the messages `1..=message_count` of each group.
fn build_sends(groups: &[GroupName], message_count: usize, byte_count: usize) -> Vec<Call> {
    let build_send =
        |sequence| Operation::Send { payload: create_payload(sequence, byte_count), idempotency_key: None };
    (1..=message_count as Sequence).flat_map(|sequence| build_calls(groups, &build_send(sequence))).collect()
}

/// Creates groups whose only member is the application's peer, with a backlog of `message_count` messages each.
async fn create_backlogs(
    fixture: &Fixture<'_>,
    groups: &[GroupName],
    message_count: usize,
    byte_count: usize,
) -> Result<()> {
    fixture.setup.run_calls(build_calls(groups, &build_create(&[fixture.setup.peer_id()]))).await?;
    fixture.setup.run_calls(build_sends(groups, message_count, byte_count)).await.map(drop)
}

async fn ack_groups(fixture: &Fixture<'_>, groups: &[GroupName], message_count: usize) -> Result<()> {
    let ack = Operation::Ack { sequence: message_count as Sequence, event_id: 0 };
    fixture.setup.run_calls(build_calls(groups, &ack)).await.map(drop)
}

fn check_sequences(answers: &[Answer], expected: Sequence) -> Result<()> {
    let wrong_answer = answers.iter().find(|answer| answer.sequence != expected);
    ensure!(wrong_answer.is_none(), "expected sequence {expected}, got {wrong_answer:?}");
    Ok(())
}
