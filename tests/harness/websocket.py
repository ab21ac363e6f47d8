"""The client's side of WebSocket framing.

A library would answer pings, close in order and buffer writes. The tests of dead and stalled clients must prevent that.
"""

import json
import struct

from .messages import Item

TEXT_OPCODE, CLOSE_OPCODE = 1, 8


def encode_handshake(token: str) -> bytes:
    return (
        f"GET /v1/stream HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
        "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
        "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
    ).encode()


def encode_frame(request: Item) -> bytes:
    """Returns a text frame whose masking key is zero."""
    payload = json.dumps(request).encode()
    length = len(payload)
    if length < 126:
        return struct.pack("!BBI", 0x81, 0x80 | length, 0) + payload
    if length < 65536:
        return struct.pack("!BBHI", 0x81, 0xFE, length, 0) + payload
    return struct.pack("!BBQI", 0x81, 0xFF, length, 0) + payload


class FrameDecoder:
    def __init__(self) -> None:
        # Set once a close frame has arrived.
        self.close_code: int | None = None
        self._buffer = bytearray()

    def decode_items(self, chunk: bytes) -> list[Item]:
        """Returns the contents of the text frames that `chunk` completes."""
        buffer, offset, items = self._buffer, 0, []
        buffer += chunk
        while len(buffer) - offset >= 2:
            opcode, length, start = buffer[offset] & 15, buffer[offset + 1], offset + 2
            if length >= 126:
                width = 2 if length == 126 else 8
                length, start = int.from_bytes(buffer[start : start + width]), start + width
            if start + length > len(buffer):
                break
            offset = start + length
            if opcode == TEXT_OPCODE:
                items.append(json.loads(buffer[start:offset]))
            elif opcode == CLOSE_OPCODE:
                self.close_code = int.from_bytes(buffer[start:offset][:2])
        del buffer[:offset]
        return items
