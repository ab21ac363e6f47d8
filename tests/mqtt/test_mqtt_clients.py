"""Stock MQTT clients get the promises of devices, over each transport and version."""

import json
import socket
import subprocess

import pytest

from harness.certificates import create_certificate
from harness.mqtt import MQTT_PORT, MqttClient, add_edge

METADATA = {"UserProperty": ("listcast-metadata", "true")}


@pytest.fixture
def edge(start_cluster):
    return add_edge(start_cluster(init_arguments=["--replicas", "1"]), "--mqtt-anonymous")


@pytest.mark.parametrize("has_tls", [False, True])
def test_each_transport_and_version_resumes_its_session(start_cluster, tmp_path, has_tls):
    ca_file = create_certificate(tmp_path, "ca") if has_tls else None
    cluster, arguments = start_cluster(init_arguments=["--replicas", "1"]), ["--mqtt-anonymous"]
    node = cluster.add_node()
    if has_tls:
        certificate = create_certificate(tmp_path, "node", ca_file, "IP:127.0.1.2")
        arguments += ["--tls-cert", certificate, "--tls-key", certificate.with_suffix(".key")]
    edge = add_edge(cluster, *arguments, is_storage=False)
    for index, (version, is_websocket) in enumerate([(3, False), (3, True), (5, False), (5, True)]):
        group, options = f"room{index}", {"version": version, "is_websocket": is_websocket, "ca_file": ca_file}
        client = MqttClient(edge, group, **options)
        assert (client.code, client.is_session_present, client.subscribe(f"{group}/+")) == (0, False, 1)
        client.disconnect()
        sender = MqttClient(edge, is_clean=True, **options)
        messages = [(f"{group}/{number}", str(number) * 1300) for number in range(200)]
        for topic, payload in [(f"{group}/no/match", ""), *messages]:
            sender.start_publish(topic, payload)
        assert [sender.receive_answer() for _ in range(201)] == [0] * 201
        client = MqttClient(edge, group, **options)
        assert client.is_session_present
        client.assert_messages(messages)
        assert node.get_json(f"/v1/groups/{group}")["last_sequence"] == 201


def test_mosquitto_clients_share_a_group_with_a_peer(edge):
    edge.create_group("sensors", [edge])
    target = ["-h", edge.ip, "-p", str(MQTT_PORT), "-q", "1"]
    subscriber = ["mosquitto_sub", *target, "-c", "-i", "reader", "-t", "sensors/#", "-v"]
    subprocess.run([*subscriber, "-E"], check=True, timeout=60)
    for version, qos in [("mqttv311", "0"), ("mqttv311", "1"), ("mqttv5", "0"), ("mqttv5", "1")]:
        command = ["mosquitto_pub", *target, "-q", qos, "-V", version, "-i", "writer", "-t", "sensors/a", "-m", qos]
        subprocess.run(command, check=True, timeout=60)
    assert edge.save_message("sensors", "from a peer") == 5
    output = subprocess.check_output([*subscriber, "-C", "5"], text=True, timeout=60)
    assert output.splitlines() == ["sensors/a 0", "sensors/a 1"] * 2 + ["sensors from a peer"]
    edge.assert_delivery(
        {("sensors", index): payload for index, payload in enumerate([b"0", b"1"] * 2 + [b"from a peer"], 1)}
    )


def test_retained_messages_wills_and_takeover(edge):
    observer = MqttClient(edge, "observer")
    phone = MqttClient(edge, "phone", will=("presence/phone", "offline"))
    properties = {"ContentType": "text/plain", "CorrelationData": b"\x00\xff", "UserProperty": [("a", "1"), ("a", "2")]}
    assert phone.publish("presence/phone", "online", retain=True, **properties) == 0
    assert observer.subscribe("presence/+") == 1
    value = observer.receive_message()
    assert (value.payload, value.retain) == (b"online", True)
    assert {name: getattr(value.properties, name) for name in properties} == properties

    successor = MqttClient(edge, "phone", will=("presence/phone", "discarded"))
    assert phone.wait_for_disconnect() == 0x8E
    successor.disconnect()
    lost = MqttClient(edge, "phone", version=3, will=("presence/phone", "lost"))
    lost.paho.socket().shutdown(socket.SHUT_RDWR)
    observer.assert_messages([("presence/phone", "offline"), ("presence/phone", "lost")])

    observer.unsubscribe("presence/+")
    assert observer.publish("presence/phone", "", retain=True) == 0
    assert observer.publish("nobody/listens", "") == 0x10
    assert observer.subscribe("presence/#", noLocal=True) == 1
    observer.publish("presence/own", "")
    MqttClient(edge).publish("presence/", "last")
    observer.assert_messages([("presence/", "last")])


@pytest.mark.parametrize("version", [3, 5])
def test_session_without_subscriptions_is_present(edge, version):
    for is_clean, is_expected in [(False, False), (False, True), (True, False), (False, version == 5)]:
        client = MqttClient(edge, "client", version=version, is_clean=is_clean)
        assert client.is_session_present == is_expected
        client.disconnect()


def test_first_topics_get_the_aliases_of_the_client(edge):
    client = MqttClient(edge, "client", TopicAliasMaximum=1, MaximumPacketSize=100)
    assert client.subscribe("room/#") == 1
    for topic, payload in [("room/large", "x" * 100), ("room/a", ""), ("room/b", ""), ("room/a", "")]:
        assert client.publish(topic, payload) == 0
    messages = [client.receive_message() for _ in range(3)]
    aliases = [(message.topic, getattr(message.properties, "TopicAlias", None)) for message in messages]
    assert aliases == [("room/a", 1), ("room/b", None), ("", 1)]


