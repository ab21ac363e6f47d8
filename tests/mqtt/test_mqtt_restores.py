"""A session learns of a restore, and its exchanges at QoS 2 from before that affect no later message."""

import json
import shutil
import time

import pytest

from harness import RELEASE_EXECUTABLE, poll_until, require
from harness.mqtt import MqttClient, add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_ack, encode_publish

GAP_TOPIC = "$listcast/gap"
RESTORE_NOTICE = '{"reason":"restored"}'


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(init_arguments=["--replicas", "1"])


@pytest.fixture
def edge(cluster):
    return add_edge(cluster, "--mqtt-anonymous")


def restore_cluster(cluster, edge, source):
    edge.kill_process()
    shutil.rmtree(edge.data_directory)
    cluster.secret_file.unlink()
    edge.run_command("cluster", "restore", source, "--secret-file", edge.secret_file)
    edge.start()
    cluster.wait_until_settled()


def test_session_learns_of_the_restore_of_a_backup_of_the_previous_release(start_cluster, find_release, tmp_path):
    cluster = start_cluster(init_arguments=["--replicas", "1"], executable=find_release("0.5.0"))
    edge = add_edge(cluster, "--mqtt-anonymous")
    RawClient(edge, "phone").subscribe_filters(GAP_TOPIC)
    edge.run_command("cluster", "backup", tmp_path / "backup")
    cluster.set_executable(RELEASE_EXECUTABLE)
    restore_cluster(cluster, edge, tmp_path / "backup")
    assert RawClient(edge, "phone").receive_payloads(1) == [RESTORE_NOTICE]


def test_session_learns_that_its_subscriptions_may_be_undone(cluster, edge, tmp_path):
    clients = [RawClient(edge, client_id) for client_id in ("told", "ended")]
    for client, first_filter in zip(clients, [GAP_TOPIC, "lobby"], strict=True):
        client.subscribe_filters(first_filter)
    edge.run_command("cluster", "backup", tmp_path / "backup")
    for client in clients:
        client.subscribe_filters("orders")
    restore_cluster(cluster, edge, tmp_path / "backup")
    # The first connections are lost before their clients have acted on anything.
    for _ in range(2):
        assert not RawClient(edge, "ended").is_session_present
        client = RawClient(edge, "told")
        assert client.is_session_present
    assert client.receive_payloads(1) == [RESTORE_NOTICE]
    client.subscribe_filters("orders")
    client.disconnect()
    assert MqttClient(edge, "writer").publish("orders", "after the restore") == 0
    assert RawClient(edge, "told").receive_payloads(1) == ["after the restore"]


@pytest.mark.parametrize("first_filter", [GAP_TOPIC, "lobby"])
def test_publication_with_an_open_identifier_of_the_backup_is_saved(cluster, edge, tmp_path, first_filter):
    edge.create_group("door", [], history_ms=3_600_000, public=True)
    client = RawClient(edge, "sensor")
    client.subscribe_filters(first_filter)
    for is_restored in (False, True):
        client.send_packets(encode_publish("door", "opened", qos=2))
        assert client.receive_through(PacketType.PUBREC)[-1].payload[:1] in (b"", b"\0")
        if not is_restored:
            edge.run_command("cluster", "backup", tmp_path / "backup")
        client.send_packets(encode_ack(PacketType.PUBREL, 1))
        client.receive_through(PacketType.PUBCOMP)
        if not is_restored:
            restore_cluster(cluster, edge, tmp_path / "backup")
            client = RawClient(edge, "sensor")
    assert list(edge.read_retained_messages(["door"]).values()) == [b"opened", b"opened"]


def test_identifier_that_the_receiver_holds_is_released_before_its_reuse(cluster, edge, tmp_path):
    client = RawClient(edge, "receiver")
    client.subscribe_filters("orders", GAP_TOPIC, qos=2)
    edge.run_command("cluster", "backup", tmp_path / "backup")
    assert MqttClient(edge, "first").publish("orders", "before", 2) == 0
    held_ids = {client.receive_through(PacketType.PUBLISH)[-1].packet_id}
    restore_cluster(cluster, edge, tmp_path / "backup")
    client = RawClient(edge, "receiver")
    assert client.is_session_present
    assert MqttClient(edge, "second").publish("orders", "after", 2) == 0
    notices = []
    while True:
        *releases, publish = client.receive_through(PacketType.PUBLISH)
        held_ids -= {release.packet_id for release in releases}
        if publish.qos == 2:
            break
        notices.append(json.loads(publish.payload)["reason"])
    assert (publish.payload, publish.packet_id in held_ids, notices) == (b"after", False, ["restored", "lost"])


