# 1813: A revoked token's acks and transient sends take effect after a partition

- **Found by** a tester (a model), with real nodes, after the fix of 1802.
- **Cause:** Neither is a call, so neither names its token to a primary.
- **Fix of the transient sends:** The primary's list of members names the revision of its tokens. If that is ahead, a node with a team's waiting send fetches the directory and asks again. It checks the token before the multicast. Naming the tokens in the query was the alternative, but one query serves the sends of all tokens.
- **Cost:** Protocol version 6, and a few bytes in that answer. A team's transient send that overtakes a change of the tokens, namespaces or kicks waits for one retry.
- **Test:** tests/access_control/test_revoked_token_after_a_partition.py. That of the acks is an expected failure.

## The acks are open

An ack joins the peer's one cursor, which has no token, and the reports reach a primary before the directory reaches the node. These options were compared by reasoning, and none was built:

| Option | Obstacle |
|---|---|
| Send a team's durable ack as a call | Leaves the acks without an answer, which drop the same messages |
| Hold a team's acks until a primary has confirmed the revision within the last 5 s | Sound. Flushes, releases of shared groups and the handover at a restart must all wait for the held acks |
| Primaries ignore the reports of a node with an older revision, and the node undoes the revoked token's acks | Needs a cursor per token and group. Each revocation would also delay the acks of all nodes |
