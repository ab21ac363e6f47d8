"""A proxy forwards a send after its client has timed out and closed, so it follows that client's later send.

The proxy does not watch its client while a request is pending. With --control, it forwards the send before the timeout.
"""

import socket

from support import IS_CONTROL, Cluster, run_check


def detect_bug() -> bool:
    with Cluster() as cluster, socket.create_server(("127.0.0.1", 0)) as proxy:
        node = cluster.nodes[0]
        node.create_group("room", [node])
        headers = f"Host: {node.address}\r\nAuthorization: Bearer {node.read_token()}\r\nContent-Length: 5"
        client = socket.create_connection(proxy.getsockname())
        client.sendall(f"POST /v1/groups/room/messages HTTP/1.1\r\n{headers}\r\n\r\nfirst".encode())

        def forward_request() -> None:
            host, port = node.address.split(":")
            with proxy.accept()[0] as downstream, socket.create_connection((host, int(port)), 20) as upstream:
                upstream.sendall(downstream.recv(65536))
                print("the proxy got", upstream.makefile().readline().strip())

        if IS_CONTROL:
            forward_request()
        client.close()
        sequence = node.send_message("room", "second")
        if not IS_CONTROL:
            forward_request()
        last_sequence = node.request_json("/v1/groups/room")["last_sequence"]
        print(f"expected the second send to be the last, got sequence {sequence} of {last_sequence}")
        return bool(sequence != last_sequence)


run_check(detect_bug)