def test_paho_with_manual_acks_gets_the_messages_after_a_restore(cluster, edge, tmp_path):
    """In that mode, Paho answers no PUBREL of an identifier that it does not hold."""
    reader = MqttClient(edge, "reader")
    reader.paho.manual_ack_set(True)
    assert [reader.subscribe("orders", 2), reader.subscribe(GAP_TOPIC)] == [2, 1]
    edge.run_command("cluster", "backup", tmp_path / "backup")
    restore_cluster(cluster, edge, tmp_path / "backup")
    assert reader.resume_session(edge)
    writer, expected, payloads = MqttClient(edge, "writer"), [str(index) for index in range(300)], []
    assert {writer.publish("orders", payload, qos=2) for payload in expected} == {0}
    while len(payloads) < len(expected):
        message = reader.receive_message()
        reader.paho.ack(message.mid, message.qos)
        payloads += [message.payload.decode()] * (message.qos == 2)
    assert payloads == expected


def test_all_identifiers_that_the_receiver_holds_are_released_before_the_first_message(cluster, edge, tmp_path):
    """mqtt.js counts them toward its Receive Maximum."""
    client, writer = RawClient(edge, "receiver"), MqttClient(edge, "first")
    client.subscribe_filters("orders", GAP_TOPIC, qos=2)
    edge.run_command("cluster", "backup", tmp_path / "backup")
    assert {writer.publish("orders", "before", 2) for _ in range(100)} == {0}
    held_ids = {packet.packet_id for packet in client.receive_through(PacketType.PUBLISH, 100, sends_acks=False)}
    restore_cluster(cluster, edge, tmp_path / "backup")
    client = RawClient(edge, "receiver")
    assert MqttClient(edge, "second").publish("orders", "after", 2) == 0
    packets = client.receive_through(PacketType.PUBLISH, 3)
    assert (packets[-1].payload, held_ids - {packet.packet_id for packet in packets[:-1]}) == (b"after", set())


def test_gap_subscription_outlives_its_membership(edge):
    """A backup that copies the gap group before the subscribe, and the session after it, has the same effect."""
    client = RawClient(edge, "phone")
    client.subscribe_filters("room", GAP_TOPIC)
    client.disconnect()
    (device_id,) = edge.get_cursors("room")
    edge.run_command("group", "delete", "--operator", f"{GAP_TOPIC}/{device_id}")
    client = RawClient(edge, "phone")
    time.sleep(1)
    edge.run_command("group", "delete", "--operator", "room")
    assert json.loads(client.receive_payloads(1)[0])["group"] == "room"


def test_restore_leaves_no_membership_without_a_session(start_cluster, tmp_path):
    cluster = start_cluster(init_arguments=["--replicas", "1", "--shards=16"])
    edge = add_edge(cluster, "--mqtt-anonymous")
    history_groups, groups = [f"history-{index}" for index in range(100)], [f"room-{index}" for index in range(40)]
    for group in history_groups + groups:
        edge.create_group(group, [], history_ms=3_600_000)
    edge.save_messages(history_groups, 10, 4000)
    backup = cluster.start_process(edge.build_command("cluster", "backup", tmp_path / "backup", "--max-rate=512KiB"))
    time.sleep(1)
    for group in groups:
        client = RawClient(edge, f"device-of-{group}")
        client.subscribe_filters(group)
        client.disconnect()
        time.sleep(0.1)
    require(backup.wait(120) == 0, "the backup has failed")
    restore_cluster(cluster, edge, tmp_path / "backup")
    for group in groups:
        RawClient(edge, f"device-of-{group}", is_clean=True).disconnect()
    assert poll_until(lambda: not any(map(edge.get_cursors, groups)), 15, 1)
