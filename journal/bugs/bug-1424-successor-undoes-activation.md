# 1424: A successor undid an activation, and a drain then moved no segments

**Found by** a tester, a model, on real nodes.

**How it showed.** The only surviving controller log was from before the activation of protocol version 5. The shards had sealed segments since, which a holder sheds only with that version.

**Cause.** The active version came from that log alone.

**Fix.** The successor [activates the version](../successor-inheritance.md) of a moving peer's directory before it admits that peer, unless an outdated process has already joined it.

**Test.** `test_successor_keeps_a_later_activation` in tests/durability/test_successor_inheritance.py. It checks the version, and drains no node.

**Cost.** A successor from disks of an earlier release cannot go back to that release once a peer that knows the activation has joined.
