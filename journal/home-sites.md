# Home sites

**Problem.** A hash picked each group's primary. With sites 30, 60 and 80 ms apart, a send in a group whose members share a site crossed the WAN to the primary, then to the write quorum, and back.
The far site leads no shard at all, so each of its sends took two round trips.

## Where the groups go

A name's hash is in every row key, record and segment, and the shards divide the whole hash space.

| Option | Result |
|---|---|
| A tree of shards per namespace, in the spare bits of `ShardId` | Not built. The storage, the replica table, segments and backups all identify a shard by a range of one key space |
| A reserved range that no other name has | Not built. Stored groups have every hash, and a shard's range cannot have a hole |
| A function of the name alone, as Redis's hash tags | Not built. It changes the hash of stored groups |
| Pass the directory to each use of the hash | Not built. The shard has about 70, and a backup replays its log without a directory |
| A range per namespace | Not built. 1,024 ranges would need 1,024 more shards, which share no batches |
| A range per site, and a hidden byte in the name that moves its hash there | Chosen |

A primary sets that byte on each name that it receives, and the log and the records keep it. So the shard's code, splits, sealing, copies and backups did not change, and members changed only where they route.
The byte is inside the name's 24 bytes, because a membership must fit in 160.

The price is that the range also has 1/256 of the other groups, and that cutting it out of the tree leaves up to seven small shards beside it. A range of half a shard would need one split, but would give a far site
the primaries of up to half of all other groups. So a site has shards of its own, but a namespace does not.

## Creating the namespace

The directory first only *proposes* it. Each primary then searches its groups, sessions, routes and archived former members for the prefix, stops serving such names, and reports once that state is committed.
The controllers create the namespace when the current primaries of all shards have reported. No log entry is needed, because every later primary is appointed with a newer directory.
A shard that finds a name goes on serving it, so a mistaken command stalls no group.

A deletion keeps the prefix's home. Moving it back would need the same check, and a sequence floor that must be stored for the prefix anyway.

What went wrong:

- **Event IDs went backwards.** At first only the sequences of a moved name continued above those of deleted groups. The simulator's checker then found a `joined` with a lower ID than the earlier `left`,
  because IDs are log indexes. The home's log now skips to the highest reported index, without a skip of sequences.
- **A read used the name without its home**, so members never got their backlog after the site's return. The first scripted test found it.
- **A member's watermarks** assume that a bucket of hashes is in one log. With the plain hash, a member could have dropped every transient message of a home group. They use the moved hash now.
- **A backup** reads the directory after the shards. If a group was deleted and its prefix moved in between, the restore had the group where nobody looked. Such a backup copies the shards again.
- **The round trips between sites could only shrink.** The first benchmark added its delays after the start, and got a p50 of 69 and 89 ms in the near sites. A creation now measures them again.
- **A distant home never got its primaries.** A primary refused to hand over to a follower that was much slower than the others, and the only replica of a far site always is. A random seed found it.

## Retries across a move

The history of calls stays in the old shard. A call whose reply was lost, and whose group was then deleted, ran again in the new home. Scripted tests reproduce that for a send and a deletion, each from a node and from a session.

| Option | Result |
|---|---|
| Refuse the namespace while a shard remembers such a call | Not built. The history has only digests of names, and the last call of an idle caller stays in it |
| The member ends a call as unknown when the hash of its group changes | Not sound. A primary sets the home by its own directory, so it can execute the call of a stale member in the new range |
| The new shard ends a call as unknown if it may have run elsewhere | Chosen |

A call carries the home of its first transmission, in the hidden byte of its name. A session's number carries the directory's count of moves, and each prefix stores the count of its own move. Without home sites, both encodings are as before.
The price is that a session from before the move gets an unknown outcome for each retry whose first attempt did not arrive.

While the prefix's sequence floor is 0, no send can have taken effect in a deleted group, so a session's retry of one is executed.

At first that exception also covered a node's retransmissions of sends and creations, so that a group could race with its namespace. That gave two wrong answers, which scripted tests then reproduced.
A creation ran again if its group had been deleted without a message. A send was saved twice if its prefix moved away and back, because its first home then matched again.

| Option | Result |
|---|---|
| The prefix check looks for a remembered call whose group is gone | Not built. After a split, each half remembers the calls of the other, so it would nearly always find one |
| A flag in the header for the deletion of an empty group | Not built. Release 0.4.0 has not stored it, and it leaves the send |
| The old shard logs a refusal, and the member then starts a new call | Not built. It is exact, but a member would have to route one group's pipeline to two shards |
| No exception: a call runs only in the home of its first transmission | Chosen |

The price is an unknown outcome for a write that a node transmits in the milliseconds before it learns of the namespace. Every cluster that has deleted a group with messages paid it already.

## Revived groups

A forced recovery that took the old shard back to before the deletion revived the group there. It appeared in lists, and no call reached it.
The directory proves that the name had ended before its prefix moved, so each new primary now drops such groups with `DropGroup`, and forgets such sessions. Lists omit every name that is in another range than its calls.

A misplaced group can also be newer than a restored directory, and then must stay. After a restore, one in the range of a possible home is therefore dropped only if it started below the prefix's sequence floor.
The rest are hidden, and keep their prefix in use. The sessions and the filter of lists have no test.

## Latency

Measured with `bench/home_sites.py`: six storage nodes, 50 sends a second per site, from the send to its delivery at another node. The machine had a load average of 60 on 32 cores, the benchmark ran at a higher priority,
and a Python event loop delayed the packets and ran the clients. Each range covers three alternating runs in one cluster, with every delivery checked. The batches waited 5 ms.

| Site, round trip to the nearest | Hash: p50; p99, ms | Home site: p50; p99, ms | Home site on tmpfs: p50; p99, ms |
|---|---|---|---|
| a, 30 ms | 41 to 44; 81 to 93 | 38 to 39; 52 to 53 | 36 to 37; 41 to 49 |
| b, 30 ms | 65 to 66; 82 to 93 | 39; 51 to 52 | 36 to 37; 42 to 51 |
| c, 60 ms | 119 to 120; 133 to 142 | 68 to 69; 79 to 81 | 66; 71 to 74 |

The p99 misses the target of 10 ms above the round trip on that machine. The previous commit had p99s of 156 to 195 ms, but in the run whose delays came after the start, so its replicas were placed without them.

A batch waits for the previous commit for up to 5 ms. Over a WAN that commit never comes in time, so under load every batch waits. Simulated, with 1,400 sends a second per site and syncs of 0.5 to 2 ms, in a site with 30 ms:

| Wait of a home shard | p50, ms | p99, ms | Datagrams |
|---|---|---|---|
| 5 ms | 35.3 | 38.9 | 22,368 |
| **2 ms** | 33.8 | 35.9 | 27,334 |
| 1 ms | 33.4 | 35.0 | 34,969 |
| None | 33.0 | 34.3 | 39,749 |

On real processes at 50 sends a second, few batches wait, and the shorter wait showed no gain: at a load average of 130 to 150, the p99s were 54 to 57 and 80 to 87 ms.

In the far site, 33 sends of the first two round trips took up to 80 ms with the wait of 5 ms, which fits a sender's first credit of 32 KiB.
