# 1423: A successor revived revoked tokens and kicked users

**Found by** a tester, a model, on real nodes.

**How it showed.** After a restore, a token that had been revoked since the backup was accepted, even by a member that had seen its revocation.

**Cause.** A moving peer passed on only the removals of peers.

**Fix.** The successor [repeats the revocations and kicks](../successor-inheritance.md) in a moving peer's directory before it admits that peer.

**Test.** `test_restore_repeats_the_revocations_and_kicks_that_a_member_knows` in tests/durability/test_successor_inheritance.py.

**Cost.** One more round trip for the first peers that move, and a field in the controllers' state.
