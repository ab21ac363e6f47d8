//! Serves MQTT 5 and 3.1.1 from a node. See `docs/reference/mqtt.md` and `journal/mqtt-adapter.md`.
//!
//! [`Connection`] does no I/O. It translates the packets of one client to the commands and events of a device.
//! [`PendingClient`] and [`Client`] connect it to any [`Socket`], and order the connections of a session on one node.
//! [`MqttServer`] runs the connections on threads of its own, so no handshake or flood occupies the node's event loop.
//!
//! Invariants:
//! - No publication, will, filter or delivery passes unless the connection's token covers its topic.
//! - A client's requests take effect and are answered in their order. PUBACK and SUBACK follow the commit.
//! - A delivery is acknowledged only after its PUBACK or PUBCOMP, or at QoS 0 after its write. A gap is delivered, or ends the session.
//! - The input, the output and the requests of a connection are bounded. Beyond that, its socket is not read.
//! - No request waits for an ack of the client, so a connection that does not read waits only for the cluster or a write.

mod client;
mod codec;
mod connection;
mod exchanges;
mod message;
mod refusal;
mod server;
mod token;
mod topic;
mod user;

pub use client::{Client, DeviceChannel, PendingClient, SessionRegistry, Socket};
pub use codec::Codec;
pub use connection::{Connection, Handshake, Policy, ScanCause};
pub use refusal::Refusal;
pub use server::{MqttListeners, MqttOptions, MqttServer, PublicationObserver};
pub use token::{Authenticator, Grant};
pub use user::User;
