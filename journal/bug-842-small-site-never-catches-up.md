# 842: One member's absence makes all members of a site behind a slow link fall behind (open)

**Who found it.** A model that tested the fixes of the transport and the overlay on real processes.

**How it shows.** Three members of the same 1,000 groups share a link that the live traffic fills to 76%. After one listener is away for 12 s, all three lag by 52 s after 80 s. Nothing is lost. 11f5469 has it too.

**Cause (from the code).** The catch-up delays the multicasts into the site, so each member fetches its own copy. A group that lags by only a few messages gets no [shared answers](bug-803-members-never-catch-up.md).

**Tried.** Dropping [late multicasts](bug-833-late-multicasts-prevent-catch-up.md) also on the hop into a site left the lag at 61 s after 80 s, because the fetches alone exceed the link.
A fix has to share a site's fetches across groups, or make a backlog yield to the live traffic of other senders.

**Test.** `tests/known_bugs/routes/site_with_several_members_never_catches_up.py`, expected to fail.
