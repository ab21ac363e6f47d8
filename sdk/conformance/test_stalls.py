"""Operations that get no answer delay no others, and end with a true outcome."""

import signal
import time
from contextlib import ExitStack

import pytest

from conftest import Environment
from harness import DRIVER_COMMANDS, get_error, get_result, start_host_cluster, wait_until
from test_consumers import start_consumer
from test_scenarios import send_messages


def test_unanswered_sends_to_one_group_do_not_hold_back_another(environment):
    client, stalled_group = environment.connect_member(timeout_ms=600_000), f"{environment.group}-stalled"
    client.call("create", group=stalled_group, members=[], open=False)
    environment.proxy.is_forwarding_responses = False
    for _ in range(3000):
        client.start_send(stalled_group, bytes(4096))
    client.start_send(environment.group, "")
    environment.proxy.is_accepting = False
    wait_until(lambda: environment.get_last_sequence() == 1, "the send to the other group")


def test_timed_out_send_does_not_follow_a_later_send_of_another_client(environment):
    client, group = environment.connect_member(), environment.group
    with environment.proxy.request_lock:
        assert get_error(client.start_send(group, "old", timeout_ms=500))[1] == "unavailable"
        environment.node.call_route("POST", f"/v1/groups/{group}/messages", b"new")
    assert get_result(client.start_send(group, "last")) == 2


def test_unanswered_ack_does_not_hold_back_the_subscription(environment):
    client = environment.connect_member(timeout_ms=600_000)
    send_messages(client, environment.group, 2)
    environment.proxy.is_forwarding_responses = environment.proxy.is_accepting = False
    client.call("ack", group=environment.group, sequence=1)
    client.start_call("subscribe")
    wait_until(lambda: environment.node.get_metric("stream_events_total") > 0, "the subscription")


def test_unanswered_takeover_has_an_unknown_outcome(environment):
    client = environment.connect_client(timeout_ms=2000)
    wait_until(lambda: client.call("connection_state") == "connected", "the admission")
    environment.proxy.is_forwarding_responses = False
    assert get_error(client.start_call("subscribe", takeover=True)) == ("unknown", "unavailable")


@pytest.mark.parametrize("language", ["python", "typescript"])
def test_refused_takeover_leaves_no_subscriber_and_loses_no_ack(create_environment, language):
    """The Rust client has no `cluster_id` among the options of a subscription."""
    environment = create_environment(DRIVER_COMMANDS[language])
    client = start_consumer(environment, 1)
    assert get_error(client.start_call("subscribe", takeover=True, cluster_id="0")) == ("refused", "invalid_request")
    environment.connect_client().call("subscribe")
    client.call("ack_message", index=1)
    client.call("close")
    assert environment.get_cursor() == 1


def test_wait_for_receipts_ends_in_time_after_a_reconnect(environments):
    """All clients run at once. The wait's first attempt takes longer than the timeout."""
    clients = [environment.connect_member(timeout_ms=3000) for environment in environments]
    waits = []
    for environment, client in zip(environments, clients, strict=True):
        send_messages(client, environment.group, 1)
        waits.append(client.start_call("receipts", group=environment.group, sequence=1, wait_ms=6000))
    time.sleep(4)
    for environment in environments:
        environment.proxy.disconnect()
    assert [get_result(wait)["acknowledged_count"] for wait in waits] == [0] * len(waits)


def test_read_continues_through_an_orderly_restart(environment):
    client, group = environment.connect_member(), environment.group
    send_messages(client, group, 1)
    wait = client.start_call("receipts", group=group, sequence=1, wait_ms=60_000)
    client.call("show", group=group)
    environment.node.stop_process(signal.SIGTERM)
    environment.node.start()
    client.call("ack_durably", group=group, sequence=1)
    assert get_result(wait)["acknowledged_count"] == 1


def test_ack_durably_continues_through_an_orderly_restart(tmp_path):
    """All clients run at once. The shard is paused, so that each ack is unanswered when its node stops."""
    with start_host_cluster(tmp_path, 1) as cluster, ExitStack() as exit_stack:
        environments = [Environment(cluster, command, exit_stack) for command in DRIVER_COMMANDS.values()]
        clients = [start_consumer(environment, 1) for environment in environments]
        cluster.storage_nodes[0].process.send_signal(signal.SIGSTOP)
        acks = []
        for environment, client in zip(environments, clients, strict=True):
            acks.append(client.start_call("ack_durably", group=environment.group, sequence=1))
            client.call("status")
            environment.node.process.send_signal(signal.SIGTERM)
        for environment in environments:
            environment.node.stop_process(signal.SIGTERM)
        cluster.storage_nodes[0].process.send_signal(signal.SIGCONT)
        for environment in environments:
            environment.node.start()
        assert [get_result(ack) for ack in acks] == [None] * len(acks)
