"""Bug 636: a send that TCP retransmits after its client has closed the connection follows that client's later send.

TCP packets are dropped for 2 s, in which the clients write "first", time out and close.
Each then sends "second" on a new connection. With --control, no packet is dropped.
"""

import base64
import http.client
import subprocess
import time

from support import IS_CONTROL, Cluster, Stream, read_retained_messages, run_script

RULES = "table inet partition { chain input { type filter hook input priority 0; meta l4proto tcp drop; }; }"


def main():
    with Cluster(3) as cluster:
        node = cluster.nodes[0]
        cases = [(f"{protocol}-{size}", protocol, size) for protocol in ("http", "websocket") for size in (10, 1000)]
        headers = {"Authorization": f"Bearer {node.get_token('api')}"}
        connections = {}
        for group, protocol, _ in cases:
            node.create_group(group, [node])
            if protocol == "http":
                connection = connections[group] = http.client.HTTPConnection("127.0.0.1", node.api_port)
                connection.request("GET", "/v1/status", headers=headers)
                connection.getresponse().read()
            else:
                connections[group] = Stream(node)
        time.sleep(0.3)
        if not IS_CONTROL:
            subprocess.run(["nft", RULES], check=True)
        for group, protocol, size in cases:
            payload = b"first".ljust(size)
            if protocol == "http":
                connections[group].request("POST", f"/v1/groups/{group}/messages", payload, headers)
            else:
                connections[group].send_requests(
                    {"op": "send", "id": 1, "group": group, "payload": base64.b64encode(payload).decode()}
                )
        time.sleep(1)
        for connection in connections.values():
            connection.close()
        time.sleep(1)
        if not IS_CONTROL:
            subprocess.run(["nft", "delete table inet partition"], check=True)
        for group in connections:
            assert node.send_message(group, "second")[0] == 200
        time.sleep(4)
        orders = {
            group: [payload.strip() for payload in read_retained_messages(node, [group]).values()]
            for group in connections
        }
        return "'first' precedes 'second', or is not saved", orders, [b"second", b"first"] in orders.values()


run_script(main)
