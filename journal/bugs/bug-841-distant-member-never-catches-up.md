# 841: After a pause, a distant member never caught up with a busy group

**Who found it.** A model that tested the fixes of the transport and the overlay on real processes.

**How it showed.** With 400 sends of 4 KiB per second and a round trip of 200 ms, one pause of 4 s made the lag grow by 0.27 s per second. It was a regression of [820](bug-820-live-multicasts-prevent-catch-up.md).

**Cause.** A member that declines multicasts depends on one answer per round trip and group, and an answer had at most 256 KiB.

**Fix.** After each full answer, the member scales its limit so that the next one takes three round trips of the network, between 256 KiB and its window of 1 MiB. That is also the largest congestion window.
So a slow link keeps small answers, and shared answers grow too. The script's member catches up within 6 s.

**Cost.** A primary reads, and a relay holds, up to 1 MiB per answer. A member's total in flight has the same window.

**Limits.** If a link's round trip jumps from under 1 ms to 200 ms, spurious timeouts end its slow start, and its window then grows by only 2,800 bytes per round trip.
A simulated member then lagged by 18 s after 30 s of batches, and by 19 s without the changes of 833, 840 and 841. The scripts did not show it.

**Test.** `distant_members_catch_up_with_a_busy_group_after_a_pause` in `testing/sim/tests/scripted/network.rs`. Without the fix, one member lacks 3,960 messages, and three up to 6,940.
