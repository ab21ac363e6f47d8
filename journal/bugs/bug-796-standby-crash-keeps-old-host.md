# Bug 796: A standby that crashed during its takeover never removed the old host

**Found by.** A model that tested the latest fixes of the examples, as a lead.

**How it showed.** After a crash between `replace_admins` and `leave`, the restarted standby sent ticks while the old host stayed a member, which may send.

**Cause.** It took the peers to remove from the list of admins, which it had already replaced.

**Fix.** A standby that is already the only admin removes the sender of the last tick.

**Limit.** After such a crash, a former admin that has not sent the last retained tick stays a member. `expected_sequence` still keeps two hosts from building on different states.
Removing the admins before replacing them would let two standbys remove each other.

**Test.** `test_standby_removes_the_host_after_a_crash_during_its_takeover` in examples.
