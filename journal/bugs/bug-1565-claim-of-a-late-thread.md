# 1565: The claim of a closed connection continues while its thread is late (open)

- **Found by** [the simulator](../mqtt-simulation.md), in 2 of about 300 seeds without a fault of the cluster. A client closed before its CONNACK and connected to another node, which then closed it with 0x8E. It was not tried with real nodes.
- **Cause:** A claim is safe if the socket was open after the session's epoch was read. But the edge reads the epoch, and repeats that for each attempt, without asking the connection. If the MQTT thread notices the close only after the next connection's claim, the edge has read that one's epoch.
- **Why it is open:** No fix was built. The edge would report each epoch to the connection, and claim only after that has looked at its socket again. It adds an event and a command to the interface of devices, and one round trip between two threads to each CONNECT.
- **Test:** `claim_continues_while_the_thread_of_its_closed_connection_stalls` in the scripted simulations expects the violation. A scenario test would have to stop one thread of a node. The seeds stall no thread during a claim, and `has_known_issue_1565` excuses a delay of under 100 ms.
