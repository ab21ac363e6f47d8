# Bug 798: After a standby's crash, the old host keeps its rights if no tick is retained

**Found by.** A model that tested the host migration example after the fix of [796](bug-796-standby-crash-keeps-old-host.md).

**How it shows.** The standby is killed between `replace_admins` and `leave`, and restarted. If the host has sent no tick, or has acknowledged its ticks after a restart with `--standby`,
it stays a member. Started later as the host, it sends ticks, and the standby, which is the only admin, exits with 0.

**Cause.** `read_last_sender` in examples/host-migration/host.py finds the old host only through a retained last message.

**Fix.** Before `replace_admins`, the standby saves the admins as those of a second group. Every start and every attempt resolves that record: the only admin of the match removes the recorded peers,
and the record is deleted. The search for the last sender is gone.

**Rejected.** Removing the host first lets two standbys remove each other. Pipelining both requests only narrows the window. A local file is lost with the standby's container.

**Test.** `test_standby_removes_the_host_after_a_crash_during_its_takeover` in examples.
