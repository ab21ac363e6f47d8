//! Model clients of MQTT 5 and 3.1.1, whose bytes reach the product's own connection through a simulated socket.
//!
//! See `journal/mqtt-simulation.md`.

mod client;
mod codec;
mod history;
pub mod packets;
mod server;
mod tcp;
mod workload;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

pub use client::Pace;
pub use history::{ClientNumber, ConnectionNumber, MqttConnection, MqttHistory, MqttItem};
use jsonwebtoken::{EncodingKey, Header};
use listcast_edge::{ConnectionId, DeviceEvent};
use listcast_group::GroupName;
use listcast_mqtt::Authenticator;
use listcast_wire::Time;
use rand::{RngExt, SeedableRng};
use rmqtt_codec::v5::{Connect, Packet};

use crate::history::PeerNumber;
use crate::{Random, Simulation};
use client::ModelClient;
use history::Recorder;
use server::{Environment, Server};
use tcp::{NodeSocket, Tcp};

/// Exists before a client uses it, and is neither purged nor deleted. It gets the wills.
pub const PERMANENT_GROUP: &str = "device-0";
/// The same, but at times it has a `max_bytes`, and refuses messages.
pub const LIMITED_GROUP: &str = "device-1";
/// Clients create the others, which operators purge and delete.
pub const GROUPS: [&str; 4] = [PERMANENT_GROUP, LIMITED_GROUP, "device-2", "device-3"];
/// The topic of the notices of gaps and removals.
pub const GAP_TOPIC: &str = "$listcast/gap";
/// The client of the random workload that stays subscribed to [`PERMANENT_GROUP`].
pub(crate) const OBSERVER: ClientNumber = 0;
const SECRET: &[u8] = b"0123456789abcdef0123456789abcdef";
const KEY_SET: &[u8] = br#"{"keys": [{"kty": "oct", "k": "MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY"}]}"#;

/// The parameters of a connection. Its client ID and its token are added to `connect`.
#[derive(Clone, Debug, Default)]
pub struct MqttOptions {
    /// See [`MqttConnection::connect`].
    pub connect: Connect,
    /// See [`MqttConnection::denied_group`].
    pub denied_group: Option<&'static str>,
    /// Whether it uses MQTT 3.1.1.
    pub is_version_3: bool,
}

pub(crate) struct Mqtt {
    /// Has its own generator, so that the other calls and the faults of a seed do not depend on it.
    random: Random,
    /// Stands for the simulated time 0. Only differences from it matter.
    origin: Instant,
    authenticator: Authenticator,
    clients: BTreeMap<ClientNumber, ModelClient>,
    /// The server of each peer that has had a client, and the run count of its process.
    servers: BTreeMap<PeerNumber, (u32, Server)>,
    /// The connections of which either end is open.
    sockets: BTreeMap<ConnectionNumber, Rc<RefCell<Tcp>>>,
    /// See [`Environment::stalled_group`]. It applies until that time.
    stalled_group: Option<(GroupName, Time)>,
    workload: Option<workload::Workload>,
}

impl Mqtt {
    pub fn new(seed: u64) -> Self {
        Self {
            random: Random::seed_from_u64(seed.rotate_left(24)),
            origin: Instant::now(),
            authenticator: Authenticator::parse_key_set(KEY_SET).expect("the key set is valid"),
            clients: BTreeMap::new(),
            servers: BTreeMap::new(),
            sockets: BTreeMap::new(),
            stalled_group: None,
            workload: None,
        }
    }

    pub fn is_active(&self) -> bool {
        self.workload.is_some() || !self.servers.is_empty()
    }
}

fn create_token(denied_group: Option<&str>) -> bytes::Bytes {
    let groups = GROUPS.into_iter().filter(|group| Some(*group) != denied_group);
    let claims = serde_json::json!({
        "sub": "user",
        "aud": "listcast",
        // The library compares this with the real clock.
        "exp": 1u64 << 40,
        "publish": ["#"],
        "subscribe": Vec::from_iter(groups.map(|group| format!("{group}/#"))),
        "max_rate": u32::MAX,
    });
    let token =
        EncodingKey::from_secret(SECRET).and_then(|key| jsonwebtoken::encode(&Header::default(), &claims, &key));
    token.expect("the secret and the claims are valid").into()
}