def test_gap_is_published_or_ends_the_session(edge):
    edge.create_group("room", [])
    for client_id, filters in [("informed", ["room", "$listcast/gap"]), ("plain", ["room"])]:
        client = MqttClient(edge, client_id)
        assert [client.subscribe(topic_filter) for topic_filter in filters] == [1] * len(filters)
        client.disconnect()
    edge.save_messages(["room"], 3)
    edge.run_command("group", "purge", "room")
    edge.save_message("room", "after")
    informed = MqttClient(edge, "informed")
    notice = informed.receive_message()
    expected_notice = {"group": "room", "reason": "purged", "first_sequence": 1, "last_sequence": 3}
    assert (notice.topic, json.loads(notice.payload)) == ("$listcast/gap", expected_notice)
    informed.assert_messages([("room", "after")])
    plain = MqttClient(edge, "plain")
    assert (plain.wait_for_disconnect(), plain.messages.empty()) == (0x98, True)
    assert not MqttClient(edge, "plain").is_session_present


def test_namespace_selects_the_group_and_the_wildcards(edge):
    client = MqttClient(edge, "client")
    assert [client.subscribe(name) for name in ["#", "$share/a/b", "room/+/chat"]] == [0xA2, 0x9E, 1]
    edge.run_command("namespace", "create", "room/", "--group-levels", "2")
    assert client.wait_for_disconnect() == 0x98
    client = MqttClient(edge, "client", **METADATA)
    assert (client.is_session_present, client.subscribe("room/+/chat"), client.subscribe("room/7/+")) == (
        False,
        0xA2,
        1,
    )
    client.publish("room/7/chat", "", UserProperty=[("position", "forged"), ("sender", "forged")])
    assert client.receive_message().properties.UserProperty == [("group", "room/7"), ("position", "1")]

    edge.run_command("namespace", "create", "flat/", "--group-levels", "0")
    client = MqttClient(add_edge(edge.cluster, "--mqtt-anonymous", "--mqtt-prefix=flat/", is_storage=False))
    assert client.subscribe("#") == 1
    assert [client.publish(topic, "") for topic in ["$hidden", "/a", "b/c"]] == [0, 0, 0]
    client.assert_messages([("/a", ""), ("b/c", "")])


def test_absent_client_is_not_refused_after_its_filter_has_moved(edge):
    client = MqttClient(edge, "client")
    assert client.subscribe("room/7/#") == 1
    client.disconnect()
    edge.run_command("namespace", "create", "room/")
    client = MqttClient(edge, "client")
    assert (client.code, client.wait_for_disconnect()) == (0, 0x98)
    client = MqttClient(edge, "client")
    assert (client.code, client.is_session_present) == (0, False)


def test_devices_resume_exactly_once_after_their_edge_is_killed(start_cluster):
    cluster = start_cluster()
    edges = [add_edge(cluster, "--mqtt-anonymous") for _ in range(5)]
    cluster.wait_until_settled()
    message_count, saved_count, received, position = 600, 0, [], 0
    for index, edge in enumerate(edges[2:]):
        receiver, sender = MqttClient(edge, "receiver", **METADATA), MqttClient(edge, "sender")
        while receiver.code or sender.code:
            receiver, sender = MqttClient(edge, "receiver", **METADATA), MqttClient(edge, "sender")
        assert receiver.is_session_present if index else receiver.subscribe("room/#") == 1
        for number in range(saved_count, message_count):
            sender.start_publish("room/chat", str(number), UserProperty=("idempotency-key", str(number)))
        # The first two edges are killed with publications and deliveries in flight.
        while saved_count < message_count * (index + 1) // 3:
            assert sender.receive_answer() == 0
            saved_count += 1
        while len(received) < saved_count:
            message = receiver.receive_message()
            if (next_position := int(dict(message.properties.UserProperty)["position"])) > position:
                received, position = [*received, int(message.payload)], next_position
        if index < 2:
            edge.kill_process()
            edge.start()
            cluster.wait_until_settled()
    assert received == list(range(message_count))
    assert edges[0].get_json("/v1/groups/room")["last_sequence"] == message_count


@pytest.mark.parametrize("version", [3, 5])
def test_qos_2_is_exactly_once_through_killed_edges(start_cluster, version):
    cluster = start_cluster()
    edges = [add_edge(cluster, "--mqtt-anonymous") for _ in range(5)]
    cluster.wait_until_settled()
    receiver, sender = (MqttClient(edges[1], name, version=version) for name in ("receiver", "sender"))
    assert receiver.subscribe("room", 2) == 2
    messages = [("room", str(number)) for number in range(400)]
    for topic, payload in messages:
        sender.start_publish(topic, payload, 2)
    for index in range(1, 4):
        receiver.assert_messages(messages[100 * (index - 1) : 100 * index])
        edges[index].kill_process()
        for client in (receiver, sender):
            assert client.resume_session(edges[index + 1])
        edges[index].start()
        cluster.wait_until_settled()
    sender.start_publish("room", "last", 2)
    receiver.assert_messages([*messages[300:], ("room", "last")])
    assert edges[0].get_json("/v1/groups/room")["last_sequence"] == len(messages) + 1
