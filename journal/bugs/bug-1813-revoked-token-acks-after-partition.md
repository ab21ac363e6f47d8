# 1813: A revoked token's acks and transient sends take effect after a partition

- **Found by** a tester (a model), with real nodes, after the fix of 1802.
- **Cause:** Neither is a call, so neither names its token to a primary.
- **Fix of the transient sends:** The primary's list of members names the revision of its tokens. If that is ahead, a node with a team's waiting send fetches the directory and asks again. It checks the token before the multicast. Naming the tokens in the query was the alternative, but one query serves the sends of all tokens.
- **Cost:** Protocol version 6, and a few bytes in that answer. A team's transient send that overtakes a change of the tokens, namespaces or kicks waits for one retry.
- **Test:** tests/access_control/test_revoked_token_after_a_partition.py. crates/member/tests/inbox/team_acks.rs has the orders of events.

## The acks

An ack joins the peer's one cursor, which has no token, and the reports reach a primary before the directory reaches the node.

**Fix.** The committed answer to a fetch names the revision of the primary's tokens. If the node has that revision, it applies team acks for 3 s from the start of that fetch. Any other team ack waits among the acks that need a status, with its token, and is dropped if the directory has revoked that. Flushes, releases, new subscriptions and the handover at a restart already waited for those acks. Steady acks renew the 3 s with one fetch per 1.5 s, and never wait.

**Cost,** by counting. Protocol version 6, and about 4 bytes in each committed answer of a cluster with tokens. After a pause of 3 s, a team's acks take one fetch per group instead of a report, and those groups deliver nothing for that round trip, or until their shard's outage ends. Other acks pay one comparison.

| Option that was not built | Obstacle |
|---|---|
| Send a team's durable ack as a call | Leaves the acks without an answer, which drop the same messages |
| Stop reading the connection until its token is confirmed | Its sends and heartbeats would wait for an outage too |
| Ask any primary without a commit | A deposed one on the node's side of the partition has the same old tokens |
| Primaries ignore the reports of a node with an older revision, and the node undoes the revoked token's acks | Needs a cursor per token and group. Each revocation would also delay the acks of all nodes |
