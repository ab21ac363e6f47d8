# Which secrets a node of a successor takes

**Problem.** A node of a rehearsal that got the live secret by mistake replaced or stopped a live cluster of one node. Two fixes each covered one kind of directory (1439, 1442), and a tester then found a third (1443).
The obvious rule, that a successor's node needs a secret which names a successor, refuses a legitimate start: release 0.5.0 rotates a successor's secret to one without a prefix.

**Decision.** Only its own secret moves a node to a successor, and nothing moves it back.

- A directory records in `predecessor.id` that it belongs to a successor. A restore writes that file, and so does any node that has joined with only secrets that name the successor, once protocol version 6 is active ([1455](bugs/bug-1455-rollback-and-rotation.md)). From then on, each secret must name a successor, and not the backup's.
- Every start and every reload checks that. A reload also checks the accepted secret, even if the process has started with it.
- A controller log without a final ID treats a successor's ID as that of another cluster, as a log with one always has.

| Option | Result |
|---|---|
| Derive the membership from the stored directory, without a file | It refuses every successor whose secret 0.5.0 has rotated. The later parts of a restore store no directory |
| Write the file at each start with a successor's secret | It refuses the old secret before the recovery, which the guide allows, and a new node that first had a wrong secret |
| Write it whenever the current secret names the successor | It refuses the second step of a rotation that 0.5.0 has begun |
| Refuse a start whose accepted secret has no prefix | A power loss between the file and the reload of step 1 would stop all nodes |
| Record the predecessor of each node that moves | It refuses a member that returns from a rehearsal to a live successor, which is safe |
| A flag in the handshake for "not a successor" | A member of a single node stores no directory, and so cannot know. The stray node would also go on serving with the live secret |
| Only the rule for the log | The live node survives, but the stray one admits any new peer that has it as a seed |

These were compared by reading.

## Limits

- A directory that has not seen version 6 has no file, and equals one whose secret was rotated. It starts with the live secret. The rule for the log protects a live node of 0.6.0 from it, and from a node that has crashed between its admission and the write of the file.
