# Bug 720: The gateway showed a departed user as online for good

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** The user left while the gateway's node was down for 12 s.

**Cause.** The gateway sent the removal once, and logged its timeout.

**Fix.** It repeats the removal, which is idempotent, until it is answered.

**Cost.** None.

**Test.** `test_gateway_removes_a_user_who_left_during_an_outage_of_its_node` in examples.
