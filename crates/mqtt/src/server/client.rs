//! The task of one client.

use super::registry::TakeoverRequest;
use super::transport::{MAX_EARLY_INPUT_BYTES, Transport};
use super::{ServerState, Socket};
use crate::codec::Codec;
use crate::connection::{CLOSE_TIMEOUT, Connection, Handshake, Policy, ScanCause};
use crate::refusal::{Reason, Refusal};
use futures_util::FutureExt;
use listcast_edge::{DeviceCommand, DeviceEvent};
use listcast_group::ErrorCode;
use listcast_node::{Device, read_unix_time_ms};
use rmqtt_codec::v5::Packet;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, oneshot, watch};
use tokio::time::{Sleep, sleep, timeout};

/// The time for the handshakes and the CONNECT packet.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// After this time, a connection without a CONNECT packet may have to make room for a newer one.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// The time that a client has to read its last packet.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);
/// A busy connection yields to the others of its thread after this many rounds of reading and writing.
const MAX_ROUND_COUNT: usize = 4;

struct Client {
    state: Arc<ServerState>,
    /// When each unanswered publication has started. The answers are in order.
    publication_times: VecDeque<Instant>,
    /// The offset of the CONNACK in the socket's output, until the client's machine has acknowledged it.
    connack_offset: Option<u64>,
    transport: Transport,
    connection: Connection,
    device: Device,
    policy: watch::Receiver<Arc<Policy>>,
    takeover: Option<oneshot::Receiver<TakeoverRequest>>,
    successor: Option<TakeoverRequest>,
}

pub(super) async fn serve_client(state: Arc<ServerState>, socket: Socket, permit: OwnedSemaphorePermit) {
    // The futures of the start and the end are large, and would be part of every idle task.
    let Some(mut client) = Box::pin(start_client(&state, socket, permit)).await else { return };
    client.run_connection().await;
    let Client { transport, connection: Connection { codec, .. }, .. } = *client;
    drop((client.device, client.successor, client.takeover));
    close_transport(transport, codec).await;
}

fn close_transport(transport: Transport, codec: Codec) -> Pin<Box<impl Future<Output = ()>>> {
    Box::pin(timeout(LINGER_TIMEOUT, transport.close(codec.output)).map(drop))
}

async fn start_client(state: &Arc<ServerState>, socket: Socket, permit: OwnedSemaphorePermit) -> Option<Box<Client>> {
    let has_room = state.has_room_for(&socket.stream);
    let mut codec = Codec::new(state.policy.borrow().get_max_packet_bytes());
    let (mut transport, packet) = tokio::select! {
        biased;
        result = receive_connect(state, socket, &mut codec) => {
            result.inspect_err(|error| tracing::debug!(%error, "an MQTT handshake has failed")).ok()?
        }
        () = sleep(CONNECT_TIMEOUT) => return None,
        () = sleep(GRACE_PERIOD).then(|()| state.eviction.notified()) => {
            tracing::debug!("closing a stalled MQTT connection without a CONNECT packet");
            return None;
        }
    };
    let admission = async {
        let packet = packet?;
        Reason::ServerBusy
            .require(has_room, format_args!("the node has too many open files for another connection"))?;
        // A client that follows the creation of its namespace must not be served by the earlier settings.
        state.refresh_policy().await?;
        let mut policy = state.policy.subscribe();
        let current_policy = policy.borrow_and_update().clone();
        let authenticator = state.authenticator.read().clone();
        let handshake = Handshake::check_packet(packet, &authenticator, &current_policy, read_unix_time_ms())?;
        let user = state.registry.admit_user(&handshake.grant.user, Instant::now())?;
        Ok::<_, Refusal>((handshake, user, policy, current_policy))
    };
    let (admission, mut permit) = (admission.await, Some(permit));
    let refusal = match admission {
        Ok((mut handshake, user, policy, current_policy)) => {
            permit = None;
            // Before protocol version 6, a claim does not wait for the release of the session, so it cannot yield either.
            let is_yielding = check_client_presence(&mut transport, &mut codec).await?
                && state.node.get_directory().await.is_ok_and(|directory| directory.is_version_6_active());
            let takeover = Some(state.registry.take_session(handshake.options.session.clone(), is_yielding).await);
            handshake.options.is_yielding = check_client_presence(&mut transport, &mut codec).await?;
            match state.node.connect_device(handshake.options.clone()).await {
                Ok(device) => {
                    let time = (Instant::now(), read_unix_time_ms());
                    let connection = Connection::new(codec, handshake, user, current_policy, time);
                    let (state, publication_times, successor) = (state.clone(), VecDeque::new(), None);
                    let connack_offset = transport.find_output_offset();
                    let client = Client {
                        state,
                        connack_offset,
                        publication_times,
                        transport,
                        connection,
                        device,
                        policy,
                        takeover,
                        successor,
                    };
                    return Some(client.into());
                }
                Err(error) => error.into(),
            }
        }
        Err(refusal) => refusal,
    };
    tracing::debug!(?refusal, "refusing an MQTT connection");
    codec.encode_refusal(refusal);
    close_transport(transport, codec).await;
    drop(permit);
    None
}

