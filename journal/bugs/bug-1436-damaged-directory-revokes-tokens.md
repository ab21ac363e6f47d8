# 1436: A damaged directory revoked valid tokens in a successor

**Found by** a tester, a model, on real nodes.

**How it showed.** A member had lost its tokens through [1407](bug-1407-missed-activation-drops-fields.md). It joined a restored cluster, which revoked a valid token of the backup.

**Cause.** The fix of [1423](bug-1423-successor-revives-tokens.md) takes each absent token for revoked.

**Fix.** In part. A damaged tenancy counts its revision from 0 again. Before version 6, a directory revokes nothing if it differs from the successor's first tenancy in more changes than its revision has counted since.

**Test.** `test_member_that_missed_an_activation_revokes_no_token` in tests/durability/test_successor_inheritance.py.

**Cost.** A field in the controllers' state.

**A second attempt** added the remaining evidence. A token that was created after the damage has another ID than in the successor, and namespaces count as changes too. `tokens_and_namespaces_reveal_lost_changes_despite_repeated_kicks` in crates/directory shows that.

**Open** if no token was created since, and enough later changes leave no trace, such as repeated kicks of one user. `lost_token_and_repeated_kicks_give_the_tenancy_of_a_revocation` shows that such a tenancy equals one in which the token was revoked. The tenancy is the only field that 0.5.0 has added to a snapshot, and it omits an empty one just as 0.4.0 does. The hash of the history cannot be checked without the deltas, which a rewrite of the file drops. Inheriting no revocation before version 6 was rejected: it accepts revoked tokens again, which is worse.
