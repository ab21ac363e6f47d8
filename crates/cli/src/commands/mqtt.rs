//! The options of `listcast node` that make it an edge for MQTT clients.

use clap::builder::FalseyValueParser;
use listcast_local_cluster::duration::parse_duration;
use listcast_mqtt::{MqttListeners, MqttOptions};
use std::{net::SocketAddr, path::PathBuf};

#[derive(Clone, clap::Args)]
pub struct MqttArguments {
    /// The TCP address for clients of MQTT 5 and 3.1.1; with --tls-cert it serves only TLS
    #[arg(long, env = "LISTCAST_MQTT", value_name = "IP:PORT")]
    mqtt: Option<SocketAddr>,
    /// Like --mqtt, for MQTT over WebSocket
    #[arg(long, env = "LISTCAST_MQTT_WEBSOCKET", value_name = "IP:PORT")]
    mqtt_websocket: Option<SocketAddr>,
    /// A JSON Web Key Set that verifies the passwords of MQTT clients; a change takes effect within 2 s
    #[arg(long, env = "LISTCAST_MQTT_JWKS", value_name = "FILE")]
    mqtt_jwks: Option<PathBuf>,
    /// Let every MQTT client use every topic without a token; for development
    #[arg(long, env = "LISTCAST_MQTT_ANONYMOUS", value_parser = FalseyValueParser::new())]
    mqtt_anonymous: bool,
    /// Put this before each topic of an MQTT client, such as devices/
    #[arg(long, env = "LISTCAST_MQTT_PREFIX", value_name = "PREFIX")]
    mqtt_prefix: Option<String>,
    /// The longest Keep Alive of a client of MQTT 5, such as 60s; a vanished client's will waits 1.5 times as long
    #[arg(long, env = "LISTCAST_MQTT_MAX_KEEP_ALIVE", value_name = "DURATION", value_parser = parse_keep_alive)]
    mqtt_max_keep_alive: Option<u16>,
}

fn parse_keep_alive(text: &str) -> anyhow::Result<u16> {
    let seconds = parse_duration(text).map_err(anyhow::Error::msg)?.as_secs();
    u16::try_from(seconds).ok().filter(|&seconds| seconds > 0).ok_or_else(|| anyhow::anyhow!("it must be 1s to 65535s"))
}

impl MqttArguments {
    /// Returns `None` if the node serves no MQTT.
    pub fn bind_listeners(self) -> anyhow::Result<Option<MqttListeners>> {
        if self.mqtt.is_none() && self.mqtt_websocket.is_none() {
            return Ok(None);
        }
        Ok(Some(MqttListeners::bind(MqttOptions {
            address: self.mqtt,
            websocket_address: self.mqtt_websocket,
            key_file: self.mqtt_jwks,
            is_anonymous: self.mqtt_anonymous,
            topic_prefix: self.mqtt_prefix.unwrap_or_default(),
            max_keep_alive_seconds: self.mqtt_max_keep_alive,
        })?))
    }
}
