# 832: SIGTERM waited for a name lookup

**Who found it.** A model, reading the fix of [814](bug-814-silent-name-server.md), and then on real processes.

**How it showed.** A node whose storage had failed, and which could not read `peers.txt`, restarted its peer while the name server was silent. It exited 20 s after SIGTERM instead of within 10 s.

**Cause.** Between two peer instances, no event loop sees a stop request, and since 814 a lookup has only the resolver's timeouts. The first start and the lookups of a running peer were already interruptible.

**Fix.** A stop request ends that lookup.

**Cost.** None.

**Test.** `tests/availability/test_name_lookups.py`.
