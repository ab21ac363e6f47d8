"""One WebSocket to a node."""

import asyncio
import socket
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress

from msgspec import DecodeError
from picows import WSCloseCode, WSError, WSFrame, WSListener, WSMsgType, WSTransport, WSUpgradeResponse

from ._liveness import LivenessCheck

MAX_FRAME_BYTES = 64 << 20
# Calls beyond this stay in the call table, where a timeout can still report them as refused.
MAX_BUFFERED_BYTES = 256 << 10
CLOSE_TIMEOUT = 1.0
# The length of the prefix of Linux's `tcp_info` that ends with `tcpi_bytes_received`.
TCP_INFO_BYTES = 136


class Connection(WSListener):
    """The methods that start with `on_ws_`, `pause_writing` and `resume_writing` are callbacks of picows."""

    def __init__(self) -> None:
        self.peer_id = ""
        self.response: WSUpgradeResponse | None = None
        self.is_writable = False
        self._has_received_frame = True
        self._received_byte_count = 0
        self._liveness: LivenessCheck | None = None
        self._handle_frame: Callable[[bytes], None] = lambda _text: None
        self._handle_writable: Callable[[], None] = lambda: None
        self._fragments = bytearray()
        self._batch_frame_count = 0
        self.cause: str | None = None

    async def run(
        self,
        handle_frame: Callable[[bytes], None],
        handle_writable: Callable[[], None],
        list_timeouts: Callable[[], Iterator[float]],
    ) -> None:
        """Passes frames to `handle_frame` until the connection ends, and sets `cause`."""
        self._handle_frame = handle_frame
        self._handle_writable = handle_writable
        self._liveness = LivenessCheck(list_timeouts, self._detect_input, self._transport.send_ping, self.abort)
        try:
            await self._transport.wait_disconnected()
        except (OSError, WSError) as error:
            self.abort(f"the connection to the node failed: {error}")
        finally:
            self._liveness.stop_timer()
            self.abort("the node closed the connection")

    def expect_answer(self) -> None:
        """Must follow the start of an operation."""
        if self._liveness is not None:
            self._liveness.expect_answer()

    def write_frame(self, text: bytes) -> None:
        """Adds a frame to the current batch, which `flush` ends."""
        self._batch_frame_count += 1
        if self._batch_frame_count == 2:
            # picows writes each frame at once. Without this, each one is also a TCP segment and wakes up the node.
            self._set_tcp_option("TCP_CORK", 1)
        if not self._transport.underlying_transport.is_closing():
            self._transport.send(WSMsgType.TEXT, text)

    def flush(self) -> None:
        if self._batch_frame_count >= 2:
            self._set_tcp_option("TCP_CORK", 0)
        self._batch_frame_count = 0

    def close(self) -> None:
        """Starts the closing handshake. The node answers it after it has read all earlier frames."""
        self._transport.send_close(WSCloseCode.OK)
        asyncio.get_running_loop().call_later(CLOSE_TIMEOUT, self.abort, "the client is closed")

    def abort(self, cause: str) -> None:
        self.cause = self.cause or cause
        self.is_writable = False
        self._transport.disconnect(graceful=False)

    def on_ws_connected(self, transport: WSTransport) -> None:
        self.peer_id = transport.response.headers.get("listcast-peer-id", "")
        self.response = transport.response
        self.is_writable = True
        self._transport = transport
        transport.underlying_transport.set_write_buffer_limits(MAX_BUFFERED_BYTES)
        self._socket = transport.underlying_transport.get_extra_info("socket")
        self._set_tcp_option("TCP_NODELAY", 1)

    def on_ws_frame(self, transport: WSTransport, frame: WSFrame) -> None:
        self._has_received_frame = True
        if self.cause is not None:
            return
        try:
            if frame.msg_type == WSMsgType.TEXT and frame.fin:
                self._handle_frame(frame.get_payload_as_bytes())
            elif frame.msg_type in (WSMsgType.TEXT, WSMsgType.CONTINUATION):
                self._handle_fragment(frame)
            elif frame.msg_type == WSMsgType.CLOSE:
                self.abort("the node closed the connection")
        except DecodeError as error:
            self.abort(f"the node sent a malformed frame: {error}")

    def on_ws_disconnected(self, transport: WSTransport) -> None:
        self.is_writable = False

    def pause_writing(self) -> None:
        self.is_writable = False

    def resume_writing(self) -> None:
        self.is_writable = self.cause is None
        self._handle_writable()

    def _detect_input(self) -> bool:
        """Returns whether the node has sent anything since the last call. picows reports no incomplete frame."""
        has_input, self._has_received_frame = self._has_received_frame, False
        previous_count = self._received_byte_count
        if sys.platform == "linux":
            with suppress(OSError):
                info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_BYTES)
                self._received_byte_count = int.from_bytes(info[TCP_INFO_BYTES - 8 :], sys.byteorder)
        return has_input or self._received_byte_count != previous_count

    def _handle_fragment(self, frame: WSFrame) -> None:
        """A node does not fragment its messages, but a proxy may."""
        self._fragments += frame.get_payload_as_memoryview()
        if len(self._fragments) > MAX_FRAME_BYTES:
            self.abort(f"a message of the node exceeds {MAX_FRAME_BYTES} bytes")
        elif frame.fin:
            text, self._fragments = bytes(self._fragments), bytearray()
            self._handle_frame(text)

    def _set_tcp_option(self, name: str, value: int) -> None:
        """Does nothing if the platform lacks the option, or the socket has been closed."""
        if hasattr(socket, name):
            with suppress(OSError):
                self._socket.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
