"""Several services subscribe on one node, each to its own prefix."""

import pytest

from harness import get_error
from test_scenarios import receive_sequences, send_messages


@pytest.mark.parametrize("is_shared", [False, True])
def test_each_service_gets_its_own_groups_through_a_restart(environment, is_shared: bool) -> None:
    clients = {f"{environment.group}-{name}/room": environment.connect_client() for name in ("a", "b")}
    for count, (group, client) in enumerate(clients.items(), 1):
        client.call("create", group=group, members=[environment.node.peer_id], open=False)
        send_messages(client, group, count)
        client.call("subscribe", prefix=group.removesuffix("room"), shared=is_shared)
    assert get_error(environment.connect_client().start_call("subscribe")) == ("refused", "subscriber_exists")
    for count, client in enumerate(clients.values(), 1):
        assert receive_sequences(client, count) == list(range(1, count + 1))
    environment.node.kill_process()
    environment.node.start()
    for count, (group, client) in enumerate(clients.items(), 1):
        send_messages(client, group, 1)
        [event] = client.call("receive", count=1)
        assert (event["group"], event["sequence"]) == (group, count + 1)
