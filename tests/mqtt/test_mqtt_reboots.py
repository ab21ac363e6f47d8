"""MQTT sessions continue after a reboot, which empties the runtime directory."""

import json
import socket
import subprocess
import threading
import time
from contextlib import suppress

from harness import poll_until, require, wait_until
from harness.mqtt import MQTT_PORT, MqttClient, add_edge
from harness.proxy import shut_down_socket
from harness.raw_mqtt import PacketType, RawClient, encode_subscribe

GAP_TOPIC = "$listcast/gap"
PUBREC = 0x50


def start_proxy(ip, pubrec_dropped):
    """Returns its port. It drops the first PUBREC, and then sets `pubrec_dropped`."""
    listener = socket.create_server(("127.0.0.1", 0))

    def copy_bytes(source, destination):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if data[0] == PUBREC and not pubrec_dropped.is_set():
                    pubrec_dropped.set()
                else:
                    destination.sendall(data)
        shut_down_socket(source)
        shut_down_socket(destination)

    def accept_connections():
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection((ip, MQTT_PORT))
            except OSError:
                client.close()
                continue
            for arguments in [(client, server), (server, client)]:
                threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def test_mosquitto_subscriber_resumes_after_a_reboot(start_cluster, tmp_path):
    runtime_directory, output_file = tmp_path / "runtime", tmp_path / "output"
    runtime_directory.mkdir()
    cluster = start_cluster(init_arguments=["--replicas", "1"])
    edge = add_edge(cluster, "--mqtt-anonymous", "--runtime-dir", runtime_directory)
    cluster.wait_until_settled()
    pubrec_dropped = threading.Event()
    command = ["stdbuf", "-oL", "mosquitto_sub", "-h", "127.0.0.1", "-p", str(start_proxy(edge.ip, pubrec_dropped))]
    command += ["-c", "-i", "reader", "-q", "2", "-t", "door", "-d", "-F", "message %p"]
    with output_file.open("w") as output:
        subscriber = cluster.start_process(command, stdout=output, stderr=subprocess.STDOUT)
    wait_until(lambda: "SUBACK" in output_file.read_text(), "the subscription")
    assert MqttClient(edge, "first").publish("door", "1", qos=2) == 0
    wait_until(pubrec_dropped.is_set, "the PUBREC")
    edge.kill_process()
    for marker_file in runtime_directory.glob("*/*"):
        marker_file.unlink()
    edge.start()
    wait_until(lambda: "message 1" in output_file.read_text(), "the repetition")
    writer = MqttClient(edge, "second")
    for index in range(2, 5):
        time.sleep(0.5)
        assert writer.publish("door", str(index), qos=2) == 0
    poll_until(lambda: "message 4" in output_file.read_text(), 5)
    assert subscriber.poll() is None
    lines = output_file.read_text().splitlines()
    assert [line.split()[1] for line in lines if line.startswith("message ")] == ["1", "2", "3", "4"]


def test_subscribe_after_a_reboot_outlasts_an_earlier_removal(start_cluster, tmp_path):
    """The SUBSCRIBE precedes the ack of the notice `possibly_restored`."""
    cluster = start_cluster(init_arguments=["--replicas=1"])
    runtime_directory = tmp_path / "runtime"
    runtime_directory.mkdir()
    edge = add_edge(cluster, "--mqtt-anonymous", "--runtime-dir", runtime_directory)
    edge.create_group("room", [])
    client = RawClient(edge, "phone")
    client.subscribe_filters(GAP_TOPIC, "room")
    client.disconnect()
    (device_id,) = edge.get_cursors("room")
    edge.call_route("DELETE", f"/v1/groups/room/members/{device_id}", role="operator")
    edge.kill_process()
    for marker_file in runtime_directory.glob("*/*"):
        marker_file.unlink()
    edge.start()
    cluster.wait_until_settled()

    client, filters = RawClient(edge, "phone"), [GAP_TOPIC, "room", *(f"other-{index}" for index in range(8))]
    client.send_packets(encode_subscribe(filters))
    packets = client.receive_through(PacketType.SUBACK)
    require(list(packets[-1].payload) == [1] * len(filters), "a filter was refused")
    require(MqttClient(edge, "writer").publish("room", "later") == 0, "the publication was refused")
    payloads = [packet.payload.decode() for packet in packets if packet.type == PacketType.PUBLISH]
    payloads += client.receive_payloads(3 - len(payloads))
    assert [json.loads(notice)["reason"] for notice in payloads[:2]] == ["possibly_restored", "removed"]
    assert payloads[2] == "later"
