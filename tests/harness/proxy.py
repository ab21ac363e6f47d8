"""A TCP proxy between a client and its node, which injects faults at exact points of a scenario."""

import socket
import threading
from contextlib import suppress

from .node import Node


class Proxy:
    def __init__(self, node: Node) -> None:
        self.node = node
        # The bytes that the node has sent.
        self.response_byte_count = 0
        # The bytes that the client has sent.
        self.request_bytes = bytearray()
        # While false, the node executes requests, and the client receives nothing.
        self.is_forwarding_responses = True
        # While a test holds one of these locks, the bytes of that direction are delayed.
        self.request_lock, self.response_lock = threading.Lock(), threading.Lock()
        self.is_accepting = True
        self.rejected_connection_count = 0
        self._sockets: list[socket.socket] = []
        self._dropping_sockets: set[socket.socket] = set()
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def disconnect(self) -> None:
        """Ends the current connections. Later ones forward responses."""
        sockets, self._sockets = self._sockets, []
        for connection in sockets:
            shut_down_socket(connection)
        self.is_forwarding_responses = True

    def drop_silently(self) -> None:
        """Discards all further traffic of the current connections, and tells neither end."""
        self._dropping_sockets.update(self._sockets)

    def abandon_connection(self) -> socket.socket:
        """Follows `drop_silently`. Ends the last connection for its client only, and returns the socket to the node."""
        shut_down_socket(self._sockets[-2])
        return self._sockets[-1]

    def close(self) -> None:
        shut_down_socket(self._listener)
        self._listener.close()
        self.disconnect()

    def _accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                if self.is_accepting:
                    threading.Thread(target=self._serve_connection, args=[client], daemon=True).start()
                else:
                    self._reject_connection(client)

    def _reject_connection(self, client: socket.socket) -> None:
        """Closes the connection between the handshake's request and its response."""
        with suppress(OSError), client:
            client.recv(1 << 16)
        self.rejected_connection_count += 1

    def _serve_connection(self, client: socket.socket) -> None:
        host, port = self.node.api_address.split(":")
        with suppress(OSError), client, socket.create_connection((host, int(port))) as server:
            self._sockets += [client, server]
            responses = threading.Thread(target=self._copy_bytes, args=[server, client, True], daemon=True)
            responses.start()
            self._copy_bytes(client, server, False)
            responses.join()

    def _copy_bytes(self, source: socket.socket, destination: socket.socket, is_response: bool) -> None:
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                if is_response:
                    self.response_byte_count += len(data)
                else:
                    self.request_bytes += data
                with self.response_lock if is_response else self.request_lock:
                    pass
                if source not in self._dropping_sockets and (not is_response or self.is_forwarding_responses):
                    destination.sendall(data)
        if source not in self._dropping_sockets:
            shut_down_socket(destination)


def shut_down_socket(connection: socket.socket) -> None:
    with suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
