//! The task that owns a client's socket and its one timer.

use crate::{ClientOptions, connect::open_next_socket, liveness::LivenessCheck, socket::Socket, state::State};
use listcast_wire::PeerId;
use std::{
    convert::Infallible,
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::{Context, Poll, Waker},
    time::Duration,
};
use tokio::time::{self, Instant, Sleep};

/// What the handles and the driver share.
pub(crate) struct Shared {
    state: Mutex<State>,
    pub options: ClientOptions,
    pub peer_id: PeerId,
}

impl Shared {
    pub fn new(options: ClientOptions, peer_id: PeerId) -> Self {
        Self { state: Mutex::new(State::new(Instant::now(), &options)), options, peer_id }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub(crate) struct Driver {
    shared: Arc<Shared>,
    connection: Option<Connection>,
    timer: Pin<Box<Sleep>>,
    /// When `timer` fires. It is moved only to an earlier time, so most calls and acks do not touch it.
    timer_deadline: Option<Instant>,
}

struct Connection {
    socket: Socket,
    liveness: Option<LivenessCheck>,
}

impl Driver {
    pub fn new(shared: Arc<Shared>, socket: Socket) -> Self {
        let timer = Box::pin(time::sleep(Duration::ZERO));
        Self { shared, connection: Some(Connection::new(socket)), timer, timer_deadline: None }
    }

    /// Runs until the client is closed or has failed permanently.
    pub async fn run(mut self) {
        let shared = self.shared.clone();
        while let Err(error) = poll_fn(|context| self.poll_client(context)).await {
            self.connection = None;
            let cause = format!("the connection to the node ended: {error}");
            tracing::debug!(peer_id = %shared.peer_id, cause, "reconnecting");
            shared.lock_state().handle_disconnect(Instant::now(), cause);
            let report_failure = |cause| shared.lock_state().set_connecting(cause);
            let mut next_socket = pin!(open_next_socket(&shared.options, shared.peer_id, report_failure));
            let result = poll_fn(|context| match self.poll_client(context) {
                Poll::Ready(_) => Poll::Ready(None),
                Poll::Pending => next_socket.as_mut().poll(context).map(Some),
            });
            match result.await {
                Some(Ok(socket)) => self.connection = Some(Connection::new(socket)),
                Some(Err(error)) => return shared.lock_state().fail_permanently(error),
                None => return,
            }
        }
    }

    /// Completes when the client is finished, and fails when the connection ends.
    fn poll_client(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.shared.lock_state().driver_waker.clone_from(context.waker());
        loop {
            let now = Instant::now();
            if let Some(connection) = &mut self.connection {
                let Poll::Pending = connection.poll_io(context, now, &self.shared)?;
            }
            let mut state = self.shared.lock_state();
            state.handle_timeout(now);
            if state.is_finished() {
                return Poll::Ready(Ok(()));
            }
            let liveness = self.connection.as_ref().and_then(|connection| connection.liveness.as_ref());
            let deadline = state.get_deadline(now).into_iter().chain(liveness.map(|liveness| liveness.deadline)).min();
            drop(state);
            self.timer_deadline.take_if(|deadline| *deadline <= now);
            let Some(deadline) = deadline.filter(|new| self.timer_deadline.is_none_or(|current| *new < current)) else {
                return Poll::Pending;
            };
            self.timer_deadline = Some(deadline);
            self.timer.as_mut().reset(deadline);
            // An exhausted task budget would keep the timer from registering the waker.
            if pin!(tokio::task::coop::unconstrained(self.timer.as_mut())).poll(context).is_pending() {
                return Poll::Pending;
            }
        }
    }
}

impl Drop for Driver {
    /// Also runs if the runtime stops before the client is closed. It then writes the acks, but cannot await the answer.
    fn drop(&mut self) {
        let mut context = Context::from_waker(Waker::noop());
        self.shared.lock_state().begin_close();
        if let Some(connection) = &mut self.connection {
            let _ = connection.poll_output(&mut context, Instant::now(), &self.shared);
            connection.socket.push_close();
            let _ = connection.socket.poll_flush(&mut context);
        }
        self.shared.lock_state().handle_driver_exit();
    }
}

impl Connection {
    fn new(socket: Socket) -> Self {
        Self { liveness: socket.is_tcp().then(|| LivenessCheck::new(Instant::now())), socket }
    }

    fn poll_io(&mut self, context: &mut Context<'_>, now: Instant, shared: &Shared) -> Poll<io::Result<Infallible>> {
        while let Poll::Ready(message) = self.socket.poll_message(context)? {
            shared.lock_state().handle_frame(Instant::now(), &*message).map_err(io::Error::other)?;
        }
        if let Some(liveness) = &mut self.liveness {
            liveness.check_socket(now, &mut self.socket, &shared.lock_state())?;
        }
        self.poll_output(context, now, shared)
    }

    fn poll_output(
        &mut self,
        context: &mut Context<'_>,
        now: Instant,
        shared: &Shared,
    ) -> Poll<io::Result<Infallible>> {
        while self.socket.poll_flush(context)?.is_ready() {
            let Some(frame) = shared.lock_state().take_frame(now) else { break };
            self.socket.push_message(frame);
        }
        Poll::Pending
    }
}
