# 1567: A yielding claim that is delayed erases a later session

- **Found by** a developer (a model), from a lead, in the simulator. A client closed behind a CONNECT with Clean Start, and subscribed through another node. The first claim read that connection's epoch in time, and then was delayed for over a second.
- **Cause:** The primary decided whether the epoch was recent when the claim arrived. Nothing bounded that time.
- **Fix:** The attach that reads the epoch says whether it is recent, and the claim carries that.
- **Test:** `delayed_yielding_claim_erases_no_later_session` in the scripted simulations.
- **Cost:** A flag in two messages of protocol version 6.
