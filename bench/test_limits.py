"""The sizes of docs/reference/limits.md work at their values. These tests take minutes, so CI omits them."""

import itertools

import pytest

from harness import Stream, generate_peer_id, require

TIMEOUT = {"timeout_ms": 60_000}
MAX_MEMBER_COUNT = MAX_KEY_COUNT = 200_000
MAX_COMPACT_MESSAGE_COUNT, MAX_DELETED_COUNT = 1_000_000, 100_000


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, init_arguments=["--shards=1", "--replicas=1"], is_in_memory=True)


def get_code(node, op, **fields):
    stream = Stream(node)
    return stream.wait_for_answer(stream.start_call(op, **fields), 90).get("code", "ok")


def run_calls(node, requests):
    counts = Stream(node).run_pipeline((request | TIMEOUT for request in requests), 200)
    assert set(counts) == {"ok"}, counts


def test_group_has_the_most_members_and_admins(cluster):
    (node,) = cluster.nodes
    peers = sorted(generate_peer_id() for _ in range(MAX_MEMBER_COUNT))
    assert get_code(node, "create", group="room", members=peers, admins=peers[1:], **TIMEOUT) == "ok"
    assert get_code(node, "join", group="room", peer=generate_peer_id()) == "invalid_request"
    assert get_code(node, "set_admin", group="room", peer=peers[0], admin=True) == "invalid_request"
    node.save_message("room")
    cluster.restart_nodes([node])
    info, receipts = node.get_json("/v1/groups/room"), node.get_json("/v1/groups/room/receipts/1?limit=10000")
    assert (info["member_count"], len(info["admins"]), receipts["owed_count"]) == (MAX_MEMBER_COUNT,) * 3
    members = node.get_json("/v1/groups/room/members?limit=10000")["members"]
    assert receipts["pending"] == [member["peer_id"] for member in members] == peers[:10_000]
    assert get_code(node, "members", group="room", limit=10_001) == "invalid_request"
    assert get_code(node, "delete", group="room", **TIMEOUT) == "ok"


def test_compact_group_has_the_most_keys(cluster):
    (node,) = cluster.nodes
    node.create_group("room", [], compact=True)
    send = {"op": "send", "group": "room", "payload": "aGk="}
    run_calls(node, (send | {"key": str(index)} for index in range(MAX_KEY_COUNT)))
    cluster.restart_nodes([node])
    assert [get_code(node, **send, **TIMEOUT, key=key) for key in ("new", "0")] == ["storage_full", "ok"]


@pytest.mark.timeout(600)
def test_compact_group_retains_the_most_messages(cluster):
    """An offline member is owed each removal."""
    (node,) = cluster.nodes
    node.call_route("PUT", "/v1/groups/room", {"members": [generate_peer_id()], "compact": True})
    removal = {"op": "send", "group": "room", "payload": ""}
    run_calls(node, (removal | {"key": str(index)} for index in range(MAX_COMPACT_MESSAGE_COUNT)))
    assert get_code(node, "send", group="room", key="new", payload="aGk=", **TIMEOUT) == "storage_full"
    assert get_code(node, "purge", group="room", **TIMEOUT) == "ok"
    assert get_code(node, "send", group="room", key="new", payload="aGk=", **TIMEOUT) == "ok"


def test_group_retains_the_most_deleted_messages(cluster):
    (node,) = cluster.nodes
    node.call_route("PUT", "/v1/groups/room", {"members": [generate_peer_id()]})
    send, deletion = {"op": "send", "group": "room", "payload": "aGk="}, {"op": "delete_message", "group": "room"}
    pairs = ((send, deletion | {"sequence": index + 1}) for index in range(MAX_DELETED_COUNT))
    run_calls(node, itertools.chain.from_iterable(pairs))
    assert get_code(node, **deletion, **TIMEOUT, sequence=node.save_message("room")) == "storage_full"


def test_offline_peer_has_the_most_memberships(cluster):
    (node,) = cluster.nodes
    node.create_group("room", [])
    change, send = {"group": "room", "peer": generate_peer_id()}, {"op": "send", "group": "room", "payload": "aGk="}
    run_calls(node, [change | {"op": "join"}, send, change | {"op": "leave"}] * 1024)
    assert get_code(node, "join", **change) == "overloaded"


def test_requests_name_the_most_groups(cluster):
    (node,) = cluster.nodes
    names = [f"{index:0255}" for index in range(10_001)]
    run_calls(node, ({"op": "create", "group": name, "members": ["self"]} for name in names))
    assert get_code(node, "create", group="x" * 256) == "invalid_request"
    codes = [get_code(node, "unread_counts", cursors=dict.fromkeys(names[:count], 0)) for count in (2000, 2001)]
    codes += [get_code(node, "flush_acks", groups=names[:count]) for count in (10_000, 10_001)]
    assert codes == ["ok", "invalid_request"] * 2


def test_subscription_has_the_most_cursors(cluster):
    (node,) = cluster.nodes
    stream = Stream(node)
    for page in range(40):
        stream.send_requests({"op": "cursors", "cursors": {f"{page}-{index}": 0 for index in range(100_000)}})
    answer = stream.wait_for_answer(stream.start_call("subscribe", subscriber_id=1), 120)
    assert answer["type"] == "result", answer["message"]


def test_cluster_has_the_most_tokens_and_namespaces(cluster):
    (node,) = cluster.nodes

    def create_token(index):
        return node.send_http("POST", "/v1/tokens", {"prefix": f"{index:0128}", "rights": ["send"]}, role="operator")

    def create_namespace(index):
        return node.send_http("PUT", f"/v1/namespaces/{index:0128}", {}, role="operator")

    for create, max_count in [(create_token, 4096), (create_namespace, 1024)]:
        answers = [create(index) for index in range(max_count + 1)]
        require(answers[0][0] < 300, f"the first request has failed: {answers[0]}")
        assert [status < 300 for status, _ in answers] == [True] * max_count + [False], answers[-2:]
