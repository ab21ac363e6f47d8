"""A packet within the limits arrives, whatever carries it."""

import subprocess
from pathlib import Path

import pytest

from harness.mqtt import WEBSOCKET_PORT, MqttClient, add_edge

# With the browser's WebSocket, mqtt.js puts all packets of one tick into one message.
PUBLISHER_SCRIPT = """
globalThis.WebSocket = require("ws");
const client = require("mqtt").connect(process.argv[1], { forceNativeWebSocket: true, reconnectPeriod: 0 });
let ackCount = 0;
const countAck = (error) => { if (!error && ++ackCount === 100) client.end(); };
client.on("connect", () => {
  for (let index = 0; index < 100; index++) client.publish("room", "x".repeat(4000), { qos: 1 }, countAck);
});
client.on("close", () => { console.log(ackCount); process.exit(); });
"""


@pytest.fixture
def edge(start_cluster):
    return add_edge(start_cluster(init_arguments=["--replicas", "1"]), "--mqtt-anonymous")


@pytest.mark.parametrize("alias_count", [0, 10])
def test_only_a_packet_above_the_maximum_size_is_dropped(edge, alias_count):
    reader = MqttClient(edge, "reader", MaximumPacketSize=1024, TopicAliasMaximum=alias_count)
    assert reader.subscribe("room") == 1
    # The fixed header, the topic, the packet identifier and the property length have 12 bytes.
    writer, payload = MqttClient(edge, "writer"), "x" * (1024 - 12)
    assert [writer.publish("room", each) for each in (payload + "x", payload, "last")] == [0, 0, 0]
    reader.assert_messages([("room", payload), ("room", "last")])


def test_websocket_message_may_have_many_packets(edge):
    edge.create_group("room", [edge])
    command = ["node", "-e", PUBLISHER_SCRIPT, f"ws://{edge.ip}:{WEBSOCKET_PORT}"]
    assert int(subprocess.check_output(command, cwd=Path(__file__).parent, timeout=60)) == 100
