# Bug 743: The only standby exited and left the match without a host

**Found by.** A model that tested the clients and examples.

**How it showed.** An unused admin was removed while the standby waited. When the host was killed, the standby printed "another peer is the host".

**Cause.** It read the admins once, and took every `admins_conflict` for the win of another standby.

**Fix.** A standby that is still an admin after a conflict reads the admins again, and waits for another silence.

**Cost.** The takeover after a change of the admins takes one more second.

**Test.** `test_standby_takes_over_after_a_change_of_the_admins` in examples.
