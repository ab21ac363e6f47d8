# Bug 213: A refused drain left the node draining

**Found by.** A model that tested the operator's tools.

**How it showed.** Another node restarted during a drain. The command exited with 3, and the node stayed draining. Simultaneous drains could all refuse each
other.

**Cause.** Each node judged its drain at every poll, from its own directory, also after it had announced the drain, which cannot be undone.

**Fix.** The leader accepts or refuses `BeginDrain` before the drain has any effect, and so orders concurrent drains. An accepted drain waits for hosts that
fail. The directory also shows a node as draining while it stops for a restart, so the leader defers its answer while it depends on a peer that has not sent the
command.

**Cost.** A draining node repeats its command five times a second.

**Test.** `simultaneous_drains_of_all_peers_leave_two_that_are_not_draining` and `drain_that_has_started_waits_for_a_host_that_fails` in testing/sim.
