# 820: Live multicasts kept a member from catching up

**Who found it.** A model, testing the fix of [803](bug-803-members-never-catch-up.md) on real processes.

**How it showed.** After 8 s away, a member whose link carried 1.75 times its group's rate fell further behind for good.

**Cause.** A member buffers 3 MiB of live messages and discards the rest, which it fetches later. So its link carried each message twice.

**Fix.** After an answer that leaves a member further behind than it can buffer, the primary omits it from the group's multicasts, until an answer no longer does or for 5 s.
To the member, that is a lost multicast. On the same link, it now catches up within 20 s.

**Still open.** The primary sees one group's lag. A member whose buffer is filled by many groups together, each under 3 MiB behind, still receives messages twice.
Only the member knows that, so a flag in its fetches would fix it.

**Cost.** One more pass over the destinations of each send while a member is omitted.

**Test.** `member_that_catches_up_slowly_receives_each_message_once` in `testing/sim/tests/scripted/network.rs`.
