# 1802: A revoked token purges a group through a node that was cut off

- **Found by** a tester (a model), with real nodes. A purge that started 5.5 s after the revocation dropped ten messages when the partition ended.
- **Cause:** Only the client's node checked the token, when it took the request.
- **Fix:** A call names its token, and the primary refuses it if its directory has removed that token. A primary whose directory precedes the token trusts the node. Cancelling the node's waiting calls was no option, because they reach a primary before the directory reaches the node.
- **Test:** tests/access_control/test_team_tokens.py.
- **Cost:** Protocol version 6, and 2 to 10 bytes in each call of a team token.
- **Not covered:** Acks and transient sends, which are no calls (1813), and a node that was cut off since before the activation.
