//! Where a client connects, and its limits.

use crate::ConnectError;
use listcast_auth::Role;
use listcast_frames::NodeAddresses;
use listcast_group::DEFAULT_TIMEOUT;
use std::{
    fmt, fs,
    path::{Path, PathBuf},
    time::Duration,
};

/// The settings of a [`Client`](crate::Client).
#[derive(Clone, Debug)]
pub struct ClientOptions {
    target: Target,
    /// Selects the token file of a data directory. Default: [`Role::Application`].
    pub role: Role,
    /// The timeout of an operation that sets none. Default: 10 s.
    pub timeout: Duration,
    /// The time for which [`Client::connect`](crate::Client::connect) retries. Default: 10 s.
    pub connect_timeout: Duration,
    /// The longest time for which an ack waits to share a write. Default: 500 ms.
    pub ack_delay: Duration,
    /// The number of unresolved operations beyond which a call is refused as `overloaded`. Default: 262,144.
    pub max_pending_operations: usize,
    /// The size of unresolved operations beyond which a call is refused as `overloaded`. Default: 256 MiB.
    pub max_pending_bytes: usize,
    /// The size of the events that the node may send ahead of the application. Default: 256 KiB.
    pub subscription_window_bytes: u64,
    /// Whether reading a membership event acknowledges it. Otherwise it needs `ack_message`. Default: true.
    pub acks_membership_events: bool,
    /// The cluster that the application's stored cursors came from. The client fails in any other. Default: the first.
    pub cluster_id: Option<String>,
    /// A PEM file of the certificates to trust with an `https://` or `wss://` address. Default: those of the system.
    pub ca_file: Option<PathBuf>,
}

#[derive(Clone, Debug)]
enum Target {
    Fixed(Credentials),
    DataDirectory(PathBuf),
}

/// What a connection to a node's API needs.
#[derive(Clone)]
pub struct Credentials {
    /// The API's `HOST:PORT`.
    pub address: String,
    /// Whether `address` needs TLS.
    pub is_tls: bool,
    /// The name of the API's abstract Unix socket, which the client tries before `address`.
    pub socket_name: Option<String>,
    /// The token. The client proves that it has it, and never sends it.
    pub token: String,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credentials").field("address", &self.address).finish_non_exhaustive()
    }
}

impl ClientOptions {
    /// Targets `address`, which is `HOST:PORT` or a URL. The schemes `https` and `wss` select TLS.
    pub fn new(address: impl fmt::Display, token: impl AsRef<str>) -> Self {
        let url = address.to_string();
        let (is_tls, address) = match url.trim().split_once("://") {
            Some(("https" | "wss", address)) => (true, address),
            Some(("http" | "ws", address)) => (false, address),
            _ => (false, url.trim()),
        };
        let mut address = address.trim_end_matches('/').trim_end_matches("/v1/stream").to_owned();
        if is_tls && (address.ends_with(']') || !address.contains(':')) {
            address.push_str(":443");
        }
        let token = trim_token(token.as_ref());
        Self::with_target(Target::Fixed(Credentials { address, is_tls, socket_name: None, token }))
    }

    /// Targets the node of `data_directory`. Each connection attempt reads the address and the token from it, so the
    /// client follows a node that restarts on another port or with a new token. It prefers the node's Unix socket to TCP.
    pub fn from_data_directory(data_directory: impl Into<PathBuf>) -> Self {
        Self::with_target(Target::DataDirectory(data_directory.into()))
    }

    fn with_target(target: Target) -> Self {
        Self {
            target,
            role: Role::Application,
            timeout: DEFAULT_TIMEOUT,
            connect_timeout: DEFAULT_TIMEOUT,
            ack_delay: Duration::from_millis(500),
            max_pending_operations: 1 << 18,
            max_pending_bytes: 256 << 20,
            subscription_window_bytes: 256 << 10,
            acks_membership_events: true,
            cluster_id: None,
            ca_file: None,
        }
    }

    pub(crate) fn has_data_directory(&self) -> bool {
        matches!(self.target, Target::DataDirectory(_))
    }

    /// Returns the address and the token that a connection attempt would use now.
    pub fn load_credentials(&self) -> Result<Credentials, ConnectError> {
        match &self.target {
            Target::Fixed(credentials) if self.ca_file.is_some() && !credentials.is_tls => {
                let message = format!("a CA file needs an https:// or wss:// address, got {:?}", credentials.address);
                Err(ConnectError::InvalidCaFile(message))
            }
            Target::Fixed(credentials) => Ok(credentials.clone()),
            Target::DataDirectory(directory) => {
                let path = directory.join(NodeAddresses::FILE_NAME);
                let addresses = parse_addresses(directory, &read_text(&path)?)
                    .map_err(|cause| ConnectError::File { path, cause })?;
                let token = trim_token(&read_text(&directory.join(self.role.token_file_name()))?);
                let address = addresses.local_api.unwrap_or(addresses.api).to_string();
                Ok(Credentials { address, is_tls: false, socket_name: addresses.api_socket, token })
            }
        }
    }
}

/// Fails if `directory` is a copy of another node's, in which no node has started yet.
fn parse_addresses(directory: &Path, text: &str) -> std::io::Result<NodeAddresses> {
    let addresses: NodeAddresses = serde_json::from_str(text)?;
    let read_token = |directory: &Path| fs::read(directory.join(listcast_frames::TOKEN_FILE_NAME)).ok();
    if let Some(original) = addresses.data_directory.as_deref().map(Path::new)
        && directory.join("identity.key").exists()
        && !same_file::is_same_file(directory, original).unwrap_or(true)
        && read_token(original).is_some_and(|token| read_token(directory) == Some(token))
    {
        let message = format!("it is a copy of the file in {original:?}, and no node has started from this copy");
        return Err(std::io::Error::new(std::io::ErrorKind::NotFound, message));
    }
    Ok(addresses)
}

fn trim_token(text: &str) -> String {
    text.trim_start_matches('\u{feff}').trim().to_owned()
}

fn read_text(path: &Path) -> Result<String, ConnectError> {
    fs::read_to_string(path).map_err(|cause| ConnectError::File { path: path.to_owned(), cause })
}
