# 855: A distant sender's late multicasts stopped all fetches of a member

**Who found it.** A model that attacked the fix of [bug 842](bug-842-small-site-never-catches-up.md), which caused it.

**How it showed.** A sender with a round trip of 1 s sent 30 small messages per second. A member on an idle link with 30 ms of jitter got under 200 of another group's 5,000 messages, until that sender stopped. Nothing was lost.

**Cause.** Each late multicast renewed the pause, even if no fetch could have delayed it.

**Fix.** A pause ends, at the latest, four durations of a fetch after its answer. That drains a link that is four fifths full, and leaves the fetches a fifth of the time.
The script then passes in two of two runs, and that of 842 in three of three.

**Cost.** On a link that the live traffic fills further, fetches delay the multicasts again. Beside such a sender, a backlog still moves more slowly than without it.

**Test.** `multicasts_that_stay_late_without_fetches_do_not_stop_a_backlog` in `crates/member/tests/inbox/fetches.rs`.

## The second fix

After the fix of [bug 857](bug-857-many-backlogs-block-other-groups.md), the backlog shared its fifth of the time with the groups whose multicasts were late. The script got only 3,000 to 4,500 of its 5,000 messages in 40 s.

**Cause.** One reminder with 15 ms of queueing delay counted as congestion. A trace showed the difference: with jitter, a reminder without that delay arrives every 100 ms or so, and on the full link of 842 none does for seconds.

**Fix.** Only a standing queue counts (`transport/src/standing_queues.rs`): for 800 ms, every reminder from one site has had at least a third of the longest delay so far.
The script passes in 3 of 3 runs, and that of 842 in 3 of 3, as fast as before. Seconds for the backlog, measured on a busy machine:

| Member's link | 995cfca, before 842 | Before this fix | With it |
|---|---|---|---|
| 30 ms of jitter | 3 to 7 | over 40 | 9 to 16 |
| 100 ms of jitter | 13 | not run | 29 |
| 12 Mbit/s | 14 | over 40 | 19 |

**Tried.**

- Dividing the window only among the queued groups gave under 2,000 messages.
- Keeping the whole window of 1 MiB passed twice, but the script of 842 then failed in two of three runs.
- Ending the congestion at the first reminder without a delay needed only 3 s, but the script of 842 failed in 3 of 3 runs. A full link's queue also drains for a moment.

**Cost.** Fetches start to yield 800 ms later. A backlog that fills its link builds a standing queue itself, so it still pauses at times beside such a sender, as the table shows.

**Tests.** `jitter_is_not_reported_as_congestion` and `standing_queue_is_reported_as_congestion_although_it_drains_briefly` in `crates/transport/tests/transport/delivery.rs`.
