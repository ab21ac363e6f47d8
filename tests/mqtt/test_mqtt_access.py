"""MQTT clients are untrusted: a token decides what each may do, and every limit gives a refusal."""

import json
import socket
import time

import jwt
import pytest
from cryptography.hazmat.primitives.asymmetric import ed25519, rsa

from harness import poll_until
from harness.mqtt import MQTT_PORT, Issuer, MqttClient, add_edge


@pytest.fixture
def issuer(tmp_path):
    return Issuer(tmp_path / "keys.json")


@pytest.fixture
def edge(start_cluster, issuer):
    return add_edge(start_cluster(init_arguments=["--replicas", "1"]), "--mqtt-jwks", issuer.key_file)


def test_only_a_valid_token_connects(edge, issuer, tmp_path):
    claims = jwt.decode(issuer.create_token(), options={"verify_signature": False})
    invalid_claims = [{"exp": time.time() - 1}, {"exp": None}, {"nbf": int(time.time()) + 600}, {"aud": "other"}]
    invalid_claims += [
        {"aud": None},
        {"sub": ""},
        {"sub": None},
        {"publish": "#"},
        {"subscribe": ["a#"]},
        {"max_rate": 0},
    ]
    tokens = [issuer.create_token(**changes) for changes in invalid_claims]
    tokens += [
        "text",
        jwt.encode(claims, None, "none"),
        jwt.encode(claims, jwt.Key.load("secret" * 8, "HS256"), "HS256"),
    ]
    tokens += [Issuer(tmp_path / "other.json").create_token()]
    assert [MqttClient(edge, "a", token).code for token in tokens] == [0x86] * len(tokens)
    assert [MqttClient(edge, "a", version=version).code for version in (3, 5)] == [0x87, 0x87]
    assert MqttClient(edge, "a", issuer.create_token() + "\n").code == 0
    assert MqttClient(add_edge(edge.cluster, is_storage=False), "a", issuer.create_token()).code == 0x87

    issuer.key_file.write_text("{")
    assert poll_until(lambda: "keeping the previous keys" in edge.log_file.read_text(), 60)
    assert MqttClient(edge, "a", issuer.create_token()).code == 0
    next_issuer = Issuer(issuer.key_file)
    assert poll_until(lambda: MqttClient(edge, "a", next_issuer.create_token()).code == 0, 60)
    assert MqttClient(edge, "a", issuer.create_token()).code == 0x86


def test_each_kind_of_key_verifies_only_its_own_tokens(start_cluster, issuer):
    keys = {"RS256": rsa.generate_private_key(65537, 2048), "EdDSA": ed25519.Ed25519PrivateKey.generate()}
    public_keys = {algorithm: key.public_key() for algorithm, key in keys.items()}
    keys["HS256"] = public_keys["HS256"] = b"secret" * 8
    key_set = [
        jwt.get_algorithm_by_name(name).to_jwk(key, as_dict=True) | {"kid": name} for name, key in public_keys.items()
    ]
    issuer.key_file.write_text(json.dumps({"keys": [*key_set, key_set[0] | {"use": "enc", "alg": "RSA-OAEP"}]}))
    edge = add_edge(start_cluster(init_arguments=["--replicas", "1"]), "--mqtt-jwks", issuer.key_file)
    claims = {"sub": "alice", "aud": ["other", "listcast"], "exp": int(time.time()) + 3600}
    for algorithm, key in keys.items():
        tokens = [jwt.encode(claims, jwt.Key.load(key, algorithm), algorithm, {"kid": key_id}) for key_id in keys]
        assert [MqttClient(edge, "a", token).code for token in tokens] == [
            0 if key_id == algorithm else 0x86 for key_id in keys
        ]


def test_token_limits_topics_wills_and_stored_filters(edge, issuer):
    token = issuer.create_token(publish=["room/alice"], subscribe=["room/+", "news/#"])
    alice = MqttClient(edge, "phone", token, UserProperty=("listcast-metadata", "true"))
    assert [alice.subscribe(name) for name in ["room/#", "other", "room/+", "news/a"]] == [0x87, 0x87, 1, 1]
    assert [alice.publish(topic, "") for topic in ["room/bob", "$listcast/gap", "room/alice"]] == [0x87, 0x90, 0]
    assert dict(alice.receive_message().properties.UserProperty)["sender"] == "alice"
    assert MqttClient(edge, "will", token, will=("room/bob", "")).code == 0x87
    old_client = MqttClient(edge, "old", token, version=3)
    assert old_client.subscribe("other") == 0x80
    old_client.start_publish("room/bob", "")
    old_client.wait_for_disconnect()

    bob = MqttClient(edge, "phone", issuer.create_token("bob"))
    assert (bob.is_session_present, bob.publish("news/a", "first")) == (False, 0)
    alice.assert_messages([("news/a", "first")])
    alice.disconnect()
    assert [bob.publish("room/bob", "secret"), bob.publish("news/a", "second")] == [0, 0]
    alice = MqttClient(edge, "phone", issuer.create_token(subscribe=["news/#"]))
    # The answer follows the removal of the filter, and so all deliveries of its group.
    assert alice.publish("news/a", "third") == 0
    payloads = [alice.receive_message().payload for _ in range(2)]
    assert payloads == [b"second", b"third"] and alice.messages.empty()
    assert poll_until(lambda: edge.send_http("GET", "/v1/groups/room")[0] == 404, 60)


