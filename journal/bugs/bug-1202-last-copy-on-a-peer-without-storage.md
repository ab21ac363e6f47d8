# 1202: A drain or decommission accepts a holder that runs without storage

**Found by.** Two testers, both models, on real nodes.

**How it showed.** A holder of last copies was restarted with `--no-storage`, or with a read-only `sealed/`. Its drain and its decommission succeeded at once, and up to 2,137 of 2,400 messages were undeliverable.

**Cause.** The drain, the controllers and the primaries all skipped a peer whose present record had no storage. A node that could not delete `sealed/incoming` ran without a holder, and its drain cleared that flag before the check.

**Fix.** [One check](../removal-check.md) asks about each peer that has ever had storage. A peer without storage counts as draining: its copies are read, repaired and released. A read-only `sealed/` is opened and served. A node that cannot list it asks the controllers before its drain ends.

**Cost.** A table of 17 bytes per storage peer in the controllers, from protocol version 6.

**Test.** `last_copy_on_a_peer_without_storage_is_kept_and_then_drained` in testing/sim/tests/scripted/removals.rs, and tests/durability/test_holder_disks.py.
