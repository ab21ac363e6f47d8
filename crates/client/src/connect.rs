//! Opens the WebSocket.

use crate::{ClientOptions, options::Credentials};
use listcast_auth::{CHALLENGE_HEADER, ChallengeAnswer, PROOF_HEADER};
use listcast_frames::{MAX_FRAME_BYTES, PEER_ID_HEADER, binary::SUBPROTOCOL};
use listcast_group::{ErrorCode, OperationError};
use listcast_unix_socket::UnixStream;
use listcast_wire::PeerId;
use socket2::{SockRef, TcpKeepalive};
use std::{io, path::PathBuf, time::Duration};
use tokio::{net::TcpStream, time};
use tokio_tungstenite::{
    WebSocketStream, client_async_with_config,
    tungstenite::{
        self, ClientRequestBuilder, handshake::client::Response, http::StatusCode, protocol::WebSocketConfig,
    },
};
use tokio_util::either::Either;

const READ_BUFFER_BYTES: usize = 16 << 10;
const KEEPALIVE_TIME: Duration = Duration::from_secs(15);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(250);

pub(crate) type Socket = WebSocketStream<Stream>;
type Stream = Either<UnixStream, TcpStream>;

/// Why a client has no connection.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    /// A file of the node's data directory is unreadable.
    #[error("cannot read {path:?}, which a running node writes: {cause}")]
    File {
        /// The file.
        path: PathBuf,
        /// The I/O error.
        cause: io::Error,
    },
    /// The address is not `HOST:PORT`.
    #[error("the API address must be HOST:PORT or an http:// or ws:// URL with a port, got {0:?}")]
    InvalidAddress(String),
    /// The node rejected the token.
    #[error(
        "the node at {0} rejected the token; expected that of api.token or another token file in its data directory"
    )]
    Unauthorized(String),
    /// The server did not prove that it has the token, so it may be another program on a stopped node's address.
    #[error("the server at {0} did not prove that it has the token: it is not the node, or is older than this client")]
    Unverified(String),
    /// No listcast node answered.
    #[error("cannot connect to the node API at {address}: {cause}")]
    Unreachable {
        /// The API's address.
        address: String,
        /// The network or handshake error.
        cause: String,
    },
}

impl From<ConnectError> for OperationError {
    fn from(error: ConnectError) -> Self {
        let code = match error {
            ConnectError::Unauthorized(_) => ErrorCode::Unauthorized,
            ConnectError::InvalidAddress(_) => ErrorCode::InvalidRequest,
            ConnectError::File { .. } | ConnectError::Unverified(_) | ConnectError::Unreachable { .. } => {
                ErrorCode::Unavailable
            }
        };
        Self::refused(code, error.to_string())
    }
}

/// Exponential backoff with jitter.
pub(crate) struct Backoff(Duration);

impl Backoff {
    pub fn new() -> Self {
        Self(MIN_BACKOFF)
    }

    pub async fn wait(&mut self) {
        time::sleep(self.0.mul_f64(rand::random_range(0.5..1.0))).await;
        self.0 = MAX_BACKOFF.min(self.0 * 2);
    }
}

/// Retries [`open_socket`] for `connect_timeout`, unless the address or the token is wrong.
pub(crate) async fn open_first_socket(options: &ClientOptions) -> Result<(Socket, PeerId), ConnectError> {
    let start = time::Instant::now();
    let mut backoff = Backoff::new();
    loop {
        match open_socket(options).await {
            Err(ConnectError::File { .. } | ConnectError::Unverified(_) | ConnectError::Unreachable { .. })
                if start.elapsed() < options.connect_timeout => {}
            result => return result,
        }
        backoff.wait().await;
    }
}

/// Makes one connection attempt, and returns the socket and the node's peer ID. See `listcast_auth` for the protocol.
pub(crate) async fn open_socket(options: &ClientOptions) -> Result<(Socket, PeerId), ConnectError> {
    let timeout = options.connect_timeout.max(Duration::from_secs(1));
    let credentials = options.load_credentials()?;
    let (_, response) = request_upgrade(&credentials, None, timeout).await?;
    let challenge = get_header(&response, CHALLENGE_HEADER).ok_or(ConnectError::Unverified(credentials.address))?;
    // The node may have moved, and a process at its old address may have relayed the challenge.
    let credentials = options.load_credentials()?;
    let answer = ChallengeAnswer::new(&credentials.token, challenge);
    let (socket, response) = request_upgrade(&credentials, Some(&answer), timeout).await?;
    let address = credentials.address;
    if response.status() == StatusCode::UNAUTHORIZED {
        return Err(ConnectError::Unauthorized(address));
    }
    if !get_header(&response, PROOF_HEADER).is_some_and(|proof| answer.is_valid_proof(proof.as_bytes())) {
        return Err(ConnectError::Unverified(address));
    }
    let peer_id = get_header(&response, PEER_ID_HEADER).and_then(|text| text.parse().ok());
    let cause = format!("the handshake returned HTTP status {}", response.status());
    socket.zip(peer_id).ok_or(ConnectError::Unreachable { address, cause })
}

fn get_header<'a>(response: &'a Response, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}

/// Returns the response to one handshake, and the socket if the server has accepted it.
async fn request_upgrade(
    credentials: &Credentials,
    answer: Option<&ChallengeAnswer>,
    timeout: Duration,
) -> Result<(Option<Socket>, Response), ConnectError> {
    let address = credentials.address.clone();
    let uri = format!("ws://{address}/v1/stream").parse::<tungstenite::http::Uri>().ok();
    let Some(uri) = uri.filter(|uri| uri.port().is_some() && uri.path() == "/v1/stream") else {
        return Err(ConnectError::InvalidAddress(address));
    };
    let mut request = ClientRequestBuilder::new(uri).with_sub_protocol(SUBPROTOCOL);
    if let Some(answer) = answer {
        request = request.with_header("Authorization", &answer.authorization);
    }
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_frame_size(Some(MAX_FRAME_BYTES))
        .max_message_size(Some(MAX_FRAME_BYTES));
    let handshake = async {
        let stream = open_stream(&address, credentials.socket_name.as_deref()).await?;
        client_async_with_config(request, stream, Some(config)).await
    };
    match time::timeout(timeout, handshake).await {
        Ok(Ok((socket, response))) => Ok((Some(socket), response)),
        Ok(Err(tungstenite::Error::Http(response))) => Ok((None, *response)),
        Ok(Err(error)) => Err(ConnectError::Unreachable { address, cause: error.to_string() }),
        Err(_) => Err(ConnectError::Unreachable { address, cause: format!("no answer within {timeout:?}") }),
    }
}

async fn open_stream(address: &str, socket_name: Option<&str>) -> io::Result<Stream> {
    // The socket is unreachable from another network namespace, such as that of a container that mounts the directory.
    if let Some(name) = socket_name
        && let Ok(stream) = UnixStream::connect(name).await
    {
        return Ok(Either::Left(stream));
    }
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    Ok(Either::Right(stream))
}
