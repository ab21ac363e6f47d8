# Bug 723: The dashboard's lag was wrong

**Found by.** A model that tested the dashboard in a browser.

**How it showed.** It showed 0 for a member that had rejoined and was owed 2,000 messages, and counted purged and expired ones.

**Cause.** The page overwrote the shard's `owed_message_count` with a difference of sequences.

**Fix.** The page shows the shard's count for the 16 backlog holders, and 0 for the others if that list is complete. Otherwise it shows an upper bound, marked with `≤`.

**Cost.** Beyond 16 lagging members, and for absent ones, the page has only bounds.

**Test.** "the lag counts the stored messages that a member is owed" in tests/dashboard.
