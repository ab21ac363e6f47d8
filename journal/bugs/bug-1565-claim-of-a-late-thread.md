# 1565: The claim of a closed connection continues while its thread is late

- **Found by** [the simulator](../mqtt-simulation.md), in 2 of about 300 seeds without a fault of the cluster. A client closed before its CONNACK and connected to another node, which then closed it with 0x8E. It was not tried with real nodes.
- **Cause:** A claim is safe if the socket was open after the session's epoch was read. But the edge read the epoch, and repeated that for each attempt, without asking the connection. If the MQTT thread noticed the close only after the next connection's claim, the edge had read that one's epoch.
- **Fix:** The edge reports each read by `ClaimPrepared`, and claims only after `ConfirmClaim`. The connection checks its socket between them, and yields or disconnects first if that has ended. Asking only for a recent epoch would save the round trip of most CONNECTs, but a thread can be late for longer than any such period.
- **Test:** `claim_waits_while_the_thread_of_its_closed_connection_stalls` in the scripted simulations, which expected the violation before. The checker has lost its exception, and the seeds now stall threads during claims too.
- **Cost:** Protocol version 6, like the conditional claim. Each attempt takes one more round trip between two threads of the node, and one poll of the socket. In three alternating runs of 1,000 connects on a loaded machine, the nodes took 1.7 to 3.2 ms of CPU time for each before, and 1.8 to 2.5 after, so the noise hides that.
