# Hiding a node's crash in the client

## Problem

When a connection breaks, its unanswered requests may or may not have taken effect, and the node may have lost acks and
its subscription. The application must see each operation take effect once and in order, and each message once.

## Decisions

All were made by reasoning about counterexamples. `crates/client/tests/reconnect.rs` scripts the client's side of most.

**Retries use a session, not idempotency keys.** A generated key per send would have to be stored by the shard for the
retention period. A session stores only the results above its floor, and covers joins, leaves and creates too.

**Each connection waits for admission before it writes requests.** Retrying single `unavailable` refusals looks
simpler, but a node that is admitted between two pipelined requests refuses the first and accepts the second, and the
first is then superseded. The client repeats the `session` command until it succeeds, and only then writes its queue.

**A stopping node leaves session requests unanswered.** The alternative was to hold back a group's later requests in the
client after each early refusal, which needs per-group queues. With no answer, a drain looks like a crash, and there is
one retry path. The first draft covered only SIGTERM and missed that a node also restarts its peer in place when it has
to be admitted again. The server now closes the connection in that case.

**A reconnect does not say `takeover`.** If it did, a client that was disconnected while another subscriber started would
displace that subscriber when it returned. Without it, the client's own half-open connection would lock it out. So a
subscription has a random ID, and the node replaces only a subscription with the same ID.

**Cursors are those of events that the application has received.** Buffered events are dropped at a reconnect and sent
again. That costs at most one window (1 MiB), and the node is never told about a message that the application has not seen.

**Repeated membership events are dropped by comparison with the last one.** A leave and a rejoin with no message between
them have the same position as the first join, so they cannot be told from their replay. Matching the replay against a
list of received events would remove that repeat, but would drop a real leave whenever the node did not replay the whole
list. A repeat is harmless and a wrong final membership is not, so that case may repeat.

## Known cost

After a reconnect the client sends one ack for every group that it has ever acknowledged, because it does not learn which
acks were replicated. This has not been measured with many groups.
