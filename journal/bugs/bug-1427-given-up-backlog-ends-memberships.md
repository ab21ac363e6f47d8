# 1427: Giving up a backlog ended the memberships of long-absent members

**Found by** a tester, a model, on real nodes.

**How it showed.** The last complete replica was lost while its new backup copied the backlog. After `cluster recover --accept-data-loss`, groups lacked their offline members.

**Cause.** Long-absent members are archived in pages, which were rows. A snapshot leaves all committed rows as a hole, so a replica counted without them, and the operator's consent to lose messages gave them up too.

**Fix.** A page is a record, so every snapshot has it and reads nothing for it. The primary logs `AddPageRecords` right after the archiving, and the page's row is dead from then on.
It is an entry of its own because the growth of the records needs space, while archiving must go on without it. A page from before protocol version 6, or from a time without that space, is read in the background: one at a time, only while the disk has no other read, and followed by a pause of three times that read.

| Option | Result |
|---|---|
| A snapshot includes the rows of the pages, with one lookup each | Built first. It [stopped shards on slow disks](bug-1217-snapshot-with-slow-reads.md), and was undone |
| The same with one scan per group | Many small groups still need one read each |
| Files of their own for the pages | It changes the checkpoint, the compaction and the reads of the storage, to save 21 bytes of memory per member |
| Fill the pages before the other rows | It only shortens the time in which they have one copy |
| Rebuild a membership from its locator | That has 29 bits of the peer's hash, so among 150,000 peers one lost member in 3,500 would admit a stranger |
| Keep both the row and the record | Built. It took 52 bytes of disk per member (measured), and a test allows 32 |

**Cost.** An archived member takes about 21 more bytes of memory, of log and of each snapshot, and as much room for the second copy of the records. A page takes about 60 more bytes of memory (all computed). The entry needs protocol version 6.

**Limit.** A page without its record can still be given up: before the activation of version 6 and the reading after it, and on a disk with less than an eighth or 256 MiB free.

**Tests.** `archived_members_outlast_the_loss_of_all_rows` in crates/shard/tests/host/lifetime.rs, and `test_giving_up_a_backlog_keeps_long_absent_members` in tests/durability/test_undone_histories.py.
