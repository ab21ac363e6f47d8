//! The measured features, and the calls and checks that they share.

mod delivery;
mod groups;
mod restart;
mod sends;

use crate::features::fixture::Fixture;
use crate::features::interface::{Answer, Call, InterfaceKind};
use anyhow::{Result, ensure};
use bytes::Bytes;
use listcast_group::{GroupName, Operation, Sequence};
use listcast_wire::PeerId;

const LARGE_PAYLOAD_BYTES: usize = 4096;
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
}

impl FeatureSet {
    pub fn is_available_through(self, kind: InterfaceKind) -> bool {
        match self {
            Self::Groups | Self::Sends => true,
            Self::Delivery | Self::ManyGroups => kind != InterfaceKind::Http,
            Self::Restart => kind == InterfaceKind::Binary,
        }
    }

    pub async fn measure_features(self, fixture: &mut Fixture<'_>) -> Result<()> {
        match self {
            Self::Groups => groups::measure_groups(fixture).await,
            Self::Sends => sends::measure_sends(fixture).await,
            Self::Delivery => delivery::measure_delivery(fixture).await,
            Self::ManyGroups => delivery::measure_many_groups(fixture).await,
            Self::Restart => restart::measure_restarts(fixture).await,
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

/// Returns a payload of `byte_count` bytes that starts with as much of `sequence` as fits.
fn create_payload(sequence: Sequence, byte_count: usize) -> Bytes {
    let mut payload = sequence.to_le_bytes().to_vec();
    payload.resize(byte_count, sequence as u8);
    payload.into()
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

fn check_sequences(answers: &[Answer], expected: Sequence) -> Result<()> {
    let wrong_answer = answers.iter().find(|answer| answer.sequence != expected);
    ensure!(wrong_answer.is_none(), "expected sequence {expected}, got {wrong_answer:?}");
    Ok(())
}
