# The resident memory of a node

**Problem.** On real machines the largest of 14,550 nodes reached 56 MiB. No real node had held a directory of 150,000.

`padded_node` adds 150,000 exited peers to a new cluster, so that 24 real processes hold, serve and replicate such a
directory. Three runs of each version, of which two alternated, gave these private MiB (measured, without link-time
optimization). Each node also maps 12 to 14 MiB of shared code.

| | Before | After | Peak with the shared code, before and after |
|---|---|---|---|
| No shard | 11.9 to 12.2 | 12.0 to 12.1 | 24, 25 |
| Replica or primary | 14.1 to 14.5 | 13.1 to 14.8 | 28, 28 |
| Controller | 27.8 to 34.4 | 15.1 to 17.0 | 81, 63 |
| Leader | 35 to 91 | 34 to 35 | 106, 84 to 103 |

Three changes went in together:

- A controller held the directory twice, in the Raft state and in the cluster role: 10.6 MiB. They now share it.
- Its image was copied three times on the way to the disk. The chunks now refer to one encoding, or to the received snapshot.
- glibc returns only the top of its heap, so the node calls `malloc_trim` every 30 s.

The directory itself was left alone. Of its 74 bytes a peer, 48 are a random ID and key.

**The 56 MiB were probably a seed.** The simulator showed it, once it measured the controllers' heaps after a start: 1.7 kB for
each joiner's introduced link, which is 24 MiB at 14,550 and 245 MiB at 150,000. The first check of a link, after 30 s, finds it
used a moment too recently, so it lives for 60 s. And each frame evicts at most two, which takes an idle seed up to an hour.
Checking every 4 s, and up to 256 links per frame, gave 127 MiB three seconds after a start of 60 s, and releases the rest
within 35 s. That change is on main.
