# Bug 376: A failed read of an archived member made its primary spin

**Found by.** A model that ran the simulator's mutants. Seed 11536 failed without any, on 809a5421. It was not shown on real processes.

**How it showed.** After a moment of read errors, a primary's timer stayed due for 10,000 flushes. It used a whole core until another read ended.

**Cause.** One read of a batch failed and set the retry timer, while another was pending. `run_restores` then returned before it cleared that timer.

**Fix.** It clears the timer first. The key counter and the decommissions already did.

**Cost.** None.

**Test.** `failed_read_of_an_archived_member_leaves_no_due_timer_while_another_read_is_pending` in crates/shard.