def test_connection_ends_with_its_token(edge, issuer):
    expiry = int(time.time()) + 5
    client = MqttClient(edge, "a", issuer.create_token(exp=expiry))
    assert (client.code, client.wait_for_disconnect()) == (0, 0xA0)
    assert time.time() >= expiry - 0.01


def test_kick_refuses_the_earlier_tokens_on_every_node(edge, issuer):
    other_edge = add_edge(edge.cluster, "--mqtt-jwks", issuer.key_file, is_storage=False)
    tokens = [issuer.create_token("a/b", iat=int(time.time())), issuer.create_token("a/b")]
    kicked, bob = MqttClient(other_edge, "a", tokens[0]), MqttClient(other_edge, "a", issuer.create_token("bob"))
    assert kicked.subscribe("room") == 1
    edge.run_command("user", "kick", "a/b")
    new_token = issuer.create_token("a/b", iat=int(time.time()))
    assert (kicked.wait_for_disconnect(), bob.publish("room", "kept")) == (0x87, 0)
    edge.cluster.restart_nodes([edge])
    assert [MqttClient(edge, "a", token).code for token in tokens] == [0x87, 0x87]
    MqttClient(edge, "a", new_token).assert_messages([("room", "kept")])
    assert '"a/b"' in edge.run_command("user", "list")
    edge.run_command("user", "forget", "a/b")
    assert MqttClient(edge, "a", tokens[1]).code == 0
    assert edge.try_command("user", "forget", "a/b")[0] != 0


def test_kick_cancels_the_delayed_wills_of_its_user(edge, issuer):
    """Bob's will has the longest delay, and starts it last."""
    observer = MqttClient(edge, "observer", issuer.create_token("observer"))
    assert observer.subscribe("room/+") == 1
    clients = {
        name: MqttClient(edge, name, issuer.create_token(user), will=(f"room/{name}", "gone"), will_delay_s=delay_s)
        for name, user, delay_s in [("now", "alice", 0), ("soon", "alice", 1), ("lost", "alice", 4), ("bob", "bob", 5)]
    }
    clients["lost"].paho.socket().shutdown(socket.SHUT_RDWR)
    edge.run_command("user", "kick", "alice")
    assert [clients[name].wait_for_disconnect() for name in ["now", "soon"]] == [0x87, 0x87]
    clients["bob"].paho.socket().shutdown(socket.SHUT_RDWR)
    observer.assert_messages([("room/now", "gone"), ("room/bob", "gone")])


def test_each_limit_is_refused(edge, issuer):
    client = MqttClient(edge, "a", issuer.create_token())
    assert (client.subscribe("a"), client.publish("a", bytes(4096)), client.publish("a", bytes(4097))) == (1, 0, 0x80)
    assert (client.publish("a/" + "b" * 256, ""), client.publish("a", "", UserProperty=("a", "b" * 4096))) == (
        0x90,
        0x80,
    )
    client.start_publish("a", bytes(client.properties.MaximumPacketSize))
    assert client.wait_for_disconnect() == 0x95
    assert MqttClient(edge, "a" * 300, issuer.create_token()).code == 0x85

    client = MqttClient(edge, "a", issuer.create_token("fast", max_rate=1))
    for _ in range(100):
        client.start_publish("a", "", qos=0)
    assert client.wait_for_disconnect() == 0x96
    clients = [MqttClient(edge, str(index), issuer.create_token("many")) for index in range(65)]
    assert [client.code for client in clients] == [0] * 64 + [0x97]
    assert MqttClient(edge, "a", issuer.create_token("other")).code == 0


def test_silent_sockets_beyond_the_limit_make_room(start_cluster, issuer):
    cluster = start_cluster(init_arguments=["--replicas", "1"], environment={"LISTCAST_LOG": "listcast_mqtt=debug"})
    executable = cluster.directory / "listcast"
    executable.write_text(f'#!/bin/sh\nulimit -n 320\nexec {cluster.executable} "$@"\n')
    executable.chmod(0o755)
    cluster.executable = executable
    edge = add_edge(cluster, "--mqtt-jwks", issuer.key_file)
    silent_sockets = [socket.create_connection((edge.ip, MQTT_PORT)) for _ in range(30)]
    assert MqttClient(edge, "a", issuer.create_token()).code == 0
    assert silent_sockets[0].recv(1) == b""
    assert poll_until(lambda: "closing a stalled MQTT connection" in edge.log_file.read_text(), 60)
    clients = [MqttClient(edge, "a", issuer.create_token(str(index))) for index in range(200)]
    assert {client.code for client in clients} == {0, 0x89}
    edge.create_group("room", [edge])


def test_stalled_clients_block_no_other(edge, issuer):
    silent_sockets = [socket.create_connection((edge.ip, MQTT_PORT)) for _ in range(20)]
    stalled, reader, sender = (
        MqttClient(edge, name, issuer.create_token(name)) for name in ("stalled", "reader", "sender")
    )
    assert (stalled.subscribe("room"), reader.subscribe("room")) == (1, 1)
    stalled.paho.loop_stop()
    messages = [("room", str(number).ljust(4000)) for number in range(500)]
    for topic, payload in messages:
        sender.start_publish(topic, payload)
    reader.assert_messages(messages)
    stalled.paho.loop_start()
    stalled.assert_messages(messages)
    silent_sockets[0].sendall(b"GET / HTTP/1.1\r\n\r\n")
    silent_sockets[0].settimeout(60)
    assert silent_sockets[0].recv(100) == b""
