"""A blocking client of MQTT 5 that sends only the packets that its caller requests."""

import socket
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum

from .mqtt import MQTT_PORT
from .node import Node
from .polling import TIMEOUT


class PacketType(IntEnum):
    CONNECT = 1
    CONNACK = 2
    PUBLISH = 3
    PUBACK = 4
    PUBREC = 5
    PUBREL = 6
    PUBCOMP = 7
    SUBSCRIBE = 8
    SUBACK = 9
    UNSUBSCRIBE = 10
    UNSUBACK = 11
    PINGREQ = 12
    PINGRESP = 13
    DISCONNECT = 14


@dataclass
class Packet:
    type: PacketType
    packet_id: int = 0
    # The reason codes of a packet other than PUBLISH.
    payload: bytes = b""
    qos: int = 0


def encode_length(length: int) -> bytes:
    return bytes([length]) if length < 128 else bytes([length & 127 | 128]) + encode_length(length >> 7)


def encode_string(text: str) -> bytes:
    return struct.pack(">H", len(text.encode())) + text.encode()


def encode_packet(packet_type: PacketType, body: bytes = b"", flags: int = 0) -> bytes:
    flags |= 2 * (packet_type in (PacketType.PUBREL, PacketType.SUBSCRIBE, PacketType.UNSUBSCRIBE))
    return bytes([packet_type << 4 | flags]) + encode_length(len(body)) + body


def encode_ack(packet_type: PacketType, packet_id: int) -> bytes:
    return encode_packet(packet_type, struct.pack(">H", packet_id))


def encode_publish(topic: str, payload: str, qos: int = 0, packet_id: int = 1, is_retained: bool = False) -> bytes:
    header = encode_string(topic) + struct.pack(">H", packet_id) * (qos > 0)
    return encode_packet(PacketType.PUBLISH, header + b"\0" + payload.encode(), qos << 1 | is_retained)


def encode_subscribe(filters: Sequence[str], qos: int = 1) -> bytes:
    body = b"".join(encode_string(text) + bytes([qos]) for text in filters)
    return encode_packet(PacketType.SUBSCRIBE, b"\xff\xfe\0" + body)


def encode_unsubscribe(text: str) -> bytes:
    return encode_packet(PacketType.UNSUBSCRIBE, b"\xff\xff\0" + encode_string(text))


class RawClient:
    """One connection of a persistent session."""

    def __init__(
        self,
        node: Node,
        client_id: str,
        *,
        is_clean: bool = False,
        keep_alive_s: int = 0,
        will: tuple[str, str] | None = None,
        receive_maximum: int = 128,
        max_packet_bytes: int | None = None,
        waits_for_connack: bool = True,
        token: str | None = None,
    ) -> None:
        self.socket = socket.create_connection((node.ip, MQTT_PORT), TIMEOUT)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._stream = self.socket.makefile("rb")
        flags = 2 * is_clean | 0x0C * (will is not None) | 0xC0 * (token is not None)
        properties = struct.pack(">BIBH", 0x11, 600, 0x21, receive_maximum)
        properties += struct.pack(">BI", 0x27, max_packet_bytes) if max_packet_bytes else b""
        body = encode_string("MQTT") + struct.pack(">BBHB", 5, flags, keep_alive_s, len(properties)) + properties
        body += encode_string(client_id) + (b"\0" + b"".join(map(encode_string, will)) if will else b"")
        body += b"" if token is None else encode_string("jwt") + encode_string(token)
        self.send_packets(encode_packet(PacketType.CONNECT, body))
        if waits_for_connack:
            answer = self.receive_packet()
            assert (answer.type, answer.payload[1]) == (PacketType.CONNACK, 0)
            self.is_session_present = bool(answer.payload[0])

    def send_packets(self, *packets: bytes) -> None:
        self.socket.sendall(b"".join(packets))

    def receive_packet(self) -> Packet:
        """A PUBLISH, a SUBACK and an UNSUBACK must have fewer than 128 bytes of properties."""
        (first_byte,), length = self._stream.read(1), 0
        for shift in range(0, 28, 7):
            (byte,) = self._stream.read(1)
            length |= (byte & 127) << shift
            if byte < 128:
                break
        packet, body = Packet(PacketType(first_byte >> 4)), self._stream.read(length)
        if packet.type == PacketType.PUBLISH:
            packet.qos, body = first_byte >> 1 & 3, body[2 + int.from_bytes(body[:2], "big") :]
        if packet.qos or PacketType.PUBACK <= packet.type <= PacketType.UNSUBACK:
            packet.packet_id, body = int.from_bytes(body[:2], "big"), body[2:]
        has_properties = packet.type in (PacketType.PUBLISH, PacketType.SUBACK, PacketType.UNSUBACK)
        packet.payload = body[1 + body[0] :] if has_properties else body
        return packet

    def receive_through(self, packet_type: PacketType, count: int = 1, sends_acks: bool = True) -> list[Packet]:
        """Returns the packets up to the `count`th of `packet_type`."""
        packets = []
        while count > 0:
            packets.append(packet := self.receive_packet())
            count -= packet.type == packet_type
            if sends_acks and packet.qos:
                self.send_packets(encode_ack(PacketType(PacketType.PUBLISH + packet.qos), packet.packet_id))
            elif sends_acks and packet.type == PacketType.PUBREL:
                self.send_packets(encode_ack(PacketType.PUBCOMP, packet.packet_id))
        return packets

    def receive_payloads(self, count: int) -> list[str]:
        packets = self.receive_through(PacketType.PUBLISH, count)
        return [packet.payload.decode() for packet in packets if packet.type == PacketType.PUBLISH]

    def subscribe_filters(self, *filters: str, qos: int = 1) -> None:
        self.send_packets(encode_subscribe(filters, qos))
        assert list(self.receive_through(PacketType.SUBACK)[-1].payload) == [qos] * len(filters)

    def close(self) -> None:
        self._stream.close()
        self.socket.close()

    def disconnect(self) -> None:
        """Sends DISCONNECT, and waits until the node has closed the connection."""
        self.send_packets(encode_packet(PacketType.DISCONNECT))
        self._stream.read()
        self.close()
