//! The thread that runs a loaded node's UDP socket and the core of its peer. See `journal/worker-threads.md`.

use crate::load::Work;
use crate::poller::{Poller, Readiness};
use crate::receive_batch::{RECEIVE_BATCH, ReceiveBatch};
use crate::socket::Socket;
use crate::supervisor::Supervisor;
use listcast_peer::{CoreWorker, Peer, WorkerProgress};
use listcast_wire::Time;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::sync_channel;
use std::task::Waker;
use std::thread::JoinHandle;
use std::time::Duration;

/// What the thread has done since the event loop last asked.
#[derive(Default)]
struct Usage {
    busy_microseconds: AtomicU64,
    datagram_count: AtomicUsize,
    round_count: AtomicU32,
}

pub(crate) struct CoreThread {
    handle: JoinHandle<Option<Socket>>,
    usage: Arc<Usage>,
}

impl CoreThread {
    /// Moves the core of `peer` and the work of the socket to a new thread. Returns `None` if the peer does not serve.
    pub(crate) fn start(supervisor: &mut Supervisor, peer: &mut Peer, loop_waker: Waker) -> io::Result<Option<Self>> {
        let poller = supervisor.poller.create_sibling(&supervisor.socket)?;
        let (worker_waker, mut socket) = (poller.create_waker()?, supervisor.socket.try_clone()?);
        let ((sender, receiver), usage) = (sync_channel(1), Arc::<Usage>::default());
        let shared_usage = usage.clone();
        let run = move || {
            let (worker, socket) = receiver.recv().ok()?;
            Some(RECEIVE_BATCH.with_borrow_mut(|batch| run_worker(&worker, poller, socket, batch, &shared_usage)))
        };
        let handle = std::thread::Builder::new().name("listcast-net".into()).spawn(run)?;
        let Some(worker) = peer.detach_core(supervisor.poller.get_time(), worker_waker.clone(), loop_waker) else {
            return Ok(None);
        };
        supervisor.poller.set_socket_interest(&supervisor.socket, false);
        supervisor.inbox.set_core_waker(Some(worker_waker));
        socket.take_over(&mut supervisor.socket);
        assert!(sender.send((worker, socket)).is_ok(), "the thread waits for its worker");
        peer.release_core();
        Ok(Some(Self { handle, usage }))
    }

    /// Returns the core and the socket to the event loop, which must then run an iteration.
    pub(crate) fn stop(self, supervisor: &mut Supervisor, peer: &mut Peer) {
        supervisor.inbox.set_core_waker(None);
        // This waits for the running batch, so that the time below is later than the core's.
        let _: &listcast_peer::PeerCore = peer;
        peer.attach_core(supervisor.poller.get_time());
        let mut socket = self.handle.join().ok().flatten().expect("the thread listcast-net has panicked");
        supervisor.socket.take_over(&mut socket);
        supervisor.poller.set_socket_interest(&supervisor.socket, true);
    }

    /// Returns what the thread has done since the last call.
    pub(crate) fn take_usage(&self) -> Work {
        Work {
            busy_time: Duration::from_micros(self.usage.busy_microseconds.swap(0, Ordering::Relaxed)),
            input_count: self.usage.datagram_count.swap(0, Ordering::Relaxed),
            round_count: self.usage.round_count.swap(0, Ordering::Relaxed),
        }
    }
}

fn run_worker(
    worker: &CoreWorker,
    mut poller: Poller,
    mut socket: Socket,
    batch: &mut ReceiveBatch,
    usage: &Usage,
) -> Socket {
    loop {
        let mut has_more_work = false;
        let progress = worker.run_batch(|core, sink| {
            let (now, mut byte_count) = (poller.get_time(), 0);
            let datagram_count = socket.receive_datagrams(batch, |from, datagram, datagram_count| {
                core.handle_datagram(now, from, datagram, sink);
                byte_count += datagram.len();
                !core.is_batch_full(datagram_count, byte_count)
            });
            core.finish_batch(now, datagram_count, socket.is_readable);
            core.flush(now, sink);
            socket.send_datagrams(|transmits| core.append_transmit(now, transmits));
            let deadline = core.poll_timeout();
            has_more_work = socket.is_readable || deadline.unwrap_or(Time(u64::MAX)) <= now;
            if !has_more_work {
                poller.set_deadline(deadline);
            }
            usage.busy_microseconds.fetch_add((poller.get_time() - now).as_micros() as u64, Ordering::Relaxed);
            usage.datagram_count.fetch_add(datagram_count, Ordering::Relaxed);
            usage.round_count.fetch_add(u32::from(!has_more_work), Ordering::Relaxed);
        });
        if progress == WorkerProgress::Ended {
            return socket;
        }
        if !(has_more_work && socket.is_readable) {
            poller
                .poll_events(!has_more_work, |readiness| socket.is_readable |= matches!(readiness, Readiness::Socket));
        }
    }
}
