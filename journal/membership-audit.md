# Making `joined` level-triggered

Replaced: see [reconciler.md](reconciler.md).

**Problem.** A join's status was sent once. If it was lost, `joined` waited for the group's next message, which may never come.
With a checker that demands every `joined`, 21 of the first 908 seeds failed (simulated). The fix could add nothing to a
membership's memory or to the stored format.

| Option | Cost (estimated) | Result |
|---|---|---|
| Members confirm each join, and a replicated flag records it | A report and a log entry per membership, in every creation | Rejected on paper |
| A new primary repeats every status | A million statuses for 100,000 groups, also after each split | Rejected on paper |
| It repeats those of the latest joins | Bounded, but a second failover or a long partition still loses some | Rejected on paper |
| **It sends each member its newest statuses and a digest, until the member confirms** | One exchange per member that has a membership without a message | 3,000 of 3,000 seeds pass |

docs/architecture.md has the rules. A member of 100,000 such groups gets one frame of 64 statuses after a failover, which a test checks.

- **An ordinary join starts no audit.** That would double a fleet's datagrams for creation. The transport's acknowledgment stands in
  for it, so the transport's failures start one. A frame that the receiver acknowledges and then drops at its reassembly limit starts none.
- **The member keeps 256 running digests**, 1 KiB in all. Computing one on demand would read all of its groups for every page.
- **The primary keeps no list of groups per member.** Each round reads the shard's groups instead, so rounds are 20 µs per group apart.

**The price.** In a fleet, a shard has about as many members as memberships, so the digest saves nothing there. If none of 13,000
has a message, a failover costs 125 exchanges a second for 100 s (extrapolated). That was not measured on real machines.

With `listcast bench` (measured, on a busy machine), 200,000 groups on 16 nodes caused no audit. 30,000 groups on 100 nodes, some large
enough for a multicast status, caused 988 audits within 2.1 s of the start. Their 38 rounds took 4 ms each on average, and 15 ms at most.
