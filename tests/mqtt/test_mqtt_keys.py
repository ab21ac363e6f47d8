"""A change of the key set, a kick and a revocation take effect."""

import json
import time

import jwt
import pytest
from cryptography.hazmat.primitives.asymmetric import ec, rsa

from harness import build_shim, poll_until, require, wait_until
from harness.mqtt import Issuer, MqttClient, add_edge

# While the file exists, `pthread_create` fails as it does at systemd's `TasksMax`, `pids.max` or `RLIMIT_NPROC`.
THREAD_LIMIT_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>
int pthread_create(void *thread, const void *attributes, void *(*function)(void *), void *argument) {
    int (*next)(void *, const void *, void *(*)(void *), void *) = dlsym(RTLD_NEXT, "pthread_create");
    return access(getenv("THREAD_LIMIT_FILE"), F_OK) == 0 ? EAGAIN : next(thread, attributes, function, argument);
}
"""


@pytest.fixture
def issuer(tmp_path):
    return Issuer(tmp_path / "keys.json")


@pytest.fixture
def edge(start_cluster, issuer):
    return add_edge(start_cluster(init_arguments=["--replicas", "1"]), "--mqtt-jwks", issuer.key_file)


def rotate_keys(issuer, other_keys=()):
    next_issuer = Issuer(issuer.key_file.with_name("next.json"))
    keys = [*other_keys, *json.loads(next_issuer.key_file.read_text())["keys"]]
    next_issuer.key_file.write_text(json.dumps({"keys": keys}))
    next_issuer.key_file.replace(issuer.key_file)
    return next_issuer


def assert_rotation(edge, issuer, next_issuer):
    assert poll_until(lambda: MqttClient(edge, "a", next_issuer.create_token("bob")).code == 0, 20, 0.5)
    assert MqttClient(edge, "a", issuer.create_token("bob")).code == 0x86


def test_key_set_applies_without_its_unsupported_keys(edge, issuer):
    rsa_key = jwt.algorithms.RSAAlgorithm.to_jwk(rsa.generate_private_key(65537, 2048).public_key(), as_dict=True)
    ec_key = jwt.algorithms.ECAlgorithm.to_jwk(ec.generate_private_key(ec.SECP521R1()).public_key(), as_dict=True)
    other_keys = [rsa_key | {"alg": "RSA-OAEP", "key_ops": ["wrapKey"]}, ec_key | {"alg": "ES512"}, {"kty": "new"}, 1]
    next_issuer = rotate_keys(issuer, other_keys)
    assert_rotation(edge, issuer, next_issuer)
    edge.cluster.restart_nodes([edge])
    assert_rotation(edge, issuer, next_issuer)


def test_keys_and_kicks_apply_after_a_thread_limit(start_cluster, issuer):
    cluster = start_cluster(3)
    limit_file = cluster.directory / "thread-limit"
    cluster.environment = build_shim(THREAD_LIMIT_SOURCE) | {"THREAD_LIMIT_FILE": str(limit_file)}
    edge = add_edge(cluster, "--mqtt-jwks", issuer.key_file, is_storage=False)
    limit_file.touch()
    time.sleep(3)
    limit_file.unlink()
    device = MqttClient(edge, "phone", issuer.create_token("alice"))
    require(device.code == 0, "the node does not serve")
    cluster.nodes[0].run_command("user", "kick", "alice")
    assert_rotation(edge, issuer, rotate_keys(issuer))
    assert device.wait_for_disconnect() == 0x87


def test_kick_covers_the_tokens_of_an_issuer_whose_clock_is_ahead(edge, issuer):
    def create_token(lead_s=5):
        return issuer.create_token("alice", iat=time.time() + lead_s)

    client = MqttClient(edge, "phone", token := create_token())
    require(client.code == 0, "the token is refused")
    edge.run_command("user", "kick", "alice")
    assert poll_until(lambda: client.paho.socket() is None, 20)
    time.sleep(5)
    codes = [MqttClient(edge, "laptop", next_token).code for next_token in (token, create_token(), create_token(600))]
    assert codes == [0x87, 0, 0x86]


@pytest.mark.parametrize("command", ["revoke", "decommission"])
def test_removed_device_receives_no_later_message(edge, issuer, command):
    edge.create_group("room", [])
    device = MqttClient(edge, "phone", issuer.create_token())
    require([device.subscribe(topic) for topic in ["room", "$listcast/gap"]] == [1, 1], "a subscription was refused")
    edge.save_message("room", "before")
    device.assert_messages([("room", "before")])
    (device_id,) = edge.get_cursors("room")
    edge.run_command("peer", command, device_id)
    wait_until(lambda: not edge.get_cursors("room"), "the removal of the device from the member list")
    edge.save_message("room", "after")
    time.sleep(3)
    assert [message.payload for message in device.messages.queue if message.topic == "room"] == []


def test_will_of_a_kicked_user_stays_cancelled_after_the_kick_is_forgotten(edge, issuer):
    edge.create_group("room", [edge])
    client = MqttClient(edge, "phone", issuer.create_token(), will=("room", "gone"), will_delay_s=8)
    edge.run_command("user", "kick", "alice")
    client.wait_for_disconnect()
    time.sleep(2)
    edge.run_command("user", "forget", "alice")
    time.sleep(9)
    assert edge.read_retained_messages(["room"]) == {}


def test_tenants_with_distinct_prefixes_share_no_session(start_cluster, tmp_path):
    cluster, issuers = start_cluster(3), {name: Issuer(tmp_path / f"{name}.json") for name in "ab"}
    presence_flags = []
    for name, issuer in issuers.items():
        cluster.nodes[0].run_command("namespace", "create", f"{name}/")
        edge = add_edge(cluster, "--mqtt-jwks", issuer.key_file, "--mqtt-prefix", f"{name}/", is_storage=False)
        client = MqttClient(edge, "phone", issuer.create_token("1"))
        presence_flags.append(client.is_session_present)
        if name == "a":
            require(client.subscribe("room/#") == 1, "the subscription was refused")
            client.disconnect()
    assert presence_flags == [False, False]


def test_tenants_have_connections_with_the_same_name_at_once(start_cluster):
    cluster = start_cluster(1, init_arguments=["--replicas", "1"])
    prefixes = ["", "a/", "a/b/"]
    edges = [add_edge(cluster, "--mqtt-anonymous", f"--mqtt-prefix={prefix}", is_storage=False) for prefix in prefixes]
    for connection_index in range(2):
        clients = [MqttClient(edge, "phone") for edge in edges]
        assert [client.is_session_present for client in clients] == [connection_index > 0] * 3
        for client, prefix in zip(clients, prefixes, strict=True):
            assert (client.subscribe("room"), client.publish("room", f"{prefix}{connection_index}")) == (1, 0)
            assert client.receive_message().payload.decode() == f"{prefix}{connection_index}"
        for client in clients:
            client.disconnect()


def test_token_of_a_key_on_p_521_connects(start_cluster, tmp_path):
    key, key_file = ec.generate_private_key(ec.SECP521R1()), tmp_path / "keys.json"
    key_file.write_text(json.dumps({"keys": [jwt.algorithms.ECAlgorithm.to_jwk(key.public_key(), as_dict=True)]}))
    edge = add_edge(start_cluster(init_arguments=["--replicas", "1"]), "--mqtt-jwks", key_file)
    claims = {"sub": "alice", "aud": "listcast", "exp": int(time.time()) + 3600}
    other_key = ec.generate_private_key(ec.SECP521R1())
    changes = [{}, {"aud": ["a", "listcast"]}, {"aud": "a"}, {"exp": 1}, {"nbf": claims["exp"]}]
    tokens = [(claims | change, key) for change in changes] + [(claims, other_key)]
    tokens = [jwt.encode(next_claims, jwt.Key.load(next_key, "ES512"), "ES512") for next_claims, next_key in tokens]
    assert [MqttClient(edge, "a", token).code for token in tokens] == [0, 0] + [0x86] * 4


@pytest.mark.known_issue(1543)
def test_token_of_another_user_does_not_extend_a_kick(edge, issuer):
    require(MqttClient(edge, "phone", issuer.create_token("bob", iat=time.time() + 55)).code == 0, "a refused token")
    edge.run_command("user", "kick", "alice")
    time.sleep(2)
    assert MqttClient(edge, "phone", issuer.create_token("alice", iat=time.time())).code == 0
