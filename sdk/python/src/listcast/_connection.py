"""One WebSocket to a node."""

import asyncio
from collections.abc import Callable

from msgspec import DecodeError
from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import ConnectionClosed, InvalidStatus, WebSocketException

from ._errors import RefusedError
from ._options import Target, load_credentials

MAX_FRAME_BYTES = 64 << 20
# Calls beyond this stay in the call table, where a timeout can still report them as refused.
MAX_BUFFERED_BYTES = 256 << 10
CLOSE_TIMEOUT = 1.0


class Connection:
    def __init__(self, websocket: ClientConnection, peer_id: str) -> None:
        self.peer_id = peer_id
        self._websocket = websocket
        self._frames: list[bytes] = []
        self._byte_count = 0
        self._has_output = asyncio.Event()
        self._is_closing = False
        self._cause: str | None = None

    async def run(self, handle_frame: Callable[[bytes], None], handle_writable: Callable[[], None]) -> str:
        """Passes frames to `handle_frame` until the connection ends, and returns the cause."""
        writer = asyncio.create_task(self._write_frames(handle_writable))
        try:
            while self._cause is None:
                handle_frame(await self._websocket.recv(decode=False))
        except (ConnectionClosed, DecodeError) as error:
            return self._cause or f"the connection to the node ended: {error}"
        finally:
            writer.cancel()
            self._websocket.transport.abort()
        return self._cause

    @property
    def is_writable(self) -> bool:
        return self._byte_count < MAX_BUFFERED_BYTES

    def write_frame(self, text: bytes) -> None:
        self._frames.append(text)
        self._byte_count += len(text)

    def flush(self) -> None:
        if self._frames:
            self._has_output.set()

    def close(self) -> None:
        """Starts the closing handshake. The node answers it after it has read all earlier frames."""
        self._is_closing = True
        self._has_output.set()
        asyncio.get_running_loop().call_later(CLOSE_TIMEOUT, self.abort, "the client is closed")

    def abort(self, cause: str) -> None:
        self._cause = self._cause or cause
        self._websocket.transport.abort()

    async def _write_frames(self, handle_writable: Callable[[], None]) -> None:
        try:
            while self._frames or not self._is_closing:
                await self._has_output.wait()
                self._has_output.clear()
                frames, self._frames = self._frames, []
                for text in frames:
                    await self._websocket.send(text, text=True)
                    self._byte_count -= len(text)
                handle_writable()
            await self._websocket.close()
        except ConnectionClosed:
            pass


async def open_connection(target: Target, timeout: float) -> Connection:
    """Makes one connection attempt. Raises `RefusedError` if it fails."""
    credentials = load_credentials(target)
    prefix = f"cannot connect to the node API at {credentials.address}"
    try:
        websocket = await connect(
            f"ws://{credentials.address}/v1/stream",
            additional_headers={"Authorization": f"Bearer {credentials.token}"},
            open_timeout=max(timeout, 1.0),
            compression=None,
            proxy=None,
            ping_interval=None,
            max_size=MAX_FRAME_BYTES,
            max_queue=1024,
        )
    except (OSError, WebSocketException) as error:
        if isinstance(error, InvalidStatus) and error.response.status_code == 401:
            message = f"{prefix}: the token differs from api.token in its data directory"
            raise RefusedError("unauthorized", message) from error
        raise RefusedError("unavailable", f"{prefix}: {error!r}") from error
    assert websocket.response is not None
    return Connection(websocket, websocket.response.headers["listcast-peer-id"])
