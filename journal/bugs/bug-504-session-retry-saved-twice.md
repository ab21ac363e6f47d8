# Bug 504: With over 64 sessions, a retry was saved twice

**Found by.** A model that tested the API.

**How it showed.** Counter 1 of a session waited for credit while counter 2, for another group, was saved. Then 64 other sessions called, and counter
1 arrived. The retry of counter 2 was saved again.

**Cause.** Counter 1 started a new record of the dropped session, and the shard assumed that only lower counters could have been forgotten.

**Fix.** A caller's record keeps a bound of the counters of all its dropped sessions. In a session that may be among them, a retry below that bound
which is not logged ends as `session_expired`. The opposite mistake is gone too: the removal of another peer no longer expires a session that the
caller's record has followed from its start.

**Cost.** A peer with over 64 sessions gets `session_expired` for more retries. A caller's record has a new layout; the old one is still read.

**Test.** `delayed_call_that_starts_a_new_record_of_its_session_does_not_hide_a_forgotten_one` and
`session_does_not_expire_because_another_caller_was_forgotten` in crates/shard.