/// Returns the name of the session of `client`.
pub fn format_session_name(client: ClientNumber) -> GroupName {
    format!("$listcast/session/user/client-{client}").parse().expect("the name is short")
}

impl Simulation {
    fn split_mqtt_client(&mut self, client: ClientNumber) -> (&mut ModelClient, Recorder<'_>) {
        (self.mqtt.clients.entry(client).or_default(), Recorder { history: &mut self.history, now: self.cluster.now })
    }

    /// Closes the connection of `client`, and sends a CONNECT to `peer`, whose process may be paused.
    pub fn connect_mqtt_client(
        &mut self,
        client: ClientNumber,
        peer: PeerNumber,
        options: MqttOptions,
    ) -> ConnectionNumber {
        self.close_mqtt_client(client);
        let (now, number) = (self.cluster.now, self.history.mqtt.connections.len());
        let MqttOptions { connect, denied_group, is_version_3 } = options;
        let (client_id, password) = (format!("client-{client}").into(), Some(create_token(denied_group)));
        let mut connect = Connect { client_id, username: Some("user".into()), password, ..connect };
        let tcp = self.mqtt.clients.entry(client).or_default().open_link(now, number, !is_version_3, &mut connect);
        (connect.username, connect.password) = (None, None);
        let start = self.history.create_stamp(now);
        let connection = MqttConnection { client, peer, start, connect, denied_group, is_version_5: !is_version_3 };
        tracing::debug!(number, ?connection, "MQTT");
        self.history.mqtt.connections.push(connection);
        self.mqtt.sockets.insert(number, tcp.clone());
        self.remove_stopped_servers();
        let (socket, machine) =
            (NodeSocket { tcp, is_ended: false, origin: self.mqtt.origin }, &self.cluster.machines[peer]);
        if let Some(process) = &machine.process {
            let (_, server) = self.mqtt.servers.entry(peer).or_insert_with(|| (machine.run_count, Server::default()));
            server.accept_client(process, number, socket, self.mqtt.origin + (now - Time(0)));
        }
        self.devices.next_step_time.get_or_insert(now);
        number
    }

    /// Makes `client` send a PUBLISH, SUBSCRIBE, UNSUBSCRIBE or DISCONNECT, if it has a connection. It chooses the
    /// packet identifier.
    pub fn send_mqtt_packet(&mut self, client: ClientNumber, packet: Packet) {
        let (client, mut recorder) = self.split_mqtt_client(client);
        client.send_request(&mut recorder, packet);
    }

    /// Makes `client` close its socket.
    pub fn close_mqtt_client(&mut self, client: ClientNumber) {
        let (client, mut recorder) = self.split_mqtt_client(client);
        client.close_link(&mut recorder, false);
    }

    /// Makes `client` forget its socket, which stays open and sends the remaining bytes.
    pub fn detach_mqtt_connection(&mut self, client: ClientNumber) {
        let (client, mut recorder) = self.split_mqtt_client(client);
        client.detach_link(&mut recorder, false);
    }

    /// Makes `client` close its socket and lose its state, although it will resume its session.
    pub fn restart_mqtt_client(&mut self, client: ClientNumber) {
        self.close_mqtt_client(client);
        self.mqtt.clients.remove(&client);
    }

    /// See [`MqttHistory::is_cluster_stable`].
    pub fn set_cluster_stable(&mut self, is_cluster_stable: bool) {
        self.history.mqtt.is_cluster_stable = is_cluster_stable;
    }

    /// Sets how `client` reads and acknowledges.
    pub fn set_mqtt_pace(&mut self, client: ClientNumber, pace: Pace) {
        self.split_mqtt_client(client).0.pace = pace;
    }

