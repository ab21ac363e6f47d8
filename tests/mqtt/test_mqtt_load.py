"""Many devices and large sessions are served together, and their publications reach the metrics."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import require, wait_until
from harness.mqtt import MqttClient, add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_publish


def get_cpu_seconds(node):
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def test_message_costs_nothing_for_the_devices_that_it_does_not_match(start_cluster):
    cluster, device_count, message_count = (
        start_cluster(init_arguments=["--replicas", "1"], is_in_memory=True),
        3000,
        3000,
    )
    writer_edge = add_edge(cluster, "--mqtt-anonymous")
    edge, writer = add_edge(cluster, "--mqtt-anonymous", is_storage=False), RawClient(writer_edge, "writer")

    def connect_device(index):
        device = RawClient(edge, f"device-{index}")
        device.subscribe_filters(f"fleet/devices/{index}/#", f"room-{index}/devices/{index}/#")
        return device

    def measure_cpu_seconds(get_group):
        start_seconds = get_cpu_seconds(edge)
        for index in range(message_count):
            writer.send_packets(encode_publish(f"{get_group(index)}/devices/{index}/command", str(index)))
            assert devices[index].receive_payloads(1) == [str(index)]
        return get_cpu_seconds(edge) - start_seconds

    with ThreadPoolExecutor(32) as executor:
        devices = list(executor.map(connect_device, range(device_count)))
    separate_seconds = measure_cpu_seconds(lambda index: f"room-{index}")
    assert measure_cpu_seconds(lambda _: "fleet") < 3 * separate_seconds
    wait_until(lambda: edge.get_json("/v1/groups/fleet")["retained_message_count"] == 0, "the acks of all devices")


def test_sessions_whose_filters_exceed_a_frame_resume_together(start_cluster):
    cluster = start_cluster(3, init_arguments=["--shards=1"], is_in_memory=True)
    edge, session_count = add_edge(cluster, "--mqtt-anonymous", is_storage=False), 128
    filters = [f"room{index}".ljust(250, "y") + "/" + "x" * 250 for index in range(256)]

    def create_session(index):
        client = RawClient(edge, f"device-{index}")
        for start in range(0, len(filters), 16):
            client.subscribe_filters(*filters[start : start + 16])
        client.disconnect()

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(create_session, range(session_count)))
    # A stall of the commits puts the claims into one batch.
    nodes = [node for node in cluster.storage_nodes if not node.get_field("primary_shards")]
    for node in nodes:
        node.pause_process()
    clients = [RawClient(edge, f"device-{index}", waits_for_connack=False) for index in range(session_count)]
    time.sleep(0.1)
    for node in nodes:
        node.resume_process()
    assert [client.receive_through(PacketType.CONNACK)[0].payload[1] for client in clients] == [0] * session_count


def test_publications_are_counted_like_other_sends(start_cluster):
    edge = add_edge(start_cluster(init_arguments=["--replicas", "1"]), "--mqtt-anonymous")
    edge.run_command("namespace", "create", "team-", "--max-bytes", "100")
    edge.create_group("team-room", [], history_ms=3_600_000)
    client = MqttClient(edge, "publisher")
    codes = [client.publish(topic, "x" * 200) for topic in ["team-room", "team-room", "absent"]]
    require(codes == [0x97, 0x97, 0x10], f"the publications got the codes {codes}")
    metrics = edge.get_metrics().items()
    counts = [
        sum(value for name, value in metrics if name.startswith(prefix) and "send" in name)
        for prefix in ["request_errors_total", "request_duration_seconds_count"]
    ]
    assert counts == [2, 3]
