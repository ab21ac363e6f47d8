//! Opens the WebSocket.

use crate::{ClientOptions, options::Credentials, socket::Socket};
use listcast_auth::{CHALLENGE_HEADER, ChallengeAnswer, PROOF_HEADER};
use listcast_frames::{PEER_ID_HEADER, binary::SUBPROTOCOL};
use listcast_group::{ErrorCode, OperationError};
use listcast_tls::{ClientStream, connect_stream, create_client_config, is_certificate_error};
use listcast_unix_socket::UnixStream;
use listcast_wire::{Backoff, PeerId};
use std::{
    io,
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::{net::TcpStream, time};
use tokio_tungstenite::{
    client_async,
    tungstenite::{self, ClientRequestBuilder, handshake::client::Response, http::StatusCode},
};
use tokio_util::either::Either;

const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(200);

pub(crate) type Stream = Either<UnixStream, Either<TcpStream, Box<ClientStream>>>;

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
    #[error("the API address must be HOST:PORT or an http://, https://, ws:// or wss:// URL with a port, got {0:?}")]
    InvalidAddress(String),
    /// The trusted certificates cannot be used.
    #[error("{0}")]
    InvalidCaFile(String),
    /// The server's certificate is not trusted, has expired, or is for another name.
    #[error("cannot verify the TLS certificate of {address}: {cause}")]
    Untrusted {
        /// The API's address.
        address: String,
        /// The defect of the certificate.
        cause: String,
    },
    /// The node rejected the token.
    #[error(
        "the node at {0} rejected the token; expected that of api.token or another token file in its data directory, \
         or one from `token create` that is neither expired nor revoked"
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
            ConnectError::InvalidAddress(_) | ConnectError::InvalidCaFile(_) => ErrorCode::InvalidRequest,
            ConnectError::File { .. }
            | ConnectError::Unverified(_)
            | ConnectError::Untrusted { .. }
            | ConnectError::Unreachable { .. } => ErrorCode::Unavailable,
        };
        Self::refused(code, error.to_string())
    }
}

async fn wait_for_retry(backoff: &mut Backoff) {
    time::sleep(Backoff::add_jitter(backoff.next_delay(MIN_BACKOFF, MAX_BACKOFF), rand::random())).await;
}

/// Retries [`open_socket`] for `connect_timeout`, unless the address, the certificate or the token is wrong.
pub(crate) async fn open_first_socket(options: &ClientOptions) -> Result<(Socket, PeerId), ConnectError> {
    let start = time::Instant::now();
    let mut backoff = Backoff::default();
    loop {
        match open_socket(options).await {
            Err(ConnectError::File { .. } | ConnectError::Unverified(_) | ConnectError::Unreachable { .. })
                if start.elapsed() < options.connect_timeout => {}
            result => return result,
        }
        wait_for_retry(&mut backoff).await;
    }
}

/// Retries until it reaches the node of `expected_peer_id`. An error is permanent.
pub(crate) async fn open_next_socket(
    options: &ClientOptions,
    expected_peer_id: PeerId,
    report_failure: impl Fn(String),
) -> Result<Socket, OperationError> {
    let (mut backoff, mut first_rejection_time) = (Backoff::default(), None);
    // A node reads a replaced token file only when it restarts.
    let rejection_timeout = if options.has_data_directory() { options.connect_timeout } else { Duration::ZERO };
    loop {
        wait_for_retry(&mut backoff).await;
        match open_socket(options).await {
            Ok((socket, peer_id)) if peer_id == expected_peer_id => return Ok(socket),
            // The session and the cursors are meaningless for another peer.
            Ok((_, peer_id)) => {
                let message = format!("the API address belongs to peer {peer_id}, expected {expected_peer_id}");
                return Err(OperationError::refused(ErrorCode::InvalidRequest, message));
            }
            Err(error @ ConnectError::Unauthorized(_))
                if first_rejection_time.get_or_insert_with(time::Instant::now).elapsed() >= rejection_timeout =>
            {
                return Err(error.into());
            }
            Err(error) => report_failure(error.to_string()),
        }
    }
}

/// Makes one connection attempt, and returns the socket and the node's peer ID. See `listcast_auth` for the protocol.
async fn open_socket(options: &ClientOptions) -> Result<(Socket, PeerId), ConnectError> {
    let timeout = options.connect_timeout.max(Duration::from_secs(1));
    let credentials = options.load_credentials()?;
    let (_, response) = request_upgrade(&credentials, options.ca_file.as_deref(), None, timeout).await?;
    let challenge = get_header(&response, CHALLENGE_HEADER).ok_or(ConnectError::Unverified(credentials.address))?;
    // The node may have moved, and a process at its old address may have relayed the challenge.
    let credentials = options.load_credentials()?;
    let answer = ChallengeAnswer::new(&credentials.token, challenge);
    let (socket, response) = request_upgrade(&credentials, options.ca_file.as_deref(), Some(&answer), timeout).await?;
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
    ca_file: Option<&Path>,
    answer: Option<&ChallengeAnswer>,
    timeout: Duration,
) -> Result<(Option<Socket>, Response), ConnectError> {
    let address = credentials.address.clone();
    let uri = format!("ws://{address}/v1/stream").parse::<tungstenite::http::Uri>().ok();
    let Some(uri) = uri.filter(|uri| uri.port().is_some() && uri.path() == "/v1/stream") else {
        return Err(ConnectError::InvalidAddress(address));
    };
    let host = uri.host().unwrap_or_default().to_owned();
    let tls_config = credentials.is_tls.then(|| create_client_config(ca_file)).transpose();
    let tls_config = tls_config.map_err(|error| ConnectError::InvalidCaFile(error.to_string()))?;
    let mut request = ClientRequestBuilder::new(uri).with_sub_protocol(SUBPROTOCOL);
    if let Some(answer) = answer {
        request = request.with_header("Authorization", &answer.authorization);
    }
    let handshake = async {
        let stream = match (open_stream(&address, credentials.socket_name.as_deref()).await?, tls_config) {
            (Either::Right(Either::Left(stream)), Some(config)) => {
                Either::Right(Either::Right(connect_stream(config, &host, stream).await?.into()))
            }
            (stream, _) => stream,
        };
        client_async(request, stream).await
    };
    match time::timeout(timeout, handshake).await {
        // The node sends no frame before the first command, so the library has buffered none.
        Ok(Ok((socket, response))) => Ok((Some(Socket::new(socket.into_inner())), response)),
        Ok(Err(tungstenite::Error::Http(response))) => Ok((None, *response)),
        Ok(Err(tungstenite::Error::Io(error))) if is_certificate_error(&error) => {
            Err(ConnectError::Untrusted { address, cause: error.to_string() })
        }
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
    Ok(Either::Right(Either::Left(stream)))
}
