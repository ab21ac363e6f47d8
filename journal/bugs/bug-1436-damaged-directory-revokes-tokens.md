# 1436: A damaged directory revoked valid tokens in a successor

**Found by** a tester, a model, on real nodes.

**How it showed.** A member had lost its tokens through [1407](bug-1407-missed-activation-drops-fields.md). It joined a restored cluster, which revoked a valid token of the backup.

**Cause.** The fix of [1423](bug-1423-successor-revives-tokens.md) takes each absent token for revoked.

**Fix.** In part. A damaged tenancy counts its revision from 0 again. Before version 6, a directory revokes nothing if it differs from the successor's first tenancy in more changes than its revision has counted since.

**Test.** `test_member_that_missed_an_activation_revokes_no_token` in tests/durability/test_successor_inheritance.py.

**Cost.** A field in the controllers' state.

**Open** if enough later changes leave no trace, such as repeated kicks of one user. That tenancy equals one in which the token was revoked, and 0.5.0 stores no sign of the damage. Inheriting no revocation before version 6 was rejected: it accepts revoked tokens again, which is worse.
