//! The task that owns a client's socket and timers.

use crate::{
    ClientOptions,
    connect::{Backoff, Socket, open_socket},
    state::State,
};
use futures_util::{
    SinkExt, StreamExt,
    stream::{SplitSink, SplitStream},
};
use listcast_wire::PeerId;
use std::{
    pin::pin,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};
use tokio::{
    sync::{Notify, watch},
    time::{self, Instant},
};
use tokio_tungstenite::tungstenite::Message;

/// The time that a closing client allows for its last acks and the closing handshake.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// What the handles and the driver share.
pub(crate) struct Shared {
    state: Mutex<State>,
    pub options: ClientOptions,
    pub peer_id: PeerId,
    /// Signals that there may be a frame to write, or an earlier write deadline.
    pub writer_signal: Notify,
    /// Signals that the earliest call deadline has changed, or that the client is closing.
    pub timer_signal: Notify,
}

impl Shared {
    pub fn new(options: ClientOptions, peer_id: PeerId) -> Self {
        let state = Mutex::new(State::new(Instant::now(), &options));
        Self { state, options, peer_id, writer_signal: Notify::new(), timer_signal: Notify::new() }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn begin_close(&self) {
        self.lock_state().begin_close();
        self.writer_signal.notify_one();
        self.timer_signal.notify_one();
    }
}

/// Runs until the client is closed and its calls are resolved. Dropping `_running` tells `Client::close` so.
pub(crate) async fn run_driver(shared: Arc<Shared>, socket: Socket, _running: watch::Sender<()>) {
    let mut connections = pin!(run_connections(&shared, socket));
    tokio::select! {
        biased;
        () = &mut connections => {}
        () = expire_calls(&shared) => {
            shared.writer_signal.notify_one();
            let _ = time::timeout(CLOSE_TIMEOUT, connections).await;
        }
    }
}

async fn expire_calls(shared: &Shared) {
    loop {
        let deadline = {
            let mut state = shared.lock_state();
            let now = Instant::now();
            if state.get_call_deadline().is_some_and(|deadline| deadline <= now) {
                state.expire_calls(now);
            }
            if state.is_finished() {
                return;
            }
            state.get_call_deadline()
        };
        wait_for_signal(&shared.timer_signal, deadline).await;
    }
}

async fn run_connections(shared: &Shared, mut socket: Socket) {
    loop {
        let (sink, stream) = socket.split();
        let cause = tokio::select! {
            biased;
            cause = read_frames(shared, stream) => cause,
            cause = write_frames(shared, sink) => cause,
        };
        tracing::debug!(peer_id = %shared.peer_id, cause, "the connection ended");
        match reconnect(shared, cause).await {
            Some(next_socket) => socket = next_socket,
            None => return,
        }
    }
}

/// Returns a new socket to the same peer, or `None` once the client is finished.
async fn reconnect(shared: &Shared, mut cause: String) -> Option<Socket> {
    let mut backoff = Backoff::new();
    loop {
        shared.lock_state().handle_disconnect(Instant::now(), cause);
        if shared.lock_state().is_finished() {
            return None;
        }
        backoff.wait().await;
        cause = match open_socket(&shared.options).await {
            Ok((socket, peer_id)) if peer_id == shared.peer_id => return Some(socket),
            // The session and the cursors are meaningless for another peer.
            Ok((_, peer_id)) => format!("the API address belongs to peer {peer_id}, expected {}", shared.peer_id),
            Err(error) => error.to_string(),
        };
    }
}

/// Returns why the connection ended.
async fn read_frames(shared: &Shared, mut stream: SplitStream<Socket>) -> String {
    loop {
        match stream.next().await {
            Some(Ok(Message::Binary(frame))) => match shared.lock_state().handle_frame(frame) {
                Ok(true) => shared.writer_signal.notify_one(),
                Ok(false) => {}
                Err(error) => return error.message,
            },
            Some(Ok(Message::Close(_))) | None => return "the node closed the connection".to_owned(),
            Some(Ok(_)) => {}
            Some(Err(error)) => return format!("the connection to the node failed: {error}"),
        }
    }
}

/// Returns why the connection ended.
async fn write_frames(shared: &Shared, mut sink: SplitSink<Socket, Message>) -> String {
    loop {
        let (frame, deadline, is_finished) = {
            let mut state = shared.lock_state();
            (state.take_frame(Instant::now()), state.get_write_deadline(), state.is_finished())
        };
        if let Some(frame) = frame {
            if let Err(error) = sink.send(Message::Binary(frame.into())).await {
                return format!("the connection to the node failed: {error}");
            }
        } else if is_finished {
            // The reader ends the connection when the node has answered, and so has read the last acks.
            let _ = sink.send(Message::Close(None)).await;
            time::sleep(CLOSE_TIMEOUT).await;
            return "the client is closed".to_owned();
        } else {
            wait_for_signal(&shared.writer_signal, deadline).await;
        }
    }
}

async fn wait_for_signal(signal: &Notify, deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => time::timeout_at(deadline, signal.notified()).await.unwrap_or(()),
        None => signal.notified().await,
    }
}
