//! What MQTT clients sent and received, and what their connections exchanged with the edges.

use listcast_edge::{DeviceCommand, DeviceEvent};
use listcast_wire::Time;
use rmqtt_codec::v5::{Connect, Packet};

use crate::history::{History, PeerNumber, Stamp};

/// The index of a connection in [`MqttHistory::connections`].
pub type ConnectionNumber = usize;
/// Names a client, which has one session.
pub type ClientNumber = usize;

/// The start of a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MqttConnection {
    /// Its client.
    pub client: ClientNumber,
    /// Its node.
    pub peer: PeerNumber,
    /// When the client has sent `connect`.
    pub start: Stamp,
    /// For MQTT 3.1.1, it has the equivalent fields.
    pub connect: Connect,
    /// The group to which its token allows no subscription.
    pub denied_group: Option<&'static str>,
    /// False for MQTT 3.1.1.
    pub is_version_5: bool,
}

/// One step of a connection. Pings are omitted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MqttItem {
    /// The client has written a packet.
    Sent(Packet),
    /// The client has read a packet. A topic alias is resolved.
    Received(Packet),
    /// The client has taken the responsibility for the PUBLISH that it has received at this stamp, on any connection.
    Processed(Stamp),
    /// The client has stopped using the connection, after the node has ended it or by itself.
    Closed {
        /// Whether the node has ended it.
        is_by_node: bool,
    },
    /// The network has dropped some of the client's packets.
    InputLost,
    /// The node's connection has issued a command.
    Command(DeviceCommand),
    /// The edge has issued an event. These tell the checker which messages are saved, and their sequences.
    Event(DeviceEvent),
}

/// The record of all MQTT clients.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MqttHistory {
    /// The connections, in the order of their starts.
    pub connections: Vec<MqttConnection>,
    /// The items of all connections, in stamp order.
    pub items: Vec<(Stamp, ConnectionNumber, MqttItem)>,
    /// Whether the run has no fault of the cluster, so that the promises with a time limit apply.
    pub is_cluster_stable: bool,
    /// Whether a disk may have been full, so that any send can be refused.
    pub may_refuse_sends: bool,
    /// The last time at which a connection has started under protocol version 5.
    pub last_version_5_stamp: Option<Stamp>,
}

impl MqttHistory {
    /// Returns the packets that the client has read from `connection`.
    pub fn iter_received(&self, connection: ConnectionNumber) -> impl DoubleEndedIterator<Item = &Packet> {
        self.items.iter().filter_map(move |(_, number, item)| match item {
            MqttItem::Received(packet) if *number == connection => Some(packet),
            _ => None,
        })
    }

    /// Returns the number of PUBLISH packets that clients have read.
    pub fn count_deliveries(&self) -> usize {
        self.items.iter().filter(|(.., item)| matches!(item, MqttItem::Received(Packet::Publish(_)))).count()
    }
}

pub(super) struct Recorder<'a> {
    pub history: &'a mut History,
    pub now: Time,
}

impl Recorder<'_> {
    pub fn record_item(&mut self, number: ConnectionNumber, item: MqttItem) -> Stamp {
        let payload = match &item {
            MqttItem::Sent(Packet::Publish(publish)) | MqttItem::Received(Packet::Publish(publish)) => {
                &publish.payload[..]
            }
            _ => &[],
        };
        tracing::debug!(number, payload = %payload.trim_ascii_end().escape_ascii(), ?item, "MQTT");
        let stamp = self.history.create_stamp(self.now);
        self.history.mqtt.items.push((stamp, number, item));
        stamp
    }
}
