# 1416: A whole restore on every host never served

**Found by** a tester, a model, on real nodes.

**How it showed.** Three hosts restored the whole backup with one secret, and all shards stayed unavailable.

**Cause.** Each host then has a controller log of its own. The hang itself was not traced.

**Fix.** The second such command is refused, because only part 1 has controllers, and it needs a new secret ([1406](bug-1406-repeated-restore-reuses-secret.md)). A part of another backup is refused too.

**Test.** `test_secret_serves_one_restore_and_only_its_parts` in tests/durability/test_rehearsed_restores.py.

**Cost.** None.
