//! Stores the member's [`DeliveryRecord`]. The file is overwritten in place and never synced, because an old or damaged
//! record only makes the checks after a restore less exact.

use crate::blocking::BlockingTask;
use crate::directory_file::{read_record, write_records};
use crate::hints::MAX_EAGER_PEER_COUNT;
use listcast_peer::{DeliveryRecord, Peer};
use listcast_wire::{Backoff, RateBudget, Time};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

const FILE_NAME: &str = "delivery.position";
/// The time between two writes under steady deliveries, in a small and in a large cluster.
const EAGER_INTERVAL: Duration = Duration::from_millis(100);
const LAZY_INTERVAL: Duration = Duration::from_secs(10);
/// After a pause, this many writes follow their changes at once.
const BURST_WRITE_COUNT: u32 = 4;
const BUSY_RETRY_DELAY: Duration = Duration::from_millis(1);

/// Returns the stored record, unless its file is absent or damaged.
pub(crate) fn read_delivery_record(data_directory: &Path) -> Option<DeliveryRecord> {
    listcast_wire::decode(&read_record(&mut File::open(data_directory.join(FILE_NAME)).ok()?).ok()?).ok()
}

pub(crate) struct DeliveryWriter {
    path: PathBuf,
    budget: RateBudget,
    earliest_save_time: Time,
    write_task: Option<BlockingTask<()>>,
}

impl DeliveryWriter {
    pub(crate) fn new(data_directory: &Path) -> Self {
        let (budget, earliest_save_time, write_task) = Default::default();
        Self { path: data_directory.join(FILE_NAME), budget, earliest_save_time, write_task }
    }

    /// Starts a save if one is due, and returns the time of the next one.
    #[inline]
    pub(crate) fn save_if_due(&mut self, peer: &mut Peer, now: Time) -> Option<Time> {
        if now >= self.earliest_save_time && peer.has_delivery_record_changed() {
            let is_small = peer.get_directory().is_none_or(|directory| directory.peer_count() <= MAX_EAGER_PEER_COUNT);
            let interval = if is_small { EAGER_INTERVAL } else { Backoff::add_jitter(LAZY_INTERVAL, now.0) };
            if self.write_task.as_ref().is_none_or(BlockingTask::is_finished) {
                self.write_task = Some(self.start_save(peer));
            } else {
                self.earliest_save_time = now + BUSY_RETRY_DELAY;
            }
            self.budget.charge_cost(now, interval);
            if self.budget.is_exhausted(now, BURST_WRITE_COUNT * interval) {
                self.earliest_save_time = now + interval;
            }
        }
        peer.has_delivery_record_changed().then_some(self.earliest_save_time)
    }

    /// Saves the last change, and returns when no write is running.
    pub(crate) async fn finish(&mut self, peer: &mut Peer) {
        if let Some(task) = self.write_task.take() {
            task.join().await;
        }
        if peer.has_delivery_record_changed() || peer.needs_restart() {
            self.start_save(peer).join().await;
        }
    }

    #[cold]
    fn start_save(&self, peer: &mut Peer) -> BlockingTask<()> {
        let (path, record) = (self.path.clone(), listcast_wire::encode(&peer.take_delivery_record()));
        BlockingTask::start(move || {
            let file = File::options().write(true).create(true).truncate(false).open(&path);
            if let Err(error) = file.and_then(|file| write_records(&file, [record])) {
                tracing::debug!(?path, %error, "cannot save the delivery record");
            }
        })
    }
}
