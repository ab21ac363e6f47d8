# 842: One member's absence makes all members of a site behind a slow link fall behind

**Who found it.** A model that tested the fixes of the transport and the overlay on real processes.

**How it shows.** Three members of the same 1,000 groups share a link that the live traffic fills to 76%. After one listener is away for 12 s, all three lag by 52 s after 80 s. Nothing is lost. 11f5469 has it too.

**Cause (from the code).** The catch-up delays the multicasts into the site, so each member fetches its own copy. A group that lags by only a few messages gets no [shared answers](bug-803-members-never-catch-up.md).

**Tried.** Dropping [late multicasts](bug-833-late-multicasts-prevent-catch-up.md) also on the hop into a site left the lag at 61 s after 80 s, because the fetches alone exceed the link.

**Fix.** Fetches yield to the live traffic (`member/src/inbox/live_priority.rs`). If a multicast arrives after its primary's reminder, and reminders wait in a queue of the network, the member fetches no backlog for 250 ms.
Only a multicast that waits for no other message counts, so a member never pauses without progress. For the next 30 s it buffers up to 16 MiB of live messages.
The script's member catches up in 50 s, and the two others stay within about 1 s.

**Cost.** Up to 13 MiB more memory at a member that yields. Its backlog gets only what the live traffic leaves.

**Limit.** See [851](bug-851-site-with-few-busy-groups-never-catches-up.md).

**Test.** `backlog_yields_to_late_multicasts_only_on_a_congested_link` in `crates/member/tests/inbox/fetches.rs`.

[One mechanism for catching up](../catch-up.md) has since replaced this fix. `tests/catch_up/test_shared_links.py` has the scenario.