async fn receive_connect(
    state: &ServerState,
    socket: Socket,
    codec: &mut Codec,
) -> io::Result<(Transport, Result<Packet, Refusal>)> {
    let stream = tokio::net::TcpStream::from_std(socket.stream)?;
    let mut transport = Transport::accept_stream(stream, state.tls_acceptor.as_ref(), socket.is_websocket).await?;
    transport.receive_first_bytes(&mut codec.input).await?;
    loop {
        if let Some(packet) = codec.decode_packet().transpose() {
            return Ok((transport, packet));
        }
        poll_fn(|context| transport.poll_receive(context, &mut codec.input)).await?;
    }
}

/// Returns `None` if the client has given the connection up. It may have a later one, which a claim would displace.
/// Otherwise returns whether it may have closed right behind its packets.
async fn check_client_presence(transport: &mut Transport, codec: &mut Codec) -> Option<bool> {
    // The end of TLS or of a WebSocket is among the bytes.
    poll_fn(|context| {
        while codec.input.len() < MAX_EARLY_INPUT_BYTES
            && let Poll::Ready(Ok(())) = transport.poll_receive(context, &mut codec.input)
        {}
        Poll::Ready(
            (!transport.is_abandoned(&codec.input))
                .then(|| transport.is_closed() || codec.input.len() >= MAX_EARLY_INPUT_BYTES),
        )
    })
    .await
}

impl Client {
    async fn run_connection(&mut self) {
        let mut timer = pin!(sleep(CLOSE_TIMEOUT));
        let mut policy = self.policy.clone();
        loop {
            tokio::select! {
                biased;
                Ok(()) = policy.changed() => self.connection.update_policy(Instant::now(), policy.borrow_and_update().clone()),
                () = poll_fn(|context| self.poll_connection(context, timer.as_mut())) => return,
            }
        }
    }

