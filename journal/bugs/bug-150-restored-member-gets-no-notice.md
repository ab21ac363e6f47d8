# Bug 150: A member on a restored node got no `long_absence` for its undone join

**Found by.** A model that tested the operator's procedures.

**How it showed.** A library had received `joined` and two messages after the backup of its own node. After the restore it got no event at all.

**Cause.** [131's fix](bug-131-undone-join-gives-no-notice.md) knows the memberships only from the process and from `delivery.position`, which was restored too.

**Fix.** A position that a client [names](bug-130-second-subscriber-hides-reused-sequences.md) beyond its fork point also gives the notice, if no membership reaches past that point.
A restored node whose client names no position has nothing left that knows of the join.

**Cost.** The notice also comes if the lost history had both the join and the leave. Until `cluster recover`, it can repeat after a restart of the node.

**Test.** `named_position_of_an_undone_join_gives_long_absence_on_a_restored_peer` in crates/member.
