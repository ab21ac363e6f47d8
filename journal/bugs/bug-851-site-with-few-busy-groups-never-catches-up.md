# 851: A site with few busy groups never catches up on a nearly full link

**Who found it.** The model that found [842](bug-842-small-site-never-catches-up.md), of which this is the rest.

**How it shows.** In the scenario of 842 with 16 groups instead of 1,000, the link stays full and the lag of all three members grows. Nothing is lost.

**Cause (from the code and the members' counters).** The returning member has a backlog in every group, so no late multicast is the next message of its group, and it does not yield. The others then fall behind and fetch too.
They share answers with each other, but not with the member at the other position, so each message crosses the link twice.

**Tried.** Yielding to every late multicast that can be buffered kept the other two current for 130 s. But the returning member's lag grew to 74 s, its buffers overflowed, and then all fell behind.
A fix has to merge a site's positions across groups and shards.

**Fix.** [One mechanism for catching up](../catch-up.md) has replaced the code above.

**Test.** It is under `tests/catch_up`.
