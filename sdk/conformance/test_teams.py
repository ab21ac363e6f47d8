"""Each client library with a token of the cluster."""

from harness import get_error, get_result, wait_until


def test_client_uses_its_prefix_until_its_token_is_revoked(environment):
    node, prefix = environment.node, f"{environment.group}/"
    for group in [f"{environment.group}%2Froom", environment.group]:
        node.create_group(group, [node])
        node.save_message(group)
    token = node.run_command("token", "create", "--prefix", prefix, "--rights", "send,read")
    wrong_client, client = environment.start_driver(), environment.start_driver()
    assert get_error(wrong_client.start_connect(address=node.api_address, token=f"{token}0"))[1] == "unauthorized"
    assert get_result(client.start_connect(address=node.api_address, token=token)) == node.peer_id
    client.call("subscribe")
    assert get_error(client.start_send(environment.group, "payload")) == ("refused", "forbidden")
    assert get_result(client.start_send(f"{prefix}room", "payload")) == 2
    events = client.call("receive", count=3)
    assert [(event["type"], event["group"]) for event in events] == [
        (kind, f"{prefix}room") for kind in ["joined", "message", "message"]
    ]

    pending_receive = client.start_call("receive", count=1)
    node.run_command("token", "revoke", token)
    wait_until(pending_receive.done, "the end of the subscription", 5)
    assert get_error(pending_receive)[1] == "unauthorized"
    assert get_error(client.start_send(f"{prefix}room", "payload")) == ("refused", "unauthorized")
