"""A subscription repeats `left` only until it is acknowledged.

An application stores the cursor of message 1 and crashes before its ack, and its peer is removed. It subscribes with that
cursor, and acknowledges `left` in a request without an `id`. It then subscribes again. With --control, the ack has an `id`.
"""

from support import IS_CONTROL, Cluster, Stream, encode_payload, run_script


def main():
    with Cluster(storage_count=3, member_count=1) as cluster:
        node, admin = cluster.member_nodes[0], Stream(cluster.nodes[0])
        first = Stream(node)
        first.require_result("subscribe")
        admin.require_result("create", group="room", members=[node.peer_id])
        admin.require_result("send", group="room", payload=encode_payload("x"))
        assert first.receive_item(lambda item: item["type"] == "message")
        first.close_socket()
        admin.require_result("leave", group="room", peer=node.peer_id)
        second = Stream(node)
        second.require_result("subscribe", cursors={"room": 1}, takeover=True)
        event_id = second.receive_item(lambda item: item["type"] == "left")["event_id"]
        if IS_CONTROL:
            second.require_result("ack", group="room", event_id=event_id)
        else:
            second.send_requests({"op": "ack", "group": "room", "event_id": event_id})
        second.require_result("flush_acks")
        second.receive_items(3)
        third = Stream(node)
        third.require_result("subscribe", cursors={"room": 1}, takeover=True)
        types = [item["type"] for item in third.receive_items(3) if item["type"] != "binary"]
        return (
            "left" in types,
            "the third subscription does not repeat the acknowledged left",
            f"its events are {types}",
        )


run_script(main)
