//! A backlog that cannot fit in a node's memory.

use anyhow::Result;
use compact_str::format_compact;
use futures_util::future::join_all;
use rand::RngExt;
use tokio::time::{Duration, Instant, sleep};

use super::Injector;
use crate::check::Promise;
use crate::client::{Client, MAXIMUM_PAYLOAD_LENGTH};
use crate::history::{Name, Operation, Outcome};

const MINIMUM_BACKLOG_BYTES: u64 = 250_000_000;
/// A node whose peak RSS still exceeds a tenth of this backlog holds the backlog in memory.
const MAXIMUM_BACKLOG_BYTES: u64 = 1_500_000_000;
const GROUP_COUNT: usize = 2;
const BATCH_SIZE: usize = 128;
/// The 100 MB that are sent while the member catches up exceed its memory, so they pass through its spool.
const LIVE_BATCH_COUNT: usize = 200;

impl Injector<'_> {
    /// Sends to an offline member until the backlog is ten times the highest RSS of any node, then starts the member
    /// and goes on sending.
    pub(super) async fn build_backlog(&mut self) -> Result<()> {
        let nodes = self.cluster.get_nodes();
        let (sender, member) = (&nodes[0].client, &nodes[nodes.len() - 1..]);
        let member_peer = sender.register_peer(&member[0].client.get_peer_id(&member[0].client.peer));
        let suffix: u32 = self.random.random();
        let groups: Vec<_> = (0..GROUP_COUNT).map(|index| format_compact!("backlog/{suffix}/{index}")).collect();
        self.stop_nodes(member, false).await;
        let (mut saved_bytes, mut progress_time) = (0, Instant::now());
        while saved_bytes < (10 * self.cluster.get_peak_memory()).clamp(MINIMUM_BACKLOG_BYTES, MAXIMUM_BACKLOG_BYTES) {
            let batch_bytes = send_batch(sender, &groups, &member_peer).await;
            if batch_bytes > 0 {
                (saved_bytes, progress_time) = (saved_bytes + batch_bytes, Instant::now());
            } else if progress_time.elapsed() > self.cluster.options.recovery_timeout {
                let description = format!("no send is saved at a backlog of {saved_bytes} bytes");
                self.cluster.history.report_anomaly("", Promise::Recovery, description);
                return self.start_nodes(member);
            } else {
                sleep(Duration::from_millis(100)).await;
            }
        }
        let peak_memory = self.cluster.get_peak_memory();
        let description =
            format!("backlog of {} MB at a peak RSS of {} MB", saved_bytes / 1_000_000, peak_memory / 1_000_000);
        if 10 * peak_memory > MAXIMUM_BACKLOG_BYTES {
            self.cluster.history.report_anomaly("", Promise::Process, description);
        } else {
            self.cluster.history.report_fault(description);
        }
        self.start_nodes(member)?;
        for _ in 0..LIVE_BATCH_COUNT {
            send_batch(sender, &groups, &member_peer).await;
        }
        Ok(())
    }
}

/// Pipelines full-size sends to `groups`, creates those that are missing, and returns the bytes saved.
async fn send_batch(sender: &Client, groups: &[Name], member: &Name) -> u64 {
    let targets = || groups.iter().cycle().take(BATCH_SIZE);
    let outcomes =
        join_all(targets().map(|group| sender.call(group, sender.create_send(MAXIMUM_PAYLOAD_LENGTH, false, None))))
            .await;
    for (group, outcome) in groups.iter().zip(&outcomes) {
        if outcome.as_ref().and_then(Outcome::get_denial) == Some("group_not_found") {
            sender.call(group, Operation::Create { members: vec![member.clone()], open: false }).await;
        }
    }
    let saved_count = outcomes.iter().filter(|outcome| matches!(outcome, Some(Outcome::Acknowledged(_)))).count();
    (saved_count * MAXIMUM_PAYLOAD_LENGTH) as u64
}
