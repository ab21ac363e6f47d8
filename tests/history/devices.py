"""MQTT clients with persistent sessions, which publish and receive while they move between the nodes."""

import asyncio
import contextlib
import itertools
import random
import time
from typing import Any

from paho.mqtt import client as paho
from paho.mqtt.enums import CallbackAPIVersion, MQTTErrorCode
from paho.mqtt.packettypes import PacketTypes

from harness import Node, require
from harness.mqtt import MQTT_PORT, create_properties
from harness.polling import poll_until_async

from .records import History, Record

# The QoS of each group. Paho passes a message at QoS 2 on only with its PUBREL, so a group must not mix them.
GROUP_QOS = {"device-0": 1, "device-1": 2, "device-2": 1, "device-3": 2}
GAP_TOPIC = "$listcast/gap"
MAX_UNANSWERED_COUNT = 10
POLL_INTERVAL_S = 0.02


class PahoClient(paho.Client):
    def _messages_reconnect_reset_out(self) -> None:
        """After a connection without a CONNACK, Paho would repeat a released PUBLISH, which MQTT forbids."""
        for message in self._out_messages.values():
            if message.state == paho.mqtt_ms_resend_pubrel:
                message.state = paho.mqtt_ms_wait_for_pubcomp
        super()._messages_reconnect_reset_out()


class Device:
    """Paho repeats the unanswered publications on each new connection. `run_connections` needs a thread."""

    def __init__(self, history: History, name: str, edges: list[Node]) -> None:
        self.history, self.name, self.edges = history, name, edges
        self.is_running, self.is_publishing, self.is_subscribed = True, False, False
        self.unanswered: dict[int, Record] = {}
        self._numbers = itertools.count()
        self._paho = PahoClient(CallbackAPIVersion.VERSION2, name, protocol=paho.MQTTv5)
        self._paho.on_connect, self._paho.on_subscribe = self._handle_connack, self._handle_suback
        self._paho.on_publish, self._paho.on_message = self._handle_answer, self._handle_message

    def run_connections(self) -> None:
        options = {"SessionExpiryInterval": 3600, "UserProperty": ("listcast-metadata", "true")}
        while self.is_running:
            with contextlib.suppress(OSError):
                properties = create_properties(PacketTypes.CONNECT, **options)
                # This closes the previous socket without a DISCONNECT.
                self._paho.connect(random.choice(self.edges).ip, MQTT_PORT, clean_start=False, properties=properties)
                self._run_connection(time.monotonic() + random.choice([0.3, 3, 10]))
            time.sleep(0.05)
        self._paho.disconnect()

    def _run_connection(self, end_time: float) -> None:
        publish_time = 0.0
        while self.is_running and time.monotonic() < end_time:
            if self._paho.loop(POLL_INTERVAL_S) != MQTTErrorCode.MQTT_ERR_SUCCESS:
                return
            has_room = self._paho.is_connected() and len(self.unanswered) < MAX_UNANSWERED_COUNT
            if self.is_publishing and has_room and publish_time <= time.monotonic():
                publish_time = time.monotonic() + random.choice([0, 0, 0.3])
                self._publish_message(random.choice(list(GROUP_QOS)))

    def _publish_message(self, group: str) -> None:
        label, qos = f"{self.name}:{next(self._numbers)}", GROUP_QOS[group]
        key = {"UserProperty": ("idempotency-key", label)} if qos == 1 else {}
        record = self.history.append_record("device", kind="publication", device=self.name, group=group, label=label)
        payload, properties = label.ljust(random.choice([0, 3000])), create_properties(PacketTypes.PUBLISH, **key)
        self.unanswered[self._paho.publish(f"{group}/{self.name}", payload, qos, properties=properties).mid] = record

    def _handle_connack(self, _client: Any, _data: Any, flags: Any, code: Any, _properties: Any) -> None:
        if code.is_failure:
            return
        if not self.is_subscribed:
            self._paho.subscribe([(GAP_TOPIC, 1), *((f"{group}/#", 2) for group in GROUP_QOS)])
        else:
            self.history.append_record("device", kind="resumption", device=self.name, is_present=flags.session_present)

    def _handle_suback(self, _client: Any, _data: Any, _id: int, codes: Any, _properties: Any) -> None:
        self.is_subscribed = not any(code.is_failure for code in codes)

    def _handle_answer(self, _client: Any, _data: Any, packet_id: int, code: Any, _properties: Any) -> None:
        self.unanswered.pop(packet_id).update(code=code.value, end=self.history.get_time())

    def _handle_message(self, _client: Any, _data: Any, message: Any) -> None:
        if message.topic == GAP_TOPIC:
            self.history.append_record("device", kind="gap", device=self.name, text=message.payload.decode())
            return
        metadata = dict(message.properties.UserProperty)
        fields = {"group": metadata["group"], "position": int(metadata["position"]), "qos": message.qos}
        label = message.payload.decode().rstrip()
        self.history.append_record("device", kind="delivery", device=self.name, label=label, **fields)


class Devices:
    """`admin` creates the devices' groups, and at the end records what they have saved."""

    def __init__(self, history: History, admin: Node, edges: list[Node], device_count: int) -> None:
        self.history, self.admin = history, admin
        self.devices = [Device(history, f"phone-{index}", edges) for index in range(device_count)]
        self._tasks: list[asyncio.Task[None]] = []

    async def start_publishing(self) -> None:
        for group in GROUP_QOS if self.devices else []:
            self.admin.create_group(group, [], history_ms=3_600_000, retention_ms=3_600_000)
        self._tasks = [asyncio.create_task(asyncio.to_thread(device.run_connections)) for device in self.devices]
        are_subscribed = await poll_until_async(lambda: all(device.is_subscribed for device in self.devices), 60)
        require(are_subscribed, "a device has not subscribed within 60 s")
        for device in self.devices:
            device.is_publishing = True

    async def record_saved_messages(self) -> None:
        for device in self.devices:
            device.is_publishing = False
        if not await poll_until_async(lambda: not any(device.unanswered for device in self.devices), 60):
            unanswered = [record for device in self.devices for record in device.unanswered.values()]
            self.history.record_violation("unanswered publication", str(unanswered))
        for group in GROUP_QOS if self.devices else []:
            messages = await asyncio.to_thread(self.admin.read_retained_messages, [group])
            labels = [payload.decode().rstrip() for payload in messages.values()]
            self.history.append_record("device", kind="saved", group=group, labels=labels)

    async def close(self) -> None:
        for device in self.devices:
            device.is_running = False
        await asyncio.gather(*self._tasks)
