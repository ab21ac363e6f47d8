//! The task of one client.

use super::transport::Transport;
use super::{AcceptedStream, ServerState};
use crate::client::{Client, DeviceChannel, PendingClient};
use crate::connection::{CLOSE_TIMEOUT, Handshake, Policy};
use crate::refusal::{Reason, Refusal};
use bytes::BytesMut;
use futures_util::FutureExt;
use listcast_edge::{DeviceCommand, DeviceEvent};
use listcast_group::ErrorCode;
use listcast_node::{Device, measure_input_ages, read_unix_time_ms};
use rmqtt_codec::v5::Packet;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::{Sleep, sleep, timeout};

/// The time for the handshakes and the CONNECT packet.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// After this time, a connection without a CONNECT packet may have to make room for a newer one.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// The time that a client has to read its last packet.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);
/// A busy connection yields to the others of its thread after this many rounds of reading and writing.
const MAX_ROUND_COUNT: usize = 4;

/// A device that reports the durations of its publications.
struct ObservedDevice {
    state: Arc<ServerState>,
    device: Device,
    /// When each unanswered publication has started. The answers are in order.
    publication_times: VecDeque<Instant>,
}

struct Task {
    client: Client<Transport>,
    device: ObservedDevice,
    policy: watch::Receiver<Arc<Policy>>,
}

pub(super) async fn serve_client(state: Arc<ServerState>, socket: AcceptedStream, permit: OwnedSemaphorePermit) {
    // The futures of the start and the end are large, and would be part of every idle task.
    let Some(mut task) = Box::pin(start_client(&state, socket, permit)).await else { return };
    task.run_connection().await;
    drop(task.device);
    close_transport(task.client.into_socket()).await;
}

fn close_transport((transport, output): (Transport, BytesMut)) -> Pin<Box<impl Future<Output = ()>>> {
    Box::pin(timeout(LINGER_TIMEOUT, transport.close(output)).map(drop))
}

async fn start_client(
    state: &Arc<ServerState>,
    socket: AcceptedStream,
    permit: OwnedSemaphorePermit,
) -> Option<Box<Task>> {
    let has_room = state.has_room_for(&socket.stream);
    let (mut pending, packet) = tokio::select! {
        biased;
        result = receive_connect(state, socket) => {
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
            let poll_session = |context: &mut Context| {
                pending.poll_session((context, Instant::now()), &state.sessions, &current_policy, &mut handshake)
            };
            poll_fn(poll_session).await.then_some(())?;
            match state.node.connect_device(handshake.options.clone()).await {
                Ok(device) => {
                    let time = (Instant::now(), read_unix_time_ms());
                    let client = pending.start_client(handshake, (user, current_policy), time, rand::random());
                    let device = ObservedDevice { state: state.clone(), device, publication_times: VecDeque::new() };
                    return Some(Task { client, device, policy }.into());
                }
                Err(error) => error.into(),
            }
        }
        Err(refusal) => refusal,
    };
    close_transport(pending.refuse_client(refusal)).await;
    drop(permit);
    None
}

async fn receive_connect(
    state: &ServerState,
    socket: AcceptedStream,
) -> io::Result<(PendingClient<Transport>, Result<Packet, Refusal>)> {
    let (now, socket_age) = (Instant::now(), measure_input_ages(&socket.stream).unwrap_or_default()[2]);
    let stream = tokio::net::TcpStream::from_std(socket.stream)?;
    let transport = Transport::accept_stream(stream, state.tls_acceptor.as_ref(), socket.is_websocket).await?;
    let mut pending = PendingClient::new(transport, now.checked_sub(socket_age).unwrap_or(now), &state.policy.borrow());
    loop {
        let interval = pending.get_check_interval().unwrap_or(CONNECT_TIMEOUT);
        let receive = poll_fn(|context| pending.poll_connect(context, Instant::now()));
        if let Ok(packet) = timeout(interval, receive).await {
            return Ok((pending, packet?));
        }
    }
}

impl DeviceChannel for ObservedDevice {
    fn poll_event(&mut self, context: &mut Context, now: Instant) -> Poll<DeviceEvent> {
        let event = ready!(self.device.poll_recv(context));
        if let DeviceEvent::Published(_, result) = &event
            && let Some(start_time) = self.publication_times.pop_front()
        {
            // MQTT counts a publication without a subscriber as a success.
            let error = result.as_ref().err().filter(|error| error.code != ErrorCode::GroupNotFound);
            (self.state.observe_publication)(now - start_time, error);
        }
        Poll::Ready(event)
    }

    fn send_command(&mut self, now: Instant, command: DeviceCommand) {
        self.publication_times.extend(matches!(command, DeviceCommand::Publish(..)).then_some(now));
        self.device.send(command).expect("a connection has at most as many requests as a device takes");
    }
}

impl Task {
    async fn run_connection(&mut self) {
        let mut timer = pin!(sleep(CLOSE_TIMEOUT));
        let mut policy = self.policy.clone();
        loop {
            tokio::select! {
                biased;
                Ok(()) = policy.changed() => {
                    self.client.connection.update_policy(Instant::now(), policy.borrow_and_update().clone());
                }
                () = poll_fn(|context| self.poll_connection(context, timer.as_mut())) => return,
            }
        }
    }

    fn poll_connection(&mut self, context: &mut Context, mut timer: Pin<&mut Sleep>) -> Poll<()> {
        for _ in 0..MAX_ROUND_COUNT {
            let now = Instant::now();
            let has_progress = self.client.exchange_data(context, now, &mut self.device);
            if self.client.connection.is_finished() {
                return Poll::Ready(());
            }
            if !has_progress && !self.poll_timer(context, timer.as_mut(), now) {
                self.client.connection.codec.release_buffers();
                if self.device.publication_times.is_empty() {
                    self.device.publication_times = VecDeque::new();
                }
                return Poll::Pending;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// Returns whether the connection's deadline has passed. The timer is not moved for each later deadline.
    fn poll_timer(&self, context: &mut Context, mut timer: Pin<&mut Sleep>, now: Instant) -> bool {
        let Some(deadline) = self.client.connection.poll_timeout() else { return false };
        if deadline < timer.deadline().into_std() || timer.deadline().into_std() <= now {
            timer.as_mut().reset(deadline.into());
        }
        timer.poll(context).is_ready()
    }
}
