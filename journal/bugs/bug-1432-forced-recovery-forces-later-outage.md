# 1432: A forced recovery also forced a shard that served at its start

**Found by** a tester, a model, on real nodes.

**How it showed.** Two nodes were cut off 2 s after the command's start. It forced their shard, lost a send that they had acknowledged, and exited with 0.

**Cause.** The command compared each shard with the directory of the time at which that shard first became recoverable. The peers that had caused the outage were down in it.

**Fix.** All shards are compared with the directory at the command's start. After an outage of the controllers, the directory lists ended processes as live, so the command takes the first one in which each shard serves or is blocked.

**Test.** `test_forced_recovery_forces_no_shard_that_served_at_its_start` in tests/availability/test_forced_recovery.py.

**Cost.** A command that starts before the controllers have noticed a failure waits for that peer, and must be repeated.

**Limit.** If the command also recovers the controllers, a peer that stops before that directory counts as absent from the start, unless the command has [seen it become live](bug-1449-controller-restart-hides-running-peers.md).
