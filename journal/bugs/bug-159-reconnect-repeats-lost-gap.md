# Bug 159: After a restore, each reconnect repeated an unacknowledged gap

**Found by.** A model that tested the client libraries through restores.

**How it showed.** An unshared subscription got the `lost` gap 2 to 5 again at each reconnect, until it acknowledged it or read a later message.

**Cause.** The node moves any cursor within the reused range to its start, also one that came from that gap. Only shared subscriptions dropped repeats.

**Fix.** An unshared subscription removes from a gap the sequences that it has read as gaps since its last message. A fork point resets that, so a second restore is reported.
A gap over sequences that were read as messages is never dropped, nor one from a node without histories.

**Cost.** One integer per group.

**Test.** `test_reconnect_repeats_no_part_of_an_unacknowledged_gap` in sdk/conformance.
