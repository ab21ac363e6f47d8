"""Opens connections. The token is never sent: the client and the node each prove that they have it."""

import asyncio
import hashlib
import hmac
import random
import secrets
import socket
import ssl
from collections.abc import Callable, Iterator
from contextlib import suppress
from http import HTTPStatus
from pathlib import Path
from urllib.parse import urlsplit

from picows import WSError, WSInvalidStatusError, WSUpgradeResponse, ws_connect

from ._connection import MAX_FRAME_BYTES, Connection
from ._errors import RefusedError
from ._options import Credentials, Limits, Target, load_credentials

MIN_BACKOFF = 0.01
MAX_BACKOFF = 0.25
MIN_HANDSHAKE_TIMEOUT = 1.0
CLUSTER_TOKEN_PREFIX = "lct_"


async def open_first_connection(target: Target, limits: Limits) -> Connection:
    """Retries for `connect_timeout`, unless the address, the certificate or the token is wrong."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + limits.connect_timeout
    delays = generate_backoff_delays()
    while True:
        try:
            return await open_connection(target, limits.connect_timeout)
        except RefusedError as error:
            if error.code != "unavailable" or is_certificate_error(error.__cause__) or loop.time() >= deadline:
                raise
        await asyncio.sleep(next(delays))


async def open_next_connection(
    target: Target, limits: Limits, peer_id: str, report_failure: Callable[[str], None]
) -> Connection:
    """Retries until it reaches the node of `peer_id`. Raises `RefusedError` for a permanent failure."""
    loop = asyncio.get_running_loop()
    token_deadline = None
    delays = generate_backoff_delays()
    while True:
        await asyncio.sleep(next(delays))
        try:
            connection = await open_connection(target, limits.connect_timeout)
            break
        except RefusedError as error:
            if error.code == "unauthorized":
                # A node reads a replaced token file only when it restarts.
                token_deadline = token_deadline or loop.time() + limits.connect_timeout
                if not isinstance(target, Path) or loop.time() >= token_deadline:
                    raise
            report_failure(error.message)
    if connection.peer_id != peer_id:
        # The session and the cursors are meaningless for another peer.
        message = f"the API address belongs to peer {connection.peer_id}, expected {peer_id}"
        connection.abort(message)
        raise RefusedError("invalid_request", message)
    return connection


async def open_connection(target: Target, timeout: float) -> Connection:
    """Makes one connection attempt. Raises `RefusedError` if it fails."""
    credentials = load_credentials(target)
    address = credentials.address
    ssl_context = await asyncio.to_thread(create_ssl_context, credentials) if address.startswith("wss:") else None
    connection, response = await request_upgrade(address, ssl_context, {}, timeout)
    if connection is None and (challenge := response.headers.get("listcast-challenge")):
        # The node may have moved, and a process at its old address may have relayed the challenge.
        credentials = load_credentials(target)
        address, transcript = credentials.address, f"{challenge} {secrets.token_hex(16)}"
        signature, expected_proof = answer_challenge(credentials.token, transcript)
        headers = {"Authorization": f"Listcast {transcript} {signature}"}
        connection, response = await request_upgrade(address, ssl_context, headers, timeout)
        if response.status == HTTPStatus.UNAUTHORIZED:
            message = (
                f"the node at {address} rejected the token; expected that of api.token in its data directory, "
                "or one from `token create` that is neither expired nor revoked"
            )
            raise RefusedError("unauthorized", message)
        proof = response.headers.get("listcast-proof", "").encode(errors="replace")
        if connection and hmac.compare_digest(proof, expected_proof.encode()):
            return connection
    message = f"the server at {address} did not prove that it has the token (HTTP status {int(response.status)})"
    if connection is not None:
        connection.abort(message)
    raise RefusedError("unavailable", message)


def create_ssl_context(credentials: Credentials) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cafile=credentials.ca_file)
    except OSError as error:
        raise RefusedError("invalid_request", f"cannot read the CA file {credentials.ca_file}: {error}") from error
    # A trusted certificate need not be a root.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    return context


async def request_upgrade(
    address: str, ssl_context: ssl.SSLContext | None, headers: dict[str, str], timeout: float
) -> tuple[Connection | None, WSUpgradeResponse]:
    """Returns the response to one handshake, and the connection if the server has accepted it."""
    try:
        async with asyncio.timeout(max(timeout, MIN_HANDSHAKE_TIMEOUT)):
            return await perform_handshake(f"{address}/v1/stream", ssl_context, headers)
    except (OSError, ValueError, WSError) as error:
        if isinstance(error, WSInvalidStatusError) and error.response:
            return None, error.response
        cause = f"its TLS certificate is not valid: {error}" if is_certificate_error(error) else repr(error)
        raise RefusedError("unavailable", f"cannot connect to the node API at {address}: {cause}") from error


def is_certificate_error(error: BaseException | None) -> bool:
    return isinstance(error, ssl.SSLCertVerificationError)


async def perform_handshake(
    url: str, ssl_context: ssl.SSLContext | None, headers: dict[str, str]
) -> tuple[Connection, WSUpgradeResponse]:
    # picows does not close a socket of its own when the handshake is cancelled.
    parts = urlsplit(url)
    transport, _ = await asyncio.get_running_loop().create_connection(
        asyncio.Protocol, parts.hostname or "", parts.port or 0
    )
    tcp_socket: socket.socket = transport.get_extra_info("socket").dup()
    transport.abort()
    connection = Connection()
    try:
        await ws_connect(
            lambda: connection,
            url,
            ssl_context=ssl_context,
            extra_headers=headers,
            max_frame_size=MAX_FRAME_BYTES,
            max_redirects=0,
            socket_factory=lambda _url: tcp_socket,
        )
        if connection.response is None:
            # picows also returns normally if the socket closes during the handshake.
            raise ConnectionResetError("the connection closed during the handshake")
    except BaseException:
        with suppress(OSError):
            tcp_socket.shutdown(socket.SHUT_RDWR)
        raise
    return connection, connection.response


def answer_challenge(token: str, transcript: str) -> tuple[str, str]:
    """Returns the client's signature, and the proof that the node must return."""
    is_cluster_token = token.startswith(CLUSTER_TOKEN_PREFIX)
    # A node has only a hash of a cluster token's hash. The client reveals the inner hash, encrypted with the outer one.
    client_key = hashlib.sha256(token.encode()).digest()
    key = hashlib.sha256(client_key).digest() if is_cluster_token else token.encode()
    mac, proof = (hmac.digest(key, f"{signer} {transcript}".encode(), "sha256") for signer in ("client", "node"))
    if not is_cluster_token:
        return mac.hex(), proof.hex()
    masked_key = bytes(key_byte ^ mac_byte for key_byte, mac_byte in zip(client_key, mac, strict=True))
    return f"{token.split('_')[1]}.{masked_key.hex()}", proof.hex()


def generate_backoff_delays() -> Iterator[float]:
    delay = MIN_BACKOFF
    while True:
        yield delay * random.uniform(0.5, 1.0)
        delay = min(2 * delay, MAX_BACKOFF)
