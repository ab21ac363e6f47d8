//! One client of MQTT 3.1.1, which checks that it gets the messages of each member of its group in order.

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BufMut};
use futures_util::{SinkExt, StreamExt};
use listcast_tls::ClientStream;
use rmqtt_codec::types::Publish;
use rmqtt_codec::v3::{Codec, Connect, ConnectAckReason, Packet, QoS, SubscribeReturnCode};
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc::UnboundedReceiver};
use tokio_util::{codec::Framed, either::Either};

pub const GROUP_SIZE: usize = 6;
const PAYLOAD_BYTES: usize = 200;
const RECONNECT_DELAY: Duration = Duration::from_millis(200);

type Socket = Framed<Either<TcpStream, ClientStream>, Codec>;

/// What all devices share.
pub struct Run {
    pub addresses: Vec<SocketAddr>,
    pub tls_config: Option<rustls::ClientConfig>,
    /// Whether all devices start at the first address, and resume at the others. Otherwise a lost connection is an error.
    pub is_failover: bool,
    pub start_time: Instant,
    /// Limits the first connects that are in progress.
    pub connect_permits: Semaphore,
    pub subscribed_count: AtomicU64,
    pub resumed_count: AtomicU64,
    pub delivery_count: AtomicU64,
    pub latencies: Mutex<Vec<Duration>>,
}

struct Device {
    run: Arc<Run>,
    index: usize,
    sent_count: u64,
    received_counts: [u64; GROUP_SIZE],
}

/// Publishes one message for each of `requests`, whose time is that at which it was due.
pub async fn run_device(run: Arc<Run>, index: usize, mut requests: UnboundedReceiver<Instant>) -> Result<()> {
    let mut device = Device { run: run.clone(), index, sent_count: 0, received_counts: [0; GROUP_SIZE] };
    let permit = run.connect_permits.acquire().await?;
    let node_count = run.addresses.len();
    let (mut socket, _) = device.connect_until_accepted(if run.is_failover { 0 } else { index % node_count }).await;
    let topic_filters = vec![(device.format_topic().into(), QoS::AtLeastOnce)];
    socket.send(Packet::Subscribe { packet_id: NonZeroU16::MIN, topic_filters }).await?;
    let answer = socket.next().await.transpose()?;
    let expected_status = [SubscribeReturnCode::Success(QoS::AtLeastOnce)];
    ensure!(
        matches!(&answer, Some((Packet::SubscribeAck { status, .. }, _)) if *status == expected_status),
        "got {answer:?}"
    );
    drop(permit);
    run.subscribed_count.fetch_add(1, Relaxed);
    let result = device.exchange_messages(socket, &mut requests).await;
    if !run.is_failover {
        return result;
    }
    let (mut socket, is_session_present) = device.connect_until_accepted(1 + index % (node_count - 1)).await;
    ensure!(is_session_present, "device {index} has lost its session");
    run.resumed_count.fetch_add(1, Relaxed);
    socket.send(device.create_publish(Instant::now())).await?;
    device.exchange_messages(socket, &mut requests).await
}

impl Device {
    fn format_topic(&self) -> String {
        format!("room{}/chat", self.index / GROUP_SIZE)
    }

    async fn connect_until_accepted(&self, node_index: usize) -> (Socket, bool) {
        loop {
            match self.connect(self.run.addresses[node_index]).await {
                Ok(connection) => return connection,
                Err(_) => tokio::time::sleep(RECONNECT_DELAY).await,
            }
        }
    }

    /// Also returns Session Present.
    async fn connect(&self, address: SocketAddr) -> Result<(Socket, bool)> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let stream = match self.run.tls_config.clone() {
            Some(config) => {
                Either::Right(listcast_tls::connect_stream(config, &address.ip().to_string(), stream).await?)
            }
            None => Either::Left(stream),
        };
        let mut socket = Framed::new(stream, Codec::default());
        let client_id = format!("device{}", self.index).into();
        socket.send(Connect { client_id, keep_alive: 600, ..Connect::default() }.into()).await?;
        match socket.next().await.transpose()? {
            Some((Packet::ConnectAck(answer), _)) if answer.return_code == ConnectAckReason::ConnectionAccepted => {
                Ok((socket, answer.session_present))
            }
            answer => bail!("expected a CONNACK, got {answer:?}"),
        }
    }

    fn create_publish(&mut self, due_time: Instant) -> Packet {
        self.sent_count += 1;
        let mut payload = Vec::with_capacity(PAYLOAD_BYTES);
        let time_micros = (due_time - self.run.start_time).as_micros() as u64;
        [self.index as u64, self.sent_count, time_micros].into_iter().for_each(|field| payload.put_u64(field));
        payload.resize(PAYLOAD_BYTES, 0);
        let (packet_id, topic) = (NonZeroU16::new((self.sent_count % 60_000) as u16 + 1), self.format_topic().into());
        Publish {
            dup: false,
            retain: false,
            qos: QoS::AtLeastOnce,
            topic,
            packet_id,
            payload: payload.into(),
            properties: None,
        }
        .into()
    }

    async fn exchange_messages(&mut self, mut socket: Socket, requests: &mut UnboundedReceiver<Instant>) -> Result<()> {
        loop {
            tokio::select! {
                Some(due_time) = requests.recv() => socket.send(self.create_publish(due_time)).await?,
                packet = socket.next() => if let Packet::Publish(publish) = packet.context("the broker has closed a connection")??.0 {
                    socket.send(Packet::PublishAck { packet_id: publish.packet_id.context("a message has QoS 0")? }).await?;
                    self.check_message(&publish.payload)?;
                },
            }
        }
    }

    fn check_message(&mut self, mut payload: &[u8]) -> Result<()> {
        ensure!(payload.len() == PAYLOAD_BYTES, "a message has {} bytes", payload.len());
        let (sender, number, time_micros) = (payload.get_u64() as usize, payload.get_u64(), payload.get_u64());
        let count = &mut self.received_counts[sender % GROUP_SIZE];
        *count += 1;
        let is_expected = sender / GROUP_SIZE == self.index / GROUP_SIZE && number == *count;
        ensure!(is_expected, "device {} got message {number} of device {sender} instead of {count}", self.index);
        let latency = self.run.start_time.elapsed().saturating_sub(Duration::from_micros(time_micros));
        self.run.latencies.lock().expect("no holder panics").push(latency);
        self.run.delivery_count.fetch_add(1, Relaxed);
        Ok(())
    }
}
