# HTTP requests that got no response

## A burst

**Problem.** Node.js opened 3,000 connections before it wrote to any. The node closed the oldest of those without a token after 250 ms, and 130 requests failed (measured).

**Options.** A longer grace period lets silent connections delay valid ones for as long. A higher limit takes two descriptors each, which a limit of 20,000 does not have.
**Chosen:** `TCP_DEFER_ACCEPT` and the largest listen queue, so a silent connection stays in the kernel and takes nothing from the node. The same script then got 3,000 responses.
The wait counts as the handshake's round trip, so a late request is still probed. Beyond `net.core.somaxconn` silent connections, the eviction applies as before.

## A half-close

**Problem.** A request before `shutdown(SHUT_WR)` got no response, because the end of the input counted as a client that has gone. That rule keeps a timed-out send from following a later one (bug 603).

**Chosen.** The node writes two more bytes of the status line. A closed socket answers with a reset, and a half-closed one acknowledges them. Two cases needed more:

- After its half-close, a client's close sends nothing. At first the acknowledgment counted for 100 ms. Since [bug 1716](bugs/bug-1716-half-closed-send-follows-later-one.md), the event loop holds the change during the probe.
- A TCP proxy forwards a close as a half-close, and acknowledges the probe. So an end that arrives 100 ms or more after the request, by the kernel's timestamps, counts as giving up. That request is refused, with a response.

hyper no longer drops a handler at the end of the input, so a task polls for the reset. Without it, clients that time out on a silent shard would hold the connection limit.

**Rejected.** Accepting a half-closed change only if no other change of its group has started since the probe is exact, but a busy group would refuse nearly all of them. Holding later changes
for the probe lets one client stall a group.

**Limit.** A change can follow a later one if its client gives up within 100 ms of its request behind a TCP proxy.

## A pooled connection

**Problem.** nginx reused the connection of a health check just as the node closed it for having shown no token: 6 of 40 sends got 502 (measured).

**Chosen.** A response on a connection without a token has `Connection: close`, so a pooled connection is one without a timeout. 0 of 40 then failed.
A timeout above nginx's 60 s would only move the race to other proxies.
