# 1526: A failover restarts a will's delay, and a refused CONNECT cancels the previous will

- **Found by** a tester (a model), with real nodes. A will with a delay of 20 s came after 37 s, or never. Another was lost because the last CONNECT of its device timed out.
- **Cause:** A quiet shard advanced its clock once a minute, and a new primary knows only the time up to the last tick. A claim replaced the pending will, although its connection was never established.
- **Fix:** A delayed will advances the clock 16 times, at most once a second. A claim keeps the will that it displaces, and a connection that is never established withdraws its claim, which puts that will back with its original time.
- **Test:** `failover_does_not_restart_the_delay_of_a_will` and `connection_that_is_never_established_cancels_no_delayed_will` in the scripted simulations. The checker missed both, because it demands only wills without a delay.
- **Cost:** Protocol version 6. A record keeps a displaced will until its connection ends. If the edge dies before the withdrawal, or another claim precedes it, the claim counts as a resume. A failover can still postpone the expiry of a session without a will by up to a minute.

## The rest

A displaced will is now cancelled only by a call that precedes `Connected`. An eviction or a further claim first withdraws a claim without that call. A session without a will advances the clock like a will does, unless the shard's own ticks are as frequent. The tests are `connection_whose_edge_dies_during_its_claim_cancels_no_delayed_will` and `failover_does_not_postpone_the_expiry_of_a_session`. A reconnect within a will's delay takes one more commit, and a session with an expiry below 16 minutes takes 16 reviews. A node that dies between that commit and the CONNACK still cancels the will, which no order of the two can avoid.
