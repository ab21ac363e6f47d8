# 1607: A team's `admin` token drops idempotency keys, so a retry is saved twice

- **Found by** a tester (a model), with real nodes.
- **Cause:** A call had one flag for "acts as an admin", which the shard also took for "is the operator".
- **Fix:** A call names its token ([1802](bug-1802-revoked-token-through-cut-off-node.md)), and only one without a team's token drops keys.
- **Test:** tests/access_control/test_team_tokens.py.
- **Cost:** It needs protocol version 6.
