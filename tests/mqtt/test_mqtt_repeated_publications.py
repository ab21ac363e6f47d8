"""The repetition of a publication whose PUBREC or PUBACK was lost has the outcome of its first attempt."""

import pytest

from harness import require
from harness.mqtt import Issuer, add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_packet, encode_publish, encode_string

DUP_FLAG = 0x08


@pytest.fixture
def edge(start_cluster):
    return add_edge(start_cluster(init_arguments=["--replicas=1"]), "--mqtt-anonymous")


def send_publications(client, *packets, is_duplicate=False):
    """Returns the reason codes of the PUBRECs, and sends no PUBREL."""
    client.send_packets(*(bytes([packet[0] | DUP_FLAG * is_duplicate]) + packet[1:] for packet in packets))
    answers = client.receive_through(PacketType.PUBREC, len(packets))
    return [(answer.payload or b"\0")[0] for answer in answers if answer.type == PacketType.PUBREC]


def test_repeated_removal_keeps_a_later_value(edge):
    """The removal has found no group."""
    packets = [encode_publish("lamp/state", payload, 2, index, True) for index, payload in enumerate(["", "on"], 1)]
    for is_duplicate in (False, True):
        assert send_publications(RawClient(edge, "lamp"), *packets, is_duplicate=is_duplicate) == [0x10, 0]
    reader = RawClient(edge, "reader")
    reader.subscribe_filters("lamp/state")
    assert reader.receive_payloads(1) == ["on"]


def test_repetition_of_a_refused_publication_follows_no_later_one(edge):
    edge.create_group("lamp", [edge], max_bytes=1000)
    edge.save_message("lamp", "0" * 500)
    packets = [encode_publish("lamp/state", payload, 2, index) for index, payload in enumerate(["1" * 2000, "2"], 1)]
    assert send_publications(RawClient(edge, "lamp"), *packets) == [0x97, 0]
    edge.call_route("PATCH", "/v1/groups/lamp", {"max_bytes": 100_000})
    client = RawClient(edge, "lamp")
    assert send_publications(client, *packets, is_duplicate=True) == [0x97, 0]
    # The application's retry is a new publication.
    assert send_publications(client, packets[0]) == [0]


@pytest.mark.known_issue(1572)
def test_repetition_of_an_unauthorized_publication_follows_no_later_one(start_cluster, tmp_path):
    issuer = Issuer(tmp_path / "keys.json")
    edge = add_edge(start_cluster(init_arguments=["--replicas=1"]), "--mqtt-jwks", issuer.key_file)
    edge.create_group("lamp", [edge])
    packets = [encode_publish(f"lamp/{index}", str(index), 2, index) for index in (1, 2)]
    client = RawClient(edge, "lamp", token=issuer.create_token(publish=["lamp/2"]))
    require(send_publications(client, *packets) == [0x87, 0], "the token does not refuse only the first publication")
    send_publications(RawClient(edge, "lamp", token=issuer.create_token()), *packets, is_duplicate=True)
    assert list(edge.read_retained_messages(["lamp"]).values()) == [b"2"]


@pytest.mark.parametrize("change", ["create", "delete"])
def test_repetition_after_a_namespace_change_is_saved_once(edge, change):
    """Only the first publication has had an attempt before the change."""
    groups = ["room", "room%2F42"] if change == "create" else ["room%2F42", "room"]
    packets = [encode_publish("room/42/orders", str(index), 2, index) for index in (1, 2)]
    if change == "delete":
        edge.run_command("namespace", "create", "room/")
    for group in groups:
        edge.create_group(group, [edge])
    assert send_publications(RawClient(edge, "phone"), packets[0]) == [0]
    edge.run_command("namespace", change, "room/")
    assert send_publications(RawClient(edge, "phone"), *packets, is_duplicate=True) == [0, 0]
    assert [list(edge.read_retained_messages([group]).values()) for group in groups] == [[b"1"], [b"2"]]


def test_repetition_of_an_unsaved_publication_follows_a_namespace_change(edge):
    """The first attempt has found no group."""
    packet = encode_publish("room/42/orders", "order", 2)
    edge.create_group("room%2F42", [edge])
    assert send_publications(RawClient(edge, "phone"), packet) == [0x10]
    edge.create_group("room", [edge])
    edge.run_command("namespace", "create", "room/")
    assert send_publications(RawClient(edge, "phone"), packet, is_duplicate=True) == [0]
    assert [len(edge.read_retained_messages([group])) for group in ("room", "room%2F42")] == [0, 1]


def test_repetition_right_after_a_namespace_change_is_saved_once(edge):
    """The connection precedes the change, so the node's MQTT thread still splits the topic as before."""
    groups, packet = ["room", "room%2F42"], encode_publish("room/42/orders", "order", 2)
    for group in groups:
        edge.create_group(group, [edge])
    assert send_publications(RawClient(edge, "phone"), packet) == [0]
    client = RawClient(edge, "phone")
    edge.run_command("namespace", "create", "room/")
    assert send_publications(client, packet, is_duplicate=True) == [0]
    assert [len(edge.read_retained_messages([group])) for group in groups] == [1, 0]


def encode_keyed_value(payload, packet_id):
    """Returns a retained PUBLISH at QoS 1 with an `idempotency-key`."""
    properties = b"\x26" + encode_string("idempotency-key") + encode_string(f"key-{packet_id}")
    header = encode_string("lamp/state") + bytes([0, packet_id, len(properties)]) + properties
    return encode_packet(PacketType.PUBLISH, header + payload.encode(), 0b11)


def test_keyed_removal_that_is_repeated_without_dup_keeps_a_later_value(edge):
    """mqtt.js 5.14.1 sets no DUP flag."""
    for _ in range(2):
        client = RawClient(edge, "lamp")
        client.send_packets(encode_keyed_value("", 1), encode_keyed_value("on", 2))
        client.receive_through(PacketType.PUBACK, 2)
    reader = RawClient(edge, "reader")
    reader.subscribe_filters("lamp/#")
    reader.send_packets(encode_publish("lamp/marker", "marker"))
    assert reader.receive_payloads(1) == ["on"]
