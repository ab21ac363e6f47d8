//! HTTP requests to a node, with or without TLS.

use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{Request, Response, body::Bytes, header::CONNECTION, header::HOST};
use hyper_util::rt::TokioIo;
use listcast_client::{ConnectError, Credentials, ErrorCode, OperationError, Outcome};
use listcast_tls::{connect_stream, create_client_config, is_certificate_error};
use std::{io, path::Path, time::Duration};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout_at};
use tokio_util::either::Either;

/// Keeps a connection from one request to the next, if the node leaves it open.
#[derive(Default)]
pub struct HttpConnection(Option<SendRequest<Full<Bytes>>>);

/// Sends `request`, whose URI is a path, and reads the whole response. The error is a [`ConnectError`] if a retry cannot
/// help, and otherwise an [`OperationError`].
pub async fn exchange_request(
    HttpConnection(idle_sender): &mut HttpConnection,
    Credentials { address, is_tls, .. }: &Credentials,
    ca_file: Option<&Path>,
    request: hyper::http::request::Builder,
    body: Vec<u8>,
    timeout: Duration,
) -> anyhow::Result<Response<Bytes>> {
    // Unlike an addition, this saturates.
    let deadline = sleep(timeout).deadline();
    let authority = address.parse::<hyper::http::uri::Authority>().ok().filter(|authority| authority.port().is_some());
    let authority = authority.ok_or_else(|| ConnectError::InvalidAddress(address.clone()))?;
    let request = request.header(HOST, address).body(Full::from(body))?;
    let kept_sender = idle_sender.take().filter(|sender| !sender.is_closed());
    let tls_config = (*is_tls && kept_sender.is_none()).then(|| create_client_config(ca_file)).transpose();
    let tls_config = tls_config.map_err(|error| ConnectError::InvalidCaFile(error.to_string()))?;
    let connection = async {
        if let Some(sender) = kept_sender {
            return Ok(sender);
        }
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let stream = match tls_config {
            Some(config) => Either::Right(connect_stream(config, authority.host(), stream).await?),
            None => Either::Left(stream),
        };
        let (sender, connection) = handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
        tokio::spawn(connection);
        io::Result::Ok(sender)
    };
    let convert_error = |error: io::Error, is_unknown| -> anyhow::Error {
        if is_certificate_error(&error) {
            return ConnectError::Untrusted { address: address.clone(), cause: error.to_string() }.into();
        }
        let message = format!("no answer from the node at {address}: {}", anyhow::Error::new(error).root_cause());
        create_unanswered_error(message, is_unknown).into()
    };
    let create_timeout_error = |_| io::Error::other("operation timed out");
    let sender = timeout_at(deadline, connection).await.map_err(create_timeout_error).flatten();
    let (mut sender, has_effect) = (sender.map_err(|error| convert_error(error, false))?, !request.method().is_safe());
    let response = timeout_at(deadline, fetch_response(&mut sender, request)).await.map_err(create_timeout_error);
    let response = response
        .and_then(|result| result.map_err(io::Error::other))
        .map_err(|error| convert_error(error, has_effect))?;
    *idle_sender = (!response.headers().contains_key(CONNECTION)).then_some(sender);
    Ok(response)
}

async fn fetch_response(
    sender: &mut SendRequest<Full<Bytes>>,
    request: Request<Full<Bytes>>,
) -> hyper::Result<Response<Bytes>> {
    sender.ready().await?;
    let (head, body) = sender.send_request(request).await?.into_parts();
    Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
}

/// Returns the error of a request that the node has not answered.
pub fn create_unanswered_error(message: String, is_unknown: bool) -> OperationError {
    let outcome = if is_unknown { Outcome::Unknown } else { Outcome::Refused };
    OperationError { outcome, ..OperationError::refused(ErrorCode::Unavailable, message) }
}
