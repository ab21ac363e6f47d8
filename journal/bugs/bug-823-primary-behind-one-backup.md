# 823: Peers that were two or more relays apart could not reach each other

**Who found it.** A model that tested the fix of [812](bug-812-partitioned-primary-keeps-shards.md) on real processes.

**How it showed.** A primary whose only link was to one backup kept its shards. A sender without a link to that backup was refused, while status was healthy.
Groups also failed in 4 of 40 random sets of cut links, although a write quorum and the controllers' majority were connected.

**Cause.** A peer stays live if any witness reaches it, but a detour had one relay. So reachability was not transitive: the leader, the backups, a sender and a member could each
be right about a primary, and disagree. No choice of the primary helps two senders whose neighborhoods do not meet.

**Fix.** Any two peers with a chain of working links between them can use it, through up to six relays (`transport/src/route.rs`). The datagram lists the relays, so they keep no state per link, and no loop can form.

- A search is a random walk that prefers links which have recently worked. Each relay also forwards the probe or hello to its destination.
- A link starts walks only after it has given up on a neighbor that stayed live, which shows that some witness reaches it. A handshake starts them at its fourth repetition, or after it has timed out.
- The reply to a probe names the probe's relays, and searches for a route of its own. So each direction of a link can take another route.
- A path that the neighbor has confirmed is no longer replaced by the reverse of the neighbor's, which may be cut.

**Tried.** Figures are for the simulator's test below.

| Version | Failing seeds |
|---|---|
| One relay | 19 of 40 |
| Walks from the fourth timeout on, answered in reverse. One dead neighbor cost 322 datagrams instead of under 60 | 8 of 800, mostly with a primary behind one-way links |
| Walks after the link has given up, and a route per direction | 1 of 700: a peer that was marked down had too few walks to reach the leader |
| Walks at every later hello, steered by the relays' known routes | 0 of 1,500 |
| The same, with a restart in half of the seeds | 1 of 300: a dial for admission timed out before its fourth hello |
| Walks at every hello to an address that has timed out | 0 of 1,000 |

**Cost.** The first search for a route starts after 5 s, so the first calls of a partition can time out. In 1,500 seeds, the last failing send began 9 s after the cut.
A relay adds 19 bytes to a datagram. A walk to a dead address costs up to 12 datagrams, and so does a replayed one, within the rate limit of the probes at each relay.
The simulator's fleet scenarios (1,000 peers; `churn --sites 3`, `large-faults`, `durability`, `growth`) barely change: the leader sends 247 instead of 242 kB/s during the loss of a site,
a delivery with half of the members dead takes 235 instead of 230 datagrams, and a restart of the fleet 2.1 instead of 1.9 s. The times of detection are the same.

**Limits.** A handshake needs links that work in both directions. Walks are random, so a sole bridge among thousands of peers is found slowly, as before.

**Tests.** `every_peer_with_a_path_to_the_majority_is_served_under_random_partial_partitions` (`LISTCAST_PARTITION_SEEDS` sets the number of seeds) and
`sender_reaches_a_primary_behind_one_backup_to_which_it_has_no_link` in `testing/sim/tests/scripted/partitions.rs`, and `ends_of_a_chain_of_six_relays_…` in `crates/transport/tests/transport/detours.rs`.
