# 803: After 5 s away, members never caught up while traffic continued

**Who found it.** A model, testing the overlay under stress on real processes.

**How it showed.** 60 members behind one link, or with restarted listeners, fell behind by a further second each second.

**Cause.** A member that is over 3 MiB behind drops live multicasts, and fetched its own copy of everything. The copies together exceeded the link or the primary's budget.

**Fix.** A member that fetches under 1.5 times what its group saves, over a second, is answered by multicast from then on (`reconciler/shared_answers.rs`). One batch per group and site is on its way
at a time, and each recipient confirms it with its next fetch. The rearmost members get three quarters of the time, and their batch ends where the next ones wait, so all merge into one position.
The other quarter is divided by time, so that a member on a slow link cannot starve the rest. Members that gain on their group are answered directly, as before.

Considered and dropped: sending each batch also to those behind merges only positions within the buffer of 3 MiB. Holding those ahead for a fixed time slows every catch-up beside one slow reader.

**Cost.** A shared batch of 256 KiB is stored and forwarded on each hop, without pipelining. With 40 members it reaches a sixteenth of one peer's uplink (simulated), so a group that is busier than that does not catch up.
Its live multicasts then already take three quarters of its sender's uplink. One new kind of multicast.

**Test.** `members_whose_copies_together_exceed_the_uplink_of_the_primary_catch_up` in `testing/sim/tests/scripted/partitions.rs`. Without the fix, the copies displace the replication, and a third of the sends fail.

[One mechanism for catching up](../catch-up.md) has since replaced this fix. `tests/catch_up/test_shared_links.py` has the scenario.
