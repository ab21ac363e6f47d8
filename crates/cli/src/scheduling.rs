//! The node's scheduling policy on Linux. See `journal/feature-gaps.md`.
//!
//! Under the default policy, each datagram to a node on the same core preempts its sender in the middle of a fan-out.
//! Under the batch policy, each wake-up on a busy core waits for the end of a time slice. So only a cluster that is large
//! enough to put many nodes on one core uses the batch policy.

#![allow(unsafe_code, reason = "the standard library has no scheduling interface")]

use listcast_node::{MIN_MODERATED_PEER_COUNT, Node};
use std::{fs, time::Duration};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Selects the batch policy, except from the node's admission until its cluster is large. It keeps any policy other than
/// the default, which is the operator's choice.
pub async fn select_scheduling_policy(node: Node) {
    // SAFETY: The call takes no pointer.
    if unsafe { libc::sched_getscheduler(0) } != libc::SCHED_OTHER {
        return;
    }
    set_process_policy(libc::SCHED_BATCH);
    if node.wait_until_ready().await.is_ok() && is_cluster_small(&node).await {
        set_process_policy(libc::SCHED_OTHER);
        while is_cluster_small(&node).await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        set_process_policy(libc::SCHED_BATCH);
    }
}

/// A peer that is being admitted again has no directory, and counts as small.
async fn is_cluster_small(node: &Node) -> bool {
    !node.get_directory().await.is_ok_and(|directory| directory.live_peer_count() >= MIN_MODERATED_PEER_COUNT)
}

/// Sets the policy of each thread, which later threads inherit. A failure costs only time, so it is ignored.
fn set_process_policy(policy: libc::c_int) {
    let entries = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    for thread_id in entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
        // SAFETY: Zero is a valid `sched_param`, and the parameter outlives the call that reads it.
        unsafe { libc::sched_setscheduler(thread_id, policy, &std::mem::zeroed()) };
    }
}
