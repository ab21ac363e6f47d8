# 1028: A hung spool stopped a member's group for good

- **Found by** a tester (a model), with real nodes. It is in 0.5.0 too.
- **How it showed:** The disk of a member hung on reads or on writes while its spool had messages. Its subscriber got 256 of 13,000 within 60 s, although the shard had all of them.
- **Cause:** The member waited for a read of the spool without a timeout. One thread does the reads and the writes, so a hung write blocks the reads too.
- **Fix:** After a read has taken 5 s, the member drops all spooled blocks, and fetches their messages. It spools nothing until the pending reads have ended.
- **Rejected, by reasoning:** Failing only the late reads would cost 5 s per megabyte. Dropping each block at its turn would limit the fetches to a megabyte per round trip.
- **Why the simulator missed it:** Its spool finishes each read at once. The member's own tests now have one that hangs.
- **Tests:** `messages_of_a_hung_spool_are_fetched_and_it_is_used_again_once_it_answers` in crates/member/tests/inbox/backlogs.rs, and tests/catch_up/test_hung_spool.py.
- **Cost:** A disk or process that stalls for 5 s during a read makes the member fetch its spool again.