    fn poll_connection(&mut self, context: &mut Context, mut timer: Pin<&mut Sleep>) -> Poll<()> {
        if let Some(Poll::Ready(request)) = self.takeover.as_mut().map(|takeover| takeover.poll_unpin(context)) {
            // The session's shard decides whether a yielding successor ends an open connection.
            let successor = request.ok().filter(|request| !request.is_yielding || self.transport.is_closed());
            (self.takeover, self.successor) = (None, successor);
            self.successor.iter().for_each(|_| self.connection.request_takeover(Instant::now()));
        }
        for _ in 0..MAX_ROUND_COUNT {
            let now = Instant::now();
            let has_progress = self.exchange_data(context, now);
            if self.connection.is_finished() {
                return Poll::Ready(());
            }
            if !has_progress && !self.poll_timer(context, timer.as_mut(), now) {
                self.connection.codec.release_buffers();
                if self.publication_times.is_empty() {
                    self.publication_times = VecDeque::new();
                }
                return Poll::Pending;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// Returns whether another round may make progress without a wake-up.
    fn exchange_data(&mut self, context: &mut Context, now: Instant) -> bool {
        let Self { transport, connection, device, .. } = self;
        if connection.is_claiming() && transport.is_abandoned(&connection.codec.input) {
            connection.close(now, None);
        }
        while !connection.is_finished()
            && let Poll::Ready(event) = device.poll_recv(context)
        {
            if let DeviceEvent::Published(_, result) = &event
                && let Some(start_time) = self.publication_times.pop_front()
            {
                // MQTT counts a publication without a subscriber as a success.
                let error = result.as_ref().err().filter(|error| error.code != ErrorCode::GroupNotFound);
                (self.state.observe_publication)(now - start_time, error);
            }
            connection.handle_event(now, event);
        }
        connection.decode_input(now);
        let has_progress = self.read_input(context, now);
        let Self { transport, connection, device, .. } = self;
        // After a pause of the process, the timer fires before the runtime learns that the socket is readable.
        let is_due = connection.poll_timeout().is_some_and(|deadline| deadline <= now);
        if is_due && connection.accepts_input() && transport.has_unread_input() {
            connection.handle_unread_input(now);
        }
        connection.handle_timeout(now);
        let was_accepting = (connection.has_output_room(), connection.accepts_input());
        // After a failed write, the input may still have packets. Its end closes the connection.
        if let Poll::Ready(Err(_)) = transport.poll_send(context, &mut connection.codec.output) {
            connection.codec.output.clear();
        }
        while let Some(command) = connection.poll_command() {
            self.publication_times.extend(matches!(command, DeviceCommand::Publish(..)).then_some(now));
            device.send(command).expect("a connection has at most as many requests as a device takes");
        }
        has_progress || was_accepting != (connection.has_output_room(), connection.accepts_input())
    }

    /// Returns whether it has read any bytes.
    fn read_input(&mut self, context: &mut Context, now: Instant) -> bool {
        let Self { transport, connection, .. } = self;
        let is_claiming = connection.is_claiming();
        if is_claiming && connection.codec.input.len() >= MAX_EARLY_INPUT_BYTES {
            connection.handle_early_end(transport.get_claim_deadline(), false);
            return false;
        } else if !is_claiming && !connection.accepts_input() && !connection.needs_lookahead() {
            return false;
        }
        match transport.poll_receive(context, &mut connection.codec.input) {
            Poll::Ready(Ok(())) => {
                if let Some(offset) = self.connack_offset.filter(|_| connection.is_input_drained()) {
                    connection.is_connack_in_flight = transport.is_in_flight(offset);
                    self.connack_offset.take_if(|_| !connection.is_connack_in_flight);
                }
                connection.decode_input(now);
                return true;
            }
            // A client may write all its packets at once, and close. Its end is read again after them.
            Poll::Ready(Err(_)) if is_claiming && !transport.is_abandoned(&connection.codec.input) => {
                connection.handle_early_end(transport.get_claim_deadline(), true)
            }
            // The end is read again after the packets that wait.
            Poll::Ready(Err(_)) if connection.needs_lookahead() => connection.scan_input(ScanCause::End),
            Poll::Ready(Err(_)) => connection.close(now, None),
            Poll::Pending if connection.needs_lookahead() => connection.scan_input(ScanCause::Takeover),
            Poll::Pending if connection.needs_drained_input() && !transport.has_unread_input() => {
                connection.handle_drained_input(now);
            }
            Poll::Pending => {}
        }
        false
    }

    /// Returns whether the connection's deadline has passed. The timer is not moved for each later deadline.
    fn poll_timer(&self, context: &mut Context, mut timer: Pin<&mut Sleep>, now: Instant) -> bool {
        let Some(deadline) = self.connection.poll_timeout() else { return false };
        if deadline < timer.deadline().into_std() || timer.deadline().into_std() <= now {
            timer.as_mut().reset(deadline.into());
        }
        timer.poll(context).is_ready()
    }
}
