"""A send with `durable=false` needs no disk, reaches only members, and disturbs no subscriber."""

import contextlib

from harness import Stream, Subscription, encode_payload, wait_until

PATH = "/v1/groups/room/messages?durable=false"


def list_payloads(stream):
    return [event["payload"] for event in stream.list_events("transient")]


def test_transient_sends_obey_membership_tokens_and_their_options(start_cluster):
    cluster = start_cluster(3, 2)
    admin, member = cluster.member_nodes
    admin.create_group("room", [member])
    subscription = Subscription(member)
    assert admin.send_http("POST", PATH, "http") == (200, {})
    admin.run_command("send", "room", "--durable=false", "--lines", input="one\ntwo\n")
    expected = [encode_payload(text) for text in ("http", "one", "two")]
    wait_until(lambda: list_payloads(subscription) == expected, "the transient events")

    for query, headers, name in [
        ("&key=a", {}, "key"),
        ("&expected_sequence=1", {}, "expected_sequence"),
        ("&leased=true", {}, "leased"),
        ("", {"Idempotency-Key": "a"}, "an idempotency key"),
    ]:
        status, error = admin.send_http("POST", PATH + query, "tick", headers)
        assert (status, error["outcome"]) == (400, "refused") and error["message"].endswith(f"cannot have {name}")
    for rights, prefix, expected_status in [("read", "ro", 403), ("send", "other", 403), ("send", "ro", 200)]:
        token = member.run_command("token", "create", "--prefix", prefix, "--rights", rights)
        (member.data_directory / "team.token").write_text(token)
        assert member.send_http("POST", PATH, "team", role="team")[0] == expected_status

    admin.call_route("DELETE", f"/v1/groups/room/members/{member.peer_id}")
    assert member.send_http("POST", PATH, "tick")[1]["code"] == "not_member"
    admin.call_route("POST", PATH, "between")
    admin.call_route("PUT", f"/v1/groups/room/members/{member.peer_id}")
    admin.call_route("POST", PATH, "last")
    wait_until(lambda: encode_payload("last") in list_payloads(subscription), "the last event")
    assert list_payloads(subscription) == [*expected, encode_payload("team"), encode_payload("last")]

    for node in cluster.storage_nodes:
        node.pause_process()
    error = admin.send_http("POST", PATH + "&timeout_ms=300", "tick")[1]
    assert (error["outcome"], error["code"]) == ("refused", "unavailable")


def test_subscriber_that_ignores_transients_keeps_its_credit(start_cluster):
    (node,) = start_cluster(3, 1).member_nodes
    node.create_group("room", [node])
    with contextlib.closing(Stream(node)) as stream:
        stream.require_result("subscribe", credit=1000)
        for _ in range(20):
            stream.require_result("send", group="room", payload=encode_payload(bytes(500)), durable=False)
        stream.save_message("room", "saved")
        wait_until(lambda: stream.require_result("status") and stream.list_events("message"), "the saved message")
        assert len(list_payloads(stream)) == 20


def test_subscriber_that_does_not_read_loses_only_transients(start_cluster):
    sender, member = start_cluster(3, 2).member_nodes
    sender.create_group("room", [member])
    with contextlib.closing(Stream(member)) as reader, contextlib.closing(Stream(sender)) as stream:
        reader.require_result("subscribe")
        request = {"op": "send", "group": "room", "payload": encode_payload(bytes(4000)), "durable": False}
        assert stream.run_pipeline([request] * 5000) == {"ok": 5000}
        stream.save_message("room", "saved")
        assert member.get_metric("member_transient_drop_total") > 0
        wait_until(lambda: reader.require_result("status") and reader.list_events("message"), "the saved message")
        assert 0 < len(list_payloads(reader)) < 5000
