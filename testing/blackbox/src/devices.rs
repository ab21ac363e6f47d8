//! MQTT clients that move between the nodes. Half of them use QoS 2, and the others QoS 1 with idempotency keys.
//! No connection discards its will.

use std::collections::{BTreeSet, VecDeque};
use std::num::NonZeroU16;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{SinkExt, StreamExt, future::join_all};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{self, Packet, PublishAck, PublishAck2, QoS};
use tokio::net::TcpStream;
use tokio::time::{Instant, interval, sleep, timeout};
use tokio_util::codec::Framed;

use crate::check::Promise;
use crate::cluster::Cluster;
use crate::history::{DeviceEntry, Entry, Name};

const DEVICE_COUNT: u64 = 4;
const GROUPS: [&str; 3] = ["device-0", "device-1", "device-2"];
const MAX_OPEN_COUNT: usize = 100;
const ACTION_INTERVAL: Duration = Duration::from_millis(200);
/// A device gives up a connection that has been silent for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);

type Socket = Framed<TcpStream, v5::Codec>;

struct Publication {
    message: u64,
    group: &'static str,
    /// Whether it has had a PUBREC.
    is_received: bool,
}

struct Device<'a> {
    cluster: &'a Cluster,
    has_workload_ended: &'a AtomicBool,
    name: Name,
    qos: QoS,
    random: StdRng,
    is_subscribed: bool,
    has_sent_probe: bool,
    last_message: u64,
    publications: VecDeque<Publication>,
    /// The deliveries at QoS 2 that have had no PUBREL.
    open_ids: BTreeSet<NonZeroU16>,
}

fn get_packet_id(message: u64) -> NonZeroU16 {
    NonZeroU16::MIN.saturating_add((message % 60_000) as u16)
}

/// Runs until it is cancelled. After the workload, each device sends one last message.
pub async fn run_devices(cluster: &Cluster, has_workload_ended: &AtomicBool) {
    let devices = (0..DEVICE_COUNT).map(|index| async move {
        let mut device = Device {
            cluster,
            has_workload_ended,
            name: format!("device-{index}").into(),
            qos: if index % 2 == 0 { QoS::AtLeastOnce } else { QoS::ExactlyOnce },
            random: StdRng::seed_from_u64(cluster.options.seed ^ index << 32),
            is_subscribed: false,
            has_sent_probe: false,
            last_message: 0,
            publications: VecDeque::new(),
            open_ids: BTreeSet::new(),
        };
        device.record(DeviceEntry::Start);
        loop {
            drop(device.run_connection().await);
            sleep(ACTION_INTERVAL).await;
        }
    });
    join_all(devices).await;
}

