# 1605: A leave was acknowledged before its leased keys were removed

**Found by.** A tester, which was a model.

**How it showed.** After the answer to the leave of a member with 20,000 leased keys, a read still listed 15,648 of them.

**Cause.** Each removal is a log entry, and only the first 256 precede the answer. Calls ran between the later ones.

**Fix.** While a group has a key whose lease has ended, its new calls and repeated reads wait, except acks. That covers removals by an admin, decommissions and a new primary too.

**Cost.** The group's other senders wait for the removals. Other groups do not.

**Test.** `calls_after_a_leave_follow_the_removal_of_all_its_keys` in crates/shard/tests/host/key_leases.rs.
