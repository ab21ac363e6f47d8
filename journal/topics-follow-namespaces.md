# Topics follow the namespaces

**Problem.** A topic was split into a group and a subject once, so a change of the namespaces could leave a message in a group without subscribers ([1525](bugs/bug-1525-namespace-change-loses-messages.md)).

| Option | Result, by reasoning |
|---|---|
| The command waits for a second | Slows every creation, and misses a paused node and all wills |
| The command waits for every peer | The controllers do not know the peers' versions, and one absent peer would block it |
| The shards mark the moved sessions by a scan | Misses a namespace that is deleted before the scan, or during an outage |
| The directory numbers and keeps the changes | Chosen |

The directory keeps the last 1,024 changes of how topics are split. A publication carries the number of its split. The edge splits it again if it knows a later one, and the primary refuses it if it knows a later one that concerns the group, after which the edge repeats it. So both must lag for a message to reach the old group. A will is split when it is due.

A filter stores the number in unused bits of its options. A connection replays the later changes, and ends the session if any would have moved the filter. A deleted namespace that moved nothing ends no session.
