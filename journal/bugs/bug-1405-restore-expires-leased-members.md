# 1405: A restore expired the leased members before they could get its secret

**Found by** a tester, a model, on real nodes.

**How it showed.** A member with `--lease 30s` that got the secret a minute after the restore had lost its memberships and its backlog.

**Cause.** The restore marks every peer as down, and its lease ran from then.

**Fix.** Each absence records whether its peer has ever joined the successor. If not, no lease or `--peer-expiry` ends it for one retention period. The leader logs the restored version, and the marks follow from that entry. A first attempt derived them from the `Restore` change itself, which changed the effect of a released entry, as the golden file of 0.5.0 showed.

**Test.** `test_lease_waits_until_its_member_can_have_the_secret` in tests/durability/test_rehearsed_restores.py.

**Cost.** The leased keys of a member that never returns stay for a retention period after a restore. Three optional fields in the controllers' state, which need no activation, because the successor of a backup of 0.5.0 has none.
