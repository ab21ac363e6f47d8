"""Nodes that serve MQTT, tokens for them, and a blocking wrapper of the Paho client."""

import json
import queue
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Literal

import jwt
from cryptography.hazmat.primitives.asymmetric import ec
from paho.mqtt import client as paho
from paho.mqtt.enums import CallbackAPIVersion
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from paho.mqtt.subscribeoptions import SubscribeOptions

from .cluster import Cluster
from .node import Node
from .polling import TIMEOUT

MQTT_PORT, WEBSOCKET_PORT = 1883, 8083


class Issuer:
    """Signs tokens with a new ES256 key, whose JSON Web Key Set it writes to `key_file`."""

    def __init__(self, key_file: Path) -> None:
        self.key_file, self.key = key_file, ec.generate_private_key(ec.SECP256R1())
        public_key = jwt.algorithms.ECAlgorithm.to_jwk(self.key.public_key(), as_dict=True)
        key_file.write_text(json.dumps({"keys": [public_key]}))

    def create_token(self, user: str = "alice", **claims: Any) -> str:
        """By default, the token covers every topic for an hour."""
        defaults = {
            "sub": user,
            "aud": "listcast",
            "exp": int(time.time()) + 3600,
            "publish": ["#"],
            "subscribe": ["#"],
        }
        payload = {name: value for name, value in (defaults | claims).items() if value is not None}
        return jwt.encode(payload, jwt.Key.load(self.key, "ES256"), "ES256")


def add_edge(cluster: Cluster, *arguments: str | Path, is_storage: bool = True) -> Node:
    """Starts a node with both MQTT listeners. The cluster needs a private network."""
    node = cluster.create_node(is_storage, arguments)
    node.arguments += [f"--mqtt={node.ip}:{MQTT_PORT}", f"--mqtt-websocket={node.ip}:{WEBSOCKET_PORT}"]
    # With TLS, only a node with ephemeral ports tells the harness its plain API.
    node.has_ephemeral_ports = "--tls-cert" in arguments
    node.start()
    return node


def create_properties(packet_type: int, **values: Any) -> Properties:
    properties = Properties(packet_type)  # type: ignore[no-untyped-call]
    for name, value in values.items():
        setattr(properties, name, value)
    return properties


class MqttClient:
    """One connection, which does not reconnect. Reason codes are those of MQTT 5."""

    def __init__(
        self,
        node: Node,
        client_id: str = "",
        token: str | None = None,
        *,
        version: Literal[3, 5] = 5,
        is_clean: bool = False,
        is_websocket: bool = False,
        ca_file: Path | None = None,
        will: tuple[str, str] | None = None,
        will_delay_s: int = 0,
        **properties: Any,
    ) -> None:
        """Returns after the CONNACK, whose code is `code`. `will` is a topic and a retained payload."""
        self.version = version
        self.messages: queue.Queue[paho.MQTTMessage] = queue.Queue()
        self._answers: queue.Queue[Any] = queue.Queue()
        self._connacks: queue.Queue[Any] = queue.Queue()
        self._disconnects: queue.Queue[int] = queue.Queue()
        self.paho = client = paho.Client(
            CallbackAPIVersion.VERSION2,
            client_id,
            clean_session=is_clean if version == 3 else None,
            protocol=paho.MQTTv5 if version == 5 else paho.MQTTv311,
            transport="websockets" if is_websocket else "tcp",
            reconnect_on_failure=False,
        )
        client.on_connect = lambda _client, _data, *answer: self._connacks.put(answer)
        client.on_publish = lambda _client, _data, _id, code, _properties: self._answers.put(code.value)
        client.on_subscribe = lambda _client, _data, _id, codes, _properties: self._answers.put(codes[0].value)
        client.on_unsubscribe = lambda *_arguments: self._answers.put(0)
        client.on_message = lambda _client, _data, message: self.messages.put(message)
        client.on_disconnect = lambda _client, _data, _flags, code, _properties: self._disconnects.put(code.value)
        if token is not None:
            client.username_pw_set("jwt", token)
        if ca_file:
            client.tls_set(str(ca_file))
        if will:
            delay = create_properties(PacketTypes.WILLMESSAGE, WillDelayInterval=will_delay_s) if will_delay_s else None
            client.will_set(*will, qos=1, retain=True, properties=delay)
        connect_properties = create_properties(PacketTypes.CONNECT, **{"SessionExpiryInterval": 600} | properties)
        options: dict[str, Any] = {"clean_start": is_clean, "properties": connect_properties} if version == 5 else {}
        self._options = options
        client.connect(node.ip, WEBSOCKET_PORT if is_websocket else MQTT_PORT, **options)
        client.loop_start()
        flags, code, self.properties = self._connacks.get(timeout=TIMEOUT)
        self.code, self.is_session_present = code.value, flags.session_present

    def resume_session(self, node: Node) -> bool:
        """Continues the open exchanges of a lost connection at `node`. Returns Session Present."""
        self.wait_for_disconnect()
        self.paho.loop_stop()
        self.paho.disconnect()
        self.paho.connect_async(node.ip, self.paho.port, **self._options)
        self.paho.reconnect()
        self.paho.loop_start()
        flags, code, _ = self._connacks.get(timeout=TIMEOUT)
        return self.resume_session(node) if code.is_failure else bool(flags.session_present)

    def receive_answer(self) -> Any:
        return self._answers.get(timeout=TIMEOUT)

    def start_publish(
        self, topic: str, payload: str | bytes, qos: int = 1, retain: bool = False, **values: Any
    ) -> None:
        properties = create_properties(PacketTypes.PUBLISH, **values) if self.version == 5 else None
        self.paho.publish(topic, payload, qos, retain, properties)

    def publish(self, topic: str, payload: str | bytes, qos: int = 1, retain: bool = False, **values: Any) -> int:
        self.start_publish(topic, payload, qos, retain, **values)
        return int(self.receive_answer())

    def subscribe(self, topic_filter: str, qos: int = 1, **options: Any) -> int:
        self.paho.subscribe(
            (topic_filter, SubscribeOptions(qos, **options)) if self.version == 5 else (topic_filter, qos)
        )
        return int(self.receive_answer())

    def unsubscribe(self, topic_filter: str) -> None:
        self.paho.unsubscribe(topic_filter)
        self.receive_answer()

    def receive_message(self) -> paho.MQTTMessage:
        return self.messages.get(timeout=TIMEOUT)

    def assert_messages(self, expected: Sequence[tuple[str, str]]) -> None:
        """Asserts the topics and the payloads of the next messages."""
        messages = [self.receive_message() for _ in expected]
        assert [(message.topic, message.payload.decode()) for message in messages] == list(expected)

    def wait_for_disconnect(self) -> int:
        """Returns the reason code."""
        return self._disconnects.get(timeout=TIMEOUT)

    def disconnect(self) -> None:
        self.paho.disconnect()
        self.wait_for_disconnect()
