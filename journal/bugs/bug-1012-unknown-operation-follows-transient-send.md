# 1012: An operation that ended as unknown took effect after its peer's later transient send

**Found by.** A tester, which is a model.

**How it showed.** A removal timed out in a short partition. The member then got the admin's transient message, and afterward its `left` event.

**Cause.** A later logged call of a group makes the shard drop an abandoned one, but the query of a transient send is not logged.

**Fix.** The sender remembers the groups whose last write has timed out in flight. A transient send to such a group first waits for a logged read. A counter in the query was rejected, because it needs a new format, and a new primary would not know of it.

**Cost.** One commit before the first transient send after an unknown outcome. After 65,536 such groups at once, each batch of transient sends pays it until the node restarts.

**Test.** `transient_send_after_an_unknown_outcome_waits_for_a_logged_call` in crates/member.
