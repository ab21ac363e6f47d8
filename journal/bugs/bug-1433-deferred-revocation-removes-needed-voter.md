# 1433: A deferred revocation removed a voter whose log a recovery needed

**Found by** a tester, a model, on real nodes.

**How it showed.** A successor revoked one of three voters, and the others crashed right after its exit. The controllers then waited for the revoked peer.

**Cause.** The deferred revocation of [258](bug-258-recovery-returns-removed-peers.md) lacked the fix of 1811.

**Fix.** It dismisses such a voter first, as `peer revoke` does. Meanwhile the primaries are asked about its sealed segments without the usual delay of 10 s, because a dismissal lasts 5 s.

**Test.** `test_crash_right_after_a_deferred_revocation_needs_no_recovery` in tests/durability/test_successor_inheritance.py.

**Cost.** The revocation takes one more change of the controllers.
