//! Deletes the files of the shards that were set aside as damaged, because no erasure reaches their payloads.

use crate::blocking::BlockingTask;
use crate::data_directory::SHARD_STORE;
use crate::handle::Lifecycle;
use crate::inbox::{Command, Inbox};
use listcast_storage::get_damaged_paths;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{oneshot, watch};

const RETRY_INTERVAL: Duration = Duration::from_secs(3);

/// Runs until the node stops. Each peer instance opens the storage anew, so the files are looked for at each admission.
pub(crate) async fn remove_damaged_storage(
    data_directory: PathBuf,
    inbox: Arc<Inbox>,
    mut lifecycle: watch::Receiver<Lifecycle>,
) {
    let paths = get_damaged_paths(&data_directory.join(SHARD_STORE));
    loop {
        let is_ready = matches!(*lifecycle.borrow_and_update(), Lifecycle::Ready);
        if is_ready && !try_removal(paths.clone(), &inbox).await {
            tokio::time::sleep(RETRY_INTERVAL).await;
            lifecycle.mark_changed();
        }
        if lifecycle.has_changed().is_err() || lifecycle.changed().await.is_err() {
            return;
        }
    }
}

/// Returns whether none of `paths` exists afterwards. They stay while they may have the only copy of some data.
async fn try_removal(paths: [PathBuf; 2], inbox: &Inbox) -> bool {
    let list_existing = move || Vec::from_iter(paths.into_iter().filter(|path| path.exists()));
    let Some(paths) = BlockingTask::start(list_existing).join().await else { return false };
    if paths.is_empty() {
        return true;
    }
    let (reply, answer) = oneshot::channel();
    inbox.push_command(Command::GetClusterStatus(reply));
    let Ok(Ok(status)) = answer.await else { return false };
    if status.outage.is_some() || status.unavailable_shard_count + status.incomplete_shard_count > 0 {
        return false;
    }
    tracing::info!(?paths, "deleting the damaged storage, because every shard has a complete copy");
    let result = BlockingTask::start(move || paths.iter().try_for_each(std::fs::remove_dir_all)).join().await;
    result.is_some_and(|result| result.inspect_err(|error| tracing::warn!(%error, "the deletion has failed")).is_ok())
}
