"""Bug 639: a retransmitted HTTP send does not follow a later send if a GET precedes it on its closed connection.

TCP packets are dropped for 2 s. Resets are dropped throughout, because on loopback they take no round trip.
"""

import http.client
import subprocess
import time

from support import Cluster, read_retained_messages, require, run_script

CHAIN = "chain input { type filter hook input priority 0;"


def main():
    with Cluster(3) as cluster:
        node = cluster.nodes[0]
        node.create_group("room", [node])
        subprocess.run(["nft", f"table inet resets {{ {CHAIN} tcp flags & rst == rst drop; }}; }}"], check=True)
        authorization = f"Bearer {node.get_token('api')}"
        connection = http.client.HTTPConnection("127.0.0.1", node.api_port)
        connection.request("GET", "/v1/status", headers={"Authorization": authorization})
        connection.getresponse().read()
        time.sleep(0.3)
        subprocess.run(["nft", f"table inet partition {{ {CHAIN} meta l4proto tcp drop; }}; }}"], check=True)
        head = f"HTTP/1.1\r\nHost: node\r\nAuthorization: {authorization}\r\n"
        connection.send(
            f"GET /livez {head}\r\nPOST /v1/groups/room/messages {head}Content-Length: 5\r\n\r\nfirst".encode()
        )
        time.sleep(1)
        connection.close()
        time.sleep(1.2)
        subprocess.run(["nft", "delete table inet partition"], check=True)
        require(node.send_message("room", "second")[0] == 200, "the later send failed")
        time.sleep(5)
        payloads = list(read_retained_messages(node, ["room"]).values())
        return "'first' precedes 'second', or is not saved", payloads, payloads[-1] != b"second"


run_script(main)
