# 855: A distant sender's late multicasts stopped all fetches of a member

**Who found it.** A model that attacked the fix of [bug 842](bug-842-small-site-never-catches-up.md), which caused it.

**How it showed.** A sender with a round trip of 1 s sent 30 small messages per second. A member on an idle link with 30 ms of jitter got under 200 of another group's 5,000 messages, until that sender stopped. Nothing was lost.

**Cause.** Each late multicast renewed the pause, even if no fetch could have delayed it.

**Fix.** A pause ends, at the latest, four durations of a fetch after its answer. That drains a link that is four fifths full, and leaves the fetches a fifth of the time.
The script then passes in two of two runs, and that of 842 in three of three.

**Cost.** On a link that the live traffic fills further, fetches delay the multicasts again. Beside such a sender, a backlog still moves more slowly than without it.

**Test.** `multicasts_that_stay_late_without_fetches_do_not_stop_a_backlog` in `crates/member/tests/inbox/fetches.rs`.

## What stays open

Since the fix of [bug 857](bug-857-many-backlogs-block-other-groups.md), the backlog shares its window with the groups whose multicasts are late. It keeps moving, but the script gets only about 3,000 of its 5,000 messages in 40 s, in three of four runs. 11f5469 needs 5 s.

- Dividing the window only among the queued groups gave under 2,000, on a busy machine.
- Keeping the whole window of 1 MiB passed twice, but the script of 842 then failed in two of three runs.

The fix of 842 stays, because that lag grew without bound. Left to try: pause only if the queueing delay explains a multicast's lateness.
`tests/known_bugs/routes/distant_sender_slows_backlog.py` is expected to fail.
