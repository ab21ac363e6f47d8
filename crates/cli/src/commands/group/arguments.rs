//! The arguments that several group commands share.

use crate::{connection::ConnectionArguments, duration::parse_duration};
use bytesize::ByteSize;
use clap::builder::FalseyValueParser;
use listcast_client::{Client, GroupName, GroupUpdate, OperationError, PeerId, Role};
use listcast_frames::json::parse_peer;
use std::{str::FromStr, time::Duration};

#[derive(clap::Args)]
pub struct GroupArguments {
    /// The group's name
    #[arg(index = 1)]
    pub group: GroupName,
    /// Use operator.token, which acts as an admin of any group
    #[arg(long, env = "LISTCAST_OPERATOR", value_parser = FalseyValueParser::new())]
    operator: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl GroupArguments {
    pub async fn connect(&self) -> anyhow::Result<Client> {
        self.connection.connect_as(if self.operator { Role::Operator } else { Role::Application }).await
    }

    /// Selects the operator's token if the user can read it.
    pub fn prefer_operator(self) -> Self {
        Self { operator: self.operator || self.connection.load_credentials(Role::Operator).is_ok(), ..self }
    }
}

/// A peer ID, or `None` for `self`.
#[derive(Clone, Copy)]
pub struct PeerArgument(pub Option<PeerId>);

impl PeerArgument {
    pub fn resolve(self, client: &Client) -> PeerId {
        self.0.unwrap_or(client.peer_id())
    }
}

impl FromStr for PeerArgument {
    type Err = OperationError;

    fn from_str(text: &str) -> Result<Self, OperationError> {
        parse_peer(text.trim()).map(Self)
    }
}

pub fn resolve_peers(peers: &[PeerArgument], client: &Client) -> Vec<PeerId> {
    peers.iter().map(|peer| peer.resolve(client)).collect()
}

/// A number, or `None` for `default`.
type Setting = Option<u64>;

#[derive(clap::Args)]
pub struct SettingArguments {
    /// The time without progress after which a member's messages expire, or `default` for the cluster's
    #[arg(long, env = "LISTCAST_GROUP_RETENTION", value_name = "DURATION", value_parser = parse_retention)]
    retention: Option<Setting>,
    /// The retained size, such as 100MiB, at which the oldest history is dropped and then sends are refused, or `default` for a fair share of the disk
    #[arg(long, env = "LISTCAST_MAX_BYTES", value_name = "SIZE", value_parser = parse_max_bytes)]
    max_bytes: Option<Setting>,
    /// How long messages stay readable although nobody is owed them
    #[arg(long, env = "LISTCAST_HISTORY", value_name = "DURATION", value_parser = parse_milliseconds)]
    history: Option<u64>,
    /// Let any peer send and read without joining; `--public=false` ends that
    #[arg(long, env = "LISTCAST_PUBLIC", value_name = "BOOL", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "true", value_parser = clap::builder::BoolishValueParser::new())]
    public: Option<bool>,
}

impl From<SettingArguments> for GroupUpdate {
    fn from(SettingArguments { retention, max_bytes, history, public }: SettingArguments) -> Self {
        Self { retention_ms: retention, max_bytes, history_ms: history, is_public: public }
    }
}

fn parse_milliseconds(text: &str) -> anyhow::Result<u64> {
    Ok(if text == "0" { Duration::ZERO } else { parse_duration(text)? }.as_millis().try_into()?)
}

fn parse_retention(text: &str) -> anyhow::Result<Setting> {
    (text != "default").then(|| parse_milliseconds(text)).transpose()
}

fn parse_max_bytes(text: &str) -> Result<Setting, String> {
    (text != "default").then(|| text.parse().map(|size: ByteSize| size.as_u64())).transpose()
}
