//! The thread that runs a loaded node's shards. See `journal/worker-threads.md`.

use crate::inbox::Inbox;
use listcast_peer::{PeerCore, ShardWorker, WorkerProgress};
use listcast_wire::Time;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::task::{Wake, Waker};
use std::thread::Thread;

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

struct CoreWaker(Arc<Inbox>);

impl Wake for CoreWaker {
    fn wake(self: Arc<Self>) {
        self.0.wake_core();
    }
}

/// Moves the shards of `peer` to a new thread, which ends when they are attached again or dropped. They stay where they are
/// if the peer is not admitted, or no thread can start.
pub(crate) fn start_shard_thread(peer: &mut PeerCore, now: Time, inbox: &Arc<Inbox>) {
    let (sender, receiver) = sync_channel(1);
    let run = move || receiver.recv().into_iter().for_each(run_worker);
    match std::thread::Builder::new().name("listcast-shards".into()).spawn(run) {
        Ok(handle) => {
            let worker_waker = Waker::from(Arc::new(ThreadWaker(handle.thread().clone())));
            let worker = peer.detach_shards(now, worker_waker, Arc::new(CoreWaker(inbox.clone())).into());
            worker.into_iter().for_each(|worker| sender.send(worker).expect("the thread waits for its worker"));
        }
        Err(error) => tracing::debug!(%error, "cannot start a thread for the shards"),
    }
}

fn run_worker(worker: ShardWorker) {
    loop {
        match worker.run_batch() {
            WorkerProgress::Busy => {}
            WorkerProgress::Idle => std::thread::park(),
            WorkerProgress::Ended => return,
        }
    }
}
