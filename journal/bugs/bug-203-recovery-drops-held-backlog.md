# Bug 203: A forced recovery dropped a backlog that running nodes held

**Found by.** A model that tested the operator's tools.

**How it showed.** During a slow copy, `status` said that a backlog was on no live peer. `cluster recover --accept-data-loss` then turned it into `lost` gaps.

**Cause.** The hole filler asked the holder with the fewest requests, which was always an incomplete replica, and reported the backlog as missing after 48
declines. An accepted loss dropped all holes at once, unchecked.

**Fix.** A declined request goes to the next holder, until all have been asked. The backlog is missing only if every live holder has declined every hole for 10
s; a busy or silent holder has not declined. An accepted loss takes effect at the end of such a round, 6 s later at the earliest, so that a node that has just
started is asked too. Any progress cancels it, and the next activation clears it from the assignment.

**Cost.** A forced recovery of a missing backlog takes 6 s longer. `RowResponse` has a flag for a busy holder.

**Test.** `accepted_loss_spares_the_backlog_of_a_holder_that_has_just_returned` in testing/sim.