    /// Drops what the node sends on the connection of `client` from now on.
    pub fn block_mqtt_output(&mut self, client: ClientNumber) {
        let link = &self.split_mqtt_client(client).0.link;
        link.iter().for_each(|link| link.tcp.borrow_mut().to_client.is_blocked = true);
    }

    /// Makes `client` leave its connection without a packet or the end of its socket.
    pub fn abandon_mqtt_connection(&mut self, client: ClientNumber) {
        let (client, mut recorder) = self.split_mqtt_client(client);
        if let Some(link) = &client.link {
            let Tcp { to_node, to_client, .. } = &mut *link.tcp.borrow_mut();
            (to_node.is_blocked, to_client.is_blocked) = (true, true);
            if !to_node.unsent.is_empty() {
                recorder.record_item(link.number, MqttItem::InputLost);
            }
        }
        client.close_link(&mut recorder, false);
    }

    /// Stops the MQTT threads of `peer` for `duration`. Its new connections cannot tell that from a pause of the process.
    pub fn stall_mqtt_server(&mut self, peer: PeerNumber, duration: Duration) {
        let machine = &self.cluster.machines[peer];
        let (_, server) = self.mqtt.servers.entry(peer).or_insert_with(|| (machine.run_count, Server::default()));
        server.resume_time = self.cluster.now + duration;
    }

    /// Makes the requests of all connections to `group` wait for `duration`.
    pub fn stall_mqtt_group(&mut self, group: &str, duration: Duration) {
        self.mqtt.stalled_group = Some((group.parse().expect("the name is valid"), self.cluster.now + duration));
    }

    fn remove_stopped_servers(&mut self) {
        let machines = &self.cluster.machines;
        self.mqtt
            .servers
            .retain(|&peer, (run_count, _)| machines[peer].process.is_some() && machines[peer].run_count == *run_count);
    }

    pub(crate) fn handle_mqtt_event(&mut self, peer: PeerNumber, id: ConnectionId, event: DeviceEvent) {
        self.remove_stopped_servers();
        if let Some((_, server)) = self.mqtt.servers.get_mut(&peer) {
            server.handle_event(&mut Recorder { history: &mut self.history, now: self.cluster.now }, id, event);
        }
    }

    fn run_mqtt_servers(&mut self) {
        let (now, Mqtt { servers, random, authenticator, origin, stalled_group, .. }) =
            (self.cluster.now, &mut self.mqtt);
        stalled_group.take_if(|(_, end_time)| *end_time <= now);
        for (&peer, (_, server)) in servers {
            let Some(process) = self.cluster.get_active_process(peer) else { continue };
            let (recorder, instant) = (Recorder { history: &mut self.history, now }, *origin + (now - Time(0)));
            let stalled_group = stalled_group.as_ref().map(|(group, _)| group);
            if server.run_tasks(&mut Environment { process, recorder, random, authenticator, instant, stalled_group }) {
                self.cluster.request_flush(peer);
            }
        }
    }

    pub(crate) fn run_mqtt_step(&mut self) {
        self.remove_stopped_servers();
        let now = self.cluster.now;
        for tcp in self.mqtt.sockets.values() {
            let mut tcp = tcp.borrow_mut();
            tcp.transfer_to_node(now);
            tcp.is_readiness_stale = !tcp.is_readiness_stale && self.mqtt.random.random_bool(0.2);
        }
        self.run_mqtt_servers();
        let mut recorder = Recorder { history: &mut self.history, now };
        self.mqtt.sockets.retain(|&number, tcp| {
            tcp.borrow_mut().transfer_to_client(now);
            if std::mem::take(&mut tcp.borrow_mut().has_lost_input) {
                recorder.record_item(number, MqttItem::InputLost);
            }
            Rc::strong_count(tcp) > 1
        });
        for (&number, client) in &mut self.mqtt.clients {
            let packets = client.run_step(&mut recorder);
            self.mqtt.workload.iter_mut().for_each(|workload| workload.observe_packets(number, &packets));
        }
        self.run_mqtt_workload();
    }
}
