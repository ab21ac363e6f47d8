# Bug 845: A distant member on a limited link never catches up

**Found by.** A model that attacked the fix of bug 841. 11f5469 has it too.

**How it shows.** With a round trip of 140 ms and a link of 12 Mbit/s that is 55% used, one pause of 8 s leaves a lag that grows to 19 to 33 s within a minute. Fetches reach only 2 to 5 Mbit/s.

**Causes and fixes.** The catch-up left the link idle, or used it twice. The fixes were added one after another, and not measured alone.

| Cause | Fix |
|---|---|
| Each answer left as one burst, so the congestion window could not exceed the path's queue | After a loss, a link paces its window over the shortest round trip |
| The losses of a stall reduced the collapsed window again, which then grew by 2,800 bytes per round trip | They no longer do, and without a queue it grows by an eighth |
| The link was idle for one round trip of three | An answer may take ten round trips, up to 2 s and 1 MiB |
| Each `flush_acks` discarded the answer in flight. This fix took the script's final lag from 26 to 5 s | The confirmation waits for that answer, for at most 4 s |
| Multicasts resumed during the last large answers, and overflowed the link | A member declines them until its answers are under 512 KiB |
| Each of the resulting holes took a round trip | On a long path, a fetch spans neighboring holes |

The script's member now catches up about 25 to 30 s after its pause.

**Tried.** Answers of up to 4 MiB used 85% of a simulated link instead of 62%. But they filled the subscriber's buffers and lengthened the turns of shared answers, and three simulator tests failed.

**Cost.** A timer per paced datagram. During a catch-up on a slow link, `flush_acks` can wait for two answers. Buffered messages between two holes cross the link again.

**Limit.** See [852](bug-852-nearly-full-distant-link-never-catches-up.md).

**Tests.** `distant_member_catches_up_on_a_limited_link` in `testing/sim/tests/scripted/network.rs`. `flush_of_acks_keeps_the_answer_in_flight_but_is_not_confirmed_by_it` and
`neighboring_holes_take_one_round_trip_on_a_long_path` in `crates/member/tests/inbox/fetches.rs`.
