//! The thread that encrypts and sends the datagrams of a busy event loop. See `journal/io-threads.md`.

use crate::udp_sender::UdpSender;
use listcast_peer::TransmitBatch;
use parking_lot::Mutex;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

/// A batch ends at this size, so that the thread works while the loop fills the next one.
const MAX_BATCH_BYTES: usize = 256 << 10;
/// With this many batches queued, the loop waits, as it would for its own system calls.
const MAX_QUEUED_BATCH_COUNT: usize = 16;

/// Sends batches in the order of their submission.
pub(crate) struct TransmitThread {
    /// Each batch comes with its source address.
    full_batches: SyncSender<(TransmitBatch, Option<IpAddr>)>,
    empty_batches: Arc<Mutex<Vec<TransmitBatch>>>,
    batch: TransmitBatch,
    handle: JoinHandle<()>,
}

impl TransmitThread {
    pub(crate) fn start(sender: UdpSender) -> std::io::Result<Self> {
        let (full_batches, queue) = sync_channel::<(TransmitBatch, _)>(MAX_QUEUED_BATCH_COUNT);
        let empty_batches = Arc::new(Mutex::new(Vec::new()));
        let recycler = empty_batches.clone();
        let handle = std::thread::Builder::new().name("listcast-send".into()).spawn(move || {
            for (mut batch, source_ip) in queue {
                sender.send_transmits(source_ip, batch.seal_datagrams());
                batch.clear();
                recycler.lock().push(batch);
            }
        })?;
        Ok(Self { full_batches, empty_batches, batch: TransmitBatch::default(), handle })
    }

    /// Queues all that `append_transmit` adds to its argument before it returns false.
    pub(crate) fn submit_datagrams(
        &mut self,
        source_ip: Option<IpAddr>,
        mut append_transmit: impl FnMut(&mut TransmitBatch) -> bool,
    ) {
        let mut has_more = true;
        while has_more {
            has_more = append_transmit(&mut self.batch);
            if self.batch.get_byte_count() >= if has_more { MAX_BATCH_BYTES } else { 1 } {
                let batch = std::mem::replace(&mut self.batch, self.empty_batches.lock().pop().unwrap_or_default());
                assert!(self.full_batches.send((batch, source_ip)).is_ok(), "the thread listcast-send has panicked");
            }
        }
    }

    /// Returns once every queued datagram is sent, so that no later one overtakes it.
    pub(crate) fn stop(self) {
        drop(self.full_batches);
        self.handle.join().expect("the thread listcast-send has panicked");
    }
}
