# Bug 798: After a standby's crash, the old host keeps its rights if no tick is retained (open)

**Found by.** A model that tested the host migration example after the fix of [796](bug-796-standby-crash-keeps-old-host.md).

**How it shows.** The standby is killed between `replace_admins` and `leave`, and restarted. If the host has sent no tick, or has acknowledged its ticks after a restart with `--standby`,
it stays a member. Started later as the host, it sends ticks, and the standby, which is the only admin, exits with 0.

**Cause.** `read_last_sender` in examples/host-migration/host.py finds the old host only through a retained last message.

**Fix.** None was tried.

**Test.** `tests/known_bugs/retries/standby_keeps_host_without_last_tick.py`.
