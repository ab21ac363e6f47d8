# 855: A distant sender's late multicasts stopped all fetches of a member

**Who found it.** A model that attacked the fix of [bug 842](bug-842-small-site-never-catches-up.md), which caused it.

**How it showed.** A sender with a round trip of 1 s sent 30 small messages per second. A member on an idle link with 30 ms of jitter got under 200 of another group's 5,000 messages, until that sender stopped. Nothing was lost.

**Cause.** Each late multicast renewed the pause, even if no fetch could have delayed it.

**Fix.** A pause ends, at the latest, four durations of a fetch after its answer. That drains a link that is four fifths full, and leaves the fetches a fifth of the time.
The script then passes in two of two runs, and that of 842 in three of three.

**Cost.** On a link that the live traffic fills further, fetches delay the multicasts again. Beside such a sender, a backlog still moves more slowly than without it.

**Test.** `multicasts_that_stay_late_without_fetches_do_not_stop_a_backlog` in `crates/member/tests/inbox/fetches.rs`.