impl Device<'_> {
    fn record(&self, entry: DeviceEntry) {
        self.cluster.history.append(&self.name, Entry::Device(entry));
    }

    fn report_anomaly(&self, promise: Promise, description: String) {
        self.cluster.history.report_anomaly(&self.name, promise, description);
    }

    async fn open_connection(&mut self) -> Result<Socket> {
        let address = *self.cluster.list_edges().choose(&mut self.random).context("no node serves MQTT")?;
        let mut socket = Framed::new(TcpStream::connect(address).await?, v5::Codec::default());
        let connect = v5::Connect {
            client_id: self.name.as_str().into(),
            session_expiry_interval_secs: u32::MAX,
            last_will: self.is_subscribed.then(|| self.create_will()),
            user_properties: vec![("listcast-metadata".into(), "true".into())],
            ..<_>::default()
        };
        socket.send(Packet::Connect(connect.into())).await?;
        let Some((Packet::ConnectAck(answer), _)) = socket.next().await.transpose()? else { bail!("no CONNACK") };
        ensure!(answer.reason_code == v5::ConnectAckReason::Success, "the connection is refused");
        if self.is_subscribed && !answer.session_present {
            self.report_anomaly(Promise::Delivery, "has lost its session".into());
        }
        Ok(socket)
    }

    fn create_will(&mut self) -> v5::LastWill {
        self.last_message += 1;
        let (group, message) = (GROUPS[self.last_message as usize % GROUPS.len()], self.last_message);
        self.record(DeviceEntry::Will { group: group.into(), message });
        v5::LastWill {
            qos: self.qos,
            retain: false,
            topic: group.into(),
            message: format!("{} {message}", self.name).into(),
            will_delay_interval_sec: None,
            correlation_data: None,
            message_expiry_interval: None,
            content_type: None,
            user_properties: Vec::new(),
            is_utf8_payload: None,
            response_topic: None,
        }
    }

    async fn run_connection(&mut self) -> Result<()> {
        let mut socket = timeout(SILENCE_TIMEOUT, self.open_connection()).await??;
        self.record(DeviceEntry::Connected);
        if !self.is_subscribed {
            let options = v5::SubscriptionOptions { qos: self.qos, ..<_>::default() };
            let topic_filters = GROUPS.map(|group| (group.into(), options)).into();
            let subscribe =
                v5::Subscribe { packet_id: NonZeroU16::MAX, id: None, user_properties: Vec::new(), topic_filters };
            socket.send(Packet::Subscribe(subscribe)).await?;
        }
        for publication in &self.publications {
            socket.send(self.start_attempt(publication, true)).await?;
        }
        let (mut actions, mut packet_time) = (interval(ACTION_INTERVAL), Instant::now());
        loop {
            tokio::select! {
                biased;
                packet = socket.next() => {
                    packet_time = Instant::now();
                    let answer = self.handle_packet(packet.context("the node has closed the connection")??.0)?;
                    if let Some(answer) = answer {
                        socket.send(answer).await?;
                    }
                }
                _ = actions.tick() => {
                    ensure!(packet_time.elapsed() < SILENCE_TIMEOUT, "the node is silent");
                    socket.send(Packet::PingRequest).await?;
                    self.publish_messages(&mut socket).await?;
                }
            }
        }
    }

    async fn publish_messages(&mut self, socket: &mut Socket) -> Result<()> {
        let is_probe = self.has_workload_ended.load(Ordering::Relaxed);
        if !self.is_subscribed || self.has_sent_probe {
            return Ok(());
        }
        let count = if is_probe { 1 } else { self.random.random_range(0..=4) };
        for _ in 0..count.min(MAX_OPEN_COUNT - self.publications.len()) {
            self.last_message += 1;
            let group = GROUPS[self.random.random_range(0..GROUPS.len())];
            let publication = Publication { message: self.last_message, group, is_received: false };
            let packet = self.start_attempt(&publication, false);
            self.publications.push_back(publication);
            if is_probe {
                self.has_sent_probe = true;
                self.record(DeviceEntry::WorkloadEnd);
            }
            socket.send(packet).await?;
        }
        ensure!(is_probe || self.random.random_bool(0.95), "the device moves with its publications in flight");
        Ok(())
    }

    fn start_attempt(&self, &Publication { message, group, is_received }: &Publication, dup: bool) -> Packet {
        let packet_id = get_packet_id(message);
        if is_received {
            return Packet::PublishRelease(PublishAck2 { packet_id, ..<_>::default() });
        }
        self.record(DeviceEntry::Publish { group: group.into(), message });
        let key = (self.qos == QoS::AtLeastOnce).then(|| ("idempotency-key".into(), message.to_string().into()));
        let (payload, properties) = (format!("{} {message}", self.name).into(), Some(Vec::from_iter(key).into()));
        let publish = Publish {
            dup,
            retain: false,
            qos: self.qos,
            topic: group.into(),
            packet_id: Some(packet_id),
            payload,
            properties,
        };
        Packet::Publish(publish.into())
    }

    fn handle_packet(&mut self, packet: Packet) -> Result<Option<Packet>> {
        Ok(match packet {
            Packet::SubscribeAck(answer) => {
                ensure!(answer.status.iter().all(|&code| code as u8 == self.qos.value()), "a filter is refused");
                self.is_subscribed = true;
                self.record(DeviceEntry::Subscribed);
                None
            }
            Packet::PublishAck(answer) | Packet::PublishReceived(answer) => self.handle_answer(answer),
            Packet::PublishComplete(answer) => {
                self.publications.retain(|next| get_packet_id(next.message) != answer.packet_id);
                None
            }
            Packet::Publish(publish) => self.handle_delivery(&publish).or_else(|| {
                self.report_anomaly(Promise::Protocol, format!("has received {publish:?}"));
                None
            }),
            Packet::PublishRelease(PublishAck2 { packet_id, .. }) => {
                self.open_ids.remove(&packet_id);
                Some(Packet::PublishComplete(PublishAck2 { packet_id, ..<_>::default() }))
            }
            _ => None,
        })
    }

    fn handle_answer(&mut self, PublishAck { packet_id, reason_code, .. }: PublishAck) -> Option<Packet> {
        let index = self.publications.iter().position(|next| !next.is_received);
        let Some(index) = index.filter(|&index| get_packet_id(self.publications[index].message) == packet_id) else {
            self.report_anomaly(Promise::Protocol, format!("has an answer to the packet {packet_id} out of turn"));
            return None;
        };
        let is_saved = reason_code == v5::PublishAckReason::Success;
        self.record(DeviceEntry::Answer { message: self.publications[index].message, is_saved });
        if self.qos == QoS::AtLeastOnce || reason_code as u8 >= 0x80 {
            self.publications.remove(index);
            return None;
        }
        self.publications[index].is_received = true;
        Some(self.start_attempt(&self.publications[index], false))
    }

    /// Returns the answer, unless the packet is malformed.
    fn handle_delivery(&mut self, publish: &Publish) -> Option<Packet> {
        let (sender, message) = str::from_utf8(&publish.payload).ok()?.split_once(' ')?;
        let (_, position) = publish.properties.as_ref()?.user_properties.iter().find(|(name, _)| name == "position")?;
        let (packet_id, is_exactly_once) = (publish.packet_id?, publish.qos == QoS::ExactlyOnce);
        if !is_exactly_once || self.open_ids.insert(packet_id) {
            let (group, sequence, message) = ((*publish.topic).into(), position.parse().ok()?, message.parse().ok()?);
            self.record(DeviceEntry::Delivery { group, sequence, sender: sender.into(), message, is_exactly_once });
        }
        let answer = PublishAck { packet_id, ..<_>::default() };
        Some(if is_exactly_once { Packet::PublishReceived(answer) } else { Packet::PublishAck(answer) })
    }
}
