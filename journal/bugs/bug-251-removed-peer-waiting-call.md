# Bug 251: A removed peer's waiting call took effect after its removal

**Found by.** A model that checked a record of clients' requests against the promises.

**How it showed.** On disks with slow reads, a peer created groups under used names while it was revoked or decommissioned. It stayed a member
and the only admin of 2 to 7 of them.

**Cause.** A call's sender was checked against the directory only on arrival. A call that waited for a row or an archived member, or behind such a call,
could outlast the scan that removes the peer from the shard's groups. By reading, the calls that a recovering primary holds were not checked again either.

**Fix.** `try_call`, through which all of these pass, drops a call whose process is no longer in the directory. That is the rule that applies on arrival.
It compares the process, because a decommissioned peer can be admitted again before the read ends.

**Cost.** One more lookup in the directory per call, not measured. The waiting calls of a process that a restart has replaced are dropped too. Their outcome
was unknown, and a session's retry executes them.

**Test.** `waiting_calls_of_a_removed_peer_have_no_effect` in crates/shard: a creation, and a join behind a keyed send. The calls of a peer that is only down still take effect.
