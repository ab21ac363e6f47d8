# 1427: Giving up a backlog ended the memberships of long-absent members (open)

**Found by** a tester, a model, on real nodes.

**How it showed.** The last complete replica was lost while its new backup copied the backlog. After `cluster recover --accept-data-loss`, groups lacked their offline members.

**Cause.** Long-absent members are archived in pages, which are rows. A snapshot leaves all committed rows as a hole, so a replica counted without them, and the operator's consent to lose messages gave them up too.

**The attempt.** A snapshot included the pages that its receiver lacked, with one lookup each. That passed the test, but [stopped shards on slow disks](bug-1217-snapshot-with-slow-reads.md), and was undone. A next attempt must read the pages in few sequential reads, for which they need a key range or a file of their own.

| Rejected | Why |
|---|---|
| Fill the pages before the other rows | It only shortens the time in which they have one copy |
| Rebuild a membership from its locator | That has 29 bits of the peer's hash, so among 150,000 peers one lost member in 3,500 would admit a stranger |

**Test.** `test_giving_up_a_backlog_keeps_long_absent_members` in tests/durability/test_undone_histories.py is expected to fail.

**Cost of the attempt.** A new replica's snapshot had about 20 more bytes per archived member, and one read per 64 of them. The hole's copy repeated those bytes. With 800,000 archived members and two replicas, the loss of the backup paused sends for 1.9 to 2.3 s, against 1.5 to 1.8 s (measured, three times each, on a busy machine).
