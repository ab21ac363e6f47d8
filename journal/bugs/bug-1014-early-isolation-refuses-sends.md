# 1014: A peer called itself cut off after 1.8 s, and refused sends that had time left

**Found by.** A tester, which is a model.

**How it showed.** In a partition of 6 s, 43 of 61 sends with a timeout of 30 s were refused at once.

**Cause.** The 12 s applied only while primaries or controllers answered without a quorum.

**Fix.** Total silence still ends the readiness after about 2 s, so that a load balancer turns elsewhere, and the leadership, which the others wait for. Refusals and the closing of MQTT connections wait for 12 s. Delaying the readiness too failed three tests that rely on it.

**Cost.** A send of a peer that stays cut off is refused up to 11 s later. Two simulator tests and one scenario that expected earlier refusals now wait 11 s longer.

**Test.** `partition_of_six_seconds_only_delays_sends` in testing/sim.
