# 1413: After a restore, a revocation hit another team's token

**Found by** a tester, a model, on real nodes.

**How it showed.** The operator repeated the revocation of a token that the restore had undone. A new token had its ID.

**Cause.** A token's ID is the tenancy's revision, which a restore rolls back.

**Fix.** A successor's revision continues from its restored version, which comes from the clock. That needs protocol version 6, which a restore of a backup [activates](bug-1430-restore-keeps-old-protocol-version.md).

**Test.** `test_rehearsal_sends_nothing_to_the_live_cluster_and_repeats_no_token_id` in tests/durability/test_rehearsed_restores.py.

**Cost.** A successor's tokens and namespaces have IDs of 12 digits.
