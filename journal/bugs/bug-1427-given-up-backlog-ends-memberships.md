# 1427: Giving up a backlog ended the memberships of long-absent members

**Found by** a tester, a model, on real nodes.

**How it showed.** The last complete replica was lost while its new backup copied the backlog. After `cluster recover --accept-data-loss`, groups lacked their offline members.

**Cause.** Long-absent members are archived in pages, which are rows. A snapshot leaves all committed rows as a hole, so a replica counted without them, and the operator's consent to lose messages gave them up too.

**Fix.** From protocol version 6 on, a snapshot includes the pages that its receiver lacks.

| Rejected | Why |
|---|---|
| Fill the pages before the other rows | It only shortens the time in which they have one copy |
| Rebuild a membership from its locator | That has 29 bits of the peer's hash, so among 150,000 peers one lost member in 3,500 would admit a stranger |

**Test.** `test_giving_up_a_backlog_keeps_long_absent_members` in tests/durability/test_undone_histories.py, and `given_up_hole_keeps_the_required_rows_from_before_and_during_the_snapshot` in crates/replication.

**Cost.** A new replica's snapshot has about 20 more bytes per archived member, and one read per 64 of them. The hole's copy repeats those bytes. With 800,000 archived members and two replicas, the loss of the backup paused sends for 1.9 to 2.3 s, against 1.5 to 1.8 s (measured, three times each, on a busy machine).

**Limit.** A page is still lost if it is damaged on the only remaining disk. The row of an ended membership stays in the hole, and `long_absence` stands for it.
