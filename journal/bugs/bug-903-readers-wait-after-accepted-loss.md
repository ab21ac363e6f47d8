# 903: Readers waited after the loss of a segment was accepted

**How it showed.** A page timed out after `cluster recover --accept-data-loss`, in 1 of 60 runs of a scenario (measured).

**Wrong guesses.** That a new primary had not yet seen the segment as missing, and that the position of the lost messages in the page mattered. Six runs with chosen segments passed.
The failed run's log showed that the command had accepted the loss twice, 200 ms apart.

**Cause.** After a loss, the primary adds each segment again, and gives no gap for its groups until then. It reads the lists in a rotation by index, and a segment that was added again had a new index and no measured usage.
So its list was read once more, at four a second, before the rotation returned to the lowest indexes. That happened whenever the rotation was in the middle of the table, as it also is after a failover.
With 900 segments the wait is up to 225 s (calculated).

**Fix.** The new index gets the usage that has just been measured.

**Test.** `reader_continues_at_once_if_a_loss_is_accepted_while_a_new_primary_reads_the_lists` in the simulator fails without the fix.
