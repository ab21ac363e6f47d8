# TLS for the API

**Problem.** The API had no TLS, and behind a proxy with TLS all three clients and the command line refused the URL.

## Where the records are handled

After its handshake, a WebSocket belongs to the node's event loop, which also reads the socket's TCP state to find clients that have gone.

| Option | Result |
|---|---|
| A task that copies between a TLS stream and a socket pair | Not built. It adds two wake-ups per request, and hides the TCP state on which the order of abandoned requests depends |
| Kernel TLS | Not built. It needs a module that containers often lack, so it would be a second path |
| The handshake in the runtime, and then rustls's session in the event loop | Chosen |

`TlsSession` reports plaintext as written only once the socket has taken all its records, so the dispatcher needs no flush. The count of unacknowledged bytes includes the records' overhead, which only delays a proof of presence.
HTTP's presence probe writes the first bytes of the response early, so it shares the stream with the server. A TLS client announces its close with data, which defeats the test for a client that closed only its
sending side. With TLS, any end of the input therefore counts as gone.

## Other decisions

- **Clients with the data directory** know no name or CA to verify. Pinning the certificate needs custom verification in three languages, and accepting plain text on the TLS port hides mistakes. They get a plain loopback port.
- **Reloading** compares the certificate's file every second. A signal would need a hook, and file notifications miss Kubernetes's exchange of symbolic links.
- **The command line** calls hyper directly. reqwest's TLS feature would apply to every client in the workspace, and each would then load the system's certificates.
- `openssl req -x509` marks a self-signed certificate as a CA, which rustls refuses as a server's and OpenSSL accepts. The client accepts it if it is itself in the CA file, and has the right name.

A wrong guess: `Instant::now() + timeout` in the new HTTP client panicked on an unlimited timeout, which two existing tests showed.

## Cost

Measured with `bench/api_costs.py`: CPU µs per send, median and range of 7 alternating rounds. It used the Python client, one storage node on a tmpfs and no link-time optimization, on a shared 32-core AMD EPYC with a load average of 50 to 75.

| Payload, sends in flight | Node | Plain | TLS | A cluster's token | A quota |
|---|---|---|---|---|---|
| 100 B, 1 | Sender | 114 (53 to 168) | 136 (65 to 168) | 90 (51 to 164) | 108 (67 to 169) |
| 100 B, 200 | Sender | 8.2 (7.0 to 9.6) | 9.2 (8.8 to 10.4) | 8.8 (7.1 to 8.9) | 8.0 (6.0 to 9.1) |
| 100 B, 200 | Primary | 7.6 (6.7 to 9.3) | 7.9 (7.1 to 8.8) | 8.1 (6.9 to 8.7) | 7.6 (6.5 to 8.5) |
| 4 KiB, 200 | Sender | 44 (22 to 48) | 36 (29 to 41) | 43 (34 to 45) | 36 (24 to 41) |

TLS adds about 1 µs to a small pipelined send. Every other difference is within the noise of that machine: the primary does the same work with and without a token, and differs by as much as the sender.
